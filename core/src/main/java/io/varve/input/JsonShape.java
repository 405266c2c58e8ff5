package io.varve.input;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * What is left of a record that was read without trouble, once its values are taken out. Any JSON
 * values in their places make a record with the same keys, which need not be judged again.
 */
final class JsonShape {
  /**
   * A value's place.
   *
   * @param lead the bytes since the value before, of which there is at least one
   * @param column negative if none reads it
   * @param takesObject false if the keys of an object here would have to be judged
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Gap(byte[] lead, int column, boolean takesObject) {}

  private final byte[] record;
  private final int end;
  private final List<Gap> gaps = new ArrayList<>();
  private int passed;

  JsonShape(byte[] record, int offset, int length) {
    this.record = record;
    passed = offset;
    end = offset + length;
  }

  /** Takes out the next value. */
  void addGap(int from, int to, int column, boolean takesObject) {
    gaps.add(new Gap(Arrays.copyOfRange(record, passed, from), column, takesObject));
    passed = to;
  }

  List<Gap> gaps() {
    return gaps;
  }

  /** What follows the last value. */
  byte[] tail() {
    return Arrays.copyOfRange(record, passed, end);
  }
}
