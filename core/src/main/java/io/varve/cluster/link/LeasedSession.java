package io.varve.cluster.link;

import io.varve.base.ErrorCode;
import io.varve.base.Loop;
import io.varve.base.VarveException;
import io.varve.base.Version;
import io.varve.cluster.metadata.MetaApi;
import io.varve.cluster.metadata.Session;
import io.varve.cluster.node.NodeConfig;
import io.varve.timeline.ObjectKeys;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a session open by heartbeats, and opens another when one is lost. */
final class LeasedSession implements Session {
  private static final Logger LOG = LoggerFactory.getLogger(LeasedSession.class);
  private static final Duration RETRY = Duration.ofMillis(400);

  private final NodeConfig node;
  private final Function<Command, CompletableFuture<Outcome>> submit;
  private final LeaderLink link;
  private final Loop loop;
  private final List<LongConsumer> listeners = new ArrayList<>();
  private final AtomicLong uploads = new AtomicLong(ObjectKeys.FIRST_NUMBER);
  private final Set<Consumer<VarveException>> attended = ConcurrentHashMap.newKeySet();
  private final Outage outage;
  private volatile long id = NONE;
  private volatile boolean leaving;
  private volatile Supplier<String> problem = () -> "";
  private volatile Runnable onHeartbeat = () -> {};

  /** While suspended, it completes when the next session may be opened. */
  private CompletableFuture<Boolean> resumed = CompletableFuture.completedFuture(true);

  LeasedSession(
      NodeConfig node,
      Function<Command, CompletableFuture<Outcome>> submit,
      LeaderLink link,
      Loop loop) {
    this.node = node;
    this.submit = submit;
    this.link = link;
    this.loop = loop;
    this.outage = new Outage(loop);
  }

  void open() {
    open(
        new Command.OpenSession(
            ThreadLocalRandom.current().nextLong(),
            node.name(),
            node.role().label(),
            node.httpAddress(),
            node.rpcAddress(),
            node.zone(),
            Version.CURRENT,
            Version.PROTOCOL));
  }

  private void open(Command command) {
    if (leaving) {
      return;
    }
    loop.await(
        submit.apply(command).thenApply(outcome -> outcome.expect(Outcome.Done.class)),
        done -> {
          outage.ended(seconds -> LOG.info("Registered with metadata after {} s", seconds));
          become(done.commit());
          heartbeat();
        },
        failure -> {
          outage.failed(seconds ->
              LOG.warn(
                  "Could not register with metadata for {} s, so this node gets no work. {}",
                  seconds,
                  failure.getMessage()));
          boolean unknown = failure.code() == ErrorCode.NO_QUORUM;
          loop.schedule(RETRY, unknown ? () -> open(command) : this::open);
        });
  }

  private void heartbeat() {
    // Not through the loop: in an idle cluster, waking threads is most of the cost.
    var _ =
        link.call(MetaApi.HEARTBEAT, new MetaApi.Heartbeat(id, problem.get()))
            .whenComplete((leaseMillis, failure) -> {
              if (failure != null) {
                loop.schedule(RETRY, this::heartbeat);
              } else if (leaseMillis > 0) {
                onHeartbeat.run();
                loop.schedule(
                    Duration.ofMillis(leaseMillis).dividedBy(Pulses.BEATS_A_LEASE),
                    this::heartbeat);
              } else {
                loop.execute(this::lose);
              }
            });
  }

  private void lose() {
    if (!leaving && resumed.isDone()) {
      LOG.warn(
          "Session {} has ended, so this node registers again. If that repeats, look for long pauses or a bad network, or for another node with this name.",
          id);
    }
    become(NONE);
    var _ = resumed.thenRun(this::open);
  }

  /** The listener runs on an I/O thread, and must not block. */
  void onHeartbeat(Runnable listener) {
    onHeartbeat = listener;
  }

  void report(Supplier<String> own) {
    problem = own;
  }

  /** Ends the session, and opens no other until {@link #resume}. Call both on the loop. */
  void suspend() {
    resumed = new CompletableFuture<>();
    endWhileSuspended();
    String why = node.name() + " is cut off from object storage or Kafka. Try another node.";
    attended.forEach(fail -> fail.accept(new VarveException(ErrorCode.UNAVAILABLE, why)));
  }

  /** The work's result, or {@code UNAVAILABLE} at a {@link #suspend}. The work itself goes on. */
  <T> CompletableFuture<T> unlessSuspended(CompletableFuture<T> work) {
    CompletableFuture<T> result = work.copy();
    Consumer<VarveException> fail = result::completeExceptionally;
    attended.add(fail);
    return result.whenComplete((_, _) -> attended.remove(fail));
  }

  private void endWhileSuspended() {
    if (!resumed.isDone() && id != NONE) {
      loop.await(
          submit.apply(new Command.CloseSession(id)),
          _ -> {},
          _ -> loop.schedule(RETRY, this::endWhileSuspended));
    }
  }

  void resume() {
    resumed.complete(true);
  }

  private void become(long session) {
    id = session;
    listeners.forEach(listener -> listener.accept(session));
  }

  @Override
  public long id() {
    return id;
  }

  @Override
  public void subscribe(LongConsumer listener) {
    loop.execute(() -> {
      listeners.add(listener);
      if (id != NONE) {
        listener.accept(id);
      }
    });
  }

  @Override
  public String nextObjectKey() {
    long session = id;
    if (session == NONE) {
      throw new VarveException(
          ErrorCode.NO_QUORUM, node.name() + " is not registered with metadata just now");
    }
    return ObjectKeys.of(session, uploads.getAndIncrement());
  }

  @Override
  public CompletableFuture<Boolean> drain() {
    return leave(Command.DrainSession::new);
  }

  CompletableFuture<?> close() {
    return leave(Command.CloseSession::new);
  }

  private CompletableFuture<Boolean> leave(LongFunction<Command> command) {
    leaving = true;
    long session = id;
    return session == NONE
        ? CompletableFuture.completedFuture(false)
        : submit.apply(command.apply(session)).thenApply(Outcome.Done.class::isInstance);
  }
}
