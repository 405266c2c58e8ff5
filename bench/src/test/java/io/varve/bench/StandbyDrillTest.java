package io.varve.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.varve.bench.rig.SeaweedServer;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StandbyDrillTest {
  @Test
  void aStandbyTakesOverDuringReplacesWithExactTotals(@TempDir Path dir) {
    assumeTrue(SeaweedServer.isInstalled(), "needs SeaweedFS, which bin/test installs");
    String arguments =
        "bench standby --events 2000 --queries 10 --writers 1 --meta 1 --stores 1 --history-hours 8"
            + " --history-rows 1000 --replace-every 1 --duration 2 --every 1 --kills 1"
            + " --set warmUpMillis=0 --dir "
            + dir;
    StringWriter text = new StringWriter();
    PrintWriter out = new PrintWriter(text, true);

    int exit = Main.commandLine().setOut(out).setErr(out).execute(arguments.split(" ", 0));

    assertThat(text.toString()).containsPattern("totals exact after 1 failovers and [1-9]");
    assertThat(exit).isZero();
  }
}
