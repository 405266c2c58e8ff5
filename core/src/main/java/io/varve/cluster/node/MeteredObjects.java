package io.varve.cluster.node;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.objects.ObjectStore;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Counts and times a node's requests to object storage, and notices when they struggle. */
public final class MeteredObjects implements ObjectStore {
  private static final Duration SLOW = Duration.ofSeconds(1);

  private static final class Call {
    final long startNanos = Clock.SYSTEM.nanos();
  }

  private final ObjectStore objects;
  private final Timer puts;
  private final Timer gets;
  private final Timer lists;
  private final Timer deletes;
  private final Counter failures;
  private final Counter readBytes;
  private final Set<Call> running = ConcurrentHashMap.newKeySet();
  private volatile boolean lastFailed;

  MeteredObjects(ObjectStore objects, MeterRegistry metrics) {
    this.objects = objects;
    puts = timer(metrics, "put");
    gets = timer(metrics, "get");
    lists = timer(metrics, "list");
    deletes = timer(metrics, "delete");
    failures =
        Counter.builder("varve.objects.failures")
            .description("Requests to object storage that failed, retries and all")
            .register(metrics);
    readBytes =
        Counter.builder("varve.objects.read.bytes")
            .description("Bytes that object storage has sent")
            .register(metrics);
  }

  private static Timer timer(MeterRegistry metrics, String operation) {
    return Timer.builder("varve.objects.requests")
        .description("Requests to object storage")
        .tag("operation", operation)
        .register(metrics);
  }

  /** Whether the last request failed, or one is taking long. */
  public boolean struggles() {
    long now = Clock.SYSTEM.nanos();
    return lastFailed || running.stream().anyMatch(call -> now - call.startNanos > SLOW.toNanos());
  }

  @Override
  public void put(String key, byte[] contents) {
    run(puts, () -> objects.put(key, contents));
  }

  @Override
  public void put(String key, FileChannel file) {
    run(puts, () -> objects.put(key, file));
  }

  @Override
  public boolean putIfAbsent(String key, byte[] contents) {
    return call(puts, () -> objects.putIfAbsent(key, contents));
  }

  @Override
  public boolean putIfAbsentAfter(String earlierKey, String key, byte[] contents) {
    return call(puts, () -> objects.putIfAbsentAfter(earlierKey, key, contents));
  }

  @Override
  public byte[] get(String key) {
    return counted(call(gets, () -> objects.get(key)));
  }

  @Override
  public byte[] get(String key, long offset, int length) {
    return counted(call(gets, () -> objects.get(key, offset, length)));
  }

  @Override
  public CompletableFuture<byte[]> fetch(String key, long offset, int length, Executor blocking) {
    Call call = new Call();
    CompletableFuture<byte[]> reply = objects.fetch(key, offset, length, blocking);
    running.add(call);
    return reply.whenComplete((_, failure) -> {
      readBytes.increment(failure == null ? length : 0);
      end(call, gets, failure);
    });
  }

  @Override
  public void download(String key, long offset, long length, Path target) {
    run(gets, () -> objects.download(key, offset, length, target));
    readBytes.increment((double) length);
  }

  @Override
  public void adopt(String key) {
    run(gets, () -> objects.adopt(key));
  }

  @Override
  public void adoptExactly(String key) {
    run(gets, () -> objects.adoptExactly(key));
  }

  @Override
  public boolean isAway() {
    return objects.isAway();
  }

  @Override
  public Optional<Path> localFile(String key) {
    return objects.localFile(key);
  }

  @Override
  public List<ObjectInfo> list(String prefix) {
    return call(lists, () -> objects.list(prefix));
  }

  @Override
  public boolean listsPartsOfFolders() {
    return objects.listsPartsOfFolders();
  }

  @Override
  public void delete(String key) {
    run(deletes, () -> objects.delete(key));
  }

  @Override
  public List<Unfinished> unfinished(String prefix) {
    return call(lists, () -> objects.unfinished(prefix));
  }

  @Override
  public void abort(Unfinished upload) {
    run(deletes, () -> objects.abort(upload));
  }

  private byte[] counted(byte[] read) {
    readBytes.increment(read.length);
    return read;
  }

  private void run(Timer timer, Runnable request) {
    call(
        timer,
        () -> {
          request.run();
          return true;
        });
  }

  private <T> T call(Timer timer, Supplier<T> request) {
    Call call = new Call();
    running.add(call);
    T result;
    try {
      result = request.get();
    } catch (RuntimeException | Error failure) {
      end(call, timer, failure);
      throw failure;
    }
    end(call, timer, null);
    return result;
  }

  private void end(Call call, Timer timer, @Nullable Throwable failure) {
    if (failure == null) {
      lastFailed = false;
    } else if (VarveException.of(failure).code() == ErrorCode.UNAVAILABLE) {
      lastFailed = true;
      failures.increment();
    }
    running.remove(call);
    timer.record(Clock.SYSTEM.nanos() - call.startNanos, TimeUnit.NANOSECONDS);
  }
}
