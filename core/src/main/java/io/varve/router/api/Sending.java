package io.varve.router.api;

import io.varve.base.Digests;
import io.varve.base.VarveException;
import io.varve.cluster.metadata.Metadata;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * What tells the repeat of a statement from a new one.
 *
 * @param contents a digest of its {@code requestId}, its text and its parameters, or 0
 */
public record Sending(@Nullable String requestId, long contents) {
  public static Sending of(@Nullable String requestId, SqlQuery statement) {
    if (requestId == null) {
      return new Sending(null, 0);
    }
    if (requestId.isEmpty() || requestId.length() > ColumnChanges.MAX_ID_LENGTH) {
      throw VarveException.badInput(
          "'requestId' must have 1 to " + ColumnChanges.MAX_ID_LENGTH + " characters");
    }
    var timeless = new SqlQuery(statement.sql(), statement.parameters(), statement.zone(), 0);
    return new Sending(requestId, Digests.of("statement", requestId, timeless.toJson()));
  }

  /** The command that makes some changes unless an earlier sending has. */
  public Command once(Command... changes) {
    long id = requestId == null ? 0 : Digests.of("statement", requestId) | 1;
    return new Command.Once(id, contents, List.of(changes));
  }

  /** Waits for the commit of an earlier sending, if there was one. */
  public OptionalLong recalled(Metadata metadata) {
    if (requestId == null) {
      return OptionalLong.empty();
    }
    Outcome first = metadata.submit(once()).join();
    return first instanceof Outcome.Refused no && no.reason() == Outcome.Reason.NOT_FOUND
        ? OptionalLong.empty()
        : OptionalLong.of(first.expect(Outcome.Done.class).commit());
  }
}
