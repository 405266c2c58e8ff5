package io.varve.query.exec.group;

import io.netty.buffer.ByteBuf;
import io.varve.query.exec.kernel.Cells;
import io.varve.query.exec.kernel.KeptStrings;
import io.varve.query.exec.kernel.KeyIds;
import io.varve.query.exec.kernel.Scratch;
import org.jspecify.annotations.Nullable;

/** An exact DISTINCT aggregate: it passes on each pair of group and value the first time only. */
final class Distinct implements Accumulator {
  private final Accumulator inner;
  private final @Nullable KeptStrings<KeyIds> strings;
  private final GroupTable pairs = new GroupTable(2);
  private final long[] pairGroups;
  private final long[] pairValues;
  private final int[] numbers;
  private final GroupsOfRows fresh;

  /** {@code strings} keeps the values if they are strings. */
  Distinct(Accumulator inner, @Nullable KeptStrings<KeyIds> strings, Scratch scratch) {
    this.inner = inner;
    this.strings = strings;
    pairGroups = scratch.cells().values;
    pairValues = scratch.cells().values;
    numbers = scratch.ints();
    fresh = new GroupsOfRows(scratch, null);
  }

  @Override
  public void grow(int capacity) {
    inner.grow(capacity);
  }

  @Override
  public void add(GroupsOfRows groups, Operands operands) {
    int count = listPairs(groups, operands);
    if (strings != null) {
      strings.keep(pairValues, null, count, pairValues, 0);
    }
    addPairs(count);
  }

  /** The same for strings that come as kept ids already. */
  void addKept(GroupsOfRows groups, Operands operands) {
    addPairs(listPairs(groups, operands));
  }

  private int listPairs(GroupsOfRows groups, Operands operands) {
    int[] groupOfRow = groups.groupOfRow();
    int count = 0;
    for (int row = 0; row < groups.rows(); row++) {
      if (operands.takes(row)) {
        pairGroups[count] = groupOfRow[row];
        pairValues[count++] = operands.values()[row];
      }
    }
    return count;
  }

  private void addPairs(int count) {
    int first = pairs.size();
    pairs.number(new long[][] {pairGroups, pairValues}, GroupsOfRows.EVERY_ROW, count, numbers);
    int[] groupOfRow = fresh.assignByHand(pairs.size() - first);
    for (int i = 0; i < fresh.rows(); i++) {
      groupOfRow[i] = (int) pairs.word(first + i, 0);
      pairValues[i] = pairs.word(first + i, 1);
    }
    inner.add(fresh, new Operands(pairValues, null, null, null));
  }

  @Override
  public void write(int groups, ByteBuf out) {
    out.writeIntLE(pairs.size());
    for (int pair = 0; pair < pairs.size(); pair++) {
      out.writeIntLE((int) pairs.word(pair, 0)).writeLongLE(pairs.word(pair, 1));
    }
  }

  @Override
  public void merge(ByteBuf in, Renumbering renumbering) {
    for (int left = in.readIntLE(); left > 0; left -= Cells.CAPACITY) {
      int count = Math.min(left, Cells.CAPACITY);
      for (int i = 0; i < count; i++) {
        pairGroups[i] = renumbering.groups()[in.readIntLE()];
        long value = in.readLongLE();
        pairValues[i] = strings == null ? value : renumbering.strings()[(int) value];
      }
      addPairs(count);
    }
  }

  @Override
  public void results(int from, int count, Cells out) {
    inner.results(from, count, out);
  }

  @Override
  public long bytes() {
    return pairs.bytes() + inner.bytes();
  }
}
