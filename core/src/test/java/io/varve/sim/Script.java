package io.varve.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Interval;
import io.varve.base.VarveException;
import io.varve.cluster.metadata.MetaApi;
import io.varve.router.scatter.Answer;
import io.varve.timeline.Bucket;
import io.varve.timeline.command.Command;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The setting of a race: an hour holds 100 committed rows, and a writer has 10 more live, whose
 * commit is held back. Every answer is checked against the ledger, as in a seeded run.
 */
final class Script {
  static final int HOUR = 1;
  static final Interval THE_HOUR = Table.hours(HOUR, HOUR + 1);
  static final Question COMMITTED = Question.committedIn(THE_HOUR);

  private static final int PATIENCE_MILLIS = 30_000;
  private static final int WATCH_EVERY_MILLIS = 40;

  final World world;
  final Cluster cluster;

  /** Holds back the writers' commits. */
  final Network.Gate commits;

  Script(long seed, int stores) {
    this(seed, Shape.withStores(stores));
  }

  Script(long seed, Shape shape) {
    this(new World(seed), shape);
  }

  Script(World world, Shape shape) {
    this.world = world;
    cluster = new Cluster(world, shape);
    cluster.broker.produce(0, HOUR, 100);
    world.run(2_000);
    commits = hold(Command.CommitAppend.class.getSimpleName(), _ -> true);
    stream(10);
    assertThat(ask(1, COMMITTED).rows().rows()).isEqualTo(100);
    watch(0, 110);
  }

  /** Sends rows to the hour, and gives them time to become live. */
  void stream(int rows) {
    cluster.broker.produce(0, HOUR, rows);
    world.run(500);
  }

  Network.Gate hold(String method, Predicate<Network.Message> matches) {
    return cluster.network.hold(
        message -> message.method().equals(method) && matches.test(message));
  }

  /** Holds the timeline back from the nodes whose names start so. */
  Network.Gate holdFeedTo(String prefix) {
    return hold(MetaApi.POLL.name(), message -> message.to().startsWith(prefix));
  }

  Host host(String name) {
    return cluster.member(name).host;
  }

  /** The writer that reads the partition. */
  Host owner() {
    long session = cluster.table().tasks().getFirst().session();
    return host(requireNonNull(cluster.meta.timeline().node(session)).name());
  }

  RouterMember router(int number) {
    return (RouterMember) cluster.member("router-" + number);
  }

  /** Locks the hour, and stages its rows in three parts with each revision raised by one. */
  Backfill stageBackfill() {
    Backfill backfill = new Backfill(cluster, new Correction(THE_HOUR, 1, 0), 3);
    backfill.waitsToCommit = true;
    backfill.start(Backfill.Input.POSITIONS);
    until(backfill::staged);
    return backfill;
  }

  /** Gives a commit at which the new version is visible. */
  long commit(Backfill backfill) {
    long version = bucket().version();
    backfill.commit();
    until(() -> bucket().version() > version);
    return cluster.meta.timeline().commit();
  }

  long backfill() {
    return commit(stageBackfill());
  }

  Bucket bucket() {
    return requireNonNull(cluster.table().bucket(THE_HOUR.start()));
  }

  /** Lets the writer's commit through, and returns as soon as it is in the log. */
  void commitLiveRows() {
    commits.open();
    until(() -> cluster.ledger.rows().stream().allMatch(row -> row.committedAt != Row.NEVER));
  }

  void until(BooleanSupplier condition) {
    assertThat(world.runUntil(condition, PATIENCE_MILLIS)).as("the script's next step").isTrue();
  }

  Answer ask(int router, Question question) {
    return await(router(router).ask(question));
  }

  <T> T await(CompletableFuture<T> answer) {
    until(answer::isDone);
    return answer.join();
  }

  VarveException failureOf(CompletableFuture<?> answer) {
    until(answer::isDone);
    assertThat(answer).isCompletedExceptionally();
    return VarveException.of(answer.exceptionNow());
  }

  /** Keeps asking through every router, and requires whole answers with so many rows. */
  void watch(int millis, int rows) {
    long end = world.now() + millis * World.MILLI;
    do {
      for (int router = 1; router <= Shape.ROUTERS; router++) {
        assertWhole(ask(router, Question.EVERYTHING), rows);
      }
      world.run(WATCH_EVERY_MILLIS);
    } while (world.now() < end);
  }

  static void assertWhole(Answer answer, int rows) {
    assertThat(answer.rows().rows()).isEqualTo(rows);
    assertThat(answer.partial()).as("partial").isFalse();
    assertThat(answer.stale()).as("stale").isFalse();
  }

  /** An answer from files alone has the committed rows, and says that it lacks the live ones. */
  static void assertWholeOrMarked(Answer answer, int committedRows, int rows) {
    if (answer.partial()) {
      assertThat(answer.rows().rows()).isBetween(committedRows, rows);
      assertThat(answer.stale()).as("stale").isFalse();
    } else {
      assertWhole(answer, rows);
    }
  }

  /** How many of an answer's rows a backfill has changed. */
  static long revised(Answer answer) {
    return IntStream.range(0, answer.rows().rows())
        .filter(row -> answer.rows().get(1, row) > 0)
        .count();
  }
}
