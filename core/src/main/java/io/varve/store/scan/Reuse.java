package io.varve.store.scan;

import io.varve.base.Interval;
import io.varve.query.exec.Scan;
import io.varve.query.exec.read.Span;
import io.varve.schema.Granularity;
import io.varve.segment.RowSet;
import io.varve.store.image.HeldFile;
import io.varve.store.layout.ShelfCover.Stretch;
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

  /** The grid divides a window or a bucket at least this finely, where it can. */
  private static final int LINES = 20;

  private static final Granularity[] GRIDS = Granularity.values();
  private static final long[] NAMED_BY_ADDRESS = {};

  private final ResultCache cache;
  private final ResultCache.Question question;
  private final @Nullable Supplier<Scan> scans;
  private final WindowFiles files;
  private final SummaryReads summaries;
  private final Pieces pieces;
  private final Interval window;
  private final Interval core;

  Reuse(
      ResultCache cache,
      ResultCache.Question question,
      @Nullable Supplier<Scan> scans,
      SummaryReads summaries) {
    this.cache = cache;
    this.question = question;
    this.scans = scans;
    this.summaries = summaries;
    files = summaries.files();
    pieces = summaries.pieces();
    window = files.window;
    core = WindowFiles.inward(window, gridOf(files));
  }

  /** Beside summaries a fringe is quick to read, so a long window can have a long one. */
  private static Granularity gridOf(WindowFiles files) {
    Granularity bucket = files.bucket;
    long longest =
        files.stretches.isEmpty()
            ? bucket.millis() / LINES
            : files.window.end() / LINES - files.window.start() / LINES;
    int grid = bucket.ordinal();
    while (grid > 0 && GRIDS[grid].millis() > longest) {
      grid--;
    }
    return GRIDS[grid];
  }

  /** Adds pieces that count each of the window's rows in files once. */
  void addAll() {
    LongArrayList names = namesOfLasting();
    int lasting = names.size();
    files.loose.forEach(file -> names.add(nameOf(file)));
    Consumer<@Nullable Recording> addLasting =
        into ->
            addCached(
                addressOf(Address.LASTING),
                Arrays.copyOf(names.elements(), lasting),
                into,
                this::addLastingCores);
    if (files.loose.isEmpty()) {
      addLasting.accept(null);
    } else {
      addCached(
          addressOf(Address.WHOLE_WINDOW),
          names.toLongArray(),
          null,
          into -> {
            addLasting.accept(into);
            files.loose.forEach(file -> addCore(file, into));
          });
    }
    for (Stretch stretch : files.stretches) {
      forFringes(
          stretch.minTime(), stretch.maxTime(), times -> summaries.add(stretch, times, null));
    }
    files.singles.forEach(this::addFringes);
    files.loose.forEach(this::addFringes);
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

  private Address addressOf(long source) {
    return new Address(question, source, core.start(), core.end());
  }

  private LongArrayList namesOfLasting() {
    LongArrayList names =
        new LongArrayList(
            2
                + 3 * (files.stretches.size() + files.runs.size())
                + files.singles.size()
                + files.loose.size());
    names.add(files.stretches.size());
    names.add(files.runs.size());
    for (Stretch stretch : files.stretches) {
      names.add(nameOf(stretch.summary().id, stretch.minTime(), stretch.maxTime()));
      names.add(stretch.buckets().start());
      names.add(stretch.buckets().end());
    }
    for (WindowFiles.Run run : files.runs) {
      names.add(run.set().id);
      names.add(run.from());
      names.add(run.to());
    }
    files.singles.forEach(file -> names.add(nameOf(file)));
    return names;
  }

  private long nameOf(HeldFile file) {
    return nameOf(file.copy().id, file.minTime(), file.maxTime());
  }

  /** An id, and which ends of the window cut its times. */
  private long nameOf(long id, long minTime, long maxTime) {
    return id << 2 | (minTime < window.start() ? 2 : 0) | (maxTime >= window.end() ? 1 : 0);
  }

  private void addLastingCores(@Nullable Recording into) {
    for (Stretch stretch : files.stretches) {
      summaries.add(stretch, coreOf(stretch.minTime(), stretch.maxTime()), into);
    }
    for (WindowFiles.Run run : files.runs) {
      long source = run.bulk() ? Address.BULK_RUN : Address.EXTRA_RUN;
      addCached(
          new Address(question, source, run.buckets().start(), run.buckets().end()),
          new long[] {run.set().id},
          into,
          recording -> files.filesOf(run).forEach(file -> addFile(file, Span.ALL, recording)));
    }
    files.singles.forEach(file -> addCore(file, into));
  }

  private void addCore(HeldFile file, @Nullable Recording into) {
    Span times = coreOf(file.minTime(), file.maxTime());
    if (!times.isEmpty()) {
      addFile(file, times, into);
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
        address.source() == Address.WHOLE_WINDOW
            || address.source() == Address.LASTING
            || address.source() == Address.FRESH;
    return !fleeting || cache.wasUsed(address) || cache.missedBefore(address, contents);
  }

  private void addFringes(HeldFile file) {
    forFringes(file.minTime(), file.maxTime(), times -> pieces.read(file, times, null));
  }

  private void forFringes(long minTime, long maxTime, Consumer<Span> read) {
    Span inner = coreOf(minTime, maxTime);
    if (inner.isEmpty()) {
      read.accept(Span.ALL);
      return;
    }
    if (inner.low() > window.start()) {
      read.accept(new Span(window.start(), inner.low() - 1));
    }
    if (inner.high() < window.end() - 1) {
      read.accept(new Span(inner.high() + 1, window.end() - 1));
    }
  }

  private Span coreOf(long minTime, long maxTime) {
    long low = minTime < window.start() ? core.start() : Long.MIN_VALUE;
    long high = maxTime >= window.end() ? core.end() - 1 : Long.MAX_VALUE;
    return low > maxTime || high < minTime ? Span.NONE : new Span(low, high);
  }
}
