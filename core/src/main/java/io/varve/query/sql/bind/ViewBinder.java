package io.varve.query.sql.bind;

import io.varve.query.exec.Limits;
import io.varve.query.sql.expr.Coercion;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.PendingComparison;
import io.varve.query.sql.operator.Operator;
import io.varve.query.sql.operator.Operators;
import io.varve.query.sql.operator.Plan;
import io.varve.query.sql.parse.Lexed;
import io.varve.query.sql.parse.Parser;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.query.sql.parse.Statement;
import io.varve.query.sql.relation.Schemas;
import io.varve.query.sql.relation.Source;
import io.varve.schema.Column;
import io.varve.schema.ColumnPast;
import io.varve.schema.ColumnType;
import io.varve.timeline.View;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/** Checks the query of a new view, and notes what its names mean. */
public record ViewBinder(Schemas schemas, Limits limits) {
  /** Two zones that no reading of a clock, and no start of an hour, is the same in. */
  private static final List<String> ZONES = List.of("UTC", "Asia/Kathmandu");

  /** {@code names} are those of its columns, or none to take the query's. */
  public View bind(String name, List<String> names, SqlQuery query) {
    if (!query.parameters().isEmpty()) {
      throw SqlErrors.invalid("A view's query can have no parameters");
    }
    Binding binding = bindingOf(query);
    if (!binding.statement().snapshots.isEmpty()) {
      throw SqlErrors.invalid(
          "A view's query cannot name a snapshot: put AT SNAPSHOT after the view's name where you read it");
    }
    Plan plan = planOf(binding);

    boolean readsZone =
        plan.operators().stream().anyMatch(ViewBinder::convertsLater)
            || ZONES.stream()
                    .map(zone ->
                        bindingOf(
                            new SqlQuery(query.sql(), List.of(), zone, query.now())
                                .withPostgres(query.postgres())))
                    .map(other -> planOf(other).root())
                    .distinct()
                    .count()
                > 1;
    return new View(
        name,
        query.sql(),
        named(plan.columns(), names),
        binding.views().named().stream().map(source -> inputOf(source, plan)).toList(),
        readsZone ? query.zone() : null,
        binding.literals().readsNow(),
        query.postgres());
  }

  /** Text that comes of another part is read as a time only once that part has run. */
  private static boolean convertsLater(Operator operator) {
    return (operator instanceof Operator.Join join
            && join.keys().stream().anyMatch(key -> key.left().type() != key.right().type()))
        || Operators.exprsOf(operator)
            .anyMatch(expr ->
                Exprs.contains(
                    expr,
                    part ->
                        part instanceof PendingComparison
                            && part.children().stream()
                                .anyMatch(side -> side.type() == ColumnType.TIMESTAMP)));
  }

  private Binding bindingOf(SqlQuery query) {
    return Binding.of(Lexed.of(query).within(limits), Coercion.Use.QUERY);
  }

  private Plan planOf(Binding binding) {
    if (!(Parser.parse(binding.statement()) instanceof Statement.Query text) || text.explain()) {
      throw SqlErrors.invalid("A view takes a SELECT");
    }
    BoundQuery query =
        new QueryBinder(binding, schemas).bind(text.query()).shown(binding.coercion());
    return binding.jobPlan(query).plan();
  }

  private static List<Column> named(List<Column> columns, List<String> names) {
    if (!names.isEmpty() && names.size() != columns.size()) {
      throw SqlErrors.invalid(
          names.size() + " names were given for " + columns.size() + " columns");
    }
    Map<String, Column> named = new LinkedHashMap<>();
    for (Column column : columns) {
      String name = names.isEmpty() ? column.name() : names.get(named.size());
      if (named.put(name, column.named(name, ColumnPast.NONE)) != null) {
        throw SqlErrors.invalid("The view has the column " + name + " twice: name each with AS");
      }
    }
    return List.copyOf(named.values());
  }

  private View.Input inputOf(Source source, Plan plan) {
    if (!(source instanceof Source.Table(String name))) {
      throw SqlErrors.unsupported("A view of " + source);
    }
    View inner = schemas.view(name);
    if (inner != null) {
      return new View.Input(
          name,
          0,
          inner.columnNames().stream().map(each -> new View.Field(each, -1, true)).toList());
    }
    List<Column> columns = Objects.requireNonNull(schemas.columns(source));
    BitSet read = plan.columnsRead(name);
    return new View.Input(
        name,
        schemas.idOf(name),
        IntStream.range(0, columns.size())
            .filter(id -> !columns.get(id).dropped())
            .mapToObj(id ->
                new View.Field(columns.get(id).name(), id, read.get(id), columns.get(id).kind()))
            .toList());
  }
}
