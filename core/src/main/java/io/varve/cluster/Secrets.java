package io.varve.cluster;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.http.Access;
import io.varve.http.JsonBody;
import io.varve.http.Tokens;
import io.varve.transport.ClusterKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A node's credentials, read from the folder that {@code varve secrets} writes. */
public record Secrets(Tokens tokens, @Nullable ClusterKey clusterKey, @Nullable SslContext https) {
  public static final Secrets NONE = new Secrets(Tokens.NONE, null, null);

  public static final String TOKENS = "tokens.json";
  public static final String CLUSTER_KEY = "cluster.p12";
  public static final String HTTPS_CERTIFICATE = "https.crt";
  public static final String HTTPS_KEY = "https.key";

  /** The contents of {@link #TOKENS}. */
  public record TokenFile(
      @Nullable List<String> read, @Nullable List<String> write, @Nullable List<String> admin) {}

  public static Secrets load(Path folder) {
    try {
      TokenFile file = JsonBody.parse(Files.readAllBytes(folder.resolve(TOKENS)), TokenFile.class);
      Tokens tokens =
          Tokens.of(
              Map.of(
                  Access.READ, Objects.requireNonNullElse(file.read(), List.of()),
                  Access.WRITE, Objects.requireNonNullElse(file.write(), List.of()),
                  Access.ADMIN, Objects.requireNonNullElse(file.admin(), List.of())));
      return new Secrets(tokens, ClusterKey.load(folder.resolve(CLUSTER_KEY)), https(folder));
    } catch (IOException | IllegalArgumentException | VarveException e) {
      String reason = e instanceof VarveException ? e.getMessage() : e.toString();
      throw new VarveException(
          ErrorCode.BAD_INPUT, "Cannot use the secrets in " + folder + ": " + reason, e);
    }
  }

  /** Half a pair counts, so that a misplaced file is an error and not a quiet fall to HTTP. */
  public static boolean servesHttps(Path folder) {
    return Files.exists(folder.resolve(HTTPS_CERTIFICATE))
        || Files.exists(folder.resolve(HTTPS_KEY));
  }

  private static @Nullable SslContext https(Path folder) throws IOException {
    if (!servesHttps(folder)) {
      return null;
    }
    return SslContextBuilder.forServer(
            folder.resolve(HTTPS_CERTIFICATE).toFile(), folder.resolve(HTTPS_KEY).toFile())
        .build();
  }
}
