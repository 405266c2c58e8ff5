package io.varve.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.VirtualLoop;
import io.varve.cluster.api.ScanReply;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** N4601. Real scans on one core, which runs only when the test lets it. */
final class ReplanningTest {
  private static final int FILES = 3;
  private static final int ROWS = 420_000;
  private static final Duration WAIT = Duration.ofSeconds(2);

  private final VirtualLoop loop = new VirtualLoop();
  private final Deque<Runnable> threads = new ArrayDeque<>();
  private final StoreRig store = new StoreRig(new Random(1), 256 << 20, loop, threads::add);
  private final LongFunction<CompletableFuture<ScanReply>> query =
      store.sender(
          "SELECT flag, SUM(amount) FROM t GROUP BY 1 ORDER BY 1", Duration.ofMinutes(1), true);

  @BeforeEach
  void fill() {
    store.alter(List.of("key"));
    IntStream.range(0, FILES).forEach(_ -> store.append(0, ROWS));
  }

  @Test
  void aScanThatHasWaitedReadsTheLayoutThatCameMeanwhile() {
    List<ScanReply.Scanned> raw = IntStream.range(0, 8).mapToObj(n -> run(query.apply(n))).toList();
    CompletableFuture<ScanReply> waiting = query.apply(0);

    store.pass(WAIT);
    loop.run(WAIT.toMillis());
    ScanReply.Scanned late = run(waiting);

    assertThat(late.stats().rawRows()).isZero();
    assertThat(late.result()).isEqualTo(raw.getFirst().result());
    assertThat(late.coverage()).isEqualTo(raw.getFirst().coverage());
  }

  @Test
  void itGoesOnIfNothingHasCome() {
    CompletableFuture<ScanReply> waiting = query.apply(0);

    loop.run(WAIT.toMillis());

    assertThat(run(waiting).stats().rawRows()).isEqualTo(FILES * ROWS);
    store.pass(WAIT);
    assertThat(store.layouts()).as("which one query does not choose").isEmpty();
  }

  private ScanReply.Scanned run(CompletableFuture<ScanReply> reply) {
    while (!threads.isEmpty()) {
      threads.remove().run();
    }
    return (ScanReply.Scanned) reply.resultNow();
  }
}
