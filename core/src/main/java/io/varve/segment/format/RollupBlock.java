package io.varve.segment.format;

import io.varve.schema.ColumnType;
import io.varve.schema.Projection;
import io.varve.segment.bytes.Cursor;
import io.varve.segment.bytes.Touches;
import io.varve.segment.bytes.WantedPages;
import io.varve.segment.column.Block;
import io.varve.segment.column.Dictionary;
import io.varve.segment.rollup.Rollup;
import io.varve.segment.rollup.RollupShape;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A rollup in a file. Its columns are <em>lanes</em>: bit fields at a fixed stride, each the
 * value's distance from the lane's least, so a value's address needs no read of the file.
 *
 * <p>The lanes that most queries want are interleaved row by row, so that one key's few rows share
 * a cache line. The others lie apart, where they cost a scan nothing.
 *
 * <pre>
 * contents = rows:i32 {@link KeyDirectory} grain:i64 groupedBy:ints measures:ints lane * lanes
 * lane     = min:i64 place:i64 max:i64 nulls:i32              in {@link RollupShape#laneOf} order
 * place    = firstBit:40 stride:16 hasNulls:1 width:7         from the highest bit down
 * </pre>
 *
 * <p>The time lane counts grains since the epoch.
 */
public final class RollupBlock extends StoredBlock implements Rollup {
  private static final int LANE_BYTES = 3 * Long.BYTES + Integer.BYTES;
  private static final int LANE_MAX = 2 * Long.BYTES;
  private static final int LANE_NULLS = 3 * Long.BYTES;
  private static final int HAS_NULLS = 0x80;

  /** Tells the types and the dictionaries of the table's columns. */
  private final Block raw;

  private final RollupShape shape;
  private final Scope scope;
  private final int laneTable;

  /** Each lane's min and place. Its nulls are seldom needed, and their offset stays in the file. */
  private final long[] lanes;

  /** The max of each lane of the groups, which filters ask for. */
  private final long[] maxes;

  public RollupBlock(Cursor contents, Block raw) {
    this(contents, raw, null, Scope.ALL);
  }

  /** The contents cannot say all of a {@code derived} rollup's shape. */
  public RollupBlock(Cursor contents, Block raw, @Nullable RollupShape derived, Scope scope) {
    super(contents);
    this.raw = raw;
    this.scope = scope;
    RollupShape stored =
        RollupShape.of(
            contents.nextLong(),
            contents.nextDimensions(raw.width()),
            contents.nextColumns(raw.width()));
    shape = derived == null ? stored : derived;
    laneTable = contents.skip(shape.lanes() * LANE_BYTES);
    lanes = new long[2 * shape.lanes()];
    for (int lane = 0; lane < shape.lanes(); lane++) {
      lanes[2 * lane] = file.getLong(entryOf(lane));
      lanes[2 * lane + 1] = file.getLong(entryOf(lane) + Long.BYTES);
    }
    maxes = new long[shape.groupedBy().size()];
    Arrays.setAll(maxes, this::storedMax);
  }

  static long place(long firstBit, int stride, int width, boolean hasNulls) {
    return firstBit << 24 | (long) stride << Byte.SIZE | (hasNulls ? HAS_NULLS : 0) | width;
  }

  private static int widthOf(long place) {
    return (int) place & (HAS_NULLS - 1);
  }

  private static int strideOf(long place) {
    return (int) (place >>> Byte.SIZE) & 0xFFFF;
  }

  private static long bitOf(long place, int row) {
    return (place >>> 24) + (long) row * strideOf(place);
  }

  private long entryOf(int lane) {
    return laneTable + (long) lane * LANE_BYTES;
  }

  private int nullsOf(int lane) {
    boolean any = (lanes[2 * lane + 1] & HAS_NULLS) != 0;
    return any ? file.getInt(entryOf(lane) + LANE_NULLS) : 0;
  }

  private long unitOf(int column) {
    return column == 0 ? shape.grainMillis() : 1;
  }

  @Override
  public long get(int column, int row) {
    int lane = shape.laneOf(column);
    if (lane < 0 || isSet(nullsOf(lane), row)) {
      return 0;
    }
    long place = lanes[2 * lane + 1];
    return (lanes[2 * lane] + file.getBits(bitOf(place, row), widthOf(place))) * unitOf(column);
  }

  @Override
  public void read(int column, int from, int count, long[] out) {
    int lane = shape.laneOf(column);
    if (lane < 0) {
      Arrays.fill(out, 0, count, 0);
      return;
    }
    long place = lanes[2 * lane + 1];
    file.unpack(
        bitOf(place, from), strideOf(place), widthOf(place), lanes[2 * lane], out, 0, count);
    scale(column, count, out);
    zeroNulls(nullsOf(lane), from, count, out);
  }

  @Override
  public void gather(int column, int[] selected, int count, long[] out) {
    int lane = shape.laneOf(column);
    if (lane < 0) {
      Arrays.fill(out, 0, count, 0);
      return;
    }
    long base = lanes[2 * lane];
    long place = lanes[2 * lane + 1];
    for (int done = 0; done < count; ) {
      long zone = bitOf(place, selected[done] & -ZONE_ROWS);
      done =
          file.gatherInZone(
              zone, strideOf(place), widthOf(place), base, selected, done, count, out);
    }
    scale(column, count, out);
    zeroNulls(nullsOf(lane), selected, count, out);
  }

  @Override
  public void touchRows(int[] columns, int first, int last, Touches touches) {
    boolean rowsListed = false;
    for (int column : columns) {
      int lane = shape.laneOf(column);
      long place = lane < 0 ? 0 : lanes[2 * lane + 1];
      boolean interleaved = strideOf(place) > widthOf(place);
      if (widthOf(place) > 0 && !(interleaved && rowsListed)) {
        touches.add(file, bitOf(place, first) >>> 3, bitOf(place, last + 1) >>> 3);
        rowsListed |= interleaved;
      }
    }
  }

  @Override
  public boolean wantTexts(int column, List<String> texts, WantedPages pages) {
    return raw.wantTexts(Projection.sourceOf(column), texts, pages);
  }

  @Override
  public boolean wantDictionary(int column, WantedPages pages) {
    return raw.wantDictionary(Projection.sourceOf(column), pages);
  }

  @Override
  boolean wantValues(int column, int firstZone, int lastZone, WantedPages pages) {
    long place = lanes[2 * shape.laneOf(column) + 1];
    return pages.addBits(
        bitOf(place, firstZone * ZONE_ROWS), bitOf(place, (lastZone + 1) * ZONE_ROWS));
  }

  private void scale(int column, int count, long[] out) {
    long unit = unitOf(column);
    for (int i = 0; unit != 1 && i < count; i++) {
      out[i] *= unit;
    }
  }

  @Override
  public long min(int column) {
    return has(column) ? lanes[2 * shape.laneOf(column)] * unitOf(column) : Long.MAX_VALUE;
  }

  @Override
  public long max(int column) {
    int lane = shape.laneOf(column);
    return lane < 0
        ? Long.MIN_VALUE
        : (lane < maxes.length ? maxes[lane] : storedMax(lane)) * unitOf(column);
  }

  private long storedMax(int lane) {
    return file.getLong(entryOf(lane) + LANE_MAX);
  }

  @Override
  boolean has(int column) {
    return shape.has(column);
  }

  @Override
  int nullsOffset(int column) {
    return nullsOf(shape.laneOf(column));
  }

  @Override
  public RollupShape shape() {
    return shape;
  }

  @Override
  public Scope scope() {
    return scope;
  }

  @Override
  public int width() {
    return raw.width();
  }

  @Override
  public ColumnType type(int column) {
    if (column < ROW_COUNT) {
      return raw.type(Projection.sourceOf(column));
    }
    int measure = (column - Rollup.countOf(0)) / 4;
    return column == ROW_COUNT || column == Rollup.countOf(measure)
        ? ColumnType.LONG
        : raw.type(measure);
  }

  @Override
  public int sortColumn(int position) {
    return shape.sortColumn(position);
  }

  @Override
  public Dictionary dictionary(int column) {
    return raw.dictionary(Projection.sourceOf(column));
  }
}
