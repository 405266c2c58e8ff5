package io.varve.bench.tools;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Mappers;
import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import io.varve.known.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Loads and backfills that are interrupted, repeated or raced lose no row and double none. */
final class RerunsTest extends OnToolsCluster {
  private static final int MANY = 1_500_000;
  private static final int THREE_BATCHES = 400_000;

  private static void killWhen(BooleanSupplier begun, String... arguments) throws Exception {
    Process command = start(arguments);
    Processes.await(
        "the command to be under way", Duration.ofMinutes(5), Duration.ofMillis(10), begun);
    assertThat(command.isAlive()).as("it is still running").isTrue();
    command.destroyForcibly().waitFor();
  }

  private static void edit(Path file, String from, String to) throws IOException {
    Files.writeString(file, Files.readString(file).replace(from, to));
  }

  @Test
  void aKilledLoadIsFinishedByTheNextAndAChangeIsNoticed() throws Exception {
    createTable("killed", "millis");
    Path file = ids("killed.csv", MANY);
    killWhen(
        () -> !row("SELECT COUNT(*) FROM killed").equals("0"),
        "load",
        "killed",
        "killed.csv",
        "--parallel=2");

    edit(file, ",5,1\n", ",5,2\n");
    assertThat(varve("load", "killed", "killed.csv").failed()).contains("have changed");
    edit(file, ",5,2\n", ",5,1\n");
    assertThat(varve("load", "killed", "killed.csv").succeeded()).contains("skipped");
    Processes.deleteTree(dir.resolve("state"));
    assertThat(varve("load", "killed", "killed.csv").exited(3)).contains("Nothing was loaded");

    assertThat(row(TOTALS + "killed")).isEqualTo(totalsOf(MANY));
  }

  @Test
  void aBadRowIsNamedByItsLineAndTheLoadGoesOnOnceItIsFixed() throws Exception {
    createTable("typo", "millis");
    Path file = ids("typo.csv", 200_000);
    edit(file, ",150000,1\n", ",150000,one\n");

    assertThat(varve("load", "typo", "typo.csv").failed())
        .contains("typo.csv", "line 150002", "'price'");
    edit(file, ",one\n", ",1\n");
    varve("load", "typo", "typo.csv").succeeded();

    assertThat(row(TOTALS + "typo")).isEqualTo(totalsOf(200_000));
  }

  /** Loads the first batch of a file with two bad rows, each in a later batch. */
  private static Path loadUpToABadRow(String table) throws Exception {
    createTable(table, "millis");
    Path file = ids(table + ".csv", THREE_BATCHES);
    edit(file, ",200000,1\n", ",200000,one\n");
    edit(file, ",390000,1\n", ",390000,uno\n");
    varve("load", table, table + ".csv").failed();
    assertThat(row("SELECT COUNT(*) FROM " + table)).isNotEqualTo("0");
    return file;
  }

  private static void addColumn(String table, String name) {
    JsonNode definition = client.get("/v1/tables/" + table);
    definition.withArray("/columns").addObject().put("name", name).put("type", "string");
    client.putTable(table, definition.toString());
  }

  @Test
  void aLoadIsFinishedAfterTheTableHasGainedAColumn() throws Exception {
    Path file = loadUpToABadRow("wider");
    addColumn("wider", "country");
    edit(file, ",one\n", ",1\n");
    assertThat(varve("load", "wider", "wider.csv").failed()).contains("uno");
    addColumn("wider", "city");
    edit(file, ",uno\n", ",1\n");
    varve("load", "wider", "wider.csv").succeeded();

    assertThat(row(TOTALS + "wider")).isEqualTo(totalsOf(THREE_BATCHES));
  }

  @Test
  void aLoadIsNotFinishedIfItsLoadedRowsLackTheirValuesOfANewColumn() throws Exception {
    createTable("lacking", "millis");
    Path file = ids("lacking.csv", 200_000);
    edit(file, "ts,id,price", "ts,id,country");
    edit(file, ",190000,1\n", ",many,1\n");
    varve("load", "lacking", "lacking.csv").failed();
    addColumn("lacking", "country");
    edit(file, ",many,", ",190000,");

    assertThat(varve("load", "lacking", "lacking.csv").failed()).contains("new column");
  }

  @Test
  void aFileThatWasFixedOnTheWayCountsOnceUnderAnotherPath() throws Exception {
    Path file = loadUpToABadRow("mended");
    edit(file, ",one\n", ",1\n");
    varve("load", "mended", "mended.csv").failed();
    Files.copy(file, dir.resolve("half-mended.csv"));
    assertThat(varve("load", "mended", "half-mended.csv").failed()).contains("did not finish");
    edit(file, ",uno\n", ",1\n");
    varve("load", "mended", "mended.csv").succeeded();

    Files.move(file, dir.resolve("moved.csv"));
    assertThat(varve("load", "mended", "moved.csv").exited(3)).contains("Nothing was loaded");
    assertThat(varve("load", "mended", "moved.csv").exited(3)).contains("Nothing was loaded");
    Files.writeString(dir.resolve("moved.csv"), HOUR + ",0,1\n", StandardOpenOption.APPEND);
    assertThat(varve("load", "mended", "moved.csv").failed()).contains("have changed");
    edit(dir.resolve("half-mended.csv"), ",uno\n", ",2\n");
    assertThat(varve("load", "mended", "half-mended.csv").failed()).contains("did not finish");

    assertThat(row(TOTALS + "mended")).isEqualTo(totalsOf(THREE_BATCHES));
  }

  @Test
  void aFileThatGrewAndWasRotatedIsRefusedWithoutAnyRecordOfIt() throws Exception {
    createTable("rotated", "millis");
    ids("rotated.csv", 5);
    varve("load", "rotated", "rotated.csv").succeeded();
    Processes.deleteTree(dir.resolve("state"));
    try (var zipped = new GZIPOutputStream(Files.newOutputStream(dir.resolve("rotated.1.gz")))) {
      Files.copy(ids("rotated.csv", 100), zipped);
    }

    assertThat(varve("load", "rotated", "rotated.1.gz").failed()).contains("the same rows", "--as");
    assertThat(row(TOTALS + "rotated")).isEqualTo(totalsOf(5));
    varve("load", "rotated", "rotated.1.gz", "--as=again").succeeded();
    ids("shorter.csv", 70);
    assertThat(varve("load", "rotated", "rotated.csv", "shorter.csv", "--as=both").failed())
        .contains("the same rows");
  }

  @Test
  void soIsOneThatTheTableNowReadsInAnotherWay() throws Exception {
    String table =
        """
        {"time": {"field": "ts", "format": "millis"}, "columns": [
          {"name": "id", "type": "long"}, {"name": "later", "type": "long", "expr": "id + %d"}]}
        """;
    client.putTable("redefined", table.formatted(1));
    ids("log", 100);
    varve("load", "redefined", "log").succeeded();
    client.putTable("redefined", table.formatted(2));
    ids("log.1", 110);

    assertThat(varve("load", "redefined", "log.1").failed()).contains("the same rows");
  }

  /** An append leaves no marks, and nor does a load of 0.3.0, or one of over 7 days ago. */
  @Test
  void soIsOneWhoseLoadLeftNoMarks() throws Exception {
    createTable("unmarked", "millis");
    byte[] start = Files.readAllBytes(ids("unmarked.csv", 5));
    client.send("POST", "/v1/tables/unmarked/append", "text/csv", start).orThrow();
    ids("unmarked.1.csv", 100);

    assertThat(varve("load", "unmarked", "unmarked.1.csv").failed()).contains("first row", "--as");

    assertThat(row(TOTALS + "unmarked")).isEqualTo(totalsOf(5));
    varve("load", "unmarked", "unmarked.1.csv", "--as=again").succeeded();
  }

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

  @Test
  void aTryOnAStandInLeavesTheRecordOfADroppedTable() throws Exception {
    Path file = loadUpToABadRow("undropped");
    String drop =
        client.send("DELETE", "/v1/tables/undropped", "").json().path("commit").asString();
    createTable("undropped", "iso");
    addColumn("undropped", "country");
    assertThat(varve("load", "undropped", "undropped.csv").failed()).contains("line 2");
    client.send("DELETE", "/v1/tables/undropped", "").orThrow();
    createTable("undropped", "millis");
    addColumn("undropped", "country");
    assertThat(varve("load", "undropped", "undropped.csv").failed()).contains("one");
    edit(file, ",one\n", ",1\n");
    edit(file, ",uno\n", ",1\n");
    varve("load", "undropped", "undropped.csv").succeeded();
    client.send("DELETE", "/v1/tables/undropped", "").orThrow();
    client.send("POST", "/v1/tables/undropped/undo", "{\"commit\": " + drop + "}").orThrow();

    varve("load", "undropped", "undropped.csv").succeeded();

    assertThat(row(TOTALS + "undropped")).isEqualTo(totalsOf(THREE_BATCHES));
  }

  @Test
  void aBatchThatTheClusterRefusedIsNotTakenForLoadedByTheNextRun() throws Exception {
    createTable("recut", "millis");
    Path file = ids("recut.csv", 10);
    edit(file, "ts,id,price", "ts,id,country");
    varve("load", "recut", "recut.csv").succeeded();
    addColumn("recut", "country");
    Files.move(file, dir.resolve("recut-moved.csv"));

    assertThat(varve("load", "recut", "recut-moved.csv").failed()).contains("other contents");
    assertThat(varve("load", "recut", "recut-moved.csv").failed()).contains("other contents");
  }

  @Test
  void aBackfillIsFinishedAndRecognizedAfterTheTableHasGainedColumns() throws Exception {
    createTable("grown", "millis");
    ids("ten-more.csv", 10);
    varve("load", "grown", "ten-more.csv").succeeded();
    varve("export", "grown", "grown.csv", "--lock", "--interval", INTERVAL).succeeded();
    ids("grown.csv", 3);
    addColumn("grown", "country");
    varve("backfill", "grown", "grown.csv", "--lock=grown.csv.lock").succeeded();
    addColumn("grown", "city");

    assertThat(varve("backfill", "grown", "grown.csv", "--lock=grown.csv.lock").succeeded())
        .contains("already committed");
    assertThat(row(TOTALS + "grown")).isEqualTo(totalsOf(3));
  }

  @Test
  void aFileIsLoadedAgainIntoANewTableOrUnderANewName() throws Exception {
    createTable("again", "millis");
    ids("again.csv", 10);
    varve("load", "again", "again.csv").succeeded();
    client.send("DELETE", "/v1/tables/again", "").orThrow();
    createTable("again", "millis");
    ids("again.csv", 20);

    varve("load", "again", "again.csv").succeeded();
    varve("load", "again", "again.csv", "--as=twice").succeeded();
    varve("load", "again", "again.csv", "--as=twice").exited(3);

    assertThat(row("SELECT COUNT(*) FROM again")).isEqualTo("40");
  }

  @Test
  void anHourIsFixedOutsideWhileItIsAppendedToAndMerged() throws Exception {
    createTable("busy", "millis");
    ids("busy.csv", MANY);
    varve("load", "busy", "busy.csv").succeeded();
    AtomicLong next = new AtomicLong(MANY);
    AtomicBoolean stop = new AtomicBoolean();
    CompletableFuture<Void> appends =
        CompletableFuture.runAsync(() -> {
          for (; !stop.get(); next.incrementAndGet()) {
            client.append(
                "busy",
                "{\"ts\": %d, \"id\": %d, \"price\": 1}"
                    .formatted(HOUR + next.get() * 7919 % MANY, next.get()));
          }
        });
    String exported;
    try {
      killWhen(
          () -> Files.exists(dir.resolve("hour.parquet.lock")),
          "export",
          "busy",
          "hour.parquet",
          "--lock",
          "--interval",
          INTERVAL);
      varve("export", "busy", "hour.parquet", "--lock", "--interval", INTERVAL).succeeded();
      exported =
          duck(
              "COPY (SELECT * REPLACE (2 AS price) FROM '@hour.parquet') TO '@fixed.parquet'",
              "COPY (SELECT * REPLACE (3 AS price) FROM '@hour.parquet') TO '@other.parquet'",
              "SELECT COUNT(*) FROM '@fixed.parquet'");
      killWhen(
          () -> dir.resolve("hour.parquet.lock.sent").toFile().length() > 300,
          "backfill",
          "busy",
          "fixed.parquet",
          "--lock=hour.parquet.lock");
      assertThat(varve("backfill", "busy", "other.parquet", "--lock=hour.parquet.lock").failed())
          .contains("differ");
      varve("backfill", "busy", "fixed.parquet", "--lock=hour.parquet.lock").succeeded();
      assertThat(varve("backfill", "busy", "fixed.parquet", "--lock=hour.parquet.lock").succeeded())
          .contains("already committed");
    } finally {
      stop.set(true);
      appends.join();
    }

    assertThat(next.get()).isGreaterThan(Long.parseLong(exported));
    assertThat(row(TOTALS + "busy")).isEqualTo(totalsOf(next.get()));
    assertThat(row("SELECT COUNT(*) FROM busy WHERE price = 2")).isEqualTo(exported);
  }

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
  void aLockedExportNeverHasTheRowsOfAnEarlierLock() throws Exception {
    createTable("twice", "millis");
    client.append("twice", "{\"ts\": " + HOUR + "}");
    String[] export = {"export", "twice", "twice.csv", "--lock", "--interval=" + INTERVAL};
    varve(export).succeeded();
    client.append("twice", "{\"ts\": " + HOUR + "}");

    assertThat(varve(export).failed()).contains("varve unlock");

    // As an export leaves it that was interrupted.
    edit(dir.resolve("twice.csv.lock"), "false", "true");
    assertThat(varve(export).succeeded()).contains("Exported 2 rows");
  }

  @Test
  @KnownBug(id = "W70", failsWith = "an export over a locked one's file")
  void noOtherExportOverwritesALockedOnesFile() throws Exception {
    createTable("over", "millis");
    client.append("over", "{\"ts\": " + HOUR + "}");
    varve("export", "over", "over.csv", "--lock", "--interval=" + INTERVAL).succeeded();
    client.append("over", "{\"ts\": " + HOUR + "}");

    assertThat(varve("export", "over", "over.csv", "--interval=" + INTERVAL).exit())
        .as("an export over a locked one's file")
        .isNotZero();
  }

  @Test
  @KnownBug(id = "L35", failsWith = "the same rows in other bytes")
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
  @KnownBug(id = "W49", failsWith = "a short log that has grown")
  void aShortLogThatWasLoadedInMidLineIsKnownOnceRotated() throws Exception {
    createTable("brief", "millis");
    Path log = ids("brief.csv", 40);
    Files.writeString(log, Files.readString(log).strip());
    varve("load", "brief", "brief.csv").succeeded();
    Files.writeString(dir.resolve("brief.1.csv"), Files.readString(log).strip() + "7\n");

    assertThat(varve("load", "brief", "brief.1.csv").exit())
        .as("a short log that has grown")
        .isNotZero();
  }

  @Test
  void aShellsPatternDoesNotBringInTheDraftOfAnExport() throws Exception {
    createTable("drafted", "millis");
    ids("10.csv.part", 2);

    assertThat(varve("backfill", "drafted", "10.csv.part", "--interval=" + INTERVAL).failed())
        .contains("did not finish");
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
}
