package io.varve.bench.sql;

import static java.util.stream.Collectors.joining;

import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.VarveClient;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** A small cluster that holds some {@link Events}, shared by the tests of a class. */
abstract class OnEventsCluster {
  static final List<List<Object>> ROWS = Events.rows(3, 12_000);

  static LocalCluster cluster;
  static VarveClient client;
  static long loadedAt;

  @BeforeAll
  static void start(@TempDir Path dir) {
    cluster = LocalCluster.up(dir, new LocalCluster.Shape(1, 1, 1, 1, 1));
    client = cluster.client();
    client.putTable("events", Events.DEFINITION);
    loadedAt = client.append("events", ROWS.stream().map(Events::json).collect(joining("\n")));
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }
}
