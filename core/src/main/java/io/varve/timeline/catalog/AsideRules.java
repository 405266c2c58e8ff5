package io.varve.timeline.catalog;

import io.varve.base.Interval;
import io.varve.timeline.Bucket;
import io.varve.timeline.Entry;
import io.varve.timeline.Inbox;
import io.varve.timeline.Rewind;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.TableView;
import io.varve.timeline.command.Command;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Streams' rows of a bucket that has lost a file stay in the inbox, while seals go on without them.
 * They count as unread, so users get the offsets from before the first of them. They lie in parts
 * that each fit a seal, and the offsets move on as each part is sealed.
 */
record AsideRules(State state, FileRules files) {
  private static final Rewind NOTHING = new Rewind(Long.MAX_VALUE, List.of(), List.of());

  /** The part that a seal takes, which must be as the seal has read it. */
  static Inbox.Append reopened(TableView table, Command.Reopened reopened, long probedAt) {
    return firstOf(table.inbox().asidesOf(reopened.bucket()), reopened.part(), probedAt);
  }

  /** The entries that a seal has merged with a closed bucket's new rows. */
  static List<Entry> merged(TableView table, Command.Closed closed, long probedAt) {
    if (closed.merged() == 0) {
      return List.of();
    }
    List<Entry> all = extended(table, closed, probedAt).entries();
    return all.subList(all.size() - closed.merged(), all.size());
  }

  private static Inbox.Append extended(TableView table, Command.Closed closed, long readAt) {
    return firstOf(table.inbox().asidesOf(closed.bucket()).reversed(), closed.part(), readAt);
  }

  private static Inbox.Append firstOf(List<Inbox.Append> parts, long id, long readAt) {
    if (parts.isEmpty()
        || parts.getFirst().mark().id() != id
        || parts.getFirst().mark().changedIn() > readAt) {
      throw Refusal.conflict("Other rows are set aside than the seal has read");
    }
    return parts.getFirst();
  }

  /** Keeps the rows that some appends, which are being sealed, have in a closed bucket. */
  void add(
      String name, List<Inbox.Append> appends, Command.Closed closed, List<StoredSegment> rows) {
    TableView table = state.table(name);
    if (appends.stream()
        .filter(append -> append.read() == null)
        .flatMap(append -> append.entries().stream())
        .anyMatch(
            each -> BucketEditor.bucketOf(table.schema(), each.stored()) == closed.bucket())) {
      throw Refusal.invalid("Only streams' rows can be set aside");
    }
    Inbox.Append old;
    if (closed.part() != 0) {
      old = extended(table, closed, state.commit);
    } else {
      Inbox.Append first =
          appends.stream().filter(append -> append.read() != null).findFirst().orElseThrow();
      var aside = new Inbox.Aside(state.nextId++, closed.bucket(), state.commit, "", 0, null);
      old = new Inbox.Append(first.commit(), List.of(), first.read(), null, NOTHING, null, aside);
    }
    List<Entry> entries = new ArrayList<>(old.entries());
    List<Entry> merged = entries.subList(entries.size() - closed.merged(), entries.size());
    files.hideUnseen(merged);
    merged.clear();
    rows.forEach(segment -> entries.add(new InboxRules(state, files).take(segment, 0)));
    Inbox.Aside mark = old.mark();
    Inbox.Loss loss = mark.loss();
    boolean stillLost =
        loss != null && entries.stream().map(Entry::origin).anyMatch(loss.origins()::contains);
    put(
        name,
        old.settingAside(
            entries, mark.with(closed.object(), state.commit, stillLost ? loss : null)));
  }

  /**
   * Takes nothing back. To read those records again would bring back the events that were deleted
   * from other buckets meanwhile, so a user must ask for that. One who has done so already need not
   * ask again.
   */
  void noteLoss(String name, Inbox.Append aside, Entry lost) {
    Inbox.Aside mark = aside.mark();
    Set<Long> origins = new TreeSet<>(mark.loss() == null ? List.of() : mark.loss().origins());
    if (origins.add(lost.origin())) {
      List<String> partitions =
          state.table(name).inbox().asides().stream()
              .flatMap(each -> TakeBackRules.rewindOf(each).positions().stream())
              .filter(each -> !isReadAgain(name, each, lost))
              .map(each -> each.topicId() + "/" + each.partition())
              .distinct()
              .toList();
      if (partitions.isEmpty() && mark.loss() == null && state.rules.since(Rules.V6)) {
        giveUp(name, aside, List.of(lost.origin()));
        return;
      }
      var loss = new Inbox.Loss(List.copyOf(origins), partitions);
      put(
          name,
          aside.settingAside(
              aside.entries(), mark.with(lost.stored().file().key(), mark.changedIn(), loss)));
    }
  }

  /** Whether a reset has gone back for all of an entry's rows from one partition. */
  private boolean isReadAgain(String name, Rewind.Position source, Entry entry) {
    TableBook.Offset offset = state.book(name).offset(source.topicId(), source.partition());
    return offset != null
        && offset.past() != null
        && offset.past().rewoundIn() > entry.lastCommit();
  }

  /**
   * Gives up lost entries once every partition that may have fed them is reset or no longer read.
   */
  void noteReset(String name, String topicId, Set<Integer> partitions) {
    TableView table = state.table(name);
    for (Inbox.Append each : table.inbox().asides()) {
      Inbox.Aside mark = each.mark();
      Inbox.Loss loss = mark.loss();
      if (loss == null) {
        continue;
      }
      List<String> left = new ArrayList<>(loss.partitions());
      partitions.forEach(partition -> left.remove(topicId + "/" + partition));
      left.removeIf(
          key -> table.streams().stream().noneMatch(it -> key.startsWith(it.topicId() + "/")));
      if (left.isEmpty()) {
        giveUp(name, each, loss.origins());
      } else {
        var rest = new Inbox.Loss(loss.origins(), List.copyOf(left));
        put(
            name,
            each.settingAside(each.entries(), mark.with(mark.object(), mark.changedIn(), rest)));
      }
    }
  }

  private void giveUp(String name, Inbox.Append aside, List<Long> origins) {
    List<Entry> kept =
        aside.entries().stream().filter(each -> !origins.contains(each.origin())).toList();
    if (kept.isEmpty()) {
      holdBack(name, aside);
      new InboxRules(state, files).acknowledge(name, aside, 0, state.done());
      return;
    }
    files.hideUnseen(
        aside.entries().stream().filter(each -> origins.contains(each.origin())).toList());
    Inbox.Aside mark = aside.mark();
    put(name, aside.settingAside(kept, mark.with(mark.object(), state.commit, null)));
  }

  private void put(String name, Inbox.Append aside) {
    TableView table = state.table(name);
    state.put(table.with(table.inbox().with(aside)));
  }

  /** A stream's append that leaves the inbox hands its offsets to the rows that it passes. */
  void holdBack(String name, Inbox.Append leaving) {
    TableView table = state.table(name);
    List<Inbox.Append> passed =
        table.inbox().asides().stream().filter(each -> each.place() < leaving.place()).toList();
    if (leaving.read() == null || passed.isEmpty()) {
      return;
    }
    Inbox.Append last = passed.getLast();
    Rewind both = TakeBackRules.rewindOf(last).and(TakeBackRules.rewindOf(leaving));
    put(name, last.with(both));
  }

  /** Why the streams' positions do not part the rows of some buckets from those yet to come. */
  static @Nullable String whyNoPositions(State state, TableView table, Interval interval) {
    List<Inbox.Append> asides = table.inbox().asides();
    if (asides.isEmpty()) {
      return null;
    }
    Inbox.Aside first = asides.getFirst().mark();
    for (Bucket bucket : table.buckets(interval)) {
      List<Inbox.Append> own = table.inbox().asidesOf(bucket.start());
      boolean closedSince = !own.isEmpty() && own.getFirst().mark().since() == first.since();
      if (!closedSince && hasRowsAfter(state, table, bucket, first.since() - 1)) {
        return "The streams' positions are held back by the rows that are set aside in %s, and %s has newer rows. Mend the first of these buckets by itself, and then take this lock"
            .formatted(Instant.ofEpochMilli(first.bucket()), Instant.ofEpochMilli(bucket.start()));
      }
    }
    return null;
  }

  /** A newer row is among the spares if a replace with an earlier cut has brought its event too. */
  private static boolean hasRowsAfter(State state, TableView table, Bucket bucket, long commit) {
    return !bucket.committedAfter(commit).isEmpty()
        || (state.rules.since(Rules.V7)
            && state.book(table.name()).replacedSince(bucket.start(), commit)
            && !table.inbox().sparesOf(bucket.start()).committedAfter(commit).isEmpty());
  }
}
