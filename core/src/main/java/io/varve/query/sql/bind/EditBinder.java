package io.varve.query.sql.bind;

import io.varve.base.Interval;
import io.varve.query.plan.Aggregate;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.sql.expr.AssignmentCast;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Scope;
import io.varve.query.sql.expr.Stages;
import io.varve.query.sql.expr.TimePredicates;
import io.varve.query.sql.operator.Operator.Scan;
import io.varve.query.sql.operator.Operator.Stage;
import io.varve.query.sql.operator.Subquery;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.query.sql.parse.Statement;
import io.varve.query.sql.relation.Source;
import io.varve.query.sql.run.JobPlan;
import io.varve.query.sql.run.ReplacePlan;
import io.varve.schema.Column;
import io.varve.schema.Granularity;
import io.varve.schema.TableSchema;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDelete;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlUpdate;
import org.jspecify.annotations.Nullable;

/** Binds a DELETE or an UPDATE as two queries: one counts its rows, and one rewrites a segment. */
public final class EditBinder {
  static final String SET = "SET";

  /** No row is that far from 1970, and the end of a bucket cannot overflow within it. */
  private static final long FARTHEST_TIME = 1L << 60;

  private final QueryBinder queries;
  private final Binding binding;
  private final Function<String, @Nullable TableSchema> tables;

  public EditBinder(QueryBinder queries, Function<String, @Nullable TableSchema> tables) {
    this.queries = queries;
    this.binding = queries.binding();
    this.tables = tables;
  }

  public ReplacePlan bind(Statement.Edit edit) {
    if (edit.statement() instanceof SqlUpdate update) {
      return bind(update.getTargetTable(), update.getAlias(), update.getCondition(), update);
    }
    SqlDelete delete = (SqlDelete) edit.statement();
    return bind(delete.getTargetTable(), delete.getAlias(), delete.getCondition(), null);
  }

  private ReplacePlan bind(
      SqlNode table,
      @Nullable SqlIdentifier alias,
      @Nullable SqlNode where,
      @Nullable SqlUpdate update) {
    if (!(table instanceof SqlIdentifier name)
        || !(QueryBinder.sourceNamed(name) instanceof Source.Table target)) {
      throw SqlErrors.invalid("A DELETE or an UPDATE must name a table");
    }
    TableSchema schema = tables.apply(target.name());
    if (schema == null) {
      throw SqlErrors.invalid("Table " + target + " not found");
    }
    Scope scope =
        Scope.of(
            alias == null ? List.of(Source.Table.SCHEMA, target.name()) : alias.names,
            schema.columns());
    Scan rows = new Scan(target, schema.columns());
    ExprBinder conditions = ExprBinder.ofRows(queries, "WHERE", scope);
    List<Expr> terms =
        termsOf(where).stream().map(conditions::condition).map(TimePredicates::simplify).toList();
    // The lock is taken before any subquery runs, so only the other terms may narrow it.
    List<Expr> certain = terms.stream().filter(term -> !Subquery.isIn(term)).toList();
    Expr matches = terms.isEmpty() ? Exprs.TRUE : Exprs.and(terms);
    Select rewrite =
        update == null
            ? Stages.project(either(matches, Exprs.FALSE, Exprs.TRUE), unchanged(schema, scope))
            : Stages.project(null, updated(update, matches, scope, schema));
    JobPlan counting = counting(rows, matches);
    return new ReplacePlan(
        target.name(),
        bucketsOf(
            (certain.size() == terms.size() ? counting : counting(rows, Exprs.andIfAny(certain)))
                .query()
                .timeRange(),
            schema),
        binding.jobPlan(
            new BoundQuery(
                new Stage(rows, rewrite), schema.columns().stream().map(Column::name).toList())),
        new ReplacePlan.Edit(update == null, counting),
        List.of());
  }

  /** One for each id, so null for a dropped column. */
  private static List<Expr> unchanged(TableSchema schema, Scope scope) {
    List<Expr> all = new ArrayList<>(scope.exprs());
    for (int id : schema.droppedIds()) {
      all.add(id, Exprs.nullOf(schema.columns().get(id).type()));
    }
    return all;
  }

  private static List<SqlNode> termsOf(@Nullable SqlNode where) {
    return where instanceof SqlCall and && and.getKind() == SqlKind.AND
        ? OperatorBinder.terms(and)
        : Stream.ofNullable(where).toList();
  }

  private JobPlan counting(Scan rows, @Nullable Expr filter) {
    Select count = Stages.group(filter, List.of(), List.of(Aggregate.countRows()));
    return binding.jobPlan(new BoundQuery(new Stage(rows, count), List.of("matches")));
  }

  private List<Expr> updated(SqlUpdate update, Expr matches, Scope scope, TableSchema schema) {
    List<Expr> outputs = unchanged(schema, scope);
    Set<String> seen = new HashSet<>();
    for (int i = 0; i < update.getTargetColumnList().size(); i++) {
      List<String> parts = ((SqlIdentifier) update.getTargetColumnList().get(i)).names;
      String name = parts.getLast();
      Expr old = scope.qualified(parts.subList(0, parts.size() - 1)).require(name);
      if (name.equals(Column.TIME.name())) {
        throw SqlErrors.invalid("An UPDATE cannot set __time: move rows with a REPLACE");
      }
      if (schema.isInIdentity(schema.indexOf(name))) {
        throw SqlErrors.invalid(
            "An UPDATE cannot set %s, which is part of a unique table's identity: use a REPLACE"
                .formatted(name));
      }
      if (!seen.add(name)) {
        throw SqlErrors.invalid("The UPDATE sets the column " + name + " twice");
      }
      int index = schema.indexOf(name);
      Expr value =
          ExprBinder.ofRows(queries, SET, scope)
              .bind(Objects.requireNonNull(update.getSourceExpressionList().get(i)));
      outputs.set(
          index,
          either(
              matches,
              AssignmentCast.of(
                  value, Exprs::columnOf, schema.columns().get(index), binding.coercion()),
              old));
    }
    return outputs;
  }

  /** A row for which the condition is null does not match. */
  private static Expr either(Expr condition, Expr matched, Expr otherwise) {
    return new Expr.Case(List.of(condition), List.of(matched), otherwise, otherwise.type());
  }

  private static Interval bucketsOf(Interval times, TableSchema schema) {
    Granularity granularity = schema.segmentGranularity();
    long first = Math.min(times.start(), FARTHEST_TIME);
    long last = Math.max(Math.max(first, -FARTHEST_TIME), times.end() - 1);
    return new Interval(
        first < -FARTHEST_TIME ? Long.MIN_VALUE : granularity.floor(first),
        last > FARTHEST_TIME ? Long.MAX_VALUE : granularity.bucketOf(last).end());
  }
}
