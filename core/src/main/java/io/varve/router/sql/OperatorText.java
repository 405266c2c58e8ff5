package io.varve.router.sql;

import io.varve.base.VarveException;
import io.varve.query.function.Failures;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Params;
import io.varve.query.rows.Window;
import io.varve.query.sql.expr.Computation;
import io.varve.query.sql.expr.Constants;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.PendingComparison;
import io.varve.query.sql.expr.Stages;
import io.varve.query.sql.expr.Typed;
import io.varve.query.sql.operator.Operator;
import io.varve.query.sql.operator.Operator.Join;
import io.varve.query.sql.operator.Operator.Scan;
import io.varve.query.sql.operator.Operator.Sets;
import io.varve.query.sql.operator.Operator.Shared;
import io.varve.query.sql.operator.Operator.Stage;
import io.varve.query.sql.operator.Operator.Union;
import io.varve.query.sql.operator.Operator.Unnest;
import io.varve.query.sql.operator.Operator.Windowed;
import io.varve.query.sql.operator.Operators;
import io.varve.query.sql.operator.Plan;
import io.varve.query.sql.operator.Subquery;
import io.varve.query.sql.parse.Lexed;
import io.varve.query.sql.relation.Source;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Spells a plan's operators, one on each line, with the inputs of each indented below it. */
final class OperatorText {
  private final Lexed query;
  private final Computation constants;
  private final List<String> lines = new ArrayList<>();
  private final List<Operator> subqueries = new ArrayList<>();

  private OperatorText(Lexed query) {
    this.query = query;
    this.constants = new Computation(query);
  }

  static List<String> linesOf(Plan plan, Lexed query) {
    OperatorText text = new OperatorText(query);
    text.add(plan.root(), "");
    for (int i = 0; i < text.subqueries.size(); i++) {
      text.lines.add("SUBQUERY_" + (i + 1));
      text.add(text.subqueries.get(i), "  ");
    }
    return text.lines;
  }

  private void add(Operator operator, String indent) {
    lines.add(indent + spelled(Operators.mapExprs(operator, this::plain)));
    Operators.inputsOf(operator).forEach(input -> add(input, indent + "  "));
  }

  private String spelled(Operator operator) {
    return switch (operator) {
      case Scan it -> it.source() instanceof Source.Nothing ? "ONE ROW" : "SCAN " + it.source();
      case Stage it -> over(it.input()).of(it.select());
      case Join it -> spelled(it);
      case Union _ -> "UNION ALL";
      case Unnest it -> "UNNEST " + over(it.input()).of(it.array());
      case Windowed it ->
          it.windows().stream()
              .map(each -> spelled(each, it.input()))
              .collect(Collectors.joining(", ", "WINDOW ", ""));
      case Sets it -> "GROUPING SETS " + it.sets() + " OF " + over(it.input()).of(it.groups());
      case Shared _ -> "SHARED";
    };
  }

  private String spelled(Join join) {
    int split = join.split();
    PlanText text =
        new PlanText(
            i ->
                (i < split
                    ? "left." + nameOf(join.left(), i)
                    : "right." + nameOf(join.right(), i - split)),
            new Params(query.slots));
    List<Expr> terms = new ArrayList<>();
    join.keys()
        .forEach(key -> terms.add(new Expr.Compare(Expr.Compare.Op.EQ, key.left(), key.right())));
    terms.addAll(Exprs.termsOf(join.condition()));
    String kind =
        join.keepsLeft()
            ? (join.keepsRight() ? "FULL " : "LEFT ")
            : join.keepsRight() ? "RIGHT " : "";
    String match =
        switch (join.match()) {
          case ALL -> "";
          case ANY -> "EXISTS ";
          case NEAREST -> "ASOF ";
        };
    return match + kind + "JOIN ON " + (terms.isEmpty() ? "TRUE" : text.of(new Expr.And(terms)));
  }

  private static String spelled(Window window, Operator input) {
    Function<Stream<Integer>, String> names =
        columns -> columns.map(column -> nameOf(input, column)).collect(Collectors.joining(", "));
    return "%s(%s) OVER (PARTITION BY (%s) ORDER BY (%s))"
        .formatted(
            window.function(),
            window.argument() < 0 ? "" : nameOf(input, window.argument()),
            names.apply(window.ordering().partition().stream()),
            names.apply(window.ordering().order().stream().map(Window.Key::column)));
  }

  private PlanText over(Operator input) {
    return new PlanText(column -> nameOf(input, column), new Params(query.slots));
  }

  /** A table's column keeps its name for as long as it is handed on. Any other has its place. */
  private static String nameOf(Operator operator, int column) {
    String name = tablesNameOf(operator, column);
    return name != null ? name : "#" + (column + 1);
  }

  private static @Nullable String tablesNameOf(Operator operator, int column) {
    return switch (operator) {
      case Operator _ when column < 0 -> null;
      case Scan it -> it.definition().get(column).name();
      case Stage it -> tablesNameOf(it.input(), Stages.inputAt(it.select(), column));
      case Join it when column >= it.split() -> tablesNameOf(it.right(), column - it.split());
      case Union _, Sets _ -> null;
      default -> {
        Operator input = Operators.inputsOf(operator).getFirst();
        yield column < input.columns().size() ? tablesNameOf(input, column) : null;
      }
    };
  }

  /** In the engine's terms, with constants computed, and each subquery as a call. */
  private Expr plain(Expr expr) {
    if (Exprs.isConstant(expr)) {
      return computed(Typed.stripped(expr));
    }
    return switch (Exprs.mapChildren(expr, this::plain)) {
      case Typed typed -> typed.value();
      case PendingComparison it -> new Expr.Compare(it.op(), it.left(), it.right());
      case Subquery it -> {
        if (!subqueries.contains(it.rows())) {
          subqueries.add(it.rows());
        }
        String name = it.kind() + "_SUBQUERY_" + (subqueries.indexOf(it.rows()) + 1);
        yield new Expr.Call(name, it.operands().stream().limit(1).toList(), it.type());
      }
      case Expr other -> other;
    };
  }

  private Expr computed(Expr constant) {
    try {
      return new Expr.Literal(Constants.compile(constant).apply(constants));
    } catch (VarveException failure) {
      return Failures.deferred(failure, constant.type());
    }
  }
}
