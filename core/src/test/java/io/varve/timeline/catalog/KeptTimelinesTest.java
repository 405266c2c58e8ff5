package io.varve.timeline.catalog;

import static io.varve.timeline.catalog.World.H;
import static io.varve.timeline.catalog.World.HOUR;
import static io.varve.timeline.catalog.World.TABLE;
import static io.varve.timeline.catalog.World.hours;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Interval;
import io.varve.timeline.Bucket;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.time.Duration;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A backup takes about the size of the catalog, whatever its snapshots and locks keep. */
class KeptTimelinesTest {
  private static final int BUCKETS = 1_000;
  private static final int KEPT = 100;
  private static final String SMALL = "rates";

  enum Case {
    SNAPSHOTS_OF_TABLES_IN_TURN(world -> {
      for (int i = 0; i < KEPT; i++) {
        snapshot(world, i, i % 2 == 0 ? null : List.of(SMALL), null);
      }
    }),
    SNAPSHOTS_OF_INTERVALS_AND_A_DROP(world -> {
      Random random = new Random(1);
      for (int i = 0; i < KEPT; i++) {
        int from = random.nextInt(BUCKETS);
        snapshot(
            world, i, null, i % 9 == 0 ? null : hours(from, from + 1 + random.nextInt(BUCKETS)));
        world.push(H + random.nextInt(BUCKETS) * HOUR, List.of((long) BUCKETS + i));
      }
      world.done(new Command.DropTable(world.request(), TABLE));
    }),
    LOCKS_AND_A_DROP(world -> {
      for (int i = 0; i < KEPT; i++) {
        world.done(
            new Command.LockReplace(
                world.request(), SMALL, hours(i, i + 1), null, Duration.ofHours(1)));
      }
      world.done(new Command.DropTable(world.request(), TABLE));
    });

    @SuppressWarnings("ImmutableEnumChecker") // The lambdas have no state.
    final Consumer<World> steps;

    Case(Consumer<World> steps) {
      this.steps = steps;
    }
  }

  @ParameterizedTest
  @EnumSource
  void whatIsSharedIsWrittenOnce(Case kept) {
    World world = filled(Rules.CURRENT);
    int alone = World.bytes(world.catalog.image()).length;
    kept.steps.accept(world);

    assertThat(World.bytes(world.catalog.image()).length).isLessThan(3 * alone);
    assertReadsBackShared(world.catalog.image());
  }

  @ParameterizedTest
  @EnumSource
  void theFormatBeforeIsSharedAgainAsItIsRead(Case kept) {
    World world = filled(Rules.V6);
    kept.steps.accept(world);

    assertReadsBackShared(world.catalog.image());
  }

  @Test
  void aLockKeepsItsPositionsOrIsRefusedByTheLimitsName() {
    World world = new World();
    List<Command.Batch> batches =
        IntStream.range(0, 5_000)
            .mapToObj(i -> new Command.Batch("web-" + i, 0, 0, List.of()))
            .toList();
    world.submit(new Command.Push(world.request(), TABLE, world.table().id(), batches));

    for (int hour = 0; ; hour++) {
      Outcome outcome = world.submit(world.lockOf(hours(hour, hour + 1), null));
      if (outcome instanceof Outcome.Refused refused) {
        assertThat(refused.message()).contains("producers and partitions in running replaces");
        return;
      }
      assertThat(world.catalog.image().positionsAt(outcome.expect(Outcome.Done.class).commit()))
          .isNotNull();
    }
  }

  private static void assertReadsBackShared(CatalogImage written) {
    CatalogImage read = World.image(World.bytes(written));
    assertThat(keptIn(read)).isEqualTo(keptIn(written));

    Set<Bucket> distinct = Collections.newSetFromMap(new IdentityHashMap<>());
    keptIn(read)
        .forEach(timeline -> timeline.tables().forEach(table -> distinct.addAll(table.buckets())));
    assertThat(distinct.size()).isLessThan(2 * BUCKETS);
  }

  private static List<Timeline> keptIn(CatalogImage image) {
    return Stream.concat(image.thaw().pinned.stream(), image.thaw().named.stream()).toList();
  }

  private static World filled(Rules rules) {
    World world = new World(rules);
    world.done(new Command.PutTable(world.request(), SMALL, World.schema(null)));
    for (long hour = 0; hour < BUCKETS; hour++) {
      world.push(H + hour * HOUR, List.of(hour));
    }
    return world;
  }

  private static void snapshot(
      World world, int number, @Nullable List<String> tables, @Nullable Interval interval) {
    world.done(new Command.PutSnapshot(world.request(), "s" + number, tables, interval, null));
  }
}
