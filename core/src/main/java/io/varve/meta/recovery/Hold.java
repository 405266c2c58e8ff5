package io.varve.meta.recovery;

import io.varve.base.ThreadLoop;
import io.varve.base.VarveException;
import io.varve.meta.Holds;
import io.varve.objects.ObjectStore;
import java.time.Duration;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks a running leader to keep a commit's files until this is closed. Storage that cannot be
 * written is no obstacle, since whoever holds files also checks in the end that it had them all.
 */
final class Hold implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Hold.class);
  private static final Duration RENEW_EVERY = Holds.LEASE.dividedBy(20);

  private final Holds holds;
  private final long commit;
  private final String holder = UUID.randomUUID().toString();
  private final ThreadLoop loop = new ThreadLoop("restore-hold");
  private boolean closed;

  Hold(ObjectStore objects, long commit) {
    this.holds = new Holds(objects);
    this.commit = commit;
    renew();
  }

  private synchronized void renew() {
    if (!closed) {
      attempt(() -> holds.put(commit, holder));
      loop.schedule(RENEW_EVERY, this::renew);
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    loop.close();
    attempt(() -> holds.delete(commit, holder));
  }

  private static void attempt(Runnable request) {
    try {
      request.run();
    } catch (VarveException e) {
      LOG.debug("Could not change a hold", e);
    }
  }
}
