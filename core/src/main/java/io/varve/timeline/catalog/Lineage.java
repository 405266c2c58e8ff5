package io.varve.timeline.catalog;

import io.varve.timeline.index.Index;
import io.varve.timeline.index.Order;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether one state's history contains another state. Commit numbers cannot, since storage
 * that is rolled back gives the same numbers out again. But a history forks only where its log
 * breaks off and is taken up again, so each state lists those places.
 */
public final class Lineage {
  static final Order<Long, Break> ORDER = Order.byLong(Break::after);

  private static final int MAX_BREAKS = 1_024;

  /**
   * The log went on after this commit, at this time.
   *
   * @param after for a restore, the last commit that it knowingly went on from or gave up
   */
  record Break(long after, long wallMillis) {}

  private Lineage() {}

  /** Notes that the next entry does not follow closely on the last. */
  static void noteBreak(State state, long wallMillis) {
    if (state.rules.since(Rules.V7)) {
      state.breaks = with(state.breaks, new Break(state.commit, wallMillis));
    }
  }

  /**
   * A state for a restore to begin with, which descends from all that the restore knew of.
   *
   * @param latest as far as the history that it ends could be read
   * @param goesOn whether a leader is adding to that history, whose commits are then given up too
   */
  public static CatalogImage succeeding(
      CatalogImage latest, boolean goesOn, CatalogImage restored, long wallMillis) {
    State copy = restored.thaw();
    if (copy.rules.since(Rules.V7)) {
      long commit = latest.timeline().commit();
      long after = goesOn ? lastOfIncarnation(commit) : commit;
      copy.breaks = with(latest.thaw().breaks, new Break(after, wallMillis));
    }
    return new CatalogImage(copy);
  }

  /** False also if so many breaks lie between them that it is no longer known. */
  public static boolean descends(CatalogImage later, CatalogImage earlier) {
    long commit = earlier.timeline().commit();
    Break last = lastBefore(commit, later);
    if (later.timeline().commit() < commit) {
      return false;
    } else if (last == null) {
      return later.thaw().breaks.size() < MAX_BREAKS;
    }
    // A restore that gave up a leader's further commits knows none of their breaks.
    boolean givenUp = later.thaw().breaks.has(lastOfIncarnation(commit));
    return last.equals(
        givenUp ? earlier.thaw().breaks.find(last.after()) : lastBefore(commit, earlier));
  }

  private static long lastOfIncarnation(long commit) {
    return commit | ((1L << Catalog.INCARNATION_SHIFT) - 1);
  }

  private static @Nullable Break lastBefore(long commit, CatalogImage image) {
    List<Break> before = image.thaw().breaks.between(Long.MIN_VALUE, commit);
    return before.isEmpty() ? null : before.getLast();
  }

  private static Index<Long, Break> with(Index<Long, Break> breaks, Break another) {
    Index<Long, Break> all = breaks.with(another);
    return all.size() > MAX_BREAKS ? all.without(all.getFirst().after()) : all;
  }
}
