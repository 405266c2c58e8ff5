package io.varve.store.cache;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.varve.base.Futures;
import io.varve.segment.Segment;
import io.varve.segment.bytes.PageSets;
import io.varve.segment.bytes.Presence;
import io.varve.segment.bytes.WantedPages;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the pages that scans lack, a {@link Wave} at a time. A wave's files go side by side, each
 * in a few steps: its tail, then the pages that tell where the rows lie, and then those.
 */
final class Waves {
  /** In pages. A request costs about as much as bringing and keeping so many that nobody reads. */
  static final int BRIDGED_GAP = 4;

  private static final int BRIEF_FILES = 8;

  private static final long MAX_WAVE_BYTES = 256 << 20;

  /** A wave holds its room for about 150 ms, so less would keep queries under 400 MB a second. */
  private static final long BYTES_UNDER_WAY = 64 << 20;

  /**
   * More are needed only if a file loses pages as fast as it gets them. Its reader then fetches.
   */
  private static final int MAX_STEPS = 8;

  private final Holds holds;
  private final Loads loads;
  private final FetchQueue queue;

  /**
   * What all waves of a kind bring is no more than newcomers may take of the cache. In a small one,
   * queries get up to a third.
   */
  private final WaveRoom queriesRoom;

  /** Long scans fill any room, and would leave a query that shared it one file a wave. */
  private final WaveRoom othersRoom;

  private final LongAdder requests = new LongAdder();
  private final LongAdder requestedBytes = new LongAdder();

  Waves(Holds holds, Loads loads, FetchQueue queue, long capacityBytes) {
    this.holds = holds;
    this.loads = loads;
    this.queue = queue;
    long bytes = Math.max(Loads.MIN_BYTES_AT_ONCE, capacityBytes / Evictor.PROBATION_PART);
    queriesRoom = new WaveRoom(Math.max(bytes, Math.min(capacityBytes / 3, BYTES_UNDER_WAY)));
    othersRoom = new WaveRoom(bytes);
  }

  /** See {@link SegmentCache#fetch}. */
  CompletableFuture<Wave> fetch(
      List<? extends Wave.Need> needs, String tenant, int lacking, Runnable checkWanted) {
    return new Fetch(
            FetchQueue.shareOf(tenant, lacking),
            lacking <= BRIEF_FILES,
            checkWanted,
            needs.getFirst().purpose())
        .run(needs);
  }

  void export(MeterRegistry metrics) {
    FunctionCounter.builder("varve.store.fetches", requests, LongAdder::sum).register(metrics);
    FunctionCounter.builder("varve.store.fetched.bytes", requestedBytes, LongAdder::sum)
        .register(metrics);
  }

  /** One need of a wave. Only the first may go past the wave's bytes. */
  private record Part(
      Wave.Need need,
      CachedSegment file,
      CachedSegment.Pin pin,
      boolean first,
      BitSet missedRegions) {}

  /** A wave on its way. */
  private final class Fetch {
    private final List<?> share;
    private final boolean brief;
    private final Runnable checkWanted;
    private final Wave.Purpose purpose;
    private final CacheSpace.Reason reason;
    private final WaveRoom room;
    private final long maxBytes;
    private final Executor planner = new OneAtATime();
    private final AtomicLong takenBytes = new AtomicLong();
    private final List<Part> parts = new ArrayList<>();
    private volatile @Nullable Throwable failure;

    Fetch(List<?> share, boolean brief, Runnable checkWanted, Wave.Purpose purpose) {
      this.share = share;
      this.brief = brief;
      this.checkWanted = checkWanted;
      this.purpose = purpose;
      boolean query = purpose == Wave.Purpose.QUERY;
      reason = query ? CacheSpace.Reason.QUERY : CacheSpace.Reason.LONG_SCAN;
      room = query ? queriesRoom : othersRoom;
      maxBytes = Math.min(MAX_WAVE_BYTES, room.open());
    }

    CompletableFuture<Wave> run(List<? extends Wave.Need> needs) {
      return take(bytesToOpen(needs.getFirst()))
          .thenCompose(_ -> bringSome(needs))
          .whenComplete((_, failed) -> {
            if (failed != null) {
              close();
            }
          });
    }

    private CompletableFuture<Wave> bringSome(List<? extends Wave.Need> needs) {
      List<CompletableFuture<@Nullable Segment>> all = new ArrayList<>();
      for (int i = 0; i < needs.size() && (i == 0 || takeSpare(bytesToOpen(needs.get(i)))); i++) {
        // That of an old image may have been forgotten, and the file given another.
        CachedSegment file = holds.hold(needs.get(i).file().stored, false);
        parts.add(new Part(needs.get(i), file, file.pin(), i == 0, new BitSet()));
        all.add(bring(parts.getLast()));
      }
      return Futures.allOf(all)
          .thenApply(_ ->
              new Wave(
                  all.stream().<@Nullable Segment>map(CompletableFuture::join).toList(),
                  this::close));
    }

    private long bytesToOpen(Wave.Need need) {
      return need.file().open == null ? loads.bytesToOpen(need.file()) : 0;
    }

    private CompletableFuture<?> take(long bytes) {
      takenBytes.addAndGet(bytes);
      return room.take(share, bytes);
    }

    private boolean takeSpare(long bytes) {
      boolean fits = takenBytes.get() < maxBytes && room.takeSpare(bytes);
      takenBytes.addAndGet(fits ? bytes : 0);
      return fits;
    }

    private void close() {
      for (Part part : parts) {
        part.file.unpin(part.pin);
        holds.release(part.file, false);
      }
      room.leave(takenBytes.get());
    }

    /** A file that is on its way already takes no turn. */
    private CompletableFuture<@Nullable Segment> bring(Part part) {
      CompletableFuture<?> opened = part.file.opening();
      if (opened == null) {
        opened = inTurn(() -> loads.bytesToOpen(part.file), () -> loads.open(part.file, reason));
      }
      return opened
          .<@Nullable Segment>thenComposeAsync(_ -> step(part, MAX_STEPS), planner)
          .whenComplete((_, failed) -> {
            if (failed != null) {
              failure = failed;
            }
          });
    }

    private CompletableFuture<@Nullable Segment> step(Part part, int stepsLeft) {
      CachedSegment file = part.file;
      CachedSegment.Open open = Objects.requireNonNull(file.open);
      PagedCopy copy = open.copy();
      if (copy == null) {
        return ready(part, open, file.heldPages());
      }
      WantedPages wanted = file.wantedBy(part.need, open.segment(), copy);
      part.pin.pages = wanted.all();
      BitSet missing = wanted.missing();
      if (missing.isEmpty() || stepsLeft == 0) {
        return ready(part, open, wanted.all());
      }
      long bytes = PageSets.bytes(missing, file.file.length());
      if (!part.first && !takeSpare(bytes)) {
        return CompletableFuture.<@Nullable Segment>completedFuture(null);
      }
      CompletableFuture<?> hasRoom = part.first ? take(bytes) : CompletableFuture.allOf();
      return hasRoom
          .thenCompose(_ -> fetchPages(part, copy, missing))
          .<@Nullable Segment>thenComposeAsync(_ -> step(part, stepsLeft - 1), planner);
    }

    private CompletableFuture<?> fetchPages(Part part, PagedCopy copy, BitSet missing) {
      CachedSegment file = part.file;
      CachedPages pages = file.pages();
      boolean widens = purpose != Wave.Purpose.LONG_SCAN;
      if (widens) {
        pages.noteMiss(missing, part.missedRegions);
      }
      List<CompletableFuture<?>> runs = new ArrayList<>();
      for (PageSets.Run run : PageSets.runs(missing, BRIDGED_GAP, Loads.LONGEST_RUN)) {
        Supplier<PageSets.Run> asked = () -> widens ? pages.widen(run) : run;
        runs.add(
            inTurn(
                () -> asked.get().bytes(file.file.length()),
                () -> loads.fetch(file, copy, asked.get(), reason)));
      }
      return Futures.allOf(runs);
    }

    private CompletableFuture<@Nullable Segment> ready(
        Part part, CachedSegment.Open open, BitSet used) {
      CachedPages pages = part.file.pages();
      switch (purpose) {
        case QUERY -> pages.noteUse(used, brief);
        case LONG_SCAN -> pages.noteUseByLongScan(used);
        case AHEAD -> pages.trust(used, CachedPages.MOST_TURNS);
      }
      return CompletableFuture.<@Nullable Segment>completedFuture(open.segment());
    }

    /**
     * A request's size is settled in its turn, so that it can serve those that have queued since.
     */
    private CompletableFuture<?> inTurn(LongSupplier bytes, Supplier<Loads.Begun> request) {

      // A whole file that is larger than a run goes straight to the disk.
      LongSupplier heapBytes =
          () -> Math.min(bytes.getAsLong(), (long) Loads.LONGEST_RUN * Presence.PAGE_BYTES);
      return queue.add(
          share,
          heapBytes,
          () -> {
            Throwable failed = failure;
            if (failed != null) {
              return new Loads.Begun(null, CompletableFuture.failedFuture(failed));
            }
            checkWanted.run();
            Loads.Begun begun = request.get();
            if (begun.request() != null) {
              requests.increment();
              requestedBytes.add(bytes.getAsLong());
            }
            return begun;
          });
    }
  }
}
