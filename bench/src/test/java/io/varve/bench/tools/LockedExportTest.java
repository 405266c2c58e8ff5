package io.varve.bench.tools;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** Rows that are exported under a lock, corrected and put back. */
final class LockedExportTest extends Reruns {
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
  void noOtherExportOverwritesALockedOnesFile() throws Exception {
    createTable("over", "millis");
    client.append("over", "{\"ts\": " + HOUR + "}");
    varve("export", "over", "over.csv", "--lock", "--interval=" + INTERVAL).succeeded();
    client.append("over", "{\"ts\": " + HOUR + "}");

    assertThat(varve("export", "over", "over.csv", "--interval=" + INTERVAL).exit())
        .as("an export over a locked one's file")
        .isNotZero();
    assertThat(varve("export", "over", "over.csv", "--lock", "--interval=2027-01-06/P1D").failed())
        .contains("varve unlock");
    varve("backfill", "over", "over.csv", "--lock=over.csv.lock").succeeded();
    assertThat(varve("export", "over", "over.csv").succeeded()).contains("Exported 2 rows");
  }

  @Test
  void aLockFileOfAnotherProgramOrOfADroppedTableStopsNoExport() throws Exception {
    createTable("kept", "millis");
    Files.createFile(dir.resolve("flock.csv.lock"));
    Files.writeString(
        dir.resolve("gone.csv.lock"),
        "{\"id\": 1, \"table\": \"gone\", \"start\": 0, \"end\": 3600000}");

    varve("export", "kept", "flock.csv").succeeded();
    varve("export", "kept", "gone.csv").succeeded();
  }

  @Test
  void aShellsPatternDoesNotBringInTheDraftOfAnExport() throws Exception {
    createTable("drafted", "millis");
    ids("10.csv.part", 2);

    assertThat(varve("backfill", "drafted", "10.csv.part", "--interval=" + INTERVAL).failed())
        .contains("did not finish");
  }
}
