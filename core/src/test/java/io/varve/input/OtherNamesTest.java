package io.varve.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.varve.base.VarveException;
import io.varve.known.KnownBug;
import io.varve.schema.Alteration;
import io.varve.schema.Column;
import io.varve.schema.ColumnChange.Rename;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Input that was made by other names than the table's, after a restore or by an old command. */
final class OtherNamesTest {
  @Test
  void anExportIsRefusedOnceARestoreHasTakenItsExchangeOfNamesBack() {
    TableSchema restored = table("a", "b");
    TableSchema exchanged =
        Alteration.apply(
            restored, List.of(new Rename("a", "z"), new Rename("b", "a"), new Rename("z", "b")), 5);
    String mark = "t" + ExportedNames.endingOf(exchanged);
    ExportedNames.requireSame(mark, exchanged);

    assertThat(catchThrowable(() -> ExportedNames.requireSame(mark, restored)))
        .as("the refusal of the later export")
        .isInstanceOf(VarveException.class);
  }

  /** The command of 0.5.0 sees the column's new name, and neither its past nor its field. */
  @Test
  @KnownBug(id = "N4296", failsWith = "the refusal of the old command's batch")
  void aBatchThatMissedARenamedColumnsFieldIsRefused() {
    TableSchema renamed = Alteration.apply(table("cost"), List.of(new Rename("cost", "spend")), 5);
    TableSchema seen = table("spend");
    byte[] csv = "ts,cost\n5,7\n".getBytes(UTF_8);
    byte[] body =
        ColumnBatch.write(
            seen, BatchReader.read(csv, InputFormat.CSV, seen, TimeWindow.ANY, _ -> {}).rows());

    assertThat(catchThrowable(() -> ColumnBatch.read(body, renamed, TimeWindow.ANY, _ -> {})))
        .as("the refusal of the old command's batch")
        .isInstanceOf(VarveException.class);
  }

  private static TableSchema table(String... names) {
    Stream<Column> columns = Stream.of(names).map(name -> new Column(name, ColumnType.LONG));
    return new TableSchema(
        new TimeSpec("ts", TimeSpec.Format.MILLIS),
        Stream.concat(Stream.of(Column.TIME), columns).toList(),
        Granularity.HOUR,
        List.of(),
        List.of(),
        null);
  }
}
