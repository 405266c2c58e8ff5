package io.varve.query.plan;

import io.varve.schema.ColumnType;
import io.varve.segment.rollup.Samples;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.datasketches.kll.KllSketch;
import org.jspecify.annotations.Nullable;

/**
 * One aggregate of a group's rows. Null arguments are skipped. The strings of a SUM are {@link
 * Rational#text}.
 *
 * @param argument null only for {@code COUNT(*)}
 * @param filter the rows to take, or null for all; the argument is evaluated for those only
 * @param fraction the rank of an {@code APPROX_QUANTILE}, from 0 to 1
 * @param order what decides which value is earliest, or their order in {@code STRING_AGG}. It must
 *     not be null in a row that is taken. For MIN or MAX of strings, it is a double that never
 *     falls where the argument rises, and spares computing most arguments.
 * @param separator what {@code STRING_AGG} puts between values
 * @param size for a sketch: the logarithm of its registers or entries, or for quantiles its k
 */
public record Aggregate(
    Kind kind,
    @Nullable Expr argument,
    boolean distinct,
    @Nullable Expr filter,
    double fraction,
    @Nullable SortKey order,
    String separator,
    int size) {
  public enum Kind {
    COUNT,
    SUM,
    /** A SUM of longs that cannot overflow, since it gives {@link Rational#text}. */
    WIDE_SUM,
    MIN,
    MAX,
    AVG,
    APPROX_COUNT_DISTINCT,
    /** Gives {@link ThetaText}. */
    THETA,
    /** The same, of values that are such text. */
    THETA_UNION,
    APPROX_QUANTILE,
    EARLIEST,
    LATEST,
    VAR_POP,
    VAR_SAMP,
    STRING_AGG
  }

  public Aggregate(
      Kind kind,
      @Nullable Expr argument,
      boolean distinct,
      @Nullable Expr filter,
      double fraction) {
    this(kind, argument, distinct, filter, fraction, null, "", usualSize(kind));
  }

  public static int usualSize(Kind kind) {
    return switch (kind) {
      case APPROX_COUNT_DISTINCT, THETA, THETA_UNION -> Samples.LOG_SIZE;
      case APPROX_QUANTILE -> KllSketch.DEFAULT_K;
      default -> 0;
    };
  }

  public static Aggregate countRows() {
    return new Aggregate(Kind.COUNT, null, false, null, 0);
  }

  public static Aggregate of(Kind kind, Expr argument) {
    return new Aggregate(kind, argument, false, null, 0);
  }

  /** Another aggregate of the same values. */
  public Aggregate as(Kind other) {
    return new Aggregate(other, argument, distinct, filter, fraction, order, separator, size);
  }

  public Aggregate orderedBy(SortKey key) {
    return new Aggregate(kind, argument, distinct, filter, fraction, key, separator, size);
  }

  public Aggregate sized(int other) {
    return new Aggregate(kind, argument, distinct, filter, fraction, order, separator, other);
  }

  /** Whether it is a sketch of its argument's distinct values. */
  public boolean sketchesValues() {
    return kind == Kind.APPROX_COUNT_DISTINCT || kind == Kind.THETA;
  }

  /** Whether a row that comes twice changes nothing. */
  public boolean ignoresRepeats() {
    return distinct || kind == Kind.MIN || kind == Kind.MAX || sketchesValues();
  }

  /** Whether the same rows always give the very same result, in any order. */
  public boolean isRepeatable() {
    return switch (kind) {
      case COUNT, MIN, MAX, EARLIEST, LATEST -> true;
      case SUM -> type() != ColumnType.DOUBLE;
      default -> false;
    };
  }

  /** Whether no pre-aggregate can stand for its rows. */
  public boolean needsRawRows() {
    return switch (kind) {
      case COUNT, SUM, WIDE_SUM, MIN, MAX, AVG, APPROX_COUNT_DISTINCT, THETA -> false;
      case THETA_UNION, APPROX_QUANTILE, EARLIEST, LATEST, VAR_POP, VAR_SAMP, STRING_AGG ->
          !distinct;
    };
  }

  /** The expressions that it reads. */
  public List<Expr> exprs() {
    return Stream.of(argument, filter, order == null ? null : order.expr())
        .filter(Objects::nonNull)
        .toList();
  }

  /** The type of the result. */
  public ColumnType type() {
    return switch (kind) {
      case COUNT, APPROX_COUNT_DISTINCT -> ColumnType.LONG;
      case AVG, APPROX_QUANTILE, VAR_POP, VAR_SAMP -> ColumnType.DOUBLE;
      case SUM ->
          argumentType() == ColumnType.DOUBLE || argumentType() == ColumnType.STRING
              ? argumentType()
              : ColumnType.LONG;
      case WIDE_SUM, THETA, THETA_UNION -> ColumnType.STRING;
      case MIN, MAX, EARLIEST, LATEST, STRING_AGG -> argumentType();
    };
  }

  /** The type of the argument; LONG for {@code COUNT(*)}. */
  public ColumnType argumentType() {
    return argument == null ? ColumnType.LONG : argument.type();
  }
}
