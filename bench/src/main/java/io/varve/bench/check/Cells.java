package io.varve.bench.check;

import io.varve.bench.workload.Dimension;
import io.varve.bench.workload.Grain;
import io.varve.bench.workload.Query;
import io.varve.bench.workload.QueryShape;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;

/** The rows of a dashboard's answer, compact, and sorted by a key of group and time bucket. */
public final class Cells {
  /** A bucket is kept as its minute since 1970, which fits in these bits until 2097. */
  private static final int MINUTE_BITS = 26;

  private static final long MINUTE = Grain.MINUTE.millis();

  /** The keys, then the sums, then the counts. */
  private final long[] values;

  private final int size;
  private final long cutoff;

  private Cells(long[] values, long cutoff) {
    this.values = values;
    this.size = values.length / 3;
    this.cutoff = cutoff;
  }

  /** Reads an answer, and checks what needs no data: its form, order, limit and distinct keys. */
  static Cells parse(Query query, byte[] body) throws WrongAnswer {
    QueryShape shape = query.shape();
    LongArrayList keys = new LongArrayList();
    LongArrayList sums = new LongArrayList();
    LongArrayList counts = new LongArrayList();
    Rows.forEach(
        body,
        row -> {
          long key = readKey(query, row);
          long sum = row.number();
          long count = shape.counts() ? row.number() : 1;
          if (key == 0 && sum == -1 && count == 0 && shape.groups().isEmpty()) {
            return; // The one row that an aggregate without groups gives over no rows.
          }
          check(sum >= 0 && count > 0, "a null sum, or a group of no rows");
          check(
              keys.isEmpty() || inOrder(shape, keys.topLong(), sums.topLong(), key, sum), "order");
          keys.add(key);
          sums.add(sum);
          counts.add(count);
        });
    check(shape.top() == 0 || keys.size() <= shape.top(), "more rows than the limit");
    boolean cut = shape.top() > 0 && keys.size() == shape.top();
    return new Cells(sorted(keys, sums, counts), cut ? sums.topLong() : -1);
  }

  static long key(long group, long bucket) {
    return group << MINUTE_BITS | bucket / MINUTE;
  }

  int size() {
    return size;
  }

  long bytes() {
    return (long) Long.BYTES * values.length;
  }

  /** The highest sum that a group can have and be left out by a limit, or -1 if none is. */
  long cutoff() {
    return cutoff;
  }

  /** The row with this key, or a negative number. */
  int find(long key) {
    return Arrays.binarySearch(values, 0, size, key);
  }

  /** The codes of a row's group, as the digits of one number. */
  long group(int row) {
    return values[row] >>> MINUTE_BITS;
  }

  long bucket(int row) {
    return (values[row] & ((1L << MINUTE_BITS) - 1)) * MINUTE;
  }

  long sum(int row) {
    return values[size + row];
  }

  long count(int row) {
    return values[2 * size + row];
  }

  private static long readKey(Query query, Rows row) throws WrongAnswer {
    long bucket = 0;
    Grain grain = query.shape().bucket();
    if (grain != null) {
      bucket = row.time();
      check(bucket > 0 && bucket < query.to(), "a bucket outside the window");
      check(bucket == grain.floor(bucket, query.zone()), "a bucket off its boundary");
    }
    long group = 0;
    for (Dimension dimension : query.shape().groups()) {
      int code = dimension.code(row.text());
      check(code >= 0, "a group value that was never sent");
      group = group * dimension.size() + code;
    }
    return key(group, bucket);
  }

  private static boolean inOrder(QueryShape shape, long lastKey, long lastSum, long key, long sum) {
    long minutes = (1L << MINUTE_BITS) - 1;
    return shape.top() > 0 ? sum <= lastSum : (lastKey & minutes) <= (key & minutes);
  }

  private static long[] sorted(LongArrayList keys, LongArrayList sums, LongArrayList counts)
      throws WrongAnswer {
    int size = keys.size();
    int[] order = IntStream.range(0, size).toArray();
    IntArrays.quickSort(order, (a, b) -> Long.compare(keys.getLong(a), keys.getLong(b)));
    long[] values = new long[3 * size];
    for (int row = 0; row < size; row++) {
      values[row] = keys.getLong(order[row]);
      values[size + row] = sums.getLong(order[row]);
      values[2 * size + row] = counts.getLong(order[row]);
      check(row == 0 || values[row] != values[row - 1], "one group twice");
    }
    return values;
  }

  private static void check(boolean holds, String fault) throws WrongAnswer {
    if (!holds) {
      throw new WrongAnswer("malformed: " + fault);
    }
  }
}
