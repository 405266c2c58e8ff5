package io.varve.bench;

import io.varve.bench.attribution.Attribution;
import io.varve.bench.attribution.Journeys;
import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Rig;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code bin/varve bench attribution}. */
@Command(
    name = "attribution",
    description = "Times last-click attribution beside DuckDB, and checks its answers against it.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
final class AttributionCommand implements Callable<Integer> {
  @Option(names = "--clicks", description = "Clicks in 30 days. A conversion comes to every 50.")
  long clicks = 500_000_000;

  @Option(names = "--runs", description = "Of each system, in turn.")
  int runs = 3;

  @Option(names = "--heap", description = "The worker's.")
  String heap = "4g";

  @Option(names = "--duckdb-memory", description = "Its memory_limit. Default: its own.")
  @Nullable String duckDbMemory;

  @Option(names = "--dir", description = "Where to make the run's folder. Default: under /var/tmp.")
  @Nullable Path dir;

  @Option(names = "--keep", description = "Leave the run's folder, with the cluster's data.")
  boolean keep;

  @Option(names = "--port", description = "The first port to use. Default: free ones.")
  @Nullable Integer port;

  @Override
  public Integer call() throws SQLException {
    PrintWriter out = new PrintWriter(System.out, true, StandardCharsets.UTF_8);
    long seed = ThreadLocalRandom.current().nextLong(1L << 40);
    out.println("seed " + seed);
    try (Rig rig = new Rig(dir, keep, port, out);
        Journeys journeys = new Journeys(rig.dir(), clicks, seed, duckDbMemory)) {
      rig.keepLogs(true);
      Map<String, String> settings = Map.of("lake.locations", journeys.lake());
      LocalCluster cluster =
          rig.startCluster(
              new LocalCluster.Shape(1, 1, 1, 1, 1, settings),
              List.of(),
              environment ->
                  environment.merge(
                      "VARVE_JAVA_OPTS_WORKER", "-Xmx" + heap, (given, own) -> given + " " + own));
      new Attribution(cluster, journeys, out).run(runs);
      rig.keepLogs(false);
    }
    return 0;
  }
}
