package io.varve.schema;

import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * A set of shards. A row's key gives it a {@link Slots slot}, its origin gives it one of 8 stripes,
 * and a shard is the rows of one slot and stripe. So stores that take different stripes of a slot
 * divide even a single key among them.
 *
 * <p>A set of stripes is a bit mask, as a set of slots is.
 *
 * @param slotsByStripe for each stripe, the slots that are in the set. It must not change.
 */
public record Shards(long[] slotsByStripe) {
  public static final int STRIPES = 8;
  public static final int ALL_STRIPES = (1 << STRIPES) - 1;
  public static final Shards NONE = of(0);
  public static final Shards ALL = of(Slots.ALL);

  public Shards {
    if (slotsByStripe.length != STRIPES) {
      throw new IllegalArgumentException("A set of shards has " + STRIPES + " stripes");
    }
  }

  /** Whole slots. */
  public static Shards of(long slots) {
    return of(slots, ALL_STRIPES);
  }

  /** The same stripes of each of some slots. */
  public static Shards of(long slots, int stripes) {
    return build(stripe -> hasStripe(stripes, stripe) ? slots : 0);
  }

  public static boolean hasStripe(int stripes, int stripe) {
    return (stripes >>> stripe & 1) != 0;
  }

  /** The slots in which this has the given stripe. */
  private long slotsIn(int stripe) {
    return slotsByStripe[stripe];
  }

  /** The slots in which this has every one of the given stripes. */
  public long slotsInAll(int stripes) {
    long slots = Slots.ALL;
    for (int left = stripes; left != 0; left &= left - 1) {
      slots &= slotsByStripe[Integer.numberOfTrailingZeros(left)];
    }
    return slots;
  }

  /** The stripes that this has of one slot. */
  public int stripesOf(int slot) {
    int stripes = 0;
    for (int stripe = 0; stripe < STRIPES; stripe++) {
      stripes |= (int) (slotsByStripe[stripe] >>> slot & 1) << stripe;
    }
    return stripes;
  }

  public boolean contains(long slots, int stripes) {
    return (slots & ~slotsInAll(stripes)) == 0;
  }

  public Shards plus(Shards other) {
    return build(stripe -> slotsIn(stripe) | other.slotsIn(stripe));
  }

  public Shards minus(Shards other) {
    return build(stripe -> slotsIn(stripe) & ~other.slotsIn(stripe));
  }

  public Shards intersect(Shards other) {
    return build(stripe -> slotsIn(stripe) & other.slotsIn(stripe));
  }

  public int size() {
    return Arrays.stream(slotsByStripe).mapToInt(Long::bitCount).sum();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Shards that && Arrays.equals(slotsByStripe, that.slotsByStripe);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(slotsByStripe);
  }

  /** Such as {@code [3, 17:0f]}: slot 3, and the first four stripes of slot 17. */
  @Override
  public String toString() {
    return IntStream.range(0, Slots.COUNT)
        .filter(slot -> stripesOf(slot) != 0)
        .mapToObj(slot ->
            (stripesOf(slot) == ALL_STRIPES ? "%d" : "%d:%02x").formatted(slot, stripesOf(slot)))
        .toList()
        .toString();
  }

  private static Shards build(IntToLongFunction slotsOfStripe) {
    long[] slots = new long[STRIPES];
    Arrays.setAll(slots, slotsOfStripe);
    return new Shards(slots);
  }
}
