package io.varve.router.scatter;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.MemoryLine;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ViewTurnsTest {
  private static final long LARGE = 10 << 20;
  private static final long OVERDUE_AT = 1_000;

  private final MemoryLine router = new MemoryLine(3 * LARGE);
  private final ViewTurns store = new ViewTurns(router);
  private final List<Long> sent = new ArrayList<>();

  @Test
  void largeViewsAreMadeInTurnAndSmallOnesAtOnce() {
    CompletableFuture<Boolean> first = offer(store, 1, LARGE);
    var _ = offer(store, 2, LARGE);
    var _ = offer(store, 3, LARGE);
    var _ = offer(store, 4, 1_000);
    assertThat(sent).containsExactly(1L, 2L, 4L);

    first.complete(true);
    assertThat(sent).endsWith(3L);
  }

  @Test
  void allStoresShareABound() {
    ViewTurns other = new ViewTurns(router);
    CompletableFuture<Boolean> first = offer(store, 1, 2 * LARGE);
    var _ = offer(other, 2, LARGE);
    var _ = offer(other, 3, LARGE);
    assertThat(sent).containsExactly(1L, 2L);

    first.complete(true);
    assertThat(sent).endsWith(3L);
  }

  @Test
  void oneThatIsLargerThanEveryBoundGoesAlone() {
    CompletableFuture<Boolean> first = offer(store, 1, LARGE);
    var _ = offer(store, 2, 100 * LARGE);
    assertThat(sent).containsExactly(1L);

    first.complete(true);
    assertThat(sent).containsExactly(1L, 2L);
  }

  @Test
  void aWaitEndsWithItsQueryOrItsTimeAndTakesNoRoom() {
    CompletableFuture<Boolean> first = offer(store, 1, 2 * LARGE);
    CompletableFuture<Boolean> cancelled = offer(store, 2, LARGE);
    CompletableFuture<Boolean> late = offer(store, 3, LARGE);

    store.cancel(2);
    assertThat(cancelled).isCompletedExceptionally();
    assertThat(late).isNotDone();
    store.refuseOverdue(OVERDUE_AT + 1);
    assertThat(late).isCompletedExceptionally();
    assertThat(first).isNotDone();

    first.complete(true);
    var _ = offer(store, 4, 2 * LARGE);
    assertThat(sent).containsExactly(1L, 4L);
  }

  private CompletableFuture<Boolean> offer(ViewTurns to, long query, long bytes) {
    CompletableFuture<Boolean> reply = new CompletableFuture<>();
    to.offer(
        new ViewTurns.Scan(query, bytes, OVERDUE_AT, reply), () -> sent.add(query), Runnable::run);
    return reply;
  }
}
