package io.varve.query.exec;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.exec.kernel.Bindings;
import io.varve.query.exec.kernel.KeyIds;
import io.varve.query.exec.kernel.Meter;
import io.varve.query.exec.kernel.Scratch;
import io.varve.query.exec.kernel.StringPool;
import io.varve.query.exec.kernel.Vocabulary;
import io.varve.query.exec.kernel.Workspace;
import io.varve.query.exec.read.InputReader;
import io.varve.query.exec.read.SegmentCover;
import io.varve.query.exec.read.Span;
import io.varve.query.exec.read.Tags;
import io.varve.rpc.Wire;
import io.varve.schema.Slots;
import io.varve.segment.RolledBatch;
import io.varve.segment.RowSet;
import io.varve.segment.bytes.WantedPages;
import io.varve.segment.column.Block;
import io.varve.segment.column.RowBatch;
import io.varve.segment.rollup.Rollup;
import io.varve.segment.rollup.RollupSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One run of a stage: add rows and other scans' partial results in any order, then end it with
 * {@link #finish}, {@link #writePartial} or {@link #writeWholeGroups}.
 *
 * <p>One thread at a time may use it. It copies what it needs from a segment before {@code add}
 * returns. A scan that failed or is no longer wanted is simply dropped.
 */
public final class Scan {
  /** Enough to keep memory busy, and few enough that the first is still cached when it is read. */
  public static final int PREFETCH_SEGMENTS = 32;

  /** What only saves time may take a quarter as much memory as the groups and rows. */
  private static final int BYTES_PER_CACHED_BYTE = 4;

  private static final long LEAST_BYTES_FOR_ARRAYS = 32 << 20;

  private final CompiledSelect stage;
  private final Limits limits;
  private final QueryMemory.Charge charge;
  private final QueryMemory.Charge stringsCharge;
  private final Workspace workspace;
  private final Results results;
  private @Nullable InputReader reader;
  private int keyColumn = -1;
  private long slots = Slots.ALL;
  private long segments;
  private long blocks;
  private ScanStats earlier = ScanStats.NONE;
  private boolean ended;

  Scan(
      CompiledSelect stage,
      Bindings bindings,
      Limits limits,
      KeyIds keyStrings,
      @Nullable Consumer<RowBatch> sink) {
    this.stage = stage;
    this.limits = limits;
    charge = limits.memory().charge();
    stringsCharge = limits.memory().charge();
    StringPool strings = new StringPool();
    // Functions may build long strings for a whole batch before any of them is kept or dropped.
    workspace =
        new Workspace(
            bindings,
            strings,
            keyStrings,
            Scratch.borrow().paidBy(this::payForArrays),
            () -> {
              limits.check(strings.bytes(), 0, 0);
              stringsCharge.growTo(strings.bytes());
            },
            limits.memory(),
            new Meter(limits.maxBytes() / BYTES_PER_CACHED_BYTE, this::requireRoom));
    results = new Results(stage, workspace, limits, charge, sink);
  }

  /** A job has no pool that would stop them, so they may take at most twice the scan's limit. */
  private void payForArrays(long bytes) {
    long half = Math.max(limits.maxBytes(), LEAST_BYTES_FOR_ARRAYS / 2);
    if (limits.memory().equals(QueryMemory.UNCOUNTED) && bytes / 2 > half) {
      throw new VarveException(
          ErrorCode.TOO_LARGE,
          "The query's expressions have so many terms that they need more than %d bytes of memory"
              .formatted(2 * half));
    }
    charge.growTo(bytes);
  }

  private void requireRoom(long more) {
    long bytes = results.bytes() - results.drainableBytes() + more;
    if (bytes > limits.maxBytes()) {
      throw Limits.tooMuchMemory(limits.maxBytes());
    }
    results.charge(bytes);
  }

  /**
   * From now on, takes only the rows whose key lies in these slots. Without a key column (-1) it
   * takes all. A change starts a new reader, so add the inputs of one restriction together.
   */
  public void restrictTo(int column, long wanted) {
    long effective = column < 0 ? Slots.ALL : wanted;
    if (effective != slots || (column != keyColumn && effective != Slots.ALL)) {
      retireReader();
      keyColumn = column;
      slots = effective;
    }
  }

  /**
   * A hint that these segments, about {@link #PREFETCH_SEGMENTS} of them, will be added next. A
   * query on one key then waits for their memory once, instead of for each in turn.
   */
  public void prefetch(List<? extends RowSet> upcoming) {
    reader().prefetch(upcoming);
  }

  /** The same hint for blocks. */
  public void prefetchBlocks(List<? extends Block> upcoming) {
    reader().prefetchBlocks(upcoming);
  }

  public void add(RowSet segment) {
    read(segment, results.usefulTimes(), 0, 1);
  }

  /**
   * Adds one of {@code parts} equal shares of a segment's work. Together they add each row once.
   */
  public void add(RowSet segment, int part, int parts) {
    add(segment, Span.ALL, part, parts);
  }

  /** The same, for only the rows within some times. */
  public void add(RowSet segment, Span times, int part, int parts) {
    // Every share must divide the same ranges, whatever its own scan has learned to skip.
    read(segment, parts == 1 ? results.usefulTimes().intersect(times) : times, part, parts);
  }

  /**
   * Divides some times among a set's rollups. The spans that none can answer are given no rollup,
   * and the caller must add their rows in another way.
   */
  public void cover(RollupSet set, Span times, SegmentCover.Spans spans) {
    reader().cover(set, times, spans);
  }

  /** Adds a share of a span that {@link #cover} gave to a rollup. */
  public void add(RollupSet set, Rollup rollup, Span span, int part, int parts) {
    segments += part == 0 ? 1 : 0;
    reader().read(set, rollup, span, part, parts);
  }

  private void read(RowSet segment, Span useful, int part, int parts) {
    segments += part == 0 ? 1 : 0;
    reader().read(segment, useful, part, parts);
    flushIfRowsCount();
  }

  public void add(Block block) {
    read(block, null);
  }

  /** Adds the rows whose tag is visible. The others raise no error. */
  public void add(Block block, int[] tagOfRow, boolean[] visibleTags) {
    read(block, new Tags(tagOfRow, visibleTags));
  }

  /** The same, but from the projections if every tag is visible. */
  public void add(RolledBatch batch, int[] tagOfRow, boolean[] visibleTags) {
    Tags tags = new Tags(tagOfRow, visibleTags);
    if (tags.hidesAny()) {
      read(batch.raw(), tags);
    } else {
      blocks++;
      reader().read(batch, results.usefulTimes(), 0, 1);
      flushIfRowsCount();
    }
  }

  private void read(Block block, @Nullable Tags tags) {
    blocks++;
    reader().read(block, tags);
    flushIfRowsCount();
  }

  /** A LIMIT on plain rows can stop the scan, but only once they have reached it. */
  private void flushIfRowsCount() {
    if (!stage.select().grouped()) {
      reader().flush();
    }
  }

  /** How many rows adding a segment would look at. It seeks, but decodes nothing. */
  public long cost(RowSet segment) {
    return cost(segment, Span.ALL);
  }

  public long cost(RowSet segment, Span times) {
    return reader().cost(segment, times);
  }

  public long cost(RollupSet set, Rollup rollup, Span span) {
    return reader().cost(set, rollup, span.low(), span.high());
  }

  public long cost(Block block) {
    return reader().cost(block);
  }

  /**
   * Adds the pages that adding a set's rows would read, as far as the local ones tell. If some are
   * missing, ask again once they have been fetched.
   */
  public void want(RollupSet set, Span times, WantedPages pages) {
    reader().want(set, times, false, pages);
  }

  /** The same for all scans that differ from this one in other constants than the window's. */
  public void wantForAnyValues(RollupSet set, Span times, WantedPages pages) {
    reader().want(set, times, true, pages);
  }

  /** The cells of the keys that its filter lists for a column, or null if it lists none. */
  public @Nullable BitSet cellsOf(int keyColumn) {
    return reader().cellsOf(keyColumn);
  }

  /** About how much memory its groups and rows take. */
  public long heldBytes() {
    return results.bytes();
  }

  /** How much of that another scan would have to go through to {@link #merge} it. */
  public long mergedBytes() {
    return results.tableBytes();
  }

  /** Call before it is put aside unfinished. Throws if there is no memory for it to wait in. */
  public void linger() {
    limits.memory().linger();
    results.charge(results.bytes());
  }

  /** Whether a LIMIT is reached, so that more input would change nothing. */
  public boolean done() {
    return results.full();
  }

  /** Call when it has all its own rows, to do here what would hold up the thread that merges. */
  public void prepareToMerge() {
    retireReader();
    results.setRestAside();
  }

  /**
   * Adds all that another scan of the same stage, constants and vocabulary has found, and ends that
   * scan.
   */
  public void merge(Scan other) {
    other.retireReader();
    results.takeAsideFrom(other.results);
    long bytes = other.mergedBytes();
    QueryMemory.Charge copies = limits.memory().charge();
    copies.growTo(bytes);
    // Past 4 MiB a buffer grows in steps of that size, and each step copies all of it.
    ByteBuf partial = Unpooled.buffer((int) Math.min(bytes / 2, 1 << 30));
    try {
      other.writeForPeers(partial);
      copies.growTo(2 * bytes); // The other has given its share back, and this one grows by it.
      mergePartial(partial);
    } finally {
      partial.release();
      copies.release();
    }
  }

  /** Adds what another scan wrote. */
  public void mergePartial(ByteBuf in) {
    requireOpen();
    ByteBuf checked = Wire.readChecked(in);
    earlier = earlier.plus(ScanStats.read(checked));
    results.merge(checked);
    if (results.crowded()) {
      if (reader != null) {
        reader.flush();
      }
      results.setGroupsAside();
    }
  }

  /**
   * Once it has all its input, hands out the work of merging a great many groups, so that threads
   * can share it. Each part must then be given once, to this scan or to another that is merged with
   * it. With few groups there are no parts.
   *
   * @param whole whether it will end as whole groups, and not with {@link #writePartial}
   */
  public List<Consumer<Scan>> takeParts(boolean whole) {
    retireReader();
    List<Consumer<Scan>> parts = new ArrayList<>();
    for (List<byte[]> runs : results.takeParts()) {
      parts.add(
          whole ? scan -> scan.results.addWholePart(runs) : scan -> scan.results.addOpenPart(runs));
    }
    return parts;
  }

  /** Ends the scan, writing what it found for {@link #mergePartial}. */
  public void writePartial(ByteBuf out) {
    write(out, false);
  }

  /** The same, but only for scans with its {@link Vocabulary}, or like it with none. */
  public void writeForPeers(ByteBuf out) {
    write(out, true);
  }

  private void write(ByteBuf out, boolean peer) {
    retireReader();
    Wire.writeChecked(
        out,
        body -> {
          earlier.write(body);
          results.write(body, peer);
        });
    end();
  }

  /**
   * As {@link #writePartial}, for a scan that has seen all the rows of each of its groups: it is
   * the only scan, or see {@link CompiledSelect#groupsBy}. It applies HAVING and the LIMIT first,
   * so a top-N sends N rows instead of every group.
   */
  public void writeWholeGroups(ByteBuf out) {
    retireReader();
    results.closeGroups();
    writePartial(out);
  }

  /** Hands the rows so far to the sink, if the scan streams and neither groups nor sorts. */
  public void drain() {
    reader().flush();
    results.drain();
  }

  /** Ends the scan with its result. A streaming scan's rows all go to its sink instead. */
  public RowBatch finish() {
    retireReader();
    RowBatch rows = results.finish();
    end();
    return rows;
  }

  /** What it has read so far. It may be asked after the end. */
  public ScanStats stats() {
    if (reader == null) {
      return earlier;
    }
    List<ScanStats.ProjectionUse> uses = new ArrayList<>();
    reader.forEachProjection((shape, rows) ->
        uses.add(new ScanStats.ProjectionUse(shape.grainMillis(), shape.groupedBy(), rows)));
    return earlier.plus(new ScanStats(segments, blocks, reader.rawRows(), uses));
  }

  private InputReader reader() {
    requireOpen();
    if (reader == null) {
      reader =
          new InputReader(stage.readPlan(limits.fastPaths()), workspace, results, keyColumn, slots);
    }
    return reader;
  }

  private void retireReader() {
    requireOpen();
    if (reader != null) {
      reader.flush();
      earlier = stats();
      reader = null;
      segments = 0;
      blocks = 0;
    }
  }

  private void end() {
    ended = true;
    charge.release();
    stringsCharge.release();
    workspace.scratch().release();
  }

  private void requireOpen() {
    if (ended) {
      throw new IllegalStateException("The scan has ended");
    }
  }
}
