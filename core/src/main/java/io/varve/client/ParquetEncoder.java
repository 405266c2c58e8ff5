package io.varve.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.varve.base.Version;
import io.varve.input.RowFile;
import io.varve.rpc.Wire;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Decimal;
import io.varve.schema.TableSchema;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.Vector;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.zip.CRC32;

/**
 * Writes the simplest Parquet: flat optional columns, each chunk one page of plain values under
 * Zstandard. The numbers of fields and enums are those of the format's {@code parquet.thrift}.
 */
final class ParquetEncoder {
  private static final int PLAIN = 0;
  private static final int RLE = 3;
  private static final int DATA_PAGE = 0;
  private static final int ZSTD = 6;
  private static final int OPTIONAL = 1;
  private static final int CONVERTED_UTF8 = 0;
  private static final int CONVERTED_DECIMAL = 5;
  private static final int CONVERTED_TIMESTAMP_MILLIS = 9;

  /** The bytes of each column's chunk, before and after compression. */
  record RowGroup(int rows, long[] plainBytes, long[] storedBytes) {}

  private final List<String> names;
  private final List<Column> columns;
  private final List<RowGroup> groups = new ArrayList<>();
  private long offset = magic().length;

  ParquetEncoder(TableSchema schema) {
    names = schema.fieldNames();
    columns = schema.columns();
  }

  static byte[] magic() {
    return "PAR1".getBytes(UTF_8);
  }

  static RowGroup encode(RowBatch rows, ByteArrayOutputStream out) {
    RowGroup group = new RowGroup(rows.rows(), new long[rows.width()], new long[rows.width()]);
    for (int column = 0; column < rows.width(); column++) {
      byte[] plain = page(rows.column(column), rows.rows());
      byte[] stored = Zstd.compress(plain);
      CRC32 checksum = new CRC32();
      checksum.update(stored);
      ByteBuf header = Unpooled.buffer();
      Thrift.write(
          header,
          page ->
              page.i32(1, DATA_PAGE)
                  .i32(2, plain.length)
                  .i32(3, stored.length)
                  .i32(4, (int) checksum.getValue())
                  .struct(
                      5, data -> data.i32(1, rows.rows()).i32(2, PLAIN).i32(3, RLE).i32(4, RLE)));
      group.plainBytes()[column] = (long) header.readableBytes() + plain.length;
      group.storedBytes()[column] = (long) header.readableBytes() + stored.length;
      out.writeBytes(ByteBufUtil.getBytes(header));
      out.writeBytes(stored);
    }
    return group;
  }

  /** Which rows have a value, as one bit-packed run, and then those values. */
  private static byte[] page(Vector column, int rows) {
    int[] present = IntStream.range(0, rows).filter(row -> !column.isNull(row)).toArray();
    long[] values = column.values();
    ByteBuf out = Unpooled.buffer(rows * (Long.BYTES + 1)).writeIntLE(0);
    Wire.writeVarInt(out, Math.ceilDiv(rows, Byte.SIZE) << 1 | 1);
    out.writeBytes(bits(rows, row -> !column.isNull(row)));
    out.setIntLE(0, out.readableBytes() - Integer.BYTES);
    switch (column.type()) {
      case LONG, DOUBLE, TIMESTAMP ->
          Arrays.stream(present).forEach(row -> out.writeLongLE(values[row]));
      case BOOLEAN -> out.writeBytes(bits(present.length, i -> values[present[i]] != 0));
      case STRING -> {
        for (int row : present) {
          byte[] text = column.dictionary().get((int) values[row]).getBytes(UTF_8);
          out.writeIntLE(text.length).writeBytes(text);
        }
      }
    }
    return ByteBufUtil.getBytes(out);
  }

  private static byte[] bits(int count, IntPredicate isSet) {
    BitSet bits = new BitSet(count);
    IntStream.range(0, count).filter(isSet).forEach(bits::set);
    return Arrays.copyOf(bits.toByteArray(), Math.ceilDiv(count, Byte.SIZE));
  }

  /** Notes a group whose bytes come next in the file. */
  void add(RowGroup group) {
    groups.add(group);
  }

  byte[] footer() {
    ByteBuf out = Unpooled.buffer();
    Thrift.write(
        out,
        file ->
            file.i32(1, 1)
                .structs(2, names.size() + 1, this::schemaElement)
                .i64(3, groups.stream().mapToLong(RowGroup::rows).sum())
                .structs(4, groups.size(), (each, index) -> rowGroup(each, groups.get(index)))
                .string(6, RowFile.EXPORTED_BY + Version.CURRENT));
    return ByteBufUtil.getBytes(out.writeIntLE(out.readableBytes()).writeBytes(magic()));
  }

  private void schemaElement(Thrift element, int index) {
    if (index == 0) {
      element.string(4, "rows").i32(5, names.size());
      return;
    }
    ColumnType type = columns.get(index - 1).type();
    Decimal decimal = columns.get(index - 1).decimal();
    element.i32(1, physical(type)).i32(3, OPTIONAL).string(4, names.get(index - 1));
    if (type == ColumnType.STRING) {
      element.i32(6, CONVERTED_UTF8).struct(10, logical -> logical.struct(1, _ -> {}));
    } else if (decimal != null) {
      Consumer<Thrift> digits = both -> both.i32(1, decimal.scale()).i32(2, decimal.precision());
      element
          .i32(6, CONVERTED_DECIMAL)
          .i32(7, decimal.scale())
          .i32(8, decimal.precision())
          .struct(10, logical -> logical.struct(5, digits));
    } else if (type == ColumnType.TIMESTAMP) {
      Consumer<Thrift> utcMillis = time -> time.yes(1).struct(2, unit -> unit.struct(1, _ -> {}));
      element
          .i32(6, CONVERTED_TIMESTAMP_MILLIS)
          .struct(10, logical -> logical.struct(8, utcMillis));
    }
  }

  private void rowGroup(Thrift out, RowGroup group) {
    out.structs(
            1,
            names.size(),
            (chunk, column) -> chunk.i64(2, offset).struct(3, meta -> chunk(meta, group, column)))
        .i64(2, Arrays.stream(group.plainBytes()).sum())
        .i64(3, group.rows());
  }

  private void chunk(Thrift meta, RowGroup group, int column) {
    meta.i32(1, physical(columns.get(column).type()))
        .i32s(2, PLAIN, RLE)
        .oneString(3, names.get(column))
        .i32(4, ZSTD)
        .i64(5, group.rows())
        .i64(6, group.plainBytes()[column])
        .i64(7, group.storedBytes()[column])
        .i64(9, offset);
    offset += group.storedBytes()[column];
  }

  private static int physical(ColumnType type) {
    return switch (type) {
      case BOOLEAN -> 0;
      case LONG, TIMESTAMP -> 2;
      case DOUBLE -> 5;
      case STRING -> 6;
    };
  }
}
