package io.varve.input;

import io.varve.schema.ColumnType;
import io.varve.segment.column.RowBatchBuilder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the values of several records that have one {@link JsonShape}, a field of all of them at a
 * time. So each loop is short, has nothing to guess, and need not wait for its last turn.
 *
 * <p>A scan changes no row, and any record may still be read in the plain way instead.
 */
final class ShapeScanner {
  static final int MAX_RECORDS = RecordValues.MAX_COUNT;

  /** The position of a record of another shape. Only zeros lie there, which no lead has. */
  private static final int LOST = 0;

  private static final int CACHE_LINE_BYTES = 64;
  private static final int LEAD_BYTES = 2 * Long.BYTES;
  private static final long[] TENS = {
    1, 10, 100, 1_000, 10_000, 100_000, 1_000_000, 10_000_000, 100_000_000
  };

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

  /** What most values of a field are expected to be. */
  private enum Usual {
    /** A number that its column takes as it is. */
    LONG,
    /** A number that its column must convert or check. */
    INTEGER,
    /** One of the {@link ShortTexts}. */
    TEXT,
    /** Anything, for a nested column. */
    NESTED,
    /** Anything, since no column reads it. */
    UNREAD
  }

  /** One gap of the shape, and what each record has there. */
  private static final class Field {
    final JsonShape.Gap gap;
    final List<Part> lead;
    final Usual usual;

    /** A usual value is a number or a slot. Another is where it starts, above where it ends. */
    final long[] cells = new long[MAX_RECORDS];

    /** A bit for each record whose value is not of the usual sort. */
    long unusual;

    /** A bit for each of those that is ASCII text without escapes. */
    long ascii;

    Field(JsonShape.Gap gap, Usual usual) {
      this.gap = gap;
      this.usual = usual;
      lead = Part.of(gap.lead());
    }

    boolean isPutAhead() {
      return usual == Usual.LONG || usual == Usual.TEXT;
    }
  }

  private final RowAssembler row;
  private final RowBatchBuilder builder;
  private final PlainJsonReader plain;
  private final ShortTexts texts;
  private final Field[] fields;
  private final List<Part> tail;
  private final Field[] ofColumns;
  private final Field[] putOneByOne;
  private final int[] columns;
  private final int textFields;

  private final int[] positions = new int[MAX_RECORDS];
  private final int[] ends = new int[MAX_RECORDS];
  private final int[] textLengths = new int[MAX_RECORDS];
  private final int[] found = new int[MAX_RECORDS];
  private final int[] slots = new int[MAX_RECORDS];
  private final long[] codes = new long[MAX_RECORDS];

  /** The records, with a zero after each, at which every step stops. */
  private byte[] bytes = {};

  private int count;

  /** Keeps the compiler from leaving out loads that only fill the processor's cache. */
  @SuppressWarnings("UnusedVariable")
  private int touched;

  /** A bit for each record that has the shape. */
  private long alike;

  /** A bit for each record with an unusual value where cells are put ahead. */
  private long mended;

  /** The record whose cells the current row has, if any were put ahead. */
  private int nextRecord;

  /** The shape must have at most {@link ShortTexts#MAX_PLACES} gaps. */
  ShapeScanner(JsonShape shape, RowAssembler row, PlainJsonReader plain) {
    this.row = row;
    this.plain = plain;
    builder = row.builderToPutAhead();
    texts = new ShortTexts(row);
    fields =
        shape.gaps().stream()
            .map(gap -> new Field(gap, usualIn(gap.column())))
            .toArray(Field[]::new);
    tail = Part.of(shape.tail());
    ofColumns = Stream.of(fields).filter(each -> each.usual != Usual.UNREAD).toArray(Field[]::new);
    putOneByOne = Stream.of(ofColumns).filter(each -> !each.isPutAhead()).toArray(Field[]::new);
    columns = Stream.of(ofColumns).mapToInt(each -> each.gap.column()).toArray();
    textFields = (int) Stream.of(fields).filter(each -> each.usual == Usual.TEXT).count();
  }

  private Usual usualIn(int column) {
    if (column < 0) {
      return Usual.UNREAD;
    } else if (row.nested(column) != null) {
      return Usual.NESTED;
    } else if (row.type(column) == ColumnType.STRING) {
      return Usual.TEXT;
    }
    return row.takesAnyLong(column) ? Usual.LONG : Usual.INTEGER;
  }

  /** Says how many of these have the shape. */
  int scan(RecordValues records) {
    count = records.count();
    bytes = records.bytes();
    prefetch();
    for (int record = 0; record < count; record++) {
      positions[record] = records.start(record);
      ends[record] = records.end(record);
    }
    texts.makeRoom(count * textFields);
    Arrays.fill(textLengths, 0);
    mended = 0;
    for (int place = 0; place < fields.length; place++) {
      Field field = fields[place];
      pass(field.lead);
      field.unusual = 0;
      field.ascii = 0;
      List<Part> after = place + 1 < fields.length ? fields[place + 1].lead : tail;
      switch (field.usual) {
        case LONG, INTEGER, UNREAD -> scanNumbers(field, (byte) after.getFirst().one());
        case TEXT -> scanTexts(field, place);
        case NESTED -> IntStream.range(0, count).forEach(record -> scanUnusual(field, record));
      }
      mended |= field.isPutAhead() ? field.unusual : 0;
    }
    pass(tail);
    alike = 0;
    for (int record = 0; record < count; record++) {
      alike |= positions[record] == ends[record] ? 1L << record : 0;
    }
    nextRecord = MAX_RECORDS;
    return Long.bitCount(alike);
  }

  /** The processor fetches memory fastest in its order, which the fields' passes do not keep. */
  private void prefetch() {
    int sum = 0;
    for (int at = 0; at < bytes.length; at += CACHE_LINE_BYTES) {
      sum += bytes[at];
    }
    touched += sum;
  }

  private void pass(List<Part> lead) {
    for (Part part : lead) {
      pass(part);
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

  /** Up to 16 digits with no sign are usual. {@code stop} is the byte that follows a value. */
  private void scanNumbers(Field field, byte stop) {
    byte[] in = bytes;
    int[] next = positions;
    long[] cells = field.cells;
    for (int record = 0, all = count; record < all; record++) {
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
        cells[record] = value;
        next[record] = at + digits;
      } else {
        scanUnusual(field, record);
      }
    }
  }

  private void scanTexts(Field field, int place) {
    byte[] in = bytes;
    int[] next = positions;
    int wanted = 0;
    for (int record = 0, all = count; record < all; record++) {
      int from = next[record] + 1;
      long one = Words.at(in, from);
      long ofOne = Words.plainText(one);
      long two = Words.at(in, from + Long.BYTES);
      long ofTwo = Words.plainText(two) & (ofOne >> (Long.SIZE - 1));
      long three = Words.at(in, from + 2 * Long.BYTES);
      long ofThree = Words.plainText(three) & (ofTwo >> (Long.SIZE - 1));
      int length = Words.count(ofOne) + Words.count(ofTwo) + Words.count(ofThree);
      if (in[from - 1] == '"' && in[from + length] == '"' && length <= ShortTexts.MAX_BYTES) {
        texts.want(wanted, place, one & ofOne, two & ofTwo, three & ofThree);
        found[wanted++] = record;
        field.cells[record] = length;
        next[record] = from + length + 1;
      } else {
        scanUnusual(field, record);
      }
    }
    findTexts(field, wanted);
  }

  private void findTexts(Field field, int wanted) {
    texts.prefetch(wanted);
    for (int nth = 0; nth < wanted; nth++) {
      int record = found[nth];
      int length = (int) field.cells[record];
      slots[nth] = texts.find(nth, bytes, positions[record] - 1 - length, length);
      field.cells[record] = slots[nth];
      textLengths[record] += length;
    }
    texts.prefetchStrings(slots, wanted);
  }

  private void scanUnusual(Field field, int record) {
    int from = positions[record];
    int to = bytes[from] == '"' && field.usual != Usual.NESTED ? endOfAscii(from + 1) : LOST;
    if (to != LOST) {
      field.ascii |= 1L << record;
    } else if (from != LOST && (bytes[from] != '{' || field.gap.takesObject())) {
      to = plain.endOfValue(bytes, from, ends[record]);
    }
    field.unusual |= 1L << record;
    field.cells[record] = ((long) from << Integer.SIZE) | to;
    positions[record] = to == PlainJsonReader.GIVE_UP ? LOST : to;
  }

  /** Just after the closing quote, or {@link #LOST}. */
  private int endOfAscii(int from) {
    int to = from;
    for (int step = Long.BYTES; step == Long.BYTES; to += step) {
      step = Words.count(Words.plainText(Words.at(bytes, to)));
    }
    return bytes[to] == '"' ? to + 1 : LOST;
  }

  /**
   * As {@link PlainJsonReader#read}, for the nth record of the last scan. It leaves cells in the
   * rows that follow, which must be discarded unless the next records are read here too.
   */
  boolean read(int record) {
    if (!has(alike, record)) {
      return false;
    }
    if (record != nextRecord || !builder.isPutAhead()) {
      putAhead(record);
    }
    nextRecord = record + 1;
    row.adopt(columns, textLengths[record]);
    for (Field field : has(mended, record) ? ofColumns : putOneByOne) {
      if (has(field.unusual, record)) {
        if (!setUnusual(field, record)) {
          return false;
        }
      } else if (field.usual == Usual.INTEGER) {
        row.setInteger(field.gap.column(), field.cells[record]);
      }
    }
    return true;
  }

  /** Fills a row for each record from this one on, until one of another shape. */
  private void putAhead(int first) {
    row.discardWhatIsAhead();
    int rows = Long.numberOfTrailingZeros(~(alike >>> first));
    for (Field field : ofColumns) {
      if (field.usual == Usual.LONG) {
        builder.putAhead(field.gap.column(), field.cells, first, rows);
      } else if (field.usual == Usual.TEXT) {
        findCodes(field, first, first + rows);
        builder.putAhead(field.gap.column(), codes, first, rows);
      }
    }
  }

  private void findCodes(Field field, int from, int to) {
    int column = field.gap.column();
    for (int record = from; record < to; record++) {
      if (!has(field.unusual, record)) {
        codes[record] = texts.codeOf(column, (int) field.cells[record]);
      }
    }
  }

  private boolean setUnusual(Field field, int record) {
    int column = field.gap.column();
    int from = (int) (field.cells[record] >>> Integer.SIZE);
    builder.putNull(column);
    if (has(field.ascii, record)) {
      row.setUtf8(column, bytes, from + 1, (int) field.cells[record] - from - 2);
      return true;
    }
    return plain.readValue(bytes, from, ends[record], column);
  }

  private static boolean has(long bits, int record) {
    return ((bits >>> record) & 1) != 0;
  }
}
