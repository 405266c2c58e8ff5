package io.varve.schema;

import com.fasterxml.jackson.annotation.JsonIgnore;

/**
 * The same run of stripes in each of some slots. It is what a store keeps one image of, and what
 * one request reads.
 *
 * @param stripes all of them, or a half, a quarter or an eighth that repeated halving gives
 */
public record ShardRange(long slots, int stripes) {
  public static ShardRange whole(long slots) {
    return new ShardRange(slots, Shards.ALL_STRIPES);
  }

  /** The first half of a run of stripes, or none of a single one. */
  public static int lowerHalf(int stripes) {
    return Integer.bitCount(stripes) == 1
        ? 0
        : stripes & (stripes >>> (Integer.bitCount(stripes) / 2));
  }

  public static int upperHalf(int stripes) {
    return stripes & ~lowerHalf(stripes);
  }

  /** Whether it has all the rows of its keys. */
  @JsonIgnore
  public boolean isWhole() {
    return stripes == Shards.ALL_STRIPES;
  }

  public boolean hasStripe(int stripe) {
    return Shards.hasStripe(stripes, stripe);
  }
}
