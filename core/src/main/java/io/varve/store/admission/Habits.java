package io.varve.store.admission;

import java.util.Arrays;

/**
 * Remembers which shapes of query have lately needed more than their first slice of time. A lost
 * update or a collision only sends a scan to a worse thread, so there is no lock.
 */
final class Habits {
  private static final int SHAPES = 1 << 12;
  private static final int MAX_SCORE = 7;
  private static final int HEAVY_SCORE = 5;

  private final byte[] scores = new byte[SHAPES];

  static int shapeOf(byte[] select) {
    return Arrays.hashCode(select) & (SHAPES - 1);
  }

  boolean heavy(int shape) {
    return scores[shape] >= HEAVY_SCORE;
  }

  boolean light(int shape) {
    return scores[shape] == 0;
  }

  void note(int shape, boolean fittedFirstSlice) {
    byte score = (byte) Math.clamp(scores[shape] + (fittedFirstSlice ? -1 : 1), 0, MAX_SCORE);
    if (score != scores[shape]) {
      scores[shape] = score;
    }
  }
}
