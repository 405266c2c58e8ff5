package io.varve.input;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.UnsafeByteOperations;
import io.varve.base.VarveException;
import io.varve.values.BadValue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/** A Protobuf file, any of whose messages a record may hold. */
public final class ProtobufSchema extends WriterSchema {
  private final FileDescriptor file;

  /**
   * Throws {@code BAD_INPUT} if the schema is not valid.
   *
   * @param descriptor a serialized {@code FileDescriptorProto}
   * @param imports the same, by the names that they are imported under, each after its own imports
   */
  public ProtobufSchema(byte[] descriptor, SequencedMap<String, byte[]> imports) {
    try {
      List<FileDescriptor> known = new ArrayList<>(WellKnownTypes.FILES);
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
    proto.getMessageTypeList().forEach(ProtobufSchema::requireSoundMaps);
    FileDescriptor[] imported =
        known.stream()
            .filter(each -> proto.getDependencyList().contains(each.getName()))
            .toArray(FileDescriptor[]::new);
    return FileDescriptor.buildFrom(proto, imported, /* allowUnknownDependencies= */ true);
  }

  /** Protobuf's compiler makes no others, but its library does not check that. */
  private static void requireSoundMaps(DescriptorProto type) {
    List<Integer> numbers =
        type.getFieldList().stream().map(FieldDescriptorProto::getNumber).toList();
    if (type.getOptions().getMapEntry() && !numbers.equals(List.of(1, 2))) {
      throw VarveException.badInput(
          "its map entry " + BadValue.quote(type.getName()) + " must have a key and then a value");
    }
    type.getNestedTypeList().forEach(ProtobufSchema::requireSoundMaps);
  }

  @Override
  void read(byte[] record, RowAssembler row, MisspelledKeys keys) {
    CodedInputStream in =
        CodedInputStream.newInstance(record, HEADER_BYTES, record.length - HEADER_BYTES);
    try {
      Descriptor type = messageType(in);
      int start = HEADER_BYTES + in.getTotalBytesRead();
      new ProtobufRecord(row, keys)
          .readMessage(
              type,
              UnsafeByteOperations.unsafeWrap(record, start, record.length - start),
              row.paths());
    } catch (IOException | IndexOutOfBoundsException _) {
      throw new BadValue(NOT_PROTOBUF);
    }
  }

  /** The header goes on with a list of indexes into the file. An empty one means the first. */
  private Descriptor messageType(CodedInputStream in) throws IOException {
    int steps = in.readSInt32();
    if (steps < 0) {
      throw new BadValue(
          "its count of Protobuf message indexes is negative: the producer must write them with zigzag encoding");
    }
    Descriptor type = file.getMessageTypes().get(steps == 0 ? 0 : in.readSInt32());
    for (int step = 1; step < steps; step++) {
      type = type.getNestedTypes().get(in.readSInt32());
    }
    return type;
  }
}
