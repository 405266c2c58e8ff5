package io.varve.bench.tools;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Mappers;
import io.varve.bench.rig.Processes;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A backfill over earlier rows discards only what it was asked to. */
final class BackfillRerunsTest extends Reruns {
  @Test
  void aRepeatedBackfillIsKnownWithItsFilesInAnotherOrderOrPlace() throws Exception {
    createTable("reordered", "millis");
    ids("a.csv", 1);
    Files.copy(ids("b.csv", 2), dir.resolve("c.csv"));
    String hour = "--interval=" + INTERVAL;
    varve("backfill", "reordered", "a.csv", "b.csv", hour, "--overwrite").succeeded();
    client.append("reordered", "{\"ts\": " + HOUR + "}");

    assertThat(varve("backfill", "reordered", "c.csv", "a.csv", hour, "--overwrite").failed())
        .contains("left 3 rows", "--again");
    Processes.deleteTree(dir.resolve("state"));
    assertThat(varve("backfill", "reordered", "c.csv", "a.csv", hour, "--overwrite").failed())
        .contains("has 4 rows", "--again");
  }

  @Test
  void aLakeBackfillIsKnownWhileItRunsAndOnceItsFolderHasMoved() throws Exception {
    createTable("queued", "millis");
    Path folder = Files.createDirectories(dir.resolve("lake/queued"));
    ids("lake/queued/a.csv", 3);
    String hour = "--interval=" + INTERVAL;
    String interval = "{\"interval\": \"" + INTERVAL + "\"";
    String lock =
        client
            .send("POST", "/v1/tables/queued/replaces", interval + "}")
            .json()
            .get("id")
            .asString();
    String request = interval + ", \"uri\": \"" + folder.toUri() + "\"}";
    String job =
        client.send("POST", "/v1/tables/queued/backfills", request).json().get("job").asString();

    assertThat(
            client
                .send(
                    "POST",
                    "/v1/tables/queued/backfills",
                    request.replace("}", ", \"again\": false}"))
                .body())
        .contains("job " + job + " is still backfilling");

    client.send("DELETE", "/v1/replaces/" + lock, "").orThrow();
    client.awaitJob(job, Duration.ofMinutes(2));
    client.append("queued", "{\"ts\": " + HOUR + "}");
    String moved = Files.move(folder, folder.resolveSibling("done")).toUri().toString();
    assertThat(varve("backfill", "queued", moved, hour, "--overwrite").failed())
        .contains("--again");
  }

  @Test
  void aLakeBackfillDoesNotPassAnEarlierRunsJobOffAsItsOwn() throws Exception {
    createTable("mended", "millis");
    String folder = Files.createDirectories(dir.resolve("lake/mended")).toUri().toString();
    ids("lake/mended/a.csv", 3);
    String[] backfill = {"backfill", "mended", folder, "--interval=" + INTERVAL, "--overwrite"};
    String interval = "{\"interval\": \"" + INTERVAL + "\"}";
    var rival = client.send("POST", "/v1/tables/mended/replaces", interval).json().get("id");
    Supplier<JsonNode> jobs =
        () -> client.send("GET", "/v1/jobs?table=mended&state=queued", "").json().get("jobs");
    Process first = command(backfill).start();
    Processes.await(
        "its job", Duration.ofMinutes(5), Duration.ofMillis(50), () -> !jobs.get().isEmpty());
    first.destroyForcibly().waitFor();
    String job = jobs.get().get(0).get("id").asString();
    client.send("DELETE", "/v1/replaces/" + rival, "").orThrow();
    client.awaitJob(job, Duration.ofMinutes(2));
    ids("lake/mended/a.csv", 5);

    assertThat(varve(backfill).failed()).contains("Job " + job + " of an earlier run");
    varve(backfill).succeeded();
    assertThat(row(TOTALS + "mended")).isEqualTo(totalsOf(5));
  }

  @Test
  void aRepeatedBackfillIsKnownWithItsFilesSavedAgainInAnotherOrder() throws Exception {
    createTable("resaved", "millis");
    Path first = ids("resaved-1.csv", 1);
    ids("resaved-2.csv", 2);
    String hour = "--interval=" + INTERVAL;
    varve("backfill", "resaved", "resaved-1.csv", "resaved-2.csv", hour, "--overwrite").succeeded();
    client.append("resaved", "{\"ts\": " + HOUR + "}");
    edit(first, "\n", "\r\n");

    Ran again = varve("backfill", "resaved", "resaved-2.csv", "resaved-1.csv", hour, "--overwrite");
    assertThat(again.exit()).as("the same rows in other bytes").isNotZero();
  }

  @Test
  void newerFilesDoNotTakeUpTheLockOfAnInterruptedBackfill() throws Exception {
    createTable("remade", "millis");
    ids("remade.csv", MANY);
    String[] backfill = {
      "backfill", "remade", "remade.csv", "--interval=" + INTERVAL, "--overwrite"
    };
    Map<String, String> state = Map.of("XDG_STATE_HOME", dir.resolve("remade").toString());
    ProcessBuilder command = command(backfill);
    command.environment().putAll(state);
    Path records = Files.createDirectories(dir.resolve("remade/varve"));
    Process first = command.start();
    Processes.await(
        "its lock file",
        Duration.ofMinutes(5),
        Duration.ofMillis(10),
        () -> records.toFile().list((_, name) -> !name.contains(".")).length > 0);
    first.destroyForcibly().waitFor();
    client.append("remade", "{\"ts\": %d, \"id\": %d}".formatted(HOUR + MANY, MANY));
    ids("remade.csv", MANY + 1);

    // It is refused, unless the first had committed before it was killed.
    Ran second = varve(state, backfill);
    if (second.exit() != 0) {
      varve("unlock", second.failed().replaceAll("(?s).*varve unlock (\\d+).*", "$1")).succeeded();
      varve(state, backfill).succeeded();
    }

    assertThat(row(TOTALS + "remade")).isEqualTo(totalsOf(MANY + 1));
  }

  @Test
  void aLaterRunReplacesNoRowThatCameSinceTheFirst() throws Exception {
    createTable("later", "millis");
    ids("later.csv", 3);
    String[] backfill = {"backfill", "later", "later.csv", "--interval=" + INTERVAL, "--overwrite"};
    String interval = "{\"interval\": \"" + INTERVAL + "\"}";
    var rival = client.send("POST", "/v1/tables/later/replaces", interval).json().get("id");
    assertThat(varve(backfill).failed()).contains("holds");
    client.append("later", "{\"ts\": " + HOUR + "}");
    client.send("DELETE", "/v1/replaces/" + rival, "").orThrow();

    // Other options make another request, of which the cluster knows no first try.
    assertThat(varve(with(backfill, "--ignore-streams")).failed()).contains("--again");
    varve(backfill).succeeded();
    assertThat(row("SELECT COUNT(*) FROM later")).isEqualTo("4");

    varve(with(backfill, "--again")).succeeded();
    assertThat(row(TOTALS + "later")).isEqualTo(totalsOf(3));
  }

  private static String[] with(String[] arguments, String option) {
    return Stream.concat(Stream.of(arguments), Stream.of(option)).toArray(String[]::new);
  }

  @Test
  void aBackfillOverRowsNeedsALockOrConsent() throws Exception {
    createTable("guarded", "millis");
    ids("ten.csv", 10);
    ids("three.csv", 3);
    varve("backfill", "guarded", "ten.csv", "--interval", INTERVAL).succeeded();

    assertThat(varve("backfill", "guarded", "three.csv", "--interval", INTERVAL).failed())
        .contains("10 rows", "--lock", "--overwrite");
    assertThat(varve("backfill", "guarded", "three.csv", "--interval=2027-01-06/P1D").failed())
        .contains("line 2", "outside");
    assertThat(row(TOTALS + "guarded")).isEqualTo(totalsOf(10));
    varve("backfill", "guarded", "three.csv", "--interval", INTERVAL, "--overwrite").succeeded();
    assertThat(row(TOTALS + "guarded")).isEqualTo(totalsOf(3));

    varve("export", "guarded", "given-up.csv", "--lock", "--interval", INTERVAL).succeeded();
    Files.createFile(dir.resolve("empty.csv"));
    assertThat(varve("backfill", "guarded", "empty.csv", "--lock=given-up.csv.lock").failed())
        .contains("no rows");
    varve("unlock", Mappers.JSON.readTree(dir.resolve("given-up.csv.lock")).path("id").asString())
        .succeeded();
    assertThat(varve("backfill", "guarded", "ten.csv", "--lock=given-up.csv.lock").failed())
        .contains("given up", "again");
  }

  @Test
  void aBackfillLosesAColumnOrAllRowsOnlyWhenAskedAndALoadSaysWhatItSkipped() throws Exception {
    createTable("lossy", "millis");
    ids("lossy.csv", 10);
    varve("load", "lossy", "lossy.csv").succeeded();
    varve("export", "lossy", "fix.csv", "--lock", "--interval", INTERVAL).succeeded();
    edit(dir.resolve("fix.csv"), "price", "cost");
    Files.writeString(dir.resolve("none.csv"), "ts,id,price\n");

    assertThat(varve("backfill", "lossy", "fix.csv", "--lock=fix.csv.lock").failed())
        .contains("fix.csv has no column price", "10 rows", "--allow-null price");
    assertThat(varve("backfill", "lossy", "lossy.csv", "fix.csv", "--lock=fix.csv.lock").failed())
        .contains("fix.csv has no column price");
    assertThat(varve("backfill", "lossy", "lossy.csv", "none.csv", "--lock=fix.csv.lock").failed())
        .contains("none.csv holds no rows");
    assertThat(row(TOTALS + "lossy")).isEqualTo(totalsOf(10));
    varve("backfill", "lossy", "fix.csv", "--lock=fix.csv.lock", "--allow-null=price").succeeded();
    assertThat(row("SELECT COUNT(*), COUNT(price) FROM lossy")).isEqualTo("10,0");
    assertThat(
            varve("backfill", "lossy", "none.csv", "--interval", INTERVAL, "--overwrite").failed())
        .contains("--allow-empty");
    varve("backfill", "lossy", "none.csv", "--interval", INTERVAL, "--overwrite", "--allow-empty")
        .succeeded();

    assertThat(varve("load", "lossy", "lossy.csv").exited(3))
        .contains("Nothing was loaded", "no longer has", "--as");
    ids("new.csv", 2);
    assertThat(varve("load", "lossy", "lossy.csv", "new.csv").exited(3))
        .contains("lossy.csv was loaded before");
    varve("load", "lossy", "lossy.csv", "--as=again").succeeded();
    assertThat(row("SELECT COUNT(*) FROM lossy")).isEqualTo("12");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBackfillIsKnownWhetherTheCommandOrTheLakeReadsItsFolder(boolean lakeFirst)
      throws Exception {
    String table = "crossed_" + lakeFirst;
    createTable(table, "millis");
    Path folder = Files.createDirectories(dir.resolve("lake/" + table));
    ids("lake/" + table + "/a.csv", 3);
    String hour = "--interval=" + INTERVAL;
    String first = lakeFirst ? folder.toUri().toString() : folder.toString();
    String second = lakeFirst ? folder.toString() : folder.toUri().toString();
    varve("backfill", table, first, hour).succeeded();
    client.append(table, "{\"ts\": " + HOUR + "}");

    assertThat(varve("backfill", table, second, hour, "--overwrite").failed()).contains("--again");
    assertThat(row("SELECT COUNT(*) FROM " + table)).isEqualTo("4");
    varve("backfill", table, first, hour, "--overwrite", "--again").succeeded();
    varve("backfill", table, second, hour, "--overwrite").succeeded();
  }
}
