package io.varve.input;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.TextFormat;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.TableSchema;
import io.varve.schema.Transform;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Events whose proto3 id was never set must not become repeats of each other. */
final class UnsentIdsTest {
  private static final String PROTO =
      """
      name: "a.proto" syntax: "proto3"
      enum_type {name: "Kind" value {name: "VIEW" number: 0} value {name: "CLICK" number: 1}}
      message_type {name: "A"
        field {name: "ts" number: 1 type: TYPE_INT64}
        field {name: "id" number: 2 type: TYPE_INT64}
        field {name: "line" number: 3 type: TYPE_INT64}
        field {name: "token" number: 4 type: TYPE_STRING}
        field {name: "kind" number: 5 type_name: ".Kind"}
        field {name: "tenant" number: 6 type: TYPE_INT64}}
      """;

  /** The fields are in hex: 10 is the id's tag, 18 the line's, 22 the token's and 28 the kind's. */
  @ParameterizedTest
  @CsvSource({
    "id, '', id",
    "id, 1007, ",
    "id, 1000, ",
    "token, 1007, token",
    "token, 220161, ",
    "id line, 10071801, ",
    "id line, 1007, line",
    "id line, 1801, id",
    "id line, '', id",
    "joined, 10071801, ",
    "joined, 1801, joined",
    "id line_or_0, 1007, ",
    "id line_or_0, 1801, id",
    "line_or_0, '', ",
    "token_first, 1007, token_first",
    "token_first, 220161, ",
    "by_kind, 1007, ",
    "by_kind, 2801, by_kind",
    "by_kind, 1801, by_kind",
    "by_kind, 10072801, by_kind",
    "by_kind, 18012801, ",
    "token line, 1801, token",
    "token line, 1801220161, ",
    "id kind, 2801, id",
    "id kind, 1007, ",
    "kind, '', ",
    "lowered, 1007, lowered",
    "lowered, 220141, ",
    "either, 1007, ",
    "either, '', either"
  })
  void aRecordNeedsAnIdThatItWasSentWith(String unique, String fields, String refusedColumn)
      throws Exception {
    var table =
        new TableSchema(
            Inputs.SCHEMA.time(),
            List.of(
                Column.TIME,
                new Column("tenant", ColumnType.LONG),
                new Column("id", ColumnType.LONG),
                new Column("line", ColumnType.LONG),
                new Column("token", ColumnType.STRING),
                new Column("kind", ColumnType.STRING),
                new Column("lowered", ColumnType.STRING),
                new Column("either", ColumnType.STRING),
                new Column("joined", ColumnType.LONG),
                new Column("line_or_0", ColumnType.LONG),
                new Column("token_first", ColumnType.STRING),
                new Column("by_kind", ColumnType.LONG)),
            Granularity.HOUR,
            List.of("tenant"),
            List.of(),
            null,
            TableSchema.DEFAULT_UNDO_FOR,
            List.of(unique.split(" ", -1)),
            new Transform(
                List.of(),
                List.of(
                    new Transform.Derived("lowered", "LOWER(token)"),
                    new Transform.Derived(
                        "either", "COALESCE(NULLIF(token, ''), CAST(id AS VARCHAR))"),
                    new Transform.Derived("joined", "id * 1000 + line"),
                    new Transform.Derived("line_or_0", "COALESCE(line, 0)"),
                    new Transform.Derived("token_first", "COALESCE(token, CAST(id AS VARCHAR))"),
                    new Transform.Derived(
                        "by_kind", "CASE WHEN kind = 'VIEW' THEN id ELSE line END")),
                null),
            null,
            null,
            null);
    var schema =
        new ProtobufSchema(
            TextFormat.parse(PROTO, FileDescriptorProto.class).toByteArray(),
            new LinkedHashMap<>());
    var reader = new RecordReader(table);

    String problem = reader.add(HexFormat.of().parseHex("0000000001000805" + fields), schema);
    String ofTheNext =
        reader.add(HexFormat.of().parseHex("000000000100080510011801220161"), schema);

    if (refusedColumn == null) {
      assertThat(problem).isNull();
    } else {
      assertThat(problem).contains("column '" + refusedColumn + "'", "is unset");
    }
    assertThat(ofTheNext).isNull();
    assertThat(reader.finish().rows()).isEqualTo(refusedColumn == null ? 2 : 1);
  }
}
