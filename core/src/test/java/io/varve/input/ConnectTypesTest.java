package io.varve.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.TextFormat;
import io.varve.base.VarveException;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.InputField;
import io.varve.schema.Nested;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Base64;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.EncoderFactory;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Kafka Connect's and Debezium's types mean the same in each format that Connect writes. */
final class ConnectTypesTest {
  private static final String REFUSED = "-";

  @TempDir Path dir;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          io.debezium.time.Date                   | int    | 10473                     | 904867200000    | 1998-09-04 | 10473
          io.debezium.time.Date                   | int    | 2932896                   | 253402214400000 | 9999-12-31 | 2932896
          io.debezium.time.Date                   | int    | -1                        | -86400000       | 1969-12-31 | -1
          org.apache.kafka.connect.data.Date      | int    | 3                         | 259200000       | 1970-01-04 | 3
          io.debezium.time.Timestamp              | long   | 1000                      | 1000 | 1970-01-01T00:00:01 | 1000
          io.debezium.time.MicroTimestamp         | long   | -1500                     | -2   | 1969-12-31T23:59:59.9985 | -1500
          io.debezium.time.MicroTimestamp         | long   | 9223372036825200000       | -    | +294247-01-10T04:00:25.2 | 9223372036825200000
          io.debezium.time.NanoTimestamp          | long   | 2000000001                | 2000 | 1970-01-01T00:00:02.000000001 | 2000000001
          org.apache.kafka.connect.data.Timestamp | long   | 60000                     | 60000 | 1970-01-01T00:01:00Z | 60000
          io.debezium.time.Time                   | int    | 61000                     | -    | 00:01:01 | 61000
          org.apache.kafka.connect.data.Time      | int    | 61000                     | -    | 00:01:01 | 61000
          io.debezium.time.MicroTime              | long   | 1500000                   | -    | 00:00:01.5 | 1500000
          io.debezium.time.MicroTime              | long   | -1                        | -    | - | -1
          io.debezium.time.NanoTime               | long   | 1500000                   | -    | 00:00:00.0015 | 1500000
          io.debezium.time.Year                   | int    | 2027                      | -    | 2027 | 2027
          io.debezium.time.MicroDuration          | long   | 5000000                   | -    | 5000000 | 5000000
          io.debezium.time.NotYetInvented         | long   | 5                         | -    | 5 | 5
          io.debezium.time.ZonedTimestamp         | string | 1970-01-01T02:00:01+02:00 | 1000 | 1970-01-01T02:00:01+02:00 | -
          io.debezium.time.ZonedTimestamp         | string | infinity                  | -    | infinity | -
          io.debezium.time.IsoDate                | string | 1970-01-02Z               | 86400000 | 1970-01-02Z | -
          io.debezium.time.ZonedTime              | string | 10:00:00Z                 | -    | 10:00:00Z | -
          org.apache.kafka.connect.data.Decimal   | bytes  | MTI=                      | 0    | 125.94 | -
          org.apache.kafka.connect.data.Decimal   | bytes  | /5w=                      | -1   | -1.00 | -1
          com.example.Date                        | long   | 7000                      | 7    | 7000 | 7000
          """)
  void aValueMeansWhatItsTypesNameSays(
      String name, String type, String value, String asTime, String asText, String asLong)
      throws Exception {
    String avro =
        recordOf(
            """
            ["null", {"type": "%s", "connect.name": "%s", "connect.parameters": {"scale": "2"}}]
            """
                .formatted(type, name));
    byte[] record = avro(type, value);
    byte[] json = envelope(name, type.matches("int|long") ? value : '"' + value + '"');
    Path file = parquet(avro, type, value);

    for (Function<Column, String> read :
        List.<Function<Column, String>>of(
            column -> read(tableOf(column, null), record, new AvroSchema(avro, List.of())),
            column -> read(tableOf(column, "$.payload."), json, null),
            column -> read(tableOf(column, null), file))) {
      assertThat(Stream.of(ColumnType.TIMESTAMP, ColumnType.STRING, ColumnType.LONG))
          .map(each -> read.apply(new Column("v", each)))
          .containsExactly(asTime, asText, asLong);
    }
  }

  @Test
  void aDecimalMayCarryItsOwnScale() {
    var schema =
        new AvroSchema(
            recordOf(
                """
                {"type": "record", "name": "VariableScaleDecimal", "namespace": "io.debezium.data",
                 "fields": [{"name": "scale", "type": "int"}, {"name": "value", "type": "bytes"}]}
                """),
            List.of());
    byte[] record = HexFormat.of().parseHex("0000000001" + "00" + "06" + "043132");

    assertThat(
            Stream.of(new Column("v", ColumnType.DOUBLE), Column.of("v", Nested.JSON))
                .map(column -> read(tableOf(column, null), record, schema)))
        .containsOnly("12.594");
  }

  @Test
  void aDecimalWithoutAScaleIsRejected() throws IOException {
    String avro =
        recordOf(
            """
            ["null", {"type": "bytes", "connect.name": "org.apache.kafka.connect.data.Decimal"}]
            """);

    assertThat(
            read(
                tableOf(new Column("v", ColumnType.STRING), null),
                avro("bytes", "MTI="),
                new AvroSchema(avro, List.of())))
        .isEqualTo(REFUSED);
  }

  @Test
  void eachJsonRecordIsReadByItsOwnSchema() {
    var reader = new RecordReader(tableOf(new Column("v", ColumnType.TIMESTAMP), "$.payload."));
    Stream.of(
            envelope("io.debezium.time.Date", "1"),
            envelope("io.debezium.time.Date", "2"),
            "{\"payload\": {\"ts\": 0, \"v\": 3000}}".getBytes(UTF_8),
            envelope("io.debezium.time.Timestamp", "4"),
            """
            {"payload": {"ts": 0, "v": 5},
             "schema": {"fields": [{"field": "v", "name": "io.debezium.time.Timestamp"}]}}
            """
                .getBytes(UTF_8))
        .forEach(record -> assertThat(reader.add(record, null)).isNull());

    assertThat(Inputs.cells(reader.finish()))
        .map(List::getLast)
        .containsExactly(86_400_000L, 172_800_000L, 3L, 4L, 5L);
  }

  @ParameterizedTest
  @CsvSource({
    "Date, 08ce0f 1009 1804, 1998-09-04",
    "Date, 1009 1804, -",
    "Date, 08ce0f 1009, -",
    "TimeOfDay, 080a 1805, 10:00:05"
  })
  void protobufsCalendarTypesAreValues(String type, String fields, String expected)
      throws IOException {
    String proto =
        """
        name: "a.proto" syntax: "proto3"
        dependency: ["google/type/date.proto", "google/type/timeofday.proto"]
        message_type {name: "A" field {name: "ts" number: 1 type: TYPE_INT64}
          field {name: "v" number: 2 type_name: ".google.type.%s"}}
        """
            .formatted(type);
    String value = fields.replace(" ", "");
    byte[] record =
        HexFormat.of().parseHex("000000000100" + "0805" + "120" + value.length() / 2 + value);
    var schema =
        new ProtobufSchema(
            TextFormat.parse(proto, FileDescriptorProto.class).toByteArray(),
            new LinkedHashMap<>());

    assertThat(read(tableOf(new Column("v", ColumnType.STRING), null), record, schema))
        .isEqualTo(expected);
  }

  private static String recordOf(String type) {
    return """
    {"type": "record", "name": "Value", "fields": [
      {"name": "ts", "type": "long"}, {"name": "v", "type": %s}]}
    """
        .formatted(type);
  }

  private static byte[] avro(String type, String value) throws IOException {
    var bytes = new ByteArrayOutputStream();
    bytes.write(new byte[WriterSchema.HEADER_BYTES]);
    BinaryEncoder out = EncoderFactory.get().directBinaryEncoder(bytes, null);
    out.writeLong(0);
    out.writeIndex(1);
    switch (type) {
      case "string" -> out.writeString(value);
      case "bytes" -> out.writeBytes(Base64.getDecoder().decode(value));
      default -> out.writeLong(Long.parseLong(value));
    }
    return bytes.toByteArray();
  }

  private static byte[] envelope(String name, String value) {
    return """
    {"schema": {"type": "struct", "fields": [{"type": "int64", "field": "ts"},
       {"name": "%s", "parameters": {"scale": "2"}, "field": "v"}]}, "payload": {"ts": 0, "v": %s}}
    """
        .formatted(name, value)
        .getBytes(UTF_8);
  }

  private Path parquet(String avro, String type, String value) throws SQLException {
    Path file = dir.resolve("a.parquet");
    String cell = (type.equals("bytes") ? "from_base64('%s')" : "'%s'::" + type).formatted(value);
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = duck.createStatement()) {
      statement.execute(
          "COPY (SELECT 0 AS ts, %s AS v) TO '%s' (KV_METADATA {'parquet.avro.schema': '%s'})"
              .formatted(cell, file, avro));
    }
    return file;
  }

  /** Its own unit is microseconds. */
  private static TableSchema tableOf(Column column, @Nullable String under) {
    return new TableSchema(
        new TimeSpec("ts", TimeSpec.Format.MICROS, under == null ? null : under + "ts"),
        List.of(
            Column.TIME,
            under == null ? column : column.readFrom(new InputField(under + "v", false))),
        Granularity.HOUR,
        List.of(),
        List.of(),
        null);
  }

  private static String read(TableSchema table, byte[] record, @Nullable WriterSchema schema) {
    var reader = new RecordReader(table);
    String problem = reader.add(record, schema);
    return problem == null ? String.valueOf(reader.finish().value(1, 0)) : refused(problem);
  }

  private static String read(TableSchema table, Path file) {
    try {
      return String.valueOf(Inputs.file(file, table).value(1, 0));
    } catch (VarveException refusal) {
      return refused(refusal.getMessage());
    }
  }

  private static String refused(String problem) {
    assertThat(problem).contains("column 'v'");
    return REFUSED;
  }
}
