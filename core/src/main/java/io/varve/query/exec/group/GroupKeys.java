package io.varve.query.exec.group;

import io.netty.buffer.ByteBuf;
import io.varve.query.exec.kernel.Cells;
import io.varve.query.exec.kernel.CodeMemo;
import io.varve.query.exec.kernel.KeptStrings;
import io.varve.query.exec.kernel.Kernel;
import io.varve.query.exec.kernel.KeyIds;
import io.varve.query.exec.kernel.KeyStrings;
import io.varve.query.exec.kernel.Vocabulary;
import io.varve.query.exec.kernel.Workspace;
import io.varve.query.plan.Expr;
import io.varve.schema.ColumnType;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The keys of every group, as tuples of longs: first a word with a null flag for each key, then the
 * keys, where a null is 0 and a string is its kept id.
 */
final class GroupKeys {
  private static final long[] NO_NULLS = new long[Cells.CAPACITY];

  private final List<Expr> keys;
  private final Workspace workspace;
  private final KeptStrings<KeyIds> kept;
  private final GroupTable table;
  private final long[][] words;
  private final long[][] buffers;

  GroupKeys(List<Expr> keys, Workspace workspace, KeptStrings<KeyIds> kept) {
    this.keys = keys;
    this.workspace = workspace;
    this.kept = kept;
    table = new GroupTable(keys.size() + 1);
    words = new long[keys.size() + 1][];
    buffers = new long[keys.size() + 1][];
    Arrays.setAll(buffers, _ -> workspace.scratch().cells().values);
  }

  /** Without keys there is always one group. */
  int groups() {
    return keys.isEmpty() ? 1 : table.size();
  }

  int capacity() {
    return keys.isEmpty() ? 1 : table.capacity();
  }

  long bytes() {
    return table.bytes();
  }

  /** How many groups are found by hashing. */
  int hashed() {
    return table.hashed();
  }

  void clear() {
    table.clear();
  }

  private boolean isString(int key) {
    return keys.get(key).type() == ColumnType.STRING;
  }

  void assign(List<Kernel> kernels, long keptKeys, int rows, GroupsOfRows assignment) {
    if (keys.isEmpty()) {
      assignment.assignAll(rows);
      return;
    }
    words[0] = NO_NULLS;
    int firstVarying = 1;
    for (int key = 0; key < keys.size(); key++) {
      Cells cells = kernels.get(key).evaluate(rows, null);
      words[key + 1] = cells.values;
      if (isString(key) && (keptKeys >>> key & 1) == 0) {
        kept.keep(cells.values, cells.nulls, rows, buffers[key + 1], 0);
        words[key + 1] = buffers[key + 1];
      }
      if (cells.nulls != null) {
        flagNulls(key, cells.nulls, rows);
        firstVarying = 0;
      }
    }
    assignment.assign(table, words, firstVarying, rows);
  }

  private void flagNulls(int key, boolean[] nulls, int rows) {
    for (int row = 0; row < rows; row++) {
      buffers[0][row] = words[0][row] | (nulls[row] ? 1L << key : 0);
      buffers[key + 1][row] = nulls[row] ? 0 : words[key + 1][row];
    }
    words[0] = buffers[0];
    words[key + 1] = buffers[key + 1];
  }

  private static boolean isNull(long flags, int key) {
    return (flags >>> key & 1) != 0;
  }

  /** Puts one key of {@code count} groups at the start of {@code out}, whose nulls are unset. */
  void load(int key, int from, int count, Cells out) {
    for (int i = 0; i < count; i++) {
      boolean missing = isNull(table.word(from + i, 0), key);
      if (missing || out.nulls != null) {
        out.writableNulls(i)[i] = missing;
      }
      out.values[i] = table.word(from + i, key + 1);
    }
  }

  void decode(int key, int count, Cells cells) {
    if (!isString(key)) {
      return;
    }
    CodeMemo memo = workspace.scratch().codeMemo();
    long base = memo.claim(key, kept.pool().size());
    for (int i = 0; i < count; i++) {
      if (!cells.isNull(i)) {
        long tag = base + cells.values[i];
        if (memo.get(tag) == CodeMemo.ABSENT) {
          memo.put(tag, workspace.strings().idOf(kept.pool().text(cells.values[i])));
        }
        cells.values[i] = memo.get(tag);
      }
    }
  }

  /** Each group's id in {@code own}, for the one string key that {@code vocabulary} numbers. */
  int[] spell(Vocabulary vocabulary, KeyStrings own) {
    int position = 1;
    while (!isString(position - 1)) {
      position++;
    }
    int[] ids = new int[table.size()];
    for (int group = 0; group < ids.length; group++) {
      ids[group] = (int) table.word(group, position);
    }
    vocabulary.replaceIds(ids, own);
    return ids;
  }

  /**
   * A hash of each group's keys, on which all scans agree.
   *
   * @param spelled what {@link #spell} gave, or null if the groups hold their own strings' ids
   */
  long[] hashes(int @Nullable [] spelled, int[] stringHashes) {
    long[] hashes = new long[groups()];
    for (int key = 0; key < keys.size(); key++) {
      boolean text = isString(key);
      for (int group = 0; group < hashes.length; group++) {
        long word = table.word(group, key + 1);
        if (text && !isNull(table.word(group, 0), key)) {
          word = stringHashes[spelled == null ? (int) word : spelled[group]];
        }
        hashes[group] = GroupParts.mix(hashes[group], word);
      }
    }
    return hashes;
  }

  /**
   * Writes the keys of some groups.
   *
   * @param spelled what {@link #spell} gave, or null to take strings' ids as they are
   * @param picked renumbers those ids, unless all strings are written
   */
  void write(int[] groups, int @Nullable [] spelled, @Nullable PickedStrings picked, ByteBuf out) {
    out.writeIntLE(groups.length);
    long[] flags = buffers[0];
    for (int from = 0; from < groups.length && !keys.isEmpty(); from += Cells.CAPACITY) {
      int count = Math.min(groups.length - from, Cells.CAPACITY);
      table.gather(0, groups, from, count, flags);
      PackedLongs.write(flags, count, out);
      for (int key = 0; key < keys.size(); key++) {
        long[] column = buffers[key + 1];
        table.gather(key + 1, groups, from, count, column);
        if (spelled != null && isString(key)) {
          for (int i = 0; i < count; i++) {
            column[i] = spelled[groups[from + i]];
          }
        }
        if (picked != null && isString(key)) {
          for (int i = 0; i < count; i++) {
            column[i] = isNull(flags[i], key) ? 0 : picked.pick((int) column[i]);
          }
        }
        PackedLongs.write(column, count, out);
      }
    }
  }

  /**
   * Adds the groups that another scan wrote, and returns our number for each.
   *
   * @param stringIds ours for each of its strings' ids, or none if they are the same
   */
  int[] merge(ByteBuf in, int[] stringIds, GroupsOfRows assignment) {
    int[] groups = new int[in.readIntLE()];
    table.reserve(groups.length);
    assignment.expect(groups.length);
    for (int from = 0; from < groups.length && !keys.isEmpty(); from += Cells.CAPACITY) {
      int count = Math.min(groups.length - from, Cells.CAPACITY);
      readTuples(in, stringIds, count);
      assignment.assign(table, buffers, 0, count);
      System.arraycopy(assignment.groupOfRow(), 0, groups, from, count);
    }
    return groups;
  }

  private void readTuples(ByteBuf in, int[] stringIds, int count) {
    long[] flags = buffers[0];
    PackedLongs.read(in, flags, count);
    for (int key = 0; key < keys.size(); key++) {
      long[] column = buffers[key + 1];
      PackedLongs.read(in, column, count);
      int strings = isString(key) && stringIds.length > 0 ? count : 0;
      for (int row = 0; row < strings; row++) {
        column[row] = isNull(flags[row], key) ? 0 : stringIds[(int) column[row]];
      }
    }
  }
}
