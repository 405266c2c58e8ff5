package io.varve.query.sql.run;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import java.util.function.Supplier;

/**
 * A plan that computes early can meet errors that the query as written does not: in rows that are
 * excluded later, or in a partial sum that overflows though the total fits. Only the plain plan's
 * errors count.
 */
final class Shortcut {
  private Shortcut() {}

  /** If the second plan is too large as well, the first one's error says more. */
  static <T> T ifTooLarge(Supplier<T> first, Supplier<T> second) {
    try {
      return first.get();
    } catch (VarveException early) {
      if (early.code() != ErrorCode.TOO_LARGE) {
        throw early;
      }
      try {
        return second.get();
      } catch (VarveException late) {
        throw late.code() == ErrorCode.TOO_LARGE ? early : late;
      }
    }
  }

  static <T> T orElse(Supplier<T> shortcut, Supplier<T> plain) {
    try {
      return shortcut.get();
    } catch (VarveException early) {
      if (!early.code().isOfValues()) {
        throw early;
      }
      try {
        return plain.get();
      } catch (VarveException late) {
        throw late.code() == ErrorCode.TOO_LARGE ? early : late;
      }
    }
  }
}
