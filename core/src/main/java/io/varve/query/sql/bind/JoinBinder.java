package io.varve.query.sql.bind;

import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.plan.Value;
import io.varve.query.sql.expr.Coercion;
import io.varve.query.sql.expr.Comparisons;
import io.varve.query.sql.expr.Deferred;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Labels;
import io.varve.query.sql.expr.Lookup;
import io.varve.query.sql.expr.Scope;
import io.varve.query.sql.expr.Stages;
import io.varve.query.sql.expr.TimePredicates;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.query.sql.relation.BoundQuery.Relation;
import io.varve.query.sql.relation.JoinSource;
import io.varve.query.sql.relation.Shortcut;
import io.varve.query.sql.relation.Source;
import io.varve.query.sql.relation.UnionSource;
import io.varve.query.sql.relation.UnnestSource;
import io.varve.schema.ColumnType;
import io.varve.segment.column.RowBatch;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.jspecify.annotations.Nullable;

/**
 * Binds one JOIN. The smaller side is read first. If no row of the larger side can match two of its
 * rows, its columns become lookups, and the join costs stores no more than a function call does.
 */
final class JoinBinder {
  /** While ON is bound, the smaller side's columns are numbered from here. */
  private static final int SMALL = 1 << 20;

  private final QueryBinder queries;
  private final Coercion coercion;
  private final SqlJoin join;
  private final boolean swapped;
  private Relation large;
  private final Relation small;
  private final boolean keepsLarge;
  private final boolean keepsSmall;

  private final List<Expr> largeKeys = new ArrayList<>();
  private final List<Expr> smallKeys = new ArrayList<>();
  private final List<Expr> smallFilters = new ArrayList<>();
  private final List<Expr> conditions = new ArrayList<>();

  JoinBinder(QueryBinder queries, SqlJoin join, Relation left, Relation right) {
    this.queries = queries;
    this.coercion = queries.binding().coercion();
    this.join = join;
    JoinType type = join.getJoinType();
    if (join.isNatural()
        || !EnumSet.of(
                JoinType.INNER,
                JoinType.LEFT,
                JoinType.RIGHT,
                JoinType.FULL,
                JoinType.CROSS,
                JoinType.COMMA)
            .contains(type)) {
      throw SqlErrors.unsupported((join.isNatural() ? "NATURAL" : type.name()) + " JOIN");
    }
    swapped = size(right) > size(left);
    large = swapped ? right : left;
    small = swapped ? left : right;
    keepsLarge = swapped ? type.generatesNullsOnLeft() : type.generatesNullsOnRight();
    keepsSmall = swapped ? type.generatesNullsOnRight() : type.generatesNullsOnLeft();
  }

  /** A guess, which changes no answer. What has been grouped or limited counts as small. */
  private long size(Relation side) {
    if (!side.stages().isEmpty()) {
      return -1;
    }
    return switch (side.source()) {
      case UnionSource union -> union.branches().stream().mapToLong(this::size).max().orElse(0);
      case UnnestSource repeated -> size(repeated.rows());
      case JoinSource joined -> size(joined.large());
      default -> queries.schemas().approximateRows(side.source());
    };
  }

  Relation bind(@Nullable SqlNode where) {
    List<Expr> smallColumns = numbered(small.scope().reachable(), SMALL);
    // As a stage over the larger side's columns, which may be expressions over its input.
    Scope both = scope(numbered(large.scope().reachable(), 0), smallColumns);
    bindCondition(both);
    narrow(
        KeyFilters.termsOf(
            largeKeys.isEmpty() ? null : where, ExprBinder.ofRows(queries, "WHERE", both)));
    List<Expr> columns = small.scope().reachable();
    return Shortcut.orElse(
        () -> joinedWith(Deferred.nothing(columns)), () -> joinedWith(Deferred.ofSide(columns)));
  }

  /** Has each side read only the keys that the other's own filter, ON and WHERE leave of use. */
  private void narrow(List<Expr> where) {
    List<Expr> largeColumns = large.scope().reachable();
    List<Expr> smallColumns = small.scope().reachable();
    List<Expr> on = Stream.concat(conditions.stream(), smallFilters.stream()).toList();
    List<Expr> largeFilters = new ArrayList<>(termsOf(large));
    for (int i = 0; i < largeKeys.size(); i++) {
      Expr largeKey = checked(Exprs.substitute(largeKeys.get(i), largeColumns::get));
      Expr smallKey = smallKeys.get(i);
      smallFilters.addAll(KeyFilters.carried(where, largeKeys.get(i), smallKey));
      smallFilters.addAll(KeyFilters.carried(where, smallKey, smallKey));
      largeFilters.addAll(KeyFilters.carried(where, smallKey, largeKey));
      if (!keepsSmall) {
        smallFilters.addAll(KeyFilters.carried(on, largeKeys.get(i), smallKey));
        smallFilters.addAll(KeyFilters.carried(termsOf(large), largeKey, smallKey));
      }
      if (!keepsLarge) {
        largeFilters.addAll(KeyFilters.carried(on, smallKey, largeKey));
        largeFilters.addAll(
            KeyFilters.carried(
                termsOf(small),
                checked(Exprs.substitute(smallKey, column -> smallColumns.get(column - SMALL))),
                largeKey));
      }
    }
    if (coercion.use() == Coercion.Use.WRITE) {
      // A job is judged by the times that its scans can reach, so each gets its bounds.
      for (Expr time : timesOf(smallColumns, SMALL)) {
        smallFilters.addAll(KeyFilters.carried(where, time, time));
      }
      for (Expr time : timesOf(largeColumns, 0)) {
        Expr scanned = Exprs.substitute(time, largeColumns::get);
        largeFilters.addAll(KeyFilters.carried(where, time, scanned));
        if (!keepsLarge) {
          largeFilters.addAll(KeyFilters.carried(on, time, scanned));
        }
      }
    }
    large = large.with(Exprs.andIfAny(largeFilters), large.scope());
  }

  private static List<Expr> timesOf(List<Expr> columns, int first) {
    return numbered(columns, first).stream()
        .filter(column -> column.type() == ColumnType.TIMESTAMP)
        .toList();
  }

  private static List<Expr> termsOf(Relation side) {
    return side.filter() == null ? List.of() : Exprs.conjuncts(side.filter());
  }

  private Relation joinedWith(Deferred side) {
    List<Expr> columns = new ArrayList<>(small.scope().reachable());
    List<Expr> outputs = new ArrayList<>(smallKeys);
    outputs.addAll(numbered(side.early(), SMALL + columns.size()));
    columns.addAll(side.early());
    List<Expr> references = numbered(columns, 0);
    Select read =
        Exprs.map(
            Stages.project(Exprs.andIfAny(smallFilters), outputs),
            expr -> Exprs.substitute(expr, column -> references.get(column - SMALL)));
    RowBatch rows =
        queries
            .binding()
            .evaluation()
            .lookup(small.with(small.filter(), Scope.unnamed(columns)).running(read));
    List<Expr> keys =
        Exprs.map(largeKeys, key -> checked(Exprs.substitute(key, large.scope().reachable()::get)));
    Lookup lookup = queries.binding().evaluation().matching(rows, keys);
    return !keepsSmall && lookup.unique() && lookup.portable(Lookup.MAX_BYTES_A_JOIN)
        ? lookingUp(lookup, side)
        : joining(keys, rows, side);
  }

  private Expr checked(Expr expr) {
    return queries.binding().size().checked(expr);
  }

  private static List<Expr> numbered(List<Expr> exprs, int first) {
    return IntStream.range(0, exprs.size())
        .mapToObj(
            i -> Labels.like(exprs.get(i), new Expr.ColumnRef(first + i, exprs.get(i).type())))
        .toList();
  }

  private void bindCondition(Scope both) {
    SqlNode condition = join.getCondition();
    if (condition instanceof SqlNodeList) {
      for (String name : shared()) {
        addEquality(both.tables().getFirst().require(name), both.tables().getLast().require(name));
      }
    } else if (condition != null) {
      addTerm(condition, ExprBinder.ofRows(queries, "ON", both));
    } else if (join.getJoinType() != JoinType.CROSS && join.getJoinType() != JoinType.COMMA) {
      throw SqlErrors.invalid("A JOIN needs ON or USING");
    }
  }

  private List<String> shared() {
    return join.getCondition() instanceof SqlNodeList names
        ? names.stream().map(name -> ((SqlIdentifier) name).names.getLast()).toList()
        : List.of();
  }

  private void addTerm(SqlNode node, ExprBinder exprs) {
    if (node.getKind() == SqlKind.AND) {
      OperatorBinder.terms((SqlCall) node).forEach(term -> addTerm(term, exprs));
    } else if (node.getKind() == SqlKind.EQUALS) {
      List<Expr> sides = new OperatorBinder(exprs).sides((SqlCall) node);
      addEquality(sides.getFirst(), sides.getLast());
    } else {
      addCondition(exprs.condition(node));
    }
  }

  private void addEquality(Expr one, Expr other) {
    boolean inOrder = readsOnlyLarge(one) && readsOnlySmall(other);
    if (!inOrder && !(readsOnlySmall(one) && readsOnlyLarge(other))) {
      addCondition(coercion.compare(Expr.Compare.Op.EQ, one, other));
      return;
    }
    Expr key = inOrder ? one : other;
    Expr smallKey = new Comparisons(coercion).asKeyFor(inOrder ? other : one, key);
    largeKeys.add(Comparisons.operand(key, smallKey));
    smallKeys.add(smallKey);
  }

  private void addCondition(Expr term) {
    (readsOnlySmall(term) && !keepsSmall ? smallFilters : conditions).add(term);
  }

  private static boolean readsOnlyLarge(Expr expr) {
    return !Exprs.isConstant(expr)
        && !Exprs.contains(
            expr, part -> part instanceof Expr.ColumnRef ref && ref.index() >= SMALL);
  }

  private static boolean readsOnlySmall(Expr expr) {
    return !Exprs.isConstant(expr)
        && !Exprs.contains(expr, part -> part instanceof Expr.ColumnRef ref && ref.index() < SMALL);
  }

  private Relation lookingUp(Lookup lookup, Deferred side) {
    List<Expr> models = small.scope().reachable();
    List<Expr> found = Exprs.map(side.over(i -> lookup.value(largeKeys.size() + i)), Labels::bare);
    Expr condition = condition(large.scope().reachable(), found);
    List<Expr> columns = new ArrayList<>();
    for (Expr value : found) {
      Expr absent = new Expr.Literal(Value.nullOf(value.type()));
      Expr column =
          keepsLarge && condition != null
              ? new Expr.Case(List.of(condition), List.of(value), absent, value.type())
              : value;
      columns.add(Labels.like(models.get(columns.size()), column));
    }
    List<Expr> filters = new ArrayList<>(Stream.ofNullable(large.filter()).toList());
    if (!keepsLarge) {
      filters.add(lookup.matches());
      Stream.ofNullable(condition).map(TimePredicates::simplify).forEach(filters::add);
    }
    return large.with(Exprs.andIfAny(filters), scope(large.scope().reachable(), columns));
  }

  private Relation joining(List<Expr> keys, RowBatch rows, Deferred side) {
    List<Expr> largeColumns = numbered(large.scope().reachable(), 0);
    List<Expr> smallColumns = side.from(largeColumns.size());
    Source source =
        new JoinSource(
            large, keys, rows, condition(largeColumns, smallColumns), keepsLarge, keepsSmall);
    List<ColumnType> types =
        Stream.concat(largeColumns.stream(), side.early().stream()).map(Expr::type).toList();
    return Relation.of(source, Stages.unnamed(types)).with(null, scope(largeColumns, smallColumns));
  }

  /** What ON asks besides equal keys. */
  private @Nullable Expr condition(List<Expr> largeColumns, List<Expr> smallColumns) {
    return Exprs.mapIfAny(
        Exprs.andIfAny(conditions),
        all ->
            checked(
                Exprs.substitute(
                    all,
                    column ->
                        column < SMALL
                            ? largeColumns.get(column)
                            : smallColumns.get(column - SMALL))));
  }

  private static Scope asSide(Relation side, boolean optional) {
    Expr time = new Expr.ColumnRef(0, ColumnType.TIMESTAMP);
    Scope scope =
        side.scope().withTime(side.stores(time) ? side.scope().exprs().indexOf(time) : -1);
    return optional ? scope.optional() : scope;
  }

  /**
   * The columns in the order written. Those of USING come once, and first, and are the left side's
   * unless the join keeps rows that lack it.
   */
  private Scope scope(List<Expr> largeColumns, List<Expr> smallColumns) {
    Scope ofLarge = asSide(large, keepsSmall).with(largeColumns);
    Scope ofSmall = asSide(small, keepsLarge).with(smallColumns);
    Scope left = swapped ? ofSmall : ofLarge;
    Scope right = swapped ? ofLarge : ofSmall;
    List<Expr> merged = new ArrayList<>();
    for (String name : shared()) {
      List<Expr> both = List.of(left.require(name), right.require(name));
      merged.add(
          keepsLarge && keepsSmall
              ? FunctionBinder.coalesce(both, coercion)
              : join.getJoinType() == JoinType.RIGHT ? both.getLast() : both.getFirst());
    }
    return Scope.joined(left, right, shared(), merged);
  }
}
