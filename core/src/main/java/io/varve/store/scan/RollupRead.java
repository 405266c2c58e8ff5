package io.varve.store.scan;

import io.varve.base.Interval;
import io.varve.cluster.FileShares;
import io.varve.query.exec.read.Span;
import io.varve.schema.Slots;
import io.varve.segment.RollupFile;
import io.varve.segment.rollup.Rollup;
import io.varve.segment.rollup.RollupSet;
import io.varve.store.image.HeldFile;
import io.varve.store.image.HeldRollup;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One layer of a stored rollup, in place of the entries that it covers in some buckets.
 *
 * @param sought the slots in which the query may find values of the layer's own key
 * @param times all that the window has of those buckets
 * @param declined whether the request reads those entries after all. It then takes its own rows of
 *     them, even if it reads other {@link FileShares files whole}.
 */
record RollupRead(
    HeldRollup rollup,
    HeldRollup.Layer layer,
    Share share,
    long sought,
    Interval times,
    Interval buckets,
    boolean declined) {
  /**
   * Which rows one request takes of a table.
   *
   * @param scanned the slots to which its scans restrict the key
   */
  record Share(int keyColumn, long slots, long scanned) {
    /** Whether requests share a layer's rows by the table's key. Otherwise they share its files. */
    boolean divides(HeldRollup.Layer layer) {
      return keyColumn >= 0 && !layer.ownKey() && layer.shape().has(keyColumn);
    }
  }

  /** One file of the layer, and how the query's requests share it. */
  private record Groups(RollupFile file, long slots, boolean hasOneReader) implements RollupSet {
    @Override
    public long minTime() {
      return file.minTime();
    }

    @Override
    public long maxTime() {
      return file.maxTime();
    }

    @Override
    public List<Rollup> projections() {
      return file.projections();
    }
  }

  /** A name for the rows of some reads. It is negative, unlike those of other sources. */
  static long nameOf(List<RollupRead> reads) {
    long name = 0;
    for (RollupRead read : reads) {
      name = HashCommon.murmurHash3(name + (read.declined ? 0 : read.layer.files().id));
      name = HashCommon.murmurHash3(name + read.times.start());
      name = HashCommon.murmurHash3(name + read.times.end());
    }
    return name | Long.MIN_VALUE;
  }

  /** Whether one of its files has turned out to be missing or damaged. */
  boolean isLost() {
    return !declined
        && layer.files().any(0, layer.files().size(), share.slots, file -> file.unreadable);
  }

  void addTo(Pieces pieces, @Nullable Recording into) {
    if (declined) {
      return;
    }
    List<HeldFile> files = new ArrayList<>(2);
    layer.files().collect(0, layer.files().size(), share.slots, files);
    if (layer.ownKey()) {
      files.removeIf(file -> (readerOf(file) & share.slots) == 0);
    }
    Span span = new Span(times.start(), times.end() - 1);
    if (layer.keepsRows()) {
      files.forEach(file -> pieces.readCopy(file, span, into));
      return;
    }
    for (HeldFile file : files) {
      pieces.open(
          file,
          segment ->
              new Groups(
                  new RollupFile(segment.raw(), layer.shape(), rollup.stored().span()),
                  share.divides(layer) ? file.slots() : Slots.ALL,
                  !share.divides(layer)),
          span,
          into,
          groups -> pieces.read(groups, groups.file, span, into));
    }
  }

  /** The one slot whose request reads a file with a key of its own. Each rollup picks another. */
  private long readerOf(HeldFile file) {
    return Slots.oneOf(file.slots() & sought, rollup.stored().cut());
  }
}
