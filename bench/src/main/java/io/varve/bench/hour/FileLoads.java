package io.varve.bench.hour;

import io.varve.bench.hour.ClickHour.Totals;
import io.varve.bench.load.Endpoints;
import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import io.varve.bench.rig.Rig;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** Times {@code bin/varve load} of an hour's clicks as one file, through one router. */
public record FileLoads(Rig rig, ClickHour hour, PrintWriter out) {
  private static final Duration LIMIT = Duration.ofMinutes(10);

  /** Loads CSV and Parquet in turn, twice each. The first load meets a cold cluster. */
  public void run() throws IOException, SQLException {
    Path csv = rig.dir().resolve("clicks.csv");
    Path parquet = rig.dir().resolve("clicks.parquet");
    hour.writeCsv(csv);
    try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = duckDb.createStatement()) {
      statement.execute("COPY (FROM '%s') TO '%s'".formatted(csv, parquet));
    }
    Endpoints router = new Endpoints(rig.addresses("router"), 0, LIMIT);
    hour.createTable(router);
    Totals once = hour.totalsOf(IntStream.range(0, hour.rows()));
    int loads = 0;
    for (Path file : List.of(csv, parquet, csv, parquet)) {
      load(file, "load-" + ++loads);
      ClickHour.requireTotals(router, 0, Totals.NONE.plus(once, loads));
    }
  }

  private void load(Path file, String label) {
    String url = "--url=" + rig.addresses("router").getFirst();
    ProcessBuilder command =
        new ProcessBuilder(
            LocalCluster.launcher().toString(),
            "load",
            url,
            "--as=" + label,
            "clicks",
            file.toString());
    command.environment().put("JAVA_HOME", System.getProperty("java.home"));
    long start = System.nanoTime();
    Processes.run(command, rig.dir().resolve("load.log"), LIMIT);
    double seconds = (System.nanoTime() - start) / 1e9;
    out.printf(
        "%-14s %6.1f s, %,.0f rows a second%n", file.getFileName(), seconds, hour.rows() / seconds);
  }
}
