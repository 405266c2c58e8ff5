package io.varve.router.scatter;

import io.varve.base.VarveException;
import java.util.List;

/** Why a store's reply is of no use. */
sealed interface Setback {
  StoreLink store();

  /** Whether another store might do better. */
  default boolean isStoresFault() {
    return true;
  }

  /** It does not hold the plan's commit or slots, or lacks live rows that another copy has. */
  record Unheld(StoreLink store) implements Setback {}

  /** It cannot read the rollups of some cuts, and all legs must choose alike. */
  record LostRollups(StoreLink store, List<Long> cuts) implements Setback {
    @Override
    public boolean isStoresFault() {
      return false;
    }
  }

  record Failed(StoreLink store, VarveException cause) implements Setback {
    @Override
    public boolean isStoresFault() {
      return switch (cause.code()) {
        case UNAVAILABLE, NOT_FOUND, DAMAGED, OVERLOADED, INTERNAL -> true;
        default -> false;
      };
    }
  }
}
