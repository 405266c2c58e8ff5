package io.varve.query.sql.bind;

import static io.varve.schema.ColumnType.LONG;

import io.varve.query.function.Formula;
import io.varve.query.function.Functions;
import io.varve.query.function.Overload;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Expr.Arithmetic;
import io.varve.query.plan.Expr.Compare;
import io.varve.query.plan.Value;
import io.varve.query.sql.expr.Coercion;
import io.varve.query.sql.expr.Comparisons;
import io.varve.query.sql.expr.Decimals;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.ParameterType;
import io.varve.query.sql.expr.Typed;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.schema.ColumnType;
import io.varve.schema.Decimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.fun.SqlTrimFunction;
import org.jspecify.annotations.Nullable;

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
  private static final Map<String, RoundingMode> ROUNDINGS =
      Map.of(
          "ROUND",
          RoundingMode.HALF_UP,
          "TRUNCATE",
          RoundingMode.DOWN,
          "FLOOR",
          RoundingMode.FLOOR,
          "CEIL",
          RoundingMode.CEILING);

  Expr bind(String name, List<SqlNode> operands) {
    Expr special =
        operands.isEmpty() ? exprs.niladic(name) : new TimeBinder(exprs).bind(name, operands);
    if (special == null) {
      special = new NestedBinder(exprs).bind(name, operands);
    }
    if (special == null) {
      special = new SketchBinder(exprs).bind(name, operands);
    }
    if (special != null) {
      return special;
    }
    Coercion coercion = exprs.coercion();
    if (coercion.postgres() && name.equals("REGEXP_REPLACE")) {
      return new PostgresFunctions(exprs).regexpReplace(operands);
    }
    return switch (name) {
      case "COALESCE" -> coalesce(bindAll(name, operands, 1, Integer.MAX_VALUE), coercion);
      case "NVL", "IFNULL" -> coalesce(bindAll(name, operands, 2, 2), coercion);
      case "NULLIF" -> nullIf(exprs.blanks().alike(bindAll(name, operands, 2, 2)));
      case "MOD", "%" -> divide(Arithmetic.Op.MODULO, twoNumbers(name, operands));
      case "DIV" -> coercion.numbers().numeric(coercion.wholeQuotient(twoNumbers(name, operands)));
      case "SAFE_DIVIDE" -> safeDivide(twoNumbers(name, operands));
      case "GREATEST", "LEAST" -> extreme(name, bindAll(name, operands, 1, Integer.MAX_VALUE));
      case "LOOKUP" -> new SubqueryBinder(exprs).lookup(operands);
      case "GROUPING", "GROUPING_ID" -> grouping(bindAll(name, operands, 1, Long.SIZE - 1));
      case "STRING_FORMAT" -> format(operands);
      case "POSITION" -> position(bindAll(name, operands, 2, 3));
      case "TRIM" -> trim(operands);
      default -> {
        String function = SYNONYMS.getOrDefault(name, name);
        if (name.startsWith("$") || Functions.overloads(function).isEmpty()) {
          throw SqlErrors.unsupported("The function " + name);
        }
        List<Expr> arguments = exprs.bindAll(operands);
        if (function.equals("CONCAT")
            && arguments.stream()
                .map(Typed::nestedOf)
                .anyMatch(type -> type != null && type.isArray())) {
          throw SqlErrors.unsupported("Concatenating an array");
        }
        if (coercion.postgres() && name.equals("CONCAT")) {
          yield new PostgresFunctions(exprs).concat(arguments);
        }
        Expr exact = arguments.isEmpty() ? null : ofDecimal(function, arguments);
        Expr result = exact != null ? exact : call(function, arguments);
        if (!coercion.postgres()) {
          yield result;
        }
        yield PostgresFunctions.staysNumeric(function, arguments)
            ? coercion.numbers().exact(result)
            : new PostgresFunctions(exprs).adjusted(result);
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

  private List<Expr> twoNumbers(String name, List<SqlNode> operands) {
    return exprs.blanks().alikeNumbers(bindAll(name, operands, 2, 2));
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
    Expr leading = arguments.getFirst();
    ColumnType first =
        Decimals.isFractional(leading)
            ? ColumnType.DOUBLE
            : leading.type() == ColumnType.BOOLEAN ? LONG : leading.type();
    Overload chosen =
        overloads.stream().filter(one -> one.parameter(0) == first).findFirst().orElse(widest);
    List<Expr> coerced =
        IntStream.range(0, arguments.size())
            .mapToObj(i -> argument(name, arguments.get(i), chosen.parameter(i)))
            .toList();
    return new Expr.Call(name, coerced, chosen.result());
  }

  private Expr argument(String function, Expr given, ColumnType type) {
    Expr argument = type == LONG ? exprs.blanks().as(ParameterType.BIGINT, given) : given;
    boolean numeric = type == LONG || type == ColumnType.DOUBLE;
    return exprs
        .coercion()
        .cast(numeric ? exprs.coercion().number(argument, function) : argument, type);
  }

  static Expr coalesce(List<Expr> arguments, Coercion coercion) {
    List<Expr> choices = coercion.alternatives(arguments);
    return Typed.like(choices.getFirst(), new Expr.Coalesce(choices, choices.getFirst().type()));
  }

  /** Text is ordered otherwise than numbers are, so the two may not meet. */
  private Expr extreme(String name, List<Expr> arguments) {
    List<Expr> choices = exprs.coercion().alternatives(arguments);
    Expr first = choices.getFirst();
    for (Expr argument : arguments) {
      if (Typed.isText(first) && !Typed.isText(argument) && !Exprs.isNull(argument)) {
        throw Comparisons.textAgainst(argument);
      }
    }
    ColumnType type = first.type() == ColumnType.BOOLEAN ? LONG : first.type();
    Expr chosen = Typed.like(first, new Expr.Call(name, Exprs.map(choices, Typed::bare), type));
    return exprs.coercion().postgres()
        ? asBooleanIf(first.type() == ColumnType.BOOLEAN, chosen)
        : chosen;
  }

  private static Expr asBooleanIf(boolean wanted, Expr number) {
    return wanted ? new Compare(Compare.Op.NE, number, Exprs.of(0)) : number;
  }

  /** A function that keeps a decimal or a quotient exact, or null. Any other takes a double. */
  private @Nullable Expr ofDecimal(String name, List<Expr> arguments) {
    Expr number = arguments.getFirst();
    Decimals decimals = exprs.coercion().decimals();
    RoundingMode mode = ROUNDINGS.get(name);
    if (!Decimals.isFractional(number)) {
      return null;
    }
    if (name.equals("ABS") || name.equals("SIGN")) {
      checkArity(name, arguments, 1, 1);
      return decimals.signed(Formula.Op.valueOf(name), number);
    }
    if (mode == null) {
      return null;
    }
    checkArity(name, arguments, 1, 2);
    Expr digits =
        arguments.size() == 1 ? Exprs.of(0) : exprs.coercion().cast(arguments.getLast(), LONG);
    if (!Exprs.isConstant(digits)) {
      return Decimals.rounded(number, digits, mode);
    }
    Value count = exprs.binding().literals().pin(digits);
    return count.missing()
        ? Typed.decimal(Exprs.nullOf(LONG), Decimal.ofScale(0))
        : decimals.rounded(number, count.bits(), mode);
  }

  private Expr grouping(List<Expr> keys) {
    Grouping grouping = exprs.grouping();
    if (grouping == null) {
      throw SqlErrors.invalid("GROUPING cannot stand in " + exprs.clause());
    }
    return grouping.grouping(keys);
  }

  private Expr format(List<SqlNode> operands) {
    checkArity("STRING_FORMAT", operands, 1, Integer.MAX_VALUE);
    List<Expr> arguments =
        new ArrayList<>(
            List.of(
                Exprs.of(
                    exprs.longConstantText(
                        operands.getFirst(), "", "The pattern of STRING_FORMAT"))));
    for (SqlNode operand : operands.subList(1, operands.size())) {
      Expr value = exprs.coercion().clocks().shown(Decimals.shown(exprs.bind(operand)));
      arguments.add(Typed.bare(value));
      arguments.add(Decimals.formOf(value));
      arguments.add(Exprs.of(Typed.isDecimal(value) ? Decimals.scaleOf(value) : -1));
    }
    return new Expr.Call("$FORMAT", List.copyOf(arguments), ColumnType.STRING);
  }

  private Expr nullIf(List<Expr> arguments) {
    Expr value = arguments.getFirst();
    return Typed.like(
        value,
        new Expr.Case(
            List.of(exprs.coercion().compare(Compare.Op.EQ, value, arguments.getLast())),
            List.of(exprs.coercion().cast(Exprs.NULL, value.type())),
            value,
            value.type()));
  }

  private Expr divide(Arithmetic.Op op, List<Expr> sides) {
    Expr divisor = exprs.coercion().numbers().divisor(sides.getFirst(), sides.getLast());
    return exprs.coercion().arithmetic(op, sides.getFirst(), divisor);
  }

  private Expr safeDivide(List<Expr> sides) {
    Expr divisor =
        nullIf(List.of(exprs.coercion().number(sides.getLast(), "SAFE_DIVIDE"), Exprs.of(0)));
    return divide(Arithmetic.Op.DIVIDE, List.of(sides.getFirst(), divisor));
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
    return call(function, exprs.bindAll(List.of(operands.get(2), operands.get(1))));
  }
}
