package io.varve.timeline.catalog;

import java.io.IOException;
import java.nio.file.Files;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * What this code makes of the catalogs that {@link FrozenRules} recorded. Replicas of two releases
 * compare digests, and one stops if they differ.
 */
public final class FrozenDigests {
  private FrozenDigests() {}

  public static Map<Rules, Long> byRules() throws IOException {
    Map<Rules, Long> sums = new EnumMap<>(Rules.class);
    for (Rules rules : Rules.values()) {
      if (Files.exists(FrozenRulesTest.recording(rules))) {
        for (List<FrozenRules.Step> log :
            FrozenRules.read(FrozenRulesTest.recording(rules)).logs()) {
          for (FrozenRules.Step step : log) {
            if (step.snapshot() != null) {
              sums.merge(rules, World.image(step.snapshot()).digest(), Long::sum);
            }
          }
        }
      }
    }
    return sums;
  }
}
