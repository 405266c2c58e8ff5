package io.varve.store.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class WaveRoomTest {
  private final WaveRoom room = new WaveRoom(1);

  /** N2661: it began each time ahead of those that had waited all along. */
  @Test
  void aScanThatKeepsComingBackDoesNotShutOthersOut() {
    assertThat(ask("long")).isDone();
    List<CompletableFuture<?>> brief = List.of(ask("brief"), ask("brief"), ask("brief"));
    CompletableFuture<?> returning = ask("long");

    for (int wave = 0; wave < 12; wave++) {
      room.leave(1);
      if (returning.isDone()) {
        returning = ask("long");
      }
    }

    assertThat(brief).allMatch(CompletableFuture::isDone);
  }

  private CompletableFuture<?> ask(String share) {
    room.open();
    return room.take(List.of(share), 1);
  }
}
