package io.varve.input;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.DescriptorProtos.FeatureSet;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.OneofDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The wanted fields of one Protobuf message. Protobuf's own parser builds every field, at hundreds
 * of bytes for two on the wire. This passes over the others, keeps no repeated one, and leaves
 * messages, strings and bytes as slices of the record. An enum is its number.
 */
final class ProtobufFields {
  /** Takes each value of a repeated field as it is met. */
  interface Elements {
    Elements NONE = (_, _, _) -> {};

    void accept(FieldDescriptor field, int index, Object value) throws IOException;
  }

  /** A wanted field's value is not of its type. */
  static final class Mismatch extends IOException {
    private static final long serialVersionUID = 1;

    final String field;

    Mismatch(FieldDescriptor field) {
      this.field = field.getName();
    }
  }

  private final ByteString bytes;
  private final CodedInputStream in;
  private final Elements elements;
  private final Map<FieldDescriptor, Object> singles = new HashMap<>();
  private final Map<FieldDescriptor, Integer> counts = new HashMap<>();
  private final Map<OneofDescriptor, FieldDescriptor> choices = new HashMap<>();

  ProtobufFields(
      Descriptor type, ByteString bytes, Predicate<FieldDescriptor> wanted, Elements elements)
      throws IOException {
    this.bytes = bytes;
    this.elements = elements;
    in = bytes.newCodedInput();
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      if (field != null && field.getContainingOneof() != null) {
        choose(field);
      }
      if (field != null && wanted.test(field)) {
        read(field, tag);
      } else if (!in.skipField(tag)) {
        throw new InvalidProtocolBufferException("A group ends that has not begun");
      }
    }
  }

  /** Every field of a message that has no repeated one. */
  static ProtobufFields of(Descriptor type, ByteString bytes) throws IOException {
    return new ProtobufFields(type, bytes, _ -> true, Elements.NONE);
  }

  boolean has(FieldDescriptor field) {
    return singles.containsKey(field);
  }

  /**
   * Its value, or the default that its schema declares, unless another member of its oneof may be
   * meant. A field that can't tell absent from zero is zero.
   */
  @Nullable Object find(FieldDescriptor field) {
    boolean found =
        has(field)
            || (field.hasDefaultValue() ? field.getContainingOneof() == null : !hasPresence(field));
    return found ? get(field) : null;
  }

  /** The library does not resolve an edition's features, which a field or its file may set. */
  private static boolean hasPresence(FieldDescriptor field) {
    if (field.hasPresence() || !isOfAnEdition(field)) {
      return field.hasPresence() || field.toProto().getProto3Optional();
    }
    FeatureSet own = field.getOptions().getFeatures();
    FeatureSet features = own.hasFieldPresence() ? own : field.getFile().getOptions().getFeatures();
    return features.getFieldPresence() != FeatureSet.FieldPresence.IMPLICIT;
  }

  private static boolean isOfAnEdition(FieldDescriptor field) {
    return field.getFile().toProto().getSyntax().equals("editions");
  }

  /** Its value, or else its default. */
  Object get(FieldDescriptor field) {
    Object value = singles.get(field);
    if (value != null) {
      return value;
    }
    return switch (field.getJavaType()) {
      case MESSAGE -> ByteString.EMPTY;
      case STRING -> ByteString.copyFromUtf8((String) field.getDefaultValue());
      case ENUM -> ((EnumValueDescriptor) field.getDefaultValue()).getNumber();
      default -> field.getDefaultValue();
    };
  }

  private void choose(FieldDescriptor field) {
    FieldDescriptor earlier = choices.put(field.getContainingOneof(), field);
    if (earlier != null && !earlier.equals(field)) {
      singles.remove(earlier);
    }
  }

  private void read(FieldDescriptor field, int tag) throws IOException {
    int wireType = WireFormat.getTagWireType(tag);
    if (wireType == field.getLiteType().getWireType()) {
      keep(field, readValue(field, tag));
    } else if (wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED && field.isPackable()) {
      int outer = in.pushLimit(in.readRawVarint32());
      while (in.getBytesUntilLimit() > 0) {
        keep(field, readValue(field, tag));
      }
      in.popLimit(outer);
    } else if (wireType == WireFormat.WIRETYPE_START_GROUP
        && field.getType() == FieldDescriptor.Type.MESSAGE
        && isOfAnEdition(field)) {
      keep(field, readGroup(tag));
    } else {
      throw new Mismatch(field);
    }
  }

  /** A later value takes an earlier one's place, but the parts of a message add up. */
  private void keep(FieldDescriptor field, Object value) throws IOException {
    if (field.isRepeated()) {
      elements.accept(field, counts.merge(field, 1, Integer::sum) - 1, value);
    } else if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
      singles.merge(field, value, (old, more) -> ((ByteString) old).concat((ByteString) more));
    } else {
      singles.put(field, value);
    }
  }

  private Object readValue(FieldDescriptor field, int tag) throws IOException {
    return switch (field.getType()) {
      case DOUBLE -> in.readDouble();
      case FLOAT -> in.readFloat();
      case INT64, UINT64 -> in.readInt64();
      case INT32, UINT32 -> in.readInt32();
      case FIXED64, SFIXED64 -> in.readFixed64();
      case FIXED32, SFIXED32 -> in.readFixed32();
      case SINT64 -> in.readSInt64();
      case SINT32 -> in.readSInt32();
      case BOOL -> in.readBool();
      case ENUM -> readEnum(field);
      case STRING, BYTES, MESSAGE -> readSlice();
      case GROUP -> readGroup(tag);
    };
  }

  private int readEnum(FieldDescriptor field) throws IOException {
    int number = in.readEnum();
    if (field.legacyEnumFieldTreatedAsClosed()
        && field.getEnumType().findValueByNumber(number) == null) {
      throw new Mismatch(field);
    }
    return number;
  }

  private ByteString readSlice() throws IOException {
    int length = in.readRawVarint32();
    int start = in.getTotalBytesRead();
    in.skipRawBytes(length);
    return bytes.substring(start, start + length);
  }

  /** The tag that ends a group is as long as the one that began it. */
  private ByteString readGroup(int tag) throws IOException {
    int start = in.getTotalBytesRead();
    in.skipField(tag);
    return bytes.substring(
        start, in.getTotalBytesRead() - CodedOutputStream.computeUInt32SizeNoTag(tag));
  }
}
