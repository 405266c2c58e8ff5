package io.varve.writer.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.InputField;
import io.varve.schema.Transform;
import io.varve.timeline.command.Command;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A stream whose records all have a key that is one letter from a column's. */
final class MisspelledKeyTest {
  private static final Column PRICE = new Column("price", ColumnType.LONG);

  private static final String BOTH = "price\":7,\"prize";

  private final WriterRig rig = new WriterRig(1);
  private long sent;

  @BeforeEach
  void stall() {
    rig.putTable(PRICE);
    rig.withStream();
    send("prize", 20);
    send("prize", 5);

    assertThat(error()).contains("records have 'prize' in place of 'price'");
    assertThat(rig.visible()).isEmpty();
  }

  private void send(String key, int count) {
    for (int i = 0; i < count; i++) {
      rig.topic.add(0, WriterRig.row(0, sent++).replace("}", ",\"" + key + "\":7}"));
    }
    rig.loop.run(3_000);
  }

  private String error() {
    return rig.table().tasks().getFirst().error();
  }

  private void assertAllAreCommittedOnce() {
    rig.loop.run(10_000);
    assertThat(error()).isNull();
    assertThat(rig.committed())
        .containsExactlyInAnyOrderElementsOf(LongStream.range(0, sent).boxed().toList());
  }

  @Test
  void itGoesOnOnceThePathIsCorrected() {
    rig.putTable(PRICE.readFrom(new InputField("$.prize", false)));
    assertAllAreCommittedOnce();
  }

  @Test
  void itGoesOnOnceTheOtherFieldHasAColumn() {
    rig.putTable(PRICE, new Column("prize", ColumnType.LONG));
    assertAllAreCommittedOnce();
  }

  @Test
  void itGoesOnByItselfOnceARecordHasBothKeys() {
    send(BOTH, 1);
    send("prize", 20);
    assertAllAreCommittedOnce();
  }

  @Test
  void theNextWriterWaitsToo() {
    rig.restartWriter();
    send("prize", 5);

    assertThat(error()).contains("'prize'");
    assertThat(rig.visible()).isEmpty();
    send(BOTH, 1);
    assertAllAreCommittedOnce();
  }

  @Test
  void theNextWriterKnowsThatARecordHadBothKeys() {
    send(BOTH, 1);
    rig.restartWriter();
    send("prize", 20);

    assertAllAreCommittedOnce();
  }

  @ParameterizedTest
  @CsvSource({"id < 0, false", "price > 0, true"})
  void droppedRecordsCountOnlyIfTheSlipMayBeWhy(String where, boolean stalls) {
    var filtered = rig.table().schema().transformedBy(Transform.of(List.of(), List.of(), where));
    rig.meta.done(new Command.PutTable(rig.request(), WriterRig.TABLE, filtered));
    rig.loop.run(3_000);

    assertThat(error() != null).isEqualTo(stalls);
  }

  @ParameterizedTest
  @ValueSource(strings = {"price", "heartbeat"})
  void noOtherRecordHidesTheSlip(String key) {
    send(key, 1);

    assertThat(error()).contains("'prize'");
    assertThat(rig.visible()).isEmpty();
  }

  /** A reset to the offset in an error would skip the records that it has only looked at. */
  @Test
  void troubleFurtherOnIsToldOnlyOnceItGetsThere() {
    rig.topic.cutBack(0, 22);
    sent = 22;
    rig.loop.run(3_000);
    assertThat(error()).doesNotContain("Reset");

    rig.putTable(PRICE.readFrom(new InputField("$.prize", false)));
    assertAllAreCommittedOnce();
  }
}
