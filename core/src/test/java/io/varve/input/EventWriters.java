package io.varve.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.UnknownFieldSet;
import io.varve.base.Mappers;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.avro.Schema;
import org.apache.avro.io.Encoder;
import org.apache.avro.io.EncoderFactory;

/** Writes events in each format. An event is a map, whose values are longs or such maps. */
final class EventWriters {
  private EventWriters() {}

  static byte[] json(Map<?, ?> event) {
    return Mappers.JSON.writeValueAsBytes(event);
  }

  static String ndjson(List<Map<String, Object>> events) {
    return events.stream()
        .map(event -> new String(json(event), UTF_8) + "\n")
        .collect(Collectors.joining());
  }

  static String csv(List<Map<String, Object>> events) {
    return String.join(",", events.getFirst().keySet())
        + events.stream()
            .map(event ->
                event.values().stream()
                    .map(String::valueOf)
                    .collect(Collectors.joining(",", "\n", "")))
            .collect(Collectors.joining());
  }

  static Path parquet(List<Map<String, Object>> events, Statement duckDb, Path file)
      throws SQLException {
    String rows = events.stream().map(EventWriters::literal).collect(Collectors.joining("), ("));
    duckDb.execute("COPY (SELECT e.* FROM (VALUES (%s)) t(e)) TO '%s'".formatted(rows, file));
    return file;
  }

  private static String literal(Object value) {
    return value instanceof Map<?, ?> struct
        ? struct.entrySet().stream()
            .map(member -> "'" + member.getKey() + "': " + literal(member.getValue()))
            .collect(Collectors.joining(", ", "{", "}"))
        : value + "::BIGINT";
  }

  static WriterSchema avroSchema(Map<?, ?> event) {
    return new AvroSchema(Mappers.JSON.writeValueAsString(avroType(event, "E")), List.of());
  }

  private static Object avroType(Object value, String name) {
    if (!(value instanceof Map<?, ?> struct)) {
      return Schema.Type.LONG.getName();
    }
    List<?> keys = List.copyOf(struct.keySet());
    List<?> fields =
        keys.stream()
            .map(key ->
                Map.of(
                    "name", key, "type", avroType(struct.get(key), name + "_" + keys.indexOf(key))))
            .toList();
    return Map.of("type", "record", "name", name, "fields", fields);
  }

  static byte[] avro(Map<?, ?> event) throws IOException {
    var record = new ByteArrayOutputStream();
    record.write(new byte[WriterSchema.HEADER_BYTES]);
    writeAvro(event, EncoderFactory.get().directBinaryEncoder(record, null));
    return record.toByteArray();
  }

  private static void writeAvro(Map<?, ?> struct, Encoder out) throws IOException {
    for (Object value : struct.values()) {
      if (value instanceof Map<?, ?> inner) {
        writeAvro(inner, out);
      } else {
        out.writeLong((Long) value);
      }
    }
  }

  static WriterSchema protobufSchema(Map<?, ?> event) {
    var file =
        FileDescriptorProto.newBuilder().setName("e.proto").addMessageType(messageType(event, "E"));
    return new ProtobufSchema(file.build().toByteArray(), new LinkedHashMap<>());
  }

  /** Protobuf's names can have no dots. */
  private static DescriptorProto messageType(Map<?, ?> struct, String name) {
    var type = DescriptorProto.newBuilder().setName(name);
    struct.forEach((key, value) -> {
      int number = type.getFieldCount() + 1;
      var field =
          type.addFieldBuilder().setName(key.toString().replace('.', '_')).setNumber(number);
      if (value instanceof Map<?, ?> inner) {
        type.addNestedType(messageType(inner, "M" + number));
        field.setTypeName("M" + number);
      } else {
        field.setType(FieldDescriptorProto.Type.TYPE_INT64);
      }
    });
    return type.build();
  }

  static byte[] protobuf(Map<?, ?> event) {
    return ByteString.copyFrom(new byte[WriterSchema.HEADER_BYTES + 1])
        .concat(message(event))
        .toByteArray();
  }

  private static ByteString message(Map<?, ?> struct) {
    var fields = UnknownFieldSet.newBuilder();
    int number = 0;
    for (Object value : struct.values()) {
      var field = UnknownFieldSet.Field.newBuilder();
      fields.addField(
          ++number,
          (value instanceof Map<?, ?> inner
                  ? field.addLengthDelimited(message(inner))
                  : field.addVarint((Long) value))
              .build());
    }
    return fields.build().toByteString();
  }
}
