package io.varve.timeline.catalog;

import io.varve.base.Interval;
import io.varve.timeline.Completeness;
import io.varve.timeline.RejectFile;
import io.varve.timeline.StreamView;
import io.varve.timeline.TableView;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds the reasons why tables, as they are at this commit, may lack events before a time. */
record CompletenessRules(State state) {
  private static final int GAPS_NAMED = 10;
  private static final int MAX_ACCEPTED = 10_000;

  private record Gap(String name, String why) {}

  /** Notes that a table will never get some of a stream's records. */
  void noteLoss(String table, String stream, String what) {
    if (state.rules.since(Rules.V6)) {
      state.put(state.book(table).with(new TableBook.Loss(stream, state.wallMillis, what)));
    }
  }

  /**
   * Refuses any gap that is not accepted, and gives the claim with the acceptances that it needs.
   */
  Completeness require(Completeness asked, List<TableView> tables, @Nullable Interval interval) {
    if (asked.through() > state.wallMillis) {
      throw Refusal.conflict("No snapshot was taken, since its completeThrough is yet to come");
    }
    Refusal.limit(asked.accept().size(), MAX_ACCEPTED, "gaps to accept");
    Set<String> accepted = new HashSet<>(asked.accept());
    Set<String> needed = new TreeSet<>();
    List<Gap> open = new ArrayList<>();
    for (TableView table : tables) {
      for (Gap gap : gapsOf(table, asked, interval == null ? Long.MIN_VALUE : interval.start())) {
        String path = gap.name();
        while (!accepted.contains(path) && path.contains("/")) {
          path = path.substring(0, path.lastIndexOf('/'));
        }
        if (accepted.contains(path)) {
          needed.add(path);
        } else {
          open.add(gap);
        }
      }
    }
    if (!open.isEmpty()) {
      throw refusal(open, asked.through());
    }
    return new Completeness(asked.through(), List.copyOf(needed));
  }

  private List<Gap> gapsOf(TableView table, Completeness asked, long start) {
    List<Gap> gaps = new ArrayList<>();
    long retained = LockRules.retainedFrom(state, table.name());
    if (retained > start) {
      gaps.add(
          new Gap(
              table.name() + "/retention",
              "has dropped rows before " + Instant.ofEpochMilli(retained)));
    }
    boolean timed = !table.schema().keyed();
    if (timed && table.streams().isEmpty()) {
      gaps.add(new Gap(table.name() + "/pushed", "has no stream to tell how far it has come"));
    }
    addRejects(table, gaps);
    for (TableBook.Loss loss : state.book(table.name()).allLosses()) {
      if (loss.millis() >= start) {
        gaps.add(
            new Gap(
                pathOf(table, loss.stream()) + "/lost",
                "gave up %s at %s".formatted(loss.what(), Instant.ofEpochMilli(loss.millis()))));
      }
    }
    // A unique table's unsealed rows are in no snapshot.
    TableBook sealed = TakeBackRules.sealedBook(state, table.name());
    addLeftTopics(table, sealed, start, asked.through(), gaps);
    for (StreamView stream : table.streams()) {
      String path = pathOf(table, stream.name());
      if (stream.state() != StreamView.State.RUNNING) {
        gaps.add(new Gap(path, "is not running"));
        continue;
      }
      addSkips(path, stream, sealed, gaps);
      if (asked.unread()) {
        gaps.add(new Gap(path + "/unread", "was not waited for, since caughtUp is false"));
      }
      Map<Integer, Long> times = sealed.latestEvents(stream);
      for (int partition = 0; timed && partition < stream.partitions(); partition++) {
        Long latest = times.get(partition);
        if (latest == null || latest < asked.through()) {
          gaps.add(
              new Gap(
                  path + "/" + partition,
                  latest == null
                      ? "has given no event"
                      : "has come only to " + Instant.ofEpochMilli(latest)));
        }
      }
    }
    return gaps;
  }

  /** A loss is noted only at the first commit past it, which an idle partition never makes. */
  private void addSkips(String path, StreamView stream, TableBook book, List<Gap> gaps) {
    for (TableBook.Offset offset : book.offsets()) {
      if (state.rules.since(Rules.V7)
          && offset.partition().topicId().equals(stream.topicId())
          && offset.past() != null
          && offset.past().taken() != null
          && offset.next().offset() > offset.past().taken()) {
        gaps.add(
            new Gap(
                path + "/lost",
                "passes over offsets %d to %d of partition %d"
                    .formatted(
                        offset.past().taken(),
                        offset.next().offset() - 1,
                        offset.partition().number())));
      }
    }
  }

  /**
   * Nothing tells what is unread in a topic that had come only part of the way. A dimension table's
   * records have no time, so any of its topics may have.
   */
  private void addLeftTopics(
      TableView table, TableBook book, long start, long through, List<Gap> gaps) {
    for (TableBook.LeftTopic topic : book.leftTopics()) {
      boolean isRead = table.streams().stream().anyMatch(each -> topic.id().equals(each.topicId()));
      boolean stoppedShort =
          book.offsets().stream()
              .filter(offset -> offset.partition().topicId().equals(topic.id()))
              .map(TableBook.Offset::latest)
              .anyMatch(latest -> latest != null && latest >= start && latest < through);
      boolean untold = table.schema().keyed() && state.rules.since(Rules.V7);
      if (!isRead && (stoppedShort || untold)) {
        gaps.add(
            new Gap(
                pathOf(table, topic.stream()) + "/left",
                "has left topic " + topic.name() + " before that time"));
      }
    }
  }

  /** Such a record's time is not known, so all count, and so do those of deleted streams. */
  private void addRejects(TableView table, List<Gap> gaps) {
    for (RejectBook book : state.rejectBooks) {
      if (book.table().equals(table.name()) && !book.files().isEmpty()) {
        boolean counted = book.files().stream().allMatch(file -> file.records() > 0);
        long records = book.files().stream().mapToLong(RejectFile::records).sum();
        gaps.add(
            new Gap(
                pathOf(table, book.stream()) + "/rejected",
                "has records to replay or discard" + (counted ? " (" + records + ")" : "")));
      }
    }
    table.inbox().appends().stream()
        .filter(append -> append.replay() != null)
        .map(append -> Objects.requireNonNull(append.replay()).stream())
        .distinct()
        .forEach(
            stream -> gaps.add(new Gap(pathOf(table, stream) + "/rejected", "is being replayed")));
  }

  private static String pathOf(TableView table, String stream) {
    return table.name() + "/streams/" + stream;
  }

  /** The advice comes first, since a long message is cut short. */
  private static Refusal refusal(List<Gap> gaps, long through) {
    String named =
        gaps.stream()
            .limit(GAPS_NAMED)
            .map(gap -> gap.name() + " " + gap.why())
            .collect(Collectors.joining("; "));
    return Refusal.conflict(
        "No snapshot was taken, since it may lack events before %s. Mend these gaps, or name them in \"accept\": %s%s"
            .formatted(
                Instant.ofEpochMilli(through),
                named,
                gaps.size() > GAPS_NAMED ? "; and " + (gaps.size() - GAPS_NAMED) + " more" : ""));
  }
}
