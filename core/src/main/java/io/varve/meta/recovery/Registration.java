package io.varve.meta.recovery;

import io.varve.base.VarveException;
import io.varve.meta.KnownStandbys;
import io.varve.objects.ObjectStore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the original's erasures wait for a standby. A follower that may not write there goes on all
 * the same, and notes in the standby that a promotion could bring erased rows back.
 */
final class Registration {
  private static final Logger LOG = LoggerFactory.getLogger(Registration.class);

  private final ObjectStore original;
  private final KnownStandbys standbys;
  private final Standby standby;
  private @Nullable String name;
  private boolean awaited;
  private boolean warned;

  Registration(ObjectStore original, Standby standby) {
    this.original = original;
    this.standbys = new KnownStandbys(original);
    this.standby = standby;
  }

  /** Comes before the original's state is read, which so has each erasure that has not waited. */
  void beforeRound(Runnable beforePut) {
    if (name == null) {
      beforePut.run();
      name = standby.name();
      original.adopt(ObjectStore.ID_KEY);
    }
    awaited = standbys.has(name) || report(name, 0);
    if (!awaited) {
      beforePut.run();
      standby.noteUnawaited();
    }
  }

  /** The standby has that commit, and has deleted all that was dead by then. */
  void reached(long commit) {
    if (awaited && name != null) {
      standby.forgetUnawaited();
      var _ = report(name, commit);
    }
  }

  private boolean report(String own, long commit) {
    try {
      standbys.put(own, commit);
      warned = false;
      return true;
    } catch (VarveException e) {
      if (!warned) {
        LOG.warn(
            "Erasures need word of the standby, so let this command write to {} in the original: {}",
            KnownStandbys.PREFIX,
            e.getMessage());
      }
      warned = true;
      return false;
    }
  }
}
