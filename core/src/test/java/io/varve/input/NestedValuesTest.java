package io.varve.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.StructProto;
import com.google.protobuf.TextFormat;
import io.varve.schema.Column;
import io.varve.schema.Granularity;
import io.varve.schema.Nested;
import io.varve.schema.TableSchema;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.RowBatchBuilder;
import io.varve.values.NestedWriter;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.LinkedHashMap;
import java.util.List;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** JSON values and arrays in each format. A result that starts with ! is a complaint. */
final class NestedValuesTest {
  @TempDir Path dir;

  private static TableSchema table(Nested type) {
    return new TableSchema(
        Inputs.SCHEMA.time(),
        List.of(Column.TIME, Column.of("v", type)),
        Granularity.HOUR,
        List.of(),
        List.of(),
        null);
  }

  private static void check(Nested type, byte[] record, WriterSchema schema, String expected) {
    RecordReader reader = new RecordReader(table(type));
    String problem = reader.add(record, schema);
    if (expected != null && expected.startsWith("!")) {
      assertThat(problem).contains("column 'v'", expected.substring(1));
    } else {
      assertThat(problem).isNull();
      assertThat(reader.finish().value(1, 0)).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          JSON    | {"b": 1.50, "a": [1E400, 12345678901234567890123, "x y"]} | {"b":1.50,"a":[1E400,12345678901234567890123,"x y"]}
          JSON    | {"\\u0061": "\\/\\u00e9\\n", "é": {}} | {"a":"/é\\n","é":{}}
          JSON    | "null"                | "null"
          JSON    | -0.0                  | -0.0
          JSON    | [NaN]                 | ["NaN"]
          JSON    | null                  |
          JSON    | ["\\ud800"]           | !surrogate
          STRINGS | ["a, b", "😀" ]       | ["a, b","😀"]
          STRINGS | [1.0, true, null]     | ["1.0","true",null]
          STRINGS | [ ]                   | []
          STRINGS | null                  |
          STRINGS | "a"                   | !must be an array
          STRINGS | [[]]                  | !elements cannot be
          LONGS   | [1, 9223372036854775807] | [1,9223372036854775807]
          LONGS   | [-0, "2", 3.0, 1e2]   | [0,2,3,100]
          LONGS   | [9223372036854775808] | !does not fit
          LONGS   | [1.5]                 | !whole number
          LONGS   | [true]                | !true
          LONGS   | {}                    | !must be an array
          """)
  void json(Nested type, String value, String expected) {
    // A byte-order mark takes a record to the full parser.
    for (String mark : List.of("", "\ufeff")) {
      check(type, (mark + "{\"v\": " + value + ", \"ts\": 5}").getBytes(UTF_8), null, expected);
    }
  }

  /** Avro and Protobuf can bring them, and their exports must load. */
  @Test
  void longNamesAndNumbersAreRead() {
    for (String value :
        List.of("{\"" + "k".repeat(60_000) + "\":1}", "[0." + "1".repeat(1_500) + "]")) {
      json(Nested.JSON, value, value);
      assertThat(NestedWriter.parse(Nested.JSON, value)).isEqualTo(value);
    }
  }

  @Test
  void limits() {
    String deep = "[".repeat(NestedWriter.MAX_DEPTH) + "]".repeat(NestedWriter.MAX_DEPTH);
    json(Nested.JSON, deep, deep);
    json(Nested.JSON, "[" + deep + "]", "!levels deep");
    json(Nested.JSON, "\"" + "x".repeat(NestedWriter.MAX_CHARS) + "\"", "!characters");
    String most = "1,".repeat(NestedWriter.MAX_ELEMENTS - 1) + "1]";
    json(Nested.LONGS, "[" + most, "[" + most);
    json(Nested.LONGS, "[1," + most, "!elements");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          LONGS   | {"type": "array", "items": ["null", "int"]} | [{"int": 7}, null] | [7,null]
          STRINGS | ["null", {"type": "array", "items": "string"}] | null |
          STRINGS | {"type": "array", "items": {"type": "int", "logicalType": "date"}} | [1] | ["1970-01-02"]
          LONGS   | {"type": "array", "items": "bytes"} | ["12"] | !plain bytes
          LONGS   | {"type": "array", "items": "string"} | ["12", " "] | [12,null]
          STRINGS | "string" | "[]" | !must be an array
          JSON    | {"type": "map", "values": {"type": "array", "items": "double"}} | {"k": [1e300, 0.1]} | {"k":[1.0E300,0.1]}
          JSON    | {"type": "record", "name": "R", "fields": [{"name": "on", "type": "boolean"}, {"name": "s", "type": "string"}, {"name": "b", "type": "bytes"}]} | {"on": true, "s": "1", "b": "ÿ"} | {"on":true,"s":"1","b":"/w=="}
          """)
  void avro(Nested type, String fieldType, String value, String expected) throws Exception {
    String text =
        "{\"type\": \"record\", \"name\": \"C\", \"fields\": [{\"name\": \"v\", \"type\": "
            + fieldType
            + "}, {\"name\": \"ts\", \"type\": \"long\"}]}";
    Schema schema = new Schema.Parser().parse(text);
    Object datum =
        new GenericDatumReader<>(schema)
            .read(
                null,
                DecoderFactory.get().jsonDecoder(schema, "{\"v\": " + value + ", \"ts\": 5}"));
    var record = new ByteArrayOutputStream();
    record.write(new byte[WriterSchema.HEADER_BYTES]);
    new GenericDatumWriter<>(schema)
        .write(datum, EncoderFactory.get().directBinaryEncoder(record, null));
    check(type, record.toByteArray(), new AvroSchema(text, List.of()), expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          LONGS   | label: LABEL_REPEATED type: TYPE_SINT64 | v: [1, -2] | [1,-2]
          LONGS   | label: LABEL_REPEATED type_name: ".City" | v: [ROME] | [1]
          STRINGS | label: LABEL_REPEATED type_name: ".City" | v: [ROME] | ["ROME"]
          STRINGS | label: LABEL_REPEATED type: TYPE_STRING | `` | []
          JSON    | type: TYPE_UINT64 | v: 18446744073709551615 | 18446744073709551615
          JSON    | type_name: ".Click" | v {v {ts: 1}} | {"ts":0,"v":{"ts":1}}
          JSON    | type_name: ".Click" | `` |
          JSON    | type_name: ".google.protobuf.Struct" | v {fields {key: 'k' value {list_value {values {null_value: NULL_VALUE} values {bool_value: false} values {string_value: 'x'}}}}} | {"k":[null,false,"x"]}
          JSON    | type_name: ".google.protobuf.ListValue" | v {values {number_value: 42} values {number_value: -12345678} values {number_value: 0.5} values {number_value: 1e21}} | [42,-12345678,0.5,1.0E21]
          LONGS   | label: LABEL_REPEATED type: TYPE_BYTES | v: ['12'] | !plain bytes
          """)
  void protobuf(Nested type, String field, String value, String expected) throws Exception {
    FileDescriptorProto file =
        TextFormat.parse(
            """
            name: "c.proto" syntax: "proto3" dependency: "google/protobuf/struct.proto"
            enum_type {name: "City" value {name: "OSLO" number: 0} value {name: "ROME" number: 1}}
            message_type {name: "Click" field {name: "ts" number: 1 type: TYPE_INT64} field {name: "v" number: 2 %s}}
            """
                .formatted(field),
            FileDescriptorProto.class);
    var click =
        DynamicMessage.newBuilder(
            FileDescriptor.buildFrom(file, new FileDescriptor[] {StructProto.getDescriptor()})
                .findMessageTypeByName("Click"));
    TextFormat.merge("ts: 5 " + value, click);
    byte[] record =
        ByteString.copyFrom(new byte[WriterSchema.HEADER_BYTES + 1])
            .concat(click.build().toByteString())
            .toByteArray();
    check(type, record, new ProtobufSchema(file.toByteArray(), new LinkedHashMap<>()), expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          LONGS   | [nullif(e * i % 11, 3) FOR e IN range(i % 9)]
          STRINGS | [nullif(e * i % 11, 3) FOR e IN range(i % 9)]::VARCHAR[]
          STRINGS | [md5((e + i * 100)::VARCHAR) FOR e IN range(i % 40)]
          JSON    | [CASE WHEN e <> 1 THEN {'a': range(e), 'on': e = 2, 's': nullif(e, 3)::VARCHAR} END FOR e IN range(i % 5)]
          JSON    | {'m': MAP {i: [1.50], -1: NULL}, 'inner': CASE WHEN i % 3 = 0 THEN {'x': i} END}
          JSON    | json_object('k', i)
          JSON    | {'ext': to_json({'slot': i}), 'all': [to_json(i), to_json('a')]}
          """)
  void parquet(Nested type, String value) throws Exception {
    Path file = dir.resolve("a.parquet");
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
        Statement sql = duck.createStatement()) {
      sql.execute(
          "COPY (SELECT 5::BIGINT AS ts, CASE WHEN i % 7 > 0 THEN "
              + value
              + " END AS v FROM range(12000) t(i)) TO '"
              + file
              + "' (ROW_GROUP_SIZE 5000)");
      RowBatch rows = Inputs.file(file, table(type));
      assertThat(rows.rows()).isEqualTo(12_000);
      try (ResultSet expected =
          sql.executeQuery(
              "SELECT replace(to_json(v)::VARCHAR, '1.5]', '1.50]') FROM '" + file + "'")) {
        for (int row = 0; expected.next(); row++) {
          assertThat(rows.value(1, row)).isEqualTo(expected.getString(1));
        }
      }
    }
  }

  /** The footer of DuckDB's file is edited: a map's converted type becomes that of its entries. */
  @Test
  void aParquetMapWithTheOldAnnotation() throws Exception {
    Path file = dir.resolve("a.parquet");
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
        Statement sql = duck.createStatement()) {
      sql.execute("COPY (SELECT 5 AS ts, MAP {'slot': 'top'} AS v) TO '" + file + "'");
    }
    String bytes = Files.readString(file, StandardCharsets.ISO_8859_1);
    String withOneChild = "\u0001v\u0015\u0002\u0015";
    assertThat(bytes).containsOnlyOnce(withOneChild + "\u0002\u0000");
    Files.writeString(
        file,
        bytes.replace(withOneChild + "\u0002", withOneChild + "\u0004"),
        StandardCharsets.ISO_8859_1);

    assertThat(Inputs.file(file, table(Nested.JSON)).value(1, 0)).isEqualTo("{\"slot\":\"top\"}");
  }

  @Test
  void aBatchOfColumnsMustUseTheOnlySpelling() {
    TableSchema table = table(Nested.LONGS);
    RowBatchBuilder rows = new RowBatchBuilder(table.types());
    rows.putLong(0, 5);
    rows.putString(1, "[1, 2]");
    rows.endRow();
    byte[] body = ColumnBatch.write(table, rows.build());
    assertThatThrownBy(() -> ColumnBatch.read(body, table, TimeWindow.ANY, _ -> {}))
        .hasMessageContaining("not one of the column's type");
  }
}
