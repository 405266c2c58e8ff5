package io.varve.meta.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.objects.MemoryObjectStore;
import io.varve.rpc.Method;
import io.varve.rpc.RpcServer;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import jdk.jfr.consumer.RecordingStream;
import org.apache.ratis.server.raftlog.segmented.LogDisks;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three real replicas in this process. */
@Timeout(120)
@SuppressWarnings("FutureReturnValueIgnored") // What was revealed tells which entries committed.
class StuckDiskTest {

  private static final List<String> NAMES = List.of("a", "b", "c");

  private final LogDisks disks = new LogDisks();
  private final Map<String, Member> members = new ConcurrentHashMap<>();

  @BeforeEach
  void start(@TempDir Path dir) {

    Witness witness = new Witness(new MemoryObjectStore(), Clock.SYSTEM);
    for (String name : NAMES) {
      var settings =
          new LogSettings(name, NAMES, dir.resolve(name), Duration.ofMillis(250), 1 << 20);
      members.put(name, new Member(new ReplicatedLog(settings, witness, this::call)));
    }
    members.values().forEach(member -> member.log.start(member, member));
  }

  @AfterEach
  void stop() {
    disks.close();
    members.values().forEach(member -> member.log.close());
  }

  @Test
  void aLeaderWhoseDiskHangsIsReplacedAndCatchesUpLater() throws InterruptedException {
    commitUntil(() -> members.values().stream().anyMatch(Member::leads));
    String first = NAMES.stream().filter(name -> member(name).leads()).findAny().orElseThrow();
    Member stuck = member(first);

    disks.hang(first);
    commitUntil(() -> members.values().stream().anyMatch(other -> other != stuck && other.leads()));
    long goal = revealed() + 100;
    commitUntil(() -> revealed() >= goal);

    assertThat(stuck.leads()).isFalse();
    assertThat(stuck.log.problem()).contains("disk is stuck");

    disks.mend();
    commitUntil(() -> stuck.revealed.get() >= goal && stuck.log.problem() == null);
  }

  @Test
  void everyReplicaSyncsTheNameOfANewLogFile() throws InterruptedException {
    commitUntil(() -> members.values().stream().allMatch(member -> member.revealed.get() > 3));
    Set<String> synced = ConcurrentHashMap.newKeySet();
    try (RecordingStream events = new RecordingStream()) {
      events.enable("jdk.FileForce").withoutThreshold().with("throttle", "off");
      events.onEvent(event -> synced.add(String.valueOf(event.getString("path"))));
      events.startAsync();

      // A log file ends at 1 MiB.
      commitUntil(
          () -> synced.stream().filter(path -> path.endsWith("/current")).count() == NAMES.size(),
          new byte[16 << 10]);
    }
  }

  private long revealed() {
    return members.values().stream().mapToLong(member -> member.revealed.get()).max().orElseThrow();
  }

  private void commitUntil(BooleanSupplier done) throws InterruptedException {
    commitUntil(done, new byte[1]);
  }

  private void commitUntil(BooleanSupplier done, byte[] entry) throws InterruptedException {
    while (!done.getAsBoolean()) {
      members.values().stream().filter(Member::leads).forEach(each -> each.log.append(entry));
      Thread.sleep(20);
    }
  }

  private Member member(String name) {
    return Objects.requireNonNull(members.get(name));
  }

  @SuppressWarnings("unchecked") // A handler is filed under its own method.
  private <Q, R> CompletableFuture<R> call(
      String name, Method<Q, R> method, Q request, Duration timeout) {
    var handler = (Function<Q, CompletableFuture<R>>) member(name).handlers.get(method.name());
    return handler == null
        ? CompletableFuture.failedFuture(new VarveException(ErrorCode.UNAVAILABLE, "not started"))
        : handler.apply(request);
  }

  /** A replica whose state is the number of its entries. */
  private static final class Member implements LogStateMachine, RpcServer {
    final ReplicatedLog log;
    final Map<String, Function<?, ?>> handlers = new ConcurrentHashMap<>();
    final AtomicLong revealed = new AtomicLong();

    private long applied;

    Member(ReplicatedLog log) {
      this.log = log;
    }

    boolean leads() {
      return log.reign() != null;
    }

    @Override
    public <Q, R> void serve(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
      handlers.put(method.name(), handler);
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
