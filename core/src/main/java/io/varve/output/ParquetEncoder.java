package io.varve.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.varve.base.Version;
import io.varve.input.RowFile;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Decimal;
import io.varve.schema.Nested;
import io.varve.schema.Transform;
import io.varve.segment.column.Block;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Writes the simplest Parquet: flat optional columns, each chunk a {@link ParquetChunk}. The
 * numbers of fields and enums are those of the format's {@code parquet.thrift}.
 */
public final class ParquetEncoder {
  private static final int OPTIONAL = 1;
  private static final int REPEATED = 2;
  private static final int CONVERTED_UTF8 = 0;
  private static final int CONVERTED_LIST = 3;
  private static final int CONVERTED_DECIMAL = 5;
  private static final int CONVERTED_TIMESTAMP_MILLIS = 9;
  private static final int CONVERTED_JSON = 19;

  /** What the footer must say of some encoded rows. */
  public static final class RowGroup {
    private final int rows;
    private final List<ParquetChunk> chunks;

    private RowGroup(int rows, List<ParquetChunk> chunks) {
      this.rows = rows;
      this.chunks = chunks;
    }
  }

  private final List<String> names;
  private final List<Column> columns;
  private final String mark;
  private final List<RowGroup> groups = new ArrayList<>();
  private long offset = magic().length;

  /** {@code mark} is the export mark, which the footer gives for all rows. */
  public ParquetEncoder(List<String> names, List<Column> columns, String mark) {
    this.mark = mark;
    this.names = names;
    this.columns = columns;
  }

  public static byte[] magic() {
    return "PAR1".getBytes(UTF_8);
  }

  /** Any thread may call it. */
  public RowGroup encode(Block rows, ByteArrayOutputStream out) {
    return new RowGroup(
        rows.rows(),
        IntStream.range(0, columns.size())
            .mapToObj(i -> ParquetChunk.write(rows, i, columns.get(i), out))
            .toList());
  }

  /** Notes a group whose bytes come next in the file. */
  public void add(RowGroup group) {
    groups.add(group);
  }

  public byte[] footer() {
    ByteBuf out = Unpooled.buffer();
    List<Consumer<Thrift>> schema = schema();
    Thrift.write(
        out,
        file ->
            file.i32(1, 1)
                .structs(2, schema.size(), (element, index) -> schema.get(index).accept(element))
                .i64(3, groups.stream().mapToLong(group -> group.rows).sum())
                .structs(4, groups.size(), (each, index) -> rowGroup(each, groups.get(index)))
                .structs(
                    5, 1, (pair, _) -> pair.string(1, Transform.EXPORT_MARK.name()).string(2, mark))
                .string(6, RowFile.EXPORTED_BY + Version.CURRENT)
                // Readers ignore bounds unless each column is said to have its type's order.
                .structs(7, names.size(), (order, _) -> order.struct(1, _ -> {})));
    return ByteBufUtil.getBytes(out.writeIntLE(out.readableBytes()).writeBytes(magic()));
  }

  private List<Consumer<Thrift>> schema() {
    List<Consumer<Thrift>> elements = new ArrayList<>();
    elements.add(root -> root.string(4, "rows").i32(5, names.size()));
    for (int index = 0; index < names.size(); index++) {
      Column column = columns.get(index);
      String name = names.get(index);
      boolean isList = ParquetChunk.isList(column);
      if (isList) {
        elements.add(list ->
            list.i32(3, OPTIONAL)
                .string(4, name)
                .i32(5, 1)
                .i32(6, CONVERTED_LIST)
                .struct(10, logical -> logical.struct(3, _ -> {})));
        elements.add(entries -> entries.i32(3, REPEATED).string(4, "list").i32(5, 1));
      }
      elements.add(leaf -> describeLeaf(leaf, isList ? "element" : name, column));
    }
    return elements;
  }

  private static void describeLeaf(Thrift element, String name, Column column) {
    ColumnType type = column.nested() == null ? column.type() : column.nested().elementType();
    Decimal decimal = column.decimal();
    element.i32(1, ParquetChunk.physicalType(column));
    if (ParquetChunk.isWide(column)) {
      element.i32(2, ParquetChunk.WIDE_BYTES);
    }
    element.i32(3, OPTIONAL).string(4, name);
    if (column.nested() == Nested.JSON) {
      element.i32(6, CONVERTED_JSON).struct(10, logical -> logical.struct(12, _ -> {}));
    } else if (type == ColumnType.STRING && decimal == null) {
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
            (chunk, column) -> {
              group.chunks.get(column).describe(chunk, names.get(column), offset);
              offset += group.chunks.get(column).storedBytes();
            })
        .i64(2, group.chunks.stream().mapToLong(ParquetChunk::plainBytes).sum())
        .i64(3, group.rows);
  }
}
