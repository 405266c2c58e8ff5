package io.varve.bench.meta;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.bench.rig.Processes;
import io.varve.known.KnownBug;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A follower can write nothing, so it keeps opening its log again. */
class FullFollowerTest extends OnReplicas {
  @Test
  @KnownBug(
      id = "N4252",
      failsWith = "the status while a follower cannot write",
      needs = KnownBug.Needs.LUCK)
  void theStatusNamesAFollowerForAsLongAsItCannotWrite() throws Exception {
    start(3, Map.of());
    producer.push(10);
    String full = cluster.othersThan(cluster.awaitLeader()).getFirst();

    var prlimit = new ProcessBuilder("prlimit", "--pid=" + cluster.pidOf(full), "--fsize=1:");
    Processes.run(prlimit, dir.resolve("prlimit.log"), MetaCluster.PATIENCE);
    producer.push(10);
    awaitProblem(full + ": ");

    for (int look = 0; look < 200; look++) {
      assertThat(cluster.admin().status().problem())
          .as("the status while a follower cannot write")
          .contains(full);
      Thread.sleep(50);
    }
  }
}
