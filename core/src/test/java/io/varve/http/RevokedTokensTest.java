package io.varve.http;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class RevokedTokensTest {
  @Test
  void withNoTokenLeftNobodyIsLetIn() {
    String token = "a-token-of-some-length";
    Tokens tokens = Tokens.of(Map.of(Access.ADMIN, List.of(token)));
    tokens.revokeAll();
    assertThatThrownBy(() -> tokens.authorize("Bearer " + token, Access.READ))
        .hasMessageContaining("refuses every token");
  }
}
