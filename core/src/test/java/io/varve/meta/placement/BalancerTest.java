package io.varve.meta.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Interval;
import io.varve.base.VirtualLoop;
import io.varve.cluster.api.SlotLoad;
import io.varve.rpc.Method;
import io.varve.rpc.Rpc;
import io.varve.schema.ShardRanges;
import io.varve.schema.Shards;
import io.varve.schema.Slots;
import io.varve.segment.SampleRows;
import io.varve.timeline.Assignment;
import io.varve.timeline.Node;
import io.varve.timeline.catalog.Catalog;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The leader against eight made-up stores, in virtual time. */
final class BalancerTest implements Rpc {
  private static final int HOT = 7;

  private final VirtualLoop loop = new VirtualLoop();
  private final Catalog catalog = new Catalog();
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<String, ShardRanges> loaded = new HashMap<>();
  private final long[] rowsASecond = new long[Slots.COUNT];
  private boolean storesLoad = true;

  @BeforeEach
  void placeEightStoresEvenly() {
    for (int n = 1; n <= 8; n++) {
      apply(new Command.OpenSession(n, "store-" + n, Node.STORE, "", "store-" + n));
    }
    apply(new Command.PutTable(100, "t", SampleRows.schema(List.of("key"))));
    Arrays.fill(rowsASecond, 1_000);
    new Balancer(
            loop,
            this,
            catalog::timeline,
            command -> CompletableFuture.completedFuture(apply(command)),
            Assignment.COPIES,
            Integer.MAX_VALUE,
            random)
        .start();
    pass(60);
  }

  @Test
  void aMomentsSkewMovesNothing() {
    List<Assignment> before = catalog.timeline().placement();

    rowsASecond[HOT] = 200_000;
    pass(1);
    rowsASecond[HOT] = 1_000;
    pass(120);

    assertThat(catalog.timeline().placement()).isEqualTo(before);
  }

  @Test
  void aHotSlotIsSplitAlthoughALockIsNeverGivenUp() {

    apply(new Command.LockReplace(101, "t", new Interval(0, 3_600_000), null, Duration.ofDays(1)));

    rowsASecond[HOT] = 200_000;
    pass(60);

    assertThat(catalog.timeline().locks()).hasSize(1);
    assertThat(catalog.timeline().placement())
        .allMatch(Assignment::settled)
        .filteredOn(each -> each.wanted().stripesOf(HOT) != 0)
        .hasSizeGreaterThanOrEqualTo(4);
  }

  @Test
  void aLoadThatKeepsShiftingIsNotChased() {
    int moves = 0;
    for (int second = 0; second < 300; second++) {
      Arrays.fill(rowsASecond, 1_000);
      rowsASecond[second / 30] = 200_000;
      boolean settled = catalog.timeline().placement().stream().allMatch(Assignment::settled);
      List<Shards> before = wanted();
      pass(1);
      moves += settled && !wanted().equals(before) ? 1 : 0;
    }

    assertThat(moves).isBetween(2, 6);
  }

  private List<Shards> wanted() {
    return catalog.timeline().placement().stream().map(Assignment::wanted).toList();
  }

  @Test
  void anOldCopyStaysUntilTheNewOnesAreLoaded() {
    storesLoad = false;
    rowsASecond[HOT] = 200_000;
    pass(60);
    assertThat(wholeCopiesOfTheHotSlot()).isEqualTo(Assignment.COPIES);
    assertThat(catalog.timeline().placement()).anyMatch(each -> !each.settled());

    storesLoad = true;
    pass(3);
    assertThat(wholeCopiesOfTheHotSlot()).isZero();
  }

  private long wholeCopiesOfTheHotSlot() {
    return catalog.timeline().placement().stream()
        .filter(each -> Slots.contains(each.followed().slotsOf(Shards.ALL_STRIPES), HOT))
        .count();
  }

  @Override
  @SuppressWarnings("unchecked") // The balancer calls only one method.
  public <Q, R> CompletableFuture<R> call(
      String store, Method<Q, R> method, Q request, Duration timeout) {
    Assignment own = catalog.timeline().assignment(store);
    if (own != null && storesLoad) {
      loaded.put(store, own.followed());
    }
    ShardRanges held = Objects.requireNonNullElse(loaded.get(store), ShardRanges.NONE);
    long[] rows = new long[Slots.COUNT];
    Arrays.setAll(
        rows,
        slot ->
            rowsASecond[slot] * Integer.bitCount(held.shards().stripesOf(slot)) / Shards.STRIPES);
    var work =
        new SlotLoad.Work(
            catalog.timeline().requireTable("t").id(),
            rows,
            new long[Slots.COUNT],
            SlotLoad.Room.UNKNOWN);
    return CompletableFuture.completedFuture((R) new SlotLoad(held, List.of(work), Map.of()));
  }

  private Outcome apply(Command command) {
    return catalog.apply(0, List.of(command)).outcomes().getFirst();
  }

  private void pass(int seconds) {
    loop.run(1_000L * seconds);
  }
}
