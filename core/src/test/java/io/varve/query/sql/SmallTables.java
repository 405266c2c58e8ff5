package io.varve.query.sql;

import io.varve.base.ErrorCode;
import io.varve.base.Tenant;
import io.varve.base.VarveException;
import io.varve.query.exec.Limits;
import io.varve.query.exec.QueryMemory;
import io.varve.query.plan.Rational;
import io.varve.query.plan.Select;
import io.varve.query.plan.Value;
import io.varve.query.sql.operator.Plan;
import io.varve.query.sql.parse.Lexed;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.query.sql.relation.LocalStages;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.query.sql.relation.Regrouping;
import io.varve.query.sql.relation.Schemas;
import io.varve.query.sql.relation.Source;
import io.varve.query.sql.run.PlanRunner;
import io.varve.query.sql.run.ReplacePlan;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Decimal;
import io.varve.schema.Granularity;
import io.varve.schema.InputField;
import io.varve.schema.Nested;
import io.varve.schema.TableSchema;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.RowBatchBuilder;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tables in memory, and one planner for many statements in turn. As on a router, equal lookups get
 * the very same rows.
 */
final class SmallTables implements Schemas, PlanRunner {
  private record Table(List<Column> columns, RowBatch rows) {}

  private final Map<String, Table> tables = new HashMap<>();
  private final Map<List<Object>, RowBatch> lookups = new HashMap<>();
  private final SqlPlanner planner = new SqlPlanner();
  String zone = "UTC";
  boolean clustered;

  /** Whether a query skips its first try, which is in longs. */
  boolean wide;

  boolean strictCasts;
  Limits limits = Limits.NONE;

  /** Whether each scan starts at another row, as stores answer in another order each time. */
  boolean rotates;

  int scans;
  Tenant tenant;

  /** The number of the scan that fails, from 1. */
  int tooLargeScan = -1;

  final List<Select> scanned = new ArrayList<>();

  /**
   * Adds a table whose rows are a millisecond apart.
   *
   * @param columns such as {@code "id long, price cents"}, where cents are a decimal(18,2)
   * @param rows such as {@code "1 9.50; 2 null"}
   */
  SmallTables with(String name, String columns, String rows) {
    List<Column> all = new ArrayList<>(List.of(Column.TIME));
    for (String column : columns.split(", ", -1)) {
      String[] words = column.split(" ", -1);
      Decimal decimal = words[1].equals("cents") ? new Decimal(18, 2) : Decimal.parse(words[1]);
      Nested nested = Nested.parse(words[1]);
      all.add(
          nested != null
              ? Column.of(words[0], nested)
              : decimal != null
                  ? new Column(words[0], ColumnType.LONG, decimal)
                  : new Column(words[0], ColumnType.valueOf(words[1].toUpperCase(Locale.ROOT))));
    }
    RowBatchBuilder batch = new RowBatchBuilder(all.stream().map(Column::type).toList());
    for (String row : rows.split("; ", -1)) {
      batch.putLong(0, SampleSql.START + batch.rows());
      String[] cells = row.split(" ", -1);
      for (int i = 1; i <= cells.length; i++) {
        put(batch, i, all.get(i), cells[i - 1]);
      }
      batch.endRow();
    }
    tables.put(name, new Table(all, batch.build()));
    return this;
  }

  /** Makes a column NOT NULL from now on, whatever it holds. */
  SmallTables requiring(String name, String required) {
    Table table = tables.get(name);
    List<Column> columns = new ArrayList<>(table.columns());
    columns.replaceAll(column ->
        column.name().equals(required) ? column.readFrom(new InputField(null, true)) : column);
    tables.put(name, new Table(columns, table.rows()));
    return this;
  }

  private static void put(RowBatchBuilder batch, int index, Column column, String cell) {
    if (!cell.equals("null")) {
      switch (column.type()) {
        case STRING -> batch.putString(index, cell);
        case DOUBLE -> batch.putDouble(index, Double.parseDouble(cell));
        default -> batch.putLong(index, Long.parseLong(cell.replace(".", "")));
      }
    }
  }

  /** A query's rows, spelled as {@link #with} takes them. */
  String select(String sql, Value... parameters) {
    Lexed query =
        Lexed.of(
                new SqlQuery(
                    sql, List.of(parameters), zone, SampleSql.NOW, null, false, strictCasts, false),
                tenant)
            .within(limits);
    try {
      return select(wide ? query.widened() : query);
    } catch (VarveException failure) {
      if (!query.gainsFromWidening(failure)) {
        throw failure;
      }
      return select(query.widened());
    }
  }

  /** The same rows, sorted as text. */
  List<String> bag(String sql) {
    return Stream.of(select(sql).split("; ", -1)).sorted().toList();
  }

  Plan operators(String sql) {
    return planner.operators(Lexed.of(SampleSql.query(sql), tenant), this);
  }

  void forgetScans() {
    scans = 0;
    scanned.clear();
    lookups.clear();
  }

  private String select(Lexed query) {
    PlannedQuery plan = planner.plan(query, this);
    PlannedQuery last =
        plan.source() instanceof Source.Compound ? planner.resolve(query, this, this) : plan;
    return spelled(run(last, false).join(), last.columns(), 0);
  }

  /** The rows that a REPLACE, a DELETE or an UPDATE leaves, without their times. */
  String write(String sql) {
    ReplacePlan plan =
        SqlPlanner.planReplace(SampleSql.query(sql), this::schema, QueryMemory.UNCOUNTED);
    ReplacePlan.Rows rows =
        plan.edit() == null
            ? plan.resolveRows(this, this)
            : new ReplacePlan.Rows(plan.resolveEdit(this, this).rewrite(), null);
    RowBatch main = run(rows.query(), false).join();
    return spelled(
        rows.more() == null ? main : RowBatch.concat(List.of(main, rows.more())),
        tables.get(plan.target()).columns(),
        1);
  }

  RowBatch rowsOf(String table) {
    return tables.get(table).rows();
  }

  TableSchema schema(String name) {
    return new TableSchema(
        SampleSql.SCHEMA.time(),
        tables.get(name).columns(),
        Granularity.HOUR,
        List.of(),
        List.of(),
        null);
  }

  private static String spelled(RowBatch rows, List<Column> columns, int firstColumn) {
    return IntStream.range(0, rows.rows())
        .mapToObj(row ->
            IntStream.range(firstColumn, rows.width())
                .mapToObj(i -> spelled(rows.value(i, row), columns.get(i)))
                .collect(Collectors.joining(" ")))
        .collect(Collectors.joining("; "));
  }

  private static String spelled(Object value, Column column) {
    if (value instanceof Long units && column.decimal() != null) {
      return BigDecimal.valueOf(units, column.decimal().scale()).toPlainString();
    }
    if (value instanceof String text && column.decimal() != null) {
      Number number = Rational.ofText(text).shown(column.decimal().scale());
      return number instanceof BigDecimal digits ? digits.toPlainString() : number.toString();
    }
    return value instanceof Long millis && column.type() == ColumnType.TIMESTAMP
        ? Instant.ofEpochMilli(millis).toString()
        : String.valueOf(value);
  }

  @Override
  public List<Column> columns(Source table) {
    return tables.get(table.toString()).columns();
  }

  @Override
  public boolean isDimension(Source table, int column) {
    return clustered;
  }

  @Override
  public long approximateRows(Source table) {
    return table instanceof Source.Table(String name) ? tables.get(name).rows().rows() : 0;
  }

  @Override
  public CompletableFuture<RowBatch> run(PlannedQuery plan, boolean lookup) {
    if (!(plan.source() instanceof Source.Table(String name))) {
      return CompletableFuture.completedFuture(LocalStages.runAll(plan, limits));
    }
    scanned.add(plan.stages().getFirst());
    Supplier<RowBatch> scan =
        () -> {
          try {
            return LocalStages.run(Regrouping.of(plan), 0, scanned(name), limits);
          } catch (VarveException failure) {
            throw plan.failureOfFirst(failure);
          }
        };
    return CompletableFuture.completedFuture(
        lookup
            ? lookups.computeIfAbsent(
                List.of(name, plan.stages(), plan.windows(), plan.params()), _ -> scan.get())
            : scan.get());
  }

  private RowBatch scanned(String name) {
    RowBatch rows = rowsOf(name);
    if (++scans == tooLargeScan) {
      throw new VarveException(ErrorCode.TOO_LARGE, "Forced");
    }
    return rotates
        ? rows.take(IntStream.range(0, rows.rows()).map(i -> (i + scans) % rows.rows()).toArray())
        : rows;
  }

  @Override
  public Limits limits() {
    return limits;
  }
}
