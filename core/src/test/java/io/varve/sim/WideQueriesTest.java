package io.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.ErrorCode;
import io.varve.base.Interval;
import io.varve.cluster.api.StoreApi;
import io.varve.router.scatter.Answer;
import io.varve.router.scatter.QueryOptions;
import io.varve.router.scatter.TableScan;
import io.varve.timeline.command.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whom a router asks, when a query does not name the table's key. */
final class WideQueriesTest {
  private static final Question OF_THE_STREAM =
      new Question(Question.Kind.TOTALS, Script.THE_HOUR, Question.ANY_KEY, 0, true);

  private final Script script =
      new Script(
          1, new Shape(5, 2, 1, 1, 1, Table.clusteredBySource(Table.SCHEMA), false, true, 0));
  private final World world = script.world;
  private int legs;

  WideQueriesTest() {
    script.hold(
        StoreApi.SCAN.name(),
        message -> {
          legs += message.from().startsWith("router") ? 1 : 0;
          return false;
        });
  }

  @Test
  void oneStoreHasASourcesHistoryAndOthersAreAskedOnlyForLaterRows() {
    script.commitLiveRows();
    world.run(30_000);
    script.until(() -> !script.cluster.table().rollups().built().isEmpty());
    world.run(1_000);

    assertThat(script.ask(1, OF_THE_STREAM).nodes()).hasSize(1);
    for (int rows = 111; rows < 117; rows++) {
      Network.Gate commits = script.hold(Command.CommitAppend.class.getSimpleName(), _ -> true);
      script.stream(1);
      assertThat(countOf(OF_THE_STREAM)).as("with a live row").isEqualTo(rows);
      commits.open();
      world.run(3_000);
      assertThat(
              countOf(
                  new Question(Question.Kind.TOTALS, Script.THE_HOUR, Question.ANY_KEY, 0, false)))
          .as("with a late row")
          .isEqualTo(rows);
    }
  }

  @Test
  void windowsThatEndAfterTheNewestRowShareTheirLegs() {
    long newest =
        script.cluster.ledger.rows().stream().mapToLong(row -> row.time).max().orElseThrow();
    assertThat(countOf(until(Script.THE_HOUR.end()))).isEqualTo(110);
    int ofOne = legs;

    for (long end = newest + 1; end < newest + 20; end++) {
      assertThat(countOf(until(end))).isEqualTo(110);
    }

    assertThat(legs).isBetween(3, 2 * ofOne);
    assertThat(countOf(until(newest))).isLessThan(110);
  }

  /** The simulation checks each answer against its commit, while rows come. */
  @ParameterizedTest
  @CsvSource({"1, false", "8, true"})
  void onlyABusyRouterSharesTheAnswersOfOneKey(int aMillisecond, boolean shares) {
    long newest =
        script.cluster.ledger.rows().stream().mapToLong(row -> row.time).max().orElseThrow();
    List<CompletableFuture<Answer>> answers = new ArrayList<>();
    for (int i = 0; i < 600 * aMillisecond; i++) {
      // One in ten ends before the newest row.
      long end = i % 10 == 0 ? world.random.nextLong(1, newest) : Script.THE_HOUR.end() - i % 7;
      var question = new Question(Question.Kind.TOTALS, new Interval(0, end), 1 + i % 3, true);
      world.afterMillis(i / aMillisecond, () -> answers.add(script.router(1).ask(question)));
    }
    world.run(300);
    script.stream(20);
    world.run(1_000);

    assertThat(answers).allMatch(answer -> answer.state() == Future.State.SUCCESS);
    assertThat(legs < answers.size() * 3 / 4).isEqualTo(shares);
  }

  @Test
  void aQueryOutlivesTheCancelledOneThatItWaitedFor() {
    countOf(OF_THE_STREAM);
    script.stream(1);
    Network.Gate scans = script.hold(StoreApi.SCAN.name(), _ -> true);
    QueryOptions options = RouterMember.options(OF_THE_STREAM, 0, null);
    CompletableFuture<Answer> first =
        script.router(1).scatter.run(options, _ -> OF_THE_STREAM.plan());
    CompletableFuture<Answer> second = script.router(1).ask(OF_THE_STREAM);
    world.run(2);

    options.cancellation().complete(null);
    scans.open();

    assertThat(script.failureOf(first).code()).isEqualTo(ErrorCode.CANCELLED);
    assertThat(script.await(second).rows().get(2, 0)).isEqualTo(111);
  }

  @Test
  void aListOfKeysGoesToNoMoreStoresThanHaveItsSlotsBetweenThem() {
    String keys =
        IntStream.rangeClosed(1, Table.KEYS)
            .mapToObj(String::valueOf)
            .collect(Collectors.joining(", "));
    TableScan scan = Question.planOf("SELECT COUNT(*) FROM t WHERE k IN (" + keys + ")");

    Answer answer =
        script.await(
            script.router(1).scatter.run(QueryOptions.within(RouterMember.TIMEOUT), _ -> scan));

    assertThat(answer.rows().get(0, 0))
        .isEqualTo(
            script.cluster.ledger.rows().stream().filter(row -> row.key != Row.NO_KEY).count());
    assertThat(answer.nodes()).hasSizeLessThan(4);
  }

  @Test
  void storesThatWereNotAskedMayHaveLaterRowsSoSuchAnAnswerIsNotShared() {
    Script many =
        new Script(
            2, new Shape(16, 2, 1, 1, 1, Table.clusteredBySource(Table.SCHEMA), false, true, 0));
    many.commitLiveRows();
    many.world.run(40_000);
    TableScan scan =
        Question.planOf(
            "SELECT COUNT(*) FROM t WHERE src IN (0, 1, 2, 3, 4, 5) AND "
                + Table.within(Script.THE_HOUR));
    QueryOptions options = QueryOptions.within(RouterMember.TIMEOUT);

    List<Answer> answers =
        Stream.generate(() -> many.await(many.router(1).scatter.run(options, _ -> scan)))
            .limit(4)
            .toList();

    assertThat(answers.getFirst().nodes()).hasSizeBetween(3, 6);
    assertThat(answers).extracting(Answer::rows).doesNotHaveDuplicates();
  }

  private static Question until(long end) {
    return new Question(Question.Kind.TOTALS, new Interval(0, end), Question.ANY_KEY, true);
  }

  private long countOf(Question question) {
    return script.ask(1, question).rows().get(2, 0);
  }
}
