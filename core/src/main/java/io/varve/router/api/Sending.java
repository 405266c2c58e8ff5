package io.varve.router.api;

import io.varve.base.Digests;
import io.varve.base.VarveException;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.RequestKey;
import java.util.List;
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

  public @Nullable RequestKey key() {
    return keyOf(RequestKey.Kind.STATEMENT);
  }

  public @Nullable RequestKey insertKey() {
    return keyOf(RequestKey.Kind.INSERT);
  }

  private @Nullable RequestKey keyOf(RequestKey.Kind kind) {
    return requestId == null
        ? null
        : new RequestKey(kind, Digests.of("statement", requestId) | 1, contents);
  }

  /** The command that makes some changes unless an earlier sending has an outcome. */
  public Command once(Command... changes) {
    RequestKey key = key();
    return new Command.Once(key == null ? 0 : key.id(), contents, List.of(changes)).asTryOf(key);
  }
}
