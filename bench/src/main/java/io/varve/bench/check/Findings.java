package io.varve.bench.check;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** What the checks found. Each answer is counted once, however many of its rows are off. */
public final class Findings {
  private static final int MAX_EXAMPLES = 20;

  private final Set<Receipt> wrong = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Set<Receipt> late = Collections.newSetFromMap(new IdentityHashMap<>());
  private final List<String> examples = new ArrayList<>();

  /** The answer breaks a promise about its contents. */
  public synchronized void wrong(Receipt receipt, Supplier<String> why) {
    if (wrong.add(receipt) && examples.size() < MAX_EXAMPLES) {
      examples.add(
          "at %.3f s, commit %d: %s".formatted(receipt.sent() / 1e9, receipt.commit(), why.get()));
    }
  }

  /** The answer has every committed row, but lacks some that Kafka acknowledged too long ago. */
  synchronized void late(Receipt receipt) {
    late.add(receipt);
  }

  public synchronized List<Receipt> wrong() {
    return List.copyOf(wrong);
  }

  public synchronized List<Receipt> late() {
    return List.copyOf(late);
  }

  /** Descriptions of the first few wrong answers. */
  public synchronized List<String> examples() {
    return List.copyOf(examples);
  }
}
