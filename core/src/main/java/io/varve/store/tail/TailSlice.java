package io.varve.store.tail;

import io.varve.cluster.LiveCut;
import io.varve.schema.Slots;
import io.varve.store.tail.FreshOrigin.Visibility;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.jspecify.annotations.Nullable;

/** A tail block as one snapshot sees it: which tags count, with live rows and without. */
public record TailSlice(TailBlock block, boolean[] withLive, boolean[] committed) {

  /**
   * Freezes the visibility of a block's origins, or gives null if none of them shows.
   *
   * @param tasksWithHoles tasks whose live rows here are no prefix, and so must not show
   */
  static @Nullable TailSlice of(TailBlock block, LongSet tasksWithHoles) {
    boolean[] withLive = new boolean[block.tags().size()];
    boolean[] committed = new boolean[withLive.length];
    boolean any = false;
    for (int tag = 0; tag < withLive.length; tag++) {
      FreshOrigin copy = block.tags().get(tag).origin();
      committed[tag] = copy.visibility == Visibility.COMMITTED;
      withLive[tag] =
          committed[tag]
              || (copy.visibility == Visibility.LIVE && !tasksWithHoles.contains(copy.task));
      any |= withLive[tag];
    }
    return any ? new TailSlice(block, withLive, committed) : null;
  }

  /**
   * The tags that a scan counts.
   *
   * @param originSlots in a table without a key, the slots of the origins to read
   */
  public boolean[] visibleTags(boolean live, @Nullable LiveCut cut, long originSlots) {
    boolean[] shown = live ? withLive : committed;
    if (cut == null && originSlots == Slots.ALL) {
      return shown;
    }
    boolean[] visible = new boolean[shown.length];
    for (int i = 0; i < visible.length; i++) {
      TailBlock.Tag tag = block.tags().get(i);
      boolean withinCut = cut == null || committed[i] || tag.seq() <= cut.seqOf(tag.origin().task);
      visible[i] =
          shown[i] && withinCut && Slots.contains(originSlots, Slots.of(tag.origin().origin));
    }
    return visible;
  }
}
