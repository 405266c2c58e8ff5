package io.varve.query.exec.read;

import io.varve.query.exec.kernel.Bindings;
import io.varve.query.exec.kernel.LikePattern;
import io.varve.query.exec.kernel.Workspace;
import io.varve.query.plan.Expr;
import io.varve.query.plan.TimeBuckets;
import io.varve.query.plan.Value;
import io.varve.schema.ColumnType;
import io.varve.schema.Slots;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A WHERE clause divided in three: a window of time, tests of single columns against constants,
 * which a reader applies to stored values, and a residual for the kernels.
 */
public final class Pushdown {
  /** A reader tracks its filters in the bits of an int, along with three of its own. */
  private static final int MAX_FILTERS = 24;

  /** A {@code <>}, LIKE or NOT LIKE between a column and a constant. It has a filter to itself. */
  private record Test(int column, Expr condition, boolean wanted) {}

  private final List<Test> tests = new ArrayList<>();
  private final List<Expr> timeTerms = new ArrayList<>();
  private final Map<Expr.ColumnRef, List<Expr>> termsByColumn =
      new TreeMap<>((a, b) -> Integer.compare(a.index(), b.index()));

  /** The columns that must be null. Only the kernels test that. */
  private final BitSet nulls = new BitSet();

  private final @Nullable Expr residual;

  private Pushdown(List<Expr> conjuncts, boolean push) {
    List<Expr> rest = new ArrayList<>();
    for (Expr conjunct : conjuncts) {
      if (!push || !take(conjunct)) {
        rest.add(conjunct);
      }
    }
    residual = rest.isEmpty() ? null : rest.size() == 1 ? rest.getFirst() : new Expr.And(rest);
  }

  public static Pushdown of(@Nullable Expr filter) {
    return new Pushdown(ExprShapes.conjuncts(filter), true);
  }

  /** Leaves the whole filter to the kernels. */
  public static Pushdown none(@Nullable Expr filter) {
    return new Pushdown(ExprShapes.conjuncts(filter), false);
  }

  /** The terms of a filter that its {@link #window} does not fully stand for. */
  public static List<Expr> besidesWindow(@Nullable Expr filter) {
    return ExprShapes.conjuncts(filter).stream()
        .filter(term -> !isEndOfWindow(normalized(term)))
        .toList();
  }

  private static boolean isEndOfWindow(Expr term) {
    Expr.ColumnRef column = testedColumn(term);
    return column != null && ExprShapes.isTime(column) && term instanceof Expr.Compare;
  }

  /** Uses a term as far as possible, and returns whether that settles it. */
  private boolean take(Expr conjunct) {
    Expr term = normalized(conjunct);
    if (term instanceof Expr.IsNull(Expr.ColumnRef tested)) {
      nulls.set(tested.index());
    }
    boolean room = termsByColumn.size() + tests.size() < MAX_FILTERS;
    Test test = testOf(term);
    if (test != null && room) {
      tests.add(test);
      return true;
    }
    Expr.ColumnRef column = testedColumn(term);
    if (column == null || ExprShapes.isTime(column)) {
      if (boundsTime(term)) {
        timeTerms.add(term);
      }
      return isEndOfWindow(term);
    }
    if (!room && !termsByColumn.containsKey(column)) {
      return false;
    }
    termsByColumn.computeIfAbsent(column, _ -> new ArrayList<>()).add(term);
    return column.type() != ColumnType.STRING || TextFilter.settles(term);
  }

  private static @Nullable Test testOf(Expr term) {
    Expr condition = term instanceof Expr.Not(Expr.Like like) ? like : term;
    boolean suits =
        condition instanceof Expr.Like
            || (condition instanceof Expr.Compare compare && compare.op() == Expr.Compare.Op.NE);
    if (!suits || !ExprShapes.isConstant(condition.children().getLast())) {
      return null;
    }
    Expr.ColumnRef column = ExprShapes.asColumn(condition.children().getFirst());
    return column == null || column.type() == ColumnType.DOUBLE || ExprShapes.isTime(column)
        ? null
        : new Test(column.index(), condition, !(term instanceof Expr.Not));
  }

  /** Puts constants on the right, and spells out the comparison that a bare boolean stands for. */
  private static Expr normalized(Expr term) {
    return switch (term) {
      case Expr.ColumnRef column -> equalsBoolean(column, true);
      case Expr.Not(Expr.ColumnRef column) -> equalsBoolean(column, false);
      case Expr.And and -> new Expr.And(and.terms().stream().map(Pushdown::normalized).toList());
      case Expr.Or or -> new Expr.Or(or.terms().stream().map(Pushdown::normalized).toList());
      default -> {
        Expr.Compare compare = ExprShapes.againstConstant(term);
        yield compare != null ? compare : term;
      }
    };
  }

  private static Expr equalsBoolean(Expr column, boolean value) {
    return new Expr.Compare(Expr.Compare.Op.EQ, column, new Expr.Literal(Value.ofBoolean(value)));
  }

  /** The column that a term tests against constants. Doubles' bits have no order to test. */
  private static Expr.@Nullable ColumnRef testedColumn(Expr term) {
    Expr.ColumnRef column =
        switch (term) {
          case Expr.Compare e
              when e.op() != Expr.Compare.Op.NE && ExprShapes.isConstant(e.right()) ->
              ExprShapes.asColumn(e.left());
          case Expr.In e when e.candidates().stream().allMatch(ExprShapes::isConstant) ->
              ExprShapes.asColumn(e.operand());
          default -> null;
        };
    return column == null || column.type() == ColumnType.DOUBLE ? null : column;
  }

  private static boolean boundsTime(Expr term) {
    return switch (term) {
      case Expr.And and -> and.terms().stream().anyMatch(Pushdown::boundsTime);
      case Expr.Or or -> or.terms().stream().allMatch(Pushdown::boundsTime);
      case Expr.Compare e ->
          e.op() != Expr.Compare.Op.NE
              && ExprShapes.isConstant(e.right())
              && ExprShapes.isTime(
                  e.left() instanceof Expr.TimeFloor floor ? floor.time() : e.left());
      default -> false;
    };
  }

  public @Nullable Expr residual() {
    return residual;
  }

  /** The columns that {@link #filters} and {@link #otherFilters} test. */
  List<Integer> columns() {
    return Stream.concat(
            termsByColumn.keySet().stream().map(Expr.ColumnRef::index),
            tests.stream().map(Test::column))
        .toList();
  }

  /** Those of the {@link #columns} that must equal a constant, or one of a list. */
  List<Integer> listedColumns() {
    return termsByColumn.entrySet().stream()
        .filter(terms -> terms.getValue().stream().anyMatch(TextFilter::settles))
        .map(terms -> terms.getKey().index())
        .toList();
  }

  /** The times that can pass, or null if the filter doesn't limit them. */
  public @Nullable Span window(Bindings bindings) {
    Span window = null;
    for (Expr term : timeTerms) {
      Span span = span(term, bindings);
      window = window == null ? span : window.intersect(span);
    }
    return window;
  }

  private static Span span(Expr term, Bindings bindings) {
    if (term instanceof Expr.Compare compare) {
      return span(compare, bindings.valueOf(compare.right()));
    }
    boolean and = term instanceof Expr.And;
    Span result = and ? Span.ALL : Span.NONE;
    for (Expr child : term.children()) {
      Span span = boundsTime(child) ? span(child, bindings) : Span.ALL;
      result = and ? result.intersect(span) : result.hull(span);
    }
    return result;
  }

  private static Span span(Expr.Compare compare, Value bound) {
    if (bound.missing()) {
      return Span.NONE;
    }
    Span span = Span.of(compare.op(), bound.bits());
    if (compare.left() instanceof Expr.TimeFloor floor && !span.isEmpty()) {
      return new Span(span.low(), lastOfPeriod(TimeBuckets.of(floor), span.high()));
    }
    return span;
  }

  private static long lastOfPeriod(TimeBuckets buckets, long time) {
    return time > Long.MAX_VALUE / 2
        ? Long.MAX_VALUE
        : buckets.divideAfter(Math.max(time, Long.MIN_VALUE / 2)) - 1;
  }

  List<ValueFilter> filters(Bindings bindings) {
    List<ValueFilter> filters = new ArrayList<>();
    termsByColumn.forEach((column, terms) -> filters.add(filter(column, terms, bindings)));
    return filters;
  }

  /** The filters that are of no use for seeking. */
  List<ColumnFilter> otherFilters(Workspace workspace) {
    List<ColumnFilter> filters = new ArrayList<>();
    for (Test test : tests) {
      Value constant = workspace.bindings().valueOf(test.condition.children().getLast());
      if (test.condition instanceof Expr.Like like) {
        String source = constant.text();
        LikePattern pattern =
            source == null ? null : new LikePattern(source, like.escape(), workspace.checkIn());
        filters.add(new LikeFilter(test.column, pattern, test.wanted, workspace.checkIn()));
      } else {
        filters.add(new UnequalFilter(test.column, constant));
      }
    }
    return filters;
  }

  private static ValueFilter filter(Expr.ColumnRef column, List<Expr> terms, Bindings bindings) {
    return column.type() == ColumnType.STRING
        ? new TextFilter(column.index(), terms, bindings)
        : NumberFilter.of(column.index(), terms, bindings);
  }

  public KeyFilter keyFilter(Bindings bindings, int keyColumn) {
    if (keyColumn >= 0 && nulls.get(keyColumn)) {
      return new KeyFilter.Some(Slots.only(Slots.OF_NULL));
    }
    for (Map.Entry<Expr.ColumnRef, List<Expr>> entry : termsByColumn.entrySet()) {
      if (entry.getKey().index() == keyColumn) {
        return new KeyFilter.Some(filter(entry.getKey(), entry.getValue(), bindings).slots());
      }
    }
    return new KeyFilter.None();
  }
}
