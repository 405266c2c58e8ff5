package io.varve.writer.stream;

import static io.varve.writer.stream.WriterRig.STREAM;
import static io.varve.writer.stream.WriterRig.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.known.KnownBug;
import io.varve.timeline.command.Command;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A writer dies with ten live rows, after five that are committed. Its heir finds something else.
 */
final class HeirTest {
  private final WriterRig rig = new WriterRig(1);

  HeirTest() {
    rig.topic.epoch = 3;
    rig.withStream().produce(0, 0, 5);
    rig.loop.run(1_000);
    rig.produce(0, 0, 10);
    rig.loop.run(300);
    assertThat(rig.committed()).hasSize(5);
    assertThat(rig.visible()).hasSize(15);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void rowsThatKafkaHasLostAreMissedUntilAReset(int regrown) {
    rig.topic.cutBack(0, 8);
    rig.topic.epoch++;
    rig.produce(0, 0, regrown);
    takeOver();

    assertThat(rig.table().lacksLiveRows()).as("partial").isTrue();
    assertThat(error()).contains("Kafka has lost records before offset 15", "read up to 5");

    rig.meta.done(new Command.ResetStream(rig.request(), TABLE, STREAM, Map.of(0, 5L)));
    rig.loop.run(3_000);
    assertWhole(8 + regrown);
  }

  @Test
  @KnownBug(id = "W65", failsWith = "partial, with shown rows replaced")
  void soAreRowsOfALogThatRegrewUnderTheSameEpoch() {
    rig.topic.cutBack(0, 8);
    rig.produce(0, 0, 20);

    takeOver();

    assertThat(rig.table().lacksLiveRows()).as("partial, with shown rows replaced").isTrue();
  }

  @Test
  void aNewLeadersRowsThatWereShownAreNoLoss() {
    rig.topic.epoch++;
    rig.produce(0, 0, 10);
    rig.loop.run(300);
    assertThat(rig.visible()).hasSize(25);
    assertThat(rig.committed()).hasSize(5);

    rig.topic.epoch++;
    rig.produce(0, 0, 10);
    takeOver();
    assertWhole(35);
  }

  @Test
  void aDeposedLeadersEndPaysNoDebt() {
    rig.topic.cutBack(0, 5);
    rig.topic.epoch--;
    takeOver();
    assertThat(rig.table().lacksLiveRows()).as("partial").isTrue();
    assertThat(error()).contains("is older than");

    rig.topic.epoch++;
    rig.produced().subList(5, 15).forEach(id -> rig.topic.add(0, WriterRig.row(0, id)));
    rig.loop.run(3_000);
    assertWhole(15);
  }

  @Test
  void itWaitsForTheSchemaOfARowThatWasShown() {
    rig.topic.unregistered = _ -> true;
    takeOver();
    assertThat(rig.progress().rejected()).isZero();
    assertThat(rig.table().lacksLiveRows()).as("partial").isTrue();
    assertThat(error()).contains("waits for its schema 1");

    rig.topic.unregistered = _ -> false;
    rig.loop.run(3_000);
    assertWhole(15);
  }

  @Test
  void butNotForOneThatItsPredecessorLackedToo() {
    rig.topic.unregistered = "junk"::equals;
    rig.topic.add(0, "junk");
    rig.produce(0, 0, 10);
    rig.loop.run(300);
    assertThat(rig.committed()).hasSize(5);

    takeOver();
    assertWhole(25);
    assertThat(rig.progress().rejected()).isOne();
  }

  @Test
  void aResetOfABusyTaskBindsItsHeirToNothing() {
    rig.topic.cutBack(0, 2);
    rig.topic.epoch++;
    rig.produce(0, 0, 20);
    rig.meta.done(new Command.ResetStream(rig.request(), TABLE, STREAM, Map.of(0, 2L), true));
    rig.loop.run(3_000);

    assertWhole(25);
  }

  private void takeOver() {
    rig.restartWriter();
    rig.loop.run(5_000);
  }

  private @Nullable String error() {
    return rig.table().tasks().getFirst().error();
  }

  private void assertWhole(int rows) {
    assertThat(error()).isNull();
    assertThat(rig.committed()).hasSize(rows).doesNotHaveDuplicates();
    assertThat(rig.table().lacksLiveRows()).as("partial").isFalse();
  }
}
