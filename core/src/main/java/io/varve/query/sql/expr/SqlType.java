package io.varve.query.sql.expr;

import io.varve.query.plan.Expr;
import io.varve.schema.ColumnType;
import io.varve.schema.Decimal;
import io.varve.schema.Nested;
import java.util.List;

/** A value's type in SQL. The engine holds each of these as one of its {@link ColumnType}s. */
public sealed interface SqlType {
  /** BIGINT, DOUBLE, VARCHAR, BOOLEAN or TIMESTAMP. */
  record Plain(ColumnType type) implements SqlType {}

  /** A BIGINT that is an {@code integer} in Postgres, where its SUM is no {@code numeric}. */
  record Small() implements SqlType {}

  /** DECIMAL, held as {@link Decimals a long or a string}. */
  record Exact(Decimal digits) implements SqlType {}

  /** An exact fraction, held as a string, which users see as a DOUBLE. */
  record Quotient() implements SqlType {}

  /** DATE, held as a time at midnight. */
  record Day() implements SqlType {}

  /**
   * A TIMESTAMP that stands for what a clock shows, and not for an instant. It is held as the
   * instant at which the query's zone shows that, unless its origin says otherwise.
   */
  record Clock(Origin origin) implements SqlType {
    /**
     * Where it comes from, which decides whether arithmetic meets the query's changes of clocks.
     */
    enum Origin {
      /** A literal or a cast. As in Druid, arithmetic counts elapsed time. */
      TIMESTAMP,

      /** A DATE and an interval of less than days. Arithmetic goes by the clock. */
      DATE,

      /**
       * AT TIME ZONE. It is held as a {@linkplain Clocks reading}, by which all its functions go.
       */
      OTHER_ZONE,
      /** A subquery's TIMESTAMP that the query's zone skips. It is held as a reading too. */
      SKIPPED
    }
  }

  /** JSON or an array, held as the value's only spelling. */
  record Document(Nested kind) implements SqlType {}

  /** {@code hashed} names the type of its values, since equal ones of two types hash apart. */
  record Sketch(String hashed) implements SqlType {}

  /** Text that is null or one of some quoted constants, and so takes the type beside it. */
  record Quoted(List<Expr> quotes) implements SqlType {}

  /** That of a bare NULL, which takes whatever type its place needs. */
  record Untyped() implements SqlType {}

  /**
   * That of a parameter whose type is yet to be {@linkplain Blanks inferred}. It counts as untyped.
   */
  record Open(int slot, boolean inFrom) implements SqlType {}
}
