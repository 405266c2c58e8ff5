package io.varve.query.sql.expr;

import static io.varve.schema.ColumnType.BOOLEAN;
import static io.varve.schema.ColumnType.DOUBLE;
import static io.varve.schema.ColumnType.LONG;
import static io.varve.schema.ColumnType.TIMESTAMP;

import io.varve.query.function.ExactNumbers;
import io.varve.query.plan.Expr;
import io.varve.schema.ColumnType;
import io.varve.schema.Decimal;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.UnaryOperator;

/** Reads a statement's own text as the type of the values beside it, in a choice or a UNION. */
record QuotedText(Coercion coercion) {
  /** The value as a time, a boolean or some number. It is unchanged if it spells no such thing. */
  Expr as(ColumnType type, Expr value) {
    if (!Typed.isText(value) || Typed.isUntyped(value)) {
      return value;
    }
    Expr text = Typed.bare(value);
    boolean own = Exprs.isOwnConstant(text);
    List<Expr> quotes = own ? List.of(text) : Typed.quotesOf(value);
    if (quotes.isEmpty()) {
      return value;
    }
    return switch (type) {
      // A mistyped time gets an error, while a row's title may be anything.
      case TIMESTAMP -> own || all(quotes, this::time) ? timeOrDate(text, quotes) : value;
      case BOOLEAN -> all(quotes, this::truth) ? truth(text) : value;
      default -> all(quotes, QuotedText::real) ? number(text, quotes) : value;
    };
  }

  private boolean all(List<Expr> quotes, UnaryOperator<Expr> reading) {
    return quotes.stream().map(reading).noneMatch(coercion.literals()::isNull);
  }

  private Expr timeOrDate(Expr text, List<Expr> quotes) {
    Expr time = coercion.cast(text, TIMESTAMP);
    return all(quotes, this::date) ? Typed.date(time) : time;
  }

  private Expr number(Expr text, List<Expr> quotes) {
    if (all(quotes, QuotedText::whole)) {
      return whole(text);
    }
    int scale = quotes.stream().mapToInt(this::scaleOf).max().orElse(0);
    return scale > Decimal.MAX_DECLARED_PRECISION
        ? real(text)
        : coercion.decimals().rounded(text, scale, RoundingMode.UNNECESSARY);
  }

  private int scaleOf(Expr quote) {
    BigDecimal value = ExactNumbers.parse(String.valueOf(coercion.literals().pin(quote).text()));
    return value == null ? 0 : Math.max(0, value.scale());
  }

  private Expr time(Expr text) {
    return Exprs.call("$TIMESTAMP_OR_NULL", TIMESTAMP, text, Exprs.of(coercion.zone()));
  }

  private Expr date(Expr text) {
    return Exprs.call(
        "TIME_PARSE", TIMESTAMP, text, Exprs.of(Coercion.DATE_PATTERN), Exprs.of(coercion.zone()));
  }

  private Expr truth(Expr text) {
    return coercion.castOrNull(text, BOOLEAN);
  }

  private static Expr real(Expr text) {
    return new Expr.Cast(Typed.bare(text), DOUBLE);
  }

  private static Expr whole(Expr text) {
    return Exprs.call("$WHOLE", LONG, text);
  }
}
