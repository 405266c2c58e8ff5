package io.varve.bench.sql;

import static io.varve.bench.sql.Twin.both;
import static io.varve.bench.sql.Twin.each;
import static io.varve.bench.sql.Twin.join;
import static io.varve.bench.sql.Twin.text;

import java.util.List;
import java.util.function.IntFunction;

/** Random expressions of each type, too small to overflow and exact unless they say otherwise. */
record RandomExprs(Dice dice, RandomTimes times) {
  private static final List<String> PATTERNS =
      List.of("a%", "%b", "%a%", "_", "_b%", "%", "", "50!%", "a!_b", "%é", "%a%b%");

  Twin any(int depth) {
    return switch (dice.shape().nextInt(6)) {
      case 0, 1 -> whole(depth);
      case 2 -> real(depth);
      case 3 -> string(depth);
      case 4 -> times.time();
      default -> both("(%s)", condition(depth));
    };
  }

  Twin whole(int depth) {
    if (depth == 0) {
      return dice.oneIn(4) ? wholeLiteral() : text(dice.form("k", "n"));
    }
    int less = dice.shape().nextInt(depth);
    return switch (dice.shape().nextInt(12)) {
      case 0, 1 -> both("(%s %s %s)", whole(less), text(dice.form("+", "-", "*")), whole(less));
      case 2 -> each("(%s / NULLIF(%s, 0))", "(%s // NULLIF(%s, 0))", whole(less), whole(less));
      case 3 ->
          both(
              dice.form("MOD(%s, NULLIF(%s, 0))", "(%s %% NULLIF(%s, 0))"),
              whole(less),
              whole(less));
      case 4 ->
          both(dice.form("ABS(%s)", "(- %s)", "SIGN(%s)"), both("(%s)", whole(less)))
              .typed("BIGINT");
      case 5 -> both("LENGTH(%s)", string(less));
      case 6 -> both(dice.form("STRPOS(%s, %s)", "POSITION(%s IN %s)"), string(0), string(less));
      case 7 -> each("CAST(%s AS BIGINT)", "CAST(trunc(%s) AS BIGINT)", real(less));
      case 8 -> times.number();
      case 9 -> each("SAFE_DIVIDE(%s, %s)", "(%s // NULLIF(%s, 0))", whole(less), whole(less));
      default -> choice(this::whole, less);
    };
  }

  Twin wholeLiteral() {
    return each("%s", "(%s)::BIGINT", text(dice.form("", "", "", "-") + dice.values().nextInt(8)));
  }

  Twin real(int depth) {
    if (depth == 0) {
      return dice.oneIn(4) ? text(dice.values().nextInt(80) / 4.0).typed("DOUBLE") : text("x");
    }
    int less = dice.shape().nextInt(depth);
    return switch (dice.shape().nextInt(7)) {
      case 0, 1 ->
          both(
              "(%s %s %s)",
              real(less), text(dice.form("+", "-")), dice.oneIn(2) ? real(less) : whole(0));
      case 2 ->
          both(
              dice.form("(%s * 2)", "(%s / 4)", "ABS(%s)", "FLOOR(%s)", "CEIL(%s)", "ROUND(%s)"),
              real(less));
      case 3 -> each("TRUNCATE(%s)", "trunc(%s)", real(less));
      case 4 -> both("CAST(%s AS DOUBLE)", whole(0));
      default -> choice(this::real, less);
    };
  }

  /** A double that the two systems may round differently, so it must not be a key. */
  Twin inexact() {
    return switch (dice.shape().nextInt(3)) {
      case 0 -> both(dice.form("SQRT", "LN", "LOG10") + "(ABS(%s) + 1)", real(1));
      case 1 ->
          both(
              dice.form(
                  "SIN(%s)",
                  "COS(%s)", "ATAN(%s)", "DEGREES(%s)", "EXP(%s / 100)", "ROUND(%s / 7, 2)"),
              real(0));
      default -> both("POWER(%s, 3) * PI()", real(1));
    };
  }

  Twin string(int depth) {
    if (depth == 0) {
      return dice.oneIn(4) ? stringLiteral() : text(dice.form("s", "u"));
    }
    int less = dice.shape().nextInt(depth);
    Twin count = text(1 + dice.values().nextInt(4));
    return switch (dice.shape().nextInt(12)) {
      case 0 ->
          both(
              dice.form("UPPER", "LOWER", "REVERSE", "TRIM", "LTRIM", "RTRIM") + "(%s)",
              string(less));
      case 1 ->
          each(dice.form("(%s || %s)", "CONCAT(%s, %s)"), "(%s || %s)", string(less), string(less));
      case 2 ->
          druids(
              dice.form("SUBSTRING", "LEFT", "RIGHT", "REPEAT") + "(%s, %s)", string(less), count);
      case 3 ->
          druids(
              dice.form("SUBSTR(%s, %s, 2)", "SUBSTRING(%s FROM 2 FOR %s)"), string(less), count);
      case 4 -> druids(dice.form("LPAD", "RPAD") + "(%s, %s, 'xy')", string(less), count);
      case 5 -> druids("REPLACE(%s, %s, %s)", string(less), string(0), stringLiteral());
      case 6 -> both("CAST(%s AS VARCHAR)", whole(less));
      case 7 ->
          both("TRIM(" + dice.form("BOTH", "LEADING", "TRAILING") + " 'a ' FROM %s)", string(less));
      case 8 -> regex(string(less));
      case 9 -> times.string();
      default -> choice(this::string, less);
    };
  }

  private Twin regex(Twin input) {
    return dice.oneIn(2)
        ? each(
            "REGEXP_REPLACE(%s, '(a)b', '$1-')", "regexp_replace(%s, '(a)b', '\\1-', 'g')", input)
        : each("REGEXP_EXTRACT(%s, 'a(.)', 1)", "NULLIF(regexp_extract(%s, 'a(.)', 1), '')", input);
  }

  Twin stringLiteral() {
    return text("'" + dice.value(Events.WORDS).replace("'", "''") + "'");
  }

  private Twin choice(IntFunction<Twin> value, int depth) {
    return switch (dice.shape().nextInt(4)) {
      case 0 ->
          both(
              "CASE WHEN %s THEN %s ELSE %s END",
              condition(depth), value.apply(depth), value.apply(depth));
      case 1 ->
          both(
              "CASE k WHEN %s THEN %s WHEN %s THEN %s END",
              wholeLiteral(), value.apply(depth), wholeLiteral(), value.apply(0));
      default ->
          both(
              dice.form("COALESCE", "NULLIF", "GREATEST", "LEAST") + "(%s, %s)",
              value.apply(depth),
              value.apply(depth));
    };
  }

  Twin condition(int depth) {
    if (depth == 0) {
      return simpleCondition();
    }
    int less = dice.shape().nextInt(depth);
    IntFunction<Twin> side =
        dice.<IntFunction<Twin>>form(List.of(this::whole, this::real, this::string));
    return switch (dice.shape().nextInt(10)) {
      case 0, 1 ->
          both("(%s)", join(dice.form(" AND ", " OR "), dice.some(2, 3, () -> condition(less))));
      case 2 ->
          both(
              dice.form("NOT (%s)", "(%s) IS TRUE", "(%s) IS NOT TRUE", "(%s) IS NOT FALSE"),
              condition(less));
      case 3 -> both("%s IS " + dice.form("", "NOT ") + "NULL", any(less));
      case 4 ->
          both(
              "%s " + dice.form("", "NOT ") + "BETWEEN %s AND %s",
              side.apply(less),
              side.apply(0),
              side.apply(0));
      case 5 ->
          both(
              "%s " + dice.form("", "NOT ") + "IN (%s" + dice.form("", ", NULL") + ")",
              side.apply(less),
              join(", ", dice.some(1, 4, () -> side.apply(0))));
      case 6 ->
          both(
              "%s " + dice.form("", "NOT ") + "LIKE '%s' ESCAPE '!'",
              string(less),
              text(dice.value(PATTERNS)));
      case 7 -> each("CONTAINS_STRING(%s, %s)", "contains(%s, %s)", string(less), string(0));
      case 8 ->
          both(
              "(%s IS " + dice.form("", "NOT ") + "DISTINCT FROM %s)",
              side.apply(less),
              side.apply(less));
      default -> both("%s %s %s", side.apply(less), comparison(), side.apply(less));
    };
  }

  /** What dashboards ask, and what pruning and projections therefore serve. */
  Twin simpleCondition() {
    return switch (dice.shape().nextInt(12)) {
      case 0, 1 -> both("k = %s", wholeLiteral());
      case 2 -> both("k = '%s'", text(dice.values().nextInt(8)));
      case 3 -> both("k IN (%s)", join(", ", dice.some(1, 3, this::wholeLiteral)));
      case 4 -> both("%s %s %s", text(dice.form("s", "u")), comparison(), stringLiteral());
      case 5 -> both("%s %s %s", wholeLiteral(), comparison(), text(dice.form("k", "n", "x")));
      case 6 -> text(dice.form("b", "NOT b", "b = FALSE", "k IS NULL", "u IS NOT NULL"));
      case 7 ->
          each(
              dice.form("%s %s %s", "%s %s '%s'"),
              "%s %s %s",
              text(dice.form("k", "n", "x")),
              comparison(),
              half());
      case 8 ->
          both(
              dice.form("%s", "NOT (%s)"),
              each(
                  "k IN (%s, %s, '%s', 'All')",
                  "k IN (%s, %s, %s)", half(), wholeLiteral(), half()));
      default -> times.condition();
    };
  }

  /** A number with a point, which may be whole. */
  private Twin half() {
    return text(dice.values().nextInt(-2, 16) / 2.0);
  }

  Twin comparison() {
    return text(dice.form("=", "=", "<>", "!=", "<", "<=", ">", ">="));
  }

  /** A function whose edges {@link DuckDb} is taught by a macro. */
  private static Twin druids(String form, Twin... parts) {
    String plain =
        form.replace(" FROM ", ", ").replace(" FOR ", ", ").replace("SUBSTR(", "SUBSTRING(");
    return each(form, form.matches("(LEFT|RIGHT).*") ? form : "druid_" + plain, parts);
  }
}
