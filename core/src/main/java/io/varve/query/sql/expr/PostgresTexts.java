package io.varve.query.sql.expr;

import static io.varve.schema.ColumnType.DOUBLE;
import static io.varve.schema.ColumnType.STRING;

import io.varve.query.plan.Expr;
import io.varve.query.plan.Expr.Compare;
import io.varve.query.plan.Value;
import java.math.RoundingMode;
import java.util.List;

/** Spells values, and reads quoted times, as Postgres does. */
record PostgresTexts(Coercion coercion) {
  /** A double of this size has no exponent there, and at most so many digits after its point. */
  private static final double LEAST_PLAIN = 1e-4;

  private static final double LEAST_SCIENTIFIC = 1e15;
  private static final int MOST_DIGITS = 21;

  private static final String DAY = "\\d+-\\d+-\\d+";
  private static final String TIME = "[ T][0-9:.]+";
  private static final String OFFSET = " *(?:Z|UTC|[+-][0-9:]+|[a-z]+/\\S+)";

  private static Expr replaced(Expr text, String pattern, String replacement) {
    return Exprs.call("REGEXP_REPLACE", STRING, text, Exprs.of(pattern), Exprs.of(replacement));
  }

  Expr ofTime(Expr time) {
    boolean clock = Typed.isClock(time);
    Expr text =
        Exprs.call(
            "TIME_FORMAT",
            STRING,
            clock ? coercion.clocks().reading(time) : Typed.bare(time),
            Exprs.of("yyyy-MM-dd HH:mm:ss.SSS" + (clock ? "" : "ZZ")),
            Exprs.of(clock ? Clocks.UTC : coercion.zone()));
    Expr shortened = replaced(text, "(?:\\.000|(\\.\\d*?)0+)(?![0-9])", "$1");
    return clock ? shortened : replaced(replaced(shortened, "Z$", "+00:00"), ":00$", "");
  }

  Expr ofDouble(Expr real) {
    Expr size = Exprs.call("ABS", DOUBLE, real);
    Expr isPlain =
        Exprs.and(
            List.of(
                new Compare(Compare.Op.GE, size, new Expr.Literal(Value.ofDouble(LEAST_PLAIN))),
                new Compare(
                    Compare.Op.LT, size, new Expr.Literal(Value.ofDouble(LEAST_SCIENTIFIC)))));
    Expr digits =
        coercion.cast(coercion.decimals().rounded(real, MOST_DIGITS, RoundingMode.HALF_UP), STRING);
    Expr other = replaced(new Expr.Cast(real, STRING), "\\.0(?=E|$)", "");
    other = replaced(replaced(other, "E(?=\\d)", "e+"), "E-(?=\\d$)", "e-0");
    return new Expr.Case(
        List.of(isPlain),
        List.of(replaced(digits, "\\.?0+$", "")),
        replaced(other, "E", "e"),
        STRING);
  }

  /** Beside times without a zone, quoted text loses its offset, and beside dates its time too. */
  List<Expr> besideClocks(List<Expr> values) {
    if (!coercion.postgres()) {
      return values;
    }
    List<Expr> typed = values.stream().filter(value -> !Typed.isText(value)).toList();
    if (typed.isEmpty() || !typed.stream().allMatch(Typed::isClock)) {
      return values;
    }
    String pattern =
        typed.stream().allMatch(Typed::isDate)
            ? "(?i)^\\s*(%s)(?:%s)?(?:%s)?\\s*$".formatted(DAY, TIME, OFFSET)
            : "(?i)^\\s*(%s(?:%s)?)%s\\s*$".formatted(DAY, TIME, OFFSET);
    return Exprs.map(
        values,
        value ->
            Typed.isText(value) && Exprs.isOwnConstant(value)
                ? replaced(Typed.bare(value), pattern, "$1")
                : value);
  }
}
