package io.varve.query.sql.operator;

import io.varve.query.exec.QueryMemory;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.rows.Window;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Stages;
import io.varve.query.sql.expr.Terms;
import io.varve.query.sql.expr.TimePredicates;
import io.varve.query.sql.operator.Operator.Join;
import io.varve.query.sql.operator.Operator.Scan;
import io.varve.query.sql.operator.Operator.Sets;
import io.varve.query.sql.operator.Operator.Shared;
import io.varve.query.sql.operator.Operator.Stage;
import io.varve.query.sql.operator.Operator.Union;
import io.varve.query.sql.operator.Operator.Unnest;
import io.varve.query.sql.operator.Operator.Windowed;
import io.varve.query.sql.parse.ExprSize;
import io.varve.schema.ColumnType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;

/**
 * Has each operator give only the rows and the columns that are read of it. It works from the root
 * down, with one rule for each kind of operator that a stage may read.
 *
 * <p>A term that may fail is moved only to where it meets the very same rows, since a row that is
 * excluded later must raise no error.
 */
final class Narrowing {
  private final ExprSize size;

  Narrowing(QueryMemory memory) {
    size = ExprSize.ofAllParts(memory);
  }

  Operator of(Operator root) {
    return whole(withNarrowSubqueries(root));
  }

  private Operator withNarrowSubqueries(Operator operator) {
    return Operators.mapSubqueries(
        Operators.mapInputs(operator, this::withNarrowSubqueries), this::of);
  }

  /** For an operator of which everything is read. */
  private Operator whole(Operator operator) {
    return switch (operator) {
      case Stage stage -> narrowed(stage);
      case Sets sets -> {
        Stage groups = narrowed(new Stage(sets.input(), sets.groups()));
        yield new Sets(groups.input(), groups.select(), sets.sets());
      }
      default -> Operators.mapInputs(operator, this::whole);
    };
  }

  private Stage narrowed(Stage stage) {
    Select select = stage.select();
    Stages.exprsOf(select).forEach(size::checked);
    return switch (stage.input()) {
      case Stage inner when inner.fusible() -> narrowed(inner.fusedWith(select));
      case Stage inner -> overGroups(inner, select);
      case Join join -> overJoin(new JoinFilters(join, select.filter()), select);
      case Union union -> overUnion(union, select);
      case Unnest unnest -> overUnnest(unnest, select);
      case Windowed windowed -> overWindows(windowed, select);
      case Scan _, Sets _, Shared _ -> new Stage(whole(stage.input()), select);
    };
  }

  /** A term on a grouping's keys drops whole groups, and so may as well drop their rows. */
  private Stage overGroups(Stage inner, Select select) {
    Select groups = inner.select();
    List<Expr> keys = groups.groupBy();
    UnaryOperator<Expr> ofGroup = term -> Exprs.substitute(term, groups.outputs()::get);
    Terms terms =
        Terms.of(
            select.filter(),
            term ->
                Stages.keepsAll(groups)
                    && isAlikeWithin(ofGroup.apply(term), column -> column < keys.size()));
    if (terms.moved().isEmpty()) {
      return new Stage(narrowed(inner), select);
    }
    List<Expr> filter = new ArrayList<>(Exprs.termsOf(groups.filter()));
    for (Expr term : terms.moved()) {
      filter.add(
          TimePredicates.simplify(size.checked(Exprs.substitute(ofGroup.apply(term), keys::get))));
    }
    return new Stage(
        narrowed(new Stage(inner.input(), Stages.withFilter(groups, Exprs.and(filter)))),
        terms.leftIn(select));
  }

  /** Whether a term has one value for all the rows that are equal in some columns. */
  private static boolean isAlikeWithin(Expr term, IntPredicate equal) {
    // The two zeros of a double are equal, and yet an expression can tell them apart.
    return Exprs.readsRow(term)
        && !Exprs.mayFail(term)
        && !Exprs.contains(
            term,
            part ->
                part instanceof Expr.ColumnRef(int column, ColumnType type)
                    && (!equal.test(column) || type == ColumnType.DOUBLE));
  }

  private Stage overJoin(JoinFilters filters, Select select) {
    Join join = filters.join();
    Select rest = Stages.withFilter(select, filters.above());
    BitSet read = Stages.columnsRead(rest);
    Operators.exprsOf(join).map(Exprs::columnsOf).forEach(read::or);
    int split = join.split();
    Part left = part(join.left(), filters.ofLeft(), read.get(0, split));
    Part right =
        part(join.right(), filters.ofRight(), read.get(split, Math.max(split, read.length())));
    int width = left.width();
    IntUnaryOperator place =
        column -> column < split ? left.place(column) : width + right.place(column - split);
    Join joined = join.of(left.rows, right.rows);
    return new Stage(
        Operators.mapExprs(joined, expr -> Exprs.renumbered(expr, place)),
        Stages.renumbered(rest, place));
  }

  private Stage overUnion(Union union, Select select) {
    Terms terms = Terms.of(select.filter(), _ -> true);
    BitSet read = Stages.columnsRead(terms.leftIn(select));
    List<Part> branches =
        union.branches().stream().map(each -> part(each, terms.moved(), read)).toList();
    return new Stage(
        new Union(branches.stream().map(Part::rows).toList()),
        Stages.renumbered(terms.leftIn(select), branches.getFirst()::place));
  }

  private Stage overUnnest(Unnest unnest, Select select) {
    int width = unnest.input().columns().size();
    Terms terms =
        Terms.of(select.filter(), term -> Exprs.readsOnly(term, 0, width) && !Exprs.mayFail(term));
    BitSet read = Stages.columnsRead(terms.leftIn(select));
    read.or(Exprs.columnsOf(unnest.array()));
    Part input = part(unnest.input(), terms.moved(), read.get(0, width));
    return new Stage(
        new Unnest(input.rows, Exprs.renumbered(unnest.array(), input::place), unnest.element()),
        input.followedFrom(width, terms.leftIn(select)));
  }

  /** A term on the columns by which all the windows are partitioned drops whole partitions. */
  private Stage overWindows(Windowed windowed, Select select) {
    int width = windowed.input().columns().size();
    List<Integer> partition = Window.commonPartition(windowed.windows());
    Terms terms = Terms.of(select.filter(), term -> isAlikeWithin(term, partition::contains));
    BitSet read = Stages.columnsRead(terms.leftIn(select));
    windowed.windows().stream().flatMapToInt(Window::columns).forEach(read::set);
    Part input = part(windowed.input(), terms.moved(), read.get(0, width));
    List<Window> windows =
        windowed.windows().stream().map(each -> each.renumbered(input::place)).toList();
    return new Stage(
        new Windowed(input.rows, windows, windowed.results()),
        input.followedFrom(width, terms.leftIn(select)));
  }

  /** An operator of which only some columns were kept. */
  private record Part(Operator rows, BitSet kept) {
    int place(int column) {
      return kept.get(0, column).cardinality();
    }

    int width() {
      return Math.max(1, kept.cardinality());
    }

    /** For a stage that reads further columns, which followed the operator's former width. */
    Select followedFrom(int former, Select stage) {
      return Stages.renumbered(
          stage, column -> column < former ? place(column) : column - former + width());
    }
  }

  private Part part(Operator input, List<Expr> terms, BitSet kept) {
    List<Expr> all = input.columns();
    // A stage needs an output.
    List<Expr> outputs =
        kept.isEmpty() ? List.of(Exprs.of(0)) : kept.stream().mapToObj(all::get).toList();
    Stage narrow = narrowed(Stage.projecting(input, Exprs.andIfAny(terms), outputs));
    boolean idle =
        narrow.input() instanceof Stage inner
            && narrow.select().equals(Stages.project(null, inner.columns()));
    return new Part(idle ? narrow.input() : narrow, kept);
  }
}
