package io.varve.sim;

import static io.varve.known.KnownBug.Needs.LUCK;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.ErrorCode;
import io.varve.cluster.api.StoreApi;
import io.varve.cluster.api.WriterApi;
import io.varve.input.InputFormat;
import io.varve.known.KnownBug;
import io.varve.schema.Slots;
import io.varve.timeline.command.Command;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Six stores, each with one {@link Core}, follow a stream and scattered pushes to three more
 * tables. Whatever sets them back, they must not stay behind.
 */
@SuppressWarnings("NullAway.Init") // Each test starts its cluster.
final class CollapseTest {
  private static final List<String> PUSHED = List.of("a", "b", "c");
  private static final int HOURS = 40;
  private static final int ROWS_A_PUSH = 20;
  private static final int STEP_MILLIS = 20;
  private static final int FAR_BEHIND_MILLIS = 4_000;

  private record Acknowledged(long commit, long nanos) {}

  private World world;
  private Cluster cluster;
  private List<StoreMember> stores;
  private final List<Acknowledged> acknowledged = new ArrayList<>();

  private long producers = 1_000;
  private long refused;

  private void start(long seed) {
    world = new World(seed);
    cluster = new Cluster(world, new Shape(6, 4, 1, 4, 4, Table.SCHEMA, false, false, 0));
    stores = cluster.all(StoreMember.class);
    PUSHED.forEach(
        name -> cluster.apply(new Command.PutTable(world.random.nextLong(), name, Table.SCHEMA)));
    world.run(3_000);
    stores.forEach(this::meter);
    run(4_000);
  }

  private void meter(StoreMember member) {
    AtomicReference<StoreApi.Status> last = new AtomicReference<>();
    member.host.core =
        new Core(
            world,
            () -> {
              StoreApi.Status status = member.store.status();
              if (!status.equals(last.getAndSet(status))) {
                member.host.core.chargePublishing(1 + PUSHED.size());
              }
            });
  }

  @Test
  void storesCatchUpSoonAfterAllWerePaused() {
    start(1);
    long usual = spentDuring(() -> run(5_000));
    stores.forEach(store -> store.host.pause());
    run(10_000);
    stores.forEach(store -> store.host.resume());

    long catchingUp = spentDuring(() -> run(3_000));

    assertThat(worstLagMillis(3_000)).isLessThan(1_000);
    assertThat(catchingUp).as("less than the work that was missed").isLessThan(usual * 13 / 5);
    assertThat(cluster.any(RouterMember.class).ask(Question.EVERYTHING))
        .matches(answer -> world.runUntil(answer::isDone, 500) && !answer.resultNow().stale());
  }

  @Test
  void pastWhatStoresCanTakePushesAreRefusedAndTheRestShowWithinFiveSeconds() {
    overload(1, 200);
  }

  /**
   * With seeds 3 and 10, workers merge many small buckets at once, and every store fetches each.
   */
  @ParameterizedTest
  @CsvSource({"1, 300", "3, 200", "10, 200"})
  void theyAlsoShowInTimeWhenMergesAloneAreTooMuchForStores(long seed, int weight) {
    overload(seed, weight);
  }

  /** A core is full at a weight of about 25. */
  private void overload(long seed, int weight) {
    start(seed);
    assertThat(refused).isZero();
    stores.forEach(store -> store.host.core.weight = weight);

    long lag = worstLagMillis(20_000);

    assertThat(refused).isPositive();
    assertThat(lag).as("longest lag").isLessThan(5_000);
    stores.forEach(store -> store.host.core.weight = 1);
    run(3_000);
    assertThat(worstLagMillis(2_000)).isLessThan(1_000);
  }

  @Test
  void queriesDoNotQueueUpForStoresThatAreFarBehind() {
    start(1);
    int weight = 400;
    long lag = 0;
    List<String> refusals = new ArrayList<>();

    for (int round = 0; round < 40; round++) {
      askForOneHour(refusals);
      // The load rises until the stores are far behind, however cheap their work has become.
      weight *= round % 10 == 9 && lag < FAR_BEHIND_MILLIS ? 2 : 1;
      for (StoreMember store : stores) {
        store.host.core.weight = weight;
      }
      lag = Math.max(lag, worstLagMillis(260));
    }

    assertThat(lag).isGreaterThanOrEqualTo(FAR_BEHIND_MILLIS);

    assertThat(refusals).anyMatch(message -> message.contains("behind with new rows"));
  }

  @Test
  @KnownBug(id = "N763", failsWith = "the refusals", needs = LUCK)
  void norUnderASteadyLoad() {
    start(1);
    stores.forEach(store -> store.host.core.weight = 400);
    List<String> refusals = new ArrayList<>();

    for (int round = 0; round < 40; round++) {
      askForOneHour(refusals);
      run(260);
    }

    assertThat(refusals)
        .as("the refusals")
        .anyMatch(message -> message.contains("behind with new rows"));
  }

  /** These take seconds over each message, and so cannot be told from stores that are paused. */
  @Test
  void norDoTheyTimeOutAtStoresThatAreTooBusyToSaySo() {
    start(1);
    stores.forEach(store -> store.host.core.weight = 3_200);
    List<String> failures = new ArrayList<>();

    for (int round = 0; round < 80; round++) {
      askForOneHour(failures);
      run(260);
    }

    assertThat(failures).as("the failures").allMatch(message -> message.contains("Try again"));
  }

  private void askForOneHour(List<String> refusals) {
    cluster.client.await(
        cluster.any(RouterMember.class).ask(Question.committedIn(Table.hours(3, 4))),
        _ -> {},
        failure -> refusals.add(failure.getMessage()));
  }

  /** The time that the busiest store's core works. */
  private long spentDuring(Runnable work) {
    long[] before = stores.stream().mapToLong(store -> store.host.core.spentNanos()).toArray();
    work.run();
    return IntStream.range(0, before.length)
        .mapToLong(i -> stores.get(i).host.core.spentNanos() - before[i])
        .max()
        .orElseThrow();
  }

  /** The longest that an acknowledged push is missing from every store of some slot. */
  private long worstLagMillis(int millis) {
    long worst = 0;
    for (int passed = 0; passed < millis; passed += STEP_MILLIS) {
      run(STEP_MILLIS);
      long shown = IntStream.range(0, Slots.COUNT).mapToLong(this::bestCommit).min().orElseThrow();
      acknowledged.removeIf(push -> push.commit <= shown);
      worst =
          Math.max(worst, acknowledged.isEmpty() ? 0 : world.now() - acknowledged.getFirst().nanos);
    }
    return worst / World.MILLI;
  }

  private long bestCommit(int slot) {
    return stores.stream()
        .map(member -> member.store.status())
        .filter(status -> status.holding().current().shards().stripesOf(slot) != 0)
        .mapToLong(StoreApi.Status::commit)
        .max()
        .orElse(-1);
  }

  private void run(int millis) {
    for (int passed = 0; passed < millis; passed += STEP_MILLIS) {
      cluster.broker.produce(world.between(0, 3), Script.HOUR, 1);
      push();
      world.run(STEP_MILLIS);
    }
  }

  private void push() {
    String rows =
        Stream.generate(() ->
                "{\"ts\":%d,\"k\":%d}"
                    .formatted(world.between(0, HOURS) * Table.HOUR, world.between(0, 9_999)))
            .limit(ROWS_A_PUSH)
            .collect(Collectors.joining("\n"));
    var append =
        new WriterApi.Append(
            world.oneOf(PUSHED),
            Long.toString(producers++),
            0,
            0,
            InputFormat.NDJSON,
            rows.getBytes(UTF_8));
    cluster.client.await(
        cluster.client.call(
            cluster.any(WriterMember.class).host.name,
            WriterApi.APPEND,
            append,
            Duration.ofSeconds(10)),
        ack -> acknowledged.add(new Acknowledged(ack.commit(), world.now())),
        failure -> {
          assertThat(failure.code()).isEqualTo(ErrorCode.OVERLOADED);
          refused++;
        });
  }
}
