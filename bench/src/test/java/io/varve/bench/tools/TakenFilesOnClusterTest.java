package io.varve.bench.tools;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.bench.rig.Processes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The commands and lake jobs agree on which files a table has taken. */
class TakenFilesOnClusterTest extends OnToolsCluster {
  private static final String TWO_ROWS = "ts,id\n" + HOUR + ",0\n" + HOUR + ",1\n";

  @Test
  void anAppendSkipsWhatACommandHasRead() throws Exception {
    Path folder = write("read/a.csv", TWO_ROWS).getParent();
    write("read/a (1).csv", TWO_ROWS);
    createTable("loaded", "millis");
    createTable("backfilled", "millis");
    varve("load", "loaded", folder.toString()).succeeded();
    varve("backfill", "backfilled", folder.toString(), "--interval=" + INTERVAL).succeeded();

    for (String table : Set.of("loaded", "backfilled")) {
      assertThat(append(table, folder).path("skippedFiles").asInt()).isEqualTo(2);
      assertThat(row(TOTALS + table)).isEqualTo(totalsOf(2));
    }
  }

  @Test
  void aUniqueTableIsRefusedAChangedFileToo() throws Exception {
    client.putTable(
        "once",
        """
        {"time": {"field": "ts", "format": "millis"}, "clusterBy": ["id"], "unique": ["id"],
         "columns": [{"name": "id", "type": "long"}]}\
        """);
    Path folder = write("once/a.csv", TWO_ROWS).getParent();
    varve("backfill", "once", folder.toString(), "--interval=" + INTERVAL).succeeded();
    write("once/a.csv", TWO_ROWS.replace(",1\n", ",2\n"));

    assertThat(append("once", folder).path("error").asString())
        .contains("has changed since a backfill");
  }

  @Test
  void aRepeatedLoadLeavesADimensionTableAlone() throws Exception {
    sql("CREATE TABLE fees (id BIGINT PRIMARY KEY, fee BIGINT)");
    String file = write("fees.csv", "id,fee\n1,15\n").toString();
    varve("load", "fees", file).succeeded();
    sql("INSERT INTO fees VALUES (1, 10)");

    assertThat(varve("load", "fees", file).exited(3)).contains("--as");
    assertThat(row("SELECT fee FROM fees")).isEqualTo("10");

    for (String fee : new String[] {"20", "15"}) {
      write("fees.csv", "id,fee\n1," + fee + "\n");
      varve("load", "fees", file).succeeded();
      assertThat(row("SELECT fee FROM fees")).isEqualTo(fee);
    }

    String older = write("older.csv", "id,fee\n1,5\n").toString();
    varve("load", "fees", older, file).succeeded();
    assertThat(row("SELECT fee FROM fees")).as("the last file's").isEqualTo("15");
    varve("load", "fees", older, file).exited(3);
  }

  @Test
  void aLoadKnowsTheTablesMaxFuture() throws Exception {
    sql("CREATE TABLE soon (__time TIMESTAMP, id BIGINT) WITH (maxFuture = 'PT1H')");
    Path file = write("soon.csv", "__time,id\n2100-01-01,1\n");

    assertThat(varve("load", "soon", file.toString(), "--check").failed()).contains("maxFuture");
  }

  private static void sql(String statement) {
    client.send("POST", "/v1/sql", "{\"query\": \"" + statement + "\"}").orThrow();
  }

  private static Path write(String name, String text) throws IOException {
    Path file = dir.toRealPath().resolve("lake").resolve(name);
    Files.createDirectories(file.getParent());
    return Files.writeString(file, text);
  }

  /** Gives the job once it has ended. */
  private static JsonNode append(String table, Path folder) {
    String request = "{\"uri\": \"" + folder.toUri() + "\"}";
    String job =
        "/v1/jobs/"
            + client
                .send("POST", "/v1/tables/" + table + "/backfills", request)
                .orThrow()
                .json()
                .path("job")
                .asLong();
    Processes.await(
        "the append",
        Duration.ofMinutes(1),
        () ->
            Set.of("succeeded", "failed")
                .contains(client.send("GET", job, "").json().path("state").asString()));
    return client.send("GET", job, "").json();
  }
}
