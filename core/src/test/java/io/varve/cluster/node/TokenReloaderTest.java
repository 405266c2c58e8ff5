package io.varve.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.http.Tokens;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever an unusable token file was meant to take away is not kept. */
final class TokenReloaderTest {
  private static final String GOOD = "{'named': [{ENTRY}]}";

  @TempDir Path folder;
  private Tokens tokens;
  private TokenReloader reloader;

  @BeforeEach
  void start() throws IOException {
    write(GOOD);
    tokens = Secrets.readTokens(folder).toTokens();
    reloader = new TokenReloader(folder, tokens);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "null",
        "{}",
        "{'revoked': [{ENTRY}]}",
        "{'named': [{ENTRY}], 'revoked': ['billing']}",
        "{'named': [{ENTRY, 'disabled': true}]}",
        "{'named': [{ENTRY}]} {'named': []}",
        "{'named': [/* {ENTRY} */]}",
        "{'named': [\n// {ENTRY}\n]}",
        "{'named': [\n# {ENTRY}\n]}",
        "{'named': [{ENTRY} (revoked)]}",
        "{'named': [], 'old': {'named': [{ENTRY}]}}",
        "{'named': [] {ENTRY}}",
        "{'named': [{ENTRY, 'access': 'read'}]}",
        "{'named': [{'access': 'read', ENTRY}]}",
        "{'named': [{ENTRY, 'tables': {'t': 'k = 1' AND j = 2}}]}",
        "{'named': [{ENTRY}"
      })
  void aBrokenFileGrantsNothingUntilItIsMended(String text) throws IOException {
    write(text);
    assertSuspendedUntilMended();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'named': [{ENTRY},]}",
        "{, 'named': [, {ENTRY,}],,}",
        "{'read': [] 'named': [{ENTRY}\n {'name': 'new' 'tokens': ['another, $1 \\' long token'] 'access': 'read'}]}"
      })
  void wrongCommasCostOnlyWhatTheEditChanged(String text) throws IOException {
    write(text);
    reloader.reload();
    assertThat(grantsAfterAReading()).isTrue();
    assertThat(tokens.anyGrant("new", _ -> true)).isFalse();
    assertThat(reloader.problem()).contains("is broken");

    Path file = folder.resolve(Secrets.TOKENS);
    Files.writeString(file, Files.readString(file).replace("write", "read"));
    assertThat(grantsAfterAReading()).isFalse();
  }

  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void anUnclosedStringFullOfQuotesDoesNotStallTheReadings() throws IOException {
    write("{'" + "\\'".repeat(500_000));
    assertSuspendedUntilMended();
  }

  @Test
  void noSlipOfOneKeyKeepsARemovedToken() throws IOException {
    String edited =
        "{'named': [{'name': 'other', 'tokens': ['another-token-of-some-length'], 'access': 'read'}]}";
    for (int at = 0; at < edited.length(); at++) {
      for (String typed : "|x|'|,|:|[|]|{|}|\\|\u201c|\u00a0".split("\\|", -1)) {
        for (int overwritten = 0; overwritten <= 1; overwritten++) {
          String text = edited.substring(0, at) + typed + edited.substring(at + overwritten);
          write(text);
          reloader.reload();
          assertThat(grantsAfterAReading()).as(text).isFalse();
          write(GOOD);
          assertThat(grantsAfterAReading()).as(text).isTrue();
        }
      }
    }
  }

  @Test
  void aMissingFileGrantsNothing() throws IOException {
    Files.delete(folder.resolve(Secrets.TOKENS));
    assertSuspendedUntilMended();
  }

  @Test
  void norDoesOneThatIsBrokenInAnotherWayEachTime() throws IOException {
    write("{");
    reloader.reload();
    write("[");
    assertThat(grantsAfterAReading()).isFalse();
  }

  @Test
  void aFileThatIsCaughtHalfWrittenRefusesNobody() throws IOException {
    for (int saves = 0; saves < 2; saves++) {
      write("{'nam");
      assertThat(grantsAfterAReading()).isTrue();
      write(GOOD);
      assertThat(grantsAfterAReading()).isTrue();
    }
  }

  private void assertSuspendedUntilMended() throws IOException {
    reloader.reload();
    assertThat(grantsAfterAReading()).isFalse();
    assertThat(reloader.problem()).contains("is broken");

    write(GOOD);
    assertThat(grantsAfterAReading()).isTrue();
    assertThat(reloader.problem()).isEmpty();
  }

  private boolean grantsAfterAReading() {
    reloader.reload();
    return tokens.anyGrant("billing", _ -> true);
  }

  private void write(String text) throws IOException {
    String entry = "'name': 'billing', 'tokens': ['a-token-of-some-length'], 'access': 'write'";
    Files.writeString(
        folder.resolve(Secrets.TOKENS), text.replace("ENTRY", entry).replace('\'', '"'));
  }
}
