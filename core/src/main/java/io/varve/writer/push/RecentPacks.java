package io.varve.writer.push;

import io.varve.base.Counts;
import io.varve.base.ErrorCode;
import io.varve.base.Loop;
import io.varve.base.VarveException;
import io.varve.cluster.api.LiveApi;
import io.varve.cluster.api.LiveChunk;
import io.varve.segment.column.RowBatch;
import io.varve.timeline.Entry;
import io.varve.timeline.StoredSegment;
import io.varve.writer.live.BucketedRows;
import io.varve.writer.live.HeldChunk;
import io.varve.writer.live.LiveLog;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.IntStream;

/**
 * The rows of the latest pushed packs, from which each store takes its share once it hears of their
 * commit. A store that comes too late reads the whole object instead.
 */
final class RecentPacks {
  private record Held(HeldChunk rows, long bytes) {}

  private final Loop loop;
  private final long capacityBytes;
  private final SequencedMap<String, Held> packs = new LinkedHashMap<>();
  private long bytes;

  RecentPacks(Loop loop, long capacityBytes) {
    this.loop = loop;
    this.capacityBytes = capacityBytes;
  }

  /** Keeps the rows of a pack's small segments. {@code batches} have a run for each segment. */
  void add(List<StoredSegment> segments, List<BucketedRows> batches) {
    int[] small =
        IntStream.range(0, segments.size())
            .filter(run -> segments.get(run).summary().rows() <= Entry.MAX_FRESH_ROWS)
            .toArray();
    if (small.length == 0
        || batches.stream().mapToLong(each -> each.rows().heapBytes()).sum() > capacityBytes) {
      return;
    }
    RowBatch all =
        RowBatch.concat(batches.stream().map(each -> each.runsUpTo(Entry.MAX_FRESH_ROWS)).toList());
    long[] offsets =
        IntStream.of(small).mapToLong(run -> segments.get(run).file().offset()).toArray();
    int[] ends = IntStream.of(small).map(run -> (int) segments.get(run).summary().rows()).toArray();
    Counts.accumulate(ends);
    var held = new Held(new HeldChunk(0, loop.nanos(), offsets, ends, all), all.heapBytes());
    synchronized (this) {
      packs.put(segments.getFirst().file().key(), held);
      bytes += held.bytes;
      trim();
    }
    loop.schedule(LiveLog.HOLD, this::trim);
  }

  private synchronized void trim() {
    long oldest = loop.nanos() - LiveLog.HOLD.toNanos();
    while (!packs.isEmpty()
        && (bytes > capacityBytes
            || packs.firstEntry().getValue().rows.madeAtNanos() - oldest <= 0)) {
      bytes -= packs.pollFirstEntry().getValue().bytes;
    }
  }

  LiveChunk read(LiveApi.PackRead request) {
    return find(request.key())
        .rows
        .selectRuns(request.keyColumn(), request.offsets(), request.slots());
  }

  private synchronized Held find(String key) {
    Held held = packs.get(key);
    if (held == null) {
      throw new VarveException(ErrorCode.NOT_FOUND, "This writer no longer has the rows of " + key);
    }
    return held;
  }
}
