package io.varve.router.sql;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.known.KnownBug;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ContextKeysTest {
  /** N2221. */
  @ParameterizedTest
  @ValueSource(strings = {"maxAge", "maxAgeMs", "max_age_seconds", "maxAgeMilis"})
  void aKeyWithAnotherUnitIsNotIgnored(String key) {
    assertThatThrownBy(() -> ContextKeys.checkQuery(Set.of(key)))
        .hasMessageContaining("did you mean 'maxAgeMillis'");
  }

  @Test
  void keysThatTuneDruidAre() {
    Set<String> keys = Set.of("maxSubqueryRows", "maxQueuedBytes", "maxNumTasks", "useCache");

    assertThatCode(() -> ContextKeys.checkQuery(keys)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @KnownBug(id = "N4416", failsWith = "Expecting code to raise a throwable")
  @ValueSource(strings = {"snapshotName", "snapshot_name", "namedSnapshot", "useSnapshot"})
  void aKeyThatIsNeitherOursNorDruidsIsRefused(String key) {
    assertThatThrownBy(() -> ContextKeys.checkQuery(Set.of(key))).hasMessageContaining(key);
  }
}
