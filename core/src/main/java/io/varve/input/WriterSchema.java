package io.varve.input;

import io.varve.values.BadValue;
import java.nio.ByteBuffer;
import java.util.List;

/** The schema that a producer wrote a record with, as a schema registry knows it. */
public abstract sealed class WriterSchema permits AvroSchema, ProtobufSchema {
  /** A zero, and the schema's id in the registry. */
  static final int HEADER_BYTES = 5;

  static final String AFTER_AVRO = "more follows the end of its Avro schema";
  static final String NOT_AVRO = "it is cut short, or does not follow its Avro schema";
  static final String NOT_PROTOBUF = "it is cut short, or does not follow its Protobuf schema";
  static final String OTHER_WIRE_TYPE = "holds a value that is not of its Protobuf type";

  /** The complaints about records that were written with another schema, or are damaged. */
  static final List<String> CONTRADICTIONS =
      List.of(AFTER_AVRO, NOT_AVRO, NOT_PROTOBUF, OTHER_WIRE_TYPE);

  /** The id in a record's header, or -1 if it has no such header. */
  public static int idOf(byte[] record) {
    return record.length < HEADER_BYTES || record[0] != 0
        ? -1
        : Math.max(-1, ByteBuffer.wrap(record).getInt(1));
  }

  /** Fills the row's cells from a whole record, or throws {@link BadValue}. */
  abstract void read(byte[] record, RowAssembler row, MisspelledKeys keys);
}
