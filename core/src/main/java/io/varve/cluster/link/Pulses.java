package io.varve.cluster.link;

import io.varve.base.Loop;
import io.varve.cluster.metadata.MetaApi;
import io.varve.cluster.metadata.Session;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Tells every replica that a node's session is alive, so that they can judge its silence whoever
 * leads. A replica that is slow or away holds up no pulse to another.
 *
 * @param session gives the present one, or {@link Session#NONE}
 */
public record Pulses(List<String> replicas, Sender sender, LongSupplier session, Loop loop) {
  static final int BEATS_A_LEASE = 4;

  /** The pause for as long as a replica has not told the lease. */
  private static final Duration RETRY = Duration.ofMillis(400);

  /** After this long, a pulse may be lost. */
  private static final Duration PATIENCE = Duration.ofMillis(500);

  /** Makes a call of {@link MetaApi#PULSE}. */
  public interface Sender {
    CompletableFuture<Long> send(String replica, long session, Duration timeout);
  }

  public void start() {
    replicas.forEach(replica -> loop.execute(() -> send(replica)));
  }

  private void send(String replica) {
    long id = session.getAsLong();
    long sentNanos = loop.nanos();
    CompletableFuture<Long> lease =
        id == Session.NONE
            ? CompletableFuture.completedFuture(0L)
            : sender.send(replica, id, PATIENCE);
    var _ =
        lease
            .exceptionally(_ -> 0L)
            .thenAccept(millis -> {
              Duration every = millis > 0 ? Duration.ofMillis(millis / BEATS_A_LEASE) : RETRY;
              loop.schedule(every.minusNanos(loop.nanos() - sentNanos), () -> send(replica));
            });
  }
}
