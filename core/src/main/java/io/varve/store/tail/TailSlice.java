package io.varve.store.tail;

import io.varve.cluster.api.ScanReply;
import io.varve.schema.Slots;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A tail block as one epoch sees it: which tags count, with live rows and without.
 *
 * @param coverage the sum of {@link #coverageOf} over the tags that count as committed
 */
public record TailSlice(TailBlock block, boolean[] withLive, boolean[] committed, long coverage) {
  public TailSlice(TailBlock block, boolean[] withLive, boolean[] committed) {
    this(block, withLive, committed, coverageOf(block, committed));
  }

  /** Freezes the visibility of a block's origins, or gives null if none of them shows. */
  static @Nullable TailSlice of(TailBlock block, LongUnaryOperator cut) {
    boolean[] withLive = new boolean[block.tags().size()];
    boolean[] committed = new boolean[withLive.length];
    boolean anyCommitted = false;
    boolean anyLive = false;
    for (int i = 0; i < withLive.length; i++) {
      TailBlock.Tag tag = block.tags().get(i);
      FreshOrigin copy = tag.origin();
      boolean live =
          copy.visibility == FreshOrigin.Visibility.LIVE && tag.seq() <= cut.applyAsLong(copy.task);
      committed[i] = copy.visibility == FreshOrigin.Visibility.COMMITTED;
      withLive[i] = committed[i] || live;
      anyCommitted |= committed[i];
      anyLive |= live;
    }
    if (!anyLive) {
      return anyCommitted ? new TailSlice(block, committed, committed) : null;
    }
    return new TailSlice(block, withLive, committed);
  }

  /** Stands for some rows of an origin, in a sum that does not depend on how they are divided. */
  static long coverageOf(long origin, long rows) {
    return ScanReply.coverageOf(origin) * rows;
  }

  private static long coverageOf(TailBlock block, boolean[] counted) {
    long sum = 0;
    for (int i = 0; i < counted.length; i++) {
      TailBlock.Tag tag = block.tags().get(i);
      sum += counted[i] ? coverageOf(tag.origin().origin, tag.rows()) : 0;
    }
    return sum;
  }

  /**
   * The tags that a scan counts.
   *
   * @param cut each task's last chunk that counts, if that may be before the epoch's own
   * @param originSlots in a table without a key, the slots of the origins to read
   */
  @SuppressWarnings("ReferenceEquality") // Without live rows, the two masks are one.
  public boolean[] visibleTags(boolean live, @Nullable LongUnaryOperator cut, long originSlots) {
    boolean[] shown = live ? withLive : committed;
    if ((cut == null || shown == committed) && originSlots == Slots.ALL) {
      return shown;
    }
    boolean[] visible = new boolean[shown.length];
    TagNames names = block.names();
    for (int i = 0; i < visible.length; i++) {
      visible[i] =
          shown[i]
              && (cut == null
                  || committed[i]
                  || names.seqs()[i] <= cut.applyAsLong(names.tasks()[i]))
              && (originSlots == Slots.ALL
                  || Slots.contains(originSlots, Slots.of(names.origins()[i])));
    }
    return visible;
  }
}
