package io.varve.query.sql.bind;

import static io.varve.schema.ColumnType.DOUBLE;
import static io.varve.schema.ColumnType.LONG;

import io.varve.query.plan.Aggregate;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Expr.Arithmetic.Op;
import io.varve.query.plan.Rational;
import io.varve.query.plan.SortKey;
import io.varve.query.plan.Value;
import io.varve.query.rows.Window;
import io.varve.query.rows.Window.Function;
import io.varve.query.sql.expr.Coercion;
import io.varve.query.sql.expr.Comparisons;
import io.varve.query.sql.expr.Decimals;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Typed;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.schema.ColumnType;
import io.varve.schema.Decimal;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlWindow;
import org.jspecify.annotations.Nullable;

/** Binds one call with OVER. */
final class WindowBinder {
  private static final Value ZERO = Value.ofLong(0);

  private final ExprBinder exprs;
  private final Windowing windowing;
  private final List<SortKey> order;
  private final Window.Ordering ordering;
  private final Window.Frame frame;

  private WindowBinder(ExprBinder exprs, Windowing windowing, SqlNode over) {
    this.exprs = exprs;
    this.windowing = windowing;
    SqlWindow own = over instanceof SqlIdentifier name ? windowing.named(name) : (SqlWindow) over;
    SqlWindow base = own.getRefName() == null ? own : windowing.named(own.getRefName());
    if (base.getRefName() != null) {
      throw SqlErrors.unsupported("A window that builds on one that builds on a third");
    }
    SqlNodeList partition =
        own.getPartitionList().isEmpty() ? base.getPartitionList() : own.getPartitionList();
    SqlWindow framed = own.getLowerBound() == null ? base : own;
    List<SortKey> keys =
        (own.getOrderList().isEmpty() ? base : own)
            .getOrderList().stream()
                .map(key -> SelectBinder.sortKey(key, exprs::bind, exprs.coercion()))
                .toList();
    order = framed.isRows() ? keys : Exprs.mapOrder(keys, key -> suitedToOffsets(key, framed));
    ordering =
        new Window.Ordering(
            exprs.bindAll(partition).stream().map(Decimals::shown).map(windowing::input).toList(),
            order.stream()
                .map(key ->
                    new Window.Key(
                        windowing.input(measured(key.expr())), key.descending(), key.nullsFirst()))
                .toList());
    frame = frame(framed);
  }

  /** A RANGE goes by the calendar wherever adding its offset would. */
  private Expr measured(Expr key) {
    return Typed.isFromDate(key) || Typed.isReading(key)
        ? exprs.coercion().clocks().reading(key)
        : key;
  }

  static Expr bind(SqlCall over, ExprBinder exprs) {
    Windowing windowing = exprs.windowing();
    if (windowing == null) {
      throw SqlErrors.invalid("A window function cannot stand in " + exprs.clause());
    }
    return new WindowBinder(exprs.insideWindow(), windowing, over.operand(1))
        .function(over.operand(0));
  }

  /** A decimal is widened if its scale may lack an offset of RANGE. */
  private Expr suitedToOffsets(Expr key, SqlWindow window) {
    boolean finer =
        Typed.isDecimal(key)
            && Stream.of(window.getLowerBound(), window.getUpperBound())
                .filter(SqlCall.class::isInstance)
                .map(bound -> exprs.bind(((SqlCall) bound).operand(0)))
                .anyMatch(offset ->
                    offset.type() != LONG || Decimals.scaleOf(offset) > Decimals.scaleOf(key));
    return finer ? Decimals.widened(key) : key;
  }

  private Expr function(SqlCall call) {
    if (call.getKind() == SqlKind.FILTER) {
      return aggregate(call.operand(0), exprs.condition(call.operand(1)));
    }
    String name = OperatorBinder.nameOf(call);
    List<SqlNode> operands = call.getOperandList();
    return switch (name) {
      case "ROW_NUMBER", "RANK", "DENSE_RANK", "PERCENT_RANK", "CUME_DIST" -> {
        FunctionBinder.checkArity(name, operands, 0, 0);
        yield add(
            Function.valueOf(name),
            -1,
            0,
            name.equals("PERCENT_RANK") || name.equals("CUME_DIST") ? DOUBLE : LONG);
      }
      case "NTILE" ->
          add(Function.NTILE, -1, count(checked(name, operands, 1).getFirst(), name, 1), LONG);
      case "LAG", "LEAD" -> shift(name, operands);
      case "FIRST_VALUE" ->
          pick(Function.NTH_VALUE, exprs.bind(checked(name, operands, 1).getFirst()), 1);
      case "LAST_VALUE" ->
          pick(Function.LAST_VALUE, exprs.bind(checked(name, operands, 1).getFirst()), 0);
      case "NTH_VALUE" ->
          pick(
              Function.NTH_VALUE,
              exprs.bind(checked(name, operands, 2).getFirst()),
              count(operands.getLast(), name, 1));
      default -> aggregate(call, null);
    };
  }

  private static List<SqlNode> checked(String name, List<SqlNode> operands, int count) {
    FunctionBinder.checkArity(name, operands, count, count);
    return operands;
  }

  private Expr shift(String name, List<SqlNode> operands) {
    FunctionBinder.checkArity(name, operands, 1, 3);
    long steps =
        (name.equals("LAG") ? -1 : 1) * (operands.size() > 1 ? count(operands.get(1), name, 0) : 1);
    Expr value = pick(Function.SHIFT, exprs.bind(operands.getFirst()), steps);
    if (operands.size() < 3) {
      return value;
    }
    Expr exists = pick(Function.SHIFT, new Expr.Literal(Value.ofBoolean(true)), steps);
    List<Expr> both = exprs.coercion().alternatives(List.of(value, exprs.bind(operands.get(2))));
    return Typed.like(
        both.getLast(),
        new Expr.Case(List.of(exists), both.subList(0, 1), both.getLast(), both.getLast().type()));
  }

  private Expr aggregate(SqlCall call, @Nullable Expr filter) {
    String name = OperatorBinder.nameOf(call);
    if (!Set.of("COUNT", "SUM", "AVG", "MIN", "MAX").contains(name)
        || AggregateBinder.isDistinct(call)) {
      throw SqlErrors.unsupported(
          name + (AggregateBinder.isDistinct(call) ? " with DISTINCT" : "") + " over a window");
    }
    Aggregate.Kind kind = Aggregate.Kind.valueOf(name);
    SqlNode operand = checked(name, call.getOperandList(), 1).getFirst();
    Expr given =
        kind == Aggregate.Kind.COUNT && operand instanceof SqlIdentifier star && star.isStar()
            ? Objects.requireNonNullElse(exprs.countedBy(star), Exprs.of(1))
            : exprs.bind(operand);
    Expr value =
        kind == Aggregate.Kind.SUM || kind == Aggregate.Kind.AVG
            ? AggregateBinder.term(kind, given, exprs.coercion())
            : given;
    Expr absent = exprs.coercion().cast(Exprs.NULL, value.type());
    Expr taken =
        filter == null
            ? value
            : Typed.like(
                value, new Expr.Case(List.of(filter), List.of(value), absent, value.type()));
    if (kind == Aggregate.Kind.AVG && taken.type() == LONG && !Typed.isDecimal(taken)) {
      return averageOfLongs(taken);
    }
    Expr result =
        AggregateBinder.typed(
            Aggregate.of(kind, taken),
            sum -> sumOfDecimals(Objects.requireNonNull(sum.argument())),
            aggregate ->
                place(aggregate, windowing.input(Objects.requireNonNull(aggregate.argument()))));
    return Typed.isQuotient(taken) && kind != Aggregate.Kind.COUNT
        ? exprs.coercion().numbers().exact(result)
        : result;
  }

  private Expr sumOfDecimals(Expr value) {
    Expr term = exprs.coercion().decimals().wide() ? Decimals.widened(value) : value;
    return Typed.decimal(
        add(Function.SUM, windowing.input(term), 0, term.type()),
        Decimal.ofScale(Decimals.scaleOf(term)));
  }

  /** Each half of the bits is added up by itself, so the sum is exact and cannot overflow. */
  private Expr averageOfLongs(Expr value) {
    Coercion math = exprs.coercion();
    Expr unit = Exprs.of(1L << Integer.SIZE);
    Expr high = math.arithmetic(Op.DIVIDE, value, unit);
    Expr low = math.arithmetic(Op.SUBTRACT, value, math.arithmetic(Op.MULTIPLY, high, unit));
    Expr sum = math.arithmetic(Op.ADD, math.arithmetic(Op.MULTIPLY, sumOf(high), unit), sumOf(low));
    return math.arithmetic(Op.DIVIDE, sum, add(Function.COUNT, windowing.input(low), 0, LONG));
  }

  private Expr sumOf(Expr value) {
    return exprs.coercion().cast(add(Function.SUM, windowing.input(value), 0, LONG), DOUBLE);
  }

  private Expr place(Aggregate aggregate, int argument) {
    if (aggregate.kind() != Aggregate.Kind.AVG) {
      return add(Function.valueOf(aggregate.kind().name()), argument, 0, aggregate.type());
    }
    Expr sum = exprs.coercion().cast(place(aggregate.as(Aggregate.Kind.SUM), argument), DOUBLE);
    return exprs
        .coercion()
        .arithmetic(Op.DIVIDE, sum, place(aggregate.as(Aggregate.Kind.COUNT), argument));
  }

  private Expr pick(Function function, Expr value, long count) {
    return Typed.like(value, add(function, windowing.input(value), count, value.type()));
  }

  private Expr add(Function function, int argument, long count, ColumnType type) {
    return windowing.add(new Window(function, argument, count, ordering, frame), type);
  }

  private long count(SqlNode node, String use, long least) {
    Value count = exprs.constant(node, Value.ofLong(least), "The count of " + use);
    if (count.missing() || count.bits() < least) {
      throw SqlErrors.invalid(
          "The count of " + use + " must be a whole number from " + least + " up");
    }
    return count.bits();
  }

  private Window.Frame frame(SqlWindow window) {
    if (!SqlWindow.isExcludeNoOthers(window.getExclude())) {
      throw SqlErrors.unsupported("EXCLUDE in a window");
    }
    SqlNode lower = window.getLowerBound();
    SqlNode upper = window.getUpperBound();
    if (lower == null) {
      return new Window.Frame(false, null, ZERO);
    }
    if (SqlWindow.isUnboundedFollowing(lower)
        || (upper != null && SqlWindow.isUnboundedPreceding(upper))) {
      throw SqlErrors.invalid("A window's frame cannot start after all rows, or end before them");
    }
    return new Window.Frame(
        window.isRows(),
        edge(lower, window.isRows()),
        upper == null ? ZERO : edge(upper, window.isRows()));
  }

  private @Nullable Value edge(SqlNode bound, boolean rows) {
    if (!(bound instanceof SqlCall offset)) {
      return SqlWindow.isCurrentRow(bound) ? ZERO : null;
    }
    int sign = offset.getKind() == SqlKind.PRECEDING ? -1 : 1;
    Value length =
        rows ? Value.ofLong(count(offset.operand(0), "ROWS", 0)) : distance(offset.operand(0));
    return switch (length.type()) {
      case DOUBLE -> Value.ofDouble(sign * length.asDouble());
      case STRING -> Value.ofString(wide(length).multiply(Rational.of(sign, 0)).text());
      default -> Value.ofLong(sign * length.bits());
    };
  }

  private static Rational wide(Value length) {
    return Rational.ofText(String.valueOf(length.text()));
  }

  /** An offset of RANGE, in the form of the sort key. */
  private Value distance(SqlNode node) {
    Expr key = order.size() == 1 ? order.getFirst().expr() : Exprs.NULL;
    boolean time = key.type() == ColumnType.TIMESTAMP;
    if (Typed.isText(key) || time != IntervalBinder.isInterval(node)) {
      throw SqlErrors.invalid(
          "An offset of RANGE needs one sort key: a number with a number, or a time with an INTERVAL");
    }
    Expr offset =
        time
            ? new IntervalBinder(exprs).millis(node)
            : new Comparisons(exprs.coercion())
                .inFormOf(
                    exprs.blanks().alikeNumbers(List.of(exprs.bind(node), key)).getFirst(), key);
    Value length =
        Exprs.isConstant(offset) ? exprs.binding().literals().pin(offset) : Value.nullOf(LONG);
    if (length.missing() && exprs.blanks().exist()) {
      return Value.ofLong(0);
    }
    if (length.missing()
        || !((length.text() == null ? length.asDouble() : wide(length).toDouble()) >= 0)) {
      throw SqlErrors.invalid(
          "An offset of RANGE must be a constant from 0 up, of the sort key's type");
    }
    return length;
  }
}
