package io.varve.query.sql.operator;

import io.varve.query.plan.Aggregate;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Outcomes;
import io.varve.query.sql.expr.PendingComparison;
import io.varve.query.sql.expr.Slips;
import io.varve.query.sql.expr.Stages;
import io.varve.query.sql.expr.Typed;
import io.varve.query.sql.operator.Operator.Join;
import io.varve.query.sql.operator.Operator.Scan;
import io.varve.query.sql.operator.Operator.Sets;
import io.varve.query.sql.operator.Operator.Shared;
import io.varve.query.sql.operator.Operator.Stage;
import io.varve.query.sql.operator.Operator.Union;
import io.varve.query.sql.operator.Operator.Unnest;
import io.varve.query.sql.operator.Operator.Windowed;
import io.varve.schema.ColumnType;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Finds the {@link Slips} that the binder cannot see, because a side of a comparison comes out of
 * another operator. It follows each side back to its origins: the written numbers that it may be,
 * and the times that it may count.
 */
public final class HiddenSlips {
  /** A longer formula is neither a mistyped date nor a unit of time, and may grow without end. */
  private static final int MAX_TERMS = 64;

  private final Slips slips;
  private final Set<Operator> checked = Collections.newSetFromMap(new IdentityHashMap<>());
  private final IdentityHashMap<Operator, Map<Integer, List<Expr>>> known = new IdentityHashMap<>();

  public HiddenSlips(Slips slips) {
    this.slips = slips;
  }

  /** Notes the constants that were written for each column of a VALUES. */
  public void noteValues(Scan values, List<List<Expr>> columns) {
    Map<Integer, List<Expr>> origins = known.computeIfAbsent(values, _ -> new HashMap<>());
    for (int column = 0; column < columns.size(); column++) {
      origins.put(column, columns.get(column));
    }
  }

  /** Give it the tree as it was bound, since the rules move comparisons beside their constants. */
  public void check(Operator operator) {
    if (checked.add(operator)) {
      checkOwn(operator);
      Operators.inputsOf(operator).forEach(this::check);
      Operators.subqueriesOf(operator).forEach(this::check);
    }
  }

  private void checkOwn(Operator operator) {
    switch (operator) {
      case Stage(Scan _, Select select)
          when !select.grouped() && Operators.subqueriesOf(operator).isEmpty() -> {}
      case Stage(Operator input, Select select) -> check(select, input);
      case Sets sets -> check(sets.groups(), sets.input());
      case Join join -> {
        IntFunction<List<Expr>> row = columnsOf(join);
        join.keys().forEach(key -> compare(origins(key.left(), row), origins(key.right(), row)));
        Stream.ofNullable(join.condition()).forEach(condition -> check(condition, row));
      }
      case Unnest unnest -> check(unnest.array(), columnsOf(unnest.input()));
      case Scan _, Union _, Windowed _, Shared _ -> {}
    }
  }

  private void check(Select select, Operator input) {
    Select _ =
        Stages.mapInput(
            select,
            expr -> {
              check(expr, columnsOf(input));
              return expr;
            });
    if (select.grouped()) {
      Stream.concat(Stream.ofNullable(select.having()), select.outputs().stream())
          .forEach(expr -> check(expr, groupsOf(select, input)));
    }
  }

  private void check(Expr expr, IntFunction<List<Expr>> row) {
    switch (expr) {
      case Expr.Compare(_, Expr one, Expr other) -> compare(one, other, row);
      case PendingComparison(_, Expr one, Expr other) -> compare(one, other, row);
      case Expr.Call(String name, List<Expr> parts, _) when name.equals("$COMPARE") ->
          compare(parts.get(0), parts.get(2), row);
      case Expr.In(Expr operand, List<Expr> candidates) ->
          candidates.forEach(candidate -> compare(operand, candidate, row));
      case Subquery in when in.kind() == Subquery.Kind.IN ->
          compare(origins(in.operands().getLast(), row), listedIn((Stage) in.rows()));
      case Expr.Cast(Expr number, ColumnType type) when type == ColumnType.TIMESTAMP ->
          origins(number, row).stream()
              .filter(
                  origin -> Exprs.isOwnConstant(origin) && !Outcomes.of(number).contains(origin))
              .forEach(slips::checkAsTime);
      default -> {}
    }
    expr.children().forEach(child -> check(child, row));
  }

  /** The keys of an IN have been converted, but its count of nulls reads the values as given. */
  private List<Expr> listedIn(Stage keys) {
    Expr isNull = keys.select().aggregates().getFirst().exprs().getFirst();
    return origins(isNull.children().getFirst(), columnsOf(keys.input()));
  }

  private void compare(Expr one, Expr other, IntFunction<List<Expr>> row) {
    List<Expr> first = origins(one, row);
    List<Expr> second = origins(other, row);
    // The binder has seen such sides as they were written, and knows which casts were meant.
    if (!first.equals(Outcomes.of(one)) || !second.equals(Outcomes.of(other))) {
      compare(first, second);
    }
  }

  private void compare(List<Expr> one, List<Expr> other) {
    checkWritten(one, other);
    checkWritten(/* firm= */ other, /* values= */ one);
  }

  private void checkWritten(List<Expr> firm, List<Expr> values) {
    for (Expr value : values.stream().filter(Exprs::isOwnConstant).toList()) {
      for (Expr side : firm) {
        if (side.type() == ColumnType.TIMESTAMP) {
          slips.checkAsTime(value);
        } else {
          slips.checkBesideNumber(side, value);
        }
      }
    }
  }

  private List<Expr> origins(Expr value, IntFunction<List<Expr>> row) {
    return Outcomes.of(value).stream()
        .flatMap(outcome -> originsOfOutcome(outcome, row).stream())
        .distinct()
        .toList();
  }

  private List<Expr> originsOfOutcome(Expr value, IntFunction<List<Expr>> row) {
    if (Exprs.isConstant(value) || value.type() == ColumnType.BOOLEAN) {
      return List.of(value);
    }
    return switch (Typed.bare(value)) {
      case Expr.Call(String name, List<Expr> parts, _) when name.startsWith("$FIT") ->
          origins(parts.getFirst(), row);
      case Expr.Cast(Expr number, ColumnType type)
          when type == ColumnType.TIMESTAMP && !Typed.isText(number) ->
          Stream.concat(
                  Stream.of(value), origins(number, row).stream().filter(Exprs::isOwnConstant))
              .toList();
      case Expr _ when value.type() == ColumnType.TIMESTAMP || Typed.isText(value) ->
          List.of(value);
      case Expr.ColumnRef column -> orElse(row.apply(column.index()), value);
      case Subquery subquery ->
          orElse(
              columnsOf(subquery.rows()).apply(subquery.kind() == Subquery.Kind.LOOKUP ? 1 : 0),
              value);
      case Expr formula -> orElse(ofFormula(formula, row), value);
    };
  }

  /** A formula of one unknown has an origin for each of that unknown's. */
  private List<Expr> ofFormula(Expr formula, IntFunction<List<Expr>> row) {
    List<Expr> unknowns =
        formula.children().stream().filter(part -> !Exprs.isConstant(part)).distinct().toList();
    if (unknowns.size() != 1) {
      return List.of();
    }
    Expr unknown = unknowns.getFirst();
    List<Expr> origins = origins(unknown, row);
    boolean varies = !origins.stream().allMatch(Exprs::isConstant);
    return origins.stream()
        .filter(origin -> origin.type() == unknown.type())
        // An hour before COALESCE(watermark, 0) is still before every row, as it was meant to be.
        .filter(origin -> !(varies && slips.isOpenStart(origin)))
        .map(origin -> Exprs.mapChildren(formula, part -> part.equals(unknown) ? origin : part))
        .filter(origin -> terms(origin) <= MAX_TERMS)
        .toList();
  }

  private static List<Expr> orElse(List<Expr> origins, Expr value) {
    return origins.isEmpty() ? List.of(value) : origins;
  }

  private static int terms(Expr expr) {
    return 1 + expr.children().stream().mapToInt(HiddenSlips::terms).sum();
  }

  /** The origins of each column, or none if nothing is known of it. */
  private IntFunction<List<Expr>> columnsOf(Operator operator) {
    Map<Integer, List<Expr>> columns = known.computeIfAbsent(operator, _ -> new HashMap<>());
    return column -> columns.computeIfAbsent(column, _ -> originsIn(operator, column));
  }

  private List<Expr> originsIn(Operator operator, int column) {
    return switch (operator) {
      case Scan _ -> List.of();
      case Stage(Operator input, Select select) ->
          origins(
              select.outputs().get(column),
              select.grouped() ? groupsOf(select, input) : columnsOf(input));
      case Sets sets ->
          column < sets.groups().outputs().size()
              ? originsIn(new Stage(sets.input(), sets.groups()), column)
              : List.of();
      case Join join ->
          column < join.split()
              ? columnsOf(join.left()).apply(column)
              : columnsOf(join.right()).apply(column - join.split());
      case Union union ->
          union.branches().stream()
              .flatMap(branch -> columnsOf(branch).apply(column).stream())
              .distinct()
              .toList();
      case Unnest _, Windowed _, Shared _ -> {
        Operator input = Operators.inputsOf(operator).getFirst();
        yield column < input.columns().size() ? columnsOf(input).apply(column) : List.of();
      }
    };
  }

  private IntFunction<List<Expr>> groupsOf(Select select, Operator input) {
    return column -> {
      if (column < select.groupBy().size()) {
        return origins(select.groupBy().get(column), columnsOf(input));
      }
      Aggregate aggregate = select.aggregates().get(column - select.groupBy().size());
      return switch (aggregate.kind()) {
        case MIN, MAX, AVG, EARLIEST, LATEST, APPROX_QUANTILE ->
            origins(aggregate.exprs().getFirst(), columnsOf(input));
        default -> List.of();
      };
    };
  }
}
