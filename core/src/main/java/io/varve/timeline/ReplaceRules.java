package io.varve.timeline;

import io.varve.timeline.LockBook.Arrival;
import io.varve.timeline.LockBook.Balance;
import io.varve.timeline.LockBook.Part;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * A replace's output and its commit. Whatever grows with the number of segments is done part by
 * part, so the switch itself costs one step for each bucket and each carried segment.
 */
final class ReplaceRules {
  private static final int MAX_PARTS = 1_000_000;
  private static final int MAX_ARRIVING_PARTS = 4_096;

  private final State state;
  private final LockRules locks;
  private final FileRules files;
  private final JobRecords jobs;

  ReplaceRules(State state, LockRules locks, FileRules files, JobRecords jobs) {
    this.state = state;
    this.locks = locks;
    this.files = files;
    this.jobs = jobs;
  }

  /** Runs a step on a held lock, whose lease is renewed even if the step is refused. */
  private Outcome under(long id, BiFunction<ReplaceLock, LockBook, Outcome> step) {
    ReplaceLock lock = locks.use(id);
    return state.attempt(() -> step.apply(lock, locks.book(id)));
  }

  Outcome beginPart(Command.BeginPart command) {
    return under(
        command.lock(),
        (_, book) -> {
          Part part = book.partIndex().find(command.part());
          if (part != null) {
            return new Outcome.Staged(part.rows(), true);
          }
          List<Arrival> arrivals = new ArrayList<>(arriving(book));
          arrivals.add(
              new Arrival(
                  command.request(), command.part(), state.node(command.session()).session()));
          Refusal.limit(arrivals.size(), MAX_ARRIVING_PARTS, "parts arriving at once");
          locks.put(book.withArrivals(arrivals));
          return state.done();
        });
  }

  Outcome abandonPart(Command.AbandonPart command) {
    return under(
        command.lock(),
        (_, book) -> {
          locks.put(
              book.withArrivals(
                  book.arrivals().stream()
                      .filter(arrival -> arrival.request() != command.begun())
                      .toList()));
          return state.done();
        });
  }

  private List<Arrival> arriving(LockBook book) {
    return book.arrivals().stream().filter(arrival -> state.nodes.has(arrival.session())).toList();
  }

  Outcome stagePart(Command.StagePart command) {
    return under(
        command.lock(),
        (lock, book) -> {
          Part first = book.partIndex().find(command.part());
          if (first != null) {
            return new Outcome.Staged(first.rows(), true);
          }
          Refusal.limit(book.parts().size() + 1, MAX_PARTS, "parts in one replace");
          Map<Long, List<StoredSegment>> output = byBucket(lock, command.segments());
          stage(lock, output);
          long rows =
              command.segments().stream().mapToLong(segment -> segment.summary().rows()).sum();
          locks.put(
              book.with(
                  new Part(command.part(), rows),
                  compacts(lock) ? balance(lock, book, output) : List.of()));
          return new Outcome.Staged(rows, false);
        });
  }

  private static Map<Long, List<StoredSegment>> byBucket(
      ReplaceLock lock, List<StoredSegment> segments) {
    Refusal.limit(segments.size(), BucketEditor.MAX_SEGMENTS_A_COMMAND, "segments in one part");
    Map<Long, List<StoredSegment>> output = new TreeMap<>();
    for (StoredSegment segment : segments) {
      long start = BucketEditor.bucketOf(lock.schema(), segment);
      if (!lock.interval().contains(start)) {
        throw Refusal.invalid(
            "A row at "
                + Instant.ofEpochMilli(segment.summary().minTime())
                + " is outside the replace's interval, "
                + lock.interval());
      }
      output.computeIfAbsent(start, _ -> new ArrayList<>()).add(segment);
    }
    return output;
  }

  private void stage(ReplaceLock lock, Map<Long, List<StoredSegment>> output) {
    Index<Long, Bucket> staged = lock.stagedIndex();
    for (Map.Entry<Long, List<StoredSegment>> each : output.entrySet()) {
      long start = each.getKey();
      Bucket bucket = Objects.requireNonNullElse(staged.find(start), Bucket.empty(start, 0));
      for (StoredSegment segment : each.getValue()) {
        files.refer(segment.file());
        bucket =
            bucket.with(
                new Entry(
                    state.nextId++,
                    lock.id(),
                    Entry.Source.REPLACE,
                    0,
                    segment,
                    lock.cut(),
                    lock.cut()));
      }
      staged = staged.with(bucket);
    }
    state.locks = state.locks.with(lock.withStaged(staged));
  }

  private boolean compacts(ReplaceLock lock) {
    Job job = state.jobs.find(lock.job());
    return job != null && job.spec().compaction();
  }

  private List<Balance> balance(
      ReplaceLock lock, LockBook book, Map<Long, List<StoredSegment>> output) {
    Index<Long, Balance> balances = book.balanceIndex();
    for (Map.Entry<Long, List<StoredSegment>> each : output.entrySet()) {
      long start = each.getKey();
      balances =
          balances.with(new Balance(start, unaccounted(lock, book, start).minus(each.getValue())));
    }
    return balances;
  }

  /** A bucket's input, less the output staged so far. */
  private Totals unaccounted(ReplaceLock lock, LockBook book, long start) {
    Balance balance = book.balanceIndex().find(start);
    if (balance != null) {
      return balance.totals();
    }
    Bucket bucket = state.table(lock.table()).bucket(start);
    return Totals.of(bucket == null ? List.of() : bucket.committedThrough(lock.cut()));
  }

  Outcome commit(Command.CommitReplace command) {
    Memory.Memo ending = state.endedLocks.find(command.lock());
    if (ending != null) {
      return ending.outcome();
    }
    return under(
        command.lock(),
        (lock, book) -> {
          requireAllParts(book, command.parts());
          Job job = state.jobs.find(lock.job());
          Job.Figures figures = job != null && state.rules.since(Rules.V2) ? figures(lock) : null;
          if (job != null && job.spec().mode() == JobSpec.Mode.DRY_RUN) {
            lock.staged().forEach(bucket -> files.hideInBulk(bucket.committed()));
            jobs.put(job.succeeded(0, 0, 0, 0, figures));
          } else {
            switchBuckets(lock, book);
            if (job != null) {
              markSucceeded(job, lock, figures);
            }
          }
          locks.release(lock, state.done());
          return state.done();
        });
  }

  private Job.Figures figures(ReplaceLock lock) {
    List<Entry> input = new ArrayList<>();
    state
        .table(lock.table())
        .buckets(lock.interval())
        .forEach(bucket -> input.addAll(bucket.committedThrough(lock.cut())));
    return Totals.compare(lock.schema(), input, Bucket.committedOf(lock.staged()));
  }

  private void markSucceeded(Job job, ReplaceLock lock, Job.@Nullable Figures figures) {
    List<Bucket> buckets = state.table(lock.table()).buckets(lock.interval());
    long upgraded = buckets.stream().mapToLong(bucket -> bucket.pending().size()).sum();
    long tasks =
        buckets.stream()
            .flatMap(bucket -> bucket.pending().stream())
            .mapToLong(Entry::owner)
            .distinct()
            .count();
    long carried =
        buckets.stream().mapToLong(bucket -> bucket.committedAfter(lock.cut()).size()).sum();
    jobs.put(job.succeeded(state.commit, upgraded, tasks, carried, figures));
  }

  private void requireAllParts(LockBook book, @Nullable Integer expected) {
    List<Arrival> arriving = arriving(book);
    if (!arriving.isEmpty()) {
      throw Refusal.conflict("Part " + arriving.getFirst().part() + " is still arriving");
    }
    if (expected != null && expected != book.parts().size()) {
      throw Refusal.conflict("The replace has " + book.parts().size() + " parts, not " + expected);
    }
  }

  private void switchBuckets(ReplaceLock lock, LockBook book) {
    Map<Long, List<Entry>> outputs = new TreeMap<>();
    state
        .table(lock.table())
        .buckets(lock.interval())
        .forEach(bucket -> outputs.put(bucket.start(), List.of()));
    lock.staged().forEach(bucket -> outputs.put(bucket.start(), bucket.committed()));
    if (compacts(lock)) {
      outputs.keySet().forEach(start -> unaccounted(lock, book, start).requireZero(start));
    }
    BucketEditor buckets = new BucketEditor(state, lock.table());
    outputs.forEach(
        (start, output) -> files.hideInBulk(buckets.replace(start, lock.id(), lock.cut(), output)));
    buckets.save();
  }
}
