package io.varve.router.postgres.catalog;

import io.varve.query.sql.parse.SqlErrors;
import io.varve.router.postgres.catalog.Syntax.Alias;
import io.varve.router.postgres.catalog.Syntax.Body;
import io.varve.router.postgres.catalog.Syntax.Combination;
import io.varve.router.postgres.catalog.Syntax.Derived;
import io.varve.router.postgres.catalog.Syntax.Expr;
import io.varve.router.postgres.catalog.Syntax.From;
import io.varve.router.postgres.catalog.Syntax.Item;
import io.varve.router.postgres.catalog.Syntax.Order;
import io.varve.router.postgres.catalog.Syntax.Query;
import io.varve.router.postgres.catalog.Syntax.Select;
import io.varve.router.postgres.catalog.Syntax.Star;
import io.varve.router.postgres.catalog.Syntax.With;
import io.varve.router.postgres.types.Field;
import io.varve.router.postgres.types.PgType;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns a query and its subqueries into {@link Relation}s, for one run. */
final class QueryCompiler {
  final Catalog catalog;
  final Instant now = Instant.now();
  private final List<Term> parameters;
  private final IdentityHashMap<Term, Integer> placesOfParameters = new IdentityHashMap<>();
  private final ObjIntConsumer<PgType> uses;

  /** Each gets the ranges that are read by what is being compiled. */
  private final Deque<Set<Range>> listeners = new ArrayDeque<>();

  QueryCompiler(Catalog catalog, List<Term> parameters, ObjIntConsumer<PgType> uses) {
    this.uses = uses;
    this.catalog = catalog;
    this.parameters = parameters;
    parameters.forEach(term -> placesOfParameters.put(term, placesOfParameters.size()));
  }

  Term parameter(int index) {
    return parameters.get(index);
  }

  /** Notes the type that a term is used as, if it is a parameter. */
  void noteUse(Term term, PgType type) {
    Integer place = placesOfParameters.get(term);
    if (place != null) {
      uses.accept(type, place);
    }
  }

  <T> T noting(Set<Range> reads, Supplier<T> compilation) {
    listeners.push(reads);
    T compiled = compilation.get();
    listeners.pop();
    return compiled;
  }

  Term read(Scope.Column column) {
    listeners.forEach(reads -> reads.add(column.range()));
    return column.range().column(column.index());
  }

  Relation table(List<String> name, Scope scope) {
    Scope.Shared shared = name.size() == 1 ? scope.sharedAs(name.getFirst()) : null;
    if (shared == null) {
      return catalog.relation(name);
    }
    listeners.forEach(reads -> reads.addAll(shared.reads()));
    return shared.relation();
  }

  Relation subquery(Query query, Scope around) {
    return shared(() -> query(query, around), around).relation();
  }

  /** One that reads nothing from around it is computed only once. */
  private Scope.Shared shared(Supplier<Relation> compilation, Scope around) {
    Set<Range> reads = new HashSet<>();
    Relation relation = noting(reads, compilation);
    reads.removeIf(range -> !around.sees(range));
    return new Scope.Shared(reads.isEmpty() ? relation.kept() : relation, reads);
  }

  private Relation query(Query query, Scope around) {
    var scope = new Scope(around);
    for (With with : query.with()) {
      scope.shared.put(with.alias().name(), shared(() -> named(with, scope), scope));
    }
    Relation all = ordered(query.body(), query.order(), scope);
    var counts = new TermCompiler(this, scope, null);
    Term offset =
        query.offset() == null
            ? Term.NULL
            : counts.cast(counts.compile(query.offset()), PgType.INT8);
    Term limit =
        query.limit() == null ? Term.NULL : counts.cast(counts.compile(query.limit()), PgType.INT8);
    return new Relation(
        all.fields(),
        () -> {
          List<@Nullable Object[]> rows = all.rows().get();
          rows = rows.subList(count(offset, 0, rows.size()), rows.size());
          return rows.subList(0, count(limit, rows.size(), rows.size()));
        });
  }

  private static int count(Term term, int otherwise, int most) {
    Object value = term.value();
    return value == null ? otherwise : Math.clamp(Values.whole(value), 0, most);
  }

  private Relation ordered(Body body, List<Order> order, Scope scope) {
    if (body instanceof Select select) {
      return new Selection(this, select, order, scope).relation();
    }
    if (order.isEmpty()) {
      return unordered(body, scope);
    }
    var rows = new Query(List.of(), body, List.of(), null, null);
    From from = new Derived(rows, new Alias("", List.of()));
    return ordered(
        new Select(null, List.of(new Item(new Star(null), null)), from, null, List.of(), null),
        order,
        scope);
  }

  private Relation unordered(Body body, Scope scope) {
    return switch (body) {
      case Select select -> ordered(select, List.of(), scope);
      case Query query -> query(query, scope);
      case Syntax.Values(List<List<Expr>> rows) ->
          concatenated(rows.stream().map(row -> row(row, scope)).toList());
      case Combination set ->
          combined(set, unordered(set.left(), scope), unordered(set.right(), scope));
    };
  }

  private Relation row(List<Expr> values, Scope scope) {
    List<Item> items =
        IntStream.range(0, values.size())
            .mapToObj(i -> new Item(values.get(i), "column" + (i + 1)))
            .toList();
    return unordered(new Select(null, items, null, null, List.of(), null), scope);
  }

  private static List<Field> commonFields(List<Relation> parts) {
    List<Field> first = parts.getFirst().fields();
    if (parts.stream().anyMatch(part -> part.fields().size() != first.size())) {
      throw SqlErrors.invalid("Rows that are combined must have the same number of columns");
    }
    return IntStream.range(0, first.size())
        .mapToObj(i ->
            new Field(
                first.get(i).name(),
                Term.commonType(parts.stream().map(part -> part.fields().get(i).type()).toList())))
        .toList();
  }

  private Relation concatenated(List<Relation> parts) {
    List<Field> fields = commonFields(parts);
    return new Relation(
        fields,
        () -> {
          List<@Nullable Object[]> rows = new ArrayList<>();
          parts.forEach(part -> rows.addAll(rowsAs(fields, part)));
          return rows;
        });
  }

  List<@Nullable Object[]> rowsAs(List<Field> fields, Relation relation) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    for (@Nullable Object[] given : relation.rows().get()) {
      catalog.work.hold(fields.size() / 4);
      @Nullable Object[] row = new Object[fields.size()];
      for (int i = 0; i < row.length; i++) {
        row[i] = Values.cast(given[i], fields.get(i).type(), catalog);
      }
      rows.add(row);
    }
    return rows;
  }

  private Relation combined(Combination set, Relation left, Relation right) {
    Relation both = concatenated(List.of(left, right));
    boolean union = set.operator().equals("union");
    if (set.all() && !union) {
      throw SqlErrors.unsupported("EXCEPT ALL or INTERSECT ALL on the catalog");
    }
    return set.all()
        ? both
        : new Relation(
            both.fields(),
            () -> {
              List<@Nullable Object[]> rows = rowsAs(both.fields(), union ? both : left);
              if (!union) {
                Set<Object> others = new HashSet<>();
                rowsAs(both.fields(), right).forEach(row -> others.add(keyOf(row)));
                rows.removeIf(
                    row -> others.contains(keyOf(row)) == set.operator().equals("except"));
              }
              Set<Object> seen = new HashSet<>();
              rows.removeIf(row -> !seen.add(keyOf(row)));
              return rows;
            });
  }

  private Object keyOf(@Nullable Object[] row) {
    return Values.keyOf(Arrays.asList(row), catalog.work);
  }

  private Relation named(With with, Scope scope) {
    Body body = with.query().body();
    while (body instanceof Query inner) {
      body = inner.body();
    }
    return with.recursive() && body instanceof Combination set && set.operator().equals("union")
        ? recursive(with, set, scope)
        : query(with.query(), scope).renamed(with.alias().columns());
  }

  /** Runs a union's second part on the rows that it last gave, until it gives none. */
  private Relation recursive(With with, Combination union, Scope around) {
    Relation first = unordered(union.left(), around).renamed(with.alias().columns());
    var latest = new AtomicReference<List<@Nullable Object[]>>(List.of());
    var feedback = new Relation(first.fields(), () -> Objects.requireNonNull(latest.get()));
    var scope = new Scope(around);
    // To read this range, which has no columns, is to depend on the latest rows.
    scope.ranges.add(new Range("", new Relation(List.of(), List::of), catalog.work));
    scope.shared.put(with.alias().name(), new Scope.Shared(feedback, Set.copyOf(scope.ranges)));
    Set<Range> reads = new HashSet<>();
    Relation next = noting(reads, () -> unordered(union.right(), scope));
    if (!reads.containsAll(scope.ranges)) {
      return combined(union, first, next);
    }
    List<Field> fields = commonFields(List.of(first, next));
    return new Relation(
        fields,
        () -> {
          List<@Nullable Object[]> all = new ArrayList<>();
          Set<Object> seen = new HashSet<>();
          for (List<@Nullable Object[]> rows = rowsAs(fields, first);
              !rows.isEmpty();
              rows = rowsAs(fields, next)) {
            rows.removeIf(row -> !union.all() && !seen.add(keyOf(row)));
            all.addAll(rows);
            latest.set(rows);
          }
          return all;
        });
  }
}
