package io.varve.cluster.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.http.JsonBody;
import io.varve.known.KnownBug;
import java.nio.charset.Charset;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class BrokenTokenFileTest {
  private static final String GOOD =
      """
      {"read": ["r1",
                "r//2"],
       "admin": [
         "a1",
         "a2"],
       "named": [
         {"name": "billing", "tokens": ["b"], "access": "write"},
         {"name": "acme", "tokens": ["c"], "tables": {"t": "k = 1", "u": "TRUE"}},
         {"tables": {"t": "k = 1"}, "tokens": ["d"], "name": "bolt"}]}
      """;

  private static final List<String> TITLES =
      List.of(
          "", "\ufeff", "Tokens:\n", "[prod]\n", "TOKENS = ", "```json\n", "{\"tokens\":\n", "{");
  private static final List<String> CHARSETS = List.of("UTF-8", "UTF-16LE", "UTF-16BE", "UTF-32LE");

  /** Each row is an edit of the text, and the valid edit that has the same effect. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "r1",       | "r1"                 | "r1",       | "r1",
          "write"},   | "write"}             | "r1",       | "r1",
          "admin":    | "admin"              | "r1",       | "r1",
          "r1",       | ,                    | "r1",       | ''
          "r1",       | r1",                 | "r1",       | ''
          "a1",       | "a1-revoked",,       | "a1",       | ''
          "a1",       | // "a1",             | "a1",       | ''
          "a1",       | '# "a1",'            | "a1",       | ''
          "a1",       | /* "a1", */          | "a1",       | ''
          "a2"]       | ], "revoked": ["a2"] | "a2"        | "a1"
          "a2"]       | ], "read": ["a2"]    | "a2"        | "a1"
          "a2"]       | ], "revoked (May)": ["a2"] | "a2"  | "a1"
          {"read"     | /* note */ {"read"   | "r1",       | "r1",
          {"read"     | x{"read"             | "r1",       | "r1",
          "TRUE"}},   | "TRU\\u0045"}}       | "r1",       | "r1",
          "a2"]       | ], write: ["a2"]     | "a2"        | "a1"
          "a2"]       | "old": ["a2"]]       | "a2"        | "a1"
          "a2"]       | ], "old": {"admin": ["a2"]} | "a2" | "a1"
          "a2"]       | ] "a2"               | "a2"        | "a1"
          "a2"]       | "a2" (revoked)]      | "a2"        | "a1"
          "r//2"],    | "r//2",              | "r1",       | "r1",
          "write"},   | "write",             | "r1",       | "r1",
          {"read"     | "read"               | "r1",       | "r1",
          "k = 1", "u | "k = 1" AND j = 2, "u | "t": "k = 1", | ''
          "TRUE"}}    | "TRUE" AND j = 2"}}  | , "u": "TRUE" | ''
          "TRUE"}}    | "TRUE", "u": "j = 2"}} | , "u": "TRUE" | ''
          "TRUE"}},   | "TRUE"}}, {"name": "acme", "tokens": ["c"], "tables": {"t": "k = 1"}}, | , "u": "TRUE" | ''
          "write"}    | "write", "tables": {"t": "k = 1"}} | {"name": "billing", "tokens": ["b"], "access": "write"}, | ''
          "write"}    | "write", "access": "read"} | {"name": "billing", "tokens": ["b"], "access": "write"}, | ''
          {"name": "billing", "tokens": ["b"], "access": "write"}, | ], "old": [{"name": "billing", "tokens": ["b"], "access": "write"}], "named": [ | {"name": "billing", "tokens": ["b"], "access": "write"}, | ''
          "k = 1", "u | "k = 2" "u           | "t": "k = 1", | ''
          "write"}    | "read",}             | {"name": "billing", "tokens": ["b"], "access": "write"}, | ''
          """)
  void keepsOnlyWhatTheTextStillSpellsOut(String was, String is, String validWas, String validIs) {
    assertThat(GOOD).contains(was, validWas);
    TokenFile expected = parse(GOOD.replace(validWas, validIs));
    for (String title : TITLES) {
      for (String charset : CHARSETS) {
        byte[] broken = (title + GOOD.replace(was, is)).getBytes(Charset.forName(charset));
        TokenFile remains = new BrokenTokenFile(broken).narrow(parse(GOOD));
        assertThat(remains.read()).as(title + charset).hasSameElementsAs(expected.read());
        assertThat(remains.admin()).as(title + charset).hasSameElementsAs(expected.admin());
        assertThat(remains.named()).as(title + charset).isEqualTo(expected.named());
      }
    }
  }

  /** The file also has lost a token, and is on one line or several. */
  @ParameterizedTest
  @ValueSource(strings = {"\n", " "})
  void noSlipOfOneKeyLocksEveryoneOutOrKeepsARemovedToken(String lineEnd) {
    String edited = GOOD.replace("\"a1\",", "").replace("\n", lineEnd);
    for (int at = 0; at < edited.length(); at++) {
      for (String typed : "|x|\"|'|,|:|[|]|{|}|\\|\u201c|\u00a0".split("\\|", -1)) {
        for (int overwritten : List.of(0, 1)) {
          String text = edited.substring(0, at) + typed + edited.substring(at + overwritten);
          TokenFile remains = new BrokenTokenFile(text.getBytes(UTF_8)).narrow(parse(GOOD));
          assertThat(remains.admin()).as(text).doesNotContain("a1");
          assertThat(remains.weakest()).as(text).isNotNull();
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"admn\": [\"a2\"]}",
        "{\"Admin\": [\"a1-revoked\", \"a2\"]}",
        "{\"admin\": \"a2\"}",
        "{\"admin\": \"a2\"], \"revoked\": [\"a1\"]}",
        "{'admin': ['a2'], 'revoked': ['a1']}",
        "{\u201cadmin\u201d: [\u201ca2\u201d]}",
        "admin:\n  # - a1\n  - a2",
        "New: {\"admin\": [\"a2\"]}\nOld: {\"admin\": [\"a1\", \"a2\"]}"
      })
  void theOnlyListSurvivesTheLossOfItsForm(String text) {
    TokenFile earlier = parse("{\"admin\": [\"a1\", \"a2\"]}");
    assertThat(new BrokenTokenFile(text.getBytes(UTF_8)).narrow(earlier).admin())
        .containsExactly("a2");
  }

  @Test
  @KnownBug(id = "E17", failsWith = "a token under another heading")
  void aTokenThatWasMovedOutOfTheOnlyListLosesItsRights() {
    var broken = new BrokenTokenFile("{\"revoked\": [\"a1\"]}".getBytes(UTF_8));

    assertThat(broken.narrow(parse("{\"admin\": [\"a1\"]}")).admin())
        .as("a token under another heading")
        .isEmpty();
  }

  private static TokenFile parse(String text) {
    return JsonBody.parse(text.getBytes(UTF_8), TokenFile.class);
  }
}
