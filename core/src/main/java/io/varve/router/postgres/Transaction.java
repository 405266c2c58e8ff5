package io.varve.router.postgres;

import io.netty.channel.EventLoop;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.router.postgres.dialect.Command;
import io.varve.router.postgres.types.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A session's transaction block. It holds no write, so only settings are ever rolled back.
 *
 * <p>Its queries read {@link OneCommit}, unless the client asks for READ COMMITTED.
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

  private record Savepoint(String name, Settings.State settings) {}

  private final Settings settings;
  private final EventLoop loop;

  /** The first stands for the block's start. */
  private final List<Savepoint> savepoints = new ArrayList<>();

  private Status status = Status.IDLE;
  private boolean hasRead;
  private @Nullable OneCommit reads;

  Transaction(Settings settings, EventLoop loop) {
    this.loop = loop;
    this.settings = settings;
  }

  Status status() {
    return status;
  }

  void begin() {
    if (status == Status.IDLE) {
      status = Status.OPEN;
      savepoints.add(new Savepoint("", settings.state()));
    }
  }

  /** Tells whether it committed. */
  boolean end(boolean commits) {
    boolean committed = commits && status != Status.FAILED;
    if (!committed && !savepoints.isEmpty()) {
      settings.restore(savepoints.getFirst().settings);
    }
    settings.dropLocals();
    savepoints.clear();
    status = Status.IDLE;
    hasRead = false;
    close();
    return committed;
  }

  void fail() {
    status = status == Status.IDLE ? status : Status.FAILED;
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
    if (hasRead && modes.containsKey(Settings.ISOLATION)) {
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
    if (savepoints.size() > MAX_SAVEPOINTS) {
      throw SqlErrors.pastLimit("number of savepoints", MAX_SAVEPOINTS);
    }
    savepoints.add(new Savepoint(Session.checkedName(name), settings.state()));
  }

  void release(String name) {
    savepoints.subList(placeOf(name), savepoints.size()).clear();
  }

  void rollBackTo(String name) {
    savepoints.subList(placeOf(name) + 1, savepoints.size()).clear();
    settings.restore(savepoints.getLast().settings);
    status = Status.OPEN;
  }

  private int placeOf(String name) {
    requireOpen("A savepoint");
    int place = savepoints.stream().map(Savepoint::name).toList().lastIndexOf(name);
    if (place < 1) {
      throw SqlState.NO_SAVEPOINT.failure("There is no savepoint " + name);
    }
    return place;
  }

  /** Call it before each query on tables. It is null if that is to read a commit of its own. */
  @Nullable OneCommit reads() {
    if (status != Status.IDLE && !hasRead) {
      hasRead = true;
      reads = settings.setting(Settings.ISOLATION).startsWith("read ") ? null : new OneCommit(loop);
    }
    return reads;
  }

  @Override
  public void close() {
    if (reads != null) {
      reads.close();
      reads = null;
    }
  }
}
