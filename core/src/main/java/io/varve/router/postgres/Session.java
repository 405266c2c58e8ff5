package io.varve.router.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.http.Access;
import io.varve.query.plan.Value;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.router.postgres.dialect.Command;
import io.varve.router.postgres.dialect.CommandParser;
import io.varve.router.postgres.dialect.Tokenizer;
import io.varve.router.postgres.dialect.Tokens;
import io.varve.router.postgres.types.BinaryValues;
import io.varve.router.postgres.types.PgType;
import io.varve.router.postgres.types.SqlState;
import io.varve.router.postgres.types.TextValues;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The protocol's simple and extended queries, for a client that has been let in. Used only on the
 * channel's loop, and on that its futures end.
 */
final class Session implements AutoCloseable {
  static final CompletableFuture<Void> DONE = CompletableFuture.completedFuture(null);

  private static final Logger LOG = LoggerFactory.getLogger(Session.class);
  private static final int MAX_NAME_CHARS = 255;
  private static final int MAX_STATEMENTS_A_MESSAGE = 1_000;

  /** Longer text is read off the threads that serve queries. */
  private static final int MAX_INLINE_BYTES = 16 << 10;

  /** A value in an array takes up to this many times its bytes once it is read. */
  private static final int HELD_A_BYTE = 16;

  final EventLoop loop;
  final Replies replies;
  final Settings settings;
  final Transaction transaction;
  final Portals portals = new Portals();
  final Holdings.Account account;

  private final PostgresServer server;
  private final String token;
  private final Execution execution;
  private CompletableFuture<Void> cancellation = new CompletableFuture<>();

  /** After an error, an extended query's messages are dropped up to its Sync. */
  private boolean dropping;

  private boolean betweenStatements = true;

  /** A write waits here for the next message, which tells whether it stands alone. */
  private @Nullable Portal write;

  /** The Closes that came after that write, and are answered after it. */
  private int unansweredCloses;

  /** Whether a Flush has had a write committed since the last Sync. */
  private boolean hasWritten;

  Session(
      PostgresServer server, Channel channel, Replies replies, String token, Settings settings) {
    this.server = server;
    this.loop = channel.eventLoop();
    this.replies = replies;
    this.token = token;
    this.settings = settings;
    this.transaction = new Transaction(settings, portals, loop);
    this.execution = new Execution(this, server.sql);
    this.account = server.holdings.open(caller().grant());
  }

  /** The token is judged each time, since it may have been revoked or changed. */
  Queries.Caller caller() {
    return new Queries.Caller(
        server.tokens.authorizeToken(token, Access.TENANT), cancellation, transaction.nowMillis());
  }

  static String checkedName(String name) {
    if (name.length() > MAX_NAME_CHARS) {
      throw SqlErrors.pastLimit("length of a name", MAX_NAME_CHARS);
    }
    return name;
  }

  <T> CompletableFuture<T> onLoop(CompletableFuture<T> work) {
    if (work.isDone()) {
      return work;
    }
    var moved = new CompletableFuture<T>();
    var _ =
        work.whenComplete((value, failure) -> {
          Runnable end =
              () -> {
                var _ =
                    failure == null ? moved.complete(value) : moved.completeExceptionally(failure);
              };
          if (loop.inEventLoop()) {
            end.run();
          } else {
            loop.execute(end);
          }
        });
    return moved;
  }

  /** Work on few bytes is done at once, and any other in the caller's share of the cores. */
  Executor threadsFor(long bytes) {
    return bytes <= MAX_INLINE_BYTES
        ? Runnable::run
        : server.sql.statements().coresOf(caller().grant());
  }

  private <T> CompletableFuture<T> inTurn(long bytes, Supplier<T> work) {
    return onLoop(CompletableFuture.supplyAsync(work, threadsFor(bytes)));
  }

  /** It fails only if the connection must close. */
  CompletableFuture<Void> handle(Message message) {
    if ("QPBDECHSF".indexOf(message.type) < 0) {
      return CompletableFuture.failedFuture(
          SqlState.PROTOCOL_VIOLATION.failure("Unknown type of message: " + (int) message.type));
    }
    boolean endsTurn = message.type == 'S' || (!dropping && "QF".indexOf(message.type) >= 0);
    betweenStatements = false;
    cancellation = new CompletableFuture<>();
    return DONE.thenCompose(_ ->
            write == null || message.type == 'C'
                ? dispatch(message)
                : settle(write, message).thenCompose(_ -> dispatch(message)))
        .exceptionally(this::failed)
        .thenCompose(_ ->
            endsTurn ? ready() : message.type == 'H' || replies.full() ? replies.flush() : DONE);
  }

  /** Postgres would roll a write back if a later statement before the Sync failed. */
  private CompletableFuture<Void> settle(Portal waiting, Message next) {
    write = null;
    if (next.type != 'S' && next.type != 'H') {
      throw notAlone();
    }
    return execution
        .execute(waiting, 0)
        .thenRun(() -> {
          hasWritten = true;
          for (; unansweredCloses > 0; unansweredCloses--) {
            replies.add('3');
          }
        });
  }

  private static VarveException notAlone() {
    return SqlState.IN_TRANSACTION.failure(
        "A write could not be rolled back, so it must be sent by itself. List an INSERT's rows in one VALUES");
  }

  private @Nullable Void failed(Throwable thrown) {
    VarveException failure = VarveException.of(thrown);
    if (failure.code() == ErrorCode.UNAUTHENTICATED) {
      throw failure;
    }
    if (failure.code() == ErrorCode.INTERNAL) {
      LOG.error("A message of the Postgres protocol failed", failure);
    }
    replies.error("ERROR", hasWritten ? afterWrite(failure) : failure);
    write = null;
    unansweredCloses = 0;
    transaction.fail();
    dropping = true;
    return null;
  }

  /** To a client of Postgres, any other error says that the whole pipeline was rolled back. */
  private static VarveException afterWrite(VarveException failure) {
    return SqlState.COMPLETION_UNKNOWN.failure(
        "An earlier write of this pipeline has taken effect, and cannot be rolled back. "
            + failure.getMessage());
  }

  /** Ends a turn of the client's, and with it all that lasts only for a statement. */
  CompletableFuture<Void> ready() {
    dropping = false;
    betweenStatements = true;
    hasWritten = false;
    transaction.commitUnlessInBlock();
    settings.tellChanges(replies::status);
    replies.add('Z', out -> out.writeByte(transaction.status().letter));
    return replies.flush();
  }

  private CompletableFuture<Void> dispatch(Message message) {
    if (dropping) {
      return DONE;
    }
    return switch (message.type) {
      case 'Q' -> query(message);
      case 'P' -> parse(message);
      case 'B' -> bind(message);
      case 'D' ->
          namesStatement(message)
              ? execution.describe(portals.statement(message.text()))
              : execution.describe(portals.portal(message.text()), true);
      case 'E' -> execute(portals.portal(message.text()), message.int32());
      case 'C' -> close(message);
      case 'F' -> throw SqlErrors.unsupported("Calling a function by its number");
      default -> DONE;
    };
  }

  private static boolean namesStatement(Message message) {
    char kind = message.letter();
    if (kind != 'S' && kind != 'P') {
      throw SqlState.PROTOCOL_VIOLATION.failure("A message names neither a statement nor a portal");
    }
    return kind == 'S';
  }

  private CompletableFuture<List<Prepared>> read(String sql, List<PgType> types) {
    return inTurn(
        sql.length(),
        () -> {
          List<Tokens> statements = Tokenizer.statementsOf(sql);
          if (statements.size() > MAX_STATEMENTS_A_MESSAGE) {
            throw SqlErrors.pastLimit("number of statements", MAX_STATEMENTS_A_MESSAGE);
          }
          return statements.isEmpty()
              ? List.of(new Prepared(new Command.Empty(), types))
              : statements.stream()
                  .map(it -> new Prepared(CommandParser.parse(it), types))
                  .toList();
        });
  }

  private CompletableFuture<Void> query(Message message) {
    String sql = message.text();
    message.end();
    return read(sql, List.of())
        .thenCompose(statements -> {
          CompletableFuture<Void> all = DONE;
          for (Prepared statement : statements.subList(0, statements.size() - 1)) {
            if (statement.command instanceof Command.Change) {
              throw notAlone();
            }
          }
          for (Prepared statement : statements) {
            all = all.thenCompose(_ -> runSimply(statement));
          }
          return all;
        });
  }

  private CompletableFuture<Void> runSimply(Prepared statement) {
    if (!statement.parameters.isEmpty()) {
      throw SqlErrors.invalid("A simple query has no parameters");
    }
    var portal = new Portal(statement, List.of(), List.of(), 0);
    return execution
        .describe(portal, false)
        .thenCompose(_ -> execution.execute(portal, Integer.MAX_VALUE))
        .whenComplete((_, _) -> portal.close())
        .thenCompose(_ -> replies.full() ? replies.flush() : DONE);
  }

  private CompletableFuture<Void> parse(Message message) {
    String name = message.text();
    if (name.isEmpty()) {
      portals.closeStatement(name); // Or else a Bind after a failed Parse would run the one before.
    }
    String sql = message.text();
    List<PgType> types = new ArrayList<>();
    for (int count = message.int16(); types.size() < count; ) {
      int oid = message.int32();
      PgType type = oid == 0 ? PgType.UNKNOWN : PgType.withOid(oid);
      if (type == null) {
        throw SqlErrors.unsupported("A parameter of the type number " + oid);
      }
      types.add(type);
    }
    message.end();
    Prepared known = server.known.find(sql, types);
    if (known != null) {
      keep(name, known, sql);
      return DONE;
    }
    return read(sql, types)
        .thenAccept(statements -> {
          if (statements.size() > 1) {
            throw new VarveException(
                ErrorCode.SQL_SYNTAX, "Only one statement can be prepared at a time");
          }
          keep(name, statements.getFirst(), sql);
          server.known.note(sql, statements.getFirst());
        });
  }

  private void keep(String name, Prepared statement, String sql) {
    portals.add(name, statement, () -> account.hold(statement.bytes() + 2L * sql.length()));
    replies.add('1');
  }

  private CompletableFuture<Void> bind(Message message) {
    String name = message.text();
    Prepared statement = portals.statement(message.text());
    List<Boolean> formats = formats(message);
    if (message.int16() != statement.parameters.size()) {
      throw SqlState.PROTOCOL_VIOLATION.failure(
          "The statement takes " + statement.parameters.size() + " parameters");
    }
    List<@Nullable ByteBuf> values = new ArrayList<>(statement.parameters.size());
    statement.parameters.forEach(_ -> values.add(message.value()));
    if (name.isEmpty()) {
      portals.closePortal(name);
    }
    // A named portal may outlive its statement.
    long bytes = name.isEmpty() ? 0 : statement.bytes() + statement.tokens().source().length();
    Holdings.Held held = account.hold(bytes + (long) HELD_A_BYTE * message.size());
    return DONE.thenCompose(_ ->
            statement.onTables != null && statement.parameters.contains(PgType.UNKNOWN)
                ? inTurn(message.size(), () -> textsOf(statement, formats, values))
                    .thenCompose(texts -> execution.settleTypes(statement, texts))
                : DONE)
        .thenCompose(_ -> inTurn(message.size(), () -> bound(statement, formats, values, message)))
        .thenAccept(portal -> {
          portals.add(name, portal);
          portal.keep(held);
          replies.add('2');
        })
        .whenComplete((_, failure) -> {
          if (failure != null) {
            held.close();
          }
        });
  }

  private static List<Value> textsOf(
      Prepared statement, List<Boolean> formats, List<@Nullable ByteBuf> values) {
    List<Value> texts = new ArrayList<>(values.size());
    for (PgType type : statement.parameters) {
      ByteBuf bytes = values.get(texts.size());
      boolean isText =
          !Portal.isBinary(formats, texts.size()) || type == PgType.TEXT || type == PgType.VARCHAR;
      texts.add(bytes != null && isText ? Value.ofString(bytes.toString(UTF_8)) : Queries.NO_TEXT);
    }
    return texts;
  }

  private Portal bound(
      Prepared statement, List<Boolean> formats, List<@Nullable ByteBuf> given, Message message) {
    List<@Nullable Object> values = new ArrayList<>(given.size());
    for (PgType type : statement.parameters) {
      boolean binary = Portal.isBinary(formats, values.size());
      ByteBuf bytes = given.get(values.size());
      values.add(
          bytes == null
              ? null
              : binary
                  ? BinaryValues.read(bytes, type)
                  : TextValues.parse(BinaryValues.text(bytes), type, settings.zone()));
    }
    var portal = new Portal(statement, values, formats(message), message.size());
    message.end();
    return portal;
  }

  private static List<Boolean> formats(Message message) {
    List<Boolean> binary = new ArrayList<>();
    for (int count = message.int16(); binary.size() < count; ) {
      int code = message.int16();
      if (code > 1) {
        throw SqlState.PROTOCOL_VIOLATION.failure("Unknown format " + code);
      }
      binary.add(code == 1);
    }
    return binary;
  }

  private CompletableFuture<Void> execute(Portal portal, int rows) {
    Command command = portal.statement.command;
    if (hasWritten
        && (command instanceof Command.Begin || command.equals(new Command.End(false)))) {
      throw SqlState.IN_TRANSACTION.failure("Send a Sync before a BEGIN or a ROLLBACK");
    }
    if (command instanceof Command.Change change) {
      transaction.admit(change);
      write = portal;
      return DONE;
    }
    return execution.execute(portal, rows > 0 ? rows : Integer.MAX_VALUE);
  }

  private CompletableFuture<Void> close(Message message) {
    if (namesStatement(message)) {
      portals.closeStatement(message.text());
    } else {
      portals.closePortal(message.text());
    }
    if (write == null) {
      replies.add('3');
    } else {
      unansweredCloses++;
    }
    return DONE;
  }

  void cancel() {
    cancellation.complete(null);
  }

  boolean isBetweenStatements() {
    return betweenStatements;
  }

  boolean holdsRows() {
    return portals.holdsRows();
  }

  @Override
  public void close() {
    cancel();
    transaction.close();
    account.close();
  }
}
