package io.varve.query.sql.bind;

import io.varve.base.Interval;
import io.varve.query.plan.Aggregate;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.plan.Value;
import io.varve.query.sql.expr.AssignmentCast;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Scope;
import io.varve.query.sql.expr.Stages;
import io.varve.query.sql.expr.TimePredicates;
import io.varve.query.sql.expr.Typed;
import io.varve.query.sql.operator.Operator.Scan;
import io.varve.query.sql.operator.Operator.Stage;
import io.varve.query.sql.operator.Operator.Union;
import io.varve.query.sql.operator.Subquery;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.query.sql.parse.Statement;
import io.varve.query.sql.parse.Statement.Action;
import io.varve.query.sql.parse.Statement.Action.Rows;
import io.varve.query.sql.parse.Statement.Action.Verb;
import io.varve.query.sql.relation.Source;
import io.varve.query.sql.run.JobPlan;
import io.varve.query.sql.run.ReplacePlan;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.TableSchema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/**
 * Binds a DELETE, an UPDATE or a MERGE. One that only deletes or only updates is two queries: one
 * counts its rows, and one rewrites a segment. Any other is a REPLACE of its buckets.
 */
public final class EditBinder {
  static final String SET = "SET";

  /** No row is that far from 1970, and the end of a bucket cannot overflow within it. */
  private static final long FARTHEST_TIME = 1L << 60;

  private final QueryBinder queries;
  private final Binding binding;
  private final Statement.Edit edit;
  private final TableSchema schema;
  private final Source.Table target;
  private final Scan rows;
  private final Scope own;

  /** An action, with its values by the ids of their columns. */
  private record Clause(Rows rows, Verb verb, Expr condition, Map<Integer, Expr> values) {
    Stream<Expr> exprs() {
      return Stream.concat(Stream.of(condition), values.values().stream());
    }

    /**
     * As it applies to a row of the table, of which {@code matched} says whether it has a match.
     */
    Clause on(Expr matched, UnaryOperator<Expr> reading) {
      Expr applies = rows == Rows.MATCHED ? matched : new Expr.Not(matched);
      Map<Integer, Expr> read = new TreeMap<>(values);
      read.replaceAll((_, value) -> reading.apply(value));
      return new Clause(
          rows,
          verb,
          condition.equals(Exprs.TRUE)
              ? applies
              : either(applies, reading.apply(condition), Exprs.FALSE),
          read);
    }
  }

  public EditBinder(
      QueryBinder queries, Function<String, @Nullable TableSchema> tables, Statement.Edit edit) {
    this.queries = queries;
    this.binding = queries.binding();
    this.edit = edit;
    List<SqlNode> names =
        edit.target() instanceof SqlCall as && as.getKind() == SqlKind.AS
            ? as.getOperandList()
            : List.of(edit.target());
    if (names.size() > 2
        || !(names.getFirst() instanceof SqlIdentifier name)
        || !(QueryBinder.sourceNamed(name) instanceof Source.Table table)) {
      throw SqlErrors.invalid("A DELETE, an UPDATE or a MERGE must name a table");
    }
    TableSchema found = tables.apply(table.name());
    if (found == null) {
      throw SqlErrors.invalid("Table " + table + " not found");
    }
    target = table;
    schema = found;
    rows = new Scan(target, schema.sqlColumns());
    own =
        Scope.of(
            names.size() == 1
                ? List.of(Source.Table.SCHEMA, target.name())
                : ((SqlIdentifier) names.getLast()).names,
            schema.sqlColumns());
  }

  public ReplacePlan bind() {
    if (edit.source() != null) {
      return withSource(
          new EditSource(queries.from(edit.source()), schema.columns().size(), binding.coercion()));
    }
    ExprBinder conditions = ExprBinder.ofRows(queries, "WHERE", own);
    List<Expr> terms =
        termsOf(edit.condition()).stream()
            .map(conditions::condition)
            .map(TimePredicates::simplify)
            .toList();
    Expr matches = terms.isEmpty() ? Exprs.TRUE : Exprs.and(terms);
    return editing(
        List.of(clause(edit.actions().getFirst(), own).on(matches, value -> value)),
        matches,
        terms);
  }

  private ReplacePlan withSource(EditSource source) {
    Scope both = Scope.joined(own, source.scope(), List.of(), List.of());
    termsOf(edit.condition())
        .forEach(term -> source.addTerm(term, ExprBinder.ofRows(queries, "The match", both)));
    List<Clause> all =
        edit.actions().stream()
            .map(action ->
                clause(
                    action,
                    switch (action.rows()) {
                      case MATCHED -> both;
                      case ONLY_IN_SOURCE -> source.scope();
                      case ONLY_IN_TARGET -> own;
                    }))
            .toList();
    EditSource.Numbered numbered =
        source.numbered(
            all.stream().flatMap(Clause::exprs).toList(),
            all.stream().anyMatch(clause -> clause.verb == Verb.INSERT));
    Expr match = numbered.match();
    List<Clause> changes =
        all.stream()
            .filter(clause -> clause.rows != Rows.ONLY_IN_SOURCE)
            .map(clause ->
                clause.on(new Expr.Not(new Expr.IsNull(match)), expr -> numbered.at(match, expr)))
            .toList();
    List<Expr> bounds =
        all.stream().anyMatch(clause -> clause.rows == Rows.ONLY_IN_TARGET)
            ? List.of()
            : source.termsOfTarget();
    List<Verb> verbs =
        all.stream().map(Clause::verb).filter(verb -> verb != Verb.NOTHING).distinct().toList();
    if (verbs.isEmpty()) {
      throw SqlErrors.invalid("The MERGE has no UPDATE, DELETE or INSERT");
    }
    if (verbs.size() == 1 && verbs.getFirst() != Verb.INSERT) {
      Expr changed =
          chosen(
              changes,
              clause -> clause.verb == Verb.NOTHING ? Exprs.FALSE : Exprs.TRUE,
              Exprs.FALSE);
      return editing(
          changes, Exprs.and(Stream.concat(bounds.stream(), Stream.of(changed)).toList()), bounds);
    }
    return replacing(
        changes,
        all.stream().filter(clause -> clause.rows == Rows.ONLY_IN_SOURCE).toList(),
        numbered,
        intervalOf(bounds));
  }

  private ReplacePlan editing(List<Clause> changes, Expr matches, List<Expr> terms) {
    boolean deletes = changes.stream().anyMatch(clause -> clause.verb == Verb.DELETE);
    return new ReplacePlan(
        target.name(),
        intervalOf(terms),
        planOf(Stage.projecting(rows, deletes ? kept(changes) : null, updated(changes))),
        new ReplacePlan.Edit(deletes, counting(matches)),
        List.of());
  }

  private ReplacePlan replacing(
      List<Clause> changes, List<Clause> inserts, EditSource.Numbered source, Interval interval) {
    List<Expr> filter = new ArrayList<>();
    Expr time = rows.columns().getFirst();
    if (interval.start() != Long.MIN_VALUE) {
      filter.add(
          new Expr.Compare(
              Expr.Compare.Op.GE, time, new Expr.Literal(Value.ofTimestamp(interval.start()))));
    }
    if (interval.end() != Long.MAX_VALUE) {
      filter.add(
          new Expr.Compare(
              Expr.Compare.Op.LT, time, new Expr.Literal(Value.ofTimestamp(interval.end()))));
    }
    if (changes.stream().anyMatch(clause -> clause.verb == Verb.DELETE)) {
      filter.add(kept(changes));
    }
    Stage result = Stage.projecting(rows, Exprs.andIfAny(filter), updated(changes));
    if (inserts.stream().anyMatch(clause -> clause.verb == Verb.INSERT)) {
      Expr wanted =
          chosen(
              inserts,
              clause -> clause.verb == Verb.INSERT ? Exprs.TRUE : Exprs.FALSE,
              Exprs.FALSE);
      List<Expr> values =
          valuesOf(
              inserts,
              Exprs.map(rows.columns(), column -> Typed.like(column, Exprs.nullOf(column.type()))));
      result = Stage.of(new Union(List.of(result, source.unmatched(rows, wanted, values))));
    }
    return new ReplacePlan(target.name(), interval, planOf(result), null, List.of());
  }

  private static Expr kept(List<Clause> changes) {
    return chosen(
        changes, clause -> clause.verb == Verb.DELETE ? Exprs.FALSE : Exprs.TRUE, Exprs.TRUE);
  }

  /** One for each id, so null for a dropped column. */
  private List<Expr> updated(List<Clause> changes) {
    List<Expr> unchanged = new ArrayList<>(rows.columns());
    for (int id : schema.droppedIds()) {
      unchanged.set(id, Exprs.nullOf(schema.columns().get(id).type()));
    }
    return valuesOf(changes, unchanged);
  }

  private static List<Expr> valuesOf(List<Clause> clauses, List<Expr> otherwise) {
    return IntStream.range(0, otherwise.size())
        .mapToObj(id ->
            clauses.stream().noneMatch(clause -> clause.values.containsKey(id))
                ? otherwise.get(id)
                : chosen(
                    clauses,
                    clause -> clause.values.getOrDefault(id, otherwise.get(id)),
                    otherwise.get(id)))
        .toList();
  }

  /** A value of the first clause whose condition is true. A null one does not count. */
  private static Expr chosen(List<Clause> clauses, Function<Clause, Expr> value, Expr otherwise) {
    return new Expr.Case(
        clauses.stream().map(Clause::condition).toList(),
        clauses.stream().map(value).toList(),
        otherwise,
        otherwise.type());
  }

  private static Expr either(Expr condition, Expr matched, Expr otherwise) {
    return new Expr.Case(List.of(condition), List.of(matched), otherwise, otherwise.type());
  }

  private Clause clause(Action action, Scope scope) {
    Expr condition =
        action.condition() == null
            ? Exprs.TRUE
            : ExprBinder.ofRows(queries, "WHEN", scope).condition(action.condition());
    List<Expr> values = ExprBinder.ofRows(queries, SET, scope).bindAll(action.values());
    List<String> names =
        action.verb() == Verb.INSERT && action.columns().isEmpty()
            ? own.names()
            : action.columns().stream().map(this::nameOf).toList();
    if (names.size() != values.size()) {
      throw SqlErrors.invalid(
          "The INSERT gives %d values for the columns %s".formatted(values.size(), names));
    }
    Map<String, Expr> given = new HashMap<>();
    for (int i = 0; i < names.size(); i++) {
      if (given.put(names.get(i), values.get(i)) != null) {
        throw SqlErrors.invalid(
            "The %s sets the column %s twice".formatted(action.verb(), names.get(i)));
      }
    }
    return new Clause(
        action.rows(),
        action.verb(),
        condition,
        action.verb() == Verb.INSERT ? inserted(given) : set(given));
  }

  private String nameOf(SqlNode column) {
    List<String> parts = ((SqlIdentifier) column).names;
    var _ = own.qualified(parts.subList(0, parts.size() - 1)).require(parts.getLast());
    return parts.getLast();
  }

  private Map<Integer, Expr> set(Map<String, Expr> given) {
    Map<Integer, Expr> values = new TreeMap<>();
    given.forEach((name, value) -> {
      int id = schema.indexOf(name);
      if (id == 0) {
        throw SqlErrors.invalid("An UPDATE cannot set __time: move rows with a REPLACE");
      }
      if (schema.isInIdentity(id)) {
        throw SqlErrors.invalid(
            "An UPDATE cannot set %s, which is part of %s: use a REPLACE"
                .formatted(name, schema.keyed() ? "the table's key" : "a unique table's identity"));
      }
      Expr fitted =
          AssignmentCast.of(value, this::storedAt, schema.columns().get(id), binding.coercion());
      values.put(id, AssignmentCast.present(fitted, schema.columns().get(id)));
    });
    return values;
  }

  private int storedAt(Expr value) {
    return Exprs.columnOf(value) < schema.columns().size() ? Exprs.columnOf(value) : -1;
  }

  private Map<Integer, Expr> inserted(Map<String, Expr> given) {
    InsertBinder.requireGiven(schema, given.keySet());
    given.replaceAll((name, value) ->
        schema.columns().get(schema.indexOf(name)).type() == ColumnType.TIMESTAMP
                && Exprs.isConstant(value)
                && Typed.isText(value)
            ? binding.coercion().cast(value, ColumnType.TIMESTAMP)
            : value);
    List<Expr> row = ReplaceBinder.rowOf(schema, given::get, _ -> -1, binding.coercion());
    return IntStream.range(0, row.size())
        .boxed()
        .collect(
            Collectors.toMap(
                id -> id, id -> AssignmentCast.present(row.get(id), schema.columns().get(id))));
  }

  private static List<SqlNode> termsOf(@Nullable SqlNode where) {
    return where instanceof SqlCall and && and.getKind() == SqlKind.AND
        ? OperatorBinder.terms(and)
        : Stream.ofNullable(where).toList();
  }

  private JobPlan planOf(Stage result) {
    return binding.jobPlan(
        new BoundQuery(result, schema.columns().stream().map(Column::name).toList()));
  }

  private JobPlan counting(@Nullable Expr filter) {
    Select count = Stages.group(filter, List.of(), List.of(Aggregate.countRows()));
    return binding.jobPlan(new BoundQuery(new Stage(rows, count), List.of("matches")));
  }

  /** The lock is taken before any subquery runs, so only the other terms may narrow it. */
  private Interval intervalOf(List<Expr> terms) {
    List<Expr> certain = terms.stream().filter(term -> !Subquery.isIn(term)).toList();
    return bucketsOf(counting(Exprs.andIfAny(certain)).query().timeRange(), schema);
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
