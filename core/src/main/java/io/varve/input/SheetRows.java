package io.varve.input;

import io.varve.query.function.ExactNumbers;
import io.varve.values.BadValue;
import java.math.BigDecimal;
import java.nio.CharBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Finds the rows of a spreadsheet that hold no data. In a table of events those lack a time, but a
 * dimension table's key may be any text.
 */
final class SheetRows {
  private static final Pattern TOTAL = Pattern.compile("(?i)\\s*(grand )?(total|sum):?\\s*");

  /** People add up no longer sheets, and long files are not slowed. */
  private static final int MAX_ADDED_ROWS = 10_000;

  private final List<String> header;
  private final BigDecimal[] sums;
  private int rows;
  private int cellsOfHeader;
  private boolean namesATotal;
  private boolean hasASum;

  SheetRows(List<String> header) {
    this.header = header.stream().map(String::strip).toList();
    sums = new BigDecimal[header.size()];
    Arrays.fill(sums, BigDecimal.ZERO);
  }

  void add(int cell, char[] text, int offset, int length) {
    String name = header.get(cell);
    if (length > 0
        && length == name.length()
        && name.contentEquals(CharBuffer.wrap(text, offset, length))) {
      cellsOfHeader++;
    }
    if (rows < MAX_ADDED_ROWS) {
      String value = new String(text, offset, length);
      namesATotal |= TOTAL.matcher(value).matches();
      BigDecimal number = ExactNumbers.parse(value);
      if (number != null) {
        hasASum |= rows > 1 && number.signum() != 0 && number.compareTo(sums[cell]) == 0;
        sums[cell] = sums[cell].add(number);
      }
    }
  }

  /** Throws {@link BadValue} if the cells since the last call are no data. */
  void endRow() {
    if (cellsOfHeader > 0 && cellsOfHeader == header.stream().filter(it -> !it.isEmpty()).count()) {
      throw new BadValue("the row repeats the header: remove it, or send each file by itself");
    }
    if (namesATotal && hasASum) {
      throw new BadValue("the row is a total of those above it: remove it");
    }
    rows++;
    cellsOfHeader = 0;
    namesATotal = false;
    hasASum = false;
  }
}
