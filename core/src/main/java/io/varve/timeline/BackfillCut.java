package io.varve.timeline;

import io.varve.base.Since;

/**
 * The state of an {@link Arrival}'s cut. It <i>fills</i> while streams commit their early rows,
 * which take the arrival's commit. Once it is filled, the entries through its position hold exactly
 * what is to be replaced. It lasts as long as its job or its lock.
 *
 * @param position the arrival's commit, or a later one if no late row lies in between
 * @param awaitsStreams whether all that Kafka held is early, or only what queries may have shown
 * @param beganMillis by the leader's calendar, since Kafka takes events during an outage too
 * @param holdsUntil on the lease clock, how long later cuts wait while it fills. From 0 on, they
 *     end it.
 * @param filledAt the commit that filled it, or 0
 * @param lock the lock from outside that cuts there, or 0
 */
@Since(6)
public record BackfillCut(
    long position,
    boolean awaitsStreams,
    long beganMillis,
    long holdsUntil,
    long filledAt,
    long lock) {
  public BackfillCut movedTo(long commit) {
    return new BackfillCut(commit, awaitsStreams, beganMillis, holdsUntil, filledAt, lock);
  }

  public BackfillCut holdingUntil(long time) {
    return new BackfillCut(position, awaitsStreams, beganMillis, time, filledAt, lock);
  }

  public BackfillCut filledIn(long commit) {
    return new BackfillCut(position, awaitsStreams, beganMillis, 0, commit, lock);
  }

  public BackfillCut lockedBy(long id) {
    return new BackfillCut(position, awaitsStreams, beganMillis, holdsUntil, filledAt, id);
  }
}
