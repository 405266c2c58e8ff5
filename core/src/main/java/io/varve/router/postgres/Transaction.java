package io.varve.router.postgres;

import io.netty.channel.EventLoop;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.router.postgres.dialect.Command;
import io.varve.router.postgres.types.SqlState;
import io.varve.router.scatter.HeldCommit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A session's transaction. It holds no write, so only settings and cursors are ever rolled back.
 * Outside a block, one lasts for a simple query's message, or up to a Sync.
 *
 * <p>Each query reads the latest commit. With REPEATABLE READ or SERIALIZABLE, all read {@link
 * OneCommit}.
 */
final class Transaction implements AutoCloseable {
  private static final int MAX_SAVEPOINTS = 256;

  /** With the letter that tells a client so. */
  enum Status {
    IDLE('I'),
    OPEN('T'),
    FAILED('E');

    final char letter;

    Status(char letter) {
      this.letter = letter;
    }
  }

  /** {@code portals} is how many the session had made by then. */
  private record Savepoint(String name, Settings.State settings, long portals) {}

  private final Settings settings;
  private final Portals portals;
  private final EventLoop loop;
  private final List<Savepoint> savepoints = new ArrayList<>();
  private Savepoint start;
  private Status status = Status.IDLE;
  private boolean hasRead;
  private @Nullable Long beganMillis;
  private @Nullable OneCommit reads;

  Transaction(Settings settings, Portals portals, EventLoop loop) {
    this.loop = loop;
    this.settings = settings;
    this.portals = portals;
    this.start = present("");
  }

  private Savepoint present(String name) {
    return new Savepoint(name, settings.state(), portals.made());
  }

  private void restore(Savepoint past) {
    settings.restore(past.settings);
    portals.closePortals(portal -> portal.number > past.portals);
  }

  Status status() {
    return status;
  }

  /** As in Postgres, the block takes in what came before it in the same message or pipeline. */
  void begin() {
    if (status == Status.IDLE) {
      status = Status.OPEN;
    }
    var _ = nowMillis();
  }

  /** The current time stands still until it ends. */
  long nowMillis() {
    if (beganMillis == null) {
      beganMillis = System.currentTimeMillis();
    }
    return beganMillis;
  }

  /** Tells whether it committed. */
  boolean end(boolean commits) {
    boolean committed = commits && status != Status.FAILED;
    if (!committed) {
      restore(start);
    }
    portals.closePortals(portal -> !portal.lasting);
    settings.dropLocals();
    savepoints.clear();
    start = present("");
    status = Status.IDLE;
    hasRead = false;
    beganMillis = null;
    close();
    return committed;
  }

  /** The client's turn is over. */
  void commitUnlessInBlock() {
    if (status == Status.IDLE) {
      var _ = end(true);
    }
  }

  void fail() {
    if (status == Status.IDLE) {
      var _ = end(false);
    } else {
      status = Status.FAILED;
    }
  }

  /** Refuses what may not run now. */
  void admit(Command command) {
    boolean ends = command instanceof Command.End || command instanceof Command.RollBackTo;
    if (status == Status.FAILED && !ends) {
      throw SqlState.FAILED_TRANSACTION.failure("The transaction has failed: end it with ROLLBACK");
    }
    if (command instanceof Command.Change && settings.isSet(Settings.READ_ONLY)) {
      throw SqlState.READ_ONLY.failure("The session is read-only");
    }
    if (command instanceof Command.Change && status == Status.OPEN) {
      throw SqlState.IN_TRANSACTION.failure(
          "A write could not be rolled back, so it cannot be in a transaction: turn on autocommit");
    }
    Map<String, String> modes =
        command instanceof Command.Assign assign
            ? assign.values()
            : command instanceof Command.Begin begin ? begin.modes() : Map.of();
    String level = modes.get(Settings.ISOLATION);
    if (hasRead && level != null && !level.equals(settings.setting(Settings.ISOLATION))) {
      throw SqlState.IN_TRANSACTION.failure("The isolation level must be set before any query");
    }
  }

  void requireOpen(String what) {
    if (status == Status.IDLE) {
      throw SqlState.NO_TRANSACTION.failure(what + " needs a transaction");
    }
  }

  void savepoint(String name) {
    requireOpen("A savepoint");
    if (savepoints.size() >= MAX_SAVEPOINTS) {
      throw SqlErrors.pastLimit("number of savepoints", MAX_SAVEPOINTS);
    }
    savepoints.add(present(Session.checkedName(name)));
  }

  void release(String name) {
    savepoints.subList(placeOf(name), savepoints.size()).clear();
  }

  void rollBackTo(String name) {
    savepoints.subList(placeOf(name) + 1, savepoints.size()).clear();
    restore(savepoints.getLast());
    status = Status.OPEN;
  }

  private int placeOf(String name) {
    requireOpen("A savepoint");
    int place = savepoints.stream().map(Savepoint::name).toList().lastIndexOf(name);
    if (place < 0) {
      throw SqlState.NO_SAVEPOINT.failure("There is no savepoint " + name);
    }
    return place;
  }

  /** Call it before each query. It is null if that is to read a commit of its own. */
  @Nullable OneCommit reads(boolean onTables) {
    if (onTables && !hasRead) {
      hasRead = true;
      reads = settings.repeatsReads() ? new OneCommit(loop) : null;
    }
    return reads;
  }

  /** The commit on which a statement is described, if an earlier query has settled one. */
  @Nullable HeldCommit settled() {
    return reads == null ? null : reads.held();
  }

  @Override
  public void close() {
    if (reads != null) {
      reads.close();
      reads = null;
    }
  }
}
