package io.varve.bench.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.security.auth.callback.Callback;
import javax.security.auth.callback.UnsupportedCallbackException;
import javax.security.auth.login.AppConfigurationEntry;
import org.apache.kafka.common.security.auth.AuthenticateCallbackHandler;
import org.apache.kafka.common.security.oauthbearer.ClientJwtValidator;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerValidatorCallback;

/** Runs in a test's broker, and takes any well-formed OAuth token at its word. */
public final class TokenChecker implements AuthenticateCallbackHandler {
  private final ClientJwtValidator claims = new ClientJwtValidator();

  static String token(String subject) {
    long now = Instant.now().getEpochSecond();
    return Stream.of(
            "{\"alg\":\"RS256\"}",
            "{\"sub\":\"%s\",\"iat\":%d,\"exp\":%d}".formatted(subject, now, now + 600),
            "signature")
        .map(part -> Base64.getUrlEncoder().withoutPadding().encodeToString(part.getBytes(UTF_8)))
        .collect(Collectors.joining("."));
  }

  @Override
  public void configure(
      Map<String, ?> settings, String mechanism, List<AppConfigurationEntry> logins) {
    claims.configure(settings, mechanism, logins);
  }

  @Override
  public void handle(Callback[] callbacks) throws UnsupportedCallbackException {
    for (Callback callback : callbacks) {
      if (!(callback instanceof OAuthBearerValidatorCallback check)) {
        throw new UnsupportedCallbackException(callback);
      }
      check.token(claims.validate(check.tokenValue()));
    }
  }

  @Override
  public void close() {}
}
