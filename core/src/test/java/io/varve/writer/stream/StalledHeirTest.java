package io.varve.writer.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.InputField;
import io.varve.timeline.command.Command;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;

/** A writer dies with live rows, and its heir's backlog has a misspelled key. */
final class StalledHeirTest {
  private static final Column PRICE = new Column("price", ColumnType.LONG);
  private static final int PARTITIONS = 3;

  private final WriterRig rig = new WriterRig(PARTITIONS);
  private long sent;

  @RepeatedTest(30)
  void itStoresWhatWasShownAndNoMore(RepetitionInfo round) {
    var random = new SplittableRandom(round.getCurrentRepetition());
    rig.commitEvery = Duration.ofSeconds(5);
    rig.putTable(PRICE);
    rig.withStream();
    for (int partition = 0; partition < PARTITIONS; partition++) {
      send(partition, "price", random.nextInt(3));
      if (random.nextBoolean()) {
        rig.topic.add(partition, null);
      }
    }
    rig.loop.run(1_000);
    List<Long> shown = rig.visible();
    assertThat(shown).hasSize((int) sent);
    assertThat(rig.committed()).isEmpty();

    rig.restartWriter();
    for (int burst = 0; burst < 2; burst++) {
      send(random.nextInt(PARTITIONS), "prize", random.nextBoolean() ? 20 : FakeTopic.MAX_RECORDS);
    }
    rig.loop.run(15_000);
    assertThat(rig.committed()).isEqualTo(shown);
    assertThat(rig.table().tasks().getFirst().error()).contains("'prize'");
    assertThat(rig.table().lacksLiveRows()).as("partial").isFalse();

    rig.putTable(PRICE.readFrom(new InputField("$.prize", false)));
    rig.loop.run(15_000);
    assertThat(rig.committed()).isEqualTo(LongStream.range(0, sent).boxed().toList());
  }

  @Test
  void aDebtThatAResetHasGivenUpDoesNotHoldUpTheCorrection() {
    rig.commitEvery = Duration.ofSeconds(5);
    rig.putTable(PRICE);
    rig.withStream();
    send(0, "price", 5);
    rig.loop.run(1_000);
    rig.topic.cutBack(0, 2);
    rig.meta.done(
        new Command.ResetStream(rig.request(), WriterRig.TABLE, WriterRig.STREAM, Map.of(0, 0L)));
    send(1, "prize", 20);
    rig.loop.run(15_000);

    rig.putTable(PRICE.readFrom(new InputField("$.prize", false)));
    rig.loop.run(15_000);
    assertThat(rig.committed()).hasSize(22);
  }

  private void send(int partition, String key, int count) {
    for (int i = 0; i < count; i++) {
      rig.topic.add(partition, WriterRig.row(0, sent++).replace("}", ",\"" + key + "\":7}"));
    }
  }
}
