package io.varve.segment;

import io.varve.schema.TableSchema;
import io.varve.segment.column.Block;
import io.varve.segment.column.BlockView;
import io.varve.segment.column.Identities;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.TextHash;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Divides the rows of some of a unique table's segments into slices of bounded size, so that all
 * rows with one identity are in one slice. It also records which rows lose. Safe for many threads.
 */
public final class IdentitySlices {
  private static final int MILLIS_A_SECOND = 1_000;

  /**
   * The rows of the {@link KeyCells cells} from {@code from} up to {@code to}. A cell with too many
   * is dealt out by hash, and this is then one of its shares.
   */
  public record Slice(int from, int to, int share, int shares) {}

  private final TableSchema schema;
  private final int[] columns;
  private final List<Segment> inputs;
  private final List<KeyRuns> runs = new ArrayList<>();
  private final List<BitSet> losers = new ArrayList<>();
  private final List<Slice> slices = new ArrayList<>();

  /**
   * Plans the slices.
   *
   * @param planBytes how much heap the plan may keep. With less, slices search for their rows.
   */
  public IdentitySlices(TableSchema schema, List<Segment> inputs, int maxRows, long planBytes) {
    this.schema = schema;
    this.inputs = inputs;
    columns = schema.identityColumns();
    long[] rows = new long[KeyCells.COUNT];
    long left = planBytes;
    for (Segment input : inputs) {
      runs.add(
          new KeyRuns(
              input.raw(), schema.keyColumn(), left, (cell, from, to) -> rows[cell] += to - from));
      left -= runs.getLast().heapBytes();
      losers.add(new BitSet(0));
    }
    for (int from = 0, to; from < rows.length; from = to) {
      long sum = rows[from];
      for (to = from + 1; to < rows.length && sum + rows[to] <= maxRows; to++) {
        sum += rows[to];
      }
      int shares = Math.toIntExact(Math.ceilDiv(sum, maxRows));
      for (int share = 0; share < shares; share++) {
        slices.add(new Slice(from, to, share, shares));
      }
    }
  }

  public List<Slice> slices() {
    return slices;
  }

  /** Reads a slice's identities. Those of earlier inputs come first. */
  public Rows read(Slice slice) {
    return new Rows(slice);
  }

  /** An input's rows that have lost. Ask once every slice is done. */
  public synchronized BitSet losersOf(int input) {
    return losers.get(input);
  }

  /** The rows of one slice. */
  public final class Rows {
    /** Each row's number in its input. */
    private final IntArrayList numbers = new IntArrayList();

    /** For each input, where its rows end. */
    private final int[] ends = new int[inputs.size()];

    private final RowBatch identities;

    private Rows(Slice slice) {
      List<BlockView> parts = new ArrayList<>();
      for (int input = 0; input < ends.length; input++) {
        var all = new Identities(inputs.get(input).raw(), columns);
        int start = numbers.size();
        runs.get(input).forEach(slice.from, slice.to, (_, from, to) -> add(slice, all, from, to));
        ends[input] = numbers.size();
        if (start < numbers.size()) {
          int[] own = Arrays.copyOfRange(numbers.elements(), start, numbers.size());
          parts.add(BlockView.of(all.block()).project(columns).take(own));
        }
      }
      identities =
          parts.isEmpty()
              ? RowBatch.empty(IntStream.of(columns).mapToObj(schema.types()::get).toList())
              : RowBatch.concat(parts);
    }

    private void add(Slice slice, Identities all, int from, int to) {
      if (slice.shares == 1) {
        for (int row = from; row < to; row++) {
          numbers.add(row);
        }
        return;
      }
      long[] times = new long[Math.min(to - from, Block.ZONE_ROWS)];
      for (int first = from; first < to; first += times.length) {
        int count = Math.min(times.length, to - first);
        all.block().read(0, first, count, times);
        for (int i = 0; i < count; i++) {
          // The time is quickest to read. But a whole second may be all that many rows have.
          long hash =
              times[i] % MILLIS_A_SECOND == 0
                  ? all.hashFrom(Identities.TIME, first + i, TextHash.PLAIN)
                  : HashCommon.mix(times[i]);
          if (Math.unsignedMultiplyHigh(hash, slice.shares) == slice.share) {
            numbers.add(first + i);
          }
        }
      }
    }

    public RowBatch identities() {
      return identities;
    }

    /** Records that some of these rows lose. */
    public void lose(BitSet rows) {
      synchronized (IdentitySlices.this) {
        for (int row = rows.nextSetBit(0), input = 0; row >= 0; row = rows.nextSetBit(row + 1)) {
          while (row >= ends[input]) {
            input++;
          }
          losers.get(input).set(numbers.getInt(row));
        }
      }
    }
  }
}
