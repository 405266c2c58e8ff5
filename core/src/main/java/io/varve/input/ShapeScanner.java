package io.varve.input;

import io.varve.schema.ColumnType;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Finds the values of several records that have one {@link JsonShape}, a field of all of them at a
 * time. So each loop is short, has nothing to guess, and need not wait for its last turn.
 *
 * <p>A scan changes no row, and any record may still be read in the plain way instead.
 */
final class ShapeScanner {
  /** So many fit the processor's first cache. */
  static final int MAX_RECORDS = 64;

  static final int MAX_RECORD_BYTES = 2 << 10;

  /** The position of a record of another shape. Only zeros lie there, which no lead has. */
  private static final int LOST = 0;

  /** No step reads further ahead than this. */
  private static final int MARGIN = 4 * Long.BYTES;

  private static final int LEAD_BYTES = 2 * Long.BYTES;
  private static final long[] TENS = {
    1, 10, 100, 1_000, 10_000, 100_000, 1_000_000, 10_000_000, 100_000_000
  };

  // What a cell holds.
  /** A number that its column takes as it is. */
  private static final byte LONG = 0;

  /** A number that its column must convert or check. */
  private static final byte INTEGER = 1;

  /** A slot of {@link ShortTexts}, above a length. */
  private static final byte SHORT_TEXT = 2;

  /** Where text without escapes starts, above its length. */
  private static final byte ASCII = 3;

  /** Where any other value starts. */
  private static final byte OTHER = 4;

  /** Up to two words of a lead, with their masks. */
  private record Part(long one, long maskOne, long two, long maskTwo, int length) {
    static List<Part> of(byte[] lead) {
      byte[] text = Arrays.copyOf(lead, lead.length + LEAD_BYTES);
      byte[] mask = new byte[text.length];
      Arrays.fill(mask, 0, lead.length, (byte) -1);
      Part[] parts = new Part[Math.ceilDiv(lead.length, LEAD_BYTES)];
      Arrays.setAll(parts, nth -> at(text, mask, nth * LEAD_BYTES, lead.length));
      return List.of(parts);
    }

    private static Part at(byte[] text, byte[] mask, int from, int end) {
      return new Part(
          Words.at(text, from),
          Words.at(mask, from),
          Words.at(text, from + Long.BYTES),
          Words.at(mask, from + Long.BYTES),
          Math.min(LEAD_BYTES, end - from));
    }
  }

  private final RowAssembler row;
  private final PlainJsonReader plain;
  private final ShortTexts texts;
  private final List<JsonShape.Gap> gaps;

  /** One for each gap, and then the tail. */
  private final List<List<Part>> leads;

  private final int[] columns;
  private final int textColumns;
  private final int[] positions = new int[MAX_RECORDS];
  private final int[] ends = new int[MAX_RECORDS];
  private final int[] cellsOfTexts = new int[MAX_RECORDS];

  /** Those of the first record, then those of the second, and so on. */
  private final long[] cells;

  private final byte[] kinds;

  /** The records, with a zero after each, at which every step stops. */
  private byte[] bytes = new byte[2 * MARGIN];

  private int count;

  /** The shape must have at most {@link ShortTexts#MAX_PLACES} gaps. */
  ShapeScanner(JsonShape shape, RowAssembler row, PlainJsonReader plain) {
    this.row = row;
    this.plain = plain;
    texts = new ShortTexts(row);
    gaps = shape.gaps();
    leads =
        Stream.concat(gaps.stream().map(JsonShape.Gap::lead), Stream.of(shape.tail()))
            .map(Part::of)
            .toList();
    columns = gaps.stream().mapToInt(JsonShape.Gap::column).toArray();
    textColumns = (int) Arrays.stream(columns).filter(this::isText).count();
    cells = new long[MAX_RECORDS * columns.length];
    kinds = new byte[cells.length];
  }

  private boolean isText(int column) {
    return column >= 0 && row.type(column) == ColumnType.STRING && row.nested(column) == null;
  }

  /** Says how many of these have the shape. */
  int scan(List<byte[]> records) {
    copy(records);
    texts.makeRoom(count * textColumns);
    for (int gap = 0; gap < columns.length; gap++) {
      leads.get(gap).forEach(this::pass);
      int column = columns[gap];
      if (column >= 0 && row.nested(column) != null) {
        for (int record = 0; record < count; record++) {
          scanOther(record, gap);
        }
      } else if (isText(column)) {
        scanTexts(gap);
      } else {
        byte kind = column >= 0 && row.takesAnyLong(column) ? LONG : INTEGER;
        scanNumbers(gap, kind, (byte) leads.get(gap + 1).getFirst().one());
      }
    }
    leads.getLast().forEach(this::pass);
    int alike = 0;
    for (int record = 0; record < count; record++) {
      alike += positions[record] == ends[record] ? 1 : 0;
    }
    return alike;
  }

  private void copy(List<byte[]> records) {
    count = records.size();
    int at = MARGIN;
    for (int nth = 0; nth < count; nth++) {
      byte[] record = records.get(nth);
      int length = record.length > MAX_RECORD_BYTES ? 0 : record.length;
      if (at + length + MARGIN >= bytes.length) {
        bytes = Arrays.copyOf(bytes, 2 * (at + length + MARGIN));
      }
      System.arraycopy(record, 0, bytes, at, length);
      positions[nth] = at;
      at += length;
      ends[nth] = at;
      bytes[at++] = 0;
    }
  }

  private void pass(Part lead) {
    byte[] in = bytes;
    int[] next = positions;
    for (int record = 0, all = count; record < all; record++) {
      int at = next[record];
      long wrong =
          ((Words.at(in, at) & lead.maskOne) ^ lead.one)
              | ((Words.at(in, at + Long.BYTES) & lead.maskTwo) ^ lead.two);
      next[record] = wrong == 0 ? at + lead.length : LOST;
    }
  }

  /** Quickest for up to 16 digits with no sign. {@code stop} is the byte that follows a value. */
  private void scanNumbers(int gap, byte kind, byte stop) {
    byte[] in = bytes;
    int[] next = positions;
    for (int record = 0, all = count, cell = gap; record < all; record++, cell += columns.length) {
      int at = next[record];
      long word = Words.at(in, at);
      int digits = Words.count(Words.digits(word));
      long value = Words.number(word, digits);
      if (in[at + digits] != stop && digits == Long.BYTES) {
        long second = Words.at(in, at + Long.BYTES);
        int more = Words.count(Words.digits(second));
        value = value * TENS[more] + Words.number(second, more);
        digits += more;
      }
      // It is negative if there is no digit, or a zero comes before others.
      int wrong = (digits - 1) | (((((int) word & 0xff) ^ '0') - 1) & (1 - digits));
      if (wrong >= 0 && in[at + digits] == stop) {
        cells[cell] = value;
        kinds[cell] = kind;
        next[record] = at + digits;
      } else {
        scanAny(record, gap);
      }
    }
  }

  private void scanTexts(int gap) {
    byte[] in = bytes;
    int[] next = positions;
    int found = 0;
    for (int record = 0, all = count, cell = gap; record < all; record++, cell += columns.length) {
      int from = next[record] + 1;
      long one = Words.at(in, from);
      long two = Words.at(in, from + Long.BYTES);
      long three = Words.at(in, from + 2 * Long.BYTES);
      long ofOne = Words.plainText(one);
      long ofTwo = Words.plainText(two) & (ofOne >> (Long.SIZE - 1));
      long ofThree = Words.plainText(three) & (ofTwo >> (Long.SIZE - 1));
      int length = Words.count(ofOne) + Words.count(ofTwo) + Words.count(ofThree);
      if (in[from - 1] == '"' && in[from + length] == '"' && length <= ShortTexts.MAX_BYTES) {
        texts.want(found, gap, one & ofOne, two & ofTwo, three & ofThree);
        cellsOfTexts[found++] = cell;
        cells[cell] = (long) from << Integer.SIZE | length;
        kinds[cell] = SHORT_TEXT;
        next[record] = from + length + 1;
      } else {
        scanAny(record, gap);
      }
    }
    findTexts(found);
  }

  private void findTexts(int found) {
    texts.prefetch(found);
    for (int nth = 0; nth < found; nth++) {
      long text = cells[cellsOfTexts[nth]];
      long slot = texts.find(nth, bytes, (int) (text >>> Integer.SIZE), (int) text);
      cells[cellsOfTexts[nth]] = slot << Integer.SIZE | (int) text;
    }
  }

  private void scanAny(int record, int gap) {
    int from = positions[record] + 1;
    if (bytes[from - 1] == '"') {
      int to = from;
      for (int step = Long.BYTES; step == Long.BYTES; to += step) {
        step = Words.count(Words.plainText(Words.at(bytes, to)));
      }
      if (bytes[to] == '"') {
        cells[record * columns.length + gap] = (long) from << Integer.SIZE | (to - from);
        kinds[record * columns.length + gap] = ASCII;
        positions[record] = to + 1;
        return;
      }
    }
    scanOther(record, gap);
  }

  private void scanOther(int record, int gap) {
    int from = positions[record];
    boolean readable = from != LOST && (bytes[from] != '{' || gaps.get(gap).takesObject());
    int to = readable ? plain.endOfValue(bytes, from, ends[record]) : PlainJsonReader.GIVE_UP;
    cells[record * columns.length + gap] = from;
    kinds[record * columns.length + gap] = OTHER;
    positions[record] = to == PlainJsonReader.GIVE_UP ? LOST : to;
  }

  /** As {@link PlainJsonReader#read}, for the nth record of the last scan. */
  boolean read(int record) {
    if (positions[record] != ends[record]) {
      return false;
    }
    for (int gap = 0, at = record * columns.length; gap < columns.length; gap++, at++) {
      int column = columns[gap];
      if (column < 0) {
        continue;
      }
      long cell = cells[at];
      byte kind = kinds[at];
      row.claim(column);
      if (kind == LONG) {
        row.setAnyLong(column, cell);
      } else if (kind == SHORT_TEXT) {
        texts.put(column, (int) (cell >>> Integer.SIZE), (int) cell);
      } else if (kind == INTEGER) {
        row.setInteger(column, cell);
      } else if (kind == ASCII) {
        row.setUtf8(column, bytes, (int) (cell >>> Integer.SIZE), (int) cell);
      } else if (!plain.readValue(bytes, (int) cell, ends[record], column)) {
        return false;
      }
    }
    return true;
  }
}
