package io.varve.query.sql;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.varve.base.Interval;
import io.varve.base.Tenant;
import io.varve.base.VarveException;
import io.varve.query.exec.Limits;
import io.varve.query.exec.QueryMemory;
import io.varve.query.function.Times;
import io.varve.query.plan.TransformStep;
import io.varve.query.plan.Value;
import io.varve.query.sql.bind.Binding;
import io.varve.query.sql.bind.BoundQuery;
import io.varve.query.sql.bind.EditBinder;
import io.varve.query.sql.bind.InsertBinder;
import io.varve.query.sql.bind.QueryBinder;
import io.varve.query.sql.bind.ReplaceBinder;
import io.varve.query.sql.bind.TransformBinder;
import io.varve.query.sql.bind.ViewBinder;
import io.varve.query.sql.expr.Coercion;
import io.varve.query.sql.operator.Plan;
import io.varve.query.sql.parse.Lexed;
import io.varve.query.sql.parse.Parser;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.query.sql.parse.Statement;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.query.sql.relation.Schemas;
import io.varve.query.sql.relation.Source;
import io.varve.query.sql.relation.TimelineTables;
import io.varve.query.sql.run.Executor;
import io.varve.query.sql.run.JobPlan;
import io.varve.query.sql.run.PlanRunner;
import io.varve.query.sql.run.ReplacePlan;
import io.varve.query.sql.run.Template;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.TableSchema;
import io.varve.segment.column.RowBatch;
import io.varve.timeline.Timeline;
import io.varve.timeline.View;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/**
 * Plans queries, and remembers the plans by shape. Thread-safe.
 *
 * <p>Calcite runs once for a shape. The binder runs again for each new value of a literal that
 * shapes the plan, such as a period or a zone. Any other query only fills in a template.
 */
public final class SqlPlanner {
  /** The bound on each cache, in characters of SQL. */
  private static final int MAX_CACHED_CHARACTERS = 1 << 20;

  private static final int BYTES_A_CHARACTER = 40;
  private static final int ENTRY_OVERHEAD = 64;

  /** A job has no timeout, but its statement is first planned on a router that others need. */
  private static final Duration CHECKING_TIME = Duration.ofMinutes(1);

  private final Cache<Lexed.Shape, Parsed> shapes =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CACHED_CHARACTERS)
          .<Lexed.Shape, Parsed>weigher((_, parsed) -> parsed.weight)
          .build();
  private final Cache<Variant, Template> templates =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CACHED_CHARACTERS)
          .executor(Runnable::run)
          .<Variant, Template>weigher((variant, template) ->
              Math.max(variant.weight(), (int) (template.bytes() / BYTES_A_CHARACTER)))
          .build();

  private static final class Parsed {
    final Statement.Query statement;
    final int weight;

    /** The slots that shaped the latest plan. Only a hint: a template checks its own. */
    volatile List<Integer> pinnedSlots = List.of();

    Parsed(Statement.Query statement, int weight) {
      this.statement = statement;
      this.weight = weight;
    }
  }

  private record Variant(Parsed shape, String zone, @Nullable Long outerLimit, List<Value> pinned) {
    static Variant of(Parsed shape, Lexed query) {
      List<Value> pinned = new ArrayList<>();
      for (int slot : shape.pinnedSlots) {
        pinned.add(query.slots.get(slot));
      }
      return new Variant(shape, query.query.zone(), query.query.outerLimit(), pinned);
    }

    int weight() {
      return shape.weight
          + pinned.stream().mapToInt(value -> String.valueOf(value.text()).length()).sum();
    }
  }

  /**
   * The plan if a quick template fits, which takes microseconds and so suits an I/O thread; or
   * null.
   */
  public @Nullable PlannedQuery cached(Lexed query, Schemas schemas) {
    Template template = templateOf(query);
    return template != null && template.quick() && template.fits(query, schemas)
        ? template.fill(query)
        : null;
  }

  private @Nullable Template templateOf(Lexed query) {
    Parsed parsed = shapes.getIfPresent(query.shape);
    return parsed == null ? null : templates.getIfPresent(Variant.of(parsed, query));
  }

  /** The query's stages, or only its columns if its source is {@link Source.Compound}. */
  public PlannedQuery plan(Lexed query, Schemas schemas) {
    return fitting(query, schemas).fill(query);
  }

  /** The query's operators. */
  public Plan operators(Lexed query, Schemas schemas) {
    return fitting(query, schemas).plan();
  }

  private Template fitting(Lexed query, Schemas schemas) {
    Template known = templateOf(query);
    if (known != null && known.fits(query, schemas)) {
      return known;
    }
    Parsed parsed = parsed(query);
    Template template = bind(parsed.statement, query, schemas);
    parsed.pinnedSlots = template.pinnedSlots();
    templates.put(Variant.of(parsed, query), template);
    return template;
  }

  /** See {@link Executor#lastOf}. */
  public PlannedQuery resolve(Lexed query, Schemas schemas, PlanRunner runner) {
    return resolve(operators(query, schemas), query, schemas, runner);
  }

  /** The same, given the query's {@link #operators}. */
  public static PlannedQuery resolve(Plan plan, Lexed query, Schemas schemas, PlanRunner runner) {
    plan.views().requireUnmoved(query);
    try {
      return new Executor(query, plan.use(), schemas, runner).lastOf(plan);
    } catch (VarveException failure) {
      throw Limits.ofStep(failure);
    }
  }

  private Parsed parsed(Lexed query) {
    Times.zone(query.query.zone()); // Refuses an unknown zone.
    Parsed parsed = shapes.getIfPresent(query.shape);
    if (parsed == null) {
      Parsed fresh = parse(query); // Outside the cache's lock, as it can take a while.
      parsed = shapes.get(query.shape, _ -> fresh);
    }
    return parsed;
  }

  private static Template bind(Statement.Query statement, Lexed query, Schemas schemas) {
    Binding binding = Binding.of(query, Coercion.Use.QUERY);
    return new Template(
        binding.plan(bound(statement, binding, schemas), statement.explain()), binding.literals());
  }

  private static BoundQuery bound(Statement.Query statement, Binding binding, Schemas schemas) {
    BoundQuery bound =
        new QueryBinder(binding, schemas).bind(statement.query()).shown(binding.coercion());
    Long outerLimit = binding.statement().query.outerLimit();
    return outerLimit == null ? bound : bound.limitedTo(outerLimit);
  }

  private static Parsed parse(Lexed query) {
    if (Parser.parse(query) instanceof Statement.Query statement) {
      return new Parsed(statement, query.shape.length() + ENTRY_OVERHEAD);
    }
    throw SqlErrors.runsAsJob();
  }

  /** Plans a REPLACE, a DELETE or an UPDATE, within {@code memory}. */
  public static ReplacePlan planReplace(SqlQuery query, Timeline timeline, QueryMemory memory) {
    return planReplace(query, new TimelineTables(timeline, _ -> null), memory);
  }

  /** The same, with other views than the timeline's. */
  public static ReplacePlan planReplace(SqlQuery query, TimelineTables tables, QueryMemory memory) {
    return planReplace(query, tables::schema, tables, memory);
  }

  /** The same, where {@code tables} gives a schema, or null. */
  public static ReplacePlan planReplace(
      SqlQuery query, Function<String, @Nullable TableSchema> tables, QueryMemory memory) {
    Schemas schemas =
        source -> {
          TableSchema schema =
              source instanceof Source.Table(String name) ? tables.apply(name) : null;
          return schema == null ? null : schema.sqlColumns();
        };
    return planReplace(query, tables, schemas, memory);
  }

  private static ReplacePlan planReplace(
      SqlQuery query,
      Function<String, @Nullable TableSchema> tables,
      Schemas schemas,
      QueryMemory memory) {
    Lexed lexed = Lexed.ofJob(query).within(Limits.within(CHECKING_TIME).chargedTo(memory));
    QueryBinder queries = new QueryBinder(Binding.of(lexed, Coercion.Use.WRITE), schemas);
    return switch (Parser.parse(lexed)) {
      case Statement.Replace replace -> new ReplaceBinder(queries, tables).bind(replace);
      case Statement.Edit edit -> new EditBinder(queries, tables, edit).bind();
      default ->
          throw SqlErrors.invalid(
              "A task must be a REPLACE statement, a DELETE, an UPDATE or a MERGE: send queries to POST /v1/sql");
    };
  }

  /** The name of the table that a job's statement would change, or "" if it names none. */
  public static String targetOf(SqlQuery query, QueryMemory memory) {
    SqlNode target =
        switch (Parser.parse(
            Lexed.ofJob(query).within(Limits.within(CHECKING_TIME).chargedTo(memory)))) {
          case Statement.Replace replace -> replace.target();
          case Statement.Edit edit ->
              edit.target() instanceof SqlCall alias ? alias.operand(0) : edit.target();
          default -> null;
        };
    return target instanceof SqlIdentifier name ? name.names.getLast() : "";
  }

  /** See {@link ViewBinder#bind}. */
  public static View planView(
      String name, List<String> columns, SqlQuery query, Schemas schemas, QueryMemory memory) {
    return new ViewBinder(schemas, Limits.within(CHECKING_TIME).chargedTo(memory))
        .bind(name, columns, query);
  }

  /** Refuses in the query of an INSERT what a REPLACE's may not have either. */
  public static void checkInserted(SqlQuery query, Schemas schemas, QueryMemory memory) {
    Lexed lexed = Lexed.ofJob(query).within(Limits.within(CHECKING_TIME).chargedTo(memory));
    Binding binding = Binding.of(lexed, Coercion.Use.WRITE);
    var _ = binding.plan(bound(parse(lexed).statement, binding, schemas), false);
  }

  /** See {@link InsertBinder#values}. */
  public static RowBatch insertedValues(SqlQuery values, List<Column> targets, QueryMemory memory) {
    return inserting(values, targets, memory).values();
  }

  /** See {@link InsertBinder#fitted}. */
  public static RowBatch insertedRows(
      SqlQuery query, List<Column> given, RowBatch rows, List<Column> targets, QueryMemory memory) {
    return inserting(query, targets, memory).fitted(given, rows);
  }

  private static InsertBinder inserting(SqlQuery query, List<Column> targets, QueryMemory memory) {
    Lexed lexed = Lexed.ofJob(query).within(Limits.within(CHECKING_TIME).chargedTo(memory));
    return new InsertBinder(Binding.of(lexed, Coercion.Use.WRITE), targets);
  }

  /** See {@link TransformBinder#stepsOf}. */
  public static List<TransformStep> planTransform(TableSchema table) {
    return TransformBinder.stepsOf(table);
  }

  /**
   * Checks a new definition's SQL. The result takes the table's present definition, or null, and
   * refuses the {@link TransformBinder.Slip slips} that it does not have already.
   */
  public static Consumer<@Nullable TableSchema> checkTransform(TableSchema table) {
    List<TransformBinder.Slip> slips = TransformBinder.slipsOf(table);
    return current -> slips.forEach(slip -> slip.refuseUnlessIn(current));
  }

  /** As {@link #planReplace}, for a SELECT. It is widened, as a job is not tried twice. */
  public static JobPlan planExport(
      SqlQuery query, @Nullable Tenant tenant, Schemas tables, QueryMemory memory) {
    Limits limits = Limits.within(CHECKING_TIME).chargedTo(memory);
    Lexed lexed = Lexed.of(query, tenant).widened().within(limits);
    if (!(Parser.parse(lexed) instanceof Statement.Query statement) || statement.explain()) {
      throw SqlErrors.invalid("An export takes a SELECT");
    }
    Binding binding = Binding.of(lexed, Coercion.Use.QUERY);
    return binding.jobPlan(bound(statement, binding, tables));
  }

  /**
   * The table that a past export read, for a caller that knows one table and no parameter. It is
   * that one only if the query reads no other, and is empty if that cannot be told.
   */
  public static Optional<String> tableExportedBy(String sql, String known, TableSchema schema) {
    List<Source> read = new ArrayList<>();
    Source own = new Source.Table(known);
    Schemas tables =
        source -> {
          read.add(source);
          return source.equals(own) ? schema.columns() : null;
        };
    try {
      List<Value> nulls =
          Collections.nCopies(Lexed.countParameters(sql), Value.nullOf(ColumnType.STRING));
      var _ =
          planExport(
              new SqlQuery(sql, nulls, SqlQuery.DEFAULT_ZONE, 0),
              null,
              tables,
              QueryMemory.UNCOUNTED);
    } catch (VarveException _) {
      if (read.contains(own)) {
        return Optional.empty();
      }
    }
    return !read.isEmpty() && read.getFirst() instanceof Source.Table table
        ? Optional.of(table.table())
        : Optional.empty();
  }

  /** Counts the rows that a REPLACE would hide, and that have a value in a column it leaves out. */
  public static PlannedQuery planLostRows(ReplacePlan plan, Timeline timeline) {
    String filled =
        plan.leftOut().stream()
            .map(name -> quoted(name) + " IS NOT NULL")
            .collect(Collectors.joining(" OR "));
    return planWithin("COUNT(*)", plan.target(), plan.interval(), filled, timeline);
  }

  /** Counts the values that each of some columns has in an interval. */
  public static PlannedQuery planValueCounts(
      String table, Interval interval, List<String> columns, Timeline timeline) {
    String counts =
        columns.stream()
            .map(name -> "COUNT(" + quoted(name) + ")")
            .collect(Collectors.joining(", "));
    return planWithin(counts, table, interval, "TRUE", timeline);
  }

  /** Selects some outputs from the rows of an interval that pass a filter. */
  public static PlannedQuery planWithin(
      String outputs, String table, Interval interval, String filter, Timeline timeline) {
    String time =
        timeline.requireTable(table).schema().keyed() ? "0" : "TIMESTAMP_TO_MILLIS(__time)";
    String sql =
        "SELECT %s FROM %s WHERE %s >= ? AND %3$s < ? AND (%s)"
            .formatted(outputs, quoted(table), time, filter);
    List<Value> ends = List.of(Value.ofLong(interval.start()), Value.ofLong(interval.end()));
    Lexed query = Lexed.of(new SqlQuery(sql, ends, SqlQuery.DEFAULT_ZONE, 0));
    return bind(parse(query).statement, query, new TimelineTables(timeline, _ -> null)).fill(query);
  }

  private static String quoted(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  /** See {@link InsertBinder#requireGiven}. */
  public static void requireGiven(TableSchema table, Collection<String> names) {
    InsertBinder.requireGiven(table, names);
  }
}
