package io.varve.store.replica;

import io.varve.base.Counts;
import io.varve.base.Futures;
import io.varve.base.Loop;
import io.varve.cluster.api.LiveApi;
import io.varve.schema.ColumnType;
import io.varve.schema.Slots;
import io.varve.schema.TableSchema;
import io.varve.segment.Segment;
import io.varve.segment.column.RowBatch;
import io.varve.store.cache.CachedSegment;
import io.varve.store.cache.PackReader;
import io.varve.store.cache.SegmentCache;
import io.varve.store.env.StoreEnv;
import io.varve.store.tail.Tail;
import io.varve.timeline.Entry;
import io.varve.timeline.FileRef;
import io.varve.timeline.Node;
import io.varve.timeline.ObjectKeys;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.Timeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Brings a table's committed origins to where they are best read: small appends into the tail, and
 * all else into the cache.
 *
 * <p>An append's object has the rows of every slot, so it is the last resort. A stream's rows come
 * in chunks, which are waited for if they are late, and pushed rows are asked of their writer.
 */
final class EntryLoader {
  /** Bounds what may be on its way to the tail, as from a store's first epoch. */
  private static final long MAX_BYTES_AT_ONCE = 256 << 20;

  private static final int SMALL_SHARE = 4;
  private static final Duration UNTIL_DIVIDED = Duration.ofSeconds(20);

  /** A file that is held until the epoch that brought it has been published. */
  private record Pin(long commit, CachedSegment file) {}

  /** Some entries' rows in the share, in one run for each. */
  private record Runs(RowBatch rows, int[] ends) {}

  private final ReplicaContext context;
  private final StoreEnv env;
  private final Loop loop;
  private final SegmentCache cache;
  private final Tail tail;
  private final Mirrors mirrors;
  private final Supplier<FollowedShards> followed;
  private final List<Pin> pins = new ArrayList<>();
  private long bytesOnTheirWay;
  private long lastAppend;
  private List<ColumnType> types = List.of();
  private boolean closed;

  EntryLoader(
      ReplicaContext context, Tail tail, Mirrors mirrors, Supplier<FollowedShards> followed) {
    this.context = context;
    this.env = context.env();
    this.loop = env.loop();
    this.cache = context.cache();
    this.tail = tail;
    this.mirrors = mirrors;
    this.followed = followed;
  }

  /**
   * Starts on an epoch's new entries. The future never fails.
   *
   * @param cold whether there may be so many files that nothing should wait for them
   */
  CompletableFuture<?> load(List<Entry> entries, TableSchema schema, Timeline epoch, boolean cold) {
    types = schema.types();
    Map<TaskMirror, List<Entry>> late = new LinkedHashMap<>();
    Map<String, List<Entry>> pushed = new LinkedHashMap<>();
    List<Entry> rest = new ArrayList<>();
    for (Entry entry : entries) {
      if (tail.has(entry)) {
        continue;
      }
      TaskMirror mirror = mirrorDueToBring(entry);
      if (mirror != null) {
        late.computeIfAbsent(mirror, _ -> new ArrayList<>()).add(entry);
      } else if (entry.source() == Entry.Source.PUSH && !cold && entry.fresh()) {
        pushed.computeIfAbsent(entry.stored().file().key(), _ -> new ArrayList<>()).add(entry);
      } else {
        rest.add(entry);
      }
    }
    entries.forEach(entry -> lastAppend = Math.max(lastAppend, entry.lastCommit()));
    Function<List<Entry>, CompletableFuture<?>> orElse =
        some -> fromStorage(some, epoch.commit(), cold);
    List<CompletableFuture<?>> loads = new ArrayList<>(List.of(orElse.apply(rest)));
    late.forEach((mirror, awaited) ->
        loads.add(
            mirror
                .await(() -> awaited.stream().allMatch(tail::has))
                .thenCompose(_ -> orElse.apply(awaited))));
    pushed
        .values()
        .forEach(pack -> loads.add(fromWriter(pack, epoch).thenCompose(_ -> orElse.apply(pack))));
    return Futures.allOf(loads);
  }

  /** Lets go of the files that a published epoch has taken over. */
  void published(long commit) {
    pins.removeIf(pin -> {
      if (pin.commit <= commit) {
        cache.release(pin.file);
      }
      return pin.commit <= commit;
    });
  }

  void close() {
    closed = true;
    published(Long.MAX_VALUE);
  }

  private @Nullable TaskMirror mirrorDueToBring(Entry entry) {
    return entry.source() == Entry.Source.STREAM && entry.lastCommit() > lastAppend
        ? mirrors.expecting(entry.owner())
        : null;
  }

  /** Ends on the loop, whether or not the writer still had the pack. */
  private CompletableFuture<?> fromWriter(List<Entry> pack, Timeline epoch) {
    String key = pack.getFirst().stored().file().key();
    Node writer = epoch.node(ObjectKeys.sessionOf(key));
    if (writer == null || bytesOf(pack) > room() || !context.packs().isWorthAsking(writer)) {
      return CompletableFuture.completedFuture(false);
    }
    FollowedShards share = followed.get();
    var request =
        new LiveApi.PackRead(
            key,
            share.keyColumn(),
            pack.stream().mapToLong(entry -> entry.stored().file().offset()).toArray(),
            share.keyColumn() < 0 ? Slots.ALL : share.slots());
    return intoTail(
            pack,
            context
                .packs()
                .read(writer, request)
                .thenApply(chunk -> {
                  context.intake().count(chunk, share.keyColumn());
                  return new Runs(chunk.rows(), chunk.ends());
                }))
        .exceptionally(_ -> false);
  }

  private CompletableFuture<?> fromStorage(List<Entry> entries, long commit, boolean cold) {
    Map<String, List<Entry>> packs = new LinkedHashMap<>();
    List<CachedSegment> files = new ArrayList<>();
    long room = room();
    for (Entry entry : entries) {
      if (tail.has(entry) || closed) {
        continue;
      }
      FileRef range = entry.stored().file();
      if (entry.fresh() && bytesOf(entry) <= room) {
        room -= bytesOf(entry);
        packs.computeIfAbsent(range.key(), _ -> new ArrayList<>()).add(entry);
      } else if (!cold && mayGoUnread(entry)) {
        preloadIfItStays(entry);
      } else {
        files.add(cache.hold(entry.stored()));
        pins.add(new Pin(commit, files.getLast()));
        context.intake().countBytes(entry.appended() ? range.length() : 0);
      }
    }
    if (cold) {
      files.forEach(cache::preload);
      files.clear();
    }
    files.removeIf(file -> file.segment != null);
    List<CachedSegment> announced = new ArrayList<>();
    files.removeIf(file -> file.isAnnounced() && announced.add(file));
    return CompletableFuture.allOf(
        await(packs.values(), files, false), await(List.of(), announced, true));
  }

  private CompletableFuture<?> await(
      Collection<List<Entry>> packs, List<CachedSegment> files, boolean announced) {
    return packs.isEmpty() && files.isEmpty()
        ? CompletableFuture.completedFuture(true)
        : context.storage().await(() -> read(packs, files), announced);
  }

  /** Whether it is a bulk load's append, mostly of others' rows, in a table that nobody queries. */
  private boolean mayGoUnread(Entry entry) {
    FollowedShards share = followed.get();
    long slots = share.slotsOf(entry);
    return entry.appended()
        && !entry.fresh()
        && SMALL_SHARE * Long.bitCount(slots & share.slots()) <= Long.bitCount(slots)
        && !context.intake().scannedLately();
  }

  /** The table's image holds the file, unless a merge has divided it by then. */
  private void preloadIfItStays(Entry entry) {
    CachedSegment file = cache.hold(entry.stored());
    loop.schedule(
        UNTIL_DIVIDED,
        () -> {
          cache.release(file);
          cache.preload(file);
        });
  }

  private CompletableFuture<?> read(Collection<List<Entry>> packs, List<CachedSegment> files) {
    List<CompletableFuture<?>> reads = new ArrayList<>(List.of(cache.loadUnlessMany(files)));
    for (List<Entry> pack : packs) {
      if (!pack.stream().allMatch(tail::has)) {
        reads.add(
            intoTail(pack, CompletableFuture.supplyAsync(() -> readPack(pack), env.loaders())));
      }
    }
    return Futures.allOf(reads);
  }

  /** It blocks. */
  private Runs readPack(List<Entry> pack) {
    List<StoredSegment> stored = pack.stream().map(Entry::stored).toList();
    List<RowBatch> runs = PackReader.rows(env.objects(), stored, followed.get()::select);
    context.intake().countBytes(stored.stream().mapToLong(each -> each.file().length()).sum());
    int[] ends = runs.stream().mapToInt(RowBatch::rows).toArray();
    Counts.accumulate(ends);
    return new Runs(RowBatch.concat(runs), ends);
  }

  private CompletableFuture<Boolean> intoTail(List<Entry> pack, CompletableFuture<Runs> coming) {
    long bytes = bytesOf(pack);
    bytesOnTheirWay += bytes;
    tail.expect(bytes);
    return coming
        .whenCompleteAsync(
            (runs, failure) -> {
              bytesOnTheirWay -= bytes;
              tail.expect(-bytes);
              if (failure == null && !closed) {
                tail.addWhole(pack, runs.rows, runs.ends);
              }
            },
            loop)
        .thenApply(_ -> true);
  }

  private long room() {
    return Math.min(MAX_BYTES_AT_ONCE - bytesOnTheirWay, tail.room());
  }

  private long bytesOf(List<Entry> entries) {
    return entries.stream().mapToLong(this::bytesOf).sum();
  }

  private long bytesOf(Entry entry) {
    StoredSegment stored = entry.stored();
    return Segment.mostBytesAsBatch(types, stored.summary().rows(), stored.file().length());
  }
}
