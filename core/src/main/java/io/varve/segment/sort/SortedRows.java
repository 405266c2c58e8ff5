package io.varve.segment.sort;

import io.varve.schema.ColumnType;
import io.varve.schema.TableSchema;
import io.varve.segment.bytes.HeapBudget;
import io.varve.segment.column.Block;
import io.varve.segment.column.BlockView;
import io.varve.segment.column.Chunk;
import io.varve.segment.column.Dictionary;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.RowSorter;
import io.varve.segment.column.Vector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The rows of some blocks in stable order of {@code clusterBy} and time, without a copy of them.
 *
 * <p>Once each part is in order, a chunk of the result is one slice of each part, interleaved. So a
 * column is read from front to back, and shuffled only within the processor's cache.
 */
public final class SortedRows {
  /** A word, a row number and as much to spare, and then each row's part. */
  private static final int SORT_BYTES_PER_ROW = 32;

  /**
   * How to make one chunk.
   *
   * @param slices a part, a first row and a count, for each slice
   * @param order where each row lies in the slices put end to end, unless there is only one
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Recipe(int[] slices, char @Nullable [] order) {}

  private final List<BlockView> parts;
  private final int rows;
  private final HeapBudget budget;
  private final List<Recipe> recipes = new ArrayList<>();
  private final Map<Integer, JoinedColumn> joined = new HashMap<>();
  private final Chunk slice;
  private final Chunk slices;
  private final Chunk sorted;

  /** How many rows of each part the recipes use so far. */
  private final int[] used;

  public SortedRows(TableSchema schema, List<? extends Block> blocks, HeapBudget budget) {
    this(schema.types(), RowBatch.sortColumnsOf(schema), blocks, budget);
  }

  /** In the order of any columns. Those beyond the {@code known} types have the blocks' own. */
  public SortedRows(
      List<ColumnType> known, int[] sortColumns, List<? extends Block> blocks, HeapBudget budget) {
    this.budget = budget;
    List<ColumnType> types = new ArrayList<>(known);
    for (Block block : blocks) {
      while (types.size() < block.width()) {
        types.add(block.type(types.size()));
      }
    }
    parts = new ArrayList<>();
    blocks.stream()
        .filter(block -> block.rows() > 0)
        .forEach(block -> parts.add(BlockView.of(block, types)));
    rows = Math.toIntExact(parts.stream().mapToLong(Block::rows).sum());
    if (rows == 0) {
      throw new IllegalArgumentException("A segment needs a row");
    }
    slice = new Chunk(rows);
    slices = new Chunk(parts.size() > 1 ? rows : 0);
    sorted = new Chunk(parts.size() > 1 ? rows : 0);
    used = new int[parts.size()];
    if (!merge(Arrays.stream(sortColumns).mapToObj(this::column).toList())) {
      sort(sortColumns);
    }
  }

  private boolean merge(List<JoinedColumn> keys) {
    try (HeapBudget merging = budget.scope()) {
      merging.take(Tournament.heapBytes(parts));
      Tournament tournament = new Tournament(parts, keys, slice);
      int[] partOfRow = new int[slice.values.length];
      for (int from = 0; from < rows; from += partOfRow.length) {
        int count = Math.min(partOfRow.length, rows - from);
        if (!tournament.fitsKeys() || !tournament.advance(partOfRow, count)) {
          recipes.clear();
          Arrays.fill(used, 0);
          return false;
        }
        addRecipe(partOfRow, 0, count);
      }
      return true;
    }
  }

  /** For parts in any order: sorts all rows, and then views each part in that order. */
  private void sort(int[] sortColumns) {
    budget.take((long) rows * Integer.BYTES);
    try (HeapBudget sorting = budget.scope()) {
      sorting.take(rows * (SORT_BYTES_PER_ROW + (Long.BYTES + 1L) * sortColumns.length));
      int[] order = RowSorter.order(Arrays.stream(sortColumns).mapToObj(this::copy).toList(), rows);
      int[] partOfRow = reorderParts(order);
      for (int from = 0; from < rows; from += Chunk.MAX_ROWS) {
        addRecipe(partOfRow, from, Math.min(Chunk.MAX_ROWS, rows - from));
      }
    }
  }

  private Vector copy(int index) {
    JoinedColumn column = column(index);
    long[] values = new long[rows];
    boolean[] nulls = column.nullable() ? new boolean[rows] : null;
    for (int part = 0, at = 0; part < parts.size(); part++) {
      for (int from = 0; from < parts.get(part).rows(); from += slice.size, at += slice.size) {
        column.read(part, from, Math.min(Chunk.MAX_ROWS, parts.get(part).rows() - from), slice);
        System.arraycopy(slice.values, 0, values, at, slice.size);
        if (nulls != null && slice.nullable) {
          System.arraycopy(slice.nulls, 0, nulls, at, slice.size);
        }
      }
    }
    release(index);
    return new Vector(column.type(), values, nulls, Dictionary.EMPTY);
  }

  /** Takes an order of all parts' rows end to end, and returns the part of each row in it. */
  private int[] reorderParts(int[] order) {
    int[] owners = new int[rows];
    if (parts.size() == 1) {
      parts.set(0, parts.getFirst().take(order));
      return owners;
    }
    int[] firsts = new int[parts.size() + 1];
    int[][] orders = new int[parts.size()][];
    for (int part = 0; part < orders.length; part++) {
      orders[part] = new int[parts.get(part).rows()];
      firsts[part + 1] = firsts[part] + orders[part].length;
      Arrays.fill(owners, firsts[part], firsts[part + 1], part);
    }
    int[] filled = new int[orders.length];
    for (int i = 0; i < rows; i++) {
      int part = owners[order[i]];
      orders[part][filled[part]++] = order[i] - firsts[part];
      order[i] = part;
    }
    for (int part = 0; part < orders.length; part++) {
      parts.set(part, parts.get(part).take(orders[part]));
    }
    return order;
  }

  private void addRecipe(int[] partOfRow, int from, int count) {
    int[] next = new int[parts.size()];
    if (next.length == 1) {
      next[0] = count;
    }
    for (int i = 0; next.length > 1 && i < count; i++) {
      next[partOfRow[from + i]]++;
    }
    IntArrayList cuts = new IntArrayList();
    for (int part = 0, at = 0; part < next.length; part++) {
      int size = next[part];
      if (size > 0) {
        cuts.add(part);
        cuts.add(used[part]);
        cuts.add(size);
      }
      used[part] += size;
      next[part] = at;
      at += size;
    }
    char[] order = cuts.size() == 3 ? null : new char[count];
    for (int i = 0; order != null && i < count; i++) {
      order[i] = (char) next[partOfRow[from + i]]++;
    }
    budget.take((long) cuts.size() * Integer.BYTES + (order == null ? 0 : count * 2L));
    recipes.add(new Recipe(cuts.toIntArray(), order));
  }

  public int rows() {
    return rows;
  }

  public int width() {
    return parts.getFirst().width();
  }

  /** A column, which takes memory until it is released. */
  public JoinedColumn column(int index) {
    return joined.computeIfAbsent(index, _ -> new JoinedColumn(parts, index, slice, budget));
  }

  public void release(int index) {
    column(index).close();
    joined.remove(index);
  }

  /** Hands over a column in order, in chunks of whole pages. The sink may change their values. */
  public void read(JoinedColumn column, Consumer<Chunk> sink) {
    for (Recipe recipe : recipes) {
      int[] cuts = recipe.slices();
      char[] order = recipe.order();
      if (order == null) {
        column.read(cuts[0], cuts[1], cuts[2], slice);
        sink.accept(slice);
        continue;
      }
      slices.clear(column.nullable());
      for (int at = 0; at < cuts.length; at += 3) {
        column.read(cuts[at], cuts[at + 1], cuts[at + 2], slice);
        slices.append(slice);
      }
      sorted.permute(slices, order);
      sink.accept(sorted);
    }
  }
}
