package io.varve.bench.tools;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.bench.rig.Processes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** {@code load} reads Hive's folders as the lake does. */
final class PartitionedLoadTest extends OnToolsCluster {
  @Test
  void equalFilesInTwoPartitionsAreTwoFiles() throws Exception {
    createTable("parts", "millis");
    for (String folder :
        new String[] {
          "name=DE", "name=a%2Fb", "name=__HIVE_DEFAULT_PARTITION__", "shard=1", "shard=2"
        }) {
      idsIn("parts/" + folder);
    }
    Files.createFile(dir.resolve("parts/_SUCCESS"));
    String counts =
        "SELECT COUNT(*), COUNT(*) FILTER (WHERE name = 'DE'), COUNT(*) FILTER (WHERE name = 'a/b') FROM parts";

    varve("load", "parts", "parts/name=DE/a.csv").succeeded();
    assertThat(varve("load", "parts", "parts").succeeded()).contains("skipped 10 rows");
    assertThat(row(counts)).isEqualTo("50,10,10");

    Processes.deleteTree(dir.resolve("state"));
    Files.move(dir.resolve("parts"), dir.resolve("moved"));
    assertThat(varve("load", "parts", "moved").exited(3)).contains("Nothing was loaded");
    ids("moved/name=DE/grown.csv", 11);
    assertThat(varve("load", "parts", "moved/name=DE/grown.csv").failed()).contains("count twice");
    assertThat(row(counts)).isEqualTo("50,10,10");
  }

  @Test
  void aFileThatWasMovedIntoAPartitionIsNotLoadedAgain() throws Exception {
    createTable("filed", "millis");
    Path loose = idsIn("loose");
    varve("load", "filed", "loose").succeeded();
    Files.move(loose, Files.createDirectories(dir.resolve("filed/name=DE")).resolve("a.csv"));

    assertThat(varve("load", "filed", "filed").exited(3)).contains("without its folders' values");
    assertThat(row(TOTALS + "filed")).isEqualTo(totalsOf(10));

    // As a daily load of a whole tree does, whose older files 0.5.0 loaded.
    Files.writeString(dir.resolve("filed/name=DE/b.csv"), "ts,id\n" + HOUR + ",10\n");
    assertThat(varve("load", "filed", "filed").succeeded()).contains("Loaded 1 row", "skipped 10");
    ids("filed/name=DE/grown.csv", 12);
    assertThat(varve("load", "filed", "filed").failed()).contains("count twice");
    assertThat(row(TOTALS + "filed")).isEqualTo(totalsOf(11));
  }

  /** So they are once the marks of their load have expired. */
  @Test
  void rowsThatTheTableHasWithoutTheirFoldersValuesAreNotLoadedAgain() throws Exception {
    createTable("unmarked", "millis");
    varve("backfill", "unmarked", idsIn("plain").toString(), "--interval", INTERVAL).succeeded();
    idsIn("unmarked/name=DE");

    assertThat(varve("load", "unmarked", "unmarked").failed()).contains("has its first row");
    assertThat(row(TOTALS + "unmarked")).isEqualTo(totalsOf(10));
  }

  private static Path idsIn(String folder) throws IOException {
    Files.createDirectories(dir.resolve(folder));
    return ids(folder + "/a.csv", 10);
  }
}
