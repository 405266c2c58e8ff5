package io.varve.sim;

import static java.util.Objects.requireNonNull;

import io.varve.cluster.api.WriterApi;
import io.varve.segment.column.RowBatch;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What the table should hold at every commit. It is worked out from what users sent and which
 * commands succeeded, and never looks at an entry, an origin or a file.
 */
final class Ledger {
  /** It has a request if that fixes its cut. */
  private record Replace(Correction correction, long cut, @Nullable CutRequest request) {}

  final Set<Long> abortedLocks = new HashSet<>();

  /** Null unless the table is unique. */
  final @Nullable Repeats repeats;

  private final World world;
  private final List<Row> rows = new ArrayList<>();
  private final Set<Row> erased = new HashSet<>();
  private final Map<Long, Correction> byRequest = new HashMap<>();
  private final Map<Long, Correction> byJob = new HashMap<>();
  final Overwrites overwrites = new Overwrites();
  private final Map<Long, @Nullable CutRequest> cutsByJob = new HashMap<>();
  private final Map<Long, Long> firstLocks = new HashMap<>();
  private final Map<Long, Long> undosByJob = new HashMap<>();
  private final Map<Long, Command.SubmitJob> lakeJobs = new HashMap<>();
  private final Map<Long, Command.SubmitJob> lakeAttempts = new HashMap<>();
  private final Map<Long, Integer> loads = new HashMap<>();
  private final List<Long> replaceCommits = new ArrayList<>();
  private final Map<Long, Replace> byLock = new HashMap<>();

  Ledger(World world) {
    this.world = world;
    repeats = Repeats.areIn(world) ? new Repeats(world, this) : null;
  }

  List<Row> rows() {
    return rows;
  }

  /** A row with some key, in one of a few minutes of an hour, so that projections pay. */
  Row newRow(int source, long position, int hour) {
    long time = hour * Table.HOUR + world.between(0, 2) * Table.HOUR / 3 + world.between(0, 59_999);
    Row row =
        new Row(
            rows.size(),
            source,
            position,
            time,
            world.between(repeats == null ? Row.NO_KEY : Row.NO_KEY + 1, Table.KEYS),
            world.now());
    if (ColumnUser.isIn(world)) {
      row.furtherFields = ColumnUser.fieldsOf(row.id);
    }
    rows.add(row);
    return row;
  }

  /** The next event of a source, as JSON. */
  String send(int source, long position, int hour) {
    return repeats == null
        ? newRow(source, position, hour).json(0)
        : repeats.send(source, position, hour);
  }

  boolean confirms(int source, long seq, WriterApi.Appended ack) {
    return repeats == null
        ? rows.stream()
            .noneMatch(row ->
                row.source == source && row.position == seq && row.committedAt > ack.commit())
        : repeats.confirms(source, seq, ack);
  }

  /** How many rows of a batch have tombstones. */
  long erasedOf(int source, long seq) {
    return erased.stream().filter(row -> row.source == source && row.position == seq).count();
  }

  /** A load that has failed was never acknowledged. Whether it may fail is checked apart. */
  boolean allCommitted(List<Job> jobs) {
    Set<Integer> failed =
        jobs.stream()
            .filter(job -> job.spec().kind() == JobSpec.Kind.LOAD)
            .filter(job -> job.state() == Job.State.FAILED)
            .map(job -> loads.get(requireNonNull(lakeJobs.get(job.id())).request()))
            .collect(Collectors.toSet());
    return repeats == null
        ? rows.stream()
            .noneMatch(row -> row.committedAt == Row.NEVER && !failed.contains(row.source))
        : repeats.allSealedBut(failed);
  }

  /** The request number under which to submit a job or take a lock for a correction. */
  long intend(Correction correction) {
    long request = world.random.nextLong();
    byRequest.put(request, correction);
    return request;
  }

  /** The same for a load of all a source's rows. */
  long intendLoad(int source) {
    long request = world.random.nextLong();
    loads.put(request, source);
    return request;
  }

  /** Takes the command with a commit number. An outcome that names an earlier one is a repeat. */
  void record(long commit, Command command, Outcome outcome) {
    if (command instanceof Command.Push push
        && outcome instanceof Outcome.Each(List<Outcome> each)) {
      // Both copies of one sending are told that they were the first.
      Set<String> sendings = new HashSet<>();
      for (int i = 0; i < each.size(); i++) {
        Command.Batch batch = push.batches().get(i);
        if (each.get(i) instanceof Outcome.Pushed pushed
            && pushed.commit() == commit
            && !pushed.duplicate()
            && (batch.sending() == 0 || sendings.add(batch.producer() + "/" + batch.sending()))) {
          append(
              commit,
              Integer.parseInt(requireNonNull(batch.producer())),
              batch.seq(),
              batch.seq() + 1);
        }
      }
    } else if (command instanceof Command.PushShared push
        && outcome instanceof Outcome.Done done
        && done.commit() == commit) {
      world.count(push.batches().size() > 1 ? "batches that share segments" : "scattered batches");
      push.batches()
          .forEach(batch ->
              append(
                  commit,
                  Integer.parseInt(requireNonNull(batch.producer())),
                  batch.seq(),
                  batch.seq() + 1));
    } else if (command instanceof Command.CommitAppend append
        && outcome instanceof Outcome.Allocated done
        && done.commit() == commit) {
      append
          .advances()
          .forEach(advance ->
              append(commit, advance.partition(), advance.from(), advance.to().offset()));
      if (repeats != null) {
        repeats.reads.committed(commit, append);
      }
    } else if (outcome instanceof Outcome.Done done && done.commit() == commit) {
      recordReplace(commit, command);
    }
  }

  /** Takes the commit of a job that the catalog itself has queued, for a unique table. */
  void recordOwnJob(Job job) {
    if (job.spec().kind() == JobSpec.Kind.COMMIT) {
      replace(job.commit(), job.spec().replace());
    } else {
      undo(job.commit(), requireNonNull(undosByJob.get(job.id())));
    }
  }

  private void append(long commit, int source, long from, long to) {
    if (repeats != null) {
      repeats.append(commit, source, from, to);
      return;
    }
    for (Row row : rows) {
      if (row.source == source && row.position >= from && row.position < to) {
        if (row.committedAt != Row.NEVER) {
          world.broken(Promise.NO_ROW_COUNTS_TWICE, row + " is committed again at " + commit);
        }
        row.committedAt = commit;
      }
    }
  }

  private void recordReplace(long commit, Command command) {
    switch (command) {
      case Command.SubmitJob submit when !submit.spec().locksHours() ->
          lakeJobs.put(commit, submit);
      case Command.ClaimJob claim when lakeJobs.containsKey(claim.job()) ->
          lakeAttempts.put(commit, lakeJobs.get(claim.job()));
      case Command.CommitReplace done when lakeAttempts.containsKey(done.lock()) ->
          commitFromLake(commit, requireNonNull(lakeAttempts.get(done.lock())));
      case Command.SubmitJob submit -> {
        byJob.put(commit, requireNonNull(byRequest.get(submit.request())));
        cutsByJob.put(commit, overwrites.taken(submit.request(), commit));
      }
      case Command.Seal seal -> requireNonNull(repeats).seal(commit, seal);
      case Command.ResetStream reset -> requireNonNull(repeats).reset(commit, reset.offsets());
      case Command.RewriteRejects replay ->
          requireNonNull(repeats).replay(commit, replay.request());
      case Command.Undo undo when repeats != null -> undosByJob.put(commit, undo.commit());
      case Command.ClaimJob claim when repeats != null && !byJob.containsKey(claim.job()) -> {}
      case Command.ClaimJob claim -> byLock.put(commit, attempt(commit, claim.job()));
      case Command.LockReplace lock -> {
        CutRequest request = overwrites.taken(lock.request(), commit);
        if (request != null) {
          request.showing(commit);
        }
        byLock.put(
            commit,
            new Replace(
                requireNonNull(byRequest.get(lock.request())),
                Objects.requireNonNullElse(lock.exportedAt(), commit),
                request));
      }
      case Command.CommitReplace done -> replace(commit, done.lock());
      case Command.AbortReplace abort -> abortedLocks.add(abort.lock());
      case Command.Undo undo -> undo(commit, undo.commit());
      default -> {}
    }
  }

  private void commitFromLake(long commit, Command.SubmitJob job) {
    if (job.spec().kind() == JobSpec.Kind.LOAD) {
      world.count("loads");
      append(commit, requireNonNull(loads.get(job.request())), 0, 1);
    } else if (job.spec().kind() == JobSpec.Kind.BACKFILL) {
      world.count("backfills from the lake");
      replace(commit, job.spec().replace());
    }
  }

  /** Users go by the first lock that a job shows, however often it starts again. */
  private Replace attempt(long lock, long job) {
    Correction correction = requireNonNull(byJob.get(job));
    CutRequest request = cutsByJob.get(job);
    if (request != null) {
      request.showJob(job);
      return new Replace(correction, job, request);
    }
    long cut = firstLocks.computeIfAbsent(job, _ -> lock);
    if (cut != lock && correction.kind() != JobSpec.Kind.COMPACT) {
      world.count("corrections that start again");
    }
    return new Replace(correction, cut, null);
  }

  private void replace(long commit, long lock) {
    Replace replace = requireNonNull(byLock.remove(lock));
    world.count("replaces");
    if (replace.correction.kind() != JobSpec.Kind.COMPACT) {
      replaceCommits.add(commit);
    }
    CutRequest request = replace.request;
    if (repeats != null) {
      if (request != null) {
        repeats.backfill(commit, lock, request);
      } else {
        repeats.replace(commit, lock, replace.correction, replace.cut);
      }
      return;
    }
    for (Row row : rows) {
      if (!replace.correction.interval().contains(row.time)) {
        continue;
      }
      if (request != null) {
        request.check(row, row.source, row.position, row.committedAt, true);
      }
      if ((request == null ? row.committedAt <= replace.cut : !request.isLate(row))
          && row.storedAt(commit)) {
        long revision = replace.correction.applyTo(row.id, row.revisionAt(commit));
        if (replace.correction.mode() == JobSpec.Mode.FINAL && revision != row.revisionAt(commit)) {
          erased.add(row);
        }
        row.revise(commit, revision);
      }
    }
  }

  /** The commits of replaces that users have not undone, oldest first. */
  List<Long> replaceCommits() {
    return replaceCommits;
  }

  private void undo(long commit, long undone) {
    world.count("undos");
    replaceCommits.remove(undone);
    if (repeats != null) {
      repeats.undo(commit, undone);
      return;
    }
    for (Row row : rows) {
      if (row.revisionAt(undone) != row.revisionAt(undone - 1)) {
        if (row.revisionAt(commit) != row.revisionAt(undone)) {
          world.broken(
              Promise.NO_ANSWER_MIXES_VERSIONS, "an undo takes back a later change of " + row);
        }
        row.revise(commit, row.revisionAt(undone - 1));
      }
    }
  }

  /** Starts to compare some rows with those of a commit. */
  Audit audit(long commit, Supplier<String> subject) {
    return new Audit(commit, subject);
  }

  /** Compares the rows that a timeline or an answer holds with what it should. */
  final class Audit {
    private final long commit;
    private final Supplier<String> subject;
    private final BitSet seen = new BitSet();

    private Audit(long commit, Supplier<String> subject) {
      this.commit = commit;
      this.subject = subject;
    }

    void add(RowBatch batch, int idColumn, int revisionColumn) {
      for (int i = 0; i < batch.rows(); i++) {
        add(rows.get((int) batch.get(idColumn, i)), batch.get(revisionColumn, i));
      }
    }

    void add(Row row, long revision) {
      row.see(commit, revision);
      if (seen.get(row.id)) {
        fail(Promise.NO_ROW_COUNTS_TWICE, "has two of " + row);
      } else if (revision != row.revisionAt(commit)) {
        fail(
            Promise.NO_ANSWER_MIXES_VERSIONS,
            "has " + row + " at revision " + revision + ", not " + row.revisionAt(commit));
      }
      seen.set(row.id);
    }

    boolean has(Row row) {
      return seen.get(row.id);
    }

    /** Requires every wanted row that is committed, and allows only live ones beside them. */
    void requireCommitted(Predicate<Row> wanted, boolean live) {
      for (Row row : rows) {
        boolean due = wanted.test(row) && row.storedAt(commit);
        if (due && !has(row)) {
          fail(Promise.ACKNOWLEDGED_ROWS_ARE_KEPT, "lacks " + row);
        } else if (!due && has(row) && row.pushed()) {
          fail(Promise.PUSHED_BATCHES_SHOW_WHOLE_ONCE_COMMITTED, "has " + row);
        } else if (!due && has(row) && !(live && wanted.test(row))) {
          fail(Promise.ONE_COMMIT_GIVES_ONE_ANSWER, "has " + row);
        }
      }
    }

    void fail(Promise promise, String what) {
      world.broken(promise, subject.get() + " at commit " + commit + " " + what);
    }
  }
}
