package io.varve.router.postgres;

import io.varve.query.sql.parse.SqlErrors;
import io.varve.router.postgres.dialect.Command;
import io.varve.router.postgres.types.SqlState;
import io.varve.router.sql.QueryContext;
import io.varve.timeline.Timeline;
import io.varve.timeline.View;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A session's transaction block. It holds no write, so only settings are ever rolled back.
 *
 * <p>At READ COMMITTED, each statement reads one commit of its own, as in Postgres. At a higher
 * level, all read the tables as they were at the first one's commit, or are refused.
 */
final class Transaction {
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

  /** A query's commit, and a timeline from before that query. */
  private record FirstRead(long commit, Timeline before) {}

  private final Settings settings;

  /** The first stands for the block's start. */
  private final List<Savepoint> savepoints = new ArrayList<>();

  private Status status = Status.IDLE;
  private boolean hasRead;
  private @Nullable FirstRead first;

  Transaction(Settings settings) {
    this.settings = settings;
  }

  Status status() {
    return status;
  }

  /** Its modes are fixed here, so that a later change of their defaults does not reach it. */
  void begin() {
    if (status == Status.IDLE) {
      status = Status.OPEN;
      savepoints.add(new Savepoint("", settings.state()));
      if (isRepeatable() || settings.isSet(Settings.READ_ONLY)) {
        Stream.of(Settings.ISOLATION, Settings.READ_ONLY)
            .forEach(mode -> settings.set(mode, settings.setting(mode), true));
      }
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
    first = null;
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

  boolean isRepeatable() {
    return status != Status.IDLE && !settings.setting(Settings.ISOLATION).startsWith("read ");
  }

  /** Live rows belong to no commit, so a repeatable read leaves them out. */
  QueryContext contextOfRead() {
    hasRead = status != Status.IDLE;
    if (!isRepeatable()) {
      return settings.context();
    }
    Map<String, @Nullable Object> values = new HashMap<>(settings.context().values());
    values.put("live", "false");
    return new QueryContext(values);
  }

  /**
   * Refuses an answer that may differ from the one at the first query's commit.
   *
   * @param names include those of the tables and views that the query names
   */
  void requireRepeated(long commit, Timeline before, Timeline after, Stream<String> names) {
    FirstRead known = first;
    if (known == null) {
      first = new FirstRead(commit, before);
    } else if (commit != known.commit
        && (commit < known.before.commit()
            || known.commit < known.before.commit()
            || names.anyMatch(name -> differs(name, known.before, after)))) {
      throw SqlState.SERIALIZATION.failure(
          "A table has changed since this transaction's first query. Start it again, or read a named snapshot with SET varve.snapshot");
    }
  }

  @SuppressWarnings("ReferenceEquality") // Timelines share what has not changed.
  private static boolean differs(String name, Timeline then, Timeline now) {
    View view = then.views().find(name);
    if (view == null) {
      return then.table(name) != now.table(name) || now.views().find(name) != null;
    }
    return !view.equals(now.views().find(name))
        || view.inputs().stream().anyMatch(input -> differs(input.names().getFirst(), then, now));
  }
}
