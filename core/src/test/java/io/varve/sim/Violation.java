package io.varve.sim;

import org.jspecify.annotations.Nullable;

/** A broken promise, with what is needed to see it again. */
final class Violation extends AssertionError {
  private static final long serialVersionUID = 1;

  private final Promise promise;

  Violation(Promise promise, long seed, long millis, String detail, @Nullable Throwable cause) {
    super("%s: seed %d at %d ms: %s".formatted(promise, seed, millis, detail), cause);
    this.promise = promise;
  }

  Promise promise() {
    return promise;
  }
}
