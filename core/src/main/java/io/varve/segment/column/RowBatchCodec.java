package io.varve.segment.column;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.varve.rpc.Wire;
import io.varve.schema.ColumnType;
import io.varve.segment.bytes.Bits;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A batch on the wire.
 *
 * <pre>
 * batch   = rows:i32 width:i32 column*
 * column  = type:u8 hasNulls:u8 [null:u8 * rows] [strings] least:i64 bytes:u8 (value - least) * rows
 * strings = count:i32 (length:i32 utf8)*
 * </pre>
 *
 * <p>The first column takes at least a byte a row, so that a false count of rows can be told.
 */
final class RowBatchCodec {
  private RowBatchCodec() {}

  static void write(RowBatch batch, ByteBuf out) {
    out.writeInt(batch.rows()).writeInt(batch.width());
    for (int column = 0; column < batch.width(); column++) {
      Vector vector = batch.column(column).compacted();
      boolean[] nulls = vector.nulls();
      out.writeByte(TypeCodes.codeOf(vector.type())).writeBoolean(nulls != null);
      if (nulls != null) {
        for (boolean isNull : nulls) {
          out.writeBoolean(isNull);
        }
      }
      if (vector.type() == ColumnType.STRING) {
        writeStrings(vector.dictionary(), out);
      }
      writeValues(vector, column == 0 ? 1 : 0, out);
    }
  }

  static RowBatch read(ByteBuf in) {
    int rows = in.readInt();
    int width = Wire.available(in, in.readInt());
    Wire.available(in, width == 0 ? Math.min(0, rows) : rows);
    List<Vector> columns = new ArrayList<>();
    while (columns.size() < width) {
      ColumnType type = TypeCodes.typeOf(in.readByte());
      boolean[] nulls = in.readBoolean() ? new boolean[rows] : null;
      for (int row = 0; nulls != null && row < rows; row++) {
        nulls[row] = in.readBoolean();
      }
      Dictionary strings = type == ColumnType.STRING ? readStrings(in) : Dictionary.EMPTY;
      columns.add(new Vector(type, readValues(in, rows, nulls), nulls, strings));
    }
    return RowBatch.of(rows, columns);
  }

  static long bytesOnceRead(ByteBuf encoded, boolean checkText) {
    ByteBuf in = encoded.duplicate();
    int rows = in.readInt();
    long total = 0;
    for (int left = in.readInt(); left > 0; left--) {
      boolean strings = TypeCodes.typeOf(in.readByte()) == ColumnType.STRING;
      int nulls = in.readBoolean() ? rows : 0;
      in.skipBytes(nulls);
      for (int count = strings ? in.readInt() : 0; count > 0; count--) {
        int length = in.readInt();
        in.skipBytes(length);
        if (checkText && !ByteBufUtil.isText(in, in.readerIndex() - length, length, UTF_8)) {
          throw new IllegalArgumentException("A string is not UTF-8");
        }
        total += DictionaryBuilder.STRING_OVERHEAD_BYTES + length;
      }
      in.skipBytes(Long.BYTES).skipBytes(rows * in.readByte());
      total += (long) rows * Long.BYTES + nulls;
    }
    return total;
  }

  private static void writeStrings(Dictionary strings, ByteBuf out) {
    out.writeInt(strings.size());
    for (int code = 0; code < strings.size(); code++) {
      int lengthAt = out.writerIndex();
      out.writeInt(0);
      out.setInt(lengthAt, ByteBufUtil.writeUtf8(out, strings.get(code)));
    }
  }

  private static Dictionary readStrings(ByteBuf in) {
    String[] strings = new String[Wire.available(in, in.readInt())];
    for (int code = 0; code < strings.length; code++) {
      strings[code] = in.readCharSequence(Wire.available(in, in.readInt()), UTF_8).toString();
    }
    return new HeapDictionary(strings);
  }

  private static void writeValues(Vector vector, int leastBytes, ByteBuf out) {
    long least = vector.bounds().min();
    int bytes = Math.max(leastBytes, Math.ceilDiv(vector.bounds().bits(), Byte.SIZE));
    long[] values = vector.values();
    // Each store spills past its value, and the next one overwrites the spill.
    byte[] packed = new byte[values.length * bytes + Long.BYTES];
    for (int row = 0; row < values.length; row++) {
      Bits.LONGS.set(packed, row * bytes, values[row] - least);
    }
    out.writeLong(least).writeByte(bytes).writeBytes(packed, 0, values.length * bytes);
  }

  private static long[] readValues(ByteBuf in, int rows, boolean @Nullable [] nulls) {
    long least = in.readLong();
    int bytes = Objects.checkIndex(in.readByte(), Long.BYTES + 1);
    long mask = Bits.mask(bytes * Byte.SIZE);
    byte[] packed = new byte[Wire.available(in, Math.multiplyExact(rows, bytes)) + Long.BYTES];
    in.readBytes(packed, 0, rows * bytes);
    long[] values = new long[rows];
    for (int row = 0; row < rows; row++) {
      long offset = (long) Bits.LONGS.get(packed, row * bytes) & mask;
      values[row] = nulls != null && nulls[row] ? 0 : least + offset;
    }
    return values;
  }
}
