package io.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.ErrorCode;
import io.varve.base.Mappers;
import io.varve.base.VarveException;
import io.varve.cluster.api.ScanRequest;
import io.varve.cluster.api.StoreApi;
import io.varve.router.scatter.Answer;
import io.varve.router.scatter.QueryOptions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Floods and cold starts on four stores, each with one {@link ScanCore}. */
final class BrakeTest {
  private static final long LIGHT_NANOS = World.MILLI / 2;
  private static final long HEAVY_NANOS = 10 * World.MILLI;
  private static final int KEYS = 10_000;

  private final Script script = new Script(1, 4);
  private final World world = script.world;
  private final byte[] heavyStage = Mappers.BINARY.writeValueAsBytes(heavy(1).plan().select());

  private static final class Query {
    long sentAtMillis;
    long tookMillis = Long.MAX_VALUE;
    @Nullable Answer answer;
    @Nullable ErrorCode failure;

    boolean answered() {
      return answer != null;
    }

    boolean readFrom(String store) {
      return answer != null && answer.nodes().contains(store);
    }
  }

  BrakeTest() {
    script.commits.open();
    script.cluster.all(StoreMember.class).forEach(store -> meter(store.host, this::warmCost));
  }

  /** A store answers 100 heavy queries a second. One key has two stores, and all keys four. */
  @ParameterizedTest
  @CsvSource({"1, 400, 200", "10000, 800, 400", "10000, 2000, 400"})
  void aFloodGetsWhatIsLeftAndIsRefusedAlone(int keys, int rate, int capacity) {
    expectAFloodToBeRefusedAlone(keys, rate, capacity);
  }

  private void expectAFloodToBeRefusedAlone(int keys, int rate, int capacity) {
    List<Query> flood = send(rate, 20_000, () -> heavy(world.between(1, keys)));
    List<Query> others = send(200, 23_000, this::light);
    world.run(36_000);

    assertThat(flood).allMatch(it -> it.answered() || it.failure == ErrorCode.OVERLOADED);
    assertThat(count(flood, Query::answered)).isGreaterThan(20L * capacity * 3 / 4);
    assertThat(p99(after(12_000, flood).filter(Query::answered))).isLessThan(500);
    assertThat(p99(after(21_000, others))).as("recovery").isLessThan(10);
    assertThat(count(others, it -> !it.answered())).as("light queries that failed").isZero();
    assertThat(p99(others.stream())).as("light queries that waited").isLessThan(50);
  }

  /** As on stores that are starved of processor time: scans, polls and statuses share one queue. */
  @Test
  void soDoesOneThatHoldsUpAllOfAStoresWork() {
    shareOneQueue();

    expectAFloodToBeRefusedAlone(KEYS, 2_000, 400);
  }

  @Test
  void andNoLightQueryIsRefusedWithIt() {
    shareOneQueue();

    send(2_000, 7_000, () -> heavy(world.between(1, KEYS)));
    List<Query> others = send(200, 7_000, this::light);
    world.run(12_000);

    assertThat(count(others, it -> !it.answered())).isZero();
  }

  @Test
  void belowTheirCapacitySuchStoresAnswerEverything() {
    shareOneQueue();

    List<Query> queries = send(300, 10_000, () -> heavy(world.between(1, KEYS)));
    world.run(12_000);

    assertThat(queries).allMatch(Query::answered);
  }

  private void shareOneQueue() {
    for (StoreMember store : script.cluster.all(StoreMember.class)) {
      store.host.core = new Core(world, () -> {});
      store.host.scanCore = new ScanCore(world, this::warmCost, store.host.core);
    }
  }

  /** N2420. */
  @Test
  void heldLegsOfCancelledQueriesAreNeverSent() {
    QueryOptions options = RouterMember.options(heavy(1), 0, null);
    for (int millis = 0; millis < 1_000; millis++) {
      world.afterMillis(
          millis, () -> script.router(1).scatter.run(options, _ -> heavy(1).plan()).isDone());
    }
    world.run(1_100);
    List<String> asked = new ArrayList<>();
    script.hold(StoreApi.SCAN.name(), message -> !message.reply() && !asked.add(message.from()));

    options.cancellation().complete(null);
    world.run(5_000);

    assertThat(asked.size()).isZero();
  }

  /** Each needs two of the stores. */
  @Test
  void aFloodOnAllKeysWastesLittleWork() {
    Question wide = new Question(Question.Kind.TOTALS, Script.THE_HOUR, Question.ANY_KEY, true);
    script.cluster.all(StoreMember.class).forEach(store -> meter(store.host, _ -> HEAVY_NANOS));

    List<Query> flood = send(600, 20_000, () -> wide);
    world.run(33_000);

    assertThat(flood).allMatch(it -> it.answered() || it.failure == ErrorCode.OVERLOADED);
    assertThat(count(flood, Query::answered)).isGreaterThan(20 * 200 * 9 / 10);
    assertThat(p99(after(12_000, flood).filter(Query::answered))).isLessThan(500);
    long repeats =
        Stream.of("move", "restart", "hedge")
            .mapToLong(reason -> script.router(1).count("varve.query.legs", reason))
            .sum();
    assertThat(repeats).isLessThan(script.router(1).count("varve.query.legs", "first") / 10);
  }

  @Test
  void aRestartedStoreGetsLittleUntilItIsWarm() {
    restartAStore(true);
  }

  @Test
  void soDoesOneThatSkipsItsWarmUp() {
    restartAStore(false);
  }

  private void restartAStore(boolean warmsUp) {
    List<Query> queries = send(1_000, 20_000, this::mixed);
    world.run(2_000);
    script.cluster.storesWarmUp = warmsUp;
    meter(script.cluster.start("store-1").host, coldCost(100));
    world.run(20_000);

    assertThat(queries).allMatch(it -> it.answer != null && !it.answer.partial());
    assertThat(p99(queries.stream().filter(it -> it.sentAtMillis / 6_000 == 0)))
        .as("the p99 as it returns")
        .isLessThan(50);
    assertThat(p99(queries.stream())).isLessThan(50);
    assertThat(after(18_000, queries).filter(it -> it.readFrom("store-1")).count())
        .as("its share in the end")
        .isGreaterThan(2_000 / 8);
  }

  /** At first they answer 320 a second. Only the second rate makes a queue that is too old. */
  @ParameterizedTest
  @CsvSource({"1000, false", "3000, true"})
  void storesThatAreAllColdTimeNothingOut(int rate, boolean refuses) {
    script.cluster.all(StoreMember.class).forEach(store -> meter(store.host, coldCost(12)));

    List<Query> queries = send(rate, 16_000, this::mixed);
    world.run(29_000);

    assertThat(queries)
        .allMatch(
            it -> it.answer == null ? it.failure == ErrorCode.OVERLOADED : !it.answer.partial());
    assertThat(queries.stream().anyMatch(it -> !it.answered())).isEqualTo(refuses);
    assertThat(after(12_000, queries)).allMatch(Query::answered);
    assertThat(p99(after(12_000, queries))).isLessThan(50);
  }

  /** N1030. The queries that waited for them come all at once, and are already old. */
  @Test
  void storesThatReturnRefuseNothing() {
    List<String> stores =
        script.cluster.all(StoreMember.class).stream().map(store -> store.host.name).toList();
    List<Query> queries = send(400, 8_000, this::light);
    stores.forEach(name -> script.host(name).kill());
    world.run(3_500);
    for (String name : stores) {
      script.cluster.start(name);
      meter(script.host(name), _ -> 6 * LIGHT_NANOS);
    }
    world.run(15_000);

    assertThat(count(queries, it -> !it.answered())).isZero();
  }

  @Test
  void slotsThatAreFarBehindRefuseOnlyTheQueriesThatNeedThem() {
    List<String> late = storesOfTheFirstKey();
    int otherKey = keyAtNoneOf(late);
    late.forEach(name -> ((StoreMember) script.cluster.member(name)).queueLoadsUpTo(20_000));
    keepPushing();

    List<Query> needing = send(20, 20_000, () -> light(1));
    List<Query> others = send(20, 20_000, () -> light(otherKey));
    world.run(33_000);

    assertThat(needing)
        .anyMatch(it -> !it.answered())
        .allMatch(it -> it.answered() || it.failure == ErrorCode.OVERLOADED);
    assertThat(others).allMatch(it -> it.answer != null && !it.answer.stale());
    assertThat(p99(others.stream())).isLessThan(1_500);

    late.forEach(name -> script.cluster.start(name));
    world.run(5_000);
    assertThat(script.ask(1, light(1)).stale()).isFalse();
  }

  /** N1582. The queries that waited for them come all at once, and are already old. */
  @Test
  void slotsThatCatchUpRefuseNothing() {
    List<String> late = storesOfTheFirstKey();
    keepPushing();
    List<Query> queries = send(400, 12_000, () -> light(1));
    for (String name : late) {
      meter(script.host(name), _ -> 4 * LIGHT_NANOS);
      StoreMember store = (StoreMember) script.cluster.member(name);
      for (int millis = 0; millis <= 9_000; millis += 100) {
        int left = 9_000 - millis;
        world.afterMillis(millis, () -> store.queueLoads(left));
      }
    }
    world.run(16_000);

    assertThat(count(queries, it -> !it.answered())).isZero();
  }

  private List<String> storesOfTheFirstKey() {
    List<String> late = script.ask(1, light(1)).nodes();
    script.host(late.getFirst()).pause();
    late = List.of(late.getFirst(), script.ask(1, light(1)).nodes().getFirst());
    script.host(late.getFirst()).resume();
    return late;
  }

  private void keepPushing() {
    Producer producer = new Producer(script.cluster, 0);
    for (int millis = 0; millis < 20_000; millis += 100) {
      world.afterMillis(
          millis,
          () -> {
            if (!producer.busy()) {
              producer.push(List.of(0, Script.HOUR), _ -> {});
            }
          });
    }
  }

  private int keyAtNoneOf(List<String> stores) {
    int key = 2;
    while (stores.containsAll(script.ask(1, light(key)).nodes())) {
      key++;
    }
    return key;
  }

  private void meter(Host host, ToLongFunction<ScanRequest> cost) {
    host.scanCore = new ScanCore(world, cost, null);
  }

  private long warmCost(ScanRequest request) {
    return Arrays.equals(request.query().select(), heavyStage) ? HEAVY_NANOS : LIGHT_NANOS;
  }

  /** Its compiler halves what is left of a scan's first cost in each two seconds. */
  private ToLongFunction<ScanRequest> coldCost(int firstMillis) {
    long began = world.now();
    return _ ->
        LIGHT_NANOS
            + (long)
                (firstMillis * World.MILLI * Math.pow(2, (double) (began - world.now()) / 2e9));
  }

  private static Question heavy(int key) {
    return new Question(Question.Kind.TOTALS, Script.THE_HOUR, key, true);
  }

  private static Question light(int key) {
    return new Question(Question.Kind.ROWS, Script.THE_HOUR, key, true);
  }

  private Question light() {
    return light(world.between(1, KEYS));
  }

  private Question mixed() {
    return world.chance(0.04) ? light(Question.ANY_KEY) : light();
  }

  /** Schedules queries at random times, without regard to their answers. */
  private List<Query> send(int perSecond, int millis, Supplier<Question> questions) {
    List<Query> queries = new ArrayList<>();
    for (int i = 0; i < perSecond * millis / 1_000; i++) {
      Query query = new Query();
      long after = world.random.nextLong(millis * World.MILLI);
      query.sentAtMillis = after / World.MILLI;
      queries.add(query);
      world.after(after, () -> ask(query, questions.get()));
    }
    return queries;
  }

  private void ask(Query query, Question question) {
    long asked = world.now();
    var _ =
        script
            .router(1)
            .ask(question)
            .whenComplete((answer, failure) -> {
              query.tookMillis = (world.now() - asked) / World.MILLI;
              query.answer = answer;
              query.failure = failure == null ? null : VarveException.of(failure).code();
            });
  }

  private static Stream<Query> after(int millis, List<Query> queries) {
    return queries.stream().filter(query -> query.sentAtMillis >= millis);
  }

  private static long count(List<Query> queries, Predicate<Query> which) {
    return queries.stream().filter(which).count();
  }

  private static long p99(Stream<Query> queries) {
    long[] millis = queries.mapToLong(query -> query.tookMillis).sorted().toArray();
    return millis[millis.length * 99 / 100];
  }
}
