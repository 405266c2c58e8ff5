package io.varve.query.sql.bind;

import io.varve.base.Interval;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Value;
import io.varve.query.sql.expr.AssignmentCast;
import io.varve.query.sql.expr.Coercion;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Scope;
import io.varve.query.sql.expr.TimePredicates;
import io.varve.query.sql.operator.Operator.Scan;
import io.varve.query.sql.operator.Operators;
import io.varve.query.sql.operator.Plan;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.query.sql.parse.Statement;
import io.varve.query.sql.relation.Source;
import io.varve.query.sql.run.JobPlan;
import io.varve.query.sql.run.ReplacePlan;
import io.varve.schema.Column;
import io.varve.schema.Granularity;
import io.varve.schema.TableSchema;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** Binds a REPLACE: its interval, and its query's outputs to the target's columns by name. */
public final class ReplaceBinder {
  private final QueryBinder queries;
  private final Binding binding;
  private final Function<String, @Nullable TableSchema> tables;

  public ReplaceBinder(QueryBinder queries, Function<String, @Nullable TableSchema> tables) {
    this.queries = queries;
    this.binding = queries.binding();
    this.tables = tables;
  }

  public ReplacePlan bind(Statement.Replace statement) {
    if (!(statement.target() instanceof SqlIdentifier name)
        || !(QueryBinder.sourceNamed(name) instanceof Source.Table target)) {
      throw SqlErrors.invalid("REPLACE INTO must name a table");
    }
    TableSchema schema = tables.apply(target.name());
    if (schema == null) {
      throw SqlErrors.invalid("Table " + target + " not found: create it before a REPLACE");
    }
    SqlNode overwrite = statement.overwrite();
    if (overwrite != null && schema.keyed()) {
      throw SqlErrors.invalid("A dimension table has no time: write OVERWRITE ALL");
    }
    Interval interval =
        overwrite == null ? Interval.ALL : interval(overwrite, schema.segmentGranularity());
    BoundQuery query = queries.bind(statement.query());
    if (Operators.belowStages(query.last()) instanceof Scan(Source.Nothing _, _)) {
      throw SqlErrors.unsupported("A REPLACE that reads no table");
    }
    JobPlan rows = binding.jobPlan(shapedAs(target, schema, query));
    requireUncrossed(target, schema, rows.plan());
    List<String> leftOut =
        schema.listedColumns().stream()
            .map(Column::name)
            .filter(column -> !query.names().contains(column))
            .toList();
    return new ReplacePlan(target.name(), interval, rows, null, leftOut);
  }

  /** Columns go by their names, and a snapshot has those of its time. */
  private void requireUncrossed(Source.Table target, TableSchema schema, Plan plan) {
    for (Scan scan : plan.scans()) {
      if (!(scan.source() instanceof Source.Table read) || read.snapshot() == null) {
        continue;
      }
      TableSchema then = Objects.requireNonNull(tables.apply(read.name()));
      for (int id : schema.liveIds()) {
        String column = schema.columns().get(id).name();
        int was = then.indexOf(column);
        if (was > 0
            && was != id
            && was < schema.columns().size()
            && !schema.isDropped(was)
            && schema.columns().get(was).hasHad(column)
            && Operators.copiedFrom(read.name(), plan.root(), id, 0)
                .anyMatch(place -> place == was)) {
          throw SqlErrors.invalid(
              "The column %1$s of %2$s is called %3$s in %4$s now, and another has its name. List the columns with today's names, as in %1$s AS %3$s"
                  .formatted(column, read.spelled(), schema.columns().get(was).name(), target));
        }
      }
    }
  }

  private BoundQuery shapedAs(Source.Table target, TableSchema schema, BoundQuery query) {
    List<Column> columns = schema.columns();
    List<String> names = columns.stream().map(Column::name).toList();
    checkNames(query.names(), schema.listedColumns().stream().map(Column::name).toList());
    Relation rows = query.asRelation(List.of());
    List<Expr> row = rowOf(schema, rows.scope()::find, rows::storedAt, binding.coercion());
    // Rows may be older than a column's NOT NULL, and can keep what they have.
    List<Expr> outputs =
        IntStream.range(0, row.size())
            .mapToObj(id ->
                rows.isCopy(row.get(id), target, id)
                    ? row.get(id)
                    : AssignmentCast.present(row.get(id), schema.columns().get(id)))
            .toList();
    return new BoundQuery(rows.giving(outputs), names);
  }

  /** A value for each of a table's columns, from those that are given by name. */
  static List<Expr> rowOf(
      TableSchema schema,
      Function<String, @Nullable Expr> given,
      ToIntFunction<Expr> stored,
      Coercion coercion) {
    return schema.columns().stream()
        .map(column ->
            schema.keyed() && column.equals(Column.TIME)
                ? new Expr.Literal(Value.ofTimestamp(0))
                : AssignmentCast.of(
                    Objects.requireNonNullElse(given.apply(column.name()), Exprs.NULL),
                    stored,
                    column,
                    coercion))
        .toList();
  }

  private static void checkNames(List<String> given, List<String> known) {
    Set<String> seen = new HashSet<>();
    for (String name : given) {
      if (!known.contains(name)) {
        throw SqlErrors.invalid(
            "The target has no column " + name + ": name each output with AS, from " + known);
      }
      if (!seen.add(name)) {
        throw SqlErrors.invalid("The query gives the column " + name + " twice");
      }
    }
    if (known.contains(Column.TIME.name()) && !seen.contains(Column.TIME.name())) {
      throw SqlErrors.invalid("The query of a REPLACE must give the column __time");
    }
  }

  private Interval interval(SqlNode overwrite, Granularity granularity) {
    Scope time = Scope.of(List.of(), List.of(Column.TIME));
    Expr condition = ExprBinder.ofRows(binding, "OVERWRITE WHERE", time).condition(overwrite);
    long start = Long.MIN_VALUE;
    long end = Long.MAX_VALUE;
    for (Expr term : Exprs.conjuncts(TimePredicates.simplify(pinned(condition)))) {
      Interval part = range(term);
      start = Math.max(start, part.start());
      end = Math.min(end, part.end());
    }
    if (start == Long.MIN_VALUE || end == Long.MAX_VALUE || start >= end) {
      throw SqlErrors.invalid("OVERWRITE WHERE must give __time a start and a later end");
    }
    Interval interval = new Interval(start, end);
    if (granularity.floor(start) != start || granularity.floor(end) != end) {
      throw SqlErrors.invalid(
          "OVERWRITE WHERE covers %s, which is not whole segment buckets of one %s"
              .formatted(interval, granularity.name().toLowerCase(Locale.ROOT)));
    }
    return interval;
  }

  /** In some zones, whether a day is one range of time depends on the day. */
  private Expr pinned(Expr expr) {
    return Exprs.isConstant(expr)
        ? new Expr.Literal(binding.literals().pin(expr))
        : Exprs.mapChildren(expr, this::pinned);
  }

  private Interval range(Expr term) {
    if (!(term instanceof Expr.Compare(var op, Expr.ColumnRef _, Expr bound))
        || !Exprs.isConstant(bound)) {
      throw SqlErrors.unsupported("An OVERWRITE WHERE other than one range of __time");
    }
    Value value = binding.literals().pin(bound);
    if (value.missing()) {
      throw SqlErrors.invalid("A bound of OVERWRITE WHERE is null");
    }
    long time = Math.min(value.bits(), Long.MAX_VALUE - 1);
    return switch (op) {
      case GE -> new Interval(time, Long.MAX_VALUE);
      case GT -> new Interval(time + 1, Long.MAX_VALUE);
      case LT -> new Interval(Long.MIN_VALUE, time);
      case LE -> new Interval(Long.MIN_VALUE, time + 1);
      case EQ, NE -> throw SqlErrors.unsupported("An OVERWRITE WHERE with = or <> on __time");
    };
  }
}
