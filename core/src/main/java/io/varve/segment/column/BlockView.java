package io.varve.segment.column;

import io.varve.schema.ColumnType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Some rows and columns of other blocks, read in place. A rewrite passes these along instead of
 * copies, so a value is decoded once, just before it is encoded again.
 *
 * <p>Unlike other blocks it is for one thread. It claims no sort order, and its bounds are those of
 * the whole blocks behind it.
 */
public final class BlockView implements Block {
  /** Which rows of a block: those listed, or else neighbours from {@code first} on. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Pick(int first, int @Nullable [] listed, boolean ascending) {
    static final Pick ALL = new Pick(0, null, true);

    static Pick of(int[] rows) {
      boolean ascending = true;
      for (int i = 1; i < rows.length; i++) {
        ascending &= rows[i - 1] < rows[i];
      }
      boolean neighbours =
          ascending && rows.length > 0 && rows[rows.length - 1] - rows[0] == rows.length - 1;
      return neighbours ? new Pick(rows[0], null, true) : new Pick(0, rows, ascending);
    }

    int row(int index) {
      return listed == null ? first + index : listed[first + index];
    }

    boolean areNeighbours(int from, int count) {
      return listed == null || (ascending && row(from + count - 1) - row(from) == count - 1);
    }

    Pick take(int[] indexes) {
      if (listed == null && first == 0) {
        return of(indexes);
      }
      int[] rows = new int[indexes.length];
      Arrays.setAll(rows, i -> row(indexes[i]));
      return of(rows);
    }
  }

  private record Source(Block block, int column, ColumnType type, Pick pick) {}

  private final int rows;
  private final List<Source> sources;
  private int[] picked = {};

  private BlockView(int rows, List<Source> sources) {
    this.rows = rows;
    this.sources = sources;
  }

  /** All of a block, with columns of nulls added if there are more types than it has columns. */
  public static BlockView of(Block block, List<ColumnType> types) {
    List<Source> sources =
        new ArrayList<>(block instanceof BlockView view ? view.sources : List.of());
    for (int column = sources.size(); column < Math.max(block.width(), types.size()); column++) {
      ColumnType type = column < block.width() ? block.type(column) : types.get(column);
      sources.add(new Source(block, column, type, Pick.ALL));
    }
    return new BlockView(block.rows(), sources);
  }

  public static BlockView of(Block block) {
    return of(block, List.of());
  }

  /** The given rows, in the given order. It keeps the array. */
  public BlockView take(int[] selected) {
    IdentityHashMap<Pick, Pick> taken = new IdentityHashMap<>();
    return repick(selected.length, pick -> taken.computeIfAbsent(pick, _ -> pick.take(selected)));
  }

  public BlockView slice(int from, int to) {
    IdentityHashMap<Pick, Pick> sliced = new IdentityHashMap<>();
    return repick(
        to - from,
        pick ->
            sliced.computeIfAbsent(
                pick, _ -> new Pick(pick.first() + from, pick.listed(), pick.ascending())));
  }

  private BlockView repick(int count, UnaryOperator<Pick> change) {
    return new BlockView(
        count,
        sources.stream()
            .map(each ->
                new Source(each.block(), each.column(), each.type(), change.apply(each.pick())))
            .toList());
  }

  /** These columns, and then those of a block with at least as many rows. */
  public BlockView beside(Block other) {
    List<Source> both = new ArrayList<>(sources);
    both.addAll(of(other).sources);
    return new BlockView(rows, both);
  }

  /** The same, with only nulls in some columns. */
  public BlockView emptied(int[] columns) {
    List<Source> kept = new ArrayList<>(sources);
    for (int column : columns) {
      Source old = kept.get(column);
      kept.set(column, new Source(old.block(), old.block().width(), old.type(), old.pick()));
    }
    return new BlockView(rows, kept);
  }

  /** The given columns, in the given order. */
  public BlockView project(int[] columns) {
    return new BlockView(rows, IntStream.of(columns).mapToObj(sources::get).toList());
  }

  @Override
  public int rows() {
    return rows;
  }

  @Override
  public int width() {
    return sources.size();
  }

  @Override
  public ColumnType type(int column) {
    return sources.get(column).type();
  }

  @Override
  public int sortColumn(int position) {
    return -1;
  }

  @Override
  public long get(int column, int row) {
    if (column >= width()) {
      return 0;
    }
    Source source = sources.get(column);
    return source.block().get(source.column(), source.pick().row(row));
  }

  @Override
  public void read(int column, int from, int count, long[] out) {
    if (column >= width() || count == 0) {
      Arrays.fill(out, 0, count, 0);
      return;
    }
    Source source = sources.get(column);
    Pick pick = source.pick();
    int[] listed = pick.listed();
    if (listed == null || pick.areNeighbours(from, count)) {
      source.block().read(source.column(), pick.row(from), count, out);
    } else {
      System.arraycopy(listed, pick.first() + from, picked(count), 0, count);
      source.block().gather(source.column(), picked, count, out);
    }
  }

  @Override
  public void gather(int column, int[] selected, int count, long[] out) {
    if (column >= width()) {
      Arrays.fill(out, 0, count, 0);
      return;
    }
    Source source = sources.get(column);
    int[] mapped = picked(count);
    for (int i = 0; i < count; i++) {
      mapped[i] = source.pick().row(selected[i]);
    }
    source.block().gather(source.column(), mapped, count, out);
  }

  private int[] picked(int count) {
    if (picked.length < count) {
      picked = new int[Math.max(count, Math.min(rows, 2 * picked.length))];
    }
    return picked;
  }

  @Override
  public boolean hasNulls(int column) {
    return column >= width() || sources.get(column).block().hasNulls(sources.get(column).column());
  }

  @Override
  public boolean isNull(int column, int row) {
    if (column >= width()) {
      return true;
    }
    Source source = sources.get(column);
    return source.block().isNull(source.column(), source.pick().row(row));
  }

  @Override
  public void readNulls(int column, int from, int count, boolean[] out) {
    if (column >= width() || !hasNulls(column)) {
      Arrays.fill(out, 0, count, column >= width());
      return;
    }
    Source source = sources.get(column);
    for (int i = 0; i < count; i++) {
      out[i] = source.block().isNull(source.column(), source.pick().row(from + i));
    }
  }

  @Override
  public Dictionary dictionary(int column) {
    return column < width()
        ? sources.get(column).block().dictionary(sources.get(column).column())
        : Dictionary.EMPTY;
  }

  @Override
  public long min(int column) {
    return column < width()
        ? sources.get(column).block().min(sources.get(column).column())
        : Long.MAX_VALUE;
  }

  @Override
  public long max(int column) {
    return column < width()
        ? sources.get(column).block().max(sources.get(column).column())
        : Long.MIN_VALUE;
  }

  @Override
  public long keyRange(long key) {
    throw new UnsupportedOperationException("A view has no sort order");
  }
}
