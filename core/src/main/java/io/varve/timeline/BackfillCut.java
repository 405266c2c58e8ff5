package io.varve.timeline;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.Since;
import org.jspecify.annotations.Nullable;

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
 * @param late whether it was found so long after its request that early rows may be younger
 * @param gained whether streams have given it early rows
 * @param heardLate whether a task may have read far past its ends without knowing them
 * @param pause null unless its ends take long to find
 */
@Since(6)
public record BackfillCut(
    long position,
    boolean awaitsStreams,
    long beganMillis,
    long holdsUntil,
    long filledAt,
    long lock,
    @Since(7) @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean late,
    @Since(7) @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean gained,
    @Since(7) @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean heardLate,
    @Since(7) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Pause pause) {
  /** Tasks leave the rows of its hours unread until they know its ends. */
  @Since(7)
  public enum Pause {
    ASKED,
    /** By every task, and in time. */
    CONFIRMED
  }

  /** It is late if it takes longer than this to log its arrival, or then to see Kafka's ends. */
  public static final long STEP_MILLIS = 1_000;

  /** How long a task keeps a {@link Pause} at most. */
  public static final long PAUSE_MILLIS = 6_000;

  public static BackfillCut begun(
      long commit, boolean awaitsStreams, long millis, long holdsUntil) {
    return new BackfillCut(
        commit, awaitsStreams, millis, holdsUntil, 0, 0, false, false, false, null);
  }

  public BackfillCut movedTo(long commit) {
    return new BackfillCut(
        commit,
        awaitsStreams,
        beganMillis,
        holdsUntil,
        filledAt,
        lock,
        late,
        gained,
        heardLate,
        pause);
  }

  public BackfillCut holdingUntil(long time) {
    return new BackfillCut(
        position, awaitsStreams, beganMillis, time, filledAt, lock, late, gained, heardLate, pause);
  }

  public BackfillCut filledIn(long commit) {
    return new BackfillCut(
        position, awaitsStreams, beganMillis, 0, commit, lock, late, gained, heardLate, pause);
  }

  public BackfillCut lockedBy(long id) {
    return new BackfillCut(
        position,
        awaitsStreams,
        beganMillis,
        holdsUntil,
        filledAt,
        id,
        late,
        gained,
        heardLate,
        pause);
  }

  public BackfillCut foundLate() {
    return new BackfillCut(
        position,
        awaitsStreams,
        beganMillis,
        holdsUntil,
        filledAt,
        lock,
        true,
        gained,
        heardLate,
        pause);
  }

  public BackfillCut withEarlyRows() {
    return new BackfillCut(
        position,
        awaitsStreams,
        beganMillis,
        holdsUntil,
        filledAt,
        lock,
        late,
        true,
        heardLate,
        pause);
  }

  public BackfillCut withSlowTask() {
    return new BackfillCut(
        position,
        awaitsStreams,
        beganMillis,
        holdsUntil,
        filledAt,
        lock,
        late,
        gained,
        true,
        pause);
  }

  public BackfillCut with(Pause other) {
    return new BackfillCut(
        position,
        awaitsStreams,
        beganMillis,
        holdsUntil,
        filledAt,
        lock,
        late,
        gained,
        heardLate,
        other);
  }
}
