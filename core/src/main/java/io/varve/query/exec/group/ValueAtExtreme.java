package io.varve.query.exec.group;

import io.netty.buffer.ByteBuf;
import io.varve.query.exec.kernel.Cells;
import io.varve.query.exec.kernel.Doubles;
import io.varve.query.exec.kernel.StringPool;
import io.varve.rpc.Wire;
import io.varve.schema.ColumnType;
import java.util.Arrays;
import java.util.Objects;

/**
 * EARLIEST or LATEST. Of values at the same time it takes the least or the greatest, so that the
 * order in which rows are read changes nothing.
 */
final class ValueAtExtreme implements Accumulator {
  private final ColumnType type;
  private final StringPool strings;
  private final boolean latest;
  private boolean[] seen = {};
  private long[] times = {};
  private long[] numbers = {};
  private String[] texts = {};
  private long textBytes;

  ValueAtExtreme(ColumnType type, StringPool strings, boolean latest) {
    this.type = type;
    this.strings = strings;
    this.latest = latest;
  }

  @Override
  public void grow(int capacity) {
    int known = texts.length;
    seen = Arrays.copyOf(seen, capacity);
    times = Arrays.copyOf(times, capacity);
    numbers = Arrays.copyOf(numbers, capacity);
    texts = Arrays.copyOf(texts, capacity);
    Arrays.fill(texts, known, capacity, "");
  }

  @Override
  public void add(GroupsOfRows groups, Operands operands) {
    int[] groupOfRow = groups.groupOfRow();
    long[] order = Objects.requireNonNull(operands.factors());
    for (int row = 0; row < groups.rows(); row++) {
      int group = groupOfRow[row];
      if (operands.takes(row)
          && (!seen[group] || (latest ? order[row] >= times[group] : order[row] <= times[group]))) {
        long value = operands.values()[row];
        switch (type) {
          case STRING -> offer(group, order[row], 0, strings.text(value));
          case DOUBLE -> offer(group, order[row], Doubles.toOrdered(value), "");
          default -> offer(group, order[row], value, "");
        }
      }
    }
  }

  private void offer(int group, long time, long number, String text) {
    int comparison =
        time != times[group]
            ? Long.compare(time, times[group])
            : number != numbers[group]
                ? Long.compare(number, numbers[group])
                : text.compareTo(texts[group]);
    if (!seen[group] || (latest ? comparison > 0 : comparison < 0)) {
      seen[group] = true;
      times[group] = time;
      numbers[group] = number;
      if (type == ColumnType.STRING) {
        textBytes += bytesOf(text) - bytesOf(texts[group]);
        texts[group] = text;
      }
    }
  }

  private static long bytesOf(String text) {
    return text.isEmpty() ? 0 : StringPool.bytesOf(text);
  }

  @Override
  public void write(int[] groups, ByteBuf out) {
    for (int group : groups) {
      out.writeBoolean(seen[group]);
      if (seen[group]) {
        Wire.writeString(out.writeLongLE(times[group]).writeLongLE(numbers[group]), texts[group]);
      }
    }
  }

  @Override
  public void merge(ByteBuf in, Renumbering renumbering) {
    for (int group : renumbering.groups()) {
      if (in.readBoolean()) {
        offer(group, in.readLongLE(), in.readLongLE(), Wire.readString(in));
      }
    }
  }

  @Override
  public void results(int from, int count, Cells out) {
    boolean[] nulls = out.writableNulls(0);
    for (int i = 0; i < count; i++) {
      nulls[i] = !seen[from + i];
      out.values[i] =
          switch (type) {
            case STRING -> strings.idOf(texts[from + i]);
            case DOUBLE -> Doubles.fromOrdered(numbers[from + i]);
            default -> numbers[from + i];
          };
    }
  }

  @Override
  public long bytes() {
    return (2L * Long.BYTES + Integer.BYTES + 1) * seen.length + textBytes;
  }
}
