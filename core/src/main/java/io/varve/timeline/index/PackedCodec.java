package io.varve.timeline.index;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Gatherers;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;

/**
 * Writes and reads a list without unpacking it. It is an array of values, in which an object with
 * one binary field stands for all those of a {@link PackedList}.
 */
public final class PackedCodec {
  /** As a writer's attribute, one of these leaves something out. */
  public enum Omit {
    EXTRAS,
    /** Only an index's fingerprint is written, which does not depend on how it is packed. */
    VALUES
  }

  private PackedCodec() {}

  /** For an {@link Index}, or any other list. */
  public static class Writer extends ValueSerializer<List<?>> {
    @Override
    public void serialize(List<?> values, JsonGenerator to, SerializationContext context) {
      if (values instanceof Index<?, ?> index && context.getAttribute(Omit.VALUES) != null) {
        to.writeNumber(index.fingerprint());
        return;
      }
      to.writeStartArray();
      for (List<?> part : values instanceof Index<?, ?> index ? partsOf(index) : List.of(values)) {
        if (part instanceof PackedList<?> packed) {
          boolean whole = context.getAttribute(Omit.EXTRAS) == null;
          to.writeStartObject().writeName("packed");
          to.writeBinary(packed.bytes, 0, whole ? packed.bytes.length : packed.bytesBeforeExtras());
          to.writeEndObject();
        } else {
          part.forEach(value -> context.writeValue(to, value));
        }
      }
      to.writeEndArray();
    }

    <V> List<List<V>> partsOf(Index<?, V> index) {
      return index.parts();
    }
  }

  /** Packs an index anew into full parts, for small values whose leaves wear thin. */
  public static final class RepackingWriter extends Writer {
    @Override
    <V> List<List<V>> partsOf(Index<?, V> index) {
      Packer<V> packer = Objects.requireNonNull(index.order().packer());
      return index.stream()
          .gather(Gatherers.windowFixed(IndexNode.MAX_SETTLED_WIDTH))
          .map(part -> PackedList.of(packer, part))
          .toList();
    }
  }

  /** Reads the parts of a list, none of which is empty. */
  public static <V> List<List<V>> read(
      JsonParser from, DeserializationContext context, Packer<V> packer, Class<V> type) {
    ValueDeserializer<Object> values =
        context.findRootValueDeserializer(context.constructType(type));
    List<List<V>> parts = new ArrayList<>();
    while (from.nextToken() != JsonToken.END_ARRAY) {
      if (from.isExpectedStartObjectToken()) {
        from.nextValue();
        parts.add(new PackedList<>(packer, from.getBinaryValue()));
        from.nextToken();
      } else {
        if (parts.isEmpty() || parts.getLast() instanceof PackedList) {
          parts.add(new ArrayList<>());
        }
        parts.getLast().add(type.cast(values.deserialize(from, context)));
      }
    }
    return parts;
  }
}
