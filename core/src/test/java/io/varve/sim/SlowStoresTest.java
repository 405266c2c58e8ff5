package io.varve.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.varve.base.ErrorCode;
import io.varve.base.Interval;
import io.varve.base.VarveException;
import io.varve.cluster.api.LiveApi;
import io.varve.cluster.api.ScanReply;
import io.varve.cluster.api.StoreApi;
import io.varve.query.exec.ScanStats;
import io.varve.router.scatter.Answer;
import io.varve.schema.Slots;
import io.varve.timeline.command.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A router must ask less of a store that is slow, and must not answer slowness with more work. */
final class SlowStoresTest {
  private static final Question ONE_KEY =
      new Question(Question.Kind.ROWS, Script.THE_HOUR, 3, true);
  private static final String SCAN = StoreApi.SCAN.name();
  private static final int STORES = 9;

  private final Script script = new Script(1, STORES);
  private final World world = script.world;

  @Test
  void wideQueriesGoRoundAStragglerUntilItKeepsUp() {
    List<CompletableFuture<Answer>> answers = new ArrayList<>();
    for (int round = 0; round < 10; round++) {
      Network.Gate late = script.hold(SCAN, reply -> reply.from().equals("store-1"));
      for (int millis = 0; millis < 10; millis++) {
        answers.add(script.router(1).ask(Question.EVERYTHING));
        world.run(1);
      }
      late.open();
    }
    world.run(100);

    answers.forEach(answer -> Script.assertWhole(answer.join(), 110));
    assertThat(answers.stream().filter(answer -> answer.join().nodes().contains("store-1")))
        .hasSizeBetween(10, 60);
    assertThat(script.ask(1, Question.EVERYTHING).nodes()).hasSize(STORES);
  }

  @Test
  void aQueryThatOneCopyRefusedGetsNoAdHocScanWhenTheOtherDies() {
    refuseScans(storeOfTheKey());
    String other = storeOfTheKey();
    script.hold(SCAN, reply -> reply.from().equals(other));
    CompletableFuture<Answer> answer = script.router(1).ask(ONE_KEY);
    world.run(5);

    script.host(other).kill();

    assertThat(script.failureOf(answer).code()).isEqualTo(ErrorCode.OVERLOADED);
  }

  @Test
  void aQueryThatOneCopyRefusedIsNotLeftWithAnotherThatIsBehind() {
    refuseScans(storeOfTheKey());
    script.holdFeedTo(storeOfTheKey());
    script.commitLiveRows();
    world.run(200);

    CompletableFuture<Answer> answer = script.router(1).ask(ONE_KEY);
    world.run(10);

    assertThat(answer).isDone();
    assertThat(script.failureOf(answer).code()).isEqualTo(ErrorCode.OVERLOADED);
  }

  @Test
  void aQueryThatWasRefusedAfterHalfItsTimeIsNotSentOnToTimeOut() {
    String first = storeOfTheKey();
    refuseScans(first);
    Network.Gate refusal = script.hold(SCAN, reply -> reply.from().equals(first));
    script.hold(SCAN, reply -> reply.reply() && !reply.from().equals(first));
    CompletableFuture<Answer> answer = script.router(1).ask(ONE_KEY);
    world.run(RouterMember.TIMEOUT.toMillis() * 6 / 10);

    refusal.open();

    assertThat(script.failureOf(answer).code()).isEqualTo(ErrorCode.OVERLOADED);
  }

  @ParameterizedTest
  @CsvSource({"true, OVERLOADED", "false, TIMEOUT"})
  void aQueryThatIsStuckBehindOthersWhichAreRefusedIsRefusedToo(boolean flood, ErrorCode end) {
    List<StoreMember> stores = script.cluster.all(StoreMember.class);
    stores.forEach(store -> store.host.serve(StoreApi.SCAN, _ -> new CompletableFuture<>()));
    CompletableFuture<Answer> stuck = script.router(1).ask(ONE_KEY);
    world.run(5_000);
    if (flood) {
      stores.forEach(store -> refuseScans(store.host.name));
      script.failureOf(script.router(1).ask(ONE_KEY));
    }

    assertThat(script.failureOf(stuck).code()).isEqualTo(end);
  }

  /** Its threads read so late that only calls with a long timeout get their replies. */
  @Test
  void aRouterTooStarvedToFollowTheLeaderGivesNoAnswerThatLacksOldCommits() {
    Predicate<Network.Message> toRouter = message -> message.to().equals("router-1");
    Network.Gate feed = script.holdFeedTo("router-1");
    Network.Gate statuses = script.hold(StoreApi.STATUS.name(), toRouter);
    script.commitLiveRows();
    askEachHalfSecond(10);

    for (CompletableFuture<Answer> late : askEachHalfSecond(10)) {
      assertThat(script.failureOf(late).code()).isIn(ErrorCode.OVERLOADED, ErrorCode.UNAVAILABLE);
    }

    feed.open();
    statuses.open();
    world.run(3_000);
    assertThat(script.ask(1, Script.COMMITTED).rows().rows()).isEqualTo(110);
  }

  @Test
  void norDoesOneWhoseFeedFallsBehindThatOfItsStores() {
    script.holdFeedTo("router-1");
    script.router(1).feed.swamped = true;
    script.commitLiveRows();
    world.run(5_000);

    assertThat(script.failureOf(script.router(1).ask(Script.COMMITTED)).code())
        .isEqualTo(ErrorCode.OVERLOADED);
  }

  @Test
  void aRouterThatIsOnlyCutOffFromTheLeaderGoesOnAnswering() {
    script.holdFeedTo("router-1");
    script.commitLiveRows();

    assertThat(askEachHalfSecond(20)).allMatch(answer -> script.await(answer) != null);
  }

  @ParameterizedTest
  @CsvSource({"writer, false", "writer, true", "store, false", "store, true"})
  void liveRowsThatAreOnlyLateMarkNoAnswer(String slow, boolean allKeys) {
    String method = slow.equals("writer") ? LiveApi.POLL.name() : StoreApi.STATUS.name();
    Network.Gate late = script.hold(method, Network.Message::reply);
    script.commits.open();
    for (int round = 0; round < 14; round++) {
      script.cluster.broker.produce(0, Script.HOUR, 5);
      var _ = script.router(1).ask(Script.COMMITTED);
      world.run(100);
    }

    CompletableFuture<Answer> answer =
        script.router(1).ask(allKeys ? Question.EVERYTHING : ONE_KEY);
    world.run(200);
    late.open();

    assertThat(script.await(answer).partial()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"killed", "paused", "cut off from stores"})
  void noQueryWaitsForAWriterThatIsGoneAndAnswersAreSoonMarked(String fault) {
    switch (fault) {
      case "killed" -> script.owner().kill();
      case "paused" -> script.owner().pause();
      default -> script.hold(LiveApi.POLL.name(), _ -> true);
    }
    script.cluster.broker.produce(0, Script.HOUR, 5);

    boolean marked = false;
    for (int millis = 0; millis < 3_400; millis += 20) {
      CompletableFuture<Answer> answer = script.router(1).ask(ONE_KEY);
      world.run(20);
      assertThat(answer).isCompleted();
      marked |= millis < 2_000 && answer.join().partial();
    }
    assertThat(marked).isTrue();
  }

  @Test
  void aKilledWritersRowsAreAllBackAfterTwoSeconds() {
    script.owner().kill();
    script.cluster.broker.produce(0, Script.HOUR, 5);
    world.run(2_000);

    CompletableFuture<Answer> answer = script.router(1).ask(Question.EVERYTHING);
    world.run(20);

    assertThat(answer).isCompleted();
    Script.assertWhole(answer.join(), 115);
  }

  @ParameterizedTest
  @CsvSource({"true, 1200, 20", "false, 1200, 1100", "false, 3400, 20", "false, 2000, 20"})
  void anAnswerIsMarkedSoLongAfterItsWriterWent(boolean killed, int after, int within) {
    script.hold(LiveApi.POLL.name(), _ -> !killed);
    if (killed) {
      script.owner().kill();
    }
    script.cluster.broker.produce(0, Script.HOUR, 5);
    world.run(after);

    CompletableFuture<Answer> answer = script.router(1).ask(ONE_KEY);
    world.run(within);

    assertThat(answer).isCompletedWithValueMatching(Answer::partial);
  }

  @ParameterizedTest
  @ValueSource(ints = {1_200, 3_400})
  void answersStayMarkedWhileAWritersRowsReachNoStore(int millis) {
    script.hold(LiveApi.POLL.name(), _ -> true);
    script.cluster.broker.produce(0, Script.HOUR, 5);

    expectAMarkAfter(millis);
  }

  @Test
  void aDeadWriterMarksThemAsSoon() {
    script.owner().kill();

    expectAMarkAfter(1_200);
  }

  private void expectAMarkAfter(int millis) {
    world.run(millis);
    CompletableFuture<Answer> answer = script.router(1).ask(ONE_KEY);
    world.run(20);

    assertThat(answer).isCompleted();
    assertThat(answer.join().partial()).as("the mark").isTrue();
  }

  private List<CompletableFuture<Answer>> askEachHalfSecond(int times) {
    List<CompletableFuture<Answer>> answers = new ArrayList<>();
    for (int i = 0; i < times; i++) {
      answers.add(script.router(1).ask(Script.COMMITTED));
      world.run(500);
    }
    return answers;
  }

  @Test
  void whenOneLegFailsOnlyThatLegIsRepeated() {
    refuseScans("store-1");
    Network.Gate cancellations = script.hold(StoreApi.CANCEL.name(), _ -> true);
    CompletableFuture<Answer> answer = script.router(1).ask(Question.EVERYTHING);

    Script.assertWhole(script.await(answer), 110);
    assertThat(answer.join().nodes()).hasSize(STORES - 1).doesNotContain("store-1");
    assertThat(cancellations.held()).isZero();
    assertThat(script.router(1).count("varve.query.attempts", "move")).isOne();
    assertThat(script.router(1).count("varve.query.legs", "move")).isLessThan(STORES);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void whenNoStoreCanTakeALegTheOthersAreToldToStop(int working) {
    IntStream.rangeClosed(1, STORES - working).forEach(store -> refuseScans("store-" + store));
    List<Network.Gate> cancellations = new ArrayList<>();
    for (int store = STORES - working + 1; store <= STORES; store++) {
      String name = "store-" + store;
      script.host(name).serve(StoreApi.SCAN, _ -> new CompletableFuture<>());
      cancellations.add(script.hold(StoreApi.CANCEL.name(), message -> message.to().equals(name)));
    }
    CompletableFuture<Answer> answer = script.router(1).ask(Question.EVERYTHING);

    assertThat(script.failureOf(answer).code()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(cancellations).hasSize(working).allMatch(gate -> gate.held() > 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRepeatStaysOnItsCommit(boolean allKeys) {
    Question question = allKeys ? Question.EVERYTHING : ONE_KEY;
    Answer earlier = script.ask(1, question);
    String first = earlier.nodes().getFirst();
    CompletableFuture<ScanReply> refusal = new CompletableFuture<>();
    script.host(first).serve(StoreApi.SCAN, _ -> refusal);
    // No other store answers either, so that no hedge does.
    Network.Gate others = script.hold(SCAN, message -> !message.to().equals(first));
    CompletableFuture<Answer> answer = script.router(1).ask(question);
    script.cluster.apply(new Command.PutTable(1, "other", Table.SCHEMA));
    script.until(
        () -> requireNonNull(script.router(1).scatter.serving()).commit() > earlier.commit());

    refusal.complete(new ScanReply.Refused());
    others.open();

    assertThat(script.await(answer).commit()).isEqualTo(earlier.commit());
    assertThat(answer.join().nodes()).doesNotContain(first);
  }

  /**
   * As when its image of one epoch was published before a task's first answer, but not the next.
   */
  @Test
  void aMarkThatAStoresStatusDoesNotExplainIsPutToTheOtherCopy() {
    ByteBuf rows = Unpooled.buffer();
    script.ask(1, ONE_KEY).rows().write(rows);
    var marked =
        new ScanReply.Scanned(
            ScanReply.coverageOf(script.bucket()),
            true,
            ScanStats.NONE,
            ByteBufUtil.getBytes(rows));
    script
        .host(storeOfTheKey())
        .serve(StoreApi.SCAN, _ -> CompletableFuture.completedFuture(marked));

    assertThat(script.ask(1, ONE_KEY).partial()).isFalse();
  }

  @Test
  void aLostRollupIsLeftOutOfEveryLeg() {
    List<Long> lost = List.of(7L);
    long[] askedAgain = {0};
    for (int i = 1; i <= STORES; i++) {
      boolean findsLoss = i == 1;
      script
          .host("store-" + i)
          .serve(
              StoreApi.SCAN,
              request -> {
                if (request.query().lostRollups().equals(lost)) {
                  askedAgain[0] |= request.slots();
                } else if (findsLoss) {
                  return CompletableFuture.completedFuture(new ScanReply.LostRollups(lost));
                }
                return new CompletableFuture<>();
              });
    }

    CompletableFuture<Answer> answer = script.router(1).ask(Question.EVERYTHING);
    script.until(() -> askedAgain[0] == Slots.ALL);

    assertThat(answer).isNotDone();
  }

  @ParameterizedTest
  @CsvSource({"0, 2", "1, 1"})
  void aBusyKeyKeepsToOneCopyOnlyWhileStoresFetch(int fetched, int copiesAsked) {
    ByteBuf rows = Unpooled.buffer();
    script.ask(1, new Question(Question.Kind.ROWS, Script.THE_HOUR, 3, false)).rows().write(rows);
    var reply =
        new ScanReply.Scanned(
            ScanReply.coverageOf(script.bucket()),
            false,
            ScanStats.NONE.withFetched(fetched),
            ByteBufUtil.getBytes(rows));
    List<String> asked = new ArrayList<>();
    for (int i = 1; i <= STORES; i++) {
      String store = "store-" + i;
      script
          .host(store)
          .serve(
              StoreApi.SCAN,
              _ -> {
                asked.add(store);
                return asked.size() == 1
                    ? CompletableFuture.completedFuture(reply)
                    : new CompletableFuture<>();
              });
    }

    for (int query = 0; query < 10; query++) {
      var times = new Interval(Script.THE_HOUR.start() + query, Script.THE_HOUR.end());
      var answer = script.router(1).ask(new Question(Question.Kind.ROWS, times, 3, false));
      if (query == 0) {
        script.await(answer);
      }
    }
    script.until(() -> asked.size() >= 10);

    assertThat(Set.copyOf(asked.subList(0, 10))).hasSize(copiesAsked);
  }

  @Test
  void onlyTheLegOfASilentStoreIsHedged() {
    script.host("store-1").pause();

    Script.assertWhole(script.ask(1, Question.EVERYTHING), 110);

    assertThat(script.router(1).count("varve.query.attempts", "hedge")).isOne();
    assertThat(script.router(1).count("varve.query.legs", "hedge")).isLessThan(STORES - 1);
  }

  private String storeOfTheKey() {
    return script.ask(1, ONE_KEY).nodes().getFirst();
  }

  private void refuseScans(String store) {
    script
        .host(store)
        .serve(
            StoreApi.SCAN,
            _ -> CompletableFuture.failedFuture(new VarveException(ErrorCode.OVERLOADED, "Busy")));
  }
}
