package io.varve.timeline.catalog;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.varve.base.Since;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.command.RequestKey;
import io.varve.timeline.index.Index;
import io.varve.timeline.index.Order;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The requests of one kind that had ids. It has two generations, and drops the older once enough
 * time has passed and enough others have followed. Until then, it refuses what it has no room for.
 *
 * @param newerSince on the lease clock
 */
@Since(7)
record RequestBook(
    RequestKey.Kind kind, List<Request> newer, List<Request> older, long newerSince) {
  static final Order<RequestKey.Kind, RequestBook> ORDER = Order.by(RequestBook::kind);

  static final int LEAST_FOLLOWERS = 65_536;

  /** Each takes about 130 bytes. */
  static final int MAX_NEWER = 500_000;

  private static final Order<Long, Request> BY_ID = Order.byLong(Request::id);

  /**
   * What an id is bound to.
   *
   * @param table the id of the table that it has changed or cut, or 0
   * @param start null once it has an outcome
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Request(
      long id,
      long contents,
      long table,
      @Nullable Start start,
      Outcome.@Nullable Recalled outcome) {
    Request at(long tableId, Start other) {
      return new Request(id, contents, tableId, other, null);
    }

    Request ended(long tableId, Outcome.Recalled how) {
      return new Request(id, contents, tableId, null, how);
    }
  }

  /**
   * How far the tries have come.
   *
   * @param commit whatever was committed after it may have come after the first try
   * @param millis the leader's calendar then, or the least number if that is not known
   * @param arrival the commit of its cut, or 0
   * @param lock the lock from outside that it was granted, or 0
   * @param repeated for a job, whether a try has ended without an outcome, or another has begun
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Start(long commit, long millis, long arrival, long lock, boolean repeated) {
    Start backdatedTo(long earlier) {
      return new Start(Math.min(commit, earlier), Long.MIN_VALUE, arrival, lock, repeated);
    }

    Start holding(long otherArrival, long otherLock) {
      return new Start(commit, millis, otherArrival, otherLock, repeated);
    }

    Start again() {
      return new Start(commit, millis, arrival, lock, true);
    }
  }

  RequestBook {
    newer = Index.of(BY_ID, newer);
    older = Index.of(BY_ID, older);
  }

  @Nullable Request find(long id) {
    Request request = Index.of(BY_ID, newer).find(id);
    return request != null ? request : Index.of(BY_ID, older).find(id);
  }

  RequestBook with(Request request) {
    return new RequestBook(kind, Index.of(BY_ID, newer).with(request), older, newerSince);
  }

  /** Makes room for a new id, or refuses it. */
  RequestBook admitting(long now) {
    if (newer.size() >= LEAST_FOLLOWERS && now - newerSince >= kind.remembered().toMillis()) {
      return new RequestBook(kind, List.of(), newer, now);
    }
    Refusal.limit(
        newer.size() + 1,
        MAX_NEWER,
        "requests of this kind with a new %s in %d hours"
            .formatted(kind.idName(), kind.remembered().toHours()));
    return this;
  }
}
