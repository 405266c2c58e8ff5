package io.varve.timeline;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.varve.base.Mappers;
import io.varve.rpc.Wire;
import io.varve.segment.SegmentSummary;
import io.varve.timeline.index.Index;
import io.varve.timeline.index.PackedCodec;
import java.util.List;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;

/**
 * Hand-written encodings of the records that a snapshot holds by the million. Jackson's reflective
 * record creators took most of a restart.
 */
public final class Packing {
  private static final int TYPICAL_SEGMENT_BYTES = 192;
  private static final List<Entry.Source> SOURCES = List.of(Entry.Source.values());

  private static final byte[] NO_BYTES = {};

  /** Leaves out segments' column totals, which only the catalog reads. */
  static final ObjectWriter FOR_READERS =
      Mappers.BINARY.writer().withAttribute(PackedCodec.Omit.EXTRAS, true);

  private Packing() {}

  /**
   * One binary value, of varints in the order of the records' components. The checksum, and after
   * it the cells and the tail's size, come last and may be missing.
   */
  static final class SegmentSerializer extends ValueSerializer<StoredSegment> {
    @Override
    public void serialize(StoredSegment segment, JsonGenerator to, SerializationContext context) {
      ByteBuf out = Unpooled.buffer(TYPICAL_SEGMENT_BYTES);
      SegmentSummary summary = segment.summary();
      Wire.writeString(out, segment.file().key());
      Wire.writeVarLong(out, segment.file().offset());
      Wire.writeVarLong(out, segment.file().length());
      Wire.writeVarLong(out, summary.rows());
      Wire.writeSignedVarLong(out, summary.minTime());
      Wire.writeSignedVarLong(out, summary.maxTime());
      Wire.writeSignedVarLong(out, summary.keyColumn());
      out.writeLong(summary.slots()).writeInt(summary.layout());
      boolean forReaders = context.getAttribute(PackedCodec.Omit.EXTRAS) != null;
      Wire.writeBytes(out, forReaders ? NO_BYTES : summary.packedTotals());
      boolean ranged = summary.tailBytes() > 0;
      if (ranged || segment.file().checksum() != FileRef.NO_CHECKSUM) {
        out.writeInt(segment.file().checksum());
      }
      if (ranged) {
        Wire.writeVarLong(out, summary.cells());
        Wire.writeVarLong(out, summary.tailBytes());
      }
      to.writeBinary(out.array(), out.arrayOffset(), out.writerIndex());
    }
  }

  static final class SegmentDeserializer extends ValueDeserializer<StoredSegment> {
    @Override
    public StoredSegment deserialize(JsonParser from, DeserializationContext context) {
      return readSegment(from);
    }
  }

  private static StoredSegment readSegment(JsonParser from) {
    ByteBuf in = Unpooled.wrappedBuffer(from.getBinaryValue());
    String key = Wire.readString(in);
    long offset = Wire.readVarLong(in);
    long length = Wire.readVarLong(in);
    var summary =
        new SegmentSummary(
            Wire.readVarLong(in),
            Wire.readSignedVarLong(in),
            Wire.readSignedVarLong(in),
            (int) Wire.readSignedVarLong(in),
            in.readLong(),
            in.readInt(),
            Wire.readBytes(in));
    int checksum = in.isReadable() ? in.readInt() : FileRef.NO_CHECKSUM;
    if (in.isReadable()) {
      summary = summary.withRanges((int) Wire.readVarLong(in), (int) Wire.readVarLong(in));
    }
    return new StoredSegment(new FileRef(key, offset, length, checksum), summary);
  }

  /** Reads the array that Jackson writes. */
  static final class EntryReader extends ValueDeserializer<Entry> {
    @Override
    public Entry deserialize(JsonParser from, DeserializationContext context) {
      Entry entry =
          new Entry(
              nextLong(from),
              nextLong(from),
              SOURCES.get((int) nextLong(from)),
              nextLong(from),
              from.nextToken() == JsonToken.VALUE_NULL ? null : readSegment(from),
              nextLong(from),
              nextLong(from));
      endArray(from, context);
      return entry;
    }
  }

  static final class EntriesReader extends ValueDeserializer<List<Entry>> {
    @Override
    public List<Entry> deserialize(JsonParser from, DeserializationContext context) {
      return Index.ofParts(
          Entry.ORDER, PackedCodec.read(from, context, EntryPacker.INSTANCE, Entry.class));
    }
  }

  static final class SegmentsReader extends ValueDeserializer<List<StoredSegment>> {
    @Override
    public List<StoredSegment> deserialize(JsonParser from, DeserializationContext context) {
      var parts = PackedCodec.read(from, context, SegmentPacker.INSTANCE, StoredSegment.class);
      return parts.size() == 1 ? parts.getFirst() : parts.stream().flatMap(List::stream).toList();
    }
  }

  public static long nextLong(JsonParser from) {
    from.nextToken();
    return from.getLongValue();
  }

  public static void endArray(JsonParser from, DeserializationContext context) {
    if (from.nextToken() != JsonToken.END_ARRAY) {
      context.reportWrongTokenException(Object.class, JsonToken.END_ARRAY, "too many components");
    }
  }
}
