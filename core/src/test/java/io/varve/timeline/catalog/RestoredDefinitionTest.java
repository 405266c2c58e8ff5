package io.varve.timeline.catalog;

import static io.varve.timeline.catalog.World.H;
import static io.varve.timeline.catalog.World.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.known.KnownBug;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Slots;
import io.varve.segment.SegmentSummary;
import io.varve.timeline.Entry;
import io.varve.timeline.Node;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.command.Outcome.Reason;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A restore may take a column away, and a later one then gets its place. */
final class RestoredDefinitionTest {
  private final World world = new World();

  @Test
  void aBatchThatWasReadBeforeARestoreIsRefused() {
    long readAt = world.follower.commit();
    world.catalog = new Catalog(world.catalog.reincarnate(readAt, List.of(), 0));
    world.follower = world.catalog.timeline();
    world.worker = world.join("worker", Node.WORKER);

    assertThat(world.refuses(push(readAt), Reason.EXPIRED)).contains("restored");
    world.submit(push(world.follower.commit()));
    assertThat(world.rows()).hasSize(1);
  }

  @Test
  void aSegmentWithMoreColumnsThanItsTableIsRefused() {
    long narrow = world.done(new Command.PutTable(world.request(), "narrow", World.schema(null)));
    var batch = new Command.Batch(null, 0, 0, List.of(world.upload(H, List.of(1L))));

    world.refuses(
        new Command.Push(world.request(), "narrow", narrow, List.of(batch)), Reason.EXPIRED);
  }

  /** A merge's output has every column of the definition that its worker read. */
  @Test
  @KnownBug(id = "N14", failsWith = "a merge that wrote the column cost")
  void soIsAMergeThatWasPausedUntilAnotherColumnTookThePlace() {
    world.push(H, List.of(1L));
    world.push(H, List.of(2L));
    CatalogImage backup = world.catalog.image();
    List<Entry.Key> inputs = world.bucket(H).committed().stream().map(Entry::key).toList();
    addColumn("cost", ColumnType.LONG);
    var withCost =
        new SegmentSummary(
            2, H, H, -1, Slots.ALL, 0, new long[] {2, 2, 0}, new long[] {2 * H, 3, 0});

    world.catalog = new Catalog(backup.restored(world.follower.commit(), List.of()));
    world.follower = world.catalog.timeline();
    world.worker = world.join("worker", Node.WORKER);
    addColumn("refund", ColumnType.STRING);
    var output = new StoredSegment(world.upload(H, List.of(1L, 2L)).file(), withCost);
    var swap = new Command.Swap(H, inputs, List.of(output));

    assertThat(world.single(new Command.Merge(world.request(), TABLE, List.of(swap))))
        .as("a merge that wrote the column cost")
        .isInstanceOf(Outcome.Refused.class);
  }

  private void addColumn(String name, ColumnType type) {
    var schema = World.schema(null, World.SCHEMA.columns().getLast(), new Column(name, type));
    world.done(new Command.PutTable(world.request(), TABLE, schema));
  }

  private Command push(long readAt) {
    var batch = new Command.Batch(null, 0, 0, List.of(world.upload(H, List.of(1L))), 0, readAt);
    return new Command.Push(world.request(), TABLE, world.table().id(), List.of(batch));
  }
}
