package io.varve.segment.bytes;

import io.varve.schema.Projection;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Reads a segment's table of contents from front to back. */
public final class Cursor {
  private final SegmentBytes file;
  private final SegmentBytes contents;
  private int position;

  public Cursor(SegmentBytes file, int position) {
    this.file = file;
    this.position = position;
    contents = file;
  }

  /** For a file that is being written, whose contents still lie apart. */
  public Cursor(SegmentBytes file, SegmentBytes contents) {
    this.file = file;
    this.contents = contents;
  }

  public SegmentBytes file() {
    return file;
  }

  /** Where the positions that {@link #skip} gives lie. */
  public SegmentBytes contents() {
    return contents;
  }

  /** Steps over some bytes, and returns where they start. */
  public int skip(int bytes) {
    position += below(bytes, contents.byteSize() - position + 1);
    return position - bytes;
  }

  public int nextInt() {
    return contents.getInt(skip(Integer.BYTES));
  }

  public long nextLong() {
    return contents.getLong(skip(Long.BYTES));
  }

  /** The number of items that follow, each of at least four bytes. */
  public int nextCount() {
    return below(nextInt(), (contents.byteSize() - position) / Integer.BYTES + 1);
  }

  private static int below(int value, long end) {
    return (int) Objects.checkIndex(value, end);
  }

  /** Indexes of columns, of which there are so many. */
  public List<Integer> nextColumns(int width) {
    return nextInts().stream().map(column -> below(column, width)).toList();
  }

  /** The same, where samples of those columns may stand too. */
  public List<Integer> nextDimensions(int width) {
    List<Integer> columns = nextInts();
    for (int column : columns) {
      var _ = below(Projection.sourceOf(column), width);
    }
    return columns;
  }

  public List<Integer> nextInts() {
    List<Integer> values = new ArrayList<>();
    for (int left = nextCount(); left > 0; left--) {
      values.add(nextInt());
    }
    return values;
  }
}
