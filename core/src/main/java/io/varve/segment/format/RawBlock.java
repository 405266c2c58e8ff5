package io.varve.segment.format;

import io.varve.schema.ColumnType;
import io.varve.segment.bytes.Cursor;
import io.varve.segment.bytes.Touches;
import io.varve.segment.bytes.WantedPages;
import io.varve.segment.column.Dictionary;
import java.util.Arrays;
import java.util.List;

/**
 * A segment's own rows. Each column is cut into pages of {@link #ZONE_ROWS} rows, and a page holds
 * each value's distance from the page's least, in as few bits as the greatest needs.
 *
 * <pre>
 * contents = rows:i32 {@link KeyDirectory} sortColumns:ints width:i32 column * width
 * column   = type:i32 pageTable:i32 nulls:i32 dictionary:i32 dictionarySize:i32 min:i64 max:i64
 * page     = min:i64 max:i64 (firstBit * 256 + width):i64       one entry of a page table
 * </pre>
 */
public final class RawBlock extends StoredBlock {
  private static final int PAGE_SHIFT = Integer.numberOfTrailingZeros(ZONE_ROWS);
  private static final int MIN_PREFETCHED_PAGES = 8;
  static final int PAGE_BYTES = 3 * Long.BYTES;
  static final int PAGE_MAX = Long.BYTES;
  static final int PAGE_PLACE = 2 * Long.BYTES;

  private final int[] sortColumns;
  private final ColumnTable columns;

  public RawBlock(Cursor contents) {
    super(contents);
    sortColumns = contents.nextInts().stream().mapToInt(Integer::intValue).toArray();
    columns = new ColumnTable(contents, rows());
  }

  @Override
  public long get(int column, int row) {
    return isNull(column, row) ? 0 : value(columns.pageTable(column), row);
  }

  private long value(int table, int row) {
    long page = table + (long) (row >>> PAGE_SHIFT) * PAGE_BYTES;
    long place = file.getLong(page + PAGE_PLACE);
    return file.getLong(page) + file.getBits(bitOf(place, row), widthOf(place));
  }

  @Override
  public void touchPlaces(int[] wanted, int row, Touches touches) {
    for (int column : wanted) {
      if (has(column)) {
        long page = pageOf(column, row >>> PAGE_SHIFT);
        touches.add(file, page, page + PAGE_PLACE);
      }
    }
  }

  @Override
  public void touchRows(int[] wanted, int first, int last, Touches touches) {
    int lastInPage = Math.min(last, first | (ZONE_ROWS - 1));
    for (int column : wanted) {
      if (has(column)) {
        long place = file.peek(pageOf(column, first >>> PAGE_SHIFT) + PAGE_PLACE);
        touches.add(file, bitOf(place, first) >>> 3, bitOf(place, lastInPage) >>> 3);
      }
    }
  }

  static long pageTableBytes(int rows) {
    return (long) Math.ceilDiv(rows, ZONE_ROWS) * PAGE_BYTES;
  }

  private static int widthOf(long place) {
    return (int) place & 0xFF;
  }

  private static long bitOf(long place, int row) {
    return (place >>> Byte.SIZE) + (long) (row & (ZONE_ROWS - 1)) * widthOf(place);
  }

  @Override
  public void read(int column, int from, int count, long[] out) {
    if (!has(column)) {
      Arrays.fill(out, 0, count, 0);
      return;
    }
    for (int done = 0; done < count; ) {
      int row = from + done;
      int end = Math.min(count, done + ZONE_ROWS - (row & (ZONE_ROWS - 1)));
      long page = pageOf(column, row >>> PAGE_SHIFT);
      long place = file.getLong(page + PAGE_PLACE);
      int width = widthOf(place);
      file.unpack(bitOf(place, row), width, width, file.getLong(page), out, done, end);
      done = end;
    }
    zeroNulls(nullsOffset(column), from, count, out);
  }

  @Override
  public void gather(int column, int[] selected, int count, long[] out) {
    if (!has(column)) {
      Arrays.fill(out, 0, count, 0);
      return;
    }
    if (count > 0 && (selected[count - 1] - selected[0]) >>> PAGE_SHIFT >= MIN_PREFETCHED_PAGES) {
      prefetch(column, selected, count, out);
    }
    for (int done = 0; done < count; ) {
      done = gatherFromPage(column, selected, done, count, out);
    }
    zeroNulls(nullsOffset(column), selected, count, out);
  }

  /**
   * Rows in many pages cost two cache misses for each page, the second waiting for the first. Tight
   * loops over the pages let those of different pages overlap. They overwrite {@code work}.
   */
  private void prefetch(int column, int[] selected, int count, long[] work) {
    int pages = 0;
    for (int i = 0, last = -1; i < count; last = selected[i++] >>> PAGE_SHIFT) {
      work[pages] = selected[i];
      pages += selected[i] >>> PAGE_SHIFT == last ? 0 : 1;
    }
    for (int i = 0; i < pages; i++) {
      int row = (int) work[i];
      work[i] = bitOf(file.peek(pageOf(column, row >>> PAGE_SHIFT) + PAGE_PLACE), row);
    }
    for (int i = 0; i < pages; i++) {
      work[i] = file.peek(work[i] >>> 3);
    }
  }

  /**
   * Decodes selected rows from {@code first} on while they share a page. Returns where it ended.
   */
  private int gatherFromPage(int column, int[] selected, int first, int count, long[] out) {
    long page = pageOf(column, selected[first] >>> PAGE_SHIFT);
    long place = file.getLong(page + PAGE_PLACE);
    int width = widthOf(place);
    return file.gatherInZone(
        bitOf(place, 0), width, width, file.getLong(page), selected, first, count, out);
  }

  @Override
  public void match(
      int column, int from, int count, long low, long high, long[] bits, long[] work) {
    int zone = from >>> PAGE_SHIFT;
    long base = zoneMin(column, zone);
    long least = Math.max(low, base);
    long greatest = Math.min(high, zoneMax(column, zone));
    if (least > greatest) {
      Arrays.fill(bits, 0, Math.ceilDiv(count, Long.SIZE), 0);
      return;
    }
    long place = file.getLong(pageOf(column, zone) + PAGE_PLACE);
    int width = widthOf(place);
    if (width == 0 || width == Long.SIZE) {
      super.match(column, from, count, low, high, bits, work);
    } else if (least == greatest && count == ZONE_ROWS && width <= EqualFields.MAX_WIDTH) {
      EqualFields.match(file, bitOf(place, from) / Byte.SIZE, width, least - base, bits);
    } else {
      file.match(bitOf(place, from), width, count, least - base, greatest - base, bits);
    }
  }

  @Override
  public boolean wantDictionary(int column, WantedPages pages) {
    return !file.isPaged()
        || !has(column)
        || columns.wantDictionary(column, each -> each.want(pages));
  }

  @Override
  public boolean wantTexts(int column, List<String> texts, WantedPages pages) {
    return !file.isPaged()
        || !has(column)
        || columns.wantDictionary(column, each -> each.want(texts, pages));
  }

  @Override
  public boolean wantZones(int column, WantedPages pages) {
    return !file.isPaged()
        || !has(column)
        || pages.add(pageOf(column, 0), pageOf(column, 0) + pageTableBytes(rows()));
  }

  @Override
  boolean wantValues(int column, int firstZone, int lastZone, WantedPages pages) {
    if (!wantZones(column, pages)) {
      return false;
    }
    long from = bitOf(file.getLong(pageOf(column, firstZone) + PAGE_PLACE), 0);
    long last = file.getLong(pageOf(column, lastZone) + PAGE_PLACE);
    return pages.addBits(from, bitOf(last, 0) + (long) ZONE_ROWS * widthOf(last));
  }

  private long pageOf(int column, int zone) {
    return columns.pageTable(column) + (long) zone * PAGE_BYTES;
  }

  @Override
  public boolean hasExactZones() {
    return true;
  }

  @Override
  public long zoneMin(int column, int zone) {
    return has(column) ? file.getLong(pageOf(column, zone)) : Long.MAX_VALUE;
  }

  @Override
  public long zoneMax(int column, int zone) {
    return has(column) ? file.getLong(pageOf(column, zone) + PAGE_MAX) : Long.MIN_VALUE;
  }

  @Override
  public long min(int column) {
    return has(column) ? columns.min(column) : Long.MAX_VALUE;
  }

  @Override
  public long max(int column) {
    return has(column) ? columns.max(column) : Long.MIN_VALUE;
  }

  @Override
  boolean has(int column) {
    return column < columns.width;
  }

  @Override
  int nullsOffset(int column) {
    return columns.nulls(column);
  }

  @Override
  public int width() {
    return columns.width;
  }

  @Override
  public ColumnType type(int column) {
    return columns.type(column);
  }

  @Override
  public int sortColumn(int position) {
    return position < sortColumns.length ? sortColumns[position] : -1;
  }

  @Override
  public Dictionary dictionary(int column) {
    return has(column) ? columns.dictionary(column) : Dictionary.EMPTY;
  }
}
