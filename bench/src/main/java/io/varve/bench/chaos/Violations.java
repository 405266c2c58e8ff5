package io.varve.bench.chaos;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The broken promises of a run. It is thread-safe. */
final class Violations {
  /** {@code time} is on the run's clock. */
  record Violation(Promise promise, long time, String what) {}

  private final List<Violation> all = new ArrayList<>();

  synchronized void add(Promise promise, long time, String what) {
    all.add(new Violation(promise, time, what));
  }

  synchronized boolean isEmpty() {
    return all.isEmpty();
  }

  /** In order of time. */
  synchronized List<Violation> of(Promise promise) {
    return all.stream()
        .filter(violation -> violation.promise == promise)
        .sorted(Comparator.comparingLong(Violation::time))
        .toList();
  }
}
