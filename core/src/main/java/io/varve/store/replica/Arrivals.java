package io.varve.store.replica;

import io.varve.base.Futures;
import io.varve.base.Loop;
import io.varve.segment.RowBatch;
import io.varve.store.cache.CachedSegment;
import io.varve.store.cache.SegmentCache;
import io.varve.store.env.Surroundings;
import io.varve.store.tail.Tail;
import io.varve.timeline.Entry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Brings a table's committed origins to where they are best read: small appends into the tail, and
 * all else into the cache. Whatever fails here is left to the query that needs it.
 */
final class Arrivals {
  /** A larger append has enough rows to pay for being a file of its own. */
  private static final int MAX_FRESH_ROWS = 32_768;

  /** Bounds what may be on its way to the tail, as from a store's first snapshot. */
  private static final int MAX_ROWS_AT_ONCE = 2_000_000;

  /** Keeps a file until the snapshot that names it is published and holds it. */
  static final Duration HOLD = Duration.ofSeconds(2);

  /**
   * How far some entries have come.
   *
   * @param mirrored ends when no more of their rows are expected from writers
   * @param loaded ends when all are loaded or have failed
   */
  record Loading(CompletableFuture<?> mirrored, CompletableFuture<?> loaded) {}

  private final Surroundings around;
  private final Loop loop;
  private final SegmentCache cache;
  private final Tail tail;
  private final Mirrors mirrors;
  private final Share share;
  private final Consumer<Entry> onMoved;
  private long rowsOnTheirWay;
  private long lastAppend;

  /** {@code onMoved} is told when an entry has a better place to be read than before. */
  Arrivals(
      Surroundings around,
      SegmentCache cache,
      Tail tail,
      Mirrors mirrors,
      Share share,
      Consumer<Entry> onMoved) {
    this.around = around;
    this.loop = around.loop();
    this.cache = cache;
    this.tail = tail;
    this.mirrors = mirrors;
    this.share = share;
    this.onMoved = onMoved;
  }

  /**
   * Starts on a snapshot's new entries. An append's object has the rows of every slot, and costs
   * many times what its chunks do, so chunks that are only late are waited for.
   *
   * @param worthFetching those that may be read from object storage before a query needs them
   * @param background whether there may be so many files that nothing should wait for them
   */
  Loading bring(List<Entry> entries, Predicate<Entry> worthFetching, boolean background) {
    Function<List<Entry>, CompletableFuture<?>> fetch =
        some -> fetch(some.stream().filter(worthFetching).toList(), background);
    Map<TaskMirror, List<Entry>> late = new LinkedHashMap<>();
    List<Entry> rest = new ArrayList<>();
    for (Entry entry : entries) {
      TaskMirror mirror = mirrorDueToBring(entry);
      (mirror == null ? rest : late.computeIfAbsent(mirror, _ -> new ArrayList<>())).add(entry);
    }
    entries.forEach(entry -> lastAppend = Math.max(lastAppend, entry.lastCommit()));
    List<CompletableFuture<?>> waits = new ArrayList<>();
    List<CompletableFuture<?>> loads = new ArrayList<>(List.of(fetch.apply(rest)));
    late.forEach((mirror, awaited) -> {
      CompletableFuture<Void> wait =
          mirror.await(() -> awaited.stream().allMatch(entry -> tail.whole(entry) != null));
      waits.add(wait);
      loads.add(wait.thenCompose(_ -> fetch.apply(awaited)));
    });
    return new Loading(Futures.allOf(waits), Futures.allOf(loads));
  }

  private @Nullable TaskMirror mirrorDueToBring(Entry entry) {
    boolean lacking =
        entry.source() == Entry.Source.STREAM
            && entry.lastCommit() > lastAppend
            && tail.whole(entry) == null;
    return lacking ? mirrors.expecting(entry.owner()) : null;
  }

  private CompletableFuture<?> fetch(List<Entry> entries, boolean background) {
    Map<String, List<Entry>> packs = new LinkedHashMap<>();
    List<CachedSegment> files = new ArrayList<>();
    long room = Math.min(MAX_ROWS_AT_ONCE, tail.roomInRows()) - rowsOnTheirWay;
    for (Entry entry : entries) {
      long rows = entry.stored().summary().rows();
      if (tail.whole(entry) != null) {
        continue;
      }
      if (appended(entry) && rows <= Math.min(room, MAX_FRESH_ROWS)) {
        room -= rows;
        packs.computeIfAbsent(entry.stored().file().key(), _ -> new ArrayList<>()).add(entry);
      } else {
        files.add(cache.hold(entry.stored().file()));
      }
    }
    List<CompletableFuture<?>> loads = new ArrayList<>();
    packs.values().forEach(pack -> loads.add(readIntoTail(pack)));
    for (CachedSegment file : files) {
      if (background) {
        cache.preload(file);
      } else {
        loads.add(cache.load(file));
      }
    }
    if (!files.isEmpty()) {
      loop.schedule(HOLD, () -> files.forEach(cache::release));
    }
    return Futures.allOf(loads);
  }

  private CompletableFuture<?> readIntoTail(List<Entry> pack) {
    long rows = pack.stream().mapToLong(entry -> entry.stored().summary().rows()).sum();
    rowsOnTheirWay += rows;
    return CompletableFuture.supplyAsync(
            () -> PackReader.read(around.objects(), pack, share), around.loaders())
        .whenCompleteAsync(
            (batches, failure) -> {
              rowsOnTheirWay -= rows;
              if (failure == null) {
                addToTail(pack, batches);
              }
            },
            loop);
  }

  private void addToTail(List<Entry> pack, List<RowBatch> batches) {
    for (int i = 0; i < pack.size(); i++) {
      tail.addWhole(pack.get(i), batches.get(i));
      onMoved.accept(pack.get(i));
    }
  }

  private static boolean appended(Entry entry) {
    return entry.source() == Entry.Source.STREAM || entry.source() == Entry.Source.PUSH;
  }
}
