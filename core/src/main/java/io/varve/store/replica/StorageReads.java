package io.varve.store.replica;

import io.varve.base.ErrorCode;
import io.varve.base.Loop;
import io.varve.objects.ObjectStore;
import io.varve.store.env.StoreEnv;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Decides how long an epoch waits for object storage.
 *
 * <p>While storage is out of reach, an epoch that lacks a file would fail queries, so it waits, and
 * routers stay on the one before. While storage answers, a file that is slow to load, missing or
 * damaged must not hold up every table, so it is left to the scans that need it. Reading one byte
 * of an object that every cluster has tells the two apart.
 *
 * <p>A worker commits a rewrite only once some copy has loaded it. So the epoch waits longer for
 * such files, while routers use that copy.
 */
final class StorageReads {
  private static final Duration PATIENCE = Duration.ofSeconds(1);
  private static final int PATIENCES_IF_ANNOUNCED = 5;

  private final StoreEnv env;
  private final Loop loop;
  private final BooleanSupplier hasEarlierEpoch;
  private final Runnable onStall;
  private int overdueWaits;
  private int failingWaits;

  /** Without an earlier epoch to serve, a store does better to publish what it has. */
  StorageReads(StoreEnv env, BooleanSupplier hasEarlierEpoch, Runnable onStall) {
    this.onStall = onStall;
    this.env = env;
    this.loop = env.loop();
    this.hasEarlierEpoch = hasEarlierEpoch;
  }

  /** Whether some epoch is waiting for reads that have failed. */
  boolean failing() {
    return failingWaits > 0;
  }

  /**
   * Whether some epoch is waiting for storage that does not answer. One that only waits for its
   * turn at the loaders is a sign of overload, which must not be met with stale answers.
   */
  boolean stalled() {
    return overdueWaits > 0 && env.storageStruggles().getAsBoolean();
  }

  /**
   * Ends when the reads have, or are not worth waiting for. It never fails.
   *
   * @param reads starts those that have not succeeded yet
   * @param announced whether they are of files that a worker told of before their commit
   */
  CompletableFuture<?> await(Supplier<CompletableFuture<?>> reads, boolean announced) {
    Wait wait = new Wait(reads, announced ? PATIENCES_IF_ANNOUNCED : 1);
    wait.read();
    loop.schedule(PATIENCE, wait::look);
    return wait.over;
  }

  private final class Wait {
    private final Supplier<CompletableFuture<?>> reads;
    private final CompletableFuture<Boolean> over = new CompletableFuture<>();
    private boolean failed;
    private boolean overdue;
    private boolean failing;
    private boolean probing;
    private int looksLeft;

    Wait(Supplier<CompletableFuture<?>> reads, int looks) {
      this.reads = reads;
      looksLeft = looks;
    }

    void read() {
      failed = false;
      loop.await(
          reads.get(),
          _ -> end(),
          _ -> {
            failed = true;
            probe();
          });
    }

    void look() {
      if (over.isDone()) {
        return;
      }
      overdueWaits += overdue ? 0 : 1;
      overdue = true;
      failingWaits += failed && !failing ? 1 : 0;
      failing |= failed;
      onStall.run();
      if (failed) {
        read();
      } else if (--looksLeft <= 0) {
        probe();
      }
      loop.schedule(PATIENCE, this::look);
    }

    private void probe() {
      if (!hasEarlierEpoch.getAsBoolean()) {
        end();
      } else if (!probing && !over.isDone()) {
        probing = true;
        loop.await(
            CompletableFuture.supplyAsync(
                () -> env.objects().get(ObjectStore.ID_KEY, 0, 1), env.loaders()),
            _ -> end(),
            failure -> {
              probing = false;
              if (failure.code() != ErrorCode.UNAVAILABLE) {
                end();
              }
            });
      }
    }

    private void end() {
      if (!over.isDone()) {
        overdueWaits -= overdue ? 1 : 0;
        failingWaits -= failing ? 1 : 0;
      }
      over.complete(true);
    }
  }
}
