package io.varve.router.postgres;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.http.LoadShedder;
import io.varve.query.plan.Value;
import io.varve.router.postgres.dialect.Command;
import io.varve.router.postgres.types.Field;
import io.varve.router.postgres.types.PgType;
import io.varve.router.postgres.types.Rows;
import io.varve.router.postgres.types.SqlState;
import io.varve.router.scatter.HeldCommit;
import io.varve.router.sql.SqlResult;
import io.varve.router.sql.SqlRoutes;
import io.varve.router.sql.Statements;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Carries out a session's commands, and sends their rows. Used only on the channel's loop. */
final class Execution {
  private static final List<Field> ALL_SETTINGS =
      List.of(new Field("name", PgType.TEXT), new Field("setting", PgType.TEXT));

  private final Session session;
  private final Statements statements;
  private final Replies replies;
  private final Settings settings;
  private final Transaction transaction;
  private final Portals portals;
  private final Queries queries;
  private final LoadShedder shedder = new LoadShedder();

  Execution(Session session, SqlRoutes.Installed sql) {
    this.session = session;
    this.statements = sql.statements();
    this.replies = session.replies;
    this.settings = session.settings;
    this.transaction = session.transaction;
    this.portals = session.portals;
    this.queries = new Queries(sql, settings);
  }

  CompletableFuture<Void> describe(Prepared statement) {
    transaction.admit(statement.command);
    if (statement.tokens().size() == 0) {
      statement.parameters.replaceAll(type -> type == PgType.UNKNOWN ? PgType.TEXT : type);
      tell(statement, new Queries.Description(statement.parameters, fieldsOf(statement.command)));
      return Session.DONE;
    }
    return session
        .onLoop(queries.describe(statement, session.caller(), transaction.settled()))
        .thenAccept(description -> tell(statement, description));
  }

  /** Gives a statement on tables the types that its client has left open. They then stay. */
  CompletableFuture<Void> settleTypes(Prepared statement, List<Value> texts) {
    transaction.admit(statement.command);
    return session
        .onLoop(queries.typesOf(statement, texts, session.caller(), transaction.settled()))
        .thenAccept(types -> statement.parameters = types);
  }

  private void tell(Prepared statement, Queries.Description description) {
    statement.parameters = description.parameters();
    statement.described = description.fields();
    replies.add(
        't',
        out -> {
          out.writeShort(statement.parameters.size());
          statement.parameters.forEach(type -> out.writeInt(type.oid));
        });
    replies.describe(description.fields(), _ -> false);
  }

  /** For a command that runs no query. */
  private @Nullable List<Field> fieldsOf(Command command) {
    return switch (command) {
      case Command.Show(String name) ->
          name == null ? ALL_SETTINGS : List.of(new Field(name, PgType.TEXT));
      case Command.Fetch fetch when !fetch.moves() -> {
        Portal source = portals.find(fetch.cursor());
        yield source == null || source.cursor == null ? null : source.cursor.rows.fields();
      }
      default -> null;
    };
  }

  /**
   * A query is run for this, which spares planning it twice. {@code always} answers if it has no
   * rows too.
   */
  CompletableFuture<Void> describe(Portal portal, boolean always) {
    Command command = portal.statement.command;
    if (!(command instanceof Command.Query)) {
      transaction.admit(command);
      List<Field> fields = fieldsOf(command);
      if (always || fields != null) {
        replies.describe(fields, formatsOf(portal));
      }
      return Session.DONE;
    }
    return open(portal)
        .thenAccept(cursor -> {
          replies.describe(cursor.rows.fields(), portal::isBinary);
          portal.described = true;
          portal.statement.described = cursor.rows.fields();
        });
  }

  /** A FETCH takes the formats of its cursor, unless it has its own. */
  private IntPredicate formatsOf(Portal portal) {
    Portal source =
        !portal.hasFormats() && portal.statement.command instanceof Command.Fetch fetch
            ? portals.find(fetch.cursor())
            : null;
    return Objects.requireNonNullElse(source, portal)::isBinary;
  }

  /** Runs a portal's query, unless it has run. */
  private CompletableFuture<Cursor> open(Portal portal) {
    transaction.admit(portal.statement.command);
    Queries.Caller caller = session.caller();
    Cursor known = portal.cursor;
    if (known != null) {
      if (!Objects.equals(known.tenant, caller.grant().tenant())) {
        throw new VarveException(
            ErrorCode.FORBIDDEN, "The token's rights have changed since the query: run it again");
      }
      if (known.broken) {
        throw new VarveException(
            ErrorCode.CONFLICT,
            "An earlier fetch from this cursor failed, and may have lost rows: declare it again");
      }
      return CompletableFuture.completedFuture(known);
    }
    return run(portal, caller)
        .thenApply(answer -> {
          warnOf(answer.marks());
          portal.keep(session.account.hold(answer.rows().bytes()));
          portal.cursor = new Cursor(answer.rows(), caller.grant().tenant());
          return portal.cursor;
        });
  }

  private CompletableFuture<Queries.Answer> run(Portal portal, Queries.Caller caller) {
    if (!shedder.admits(session.loop)) {
      throw statements.shed();
    }
    boolean onTables = portal.statement.onTables != null;
    boolean ofPresent =
        portal.statement.command instanceof Command.Query && !settings.readsThePast();
    OneCommit reads = ofPresent ? transaction.reads(onTables) : null;
    HeldCommit held = reads == null ? null : onTables ? reads.held() : reads.forCatalog();
    long bytes = (long) portal.statement.tokens().source().length() + portal.parameterBytes;
    CompletableFuture<Queries.Answer> asked =
        Session.DONE.thenComposeAsync(
            _ -> queries.run(portal, caller, held), session.threadsFor(bytes));
    CompletableFuture<Queries.Answer> answer =
        session
            .onLoop(asked)
            .whenComplete((_, failure) ->
                shedder.noteHandled(
                    failure != null && VarveException.of(failure).code() == ErrorCode.OVERLOADED));
    if (!onTables) {
      return answer;
    }
    if (reads != null) {
      answer =
          answer.thenCompose(
              found -> requireRepeatable(reads, held, found, portal).thenApply(_ -> found));
    }
    return answer.thenApply(found -> {
      note(found.marks());
      return found;
    });
  }

  /** {@code used} is null for a query that came too late to run at the transaction's commit. */
  private CompletableFuture<Void> requireRepeatable(
      OneCommit reads, @Nullable HeldCommit used, Queries.Answer answer, Portal portal) {
    if (used != null) {
      reads.checkHeld(answer.marks(), used, settings);
      return Session.DONE;
    }
    return session
        .onLoop(queries.inputsOf(portal, session.caller()))
        .thenAccept(inputs -> reads.checkUnchanged(inputs, queries.sql().inspections().serving()));
  }

  private void note(SqlResult answer) {
    settings.noteAnswer(answer);
    if (settings.isSet(Settings.REPORT)) {
      replies.status("varve.commit", Long.toString(answer.commit()));
      replies.status("varve.age", answer.age().spelled());
    }
  }

  /** To a client of Postgres, any other error says that nothing was written. */
  private static VarveException ofWrite(VarveException failure) {
    return failure.code().httpStatus() < 500
        ? failure
        : SqlState.COMPLETION_UNKNOWN.failure(
            "The write may or may not take effect. " + failure.getMessage());
  }

  private void warnOf(SqlResult marks) {
    if (marks.stale()) {
      replies.warn("The answer is stale, and may lack recent commits");
    }
    if (marks.partial()) {
      replies.warn("The answer is partial, and may lack live rows");
    }
    if (marks.lagging()) {
      replies.warn("The answer is lagging, and may lack events that are overdue");
    }
    if (marks.age().rejects()) {
      replies.warn("The answer lacks records that a stream has rejected");
    }
  }

  /** Sends at most {@code most} rows, and then suspends the portal. */
  CompletableFuture<Void> execute(Portal portal, int most) {
    Command command = portal.statement.command;
    transaction.admit(command);
    if (portal.done) {
      throw SqlState.NO_CURSOR.failure("The portal has already run");
    }
    portal.done = !(command instanceof Command.Query || command instanceof Command.Fetch);
    return switch (command) {
      case Command.Query _ ->
          open(portal)
              .thenCompose(cursor -> {
                portal.requireAsDescribed(cursor.rows);
                portal.described = true;
                int count = Math.min(most, cursor.left());
                return send(cursor, count, portal::isBinary)
                    .thenRun(() -> finish(cursor.left() > 0, "SELECT " + count));
              });
      case Command.Fetch fetch -> fetch(portal, fetch, most);
      case Command.Change change ->
          run(portal, session.caller())
              .exceptionallyCompose(
                  failure -> CompletableFuture.failedFuture(ofWrite(VarveException.of(failure))))
              .thenAccept(answer -> {
                boolean counts = change.tag().equals("INSERT");
                replies.complete(counts ? "INSERT 0 " + answer.rows().value(0, 0) : change.tag());
              });
      case Command.Declare declare -> declare(portal, declare);
      case Command.Show(String name) -> show(portal, name);
      case Command.Empty _ -> {
        replies.add('I');
        yield Session.DONE;
      }
      default -> {
        replies.complete(apply(command));
        yield Session.DONE;
      }
    };
  }

  private void finish(boolean suspended, String tag) {
    if (suspended) {
      replies.add('s');
    } else {
      replies.complete(tag);
    }
  }

  private CompletableFuture<Void> fetch(Portal portal, Command.Fetch fetch, int most) {
    Portal source = portals.portal(fetch.cursor());
    if (!(source.statement.command instanceof Command.Query)) {
      throw SqlState.NO_CURSOR.failure(fetch.cursor() + " gives no rows");
    }
    return open(source)
        .thenCompose(cursor -> {
          int wanted = Math.min(fetch.rows() - portal.fetched, cursor.left());
          int count = fetch.moves() ? wanted : Math.min(wanted, most);
          portal.fetched += count;
          cursor.skip(fetch.moves() ? count : 0);
          return send(cursor, fetch.moves() ? 0 : count, formatsOf(portal))
              .thenRun(() -> finish(count < wanted, (fetch.moves() ? "MOVE " : "FETCH ") + count));
        });
  }

  private CompletableFuture<Void> declare(Portal portal, Command.Declare declare) {
    if (!declare.held()) {
      transaction.requireOpen("A cursor without HOLD");
    }
    var query = new Prepared(declare.query(), portal.statement.parameters);
    var cursor =
        new Portal(query, portal.parameters, List.of(declare.binary()), portal.parameterBytes);
    cursor.lasting = declare.held();
    portals.add(declare.cursor(), cursor);
    return Session.DONE
        .thenCompose(_ -> {
          cursor.keep(
              session.account.hold(
                  query.bytes()
                      + declare.query().tokens().source().length()
                      + portal.parameterBytes));
          return open(cursor);
        })
        .whenComplete((_, failure) -> {
          if (failure != null) {
            portals.closePortal(declare.cursor());
          }
        })
        .thenRun(() -> replies.complete("DECLARE CURSOR"));
  }

  private CompletableFuture<Void> show(Portal portal, @Nullable String name) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    if (name == null) {
      settings.settings().forEach((key, value) -> rows.add(new Object[] {key, value}));
    } else {
      rows.add(new Object[] {settings.setting(name)});
    }
    List<Field> fields = Objects.requireNonNull(fieldsOf(portal.statement.command));
    return send(new Cursor(new Rows.Plain(fields, rows, 0), null), rows.size(), portal::isBinary)
        .thenRun(() -> replies.complete("SHOW"));
  }

  /** Carries out a command that changes only the session, and gives its tag. */
  private String apply(Command command) {
    return switch (command) {
      case Command.Begin(String tag, Map<String, String> modes) -> {
        transaction.begin();
        modes.forEach((name, value) -> settings.set(name, value, true));
        yield tag;
      }
      case Command.End(boolean commits) -> transaction.end(commits) ? "COMMIT" : "ROLLBACK";
      case Command.Savepoint(String name) -> {
        transaction.savepoint(name);
        yield "SAVEPOINT";
      }
      case Command.Release(String name) -> {
        transaction.release(name);
        yield "RELEASE";
      }
      case Command.RollBackTo(String name) -> {
        transaction.rollBackTo(name);
        yield "ROLLBACK";
      }
      case Command.Assign(Map<String, String> values, boolean local) -> {
        values.forEach((name, value) -> settings.set(name, value, local));
        yield "SET";
      }
      case Command.Reset(String name, String tag, boolean local) -> {
        settings.reset(name, local);
        yield tag;
      }
      default -> discard(command);
    };
  }

  private String discard(Command command) {
    return switch (command) {
      case Command.Close(String name) when name != null -> {
        var _ = portals.portal(name);
        portals.closePortal(name);
        yield "CLOSE CURSOR";
      }
      case Command.Close _ -> {
        portals.closePortals(_ -> true);
        yield "CLOSE CURSOR ALL";
      }
      case Command.Deallocate(String name) when name != null -> {
        var _ = portals.statement(name);
        portals.closeStatement(name);
        yield "DEALLOCATE";
      }
      case Command.Deallocate _ -> {
        portals.closeStatements();
        yield "DEALLOCATE ALL";
      }
      case Command.DiscardAll _ -> {
        portals.closePortals(_ -> true);
        portals.closeStatements();
        settings.reset(null, false);
        yield "DISCARD ALL";
      }
      default -> ((Command.Nothing) command).tag();
    };
  }

  private CompletableFuture<Void> send(Cursor cursor, int count, IntPredicate binary) {
    return Session.DONE
        .thenCompose(_ -> write(cursor, count, binary))
        .whenComplete((_, failure) -> cursor.broken = failure != null);
  }

  private CompletableFuture<Void> write(Cursor cursor, int count, IntPredicate binary) {
    int left = count;
    if (left > 0 && (long) left * cursor.rows.fields().size() <= Statements.MAX_INLINE_CELLS) {
      left -= cursor.write(left, binary, settings.zone(), replies.buffer());
    }
    if (left == 0) {
      return Session.DONE;
    }
    var sent = new CompletableFuture<Void>();
    stream(cursor, left, binary, session.caller(), sent);
    return sent;
  }

  /** Spells each chunk off the I/O thread, once the client has taken the one before. */
  private void stream(
      Cursor cursor,
      int left,
      IntPredicate binary,
      Queries.Caller caller,
      CompletableFuture<Void> sent) {
    ByteBuf chunk = Unpooled.buffer(Replies.CHUNK_BYTES + Replies.CHUNK_BYTES / 8);
    ZoneId zone = settings.zone();
    CompletableFuture<Integer> written =
        replies
            .flush()
            .thenApplyAsync(
                _ -> {
                  if (caller.cancellation().isDone()) {
                    throw new VarveException(ErrorCode.CANCELLED, "The query was cancelled.");
                  }
                  return cursor.write(left, binary, zone, chunk);
                },
                statements.coresOf(caller.grant()));
    var _ =
        written.whenCompleteAsync(
            (count, failure) -> {
              if (failure != null) {
                sent.completeExceptionally(failure);
                return;
              }
              replies.add(chunk);
              if (count < left) {
                stream(cursor, left - count, binary, caller, sent);
              } else {
                sent.complete(null);
              }
            },
            session.loop);
  }
}
