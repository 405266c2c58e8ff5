package io.varve.store.scan;

import io.varve.query.exec.Scan;
import io.varve.query.exec.read.Tags;
import io.varve.store.tail.TailBlock;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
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

  /** The origin and the chunk of each visible tag, which name its rows wherever they lie. */
  static long[] namesOf(List<FreshRead> reads) {
    LongArrayList names = new LongArrayList();
    for (FreshRead read : reads) {
      for (int i = 0; i < read.visibleTags.length; i++) {
        if (read.visibleTags[i]) {
          TailBlock.Tag tag = read.block.tags().get(i);
          names.add(tag.origin().origin);
          names.add(tag.seq());
        }
      }
    }
    return names.toLongArray();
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
