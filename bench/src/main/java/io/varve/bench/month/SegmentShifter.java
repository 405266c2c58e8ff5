package io.varve.bench.month;

import static io.varve.bench.workload.Layout.HOUR;
import static io.varve.segment.bytes.Presence.PAGE_BYTES;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import io.varve.bench.rig.VirtualObject;
import io.varve.segment.SegmentSummary;
import io.varve.segment.bytes.Cursor;
import io.varve.segment.bytes.SegmentBytes;
import io.varve.segment.column.Block;
import io.varve.segment.rollup.RollupShape;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Makes copies of a segment whose times are whole hours later, and whose ids, in the column after
 * the time, are as many higher. Values are stored as distances from a least one, so only the page
 * tables at the start of the file and the contents at its end change.
 */
final class SegmentShifter {
  /** What an hour adds to each of the first columns. */
  private static final long[] STEPS = {HOUR, 1};

  private static final int PAGE_ENTRY_BYTES = 3 * Long.BYTES;
  private static final int LANE_BYTES = 3 * Long.BYTES + Integer.BYTES;
  private static final int KEY_DIRECTORY_BYTES = 4 * Integer.BYTES + Long.BYTES;
  private static final int TRAILER_BYTES = 4 * Integer.BYTES;

  /** Where a long lies in the file, and what an hour adds to it. */
  private record Field(int position, long step, boolean isTime) {}

  private final MemorySegment file;
  private final SegmentSummary summary;
  private final List<Field> fields = new ArrayList<>();
  private final int contentsStart;
  private final int headEnd;
  private final MemorySegment middle;
  private final Crc ofMiddle;
  private final long behind;

  /** Every copy's times, but not its ids, are shifted by {@code behind} hours more. */
  SegmentShifter(MemorySegment file, SegmentSummary summary, long behind) {
    this.behind = behind;
    this.file = file;
    this.summary = summary;
    contentsStart = file.get(JAVA_INT_UNALIGNED, file.byteSize() - 3 * Integer.BYTES);
    Cursor contents = new Cursor(new SegmentBytes(file), contentsStart);
    findRawFields(contents);
    for (int left = contents.nextCount(); left > 0; left--) {
      findTimeLane(contents);
    }
    int lastInHead =
        fields.stream()
            .mapToInt(Field::position)
            .filter(at -> at < contentsStart)
            .max()
            .orElseThrow();
    headEnd =
        Math.min(contentsStart, Math.ceilDiv(lastInHead + Long.BYTES, PAGE_BYTES) * PAGE_BYTES);
    middle = file.asSlice(headEnd, contentsStart - headEnd);
    ofMiddle = Crc.of(middle);
  }

  private void findRawFields(Cursor contents) {
    int pages = Math.ceilDiv(rowsOfBlock(contents), Block.ZONE_ROWS);
    var _ = contents.nextInts();
    int width = contents.nextCount();
    for (int column = 0; column < width; column++) {
      contents.skip(Integer.BYTES);
      int table = contents.nextInt();
      contents.skip(3 * Integer.BYTES);
      int bounds = contents.skip(2 * Long.BYTES);
      if (column < STEPS.length) {
        addBounds(bounds, bounds + Long.BYTES, STEPS[column], column == 0);
        for (int page = 0; page < pages; page++) {
          int entry = table + page * PAGE_ENTRY_BYTES;
          addBounds(entry, entry + Long.BYTES, STEPS[column], column == 0);
        }
      }
    }
  }

  private void findTimeLane(Cursor contents) {
    int _ = rowsOfBlock(contents);
    RollupShape shape =
        RollupShape.of(contents.nextLong(), contents.nextInts(), contents.nextInts());
    int lane = contents.skip(shape.lanes() * LANE_BYTES) + shape.laneOf(0) * LANE_BYTES;
    addBounds(lane, lane + 2 * Long.BYTES, HOUR / shape.grainMillis(), true);
  }

  private static int rowsOfBlock(Cursor contents) {
    int rows = contents.nextInt();
    contents.skip(contents.nextInt() == 0 ? 0 : KEY_DIRECTORY_BYTES);
    return rows;
  }

  private void addBounds(int min, int max, long step, boolean isTime) {
    fields.add(new Field(min, step, isTime));
    fields.add(new Field(max, step, isTime));
  }

  VirtualObject object(int hours) {
    return new VirtualObject() {
      @Override
      public long size() {
        return file.byteSize();
      }

      @Override
      public List<MemorySegment> pieces() {
        return shifted(hours);
      }
    };
  }

  /** What a commit of the copy must name. */
  int checksum(int hours) {
    MemorySegment tail = shifted(hours).getLast();
    long both = tail.get(JAVA_LONG_UNALIGNED, tail.byteSize() - Long.BYTES);
    return (int) both ^ (int) (both >>> Integer.SIZE);
  }

  SegmentSummary summary(int hours) {
    long[] totals = summary.totals();
    long[] counts = new long[totals.length / 2];
    long[] sums = new long[counts.length];
    Arrays.setAll(counts, column -> totals[2 * column]);
    Arrays.setAll(
        sums,
        column ->
            totals[2 * column + 1]
                + (column < STEPS.length ? summary.rows() * hours * STEPS[column] : 0));
    return new SegmentSummary(
            summary.rows(),
            summary.minTime() + (hours + behind) * HOUR,
            summary.maxTime() + (hours + behind) * HOUR,
            summary.keyColumn(),
            summary.slots(),
            summary.layout(),
            counts,
            sums)
        .withRanges(summary.cells(), summary.tailBytes());
  }

  private List<MemorySegment> shifted(int hours) {
    MemorySegment head = MemorySegment.ofArray(file.asSlice(0, headEnd).toArray(JAVA_BYTE));
    MemorySegment tail = MemorySegment.ofArray(file.asSlice(contentsStart).toArray(JAVA_BYTE));
    for (Field field : fields) {
      boolean inHead = field.position < contentsStart;
      MemorySegment piece = inHead ? head : tail;
      int at = inHead ? field.position : field.position - contentsStart;
      long shift = (hours + (field.isTime ? behind : 0)) * field.step;
      piece.set(JAVA_LONG_UNALIGNED, at, piece.get(JAVA_LONG_UNALIGNED, at) + shift);
    }
    seal(head, tail);
    return List.of(head, middle, tail);
  }

  private void seal(MemorySegment head, MemorySegment tail) {
    long next =
        tail.byteSize()
            - TRAILER_BYTES
            - (long) Math.ceilDiv(contentsStart, PAGE_BYTES) * Integer.BYTES;
    for (int page = 0; page < headEnd; page += PAGE_BYTES, next += Integer.BYTES) {
      tail.set(
          JAVA_INT_UNALIGNED,
          next,
          Crc.valueOf(head.asSlice(page, Math.min(PAGE_BYTES, headEnd - page))));
    }
    long last = tail.byteSize() - Integer.BYTES;
    tail.set(
        JAVA_INT_UNALIGNED,
        last - Integer.BYTES,
        Crc.valueOf(tail.asSlice(0, last - Integer.BYTES)));
    tail.set(
        JAVA_INT_UNALIGNED,
        last,
        Crc.of(tail.asSlice(0, last)).after(ofMiddle.after(Crc.valueOf(head))));
  }
}
