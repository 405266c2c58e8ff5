package io.varve.query.sql.bind;

import static io.varve.schema.ColumnType.BOOLEAN;
import static io.varve.schema.ColumnType.DOUBLE;
import static io.varve.schema.ColumnType.LONG;
import static io.varve.schema.ColumnType.STRING;
import static io.varve.schema.ColumnType.TIMESTAMP;

import io.varve.query.function.JsonPath;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Expr.Compare.Op;
import io.varve.query.sql.expr.Coercion;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.ParameterType;
import io.varve.query.sql.expr.SqlTypes;
import io.varve.query.sql.expr.Typed;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.schema.ColumnType;
import io.varve.schema.Nested;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.sql.SqlCollectionTypeNameSpec;
import org.apache.calcite.sql.SqlDataTypeSpec;
import org.apache.calcite.sql.SqlJsonQueryEmptyOrErrorBehavior;
import org.apache.calcite.sql.SqlJsonQueryWrapperBehavior;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** Binds the functions of JSON values and arrays. */
record NestedBinder(ExprBinder exprs) {
  /** Null if the name is another function's. */
  @Nullable Expr bind(String name, List<SqlNode> operands) {
    return switch (name) {
      case "JSON_VALUE" -> value(operands);
      case "JSON_QUERY" -> query(operands);
      case "PARSE_JSON" -> json(arguments(name, operands, 1).getFirst(), name);
      case "TRY_PARSE_JSON" ->
          Typed.nested(
              Exprs.call(
                  "$NESTED_OR_NULL",
                  STRING,
                  text(arguments(name, operands, 1).getFirst(), name),
                  Exprs.of(Nested.JSON.name())),
              Nested.JSON);
      case "ARRAY_LENGTH" -> lengthOf(arguments(name, operands, 1).getFirst(), name);
      case "ARRAY_OFFSET" -> element(name, arguments(name, operands, 2), 0);
      case "ARRAY_ORDINAL" -> element(name, arguments(name, operands, 2), 1);
      case "ARRAY_CONTAINS" -> search(name, "$HAS_ALL", arguments(name, operands, 2));
      case "ARRAY_OVERLAP" -> search(name, "$HAS_ANY", arguments(name, operands, 2));
      default -> null;
    };
  }

  private List<Expr> arguments(String name, List<SqlNode> operands, int count) {
    FunctionBinder.checkArity(name, operands, count, count);
    return exprs.bindAll(operands);
  }

  private Expr value(List<SqlNode> operands) {
    if (operands.size() == 2) {
      return atPath("JSON_VALUE", operands);
    }
    if (operands.size() == 4 && operands.getLast() instanceof SqlDataTypeSpec type) {
      Expr value = returning(operands, type);
      return exprs.coercion().castsStrictly() && !Typed.isText(value)
          ? exprs.coercion().unlessUnread(atPath("JSON_VALUE", operands), value)
          : value;
    }
    throw SqlErrors.invalid("Expected JSON_VALUE(json, path [RETURNING type])");
  }

  /** A number or a boolean is cast as one, and not as its text, unless it is a year. */
  private Expr returning(List<SqlNode> operands, SqlDataTypeSpec spec) {
    var casts = new CastBinder(exprs, false, true);
    Coercion coercion = exprs.coercion();
    Expr json = atPath("JSON_QUERY", operands);
    if (spec.getTypeNameSpec() instanceof SqlCollectionTypeNameSpec) {
      return casts.cast(json, spec);
    }
    Expr text = atPath("JSON_VALUE", operands);
    ColumnType type = SqlTypes.named(OperatorBinder.nameOf(spec));
    if (type == STRING) {
      return casts.cast(text, spec);
    }
    // Only a number begins with a sign or a digit, and those lie between these two characters.
    Expr isNumber =
        Exprs.and(
            List.of(
                new Expr.Compare(Op.GT, json, Exprs.of(",")),
                new Expr.Compare(Op.LT, json, Exprs.of(":"))));
    Expr real = new Expr.Cast(text, DOUBLE);
    Expr pastLong = new Expr.Cast(Exprs.call("ABS", DOUBLE, real), LONG);
    if (type == BOOLEAN || type == TIMESTAMP) {
      Expr whole = new Expr.Coalesce(List.of(new Expr.Cast(text, LONG), pastLong), LONG);
      Expr number = new Expr.Cast(type == BOOLEAN ? real : whole, type);
      if (type == TIMESTAMP) {
        // Of all numbers, only a year parses as a time.
        Expr year = Exprs.call("$TIMESTAMP_OR_NULL", TIMESTAMP, text, Exprs.of(coercion.zone()));
        number = new Expr.Coalesce(List.of(year, number), type);
      }
      return casts.cast(
          new Expr.Case(List.of(isNumber), List.of(number), coercion.castOrNull(text, type), type),
          spec);
    }
    Expr unread =
        new Expr.Case(
            List.of(
                new Expr.IsNull(json),
                new Expr.Compare(Op.EQ, json, Exprs.of("true")),
                new Expr.Compare(Op.EQ, json, Exprs.of("false")),
                isNumber),
            List.of(
                Exprs.nullOf(STRING),
                Exprs.of("1"),
                Exprs.of("0"),
                new Expr.Cast(pastLong, STRING)),
            Exprs.nullOf(STRING),
            STRING);
    Expr read = casts.cast(text, spec);
    return Typed.like(
        read,
        new Expr.Coalesce(
            List.of(Typed.bare(read), Typed.bare(casts.cast(unread, spec))), read.type()));
  }

  /** The parser fills in the standard's clauses that were left out. */
  private Expr query(List<SqlNode> operands) {
    if (operands.size() < 2 || !operands.stream().skip(2).allMatch(NestedBinder::isDefault)) {
      throw SqlErrors.invalid("Expected JSON_QUERY(json, path)");
    }
    return Typed.nested(atPath("JSON_QUERY", operands), Nested.JSON);
  }

  private static boolean isDefault(@Nullable SqlNode clause) {
    return clause == null
        || (clause instanceof SqlLiteral word
            && (word.getValue() == SqlJsonQueryWrapperBehavior.WITHOUT_ARRAY
                || word.getValue() == SqlJsonQueryEmptyOrErrorBehavior.NULL));
  }

  private Expr atPath(String function, List<SqlNode> operands) {
    String path = exprs.constantText(operands.get(1), "$", "A JSON path");
    var _ = new JsonPath(path);
    return Exprs.call(
        "$" + function,
        STRING,
        Typed.bare(json(exprs.bind(operands.getFirst()), function)),
        Exprs.of(path));
  }

  private Expr json(Expr given, String function) {
    return Typed.asNested(
        Typed.nestedOf(given) == null ? text(given, function) : given, Nested.JSON);
  }

  private Expr text(Expr given, String function) {
    if (!Typed.isText(given)) {
      throw SqlErrors.invalid(function + " needs JSON or its text, not a " + Typed.typeName(given));
    }
    return exprs.coercion().cast(given, STRING);
  }

  /** {@code ARRAY[...]}. */
  Expr array(List<Expr> given) {
    List<Expr> elements = exprs.blanks().alike(Exprs.map(given, exprs.coercion().numbers()::whole));
    List<Nested> types =
        elements.stream()
            .filter(each -> !Typed.isUntyped(each))
            .map(NestedBinder::arrayFor)
            .distinct()
            .toList();
    if (types.size() > 1) {
      throw SqlErrors.invalid("An array cannot hold both text and numbers: CAST them to one type");
    }
    return array(elements, types.isEmpty() ? Nested.STRINGS : types.getFirst());
  }

  private Expr array(List<Expr> elements, Nested type) {
    List<Expr> arguments = new ArrayList<>(List.of(Exprs.of(type.name())));
    elements.forEach(each -> arguments.add(exprs.coercion().cast(each, STRING)));
    return Typed.nested(new Expr.Call("$ARRAY", List.copyOf(arguments), STRING), type);
  }

  private static Nested arrayFor(Expr element) {
    if (Typed.isText(element) && Typed.nestedOf(element) == null) {
      return Nested.STRINGS;
    }
    if (element.type() != LONG || Typed.isDecimal(element)) {
      throw SqlErrors.invalid(
          "An array holds VARCHARs or BIGINTs, not a " + Typed.typeName(element));
    }
    return Nested.LONGS;
  }

  static Nested typeOf(Expr array, String use) {
    Nested type = Typed.nestedOf(array);
    if (type == null || !type.isArray()) {
      throw SqlErrors.invalid(use + " needs an array, not a " + Typed.typeName(array));
    }
    return type;
  }

  private static Expr lengthOf(Expr array, String use) {
    var _ = typeOf(array, use);
    return Exprs.call("$ARRAY_LENGTH", LONG, Typed.bare(array));
  }

  private Expr element(String name, List<Expr> arguments, int first) {
    Expr array = arguments.getFirst();
    Expr index =
        exprs
            .coercion()
            .cast(
                exprs
                    .coercion()
                    .number(exprs.blanks().as(ParameterType.BIGINT, arguments.getLast()), name),
                LONG);
    return Exprs.call(
        "$ELEMENT",
        typeOf(array, name).elementType(),
        Typed.bare(array),
        new Expr.Arithmetic(Expr.Arithmetic.Op.SUBTRACT, index, Exprs.of(first), LONG));
  }

  private Expr search(String name, String function, List<Expr> arguments) {
    Nested type = typeOf(arguments.getFirst(), name);
    Expr given = exprs.blanks().as(ParameterType.of(type.elementType()), arguments.getLast());
    Expr sought =
        Typed.isUntyped(given)
            ? array(List.of(given), type)
            : Typed.nestedOf(given) == null ? array(List.of(given)) : given;
    if (Typed.nestedOf(sought) != type) {
      throw SqlErrors.invalid(
          "%s cannot look for a %s in a %s: add a CAST"
              .formatted(name, Typed.typeName(given), type.spelling()));
    }
    return Exprs.call(function, BOOLEAN, Typed.bare(arguments.getFirst()), Typed.bare(sought));
  }
}
