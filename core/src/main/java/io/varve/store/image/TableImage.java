package io.varve.store.image;

import io.varve.cluster.BucketArray;
import io.varve.schema.TableSchema;
import io.varve.store.tail.TailSlice;
import io.varve.timeline.Rollups;
import java.util.Collections;
import java.util.List;

/**
 * All that a scan needs of one table at one commit. It never changes, so scans take no lock.
 *
 * @param rollups for each of {@link Rollups#LENGTHS}, the stored ones by their starts
 * @param tailCoverage what the coverages of the slices must add up to
 * @param liveCoverage the coverage of the cuts, as far as the tail reaches them
 * @param isShort whether it lacks live rows that the commit names
 */
public record TableImage(
    TableSchema schema,
    long slots,
    BucketArray<BucketGroup> groups,
    List<BucketArray<HeldRollup>> rollups,
    List<TailSlice> tail,
    long tailCoverage,
    long liveCoverage,
    boolean isShort) {
  public static final List<BucketArray<HeldRollup>> NO_ROLLUPS =
      Collections.nCopies(Rollups.LENGTHS.size(), BucketArray.empty());
}
