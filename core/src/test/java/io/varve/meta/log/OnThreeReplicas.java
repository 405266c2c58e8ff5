package io.varve.meta.log;

import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.objects.MemoryObjectStore;
import io.varve.objects.ObjectStore;
import io.varve.rpc.Method;
import io.varve.rpc.RpcServer;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A test with three real replicas in this process. */
@Timeout(120)
@SuppressWarnings({
  "FutureReturnValueIgnored", // What was revealed tells which entries committed.
  "NullAway.Init" // JUnit sets the folder.
})
abstract class OnThreeReplicas {
  static final List<String> NAMES = List.of("a", "b", "c");

  final MemoryObjectStore objects = new MemoryObjectStore();
  final Map<String, Member> members = new ConcurrentHashMap<>();

  @TempDir Path dir;

  @BeforeEach
  void startAll() {
    NAMES.forEach(this::start);
  }

  void start(String name) {
    var settings = new LogSettings(name, NAMES, dir.resolve(name), Duration.ofMillis(250), 1 << 20);
    var member =
        new Member(
            new ReplicatedLog(settings, new Witness(storageOf(name), Clock.SYSTEM), this::call));
    members.put(name, member);
    member.log.start(member, member);
  }

  /** Object storage as one replica finds it. */
  ObjectStore storageOf(String name) {
    return objects;
  }

  @AfterEach
  void stopAll() {
    members.values().forEach(member -> member.log.close());
    members.clear();
  }

  long revealed() {
    return members.values().stream().mapToLong(member -> member.revealed.get()).max().orElseThrow();
  }

  void commitUntil(BooleanSupplier done) throws InterruptedException {
    commitUntil(done, new byte[1]);
  }

  void commitUntil(BooleanSupplier done, byte[] entry) throws InterruptedException {
    while (!done.getAsBoolean()) {
      members.values().stream().filter(Member::leads).forEach(each -> each.log.append(entry));
      Thread.sleep(20);
    }
  }

  Member member(String name) {
    return Objects.requireNonNull(members.get(name));
  }

  @SuppressWarnings("unchecked") // A handler is filed under its own method.
  private <Q, R> CompletableFuture<R> call(
      String name, Method<Q, R> method, Q request, Duration timeout) {
    Member member = members.get(name);
    var handler =
        member == null
            ? null
            : (Function<Q, CompletableFuture<R>>) member.handlers.get(method.name());
    return handler == null
        ? CompletableFuture.failedFuture(new VarveException(ErrorCode.UNAVAILABLE, "not started"))
        : handler.apply(request);
  }

  /** A replica whose state is the number of its entries. */
  static final class Member implements LogStateMachine, RpcServer {
    final ReplicatedLog log;
    final Map<String, Function<?, ?>> handlers = new ConcurrentHashMap<>();
    final AtomicLong revealed = new AtomicLong();

    volatile @Nullable String lackedMark;

    private long applied;

    Member(ReplicatedLog log) {
      this.log = log;
      log.ifOnACopy(key -> lackedMark = key);
    }

    boolean leads() {
      return log.reign() != null;
    }

    @Override
    public <Q, R> void serveInParts(
        Method<Q, R> method, BiFunction<Q, Consumer<R>, CompletableFuture<R>> handler) {
      Function<Q, CompletableFuture<R>> whole = request -> handler.apply(request, _ -> {});
      handlers.put(method.name(), whole);
    }

    @Override
    public Change begin(long incarnation) {
      applied = 0;
      return new Change(0, () -> {});
    }

    @Override
    public Change apply(byte[] entry) {
      long count = ++applied;
      return new Change(count, () -> revealed.set(count));
    }

    @Override
    public Change load(InputStream in) {
      throw new UnsupportedOperationException("This log is too short for a snapshot");
    }

    @Override
    public Image image() {
      return _ -> {};
    }
  }
}
