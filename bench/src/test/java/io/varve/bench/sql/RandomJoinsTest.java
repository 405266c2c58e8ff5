package io.varve.bench.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.exec.Limits;
import io.varve.query.exec.Scan;
import io.varve.query.function.Shares;
import io.varve.query.plan.Select;
import io.varve.query.sql.SqlPlanner;
import io.varve.query.sql.expr.Positions;
import io.varve.query.sql.parse.Lexed;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.query.sql.relation.LocalStages;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.query.sql.relation.Regrouping;
import io.varve.query.sql.relation.Schemas;
import io.varve.query.sql.relation.Source;
import io.varve.query.sql.run.PlanRunner;
import io.varve.schema.Column;
import io.varve.schema.Granularity;
import io.varve.schema.TableSchema;
import io.varve.segment.Segment;
import io.varve.segment.column.RowBatch;
import io.varve.worker.env.ScratchFolder;
import io.varve.worker.env.WorkerPool;
import io.varve.worker.join.Flows;
import io.varve.worker.join.Room;
import io.varve.worker.join.Tables;
import io.varve.worker.rewrite.BinPacking;
import io.varve.worker.rewrite.RowWriter;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares {@link RandomJoins} with DuckDB, in each way in which a join can run. Run more with
 * {@code -Dsql.first} and {@code -Dsql.shapes}.
 */
class RandomJoinsTest implements Schemas {
  /** So few rows fit on the router that most joins must repeat rows in their scans. */
  private static final Limits TIGHT =
      new Limits(Limits.NO_DEADLINE, Long.MAX_VALUE, Integer.MAX_VALUE, 100, () -> false, true);

  private final Map<String, List<Segment>> segments = new HashMap<>();
  private final SqlPlanner planner = new SqlPlanner();
  private int repeating;

  private final ExecutorService threads = Executors.newFixedThreadPool(3);
  private int shared;
  private int large;
  @TempDir Path scratch;

  @AfterEach
  void stopThreads() {
    threads.shutdownNow();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void agreesWithDuckDb(boolean singleMatches) throws SQLException {
    int count = compare(seed -> new RandomJoins(seed, singleMatches).next());
    assertThat(repeating).as("scans that repeated rows").isGreaterThan(count / 5);
    assertThat(shared).as("scans of a share of a join").isGreaterThan(count / 5);
    assertThat(large).as("joins that a worker carried out").isGreaterThan(count / 5);
    assertThat(scratch).isEmptyDirectory();
  }

  @Test
  void formsOfOtherDialectsAgreeWithDuckDb() throws SQLException {
    compare(seed -> new RandomForms(seed).next());
  }

  /** Gives the number of queries. */
  private int compare(LongFunction<String> queries) throws SQLException {
    List<List<Object>> all = Events.rows(7, 128);
    int first = Integer.getInteger("sql.first", 0);
    int count = Integer.getInteger("sql.shapes", 400);
    try (DuckDb duck = new DuckDb(all)) {
      // The oracle must not share the rules that are on trial.
      duck.execute("PRAGMA disable_optimizer; SET TimeZone = 'UTC'");
      TableSchema schema = Events.schema(Granularity.DAY, List.of("k"), Events.PROJECTIONS);
      for (var table : RandomJoins.TABLES.entrySet()) {
        duck.execute(
            "CREATE TABLE \"%s\" AS SELECT * FROM events WHERE id < %d"
                .formatted(table.getKey(), table.getValue()));
        segments.put(table.getKey(), RandomSqlTest.write(schema, all.subList(0, table.getValue())));
      }
      for (int seed = first; seed < first + count; seed++) {
        String sql = queries.apply(seed * 0x9E3779B97F4A7C15L);
        List<String> expected = sorted(duck.rows(sql).stream());
        assertThat(run(sql, Limits.NONE, null)).as("seed %d: %s", seed, sql).isEqualTo(expected);
        assertThat(run(sql, Limits.NONE.withoutFastPaths(), null))
            .as("seed %d, without fast paths: %s", seed, sql)
            .isEqualTo(expected);
        Random random = new Random(seed);
        agreesIfItFits(seed, sql, TIGHT, null, expected);
        agreesIfItFits(seed, sql, withRows(random.nextInt(15, 60)), null, expected);
        agreesIfItFits(seed, sql, withRows(random.nextInt(2, 20)), worker(random), expected);
      }
    }
    return count;
  }

  private void agreesIfItFits(
      int seed, String sql, Limits limits, Flows worker, List<String> expected) {
    try {
      assertThat(run(sql, limits, worker))
          .as("seed %d, with %d rows, on %s: %s", seed, limits.maxRows(), worker, sql)
          .isEqualTo(expected);
    } catch (VarveException refused) {
      assertThat(refused.code()).as("%s in %s", refused, sql).isEqualTo(ErrorCode.TOO_LARGE);
    }
  }

  private static Limits withRows(int rows) {
    return new Limits(
        Limits.NO_DEADLINE, Long.MAX_VALUE, Integer.MAX_VALUE, rows, () -> false, true);
  }

  /** Its threads hold from less than a row to all of them, so joins spill, and go in chunks. */
  private Flows worker(Random random) {
    Limits limits = random.nextInt(4) == 0 ? Limits.NONE.withoutFastPaths() : Limits.NONE;
    Room room =
        new Room(
            new WorkerPool(threads, 3),
            new ScratchFolder(scratch, () -> 1L << 30, 1 << 20),
            1L << random.nextInt(6, 16),
            1L << random.nextInt(6, 16),
            limits,
            random.nextBoolean() ? limits : withRows(10));
    boolean atOnce = random.nextInt(4) > 0;
    Tables tables =
        new Tables() {
          @Override
          public int keyColumn(PlannedQuery scan) {
            return Events.COLUMNS.stream().map(Column::name).toList().indexOf("k");
          }

          @Override
          public long rows(PlannedQuery scan) {
            return approximateRows(scan.source());
          }

          @Override
          public void inPasses(PlannedQuery scan, Consumer<List<Segment>> pass) {
            BinPacking.of(segmentsOf(scan), _ -> 1, 4).forEach(pass);
          }

          @Override
          public boolean atOnce(
              PlannedQuery left, PlannedQuery right, BiConsumer<List<Segment>, List<Segment>> use) {
            if (atOnce) {
              use.accept(segmentsOf(left), segmentsOf(right));
            }
            return atOnce;
          }
        };
    return new Flows(room, tables, _ -> {});
  }

  private List<String> run(String sql, Limits limits, Flows worker) {
    PlanRunner runner =
        new PlanRunner() {
          @Override
          public CompletableFuture<RowBatch> run(PlannedQuery plan, boolean lookup) {

            return switch (plan.source()) {
              case Source.Joined _ -> worker.gather(plan, limits).whenComplete((_, _) -> large++);
              case Source.Table _ ->
                  CompletableFuture.completedFuture(scanned(Regrouping.of(plan), limits));
              default -> CompletableFuture.completedFuture(LocalStages.runAll(plan, limits));
            };
          }

          @Override
          public boolean joinsLargeSides() {
            return worker != null;
          }

          @Override
          public Limits limits() {
            return limits;
          }
        };

    Lexed query = Lexed.of(new SqlQuery(sql, List.of(), SqlQuery.DEFAULT_ZONE, 0));
    PlannedQuery last = planner.resolve(query, this, runner);
    List<RowBatch> result =
        last.source() instanceof Source.Joined
            ? written(worker, last)
            : List.of(runner.run(last, false).join());
    return sorted(
        result.stream()
            .flatMap(rows ->
                IntStream.range(0, rows.rows())
                    .mapToObj(row ->
                        IntStream.range(0, rows.width())
                            .mapToObj(column -> rows.value(column, row))
                            .toList())));
  }

  private List<RowBatch> written(Flows worker, PlannedQuery plan) {
    large++;
    List<RowBatch> all = new CopyOnWriteArrayList<>();
    Supplier<RowWriter> writers =
        () ->
            new RowWriter() {
              final List<RowBatch> held = new ArrayList<>();

              @Override
              public void addPacked(RowBatch batch) {
                held.add(batch);
              }

              @Override
              public void flush() {
                all.addAll(held);
                held.clear();
              }
            };
    try {
      worker.write(plan, writers).join();
    } catch (CompletionException failure) {
      throw VarveException.of(failure);
    }
    return all;
  }

  private RowBatch scanned(PlannedQuery plan, Limits limits) {
    Select first = plan.stages().getFirst();
    repeating += Positions.of(first).isEmpty() ? 0 : 1;
    shared += String.valueOf(first.filter()).contains(Shares.NAME) ? 1 : 0;
    Scan scan = plan.first().open(plan.params(), limits);
    segmentsOf(plan).forEach(scan::add);
    return LocalStages.run(plan, 1, scan.finish(), limits);
  }

  private List<Segment> segmentsOf(PlannedQuery plan) {
    return segments.get(plan.source().toString());
  }

  private static List<String> sorted(Stream<List<Object>> rows) {
    return rows.map(Object::toString).sorted().toList();
  }

  @Override
  public List<Column> columns(Source table) {
    return Events.COLUMNS;
  }

  @Override
  public boolean isDimension(Source table, int column) {
    return Events.COLUMNS.get(column).name().equals("k");
  }

  @Override
  public long approximateRows(Source table) {
    return RandomJoins.TABLES.getOrDefault(table.toString(), 0);
  }
}
