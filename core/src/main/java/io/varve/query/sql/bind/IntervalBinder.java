package io.varve.query.sql.bind;

import static io.varve.schema.ColumnType.LONG;
import static io.varve.schema.ColumnType.TIMESTAMP;

import io.varve.base.VarveException;
import io.varve.query.function.Failures;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Expr.Arithmetic.Op;
import io.varve.query.sql.expr.Clocks;
import io.varve.query.sql.expr.Coercion;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Literals;
import io.varve.query.sql.expr.Typed;
import io.varve.query.sql.parse.Respelled;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.schema.ColumnType;
import java.math.BigDecimal;
import java.util.List;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIntervalLiteral;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;

/**
 * Binds arithmetic on times. As in Druid, months follow the zone's calendar, and a TIMESTAMP's day
 * is always 24 hours; TIME_SHIFT moves by calendar days. As in Postgres, a DATE moves by the
 * calendar and the clock, whatever the unit. Over Postgres, so does any time without a zone, and an
 * instant's days follow the calendar.
 */
record IntervalBinder(ExprBinder exprs) {

  private static final List<TimeUnits> FIELDS =
      List.of(
          TimeUnits.YEAR,
          TimeUnits.MONTH,
          TimeUnits.DAY,
          TimeUnits.HOUR,
          TimeUnits.MINUTE,
          TimeUnits.SECOND);

  /** A number of months if its finest unit has months, or else of milliseconds. */
  private record Amount(Expr length, TimeUnits finest) {
    boolean months() {
      return finest.months > 0;
    }
  }

  static boolean isInterval(SqlNode node) {
    return switch (node.getKind()) {
      case MINUS_PREFIX, TIMES ->
          ((SqlCall) node).getOperandList().stream().anyMatch(IntervalBinder::isPlainInterval);
      default -> isPlainInterval(node);
    };
  }

  private static boolean isPlainInterval(SqlNode node) {
    return node instanceof SqlIntervalLiteral
        || node.getKind() == SqlKind.INTERVAL
        || Respelled.isCall(node, Respelled.INTERVAL);
  }

  static VarveException misplaced() {
    return SqlErrors.unsupported("An INTERVAL that is not added to or taken from a time");
  }

  Expr add(SqlNode time, SqlNode interval, boolean backwards) {
    List<Amount> amounts = amounts(interval);
    Expr moved = exprs.bind(time);
    for (Amount amount : amounts) {
      Amount signed = backwards ? times(amount, Exprs.of(-1)) : amount;
      moved = exprs.coercion().postgres() ? shiftAsInPostgres(moved, signed) : shift(moved, signed);
    }
    return moved;
  }

  private Expr shiftAsInPostgres(Expr time, Amount amount) {
    Coercion coercion = exprs.coercion();
    Clocks clocks = coercion.clocks();
    if (Typed.isClock(time) && !Typed.isReading(time)) {
      return Typed.timeOfDate(
          clocks.instantOf(shiftTime(clocks.reading(time), amount, Clocks.UTC)));
    }
    if (Typed.isClock(time)
        || amount.months()
        || !isOfDays(amount.finest())
        || coercion.zone().equals(Clocks.UTC)) {
      return shift(time, amount);
    }
    Expr day = Exprs.of(TimeUnits.DAY.millis);
    Expr days = coercion.arithmetic(Op.DIVIDE, whole(amount), day);
    Expr later =
        Exprs.call(
            "TIME_SHIFT",
            TIMESTAMP,
            coercion.cast(time, TIMESTAMP),
            Exprs.of("P1D"),
            days,
            Exprs.of(coercion.zone()));
    return shift(
        later,
        new Amount(coercion.arithmetic(Op.MODULO, whole(amount), day), TimeUnits.MILLISECOND));
  }

  /** An interval of a fixed length. */
  Expr millis(SqlNode interval) {
    List<Amount> amounts = amounts(interval);
    if (amounts.getFirst().months()) {
      throw SqlErrors.unsupported("A window's offset in months or years");
    }
    return amounts.stream()
        .map(this::whole)
        .reduce((one, other) -> exprs.coercion().arithmetic(Op.ADD, one, other))
        .orElseThrow();
  }

  /** TIMESTAMPADD. */
  Expr add(TimeUnits unit, SqlNode count, SqlNode time) {
    return shift(exprs.bind(time), times(one(unit), exprs.bind(count)));
  }

  /** TIMESTAMPDIFF: the whole units from one time to another. */
  Expr difference(TimeUnits unit, SqlNode fromNode, SqlNode toNode) {
    Coercion coercion = exprs.coercion();
    List<Expr> ends = exprs.bindAll(List.of(fromNode, toNode));
    boolean dates =
        ends.stream().anyMatch(Typed::isReading)
            || (ends.stream().anyMatch(Typed::isFromDate)
                && (isOfDays(unit) || ends.stream().allMatch(Typed::isClock)));
    List<Expr> times =
        Exprs.map(
            ends, end -> dates ? coercion.clocks().reading(end) : coercion.cast(end, TIMESTAMP));
    Expr from = times.getFirst();
    Expr to = times.getLast();
    Expr length =
        unit.months > 0
            ? Exprs.call(
                "$MONTHS_BETWEEN", LONG, from, to, Exprs.of(dates ? Clocks.UTC : coercion.zone()))
            : coercion.arithmetic(Op.SUBTRACT, coercion.cast(to, LONG), coercion.cast(from, LONG));
    return coercion.arithmetic(Op.DIVIDE, length, Exprs.of(unit.length()));
  }

  private Expr shift(Expr time, Amount amount) {
    String zone = exprs.coercion().zone();
    Clocks clocks = exprs.coercion().clocks();
    if (Typed.isReading(time)) {
      return Typed.like(time, shiftTime(clocks.reading(time), amount, Clocks.UTC));
    }
    if (!Typed.isFromDate(time)) {
      return Typed.timeFrom(time, shiftTime(exprs.coercion().cast(time, TIMESTAMP), amount, zone));
    }
    Expr moved = clocks.instantOf(shiftTime(clocks.reading(time), amount, Clocks.UTC));
    return Typed.isDate(time) && isOfDays(amount.finest())
        ? Typed.date(moved)
        : Typed.timeOfDate(moved);
  }

  private static boolean isOfDays(TimeUnits unit) {
    return unit.compareTo(TimeUnits.DAY) >= 0;
  }

  private Expr shiftTime(Expr time, Amount amount, String zone) {
    Coercion coercion = exprs.coercion();
    Expr length = amount.months() && coercion.postgres() ? wholeMonths(amount) : whole(amount);
    return amount.months()
        ? Exprs.call("TIME_SHIFT", TIMESTAMP, time, Exprs.of("P1M"), length, Exprs.of(zone))
        : coercion.timeOf(coercion.arithmetic(Op.ADD, coercion.cast(time, LONG), length));
  }

  /** Postgres would make days of a fraction. */
  private Expr wholeMonths(Amount amount) {
    Expr months = whole(amount);
    if (Typed.bare(amount.length()).equals(months) && !Typed.isDecimal(amount.length())) {
      return months;
    }
    return new Expr.Case(
        List.of(exprs.coercion().compare(Expr.Compare.Op.NE, amount.length(), months)),
        List.of(Failures.withMessage(Exprs.of("An INTERVAL has a fraction of a month"), LONG)),
        months,
        LONG);
  }

  /** As doubles, 1.15 hours are a hair short of their last millisecond. */
  private Expr whole(Amount amount) {
    Expr length = amount.length();
    return exprs
        .coercion()
        .cast(
            length.type() == ColumnType.DOUBLE && !amount.months()
                ? Exprs.call("ROUND", ColumnType.DOUBLE, length, Exprs.of(2))
                : length,
            LONG);
  }

  /** Its months, and then its milliseconds. It may lack either. */
  private List<Amount> amounts(SqlNode node) {
    if (node instanceof SqlIntervalLiteral literal) {
      return literal(literal.getValueAs(SqlIntervalLiteral.IntervalValue.class));
    }
    SqlCall call = (SqlCall) node;
    if (Respelled.isCall(call, Respelled.INTERVAL)) {
      FunctionBinder.checkArity("INTERVAL", call.getOperandList(), 1, 1);
      String text = exprs.constantText(call.operand(0), "1 hour", "An INTERVAL");
      return (exprs.coercion().postgres()
              ? IntervalText.parseWithDays(text)
              : IntervalText.parse(text))
          .stream().map(part -> new Amount(Exprs.of(part.length()), part.finest())).toList();
    }
    if (call.getKind() == SqlKind.MINUS_PREFIX) {
      return times(amounts(call.operand(0)), Exprs.of(-1));
    }
    if (call.getKind() == SqlKind.INTERVAL) {
      TimeUnits unit = TimeUnits.named(TimeUnits.nameOf(call.operand(1), exprs));
      return times(List.of(one(unit)), exprs.bind(call.operand(0)));
    }
    int interval = isPlainInterval(call.operand(0)) ? 0 : 1;
    return times(amounts(call.operand(interval)), exprs.bind(call.operand(1 - interval)));
  }

  private List<Amount> times(List<Amount> amounts, Expr factor) {
    return amounts.stream().map(amount -> times(amount, factor)).toList();
  }

  private List<Amount> literal(SqlIntervalLiteral.IntervalValue value) {
    SqlIntervalQualifier qualifier = value.getIntervalQualifier();
    TimeUnits first = TimeUnits.named(TimeUnits.nameOf(qualifier, exprs));
    List<TimeUnits> units =
        qualifier.getEndUnit() == null
            ? List.of(first)
            : FIELDS.subList(
                FIELDS.indexOf(first),
                FIELDS.indexOf(TimeUnits.named(qualifier.getEndUnit().name())) + 1);
    Expr text = exprs.binding().literals().separate(Literals.slotOf(value.getIntervalLiteral()));
    String fields =
        String.valueOf(
            exprs.binding().literals().pin(exprs.coercion().cast(text, ColumnType.STRING)).text());
    long length = value.getSign() * length(fields, units);
    TimeUnits last = units.getLast();
    if (!exprs.coercion().postgres()) {
      return List.of(new Amount(Exprs.of(length), last));
    }
    // Postgres drops the fraction of any last field but seconds.
    long kept = last.compareTo(TimeUnits.SECOND) > 0 ? length - length % last.length() : length;
    long rest = kept % TimeUnits.DAY.millis;
    return first == TimeUnits.DAY && last != first
        ? List.of(new Amount(Exprs.of(kept - rest), first), new Amount(Exprs.of(rest), last))
        : List.of(new Amount(Exprs.of(kept), last));
  }

  /** Reads {@code 90}, {@code -1-6} or {@code 1 12:30}, with a field for each unit. */
  private static long length(String text, List<TimeUnits> units) {
    String[] fields = text.strip().replaceFirst("^[+-]", "").split("[ :-]", -1);
    BigDecimal total = BigDecimal.ZERO;
    for (int i = 0; i < fields.length; i++) {
      if (fields.length != units.size() || !fields[i].matches("[0-9]{1,9}(\\.[0-9]{1,9})?")) {
        throw SqlErrors.invalid("'" + text + "' is not an INTERVAL of " + units);
      }
      total =
          total.add(new BigDecimal(fields[i]).multiply(BigDecimal.valueOf(units.get(i).length())));
    }
    return text.strip().startsWith("-") ? -total.longValue() : total.longValue();
  }

  private static Amount one(TimeUnits unit) {
    return new Amount(Exprs.of(unit.length()), unit);
  }

  private Amount times(Amount amount, Expr factor) {
    return new Amount(
        exprs.coercion().arithmetic(Op.MULTIPLY, amount.length(), factor), amount.finest());
  }
}
