package io.varve.query.sql.operator;

import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.sql.expr.AssignmentCast;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Stages;
import io.varve.query.sql.operator.Operator.Join;
import io.varve.query.sql.operator.Operator.Scan;
import io.varve.query.sql.operator.Operator.Sets;
import io.varve.query.sql.operator.Operator.Shared;
import io.varve.query.sql.operator.Operator.Stage;
import io.varve.query.sql.operator.Operator.Union;
import io.varve.query.sql.operator.Operator.Unnest;
import io.varve.query.sql.operator.Operator.Windowed;
import io.varve.query.sql.relation.Source;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Walks and rewrites operators. A new kind of operator must be added to each switch here. */
public final class Operators {
  private Operators() {}

  public static List<Operator> inputsOf(Operator operator) {
    return switch (operator) {
      case Scan _ -> List.of();
      case Stage it -> List.of(it.input());
      case Join it -> List.of(it.left(), it.right());
      case Union it -> it.branches();
      case Unnest it -> List.of(it.input());
      case Windowed it -> List.of(it.input());
      case Sets it -> List.of(it.input());
      case Shared it -> List.of(it.input());
    };
  }

  public static Operator mapInputs(Operator operator, UnaryOperator<Operator> f) {
    return switch (operator) {
      case Scan _ -> operator;
      case Stage it -> new Stage(f.apply(it.input()), it.select());
      case Join it -> it.of(f.apply(it.left()), f.apply(it.right()));
      case Union it -> new Union(it.branches().stream().map(f).toList());
      case Unnest it -> new Unnest(f.apply(it.input()), it.array(), it.element());
      case Windowed it -> new Windowed(f.apply(it.input()), it.windows(), it.results());
      case Sets it -> new Sets(f.apply(it.input()), it.groups(), it.sets());
      case Shared it -> new Shared(f.apply(it.input()));
    };
  }

  /** Its own expressions, without those of its inputs. */
  public static Stream<Expr> exprsOf(Operator operator) {
    return switch (operator) {
      case Scan _, Union _, Windowed _, Shared _ -> Stream.empty();
      case Stage it -> Stages.exprsOf(it.select());
      case Join it ->
          Stream.concat(
              it.keys().stream().flatMap(key -> Stream.of(key.left(), key.right())),
              Stream.ofNullable(it.condition()));
      case Unnest it -> Stream.of(it.array());
      case Sets it -> Stages.exprsOf(it.groups());
    };
  }

  public static Operator mapExprs(Operator operator, UnaryOperator<Expr> f) {
    return switch (operator) {
      case Scan _, Union _, Windowed _, Shared _ -> operator;
      case Stage it -> new Stage(it.input(), Exprs.map(it.select(), f));
      case Join it ->
          new Join(
              it.left(),
              it.right(),
              it.keys().stream()
                  .map(key -> new Join.Key(f.apply(key.left()), f.apply(key.right())))
                  .toList(),
              Exprs.mapIfAny(it.condition(), f),
              it.keepsLeft(),
              it.keepsRight(),
              it.match());
      case Unnest it -> new Unnest(it.input(), f.apply(it.array()), it.element());
      case Sets it -> new Sets(it.input(), Exprs.map(it.groups(), f), it.sets());
    };
  }

  /** The queries in its own expressions, each once. */
  public static List<Operator> subqueriesOf(Operator operator) {
    List<Operator> found = new ArrayList<>();
    exprsOf(operator).forEach(expr -> collect(expr, found));
    return found;
  }

  private static void collect(Expr expr, List<Operator> found) {
    if (expr instanceof Subquery subquery && !found.contains(subquery.rows())) {
      found.add(subquery.rows());
    }
    expr.children().forEach(child -> collect(child, found));
  }

  static Operator mapSubqueries(Operator operator, UnaryOperator<Operator> f) {
    var mapped = new IdentityHashMap<Operator, Operator>();
    return exprsOf(operator).noneMatch(Subquery::isIn)
        ? operator
        : mapExprs(operator, expr -> mapSubqueries(expr, rows -> mapped.computeIfAbsent(rows, f)));
  }

  private static Expr mapSubqueries(Expr expr, UnaryOperator<Operator> f) {
    Expr inner = Exprs.mapChildren(expr, child -> mapSubqueries(child, f));
    return inner instanceof Subquery it
        ? new Subquery(it.kind(), f.apply(it.rows()), it.operands(), it.type(), it.innerTerms())
        : inner;
  }

  /** Rewrites each expression of a tree and of its subqueries. */
  public static Operator mapAllExprs(Operator root, UnaryOperator<Expr> f) {
    return mapExprs(mapParts(root, part -> mapAllExprs(part, f)), f);
  }

  /** Rewrites both its inputs and its subqueries. */
  static Operator mapParts(Operator operator, UnaryOperator<Operator> f) {
    return mapSubqueries(mapInputs(operator, f), f);
  }

  /** The first operator below a chain of stages. */
  public static Operator belowStages(Operator operator) {
    return operator instanceof Stage stage ? belowStages(stage.input()) : operator;
  }

  /**
   * The place in its table of a column that an operator hands on as it is stored, or -1. An outer
   * join has not made it null.
   */
  public static int storedAt(Operator operator, int column) {
    return switch (operator) {
      case Operator _ when column < 0 -> -1;
      case Scan it when it.source() instanceof Source.Table -> column;
      case Stage it when it.fusible() -> storedAt(it.input(), Stages.inputAt(it.select(), column));
      case Join it when column < it.split() -> it.keepsRight() ? -1 : storedAt(it.left(), column);
      case Join it when !it.keepsLeft() -> storedAt(it.right(), column - it.split());
      case Unnest it when column < it.input().columns().size() -> storedAt(it.input(), column);
      default -> -1;
    };
  }

  /**
   * The places in one table of the stored columns that a column's values are copies of, whatever
   * has become of their rows. Any other value gives -1.
   *
   * @param time the column of the rows' times, or -1. A branch of a union does not count unless
   *     those are the table's, since its rows are new ones.
   */
  public static IntStream copiedFrom(String table, Operator operator, int column, int time) {
    return switch (operator) {
      case Operator _ when column < 0 -> IntStream.of(-1);
      case Scan it ->
          IntStream.of(
              it.source() instanceof Source.Table own && own.name().equals(table) ? column : -1);
      case Stage it -> copiedFrom(table, it.input(), inputOf(it, column), inputOf(it, time));
      case Join it ->
          column < it.split()
              ? copiedFrom(table, it.left(), column, below(it.split(), time))
              : copiedFrom(table, it.right(), column - it.split(), Math.max(-1, time - it.split()));
      case Union it -> {
        List<Operator> own =
            it.branches().stream().filter(branch -> keepsTimes(table, branch, time)).toList();
        yield (own.isEmpty() ? it.branches() : own)
            .stream().flatMapToInt(branch -> copiedFrom(table, branch, column, time));
      }
      case Sets _ -> IntStream.of(-1);
      case Unnest _, Windowed _, Shared _ -> {
        Operator input = inputsOf(operator).getFirst();
        int width = input.columns().size();
        yield copiedFrom(table, input, below(width, column), below(width, time));
      }
    };
  }

  /** Whether some values of a column are copies of a table's {@code __time}. */
  public static boolean keepsTimes(String table, Operator operator, int column) {
    return copiedFrom(table, operator, column, -1).anyMatch(place -> place == 0);
  }

  private static int inputOf(Stage stage, int column) {
    Select select = stage.select();
    return column < 0
        ? -1
        : Stages.inputOf(select, AssignmentCast.unchecked(select.outputs().get(column)));
  }

  private static int below(int end, int column) {
    return column < end ? column : -1;
  }
}
