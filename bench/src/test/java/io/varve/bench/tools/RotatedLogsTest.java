package io.varve.bench.tools;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.bench.rig.Processes;
import io.varve.known.KnownBug;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

/** A log counts once, under any path and at any length. */
final class RotatedLogsTest extends Reruns {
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
  void soIsOneThatComesWithAnEqualCopy() throws Exception {
    createTable("archived", "millis");
    varve("load", "archived", ids("archived.csv", 100).toString()).succeeded();
    ids("archived.1.csv", 150);
    ids("archived.copy.csv", 150);

    var both = varve("load", "archived", "archived.1.csv", "archived.copy.csv");

    assertThat(row(TOTALS + "archived")).isEqualTo(totalsOf(100));
    assertThat(both.failed()).contains("the same rows");
  }

  @Test
  void soIsAnUnmarkedOneThatComesWithAnotherOfTheSameFirstRow() throws Exception {
    createTable("paired", "millis");
    byte[] start = Files.readAllBytes(ids("paired.csv", 5));
    client.send("POST", "/v1/tables/paired/append", "text/csv", start).orThrow();
    List<String> lines = new ArrayList<>(Files.readAllLines(ids("paired.1.csv", 100)));
    lines.remove(2);
    Files.write(dir.resolve("paired.2.csv"), lines);

    var both = varve("load", "paired", "paired.1.csv", "paired.2.csv");

    assertThat(row(TOTALS + "paired")).isEqualTo(totalsOf(5));
    assertThat(both.failed()).contains("first row");
  }

  @Test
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
  void soIsAnEarlierCopyThatEndsInMidLine() throws Exception {
    createTable("early", "millis");
    Path copy = ids("early.csv", 40);
    Files.writeString(copy, Files.readString(copy).strip());
    Files.writeString(dir.resolve("early.1.csv"), Files.readString(copy) + "7\n");
    varve("load", "early", "early.1.csv").succeeded();

    assertThat(varve("load", "early", "early.csv").failed()).contains("the same rows");
  }

  @Test
  void soIsAShorterCopyThatTheTableNowReadsInAnotherWay() throws Exception {
    String table =
        """
        {"time": {"field": "ts", "format": "millis"}, "columns": [
          {"name": "id", "type": "long"}, {"name": "capped", "type": "long", "expr": "LEAST(id, %d)"},
          {"name": "price", "type": "long", "stored": false},
          {"name": "cents", "type": "long", "expr": "price * %d"}]}
        """;
    client.putTable("capped", table.formatted(99, 1));
    ids("capped.csv", 100);
    ids("capped.1.csv", 40);
    varve("load", "capped", "capped.csv").succeeded();

    client.putTable("capped", table.formatted(20, 100));
    assertThat(varve("load", "capped", "capped.1.csv").failed()).contains("the same rows");

    client.putTable("capped", table.formatted(20, 1));
    Processes.deleteTree(dir.resolve("state"));
    assertThat(varve("load", "capped", "capped.1.csv").failed()).contains("the same rows");
  }

  @Test
  @KnownBug(id = "W49", failsWith = "a shorter copy on another machine")
  void soIsOneWithoutItsRecordWhoseUnstoredValuesAreReadInAnotherWay() throws Exception {
    String table =
        """
        {"time": {"field": "ts", "format": "millis"}, "columns": [
          {"name": "price", "type": "long", "stored": false},
          {"name": "cents", "type": "long", "expr": "price * %d"}]}
        """;
    client.putTable("repriced", table.formatted(1));
    ids("repriced.csv", 100);
    ids("repriced.1.csv", 40);
    varve("load", "repriced", "repriced.csv").succeeded();
    client.putTable("repriced", table.formatted(100));
    Processes.deleteTree(dir.resolve("state"));

    assertThat(varve("load", "repriced", "repriced.1.csv").exit())
        .as("a shorter copy on another machine")
        .isNotZero();
  }

  @Test
  void anAlignedLogIsKnownThoughRelease040KeptItsSpaces() throws Exception {
    createTable("aligned", "millis");
    client.append("aligned", "{\"ts\": " + HOUR + ", \"name\": \"DE \", \"id\": 1}");
    Files.writeString(dir.resolve("aligned.log"), "ts | name | id\n" + HOUR + " | DE | 1\n");

    assertThat(varve("load", "aligned", "aligned.log").failed()).contains("first row");
  }

  @Test
  void aLogIsKnownThoughItWasLoadedUnderALabel() throws Exception {
    createTable("labelled", "millis");
    String start = "ts,fee\n" + HOUR + ",a\n";
    Files.writeString(dir.resolve("labelled.log"), start);
    Files.writeString(dir.resolve("labelled.log.1"), start + HOUR + ",b\n");
    varve("load", "labelled", "labelled.log", "--as=tuesday").succeeded();
    addColumn("labelled", "fee");

    assertThat(varve("load", "labelled", "labelled.log.1").failed()).contains("the same rows");
  }

  @Test
  void ofCommandsThatStartTogetherWithCopiesOfALogOneLoadsIt() throws Exception {
    createTable("together", "millis");
    List<Process> commands = new ArrayList<>();
    for (int copy = 0; copy < 3; copy++) {
      commands.add(start("load", "together", ids("together." + copy, 100 + copy).toString()));
    }
    for (Process command : commands) {
      assertThat(command.waitFor(Duration.ofMinutes(2))).isTrue();
    }

    assertThat(row("SELECT COUNT(*) - COUNT(DISTINCT id) FROM together")).isEqualTo("0");
    assertThat(commands).map(Process::exitValue).containsOnlyOnce(0);
  }
}
