package io.varve.objects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A process with a web identity, as on EKS, against a loopback server that plays STS and S3. */
final class WebIdentityTest {
  private static final String ROLE =
      """
      <AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>
      <AccessKeyId>role-key</AccessKeyId><SecretAccessKey>s</SecretAccessKey><SessionToken>t</SessionToken>
      <Expiration>2199-01-01T00:00:00Z</Expiration></Credentials>
      <AssumedRoleUser><Arn>arn:aws:sts::1:assumed-role/varve/s</Arn></AssumedRoleUser>
      </AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>
      """;

  /** The child process, since the SDK reads its environment. */
  public static void main(String[] args) {
    ObjectStores.open("s3://bucket?region=us-east-1").put("key", new byte[1]);
  }

  @Test
  void itsTokenIsExchangedForTheRolesKey(@TempDir Path dir) throws Exception {
    List<String> requests = new CopyOnWriteArrayList<>();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            boolean toSts = exchange.getRequestMethod().equals("POST");
            requests.add(toSts ? body : exchange.getRequestHeaders().getFirst("Authorization"));
            exchange.getResponseHeaders().add("ETag", "tag");
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write((toSts ? ROLE : "").getBytes(UTF_8));
          }
        });
    server.start();
    var command =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Duser.home=" + dir,
                "-cp",
                System.getProperty("java.class.path"),
                getClass().getName())
            .redirectErrorStream(true);
    command.environment().clear();
    command
        .environment()
        .putAll(
            Map.of(
                "AWS_EC2_METADATA_DISABLED", "true",
                "AWS_ENDPOINT_URL", "http://127.0.0.1:" + server.getAddress().getPort(),
                "AWS_REGION", "us-east-1",
                "AWS_ROLE_ARN", "arn:aws:iam::1:role/varve",
                "AWS_WEB_IDENTITY_TOKEN_FILE",
                    Files.writeString(dir.resolve("token"), "pod-token").toString()));
    try {
      Process node = command.start();
      String output = new String(node.getInputStream().readAllBytes(), UTF_8);
      assertThat(node.waitFor()).as(output).isZero();
    } finally {
      server.stop(0);
    }

    assertThat(requests).hasSize(2);
    assertThat(requests.getFirst()).contains("WebIdentityToken=pod-token");
    assertThat(requests.getLast()).contains("Credential=role-key/");
  }
}
