package io.varve.sim;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.varve.base.Loop;
import io.varve.cluster.api.ScanReply.Scanned;
import io.varve.cluster.api.ScanRequest;
import io.varve.rpc.Codec;
import io.varve.rpc.Method;
import io.varve.rpc.Rpc;
import io.varve.rpc.RpcServer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One life of one process: its loop, other threads, clocks and sockets. */
final class Host implements Loop, Rpc, RpcServer {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final long THREAD_JITTER_NANOS = 2 * World.MILLI;

  final String name;
  final World world;

  /** Calls that were delivered here and are not answered yet, each as the way to break it. */
  final Set<Runnable> serving = new LinkedHashSet<>();

  /** How far the calendar is off. */
  long skewMillis;

  /** From then on its clock runs nearly 2% slow. */
  long slowClockSince = Long.MAX_VALUE;

  /** How much longer than usual a blocking task may take. */
  long slownessMillis;

  /** How long each blocking task waits for its thread, as behind a long queue. */
  long queuedMillis;

  /** Without one, its work takes no time. */
  @Nullable Core core;

  /** The same for its scans. */
  @Nullable ScanCore scanCore;

  private final Network network;
  private final long bootNanos;
  private final Map<String, BiFunction<ByteBuf, Consumer<ByteBuf>, CompletableFuture<ByteBuf>>>
      handlers = new HashMap<>();
  private final Deque<Runnable> loopBacklog = new ArrayDeque<>();
  private final List<Runnable> threadBacklog = new ArrayList<>();
  private final Deque<Runnable> slowTasks = new ArrayDeque<>();
  private boolean alive = true;
  private boolean paused;
  private boolean loopPaused;
  private boolean slow;
  private long pauses;

  Host(String name, World world, Network network) {
    this.name = name;
    this.world = world;
    this.network = network;
    bootNanos = world.random.nextLong(1L << 50) - (1L << 49);
    network.attach(this);
  }

  boolean alive() {
    return alive;
  }

  boolean paused() {
    return loopPaused;
  }

  /** Changes whenever a pause begins or ends. */
  long pauses() {
    return pauses;
  }

  void kill() {
    alive = false;
    serving.forEach(Runnable::run);
    serving.clear();
  }

  void pause() {
    paused = true;
    loopPaused = true;
    pauses++;
  }

  /** Threads wake in any order, so a request may be served before the loop has seen the time. */
  void resume() {
    paused = false;
    pauses++;
    threadBacklog.forEach(task -> onThread(jitter(), task));
    threadBacklog.clear();
    world.after(jitter(), this::resumeLoop);
  }

  private void resumeLoop() {
    loopPaused = paused;
    while (alive && !loopPaused && !loopBacklog.isEmpty()) {
      step(loopBacklog.removeFirst());
    }
  }

  private void step(Runnable task) {
    if (core == null) {
      task.run();
    } else {
      core.run(task);
    }
  }

  private ByteBuf received(ByteBuf message) {
    if (core != null) {
      core.chargeMessage(message.readableBytes());
    }
    return message;
  }

  private long jitter() {
    return world.random.nextLong(THREAD_JITTER_NANOS);
  }

  /** Runs a task on some thread other than the loop's, in no order with others. */
  void onThread(long delayNanos, Runnable task) {
    world.after(
        delayNanos,
        () -> {
          if (alive && paused) {
            threadBacklog.add(task);
          } else if (alive) {
            step(task);
          }
        });
  }

  /** Threads for work that only computes. */
  Executor quickPool() {
    return task -> onThread(jitter() / 10, task);
  }

  /**
   * One thread on which time passes between readings of the clock, so that scans outlast a slice
   * and queue behind each other.
   */
  Executor slowThread() {
    return task ->
        quickPool()
            .execute(() -> {
              slowTasks.add(task);
              if (slowTasks.size() == 1) {
                runSlowTask();
              }
            });
  }

  private void runSlowTask() {
    slow = true;
    long took = world.aside(slowTasks.getFirst());
    slow = false;
    onThread(
        took,
        () -> {
          slowTasks.removeFirst();
          if (!slowTasks.isEmpty()) {
            runSlowTask();
          }
        });
  }

  /** Threads for work that waits for a disk or for object storage. */
  Executor blockingPool() {
    return task ->
        onThread(
            world.random.nextLong(2 * THREAD_JITTER_NANOS + slownessMillis * World.MILLI)
                + queuedMillis * World.MILLI
                + world.storage.requestNanos(name),
            () -> {
              world.storage.caller = name;
              task.run();
              world.storage.caller = null;
            });
  }

  @Override
  public void execute(Runnable task) {
    schedule(Duration.ZERO, task);
  }

  @Override
  public void schedule(Duration delay, Runnable task) {
    world.after(
        delay.toNanos(),
        () -> {
          if (alive && loopPaused) {
            loopBacklog.add(task);
          } else if (alive) {
            step(task);
          }
        });
  }

  void afterMillis(long millis, Runnable task) {
    schedule(Duration.ofMillis(millis), task);
  }

  @Override
  public long nanos() {
    if (slow) {
      world.spend(World.MILLI / 3);
    }
    return bootNanos + world.now() - Math.max(0, world.now() - slowClockSince) / 52;
  }

  @Override
  public long wallMillis() {
    return START_MILLIS + skewMillis + world.now() / World.MILLI;
  }

  @Override
  public <Q, R> void serveInParts(
      Method<Q, R> method, BiFunction<Q, Consumer<R>, CompletableFuture<R>> handler) {
    handlers.put(
        method.name(),
        (bytes, parts) -> {
          Q request = method.request().at(world.layouts).read(received(bytes));
          return handler
              .apply(request, part -> parts.accept(encode(method.reply().at(world.layouts), part)))
              .thenCompose(reply -> timed(request, reply))
              .thenApply(reply -> encode(method.reply().at(world.layouts), reply));
        });
  }

  @SuppressWarnings("unchecked") // A scan's reply stays one.
  private <R> CompletableFuture<R> timed(Object request, R reply) {
    return scanCore != null && request instanceof ScanRequest scan && reply instanceof Scanned done
        ? (CompletableFuture<R>) scanCore.run(scan, done)
        : CompletableFuture.completedFuture(reply);
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      String address, Method<Q, R> method, Q request, Duration timeout) {
    return call(address, method, request, timeout, _ -> {});
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      String address, Method<Q, R> method, Q request, Duration timeout, Consumer<R> onPart) {
    ByteBuf bytes = encode(method.request().at(world.layouts), request);
    var message = new Network.Message(address, name, method.name(), true);
    Consumer<ByteBuf> parts =
        part ->
            network.sendPart(
                message,
                this,
                () -> onPart.accept(method.reply().at(world.layouts).read(received(part))));
    return network
        .call(
            this,
            address,
            method.name(),
            timeout,
            callee -> requireNonNull(callee.handlers.get(method.name())).apply(bytes, parts))
        .thenApply(reply -> method.reply().at(world.layouts).read(received(reply)));
  }

  private static <T> ByteBuf encode(Codec<T> codec, T value) {
    ByteBuf bytes = Unpooled.buffer(64);
    codec.write(value, bytes);
    return bytes;
  }
}
