package io.varve.router.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.Mappers;
import io.varve.query.exec.QueryMemory;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.RowBatchBuilder;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class ResultWriterTest {
  private static final List<Column> COLUMNS =
      List.of(Column.TIME, new Column("s", ColumnType.STRING), new Column("x", ColumnType.DOUBLE));

  private static RowBatchBuilder builder() {
    return new RowBatchBuilder(COLUMNS.stream().map(Column::type).toList());
  }

  private static String write(String format, boolean header) {
    RowBatchBuilder rows = builder();
    rows.putLong(0, 1);
    rows.putString(1, "a,\"\\");
    rows.putDouble(2, 1.5);
    rows.endRow();
    rows.putString(1, "");
    rows.putDouble(2, Double.NaN);
    rows.endRow();
    return write(
        rows.build(),
        new ResultWriter.Layout(ResultFormat.named(format), header, header, header),
        ZoneOffset.UTC);
  }

  private static String write(RowBatch rows, ResultWriter.Layout layout, ZoneId zone) {
    return ResultWriter.write(COLUMNS, rows, layout, zone, QueryMemory.UNCOUNTED).toString(UTF_8);
  }

  @Test
  void columnsOfOneNameGetDistinctKeys() {
    List<Column> columns =
        Stream.of("a", "a", "a0", "a").map(name -> new Column(name, ColumnType.LONG)).toList();
    RowBatchBuilder builder = new RowBatchBuilder(columns.stream().map(Column::type).toList());
    IntStream.range(0, 4).forEach(column -> builder.putLong(column, column));
    builder.endRow();
    RowBatch rows = builder.build();

    assertThat(Stream.of(ResultFormat.OBJECT, ResultFormat.CSV))
        .map(format -> new ResultWriter.Layout(format, format == ResultFormat.CSV, false, false))
        .map(layout ->
            ResultWriter.write(columns, rows, layout, ZoneOffset.UTC, QueryMemory.UNCOUNTED)
                .toString(UTF_8))
        .containsExactly("[{\"a\":0,\"a1\":1,\"a0\":2,\"a2\":3}]\n", "a,a,a0,a\n0,1,2,3\n\n");
  }

  @Test
  void writesEachFormat() {
    String first = "\"1970-01-01T00:00:00.001Z\",\"a,\\\"\\u005c\",1.5";
    assertThat(write("array", false)).isEqualTo("[[" + first + "],[null,\"\",\"NaN\"]]\n");
    assertThat(write("arrayLines", false)).isEqualTo("[" + first + "]\n[null,\"\",\"NaN\"]\n\n");
    assertThat(write("object", false))
        .startsWith("[{\"__time\":\"1970")
        .endsWith("1.5},{\"__time\":null,\"s\":\"\",\"x\":\"NaN\"}]\n");
    assertThat(write("objectLines", true))
        .startsWith("{\"__time\":{\"type\":\"LONG\",\"sqlType\":\"TIMESTAMP\"},\"s\":{")
        .endsWith("1.5}\n{\"__time\":null,\"s\":\"\",\"x\":\"NaN\"}\n\n");
    assertThat(write("csv", true))
        .isEqualTo(
            """
            __time,s,x
            LONG,STRING,DOUBLE
            TIMESTAMP,VARCHAR,DOUBLE
            1970-01-01T00:00:00.001Z,"a,""\\",1.5
            ,"",NaN

            """);
  }

  @Test
  void anyTimeAndTextReadBackAsTheyWere() {
    Random random = new Random(1);
    RowBatchBuilder builder = builder();
    for (int row = 0; row < 20_000; row++) {
      builder.putLong(0, random.nextLong() >> random.nextInt(30));
      int[] text = random.ints(random.nextInt(5), 0, random.nextBoolean() ? 128 : 0xd000).toArray();
      builder.putString(1, new String(text, 0, text.length) + (row % 7 == 0 ? "😀" : ""));
      builder.endRow();
    }
    RowBatch rows = builder.build();
    ZoneId zone = ZoneId.of("America/St_Johns");
    JsonNode json =
        Mappers.JSON.readTree(
            write(rows, new ResultWriter.Layout(ResultFormat.ARRAY, false, false, false), zone));
    for (int row = 0; row < rows.rows(); row++) {
      assertThat(OffsetDateTime.parse(json.get(row).get(0).asString()))
          .isEqualTo(OffsetDateTime.ofInstant(Instant.ofEpochMilli(rows.get(0, row)), zone));
      assertThat(json.get(row).get(1).asString()).isEqualTo(rows.value(1, row));
    }
  }

  @Test
  void refusesAResultPastTheLimit() {
    RowBatchBuilder rows = builder();
    String mebibyte = "x".repeat(1 << 20);
    for (long row = 0; row <= TextBuffer.MAX_BYTES >> 20; row++) {
      rows.putString(1, mebibyte);
      rows.endRow();
    }
    ResultWriter.Layout layout = new ResultWriter.Layout(ResultFormat.CSV, false, false, false);
    assertThatThrownBy(() -> write(rows.build(), layout, ZoneOffset.UTC))
        .hasMessageContaining("past the limit");
  }

  @Test
  void aLoneCsvCellTellsNullFromTextsThatLookLikeIt() {
    RowBatchBuilder rows = new RowBatchBuilder(List.of(ColumnType.STRING));
    rows.putString(0, "\\N");
    rows.endRow();
    rows.putString(0, "");
    rows.endRow();
    rows.endRow();
    var layout = new ResultWriter.Layout(ResultFormat.CSV, false, false, false);
    assertThat(
            ResultWriter.write(
                    List.of(COLUMNS.get(1)),
                    rows.build(),
                    layout,
                    ZoneOffset.UTC,
                    QueryMemory.UNCOUNTED)
                .toString(UTF_8))
        .isEqualTo("\"\\N\"\n\"\"\n\n\n");
  }
}
