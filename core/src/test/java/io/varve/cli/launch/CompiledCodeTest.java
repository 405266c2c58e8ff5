package io.varve.cli.launch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Mappers;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import javax.management.JMException;
import javax.management.ObjectName;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
final class CompiledCodeTest {
  /** N4600. The small cache and the many collections do what minutes of a node's life do. */
  @Test
  void codeThatHasNotRunForAWhileStaysCompiled() throws Exception {
    List<String> command = new ArrayList<>(List.of(NodeProcess.jdkTool("java")));
    command.addAll(JvmFlags.COMMON);
    command.addAll(
        List.of(
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "-Xbatch",
            "-XX:ReservedCodeCacheSize=12m",
            "-cp",
            NodeProcess.classPath(),
            Idler.class.getName()));
    Process idler = new ProcessBuilder(command).redirectErrorStream(true).start();

    assertThat(new String(idler.getInputStream().readAllBytes(), UTF_8).lines())
        .containsSubsequence("compiled at first: true", "compiled later: true");
  }

  static final class Idler {
    private static final int CALLS = 1_000;
    private static final int COLLECTIONS = 40;

    private Idler() {}

    public static void main(String[] args) throws JMException {
      IntStream.range(0, CALLS).forEach(Idler::warmedUp);
      System.out.println("compiled at first: " + isCompiled());
      for (int calls = 1; calls <= COLLECTIONS; calls++) {
        System.gc();
        for (int n = 0; n < calls; n++) {
          var _ =
              Mappers.JSON.readTree(
                  Mappers.JSON.writeValueAsString(Map.of("n", "%d".formatted(n))));
        }
      }
      IntStream.range(0, 10 * COLLECTIONS).forEach(_ -> System.gc());
      for (int n = 0; n < CALLS; n++) {
        var _ = Mappers.BINARY.writeValueAsBytes(List.of(n));
      }
      System.gc();
      System.gc();
      System.out.println("compiled later: " + isCompiled());
    }

    private static void warmedUp(int n) {
      var _ = Integer.toHexString(n);
    }

    private static boolean isCompiled() throws JMException {
      var commands = new ObjectName("com.sun.management:type=DiagnosticCommand");
      return ManagementFactory.getPlatformMBeanServer()
          .invoke(commands, "compilerCodelist", null, null)
          .toString()
          .contains("Idler.warmedUp");
    }
  }
}
