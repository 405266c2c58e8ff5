package io.varve.query.exec.group;

import io.netty.buffer.ByteBuf;
import io.varve.base.Texts;
import io.varve.query.exec.kernel.Cells;
import io.varve.query.exec.kernel.Doubles;
import io.varve.query.exec.kernel.StringPool;
import io.varve.query.plan.Aggregate;
import io.varve.query.plan.SortKey;
import io.varve.rpc.Wire;
import io.varve.schema.ColumnType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Collectors;

/**
 * STRING_AGG. Values that its order leaves equal are sorted by themselves, so one answer is right.
 */
final class JoinedStrings implements Accumulator {
  private static final int ITEM_BYTES = 64;

  /** A value with its sort key, which is a number or text. */
  private record Item(long number, String text, String value) {}

  private final Aggregate aggregate;
  private final ColumnType keyType;
  private final Comparator<Item> order;
  private final StringPool strings;
  private final List<Collection<Item>> items = new ArrayList<>();
  private long bytes;

  JoinedStrings(Aggregate aggregate, StringPool strings) {
    this.aggregate = aggregate;
    this.strings = strings;
    SortKey key = aggregate.order();
    keyType = key == null ? ColumnType.LONG : key.expr().type();
    Comparator<Item> ascending = Comparator.comparingLong(Item::number).thenComparing(Item::text);
    order =
        (key != null && key.descending() ? ascending.reversed() : ascending)
            .thenComparing(Item::value);
  }

  @Override
  public void grow(int capacity) {
    items.addAll(Collections.nCopies(capacity - items.size(), List.of()));
  }

  @Override
  public void add(GroupsOfRows groups, Operands operands) {
    int[] groupOfRow = groups.groupOfRow();
    long[] keys = operands.factors();
    for (int row = 0; row < groups.rows(); row++) {
      if (operands.takes(row)) {
        long key = keys == null ? 0 : keys[row];
        String value = strings.text(operands.values()[row]);
        add(
            groupOfRow[row],
            keyType == ColumnType.STRING
                ? new Item(0, strings.text(key), value)
                : new Item(keyType == ColumnType.DOUBLE ? Doubles.toOrdered(key) : key, "", value));
      }
    }
  }

  private void add(int group, Item item) {
    if (items.get(group).isEmpty()) {
      items.set(group, aggregate.distinct() ? new HashSet<>() : new ArrayList<>());
      bytes += ITEM_BYTES;
    }
    if (items.get(group).add(item)) {
      bytes +=
          ITEM_BYTES
              + Texts.heapBytes(item.text)
              + 2L * (Texts.heapBytes(item.value) + Texts.heapBytes(aggregate.separator()));
    }
  }

  @Override
  public void write(int[] groups, ByteBuf out) {
    for (int group : groups) {
      out.writeIntLE(items.get(group).size());
      for (Item item : items.get(group)) {
        Wire.writeString(out.writeLongLE(item.number), item.text);
        Wire.writeString(out, item.value);
      }
    }
  }

  @Override
  public void merge(ByteBuf in, Renumbering renumbering) {
    for (int group : renumbering.groups()) {
      for (int left = in.readIntLE(); left > 0; left--) {
        add(group, new Item(in.readLongLE(), Wire.readString(in), Wire.readString(in)));
      }
    }
  }

  @Override
  public void results(int from, int count, Cells out) {
    boolean[] nulls = out.writableNulls(0);
    for (int i = 0; i < count; i++) {
      Collection<Item> group = items.get(from + i);
      nulls[i] = group.isEmpty();
      out.values[i] =
          strings.idOf(
              group.stream()
                  .sorted(order)
                  .map(Item::value)
                  .collect(Collectors.joining(aggregate.separator())));
    }
  }

  @Override
  public long bytes() {
    return bytes + (long) items.size() * Integer.BYTES;
  }
}
