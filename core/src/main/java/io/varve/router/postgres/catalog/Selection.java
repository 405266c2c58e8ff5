package io.varve.router.postgres.catalog;

import io.varve.query.sql.parse.SqlErrors;
import io.varve.router.postgres.catalog.Syntax.Aggregate;
import io.varve.router.postgres.catalog.Syntax.Call;
import io.varve.router.postgres.catalog.Syntax.Case;
import io.varve.router.postgres.catalog.Syntax.Cast;
import io.varve.router.postgres.catalog.Syntax.Expr;
import io.varve.router.postgres.catalog.Syntax.Item;
import io.varve.router.postgres.catalog.Syntax.Literal;
import io.varve.router.postgres.catalog.Syntax.Name;
import io.varve.router.postgres.catalog.Syntax.Order;
import io.varve.router.postgres.catalog.Syntax.Query;
import io.varve.router.postgres.catalog.Syntax.Select;
import io.varve.router.postgres.catalog.Syntax.Star;
import io.varve.router.postgres.catalog.Syntax.Subquery;
import io.varve.router.postgres.catalog.Syntax.Use;
import io.varve.router.postgres.catalog.Syntax.Windowed;
import io.varve.router.postgres.types.Field;
import io.varve.router.postgres.types.PgType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One SELECT with its ORDER BY. It collects the combinations of rows that pass WHERE, and groups
 * them. An expression is then computed on the first of its group, and an aggregate on all.
 */
final class Selection {
  private final Select select;
  private final List<Order> order;
  private final Scope scope;
  private final Catalog catalog;
  private final Scan scan;
  private final TermCompiler ofRows;
  private final List<Field> fields = new ArrayList<>();
  private final List<Term> outputs = new ArrayList<>();
  private final List<Term> groupKeys = new ArrayList<>();
  private final List<Window> windows = new ArrayList<>();
  private final List<Term> sets = new ArrayList<>();
  private final List<Output> sortKeys = new ArrayList<>();
  private final List<Output> distinctKeys = new ArrayList<>();
  private final Term having;
  private boolean grouped;

  private Group current = new Group(List.of(), new long[0]);
  private List<@Nullable Object> elements = List.of();

  /** A row of each range. */
  private record Tuple(List<@Nullable Object[]> rows) {}

  /** {@code ranks} has a value for each window. */
  private record Group(List<Tuple> tuples, long[] ranks) {}

  private record Window(Windowed syntax, List<Term> partition, List<Term> keys) {}

  /** A key that is the output at an index, or else a term of its own. */
  private record Output(int index, Term term) {
    Term in(List<@Nullable Object> row) {
      return index >= 0 ? Term.constant(row.get(index), term.type()) : term;
    }
  }

  private record Keyed<T>(List<@Nullable Object> keys, T value) {}

  private record Made(List<@Nullable Object> row, Object identity) {}

  Selection(QueryCompiler queries, Select select, List<Order> order, Scope around) {
    this.select = select;
    this.order = order;
    this.catalog = queries.catalog;
    this.scope = new Scope(around);
    this.scan = new FromCompiler(queries, scope).compile(select.from(), select.where());
    this.ofRows = new TermCompiler(queries, scope, null);
    var ofGroups = new TermCompiler(queries, scope, this);
    select.items().forEach(item -> addOutputs(item, ofGroups));
    for (Expr key : select.groupBy()) {
      boolean isInput = key instanceof Name name && Scope.find(scope.ranges, name.parts()) != null;
      groupKeys.add(isInput ? ofRows.compile(key) : outputOr(key, ofRows).term());
    }
    having =
        select.having() == null
            ? Term.constant(true, PgType.BOOL)
            : ofGroups.compile(select.having());
    grouped |= !groupKeys.isEmpty() || select.having() != null;
    order.forEach(each -> sortKeys.add(outputOr(each.key(), ofGroups)));
    if (select.distinctOn() != null) {
      select.distinctOn().forEach(key -> distinctKeys.add(outputOr(key, ofGroups)));
    }
  }

  Relation relation() {
    return new Relation(fields, this::rows);
  }

  private void addOutputs(Item item, TermCompiler compiler) {
    if (!(item.value() instanceof Star(String table))) {
      outputs.add(compiler.compile(item.value()));
      String name = item.alias() == null ? nameOf(item.value()) : item.alias();
      fields.add(new Field(name, outputs.getLast().type()));
      return;
    }
    for (Range range : scope.ranges) {
      for (int i = 0; i < range.fields.size(); i++) {
        Field field = range.fields.get(i);
        if (table == null ? !range.merged.contains(field.name()) : table.equals(range.name)) {
          catalog.work.hold(2);
          outputs.add(range.column(i));
          fields.add(field);
        }
      }
    }
  }

  private static String nameOf(Expr expr) {
    String unnamed = "?column?";
    return switch (expr) {
      case Name name -> name.parts().getLast();
      case Call call when call.name().equals("[]") -> nameOf(call.arguments().getFirst());
      case Call call when call.name().matches("(?!(and|or|not|is)$)\\w+") -> call.name();
      case Aggregate aggregate -> aggregate.call().name();
      case Windowed window -> window.name();
      case Cast cast -> {
        String name = nameOf(cast.value());
        yield name.equals(unnamed) ? cast.type().name() : name;
      }
      case Case _ -> "case";
      case Subquery(Use use, Query query)
          when use == Use.SCALAR && query.body() instanceof Select inner -> {
        Item first = inner.items().getFirst();
        yield first.alias() == null ? nameOf(first.value()) : first.alias();
      }
      case Subquery subquery -> subquery.use().name().toLowerCase(Locale.ROOT);
      default -> unnamed;
    };
  }

  private Output outputOr(Expr key, TermCompiler compiler) {
    int index = -1;
    if (key instanceof Literal(Long position, _)) {
      if (position < 1 || position > outputs.size()) {
        throw SqlErrors.invalid("The select list has no item " + position);
      }
      index = position.intValue() - 1;
    } else if (key instanceof Name(List<String> parts) && parts.size() == 1) {
      index = fields.stream().map(Field::name).toList().indexOf(parts.getFirst());
    }
    return new Output(index, index < 0 ? compiler.compile(key) : outputs.get(index));
  }

  Term aggregate(Aggregate syntax) {
    grouped = true;
    String name = syntax.call().name();
    List<Term> arguments = ofRows.all(syntax.call().arguments());
    List<Term> keys = keysOf(syntax.order());
    List<Term> filters =
        syntax.filter() == null ? List.of() : List.of(ofRows.compile(syntax.filter()));
    PgType type =
        Aggregates.typeOf(name, arguments.isEmpty() ? PgType.UNKNOWN : arguments.getFirst().type());
    return new Term(
        type,
        () -> {
          List<Keyed<List<@Nullable Object>>> rows = new ArrayList<>();
          Set<Object> seen = new HashSet<>();
          for (Tuple tuple : current.tuples()) {
            enter(tuple);
            if (Scan.allHold(filters)) {
              List<@Nullable Object> values = catalog.work.kept(arguments);
              if (!syntax.distinct() || seen.add(keyOf(values))) {
                catalog.work.hold(0);
                rows.add(new Keyed<>(catalog.work.kept(keys), values));
              }
            }
          }
          enter(current);
          return Aggregates.of(
              name, type, sorted(rows, syntax.order()).map(Keyed::value).toList(), catalog);
        });
  }

  Term window(Windowed syntax) {
    if (!Set.of("row_number", "rank", "dense_rank").contains(syntax.name())) {
      throw SqlErrors.unsupported("The window function " + syntax.name() + " on the catalog");
    }
    int index = windows.size();
    windows.add(new Window(syntax, ofRows.all(syntax.partition()), keysOf(syntax.order())));
    return new Term(PgType.INT8, () -> current.ranks()[index]);
  }

  /** Makes the query give a row for each element of a set. */
  Term elementOf(Term set) {
    int index = sets.size();
    sets.add(set);
    return new Term(set.type(), () -> elements.get(index));
  }

  private List<Term> keysOf(List<Order> orders) {
    return ofRows.all(orders.stream().map(Order::key).toList());
  }

  private <T> Stream<Keyed<T>> sorted(List<Keyed<T>> items, List<Order> orders) {
    return items.stream()
        .sorted(Comparator.comparing(Keyed::keys, Values.inOrder(orders, catalog.work)));
  }

  private void enter(Tuple tuple) {
    catalog.work.step();
    for (int i = 0; i < tuple.rows().size(); i++) {
      scope.ranges.get(i).row = tuple.rows().get(i);
    }
  }

  private void enter(Group group) {
    current = group;
    if (group.tuples().isEmpty()) {
      scope.ranges.forEach(Range::clear);
    } else {
      enter(group.tuples().getFirst());
    }
  }

  private List<@Nullable Object[]> rows() {
    List<Group> groups = groups();
    for (int i = 0; i < windows.size(); i++) {
      rank(groups, i);
    }
    List<Keyed<Made>> made = new ArrayList<>();
    for (Group group : groups) {
      enter(group);
      forEachElement(() -> made.add(output()));
    }
    Set<Object> seen = new HashSet<>();
    List<@Nullable Object[]> rows = new ArrayList<>();
    sorted(made, order)
        .map(Keyed::value)
        .filter(each -> select.distinctOn() == null || seen.add(each.identity()))
        .forEach(each -> rows.add(each.row().toArray()));
    return rows;
  }

  private Keyed<Made> output() {
    catalog.work.hold(0);
    List<@Nullable Object> row = catalog.work.kept(outputs);
    List<@Nullable Object> keys = valuesOf(sortKeys, row);
    Object identity =
        distinctKeys.isEmpty()
            ? select.distinctOn() == null ? row : keyOf(row)
            : keyOf(valuesOf(distinctKeys, row));
    return new Keyed<>(keys, new Made(row, identity));
  }

  private List<@Nullable Object> valuesOf(List<Output> keys, List<@Nullable Object> row) {
    return catalog.work.kept(keys.stream().map(key -> key.in(row)).toList());
  }

  private Object keyOf(List<@Nullable Object> values) {
    return Values.keyOf(values, catalog.work);
  }

  private List<Group> groups() {
    Map<Object, List<Tuple>> byKey = new LinkedHashMap<>();
    if (grouped && groupKeys.isEmpty()) {
      byKey.put(List.of(), new ArrayList<>());
    }
    scan.forEach(() -> {
      catalog.work.hold(scope.ranges.size() / 4 + 4);
      Object key = grouped ? keyOf(catalog.work.kept(groupKeys)) : byKey.size();
      List<@Nullable Object[]> rows = new ArrayList<>(scope.ranges.size());
      scope.ranges.forEach(range -> rows.add(range.row));
      byKey.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(new Tuple(rows));
    });
    List<Group> groups = new ArrayList<>();
    for (List<Tuple> tuples : byKey.values()) {
      catalog.work.grow((long) Long.BYTES * windows.size());
      enter(new Group(tuples, new long[windows.size()]));
      if (having.holds()) {
        groups.add(current);
      }
    }
    return groups;
  }

  private void rank(List<Group> groups, int index) {
    Window window = windows.get(index);
    Map<Object, List<Keyed<Group>>> partitions = new HashMap<>();
    for (Group group : groups) {
      enter(group);
      partitions
          .computeIfAbsent(keyOf(catalog.work.kept(window.partition())), _ -> new ArrayList<>())
          .add(new Keyed<>(catalog.work.kept(window.keys()), group));
    }
    String function = window.syntax().name();
    for (List<Keyed<Group>> partition : partitions.values()) {
      List<Keyed<Group>> rows = sorted(partition, window.syntax().order()).toList();
      long rank = 0;
      for (int i = 0; i < rows.size(); i++) {
        if (i == 0
            || function.equals("row_number")
            || !rows.get(i).keys().equals(rows.get(i - 1).keys())) {
          rank = function.equals("dense_rank") ? rank + 1 : i + 1;
        }
        rows.get(i).value().ranks()[index] = rank;
      }
    }
  }

  /** Several sets advance together, and the shorter ones end in nulls. */
  private void forEachElement(Runnable action) {
    List<List<?>> lists = new ArrayList<>();
    catalog
        .work
        .kept(sets)
        .forEach(set -> lists.add(set instanceof List<?> list ? list : List.of()));
    int count = lists.stream().mapToInt(List::size).max().orElse(1);
    for (int i = 0; i < count; i++) {
      elements = new ArrayList<>();
      for (List<?> list : lists) {
        elements.add(i < list.size() ? list.get(i) : null);
      }
      action.run();
    }
  }
}
