package io.varve.bench.check;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongPredicate;

/**
 * The record of a flood of pushes, and its check. A refused batch is never sent again, so these
 * rows stand outside the numbered events. Each batch has one marker row, and a count of the markers
 * says how many batches an answer holds. It is thread-safe.
 */
public final class Filler {
  public static final int BATCH_ROWS = 5_000;

  private record Count(Receipt receipt, long batches) {}

  private final Queue<Receipt> pushes = new ConcurrentLinkedQueue<>();
  private final Queue<Count> counts = new ConcurrentLinkedQueue<>();

  public void pushed(Receipt receipt) {
    pushes.add(receipt);
  }

  /** Records a count of the markers. */
  public void counted(Receipt receipt, long batches) {
    counts.add(new Count(receipt, batches));
  }

  public List<Receipt> pushes() {
    return List.copyOf(pushes);
  }

  /** How many rows the table must hold once every batch in doubt has been sent again. */
  public long rows() {
    return pushes.stream().filter(push -> !push.refused()).count() * BATCH_ROWS;
  }

  /** The greatest age of an acknowledged batch that a count asked at these times lacked. */
  public double oldestMissingMillis(LongPredicate times) {
    long[] acknowledged = acknowledged();
    return counts.stream()
            .filter(count -> times.test(count.receipt.sent()))
            .mapToLong(count -> oldestMissing(count, acknowledged))
            .max()
            .orElse(0)
        / 1e6;
  }

  void check(Findings findings) {
    long[] acknowledged = acknowledged();
    long[] taken =
        pushes.stream().filter(push -> !push.refused()).mapToLong(Receipt::sent).sorted().toArray();
    for (Count count : counts) {
      String says = count.batches + " batches of the flood";
      if (count.batches > taken.length
          || (count.batches > 0 && taken[(int) count.batches - 1] > count.receipt.done())) {
        findings.wrong(count.receipt, Flaw.DOUBLED, () -> says + ", more than were taken");
      } else if (!count.receipt.stale()
          && oldestMissing(count, acknowledged) > Ledger.VISIBLE_WITHIN.toNanos()) {
        findings.wrong(count.receipt, Flaw.MISSING, () -> says + ", fewer than were committed");
      }
    }
  }

  private static long oldestMissing(Count count, long[] acknowledged) {
    return count.batches >= acknowledged.length
        ? 0
        : Math.max(0, count.receipt.sent() - acknowledged[(int) count.batches]);
  }

  private long[] acknowledged() {
    return pushes.stream()
        .filter(push -> !push.failed())
        .mapToLong(Receipt::done)
        .sorted()
        .toArray();
  }
}
