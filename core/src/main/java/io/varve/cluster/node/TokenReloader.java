package io.varve.cluster.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.varve.base.Pools;
import io.varve.base.VarveException;
import io.varve.http.JsonBody;
import io.varve.http.Tokens;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's tokens those of {@link Secrets#TOKENS}. It reads the file twice a second, as
 * change events miss swapped links and network disks. Nothing tells what an unusable file was meant
 * to take away, so no token keeps its rights. The exception is a file in which only commas are
 * wrong, since those carry no meaning in JSON.
 */
final class TokenReloader implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TokenReloader.class);

  /**
   * The end of a value, with its commas and the start of any next value. Or a stray comma. An
   * unclosed string matches too, or each quote in it would start a new search.
   */
  private static final Pattern COMMAS =
      Pattern.compile("(\"(?:[^\"\\\\]++|\\\\.)*+\"?|[]}])[\\s,]*+(?=([\"\\[{])?)|,");

  private final Path path;
  private final Tokens tokens;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Pools.named("tokens"));
  private TokenFile lastGood;
  private volatile @Nullable String reason;

  TokenReloader(Path folder, Tokens tokens) {
    this.path = folder.resolve(Secrets.TOKENS);
    this.tokens = tokens;
    lastGood = Secrets.readTokens(folder);
    tokens.replaceWith(lastGood.toTokens());
  }

  TokenReloader started() {
    var _ = timer.scheduleWithFixedDelay(this::reload, 0, 500, TimeUnit.MILLISECONDS);
    return this;
  }

  /** For the status, or empty. A parser's message may quote a token, so only the log has that. */
  String problem() {
    return reason == null
        ? ""
        : Secrets.TOKENS + " is broken, so tokens can only lose rights. The node's log says why.";
  }

  void reload() {
    byte[] bytes = new byte[0];
    try {
      bytes = Files.readAllBytes(path);
      TokenFile file = JsonBody.parse(bytes, TokenFile.class);
      if (!file.equals(lastGood) || reason != null) {
        tokens.replaceWith(file.toTokens());
        LOG.info("Using the tokens in {}", path);
        lastGood = file;
        reason = null;
      }
    } catch (IOException | RuntimeException e) {
      // One reading may catch an editor halfway through saving.
      if (reason != null) {
        narrowTo(bytes);
      }
      String why = e instanceof VarveException ? String.valueOf(e.getMessage()) : e.toString();
      if (!why.equals(reason) && !timer.isShutdown()) {
        LOG.warn("Cannot use {}, so tokens can only lose rights: {}", path, why);
      }
      reason = why;
    }
  }

  private void narrowTo(byte[] broken) {
    // Latin-1 passes each byte on as it is.
    String mended =
        COMMAS
            .matcher(new String(broken, ISO_8859_1))
            .replaceAll(
                found -> found.group(1) == null ? " " : found.group(2) == null ? "$1" : "$1,");
    try {
      Tokens meant = JsonBody.parse(mended.getBytes(ISO_8859_1), TokenFile.class).toTokens();
      tokens.replaceWith(lastGood.toTokens().sameIn(meant));
    } catch (RuntimeException _) {
      tokens.revokeAll();
    }
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
