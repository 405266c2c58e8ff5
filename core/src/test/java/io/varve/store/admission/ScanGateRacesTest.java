package io.varve.store.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.Pools;
import io.varve.base.VarveException;
import io.varve.store.scheduler.Checkpoint;
import io.varve.store.scheduler.RunQueue;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Real threads, on a clock that their work moves. A place that leaked would be lost for good. */
@Timeout(120)
final class ScanGateRacesTest implements Clock {
  private static final long MILLI = 1_000_000;

  private final AtomicLong now = new AtomicLong();
  private final ExecutorService threads = Pools.growing("scan");
  private final ScanGate gate = new ScanGate(this, new RunQueue(this, threads, 4, 16));

  @AfterEach
  void stop() {
    threads.shutdownNow();
  }

  @Test
  void everyScanEndsAndEveryPlaceComesBack() {
    List<CompletableFuture<String>> scans =
        IntStream.range(0, 10_000).parallel().mapToObj(this::scan).toList();

    assertThat(scans.stream().map(CompletableFuture::join).distinct())
        .contains("answered")
        .isSubsetOf("answered", "refused", ErrorCode.CANCELLED.name(), ErrorCode.DAMAGED.name());
    var metrics = new SimpleMeterRegistry();
    gate.export(metrics);
    assertThat(metrics.getMeters())
        .filteredOn(Gauge.class::isInstance)
        .hasSizeGreaterThan(10)
        .allMatch(gauge -> ((Gauge) gauge).value() == 0);
  }

  private CompletableFuture<String> scan(int id) {
    Random random = new Random(id);
    var flow = new Flow("t" + random.nextInt(2), 1, random.nextInt(3), random.nextInt(40));
    Ticket ticket =
        gate.issue(id, flow, random.nextInt(20) == 0, nanos() + 60_000 * MILLI, _ -> {});
    boolean fetches = random.nextInt(5) == 0;
    CompletableFuture<String> outcome =
        ticket.start(() ->
            fetches
                ? ticket.after(
                    ticket.lacking(
                        1 << random.nextInt(8),
                        () -> CompletableFuture.runAsync(() -> {}, threads)),
                    () -> lanes(ticket, random))
                : lanes(ticket, random));
    if (id % 10 == 0) {
      gate.cancel(id - 5);
      gate.refuseOverdue();
    }
    return outcome
        .whenComplete((_, _) -> ticket.close())
        .exceptionally(failure ->
            failure instanceof Refusal ? "refused" : VarveException.of(failure).code().name());
  }

  private CompletableFuture<String> lanes(Ticket ticket, Random random) {
    CompletableFuture<String> result = new CompletableFuture<>();
    AtomicInteger slices = new AtomicInteger(1 << random.nextInt(8));
    Runnable lane =
        new Runnable() {
          @Override
          public void run() {
            try {
              slice(ticket, random);
              if (slices.decrementAndGet() > 0 && !result.isDone()) {
                ticket.proceed(this, result::completeExceptionally);
              } else {
                result.complete("answered");
              }
            } catch (RuntimeException failure) {
              result.completeExceptionally(failure);
            }
          }
        };
    IntStream.range(0, random.nextInt(3)).forEach(_ -> ticket.fork(lane));
    lane.run();
    return result;
  }

  private void slice(Ticket ticket, Random random) {
    if (random.nextInt(50) == 0) {
      Checkpoint.beforeBlocking();
    }
    now.addAndGet(random.nextInt(20) == 0 ? 10 * MILLI : MILLI / 4);
    Checkpoint.reach();
    ticket.check();
    if (random.nextInt(500) == 0) {
      throw new VarveException(ErrorCode.DAMAGED, "A file is damaged");
    }
  }

  @Override
  public long nanos() {
    return now.get();
  }

  @Override
  public long wallMillis() {
    return 0;
  }
}
