package io.varve.store.scan;

import io.varve.base.Interval;
import io.varve.query.exec.Scan;
import io.varve.query.exec.read.Span;
import io.varve.schema.Granularity;
import io.varve.segment.RowSet;
import io.varve.store.image.HeldFile;
import io.varve.store.scan.ResultCache.Address;
import io.varve.store.tail.TailBlock;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of one request's files are answered from the {@link ResultCache}, and which results
 * it adds to that. There are three sizes, each made from the smaller: all the window's files, a run
 * of a shelf, and one costly file.
 *
 * <p>Where an end of the window cuts a file, the file's core stops short of it, at a line of a
 * coarse grid, and the rest is read each time. So windows with nearby ends share results.
 */
final class Reuse {
  /** Reading so many rows takes several times as long as caching their result does. */
  private static final long COSTLY_ROWS = 8_192;

  private static final int COSTLY_FRESH_ROWS = 4_096;

  /** The grid divides a bucket at least this finely, where it can. */
  private static final int LINES_PER_BUCKET = 24;

  private static final Granularity[] GRIDS = Granularity.values();
  private static final long[] NAMED_BY_ADDRESS = {};

  private final ResultCache cache;
  private final ResultCache.Question question;
  private final @Nullable Supplier<Scan> scans;
  private final WindowFiles files;
  private final Pieces pieces;
  private final Interval window;
  private final Interval core;

  Reuse(
      ResultCache cache,
      ResultCache.Question question,
      @Nullable Supplier<Scan> scans,
      WindowFiles files,
      Pieces pieces) {
    this.cache = cache;
    this.question = question;
    this.scans = scans;
    this.files = files;
    this.pieces = pieces;
    window = files.window;
    core = WindowFiles.inward(window, gridOf(files.bucket));
  }

  private static Granularity gridOf(Granularity bucket) {
    int grid = bucket.ordinal();
    while (grid > 0 && GRIDS[grid].millis() * LINES_PER_BUCKET > bucket.millis()) {
      grid--;
    }
    return GRIDS[grid];
  }

  /** Adds pieces that count each of the window's rows in files once. */
  void addAll() {
    // A summary leaves few files, and of those a query that seeks reads few rows.
    if (files.runs.size() + files.singles.size() < 2 || files.seeksSummaries()) {
      addCores(null);
    } else {
      Address address = new Address(question, Address.WHOLE_WINDOW, core.start(), core.end());
      addCached(address, contents(), null, this::addCores);
    }
    files.singles.forEach(this::addFringes);
  }

  /**
   * Adds the tail's visible rows. One block's result is hardly smaller than its rollup, so blocks
   * are cached in runs. One with hidden rows stays out, since the next cut or merge will change it.
   */
  void addFresh(List<FreshRead> reads) {
    List<FreshRead> whole = new ArrayList<>();
    for (FreshRead read : reads) {
      TailBlock block = read.block();
      boolean inside = block.minTime() >= window.start() && block.maxTime() < window.end();
      if (!inside || block.size() < COSTLY_FRESH_ROWS) {
        pieces.add(read, null);
      } else if (read.hidesAny()) {
        addTogether(List.of(read));
      } else {
        whole.add(read);
      }
    }
    FreshRead.inRuns(whole).forEach(this::addTogether);
  }

  private void addTogether(List<FreshRead> reads) {
    long[] chunks = FreshRead.namesOf(reads);
    Address address = new Address(question, Address.FRESH, chunks[0], Arrays.hashCode(chunks));
    addCached(address, chunks, null, into -> reads.forEach(read -> pieces.add(read, into)));
  }

  /** Names the files, and for each single one, the ends that cut it. */
  private long[] contents() {
    LongArrayList names = new LongArrayList(1 + 3 * files.runs.size() + files.singles.size());
    names.add(files.runs.size());
    for (WindowFiles.Run run : files.runs) {
      names.add(run.set().id);
      names.add(run.from());
      names.add(run.to());
    }
    for (HeldFile file : files.singles) {
      names.add(file.copy().id << 2 | (cutByStart(file) ? 2 : 0) | (cutByEnd(file) ? 1 : 0));
    }
    return names.toLongArray();
  }

  private void addCores(@Nullable Recording into) {
    for (WindowFiles.Run run : files.runs) {
      long source = run.bulk() ? Address.BULK_RUN : Address.EXTRA_RUN;
      addCached(
          new Address(question, source, run.buckets().start(), run.buckets().end()),
          new long[] {run.set().id},
          into,
          recording -> files.filesOf(run).forEach(file -> addFile(file, Span.ALL, recording)));
    }
    for (HeldFile file : files.singles) {
      Span times = coreOf(file);
      if (!times.isEmpty()) {
        addFile(file, times, into);
      }
    }
  }

  private void addFile(HeldFile file, Span times, @Nullable Recording into) {
    pieces.open(file, segment -> addSegment(file.copy().id, segment, times, into));
  }

  private void addSegment(long id, RowSet segment, Span times, @Nullable Recording into) {
    long cost = pieces.cost(segment, times);
    if (cost < COSTLY_ROWS) {
      pieces.read(segment, times, cost, into);
    } else {
      addCachedFile(id, times, into, recording -> pieces.read(segment, times, cost, recording));
    }
  }

  private void addCachedFile(
      long id, Span times, @Nullable Recording into, Consumer<@Nullable Recording> read) {
    addCached(new Address(question, id, times.low(), times.high()), NAMED_BY_ADDRESS, into, read);
  }

  /** Adds a cached result, or else lets {@code read} add the pieces that make it. */
  private void addCached(
      Address address,
      long[] contents,
      @Nullable Recording into,
      Consumer<@Nullable Recording> read) {
    ResultCache.Entry entry = cache.find(address, contents);
    if (entry != null && entry.partial() != null) {
      pieces.add(new Pieces.Known(entry.partial()), into);
    } else if (entry == null && scans != null && likelyToRecur(address, contents)) {
      read.accept(new Recording(cache, address, contents, scans, into));
    } else {
      read.accept(into);
    }
  }

  /** A busy table's files change every second, and most questions are not asked that often. */
  private boolean likelyToRecur(Address address, long[] contents) {
    boolean fleeting =
        address.source() == Address.WHOLE_WINDOW || address.source() == Address.FRESH;
    return !fleeting || cache.wasUsed(address) || cache.missedBefore(address, contents);
  }

  private void addFringes(HeldFile file) {
    Span inner = coreOf(file);
    if (inner.isEmpty()) {
      pieces.read(file, Span.ALL, null);
      return;
    }
    if (inner.low() > window.start()) {
      pieces.read(file, new Span(window.start(), inner.low() - 1), null);
    }
    if (inner.high() < window.end() - 1) {
      pieces.read(file, new Span(inner.high() + 1, window.end() - 1), null);
    }
  }

  private Span coreOf(HeldFile file) {
    return new Span(
        cutByStart(file) ? core.start() : Long.MIN_VALUE,
        cutByEnd(file) ? core.end() - 1 : Long.MAX_VALUE);
  }

  private boolean cutByStart(HeldFile file) {
    return file.minTime() < window.start();
  }

  private boolean cutByEnd(HeldFile file) {
    return file.maxTime() >= window.end();
  }
}
