package io.varve.bench.meta;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class DisagreementTest extends OnReplicas {
  @Test
  void aReplicaWithAnotherCatalogStopsAndTheOthersGoOn() throws Exception {
    start(3, Map.of("meta.snapshotBytes", "8192", "meta.digestSeconds", "1"));
    producer.push(100);
    awaitAllCaughtUp();
    String odd = cluster.othersThan(cluster.awaitLeader()).getFirst();
    cluster.kill(odd);
    try (Stream<Path> files = Files.walk(cluster.diskOf(odd))) {
      for (Path snapshot : files.filter(f -> f.toString().matches(".*snapshot[.\\d_]+")).toList()) {
        renameTheProducer(snapshot);
      }
    }
    cluster.start(odd);
    awaitProblem(odd + ": It has stopped, because its catalog at commit");
    producer.push(5);
    producer.assertNothingLostOrDoubled();

    cluster.kill(odd);
    wipe(odd);
    cluster.start(odd);
    producer.push(5);
    awaitAllCaughtUp();
    assertThat(String.valueOf(cluster.admin().status().problem())).doesNotContain("has stopped");
  }

  /** Leaves a valid snapshot, as a replica with other rules would have written it. */
  private static void renameTheProducer(Path snapshot) throws IOException {
    String smileValue = (char) (0x3F + Producer.ID.length()) + Producer.ID;
    byte[] bytes =
        Files.readString(snapshot, ISO_8859_1)
            .replace(smileValue, smileValue.replace('p', 'q'))
            .getBytes(ISO_8859_1);
    int end = bytes.length - Integer.BYTES;
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, end);
    ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).putInt(end, (int) checksum.getValue());
    Files.write(snapshot, bytes);
  }
}
