package io.varve.query.exec.read;

import io.varve.schema.Slots;

/**
 * What a query's filter says of a key column. A mask of slots cannot tell that, since a long list
 * or a wide range of keys reaches {@link Slots#ALL} and still leaves rows out.
 */
public sealed interface KeyFilter {
  /** No term compares the key with constants, or asks for null. Other terms may still read it. */
  record None() implements KeyFilter {}

  /** Only some keys pass. They lie in these slots, which may be all or none. */
  record Some(long slots) implements KeyFilter {}

  /** The slots in which a row may pass. It says nothing about which of their rows do. */
  default long slotsToRead() {
    return this instanceof Some(long slots) ? slots : Slots.ALL;
  }

  /** Whether some slots need not be read, so that their stores may not be asked. */
  default boolean skipsSlots() {
    return slotsToRead() != Slots.ALL;
  }
}
