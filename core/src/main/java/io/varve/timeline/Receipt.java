package io.varve.timeline;

import io.varve.base.Digests;
import io.varve.base.ErrorCode;
import io.varve.base.Since;
import io.varve.base.VarveException;
import org.jspecify.annotations.Nullable;

/**
 * What became of a batch in a unique table's inbox.
 *
 * @param commit one at which it is visible, or 0 while it waits for its seal
 * @param repeated how many of its rows lost
 * @param failure why it will never be sealed
 */
public record Receipt(long commit, long repeated, @Since(5) @Nullable Failure failure) {
  public static final Receipt WAITING = new Receipt(0, 0);

  /**
   * Asks for one.
   *
   * @param readAt a commit that the asker knew of before it pushed the batch
   * @param pushedAt the batch was in the inbox by this commit
   */
  public record Request(String table, long tableId, long readAt, long pushedAt, long ticket) {}

  /** The error for the batch's sender. */
  @Since(5)
  public record Failure(ErrorCode code, String message) {}

  public static Receipt failing(VarveException why) {
    return new Receipt(0, 0, new Failure(why.code(), why.getMessage()));
  }

  public Receipt(long commit, long repeated) {
    this(commit, repeated, null);
  }

  public Receipt orThrow() {
    if (failure != null) {
      throw new VarveException(failure.code(), failure.message());
    }
    return this;
  }

  /** Every sending of a producer's batch has the same ticket. */
  public static long ticketOf(String table, @Nullable String producer, long seq, long sending) {
    return producer == null ? sending : Digests.of(table, producer, Long.toString(seq));
  }
}
