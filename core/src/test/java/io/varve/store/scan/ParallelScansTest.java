package io.varve.store.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.exec.CompiledSelect;
import io.varve.query.exec.Limits;
import io.varve.query.exec.Scan;
import io.varve.query.function.Functions;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Params;
import io.varve.query.plan.Select;
import io.varve.schema.ColumnType;
import io.varve.schema.Slots;
import io.varve.store.scheduler.RunQueue;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** One core and one lane in virtual time, on which each piece takes a millisecond. */
final class ParallelScansTest implements Clock {
  private final Deque<Runnable> threads = new ArrayDeque<>();
  private final RunQueue queue = new RunQueue(this, threads::add, 1, 0);
  private final ParallelScans lanes = new ParallelScans(this, 1);
  private long millis;

  @Test
  void aLongScanThatWaitedPastItsTimeToBeginIsRefusedAndOneThatBeganIsNot() {
    CompletableFuture<Scan> first = scan(3_000, Duration.ofSeconds(2));
    CompletableFuture<Scan> impatient = scan(3_000, Duration.ofSeconds(2));
    CompletableFuture<Scan> patient = scan(3_000, Duration.ofSeconds(4));

    while (!threads.isEmpty()) {
      threads.remove().run();
    }

    assertThat(List.of(first, patient)).allMatch(scan -> scan.resultNow() != null);
    assertThat(VarveException.of(impatient.exceptionNow()).code()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(lanes.running()).isZero();
  }

  private CompletableFuture<Scan> scan(int length, Duration patience) {
    List<Expr> column = List.of(new Expr.ColumnRef(0, ColumnType.LONG));
    var select = new Select(null, column, List.of(), null, column, List.of(), 0, Select.NO_LIMIT);
    Scan scan =
        CompiledSelect.compile(select, List.of(ColumnType.LONG), Functions.LIBRARY)
            .open(Params.NONE, Limits.NONE);
    Pieces pieces = new Pieces(scan, Slots.ALL, null);
    for (int piece = 0; piece < length; piece++) {
      pieces.add(_ -> millis++, null);
    }
    RunQueue.Flow flow = queue.flow("", 1, 1, _ -> {}).until(patience.toNanos());
    return lanes.run(flow, pieces, scan, () -> scan);
  }

  @Override
  public long nanos() {
    return millis * 1_000_000;
  }

  @Override
  public long wallMillis() {
    return millis;
  }
}
