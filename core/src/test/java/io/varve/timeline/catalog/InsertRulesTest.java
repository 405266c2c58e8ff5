package io.varve.timeline.catalog;

import static io.varve.timeline.catalog.World.H;
import static io.varve.timeline.catalog.World.TABLE;
import static io.varve.timeline.catalog.World.ids;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.schema.Granularity;
import io.varve.schema.TableSchema;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.command.Outcome.Reason;
import java.util.List;
import org.junit.jupiter.api.Test;

class InsertRulesTest {
  private static final long CONTENTS = 77;
  private static final String PRODUCER = Command.Once.producerOf(CONTENTS);
  private static final Command RECALL = new Command.Once(1, CONTENTS, List.of());

  private final World world = new World();

  private Outcome send(String producer) {
    return world.single(world.pushOf(producer, 0, H, ids(0, 2)));
  }

  private long drop() {
    return world.done(new Command.DropTable(world.request(), TABLE));
  }

  private void create() {
    world.done(new Command.PutTable(world.request(), TABLE, World.SCHEMA));
  }

  private void rename() {
    world.done(new Command.RenameTable(world.request(), TABLE, "other", false));
  }

  private void assertRefused(Outcome outcome, Reason reason) {
    assertThat(outcome)
        .isInstanceOfSatisfying(
            Outcome.Refused.class, refused -> assertThat(refused.reason()).isEqualTo(reason));
  }

  @Test
  void anInsertIsKnownAfterItsTableWasDropped() {
    send(PRODUCER).expect(Outcome.Pushed.class);

    drop();
    create();
    world.restart();

    world.done(RECALL);
    assertRefused(send(PRODUCER), Reason.CONFLICT);
    assertThat(world.table().buckets()).isEmpty();
  }

  @Test
  void aRepeatThatWasAlreadyOnItsWayDoesNotLandInTheNextTableOfThatName() {
    send(PRODUCER).expect(Outcome.Pushed.class);
    rename();
    create();

    assertRefused(send(PRODUCER), Reason.CONFLICT);
    var shared =
        new Command.PushShared(
            world.request(),
            TABLE,
            world.table().id(),
            List.of(new Command.Batch(PRODUCER, 0, 1, List.of())),
            List.of(world.upload(H, ids(0, 2))));
    assertThat(world.submit(shared)).isEqualTo(new Outcome.OutOfTurn(List.of(0)));
  }

  @Test
  void anUnsealedInsertWaitsInARenamedTableAndFallsWithADroppedOne() {
    drop();
    TableSchema plain = World.SCHEMA;
    var keyed =
        new TableSchema(
            plain.time(), plain.columns(), Granularity.HOUR, List.of("id"), List.of(), null);
    world.done(new Command.PutTable(world.request(), TABLE, keyed.uniqueBy(List.of("id"))));
    send(PRODUCER).expect(Outcome.Pushed.class);
    rename();
    create();
    assertRefused(send(PRODUCER), Reason.NOT_READY);

    long drop = world.done(new Command.DropTable(world.request(), "other"));
    world.refuses(RECALL, Reason.NOT_FOUND);
    send(PRODUCER).expect(Outcome.Pushed.class);
    world.done(new Command.Undo(world.request(), "other", drop, "test", true));

    assertThat(world.follower.requireTable("other").inbox().appends()).isEmpty();
  }

  @Test
  void anyOtherProducerBeginsAgainInANewTable() {
    send("insert-1").expect(Outcome.Pushed.class);

    drop();
    create();

    assertThat(send("insert-1").expect(Outcome.Pushed.class).duplicate()).isFalse();
  }
}
