package io.varve.router.postgres.catalog;

import io.varve.query.exec.Limits;
import io.varve.query.exec.QueryMemory;
import io.varve.query.sql.parse.SqlErrors;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps a query on the catalog to its time and memory. It has a thread that others need. */
final class Work {
  /** About two seconds. Listing 100,000 columns takes a tenth of it. */
  private static final int MAX_STEPS = 30_000_000;

  private static final int STEPS_BETWEEN_CHECKS = 4_096;
  private static final int BYTES_A_VALUE = 24;

  private final Limits limits;
  private final QueryMemory.Charge charge;
  private long steps;
  private long checkedAt;
  private long bytes;

  Work(Limits limits) {
    this.limits = limits;
    this.charge = limits.memory().charge();
  }

  void step() {
    steps(1);
  }

  void steps(long count) {
    steps += count;
    if (steps - checkedAt >= STEPS_BETWEEN_CHECKS) {
      checkedAt = steps;
      limits.checkWanted();
      if (steps > MAX_STEPS) {
        throw SqlErrors.pastLimit("number of steps on the catalog", MAX_STEPS);
      }
    }
  }

  /** For a row or a list that stays. */
  void hold(long values) {
    grow((values + 1) * BYTES_A_VALUE);
  }

  /** Call it before making text that can be far longer than what it is made from. */
  void grow(long more) {
    steps(more / BYTES_A_VALUE);
    bytes += more;
    charge.growTo(bytes);
    limits.check(bytes, 0, 0);
  }

  /** Counts what a function gave. Short text is covered by the row that keeps it, if any does. */
  @Nullable Object made(@Nullable Object value) {
    step();
    if (value instanceof String text && text.length() > 4 * BYTES_A_VALUE) {
      grow(2L * text.length());
    } else if (value instanceof List<?> list) {
      steps(list.size());
      list.stream().filter(List.class::isInstance).forEach(this::copied);
    }
    return value;
  }

  /** Arrays of arrays share their parts, and so could double for free until they are spelled. */
  private void copied(@Nullable Object value) {
    grow(BYTES_A_VALUE + (value instanceof String text ? text.length() : 0));
    if (value instanceof List<?> list) {
      list.forEach(this::copied);
    }
  }

  long bytes() {
    return bytes;
  }

  /** Text on which a regular expression cannot backtrack for ever. */
  CharSequence watched(String text) {
    return new CharSequence() {
      @Override
      public int length() {
        return text.length();
      }

      @Override
      public char charAt(int index) {
        step();
        return text.charAt(index);
      }

      @Override
      public CharSequence subSequence(int start, int end) {
        return text.substring(start, end);
      }

      @Override
      public String toString() {
        return text;
      }
    };
  }
}
