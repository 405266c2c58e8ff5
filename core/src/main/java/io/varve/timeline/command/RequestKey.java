package io.varve.timeline.command;

import io.varve.base.Digests;
import io.varve.base.ErrorCode;
import io.varve.base.Since;
import java.time.Duration;

/**
 * What the tries of a request with a {@code requestId} or a {@code backfillId} have in common.
 *
 * @param id a digest of that id, and of the table within which it counts
 * @param contents a digest of all that was asked, with the id
 */
@Since(7)
public record RequestKey(Kind kind, long id, long contents) {
  /** Each has room of its own for ids, and ids of its own unless it is a statement. */
  public enum Kind {
    /** Any but an INSERT. */
    STATEMENT,
    INSERT,
    COLUMNS,
    JOB,
    EXPORT,
    LOCK;

    public boolean isStatement() {
      return this == STATEMENT || this == INSERT;
    }

    /** The least time for which an id is remembered. */
    public Duration remembered() {
      return Duration.ofDays(isStatement() ? 7 : 1);
    }

    public String idName() {
      return this == LOCK ? "backfillId" : "requestId";
    }

    /** Whether a refusal is for good. A job or a lock may yet outlast a conflict. */
    public boolean endsAt(ErrorCode refusal) {
      return switch (refusal) {
        case CONFLICT -> isStatement() || this == COLUMNS;
        case NOT_FOUND, TOO_LARGE -> true;
        default -> refusal.httpStatus() == ErrorCode.BAD_INPUT.httpStatus();
      };
    }
  }

  /** For an id that counts within one table. */
  public static RequestKey inTable(Kind kind, String table, String id, long contents) {
    return new RequestKey(kind, Digests.of(table, id), contents);
  }
}
