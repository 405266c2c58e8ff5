package io.varve.bench;

import io.varve.bench.hour.ClickHour;
import io.varve.bench.hour.Corrections;
import io.varve.bench.hour.FileLoads;
import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Rig;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code bin/varve bench hour}. */
@Command(
    name = "hour",
    description =
        "Loads one hour of clicks, then times and checks corrections of it, and their undo.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
final class HourCommand implements Callable<Integer> {
  @Option(names = "--rows", description = "Clicks in the hour.")
  int rows = 1_080_000_000;

  @Option(names = "--steps", split = ",", description = "Of ${COMPLETION-CANDIDATES}.")
  List<Corrections.Step> steps = List.of(Corrections.Step.values());

  @Option(
      names = "--files",
      description = "Instead, time bin/varve load of the rows as CSV and as Parquet.")
  boolean files;

  @Option(names = "--writers", description = "Writer processes.")
  int writers = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 3);

  @Option(names = "--dir", description = "Where to make the run's folder. Default: under /var/tmp.")
  @Nullable Path dir;

  @Option(names = "--store-dir", description = "Where the store keeps its files, if not there.")
  @Nullable Path storeDir;

  @Override
  public Integer call() throws IOException, SQLException {
    PrintWriter out = new PrintWriter(System.out, true, StandardCharsets.UTF_8);
    long seed = ThreadLocalRandom.current().nextLong(1L << 48);
    out.println("seed " + seed);
    try (Rig rig = new Rig(dir, false, null, out)) {
      rig.keepLogs(true);
      if (storeDir != null) {
        rig.placeStores(storeDir, 1);
      }
      rig.startCluster(new LocalCluster.Shape(3, writers, 1, 1, 1));
      ClickHour hour = new ClickHour(rows, seed, rig.addresses("writer"));
      if (files) {
        new FileLoads(rig, hour, out).run();
      } else {
        new Corrections(rig, hour, out).run(steps);
      }
      rig.keepLogs(false);
    }
    return 0;
  }
}
