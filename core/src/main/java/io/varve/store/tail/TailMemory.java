package io.varve.store.tail;

/**
 * The memory that the tails of all a store's tables share. Only the store's loop changes it.
 *
 * <p>A tail may hold a multiple of what is still free, as a switch shares its buffer among ports.
 * So together they stay within the capacity, and a table that floods the store leaves room for the
 * others.
 */
public final class TailMemory {
  /** A lone tail is full at four fifths of the capacity. */
  private static final int FULL_AT = 4;

  /** And short of room at two thirds, which leaves some for what is already on its way. */
  private static final int SHORT_AT = 2;

  private final long capacity;
  private volatile long used;
  private long onTheirWay;

  public TailMemory(long capacity) {
    this.capacity = capacity;
  }

  public long used() {
    return used;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // It has one writer.
  void add(long bytes) {
    used += bytes;
  }

  void expect(long bytes) {
    onTheirWay += bytes;
  }

  long onTheirWay() {
    return onTheirWay;
  }

  /** How much more a tail that holds so many bytes may take. */
  long roomFor(long held) {
    return (FULL_AT * (capacity - used) - held) / (FULL_AT + 1);
  }

  boolean isShortFor(long held) {
    return held >= SHORT_AT * (capacity - used);
  }
}
