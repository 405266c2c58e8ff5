package io.varve.input;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.Message;
import com.google.protobuf.TimestampProto;
import com.google.protobuf.WrappersProto;
import io.varve.base.VarveException;
import io.varve.schema.ColumnType;
import io.varve.schema.FieldPaths;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** A Protobuf file, any of whose messages a record may hold. */
public final class ProtobufSchema extends WriterSchema {
  /** Registries leave these out of a schema's references. Others stay opaque. */
  private static final List<FileDescriptor> BUILT_IN =
      List.of(TimestampProto.getDescriptor(), WrappersProto.getDescriptor());

  private final FileDescriptor file;

  /**
   * Throws {@code BAD_INPUT} if the schema is not valid.
   *
   * @param descriptor a serialized {@code FileDescriptorProto}
   * @param imports the same, by the names that they are imported under, each after its own imports
   */
  public ProtobufSchema(byte[] descriptor, SequencedMap<String, byte[]> imports) {
    try {
      List<FileDescriptor> known = new ArrayList<>(BUILT_IN);
      for (Map.Entry<String, byte[]> each : imports.entrySet()) {
        known.add(
            build(
                FileDescriptorProto.parseFrom(each.getValue()).toBuilder()
                    .setName(each.getKey())
                    .build(),
                known));
      }
      file = build(FileDescriptorProto.parseFrom(descriptor), known);
    } catch (IOException | DescriptorValidationException invalid) {
      throw VarveException.badInput(
          "it is not valid Protobuf: " + BadValue.quote(String.valueOf(invalid.getMessage())));
    }
  }

  private static FileDescriptor build(FileDescriptorProto proto, List<FileDescriptor> known)
      throws DescriptorValidationException {
    FileDescriptor[] imported =
        known.stream()
            .filter(each -> proto.getDependencyList().contains(each.getName()))
            .toArray(FileDescriptor[]::new);
    return FileDescriptor.buildFrom(proto, imported, /* allowUnknownDependencies= */ true);
  }

  @Override
  void read(byte[] record, RowAssembler row) {
    CodedInputStream in =
        CodedInputStream.newInstance(record, HEADER_BYTES, record.length - HEADER_BYTES);
    Message message;
    try {
      message = DynamicMessage.parseFrom(messageType(in), in);
    } catch (IOException | IndexOutOfBoundsException _) {
      throw new BadValue("it is cut short, or does not follow its Protobuf schema");
    }
    readMessage(message, row.paths(), row);
  }

  /** The header goes on with a list of indexes into the file. An empty one means the first. */
  private Descriptor messageType(CodedInputStream in) throws IOException {
    int steps = in.readSInt32();
    Descriptor type = file.getMessageTypes().get(steps == 0 ? 0 : in.readSInt32());
    for (int step = 1; step < steps; step++) {
      type = type.getNestedTypes().get(in.readSInt32());
    }
    return type;
  }

  /** A field that can't tell absent from zero is zero, as it is to every other reader. */
  private static void readMessage(Message message, FieldPaths object, RowAssembler row) {
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      FieldPaths place = object.member(field.getName());
      if (place == null) {
        continue;
      }
      if (message.getUnknownFields().hasField(field.getNumber())) {
        throw BadValue.about(place.path(), "holds a value that is not of its Protobuf type");
      } else if (field.isRepeated()) {
        readRepeated(message, field, place, row);
      } else if (!field.hasPresence() || field.hasDefaultValue() || message.hasField(field)) {
        readValue(field, message.getField(field), place, row);
      }
    }
  }

  private static void readRepeated(
      Message message, FieldDescriptor field, FieldPaths place, RowAssembler row) {
    if (!(field.isMapField() ? place.isObject() : place.isArray())) {
      throw row.misplaced(place);
    }
    for (int index = 0; index < message.getRepeatedFieldCount(field); index++) {
      Object value = message.getRepeatedField(field, index);
      if (field.isMapField() && value instanceof Message entry) {
        List<FieldDescriptor> keyAndValue = field.getMessageType().getFields();
        readValue(
            keyAndValue.getLast(),
            entry.getField(keyAndValue.getLast()),
            place.member(entry.getField(keyAndValue.getFirst()).toString()),
            row);
      } else {
        readValue(field, value, place.element(index), row);
      }
    }
  }

  private static void readValue(
      FieldDescriptor field, Object value, @Nullable FieldPaths place, RowAssembler row) {
    if (place == null) {
      return;
    }
    if (place.isObject() && value instanceof Message message) {
      readMessage(message, place, row);
    } else if (place.column() == FieldPaths.NO_COLUMN) {
      throw row.misplaced(place);
    } else {
      try {
        row.claim(place.column());
        setCell(field, value, place.column(), row);
      } catch (BadValue bad) {
        throw bad.inColumn(row.fieldNames().get(place.column()));
      }
    }
  }

  private static void setCell(FieldDescriptor field, Object value, int column, RowAssembler row) {
    boolean unsigned =
        switch (field.getType()) {
          case UINT32, UINT64, FIXED32, FIXED64 -> true;
          default -> false;
        };
    switch (value) {
      case Long number when unsigned && number < 0 ->
          row.setText(column, Long.toUnsignedString(number));
      case Long number -> row.setInteger(column, number);
      case Integer number ->
          row.setInteger(column, unsigned ? Integer.toUnsignedLong(number) : number);
      case Double number -> row.setDouble(column, number);
      case Float number -> row.setFloat(column, number);
      case ByteString bytes -> row.setUtf8(column, bytes.toByteArray(), 0, bytes.size());
      case EnumValueDescriptor choice
          when row.type(column) == ColumnType.STRING && choice.getIndex() >= 0 ->
          row.setText(column, choice.getName());
      case EnumValueDescriptor choice -> row.setInteger(column, choice.getNumber());
      case Message message -> setWellKnown(message, column, row);
      default -> row.setText(column, value.toString());
    }
  }

  private static void setWellKnown(Message message, int column, RowAssembler row) {
    Descriptor type = message.getDescriptorForType();
    List<FieldDescriptor> fields = type.getFields();
    if (type.getFile().getName().equals(WrappersProto.getDescriptor().getName())
        && fields.size() == 1) {
      setCell(fields.getFirst(), message.getField(fields.getFirst()), column, row);
    } else if (type.getFullName().equals("google.protobuf.Timestamp")
        && fields.size() == 2
        && message.getField(fields.getFirst()) instanceof Long seconds
        && message.getField(fields.getLast()) instanceof Integer nanos) {
      try {
        row.setInstant(column, Instant.ofEpochSecond(seconds, nanos));
      } catch (DateTimeException | ArithmeticException _) {
        throw new BadValue("the timestamp is out of range");
      }
    } else {
      throw new BadValue("a message does not fit in a column");
    }
  }
}
