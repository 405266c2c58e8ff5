package io.varve.timeline.catalog;

import io.varve.base.Interval;
import io.varve.timeline.Arrival;
import io.varve.timeline.BackfillCuts;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.Node;
import io.varve.timeline.ReplaceLock;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.WaitingBackfill;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.index.Index;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * The queue of replaces that workers run. Each attempt has a lock of its own, and only one can
 * commit. The attempts of a job that changes rows all have the cut of its first lock.
 */
final class JobRules {
  private static final int MAX_UNFINISHED = 1_024;
  private static final int KEPT_JOBS = 2_048;

  private final State state;
  private final LockRules locks;
  private final FlushRules flushes;
  private final JobRecords records;
  private final RequestIdRules requestIds;
  private final BackfillCutRules backfills;
  private final StrandingRules stranding;

  JobRules(
      State state,
      LockRules locks,
      FlushRules flushes,
      JobRecords records,
      RequestIdRules requestIds) {
    this.state = state;
    this.locks = locks;
    this.flushes = flushes;
    this.records = records;
    this.requestIds = requestIds;
    backfills = new BackfillCutRules(state, records);
    stranding = new StrandingRules(state, records);
  }

  Outcome submit(Command.SubmitJob command) {
    Outcome repeat = requestIds.admit(command);
    if (repeat != null) {
      return repeat;
    }
    Memory.Memo failedFlush = state.failedFlushes.find(command.flush());
    if (failedFlush != null) {
      if (state.rules.since(Rules.V6) && failedFlush.outcome() instanceof Outcome.Refused no) {
        // Only a thrown refusal takes back the memos of the requestId.
        throw new Refusal(no.reason(), no.message());
      }
      return failedFlush.outcome();
    }
    JobSpec spec = command.spec();
    TableView table = state.table(spec.table());
    SnapshotRules.requireReadable(state, spec);
    if (spec.kind() == JobSpec.Kind.BACKFILL || spec.kind() == JobSpec.Kind.LOAD) {
      DimensionRules.refuseOutsideRows(table);
    }
    if (spec.mode() == JobSpec.Mode.FINAL) {
      new ClosingRules(state).admitErasure(table);
    }
    if (spec.changesRows()) {
      new ClosingRules(state).admit(table, spec.locked());
    }
    // An erasure locks more than it changes, so its worker judges it by its filter.
    if (!spec.compaction() && spec.mode() != JobSpec.Mode.FINAL) {
      ArchiveRules.admit(table, spec.locked());
    }
    if (spec.locksHours()) {
      LockRules.requireWholeBuckets(table, spec.interval());
    } else if (spec.replace() != 0) {
      new LakeRules(state).admit(spec, locks);
    }
    if (spec.byAReader()) {
      Refusal.limit(
          Job.countUnfinished(state.jobs, spec.askedBy()) + 1,
          JobSpec.MAX_OF_A_READER,
          "unfinished exports of this token");
    }
    if (state.rules.since(Rules.V5) && WaitingBackfill.isOne(spec, table)) {
      if (backfills.applyTo(table, command.arrival())) {
        backfills.queue(table, spec.interval(), command.arrival(), locks);
      } else {
        stranding.queue(table, spec.interval(), command.arrival(), locks);
      }
    }
    HeirRules.queued(state, spec);
    // A unique table owes no rows, so nothing else has an edit wait for those that come again.
    boolean wouldMiss = spec.kind().edits() && table.schema().hasIdentity() && table.holdsAStream();
    queue(wouldMiss ? spec.awaitingStreams(true) : spec);
    if (spec.locksHours()) {
      // A compaction changes no row, so it may leave some out.
      flushes.request(spec.table(), spec.compaction() ? null : spec.interval());
    }
    command.reads().forEach(read -> flushes.request(read, Interval.ALL));
    return state.done();
  }

  void queue(JobSpec spec) {
    Refusal.limit(
        state.jobs.stream().filter(job -> !job.finished()).count() + 1,
        MAX_UNFINISHED,
        "unfinished jobs");
    records.add(spec, KEPT_JOBS);
  }

  void succeed(Job job, Job.Figures figures) {
    records.put(job.succeeded(state.commit, 0, 0, 0, figures));
  }

  /** Records an undo that this very commit has carried out, with its {@link Job#revived}. */
  void recordDone(JobSpec spec, long revived, Job.Figures figures) {
    succeed(records.add(spec, KEPT_JOBS).reviving(revived), figures);
  }

  Outcome claim(Command.ClaimJob claim) {
    long id = claim.job();
    long session = claim.session();
    Job job = job(id);
    if (!Objects.equals(claim.submittedAs(), job.spec().submittedAs())) {
      // Its worker would read whichever tables have the names that it knows.
      throw Refusal.conflict("A table of job " + id + " has been renamed: claim it again");
    }
    Timeline timeline = state.timeline();
    if (state.node(session).draining()
        || !timeline.claimable(job)
        || (!state.rules.since(Rules.V4) && timeline.jobsAhead(job).findAny().isPresent())) {
      throw Refusal.conflict("Job " + id + " cannot be claimed now");
    }
    ReplaceLock idle = state.locks.find(job.lock());
    if (idle == null && job.lock() != 0 && job.spec().keepsCut() && state.rules.since(Rules.V4)) {
      return failAtClaim(
          job, "its lock ended before the upgrade, and its cut was not kept: submit it again");
    }
    if (idle != null && new LakeRules(state).hasLostItsCommit(job, idle)) {
      locks.remove(idle);
      idle = null;
    }
    TableView table = state.table(job.spec().table());
    Arrival arrival = new BackfillCuts(table).ofJob(id);
    if (arrival != null && idle == null) {
      return backfills.claim(job, arrival, session, locks);
    }
    if (idle == null && cameWith(table, job) && !table.buckets().isEmpty()) {
      if (!state.book(table.name()).replacedIndex().isEmpty()) {
        return failAtClaim(job, "its new table has had another replace meanwhile");
      }
      state.jobs = state.jobs.with(job.claimed(session, state.commit, table.id()));
      return locks.grantAtCreation(table, job);
    }
    WaitingBackfill backfill = stranding.waiting(job);
    Interval hours = job.spec().interval();
    if (job.spec().compaction()
        && (backfills.endangers(table, hours) || !stranding.endangeredBy(table, hours).isEmpty())) {
      return failAtClaim(job, "a backfill is waiting to replace its hours");
    }
    if (backfill != null && backfill.hasLaterAppendsIn(table)) {
      if (!stranding.canCut(backfill, table)) {
        return failAtClaim(job, BackfillRules.OVERTAKEN);
      }
      long cut = backfill.cutIn(table);
      state.jobs = state.jobs.with(job.claimed(session, state.commit, cut));
      stranding.rescueStranded(backfill, table, cut);
      return locks.grantAsOf(cut, job);
    }
    state.jobs =
        state.jobs.with(job.claimed(session, state.commit, idle == null ? 0 : job.lockCommit()));
    return idle == null
        ? locks.grant(job.spec().table(), job.spec().locked(), null, id, 0)
        : locks.handOn(idle);
  }

  /** Whether it is the job of a CREATE TABLE AS, which must hide none of the table's rows. */
  private static boolean cameWith(TableView table, Job job) {
    return job.id() == table.id() && job.spec().kind() == JobSpec.Kind.REPLACE;
  }

  /**
   * Ends each CREATE TABLE AS whose job has just failed, and gives their tables, unless somebody
   * has begun to use them.
   */
  @SuppressWarnings("ReferenceEquality")
  List<String> endUnfilledSince(Index<Long, Job> earlier) {
    if (earlier == state.jobs || !state.rules.since(Rules.V7)) {
      return List.of();
    }
    List<String> names = new ArrayList<>();
    for (Job was : earlier) {
      Job job = was.finished() ? null : state.jobs.find(was.id());
      if (job != null && job.state() == Job.State.FAILED) {
        TableView table = state.tables.find(job.spec().table());
        if (table == null ? job.spec().kind() == JobSpec.Kind.REPLACE : cameWith(table, job)) {
          new RequestRules(state).fillingFailed(job.id());
        }
        if (table != null && cameWith(table, job) && isUnused(table)) {
          names.add(table.name());
        }
      }
    }
    return names;
  }

  private boolean isUnused(TableView table) {
    return table.buckets().isEmpty()
        && table.streams().isEmpty()
        && table.inbox().appends().isEmpty()
        && state.locks.stream().noneMatch(lock -> lock.table().equals(table.name()));
  }

  /** The refusal is returned and not thrown, because the failure must stay. */
  private Outcome failAtClaim(Job job, String why) {
    fail(job, why);
    return Refusal.conflict("Job " + job.id() + " has failed: " + why).outcome();
  }

  Outcome progress(long lock, double fraction) {
    Job job = job(locks.use(lock).job());
    if (fraction > job.progress()) {
      state.jobs = state.jobs.with(job.progressed(Math.min(fraction, 1)));
    }
    return state.done();
  }

  Outcome cancel(long id) {
    Job job = job(id);
    if (job.state() == Job.State.SUCCEEDED) {
      throw Refusal.conflict("Job " + id + " has already succeeded");
    }
    fail(job, "it was cancelled");
    return state.done();
  }

  Outcome refuse(long id, String why) {
    Job job = job(id);
    if (job.attempts() == 0 || job.spec().byAReader()) {
      fail(job, why);
    }
    return state.done();
  }

  void sessionClosed(Node worker) {
    for (ReplaceLock lock : state.locks) {
      if (lock.job() != 0 && job(lock.job()).session() == worker.session()) {
        locks.abort(lock.id(), "its worker, " + worker.name() + ", was lost", true);
      }
    }
  }

  /** Ends every replace of a table, from outside too. */
  void tableDropped(String table) {
    String why = "table " + table + " was dropped";
    state.jobs.stream()
        .filter(job -> job.spec().table().equals(table))
        .forEach(job -> fail(job, why));
    state.locks.stream()
        .filter(lock -> lock.table().equals(table))
        .forEach(lock -> locks.abort(lock.id(), why, false));
  }

  private void fail(Job job, String why) {
    if (job.state() == Job.State.RUNNING) {
      locks.abort(job.lock(), why, false);
    } else if (job.state() == Job.State.QUEUED) {
      ReplaceLock idle = state.locks.find(job.lock());
      if (idle != null) {
        locks.remove(idle);
      }
      records.put(job.stopped(Job.State.FAILED, why));
    }
  }

  private Job job(long id) {
    Job job = state.jobs.find(id);
    if (job == null) {
      throw Refusal.notFound("There is no job " + id);
    }
    return job;
  }
}
