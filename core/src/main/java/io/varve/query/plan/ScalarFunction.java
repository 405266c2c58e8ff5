package io.varve.query.plan;

import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * A function of one row's values. Equal arguments must give equal results, because the engine calls
 * it only once for constants, and only once for each distinct string where it can.
 */
public interface ScalarFunction {
  /** Sets a result of the call's type. If it sets none, the result is null. */
  void apply(Arguments arguments, Result result);

  /** If false, a null argument makes the result null without a call. */
  default boolean acceptsNulls() {
    return false;
  }

  /**
   * Computes a whole batch at once, or returns false if it has no such way.
   *
   * @param left flags the rows to pass over, and gets a flag for each row that needs {@link #apply}
   */
  default boolean applyToAll(Columns arguments, long[] results, boolean[] left) {
    return false;
  }

  /** A batch's arguments, as kernels hold them. */
  interface Columns {
    int rows();

    long[] values(int index);

    /** The string that a value stands for. */
    String text(long value);

    /** The value that stands for a string. */
    long valueOf(String text);

    /** Flags the rows whose result is null. A function may flag more. */
    boolean[] nulls();

    /** The arguments of one of the rows. */
    Arguments at(int row);
  }

  /** A view of one row's arguments, valid during the call. */
  interface Arguments {
    int count();

    boolean isNull(int index);

    /** A long, a timestamp's milliseconds, or a boolean as 0 or 1. */
    long getLong(int index);

    /** A double, or a long widened to one. */
    double getDouble(int index);

    String getString(int index);

    /** Fails if the query is over. A call that may take long does this every millisecond or so. */
    void checkIn();

    /** Something large that a function keeps for its later calls. A scan pays for its bytes. */
    default <T> T kept(Object key, Supplier<T> maker, ToLongFunction<T> weigher) {
      return maker.get();
    }

    /** Whether a function may keep so many more bytes, only to save time in its later calls. */
    default boolean mayCache(long bytes) {
      return false;
    }

    /** A string's length, which may be known without decoding it. */
    default int getLength(int index) {
      return getString(index).length();
    }
  }

  /** Where the function puts its value. */
  interface Result {
    /** Sets a long or a timestamp. */
    void setLong(long value);

    void setDouble(double value);

    void setBoolean(boolean value);

    void setString(String value);
  }
}
