package io.varve.segment;

import io.varve.schema.Slots;
import io.varve.schema.TableSchema;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Merges segments of one bucket into outputs of bounded size. Each output is computed by itself,
 * straight from the inputs, so many threads can share the work and each needs memory for one
 * output.
 *
 * <p>All rows are put in a line, by the {@link KeyRuns cell} of their key and then by input, oldest
 * first, and the line is cut between slots if possible, else between cells. Only a cell too big for
 * one output is cut inside, which in effect splits a giant key by time.
 */
public final class SegmentMerger {
  private static final int BATCHES_PER_OUTPUT = 16;

  /** The rows of cells {@code from} up to {@code to}, less the first {@code skip}. */
  private record Cut(int from, int to, long skip, long rows) {}

  private final TableSchema schema;
  private final List<Segment> inputs;
  private final List<KeyRuns> runs = new ArrayList<>();
  private final List<Cut> cuts = new ArrayList<>();
  private final int maxRows;

  /** Plans a merge. Inputs may have been written under older schemas of the table. */
  public SegmentMerger(TableSchema schema, List<Segment> inputs, int maxRows) {
    this(schema, inputs, maxRows, Division.WHOLE);
  }

  /** Plans a merge of some slots, or one that keeps slots apart. */
  public SegmentMerger(TableSchema schema, List<Segment> inputs, int maxRows, Division division) {
    this.schema = schema;
    this.inputs = inputs.stream().sorted(Comparator.comparingLong(Segment::minTime)).toList();
    this.maxRows = maxRows;
    long rows = inputs.stream().mapToLong(Segment::rows).sum();
    if (rows > maxRows || !division.equals(Division.WHOLE)) {
      plan(division);
    } else if (rows > 0) {
      cuts.add(new Cut(0, KeyRuns.CELLS, 0, rows));
    }
  }

  private void plan(Division division) {
    long[] before = new long[KeyRuns.CELLS + 1];
    for (Segment input : inputs) {
      KeyRuns found = new KeyRuns(input.raw(), schema.keyColumn());
      found.forEach(0, KeyRuns.CELLS, (cell, from, to) -> before[cell + 1] += to - from);
      runs.add(found);
    }
    for (int cell = 0; cell < KeyRuns.CELLS; cell++) {
      before[cell + 1] += before[cell];
    }
    int cells = KeyRuns.CELLS / Slots.COUNT;
    for (int slot = 0, end; slot < Slots.COUNT; slot = end) {
      end = slot + 1;
      if (Slots.contains(division.slots(), slot)) {
        end = division.endOfGroup(slot);
        cut(before, slot * cells, end * cells, cells);
      }
    }
  }

  /** Packs neighbouring units of {@code step} cells into outputs, and splits the oversized. */
  private void cut(long[] before, int first, int end, int step) {
    for (int from = first, to; from < end; from = to) {
      to = from + step;
      while (to < end && before[to + step] - before[from] <= maxRows) {
        to += step;
      }
      long rows = before[to] - before[from];
      if (rows > maxRows && step > 1) {
        cut(before, from, to, 1);
      } else if (rows > 0) {
        long each = Math.ceilDiv(rows, Math.ceilDiv(rows, maxRows));
        for (long skip = 0; skip < rows; skip += each) {
          cuts.add(new Cut(from, to, skip, Math.min(each, rows - skip)));
        }
      }
    }
  }

  public int outputs() {
    return cuts.size();
  }

  public long rowsOf(int output) {
    return cuts.get(output).rows();
  }

  /** Computes one output. Safe to call from many threads. */
  public EncodedSegment write(int output) {
    return SegmentWriter.write(schema, new BlockCopier(partsOf(cuts.get(output))));
  }

  /** Hands over one output's rows instead of writing them: unsorted, a bounded batch at a time. */
  public void read(int output, Consumer<RowBatch> sink) {
    for (BlockCopier.Part part : partsOf(cuts.get(output))) {
      for (BlockCopier.Part piece : part.split(Math.ceilDiv(maxRows, BATCHES_PER_OUTPUT))) {
        sink.accept(new BlockCopier(List.of(piece)).toBatch());
      }
    }
  }

  private List<BlockCopier.Part> partsOf(Cut cut) {
    if (runs.isEmpty()) {
      return inputs.stream().map(input -> BlockCopier.Part.whole(input.raw())).toList();
    }
    List<BlockCopier.Part> parts = new ArrayList<>();
    long[] passed = {0};
    for (int input = 0; input < inputs.size() && passed[0] < cut.skip() + cut.rows(); input++) {
      LongArrayList ranges = new LongArrayList();
      runs.get(input)
          .forEach(
              cut.from(),
              cut.to(),
              (_, from, to) -> {
                int start = Math.clamp(from + cut.skip() - passed[0], from, to);
                int end = Math.clamp(from + cut.skip() + cut.rows() - passed[0], from, to);
                if (start < end) {
                  ranges.add(RowRange.of(start, end));
                }
                passed[0] += to - from;
              });
      if (!ranges.isEmpty()) {
        parts.add(new BlockCopier.Part(inputs.get(input).raw(), ranges.toLongArray()));
      }
    }
    return parts;
  }
}
