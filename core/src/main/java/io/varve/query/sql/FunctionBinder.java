package io.varve.query.sql;

import static io.varve.schema.ColumnType.LONG;

import io.varve.query.function.Functions;
import io.varve.query.function.Overload;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Expr.Arithmetic;
import io.varve.query.plan.Expr.Compare;
import io.varve.schema.ColumnType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.fun.SqlTrimFunction;

/** Binds scalar functions: to the engine's own expressions where it has one, else to a call. */
record FunctionBinder(ExprBinder exprs) {
  private static final Map<String, String> SYNONYMS =
      Map.of(
          "||", "CONCAT",
          "TEXTCAT", "CONCAT",
          "CHAR_LENGTH", "LENGTH",
          "CHARACTER_LENGTH", "LENGTH",
          "STRLEN", "LENGTH",
          "SUBSTR", "SUBSTRING",
          "TRUNC", "TRUNCATE",
          "CEILING", "CEIL",
          "POW", "POWER");

  Expr bind(String name, List<SqlNode> operands) {
    Expr special =
        operands.isEmpty() ? exprs.niladic(name) : new TimeBinder(exprs).bind(name, operands);
    if (special != null) {
      return special;
    }
    Coercion coercion = exprs.coercion();
    return switch (name) {
      case "COALESCE" -> coalesce(bindAll(name, operands, 1, Integer.MAX_VALUE));
      case "NVL", "IFNULL" -> coalesce(bindAll(name, operands, 2, 2));
      case "NULLIF" -> nullIf(bindAll(name, operands, 2, 2));
      case "MOD", "%" -> arithmetic(Arithmetic.Op.MODULO, bindAll(name, operands, 2, 2));
      case "DIV" ->
          arithmetic(
              Arithmetic.Op.DIVIDE,
              Exprs.map(bindAll(name, operands, 2, 2), side -> coercion.cast(side, LONG)));
      case "SAFE_DIVIDE" -> safeDivide(bindAll(name, operands, 2, 2));
      case "GREATEST", "LEAST" ->
          call(name, coercion.alternatives(bindAll(name, operands, 1, Integer.MAX_VALUE)));
      case "POSITION" -> position(bindAll(name, operands, 2, 3));
      case "TRIM" -> trim(operands);
      default -> {
        String function = SYNONYMS.getOrDefault(name, name);
        if (name.startsWith("$") || Functions.overloads(function).isEmpty()) {
          throw SqlErrors.unsupported("The function " + name);
        }
        yield call(function, exprs.bindAll(operands));
      }
    };
  }

  static void checkArity(String name, List<?> arguments, int least, int most) {
    if (arguments.size() < least || arguments.size() > most) {
      String expected =
          least == most
              ? "" + least
              : most == Integer.MAX_VALUE ? least + " or more" : least + " to " + most;
      throw SqlErrors.invalid(
          "%s was given %d arguments, but takes %s".formatted(name, arguments.size(), expected));
    }
  }

  private List<Expr> bindAll(String name, List<SqlNode> operands, int least, int most) {
    checkArity(name, operands, least, most);
    return exprs.bindAll(operands);
  }

  /** Takes the overload whose first parameter fits as it is, or else the widest. */
  private Expr call(String name, List<Expr> arguments) {
    List<Overload> overloads = Functions.overloads(name);
    Overload widest = overloads.getLast();
    checkArity(
        name,
        arguments,
        widest.required(),
        widest.repeats() ? Integer.MAX_VALUE : widest.parameters().size());
    ColumnType first =
        arguments.getFirst().type() == ColumnType.BOOLEAN ? LONG : arguments.getFirst().type();
    Overload chosen =
        overloads.stream().filter(one -> one.parameter(0) == first).findFirst().orElse(widest);
    List<Expr> coerced =
        IntStream.range(0, arguments.size())
            .mapToObj(i -> argument(name, arguments.get(i), chosen.parameter(i)))
            .toList();
    return new Expr.Call(name, coerced, chosen.result());
  }

  private Expr argument(String function, Expr argument, ColumnType type) {
    boolean numeric = type == LONG || type == ColumnType.DOUBLE;
    return exprs
        .coercion()
        .cast(numeric ? exprs.coercion().number(argument, function) : argument, type);
  }

  private Expr coalesce(List<Expr> arguments) {
    List<Expr> choices = exprs.coercion().alternatives(arguments);
    return new Expr.Coalesce(choices, choices.getFirst().type());
  }

  private Expr nullIf(List<Expr> arguments) {
    Expr value = arguments.getFirst();
    return new Expr.Case(
        List.of(exprs.coercion().compare(Compare.Op.EQ, value, arguments.getLast())),
        List.of(exprs.coercion().cast(Exprs.NULL, value.type())),
        value,
        value.type());
  }

  private Expr arithmetic(Arithmetic.Op op, List<Expr> sides) {
    return exprs.coercion().arithmetic(op, sides.getFirst(), sides.getLast());
  }

  private Expr safeDivide(List<Expr> sides) {
    Expr divisor =
        nullIf(List.of(exprs.coercion().number(sides.getLast(), "SAFE_DIVIDE"), Exprs.of(0)));
    return arithmetic(Arithmetic.Op.DIVIDE, List.of(sides.getFirst(), divisor));
  }

  private Expr position(List<Expr> arguments) {
    List<Expr> haystackFirst = new ArrayList<>(arguments);
    haystackFirst.add(1, haystackFirst.removeFirst());
    return call("STRPOS", haystackFirst);
  }

  /** The parser gives TRIM its side, the characters and the text, filling in what was left out. */
  private Expr trim(List<SqlNode> operands) {
    if (operands.size() != 3
        || !(operands.getFirst() instanceof SqlLiteral flag)
        || !(flag.getValue() instanceof SqlTrimFunction.Flag side)) {
      throw SqlErrors.invalid("Expected TRIM([BOTH | LEADING | TRAILING] [characters FROM] text)");
    }
    String function =
        switch (side) {
          case BOTH -> "BTRIM";
          case LEADING -> "LTRIM";
          case TRAILING -> "RTRIM";
        };
    return call(function, List.of(exprs.bind(operands.get(2)), exprs.bind(operands.get(1))));
  }
}
