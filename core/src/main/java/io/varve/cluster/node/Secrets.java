package io.varve.cluster.node;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.http.JsonBody;
import io.varve.http.Tokens;
import io.varve.transport.ClusterKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A node's credentials, read from the folder that {@code varve secrets} writes. */
public record Secrets(
    Tokens tokens,
    @Nullable ClusterKey clusterKey,
    @Nullable SslContext https,
    @Nullable Path folder) {
  public static final Secrets NONE = new Secrets(Tokens.NONE, null, null, null);

  public static final String TOKENS = "tokens.json";
  public static final String CLUSTER_KEY = "cluster.p12";
  public static final String HTTPS_CERTIFICATE = "https.crt";
  public static final String HTTPS_KEY = "https.key";

  public static Secrets load(Path folder) {
    TokenFile file = readTokens(folder);
    try {
      return new Secrets(
          file.toTokens(), ClusterKey.load(folder.resolve(CLUSTER_KEY)), https(folder), folder);
    } catch (IOException | IllegalArgumentException | VarveException e) {
      throw unusable(folder, e);
    }
  }

  public static TokenFile readTokens(Path folder) {
    try {
      return JsonBody.parse(Files.readAllBytes(folder.resolve(TOKENS)), TokenFile.class);
    } catch (IOException | VarveException e) {
      throw unusable(folder.resolve(TOKENS), e);
    }
  }

  private static VarveException unusable(Path secrets, Exception cause) {
    String reason = cause instanceof VarveException ? cause.getMessage() : cause.toString();
    return new VarveException(ErrorCode.BAD_INPUT, "Cannot use " + secrets + ": " + reason, cause);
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
