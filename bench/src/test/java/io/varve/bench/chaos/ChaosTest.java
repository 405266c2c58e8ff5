package io.varve.bench.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** A short chaos run that is light enough for two cores. */
class ChaosTest {
  @Test
  void everyPromiseHolds(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
    String options =
        "--seed=1 --episodes=KILL,PAUSE,WIPE,ROLLBACK,PARTITION,KAFKA,QUORUM_LOSS --faults=10"
            + " --events=300 --queries=5 --lanes=2 --writers=2 --stores=2 --workers=1 --dir=";
    StringWriter text = new StringWriter();

    int exit =
        new CommandLine(new ChaosCommand())
            .setOut(new PrintWriter(text))
            .execute((options + dir).split(" ", 10));

    assertThat(exit).as("%s", text).isZero();
    assertThat(text.toString())
        .contains("QUORUM_LOSS", "held   " + Promise.NEVER_LOST.text())
        .containsPattern("streamed: .* handoffs [1-9].* upgrades [1-9]");
  }
}
