package io.varve.audit;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/** How often each promise was put to the test, and each time that it broke. */
final class Verdict {
  private final Map<Promise, LongAdder> checked = new EnumMap<>(Promise.class);
  private final Map<Promise, Queue<String>> breaches = new EnumMap<>(Promise.class);

  Verdict() {
    for (Promise promise : Promise.values()) {
      checked.put(promise, new LongAdder());
      breaches.put(promise, new ConcurrentLinkedQueue<>());
    }
  }

  /** Judges the record of a table whose rows are these events. */
  Verdict judge(Events events, History history) {
    new ServiceChecks(history, this).run();
    new RowChecks(events, history, this).run();
    return this;
  }

  /**
   * Judges the record of a reader of the ledger, who may see account 0 and one more, or {@link
   * Question#ANY}.
   */
  Verdict judge(Ledger ledger, History history, int account) {
    new ServiceChecks(history, this).run();
    new LedgerChecks(ledger, this).run(history, account);
    return this;
  }

  void check(Promise promise, boolean held, Supplier<String> evidence) {
    Objects.requireNonNull(checked.get(promise)).increment();
    if (!held) {
      Objects.requireNonNull(breaches.get(promise)).add(evidence.get());
    }
  }

  /** Counts checks that were made elsewhere. */
  void count(Promise promise, int times) {
    Objects.requireNonNull(checked.get(promise)).add(times);
  }

  List<Promise> broken() {
    return Arrays.stream(Promise.values()).filter(p -> !evidence(p).isEmpty()).toList();
  }

  List<String> evidence(Promise promise) {
    return Objects.requireNonNull(breaches.get(promise)).stream().sorted().toList();
  }

  String summary() {
    StringBuilder text = new StringBuilder();
    checked.forEach((promise, times) -> {
      List<String> found = evidence(promise);
      if (times.sum() > 0) {
        String result = found.isEmpty() ? "held" : "BROKEN " + found.size();
        text.append("%-26s %,10d checks  %s%n".formatted(promise, times.sum(), result));
      }
      found.stream().limit(3).forEach(line -> text.append("    ").append(line).append('\n'));
    });
    return text
        + "Not tested: "
        + checked.entrySet().stream()
            .filter(it -> it.getValue().sum() == 0)
            .map(Map.Entry::getKey)
            .toList();
  }
}
