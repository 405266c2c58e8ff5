package io.varve.sim;

import static java.util.Objects.requireNonNull;

import io.varve.base.ErrorCode;
import io.varve.schema.Slots;
import io.varve.segment.Segment;
import io.varve.segment.column.RowBatch;
import io.varve.timeline.Bucket;
import io.varve.timeline.Entry;
import io.varve.timeline.FileRef;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.ReplaceLock;
import io.varve.timeline.Rollups;
import io.varve.timeline.StoredRollup;
import io.varve.timeline.TableView;
import io.varve.timeline.TaskCut;
import io.varve.timeline.Timeline;
import io.varve.timeline.catalog.Catalog;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import it.unimi.dsi.fastutil.HashCommon;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks the catalog after every log entry, and object storage after every deletion. */
@SuppressWarnings("ReferenceEquality") // What an entry did not change is the same object.
final class LogChecks {
  private static final long GRACE_MILLIS = 60_000;

  private record Place(long bucket, int slot) {}

  private final World world;
  private final Ledger ledger;
  private final Map<String, byte[]> uploads = new HashMap<>();
  private final Map<FileRef, RowBatch> contents = new HashMap<>();
  private final Map<Long, Map<Place, Long>> coveredByCut = new HashMap<>();
  private final Map<Long, FileRef> fileOfOrigin = new HashMap<>();
  private final Map<Long, Set<String>> inputsOfLock = new HashMap<>();
  private final Map<String, Long> hiddenAtMillis = new HashMap<>();
  private final NavigableMap<Long, Long> commitAtNanos = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));
  private final NavigableMap<Long, Timeline> timelines = new TreeMap<>(Map.of(0L, Timeline.EMPTY));
  private final Set<Long> originsEver = new HashSet<>();
  private Set<Long> origins = Set.of();
  private Set<String> files = Set.of();
  private long wallMillis;

  /** The calendar's forward steps, summed. */
  private long elapsedMillis;

  /** The jobs that an erasure had a right to fail. */
  final Set<Long> lockedOutJobs = new HashSet<>();

  LogChecks(World world, Ledger ledger) {
    this.world = world;
    this.ledger = ledger;
  }

  /** The latest commit at some time. */
  long commitAt(long nanos) {
    return requireNonNull(commitAtNanos.floorEntry(nanos)).getValue();
  }

  Timeline timelineAt(long commit) {
    return requireNonNull(timelines.floorEntry(commit)).getValue();
  }

  Timeline latest() {
    return timelineAt(Long.MAX_VALUE);
  }

  /** The objects that the latest timeline names. */
  Set<String> files() {
    return files;
  }

  /** Keeps its own copy, so that checks go on while storage fails. */
  void uploaded(String key, byte[] bytes) {
    uploads.putIfAbsent(key, bytes);
  }

  void deleted(String key) {
    if (uploads.remove(key) == null) {
      return;
    }
    world.count("files deleted");
    // An entry of ticks alone may have ended a lock, and those are not followed.
    inputsOfLock.keySet().removeIf(lock -> timelines.lastEntry().getValue().lock(lock) == null);
    boolean read = inputsOfLock.values().stream().anyMatch(input -> input.contains(key));
    if (latest().tables().stream()
        .flatMap(table -> table.inbox().entries().stream())
        .anyMatch(entry -> entry.stored().file().key().equals(key))) {
      world.broken(Promise.NEEDED_FILES_ARE_KEPT, key + " was deleted while an inbox named it");
    }
    Long hiddenAt = hiddenAtMillis.get(key);
    boolean recent = hiddenAt != null && elapsedMillis - hiddenAt < GRACE_MILLIS;
    if (files.contains(key) || read || recent) {
      world.broken(
          Promise.NEEDED_FILES_ARE_KEPT,
          key
              + " was deleted while "
              + (files.contains(key) ? "the timeline" : read ? "a replace" : "a recent snapshot")
              + " named it");
    }
  }

  void applied(List<Command> commands, Catalog.Applied applied, long atMillis) {
    elapsedMillis += Math.max(0, atMillis - wallMillis);
    wallMillis = atMillis;
    Timeline before = latest();
    Timeline after = applied.timeline();
    timelines.put(after.commit(), after);
    commitAtNanos.put(world.now(), after.commit());
    boolean mayChangeRows = false;
    for (int i = 0; i < commands.size(); i++) {
      Command command = commands.get(i);
      Outcome outcome = applied.outcomes().get(i);
      long commit = before.commit() + i + 1;
      world.trace(() -> "commit " + commit + " " + command + " -> " + outcome);
      after.jobs().stream()
          .filter(job -> job.commit() == commit && command instanceof Command.CommitReplace)
          .filter(job -> Set.of(JobSpec.Kind.COMMIT, JobSpec.Kind.UNDO).contains(job.spec().kind()))
          .findAny()
          .ifPresentOrElse(ledger::recordOwnJob, () -> ledger.record(commit, command, outcome));
      if (outcome.equals(new Outcome.Done(commit))
          && command instanceof Command.DiscardAppend discard) {
        before.requireTable(Table.NAME).inbox().appends().stream()
            .filter(each -> each.entries().stream().anyMatch(it -> it.origin() == discard.origin()))
            .forEach(requireNonNull(ledger.repeats)::lose);
      }
      checkOutcome(command, outcome);
      countLockedMerges(before, command, outcome);
      if (command instanceof Command.CommitAppend append && outcome instanceof Outcome.Allocated) {
        Backlogs.count(world, before, append);
      }
      mayChangeRows |= !(command instanceof Command.Tick);
    }
    noteLockedOutJobs(before, after);
    TableView table = after.table(Table.NAME);
    if (table != null && (mayChangeRows || table != before.table(Table.NAME))) {
      Set<String> earlierFiles = files;
      checkTable(table, after.commit());
      checkCuts(before.table(Table.NAME), table);
      followLocks(after, earlierFiles);
    }
  }

  /** A racing clock makes a lock from outside last for minutes. */
  private void noteLockedOutJobs(Timeline before, Timeline after) {
    for (Job job : after.jobs()) {
      Job earlier = job.state() == Job.State.FAILED ? before.job(job.id()) : null;
      if (earlier != null
          && earlier.state() == Job.State.QUEUED
          && before.jobs().stream().anyMatch(erasure -> hasWaitedMinutesFor(erasure, job))
          && isBehindALockFromOutside(before, earlier)) {
        lockedOutJobs.add(job.id());
        world.count("jobs that an erasure failed");
      }
    }
  }

  private boolean hasWaitedMinutesFor(Job erasure, Job failed) {
    return erasure.purging()
        && failed.id() < erasure.commit()
        && wallMillis - erasure.finishedMillis() >= Duration.ofMinutes(3).toMillis()
        && String.valueOf(failed.error()).startsWith("erasure " + erasure.id() + " had to delete");
  }

  private static boolean isBehindALockFromOutside(Timeline timeline, Job job) {
    Job ahead = timeline.jobInTheWay(job);
    return timeline.waitsForALockFromOutside(job.spec())
        || (ahead != null && isBehindALockFromOutside(timeline, ahead));
  }

  private void checkOutcome(Command command, Outcome outcome) {
    if (outcome instanceof Outcome.Each(List<Outcome> each)) {
      each.forEach(one -> checkOutcome(command, one));
    } else if (outcome instanceof Outcome.Refused refused) {
      world.count("refusals: " + command.getClass().getSimpleName() + " " + refused.reason());
      boolean appends =
          command instanceof Command.Allocate
              || command instanceof Command.CommitAppend
              || command instanceof Command.Push
              || command instanceof Command.PushShared;
      ErrorCode code = refused.toException().code();
      if (code == ErrorCode.INTERNAL) {
        world.broken(Promise.NOTHING_BREAKS_DOWN, command + " got " + refused);
      } else if (appends
          && refused.reason() != Outcome.Reason.FENCED
          && code != ErrorCode.UNAVAILABLE) {
        world.broken(Promise.APPENDS_AND_REPLACES_COEXIST, command + " got " + refused);
      }
    } else if (command instanceof Command.Merge) {
      world.count("merges");
    } else if (command instanceof Command.MergeSpares) {
      world.count("merges of spares");
    } else if (command.bare() instanceof Command.SetWidth set
        && set.to().groups() != set.from().groups()) {
      world.count("changes of width");
    }
  }

  private void countLockedMerges(Timeline before, Command command, Outcome outcome) {
    if (command instanceof Command.Merge merge
        && outcome instanceof Outcome.Each(List<Outcome> each)
        && each.getFirst() instanceof Outcome.Done) {
      Command.Swap swap = merge.swaps().getFirst();
      if (before.locks().stream()
          .anyMatch(lock ->
              lock.interval().contains(swap.bucket())
                  && swap.inputs().getFirst().lastCommit() <= lock.cut())) {
        world.count("merges of a lock's input");
      }
    }
  }

  private void checkTable(TableView table, long commit) {
    Ledger.Audit audit = ledger.audit(commit, () -> "the timeline");
    Set<Long> nextOrigins = new HashSet<>();
    Set<String> nextFiles = new HashSet<>();
    for (Bucket bucket : table.buckets()) {
      bucket.pending().forEach(entry -> checkOrigin(entry, nextOrigins));
      for (Entry entry : bucket.committed()) {
        checkOrigin(entry, nextOrigins);
        FileRef file = entry.stored().file();
        nextFiles.add(file.key());
        byte[] object = uploads.get(file.key());
        if (object == null) {
          audit.fail(Promise.NEEDED_FILES_ARE_KEPT, "names the missing " + file.key());
          return;
        }
        RowBatch rows = contents.computeIfAbsent(file, _ -> read(object, file));
        audit.add(rows, Table.ID, Table.REVISION);
        if (ColumnUser.isIn(world)) {
          ColumnUser.check(world, table.schema(), rows, file.key() + " at commit " + commit);
        }
      }
    }
    audit.requireCommitted(_ -> true, false);

    for (StoredRollup rollup : table.rollups().built()) {
      rollup.files().forEach(each -> nextFiles.add(each.file().key()));
      count(table, rollup);
    }
    Stream.concat(table.rollups().built().stream(), table.rollups().builds().stream())
        .forEach(rollup -> checkCover(table, rollup));
    files.stream()
        .filter(key -> !nextFiles.contains(key))
        .forEach(key -> hiddenAtMillis.put(key, elapsedMillis));
    origins = nextOrigins;
    files = nextFiles;
  }

  private void checkCuts(@Nullable TableView before, TableView table) {
    for (TaskCut cut : table.cuts()) {
      TaskCut earlier = before == null ? null : before.cut(cut.task());
      if (cut.chunk() < Math.max(cut.committed(), earlier == null ? 0 : earlier.chunk())) {
        world.broken(Promise.CUTS_ONLY_RISE, cut + " follows " + earlier);
      }
    }
  }

  private void count(TableView table, StoredRollup rollup) {
    world.count("commits with a rollup of " + Rollups.lengthOf(rollup.span()) / Table.HOUR + " h");
    if (rollup.staleSlots() != 0) {
      world.count("commits with a rollup that an edit kept in part");
    }
    if (!rollup.holes().isEmpty()) {
      world.count("commits with a rollup that has a hole");
    }
    if (rollup.keepsRows() && rollup.until() != null) {
      world.count("commits with the rows of a month's first days");
    }
    if (rollup.raisedCuts().size() > rollup.holes().size()) {
      world.count("commits with a rollup that a compaction kept");
    }
    if (table.buckets(rollup.span()).stream()
        .anyMatch(each -> !each.committedAfter(rollup.cutOf(each.start())).isEmpty())) {
      world.count("commits with late rows beside a rollup");
    }
  }

  private void checkCover(TableView table, StoredRollup rollup) {
    int key = table.schema().keyColumn();
    Map<Place, Long> digests = new HashMap<>();
    for (Bucket bucket : table.buckets(rollup.span())) {
      for (Entry entry : bucket.committedThrough(rollup.cutOf(bucket.start()))) {
        RowBatch rows = requireNonNull(contents.get(entry.stored().file()));
        for (int row = 0; row < rows.rows(); row++) {
          digests.merge(
              new Place(bucket.start(), key < 0 ? 0 : rows.slot(key, row)),
              HashCommon.murmurHash3(
                  HashCommon.mix(rows.get(Table.REVISION, row)) + rows.get(Table.ID, row) + 1),
              Long::sum);
        }
      }
    }
    Map<Place, Long> first = coveredByCut.computeIfAbsent(rollup.cut(), _ -> digests);
    if (Stream.concat(first.keySet().stream(), digests.keySet().stream())
        .filter(each -> !Slots.contains(rollup.staleSlots(), each.slot))
        .filter(each -> !rollup.holes().contains(each.bucket))
        .anyMatch(each -> !Objects.equals(first.get(each), digests.get(each)))) {
      world.broken(
          Promise.ROLLUPS_COVER_THE_SAME_ROWS, "rollup " + rollup.cut() + " covers other rows");
    }
  }

  private void checkOrigin(Entry entry, Set<Long> next) {
    long origin = entry.origin();
    FileRef file = entry.data() == null ? null : entry.stored().file();
    FileRef known =
        file == null ? fileOfOrigin.get(origin) : fileOfOrigin.putIfAbsent(origin, file);
    boolean returned = !originsEver.add(origin) && !origins.contains(origin);
    if (!next.add(origin) || returned || (known != null && !known.equals(file))) {
      world.broken(Promise.ORIGINS_ARE_NEVER_REUSED, "origin " + origin + " names other rows");
    }
  }

  /**
   * A lock was granted somewhere within the entry, so it surely reads what was there throughout.
   */
  private void followLocks(Timeline timeline, Set<String> earlierFiles) {
    inputsOfLock.keySet().removeIf(lock -> timeline.lock(lock) == null);
    for (ReplaceLock lock : timeline.locks()) {
      inputsOfLock.computeIfAbsent(
          lock.id(),
          _ -> earlierFiles.stream().filter(files::contains).collect(Collectors.toSet()));
    }
  }

  private static RowBatch read(byte[] object, FileRef file) {
    return Segment.open(MemorySegment.ofArray(object).asSlice(file.offset(), file.length()))
        .toBatch();
  }
}
