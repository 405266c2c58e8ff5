package io.varve.query.exec.group;

import io.netty.buffer.ByteBuf;
import io.varve.query.exec.kernel.Cells;
import io.varve.query.exec.kernel.KeptStrings;
import io.varve.query.exec.kernel.KeyIds;
import io.varve.query.exec.kernel.Scratch;
import io.varve.query.exec.kernel.Workspace;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An exact DISTINCT aggregate: it passes on each pair of group and value the first time only. */
final class Distinct implements Accumulator {

  private final @Nullable KeptStrings<KeyIds> strings;
  private final GroupTable pairs = new GroupTable(2);
  private final long[] pairGroups;
  private final long[] pairValues;
  private final GroupsOfRows lookup;
  private final GroupsOfRows fresh;
  private Accumulator inner;
  private boolean settled;

  /** {@code strings} keeps the values if they are strings. */
  Distinct(
      Accumulator inner,
      @Nullable KeptStrings<KeyIds> strings,
      Workspace workspace,
      boolean shortcuts) {
    Scratch scratch = workspace.scratch();
    this.inner = inner;
    this.strings = strings;
    pairGroups = scratch.cells().values;
    pairValues = scratch.cells().values;
    lookup = new GroupsOfRows(scratch, shortcuts ? new DirectIndex(2, workspace) : null);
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
    if (operands.skip() == null) {
      System.arraycopy(operands.values(), 0, pairValues, 0, groups.rows());
      for (int row = 0; row < groups.rows(); row++) {
        pairGroups[row] = groupOfRow[row];
      }
      return groups.rows();
    }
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
    if (count == 0) {
      return;
    }
    int first = pairs.size();
    lookup.assign(pairs, new long[][] {pairGroups, pairValues}, 0, count);
    int[] groupOfRow = fresh.assignByHand(pairs.size() - first);
    for (int i = 0; i < fresh.rows(); i++) {
      groupOfRow[i] = (int) pairs.word(first + i, 0);
      pairValues[i] = pairs.word(first + i, 1);
    }
    inner.add(fresh, new Operands(pairValues, null, null, null));
  }

  int pairs() {
    return pairs.size();
  }

  /** Starts again with no values, and with a new accumulator behind it. */
  void clear(Accumulator emptyInner) {
    pairs.clear();
    lookup.clear();
    inner = emptyInner;
    settled = false;
  }

  /** Promises that none of its values will come again, in any scan, so that they can be dropped. */
  void settle() {
    pairs.clear();
    lookup.clear();
    settled = true;
  }

  /** Lists the pairs in each of the {@link GroupParts}: that of their group. */
  int[][] divideByGroup(long[] groupHashes) {
    long[] hashes = new long[pairs.size()];
    Arrays.setAll(hashes, pair -> groupHashes[(int) pairs.word(pair, 0)]);
    return GroupParts.divide(hashes);
  }

  /** The same by their value, for a stage that has only one group. */
  int[][] divideByValue(int[] stringHashes) {
    long[] hashes = new long[pairs.size()];
    for (int pair = 0; pair < hashes.length; pair++) {
      long value = pairs.word(pair, 1);
      hashes[pair] = GroupParts.mix(0, strings == null ? value : stringHashes[(int) value]);
    }
    return GroupParts.divide(hashes);
  }

  /** Only for all the groups, in order. */
  @Override
  public void write(int[] groups, ByteBuf out) {
    if (settled) {
      inner.write(groups, out.writeBoolean(true));
    } else {
      write(Grouper.upTo(pairs.size()), groups, null, out);
    }
  }

  /**
   * Writes some pairs.
   *
   * @param places where each group stands among those written
   * @param picked renumbers strings, unless all are written
   */
  void write(int[] listed, int[] places, @Nullable PickedStrings picked, ByteBuf out) {
    out.writeBoolean(false).writeIntLE(listed.length);
    for (int from = 0; from < listed.length; from += Cells.CAPACITY) {
      int count = Math.min(listed.length - from, Cells.CAPACITY);
      pairs.gather(0, listed, from, count, pairGroups);
      pairs.gather(1, listed, from, count, pairValues);
      for (int i = 0; i < count; i++) {
        pairGroups[i] = places[(int) pairGroups[i]];
      }
      for (int i = 0; picked != null && strings != null && i < count; i++) {
        pairValues[i] = picked.pick((int) pairValues[i]);
      }
      PackedLongs.write(pairGroups, count, out);
      PackedLongs.write(pairValues, count, out);
    }
  }

  @Override
  public void merge(ByteBuf in, Renumbering renumbering) {
    if (in.readBoolean()) {
      settled = true;
      inner.merge(in, renumbering);
      return;
    }
    int[] groups = renumbering.groups();
    for (int left = in.readIntLE(); left > 0; left -= Cells.CAPACITY) {
      int count = Math.min(left, Cells.CAPACITY);
      PackedLongs.read(in, pairGroups, count);
      PackedLongs.read(in, pairValues, count);
      // Pairs that were divided by value come without their group, which is always 0.
      for (int i = 0; groups.length > 0 && i < count; i++) {
        pairGroups[i] = groups[(int) pairGroups[i]];
      }
      for (int i = 0; strings != null && i < count; i++) {
        pairValues[i] = renumbering.strings()[(int) pairValues[i]];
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
