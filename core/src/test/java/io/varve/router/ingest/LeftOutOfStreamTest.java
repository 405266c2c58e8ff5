package io.varve.router.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.http.JsonBody;
import io.varve.timeline.StreamSpec;
import io.varve.timeline.StreamView;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

class LeftOutOfStreamTest {
  private static final String STREAM =
      """
      {"topic": "a", "startAt": "latest", "tasks": 4, "lateAfter": "PT9S", "maxRejectedBytes": 99, "consumer": {\
      "bootstrap.servers": "k:1", "security.protocol": "SSL", "group.id": "g"}, "format": "avro", \
      "registry": {"url": "http://r", "username": "u", "password": "p"}}\
      """;

  private static void put(String pattern, String to) {
    byte[] body = STREAM.replaceFirst(pattern, to).getBytes(UTF_8);
    LeftOutOfStream.refuse(
        new StreamView(
            "live", specOf(STREAM.getBytes(UTF_8)), StreamView.State.RUNNING, "id", 1, null),
        specOf(body),
        JsonBody.parse(body, JsonNode.class));
  }

  private static StreamSpec specOf(byte[] body) {
    return JsonBody.parse(body, StreamRequests.Put.class).toSpec();
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          , "format".* => } => 'format', which is avro
          "a", "startAt": "latest" => "b" => 'startAt', which is latest
          , "tasks": 4 => `` => 'tasks', which is 4
          , "maxRejectedBytes": 99 => `` => 'maxRejectedBytes', which is 99
          , "lateAfter": "PT9S" => `` => 'lateAfter', which is PT9S
          , "security.protocol": "SSL" => `` => the consumer's 'security.protocol'
          , "username".* => }} => the registry's 'username'
          """)
  void aFieldThatIsLeftOutIsNamed(String pattern, String to, String message) {
    assertThatThrownBy(() -> put(pattern, to)).hasMessageContaining(message);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          "avro".* => "json"}
          "a", "startAt": "latest" => "b", "startAt": "earliest"
          , "startAt": "latest" => ``
          , "group.id": "g" => ``
          4 => null
          99 => null
          "SSL" => null
          "u".* => null}}
          """)
  void whatIsMeantOrHasNoEffectIsTaken(String pattern, String to) {
    assertThatCode(() -> put(pattern, to)).doesNotThrowAnyException();
  }
}
