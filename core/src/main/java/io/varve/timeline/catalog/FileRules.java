package io.varve.timeline.catalog;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.varve.timeline.Bucket;
import io.varve.timeline.Entry;
import io.varve.timeline.FileRef;
import io.varve.timeline.ObjectKeys;
import io.varve.timeline.ObjectKeys.Upload;
import io.varve.timeline.RejectFile;
import io.varve.timeline.StoredRollup;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.catalog.FileBook.Doomed;
import io.varve.timeline.catalog.FileBook.Floor;
import io.varve.timeline.catalog.FileBook.Hidden;
import io.varve.timeline.catalog.FileBook.Hold;
import io.varve.timeline.catalog.FileBook.Pin;
import io.varve.timeline.catalog.FileBook.Place;
import io.varve.timeline.catalog.FileBook.References;
import io.varve.timeline.catalog.FileBook.Use;
import io.varve.timeline.command.Outcome;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Files die by reference.
 *
 * <p>An object is counted once for each segment that names it. A hidden segment keeps its count
 * through a grace, and then for as long as a lock or a backup from before its hiding remains. An
 * object with no count is condemned, and remembered until its session's floor has passed it, so no
 * late command can ever name it again.
 */
final class FileRules {
  /** How long a query may go on reading a timeline that is no longer current. */
  static final long GRACE_MILLIS = 60_000;

  /** How long an upload may wait for its commit. */
  static final long UPLOAD_MILLIS = 600_000;

  private static final int MAX_ORPHANS_A_COMMAND = 10_000;

  private final State state;
  private final FileBook book;

  /** Of locks' inputs that an erasure has met, and of snapshots of only some tables or times. */
  private final Cache<Timeline, LongSet> origins =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

  FileRules(State state) {
    this.state = state;
    this.book = state.files;
  }

  /** Whether some command has named this object before. */
  boolean known(FileRef file) {
    return book.references.has(uploadOf(file));
  }

  void refer(FileRef file) {
    Upload upload = uploadOf(file);
    References old = book.references.find(upload);
    if (old == null ? !committable(upload) : old.count() == 0) {
      throw new Refusal(
          Outcome.Reason.EXPIRED,
          "The object "
              + file.key()
              + " can no longer be committed: it is too old, or its session has ended");
    }
    setCount(upload, old == null ? 1 : old.count() + 1);
  }

  private boolean committable(Upload upload) {
    Floor floor = book.floors.find(upload.session());
    return state.nodes.has(upload.session())
        && (floor == null || upload.number() >= floor.number());
  }

  /** Whether nothing counts an object, and no command can ever name it. */
  boolean isDead(String key) {
    Upload upload = ObjectKeys.parse(key);
    if (upload == null || upload.session() > state.commit) {
      return false;
    }
    References known = book.references.find(upload);
    return known == null ? !committable(upload) : known.count() == 0;
  }

  /** Drops a reference at once, with no grace. */
  void release(FileRef file) {
    release(uploadOf(file));
  }

  /** Queues a few entries that have left the timeline, and keeps only what sweeping needs. */
  void hide(List<Entry> entries) {
    queue(FileBook.NO_HOLDER, state.commit, entries.stream().map(FileRules::useOf).toList());
  }

  /** The same for entries that no query, job or named snapshot can have read. */
  void hideUnseen(List<Entry> entries) {
    List<Use> uses = entries.stream().map(FileRules::useOf).toList();
    queue(FileBook.NO_HOLDER, state.commit, uses, FileBook.NEVER_VISIBLE);
  }

  /** Queues the files of a rollup or a build that has left the timeline. */
  void hide(StoredRollup rollup) {
    hideUndoable(rollup, 0);
  }

  /** The same for one that has not been in the timeline since a commit. */
  void hideUndoable(StoredRollup rollup, long leftAt) {
    queue(
        FileBook.NO_HOLDER,
        state.commit,
        rollup
            .files()
            .map(each -> uploadOf(each.file()))
            .map(upload -> new Use(rollup.origin(), upload.session(), upload.number()))
            .toList(),
        leftAt);
  }

  /** A job's request waits as a segment older than any backup does. */
  void hideRequest(long job, FileRef file) {
    Upload upload = uploadOf(file);
    long origin = state.rules.since(Rules.V3) ? -job : 0;
    queue(
        FileBook.NO_HOLDER,
        state.commit,
        List.of(new Use(origin, upload.session(), upload.number())),
        FileBook.NEVER_VISIBLE);
  }

  /** Files of rejected records wait like segments, for a listing under way or for a backup. */
  void hideRejects(List<RejectFile> rejects) {
    queue(
        FileBook.NO_HOLDER,
        state.commit,
        rejects.stream()
            .map(each -> {
              Upload upload = uploadOf(each.file());
              return new Use(each.origin(), upload.session(), upload.number());
            })
            .toList(),
        FileBook.NEVER_VISIBLE);
  }

  /** Queues any number of entries in constant time. The list must not change. */
  void hideInBulk(List<Entry> entries) {
    queue(FileBook.NO_HOLDER, state.commit, new Uses(entries));
  }

  /** As {@link #hideInBulk}, for entries that have not been in the timeline since a commit. */
  void hideUndoable(List<Entry> entries, long leftAt) {
    queue(FileBook.NO_HOLDER, state.commit, new Uses(entries), leftAt);
  }

  private void queue(long holder, long commit, List<Use> uses) {
    queue(holder, commit, uses, 0);
  }

  private void queue(long holder, long commit, List<Use> uses, long leftAt) {
    if (!uses.isEmpty()) {
      book.hidden =
          book.hidden.with(
              new Hidden(new Place(holder, book.nextPlace++), commit, state.now, uses, leftAt));
    }
  }

  /** Lets go of up to {@code budget} hidden segments, and says whether more may be due. */
  boolean sweep(int budget) {
    int left = budget;
    for (Hidden due = nextDue(); due != null && left > 0; due = nextDue()) {
      List<Use> uses = due.uses();
      int taken = Math.min(left, uses.size());
      book.hidden =
          taken == uses.size()
              ? book.hidden.without(due.place())
              : book.hidden.with(due.with(due.place(), due.at(), uses.subList(taken, uses.size())));
      book.sweptThrough = Math.max(book.sweptThrough, due.commit());
      letGo(due, uses.subList(0, taken));
      left -= taken;
    }
    return left == 0;
  }

  /** Looks at the head of each holder's queue. */
  private @Nullable Hidden nextDue() {
    int rank = 0;
    while (rank < book.hidden.size()) {
      Hidden head = book.hidden.get(rank);
      long holder = head.place().holder();
      boolean due =
          holder == FileBook.NO_HOLDER
              ? state.now - head.at() >= GRACE_MILLIS
              : !state.pinned.has(holder)
                  && !book.backups.has(holder)
                  && !book.pins.has(Pin.flip(holder));
      if (due) {
        return head;
      }
      rank = book.hidden.rank(new Place(holder + 1, 0));
    }
    return null;
  }

  private void letGo(Hidden hidden, List<Use> uses) {
    List<Hold> holds = new ArrayList<>(book.backups);
    state.pinned.forEach(timeline -> holds.add(new Hold(timeline.commit(), timeline.nextOrigin())));
    Map<Long, Timeline> partial = new HashMap<>();
    state.snapshots.stream()
        .filter(snapshot -> snapshot.tables() != null || snapshot.interval() != null)
        .forEach(each ->
            partial.put(each.commit(), Objects.requireNonNull(state.named.find(each.commit()))));
    Map<Long, List<Use>> held = new TreeMap<>();
    for (Use use : uses) {
      Long holder = firstThatNeeds(holds, partial, hidden, use);
      if (holder == null) {
        release(new Upload(use.session(), use.number()));
      } else {
        held.computeIfAbsent(holder, _ -> new ArrayList<>()).add(use);
      }
    }
    held.forEach((holder, kept) -> queue(holder, hidden.commit(), kept, hidden.leftAt()));
  }

  /** {@code partial} has the snapshots of only some tables or times, which keep no other files. */
  private @Nullable Long firstThatNeeds(
      List<Hold> holds, Map<Long, Timeline> partial, Hidden hidden, Use use) {
    for (Hold hold : holds) {
      if (hold.needs(hidden, use) && reads(hold, hidden, use)) {
        return hold.commit();
      }
    }
    for (Pin pin : book.pins) {
      Timeline some = partial.get(pin.commit());
      if (pin.needs(hidden, use)
          && (some == null || origins.get(some, FileRules::originsIn).contains(use.origin()))) {
        return Pin.flip(pin.commit());
      }
    }
    return null;
  }

  /**
   * Whether a backup or a lock can come to read a segment, of which an origin is only a hint. The
   * hint is good enough for a lock that no erasure has met.
   */
  private boolean reads(Hold hold, Hidden hidden, Use use) {
    Timeline input = state.pinned.find(hold.commit());
    if (input == null || book.backups.has(hold.commit()) || !state.rules.since(Rules.V3)) {
      return true;
    }
    return hidden.leftAt() != FileBook.NEVER_VISIBLE
        && (hold.commit() > book.erasedIn
            || origins.get(input, FileRules::originsIn).contains(use.origin()));
  }

  private static LongSet originsIn(Timeline timeline) {
    LongSet all = new LongOpenHashSet();
    for (TableView table : timeline.tables()) {
      Bucket.committedOf(table.buckets()).forEach(entry -> all.add(entry.origin()));
      table.rollups().built().forEach(rollup -> all.add(rollup.origin()));
    }
    return all;
  }

  /** Has the sweep decide anew who needs each segment that a lock holds. */
  void review(long lock) {
    for (Hidden held : book.hidden.between(new Place(lock, 0), new Place(lock + 1, 0))) {
      book.hidden = book.hidden.without(held.place());
      queue(FileBook.IN_REVIEW, held.commit(), held.uses(), held.leftAt());
    }
  }

  void pin() {
    book.pins = book.pins.with(new Pin(state.commit, state.nextId, 0, 0));
  }

  void unpin(long commit) {
    Pin pin = Objects.requireNonNull(book.pins.find(commit));
    book.pins = book.pins.with(new Pin(commit, pin.nextOrigin(), state.commit, state.now));
  }

  /** A restore runs a job again on its input, so that ends as a deleted snapshot does. */
  void outlastBackups(Timeline input) {
    book.pins =
        book.pins.with(new Pin(input.commit(), input.nextOrigin(), state.commit, state.now));
  }

  /**
   * An ended pin's files stay through the grace, and while a backup has its snapshot or its job.
   */
  void dropEndedPins() {
    for (Pin pin : book.pins) {
      if (pin.endedIn() != 0
          && state.now - pin.endedAt() >= GRACE_MILLIS
          && book.backups.between(pin.commit(), pin.endedIn()).isEmpty()) {
        book.pins = book.pins.without(pin.commit());
        book.sweptThrough = Math.max(book.sweptThrough, pin.endedIn());
      }
    }
  }

  /** Whether only named snapshots still hold, or back up, what a table hid through a commit. */
  boolean hasLetGoThrough(String table, long commit) {
    int rank = 0;
    while (rank < book.hidden.size()) {
      Hidden head = book.hidden.get(rank);
      long holder = head.place().holder();
      Pin pin = book.pins.find(Pin.flip(holder));
      boolean holds =
          holder == FileBook.NO_HOLDER
              ? head.commit() <= commit
              : Math.max(holder, Pin.flip(holder)) < commit && (pin == null || pin.endedIn() != 0);
      if (holds && !isLockWithout(table, holder)) {
        return false;
      }
      rank = book.hidden.rank(new Place(holder + 1, 0));
    }
    return book.backups.between(0L, commit).isEmpty();
  }

  /** Whether the request of a job that was submitted before a commit waits to be let go. */
  boolean keepsRequestFrom(long commit) {
    return book.hidden.stream()
        .filter(hidden -> hidden.leftAt() == FileBook.NEVER_VISIBLE)
        .flatMap(hidden -> hidden.uses().stream())
        .anyMatch(use -> use.origin() < 0 && -use.origin() < commit);
  }

  private boolean isLockWithout(String table, long holder) {
    Timeline input = state.pinned.find(holder);
    return input != null && input.table(table) == null;
  }

  private void release(Upload upload) {
    int count = Objects.requireNonNull(book.references.find(upload)).count() - 1;
    if (count == 0) {
      condemn(upload);
    } else {
      setCount(upload, count);
    }
  }

  private void condemn(Upload upload) {
    setCount(upload, 0);
    book.condemned =
        book.condemned.with(
            new Doomed(book.nextPlace++, state.now, upload.session(), upload.number()));
  }

  private void setCount(Upload upload, int count) {
    book.references =
        book.references.with(new References(upload.session(), upload.number(), count));
  }

  /** Forgets up to {@code budget} deleted objects, and says whether more may be due. */
  boolean forgetDeleted(int budget) {
    for (int i = 0; i < budget; i++) {
      Doomed oldest = book.condemned.isEmpty() ? null : book.condemned.getFirst();
      if (oldest == null
          || oldest.place() > book.deletedThrough
          || state.now - oldest.at() < UPLOAD_MILLIS) {
        return false;
      }
      Upload upload = new Upload(oldest.session(), oldest.number());
      raiseFloorPast(upload);
      book.references = book.references.without(upload);
      book.condemned = book.condemned.without(oldest.place());
    }
    return true;
  }

  private void raiseFloorPast(Upload upload) {
    if (committable(upload)) {
      book.floors = book.floors.with(new Floor(upload.session(), upload.number() + 1));
    }
  }

  Outcome condemnOrphans(List<String> keys) {
    Refusal.limit(keys.size(), MAX_ORPHANS_A_COMMAND, "objects in one command");
    for (String key : keys) {
      Upload upload = ObjectKeys.parse(key);
      // A session that this log has not opened yet belongs to some other cluster.
      if (upload != null && upload.session() < state.commit && !book.references.has(upload)) {
        condemn(upload);
      }
    }
    return state.done();
  }

  Outcome confirmDeleted(long through) {
    book.deletedThrough = Math.max(book.deletedThrough, Math.min(through, book.nextPlace - 1));
    return state.done();
  }

  Outcome keepBackup(long commit, long nextOrigin) {
    if (commit < Math.max(book.sweptThrough, state.restoredAt)) {
      throw Refusal.conflict(
          "Some files of commit " + commit + " may be gone already: take a newer backup");
    }
    book.backups = book.backups.with(new Hold(commit, nextOrigin));
    return state.done();
  }

  Outcome dropBackup(long commit) {
    book.backups = book.backups.without(commit);
    if (state.rules.since(Rules.V3) && state.pinned.has(commit)) {
      // It shared its queue with a lock.
      review(commit);
    }
    return state.done();
  }

  void sessionClosed(long session) {
    book.floors = book.floors.without(session);
  }

  private static Upload uploadOf(FileRef file) {
    Upload upload = ObjectKeys.parse(file.key());
    if (upload == null) {
      throw Refusal.invalid("The object " + file.key() + " is not named as an upload");
    }
    return upload;
  }

  private static Use useOf(Entry entry) {
    Upload upload = uploadOf(entry.stored().file());
    return new Use(entry.origin(), upload.session(), upload.number());
  }

  /** Entries, seen as their references. */
  private static final class Uses extends AbstractList<Use> {
    private final List<Entry> entries;

    Uses(List<Entry> entries) {
      this.entries = entries;
    }

    @Override
    public Use get(int index) {
      return useOf(entries.get(index));
    }

    @Override
    public int size() {
      return entries.size();
    }
  }
}
