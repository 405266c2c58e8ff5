package io.varve.segment.sort;

import io.varve.schema.ColumnType;
import io.varve.segment.bytes.HeapBudget;
import io.varve.segment.column.Block;
import io.varve.segment.column.BlockView;
import io.varve.segment.column.Chunk;
import io.varve.segment.column.Dictionary;
import io.varve.segment.column.Recoder;
import io.varve.segment.column.Utf8List;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;

/** One column of several blocks. Its strings have one dictionary, sorted, of those in use. */
public final class JoinedColumn implements AutoCloseable {
  private static final int[] NONE = {};

  /** An entry of a hash map that is doubling. */
  private static final int MAP_BYTES_PER_ROW = 32;

  private final List<BlockView> parts;
  private final int column;
  private final ColumnType type;
  private final HeapBudget budget;
  private final StringUnion union;
  private boolean nullable;
  private long min = Long.MAX_VALUE;
  private long max = Long.MIN_VALUE;

  /** For each row of each part, its string's id. Codes are known only once all are sorted. */
  private final int[][] ids;

  private int[] idOfCode = NONE;
  private int[] codeOfId = NONE;

  JoinedColumn(List<BlockView> parts, int column, Chunk work, HeapBudget parent) {
    this.parts = parts;
    this.column = column;
    type = parts.getFirst().type(column);
    budget = parent.scope();
    union = new StringUnion(budget.scope());
    ids = new int[type == ColumnType.STRING ? parts.size() : 0][];
    for (Block part : parts) {
      nullable |= part.hasNulls(column);
      min = Math.min(min, part.min(column));
      max = Math.max(max, part.max(column));
    }
    if (type == ColumnType.STRING) {
      joinStrings(work);
    }
  }

  @SuppressWarnings("ReferenceEquality") // Codes mean the same only in the very same dictionary.
  private void joinStrings(Chunk work) {
    for (int first = 0, end; first < ids.length; first = end) {
      Dictionary shared = parts.get(first).dictionary(column);
      for (end = first; end < ids.length && parts.get(end).dictionary(column) == shared; end++) {
        ids[end] = codesOf(parts.get(end), work);
      }
      translate(shared, Arrays.asList(ids).subList(first, end));
    }
    idOfCode = union.sort();
    codeOfId = new int[Math.max(1, idOfCode.length)];
    for (int code = 0; code < idOfCode.length; code++) {
      codeOfId[idOfCode[code]] = code;
    }
    min = 0;
    max = idOfCode.length - 1L;
  }

  /** Each row's code plus one, or 0 for a null. */
  private int[] codesOf(Block part, Chunk work) {
    budget.take((long) part.rows() * Integer.BYTES);
    int[] codes = new int[part.rows()];
    for (int from = 0; from < codes.length; from += work.size) {
      work.load(part, column, from, Math.min(work.values.length, codes.length - from));
      long[] values = work.values;
      for (int i = 0, size = work.size; i < size; i++) {
        codes[from + i] = (int) values[i] + 1;
      }
      for (int i = 0; work.nullable && i < work.size; i++) {
        codes[from + i] = work.nulls[i] ? 0 : codes[from + i];
      }
    }
    return codes;
  }

  /** Turns the results of {@link #codesOf} into ids, and a null into any id. */
  private void translate(Dictionary dictionary, List<int[]> codes) {
    int rows = codes.stream().mapToInt(each -> each.length).sum();
    try (HeapBudget scope = budget.scope()) {
      if (Recoder.isSparse(dictionary, rows)) {
        scope.take((long) rows * MAP_BYTES_PER_ROW);
        translateByMap(dictionary, codes);
      } else {
        scope.take((dictionary.size() + 1L) * Integer.BYTES);
        translateByTable(dictionary, codes);
      }
    }
  }

  /** Looks the strings up in the order of their codes, which is how they lie in a file. */
  private void translateByTable(Dictionary dictionary, List<int[]> codes) {
    int[] table = new int[dictionary.size() + 1];
    for (int[] own : codes) {
      for (int code : own) {
        table[code] = 1;
      }
    }
    table[0] = 0;
    int[] batch = new int[StringUnion.AT_ONCE];
    for (int from = 1, to = 1; from < table.length; from = to) {
      int count = 0;
      for (long bytes = 0;
          to < table.length && count < batch.length && bytes < Dictionary.BYTES_AT_ONCE;
          to++) {
        if (table[to] != 0) {
          batch[count++] = to - 1;
          bytes += dictionary.lengthOf(to - 1);
        }
      }
      union.replaceCodes(dictionary, batch, count);
      for (int code = from, next = 0; code < to; code++) {
        table[code] = table[code] == 0 ? 0 : batch[next++];
      }
    }
    for (int[] own : codes) {
      for (int row = 0; row < own.length; row++) {
        own[row] = table[own[row]];
      }
    }
  }

  private void translateByMap(Dictionary dictionary, List<int[]> codes) {
    Int2IntMap known = new Int2IntOpenHashMap();
    IntUnaryOperator lookUp = code -> code == 0 ? 0 : union.add(dictionary, code - 1);
    for (int[] own : codes) {
      Arrays.setAll(own, row -> known.computeIfAbsent(own[row], lookUp));
    }
  }

  /** Its type, and bounds that may be loose. */
  KeyPacking.Key asKey() {
    return new KeyPacking.Key(type, min, max, nullable);
  }

  public ColumnType type() {
    return type;
  }

  public boolean nullable() {
    return nullable;
  }

  /** The column's strings, in no order. */
  public Utf8List strings() {
    return union.strings();
  }

  /** For each code, its index in {@link #strings}. */
  public int[] idOfCode() {
    return idOfCode;
  }

  void read(int part, int from, int count, Chunk out) {
    if (type != ColumnType.STRING) {
      out.load(parts.get(part), column, from, count);
      return;
    }
    out.loadNulls(parts.get(part), column, from, count);
    int[] own = ids[part];
    long[] values = out.values;
    for (int i = 0; i < count; i++) {
      values[i] = codeOfId[own[from + i]];
    }
    for (int i = 0; out.nullable && i < count; i++) {
      values[i] = out.nulls[i] ? 0 : values[i];
    }
  }

  @Override
  public void close() {
    budget.close();
  }
}
