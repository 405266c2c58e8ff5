package io.varve.router.scatter;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.varve.base.Interval;
import io.varve.cluster.FileShares;
import io.varve.cluster.RollupCover;
import io.varve.cluster.api.ScanRequest;
import io.varve.query.exec.CompiledSelect;
import io.varve.query.exec.read.KeyFilter;
import io.varve.query.exec.read.RollupNeed;
import io.varve.query.plan.Params;
import io.varve.schema.Slots;
import io.varve.schema.TableSchema;
import io.varve.segment.rollup.RollupShape;
import io.varve.timeline.Bucket;
import io.varve.timeline.Entry;
import io.varve.timeline.Rollups;
import io.varve.timeline.StoredRollup;
import io.varve.timeline.TableView;
import io.varve.timeline.TaskCut;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;

/**
 * Tells whose stores a query must ask. That follows from its filter on the table's key, or else on
 * the key of the stored rollups that answer it.
 */
final class AskedSlots {
  private record Layer(RollupShape shape, boolean ownKey) implements RollupCover.Layer {}

  private record Candidate(StoredRollup stored, List<Layer> layers)
      implements RollupCover.Candidate<Layer> {}

  private final Cache<StoredRollup, List<Layer>> layers =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

  /** There may be none. */
  long of(TableView table, CompiledSelect select, ScanRequest.Query query, Interval range) {
    TableSchema schema = table.schema();
    KeyFilter keys = select.keyFilter(query.params(), schema.keyColumn());
    RollupNeed need = select.rollupNeed();
    if (keys.skipsSlots()
        || need == null
        || need.sought().isEmpty()
        || !query.fastPaths()
        || table.rollups().built().isEmpty()) {
      return keys.slotsToRead();
    }
    List<Bucket> buckets = table.buckets(range);
    for (Bucket bucket : query.live() ? buckets.reversed() : List.<Bucket>of()) {
      for (Entry entry : bucket.pending()) {
        TaskCut cut = table.cut(entry.owner());
        if (cut == null || cut.hasLiveRows()) {
          return Slots.ALL;
        }
      }
    }
    return withRows(table, select, query.params(), range, buckets);
  }

  /** The slots that read the chosen layers, and those of the entries beside them. */
  private long withRows(
      TableView table, CompiledSelect select, Params params, Interval range, List<Bucket> buckets) {
    record Read(StoredRollup rollup, long sought, Interval times) {}
    Deque<Read> reads = new ArrayDeque<>();
    RollupCover.<Candidate, Layer>choose(
        select,
        params,
        table.schema(),
        RollupCover.windowOf(range),
        (level, starts) -> startingIn(table.rollups(), Rollups.LENGTHS.get(level), starts),
        (rollup, layer, times) ->
            reads.add(
                new Read(
                    rollup.stored,
                    layer.ownKey
                        ? select.keyFilter(params, layer.shape.sortColumn(0)).slotsToRead()
                        : Slots.ALL,
                    times)));
    long slots = reads.isEmpty() ? Slots.ALL : 0;
    for (Read read : reads) {
      slots |= read.sought;
    }
    int key = table.schema().keyColumn();
    boolean wholeFiles = FileShares.areWhole(select.rollupNeed(), key);
    for (Iterator<Bucket> rest = buckets.iterator(); slots != Slots.ALL && rest.hasNext(); ) {
      Bucket bucket = rest.next();
      while (!reads.isEmpty() && reads.getFirst().times.end() <= bucket.start()) {
        reads.removeFirst();
      }
      Read read = reads.peekFirst();
      Interval times = table.schema().segmentGranularity().bucketOf(bucket.start());
      boolean rolled = read != null && read.times.overlaps(times);
      long cut = read != null && rolled ? read.rollup.cutOf(bucket.start()) : -1;
      long preferred = read != null && rolled ? read.sought : Slots.ALL;
      for (Entry entry : bucket.committedAfter(cut)) {
        long own = entry.stored().summary().slotsBy(key);
        slots |=
            wholeFiles ? FileShares.readersOf(entry.origin(), own, entry.fresh(), preferred) : own;
      }
    }
    return slots;
  }

  private List<Candidate> startingIn(Rollups rollups, long length, Interval starts) {
    return rollups
        .builtIndex()
        .between(
            new Interval(starts.start(), starts.start() + length),
            new Interval(starts.end(), starts.end() + length))
        .stream()
        .map(each -> new Candidate(each, layers.get(each, AskedSlots::layersOf)))
        .toList();
  }

  private static List<Layer> layersOf(StoredRollup rollup) {
    return RollupCover.layersOf(rollup)
        .map(each -> new Layer(each.shape().inSlots(Slots.ALL), each.shape().ownKey()))
        .toList();
  }
}
