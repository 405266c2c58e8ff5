package io.varve.query.sql.bind;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.plan.Expr;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Scope;
import io.varve.query.sql.expr.TimePredicates;
import io.varve.query.sql.expr.Typed;
import io.varve.query.sql.operator.Operator;
import io.varve.query.sql.operator.Operator.Scan;
import io.varve.query.sql.parse.Parser;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.query.sql.parse.Statement;
import io.varve.query.sql.relation.Schemas;
import io.varve.query.sql.relation.Source;
import io.varve.query.sql.relation.ViewsRead;
import io.varve.schema.Alteration;
import io.varve.schema.Column;
import io.varve.timeline.NamedSnapshot;
import io.varve.timeline.View;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Resolves one statement's names of tables, and puts the query of each view in its place. */
public final class Views {
  private final Map<Reading, NamedQuery> bound = new LinkedHashMap<>();
  private final Map<String, Long> tables = new HashMap<>();
  private final Set<Source> named = new LinkedHashSet<>();
  private final Set<String> scannedByName = new HashSet<>();

  /** The view whose text is being bound. */
  private @Nullable Reading within;

  /** {@code snapshot} is the one at which its tables are read, if the statement names one. */
  private record Reading(View view, @Nullable String snapshot) {}

  Views() {}

  ViewsRead read() {
    if (bound.isEmpty()) {
      return ViewsRead.NONE;
    }
    Set<String> onlyThroughViews = new HashSet<>(tables.keySet());
    onlyThroughViews.removeAll(scannedByName);
    return new ViewsRead(
        bound.keySet().stream().map(Reading::view).distinct().toList(),
        Map.copyOf(tables),
        onlyThroughViews);
  }

  /** The tables and the views that the statement's own text names. */
  Set<Source> named() {
    return named;
  }

  boolean readThrough(Source table) {
    return table instanceof Source.Table(String name) && tables.containsKey(name);
  }

  boolean isView(String written, Schemas schemas) {
    return within == null ? schemas.view(written) != null : within.view.readsView(written);
  }

  /** A hidden table is refused at once, since later errors would tell of its columns. */
  Relation relation(Binding binding, Schemas schemas, Source source, List<String> qualifier) {
    if (within != null) {
      return inputOf(within, binding, schemas, source, qualifier);
    }
    if (new RowFilters(binding).hides(source)) {
      throw RowFilters.notFound(source);
    }
    named.add(source);
    if (source instanceof Source.Table table) {
      View view = schemas.view(table.table());
      if (view != null) {
        return expanded(new Reading(view, table.snapshot()), binding, schemas, qualifier);
      }
      scannedByName.add(table.name());
    }
    List<Column> columns = schemas.columns(source);
    if (columns == null) {
      throw RowFilters.notFound(source);
    }
    return Relation.of(new Scan(source, columns), Scope.of(qualifier, columns));
  }

  /** A table or a view as another view's text knows it. */
  private Relation inputOf(
      Reading outer, Binding binding, Schemas schemas, Source written, List<String> qualifier) {
    View.Input input = outer.view.input(written.toString());
    if (input == null) {
      throw RowFilters.notFound(written);
    }
    List<String> names = input.fields().stream().map(View.Field::name).toList();
    if (input.isView()) {
      View inner = schemas.view(input.name());
      if (inner == null) {
        throw RowFilters.notFound(written);
      }
      Relation all = expanded(new Reading(inner, outer.snapshot), binding, schemas, qualifier);
      Scope known = new Scope(qualifier, names, names.stream().map(all.scope()::require).toList());
      return new Relation(all.rows(), all.filter(), known, all.order());
    }
    View.Holder holder = holderOf(input, outer.snapshot, schemas);
    String name = schemas.nameOf(holder.table(), outer.snapshot);
    if (name == null) {
      throw SqlErrors.invalid("The table that it calls " + written + " is not among those read");
    }
    tables.put(name, holder.table());
    Source.Table table = new Source.Table(name);
    List<Column> columns = Objects.requireNonNull(schemas.columns(table));
    List<Expr> values = holder.fields().stream().map(field -> valueOf(field, columns)).toList();
    Scan scan = new Scan(table, columns);
    // The plan adds a tenant's filter under the scan's own name. No rename may lift another.
    List<Expr> filters =
        input.names().stream()
            .filter(other -> !other.equals(table.table()))
            .flatMap(other -> Stream.ofNullable(new RowFilters(binding).under(other, scan)))
            .toList();
    Operator rows =
        filters.isEmpty()
            ? scan
            : Operator.Stage.projecting(scan, Exprs.and(filters), scan.columns());
    return Relation.of(rows, new Scope(qualifier, names, values));
  }

  /** A snapshot from before a swap has today's table only as the draft that it was then. */
  private static View.Holder holderOf(
      View.Input input, @Nullable String snapshot, Schemas schemas) {
    List<View.Holder> holders = input.tablesSoFar();
    for (String name : input.names()) {
      long id = schemas.idOf(snapshot == null ? name : name + NamedSnapshot.AT + snapshot);
      if (id != 0) {
        return holders.stream()
            .filter(holder -> holder.table() == id)
            .findAny()
            .orElseThrow(() ->
                SqlErrors.invalid(
                    name + " was another table at that time: query that table, and not the view"));
      }
    }
    return holders.getLast();
  }

  /** A snapshot from before a widening has the same values as a narrower type. */
  private static Expr valueOf(View.Field field, List<Column> columns) {
    int id = field.id();
    if (id >= 0 && id < columns.size() && !columns.get(id).dropped()) {
      Column column = columns.get(id);
      Column read = field.isOfTheKindOf(column) ? column : Alteration.widest(column);
      if (field.isOfTheKindOf(read)) {
        return Typed.reference(id, read);
      }
    }
    if (field.needed()) {
      throw SqlErrors.invalid("Its table lacks the column that it calls " + field.name());
    }
    return Exprs.NULL;
  }

  /** A tenant's filter on it comes before all that may fail. */
  private Relation expanded(
      Reading reading, Binding binding, Schemas schemas, List<String> qualifier) {
    View view = reading.view;
    NamedQuery query =
        bound.computeIfAbsent(
            reading,
            _ -> new NamedQuery(() -> definition(reading, binding, schemas), binding.size()));
    Relation all = query.use().asRelation(qualifier);
    List<Expr> values = all.scope().exprs();
    Expr granted =
        new RowFilters(binding)
            .of(
                new Source.Table(view.name()),
                () -> new Scope(List.of(), view.columnNames(), Exprs.references(values)));
    if (granted == null) {
      return all;
    }
    Expr own = TimePredicates.simplify(Exprs.substitute(granted, values::get));
    List<Expr> terms = new ArrayList<>(Exprs.termsOf(all.filter()));
    terms.add(Exprs.mayFail(own) ? terms.size() : 0, binding.size().checked(own));
    return new Relation(all.rows(), Exprs.and(terms), all.scope(), all.order());
  }

  private BoundQuery definition(Reading reading, Binding binding, Schemas schemas) {
    View view = reading.view;
    Reading around = within;
    within = reading;
    try {
      var text = (Statement.Query) Parser.parse(binding.literals().ofView(view.sql()));
      BoundQuery query =
          new QueryBinder(
                  binding.withPostgres(view.postgres()), schemas, Map.of(), true, List.of(), false)
              .bind(text.query());
      return new BoundQuery(query.last(), view.columnNames());
    } catch (VarveException failure) {
      if (failure.code().httpStatus() != ErrorCode.SQL_INVALID.httpStatus()) {
        throw failure;
      }
      String why =
          binding.statement().tenant() == null
              ? failure.getMessage()
              : "it does not fit the tables that the query reads";
      throw new VarveException(failure.code(), "View " + view.name() + " cannot be read: " + why);
    } finally {
      within = around;
    }
  }
}
