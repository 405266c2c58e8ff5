package io.varve.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KafkaSettingsTest {
  @ParameterizedTest
  @CsvSource({
    "isolation.level, read_uncommitted",
    "auto.offset.reset, latest",
    "interceptor.classes, some.Class",
    "fetch.max.bytes, plenty",
    "bootstrap.servers, no-port",
    "ssl.truststore.pasword, hunter2"
  })
  void refusesBySettingNameAndNeverEchoesTheValue(String key, String value) {
    Map<String, String> settings = new HashMap<>(Map.of("bootstrap.servers", "a:1"));
    settings.put(key, value);
    assertThatThrownBy(() -> KafkaSettings.check(settings))
        .hasMessageContaining(key)
        .hasMessageNotContaining(value);
  }

  @Test
  void passesSecretsToTheClientButHidesThemFromUsers() {
    Map<String, String> settings =
        Map.of("bootstrap.servers", "a:1, b:2", "group.id", "g", "ssl.key.password", "hunter2");
    KafkaSettings.check(settings);
    assertThat(KafkaSettings.chosen(settings))
        .containsOnlyKeys("bootstrap.servers", "ssl.key.password");
    assertThat(KafkaSettings.masked(settings))
        .containsEntry("bootstrap.servers", "a:1, b:2")
        .containsEntry("ssl.key.password", "[hidden]");
  }
}
