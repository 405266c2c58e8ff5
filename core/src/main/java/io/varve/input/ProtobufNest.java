package io.varve.input;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.varve.values.NestedWriter;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes a Protobuf field whole, for a column of JSON or arrays. */
record ProtobufNest(ProtobufRecord cells, int column, NestedWriter out) {
  /** Each takes at least five characters. */
  private static final int MAX_ENTRIES = NestedWriter.MAX_CHARS / 5;

  /** A repeated field of a message. */
  void writeAll(FieldDescriptor field, ByteString message) throws IOException {
    if (!field.isMapField()) {
      out.start('[');
      var _ =
          new ProtobufFields(
              field.getContainingType(),
              message,
              field::equals,
              (_, _, value) -> write(field, value));
      out.end(']');
      return;
    }
    List<FieldDescriptor> keyAndValue = field.getMessageType().getFields();
    Map<String, Object> lastByKey = new LinkedHashMap<>();
    var _ =
        new ProtobufFields(
            field.getContainingType(),
            message,
            field::equals,
            (_, index, bytes) -> {
              if (index == MAX_ENTRIES) {
                throw NestedWriter.tooLong();
              }
              ProtobufFields entry = ProtobufFields.of(field.getMessageType(), (ByteString) bytes);
              lastByKey.put(
                  ProtobufRecord.spelled(keyAndValue.getFirst(), entry.get(keyAndValue.getFirst())),
                  entry.get(keyAndValue.getLast()));
            });
    out.start('{');
    for (Map.Entry<String, Object> entry : lastByKey.entrySet()) {
      out.addName(entry.getKey());
      write(keyAndValue.getLast(), entry.getValue());
    }
    out.end('}');
  }

  void write(FieldDescriptor field, @Nullable Object value) throws IOException {
    if (value == null || field.getFullName().equals("google.protobuf.Value.null_value")) {
      out.addNull();
    } else if (value instanceof Double number && standsForInteger(field, number)) {
      out.addLiteral(Long.toString(number.longValue()));
    } else if (field.getJavaType() != FieldDescriptor.JavaType.MESSAGE) {
      cells.setCell(field, value, column);
    } else if (!cells.setWellKnown(field.getMessageType(), (ByteString) value, column)) {
      writeMessage(field.getMessageType(), (ByteString) value);
    }
  }

  /** A Struct has no integers, so JSON's travel as doubles. Larger ones may have lost digits. */
  private static boolean standsForInteger(FieldDescriptor field, double number) {
    return field.getFullName().equals("google.protobuf.Value.number_value")
        && number == Math.rint(number)
        && Math.abs(number) < 0x1p53;
  }

  private void writeMessage(Descriptor type, ByteString bytes) throws IOException {
    ProtobufRecord.requireDefined(type, type.getName());
    List<FieldDescriptor> fields = type.getFields();
    ProtobufFields singles =
        new ProtobufFields(type, bytes, field -> !field.isRepeated(), ProtobufFields.Elements.NONE);
    switch (type.getFullName()) {
      case "google.protobuf.Struct", "google.protobuf.ListValue" -> writeAll(fields.get(0), bytes);
      case "google.protobuf.Value" -> {
        FieldDescriptor kind =
            fields.stream()
                .filter(field -> singles.has(field) && !holds(field, type))
                .findFirst()
                .orElse(null);
        if (kind == null) {
          out.addNull();
        } else {
          write(kind, singles.get(kind));
        }
      }
      default -> {
        out.start('{');
        for (FieldDescriptor field : fields) {
          Object value = field.isRepeated() ? null : singles.find(field);
          if (field.isRepeated()) {
            out.addName(field.getName());
            writeAll(field, bytes);
          } else if (value != null) {
            out.addName(field.getName());
            write(field, value);
          }
        }
        out.end('}');
      }
    }
  }

  /** A registry may hold another type under Google's name, which could nest without a bound. */
  private static boolean holds(FieldDescriptor field, Descriptor type) {
    return field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
        && field.getMessageType().getFullName().equals(type.getFullName());
  }
}
