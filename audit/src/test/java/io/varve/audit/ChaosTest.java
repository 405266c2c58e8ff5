package io.varve.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** A short chaos run that is light enough for two cores. */
class ChaosTest {
  @Test
  void everyPromiseHolds(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
    String options =
        "--seed=1 --episodes=KILL,PAUSE,WIPE,ROLLBACK,PARTITION,KAFKA,QUORUM_LOSS --faults=10"
            + " --events=300 --queries=5 --lanes=2 --writers=2 --stores=2 --workers=1 --keep --dir=";

    int exit = new CommandLine(new Chaos()).execute((options + dir).split(" ", 11));

    Path run;
    try (Stream<Path> runs = Files.list(dir)) {
      run = runs.findFirst().orElseThrow();
    }
    String report = Files.readString(run.resolve("report.log"));
    List<String> breaches = Files.readAllLines(run.resolve("breaches.log"));
    assertThat(exit).as("%s%n%s", breaches.stream().limit(3).toList(), report).isZero();
    assertThat(report)
        .contains("QUORUM_LOSS")
        .containsPattern("NEVER_LOST .* held")
        .containsPattern("streamed: .* handoffs [1-9].* upgrades [1-9]");
  }
}
