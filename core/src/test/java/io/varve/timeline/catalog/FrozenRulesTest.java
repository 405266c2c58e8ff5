package io.varve.timeline.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Mappers;
import io.varve.base.Version;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Replays logs under the rules of each release. A failure means that users' logs would lead to
 * another catalog: put the change behind a new {@link Rules} version, and leave the recording. The
 * current version has none until the changelog lists its release. {@link FrozenRules} records it.
 */
final class FrozenRulesTest {
  static List<Rules> released() throws IOException {
    boolean all = Files.readAllLines(Path.of("../CHANGELOG.md")).contains("## " + Version.CURRENT);
    return Stream.of(Rules.values())
        .filter(rules -> all || rules != Rules.CURRENT || Files.exists(recording(rules)))
        .toList();
  }

  static Path recording(Rules rules) {
    return Path.of("src/test/frozen", "rules-" + rules.number() + ".gz");
  }

  @ParameterizedTest
  @MethodSource("released")
  void everyOutcomeStateAndConstantIsAsReleased(Rules rules) throws IOException {
    FrozenRules frozen = FrozenRules.read(recording(rules));
    assertThat(FrozenRules.currentConstants()).containsAllEntriesOf(frozen.constants());
    assertThat(frozen.logs()).hasSizeGreaterThan(50);
    frozen.logs().forEach(log -> replay(rules, log));
  }

  private static void replay(Rules rules, List<FrozenRules.Step> log) {
    Catalog catalog = new Catalog();
    long wall = 0;
    for (FrozenRules.Step step : log) {
      wall += step.millisLater();
      Command command = Mappers.BINARY.readValue(step.command(), Command.class);
      assertThat(catalog.apply(rules, wall, List.of(command)).outcomes())
          .as("the outcome of %s", command)
          .containsExactly(Mappers.BINARY.readValue(step.outcome(), Outcome.class));
      if (step.snapshot() != null) {
        CatalogImage released = World.image(step.snapshot());
        assertThat(catalog.timeline()).isEqualTo(released.timeline());
        assertThat(catalog.image().digest())
            .as("the state after %s", command)
            .isEqualTo(released.digest());
      }
    }
  }
}
