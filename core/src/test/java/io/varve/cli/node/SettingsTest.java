package io.varve.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.cluster.node.NodeConfig;
import io.varve.cluster.node.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SettingsTest {
  private static NodeConfig store(Map<String, String> settings) {
    return new NodeFile(
            null,
            Role.STORE,
            null,
            null,
            null,
            "objects",
            Map.of("m", "host:1"),
            null,
            settings,
            null)
        .toConfig();
  }

  @ParameterizedTest
  @CsvSource({
    "query.memoryByte, 1, The nearest is 'query.memoryBytes'",
    "zone, a, There is no setting 'zone'",
    "writer.commitMillis, 1s, must be a whole number",
    "http.plain, yes, must be true or false"
  })
  void aMistakeIsRefused(String key, String value, String message) {
    assertThatThrownBy(() -> store(Map.of(key, value))).hasMessageContaining(message);
  }

  @Test
  void everySettingOfTheManualIsTaken() throws IOException {
    Pattern name = Pattern.compile("(?<=`)[\\w.]+(?=`)");
    Map<String, String> listed =
        Files.readAllLines(Path.of("../docs/reference/settings.md")).stream()
            .dropWhile(line -> !line.startsWith("| Setting |"))
            .takeWhile(line -> line.startsWith("|"))
            .flatMap(row -> name.matcher(row.split("\\|", -1)[1]).results())
            .collect(
                Collectors.toMap(
                    MatchResult::group,
                    key -> key.group().equals("lake.locations") ? "s3://lake" : "1"));

    assertThat(store(listed).settings()).containsKeys("warmUpMillis", "meta.backupsKept");
  }
}
