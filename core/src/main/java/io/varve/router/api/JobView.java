package io.varve.router.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.Interval;
import io.varve.schema.Column;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.Node;
import io.varve.timeline.Positions;
import io.varve.timeline.ReplaceLock;
import io.varve.timeline.RightOfWay;
import io.varve.timeline.TableView;
import io.varve.timeline.Task;
import io.varve.timeline.Timeline;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A job as users see it. */
record JobView(
    long id,
    String type,
    String table,
    @Nullable String interval,
    String state,
    boolean dryRun,
    double progress,
    int attempts,
    @Nullable Long commit,
    @Nullable Long lockCommit,
    long upgraded,
    long upgradedTasks,
    long carried,
    @Nullable Sums before,
    @Nullable Sums after,
    @Nullable String askedBy,
    @Nullable String submittedAt,
    @Nullable String finishedAt,
    @Nullable String statement,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long tableCreated,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer skippedFiles,
    @JsonInclude(JsonInclude.Include.NON_NULL) Job.@Nullable Erasure erasure,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Positions positions,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String waitingFor,
    @Nullable String error) {

  /**
   * Some rows' count and sums.
   *
   * @param sums modulo 2^64
   * @param largeSums the true value of each sum that overflowed
   */
  record Sums(
      long rows,
      Map<String, Number> sums,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Number> largeSums) {
    static Sums of(List<Column> columns, Job.Tally tally) {
      Map<String, Number> sums = new LinkedHashMap<>();
      Map<String, Number> large = new LinkedHashMap<>();
      for (int i = 0; i < columns.size(); i++) {
        Column column = columns.get(i);
        Number sum = tally.sums().get(i);
        sums.put(
            column.name(),
            column.decimal() == null ? sum : column.decimal().valueOf(sum.longValue()));
        BigInteger whole = tally.trueSum(i);
        if (whole.bitLength() >= Long.SIZE) {
          int scale = column.decimal() == null ? 0 : column.decimal().scale();
          large.put(column.name(), new BigDecimal(whole, scale));
        }
      }
      return new Sums(tally.rows(), sums, large);
    }
  }

  static JobView of(Job job, Timeline timeline, @Nullable Positions positions) {
    JobSpec spec = job.spec();
    Job.Figures figures = job.figures();
    return new JobView(
        job.id(),
        TableDefinition.label(spec.kind()),
        spec.table(),
        spec.interval().equals(Interval.NONE) ? null : spec.interval().toString(),
        TableDefinition.label(job.shownState()),
        spec.mode() == JobSpec.Mode.DRY_RUN,
        job.progress(),
        job.attempts(),
        job.commit() == 0 ? null : job.commit(),
        job.lock() == 0 ? null : job.shownLock(),
        job.upgraded(),
        job.upgradedTasks(),
        job.carried(),
        figures == null ? null : Sums.of(figures.columns(), figures.before()),
        figures == null ? null : Sums.of(figures.columns(), figures.after()),
        spec.askedBy(),
        time(job.submittedMillis()),
        job.purging() ? null : time(job.finishedMillis()),
        spec.statement(),
        job.revived() == 0 ? null : job.revived(),
        spec.kind() == JobSpec.Kind.LOAD || job.skippedFiles() > 0 ? job.skippedFiles() : null,
        job.erasure(),
        positions,
        waitingFor(job, timeline),
        job.error());
  }

  private static @Nullable String waitingFor(Job job, Timeline timeline) {
    if (job.purging()) {
      List<String> snapshots = Objects.requireNonNull(job.erasure()).snapshots();
      if (!snapshots.isEmpty()) {
        return "These named snapshots may still give the rows, and are yet to be deleted: %s."
            .formatted(String.join(", ", snapshots));
      }
      Job awaited = job.awaitedIn(timeline.jobs());
      return awaited == null
          ? "The files and metadata backups that hold the rows are yet to be deleted. /v1/status names any node that holds that up."
          : "Job %d is yet to end or be cancelled, and its statement may quote the rows."
              .formatted(awaited.id());
    }
    if (job.state() != Job.State.QUEUED) {
      return null;
    }
    String own = obstacle(job, timeline);
    Job ahead = timeline.lock(job.lock()) == null ? timeline.jobInTheWay(job) : null;
    if (own != null) {
      return own;
    }
    if (ahead != null) {
      String theirs = ahead.state() == Job.State.QUEUED ? obstacle(ahead, timeline) : null;
      return "Job %d comes first on some of these hours%s"
          .formatted(ahead.id(), theirs == null ? "." : ", and waits. " + theirs);
    }
    return timeline.nodes().stream().anyMatch(node -> node.role().equals(Node.WORKER))
        ? null
        : "No worker is running.";
  }

  /** The lock or the stream that a queued job waits for. */
  private static @Nullable String obstacle(Job job, Timeline timeline) {
    ReplaceLock lock = timeline.lockOver(job.spec().table(), job.spec().locked());
    if (lock != null && lock.job() != job.id()) {
      return lock.job() == 0
          ? "Replace %d holds a lock on %s, until it commits or expires. DELETE /v1/replaces/%1$d gives it up."
              .formatted(lock.id(), lock.interval())
          : "Job %d holds a lock on %s.".formatted(lock.job(), lock.interval());
    }
    TableView own = timeline.table(job.spec().table());
    if (own != null && new RightOfWay(timeline, own).holdsBack(job.spec())) {
      return "New rows of these hours are being checked for repeats, and come first.";
    }
    if (own != null && timeline.waitsForACut(job, own)) {
      return "A backfill of this table comes first, and waits for its streams or its job.";
    }
    return timeline.tables().stream()
        .flatMap(table ->
            Stream.ofNullable(table.flushIndex().find(job.id()))
                .flatMap(flush ->
                    table.tasks().stream().filter(task -> flush.tasks().contains(task.id()))))
        .map(Task::whyUnflushed)
        .findFirst()
        .orElse(null);
  }

  static @Nullable String time(long millis) {
    return millis == 0 ? null : Instant.ofEpochMilli(millis).toString();
  }
}
