package io.varve.bench.check;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** What the checks found. Each answer is counted once, however many of its rows are off. */
public final class Findings {
  private static final int MAX_EXAMPLES_OF_A_FLAW = 20;

  /** A wrong answer, described. */
  public record Example(Receipt receipt, Flaw flaw, String why) {}

  private final Set<Receipt> wrong = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Set<Receipt> late = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Map<Flaw, Integer> counts = new EnumMap<>(Flaw.class);
  private final List<Example> examples = new ArrayList<>();

  /** The answer breaks a promise about its contents. */
  public synchronized void wrong(Receipt receipt, Flaw flaw, Supplier<String> why) {
    if (wrong.add(receipt) && counts.merge(flaw, 1, Integer::sum) <= MAX_EXAMPLES_OF_A_FLAW) {
      examples.add(new Example(receipt, flaw, why.get()));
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

  /** The first few wrong answers with each flaw. */
  public synchronized List<Example> flawed() {
    return List.copyOf(examples);
  }

  /** Descriptions of the same. */
  public List<String> examples() {
    return flawed().stream()
        .map(it ->
            "at %.3f s, commit %d: %s"
                .formatted(it.receipt.sent() / 1e9, it.receipt.commit(), it.why))
        .toList();
  }
}
