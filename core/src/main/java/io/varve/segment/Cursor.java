package io.varve.segment;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/** Reads a segment's table of contents from front to back. */
final class Cursor {
  private final MemorySegment file;
  private int position;

  Cursor(MemorySegment file, int position) {
    this.file = file;
    this.position = position;
  }

  MemorySegment file() {
    return file;
  }

  /** Steps over some bytes, and returns where they start. */
  int skip(int bytes) {
    position += bytes;
    return position - bytes;
  }

  int nextInt() {
    return file.get(Bits.INT, skip(Integer.BYTES));
  }

  long nextLong() {
    return file.get(Bits.LONG, skip(Long.BYTES));
  }

  List<Integer> nextInts() {
    List<Integer> values = new ArrayList<>();
    for (int left = nextInt(); left > 0; left--) {
      values.add(nextInt());
    }
    return values;
  }
}
