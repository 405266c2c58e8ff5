package io.varve.timeline;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.Since;
import io.varve.schema.Column;
import io.varve.timeline.index.Order;
import java.math.BigInteger;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A replace that workers run, or the record of an undo.
 *
 * @param attempts how often it has been claimed
 * @param session the worker of the latest attempt, or 0
 * @param lock the lock of the latest attempt, which is also the commit that granted it, or 0
 * @param progress from 0 to 1
 * @param commit the commit that switched its hours, or 0
 * @param upgraded the pending segments that its commit upgraded
 * @param upgradedTasks the stream tasks that own those segments
 * @param carried the segments, committed while it ran, that its commit carried
 * @param error why the latest attempt failed
 * @param submittedMillis by the metadata leader's calendar, or 0 if release 0.1.0 took it
 * @param finishedMillis likewise, or 0
 * @param cut its first lock, once a later attempt has kept that lock's cut; an earlier commit, if
 *     it is a {@link WaitingBackfill} that cuts there; or 0
 * @param revived for the undo of a drop, the id that the table had until that drop. Otherwise 0, as
 *     under rules before version 5.
 * @param skippedFiles how many of a load's files the table had taken before
 */
public record Job(
    long id,
    JobSpec spec,
    State state,
    int attempts,
    long session,
    long lock,
    double progress,
    long commit,
    long upgraded,
    long upgradedTasks,
    long carried,
    @Nullable String error,
    long submittedMillis,
    long finishedMillis,
    @Nullable Figures figures,
    @Nullable Erasure erasure,
    long cut,
    @Since(5) @JsonInclude(JsonInclude.Include.NON_DEFAULT) long revived,
    @Since(6) @JsonInclude(JsonInclude.Include.NON_DEFAULT) int skippedFiles) {
  public static final Order<Long, Job> ORDER = Order.byLong(Job::id);

  public static final String ERASED_ERROR = "its error was erased";

  /** Where a job is in its life. */
  public enum State {
    QUEUED,
    RUNNING,
    SUCCEEDED,
    FAILED
  }

  /** What a job hid, and what it put there instead. */
  public record Figures(List<Column> columns, Tally before, Tally after) {}

  /**
   * Some rows' count, and their sum modulo 2^64 in each of the {@link Figures#columns}.
   *
   * @param carries how many times 2^64 each true sum is greater, or null if none is
   */
  public record Tally(
      long rows,
      List<Long> sums,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Long> carries) {
    public Tally(long rows, List<Long> sums) {
      this(rows, sums, null);
    }

    public BigInteger trueSum(int column) {
      return BigInteger.valueOf(carries == null ? 0 : carries.get(column))
          .shiftLeft(Long.SIZE)
          .add(BigInteger.valueOf(sums.get(column)));
    }
  }

  /**
   * How far a final job has come since its commit.
   *
   * @param complete whether the files that held its input are deleted
   * @param snapshots the named snapshots that may hold those rows all the same
   * @param rejectedRecords how many it discarded
   * @param withoutTombstone how many of the rows it could not know again
   */
  public record Erasure(
      boolean complete,
      List<String> snapshots,
      long rejectedRecords,
      @Since(6) @JsonInclude(JsonInclude.Include.NON_DEFAULT) long withoutTombstone) {
    public Erasure with(boolean done, List<String> holding) {
      return new Erasure(done, holding, rejectedRecords, withoutTombstone);
    }

    /** Nothing tells whose records those are, since they could not be read. */
    public static String wouldDestroyRejectsOf(String stream) {
      return "Nothing was changed: a final erasure destroys all rejected records, whoever's they are, and stream %s has some. Replay or discard them first, or give \"acceptLoss\": true in the context"
          .formatted(stream);
    }

    public Erasure lacking(long tombstones) {
      return new Erasure(complete, snapshots, rejectedRecords, tombstones);
    }
  }

  public static Job queued(long id, JobSpec spec, long millis) {
    return new Job(
        id, spec, State.QUEUED, 0, 0, 0, 0, 0, 0, 0, 0, null, millis, 0, null, null, 0, 0, 0);
  }

  public static long countUnfinished(List<Job> jobs, @Nullable String askedBy) {
    return jobs.stream()
        .filter(job -> !job.finished() && Objects.equals(askedBy, job.spec.askedBy()))
        .count();
  }

  public boolean finished() {
    return state == State.SUCCEEDED || state == State.FAILED;
  }

  /** The commit at which it cuts its input, or 0 before its first lock. */
  public long lockCommit() {
    return cut == 0 ? lock : cut;
  }

  /** The lock whose cut and positions users are shown: the one that it fills, if any. */
  public long shownLock() {
    return spec.replace() == 0 ? lockCommit() : spec.replace();
  }

  /** Whether it has committed an erasure whose files are not all gone yet. */
  public boolean purging() {
    return erasure != null && !erasure.complete();
  }

  /** For an erasure, an earlier job that still needs its request, which may quote the rows. */
  public @Nullable Job awaitedIn(List<Job> jobs) {
    return jobs.stream().filter(this::awaits).findFirst().orElse(null);
  }

  /** Whether it is an erasure that has yet to see another job end. */
  public boolean awaits(Job other) {
    return purging()
        && other.id < commit
        && !other.finished()
        && !other.spec.compaction()
        && other.spec.mayRead(spec.table());
  }

  /** Users may take an erasure's success to mean that nothing is left. */
  public State shownState() {
    return purging() ? State.RUNNING : state;
  }

  public Job claimed(long bySession, long newLock, long keptCut) {
    Copy copy = new Copy(this);
    copy.cut = keptCut;
    copy.state = State.RUNNING;
    copy.attempts++;
    copy.session = bySession;
    copy.lock = newLock;
    copy.progress = 0;
    return copy.toJob();
  }

  public Job progressed(double fraction) {
    Copy copy = new Copy(this);
    copy.progress = fraction;
    return copy.toJob();
  }

  public Job stopped(State next, String why) {
    Copy copy = new Copy(this);
    copy.state = next;
    copy.progress = 0;
    copy.error = why;
    return copy.toJob();
  }

  public Job succeeded(
      long atCommit, long pending, long tasks, long appended, @Nullable Figures change) {
    Copy copy = new Copy(this);
    copy.state = State.SUCCEEDED;
    copy.progress = 1;
    copy.commit = atCommit;
    copy.upgraded = pending;
    copy.upgradedTasks = tasks;
    copy.carried = appended;
    copy.error = null;
    copy.figures = change;
    return copy.toJob();
  }

  public Job reviving(long table) {
    Copy copy = new Copy(this);
    copy.revived = table;
    return copy.toJob();
  }

  public Job with(JobSpec other) {
    Copy copy = new Copy(this);
    copy.spec = other;
    return copy.toJob();
  }

  public Job skipping(int files) {
    Copy copy = new Copy(this);
    copy.skippedFiles = files;
    return copy.toJob();
  }

  /** What is kept of a finished job. */
  public Job recorded(@Nullable String statement, @Nullable String why, long millis) {
    Copy copy = new Copy(this);
    copy.spec = spec.withoutRequest(statement);
    copy.error = why;
    copy.finishedMillis = millis;
    return copy.toJob();
  }

  /** Without what may give a row's values away. The difference of two sums may be an id. */
  public Job redacted() {
    Copy copy = new Copy(this);
    copy.spec = spec.mayQuoteValues() ? spec.withoutStatement() : spec;
    copy.error = error == null ? null : ERASED_ERROR;
    if (figures != null) {
      copy.figures =
          new Figures(
              List.of(),
              new Tally(figures.before().rows(), List.of()),
              new Tally(figures.after().rows(), List.of()));
    }
    return copy.toJob();
  }

  public Job with(Erasure other) {
    Copy copy = new Copy(this);
    copy.erasure = other;
    return copy.toJob();
  }

  /** Lets each step name only what it changes. The record stays flat, since it is stored. */
  private static final class Copy {
    final long id;
    JobSpec spec;
    State state;
    int attempts;
    long session;
    long lock;
    double progress;
    long commit;
    long upgraded;
    long upgradedTasks;
    long carried;
    @Nullable String error;
    final long submittedMillis;
    long finishedMillis;
    @Nullable Figures figures;
    @Nullable Erasure erasure;
    long cut;
    long revived;
    int skippedFiles;

    Copy(Job job) {
      id = job.id;
      spec = job.spec;
      state = job.state;
      attempts = job.attempts;
      session = job.session;
      lock = job.lock;
      progress = job.progress;
      commit = job.commit;
      upgraded = job.upgraded;
      upgradedTasks = job.upgradedTasks;
      carried = job.carried;
      error = job.error;
      submittedMillis = job.submittedMillis;
      finishedMillis = job.finishedMillis;
      figures = job.figures;
      erasure = job.erasure;
      cut = job.cut;
      revived = job.revived;
      skippedFiles = job.skippedFiles;
    }

    Job toJob() {
      return new Job(
          id,
          spec,
          state,
          attempts,
          session,
          lock,
          progress,
          commit,
          upgraded,
          upgradedTasks,
          carried,
          error,
          submittedMillis,
          finishedMillis,
          figures,
          erasure,
          cut,
          revived,
          skippedFiles);
    }
  }
}
