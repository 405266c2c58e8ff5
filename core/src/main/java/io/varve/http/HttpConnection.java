package io.varve.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.util.ReferenceCountUtil;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.http.Admission.Exchange;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's connection. Its requests are handled one at a time, so that pipelined ones take
 * effect and are answered in order. Used only on the channel's loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class HttpConnection extends ChannelInboundHandlerAdapter {
  /** The event that asks for a close after the current response. */
  static final Object STOP = new Object();

  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

  /** A bigger body is joined and handled off the threads that serve queries. */
  private static final int MAX_INLINE_BYTES = 128 << 10;

  /** Many clients read a refusal only once they have sent their whole body, so we let them. */
  private static final long MAX_DISCARDED_BYTES = 16L * RequestBody.MAX_BYTES;

  private static final int MAX_IDLE_CHECKS = 20;

  /** How long a client may go on sending a request whose end we cannot find. */
  private static final int LINGER_SECONDS = 5;

  private enum State {
    IDLE,
    RECEIVING,
    DISCARDING,
    HANDLING,
    SENDING,
    LINGERING
  }

  private final Channel channel;
  private final Admission admission;
  private final Shares unsent;
  private final Executor bulk;
  private final IntConsumer statuses;
  private final Deque<HttpObject> backlog = new ArrayDeque<>();
  private final LoadShedder shedder = new LoadShedder();
  private State state = State.IDLE;
  private @Nullable Exchange exchange;

  /** Null once the client has shown a token, or if it needs none. */
  private Strangers.@Nullable Meter stranger;

  private boolean keepAlive = true;
  private boolean requestUnread;
  private boolean stopping;
  private boolean advancing;

  private long discarded;
  private int idleChecks;

  HttpConnection(
      Channel channel,
      Admission admission,
      Shares unsent,
      Strangers.@Nullable Meter stranger,
      Executor bulk,
      IntConsumer statuses) {
    this.unsent = unsent;
    this.stranger = stranger;
    this.channel = channel;
    this.admission = admission;
    this.bulk = bulk;
    this.statuses = statuses;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (state == State.LINGERING) {
      ReferenceCountUtil.release(message);
      return;
    }
    backlog.add((HttpObject) message);
    advance();
  }

  /** Reading goes on during a request, to notice a hang-up, but only until the next one comes. */
  private void advance() {
    if (advancing) {
      return;
    }
    advancing = true;
    while (state != State.HANDLING && state != State.SENDING && !backlog.isEmpty()) {
      HttpObject next = backlog.remove();
      try {
        if (channel.isActive()) {
          take(next);
        }
      } finally {
        ReferenceCountUtil.release(next);
      }
    }
    advancing = false;
    channel.config().setAutoRead(backlog.isEmpty());
  }

  private void take(HttpObject message) {
    if (message.decoderResult().isFailure()) {
      refuseMalformed(message.decoderResult().cause());
    } else if (message instanceof HttpRequest head) {
      begin(head);
    } else if (message instanceof HttpContent content) {
      receive(content);
    }
  }

  private void refuseMalformed(Throwable cause) {
    keepAlive = false;
    requestUnread = true;
    if (state == State.DISCARDING) {
      enter(State.IDLE);
      return;
    }
    ErrorCode code =
        cause instanceof TooLongFrameException ? ErrorCode.TOO_LARGE : ErrorCode.BAD_INPUT;
    refuse(new VarveException(code, "Malformed HTTP request: " + cause.getMessage()), State.IDLE);
  }

  private void begin(HttpRequest head) {
    keepAlive = HttpUtil.isKeepAlive(head);
    discarded = 0;
    if (stranger != null && admission.hasToken(head)) {
      channel.pipeline().remove(stranger);
      stranger = null;
    }
    boolean waitsForContinue = HttpUtil.is100ContinueExpected(head);
    Supplier<HttpResponse> shed = admission.routes().refusalOf(head.uri());
    if (shed != null && !waitsForContinue && !shedder.admits(channel.eventLoop())) {
      respond(new Outgoing(shed.get(), null), State.DISCARDING);
      return;
    }
    try {
      exchange = admission.admit(head);
    } catch (VarveException refusal) {
      // Such a client may or may not send its body now, so what follows can't be trusted.
      keepAlive &= !waitsForContinue;
      requestUnread = waitsForContinue;
      refuse(refusal, waitsForContinue ? State.IDLE : State.DISCARDING);
      return;
    }
    state = State.RECEIVING;
    if (waitsForContinue) {
      channel.writeAndFlush(
          new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  private void receive(HttpContent content) {
    boolean last = content instanceof LastHttpContent;
    if (stranger != null) {
      stranger.forgive(content.content());
    }
    Exchange current = exchange;
    if (current == null) {
      discarded += content.content().readableBytes();
      if (discarded > MAX_DISCARDED_BYTES) {
        channel.close();
      } else if (last) {
        enter(State.IDLE);
      }
      return;
    }
    try {
      current.body().add(content.content());
    } catch (VarveException refusal) {
      refuse(refusal, last ? State.IDLE : State.DISCARDING);
      return;
    }
    if (last) {
      handle(current);
    }
  }

  private void handle(Exchange whole) {
    state = State.HANDLING;
    CompletableFuture<HttpResponse> response =
        whole.body().size() <= MAX_INLINE_BYTES
            ? whole.handle()
            : CompletableFuture.supplyAsync(whole::handle, bulk).thenCompose(started -> started);
    response.whenComplete((value, failure) -> {
      Outgoing answer =
          failure == null
              ? Outgoing.within(unsent, value, whole.head().grant(), whole.route().access())
              : failed(whole, failure);
      if (channel.eventLoop().inEventLoop()) {
        respond(answer, State.IDLE);
      } else {
        channel.eventLoop().execute(() -> respond(answer, State.IDLE));
      }
    });
  }

  private static Outgoing failed(Exchange exchange, Throwable thrown) {
    VarveException failure = VarveException.of(thrown);
    if (failure.code() == ErrorCode.INTERNAL) {
      HttpRoutes.Route route = exchange.route();
      LOG.error("{} {} failed", route.verb(), String.join("/", route.parts()), failure);
    }
    return Outgoing.error(failure);
  }

  private void refuse(VarveException refusal, State next) {
    respond(Outgoing.error(refusal), next);
  }

  private void respond(Outgoing outgoing, State next) {
    HttpResponse response = outgoing.response();
    if (state == State.HANDLING) {
      shedder.noteHandled(response.status() == HttpResponseStatus.TOO_MANY_REQUESTS.code());
    }
    endExchange();
    state = State.SENDING;
    keepAlive &= !stopping && (stranger == null || !stranger.spent());
    FullHttpResponse message;
    try {
      message = encode(response);
    } catch (IllegalArgumentException badHeader) {
      response.body().release();
      message = encode(HttpResponse.error(VarveException.of(badHeader)));
    }
    statuses.accept(message.status().code());
    Shares.Holding held = outgoing.held();
    channel
        .writeAndFlush(message)
        .addListener(written -> {
          if (held != null) {
            held.close();
          }
          keepAlive &= written.isSuccess();
          enter(written.isSuccess() ? next : State.IDLE);
          advance();
        });
  }

  private FullHttpResponse encode(HttpResponse response) {
    var status = HttpResponseStatus.valueOf(response.status());
    var message = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, response.body());
    message
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, response.contentType())
        .setInt(HttpHeaderNames.CONTENT_LENGTH, response.body().readableBytes())
        .set(
            HttpHeaderNames.CONNECTION,
            keepAlive ? HttpHeaderValues.KEEP_ALIVE : HttpHeaderValues.CLOSE);
    response.headers().forEach(message.headers()::set);
    if (status.equals(HttpResponseStatus.UNAUTHORIZED)) {
      message.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Basic realm=\"Varve\"");
    } else if (status.equals(HttpResponseStatus.TOO_MANY_REQUESTS)) {
      message.headers().setInt(HttpHeaderNames.RETRY_AFTER, 1);
    }
    return message;
  }

  private void enter(State next) {
    state = next;
    if (next == State.IDLE && (!keepAlive || stopping)) {
      backlog.forEach(ReferenceCountUtil::release);
      backlog.clear();
      state = State.LINGERING; // For good: nothing more is taken.
      if (requestUnread && !stopping && channel instanceof DuplexChannel socket) {
        linger(socket);
      } else {
        channel.close();
      }
    }
  }

  /** A close with bytes still coming is a reset, which would take the refusal from the client. */
  private static void linger(DuplexChannel socket) {
    socket.shutdownOutput();
    var limit = socket.eventLoop().schedule(() -> socket.close(), LINGER_SECONDS, TimeUnit.SECONDS);
    socket.closeFuture().addListener(_ -> limit.cancel(false));
  }

  private void endExchange() {
    if (exchange != null) {
      exchange.body().release();
      if (state == State.RECEIVING) {
        exchange.head().abandoned().complete(null);
      }
      exchange = null;
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (STOP.equals(event)) {
      stopping = true;
      enter(state == State.LINGERING ? State.IDLE : state);
    } else if (event instanceof IdleStateEvent idle && state != State.HANDLING) {
      idleChecks = idle.isFirst() ? 1 : idleChecks + 1;
      // A stalled body holds part of a budget, so it gets less time than a resting client.
      // The first event comes even if a response is still moving, and later ones only if not.
      if (state == State.RECEIVING
          || idleChecks >= (state == State.SENDING ? 2 : MAX_IDLE_CHECKS)) {
        channel.close();
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    backlog.forEach(ReferenceCountUtil::release);
    backlog.clear();
    if (state != State.HANDLING) {
      endExchange();
    } else if (exchange != null) {
      exchange.head().abandoned().complete(null);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException)) {
      LOG.warn("Dropping the connection from {}: {}", channel.remoteAddress(), cause.toString());
    }
    channel.close();
  }
}
