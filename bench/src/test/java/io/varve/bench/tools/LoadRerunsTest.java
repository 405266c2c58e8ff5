package io.varve.bench.tools;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Digests;
import io.varve.bench.rig.Processes;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

/** A load that is run again adds just the rows that the table lacks. */
final class LoadRerunsTest extends Reruns {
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
  void aMovedFileThatALooserFilterCutsInAnotherWayIsRefused() throws Exception {
    String table =
        """
        {"time": {"field": "ts", "format": "millis"}, "columns": [{"name": "id", "type": "long"}], "where": "%s"}
        """;
    client.putTable("loosened", table.formatted("id < 600000 OR id > 1100000"));
    Path file = ids("loosened.csv", 1_200_000);
    varve("load", "loosened", "loosened.csv").succeeded();
    client.putTable("loosened", table.formatted("id >= 0"));
    Files.move(file, dir.resolve("loosened.done.csv"));

    for (int run = 0; run < 2; run++) {
      assertThat(varve("load", "loosened", "loosened.done.csv").failed())
          .contains("other contents");
    }
    assertThat(row("SELECT COUNT(*) FROM loosened")).isEqualTo("699999");
  }

  @Test
  void aChangeIsNoticedIfTheTableHasOnlyALaterBatch() throws Exception {
    createTable("gapped", "millis");
    Path file = ids("gapped.csv", THREE_BATCHES);
    varve("load", "gapped", "gapped.csv").succeeded();
    // As a restore leaves it that came between the load's first batch and its second.
    client.send("DELETE", "/v1/tables/gapped", "").orThrow();
    createTable("gapped", "millis");
    String bytes =
        HexFormat.of().formatHex(Digests.sha256().digest(Files.readAllBytes(file)), 0, 16);
    client
        .send(
            "POST",
            "/v1/tables/gapped/append?seq=0&producer=load-" + bytes + "-1",
            "{\"ts\": " + HOUR + "}")
        .orThrow();
    edit(file, ",5,1\n", ",5,2\n");

    assertThat(varve("load", "gapped", "gapped.csv").failed()).contains("have changed");
  }
}
