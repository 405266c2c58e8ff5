package io.varve.cluster.link;

import io.varve.base.Loop;
import io.varve.cluster.metadata.Dependency;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a node's session while it alone is cut off from something that its work needs. Its tasks,
 * jobs and pushes then go to other nodes, as if it had died.
 */
final class CutOffWatch {
  private static final Logger LOG = LoggerFactory.getLogger(CutOffWatch.class);

  /** Enough for one lost request to be tried again. */
  private static final Duration PATIENCE = Duration.ofMillis(2500);

  /** The least time between two comparisons, each of which costs some requests. */
  private static final Duration REST = Duration.ofSeconds(1);

  private final LeasedSession session;
  private final Loop loop;
  private final List<Supplier<Optional<Dependency>>> suspects = new CopyOnWriteArrayList<>();
  private volatile boolean busy;

  CutOffWatch(LeasedSession session, Loop loop) {
    this.session = session;
    this.loop = loop;
    session.onHeartbeat(this::check);
  }

  /** {@code struggling} gives what the node's work is waiting for in vain just now. */
  void add(Supplier<Optional<Dependency>> struggling) {
    suspects.add(struggling);
  }

  private void check() {
    for (Supplier<Optional<Dependency>> struggling : suspects) {
      Dependency suspect = busy ? null : struggling.get().orElse(null);
      if (suspect != null) {
        busy = true;
        loop.await(
            suspect.isCutOff(PATIENCE, loop),
            cutOff -> decide(suspect, cutOff && struggling.get().isPresent()),
            _ -> rest());
      }
    }
  }

  private void decide(Dependency suspect, boolean cutOff) {
    if (cutOff) {
      LOG.warn(
          "This node cannot reach {}, which others can. It leaves its work to them until it can too.",
          suspect.name());
      session.suspend();
      awaitRepair(suspect);
    } else {
      rest();
    }
  }

  /** It also returns if the others fail too, or two nodes might each leave all to the other. */
  private void awaitRepair(Dependency lost) {
    loop.await(
        lost.isCutOff(PATIENCE, loop),
        cutOff -> {
          if (cutOff) {
            awaitRepair(lost);
          } else {
            LOG.info(
                "This node reaches {} as well as others do, and takes work again", lost.name());
            session.resume();
            rest();
          }
        },
        _ -> awaitRepair(lost));
  }

  private void rest() {
    loop.schedule(REST, () -> busy = false);
  }
}
