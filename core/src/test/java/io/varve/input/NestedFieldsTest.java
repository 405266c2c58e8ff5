package io.varve.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Arrays.asList;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.VarveException;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.FieldPaths;
import io.varve.schema.Granularity;
import io.varve.schema.InputField;
import io.varve.schema.TableSchema;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.Vector;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NestedFieldsTest {
  private static List<List<Object>> read(String text, InputFormat format) {
    return read(text.getBytes(UTF_8), format);
  }

  private static List<List<Object>> read(byte[] body, InputFormat format) {
    return Inputs.cells(
        BatchReader.read(body, format, Inputs.NESTED, TimeWindow.ANY, _ -> {}).rows());
  }

  @Test
  void jsonIsReadByPathAndCsvByName() {
    String json =
        """
        {"ts":9,"name":"no","meta":{"at":1},"user":{"id":7,"geo":{"name":"a"}},"items":[{"price":1},{"price":2}]}
        {"meta":{"at":2},"user":{"id":8,"geo":null},"items":[]}
        """;

    assertThat(read(json, InputFormat.NDJSON))
        .containsExactly(asList(1L, 7L, 2.0, "a"), asList(2L, 8L, null, null))
        .isEqualTo(read("ts,user_id,price,name\n1,7,2,a\n2,8,,", InputFormat.CSV));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          "user":{"userId":7}               | column 'user_id': it is required
          "user":{"id":null}                | column 'user_id': it is required
          "user":{"id":""}                  | column 'user_id': it is required
          "user":{"id":7,"geo":"Oslo"}      | '$.user.geo' must be an object
          "user":{"id":7},"items":{}        | '$.items' must be an array
          "user":{"id":7},"user":{"id":8}   | appears twice
          """)
  void aRenamedOrReshapedFieldIsRefused(String fields, String cause) {
    assertThatThrownBy(() -> read("{\"meta\":{\"at\":1}," + fields + "}", InputFormat.NDJSON))
        .hasMessageContaining(cause);
  }

  @Test
  void aRequiredColumnIsRequiredInEveryFormat() {
    RowBatch timesAlone = RowBatch.of(1, List.of(Vector.of(ColumnType.TIMESTAMP, new long[] {1})));

    assertThatThrownBy(() -> read("ts,customer\n1,7", InputFormat.CSV))
        .hasMessageContaining("required");
    assertThatThrownBy(
            () -> read(ColumnBatch.write(Inputs.NESTED, timesAlone), InputFormat.COLUMNS))
        .hasMessageContaining("required");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a.b",
        "$",
        "$.",
        "$..a",
        "$.a[*]",
        "$[0]",
        "$.user",
        "$.user.id",
        "$.user.id.x",
        "$.items.x"
      })
  void aPathThatIsUnclearOrClashesIsRefused(String path) {
    List<Column> columns = new ArrayList<>(Inputs.NESTED.columns());
    columns.add(new Column("more", ColumnType.LONG).readFrom(new InputField(path, false)));

    assertThatThrownBy(() ->
            FieldPaths.check(
                new TableSchema(
                    Inputs.NESTED.time(), columns, Granularity.HOUR, List.of(), List.of(), null)))
        .isInstanceOf(VarveException.class);
  }
}
