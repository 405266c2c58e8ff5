package io.varve.store.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Clock;
import io.varve.query.exec.CompiledSelect;
import io.varve.query.exec.Limits;
import io.varve.query.exec.Scan;
import io.varve.query.exec.read.Span;
import io.varve.query.function.Functions;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Params;
import io.varve.query.plan.Select;
import io.varve.schema.ColumnType;
import io.varve.schema.Slots;
import io.varve.schema.TableSchema;
import io.varve.segment.RolledBatch;
import io.varve.segment.SampleRows;
import io.varve.segment.column.RowBatch;
import io.varve.store.admission.Flow;
import io.varve.store.admission.Refusal;
import io.varve.store.admission.ScanGate;
import io.varve.store.admission.Ticket;
import io.varve.store.layout.Holds;
import io.varve.store.scheduler.RunQueue;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One core in virtual time, on which each piece takes a millisecond. */
final class ParallelScansTest implements Clock {
  private final Deque<Runnable> threads = new ArrayDeque<>();
  private final ScanGate gate = new ScanGate(this, new RunQueue(this, threads::add, 1, 0));
  private ParallelScans lanes = new ParallelScans(this, 1);
  private final CompletableFuture<Boolean> later = new CompletableFuture<>();
  private long millis;
  private int mostLanes;

  @Test
  void aLongScanThatWaitedPastItsTimeToBeginIsRefusedAndOneThatBeganIsNot() {
    // Two long scans have places. Another waits for half of its timeout.
    CompletableFuture<Scan> first = scan(3_000, Duration.ofSeconds(8));
    CompletableFuture<Scan> second = scan(3_000, Duration.ofSeconds(8));
    var impatient = later.thenCompose(_ -> scan(3_000, Duration.ofSeconds(8)));
    var patient = later.thenCompose(_ -> scan(3_000, Duration.ofMinutes(1)));

    while (!threads.isEmpty()) {
      threads.remove().run();
    }

    assertThat(List.of(first, second, patient)).allMatch(scan -> scan.resultNow() != null);
    assertThat(impatient.handle((_, failure) -> failure).getNow(null)).isInstanceOf(Refusal.class);
    assertThat(lanes.running()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "2, 4"})
  void longScansWidenToTwiceTheUsualLanesInAllButNoneAlone(int scans, int expected) {
    lanes = new ParallelScans(this, 2);
    List<CompletableFuture<Scan>> all =
        Stream.generate(() -> scan(90, Duration.ofMinutes(1))).limit(scans).toList();

    while (!threads.isEmpty()) {
      threads.remove().run();
    }

    assertThat(all).allMatch(scan -> scan.resultNow() != null);
    assertThat(mostLanes).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"100000, 8, 0", "300000, 8, 4", "300000, 1, 0"})
  void aScanOfOneLargeKeyStartsInLanesIfTheyAreFree(long rows, int free, int started) {
    TableSchema schema = SampleRows.schema(List.of("key"));
    RowBatch batch = SampleRows.random(new Random(0), 10, 0);
    Scan scan = open();
    Pieces pieces = new Pieces(scan, Slots.only(0), null);
    pieces.read(
        new RolledBatch(schema, batch.sorted(schema, batch.sortOrder(schema))),
        Span.ALL,
        rows,
        null);
    ParallelScans many = new ParallelScans(this, free);
    Ticket ticket = gate.issue(1, new Flow("", 1, 1, 1), false, Long.MAX_VALUE, _ -> {});
    var _ = ticket.enter();

    CompletableFuture<Scan> result = many.run(ticket, Holds.any(), pieces, scan, this::open);

    assertThat(many.running()).isEqualTo(started);
    while (!threads.isEmpty()) {
      threads.remove().run();
    }
    assertThat(result.resultNow().stats().rawRows()).isEqualTo(10);
  }

  private void tick() {
    mostLanes = Math.max(mostLanes, lanes.running());
    if (++millis == 500) {
      later.complete(true);
    }
  }

  private Scan open() {
    List<Expr> column = List.of(new Expr.ColumnRef(0, ColumnType.LONG));
    var select = new Select(null, column, List.of(), null, column, List.of(), 0, Select.NO_LIMIT);
    return CompiledSelect.compile(select, List.of(ColumnType.LONG), Functions.LIBRARY)
        .open(Params.NONE, Limits.NONE);
  }

  private CompletableFuture<Scan> scan(int length, Duration timeout) {
    Scan scan = open();
    Pieces pieces = new Pieces(scan, Slots.ALL, null);
    for (int piece = 0; piece < length; piece++) {
      pieces.add(_ -> tick(), null);
    }
    Ticket ticket =
        gate.issue(1, new Flow("", 1, 1, 1), false, nanos() + timeout.toNanos(), _ -> {});
    return ticket
        .start(() -> lanes.run(ticket, Holds.any(), pieces, scan, this::open))
        .whenComplete((_, _) -> ticket.close());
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
