package io.varve.sim;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.router.scatter.Answer;
import io.varve.router.scatter.QueryOptions;
import io.varve.router.scatter.Scatter;
import io.varve.router.scatter.TableScan;
import io.varve.timeline.Node;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A real router, none of whose answers goes unchecked. */
final class RouterMember extends Member {
  static final Duration TIMEOUT = Duration.ofSeconds(12);

  /** Waits and retries are timed in steps, so a query may end this long after its deadline. */
  private static final Duration SLACK = Duration.ofMillis(250);

  private static final Duration TIME_TO_SERVE = Duration.ofSeconds(1);

  final Scatter scatter;

  private final MeterRegistry counted = new SimpleMeterRegistry();
  private final Cluster cluster;
  private final World world;
  private final Map<Row, Long> shownAt = new HashMap<>();
  private long highestCommit;

  RouterMember(Cluster cluster, String name) {
    super(cluster, name, Node.ROUTER);
    this.cluster = cluster;
    world = cluster.world;
    scatter =
        new Scatter(
            host,
            host,
            cluster.shape.zoneOf(name),
            feed,
            metadata,
            host.quickPool(),
            world.random.split(),
            counted);
    scatter.hearSuspicions(host);
  }

  /** One of the brake's counters. */
  long count(String name, String reason) {
    return (long) counted.counter(name, "reason", reason).count();
  }

  static QueryOptions options(Question question, long minCommit, @Nullable Long replace) {
    return new QueryOptions(
        minCommit, question.live(), replace, TIMEOUT, true, new CompletableFuture<>());
  }

  CompletableFuture<Answer> ask(Question question) {
    return ask(question, options(question, 0, null));
  }

  /** The future ends by the deadline even if this router dies. */
  CompletableFuture<Answer> ask(Question question, QueryOptions options) {
    var asked = new AnswerChecks.Asked(host.name, question, options, world.now(), highestCommit);
    TableScan scan = question.plan();
    CompletableFuture<Answer> result = new CompletableFuture<>();
    host.onThread(
        0,
        () -> {
          long arrivedAt = world.now();
          var _ =
              scatter
                  .run(options, _ -> scan)
                  .whenComplete((answer, failure) ->
                      world.after(0, () -> ended(asked, arrivedAt, answer, failure, result)));
        });
    long pauses = host.pauses();
    Runnable judge =
        () -> {
          if (!result.isDone() && host.alive() && !host.paused() && host.pauses() == pauses) {
            world.broken(Promise.QUERIES_END_BY_THEIR_DEADLINE, asked + " is still running");
          }
          result.completeExceptionally(
              new VarveException(ErrorCode.UNAVAILABLE, host.name + " is down"));
        };
    world.after(options.timeout().plus(SLACK).toNanos(), judge);
    return result;
  }

  private void ended(
      AnswerChecks.Asked asked,
      long arrivedAt,
      Answer answer,
      @Nullable Throwable failure,
      CompletableFuture<Answer> result) {
    if (failure == null) {
      answered(asked, arrivedAt, answer);
      result.complete(answer);
    } else {
      failed(asked, VarveException.of(failure));
      result.completeExceptionally(failure);
    }
  }

  private void answered(AnswerChecks.Asked asked, long arrivedAt, Answer answer) {
    AnswerChecks checks = new AnswerChecks(world, cluster.ledger, cluster.log, asked, answer);
    world.trace(() ->
        checks.describe()
            + " at commit "
            + answer.commit()
            + " has "
            + answer.rows().rows()
            + " rows and "
            + answer.age());
    checks.check(cluster.weather == Weather.CALM);
    checks.checkGrowth(shownAt);
    checks.checkAge(cluster, arrivedAt);
    if (cluster.weather == Weather.OUTAGE && answer.partial()) {
      world.broken(
          Promise.WITHOUT_QUORUM_WRITES_FAIL_AND_QUERIES_GO_ON,
          checks.describe() + " lacks live rows");
    }
    highestCommit = Math.max(highestCommit, answer.commit());
    world.count("answers");
    if (counted.counter("varve.query.shared").count() > 0) {
      world.count("answers since a router shared one");
    }
    if (answer.stats().projectionRows() > 0) {
      world.count("answers from projections");
    }
    if (answer.stats().projections().stream()
        .anyMatch(use -> use.columns().equals(Table.BY_SOURCE_FIRST))) {
      world.count("answers by a projection's own key");
    }
    if (answer.nodes().size() > 1) {
      world.count("answers from several stores");
      if (!answer.partial()
          && cluster.all(StoreMember.class).stream()
              .anyMatch(member -> member.store.status().holding().current().splitSlots() != 0)) {
        world.count("whole answers while slots are split");
      }
    }
    if (answer.partial() || answer.stale()) {
      world.count(answer.stale() ? "answers marked stale" : "answers marked partial");
    }
  }

  private void failed(AnswerChecks.Asked asked, VarveException failure) {
    world.trace(() -> asked + " failed: " + failure);
    world.count("failed queries: " + failure.code());
    Long replace = asked.options().replace();
    // Only a leader has named snapshots and a replace's input, which lasts as long as its lock.
    boolean needsLeader = replace != null || asked.options().snapshot() != null;
    boolean excused =
        (needsLeader && cluster.weather == Weather.OUTAGE)
            || (asked.options().maxAge() != null && AgeChecks.maySealLate(cluster))
            || (replace != null && cluster.meta.timeline().lock(replace) == null);
    if (failure.code() == ErrorCode.INTERNAL) {
      world.brokeDown(asked.toString(), failure);
    } else if (!excused
        && !metTwoOutagesOfTheOnlyStore(asked)
        && cluster.weather != Weather.STORM) {
      world.broken(
          cluster.weather == Weather.OUTAGE
              ? Promise.WITHOUT_QUORUM_WRITES_FAIL_AND_QUERIES_GO_ON
              : Promise.ONE_FAULT_FAILS_NO_QUERY,
          asked + " failed: " + failure.getMessage());
    }
  }

  /**
   * One is over before a query gives up. The next may follow before the store has served it, and
   * the two are then one outage of up to 12 s.
   */
  private boolean metTwoOutagesOfTheOnlyStore(AnswerChecks.Asked asked) {
    List<Cluster.Outage> met =
        cluster.storeOutages.stream().filter(each -> each.toNanos() > asked.nanos()).toList();
    return cluster.shape.stores() == 1
        && met.size() > 1
        && met.get(1).fromNanos() - met.getFirst().toNanos() < TIME_TO_SERVE.toNanos();
  }
}
