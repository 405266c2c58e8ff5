package io.varve.cluster.node;

import io.varve.base.Pools;
import io.varve.base.VarveException;
import io.varve.http.Tokens;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's tokens those of the last good {@link Secrets#TOKENS}. It reads the file each
 * second, as change events miss swapped links and network disks.
 */
final class TokenReloader implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TokenReloader.class);

  private final Path folder;
  private final Tokens tokens;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Pools.named("tokens"));
  private @Nullable TokenFile applied;
  private @Nullable String problem;

  TokenReloader(Path folder, Tokens tokens) {
    this.folder = folder;
    this.tokens = tokens;
    var _ = timer.scheduleWithFixedDelay(this::reload, 0, 1, TimeUnit.SECONDS);
  }

  private void reload() {
    try {
      TokenFile file = Secrets.readTokens(folder);
      if (!file.equals(applied) || problem != null) {
        tokens.replaceWith(file.toTokens());
        LOG.info("Using the tokens in {}", folder.resolve(Secrets.TOKENS));
        applied = file;
        problem = null;
      }
    } catch (RuntimeException e) {
      String reason = String.valueOf(VarveException.of(e).getMessage());
      if (!reason.equals(problem) && !timer.isShutdown()) {
        LOG.warn("Keeping the last good tokens: {}", reason);
      }
      problem = reason;
    }
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
