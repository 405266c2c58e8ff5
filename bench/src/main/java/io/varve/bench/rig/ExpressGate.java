package io.varve.bench.rig;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import io.varve.bench.rig.S3Bucket.Reply;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What stands before an S3 Express bucket for a pod on EKS: its token buys a role's key from STS,
 * that buys a session, and only a session reaches objects.
 */
final class ExpressGate {
  static final String BUCKET = "varve--use1-az4--x-s3";
  static final String POD_TOKEN = "pod-token";

  private static final String CREDENTIALS =
      "<Credentials><AccessKeyId>%1$s-key</AccessKeyId><SecretAccessKey>s</SecretAccessKey><SessionToken>%1$s-token</SessionToken><Expiration>2199-01-01T00:00:00Z</Expiration></Credentials>";
  private static final String ROLE =
      "<AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult>%s<AssumedRoleUser><Arn>arn:aws:sts::1:assumed-role/varve/s</Arn></AssumedRoleUser></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>"
          .formatted(CREDENTIALS.formatted("role"));
  private static final String SESSION =
      "<CreateSessionResult>" + CREDENTIALS.formatted("session") + "</CreateSessionResult>";

  private ExpressGate() {}

  /** Its own reply, or null to let the request through to the bucket. */
  static @Nullable Reply intercept(HttpExchange exchange, byte[] body) {
    Map<String, String> query = S3Bucket.queryOf(exchange);
    Reply denied = Reply.error(403, "AccessDenied");
    if (exchange.getRequestURI().getPath().equals("/")) {
      return new String(body, UTF_8).contains("WebIdentityToken=" + POD_TOKEN)
          ? Reply.of(200, ROLE)
          : denied;
    }
    if (query.containsKey("session")) {
      return "role-token".equals(exchange.getRequestHeaders().getFirst("x-amz-security-token"))
          ? Reply.of(200, SESSION)
          : denied;
    }
    if (!"session-token".equals(exchange.getRequestHeaders().getFirst("x-amz-s3session-token"))) {
      return denied;
    }
    String prefix = query.getOrDefault("prefix", "");
    return prefix.isEmpty() || prefix.endsWith("/") ? null : Reply.error(400, "InvalidRequest");
  }
}
