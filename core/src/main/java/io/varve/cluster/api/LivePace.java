package io.varve.cluster.api;

import io.varve.cluster.node.NodeConfig;
import java.time.Duration;

/**
 * How often a task publishes a chunk, and the waits on both sides of a live poll that follow from
 * it. Writers and stores must agree, or stores take a slow pace for a lost writer.
 */
public record LivePace(Duration chunkPeriod) {
  public static final String SETTING = "writer.chunkMillis";
  public static final LivePace USUAL = new LivePace(Duration.ofMillis(150));

  /** Chunks are pushed for this many {@link #hold}s after a poll. */
  public static final int PUSHED_HOLDS = 2;

  public static LivePace of(NodeConfig config) {
    long millis = config.setting(SETTING, USUAL.chunkPeriod.toMillis());
    return new LivePace(Duration.ofMillis(Math.max(1, millis)));
  }

  /** A poll with no news is answered after this long, to show that the task is alive. */
  public Duration hold() {
    return chunkPeriod.plusMillis(150);
  }

  /**
   * After waiting so long for a task's chunks, a store reads its committed rows from files, and
   * goes on without its live ones.
   */
  public Duration overdue() {
    return hold().plusMillis(Math.clamp(2 * chunkPeriod.toMillis(), 400, 2_000));
  }

  /** A writer that has a poll and says nothing for so long is dead, paused or cut off. */
  public Duration silence() {
    return hold().plus(overdue());
  }

  public Duration pollTimeout() {
    return hold().multipliedBy(PUSHED_HOLDS + 1).plusSeconds(3);
  }
}
