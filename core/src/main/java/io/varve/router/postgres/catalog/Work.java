package io.varve.router.postgres.catalog;

import io.varve.query.exec.Limits;
import io.varve.query.exec.QueryMemory;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.router.postgres.types.Named;
import io.varve.router.postgres.types.Rows;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps a query on the catalog to its time and memory. It has a thread that others need. */
final class Work {
  /** About two seconds. Listing 100,000 columns takes a tenth of it. */
  private static final int MAX_STEPS = 30_000_000;

  private static final int STEPS_BETWEEN_CHECKS = 4_096;
  private static final int BYTES_A_VALUE = 24;

  /** What a string takes besides its characters. */
  private static final int BYTES_A_TEXT = 40;

  /** Longer text is counted as it is made. */
  private static final int MAX_SHORT_CHARS = 96;

  /** For the copies and the builders that a function makes of a text on the way. */
  private static final int PASSING_BYTES_A_CHAR = 6;

  private final Limits limits;
  private final QueryMemory.Charge charge;
  private long steps;
  private long checkedAt;
  private long bytes;

  /** Small values that have been made. Most are dropped at once, so they count only if kept. */
  private long loose;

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
    room(0);
  }

  /** Call it before working on text, whose copies are dropped again. */
  void roomForText(long chars) {
    if (chars > MAX_SHORT_CHARS) {
      room(PASSING_BYTES_A_CHAR * chars);
    }
  }

  /** Call it before cutting text into so many parts. */
  void roomForParts(long parts) {
    room(parts * (BYTES_A_TEXT + BYTES_A_VALUE));
  }

  private void room(long passing) {
    limits.check(bytes + passing, 0, 0);
    charge.growTo(bytes + passing);
  }

  /** Computes values that stay, and counts them with all that was made for them. */
  List<@Nullable Object> kept(List<Term> terms) {
    if (terms.isEmpty()) {
      return List.of();
    }
    hold(terms.size() - 1L);
    long before = loose;
    List<@Nullable Object> values = Term.valuesOf(terms);
    bytes += loose - before;
    loose = before;
    room(0);
    return values;
  }

  /** Counts what a function gave. */
  @Nullable Object made(@Nullable Object value) {
    step();
    if (value instanceof String text && text.length() > MAX_SHORT_CHARS) {
      grow(2L * text.length());
    } else if (value instanceof String text) {
      loose += BYTES_A_TEXT + 2L * text.length();
    } else if (value instanceof Named named) {
      var _ = made(named.name());
    } else if (value instanceof List<?> list) {
      steps(list.size());
      loose += (long) Long.BYTES * list.size();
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

  /**
   * What a result takes once the query's other rows are gone. It refuses an array too long to send.
   */
  long bytesOf(List<@Nullable Object[]> rows) {
    long total = 0;
    for (@Nullable Object[] row : rows) {
      for (Object value : row) {
        if (value instanceof List && Extent.of(value, this).chars() > Rows.MAX_ROW_BYTES) {
          throw Rows.rowTooLarge();
        }
        total += sizeOf(value);
      }
    }
    // The sum counts a shared value each time.
    return Math.min(total, bytes);
  }

  private static long sizeOf(@Nullable Object value) {
    return BYTES_A_VALUE
        + switch (value) {
          case String text -> BYTES_A_TEXT + 2L * text.length();
          case Named named -> sizeOf(named.name());
          case List<?> list -> list.stream().mapToLong(Work::sizeOf).sum();
          case null, default -> BYTES_A_VALUE;
        };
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
