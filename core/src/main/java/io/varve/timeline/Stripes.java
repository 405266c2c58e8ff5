package io.varve.timeline;

import io.varve.schema.Shards;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * Gives each origin its {@link Shards stripe}, from what is known of it before its commit, so that
 * its rows can reach the right stores by then. Stripes are not stored anywhere.
 */
public final class Stripes {
  private Stripes() {}

  public static int of(Entry entry) {
    return entry.source() == Entry.Source.STREAM
        ? ofTask(entry.owner())
        : ofFile(entry.stored().file());
  }

  /**
   * A task's rows share a stripe, so each slot's live rows of a partition are in one store. Tasks
   * are numbered in turn, which spreads them more evenly than a hash would.
   */
  public static int ofTask(long task) {
    return Math.floorMod(task, Shards.STRIPES);
  }

  /** The stripe of a pushed batch, or of an output of a merge or a replace. */
  public static int ofFile(FileRef file) {
    return Math.floorMod(HashCommon.murmurHash3(file.key().hashCode()), Shards.STRIPES);
  }
}
