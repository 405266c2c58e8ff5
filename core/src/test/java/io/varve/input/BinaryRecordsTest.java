package io.varve.input;

import static java.util.Arrays.asList;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.TextFormat;
import com.google.protobuf.TimestampProto;
import com.google.protobuf.WrappersProto;
import io.varve.base.VarveException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Records are written by Avro's and Protobuf's own classes, from their text forms. */
class BinaryRecordsTest {
  private static final String AVRO =
      """
      {"type": "record", "name": "Click", "fields": [
        {"name": "unused", "type": {"type": "map", "values": ["null", "double", "bytes", "Click"]}},
        {"name": "meta", "type": {"type": "map", "values": {"type": "long", "logicalType": "timestamp-micros"}}},
        {"name": "user", "type": {"type": "record", "name": "User", "fields": [
          {"name": "id", "type": ["null", "int", "double"]},
          {"name": "geo", "type": ["null", {"type": "record", "name": "Geo", "fields": [
            {"name": "name", "type": {"type": "enum", "name": "City", "symbols": ["OSLO", "ROME"]}}]}]}]}},
        {"name": "items", "type": {"type": "array", "items": {"type": "record", "name": "Item", "fields": [
          {"name": "note", "type": "string"},
          {"name": "price", "type": {"type": "bytes", "logicalType": "decimal", "precision": 9, "scale": 2}}]}}}]}
      """;

  private static final String AVRO_CLICK =
      """
      {"unused": {"a": {"double": 1}, "b": null, "c": {"bytes": "xyz"}}, "meta": {"other": 1, "at": 5999},
       "user": {"id": ID, "geo": {"Geo": {"name": "ROME"}}},
       "items": [{"note": "é", "price": "\\u0001"}, {"note": "", "price": "\\u0004\\u00e2"}]}
      """;

  private static final String PROTO =
      """
      name: "click.proto" syntax: "proto3"
      dependency: ["google/protobuf/timestamp.proto", "google/protobuf/wrappers.proto", "confluent/meta.proto"]
      enum_type {name: "City" value {name: "OSLO" number: 0} value {name: "ROME" number: 1}}
      message_type {name: "Meta" field {name: "at" number: 1 type_name: ".google.protobuf.Timestamp"}}
      message_type {name: "Click"
        nested_type {name: "Geo" field {name: "name" number: 1 type_name: ".City"}}
        nested_type {name: "User" field {name: "id" number: 1 type: TYPE_UINT32} field {name: "geo" number: 2 type_name: "Geo"}}
        nested_type {name: "Item" field {name: "price" number: 1 type_name: ".google.protobuf.DoubleValue"}}
        field {name: "meta" number: 1 type_name: ".Meta"}
        field {name: "user" number: 2 type_name: "User"}
        field {name: "items" number: 3 label: LABEL_REPEATED type_name: "Item"}}
      """;

  private final RecordReader reader = new RecordReader(Inputs.NESTED);

  private static byte[] avro(String id) throws IOException {
    Schema schema = new Schema.Parser().parse(AVRO);
    Object click =
        new GenericDatumReader<>(schema)
            .read(null, DecoderFactory.get().jsonDecoder(schema, AVRO_CLICK.replace("ID", id)));
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    out.write(new byte[WriterSchema.HEADER_BYTES]);
    new GenericDatumWriter<>(schema)
        .write(click, EncoderFactory.get().directBinaryEncoder(out, null));
    return out.toByteArray();
  }

  private static byte[] protobuf(String text) throws Exception {
    return protobuf(PROTO, text);
  }

  private static byte[] protobuf(String proto, String text) throws Exception {
    FileDescriptor[] imports = {TimestampProto.getDescriptor(), WrappersProto.getDescriptor()};
    FileDescriptor file =
        FileDescriptor.buildFrom(TextFormat.parse(proto, FileDescriptorProto.class), imports, true);
    DynamicMessage.Builder click = DynamicMessage.newBuilder(file.findMessageTypeByName("Click"));
    TextFormat.merge(text, click);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    // One index, which is 1, in zigzag.
    out.write(new byte[] {0, 0, 0, 0, 0, 2, 2});
    click.build().writeTo(out);
    return out.toByteArray();
  }

  private static WriterSchema protobufSchema() throws IOException {
    return new ProtobufSchema(
        TextFormat.parse(PROTO, FileDescriptorProto.class).toByteArray(), new LinkedHashMap<>());
  }

  @Test
  void avroKeepsItsLogicalTypes() throws IOException {
    WriterSchema schema = new AvroSchema(AVRO, List.of());

    assertThat(reader.add(avro("{\"int\": 7}"), schema)).isNull();
    assertThat(reader.add(avro("{\"double\": 7.5}"), schema))
        .contains("column 'user_id'", "not a whole number");
    assertThat(reader.add(avro("null"), schema)).contains("required");
    assertThat(reader.add(avro("null"), null)).contains("set the stream's format");
    assertThat(Inputs.cells(reader.finish())).containsExactly(asList(5L, 7L, 12.5, "ROME"));
  }

  /** The price's bytes, 0x31 and 0x32, are 125.94 as a decimal and 12 as text. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "\"logicalType\": \"decimal\", \"scale\": 2 | is not valid",
        "\"logicalType\": \"decimal\", \"precision\": \"9\" | is not valid",
        "\"connect.name\": \"org.apache.kafka.connect.data.Decimal\" | not one of its type"
      })
  void anAvroDecimalThatIsNotDeclaredRightlyIsNotReadAsText(String declared, String reason)
      throws IOException {
    byte[] record = avro("{\"int\": 7}");
    record[record.length - 3] = '1';
    record[record.length - 2] = '2';
    String faulty =
        AVRO.replace("\"logicalType\": \"decimal\", \"precision\": 9, \"scale\": 2", declared);

    assertThat(reader.add(record, new AvroSchema(faulty, List.of()))).contains(reason);
    assertThat(reader.add(record, new AvroSchema(AVRO, List.of()))).isNull();
    assertThat(Inputs.cells(reader.finish())).containsExactly(asList(5L, 7L, 125.94, "ROME"));
  }

  @Test
  void anAvroDateOfTheWrongWidthIsNotReadAsMilliseconds() throws IOException {
    WriterSchema schema = new AvroSchema(AVRO.replace("timestamp-micros", "date"), List.of());

    assertThat(reader.add(avro("{\"int\": 7}"), schema)).contains("is not valid");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "field {name: 'value' number: 2 type: TYPE_STRING} field {name: 'key' number: 1 type: TYPE_STRING}"
      })
  void aProtobufMapNeedsAKeyAndThenAValue(String fields) throws IOException {
    String proto =
        "message_type {name: 'M' nested_type {name: 'E' options {map_entry: true} " + fields + "}}";
    byte[] file = TextFormat.parse(proto, FileDescriptorProto.class).toByteArray();

    assertThatThrownBy(() -> new ProtobufSchema(file, new LinkedHashMap<>()))
        .hasMessageContaining("a key and then a value");
  }

  @Test
  void anAvroTimeOfDayDoesNotWrapAround() {
    var schema =
        new AvroSchema(
            """
            {"type": "record", "name": "C", "fields": [{"name": "user", "type": {"type": "record", "name": "U", "fields": [
              {"name": "geo", "type": {"type": "record", "name": "G", "fields": [
                {"name": "name", "type": {"type": "int", "logicalType": "time-millis"}}]}}]}}]}
            """,
            List.of());
    byte[] minusOne = {0, 0, 0, 0, 1, 1};

    assertThat(reader.add(minusOne, schema)).contains("not one of its Avro type");
  }

  @Test
  void aLongChainOfAvroTypesRejectsItsRecords() {
    assertThatThrownBy(() -> new AvroSchema(chainOf(20_000), List.of()))
        .isInstanceOf(VarveException.class)
        .hasMessageContaining("too deeply");
    assertThatCode(() -> new AvroSchema(chainOf(100), List.of())).doesNotThrowAnyException();
  }

  private static String chainOf(int types) {
    return IntStream.range(0, types)
        .mapToObj(n ->
            """
            {"name": "f%d", "type": {"type": "record", "name": "T%d", "fields": [{"name": "next", "type": ["null", "%s"]}]}}
            """
                .formatted(n, n, n + 1 == types ? "long" : "T" + (n + 1)))
        .collect(
            Collectors.joining(
                ",", "{\"type\": \"record\", \"name\": \"Top\", \"fields\": [", "]}"));
  }

  @Test
  void protobufBytesAreNotReadAsANumbersText() throws Exception {
    String proto = PROTO.replace("DoubleValue", "BytesValue");
    WriterSchema schema =
        new ProtobufSchema(
            TextFormat.parse(proto, FileDescriptorProto.class).toByteArray(),
            new LinkedHashMap<>());
    byte[] record = protobuf(proto, "meta {at {}} user {} items {} items {price {value: '12'}}");

    assertThat(reader.add(record, schema)).contains("only a string column");
  }

  @Test
  void anAbsentProtobufFieldIsZeroUnlessItCanTell() throws Exception {
    WriterSchema schema = protobufSchema();

    assertThat(
            reader.add(
                protobuf(
                    "meta {at {seconds: 2 nanos: 5000000}} user {id: 4000000000 geo {name: ROME}} items {} items {price {}}"),
                schema))
        .isNull();
    assertThat(reader.add(protobuf("meta {at {}} user {id: 1 geo {}} items {} items {}"), schema))
        .isNull();
    assertThat(reader.objection()).isNull();
    assertThat(reader.add(protobuf("meta {at {}} user {}"), schema)).isNull();
    assertThat(reader.objection()).contains("cannot be required");
    assertThat(reader.add(protobuf("meta {at {}}"), schema)).contains("required");
    assertThat(Inputs.cells(reader.finish()))
        .containsExactly(
            asList(2_005L, 4_000_000_000L, 0.0, "ROME"),
            asList(0L, 1L, null, "OSLO"),
            asList(0L, 0L, null, null));
  }

  @Test
  void damageGivesARowOrAReason() throws Exception {
    assertSurvivesDamage(avro("{\"int\": 7}"), new AvroSchema(AVRO, List.of()));
    assertSurvivesDamage(
        protobuf(
            "meta {at {seconds: 2}} user {id: 4 geo {name: ROME}} items {} items {price {value: 1}}"),
        protobufSchema());
  }

  private void assertSurvivesDamage(byte[] clean, WriterSchema schema) {
    Random random = new Random(1);
    int rejected = 0;
    for (int attempt = 0; attempt < 50_000; attempt++) {
      byte[] record =
          Arrays.copyOf(clean, clean.length + (attempt % 9 == 0 ? random.nextInt(-9, 9) : 0));
      int at = random.nextInt(WriterSchema.HEADER_BYTES, record.length);
      Arrays.fill(
          record,
          at,
          Math.min(record.length, at + (attempt % 5 == 0 ? random.nextInt(10) : 1)),
          (byte) random.nextInt());
      rejected += reader.add(record, schema) == null ? 0 : 1;
    }
    assertThat(reader.finish().rows()).isEqualTo(50_000 - rejected).isBetween(1_000, 40_000);
  }
}
