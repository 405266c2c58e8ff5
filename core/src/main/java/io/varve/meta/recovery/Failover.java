package io.varve.meta.recovery;

import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.meta.log.Witness;
import io.varve.objects.ObjectStore;
import java.util.function.Consumer;

/**
 * A {@link Promotion} while the original's storage answers. The standby gets every commit, and the
 * original acknowledges no more. A failure at any step promotes nothing, and it may be run again.
 */
public final class Failover {
  /** So many rounds in a row may fail without copying anything. */
  private static final int IDLE_ROUNDS = 3;

  private final ObjectStore original;
  private final Promotion promotion;
  private final Follower follower;
  private final Consumer<String> progress;

  /**
   * @param progress takes a line for the operator at each step
   */
  public Failover(
      ObjectStore original, Promotion promotion, Clock clock, Consumer<String> progress) {
    this.original = original;
    this.promotion = promotion;
    this.follower =
        new Follower(original, promotion.objects(), promotion.acceptsLoss(), clock, true);
    this.progress = progress;
  }

  /** The original is stopped only once the standby has shown that it can take its place. */
  public PromotionReport run() {
    if (!promotion.acceptsLoss()) {
      progress.accept("Every file of the standby is read, which --accept-loss would leave out");
    }
    catchUp("To promote without its later commits, leave out --from.");
    promotion.requireWhole();
    boolean sealed = seal();
    catchUp(
        "The original is sealed. Run this again, or `bin/varve restore` there to go on with it.");
    return promotion.run(sealed && History.read(original).isWhole());
  }

  private void catchUp(String wayOut) {
    progress.accept("Catching up with the original");
    for (int idle = 0; ; ) {
      int before = follower.objects();
      try {
        follower.round();
        progress.accept("The standby has commit " + follower.commit());
        return;
      } catch (VarveException e) {
        idle = follower.objects() > before ? 0 : idle + 1;
        if (e.code() == ErrorCode.CONFLICT) {
          throw e;
        } else if (idle == IDLE_ROUNDS || follower.isHeldUp()) {
          throw new VarveException(
              e.code(),
              "The standby could not catch up, and was not promoted. %s%n%s"
                  .formatted(e.getMessage(), wayOut),
              e);
        }
        progress.accept(
            "Trying again, with %d objects: %s".formatted(follower.objects(), e.getMessage()));
      }
    }
  }

  private boolean seal() {
    try {
      new Witness(original, Clock.SYSTEM).seal();
      progress.accept("The original is sealed, and acknowledges nothing more");
      return true;
    } catch (VarveException e) {
      String risk =
          "The original could not be sealed, so it may go on acknowledging what the standby never gets: "
              + e.getMessage();
      if (!promotion.acceptsLoss()) {
        throw new VarveException(
            e.code(),
            "%s%nThe standby was not promoted. Give this command the right to write there, or stop the original's nodes for good and add --accept-loss."
                .formatted(risk),
            e);
      }
      progress.accept(risk);
      return false;
    }
  }
}
