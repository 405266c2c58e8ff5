package io.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.ErrorCode;
import io.varve.base.Mappers;
import io.varve.base.VarveException;
import io.varve.cluster.api.LiveApi;
import io.varve.cluster.api.ScanReply;
import io.varve.cluster.api.ScanRequest;
import io.varve.cluster.api.StoreApi;
import io.varve.cluster.metadata.MetaApi;
import io.varve.query.exec.ScanStats;
import io.varve.router.scatter.Answer;
import io.varve.router.scatter.PinnedSnapshot;
import io.varve.router.scatter.QueryOptions;
import io.varve.router.scatter.TableScan;
import io.varve.schema.ShardRange;
import io.varve.schema.Slots;
import io.varve.timeline.Assignment;
import io.varve.timeline.FileRef;
import io.varve.timeline.Node;
import io.varve.timeline.command.Command;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** How a router and its stores deal with silence, overload, deadlines and damage. */
final class ScatterTest {
  private static final Question ONE_KEY =
      new Question(Question.Kind.ROWS, Script.THE_HOUR, 3, true);
  private static final String SCAN = StoreApi.SCAN.name();

  private final Script script = new Script(1, 4);
  private final Cluster cluster = script.cluster;
  private final World world = script.world;

  @Test
  void aQueryOnOneKeySendsOneRequest() {
    List<Network.Message> requests = record(SCAN);

    script.ask(1, ONE_KEY);
    world.run(100);

    assertThat(requests).hasSize(1);
  }

  @Test
  void aRouterThatIsCutOffFromEverythingFailsAtOnceAndComesBackWhole() {
    Network.Gate cut =
        cluster.network.hold(
            message -> message.from().equals("router-1") || message.to().equals("router-1"));
    world.run(2_200);
    CompletableFuture<Answer> refused = script.router(1).ask(ONE_KEY);
    world.run(10);
    assertThat(refused).isCompletedExceptionally();

    world.run(3_800);
    cut.open();
    world.run(200);
    script.watch(1_000, 110);
  }

  @Test
  void aStoreAnswersAtACommitThatARouterStillUsesHoweverItsShareHasChanged() {
    script.holdFeedTo("router");
    List<Assignment> first = cluster.meta.timeline().placement();
    for (int turn = 1; turn <= 3; turn++) {
      List<Assignment> next = new ArrayList<>();
      for (int i = 0; i < first.size(); i++) {
        next.add(
            Assignment.of(first.get(i).store(), first.get((i + turn) % first.size()).wanted()));
      }
      cluster.apply(new Command.Place(turn, next));
      world.run(150);
    }
    Script.assertWhole(script.ask(1, Question.EVERYTHING), 110);
  }

  @Test
  void aQueryOnAllSlotsIsSpreadOverAllStoresWhateverTheirLoad() {
    Script wide = new Script(1, 9);

    List<CompletableFuture<Answer>> answers =
        Stream.generate(() -> wide.router(1).ask(Question.EVERYTHING)).limit(20).toList();
    wide.world.run(1_000);

    assertThat(answers).allSatisfy(answer -> assertThat(answer.join().nodes()).hasSize(9));
  }

  @Test
  void aQueryOnSeveralStoresAsksEachOnceAndSeesNewRows() {
    List<Network.Message> requests = record(SCAN);
    for (int rows = 110; rows <= 120; rows += 5) {
      requests.clear();
      Answer answer = script.ask(1, Question.EVERYTHING);

      Script.assertWhole(answer, rows);
      assertThat(requests).hasSameSizeAs(answer.nodes());
      script.stream(5);
    }
  }

  @Test
  void storesKeepTheCommitThatAnIdleRouterIsStillOn() {
    script.holdFeedTo("router-1");
    script.commitLiveRows();
    world.run(4_000);
    List<Network.Message> requests = record(SCAN);

    script.ask(1, ONE_KEY);

    assertThat(requests).hasSize(1);
  }

  @Test
  void aLatePartOfAQueryCountsTheRowsThatWereLiveWhenItBegan() {
    QueryOptions options = QueryOptions.within(Duration.ofMinutes(1));
    try (PinnedSnapshot pinned = script.await(script.router(1).scatter.pin(options))) {
      script.commitLiveRows();
      IntStream.range(0, 24).forEach(_ -> script.stream(10));

      Script.assertWhole(script.await(pinned.run(Question.EVERYTHING.plan(), true)), 110);
    }
  }

  @Test
  void noQueryPollsAWriter() {
    script.holdFeedTo("store-1");
    script.holdFeedTo("store-2");
    script.commitLiveRows();
    world.run(2_500);
    // The stores' own polls now hang, so any that follow would be for a query.
    script.hold(LiveApi.POLL.name(), Network.Message::reply);
    world.run(400);
    List<Network.Message> polls = record(LiveApi.POLL.name());

    Answer answer = script.ask(1, Question.EVERYTHING);

    assertThat(answer.nodes()).containsAnyOf("store-3", "store-4");
    assertThat(answer.rows().rows()).isEqualTo(110);
    assertThat(polls).isEmpty();
  }

  @Test
  void aSilentStoreIsHedgedCancelledAndThenAvoided() {
    String first = script.ask(1, ONE_KEY).nodes().getFirst();
    script.host(first).pause();
    List<Network.Message> cancellations = record(StoreApi.CANCEL.name());
    long asked = world.now();

    Answer answer = script.ask(1, ONE_KEY);

    assertThat(answer.nodes()).hasSize(1).doesNotContain(first);
    assertThat(millisSince(asked)).isLessThan(100);
    assertThat(cancellations).map(Network.Message::to).containsExactly(first);
    List<Network.Message> requests = record(SCAN);
    script.ask(1, ONE_KEY);
    assertThat(requests).map(Network.Message::to).isEqualTo(answer.nodes());
  }

  @Test
  void aRequestThatIsStuckOnAStoreThatAnswersAllElseIsHedged() {
    String first = script.ask(1, ONE_KEY).nodes().getFirst();
    AtomicInteger sent = new AtomicInteger();
    script.hold(SCAN, message -> !message.reply() && sent.getAndIncrement() == 0);

    CompletableFuture<Answer> stuck = script.router(1).ask(ONE_KEY);
    long asked = world.now();
    while (millisSince(asked) < 6_000 && !stuck.isDone()) {
      // Enough at once that the store gets some, and is never silent.
      for (int other = 0; other < 8; other++) {
        var _ = script.router(1).ask(ONE_KEY);
      }
      world.run(4);
    }

    assertThat(stuck).isCompleted();
    assertThat(millisSince(asked)).isGreaterThan(2_000);
    assertThat(stuck.join().nodes()).doesNotContain(first);
  }

  @Test
  void storesThatAreAlwaysSlowAreNotHedgedUntilOneIsPaused() {
    IntStream.range(0, 16).forEach(_ -> askWhileScansTake(300));
    List<Network.Message> requests = record(SCAN);

    List<Answer> answers = Stream.generate(() -> askWhileScansTake(300)).limit(10).toList();

    assertThat(requests).hasSize(answers.size());
    script.host(answers.getLast().nodes().getFirst()).pause();
    long asked = world.now();
    script.ask(1, ONE_KEY);
    assertThat(millisSince(asked)).isLessThan(700);
  }

  @Test
  void aStoreThatAloneGotADeadLeadersLastCommitMarksNoAnswer() {
    String ahead = script.ask(1, ONE_KEY).nodes().getFirst();
    Network.Gate others =
        script.hold(MetaApi.POLL.name(), message -> message.reply() && !message.to().equals(ahead));
    cluster.apply(new Command.RenewLeases());
    world.run(10);
    cluster.meta.loseQuorum();

    for (int i = 0; i < 30; i++) {
      assertThat(script.ask(1, ONE_KEY).partial()).as("after %d steps", i).isFalse();
      world.run(50);
    }
    cluster.meta.regainQuorum();
    others.open();
    script.watch(500, 110);
  }

  @Test
  void aRequestThatASilentStoreStillHoldsDoesNotKeepTheAnswerInMemory() {
    script.host(script.ask(1, ONE_KEY).nodes().getFirst()).pause();
    List<WeakReference<Answer>> answered = new ArrayList<>();

    var _ =
        script
            .router(1)
            .scatter
            .run(RouterMember.options(ONE_KEY, 0, null), _ -> ONE_KEY.plan())
            .thenAccept(answer -> answered.add(new WeakReference<>(answer)));
    world.run(200);
    System.gc();

    assertThat(answered).singleElement().matches(answer -> answer.refersTo(null));
  }

  @Test
  void losingBothCopiesOfManySlotsFailsNoneOfABurstOfQueries() {
    List.of("store-1", "store-2", "store-3").forEach(store -> script.host(store).kill());

    burst(100).forEach(answer -> Script.assertWholeOrMarked(script.await(answer), 100, 110));
    world.run(7_000);
    script.watch(100, 110);
  }

  @Test
  void losingBothCopiesOfManySlotsMarksNoAnswer() {
    List.of("store-1", "store-2", "store-3").forEach(store -> script.host(store).kill());

    burst(100).forEach(answer -> Script.assertWhole(script.await(answer), 110));
  }

  @Test
  void pastItsBoundsAStoreRefusesSomeQueriesAndAnswersTheRest() {
    List.of("store-2", "store-3", "store-4").forEach(store -> script.host(store).kill());
    script.host("store-1").slownessMillis = 200;

    List<CompletableFuture<Answer>> answers = burst(600);
    script.until(() -> answers.stream().allMatch(CompletableFuture::isDone));

    assertThat(answers.stream().filter(CompletableFuture::isCompletedExceptionally))
        .hasSizeBetween(1, 500)
        .allMatch(answer -> script.failureOf(answer).code().httpStatus() == 429);
    Script.assertWholeOrMarked(script.ask(1, Question.EVERYTHING), 100, 110);
    script.host("store-1").slownessMillis = 0;
    world.run(7_000);
    script.watch(100, 110);
  }

  @Test
  void aQueryEndsAtItsDeadlineEvenIfAFailedLegTookMostOfIt() {
    CompletableFuture<ScanReply> refusal = new CompletableFuture<>();
    script.host("store-1").serve(StoreApi.SCAN, _ -> refusal);
    script.hold(SCAN, message -> message.reply() && !message.from().equals("store-1"));
    long asked = world.now();
    CompletableFuture<Answer> answer = script.router(1).ask(Question.EVERYTHING, within(1_000, 0));
    world.run(900);
    refusal.complete(new ScanReply.NeedsView());

    assertThat(script.failureOf(answer).code()).isEqualTo(ErrorCode.TIMEOUT);
    assertThat(millisSince(asked)).isBetween(1_000L, 1_050L);
  }

  @Test
  void aQueryOnAReplaceEndsAtItsDeadlineWithoutQuorum() {
    script.stageBackfill();
    long lock = cluster.meta.timeline().locks().getFirst().id();
    world.run(100);
    cluster.meta.loseQuorum();
    QueryOptions options =
        new QueryOptions(0, false, lock, Duration.ofSeconds(1), true, new CompletableFuture<>());

    assertThat(script.failureOf(script.router(1).ask(Script.COMMITTED, options)).code())
        .isEqualTo(ErrorCode.TIMEOUT);
  }

  @Test
  void aQueryOnAnUnknownReplaceIsNotFound() {
    QueryOptions options =
        new QueryOptions(
            0, false, 999_999L, Duration.ofSeconds(1), true, new CompletableFuture<>());

    assertThat(script.failureOf(script.router(1).ask(Script.COMMITTED, options)).code())
        .isEqualTo(ErrorCode.NOT_FOUND);
  }

  @Test
  void waitingForACommitThatNeverComesTimesOutAndNamesIt() {
    VarveException failure = script.failureOf(script.router(1).ask(ONE_KEY, within(500, 999_999)));

    assertThat(failure.code()).isEqualTo(ErrorCode.TIMEOUT);
    assertThat(failure).hasMessageContaining("999999");
  }

  @Test
  void aCancelledQueryEndsAtOnceAndItsStoresAreTold() {
    script.hold(SCAN, Network.Message::reply);
    List<Network.Message> requests = record(SCAN);
    List<Network.Message> cancellations = record(StoreApi.CANCEL.name());
    QueryOptions options = within(10_000, 0);
    CompletableFuture<Answer> answer = script.router(1).ask(Question.EVERYTHING, options);
    world.run(5);

    options.cancellation().complete(null);
    world.run(1);

    assertThat(answer).isDone();
    assertThat(script.failureOf(answer).code()).isEqualTo(ErrorCode.CANCELLED);
    assertThat(cancellations)
        .map(Network.Message::to)
        .isNotEmpty()
        .hasSameElementsAs(requests.stream().map(Network.Message::to).toList());
  }

  @Test
  void aQueryCanBeCancelledWhileItWaitsForACommit() {
    QueryOptions options = within(10_000, 999_999);
    CompletableFuture<Answer> answer = script.router(1).ask(ONE_KEY, options);
    world.run(5);

    options.cancellation().complete(null);

    assertThat(script.failureOf(answer).code()).isEqualTo(ErrorCode.CANCELLED);
  }

  @Test
  void aStoreStopsAScanThatIsCancelledOrPastItsDeadline() {
    assertThat(script.await(scanOnColdStore("store-1", 1, 10_000)))
        .isInstanceOf(ScanReply.Scanned.class);

    CompletableFuture<ScanReply> late = scanOnColdStore("store-2", 2, 1);
    CompletableFuture<ScanReply> cancelled = scanOnColdStore("store-3", 3, 10_000);
    var _ = cluster.client.call("store-3", StoreApi.CANCEL, 3L, RouterMember.TIMEOUT);

    assertThat(script.failureOf(late).code()).isEqualTo(ErrorCode.TIMEOUT);
    assertThat(script.failureOf(cancelled).code()).isEqualTo(ErrorCode.CANCELLED);
  }

  @Test
  void aDamagedObjectFailsTheQueryAndIsNamed() {
    FileRef file = script.bucket().committed().getFirst().stored().file();
    byte[] whole = cluster.objects.get(file.key());
    byte[] damaged = whole.clone();
    damaged[(int) (file.offset() + file.length() / 2)] ^= 1;
    cluster.objects.put(file.key(), damaged);
    restartStores();

    VarveException failure = script.failureOf(script.router(1).ask(Question.EVERYTHING));

    assertThat(failure.code()).isEqualTo(ErrorCode.DAMAGED);
    assertThat(failure).hasMessageContaining(file.key());
    cluster.objects.put(file.key(), whole);
    script.watch(100, 110);
  }

  @Test
  void aMissingObjectFailsTheQueryAndIsNamed() {
    String key = script.bucket().committed().getFirst().stored().file().key();
    cluster.objects.delete(key);
    restartStores();

    VarveException failure = script.failureOf(script.router(1).ask(Question.EVERYTHING));

    assertThat(failure.code()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(failure).hasMessageContaining(key);
  }

  @Test
  void aReplyThatCoversOtherOriginsIsNotUsed() {
    String first = script.ask(1, ONE_KEY).nodes().getFirst();
    script
        .host(first)
        .serve(
            StoreApi.SCAN,
            _ ->
                CompletableFuture.completedFuture(
                    new ScanReply.Scanned(1, false, ScanStats.NONE, new byte[0])));

    assertThat(script.ask(1, ONE_KEY).nodes()).doesNotContain(first);
  }

  @Test
  void withoutQuorumQueriesGoOnWithTheirLiveRowsAndAreMarkedStale() {
    cluster.meta.loseQuorum();
    script.watch(1_000, 110);
    world.run(10_000);
    cluster.start("router-2");

    for (int router = 1; router <= Shape.ROUTERS; router++) {
      Answer answer = script.ask(router, Question.EVERYTHING);
      assertThat(answer.stale()).isTrue();
      assertThat(answer.partial()).isFalse();
      assertThat(answer.rows().rows()).isEqualTo(110);
    }
  }

  @Test
  void withoutQuorumAStoreThatWasGivenUpOnStandsInForDeadOnes() {
    List<Node> stores = StoreApi.stores(cluster.meta.timeline());
    Node lost = stores.getFirst();
    cluster.network.hold(
        message -> message.from().equals(lost.name()) && message.to().equals(MetadataService.NAME));
    script.until(() -> StoreApi.stores(cluster.meta.timeline()).size() < stores.size());
    world.run(100);
    cluster.meta.loseQuorum();
    stores.stream().skip(1).forEach(store -> script.host(store.name()).kill());

    cluster.start("router-1");
    script.router(1).scatter.fallBackOn(() -> CompletableFuture.completedFuture(List.of(lost)));
    world.run(3_000);
    CompletableFuture<Answer> answer = script.router(1).ask(Script.COMMITTED);
    world.run(20_000);

    assertThat(answer).as("an answer from the store that was given up on").isCompleted();
  }

  @Test
  void withoutQuorumStoresMayDieAndReturnInTurn() {
    List<Node> stores = StoreApi.stores(cluster.meta.timeline());
    List<Node> lost = stores.subList(1, stores.size());
    AtomicInteger asked = new AtomicInteger();
    script
        .router(1)
        .scatter
        .fallBackOn(() -> {
          asked.incrementAndGet();
          return CompletableFuture.completedFuture(lost);
        });
    lost.forEach(store -> script.host(store.name()).kill());
    script.until(() -> StoreApi.stores(cluster.meta.timeline()).size() == 1);
    world.run(3_000);
    cluster.meta.loseQuorum();

    for (int turn = 1; turn <= 2 * stores.size(); turn++) {
      String next = stores.get(turn % stores.size()).name();
      cluster.start(next);
      script.host(stores.get((turn - 1) % stores.size()).name()).kill();

      Answer answer = script.ask(1, Script.COMMITTED);
      assertThat(answer.nodes()).containsExactly(next);
      assertThat(answer.rows().rows()).isEqualTo(100);
      world.run(5_000);
    }
    assertThat(asked).as("reads of the catalog, each of which may be a replay").hasValue(1);
  }

  @Test
  void withoutQuorumANewRouterFindsTheStoresThatWereGivenUpOn() {
    List<Node> stores = StoreApi.stores(cluster.meta.timeline());
    cluster.network.hold(message ->
        message.from().startsWith(Node.STORE) && message.to().equals(MetadataService.NAME));
    script.until(() -> StoreApi.stores(cluster.meta.timeline()).isEmpty());
    world.run(100);
    cluster.meta.loseQuorum();

    cluster.start("router-1");
    script.router(1).scatter.fallBackOn(() -> CompletableFuture.completedFuture(stores));
    world.run(3_000);

    assertThat(script.ask(1, Script.COMMITTED).rows().rows()).isEqualTo(100);
  }

  @Test
  void aSnapshotFromBeforeASuccessorsAllocationStaysMarkedPartial() {
    Network.Gate allocations = script.hold(Command.Allocate.class.getSimpleName(), _ -> true);
    long task = cluster.table().tasks().getFirst().id();
    script.owner().kill();
    script.until(() -> cluster.table().task(task) == null);
    world.run(400);
    script.holdFeedTo("");
    allocations.open();
    world.run(400);

    Answer answer = script.ask(1, Question.EVERYTHING);

    assertThat(answer.rows().rows()).isEqualTo(100);
    assertThat(answer.partial()).isTrue();
  }

  /** A scan that must first fetch its files, slowly. */
  private CompletableFuture<ScanReply> scanOnColdStore(String store, long id, long timeoutMillis) {
    script.holdFeedTo(store);
    cluster.start(store).host.slownessMillis = 1_000;
    TableScan scan = Script.COMMITTED.plan();
    var query =
        new ScanRequest.Query(
            id,
            cluster.table().id(),
            cluster.meta.timeline().commit(),
            Mappers.BINARY.writeValueAsBytes(scan.select()),
            scan.params(),
            false,
            true,
            timeoutMillis,
            "",
            0);
    var view = new ScanRequest.View(cluster.table(), cluster.meta.timeline().nodes());
    return cluster.client.call(
        store,
        StoreApi.SCAN,
        new ScanRequest(query, ShardRange.whole(Slots.ALL), ScanRequest.Want.ROWS, view),
        RouterMember.TIMEOUT);
  }

  private Answer askWhileScansTake(int millis) {
    world.afterMillis(millis, script.hold(SCAN, Network.Message::reply)::open);
    return script.ask(1, ONE_KEY);
  }

  private List<CompletableFuture<Answer>> burst(int queries) {
    return Stream.generate(() -> script.router(1).ask(Question.EVERYTHING)).limit(queries).toList();
  }

  private void restartStores() {
    cluster.all(StoreMember.class).forEach(store -> cluster.start(store.host.name));
    world.run(1_000);
  }

  /** Collects the requests of one method from now on. */
  private List<Network.Message> record(String method) {
    List<Network.Message> requests = new ArrayList<>();
    script.hold(
        method,
        message -> {
          if (!message.reply()) {
            requests.add(message);
          }
          return false;
        });
    return requests;
  }

  private long millisSince(long nanos) {
    return (world.now() - nanos) / World.MILLI;
  }

  private static QueryOptions within(long millis, long minCommit) {
    return new QueryOptions(
        minCommit, true, null, Duration.ofMillis(millis), true, new CompletableFuture<>());
  }
}
