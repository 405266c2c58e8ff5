package io.varve.input;

import io.varve.query.function.ExactNumbers;
import io.varve.values.BadValue;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Finds the rows of a spreadsheet that hold no data. In a table of events those lack a time, but a
 * dimension table's key may be any text.
 */
final class SheetRows {
  private static final Pattern TOTAL =
      Pattern.compile("(?i)\\s*(grand |sub[ -]?)?(total|sum)s?:?\\s*");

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
    // Files that were joined each begin with a byte order mark.
    int mark = length > 0 && text[offset] == '\uFEFF' ? 1 : 0;
    if (!name.isEmpty()
        && length - mark == name.length()
        && Character.toLowerCase(text[offset + mark]) == Character.toLowerCase(name.charAt(0))
        && name.equalsIgnoreCase(new String(text, offset + mark, length - mark))) {
      cellsOfHeader++;
    }
    if (rows < MAX_ADDED_ROWS) {
      String value = new String(text, offset, length);
      namesATotal |= TOTAL.matcher(value).matches();
      BigDecimal number = ExactNumbers.parse(value);
      if (number != null) {
        hasASum |= rows > 1 && number.signum() != 0 && isRoundedFrom(number, sums[cell]);
        sums[cell] = sums[cell].add(number);
      }
    }
  }

  /** A sheet adds up its fractions before it rounds them. */
  private boolean isRoundedFrom(BigDecimal total, BigDecimal sum) {
    BigDecimal slack =
        sum.scale() > 0 ? sum.ulp().multiply(BigDecimal.valueOf((rows + 1) / 2)) : BigDecimal.ZERO;
    return total.subtract(sum).abs().compareTo(slack) <= 0;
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
