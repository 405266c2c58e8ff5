package io.varve.input;

import static java.util.Arrays.asList;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DurationProto;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.StructProto;
import com.google.protobuf.TextFormat;
import com.google.type.MoneyProto;
import com.sun.management.ThreadMXBean;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.InputField;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Records are written by Protobuf's own classes. Each path is read into a string column. */
class ProtobufRecordTest {
  private static final String PROTO =
      """
      name: "click.proto" syntax: "proto2"
      dependency: ["google/protobuf/duration.proto", "google/protobuf/struct.proto",
                   "google/type/money.proto", "confluent/type/decimal.proto", "ours.proto"]
      enum_type {name: "City" value {name: "OSLO" number: 0} value {name: "ROME" number: 1}}
      message_type {name: "Click"
        nested_type {name: "Item" field {name: "a" number: 1 type: TYPE_SINT64} field {name: "b" number: 2 type: TYPE_SFIXED32}}
        nested_type {name: "Old" field {name: "on" number: 1 type: TYPE_BOOL}}
        oneof_decl {name: "choice"}
        field {name: "ts" number: 1 type: TYPE_INT64 default_value: "5"}
        field {name: "items" number: 2 label: LABEL_REPEATED type_name: "Item"}
        field {name: "watched" number: 3 type_name: ".google.protobuf.Duration"}
        field {name: "spend" number: 4 type_name: ".google.type.Money"}
        field {name: "tags" number: 5 type_name: ".google.protobuf.Struct"}
        field {name: "price" number: 6 type_name: ".confluent.type.Decimal"}
        field {name: "item" number: 7 type_name: "Item"}
        field {name: "left" number: 8 type: TYPE_STRING default_value: "unchosen" oneof_index: 0}
        field {name: "right" number: 9 type: TYPE_FIXED64 oneof_index: 0}
        field {name: "packed" number: 10 label: LABEL_REPEATED type: TYPE_INT32 options {packed: true}}
        field {name: "old" number: 11 type: TYPE_GROUP type_name: "Old"}
        field {name: "mine" number: 14 type_name: ".ours.Mine"}
        field {name: "city" number: 12 type_name: ".City"}}
      """;

  private static final ByteString AT_FIVE = ByteString.copyFrom(new byte[] {8, 5});

  private final FileDescriptorProto proto = TextFormat.parse(PROTO, FileDescriptorProto.class);
  private final WriterSchema schema =
      new ProtobufSchema(proto.toByteArray(), new LinkedHashMap<>());

  ProtobufRecordTest() throws TextFormat.ParseException {}

  private ByteString click(String text) throws Exception {
    FileDescriptor[] imports = {
      DurationProto.getDescriptor(), StructProto.getDescriptor(), MoneyProto.getDescriptor()
    };
    Descriptor type = FileDescriptor.buildFrom(proto, imports, true).findMessageTypeByName("Click");
    DynamicMessage.Builder click = DynamicMessage.newBuilder(type);
    TextFormat.merge(text, click);
    return click.build().toByteString();
  }

  /** The cells at some paths, or why the record is rejected. */
  private Object read(ByteString message, String... paths) {
    return read(schema, AT_FIVE.concat(message), paths);
  }

  private static Object read(WriterSchema schema, ByteString message, String... paths) {
    List<Column> columns = new ArrayList<>(List.of(Column.TIME));
    for (String path : paths) {
      columns.add(
          new Column("c" + columns.size(), ColumnType.STRING)
              .readFrom(new InputField(path, false)));
    }
    TimeSpec time = new TimeSpec("ts", TimeSpec.Format.MILLIS);
    RecordReader reader =
        new RecordReader(
            new TableSchema(time, columns, Granularity.HOUR, List.of(), List.of(), null));
    ByteString header = ByteString.copyFrom(new byte[WriterSchema.HEADER_BYTES + 1]);

    String problem = reader.add(header.concat(message).toByteArray(), schema);
    return problem != null
        ? problem
        : Inputs.cells(reader.finish()).getFirst().subList(1, columns.size());
  }

  @Test
  void aFieldThatDiffersFromAColumnsOnlyInCaseIsRejected() throws Exception {
    assertThat(read(click("item {a: 1}"), "$.item.A")).asString().contains("has 'a' but no 'A'");
  }

  @Test
  void messageIndexesWithoutZigzagAreRejected() {
    TimeSpec time = new TimeSpec("ts", TimeSpec.Format.MILLIS);
    var table =
        new TableSchema(time, List.of(Column.TIME), Granularity.HOUR, List.of(), List.of(), null);
    byte[] record = {0, 0, 0, 0, 1, 1, 0};
    assertThat(new RecordReader(table).add(record, schema)).contains("zigzag");
  }

  @Test
  void anEnumOfGooglesNeedsNoReference() throws Exception {
    var withDay = proto.toBuilder().addDependency("google/type/dayofweek.proto");
    withDay
        .getMessageTypeBuilder(0)
        .addFieldBuilder()
        .setName("day")
        .setNumber(13)
        .setType(FieldDescriptorProto.Type.TYPE_ENUM)
        .setTypeName(".google.type.DayOfWeek");
    var writer = new ProtobufSchema(withDay.build().toByteArray(), new LinkedHashMap<>());
    assertThat(read(writer, ByteString.copyFrom(new byte[] {8, 5, 13 << 3, 2}), "$.day"))
        .isEqualTo(List.of("TUESDAY"));
  }

  private static WriterSchema schemaOf(String file) throws TextFormat.ParseException {
    return new ProtobufSchema(
        TextFormat.parse(file, FileDescriptorProto.class).toByteArray(), new LinkedHashMap<>());
  }

  @ParameterizedTest
  @CsvSource({"'', ", "options {features {field_presence: IMPLICIT}}, 0"})
  void anEditionsFeaturesSayWhetherAnAbsentFieldIsNull(String ofFile, String plain)
      throws Exception {
    WriterSchema writer =
        schemaOf(
            """
            name: "e.proto" syntax: "editions" edition: EDITION_2023 %s
            message_type {name: "Click"
              field {name: "ts" number: 1 type: TYPE_INT64}
              field {name: "plain" number: 2 type: TYPE_INT64}
              field {name: "zero" number: 3 type: TYPE_INT64 options {features {field_presence: IMPLICIT}}}
              field {name: "null" number: 4 type: TYPE_STRING options {features {field_presence: EXPLICIT}}}
              field {name: "inner" number: 5 type_name: "Click" options {features {message_encoding: DELIMITED}}}}
            """
                .formatted(ofFile));
    var click = ByteString.copyFrom(new byte[] {1 << 3, 5, 5 << 3 | 3, 2 << 3, 7, 5 << 3 | 4});
    assertThat(read(writer, click, "$.plain", "$.zero", "$.null", "$.inner.plain"))
        .isEqualTo(asList(plain, "0", null, "7"));
  }

  @ParameterizedTest
  @CsvSource({
    "UINT32, 4294967295",
    "FIXED32, 2147483648",
    "UINT64, 18446744073709551615",
    "FIXED64, 9223372036854775808",
    "SINT64, -1"
  })
  void aMapsKeyIsSpelledAsItsTypeHasIt(String type, String key) throws Exception {
    String file =
        """
        name: "m.proto" syntax: "proto3"
        message_type {name: "Click"
          nested_type {name: "MEntry" options {map_entry: true}
            field {name: "key" number: 1 type: TYPE_%s} field {name: "value" number: 2 type: TYPE_INT64}}
          field {name: "ts" number: 1 type: TYPE_INT64}
          field {name: "m" number: 2 label: LABEL_REPEATED type_name: "MEntry"}}
        """
            .formatted(type);
    DynamicMessage.Builder click =
        DynamicMessage.newBuilder(
            FileDescriptor.buildFrom(
                    TextFormat.parse(file, FileDescriptorProto.class), new FileDescriptor[0])
                .getMessageTypes()
                .getFirst());
    TextFormat.merge("ts: 1 m {key: " + key + " value: 7}", click);
    assertThat(read(schemaOf(file), click.build().toByteString(), "$.m['" + key + "']"))
        .isEqualTo(List.of("7"));
  }

  @Test
  void googlesTypesNeedNoReference() throws Exception {
    ByteString click =
        click(
            "watched {seconds: 30} spend {currency_code: 'USD' units: 12} tags {fields {key: 'k' value {string_value: 'v'}}}");
    assertThat(
            read(
                click,
                "$.watched.seconds",
                "$.spend.currency_code",
                "$.spend.units",
                "$.tags.fields.k.string_value"))
        .isEqualTo(List.of("30", "USD", "12", "v"));
  }

  @Test
  void aPathThatCouldOnlyEverGiveNullRejectsTheRecordsThatHaveAValue() throws Exception {
    ByteString click = click("mine {} tags {fields {key: 'k' value {bool_value: true}}}");
    assertThat(read(click, "$.mine.id")).asString().contains("ours.Mine", "lack");
    assertThat(read(click, "$.tags.k")).asString().contains("$.tags.k", "[fields]");
    assertThat(read(click(""), "$.mine.id", "$.tags.k")).isEqualTo(asList(null, null));
  }

  @Test
  void aMessageInSeveralPartsReadsAsProtobufMergesIt() throws Exception {
    ByteString first = click("item {a: -1 b: 2} left: 'x' packed: [1, 2] Old {on: true} items {}");
    ByteString second =
        click("item {b: -3} right: 18446744073709551615 packed: [-3] city: ROME items {a: 4}");
    assertThat(
            read(
                first.concat(second),
                "$.item.a",
                "$.item.b",
                "$.left",
                "$.right",
                "$.packed[2]",
                "$.old.on",
                "$.city",
                "$.items[1].a"))
        .isEqualTo(asList("-1", "-3", null, "18446744073709551615", "-3", "true", "ROME", "4"));
  }

  @Test
  void aMapsLastEntryOfAKeyTakesThePlaceOfEarlierOnes() throws Exception {
    ByteString first =
        click(
            "tags {fields {key: 'k' value {number_value: 1}} fields {key: 'j' value {bool_value: false}}}");
    ByteString second =
        click(
            "tags {fields {key: 'k' value {string_value: 'v'}} fields {key: 'j' value {bool_value: true}}}");
    assertThat(
            read(
                first.concat(second),
                "$.tags.fields.k.number_value",
                "$.tags.fields.k.string_value",
                "$.tags.fields.j.bool_value"))
        .isEqualTo(asList(null, "v", "true"));
  }

  @Test
  void aValueOfAnotherTypeIsRejectedOnlyWhereItIsRead() {
    ByteString unknownCity = ByteString.copyFrom(new byte[] {12 << 3, 7});
    ByteString numberForText = ByteString.copyFrom(new byte[] {8 << 3, 7});
    assertThat(read(unknownCity, "$.city"))
        .asString()
        .contains("$.city", "not of its Protobuf type");
    assertThat(read(numberForText, "$.left")).asString().contains("not of its Protobuf type");
    assertThat(read(numberForText, "$.city")).isEqualTo(Collections.singletonList(null));
  }

  @Test
  void twoMillionItemsThatNoColumnReadsTakeNoMemory() throws Exception {
    ByteString items = ByteString.copyFrom(Collections.nCopies(2_000_000, click("items {}")));
    ByteString click = ByteString.copyFrom(items.concat(click("left: 'x'")).toByteArray());
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();

    assertThat(read(click, "$.left")).isEqualTo(List.of("x"));

    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(8L * click.size());
  }

  @Test
  void confluentsDecimalNeedsNoReferenceAndFitsAColumn() {
    var click = ByteString.copyFrom(new byte[] {6 << 3 | 2, 6, 1 << 3 | 2, 2, -5, 46, 3 << 3, 2});
    assertThat(read(click, "$.price")).isEqualTo(List.of("-12.34"));
    assertThat(read(click, "$.price.scale")).isEqualTo(List.of("2"));
  }

  @Test
  void anUnchosenMemberOfAOneofIsNullDespiteItsDefault() throws Exception {
    assertThat(read(click("right: 1"), "$.left", "$.right")).isEqualTo(asList(null, "1"));
  }

  @Test
  void proto3MakesUpNeitherATimeNorAnOptionalField() throws Exception {
    WriterSchema writer =
        schemaOf(
            """
            name: "p.proto" syntax: "proto3"
            message_type {name: "Click"
              field {name: "ts" number: 1 type: TYPE_INT64}
              field {name: "plain" number: 2 type: TYPE_INT64}
              field {name: "maybe" number: 3 type: TYPE_INT64 proto3_optional: true}}
            """);
    assertThat(read(writer, ByteString.copyFrom(new byte[] {1 << 3, 5}), "$.plain", "$.maybe"))
        .isEqualTo(asList("0", null));
    assertThat(read(writer, ByteString.EMPTY)).asString().contains("the time is missing");
  }

  @Test
  void aRequiredColumnObjectsToAProto3NumberThatWasNeverSet() throws Exception {
    assertThat(complaintWithoutSpend("")).as("the complaint about the absent number").isNotNull();
    assertThat(complaintWithoutSpend("", "spend")).contains("cannot be required");
  }

  @Test
  void aDeclaredDefaultIsNoTimeAndDoesNotPassRequired() throws Exception {
    WriterSchema writer =
        schemaOf(
            """
            name: "click.proto" syntax: "proto2"
            message_type {name: "Click"
              field {name: "ts" number: 1 type: TYPE_INT64 default_value: "0"}
              field {name: "spend" number: 2 type: TYPE_INT64 default_value: "0"}
              field {name: "seen" number: 3 type: TYPE_INT64 default_value: "0"}
              field {name: "cur" number: 4 type: TYPE_STRING default_value: "USD"}}
            """);
    List<Column> columns =
        List.of(
            Column.TIME,
            new Column("spend", ColumnType.LONG).readFrom(new InputField(null, true)),
            new Column("seen", ColumnType.TIMESTAMP),
            new Column("cur", ColumnType.STRING));
    var reader =
        new RecordReader(
            new TableSchema(
                Inputs.SCHEMA.time(), columns, Granularity.HOUR, List.of(), List.of(), null));

    assertThat(reader.add(new byte[] {0, 0, 0, 0, 1, 0, 16, 6}, writer))
        .contains("the time is missing");
    assertThat(reader.add(new byte[] {0, 0, 0, 0, 1, 0, 8, 5}, writer))
        .contains("'spend': it is required");
    assertThat(reader.add(new byte[] {0, 0, 0, 0, 1, 0, 8, 5, 16, 0}, writer)).isNull();
    assertThat(Inputs.cells(reader.finish())).containsExactly(Arrays.asList(5L, 0L, null, "USD"));
  }

  @Test
  void andDoesIfItIsDeclaredOptional() throws Exception {
    assertThat(complaintWithoutSpend("proto3_optional: true")).contains("spend");
  }

  private static String complaintWithoutSpend(String option, String... unique) throws Exception {
    WriterSchema writer =
        schemaOf(
            """
            name: "click.proto" syntax: "proto3"
            message_type {name: "Click"
              field {name: "ts" number: 1 type: TYPE_INT64}
              field {name: "spend" number: 2 type: TYPE_INT64 %s}}
            """
                .formatted(option));
    Column spend = new Column("spend", ColumnType.LONG).readFrom(new InputField(null, true));
    TimeSpec time = new TimeSpec("ts", TimeSpec.Format.MILLIS);
    var table =
        new TableSchema(
            time, List.of(Column.TIME, spend), Granularity.HOUR, List.of(), List.of(), null);
    var reader = new RecordReader(table.uniqueBy(List.of(unique)));
    String problem = reader.add(new byte[] {0, 0, 0, 0, 1, 0, 1 << 3, 5}, writer);
    return problem != null ? problem : reader.objection();
  }
}
