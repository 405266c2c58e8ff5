package io.varve.input;

import java.io.InputStream;

/** Lets one parser read many records. It reports the end of input at the end of each one. */
final class RecordFeed extends InputStream {
  private byte[] bytes = {};
  private int position;
  private int end;
  private long total;

  void offer(byte[] record, int offset, int length) {
    bytes = record;
    position = offset;
    end = offset + length;
    total += length;
  }

  /** The bytes offered so far. */
  long total() {
    return total;
  }

  @Override
  public int read(byte[] into, int offset, int length) {
    if (position == end) {
      return -1;
    }
    int count = Math.min(length, end - position);
    System.arraycopy(bytes, position, into, offset, count);
    position += count;
    return count;
  }

  @Override
  public int read() {
    return position == end ? -1 : bytes[position++] & 0xff;
  }
}
