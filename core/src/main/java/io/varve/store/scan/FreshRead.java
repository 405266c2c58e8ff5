package io.varve.store.scan;

import io.varve.query.exec.Scan;
import io.varve.query.exec.read.Tags;
import io.varve.store.tail.TagNames;
import io.varve.store.tail.TailBlock;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The rows of a tail block that one scan counts. */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
record FreshRead(TailBlock block, boolean[] visibleTags) implements ScanWork.Piece {
  private static final int MEAN_RUN = 12;

  private static final Comparator<FreshRead> OLDEST_FIRST =
      Comparator.comparingLong((FreshRead read) -> read.firstTag().origin().origin)
          .thenComparingLong(read -> read.firstTag().seq());

  /**
   * Divides blocks into runs that are likely to be the same for the next scan. Whether a block ends
   * its run depends on that block alone, so one that comes or goes changes no run but its own.
   */
  static List<List<FreshRead>> inRuns(List<FreshRead> reads) {
    List<FreshRead> sorted = new ArrayList<>(reads);
    sorted.sort(OLDEST_FIRST);
    List<List<FreshRead>> runs = new ArrayList<>();
    for (int from = 0, to = 1; to <= sorted.size(); to++) {
      if (to == sorted.size() || sorted.get(to - 1).endsRun()) {
        runs.add(sorted.subList(from, to));
        from = to;
      }
    }
    return runs;
  }

  /** About how many rows a scan would read without rollups, judged by the largest such block. */
  static long rawRows(List<FreshRead> reads, Scan scan) {
    TailBlock largest = null;
    long rows = 0;
    for (FreshRead read : reads) {
      if (read.block.rolled() == null || read.hidesAny()) {
        rows += read.block.size();
        largest = largest == null || read.block.size() > largest.size() ? read.block : largest;
      }
    }
    return largest == null ? 0 : rows * scan.cost(largest.rows()) / largest.size();
  }

  static TagNames.Digest digestOf(List<FreshRead> reads) {
    TagNames.Digest sum = TagNames.Digest.NONE;
    for (FreshRead read : reads) {
      sum = sum.plus(read.block.names().digest(read.visibleTags));
    }
    return sum;
  }

  @Override
  public void addTo(Scan scan) {
    block.addTo(scan, visibleTags);
  }

  boolean hidesAny() {
    return new Tags(block.tagOfRow(), visibleTags).hidesAny();
  }

  private TailBlock.Tag firstTag() {
    return block.tags().getFirst();
  }

  private boolean endsRun() {
    long name = HashCommon.murmurHash3(firstTag().origin().origin) + firstTag().seq();
    return HashCommon.murmurHash3(name) % MEAN_RUN == 0;
  }
}
