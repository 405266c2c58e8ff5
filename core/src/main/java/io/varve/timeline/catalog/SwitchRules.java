package io.varve.timeline.catalog;

import io.varve.base.Interval;
import io.varve.schema.TableSchema;
import io.varve.timeline.Bucket;
import io.varve.timeline.Change;
import io.varve.timeline.Entry;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.Reopening;
import io.varve.timeline.ReplaceLock;
import io.varve.timeline.TableView;
import io.varve.timeline.catalog.LockBook.Count;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.index.Index;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A replace's commit, which switches all its buckets in one step. */
final class SwitchRules {
  private static final int SEGMENTS_COUNTED_A_COMMAND = 10_000;

  private final State state;
  private final LockRules locks;
  private final ReplaceRules replaces;
  private final FileRules files;
  private final JobRecords jobs;
  private final HistoryRules history;
  private final ErasureRules erasures;

  SwitchRules(
      State state,
      LockRules locks,
      ReplaceRules replaces,
      FileRules files,
      JobRecords jobs,
      HistoryRules history,
      ErasureRules erasures) {
    this.state = state;
    this.locks = locks;
    this.replaces = replaces;
    this.files = files;
    this.jobs = jobs;
    this.history = history;
    this.erasures = erasures;
  }

  Outcome commit(Command.CommitReplace command) {
    Memory.Memo ending = state.endedLocks.find(command.lock());
    if (ending != null) {
      return ending.outcome();
    }
    return replaces.under(
        command.lock(),
        (lock, book) -> {
          locks.requireAllParts(book, command.parts());
          Job job = state.jobs.find(lock.job());
          LakeRules lake = new LakeRules(state);
          boolean dryRun = job != null && job.spec().mode() == JobSpec.Mode.DRY_RUN;
          if (lock.schema().hasIdentity() && !dryRun) {
            // Its output wins over the same events among the carried rows.
            new StrandingRules(state, jobs)
                .overtake(state.table(lock.table()), lake.target(lock).interval());
          }
          if (job == null) {
            lake.requireNoFiller(lock);
            switchBuckets(lock, book);
          } else if (job.spec().kind() == JobSpec.Kind.EXPORT) {
            jobs.put(job.succeeded(0, 0, 0, 0, null));
          } else {
            finish(job, lock, book, command.oldCarries());
          }
          locks.release(lock, state.done());
          return state.done();
        });
  }

  private void finish(
      Job job, ReplaceLock attempt, LockBook book, @Nullable List<Long> oldCarries) {
    Job.Figures figures = state.rules.since(Rules.V2) ? figures(attempt, book, oldCarries) : null;
    if (job.spec().mode() == JobSpec.Mode.DRY_RUN) {
      locks.discardOutput(attempt);
      jobs.put(job.succeeded(0, 0, 0, 0, figures));
      return;
    }
    LakeRules lake = new LakeRules(state);
    if (job.spec().kind() == JobSpec.Kind.LOAD) {
      lake.append(attempt);
      jobs.put(job.succeeded(state.commit, 0, 0, 0, figures));
      return;
    }
    SnapshotRules.requireReadable(state, job.spec());
    ReplaceLock lock = lake.target(attempt);
    List<Long> starts = switchBuckets(lock, book);
    if (job.spec().replace() != 0) {
      ReplaceLock filled = locks.use(lock.id());
      locks.discardOutput(filled);
      locks.release(filled, state.done());
    }
    List<Bucket> switched =
        starts.stream().map(state.table(lock.table())::bucket).filter(Objects::nonNull).toList();
    long upgraded = switched.stream().mapToLong(bucket -> bucket.pending().size()).sum();
    long tasks =
        switched.stream()
            .flatMap(bucket -> bucket.pending().stream())
            .mapToLong(Entry::owner)
            .distinct()
            .count();
    long carried =
        switched.stream().mapToLong(bucket -> bucket.committedAfter(lock.cut()).size()).sum();
    jobs.put(job.succeeded(state.commit, upgraded, tasks, carried, figures));
    if (job.spec().mode() == JobSpec.Mode.FINAL) {
      new BackfillCutRules(state, jobs).erased(lock.table(), lock.interval());
      erasures.begin(job);
    }
  }

  /** Does a share of the adding up, so that a commit of any size holds up no other. */
  Outcome count(long id) {
    return replaces.under(
        id,
        (lock, book) -> {
          Count count = count(lock, book, SEGMENTS_COUNTED_A_COMMAND);
          locks.put(book.with(count));
          return new Outcome.Ticked(count.until() != Long.MAX_VALUE);
        });
  }

  private Count count(ReplaceLock attempt, LockBook book, long segments) {
    ReplaceLock lock = new LakeRules(state).target(attempt);
    JobSpec.Kind kind = replaces.kindOf(lock);
    Interval hours = kind == JobSpec.Kind.LOAD ? Interval.ALL : lock.interval();
    Count done = Objects.requireNonNullElse(book.counted(), Count.NONE);
    Index<Long, Bucket> inputs =
        kind.edits() || kind == JobSpec.Kind.LOAD
            ? book.editedIndex()
            : state.table(lock.table()).bucketIndex();
    long from = Math.max(done.until(), hours.start());
    long end = hours.end();
    long until =
        Math.min(
            endOfShare(inputs.between(from, end), segments),
            endOfShare(lock.stagedIndex().between(from, end), segments));
    Totals input = done.input();
    for (Bucket bucket : inputs.between(from, Math.min(until, end))) {
      input = input.plusShown(bucket.committedThrough(lock.cut()), state.rules);
    }
    return new Count(
        until,
        input,
        done.output()
            .plusShown(Bucket.committedOf(lock.stagedIndex().between(from, until)), state.rules));
  }

  /** The start of the first bucket after so many segments. */
  private static long endOfShare(List<Bucket> buckets, long segments) {
    long left = segments;
    for (Bucket bucket : buckets) {
      if (left <= 0) {
        return bucket.start();
      }
      left -= bucket.committed().size();
    }
    return Long.MAX_VALUE;
  }

  private Job.Figures figures(ReplaceLock lock, LockBook book, @Nullable List<Long> oldCarries) {
    Count count = count(lock, book, Long.MAX_VALUE);
    Totals input = oldCarries == null ? count.input() : count.input().plusCarries(oldCarries);
    List<Entry> unmatched =
        CarryRules.unmatchedInput(state, new LakeRules(state).target(lock), lock.id());
    Totals output = count.output().plusShown(unmatched, state.rules);
    return Totals.compare(lock.schema(), input, output);
  }

  /** Gives the starts of the buckets that have a new version. */
  private List<Long> switchBuckets(ReplaceLock lock, LockBook book) {
    TableView earlier = state.table(lock.table());
    JobSpec.Kind kind = replaces.kindOf(lock);
    BucketEditor buckets = new BucketEditor(state, lock.table());
    List<Long> starts =
        kind.edits()
            ? edit(lock, book, buckets)
            : CarryRules.keepsUnmatched(state, lock.table(), book.id())
                ? addBeside(lock, buckets)
                : replace(lock, buckets);
    if (kind == JobSpec.Kind.COMPACT) {
      starts.forEach(start -> requireSameRows(lock, book, start));
    }
    buckets.save();
    new BackfillCutRules(state, jobs).overtake(earlier, lock.cut(), starts);
    if (kind == JobSpec.Kind.COMPACT) {
      for (Bucket bucket : earlier.buckets(lock.interval())) {
        files.hideInBulk(bucket.committedThrough(lock.cut()));
        new RollupRules(state, files).bucketCompacted(lock.table(), bucket, lock.cut());
      }
    } else {
      new ClosingRules(state)
          .changed(earlier, Reopening.Kind.REPLACE, lock.job(), lock.id(), starts);
      history.record(earlier, Change.Kind.REPLACE, lock.job(), lock.cut(), starts);
    }
    return starts;
  }

  private List<Long> replace(ReplaceLock lock, BucketEditor buckets) {
    Map<Long, List<Entry>> outputs = new TreeMap<>();
    state
        .table(lock.table())
        .buckets(lock.interval())
        .forEach(bucket -> outputs.put(bucket.start(), List.of()));
    lock.staged().forEach(bucket -> outputs.put(bucket.start(), bucket.committed()));
    if (replaces.kindOf(lock) == JobSpec.Kind.COMPACT) {
      outputs.forEach((start, output) -> buckets.compact(start, lock.id(), lock.cut(), output));
    } else {
      outputs.forEach((start, output) -> buckets.replace(start, lock.id(), lock.cut(), output));
    }
    return List.copyOf(outputs.keySet());
  }

  /** Keeps the input, which the revision then shares. The carry takes out what is matched. */
  private List<Long> addBeside(ReplaceLock lock, BucketEditor buckets) {
    for (Bucket output : lock.staged()) {
      buckets
          .open(output.start())
          .committedThrough(lock.cut())
          .forEach(entry -> files.refer(entry.stored().file()));
      buckets.edit(output.start(), lock.id(), List.of(), output.committed());
    }
    return lock.staged().stream().map(Bucket::start).toList();
  }

  private List<Long> edit(ReplaceLock lock, LockBook book, BucketEditor buckets) {
    for (Bucket edited : book.edited()) {
      files.hideInBulk(edited.committed());
      buckets.edit(edited.start(), lock.id(), edited.committed(), lock.output(edited.start()));
    }
    return book.edited().stream().map(Bucket::start).toList();
  }

  /** A compaction keeps a bucket's totals, on each side of its undo cut. */
  private void requireSameRows(ReplaceLock lock, LockBook book, long start) {
    TableSchema schema = state.table(lock.table()).schema();
    replaces.unaccounted(lock, book, start).requireZero(schema, start);
    Bucket bucket = state.table(lock.table()).bucket(start);
    if (bucket != null && bucket.undoCut() != 0) {
      Totals.of(bucket.committedThrough(bucket.undoCut()))
          .minus(
              lock.output(start).stream()
                  .filter(entry -> entry.lastCommit() <= bucket.undoCut())
                  .map(Entry::stored)
                  .toList())
          .requireZero(schema, start);
    }
  }
}
