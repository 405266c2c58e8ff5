package io.varve.router.api;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.http.JsonBody;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

class LeftOutTest {
  private static final String TABLE =
      """
      {"time": {"field": "ts", "format": "iso", "path": "$.at"}, "undoFor": "P7D", "clusterBy": ["n"], \
      "projections": [{"granularity": "hour", "measures": ["n"]}], "columns": [\
      {"name": "n", "type": "long", "path": "$.a.n", "required": true}], "retention": "P30D"}\
      """;

  private static void put(String from, String to) {
    byte[] current = TABLE.getBytes(StandardCharsets.UTF_8);
    byte[] body = TABLE.replace(from, to).getBytes(StandardCharsets.UTF_8);
    LeftOut.refuse(
        JsonBody.parse(current, TableDefinition.class).toSchema(),
        JsonBody.parse(body, TableDefinition.class).toSchema(),
        JsonBody.parse(body, JsonNode.class));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          , "path": "$.at" => `` => the time's 'path' $.at
          , "path": "$.a.n" => `` => the 'path' $.a.n of n
          , "required": true => `` => 'required' of n
          , "undoFor": "P7D" => `` => the 'undoFor' P7D
          ], "retention": "P30D" => , {"name": "m", "type": "long"}] => the 'retention' P30D
          ], "retention": "P30D" => ] => the 'retention' P30D
          "clusterBy": ["n"], => `` => the 'clusterBy' [n]
          "projections": [{"granularity": "hour", "measures": ["n"]}], => `` => the 'projections'
          , "measures": ["n"] => `` => 'projections[0].measures'
          """)
  void aFieldThatIsLeftOutIsNamed(String from, String to, String message) {
    assertThatThrownBy(() -> put(from, to))
        .hasMessageContaining(message)
        .hasMessageContaining("null");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          "$.at" => null
          "$.a.n" => null
          "$.a.n" => "$.b.n"
          true => false
          true => null
          "P7D" => null
          "P30D" => null
          "clusterBy": ["n"] => "clusterBy": []
          "clusterBy": ["n"] => "clusterBy": null
          [{"granularity": "hour", "measures": ["n"]}] => null
          "measures": ["n"] => "measures": []
          "measures": ["n"]} => "measures": ["n"]}, {"granularity": "hour"}
          ], "retention": "P30D" => , {"name": "m", "type": "long"}], "retention": null
          """)
  void whatIsMeantIsTaken(String from, String to) {
    assertThatCode(() -> put(from, to)).doesNotThrowAnyException();
  }
}
