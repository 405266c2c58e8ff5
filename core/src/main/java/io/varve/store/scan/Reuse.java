package io.varve.store.scan;

import io.varve.base.Interval;
import io.varve.query.exec.Scan;
import io.varve.query.exec.read.Span;
import io.varve.schema.Granularity;
import io.varve.segment.RowSet;
import io.varve.store.image.HeldFile;
import io.varve.store.layout.GroupCover.Stretch;
import io.varve.store.scan.NamedRows.Kind;
import io.varve.store.scan.ResultCache.Address;
import io.varve.store.tail.TagNames.Digest;
import io.varve.store.tail.TailBlock;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of one request's rows are answered from the {@link ResultCache}, and which results
 * it adds to that. There are four sizes, each made from the smaller: all the window's {@link
 * NamedRows sources}, its lasting ones, a run of a bucket group, and one costly file. The first two
 * stay of use while sources are added, until one of their own goes. Young sources that have piled
 * up have runs of their own.
 *
 * <p>Where an end of the window cuts a file, the file's core stops short of it, at a line of a
 * coarse grid, and the rest is a fringe. So windows with nearby ends share results. On many keys a
 * fringe is costly too, so windows that start in one second share its <em>whole seconds</em>.
 */
final class Reuse {
  /** Reading so many rows takes several times as long as caching their result does. */
  private static final long COSTLY_ROWS = 8_192;

  private static final int COSTLY_FRESH_ROWS = 4_096;

  /** Fewer young sources are merged too soon for runs to pay. See journal/young-sources.md. */
  private static final int HIGH_PILE = 32;

  private static final int MIN_RUN = 4;
  private static final int ENDS_RUN_ONE_IN = 8;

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

  /** The whole seconds between the window's start and its core's, if those are to be shared. */
  private final Span seconds;

  /** A {@code wide} request reads many keys. */
  Reuse(
      ResultCache cache,
      ResultCache.Question question,
      @Nullable Supplier<Scan> scans,
      SummaryReads summaries,
      boolean wide) {
    this.cache = cache;
    this.question = question;
    this.scans = scans;
    this.summaries = summaries;
    files = summaries.files();
    pieces = summaries.pieces();
    window = files.window;
    core = WindowFiles.inward(window, gridOf(files));
    seconds =
        wide && core.start() <= core.end()
            ? new Span(WindowFiles.inward(window, Granularity.SECOND).start(), core.start() - 1)
            : Span.NONE;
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

  /**
   * Whether a block can be among the sources of {@link #addAll}: all of it counts, and will stay a
   * while.
   */
  boolean takes(FreshRead read) {
    return read.block().size() >= TailBlock.FINAL_ROWS
        && encloses(read.block())
        && !read.hidesAny();
  }

  private boolean encloses(TailBlock block) {
    return NamedRows.cutBy(window, block.minTime(), block.maxTime()) == 0;
  }

  /** Adds pieces that count each of the window's rows in files, and in these blocks, once. */
  void addAll(List<FreshRead> blocks) {
    List<NamedRows> sources = new ArrayList<>(64);
    if (!files.rolled.isEmpty()) {
      sources.add(sourceOf(files.rolled));
    }
    files.stretches.forEach(stretch -> listCore(stretch, sources));
    files.runs.forEach(run -> sources.add(sourceOf(run)));
    files.singles.forEach(file -> listCore(file, sources));
    int lasting = sources.size();
    IntList pileStarts = new IntArrayList();
    pileStarts.add(lasting);
    long bucket = Long.MIN_VALUE;
    for (HeldFile file : files.loose) {
      if (files.bucket.floor(file.minTime()) != bucket) {
        bucket = files.bucket.floor(file.minTime());
        pileStarts.add(sources.size());
      }
      listCore(file, sources);
    }
    int inFiles = sources.size();
    pileStarts.add(inFiles);
    blocks.sort(Comparator.comparingLong(read -> read.block().id()));
    for (FreshRead read : blocks) {
      sources.add(
          new NamedRows(
              NamedRows.name(Kind.BLOCK, read.block().id()), into -> pieces.read(read, into)));
    }

    List<NamedRows> old = sources.subList(0, lasting);
    Consumer<@Nullable Recording> addOld =
        into -> addCore(Address.LASTING, old, lasting, into, recording -> read(old, recording));
    if (lasting == sources.size()) {
      addOld.accept(null);
    } else {
      addCore(
          Address.WHOLE_WINDOW,
          sources,
          inFiles,
          null,
          into -> {
            addOld.accept(into);
            for (int i = 1; i < pileStarts.size(); i++) {
              addPile(sources.subList(pileStarts.getInt(i - 1), pileStarts.getInt(i)), into);
            }
            addPile(sources.subList(inFiles, sources.size()), into);
          });
    }
    addFringes();
  }

  /**
   * Adds one bucket's loose files, or the blocks, oldest first. Each merge takes a few of them, and
   * with those the window's result. So while merges are behind, they are cached in runs as well,
   * most of which outlive it. Names tell where runs end, so one that goes leaves later runs alone.
   */
  private void addPile(List<NamedRows> pile, @Nullable Recording into) {
    if (pile.size() < HIGH_PILE) {
      read(pile, into);
      return;
    }
    List<NamedRows> run = new ArrayList<>();
    for (NamedRows source : pile) {
      if (source.isCut()) {
        source.read().accept(into);
        continue;
      }
      run.add(source);
      if (run.size() >= MIN_RUN && HashCommon.murmurHash3(source.name()) % ENDS_RUN_ONE_IN == 0) {
        addCached(
            new Address(question, Address.YOUNG_RUN, run.getFirst().name(), source.name()),
            NamedRows.sortedNames(run),
            into,
            recording -> read(run, recording));
        run.clear();
      }
    }
    read(run, into);
  }

  private void addCore(
      long tier,
      List<NamedRows> sources,
      int steady,
      @Nullable Recording into,
      Consumer<@Nullable Recording> readAll) {
    if (sources.size() < 2) {
      readAll.accept(into);
    } else {
      addGrowing(
          new Address(question, tier, core.start(), core.end()), sources, steady, into, readAll);
    }
  }

  /**
   * Adds a cached result of some of the sources, and reads the others. If there is none, {@code
   * readAll} adds the pieces of all.
   *
   * @param steady how many of the first sources tell whether this was asked a short while ago
   */
  private void addGrowing(
      Address address,
      List<NamedRows> sources,
      int steady,
      @Nullable Recording into,
      Consumer<@Nullable Recording> readAll) {
    ResultCache.Entry entry = cache.at(address);
    List<NamedRows> rest = entry == null ? null : NamedRows.beyond(entry.contents(), sources);
    byte[] partial = cache.take(rest == null ? null : entry);
    boolean records;
    if (entry != null && rest != null) {
      records = partial != null && entry.outgrownBy(rest.size());
    } else if (entry != null
        && entry.partial() == null
        && sources.size() <= 2 * entry.contents().length) {
      records = false; // Much the same rows were not worth it.
    } else {
      long sum = 0;
      for (int i = 0; i < steady; i++) {
        sum += HashCommon.mix(sources.get(i).name());
      }
      records = (entry != null && entry.wasUsed()) || cache.missedBefore(address, new long[] {sum});
    }
    Recording target =
        records && scans != null
            ? new Recording(cache, address, NamedRows.sortedNames(sources), scans, into)
            : into;
    if (partial != null && rest != null) {
      pieces.add(new Pieces.Known(partial), target);
      read(rest, target);
    } else {
      readAll.accept(target);
    }
  }

  private static void read(List<NamedRows> sources, @Nullable Recording into) {
    sources.forEach(source -> source.read().accept(into));
  }

  /**
   * Adds the tail's visible rows. Queries that share a cut share one result for all the blocks that
   * the window encloses. Those that also share its start share one for the blocks of late rows.
   */
  void addFresh(List<FreshRead> reads) {
    List<FreshRead> enclosed = new ArrayList<>();
    List<FreshRead> cutByStart = new ArrayList<>();
    for (FreshRead read : reads) {
      if (encloses(read.block())) {
        enclosed.add(read);
      } else if (read.block().maxTime() < window.end() && window.start() == core.start()) {
        cutByStart.add(read);
      } else {
        pieces.add(read, null);
      }
    }
    if (!enclosed.isEmpty()) {
      addFresh(FreshRead.digestOf(enclosed), null, into -> addInRuns(enclosed, into));
    }
    if (!cutByStart.isEmpty()) {
      addTogether(FreshRead.digestOf(cutByStart).since(window.start()), cutByStart, null);
    }
  }

  /**
   * One block's result is hardly smaller than its rollup, so blocks are cached in runs. One with
   * hidden rows stays out, since the next cut or merge will change it.
   */
  private void addInRuns(List<FreshRead> reads, @Nullable Recording into) {
    List<FreshRead> whole = new ArrayList<>();
    for (FreshRead read : reads) {
      if (read.block().size() < COSTLY_FRESH_ROWS) {
        pieces.add(read, into);
      } else if (read.hidesAny()) {
        addTogether(List.of(read), into);
      } else {
        whole.add(read);
      }
    }
    FreshRead.inRuns(whole).forEach(run -> addTogether(run, into));
  }

  private void addTogether(List<FreshRead> reads, @Nullable Recording into) {
    addTogether(FreshRead.digestOf(reads), reads, into);
  }

  private void addTogether(Digest name, List<FreshRead> reads, @Nullable Recording into) {
    addFresh(name, into, recording -> reads.forEach(read -> pieces.add(read, recording)));
  }

  private void addFresh(Digest name, @Nullable Recording into, Consumer<@Nullable Recording> read) {
    addCached(
        new Address(question, Address.FRESH, name.high(), name.low()),
        NAMED_BY_ADDRESS,
        into,
        read);
  }

  private void listCore(Stretch stretch, List<NamedRows> out) {
    Span times = coreOf(stretch.minTime(), stretch.maxTime());
    if (!times.isEmpty()) {
      long name = nameOf(stretch) + NamedRows.cutBy(window, stretch.minTime(), stretch.maxTime());
      out.add(new NamedRows(name, into -> summaries.add(stretch, times, into)));
    }
  }

  private void listCore(HeldFile file, List<NamedRows> out) {
    Span times = coreOf(file.minTime(), file.maxTime());
    if (!times.isEmpty()) {
      long name = nameOf(file) + NamedRows.cutBy(window, file.minTime(), file.maxTime());
      out.add(new NamedRows(name, into -> addFile(file, times, into)));
    }
  }

  private long nameOf(Stretch stretch) {
    return NamedRows.name(Kind.SUMMARY, stretch.summary().id)
        + NamedRows.within(stretch.buckets(), files.bucket);
  }

  private long nameOf(HeldFile file) {
    return NamedRows.name(Kind.FILES, files.idOf(file));
  }

  private NamedRows sourceOf(List<RollupRead> rolled) {
    long name = RollupRead.nameOf(rolled);
    return new NamedRows(
        name,
        into ->
            addCached(
                new Address(question, Address.ROLLED, name, 0),
                NAMED_BY_ADDRESS,
                into,
                recording -> rolled.forEach(read -> read.addTo(pieces, recording))));
  }

  private NamedRows sourceOf(WindowFiles.Run run) {
    long tier = run.bulk() ? Address.BULK_RUN : Address.EXTRA_RUN;
    return new NamedRows(
        NamedRows.name(Kind.FILES, run.set().id) + NamedRows.within(run.buckets(), files.bucket),
        into ->
            addCached(
                new Address(question, tier, run.buckets().start(), run.buckets().end()),
                new long[] {run.set().id},
                into,
                recording ->
                    files.filesOf(run).forEach(file -> addFile(file, Span.ALL, recording))));
  }

  private void addFile(HeldFile file, Span times, @Nullable Recording into) {
    pieces.open(file, times, into, segment -> addSegment(files.idOf(file), segment, times, into));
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
    byte[] partial = cache.take(entry);
    if (partial != null) {
      pieces.add(new Pieces.Known(partial), into);
    } else if (entry == null && scans != null && likelyToRecur(address, contents)) {
      read.accept(new Recording(cache, address, contents, scans, into));
    } else {
      read.accept(into);
    }
  }

  /** Young rows change many times a second, and most questions are not asked that often. */
  private boolean likelyToRecur(Address address, long[] contents) {
    return (address.source() != Address.FRESH && address.source() != Address.YOUNG_RUN)
        || cache.wasUsed(address)
        || cache.missedBefore(address, contents);
  }

  private void addFringes() {
    List<NamedRows> inSeconds = new ArrayList<>(0);
    for (Stretch stretch : files.stretches) {
      if (addFringes(
          stretch.minTime(), stretch.maxTime(), times -> summaries.add(stretch, times, null))) {
        inSeconds.add(
            new NamedRows(nameOf(stretch), into -> summaries.add(stretch, seconds, into)));
      }
    }
    files.singles.forEach(file -> addFringes(file, inSeconds));
    int lasting = inSeconds.size();
    files.loose.forEach(file -> addFringes(file, inSeconds));
    if (!inSeconds.isEmpty()) {
      addGrowing(
          new Address(question, Address.SECONDS, seconds.low(), seconds.high()),
          inSeconds,
          lasting,
          null,
          into -> read(inSeconds, into));
    }
  }

  private void addFringes(HeldFile file, List<NamedRows> inSeconds) {
    if (addFringes(file.minTime(), file.maxTime(), times -> pieces.read(file, times, null))) {
      inSeconds.add(new NamedRows(nameOf(file), into -> pieces.read(file, seconds, into)));
    }
  }

  /** Reads what a source has outside its core. Tells whether it has left out the whole seconds. */
  private boolean addFringes(long minTime, long maxTime, Consumer<Span> read) {
    Span inner = coreOf(minTime, maxTime);
    boolean shares = !seconds.isEmpty() && minTime < window.start() && maxTime >= seconds.low();
    if (inner.isEmpty() && !shares) {
      read.accept(Span.ALL);
      return false;
    }
    long first = shares ? seconds.low() : inner.low();
    if (first > window.start()) {
      read.accept(new Span(window.start(), first - 1));
    }
    if (maxTime >= window.end() && core.end() < window.end()) {
      read.accept(new Span(core.end(), window.end() - 1));
    }
    return shares;
  }

  private Span coreOf(long minTime, long maxTime) {
    long low = minTime < window.start() ? core.start() : Long.MIN_VALUE;
    long high = maxTime >= window.end() ? core.end() - 1 : Long.MAX_VALUE;
    return low > maxTime || high < minTime ? Span.NONE : new Span(low, high);
  }
}
