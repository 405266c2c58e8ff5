package io.varve.router.postgres.catalog;

import io.varve.router.postgres.types.PgType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An expression that is ready to run on the current rows of its query's {@link Range}s. */
record Term(PgType type, Code code) {
  static final Term NULL = constant(null, PgType.UNKNOWN);

  interface Code {
    @Nullable Object run();
  }

  static Term constant(@Nullable Object value, PgType type) {
    return new Term(type, () -> value);
  }

  @Nullable Object value() {
    return code.run();
  }

  boolean holds() {
    return value() instanceof Boolean truth && truth;
  }

  static List<@Nullable Object> valuesOf(List<Term> terms) {
    List<@Nullable Object> values = new ArrayList<>(terms.size());
    for (Term term : terms) {
      values.add(term.value());
    }
    return values;
  }

  /** The type in which some values meet. */
  static PgType commonType(List<PgType> types) {
    PgType common = PgType.UNKNOWN;
    for (PgType type : types) {
      common = rankOf(type) > rankOf(common) ? type : common;
    }
    return common;
  }

  private static int rankOf(PgType type) {
    return switch (type) {
      case UNKNOWN -> 0;
      case CHAR, INT2 -> 1;
      case NAME, INT4 -> 2;
      case INT8 -> 4;
      case NUMERIC -> 5;
      case FLOAT4, FLOAT8 -> 6;
      default -> 3;
    };
  }
}
