package io.varve.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.base.VarveException;
import io.varve.client.Api;
import io.varve.client.Output;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How every client command finds its router, and where it writes. */
final class RouterOptions {
  @Option(
      names = "--url",
      defaultValue = "${env:VARVE_URL:-http://127.0.0.1:8400}",
      description = "A router (default: VARVE_URL, or http://127.0.0.1:8400).")
  String url = "";

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "A file that holds a token (default: the token in VARVE_TOKEN).")
  @Nullable Path tokenFile;

  @Option(
      names = "--cacert",
      paramLabel = "FILE",
      defaultValue = "${env:VARVE_CACERT}",
      description = "PEM certificates to trust for HTTPS (default: VARVE_CACERT, or the system's).")
  @Nullable Path certificates;

  @Option(
      names = "--retry",
      paramLabel = "SECONDS",
      description = "How long to wait out an outage (default: ${DEFAULT-VALUE}).")
  long retrySeconds = 120;

  Api api() {
    return new Api(url, token(), certificates, Duration.ofSeconds(retrySeconds));
  }

  private @Nullable String token() {
    try {
      String token = tokenFile == null ? System.getenv("VARVE_TOKEN") : Files.readString(tokenFile);
      if (token != null && token.strip().contains("\n")) {
        throw VarveException.badInput("Give one token alone, on one line");
      }
      return token == null || token.isBlank() ? null : token.strip();
    } catch (IOException e) {
      throw VarveException.badInput("Cannot read " + tokenFile + ": " + e);
    }
  }

  /** Java cannot tell whether standard error is a terminal, so bin/varve says. */
  static Output output() {
    var results = new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), 1 << 16);
    return new Output(
        new PrintStream(results, false, UTF_8), System.err, Boolean.getBoolean("varve.watched"));
  }
}
