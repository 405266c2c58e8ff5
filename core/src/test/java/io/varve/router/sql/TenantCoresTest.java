package io.varve.router.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Pools;
import io.varve.base.Tenant;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TenantCoresTest {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Tenant ACME = new Tenant("acme", Map.of());
  private static final Tenant BOLT = new Tenant("bolt", Map.of());

  private final TenantCores cores = new TenantCores(Runnable::run);

  @Test
  void aTenantThatComputesWithoutEndLeavesCoresForAnother() {
    AtomicBoolean over = new AtomicBoolean();
    Runnable spin =
        () -> {
          while (!over.get()) {
            Thread.onSpinWait();
          }
        };
    Stream.generate(() -> spin).limit(4L * Pools.CORES).forEach(cores.poolOf(BOLT)::execute);
    try {
      Executor other = cores.poolOf(ACME);
      assertThat(CompletableFuture.runAsync(() -> {}, other)).succeedsWithin(PATIENCE);
    } finally {
      over.set(true);
    }
  }

  @Test
  void queriesThatWaitForTheirPartsLetThoseRun() {
    TenantCores.Share share = cores.shareOf(ACME);

    List<CompletableFuture<Integer>> queries =
        Stream.generate(() ->
                CompletableFuture.supplyAsync(
                    () -> share.join(CompletableFuture.supplyAsync(() -> 7, share)), share))
            .limit(4L * Pools.CORES)
            .toList();

    assertThat(queries)
        .allSatisfy(query -> assertThat(query).succeedsWithin(PATIENCE).isEqualTo(7));
  }
}
