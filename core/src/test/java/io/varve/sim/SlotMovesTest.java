package io.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.cluster.api.LiveApi;
import io.varve.cluster.api.StoreApi;
import io.varve.router.scatter.Answer;
import io.varve.schema.Shards;
import io.varve.schema.Slots;
import io.varve.store.Store;
import io.varve.timeline.Assignment;
import io.varve.timeline.Entry;
import io.varve.timeline.Width;
import io.varve.timeline.command.Command;
import java.util.List;
import org.junit.jupiter.api.Test;

/** When and how the other stores take over a lost one's slots. */
final class SlotMovesTest {
  private static final int ALL_COPIES = 128;
  private static final int PAST_ANY_GRACE_MILLIS = 65_000;

  private final Script script = new Script(1, 4);

  @Test
  void aStoreThatIsSoonBackMovesNothing() {
    List<Long> before = slotsOf("store-1", "store-2", "store-3");

    script.host("store-4").kill();
    script.watch(15_000, 110);
    assertThat(slotsOf("store-1", "store-2", "store-3")).isEqualTo(before);
    script.cluster.start("store-4");
    script.world.run(PAST_ANY_GRACE_MILLIS);

    assertThat(slotsOf("store-1", "store-2", "store-3")).isEqualTo(before);
  }

  @Test
  void aStoreThatStaysAwayHasItsSlotsTakenOver() {
    script.commitLiveRows();

    script.host("store-4").kill();
    script.world.run(PAST_ANY_GRACE_MILLIS);

    assertThat(copiesOf("store-1", "store-2", "store-3")).isEqualTo(ALL_COPIES);
    script.watch(100, 110);
  }

  @Test
  void aTakeoverWaitsForAReplaceToEnd() {
    List<Long> before = slotsOf("store-1", "store-2", "store-3");
    script.commitLiveRows();
    Backfill backfill = script.stageBackfill();
    script.host("store-4").kill();
    keepTheLockFor(PAST_ANY_GRACE_MILLIS);
    assertThat(slotsOf("store-1", "store-2", "store-3")).isEqualTo(before);

    script.commit(backfill);
    script.world.run(3_000);

    assertThat(copiesOf("store-1", "store-2", "store-3")).isEqualTo(ALL_COPIES);
  }

  @Test
  void aTakeoverDoesNotWaitForEverForAReplace() {
    script.commitLiveRows();
    script.stageBackfill();
    script.host("store-4").kill();
    keepTheLockFor(2 * PAST_ANY_GRACE_MILLIS);

    assertThat(script.cluster.meta.timeline().locks()).hasSize(1);
    assertThat(copiesOf("store-1", "store-2", "store-3")).isEqualTo(ALL_COPIES);
  }

  @Test
  void aSecondLossEndsTheWait() {
    script.host("store-3").kill();
    script.host("store-4").kill();
    script.world.run(8_000);

    assertThat(copiesOf("store-1", "store-2")).isEqualTo(ALL_COPIES);
  }

  @Test
  void aStoreServesItsOldSlotsUntilItHasTheLiveRowsOfTheNew() {
    List<Long> before = slotsOf("store-1");
    script.host("store-3").kill();
    script.host("store-4").kill();
    Network.Gate polls = script.hold(LiveApi.POLL.name(), _ -> true);

    script.until(() ->
        script.cluster.meta.timeline().nodes().stream()
            .noneMatch(node -> node.name().matches("store-[34]")));
    script.world.run(2_000);
    assertThat(slotsOf("store-1")).isEqualTo(before);
    polls.open();
    script.world.run(2_000);

    assertThat(copiesOf("store-1", "store-2")).isEqualTo(ALL_COPIES);
    script.watch(100, 110);
  }

  @Test
  void storesThatAreSlowToLoadTheirNewSharesMarkNoAnswer() {
    script.hold(Command.Merge.class.getSimpleName(), _ -> true);
    script.commitLiveRows();
    script.world.run(7_000); // The writer frees its chunks, so they must come from storage.
    List<Long> before = slotsOf("store-1", "store-2");
    script.cluster.all(StoreMember.class).forEach(store -> store.host.slownessMillis = 2_000);
    script.cluster.start("store-5");

    for (int step = 0; step < 100; step++) {
      script.cluster.broker.produce(0, Script.HOUR + 1 + step / 3, 1);
      script.world.run(100);
      Answer answer = script.ask(1, Question.EVERYTHING);
      assertThat(answer.partial() || answer.stale()).as("marked at step %d", step).isFalse();
    }
    assertThat(slotsOf("store-1", "store-2")).isNotEqualTo(before);
  }

  @Test
  void anOldCopyServesForAsLongAsTheNewOneLacksLiveRows() {
    Network.Gate polls =
        script.hold(LiveApi.POLL.name(), message -> message.to().matches("store-[56]"));
    script.cluster.start("store-5");
    script.cluster.start("store-6");
    script.world.run(500);
    StoreApi.stores(script.cluster.meta.timeline()).stream()
        .filter(store -> store.name().matches("store-[1-4]"))
        .forEach(store -> script.cluster.apply(new Command.DrainSession(store.session())));

    script.watch(20_000, 110);
    polls.open();
    script.watch(5_000, 110);

    assertThat(copiesOf("store-5", "store-6")).isEqualTo(ALL_COPIES);
    assertThat(copiesOf("store-1", "store-2", "store-3", "store-4")).isZero();
  }

  @Test
  void aTableChangesItsWidthOnlyOnceStoresHaveTheirNewShares() {
    for (int groups : new int[] {1, Slots.COUNT}) {
      Width from = script.cluster.table().width();
      Network.Gate polls = script.hold(LiveApi.POLL.name(), _ -> true);
      script.cluster.apply(
          new Command.SetWidth(Table.NAME, from, new Width(from.groups(), groups, 1, 9)));

      script.watch(8_000, 110);
      assertThat(script.cluster.table().width().groups()).isEqualTo(from.groups());
      polls.open();
      script.watch(4_000, 110);

      assertThat(script.cluster.table().width().groups()).isEqualTo(groups);
      assertThat(script.ask(1, Question.EVERYTHING).nodes().size() > 1).isEqualTo(groups > 1);
    }
  }

  @Test
  void aTableWidensWithoutItsBusyStoresTakingInAnyRowAgain() {
    changeWidthTo(1);
    List<String> busy =
        script.cluster.meta.timeline().placement().stream()
            .filter(store -> !script.cluster.table().width().shareOf(store.followed()).isEmpty())
            .map(Assignment::store)
            .toList();
    Network.Gate polls = script.hold(LiveApi.POLL.name(), message -> busy.contains(message.to()));

    changeWidthTo(Slots.COUNT);

    polls.open();
    script.commitLiveRows();
    script.watch(6_000, 110);
  }

  @Test
  void mergesDoNotWaitLongForAStoreThatHangs() {
    script.host("store-4").pause();
    script.commitLiveRows();

    script.world.run(1_200);

    assertThat(script.bucket().committed()).noneMatch(Entry::fresh);
  }

  private void changeWidthTo(int groups) {
    Width from = script.cluster.table().width();
    script.cluster.apply(
        new Command.SetWidth(Table.NAME, from, new Width(from.groups(), groups, 1, 9)));
    script.watch(4_000, 110);
    assertThat(script.cluster.table().width().groups()).isEqualTo(groups);
  }

  @Test
  void aPlacementThatWasLostWithQuorumIsMadeAsSoonAsThatReturns() {
    for (long seed = 0; seed < 10; seed++) {
      World world = new World(seed);
      MetadataService meta = new Cluster(world, Shape.withStores(3)).meta;
      meta.loseQuorum();
      world.run(2_000);
      assertThat(meta.timeline().placement()).isEmpty();

      meta.regainQuorum();
      world.run(200);

      assertThat(meta.timeline().placement()).as("seed %d", seed).hasSize(3);
    }
  }

  @Test
  void aStoreThatIsPlacedJustBeforeQuorumIsLostServesLiveRowsBeforeRoutersGiveUp() {
    for (long seed = 0; seed < 10; seed++) {
      World world = new World(seed);
      Cluster cluster = new Cluster(world, Shape.withStores(0));
      cluster.network.hold(
          message -> message.method().equals(Command.CommitAppend.class.getSimpleName()));
      cluster.broker.produce(0, Script.HOUR, 10);
      world.run(500);
      Store store = ((StoreMember) cluster.start("store-1")).store;
      assertThat(world.runUntil(() -> !cluster.meta.timeline().placement().isEmpty(), 5_000))
          .isTrue();
      cluster.meta.loseQuorum();

      world.run(500);

      var holding = store.status().holding();
      assertThat(holding.current().isEmpty()).as("seed %d holds nothing", seed).isFalse();
    }
  }

  private void keepTheLockFor(int millis) {
    long lock = script.cluster.meta.timeline().locks().getFirst().id();
    for (int passed = 0; passed < millis; passed += 1_000) {
      script.cluster.clientMetadata.settle(new Command.RenewReplace(lock), _ -> {});
      script.world.run(1_000);
    }
  }

  private List<Long> slotsOf(String... stores) {
    return List.of(stores).stream()
        .map(name ->
            ((StoreMember) script.cluster.member(name))
                .store
                .status()
                .holding()
                .current()
                .shards()
                .slotsInAll(Shards.ALL_STRIPES))
        .toList();
  }

  private int copiesOf(String... stores) {
    return slotsOf(stores).stream().mapToInt(Long::bitCount).sum();
  }
}
