package io.varve.store.image;

import io.varve.cluster.RollupCover;
import io.varve.segment.rollup.RollupShape;
import io.varve.timeline.StoredRollup;
import java.util.List;

/**
 * A stored rollup, with those of its files that one share of a table reads.
 *
 * @param id no other rollup, file or set of this store has it
 * @param layers all that it has, smallest first. Every store has them in the same order.
 */
public record HeldRollup(long id, StoredRollup stored, List<Layer> layers)
    implements RollupCover.Candidate<HeldRollup.Layer> {
  /** Its files' id names it in cached results. */
  public record Layer(RollupShape shape, boolean ownKey, FileSet files)
      implements RollupCover.Layer {}
}
