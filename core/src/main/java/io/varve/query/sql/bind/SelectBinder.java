package io.varve.query.sql.bind;

import io.varve.query.plan.Aggregate;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.plan.SortKey;
import io.varve.query.plan.Value;
import io.varve.query.sql.expr.Coercion;
import io.varve.query.sql.expr.Decimals;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Scope;
import io.varve.query.sql.expr.Stages;
import io.varve.query.sql.expr.TimePredicates;
import io.varve.query.sql.expr.Typed;
import io.varve.query.sql.operator.Operator.Stage;
import io.varve.query.sql.parse.Respelled;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.schema.ColumnType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlOrderBy;
import org.apache.calcite.sql.SqlSelect;
import org.jspecify.annotations.Nullable;

/** Binds the clauses of one SELECT over its FROM. */
final class SelectBinder {
  static final int MAX_COLUMNS = 4096;

  private final QueryBinder queries;
  private final Binding binding;
  private final Relation from;
  private final Scope input;
  private final Grouping grouping;
  private final Windowing windowing;

  /** For {@link #bindAll}. */
  SelectBinder(QueryBinder queries, Relation from) {
    this(queries, from, List.of(), null);
  }

  SelectBinder(
      QueryBinder queries,
      Relation from,
      List<SqlNode> windows,
      @Nullable Set<String> constantKeys) {
    this.queries = queries;
    this.windowing = new Windowing(windows);
    this.binding = queries.binding();
    this.from = from;
    this.grouping = new Grouping(from.scope(), constantKeys);
    this.input = grouping.input();
  }

  /** SELECT *, with an ending. */
  BoundQuery bindAll(boolean distinct, @Nullable SqlOrderBy ending) {
    Select stage = rows(from.filter(), input, ending);
    if (!grouping.isEmpty() || !windowing.isEmpty()) {
      throw SqlErrors.invalid("This ORDER BY can hold no aggregate or window function");
    }
    return new BoundQuery(
        distinct
            ? distinct(new Stage(from.rows(), stage))
            : new Stage(from.rows(), inGivenOrder(stage)),
        input.names());
  }

  BoundQuery bind(SqlSelect select, @Nullable SqlOrderBy ending) {
    grouping.noteKeys(select, binding.literals());
    Scope items = items(select.getSelectList());
    Select stage = rows(filter(select.getWhere()), items, ending);
    SqlNodeList keys = select.getGroup();
    GroupingSets sets =
        keys != null && keys.size() == 1 && Respelled.isCall(keys.getFirst(), Respelled.ALL)
            ? allPlain(select.getSelectList(), items)
            : GroupingSets.of(keys == null ? SqlNodeList.EMPTY : keys, key -> addKey(key, items));
    Scope aliases =
        new Scope(List.of(), items.names(), Exprs.map(items.exprs(), grouping::settled));
    Expr having =
        condition("HAVING", select.getHaving(), besideColumns(aliases, grouping::groupsBy));
    if (having != null && Windowing.isIn(having)) {
      throw SqlErrors.invalid("A window function cannot stand in HAVING: use QUALIFY");
    }
    Expr qualify =
        condition(
            "QUALIFY",
            select.getQualify(),
            besideColumns(aliases, column -> grouping.isEmpty() || grouping.groupsBy(column)));
    if (keys != null || having != null || !grouping.isEmpty()) {
      UnaryOperator<Expr> regroup =
          expr -> grouping.regroup(expr, " must be in GROUP BY or inside an aggregate");
      stage = grouped(stage, having, regroup);
      qualify = Exprs.mapIfAny(qualify, regroup);
      windowing.regroup(regroup);
    }
    if (!stage.grouped() && !select.isDistinct() && windowing.isEmpty() && qualify == null) {
      stage = inGivenOrder(stage);
    }
    boolean plain = sets.sets().size() == 1 && !grouping.asksForSets();
    Function<Select, Stage> withSets =
        first -> plain ? new Stage(from.rows(), first) : sets.apply(from.rows(), first);
    Stage last =
        windowing.isEmpty() && qualify == null
            ? withSets.apply(stage)
            : windowing.apply(stage, qualify, qualify != null || queries.inFrom(), withSets);
    return new BoundQuery(select.isDistinct() ? distinct(last) : last, items.names());
  }

  /** GROUP BY ALL: the items that read a column, and hold no aggregate or window function. */
  private GroupingSets allPlain(SqlNodeList list, Scope items) {
    Iterator<Expr> values = items.exprs().iterator();
    BitSet keys = new BitSet();
    for (SqlNode item : list) {
      SqlNode written = item.getKind() == SqlKind.AS ? ((SqlCall) item).operand(0) : item;
      int width =
          item instanceof SqlIdentifier star && star.isStar() ? starred(star).names().size() : 1;
      for (int i = 0; i < width; i++) {
        Expr value = values.next();
        if (!Grouping.aggregates(value) && !Windowing.isIn(value) && namesColumn(written)) {
          keys.set(grouping.addKey(value));
        }
      }
    }
    return new GroupingSets(List.of(keys));
  }

  private boolean namesColumn(SqlNode node) {
    return node instanceof SqlIdentifier name
        ? name.isStar() || input.has(name.names)
        : ConstantKeys.partsOf(node).anyMatch(this::namesColumn);
  }

  private Scope starred(SqlIdentifier star) {
    return input.qualified(star.names.subList(0, star.names.size() - 1));
  }

  /** SQL need not keep a subquery's order, but tools wrap a user's query to add a LIMIT. */
  private Select inGivenOrder(Select rows) {
    return !rows.order().isEmpty()
        ? rows
        : new Select(
            rows.filter(),
            List.of(),
            List.of(),
            null,
            rows.outputs(),
            from.order(),
            rows.offset(),
            rows.limit());
  }

  private @Nullable Expr condition(String clause, @Nullable SqlNode node, Scope aliases) {
    return node == null ? null : binder(clause, aliases).condition(node);
  }

  private ExprBinder binder(String clause, Scope aliases) {
    return new ExprBinder(queries, clause, input, aliases, grouping, windowing, true);
  }

  private Scope items(SqlNodeList list) {
    List<String> names = new ArrayList<>();
    List<Expr> exprs = new ArrayList<>();
    for (SqlNode item : list) {
      if (item instanceof SqlIdentifier star && star.isStar()) {
        Scope table = starred(star);
        names.addAll(table.names());
        table.exprs().forEach(expr -> exprs.add(binding.size().checked(expr)));
      } else {
        boolean aliased = item.getKind() == SqlKind.AS;
        SqlNode name = aliased ? ((SqlCall) item).operand(1) : item;
        names.add(name instanceof SqlIdentifier id ? id.names.getLast() : "EXPR$" + names.size());
        Expr value =
            binder("SELECT", Scope.EMPTY).bind(aliased ? ((SqlCall) item).operand(0) : item);
        exprs.add(binding.coercion().numbers().marked(Typed.markedIfQuoted(value)));
      }
      if (names.size() > MAX_COLUMNS) {
        throw SqlErrors.pastLimit("number of columns", MAX_COLUMNS);
      }
    }
    if (names.isEmpty()) {
      throw SqlErrors.invalid("SELECT * needs a FROM clause");
    }
    return new Scope(
        List.of(),
        names,
        IntStream.range(0, names.size())
            .mapToObj(i -> grouping.selected(names.get(i), exprs.get(i)))
            .toList());
  }

  private @Nullable Expr filter(@Nullable SqlNode where) {
    Expr inherited = from.filter();
    if (where == null) {
      return inherited;
    }
    Expr own =
        TimePredicates.simplify(ExprBinder.ofRows(queries, "WHERE", from.scope()).condition(where));

    return inherited == null ? own : binding.size().checked(Exprs.and(List.of(inherited, own)));
  }

  private Select rows(@Nullable Expr filter, Scope items, @Nullable SqlOrderBy ending) {
    return new Select(
        filter,
        List.of(),
        List.of(),
        null,
        items.exprs(),
        ending == null
            ? List.of()
            : ending.orderList.stream()
                .map(key -> sortKey(key, node -> orderedBy(node, items), binding.coercion()))
                .toList(),
        ending == null || ending.offset == null ? 0 : count(ending.offset, "OFFSET"),
        ending == null || ending.fetch == null ? Select.NO_LIMIT : count(ending.fetch, "LIMIT"));
  }

  /** In Postgres, a column hides an alias inside an expression. */
  private Expr orderedBy(SqlNode node, Scope items) {
    boolean hides = binding.coercion().postgres() && !(node instanceof SqlIdentifier);
    return itemOrExpr(
        node, items, binder("ORDER BY", hides ? without(items, input.names()) : items));
  }

  private long count(SqlNode node, String clause) {
    Value count =
        ExprBinder.ofRows(binding, clause, Scope.EMPTY).constant(node, Value.ofLong(1), clause);
    if (count.missing() || count.bits() < 0) {
      throw SqlErrors.invalid(clause + " must be a whole number from 0 up");
    }
    return count.bits();
  }

  static SortKey sortKey(SqlNode node, Function<SqlNode, Expr> binder, Coercion coercion) {
    boolean nullsLowest = !coercion.postgres();
    return switch (node.getKind()) {
      case DESCENDING ->
          new SortKey(
              sortKey(((SqlCall) node).operand(0), binder, coercion).expr(), true, !nullsLowest);
      case NULLS_FIRST, NULLS_LAST -> {
        SortKey key = sortKey(((SqlCall) node).operand(0), binder, coercion);
        yield new SortKey(key.expr(), key.descending(), node.getKind() == SqlKind.NULLS_FIRST);
      }
      default -> new SortKey(Decimals.shown(binder.apply(node)), false, nullsLowest);
    };
  }

  /** Inside a key's expression, a column hides an alias. */
  private int addKey(SqlNode node, Scope items) {
    Scope aliases =
        node instanceof SqlIdentifier
            ? besideColumns(withoutAggregates(items), _ -> true)
            : without(items, input.names());
    return grouping.addKey(itemOrExpr(node, items, binder("GROUP BY", aliases)));
  }

  /**
   * The aliases and some columns, so that a name with both meanings is refused. Druid would take
   * the alias, and other databases the column.
   */
  private Scope besideColumns(Scope items, Predicate<Expr> eligible) {
    List<String> names = new ArrayList<>(items.names());
    List<Expr> exprs = new ArrayList<>(items.exprs());
    for (int i = 0; i < input.names().size(); i++) {
      String name = input.names().get(i);
      if (items.names().contains(name)
          && input.isUnique(name)
          && eligible.test(input.exprs().get(i))) {
        names.add(name);
        exprs.add(input.exprs().get(i));
      }
    }
    return new Scope(List.of(), names, exprs);
  }

  private Scope withoutAggregates(Scope items) {
    return without(
        items,
        IntStream.range(0, items.names().size())
            .filter(i -> Grouping.aggregates(items.exprs().get(i)))
            .mapToObj(items.names()::get)
            .filter(input.names()::contains)
            .toList());
  }

  private static Scope without(Scope items, List<String> hidden) {
    List<String> names =
        items.names().stream().map(name -> hidden.contains(name) ? "" : name).toList();
    return new Scope(List.of(), names, items.exprs());
  }

  private Expr itemOrExpr(SqlNode node, Scope items, ExprBinder binder) {
    if (!binding.literals().isWrittenInteger(node)) {
      return binder.bind(node);
    }
    long position = binder.constant(node, ColumnType.LONG, binder.clause()).bits();
    if (position < 1 || position > items.exprs().size()) {
      throw SqlErrors.invalid(
          binder.clause() + " " + position + " is not a position in the select list");
    }
    return binding.size().checked(items.exprs().get((int) position - 1));
  }

  private Select grouped(Select rows, @Nullable Expr having, UnaryOperator<Expr> regroup) {
    if (grouping.isEmpty()) {
      grouping.add(Aggregate.countRows()); // Makes the one group of GROUP BY ().
    }
    List<Expr> keys = Exprs.map(grouping.keys(), binding.size()::checked);
    return new Select(
        rows.filter(),
        grouping.groupBy(keys),
        grouping.aggregates(keys),
        Exprs.mapIfAny(having, regroup),
        Exprs.map(rows.outputs(), regroup),
        Exprs.mapOrder(rows.order(), regroup),
        rows.offset(),
        rows.limit());
  }

  /** DISTINCT groups by every output: in the same stage, unless that one groups already. */
  private Stage distinct(Stage rows) {
    Select stage = rows.select();
    Grouping outputs = new Grouping(stage.grouped() ? Scope.EMPTY : input, null);
    stage.outputs().forEach(outputs::addKey);
    UnaryOperator<Expr> regroup =
        expr -> outputs.regroup(expr, " in ORDER BY must be in the SELECT DISTINCT list");
    List<Expr> keys = stage.grouped() ? Exprs.references(outputs.keys()) : outputs.keys();
    Select unique =
        new Select(
            stage.grouped() ? null : stage.filter(),
            outputs.groupBy(keys),
            outputs.aggregates(keys),
            null,
            Exprs.map(stage.outputs(), regroup),
            Exprs.mapOrder(stage.order(), regroup),
            stage.offset(),
            stage.limit());
    return new Stage(
        stage.grouped()
            ? new Stage(rows.input(), Stages.withOutputs(stage, outputs.keys()))
            : rows.input(),
        unique);
  }
}
