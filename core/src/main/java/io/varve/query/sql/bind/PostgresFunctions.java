package io.varve.query.sql.bind;

import static io.varve.schema.ColumnType.BOOLEAN;
import static io.varve.schema.ColumnType.DOUBLE;
import static io.varve.schema.ColumnType.LONG;
import static io.varve.schema.ColumnType.STRING;

import io.varve.query.function.Failures;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Expr.Compare;
import io.varve.query.sql.expr.Decimals;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.PostgresNumbers;
import io.varve.query.sql.parse.SqlErrors;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.calcite.sql.SqlNode;

/** Binds the functions that both Postgres and Druid have, by the meaning that Postgres gives. */
record PostgresFunctions(ExprBinder exprs) {
  /** What Postgres's regular expressions read otherwise than Java's. */
  private static final Pattern UNLIKE_JAVA =
      Pattern.compile(
          "\\[[:.=].*[:.=]]|^\\*\\*\\*|(?<!\\\\)(?:\\\\\\\\)*+\\\\[1-9bBmMyYZ]|\\(\\?[a-hj-z]");

  private static final Pattern IN_REPLACEMENT = Pattern.compile("\\\\[1-9&\\\\]|\\$\\d?|\\\\");

  /** Takes a call that was bound by Druid's meaning. */
  Expr adjusted(Expr bound) {
    PostgresNumbers numbers = exprs.coercion().numbers();
    if (!(bound instanceof Expr.Call(String function, List<Expr> arguments, _))) {
      return bound;
    }
    return switch (function) {
      case "SUBSTRING" -> emptyForNull(refusingNegativeLength(bound, arguments), arguments);
      case "LPAD", "RPAD", "REPEAT" -> emptyForNull(bound, arguments);
      case "REPLACE" -> replace(arguments.get(0), arguments.get(1), arguments.get(2));
      case "ROUND" ->
          bound.type() == DOUBLE && arguments.size() == 1
              ? numbers.nearestWhole(arguments.getFirst())
              : numbers.numeric(bound);
      case "TRUNCATE", "FLOOR", "CEIL", "SIGN" -> numbers.numeric(bound);
      default -> bound;
    };
  }

  /** Whether a function gives a {@code numeric} for these arguments. */
  static boolean staysNumeric(String function, List<Expr> arguments) {
    return (function.equals("POWER") || function.equals("SQRT"))
        && arguments.stream().allMatch(Decimals::isExact)
        && arguments.stream().anyMatch(Decimals::isFractional);
  }

  Expr concat(List<Expr> arguments) {
    FunctionBinder.checkArity("CONCAT", arguments, 1, Integer.MAX_VALUE);
    return new Expr.Call("CONCAT", Exprs.map(arguments, this::asAPart), STRING);
  }

  private Expr asAPart(Expr value) {
    Expr text = exprs.coercion().cast(value, STRING);
    Expr spelled = value.type() == BOOLEAN ? Exprs.call("LEFT", STRING, text, Exprs.of(1)) : text;
    return new Expr.Coalesce(List.of(spelled, Exprs.of("")), STRING);
  }

  private static Expr emptyForNull(Expr text, List<Expr> arguments) {
    List<Expr> given = Exprs.map(arguments, each -> new Expr.Not(new Expr.IsNull(each)));
    return new Expr.Coalesce(List.of(text, Exprs.onlyIf(Exprs.and(given), Exprs.of(""))), STRING);
  }

  private static Expr refusingNegativeLength(Expr text, List<Expr> arguments) {
    return arguments.size() < 3
        ? text
        : new Expr.Case(
            List.of(new Compare(Compare.Op.LT, arguments.getLast(), Exprs.of(0))),
            List.of(
                Failures.withMessage(Exprs.of("SUBSTRING was given a negative length"), STRING)),
            text,
            STRING);
  }

  private static Expr replace(Expr text, Expr target, Expr replacement) {
    Expr put =
        new Expr.Case(
            List.of(new Compare(Compare.Op.EQ, Exprs.call("LENGTH", LONG, target), Exprs.of(0))),
            List.of(Exprs.call("LEFT", STRING, replacement, Exprs.of(0))),
            replacement,
            STRING);
    return Exprs.call("REPLACE", STRING, text, target, put);
  }

  /** Without the flag g, one match from the start of the text takes in all that comes before. */
  Expr regexpReplace(List<SqlNode> operands) {
    FunctionBinder.checkArity("REGEXP_REPLACE", operands, 3, 4);
    String pattern = constant(operands.get(1), "pattern");
    String flags = operands.size() > 3 ? constant(operands.get(3), "flags") : "";
    if (!flags.matches("[gi]*")) {
      throw SqlErrors.unsupported("A flag of REGEXP_REPLACE other than g and i");
    }
    Matcher unlike = UNLIKE_JAVA.matcher(pattern);
    if (unlike.find()) {
      throw SqlErrors.unsupported(unlike.group() + " in a regular expression");
    }
    boolean all = flags.contains("g");
    String java =
        (flags.contains("i") ? "(?sdiu)" : "(?sd)") + (all ? "()(" : "\\A(.*?)(") + pattern + ")";
    String replacement =
        IN_REPLACEMENT
            .matcher(constant(operands.get(2), "replacement"))
            .replaceAll(part -> Matcher.quoteReplacement(inJava(part.group())));
    return Exprs.call(
        "REGEXP_REPLACE",
        STRING,
        exprs.bind(operands.getFirst(), STRING),
        Exprs.of(java),
        Exprs.of("$1" + (replacement.matches("(?s)\\d.*") ? "\\" : "") + replacement));
  }

  private String constant(SqlNode node, String role) {
    return exprs.longConstantText(node, "", "The " + role + " of REGEXP_REPLACE");
  }

  /** Two groups come before the pattern's own. */
  private static String inJava(String part) {
    if (part.matches("\\$\\d")) {
      throw SqlErrors.invalid("Over Postgres, REGEXP_REPLACE calls a group \\1, and not $1");
    }
    return switch (part) {
      case "$" -> "\\$";
      case "\\", "\\\\" -> "\\\\";
      case "\\&" -> "$2";
      default -> "$" + (part.charAt(1) - '0' + 2);
    };
  }
}
