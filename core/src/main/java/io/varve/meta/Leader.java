package io.varve.meta;

import io.varve.base.Loop;
import io.varve.base.VarveException;
import io.varve.meta.log.Log;
import io.varve.timeline.catalog.CatalogImage;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The catalog as the leader's slow chores use it, each on a thread that may block. */
record Leader(Log log, Feed feed, Proposer proposer) {
  private static final Logger LOG = LoggerFactory.getLogger(Leader.class);
  private static final Duration AFTER_FAILURE = Duration.ofSeconds(5);

  boolean leads() {
    return log.reign() != null;
  }

  CatalogImage image() {
    return feed.image();
  }

  /** The catalog, once a quorum has shown that nothing later exists. */
  CatalogImage confirmedImage() {
    proposer.barrier().join();
    return feed.image();
  }

  /** Leaves out what the cluster's protocol does not have yet. */
  CompletableFuture<Outcome> propose(Command command) {
    return proposer.submit(image().protocol() >= 5 ? command : command.beforeVersion5());
  }

  void submit(Command command) {
    proposer.submit(command).join().expect(Outcome.Done.class);
  }

  /** Runs a chore again and again while this replica leads. */
  void repeat(Loop loop, Duration every, String what, Runnable chore) {
    Duration pause = every;
    try {
      if (leads()) {
        chore.run();
      }
    } catch (RuntimeException e) {
      if (leads()) {
        LOG.warn("Could not {}, and will try again: {}", what, VarveException.of(e).getMessage());
        pause = AFTER_FAILURE;
      }
    }
    loop.schedule(pause, () -> repeat(loop, every, what, chore));
  }
}
