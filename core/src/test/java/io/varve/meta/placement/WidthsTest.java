package io.varve.meta.placement;

import static org.assertj.core.api.Assertions.assertThat;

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
import io.varve.timeline.TableView;
import io.varve.timeline.catalog.Catalog;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader gives a new table its width, against made-up stores in virtual time. */
final class WidthsTest implements Rpc {
  private static final SlotLoad.Room ROOM = new SlotLoad.Room(8, 1 << 30);

  private final VirtualLoop loop = new VirtualLoop();
  private final Catalog catalog = new Catalog();
  private final long[] rowsASecond = new long[Slots.COUNT];
  private SlotLoad.Room room = ROOM;
  private double scanCores;
  private boolean storesPrepare = true;

  private void start(int stores) {
    for (int n = 1; n <= stores; n++) {
      apply(new Command.OpenSession(n, "store-" + n, Node.STORE, "", "store-" + n));
    }
    new Balancer(
            loop,
            this,
            catalog::timeline,
            command -> CompletableFuture.completedFuture(apply(command)),
            Assignment.COPIES,
            6,
            new SplittableRandom(1))
        .start();
    loop.run(2_000);
    apply(new Command.PutTable(100, "t", SampleRows.schema(List.of("key"))));
    loop.run(3_000);
  }

  @Test
  void onAFewStoresATableKeepsThemAll() {
    start(5);
    loop.run(600_000);
    assertThat(groups()).isEqualTo(Slots.COUNT);
  }

  @Test
  void aTableWidensQuicklyAndNarrowsSlowly() {
    start(16);
    assertThat(groups()).isEqualTo(4);

    Arrays.fill(rowsASecond, 12_000);
    loop.run(8_000);
    assertThat(groups()).isEqualTo(8);
    loop.run(600_000);
    assertThat(groups()).isEqualTo(8);
    assertThat(catalog.timeline().placement())
        .as("each store has one whole group")
        .allMatch(
            store -> Long.bitCount(shareOf(store.followed()).slotsInAll(Shards.ALL_STRIPES)) == 8);

    Arrays.fill(rowsASecond, 0);
    loop.run(100_000);
    assertThat(groups()).isEqualTo(8);
    loop.run(60_000);
    assertThat(groups()).isEqualTo(4);
  }

  @Test
  void aTableGetsNoMoreGroupsThanItTakesToShareItEvenly() {
    start(6);
    Arrays.fill(rowsASecond, 200_000);
    loop.run(60_000);

    assertThat(groups()).isLessThanOrEqualTo(8);
  }

  @Test
  void oldHoursAreDividedByAWidthThatLastsAndNotJoinedAgain() {
    start(16);
    Arrays.fill(rowsASecond, 12_000);
    loop.run(60_000);
    assertThat(catalog.timeline().requireTable("t").width().stored()).isEqualTo(4);

    loop.run(90_000);
    Arrays.fill(rowsASecond, 0);
    loop.run(600_000);

    assertThat(catalog.timeline().requireTable("t").width().stored()).isEqualTo(8);
  }

  @Test
  void manyQuietTablesGetOneGroupEachOnTheEmptiestStores() {
    start(16);
    for (int n = 1; n <= 3; n++) {
      apply(new Command.PutTable(100 + n, "t" + n, SampleRows.schema(List.of("key"))));
    }
    loop.run(5_000);

    List<TableView> tables = catalog.timeline().tables();
    assertThat(tables).allMatch(table -> table.width().groups() == 1);
    for (Assignment store : catalog.timeline().placement()) {
      assertThat(tables)
          .filteredOn(table -> !table.width().shareOf(store.followed()).isEmpty())
          .hasSizeLessThanOrEqualTo(1);
    }
  }

  @Test
  void scansWidenATableOnlyIfTheyKeepItsStoresBusy() {
    start(32);
    scanCores = 8;
    loop.run(60_000);
    scanCores = 32;
    loop.run(1_000);
    scanCores = 0;
    loop.run(10_000);
    assertThat(groups()).isEqualTo(4);

    scanCores = 32;
    loop.run(7_000);

    assertThat(groups()).isGreaterThan(4);
  }

  @Test
  void storesWithSmallHeapsGetFewerRowsEach() {
    start(16);
    Arrays.fill(rowsASecond, 6_000);
    loop.run(30_000);
    assertThat(groups()).isEqualTo(4);

    room = new SlotLoad.Room(8, 64 << 20);
    loop.run(5_000);

    assertThat(groups()).isGreaterThan(4);
  }

  @Test
  void aNewTableGetsItsWidthBeforeItsRows() {
    start(16);
    storesPrepare = false;

    apply(new Command.PutTable(101, "new", SampleRows.schema(List.of("key"))));
    loop.run(150);

    assertThat(catalog.timeline().requireTable("new").width().groups()).isOne();
  }

  @Test
  void eveningOutGroupsPilesTheOtherSlotsOnNoStore() {
    start(20);
    Arrays.fill(rowsASecond, 40_000);
    rowsASecond[7] = 200_000;
    loop.run(100_000);

    assertThat(groups()).isLessThan(Slots.COUNT);
    assertThat(catalog.timeline().placement())
        .allMatch(store -> store.wanted().size() <= 12 * Shards.STRIPES);
  }

  @Test
  void theWidthStaysUntilStoresArePrepared() {
    start(16);
    storesPrepare = false;
    Arrays.fill(rowsASecond, 12_000);
    loop.run(600_000);
    assertThat(groups()).isEqualTo(4);

    storesPrepare = true;
    loop.run(2_000);
    assertThat(groups()).isEqualTo(8);
  }

  @Test
  void oneHotKeyStillComesToBeSharedByManyStores() {
    start(16);
    rowsASecond[7] = 400_000;
    loop.run(120_000);

    assertThat(catalog.timeline().placement())
        .filteredOn(store -> shareOf(store.followed()).stripesOf(7) != 0)
        .hasSizeGreaterThanOrEqualTo(8);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void aHeavyUnevenLoadTakesOneWidthAndMovesNoRowsAfterwards(int seed) {
    start(12);
    SplittableRandom random = new SplittableRandom(seed);
    double[] usual = new double[Slots.COUNT];
    for (int key = 1; key <= 10_000; key++) {
      usual[random.nextInt(Slots.COUNT)] += 3_000_000 / 9.79 / key;
    }
    List<List<Shards>> layouts = new ArrayList<>();
    for (int second = 0; second < 600; second++) {
      Arrays.setAll(rowsASecond, slot -> (long) (usual[slot] * random.nextDouble(0.7, 1.3)));
      loop.run(1_000);
      List<Shards> shares =
          catalog.timeline().placement().stream().map(store -> shareOf(store.followed())).toList();
      if (groups() > 4 && (layouts.isEmpty() || !layouts.getLast().equals(shares))) {
        layouts.add(shares);
      }
    }

    assertThat(layouts).hasSize(1);
    assertThat(
            layouts.getFirst().stream().mapToDouble(share -> rowsOf(share, usual)).max().orElse(0))
        .as("the busiest store's rows, where the mean is 500,000")
        .isLessThan(700_000);
  }

  private static double rowsOf(Shards share, double[] bySlot) {
    return IntStream.range(0, Slots.COUNT)
        .mapToDouble(
            slot -> bySlot[slot] * Integer.bitCount(share.stripesOf(slot)) / Shards.STRIPES)
        .sum();
  }

  private int groups() {
    return catalog.timeline().requireTable("t").width().groups();
  }

  private Shards shareOf(ShardRanges placed) {
    return catalog.timeline().requireTable("t").width().shareOf(placed).shards();
  }

  @Override
  @SuppressWarnings("unchecked") // The balancer calls only one method.
  public <Q, R> CompletableFuture<R> call(
      String store, Method<Q, R> method, Q request, Duration timeout) {
    Assignment own = catalog.timeline().assignment(store);
    ShardRanges held = own == null ? ShardRanges.NONE : own.followed();
    TableView table = catalog.timeline().table("t");
    if (table == null) {
      return CompletableFuture.completedFuture((R) new SlotLoad(held, List.of(), Map.of()));
    }
    Shards share = shareOf(held);
    long[] rows = new long[Slots.COUNT];
    Arrays.setAll(
        rows, slot -> rowsASecond[slot] * Integer.bitCount(share.stripesOf(slot)) / Shards.STRIPES);
    long[] scans = new long[Slots.COUNT];
    Arrays.setAll(
        scans,
        slot ->
            (long) (scanCores * 1e9 * Integer.bitCount(share.stripesOf(slot)) / Shards.ALL.size()));
    var work = new SlotLoad.Work(table.id(), rows, scans, room);
    Map<Long, Integer> prepared =
        catalog.timeline().tables().stream()
            .filter(_ -> storesPrepare)
            .collect(Collectors.toMap(TableView::id, each -> each.width().next()));
    return CompletableFuture.completedFuture((R) new SlotLoad(held, List.of(work), prepared));
  }

  private Outcome apply(Command command) {
    return catalog.apply(0, List.of(command)).outcomes().getFirst();
  }
}
