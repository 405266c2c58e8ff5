package io.varve.router.postgres;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.IdleStateEvent;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.http.Access;
import io.varve.router.postgres.types.SqlState;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's connection. It lets the client in, and then gives its messages to a {@link Session}
 * one at a time. Used only on the channel's loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class Connection extends ChannelInboundHandlerAdapter {
  /** The event that asks for a close once the current statement is answered. */
  static final Object STOP = new Object();

  static final Duration IDLE_CHECK = Duration.ofSeconds(30);

  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
  private static final Duration STARTUP_LIMIT = Duration.ofSeconds(30);
  private static final Duration UNREAD_ROWS_LIMIT = Duration.ofMinutes(10);

  /** Reading goes on during a statement, to notice a hang-up, until this many messages wait. */
  private static final int MAX_BACKLOG = 8;

  private static final int MAJOR_VERSION = 3;
  private static final int CANCEL_REQUEST = 80_877_102;
  private static final int TLS_REQUEST = 80_877_103;
  private static final int GSS_REQUEST = 80_877_104;
  private static final int ASKS_PASSWORD = 3;

  private final PostgresServer server;
  private final Channel channel;
  private final Replies replies;
  private final Frames frames = new Frames();
  private final Deque<Message> backlog = new ArrayDeque<>();
  private final Future<?> startupLimit;

  /** Null until the startup message has come. */
  private @Nullable Map<String, String> startup;

  private @Nullable Session session;
  private boolean encrypted;
  private boolean busy;
  private boolean stopping;
  private boolean ended;
  private int idleChecks;

  Connection(PostgresServer server, Channel channel) {
    this.server = server;
    this.channel = channel;
    this.replies = new Replies(channel);
    this.startupLimit =
        channel
            .eventLoop()
            .schedule(() -> channel.close(), STARTUP_LIMIT.toMillis(), TimeUnit.MILLISECONDS);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    ByteBuf in = (ByteBuf) bytes;
    try {
      while (!ended) {
        Message message =
            frames.next(in, startup != null, session == null ? null : session.account);
        if (message == null) {
          break;
        }
        if (session != null) {
          backlog.add(message);
        } else if (startup != null) {
          authenticate(message, startup);
        } else {
          open(message, in.isReadable());
        }
      }
      advance();
    } catch (VarveException failure) {
      end(failure);
    } finally {
      in.release();
    }
  }

  private void open(Message message, boolean moreHasCome) {
    int code = message.int32();
    if (code == CANCEL_REQUEST) {
      ended = true;
      server.cancel(message.int64()).whenComplete((_, _) -> channel.close());
    } else if (code == TLS_REQUEST || code == GSS_REQUEST) {
      // Bytes that came before the handshake could be anybody's.
      if (encrypted || moreHasCome) {
        throw SqlState.PROTOCOL_VIOLATION.failure("Encryption was asked for out of turn");
      }
      SslContext tls = code == TLS_REQUEST ? server.tls : null;
      replies.buffer().writeByte(tls == null ? 'N' : 'S');
      replies.flush();
      if (tls != null) {
        channel.pipeline().addFirst(tls.newHandler(channel.alloc()));
        encrypted = true;
      }
    } else if (code >>> Short.SIZE != MAJOR_VERSION) {
      throw SqlState.PROTOCOL_VIOLATION.failure(
          "This port serves version 3 of the Postgres protocol");
    } else if (server.tls != null && !encrypted) {
      throw new VarveException(ErrorCode.UNAUTHENTICATED, "This router needs TLS: set sslmode");
    } else {
      greet(message, code);
    }
  }

  private void greet(Message message, int version) {
    Map<String, String> given = new LinkedHashMap<>();
    for (String name = message.text(); !name.isEmpty(); name = message.text()) {
      given.put(name, message.text());
    }
    List<String> extensions =
        given.keySet().stream().filter(name -> name.startsWith("_pq_.")).toList();
    extensions.forEach(given::remove);
    if ((short) version != 0 || !extensions.isEmpty()) {
      replies.add(
          'v',
          out -> {
            out.writeInt(MAJOR_VERSION << Short.SIZE).writeInt(extensions.size());
            extensions.forEach(name -> Replies.text(out, name));
          });
    }
    startup = given;
    if (server.tokens.required()) {
      replies.add('R', out -> out.writeInt(ASKS_PASSWORD));
      replies.flush();
    } else {
      admit("", given);
    }
  }

  private void authenticate(Message message, Map<String, String> given) {
    if (message.type != 'p') {
      throw SqlState.PROTOCOL_VIOLATION.failure("Send a token as the password");
    }
    admit(message.text(), given);
  }

  private void admit(String token, Map<String, String> given) {
    var _ = server.tokens.authorizeToken(token, Access.TENANT);
    long key = server.register(channel, this::cancel);
    session =
        new Session(
            server, channel, replies, token, new Settings(given, (int) (key >>> Integer.SIZE)));
    startupLimit.cancel(false);
    replies.add('R', out -> out.writeInt(0));
    replies.add('K', out -> out.writeLong(key));
    session.ready();
  }

  private void cancel() {
    if (session != null && busy) {
      session.cancel();
    }
  }

  private void advance() {
    while (!busy && !ended && session != null && !backlog.isEmpty()) {
      Message message = backlog.remove();
      if (message.type == 'X') {
        end(null);
        return;
      }
      busy = true;
      CompletableFuture<Void> handled = session.handle(message);
      boolean atOnce = handled.isDone();
      handled.whenComplete((_, failure) -> {
        message.close();
        busy = false;
        if (failure != null || ended) {
          end(failure == null ? null : VarveException.of(failure));
        } else if (!atOnce) {
          advance();
        }
      });
    }
    if (stopping && !busy && (session == null || session.isBetweenStatements())) {
      end(SqlState.SHUTDOWN.failure("This node is stopping."));
    }
    channel.config().setAutoRead(backlog.size() < MAX_BACKLOG);
  }

  /** Sends what is pending, with the reason if there is one, and closes. */
  private void end(@Nullable VarveException reason) {
    if (reason != null && !ended) {
      replies.error("FATAL", reason);
    }
    ended = true;
    replies.flush().thenRun(channel::close);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (STOP.equals(event)) {
      stopping = true;
      advance();
    } else if (event instanceof IdleStateEvent idle && session != null) {
      idleChecks = idle.isFirst() ? 1 : idleChecks + 1;
      boolean overdue = IDLE_CHECK.multipliedBy(idleChecks).compareTo(UNREAD_ROWS_LIMIT) >= 0;
      if ((ended || (!busy && frames.inMessage())) && idleChecks > 1) {
        channel.close();
      } else if (overdue && (busy ? replies.waitsForClient() : session.holdsRows())) {
        end(SqlState.IDLE_TIMEOUT.failure("The connection left rows unread for 10 minutes"));
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    startupLimit.cancel(false);
    backlog.clear();
    if (session != null) {
      session.close();
    }
    end(null);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException)) {
      LOG.warn("Dropping the connection from {}: {}", channel.remoteAddress(), cause.toString());
    }
    channel.close();
  }
}
