package io.varve.sim;

import static java.util.Objects.requireNonNull;

import io.varve.cluster.api.Timeouts;
import io.varve.router.freshness.Age;
import io.varve.router.scatter.Answer;
import io.varve.timeline.StreamView;
import io.varve.timeline.TableView;
import io.varve.timeline.Task;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds an answer's age to what the broker really had, and its lagging mark to its age.
 *
 * @param audit has been given the answer's rows
 */
record AgeChecks(
    Cluster cluster, AnswerChecks.Asked asked, long arrivedAt, Answer answer, Ledger.Audit audit) {
  static final String LATE_STORMS = "storms in which an unmarked answer lacked old events";

  /** The most by which a router's sightings of a task are apart in fair weather, and then 2%. */
  private static final long SLACK_MILLIS = 1_500;

  private static final long STEP_MILLIS = 10;

  void check() {
    Age age = answer.age();
    if (age.known()) {
      cluster.world.count(age.lagging() ? "answers marked lagging" : "answers with an age");
      checkTruth(arrivedAt - age.millis() * World.MILLI);
    }
    if (stream() == null) {
      if (age.lagging() && cluster.weather == Weather.CALM) {
        audit.fail(Promise.HEALTHY_ANSWERS_ARE_UNMARKED, "is marked lagging without a stream");
      }
      return;
    }
    if (!cluster.meta.wasFinalizedAt(answer.commit())) {
      checkOlderMark();
      return;
    }
    long lateAfter = requireNonNull(stream()).spec().lateAfter().toMillis();
    Duration maxAge = asked.options().maxAge();
    if (age.lagging() != (asked.question().live() && age.millis() > lateAfter)
        || (age.known() && answer.partial())
        || (maxAge != null && age.millis() > maxAge.toMillis())) {
      audit.fail(Promise.OLD_ANSWERS_ARE_MARKED_OR_REFUSED, "has " + age + " for " + maxAge);
    }
    if (maxAge != null) {
      cluster.world.count("answers within a greatest age");
    }
    if (age.lagging()
        && (cluster.weather == Weather.CALM || cluster.weather == Weather.ROUTINE)
        && (!maySealLate(cluster) || !lacksRecordsOlderThan(lateAfter - SLACK_MILLIS))) {
      audit.fail(Promise.HEALTHY_ANSWERS_ARE_UNMARKED, "is marked lagging, with " + age);
    }
  }

  /** The marks of 0.5.0 miss a few storms, which are only counted. */
  private void checkOlderMark() {
    boolean unique = cluster.ledger.repeats != null;
    if (answer.lagging() && cluster.weather == Weather.CALM && !(unique && lacksUnsealedRows())) {
      audit.fail(Promise.HEALTHY_ANSWERS_ARE_UNMARKED, "is marked lagging");
    }
    Question question = asked.question();
    boolean marked = answer.stale() || answer.partial() || answer.lagging();
    if (marked || !question.live() || question.kind() == Question.Kind.TOP_KEYS) {
      return;
    }
    uncommittedFor(Duration.ofSeconds(5))
        .filter(row -> question.selects(row) && !audit.has(row))
        .findFirst()
        .ifPresent(row -> {
          if (cluster.weather == Weather.STORM) {
            cluster.world.countOnce(LATE_STORMS);
          } else {
            audit.fail(Promise.OLD_ANSWERS_ARE_MARKED_OR_REFUSED, "lacks " + row);
          }
        });
  }

  private boolean lacksUnsealedRows() {
    return !table().inbox().asides().isEmpty()
        || uncommittedFor(Timeouts.STREAM_LAGS_AFTER).findAny().isPresent();
  }

  private Stream<Row> uncommittedFor(Duration time) {
    return cluster.ledger.rows().stream()
        .filter(row -> !row.pushed() && row.committedAt > answer.commit())
        .filter(row -> row.producedAt < asked.nanos() - time.toNanos());
  }

  private TableView table() {
    return cluster.log.timelineAt(answer.commit()).requireTable(Table.NAME);
  }

  private @Nullable StreamView stream() {
    return table().stream(Table.STREAM);
  }

  /** Seals lose files or are reset, or wait for remote storage 50 rows at a time. */
  static boolean maySealLate(Cluster cluster) {
    return cluster.ledger.repeats != null
        && (Setbacks.areIn(cluster.world) || cluster.world.hasRemoteStorage());
  }

  /**
   * By the leader's own books, which routers do not see. Records from before the first sighting
   * could be of any age, so a query must have waited for them.
   */
  private boolean lacksRecordsOlderThan(long millis) {
    long now = answer.age().known() ? arrivedAt : cluster.world.now();
    long due = now - millis * World.MILLI;
    long before = Setbacks.areIn(cluster.world) ? surelySighted(due, now) : due;
    Map<Integer, Long> sealed =
        cluster.meta.imageAt(answer.commit()).progress(Table.NAME, Table.STREAM).committed();
    return IntStream.range(0, cluster.broker.partitions())
        .anyMatch(partition ->
            cluster.broker.endAt(partition, before) > sealed.getOrDefault(partition, 0L));
  }

  /** Passes over the lives of tasks that ended too soon for a router to be sure to ask them. */
  private long surelySighted(long from, long now) {
    long at = from;
    while (at < now && wereShortLived(at - SLACK_MILLIS * World.MILLI)) {
      at += STEP_MILLIS * World.MILLI;
    }
    return Math.min(at, now);
  }

  /** Ids are not reused, so tasks that are the same at two times lived throughout. */
  private boolean wereShortLived(long nanos) {
    return LongStream.iterate(0, back -> back <= SLACK_MILLIS, back -> back + STEP_MILLIS)
        .map(back -> Math.max(0, nanos - back * World.MILLI))
        .noneMatch(start -> tasksAt(start).equals(tasksAt(start + SLACK_MILLIS * World.MILLI)));
  }

  private List<Long> tasksAt(long nanos) {
    TableView then = cluster.log.timelineAt(cluster.log.commitAt(nanos)).table(Table.NAME);
    return then == null ? List.of() : then.tasks().stream().map(Task::id).toList();
  }

  private void checkTruth(long watermark) {
    long commit = answer.commit();
    Repeats repeats = cluster.ledger.repeats;
    if (commit < cluster.log.commitAt(watermark - 1)) {
      audit.fail(Promise.AGES_ARE_TRUE, "has " + answer.age() + ", but was superseded by then");
    }
    if (stream() == null) {
      return;
    }
    Stream<Row> lacking =
        repeats != null
            ? repeats.unsealedAt(commit, watermark)
            : cluster.ledger.rows().stream()
                .filter(row -> !row.pushed() && row.producedAt < watermark)
                .filter(row -> row.committedAt > commit && !audit.has(row))
                .filter(asked.question()::selects);
    lacking
        .findFirst()
        .ifPresent(
            row -> audit.fail(Promise.AGES_ARE_TRUE, "has " + answer.age() + ", but lacks " + row));
  }
}
