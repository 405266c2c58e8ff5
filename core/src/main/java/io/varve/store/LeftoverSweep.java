package io.varve.store;

import io.varve.base.Loop;
import io.varve.timeline.Job;
import io.varve.timeline.Timeline;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decides when a store that has started deletes the files of its last run that it has not used. */
record LeftoverSweep(
    Loop loop, BooleanSupplier ready, Supplier<@Nullable Timeline> timeline, Runnable delete) {
  /** Slots may yet come back to the store, and their files would be of use. */
  private static final Duration KEPT_FOR = Duration.ofSeconds(30);

  private static final Duration LOOK_EVERY = Duration.ofMillis(250);

  void start() {
    loop.execute(() -> look(loop.nanos()));
  }

  private void look(long startNanos) {
    Timeline now = timeline.get();
    boolean erasing = now != null && now.jobs().stream().anyMatch(Job::purging);
    if ((erasing || loop.nanos() - startNanos >= KEPT_FOR.toNanos()) && ready.getAsBoolean()) {
      delete.run();
    } else {
      loop.schedule(LOOK_EVERY, () -> look(startNanos));
    }
  }
}
