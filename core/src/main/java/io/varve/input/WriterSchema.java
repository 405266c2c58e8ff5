package io.varve.input;

import io.varve.values.BadValue;
import java.nio.ByteBuffer;

/** The schema that a producer wrote a record with, as a schema registry knows it. */
public abstract sealed class WriterSchema permits AvroSchema, ProtobufSchema {
  /** A zero, and the schema's id in the registry. */
  static final int HEADER_BYTES = 5;

  /** The id in a record's header, or -1 if it has no such header. */
  public static int idOf(byte[] record) {
    return record.length < HEADER_BYTES || record[0] != 0
        ? -1
        : Math.max(-1, ByteBuffer.wrap(record).getInt(1));
  }

  /** Fills the row's cells from a whole record, or throws {@link BadValue}. */
  abstract void read(byte[] record, RowAssembler row, MisspelledKeys keys);
}
