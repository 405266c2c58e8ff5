package io.varve.output;

import io.netty.buffer.ByteBuf;
import io.varve.rpc.Wire;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/** Writes Thrift's compact protocol, as far as Parquet's headers need it. */
final class Thrift {
  private static final int TRUE = 1;
  private static final int I32 = 5;
  private static final int I64 = 6;
  private static final int BINARY = 8;
  private static final int LIST = 9;
  private static final int STRUCT = 12;
  private static final int LONG_LIST = 15;

  private final ByteBuf out;
  private int lastField;

  private Thrift(ByteBuf out) {
    this.out = out;
  }

  /** Fields must come in rising order, less than 16 apart. */
  static void write(ByteBuf out, Consumer<Thrift> struct) {
    struct.accept(new Thrift(out));
    out.writeByte(0);
  }

  Thrift yes(int field) {
    return field(field, TRUE);
  }

  Thrift i32(int field, int value) {
    Wire.writeSignedVarLong(field(field, I32).out, value);
    return this;
  }

  Thrift i64(int field, long value) {
    Wire.writeSignedVarLong(field(field, I64).out, value);
    return this;
  }

  Thrift string(int field, String value) {
    Wire.writeString(field(field, BINARY).out, value);
    return this;
  }

  /** As Parquet's statistics spell a long. */
  Thrift plainLong(int field, long value) {
    field(field, BINARY).out.writeByte(Long.BYTES).writeLongLE(value);
    return this;
  }

  Thrift struct(int field, Consumer<Thrift> struct) {
    write(field(field, STRUCT).out, struct);
    return this;
  }

  Thrift i32s(int field, int... values) {
    list(field, I32, values.length);
    Arrays.stream(values).forEach(value -> Wire.writeSignedVarLong(out, value));
    return this;
  }

  Thrift strings(int field, List<String> values) {
    list(field, BINARY, values.size());
    values.forEach(value -> Wire.writeString(out, value));
    return this;
  }

  Thrift structs(int field, int count, ObjIntConsumer<Thrift> struct) {
    list(field, STRUCT, count);
    IntStream.range(0, count).forEach(index -> write(out, each -> struct.accept(each, index)));
    return this;
  }

  private void list(int field, int type, int size) {
    field(field, LIST).out.writeByte(Math.min(size, LONG_LIST) << 4 | type);
    if (size >= LONG_LIST) {
      Wire.writeVarInt(out, size);
    }
  }

  private Thrift field(int field, int type) {
    out.writeByte((field - lastField) << 4 | type);
    lastField = field;
    return this;
  }
}
