package io.varve.bench.scan;

import io.varve.bench.rig.VarveClient;
import io.varve.query.exec.CompiledSelect;
import io.varve.query.exec.Limits;
import io.varve.query.exec.Scan;
import io.varve.query.function.Functions;
import io.varve.query.sql.SqlPlanner;
import io.varve.query.sql.parse.Lexed;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.segment.Segment;
import io.varve.segment.column.RowBatch;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.net.URI;
import java.nio.file.Path;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Times {@link HitsQueries} on the engine and on DuckDB, from SQL text to rows. It fails if an
 * answer differs. Both run in this process, unless {@code -Durl} names a cluster to load and ask.
 *
 * <p>Arguments: a folder for the data, the threads for each engine, and optionally query numbers.
 */
public final class HitsBench {
  private static final long ROWS = Long.getLong("rows", 5_000_000);
  private static final int ROUNDS = Integer.getInteger("rounds", 3);

  /** ClickBench adds this to both sides of each ratio. */
  private static final double OFFSET_MILLIS = 10;

  private static final MathContext COMPARED_DIGITS = new MathContext(10);

  private final HitsData data;
  private final Statement duckDb;
  private final int threads;
  private final Function<String, List<List<String>>> varve;

  private HitsBench(HitsData data, int threads) throws IOException, SQLException {
    this.data = data;
    this.threads = threads;
    duckDb = data.duckDb.createStatement();
    duckDb.execute("SET threads = " + threads);
    String url = System.getProperty("url");
    if (url == null) {
      varve = sql -> rowsOf(run(sql));
    } else {
      HitsCluster cluster = new HitsCluster(new VarveClient(URI.create(url)));
      cluster.load(data, ROWS);
      varve = cluster::ask;
    }
  }

  public static void main(String[] args) throws IOException, SQLException {
    HitsBench bench =
        new HitsBench(new HitsData(Path.of(args[0]), ROWS), Integer.parseInt(args[1]));
    List<String> queries =
        HitsQueries.with(
            bench.commonest("UserID"), bench.commonest("RefererHash"), bench.commonest("URLHash"));
    int[] chosen =
        args.length > 2
            ? Arrays.stream(args, 2, args.length).mapToInt(Integer::parseInt).toArray()
            : IntStream.range(0, queries.size()).toArray();
    for (int number : chosen) {
      bench.check(queries.get(number));
    }
    double plain = 0;
    double offset = 0;
    System.out.printf("%5s %9s %9s %7s%n", "query", "Varve ms", "DuckDB ms", "ratio");
    for (int number : chosen) {
      double[] best = bench.time(queries.get(number));
      System.out.printf("%5d %9.1f %9.1f %7.2f%n", number, best[0], best[1], best[0] / best[1]);
      plain += Math.log(best[0] / best[1]) / chosen.length;
      offset += Math.log((best[0] + OFFSET_MILLIS) / (best[1] + OFFSET_MILLIS)) / chosen.length;
    }
    System.out.printf(
        "Geometric mean %.2f, or %.2f with 10 ms added to each time%n",
        Math.exp(plain), Math.exp(offset));
  }

  private long commonest(String column) throws SQLException {
    try (ResultSet rows = duckDb.executeQuery("SELECT mode(" + column + ") FROM hits")) {
      rows.next();
      return rows.getLong(1);
    }
  }

  private static String ours(String query) {
    return query.replace("$GROUP", "$1");
  }

  private static String theirs(String query) {
    return query.replace("$GROUP", "\\1");
  }

  /** The best times of the engine and of DuckDB, which take turns. */
  private double[] time(String query) throws SQLException {

    double[] best = {Double.MAX_VALUE, Double.MAX_VALUE};
    for (int round = 0; round < ROUNDS; round++) {
      long start = System.nanoTime();
      var _ = varve.apply(ours(query));
      long middle = System.nanoTime();
      duckDb.executeQuery(theirs(query)).close();
      best[0] = Math.min(best[0], (middle - start) / 1e6);
      best[1] = Math.min(best[1], (System.nanoTime() - middle) / 1e6);
    }
    return best;
  }

  /** The threads divide the segments, and merge in pairs as a store's lanes do. */
  private RowBatch run(String sql) {
    SqlQuery query = new SqlQuery(sql, List.of(), SqlQuery.DEFAULT_ZONE, 0);
    PlannedQuery planned = new SqlPlanner().plan(Lexed.of(query), _ -> data.schema.columns());
    CompiledSelect stage =
        CompiledSelect.compile(planned.stages().getFirst(), data.schema.types(), Functions.LIBRARY);
    List<Segment> segments = data.segments;
    Supplier<Scan> scans = () -> stage.open(planned.params(), Limits.NONE);
    Scan all =
        inLanes(
            scans.get(),
            scans,
            segments.stream().<Consumer<Scan>>map(segment -> scan -> scan.add(segment)).toList());
    List<Consumer<Scan>> parts = all.takeParts(true);
    return (parts.isEmpty() ? all : inLanes(all, scans, parts)).finish();
  }

  private Scan inLanes(Scan first, Supplier<Scan> more, List<Consumer<Scan>> pieces) {
    AtomicInteger next = new AtomicInteger();
    return IntStream.range(0, threads)
        .parallel()
        .mapToObj(lane -> {
          Scan scan = lane == 0 ? first : more.get();
          for (int i = next.getAndIncrement(); i < pieces.size(); i = next.getAndIncrement()) {
            pieces.get(i).accept(scan);
          }
          scan.prepareToMerge();
          return scan;
        })
        .reduce((one, other) -> {
          one.merge(other);
          return one;
        })
        .orElseThrow();
  }

  /** DuckDB is told to break ties as the engine does. Without an order, any of its rows will do. */
  private void check(String template) throws SQLException {

    String query = theirs(template);
    List<List<String>> found = varve.apply(ours(template));
    List<List<String>> expected = new ArrayList<>();
    if (query.contains(" ORDER BY ")) {
      String ties =
          IntStream.rangeClosed(1, width(query))
              .mapToObj(column -> ", " + column)
              .collect(Collectors.joining());
      ask(query.replaceFirst("( LIMIT .*)?$", ties + "$1"), expected::add);
    } else if (query.contains(" LIMIT ")) {
      ask(query, expected::add);
      List<List<String>> unseen = new ArrayList<>(found);
      ask(query.replaceFirst(" LIMIT .*", ""), unseen::remove);
      if (unseen.isEmpty() && expected.size() == found.size()) {
        return;
      }
    } else {
      ask(query, expected::add);
    }
    if (!found.equals(expected)) {
      throw new IllegalStateException(query + " gave " + found + " instead of " + expected);
    }
  }

  private int width(String query) throws SQLException {
    try (PreparedStatement prepared = data.duckDb.prepareStatement(query)) {
      return prepared.getMetaData().getColumnCount();
    }
  }

  private void ask(String query, Consumer<List<String>> consumer) throws SQLException {
    try (ResultSet rows = duckDb.executeQuery(query)) {
      int width = rows.getMetaData().getColumnCount();
      while (rows.next()) {
        List<String> row = new ArrayList<>();
        for (int column = 1; column <= width; column++) {
          row.add(
              switch (rows.getObject(column)) {
                case Double number -> rounded(number);
                case java.sql.Timestamp _ -> millis(rows.getObject(column, LocalDateTime.class));
                case Object other -> other.toString();
              });
        }
        consumer.accept(row);
      }
    }
  }

  private static List<List<String>> rowsOf(RowBatch answer) {
    List<List<String>> rows = new ArrayList<>();
    for (int row = 0; row < answer.rows(); row++) {
      List<String> cells = new ArrayList<>();
      for (int column = 0; column < answer.width(); column++) {
        long value = answer.get(column, row);
        cells.add(
            switch (answer.type(column)) {
              case STRING -> answer.dictionary(column).get((int) value);
              case DOUBLE -> rounded(Double.longBitsToDouble(value));
              default -> Long.toString(value);
            });
      }
      rows.add(cells);
    }
    return rows;
  }

  private static String millis(LocalDateTime time) {
    return Long.toString(time.toInstant(ZoneOffset.UTC).toEpochMilli());
  }

  static String rounded(double number) {
    return new BigDecimal(number, COMPARED_DIGITS).toString();
  }
}
