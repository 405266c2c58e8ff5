package io.varve.cluster.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.http.Grant;
import io.varve.http.JsonBody;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class TokenFileTest {
  private static final String TOKEN = "a-token-of-some-length";

  /** Each of these slips would otherwise show a tenant more than was meant. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"named": [{"name": "a", "tokens": [T]}]}                                | needs 'tables'
          {"named": [{"name": "a", "tokens": [T], "table": {"t": "k = 1"}}]}       | Unknown field
          {"named": [{"name": "a", "tokens": [T], "tables": {"t": ""}}]}           | needs a filter
          {"named": [{"name": "a", "tokens": [T], "tables": {"t": null}}]}         | needs a filter
          {"named": [{"name": "a", "tokens": [T], "tables": {}, "access": "read"}]} | no 'access'
          {"named": [{"name": "", "tokens": [T], "tables": {}}]}                   | needs 'name'
          {"read": [T], "named": [{"name": "a", "tokens": [T], "tables": {}}]}     | given twice
          {"named": [{"name": "a", "tokens": [T], "tables": {}}, {"name": "a", "tokens": []}]} | given twice
          {}                                                                       | At least one
          """)
  void refuses(String json, String reason) {
    byte[] file = json.replace("[T]", "[\"" + TOKEN + "\"]").getBytes(UTF_8);
    assertThatThrownBy(() -> JsonBody.parse(file, TokenFile.class).toTokens())
        .hasMessageContaining(reason)
        .hasMessageNotContaining(TOKEN);
  }

  @ParameterizedTest
  @ValueSource(strings = {"'access': 'read'", "'tables': {}"})
  void anEntryMayRefuseMarkedAnswers(String rights) {
    String json =
        "{'named': [{'name': 'a', 'tokens': ['%s'], %s, 'refuseMarked': true}]}"
            .formatted(TOKEN, rights);
    byte[] file = json.replace('\'', '"').getBytes(UTF_8);

    assertThat(JsonBody.parse(file, TokenFile.class).toTokens().anyGrant("a", Grant::refusesMarked))
        .isTrue();
  }
}
