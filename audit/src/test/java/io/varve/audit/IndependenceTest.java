package io.varve.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The audit must not share a mistake with the product or the bench. */
class IndependenceTest {
  @Test
  void theAuditsClientsAndChecksBorrowOnlyTheRigThatStartsProcesses() throws IOException {
    try (Stream<Path> sources = Files.list(Path.of("src/main/java/io/varve/audit"))) {
      for (Path source : sources.toList()) {
        boolean runsTheBench = source.getFileName().toString().matches("(Bench|Chaos|Outage).*");
        String allowed = runsTheBench ? "audit|bench" : "audit|bench\\.rig|bench\\.Main";
        assertThat(Files.readString(source))
            .as("%s", source)
            .doesNotContainPattern("io\\.varve\\.(?!" + allowed + ")");
      }
    }
  }
}
