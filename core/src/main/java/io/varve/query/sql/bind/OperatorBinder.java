package io.varve.query.sql.bind;

import static io.varve.schema.ColumnType.BOOLEAN;
import static io.varve.schema.ColumnType.STRING;

import io.varve.query.plan.Expr;
import io.varve.query.plan.Expr.Arithmetic;
import io.varve.query.plan.Expr.Compare;
import io.varve.query.sql.expr.Coercion;
import io.varve.query.sql.expr.Comparisons;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.ParameterType;
import io.varve.query.sql.expr.Slips;
import io.varve.query.sql.expr.Typed;
import io.varve.query.sql.parse.Respelled;
import io.varve.query.sql.parse.SqlErrors;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlBasicCall;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDataTypeSpec;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlPostfixOperator;
import org.apache.calcite.sql.fun.SqlBetweenOperator;
import org.apache.calcite.sql.fun.SqlCase;
import org.apache.calcite.sql.fun.SqlLikeOperator;

/** Binds SQL's operators and special forms. */
record OperatorBinder(ExprBinder exprs) {
  Expr bind(SqlCall call) {
    if (call.isA(SqlKind.BINARY_ARITHMETIC)
        && call.getOperandList().stream().anyMatch(OperatorBinder::isBars)) {
      // The parser reads a || b + c as (a || b) + c, and other databases the other way.
      throw SqlErrors.invalid(
          "Text from || cannot be an operand of "
              + nameOf(call)
              + ": put the arithmetic in parentheses, or CAST the text");
    }
    if (exprs.coercion().use() == Coercion.Use.WRITE && joinsConditionsByBars(call)) {
      throw SqlErrors.invalid("|| joins texts: write OR between conditions, or else use CONCAT");
    }
    return switch (call.getKind()) {
      case AND -> Exprs.and(chain(call));
      case OR -> new Expr.Or(chain(call));
      case NOT -> new Expr.Not(truth(call));
      case EQUALS -> compare(Compare.Op.EQ, call);
      case NOT_EQUALS -> compare(Compare.Op.NE, call);
      case LESS_THAN -> compare(Compare.Op.LT, call);
      case LESS_THAN_OR_EQUAL -> compare(Compare.Op.LE, call);
      case GREATER_THAN -> compare(Compare.Op.GT, call);
      case GREATER_THAN_OR_EQUAL -> compare(Compare.Op.GE, call);
      case IS_NULL -> isNull(operand(call, 0));
      case IS_NOT_NULL -> new Expr.Not(isNull(operand(call, 0)));
      case IS_TRUE -> isTrue(truth(call));
      case IS_NOT_TRUE -> new Expr.Not(isTrue(truth(call)));
      case IS_FALSE -> isTrue(new Expr.Not(truth(call)));
      case IS_NOT_FALSE -> new Expr.Not(isTrue(new Expr.Not(truth(call))));
      case IS_NOT_DISTINCT_FROM -> same(call);
      case IS_DISTINCT_FROM -> new Expr.Not(same(call));
      case BETWEEN -> between(call);
      case IN -> in(call);
      case NOT_IN -> new Expr.Not(in(call));
      case LIKE -> like(call);
      case CASE -> choice((SqlCase) call);
      case CAST, SAFE_CAST ->
          new CastBinder(exprs, call.getKind() == SqlKind.SAFE_CAST).bind(call.operand(0), call);
      case ITEM -> postfix(call);
      case ARRAY_VALUE_CONSTRUCTOR ->
          new NestedBinder(exprs).array(exprs.bindAll(call.getOperandList()));
      case PLUS -> sum(Arithmetic.Op.ADD, call);
      case MINUS -> sum(Arithmetic.Op.SUBTRACT, call);
      case TIMES -> arithmetic(Arithmetic.Op.MULTIPLY, call);
      case DIVIDE -> arithmetic(Arithmetic.Op.DIVIDE, call);
      case MINUS_PREFIX -> exprs.negate(operand(call, 0));
      case PLUS_PREFIX -> exprs.coercion().number(operand(call, 0), "A sign");
      case FILTER -> new AggregateBinder(exprs).bind(call.operand(0), call.operand(1));
      case OVER -> WindowBinder.bind(call, exprs);
      case SCALAR_QUERY -> new SubqueryBinder(exprs).scalar(call.operand(0));
      case EXISTS -> new SubqueryBinder(exprs).exists(call.operand(0));
      case INTERVAL -> throw IntervalBinder.misplaced();
      default -> other(call);
    };
  }

  /**
   * How {@code a IS NULL || b = c} and {@code a = b || c IS NULL} parse. MySQL reads them as OR.
   */
  private static boolean joinsConditionsByBars(SqlCall call) {
    if (isBars(call)) {
      return isPostfix(call.operand(0)) && isBare(call.operand(0));
    }
    return (isPostfix(call) || call.isA(SqlKind.BINARY_COMPARISON))
        && call.operand(0) instanceof SqlCall first
        && (first.isA(SqlKind.BINARY_COMPARISON) || first.getKind() == SqlKind.LIKE)
        && isBare(first)
        && isBars(first.operand(1));
  }

  private static boolean isBars(SqlNode node) {
    return node instanceof SqlCall call && nameOf(call).equals("||");
  }

  private static boolean isPostfix(SqlNode node) {
    return node instanceof SqlCall call && call.getOperator() instanceof SqlPostfixOperator;
  }

  static String nameOf(SqlCall call) {
    return call.getOperator().getName().toUpperCase(Locale.ROOT);
  }

  static String nameOf(SqlDataTypeSpec type) {
    return String.join(".", type.getTypeName().names).toUpperCase(Locale.ROOT);
  }

  private Expr other(SqlCall call) {
    String name = nameOf(call);
    if (name.equals(Respelled.INTERVAL)) {
      throw IntervalBinder.misplaced();
    }
    if (AggregateBinder.isAggregate(call)) {
      return new AggregateBinder(exprs).bind(call, null);
    }
    if (!(call.getOperator() instanceof SqlFunction) && !name.equals("||") && !name.equals("%")) {
      throw SqlErrors.unsupported("The operator " + name);
    }
    if (call.getFunctionQuantifier() != null) {
      throw SqlErrors.unsupported("The aggregate " + name);
    }
    return new FunctionBinder(exprs).bind(name, call.getOperandList());
  }

  private Expr operand(SqlCall call, int index) {
    return exprs.bind(call.operand(index));
  }

  private Expr truth(SqlCall call) {
    return exprs.coercion().condition(operand(call, 0), nameOf(call));
  }

  private List<Expr> chain(SqlCall call) {
    return terms(call).stream()
        .map(term -> exprs.coercion().condition(exprs.bind(term), nameOf(call)))
        .toList();
  }

  /** The terms of a run of one operator, found without recursion as there may be thousands. */
  static List<SqlNode> terms(SqlCall call) {
    List<SqlNode> terms = new ArrayList<>();
    Deque<SqlNode> pending = new ArrayDeque<>(List.of(call));
    while (!pending.isEmpty()) {
      SqlNode node = pending.pop();
      if (node instanceof SqlCall inner && inner.getOperator().equals(call.getOperator())) {
        inner.getOperandList().reversed().forEach(pending::push);
      } else {
        terms.add(node);
      }
    }
    return terms;
  }

  private Expr compare(Compare.Op op, SqlCall call) {
    List<Expr> sides = sides(call);
    return exprs.coercion().compare(op, sides.getFirst(), sides.getLast());
  }

  /** The operands of a comparison. The first is compared with each of the others. */
  List<Expr> sides(SqlCall call) {
    List<SqlNode> nodes =
        call.getOperandList().stream()
            .flatMap(node -> node instanceof SqlNodeList list ? list.stream() : Stream.of(node))
            .toList();
    List<Expr> sides = new ArrayList<>();
    for (SqlNode node : nodes) {
      sides.add(exprs.bind(node));
    }
    var slips = new Slips(exprs.coercion());
    boolean chained =
        call.isA(SqlKind.BINARY_COMPARISON) && nodes.getFirst().isA(SqlKind.BINARY_COMPARISON);
    for (int i = 1; i < nodes.size(); i++) {
      if (isCondition(nodes.getFirst(), sides.getFirst())) {
        slips.checkBesideCondition(sides.get(i), chained);
      }
      if (isCondition(nodes.get(i), sides.get(i))) {
        slips.checkBesideCondition(sides.getFirst(), false);
      }
    }
    return sides;
  }

  /** Whether this boolean is a side only by the precedence of its operator. */
  static boolean isCondition(SqlNode node, Expr bound) {
    return bound.type() == BOOLEAN && isBare(node);
  }

  /** Whether it is an operator's call that starts with its first operand, and not with a "(". */
  private static boolean isBare(SqlNode node) {
    return node instanceof SqlBasicCall call
        && !(call.getOperator() instanceof SqlFunction)
        && !call.isA(SqlKind.QUERY)
        && call.getKind() != SqlKind.ITEM
        && call.getParserPosition().startsAt(call.operand(0).getParserPosition());
  }

  private Expr isNull(Expr value) {
    return new Expr.IsNull(exprs.blanks().byDefaultAs(ParameterType.TEXT, value));
  }

  private static Expr isTrue(Expr condition) {
    return new Expr.Coalesce(List.of(condition, Exprs.FALSE), BOOLEAN);
  }

  private Expr same(SqlCall call) {
    List<Expr> sides = sides(call);
    Expr left = sides.getFirst();
    Expr right = sides.getLast();
    return new Expr.Or(
        List.of(
            isTrue(exprs.coercion().compare(Compare.Op.EQ, left, right)),
            new Expr.And(List.of(isNull(left), isNull(right)))));
  }

  private Expr between(SqlCall call) {
    SqlBetweenOperator operator = (SqlBetweenOperator) call.getOperator();
    if (operator.flag == SqlBetweenOperator.Flag.SYMMETRIC) {
      throw SqlErrors.unsupported("BETWEEN SYMMETRIC");
    }
    List<Expr> sides = sides(call);
    Expr value = sides.getFirst();
    Expr inside =
        new Expr.And(
            List.of(
                exprs.coercion().compare(Compare.Op.GE, value, sides.get(1)),
                exprs.coercion().compare(Compare.Op.LE, value, sides.get(2))));
    return operator.isNegated() ? new Expr.Not(inside) : inside;
  }

  private Expr in(SqlCall call) {
    if (!(call.operand(1) instanceof SqlNodeList)) {
      return new SubqueryBinder(exprs).in(call.operand(0), call.operand(1));
    }
    List<Expr> sides = exprs.coercion().comparable(sides(call));
    return new Comparisons(exprs.coercion()).in(sides.getFirst(), sides.subList(1, sides.size()));
  }

  private Expr like(SqlCall call) {
    SqlLikeOperator operator = (SqlLikeOperator) call.getOperator();

    String escape =
        call.operandCount() > 2 ? exprs.constantText(call.operand(2), "\\", "ESCAPE") : null;
    if (escape != null && escape.length() != 1) {
      throw SqlErrors.invalid("ESCAPE takes one character, not '" + escape + "'");
    }
    boolean anyCase = !operator.isCaseSensitive();
    if (anyCase && escape != null && Character.isLetter(escape.charAt(0))) {
      throw SqlErrors.invalid("The ESCAPE of ILIKE cannot be a letter");
    }
    UnaryOperator<Expr> folded = side -> anyCase ? Exprs.call("$FOLD_CASE", STRING, side) : side;
    Expr text = operand(call, 0);
    if (Typed.nestedOf(text) != null) {
      throw SqlErrors.invalid(
          "LIKE needs text: use JSON_VALUE or ARRAY_CONTAINS, or CAST to VARCHAR");
    }
    Expr match =
        new Expr.Like(
            folded.apply(exprs.coercion().cast(text, STRING)),
            folded.apply(exprs.bind(call.operand(1), STRING)),
            escape);
    return operator.isNegated() ? new Expr.Not(match) : match;
  }

  /** The parser has already turned {@code CASE x WHEN y} into {@code CASE WHEN x = y}. */
  private Expr choice(SqlCase call) {
    List<Expr> conditions =
        Exprs.map(
            exprs.bindAll(call.getWhenOperands()),
            when -> exprs.coercion().condition(when, "WHEN"));
    List<Expr> values = new ArrayList<>(exprs.bindAll(call.getThenOperands()));
    SqlNode otherwise = call.getElseOperand();
    values.add(otherwise == null ? Exprs.NULL : exprs.bind(otherwise));
    List<Expr> results = exprs.coercion().alternatives(values);
    return Typed.like(
        results.getLast(),
        new Expr.Case(
            conditions,
            List.copyOf(results.subList(0, conditions.size())),
            results.getLast(),
            results.getLast().type()));
  }

  /** A form that {@link Respelled} has made a subscript of. */
  private Expr postfix(SqlCall call) {
    SqlNode form = call.operand(1);
    if (!(form instanceof SqlCall named) || named.operandCount() != 1) {
      throw SqlErrors.unsupported("The operator " + nameOf(call));
    }
    if (Respelled.isCall(form, Respelled.CAST) && named.operand(0).getKind() == SqlKind.CAST) {
      return new CastBinder(exprs, false).bind(call.operand(0), named.operand(0));
    }
    if (Respelled.isCall(form, Respelled.AT_TIME_ZONE)) {
      return new TimeBinder(exprs).atZone(call.operand(0), named.operand(0));
    }
    throw SqlErrors.unsupported("The operator " + nameOf(call));
  }

  private Expr sum(Arithmetic.Op op, SqlCall call) {
    boolean adds = op == Arithmetic.Op.ADD;
    if (IntervalBinder.isInterval(call.operand(1))) {
      return new IntervalBinder(exprs).add(call.operand(0), call.operand(1), !adds);
    }
    return adds && IntervalBinder.isInterval(call.operand(0))
        ? new IntervalBinder(exprs).add(call.operand(1), call.operand(0), false)
        : arithmetic(op, call);
  }

  private Expr arithmetic(Arithmetic.Op op, SqlCall call) {
    List<Expr> sides = exprs.blanks().alikeNumbers(List.of(operand(call, 0), operand(call, 1)));
    Expr right =
        op == Arithmetic.Op.DIVIDE
            ? exprs.coercion().numbers().divisor(sides.getFirst(), sides.getLast())
            : sides.getLast();
    Expr result = exprs.coercion().arithmetic(op, sides.getFirst(), right);
    if (call.operand(0) instanceof SqlCall start
        && start.getKind() == call.getKind()
        && Stream.concat(start.getOperandList().stream(), Stream.of(call.<SqlNode>operand(1)))
            .allMatch(exprs.binding().literals()::isWrittenInteger)) {
      new Slips(exprs.coercion()).checkWritten(result, exprs.clause().equals(EditBinder.SET));
    }
    return result;
  }
}
