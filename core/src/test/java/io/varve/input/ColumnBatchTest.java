package io.varve.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.Digests;
import io.varve.base.ErrorCode;
import io.varve.base.Interval;
import io.varve.base.VarveException;
import io.varve.schema.Alteration;
import io.varve.schema.Column;
import io.varve.schema.ColumnChange.Drop;
import io.varve.schema.ColumnChange.Rename;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import io.varve.segment.SegmentWriter;
import io.varve.segment.column.RowBatch;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ColumnBatchTest {
  private static final String CSV = "ts,user_id,price,name,ok\n5,7,1.5,é,true\n300,,,b,false\n";

  private static byte[] body() {
    return ColumnBatch.write(
        Inputs.SCHEMA, Inputs.read(CSV.getBytes(UTF_8), InputFormat.CSV).rows());
  }

  /** Clients of other releases send these bytes, so another layout needs another version. */
  @Test
  void theLayoutIsFixed() {
    assertThat(HexFormat.of().formatHex(Digests.sha256().digest(body()), 0, 8))
        .isEqualTo("1b7956489dc1032b");
    assertThat(Inputs.cells(Inputs.read(body(), InputFormat.COLUMNS).rows()))
        .isEqualTo(Inputs.csv(CSV));
  }

  @Test
  void aBatchReachesTheColumnsThatItWasFittedTo() {
    TableSchema first = table(new Column("a", ColumnType.LONG), new Column("b", ColumnType.LONG));
    TableSchema reused = Alteration.apply(first, List.of(new Drop("a"), new Rename("b", "a")), 5);
    TableSchema renamed = Alteration.apply(reused, List.of(new Rename("a", "c")), 6);
    byte[] body = batchOf(table(new Column("a", ColumnType.LONG).ofGeneration(1)));

    for (TableSchema now : List.of(reused, renamed)) {
      RowBatch rows = ColumnBatch.read(body, now, TimeWindow.ANY, _ -> {});
      assertThat(rows.isNull(1, 0)).isTrue();
      assertThat(rows.get(2, 0)).isEqualTo(7);
    }
    byte[] ofTheDropped = batchOf(table(new Column("a", ColumnType.LONG)));
    assertThatThrownBy(() -> ColumnBatch.read(ofTheDropped, reused, TimeWindow.ANY, _ -> {}))
        .hasMessageContaining("differs from the table's");
  }

  private static TableSchema table(Column... columns) {
    return new TableSchema(
        new TimeSpec("ts", TimeSpec.Format.MILLIS),
        Stream.concat(Stream.of(Column.TIME), Stream.of(columns)).toList(),
        Granularity.HOUR,
        List.of(),
        List.of(),
        null);
  }

  private static byte[] batchOf(TableSchema table) {
    byte[] csv = "ts,a\n5,7\n".getBytes(UTF_8);
    return ColumnBatch.write(
        table, BatchReader.read(csv, InputFormat.CSV, table, TimeWindow.ANY, _ -> {}).rows());
  }

  @Test
  void aTimeOutsideTheWindowIsNamedByItsRow() {
    assertThatThrownBy(() ->
            BatchReader.read(
                body(),
                InputFormat.COLUMNS,
                Inputs.SCHEMA,
                TimeWindow.replacing(new Interval(0, 100)),
                _ -> {}))
        .hasMessageContaining("row number 2: column 'ts'");
  }

  @Test
  void damageGivesARefusalOrRowsThatCanBeStored() {
    Random random = new Random(1);
    int refused = 0;
    for (int attempt = 0; attempt < 20_000; attempt++) {
      byte[] body = body();
      body[random.nextInt(body.length)] =
          (byte) (random.nextBoolean() ? random.nextInt(4) : random.nextInt());
      try {
        RowBatch rows = Inputs.read(body, InputFormat.COLUMNS).rows();
        assertThat(Inputs.cells(rows)).hasSize(2);
        rows.byBucket(Granularity.HOUR)
            .values()
            .forEach(run -> SegmentWriter.write(Inputs.SCHEMA, run));
      } catch (VarveException refusal) {
        assertThat(refusal.code()).isIn(ErrorCode.BAD_INPUT, ErrorCode.TOO_LARGE);
        refused++;
      }
    }
    assertThat(refused).isBetween(10_000, 19_999);
  }
}
