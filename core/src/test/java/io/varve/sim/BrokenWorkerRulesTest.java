package io.varve.sim;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The breaks of {@link BrokenRulesTest} in merges and seals, which can so run beside the others.
 */
final class BrokenWorkerRulesTest {
  static final String BREAKS = "(RULE_9|UNIQUE|SETBACK)_.*";

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.MATCH_ALL, names = BREAKS)
  void theSimulationNotices(BrokenRulesTest.Break broken, @TempDir Path folder)
      throws IOException, ReflectiveOperationException {
    BrokenRulesTest.requireNoticed(broken, folder);
  }
}
