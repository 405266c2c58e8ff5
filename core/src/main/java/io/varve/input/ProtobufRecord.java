package io.varve.input;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WrappersProto;
import io.varve.schema.ColumnType;
import io.varve.schema.FieldPaths;
import io.varve.values.BadValue;
import io.varve.values.Numbers;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Fills a row from a Protobuf record. It opens only the messages that columns' paths lead into. */
final class ProtobufRecord {
  /** How Protobuf names the file that it makes up for a type which no import defines. */
  private static final String MADE_UP_FILE = ".placeholder.proto";

  /** It waits for its message's end, since a later entry with its key takes its place. */
  private record MapValue(FieldDescriptor field, Object value, FieldPaths place) {}

  private interface Filler {
    void run() throws IOException;
  }

  private final RowAssembler row;
  private final MisspelledKeys keys;

  ProtobufRecord(RowAssembler row, MisspelledKeys keys) {
    this.keys = keys;
    this.row = row;
  }

  void readMessage(Descriptor type, ByteString bytes, FieldPaths object) throws IOException {
    keys.enter(object, type, () -> fieldsOf(type));
    Map<String, MapValue> lastByPath = new LinkedHashMap<>();
    ProtobufFields fields;
    try {
      fields =
          new ProtobufFields(
              type,
              bytes,
              field -> object.member(field.getName()) != null,
              (field, index, value) -> readElement(field, index, value, object, lastByPath));
    } catch (ProtobufFields.Mismatch wrong) {
      FieldPaths place = Objects.requireNonNullElse(object.member(wrong.field), object);
      throw BadValue.about(place.path(), WriterSchema.OTHER_WIRE_TYPE);
    }
    for (MapValue last : lastByPath.values()) {
      readValue(last.field(), last.value(), last.place());
    }
    for (FieldDescriptor field : type.getFields()) {
      FieldPaths place = object.member(field.getName());
      if (place != null && field.isRepeated() && row.takesWhole(place)) {
        fill(place.column(), () -> nest(place.column()).writeAll(field, bytes));
      } else if (place != null && field.isRepeated()) {
        if (!(field.isMapField() ? place.isObject() : place.isArray())) {
          throw row.misplaced(place);
        }
      } else if (place != null) {
        readValue(field, valueOf(field, fields, place), place);
      }
    }
  }

  /** A default is no time, and is not what a required column asks for. */
  private @Nullable Object valueOf(FieldDescriptor field, ProtobufFields fields, FieldPaths place) {
    int column = place.column();
    if (column != FieldPaths.NO_COLUMN
        && (field.getJavaType() == FieldDescriptor.JavaType.ENUM
            || field.getJavaType() == FieldDescriptor.JavaType.BOOLEAN)) {
      row.noteChoice(column);
    }
    if (fields.has(field) || column == FieldPaths.NO_COLUMN) {
      return fields.find(field);
    }
    boolean needsOwn =
        row.type(column) == ColumnType.TIMESTAMP
            || (field.hasDefaultValue() && row.isRequired(column));
    Object standIn = needsOwn ? null : fields.find(field);
    if (standIn != null) {
      row.noteUnset(column);
    }
    return standIn;
  }

  private static List<SourceField> fieldsOf(Descriptor type) {
    return type.getFields().stream()
        .map(field ->
            field.getJavaType() == FieldDescriptor.JavaType.MESSAGE && !field.isRepeated()
                ? SourceField.struct(field.getName(), () -> fieldsOf(field.getMessageType()))
                : SourceField.value(field.getName()))
        .toList();
  }

  private void readElement(
      FieldDescriptor field,
      int index,
      Object value,
      FieldPaths object,
      Map<String, MapValue> lastByPath)
      throws IOException {
    FieldPaths place = Objects.requireNonNull(object.member(field.getName()));
    if (!field.isMapField()) {
      readValue(field, value, place.element(index));
      return;
    }
    List<FieldDescriptor> keyAndValue = field.getMessageType().getFields();
    ProtobufFields entry = ProtobufFields.of(field.getMessageType(), (ByteString) value);
    String key = spelled(keyAndValue.getFirst(), entry.get(keyAndValue.getFirst()));
    if (place.isObject()) {
      keys.enter(place).add(SourceField.value(key));
    }
    FieldPaths member = place.member(key);
    if (member != null) {
      lastByPath.put(
          member.path(),
          new MapValue(keyAndValue.getLast(), entry.get(keyAndValue.getLast()), member));
    }
  }

  static String spelled(FieldDescriptor field, Object key) {
    return switch (field.getType()) {
      case UINT32, FIXED32 -> Integer.toUnsignedString((Integer) key);
      case UINT64, FIXED64 -> Long.toUnsignedString((Long) key);
      default -> key instanceof ByteString text ? text.toStringUtf8() : key.toString();
    };
  }

  private void readValue(FieldDescriptor field, @Nullable Object value, @Nullable FieldPaths place)
      throws IOException {
    if (value == null || place == null) {
      return;
    }
    if (place.isObject() && field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
      requireReadable(field.getMessageType(), place);
      readMessage(field.getMessageType(), (ByteString) value, place);
    } else if (place.column() == FieldPaths.NO_COLUMN) {
      throw row.misplaced(place);
    } else if (row.takesWhole(place)) {
      fill(place.column(), () -> nest(place.column()).write(field, value));
    } else {
      fill(place.column(), () -> setCell(field, value, place.column()));
    }
  }

  private ProtobufNest nest(int column) {
    return new ProtobufNest(this, column, row.open(column));
  }

  private void fill(int column, Filler filler) throws IOException {
    try {
      row.claimByAnyName(column);
      filler.run();
      if (row.nested(column) != null) {
        row.close(column);
      }
    } catch (BadValue bad) {
      throw bad.inColumn(row.fieldNames().get(column));
    }
  }

  static void requireDefined(Descriptor type, String path) {
    if (type.getFile().getName().endsWith(MADE_UP_FILE)) {
      throw BadValue.about(
          path,
          "is a " + type.getFullName() + ", which the schema's references in the registry lack");
    }
  }

  /**
   * A user's message may lack a field because it is older than the column. With these, null would
   * hide a value that is there.
   */
  private static void requireReadable(Descriptor type, FieldPaths object) {
    requireDefined(type, object.path());
    if (WellKnownTypes.include(type.getFile())) {
      object
          .members()
          .forEach((name, place) -> {
            if (type.findFieldByName(name) == null) {
              List<String> names = type.getFields().stream().map(FieldDescriptor::getName).toList();
              throw BadValue.about(
                  place.path(), "is no field of " + type.getFullName() + ", which has " + names);
            }
          });
    }
  }

  void setCell(FieldDescriptor field, Object value, int column) throws IOException {
    switch (field.getType()) {
      case INT64, SINT64, SFIXED64 -> row.setInteger(column, (Long) value);
      case INT32, SINT32, SFIXED32 -> row.setNarrowInteger(column, (Integer) value);
      case UINT32, FIXED32 -> row.setNarrowInteger(column, Integer.toUnsignedLong((Integer) value));
      case UINT64, FIXED64 -> setUnsigned((Long) value, column);
      case DOUBLE -> row.setDouble(column, (Double) value);
      case FLOAT -> row.setFloat(column, (Float) value);
      case BOOL -> row.setLiteral(column, value.toString());
      case STRING -> {
        byte[] text = ((ByteString) value).toByteArray();
        row.setUtf8(column, text, 0, text.length);
      }
      case BYTES -> {
        byte[] bytes = ((ByteString) value).toByteArray();
        row.setBytes(column, bytes, 0, bytes.length);
      }
      case ENUM -> setEnum(field, (Integer) value, column);
      case MESSAGE, GROUP -> {
        Descriptor type = field.getMessageType();
        if (!setWellKnown(type, (ByteString) value, column)
            && !setCalendar(type, (ByteString) value, column)) {
          throw new BadValue("a message does not fit in a column of this type: use json");
        }
      }
    }
  }

  private void setUnsigned(long number, int column) {
    if (number < 0) {
      row.setLiteral(column, Long.toUnsignedString(number));
    } else {
      row.setInteger(column, number);
    }
  }

  private void setEnum(FieldDescriptor field, int number, int column) {
    EnumValueDescriptor choice = field.getEnumType().findValueByNumber(number);
    if (choice != null && row.takesText(column)) {
      row.setText(column, choice.getName());
    } else {
      row.setInteger(column, number);
    }
  }

  /** Says whether the message is one that stands for a single value. */
  boolean setWellKnown(Descriptor type, ByteString bytes, int column) throws IOException {
    List<FieldDescriptor> fields = type.getFields();
    ProtobufFields message = ProtobufFields.of(type, bytes);
    if (type.getFile().getName().equals(WrappersProto.getDescriptor().getName())
        && fields.size() == 1
        && isScalar(fields.getFirst())) {
      setCell(fields.getFirst(), message.get(fields.getFirst()), column);
    } else if (type.getFullName().equals("google.protobuf.Timestamp")
        && fields.size() == 2
        && fields.stream().allMatch(ProtobufRecord::isScalar)
        && message.get(fields.getFirst()) instanceof Long seconds
        && message.get(fields.getLast()) instanceof Integer nanos) {
      try {
        row.setInstant(column, Instant.ofEpochSecond(seconds, nanos));
      } catch (DateTimeException | ArithmeticException _) {
        throw new BadValue("the timestamp is out of range");
      }
    } else if (type.getFullName().equals(WellKnownTypes.CONFLUENTS_DECIMAL)
        && fields.size() == 3
        && fields.stream().allMatch(ProtobufRecord::isScalar)
        && message.get(fields.getFirst()) instanceof ByteString unscaled
        && message.get(fields.getLast()) instanceof Integer scale) {
      byte[] digits = unscaled.isEmpty() ? new byte[1] : unscaled.toByteArray();
      row.setExact(column, Numbers.unscaled(digits, 0, digits.length, scale));
    } else {
      return false;
    }
    return true;
  }

  /** How Kafka Connect writes its dates and its times of day. Says whether it was one. */
  private boolean setCalendar(Descriptor type, ByteString bytes, int column) throws IOException {
    boolean isDate = type.getFullName().equals("google.type.Date");
    List<FieldDescriptor> fields = type.getFields();
    if (!(isDate || type.getFullName().equals("google.type.TimeOfDay"))
        || fields.size() != (isDate ? 3 : 4)
        || !fields.stream()
            .allMatch(field -> isScalar(field) && field.getType() == FieldDescriptor.Type.INT32)) {
      return false;
    }
    ProtobufFields message = ProtobufFields.of(type, bytes);
    int[] parts = fields.stream().mapToInt(field -> (Integer) message.get(field)).toArray();
    try {
      if (!isDate) {
        row.setTimeOfDay(column, LocalTime.of(parts[0], parts[1], parts[2], parts[3]));
      } else if (parts[0] > 0) {
        row.setDate(column, LocalDate.of(parts[0], parts[1], parts[2]));
      } else {
        throw new BadValue("the date has no year");
      }
    } catch (DateTimeException _) {
      throw new BadValue("the value is not a whole and valid " + type.getFullName());
    }
    return true;
  }

  /** A registry may hold other files under Google's names. */
  private static boolean isScalar(FieldDescriptor field) {
    return !field.isRepeated() && field.getJavaType() != FieldDescriptor.JavaType.MESSAGE;
  }
}
