package io.varve.bench.tools;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.bench.rig.Processes;
import io.varve.known.KnownBug;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Commands refuse what the cluster knows would lose or double rows. */
final class BackfillGuardsTest extends OnToolsCluster {
  @Test
  void aRepeatedBackfillDoesNotRemoveRowsThatCameInBetween() throws Exception {
    createTable("repeated", "millis");
    ids("repeated.csv", 10);
    String hour = "--interval=" + INTERVAL;
    varve("backfill", "repeated", "repeated.csv", hour, "--overwrite").succeeded();
    varve("backfill", "repeated", "repeated.csv", hour, "--overwrite").succeeded();
    ids("late.csv", 3);
    varve("load", "repeated", "late.csv", "--as=late").succeeded();

    assertThat(varve("backfill", "repeated", "repeated.csv", hour, "--overwrite").failed())
        .contains("left 10 rows", "has 13 rows", "--again");
    assertThat(
            varve("backfill", "repeated", "repeated.csv", hour, "--overwrite", "--again")
                .succeeded())
        .contains("Replaced 13 rows");
  }

  @Test
  void aUniqueTablesBackfillCountsTheRowsThatItStored() throws Exception {
    client.putTable(
        "once",
        """
        {"time": {"field": "ts", "format": "millis"}, "clusterBy": ["id"], "unique": ["id"],
         "columns": [{"name": "id", "type": "long"}, {"name": "price", "type": "double"}]}
        """);
    Files.writeString(ids("once.csv", 7), (HOUR + ",0,1\n").repeat(3), StandardOpenOption.APPEND);

    for (int run = 0; run < 2; run++) {
      assertThat(
              varve("backfill", "once", "once.csv", "--interval=" + INTERVAL, "--overwrite")
                  .succeeded())
          .contains("with 7 rows", "repeats: 3 rows");
    }
  }

  @Test
  void andIsKnownByThoseWhenTheLakeRepeatsIt() throws Exception {
    client.putTable(
        "kept",
        """
        {"time": {"field": "ts", "format": "millis"}, "clusterBy": ["id"], "unique": ["id"],
         "columns": [{"name": "id", "type": "long"}, {"name": "price", "type": "double"}]}
        """);
    String uri = Files.createDirectories(dir.resolve("lake/kept")).toUri().toString();
    Files.writeString(ids("lake/kept/a.csv", 7), HOUR + ",0,1\n", StandardOpenOption.APPEND);
    varve("backfill", "kept", "lake/kept/a.csv", "--interval=" + INTERVAL).succeeded();

    varve("backfill", "kept", uri, "--interval=" + INTERVAL, "--overwrite").succeeded();
  }

  @Test
  @KnownBug(id = "N1661", failsWith = "as many files and bytes, which may be these")
  void aCorrectedFileOfTheSameSizeIsNoRepeat() throws Exception {
    createTable("corrected", "millis");
    Path file = Files.createDirectories(dir.resolve("lake/corrected")).resolve("a.csv");
    String hour = "--interval=" + INTERVAL;
    Files.writeString(file, "ts,id,price\n" + HOUR + ",1,100\n");
    varve("backfill", "corrected", file.toUri().toString(), hour).succeeded();
    client.append("corrected", "{\"ts\": " + HOUR + "}");
    Files.writeString(file, "ts,id,price\n" + HOUR + ",1,200\n");

    varve("backfill", "corrected", file.toString(), hour, "--overwrite").succeeded();
  }

  @Test
  void noGapIsFilledBesideAStalledStreamUnlessThatIsAskedFor() throws Exception {
    createTable("gap", "millis");
    ids("gap.csv", 10);
    client.putStream("gap", "s", "127.0.0.1:" + Processes.freePorts(1), "gap", 1);
    Processes.await(
        "the stall",
        Duration.ofMinutes(1),
        () -> client.stream("gap", "s").path("state").asString().equals("stalled"));
    String hour = "--interval=" + INTERVAL;

    assertThat(varve("backfill", "gap", "gap.csv", hour).failed())
        .contains("Stream s of table gap", "--ignore-streams");
    assertThat(varve("load", "gap", "gap.csv").failed())
        .contains("Stream s of table gap", "--ignore-streams");
    varve("backfill", "gap", "gap.csv", hour, "--ignore-streams").succeeded();
    varve("load", "gap", "gap.csv", "--ignore-streams", "--as=twice").succeeded();
    client.send("DELETE", "/v1/tables/gap", "").orThrow();
  }
}
