package io.varve.worker.unique;

import io.varve.cluster.api.Probe;
import io.varve.schema.Shards;
import io.varve.schema.Slots;
import io.varve.segment.KeyCells;
import io.varve.segment.SegmentSummary;
import io.varve.segment.column.Identities;
import io.varve.segment.column.RowBatch;
import io.varve.timeline.Assignment;
import io.varve.timeline.Node;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.Stripes;
import io.varve.timeline.Timeline;
import io.varve.timeline.Width;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** The identities and the files of a probe that one store is asked about, by their indexes. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record ProbeShare(Node store, int[] rows, int[] files) {

  /**
   * Gives each shard to the first store that has it, or else to the first of all. So each identity
   * meets each file that may hold it in some share.
   */
  static List<ProbeShare> deal(Probe probe, Timeline timeline, Width width, List<Node> stores) {
    byte[] slots = probe.identities().slots(Identities.KEY);
    int[] reached = filesInReach(probe);
    long used = 0;
    for (byte slot : slots) {
      used |= Slots.only(slot);
    }
    Shards left = Shards.of(used);
    List<Shards> dealt = new ArrayList<>();
    for (Node store : stores) {
      Assignment place = timeline.assignment(store.name());
      dealt.add(
          place == null ? Shards.NONE : left.intersect(width.shareOf(place.followed()).shards()));
      left = left.minus(dealt.getLast());
    }
    dealt.set(0, dealt.getFirst().plus(left));
    List<ProbeShare> shares = new ArrayList<>();
    for (int i = 0; i < stores.size(); i++) {
      Shards own = dealt.get(i);
      int[] files = IntStream.of(reached).filter(file -> slotsOf(probe, file, own) != 0).toArray();
      long wanted =
          IntStream.of(files)
              .mapToLong(file -> slotsOf(probe, file, own))
              .reduce(0, (a, b) -> a | b);
      if (wanted != 0) {
        int[] rows =
            IntStream.range(0, slots.length)
                .filter(row -> Slots.contains(wanted, slots[row]))
                .toArray();
        shares.add(new ProbeShare(stores.get(i), rows, files));
      }
    }
    return shares;
  }

  private static long slotsOf(Probe probe, int index, Shards own) {
    StoredSegment file = probe.files().get(index);
    return file.summary().slotsBy(probe.columns()[Identities.KEY])
        & own.slotsInAll(1 << Stripes.ofFile(file.file()));
  }

  /** The files with a cell and a second in common with some identities. */
  private static int[] filesInReach(Probe probe) {
    Identities identities = Identities.of(probe.identities());
    BitSet cells = new BitSet(KeyCells.COUNT);
    LongSet distinct = new LongOpenHashSet();
    for (int row = 0; row < probe.identities().rows(); row++) {
      cells.set(KeyCells.of(identities, row));
      distinct.add(secondOf(identities.value(Identities.TIME, row)));
    }
    long[] seconds = distinct.longStream().sorted().toArray();
    return IntStream.range(0, probe.files().size())
        .filter(index -> {
          SegmentSummary file = probe.files().get(index).summary();
          int at = Arrays.binarySearch(seconds, secondOf(file.minTime()));
          int next = at < 0 ? -at - 1 : at;
          return next < seconds.length
              && seconds[next] <= secondOf(file.maxTime())
              && KeyCells.overlap(file.cells(), cells);
        })
        .toArray();
  }

  private static long secondOf(long millis) {
    return Math.floorDiv(millis, 1_000);
  }

  Probe of(Probe whole) {
    RowBatch all = whole.identities();
    return new Probe(
        whole.columns(),
        rows.length == all.rows() ? all : all.take(rows),
        IntStream.of(files).mapToObj(whole.files()::get).toList());
  }

  /** The store's answer, by the indexes of the whole probe. */
  Probe.Found widen(Probe.Found own) {
    Probe.Found found = Probe.Found.nothing();
    own.rows().stream().forEach(row -> found.rows().set(rows[row]));
    own.files().stream().forEach(file -> found.files().set(files[file]));
    return found;
  }
}
