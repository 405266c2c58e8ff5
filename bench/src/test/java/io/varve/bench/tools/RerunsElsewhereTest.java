package io.varve.bench.tools;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Commands that are run again on another cluster, or on a copy of theirs. */
final class RerunsElsewhereTest extends Reruns {
  @Test
  void aTryOnAnotherClusterLeavesTheRecordOfThisOne() throws Exception {
    Path file = loadUpToABadRow("staged");
    edit(file, ",one\n", ",1\n");
    edit(file, ",uno\n", ",1\n");
    try (LocalCluster staging =
        LocalCluster.up(dir.resolve("staging"), new LocalCluster.Shape(1, 1, 1, 1, 0))) {
      staging.client().putTable("staged", client.get("/v1/tables/staged").toString());
      varve("load", "staged", "staged.csv", "--url=" + staging.client().base()).succeeded();
    }

    assertThat(varve("load", "staged", "staged.csv").succeeded()).contains("skipped");

    assertThat(row(TOTALS + "staged")).isEqualTo(totalsOf(THREE_BATCHES));
  }

  private static void copyStorage(String name) throws Exception {
    varve("restore", "--dir=cluster", "--to=" + dir.resolve(name + "-objects")).succeeded();
  }

  private static LocalCluster upOnCopy(String name) throws Exception {
    varve(
            "up",
            "--detach",
            "--dir=" + name,
            "--objects=" + dir.resolve(name + "-objects"),
            "--meta=1",
            "--writers=1",
            "--stores=1",
            "--port=" + Processes.freePorts(24))
        .succeeded();
    return LocalCluster.at(dir.resolve(name));
  }

  @Test
  void aLoadIsFinishedOnACopyOfItsClusterAndThenOnTheOriginal() throws Exception {
    Path file = loadUpToABadRow("copied");
    copyStorage("copy");
    edit(file, ",one\n", ",1\n");
    edit(file, ",uno\n", ",1\n");
    try (LocalCluster copy = upOnCopy("copy")) {
      String url = "--url=" + copy.client().base();
      assertThat(varve("load", "copied", "copied.csv", url).succeeded()).contains("skipped");
      varve("load", "copied", "copied.csv", url).exited(3);

      assertThat(copy.client().rows("SELECT COUNT(*) FROM copied").at("/0").valueStream())
          .map(JsonNode::asInt)
          .containsExactly(THREE_BATCHES);
    }
    varve("load", "copied", "copied.csv").succeeded();

    assertThat(row(TOTALS + "copied")).isEqualTo(totalsOf(THREE_BATCHES));
  }

  @Test
  void aLoadAddsMoreThanItsHeapHoldsToAClusterThatHasGoneBack() throws Exception {
    List<String> names = IntStream.range(0, 15).mapToObj(n -> "c" + n).toList();
    client.putTable(
        "back",
        names.stream()
            .map("{\"name\": \"%s\", \"type\": \"long\"}"::formatted)
            .collect(
                joining(
                    ", ",
                    "{\"time\": {\"field\": \"ts\", \"format\": \"millis\"}, \"columns\": [",
                    "]}")));
    String values =
        names.stream()
            .map(name -> "(i % 5 - 2) * 1000000000000000000 AS " + name)
            .collect(joining(", "));
    String write =
        "COPY (SELECT %d + NULLIF(i, %d) AS ts, %s FROM range(2000000) t(i)) TO '@back.parquet'";
    duck(write.formatted(HOUR, 100_000, values));
    varve("load", "back", "back.parquet").failed();
    copyStorage("back");
    duck(write.formatted(HOUR, -1, values));
    varve("load", "back", "back.parquet", "--parallel=2").succeeded();
    try (LocalCluster back = upOnCopy("back")) {
      varve(
              Map.of("VARVE_JAVA_OPTS_CLIENT", "-Xmx192m"),
              "load",
              "back",
              "back.parquet",
              "--parallel=2",
              "--url=" + back.client().base())
          .succeeded();

      assertThat(back.client().rows("SELECT COUNT(*) AS n FROM back").at("/0/n").asInt())
          .isEqualTo(2_000_000);
    }
  }

  @Test
  void aBackfillReplacesAnHourWhoseFilesAreLostIfItsLossesAreAskedFor() throws Exception {
    createTable("lost", "millis");
    ids("lost.csv", 10);
    varve("backfill", "lost", "lost.csv", "--interval", INTERVAL).succeeded();
    copyStorage("damaged");
    Processes.deleteTree(dir.resolve("damaged-objects/data"));
    try (LocalCluster damaged = upOnCopy("damaged")) {
      String url = "--url=" + damaged.client().base();
      String hour = "--interval=" + INTERVAL;

      assertThat(varve("backfill", "lost", "lost.csv", url, hour).failed())
          .contains("rows that cannot be read", "--overwrite");
      assertThat(varve("backfill", "lost", "lost.csv", url, hour, "--overwrite").failed())
          .contains("may have values", "--allow-null");
      String nulls = "--allow-null=name,ok,seen";
      assertThat(varve("backfill", "lost", "lost.csv", url, hour, "--overwrite", nulls).succeeded())
          .contains("with 10 rows");
      assertThat(damaged.client().rows("SELECT SUM(id) AS n FROM lost").at("/0/n").asInt())
          .isEqualTo(45);
    }
  }
}
