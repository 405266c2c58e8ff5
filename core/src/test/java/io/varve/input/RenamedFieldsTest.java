package io.varve.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.schema.Alteration;
import io.varve.schema.Column;
import io.varve.schema.ColumnChange;
import io.varve.schema.ColumnPast;
import io.varve.schema.ColumnType;
import io.varve.schema.FilterNames;
import io.varve.schema.InputField;
import io.varve.schema.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The column {@code name} has been renamed to {@code title}, and its field has been cleared. */
final class RenamedFieldsTest {
  private static final int TITLE = 3;
  private static final TableSchema RENAMED =
      Alteration.apply(Inputs.SCHEMA, List.of(new ColumnChange.Rename("name", "title")), 7)
          .withoutFields();

  @Test
  void eventsMayHaveEitherNameOrBoth() {
    String events =
        """
        {"ts": 1, "name": "old"}
        {"ts": 1, "title": "new"}
        {"ts": 1, "name": "both", "title": "both"}
        {"ts": 1, "name": "first", "title": null}
        {"ts": 1, "name": null, "title": "last"}
        {"ts": 1}
        """;

    assertThat(titles(RENAMED, InputFormat.NDJSON, events.repeat(100)))
        .hasSize(600)
        .endsWith("old", "new", "both", "first", "last", null);
  }

  /** N4373. */
  @Test
  void soMayTheyOnceACopyHasTakenTheTablesPlace() {
    List<Column> columns = new ArrayList<>(Inputs.SCHEMA.columns());
    columns.set(TITLE, columns.get(TITLE).named("title", ColumnPast.NONE));
    TableSchema copy = FilterNames.inPlaceOf(RENAMED, Inputs.SCHEMA.withColumns(columns));

    assertThat(titles(copy, InputFormat.NDJSON, "{\"ts\": 1, \"name\": \"old\"}"))
        .containsExactly("old");
    assertThat(titles(copy, InputFormat.CSV, "ts,name\n1,old")).containsExactly("old");
  }

  @Test
  void twoValuesAreRefused() {
    assertThatThrownBy(() ->
            titles(RENAMED, InputFormat.NDJSON, "{\"ts\": 1, \"name\": \"a\", \"title\": \"b\"}"))
        .hasMessageContainingAll("title", "different values");
  }

  @Test
  void aHeaderMayHaveEitherName() {
    assertThat(titles(RENAMED, InputFormat.CSV, "ts,name\n1,old")).containsExactly("old");
    assertThat(titles(RENAMED, InputFormat.CSV, "ts,name,title\n1,old,new")).containsExactly("new");
  }

  @Test
  void aFieldThatAnotherColumnReadsIsThatOnes() {
    List<Column> columns = new ArrayList<>(RENAMED.columns());
    columns.add(
        new Column("other", ColumnType.STRING).readFrom(new InputField(null, false, "name")));

    assertThat(
            titles(
                RENAMED.withColumns(columns), InputFormat.NDJSON, "{\"ts\": 1, \"name\": \"a\"}"))
        .containsOnlyNulls();
  }

  private static List<Object> titles(TableSchema schema, InputFormat format, String text) {
    var rows =
        BatchReader.read(text.getBytes(UTF_8), format, schema, TimeWindow.ANY, _ -> {}).rows();
    return IntStream.range(0, rows.rows()).mapToObj(row -> rows.value(TITLE, row)).toList();
  }
}
