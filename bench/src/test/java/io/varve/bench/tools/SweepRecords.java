package io.varve.bench.tools;

import static io.varve.bench.tools.SweepCase.joined;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.TextFormat;
import io.varve.base.Mappers;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.avro.io.Encoder;
import org.apache.avro.io.EncoderFactory;
import org.jspecify.annotations.Nullable;

/** What the sweep sends through Kafka, in each format that a stream may have. */
enum SweepRecords {
  JSON {
    @Override
    Written of(Row row) {
      Map<String, Object> fields = new LinkedHashMap<>(Map.of("ts", TIME));
      for (int i = 0; i < NAMES.size(); i++) {
        fields.put(NAMES.get(i), row.values().get(i));
      }
      return new Written(null, Mappers.JSON.writeValueAsBytes(fields));
    }

    @Override
    List<Written> extremes() {
      return Stream.of(
              '"' + "a".repeat(FULL) + '"',
              '"' + "a".repeat(FULL + 1_000) + '"',
              '"' + "\\u0001".repeat(FULL / 6) + '"',
              "9".repeat(FULL),
              "[" + "0,".repeat(FULL / 2) + "0]",
              "[" + "1e308,".repeat(FULL / 6) + "0]",
              "[" + "\"\",".repeat(FULL / 3) + "\"\"]",
              "[" + "{},".repeat(FULL / 3) + "{}]",
              "[".repeat(FULL / 2) + "]".repeat(FULL / 2),
              "{" + joined(FULL / 11, ",", i -> "\"" + i + "\":0") + "}",
              "0," + joined(FULL / 11, ",", i -> "\"" + i + "\":0"))
          .map(value ->
              new Written(null, "{\"ts\":%d,\"v\":%s}".formatted(TIME, value).getBytes(UTF_8)))
          .toList();
    }
  },

  AVRO {
    @Override
    Written of(Row row) {
      String strings = avroArray("\"string\"");
      List<String> types =
          List.of(
              "\"long\"",
              "\"double\"",
              "\"boolean\"",
              "\"string\"",
              strings,
              avroArray("\"long\""),
              strings);
      return avro(
          joined(NAMES.size(), ",", i -> avroField(NAMES.get(i), types.get(i))),
          out -> {
            for (Object value : row.values()) {
              writeAvro(value, out);
            }
          });
    }

    @Override
    List<Written> extremes() {
      String wide =
          "{\"type\": \"record\", \"name\": \"W\", \"fields\": [%s]}"
              .formatted(avroField(LONG_NAME, "\"boolean\""));
      String symbol =
          "{\"type\": \"enum\", \"name\": \"E\", \"symbols\": [\"%s\"]}".formatted(LONG_NAME);
      String chain =
          "{\"type\": \"record\", \"name\": \"L\", \"fields\": [%s]}"
              .formatted(avroField("next", "[\"null\", \"L\"]"));
      String decimal =
          "{\"type\": \"bytes\", \"logicalType\": \"decimal\", \"precision\": 20000000, \"scale\": 2}";
      return List.of(
          avroValue("\"string\"", out -> out.writeBytes(filled(FULL, 'a'))),
          avroValue("\"string\"", out -> out.writeBytes(filled(FULL + 1_000, 'a'))),
          avroValue("\"string\"", out -> out.writeBytes(filled(FULL, 1))),
          avroValue("\"string\"", out -> out.writeLong(Integer.MAX_VALUE - 8)),
          avroValue("\"bytes\"", out -> out.writeBytes(filled(FULL, 0xFF))),
          avroValue(decimal, out -> out.writeBytes(filled(FULL, 0x7F))),
          avroItems(avroArray("\"null\""), Integer.MAX_VALUE - 8, 0),
          avroItems(avroArray("\"long\""), FULL, FULL),
          avroItems(avroArray("\"string\""), FULL, FULL),
          avroItems(avroArray(wide), FULL, FULL),
          avroItems(avroArray(symbol), FULL, FULL),
          avroItems("{\"type\": \"map\", \"values\": \"null\"}", FULL, FULL),
          avroValue(
              chain,
              out -> {
                out.writeFixed(filled(FULL, 2));
                out.writeIndex(0);
              }));
    }
  },

  PROTOBUF {
    @Override
    Written of(Row row) {
      List<String> types =
          List.of(
              "type: TYPE_INT64",
              "type: TYPE_DOUBLE",
              "type: TYPE_BOOL",
              "type: TYPE_STRING",
              MANY + "type: TYPE_STRING",
              MANY + "type: TYPE_INT64",
              MANY + "type: TYPE_STRING");
      return protobuf(
          joined(NAMES.size(), " ", i -> protobufField(NAMES.get(i), i + 2, types.get(i))),
          out -> {
            for (int i = 0; i < NAMES.size(); i++) {
              writeProtobuf(i + 2, row.values().get(i), out);
            }
          });
    }

    @Override
    List<Written> extremes() {
      return List.of(
          protobufValue("type: TYPE_STRING", filled(FULL, 'a')),
          protobufValue("type: TYPE_STRING", filled(FULL + 1_000, 'a')),
          protobufValue("type: TYPE_STRING", filled(FULL, 1)),
          protobufValue("type: TYPE_BYTES", filled(FULL, 0xFF)),
          protobufValue(MANY + "type: TYPE_INT64", filled(FULL, 0)),
          protobufValue(MANY + "type_name: '.E'", filled(FULL, 0)),
          protobufItems(MANY + "type: TYPE_STRING"),
          protobufItems(MANY + "type_name: '.W'"),
          protobufItems("type_name: '.W'"),
          protobufValue("type_name: '.W'", protobufChain()));
    }
  };

  static final long TIME = 1_767_225_600_000L;
  static final List<String> NAMES = List.of("id", "x", "flag", "s", "tags", "ids", "doc");

  /** A value of this size just fits a record. */
  private static final int FULL = (4 << 20) - 100;

  private static final String LONG_NAME = "n".repeat(1_000);
  private static final String MANY = "label: LABEL_REPEATED ";

  /** A value for each of {@link #NAMES}. */
  record Row(List<Object> values) {}

  /** A record's bytes after its schema's id, and that schema as a registry takes it. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Written(@Nullable String schema, byte[] bytes) {}

  private interface Writing<T> {
    void to(T out) throws IOException;
  }

  abstract Written of(Row row);

  /** The records whose field {@code v} makes the most of their bytes, and one that is too long. */
  abstract List<Written> extremes();

  private static byte[] filled(int length, int each) {
    byte[] bytes = new byte[length];
    Arrays.fill(bytes, (byte) each);
    return bytes;
  }

  private static byte[] bytesOf(Writing<ByteArrayOutputStream> writing) {
    var bytes = new ByteArrayOutputStream();
    try {
      writing.to(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  private static Written avro(String fields, Writing<Encoder> values) {
    return new Written(
        "{\"type\": \"record\", \"name\": \"R\", \"fields\": [%s, %s]}"
            .formatted(avroField("ts", "\"long\""), fields),
        bytesOf(bytes -> {
          Encoder out = EncoderFactory.get().directBinaryEncoder(bytes, null);
          out.writeLong(TIME);
          values.to(out);
        }));
  }

  private static Written avroValue(String type, Writing<Encoder> value) {
    return avro(avroField("v", type), value);
  }

  /** An array or a map whose items are all zeros. */
  private static Written avroItems(String type, long count, int bytes) {
    return avroValue(
        type,
        out -> {
          out.writeLong(count);
          out.writeFixed(new byte[bytes + 1]);
        });
  }

  private static String avroField(String name, String type) {
    return "{\"name\": \"%s\", \"type\": %s}".formatted(name, type);
  }

  private static String avroArray(String type) {
    return "{\"type\": \"array\", \"items\": %s}".formatted(type);
  }

  private static void writeAvro(Object value, Encoder out) throws IOException {
    switch (value) {
      case Double number -> out.writeDouble(number);
      case Number number -> out.writeLong(number.longValue());
      case Boolean flag -> out.writeBoolean(flag);
      case List<?> items -> {
        out.writeLong(items.size());
        for (Object item : items) {
          writeAvro(item, out);
        }
        out.writeLong(0);
      }
      default -> out.writeString(value.toString());
    }
  }

  private static Written protobuf(String fields, Writing<CodedOutputStream> values) {
    String file =
        """
        name: 'default' syntax: 'proto3'
        message_type {name: 'R' %s %s}
        message_type {name: 'W' %s %s}
        enum_type {name: 'E' value {name: '%s' number: 0}}
        """
            .formatted(
                protobufField("ts", 1, "type: TYPE_INT64"),
                fields,
                protobufField("next", 1, "type_name: '.W'"),
                protobufField(LONG_NAME, 2, "type: TYPE_BOOL"),
                LONG_NAME);
    return new Written(
        Base64.getEncoder()
            .encodeToString(
                bytesOf(bytes -> TextFormat.parse(file, FileDescriptorProto.class).writeTo(bytes))),
        bytesOf(bytes -> {
          bytes.write(0); // The file's first message.
          CodedOutputStream out = CodedOutputStream.newInstance(bytes);
          out.writeInt64(1, TIME);
          values.to(out);
          out.flush();
        }));
  }

  private static Written protobufValue(String type, byte[] value) {
    return protobuf(protobufField("v", 2, type), out -> out.writeByteArray(2, value));
  }

  /** As many empty values of the field as fit. */
  private static Written protobufItems(String type) {
    return protobuf(
        protobufField("v", 2, type),
        out -> {
          for (int i = 0; i < FULL / 2; i++) {
            out.writeBytes(2, ByteString.EMPTY);
          }
        });
  }

  /** Messages within each other. Each has a tag, and a length that is padded to four bytes. */
  private static byte[] protobufChain() {
    return bytesOf(bytes -> {
      for (int left = FULL / 5 * 5 - 5; left >= 0; left -= 5) {
        bytes.write(1 << 3 | 2);
        for (int shift = 0; shift < 28; shift += 7) {
          bytes.write((left >> shift & 0x7F) | (shift < 21 ? 0x80 : 0));
        }
      }
    });
  }

  private static String protobufField(String name, int number, String type) {
    return "field {name: '%s' number: %d %s}".formatted(name, number, type);
  }

  private static void writeProtobuf(int field, Object value, CodedOutputStream out)
      throws IOException {
    switch (value) {
      case Double number -> out.writeDouble(field, number);
      case Number number -> out.writeInt64(field, number.longValue());
      case Boolean flag -> out.writeBool(field, flag);
      case List<?> items -> {
        for (Object item : items) {
          writeProtobuf(field, item, out);
        }
      }
      default -> out.writeString(field, value.toString());
    }
  }
}
