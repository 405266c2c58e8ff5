package io.varve.bench.check;

import io.varve.bench.workload.Dimension;
import io.varve.bench.workload.Events;
import io.varve.bench.workload.Layout;
import io.varve.bench.workload.Query;
import io.varve.bench.workload.QueryShape;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the events that a round must make again, and deals them to shards by one dimension. They
 * are all but the bulk, and the bulk of the filters that were not carried. A few more do no harm.
 */
final class Needed {
  /** So few that a batch stays in the processor's cache. */
  private static final int BATCH = 2048;

  private static final int HASH_BITS = 21;

  /** Indexes, which are all needed unless some are named as loose. */
  private record Range(int from, int to, @Nullable BitSet loose) {}

  /** Filters on several dimensions: 1 for each first value, and a bit for each filter's hash. */
  private record Narrow(byte[] firsts, long[] hashes) {}

  private final Events events;
  private final @Nullable Dimension by;
  private final List<Range> ranges = new ArrayList<>();

  /** 1 for each value whose whole bulk is needed. */
  private final byte[] whole;

  private final Map<List<Dimension>, Narrow> narrow = new HashMap<>();

  /** Among the events below {@code limit}. */
  Needed(Events events, @Nullable Dimension by, Bulk bulk, int limit) {
    this.events = events;
    this.by = by;
    whole = new byte[by == null ? 1 : by.size()];
    Layout layout = events.layout();
    addRanges(0, layout.thinRows());
    addRanges(layout.thinRows(), layout.historyRows());
    bulk.pieces().forEach(piece -> ranges.add(new Range(piece.from(), piece.to(), piece.loose())));
    addRanges(bulk.limit(), limit);
  }

  /** Asks for the bulk that a query's filter matches in a shard. */
  void addBulkOf(Query query, int shard) {
    QueryShape shape = query.shape();
    if (shape.drawn().isEmpty()) {
      for (int value = shard; value < whole.length; value += Shard.COUNT) {
        whole[value] = 1;
      }
    } else if (shape.drawn().size() == 1) {
      whole[query.values()[0]] = 1;
    } else {
      Narrow its =
          narrow.computeIfAbsent(
              shape.drawn(),
              _ -> new Narrow(new byte[whole.length], new long[(1 << HASH_BITS) / Long.SIZE]));
      its.firsts()[query.values()[0]] = 1;
      int hash = hash(SeriesCodes.filter(query));
      its.hashes()[hash >>> 6] |= 1L << hash;
    }
  }

  /** About how many there are, going by the latest of the bulk. */
  long estimate() {
    double share =
        ranges.reversed().stream()
            .filter(range -> range.loose() != null && range.to() - range.from() >= BATCH)
            .findFirst()
            .map(range ->
                new Batch().select(range, range.from(), range.from() + BATCH) / (double) BATCH)
            .orElse(1.0);
    return ranges.stream()
        .mapToLong(
            range -> (long) ((range.to() - range.from()) * (range.loose() == null ? 1 : share)))
        .sum();
  }

  /** Every shard, of which only the wanted ones have their events. */
  List<Shard> split(IntPredicate wanted) {
    List<IntArrayList[]> parts = ranges.parallelStream().map(it -> split(it, wanted)).toList();
    return IntStream.range(0, Shard.COUNT)
        .mapToObj(shard ->
            new Shard(
                events,
                parts.stream().map(part -> part[shard]).filter(part -> !part.isEmpty()).toList()))
        .toList();
  }

  private IntArrayList[] split(Range range, IntPredicate wanted) {
    IntArrayList[] shards = new IntArrayList[Shard.COUNT];
    Arrays.setAll(shards, _ -> new IntArrayList());
    Batch batch = new Batch();
    for (int from = range.from(); from < range.to(); from += BATCH) {
      int count = batch.select(range, from, Math.min(range.to(), from + BATCH));
      for (int nth = 0; nth < count; nth++) {
        int shard = Shard.of(batch.firsts[nth]);
        if (wanted.test(shard)) {
          shards[shard].add(batch.indexes[nth]);
        }
      }
    }
    Arrays.stream(shards).forEach(IntArrayList::trim);
    return shards;
  }

  private void addRanges(int from, int to) {
    for (int start = from; start < to; start += Bulk.EVENTS_PER_PIECE) {
      ranges.add(new Range(start, Math.min(to, start + Bulk.EVENTS_PER_PIECE), null));
    }
  }

  private static int hash(long filter) {
    return (int) HashCommon.mix(filter) >>> (Integer.SIZE - HASH_BITS);
  }

  /** Every event of the bulk goes through here in each round, so its loops have no branches. */
  private final class Batch {
    final int[] indexes = new int[BATCH];
    final int[] firsts = new int[BATCH];

    private final byte[] needed = new byte[BATCH];
    private final int[] candidates = new int[BATCH];
    private final long[] filters = new long[BATCH];
    private final int[] codes = new int[BATCH];

    /** Leaves the needed events at the start of the arrays, and returns how many they are. */
    int select(Range range, int from, int to) {
      int size = to - from;
      for (int row = 0; row < size; row++) {
        indexes[row] = from + row;
      }
      if (by != null) {
        events.draw(by, indexes, size, firsts);
      }
      BitSet loose = range.loose();
      if (loose == null) {
        return size;
      }
      for (int row = 0; row < size; row++) {
        needed[row] = whole[firsts[row]];
      }
      int skipped = from - range.from();
      for (int bit = loose.nextSetBit(skipped);
          bit >= 0 && bit < skipped + size;
          bit = loose.nextSetBit(bit + 1)) {
        needed[bit - skipped] = 1;
      }
      narrow.forEach((drawn, its) -> addMatches(drawn, its, from, size));
      int count = 0;
      for (int row = 0; row < size; row++) {
        indexes[count] = from + row;
        firsts[count] = firsts[row];
        count += needed[row];
      }
      return count;
    }

    private void addMatches(List<Dimension> drawn, Narrow its, int from, int size) {
      byte[] wanted = its.firsts();
      long[] hashes = its.hashes();
      int count = 0;
      for (int row = 0; row < size; row++) {
        candidates[count] = from + row;
        filters[count] = firsts[row];
        count += wanted[firsts[row]];
      }
      for (Dimension dimension : drawn.subList(1, drawn.size())) {
        events.draw(dimension, candidates, count, codes);
        int base = dimension.size();
        for (int nth = 0; nth < count; nth++) {
          filters[nth] = filters[nth] * base + codes[nth];
        }
      }
      for (int nth = 0; nth < count; nth++) {
        int hash = hash(filters[nth]);
        needed[candidates[nth] - from] |= (byte) (hashes[hash >>> 6] >>> hash & 1);
      }
    }
  }
}
