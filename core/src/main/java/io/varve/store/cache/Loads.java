package io.varve.store.cache;

import io.varve.base.Futures;
import io.varve.base.VarveException;
import io.varve.segment.Segment;
import io.varve.segment.bytes.PageSets;
import io.varve.store.cache.CacheSpace.Reason;
import io.varve.timeline.StoredSegment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Brings held segments and their pages into the cache, with one request for all who want the same.
 * After a failure, the next call tries again. Safe for many threads.
 */
@SuppressWarnings("ReferenceEquality") // Loads are things, not values.
final class Loads {
  /** What is being fetched takes at most this part of the cache. */
  private static final int FETCHING_PART = 2;

  /** A cache of less is no reason to fetch small files one by one. */
  static final long MIN_BYTES_AT_ONCE = 256 << 10;

  /** In pages. A request takes half as long again for so many as for one. */
  static final int LONGEST_RUN = 64;

  /** One bad reply may be a proxy's doing. A file is missing or damaged after so many in a row. */
  static final int READS_TO_CONFIRM = 3;

  /**
   * What a call has set going.
   *
   * @param request the one that it made itself, if any
   * @param done ends when all that it asked for is there
   */
  record Begun(@Nullable CompletableFuture<?> request, CompletableFuture<?> done) {}

  private record Load(CachedSegment entry, CompletableFuture<Segment> result, long bytes) {}

  private final LocalCopies copies;
  private final CacheSpace space;
  private final UnreadableFiles unreadable;
  private final Executor loaders;
  private final Executor fetchers;
  private final ConcurrencyLimit fetching;

  /** Of all loads of whole segments that have begun, whether they run or wait. */
  private final AtomicLong comingBytes = new AtomicLong();

  /** {@code fetchers} keep the replies that queries wait for. */
  Loads(
      LocalCopies copies,
      CacheSpace space,
      UnreadableFiles unreadable,
      Executor loaders,
      Executor fetchers) {
    this.copies = copies;
    this.space = space;
    this.unreadable = unreadable;
    this.loaders = loaders;
    this.fetchers = fetchers;
    fetching =
        new ConcurrencyLimit(
            Math.max(MIN_BYTES_AT_ONCE, space.capacityBytes() / FETCHING_PART), loaders);
  }

  /** Makes a segment whole. */
  CompletableFuture<Segment> load(CachedSegment entry, Reason reason) {
    return whole(entry, reason, load -> start(List.of(load), reason, true));
  }

  /** The small ones take one request for each object. */
  CompletableFuture<?> loadAll(List<CachedSegment> wanted) {
    List<CompletableFuture<Segment>> results = new ArrayList<>();
    Map<String, List<Load>> packs = new LinkedHashMap<>();
    List<Load> large = new ArrayList<>();
    for (CachedSegment entry : wanted) {
      results.add(
          whole(
              entry,
              Reason.LIKELY_USE,
              load -> {
                if (entry.file.length() < LocalCopies.SMALL_BYTES) {
                  packs.computeIfAbsent(entry.file.key(), _ -> new ArrayList<>()).add(load);
                } else {
                  large.add(load);
                }
              }));
    }
    packs.values().forEach(pack -> start(pack, Reason.LIKELY_USE, true));
    large.forEach(load -> start(List.of(load), Reason.LIKELY_USE, true));
    return Futures.allOf(results);
  }

  /** Opens a segment with as little as will do. */
  Begun open(CachedSegment entry, Reason reason) {
    Load load = new Load(entry, new CompletableFuture<>(), bytesToOpen(entry));
    CompletableFuture<Segment> result = entry.begin(load.result);
    if (result != load.result) {
      return new Begun(null, result);
    }
    start(List.of(load), load.bytes == 0 ? Reason.LIKELY_USE : reason, entry.owedWhole);
    return new Begun(result, result);
  }

  /** What an earlier run left is counted already. */
  long bytesToOpen(CachedSegment entry) {
    if (copies.claimLeftover(entry.file) > 0) {
      return 0;
    }
    return entry.owedWhole ? entry.file.length() : copies.bytesToOpen(entry.stored);
  }

  /** Fetches what a pinned segment lacks of a run, and is not on its way, with one request. */
  Begun fetch(CachedSegment entry, PagedCopy copy, PageSets.Run wanted, Reason reason) {
    CompletableFuture<Boolean> request = new CompletableFuture<>();
    List<CompletableFuture<?>> awaited = new ArrayList<>();
    BitSet own =
        entry.pages().claim(PageSets.minus(wanted.pages(), copy.pages()), request, awaited);
    if (own.isEmpty()) {
      return new Begun(null, Futures.allOf(awaited));
    }
    awaited.add(request);
    PageSets.Run run = new PageSets.Run(own.nextSetBit(0), own.length());
    long bytes = run.bytes(entry.file.length());
    var _ =
        inRoom(
                entry,
                bytes,
                reason,
                () ->
                    copy.request(run)
                        .thenAcceptAsync(
                            pages -> {
                              copy.add(run, pages);
                              space.admitPages(entry, bytes, reason);
                            },
                            threadsFor(reason)))
            .whenComplete((_, failure) -> {
              entry.pages().ended(request);
              if (failure == null) {
                request.complete(true);
              } else {
                unreadable.note(entry, VarveException.of(failure));
                request.completeExceptionally(failure);
              }
            });
    return new Begun(request, Futures.allOf(awaited));
  }

  /** Whether something still holds a segment, and it could be loaded without another making way. */
  boolean worthLoading(CachedSegment entry) {
    return entry.holders > 0
        && entry.segment == null
        && (entry.loadsUnderWay.get() > 0 || lackingBytes(entry) <= spareBytes());
  }

  private long spareBytes() {
    return space.room() - comingBytes.get();
  }

  long lackingBytes(CachedSegment entry) {
    long length = entry.file.length();
    return Math.max(
        0,
        length - copies.claimLeftover(entry.file) - PageList.diskBytes(entry.heldPages(), length));
  }

  /** {@code starter} is given the segment's opening, unless another has begun that. */
  private CompletableFuture<Segment> whole(
      CachedSegment entry, Reason reason, Consumer<Load> starter) {
    CachedSegment.Pin pin = entry.pin();
    long coming = entry.loadsUnderWay.getAndIncrement() == 0 ? lackingBytes(entry) : 0;
    comingBytes.addAndGet(coming);
    long bytes = copies.claimLeftover(entry.file) > 0 ? 0 : entry.file.length();
    Load load = new Load(entry, new CompletableFuture<>(), bytes);
    CompletableFuture<Segment> opened = entry.begin(load.result);
    if (opened == load.result) {
      starter.accept(load);
    }
    return opened
        .thenCompose(segment -> fetchRest(entry, pin, reason).thenApply(_ -> segment))
        .whenComplete((_, failure) -> {
          entry.owedWhole = failure != null;
          if (failure == null) {
            unreadable.forget(entry);
          }
          comingBytes.addAndGet(-coming);
          entry.loadsUnderWay.decrementAndGet();
          entry.unpin(pin);
        });
  }

  /** One run after another, since many segments are loaded at once. */
  private CompletableFuture<?> fetchRest(
      CachedSegment entry, CachedSegment.Pin pin, Reason reason) {
    CompletableFuture<?> done = CompletableFuture.completedFuture(true);
    PagedCopy copy = Objects.requireNonNull(entry.open).copy();
    if (copy != null) {
      pin.pages = PageSets.all(entry.file.length());
      for (PageSets.Run run :
          PageSets.runs(PageSets.minus(pin.pages, copy.pages()), LONGEST_RUN, LONGEST_RUN)) {
        done = done.thenCompose(_ -> fetch(entry, copy, run, reason).done);
      }
    }
    return done;
  }

  private void start(List<Load> loads, Reason reason, boolean whole) {
    long bytes = loads.stream().mapToLong(Load::bytes).sum();
    var _ =
        inRoom(loads.getFirst().entry, bytes, reason, () -> bring(loads, reason, whole))
            .whenComplete((segments, failure) -> {
              if (failure != null && loads.size() == 1) {
                unreadable.note(loads.getFirst().entry, VarveException.of(failure));
              }
              for (int i = 0; i < loads.size(); i++) {
                Load load = loads.get(i);
                load.entry.owedWhole = whole && failure != null;
                if (failure == null) {
                  load.result.complete(segments.get(i));
                } else {
                  load.entry.failed();
                  load.result.completeExceptionally(failure);
                }
              }
            });
  }

  /** Makes room for a request, which must end by admitting what it brought. */
  private <T> CompletableFuture<T> inRoom(
      CachedSegment entry, long bytes, Reason reason, Supplier<CompletableFuture<T>> request) {
    return fetching.pass(
        bytes,
        () ->
            space
                .reserve(bytes, reason)
                .thenCompose(_ -> untilConfirmed(request, entry.unreadable ? 1 : READS_TO_CONFIRM))
                .whenComplete((_, failure) -> {
                  if (failure != null) {
                    space.giveUp(bytes);
                  }
                }));
  }

  private static <T> CompletableFuture<T> untilConfirmed(
      Supplier<CompletableFuture<T>> request, int reads) {
    return request
        .get()
        .exceptionallyCompose(failure ->
            reads > 1 && UnreadableFiles.blamesTheFile(VarveException.of(failure))
                ? untilConfirmed(request, reads - 1)
                : CompletableFuture.failedFuture(failure));
  }

  private Executor threadsFor(Reason reason) {
    return reason == Reason.QUERY || reason == Reason.LONG_SCAN ? fetchers : loaders;
  }

  private CompletableFuture<List<Segment>> bring(List<Load> loads, Reason reason, boolean whole) {
    StoredSegment first = loads.getFirst().entry.stored;
    CompletableFuture<Supplier<Segment>> fetched =
        whole
            ? CompletableFuture.completedFuture(() -> copies.open(first))
            : copies.openPart(first);
    return fetched.thenApplyAsync(opener -> admit(loads, opener, reason), threadsFor(reason));
  }

  /** It blocks. {@code opener} is for a load that is alone. */
  private List<Segment> admit(List<Load> loads, Supplier<Segment> opener, Reason reason) {
    loads.forEach(load -> load.entry.awaitShrinking());
    List<Segment> segments =
        loads.size() == 1
            ? List.of(opener.get())
            : copies.openSmall(loads.stream().map(load -> load.entry.stored).toList());
    for (int i = 0; i < loads.size(); i++) {
      Load load = loads.get(i);
      space.admit(load.entry, segments.get(i), load.bytes, reason);
      if (load.entry.segment != null) {
        unreadable.forget(load.entry);
      }
    }
    return segments;
  }
}
