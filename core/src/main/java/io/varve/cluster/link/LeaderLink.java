package io.varve.cluster.link;

import io.varve.base.ErrorCode;
import io.varve.base.Futures;
import io.varve.base.Loop;
import io.varve.base.VarveException;
import io.varve.cluster.metadata.MetaApi;
import io.varve.cluster.metadata.MetaStatus;
import io.varve.rpc.Empty;
import io.varve.rpc.Method;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Gets calls to whichever replica leads. A paused leader breaks no connection, so as soon as a call
 * is overdue we ask all replicas who leads, and send every open call again if that has changed.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each callback here handles both outcomes.
final class LeaderLink {
  private static final Duration OVERDUE = Duration.ofMillis(250);
  private static final Duration SEARCH_EVERY = Duration.ofMillis(80);
  private static final Duration SEARCH_EVERY_IN_OUTAGE = Duration.ofMillis(400);
  private static final Duration OUTAGE = Duration.ofSeconds(3);
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);

  /** Added to a call's 8 s, this stays well within the 10 s in which a write is refused. */
  private static final Duration QUICK_STATUS_TIMEOUT = Duration.ofMillis(250);

  private final ReplicaAddresses replicas;
  private final Loop loop;

  /** Shared by the requests that fail together. */
  private volatile @Nullable CompletableFuture<MetaStatus> quickStatus;

  // All guarded by this. Nothing is sent or completed under the lock.
  private final Set<Call<?, ?>> open = new LinkedHashSet<>();
  private MetaStatus.@Nullable Replica leader;
  private boolean searching;
  private final Map<String, MetaStatus.Replica> accounts = new TreeMap<>();

  LeaderLink(ReplicaAddresses replicas, Loop loop) {
    this.replicas = replicas;
    this.loop = loop;
  }

  /** A reply, and the name of the replica that gave it. */
  record From<R>(String replica, R reply) {}

  <Q, R> CompletableFuture<R> call(Method<Q, R> method, Q request) {
    return call(method, request, Duration.ZERO, MetaApi.RETRY_FOR).thenApply(From::reply);
  }

  /**
   * @param expected how long a healthy leader may take on purpose
   */
  <Q, R> CompletableFuture<From<R>> call(
      Method<Q, R> method, Q request, Duration expected, Duration retryFor) {
    Call<Q, R> call = new Call<>(method, request, retryFor);
    String target;
    synchronized (this) {
      open.add(call);
      target = leader == null ? null : leader.name();
      call.sentTo = target;
    }
    if (target == null) {
      search();
    } else {
      call.send(target);
    }
    loop.schedule(expected.plus(OVERDUE), () -> suspect(call));
    return call.result;
  }

  /** False from when a call to the leader has failed until a replica says that it leads. */
  synchronized boolean knowsLeader() {
    return leader != null;
  }

  /** Asks every replica how it is. Never fails. */
  CompletableFuture<MetaStatus> status() {
    return status(STATUS_TIMEOUT);
  }

  CompletableFuture<MetaStatus> status(Duration timeout) {
    List<CompletableFuture<MetaStatus.Replica>> answers =
        replicas.names().stream().map(name -> ask(name, timeout)).toList();
    return Futures.allOf(answers)
        .thenApply(_ -> new MetaStatus(answers.stream().map(CompletableFuture::join).toList()));
  }

  /**
   * Between nodes, {@code NO_QUORUM} means that no leader has served a call, for whatever reason. A
   * user gets that code only if the replicas show no quorum. Never fails.
   */
  CompletableFuture<VarveException> forUsers(VarveException failure) {
    if (failure.code() != ErrorCode.NO_QUORUM) {
      return CompletableFuture.completedFuture(failure);
    }
    CompletableFuture<MetaStatus> asked = quickStatus;
    if (asked == null || asked.isDone()) {
      asked = status(QUICK_STATUS_TIMEOUT);
      quickStatus = asked;
    }
    return asked.thenApply(status -> {
      String why = whyNoService(status.replicas());
      return why == null ? failure : new VarveException(ErrorCode.UNAVAILABLE, why, failure);
    });
  }

  private CompletableFuture<MetaStatus.Replica> ask(String name, Duration timeout) {
    return replicas
        .call(name, MetaApi.STATUS, Empty.INSTANCE, timeout)
        .thenApply(reply -> reply.name().equals(name) ? reply : MetaStatus.Replica.silent(name))
        .exceptionally(_ -> MetaStatus.Replica.silent(name));
  }

  private void suspect(Call<?, ?> call) {
    if (!call.result.isDone()) {
      call.overdue = true;
      search();
    }
  }

  private void search() {
    synchronized (this) {
      if (searching) {
        return;
      }
      searching = true;
    }
    long began = loop.nanos();
    loop.execute(() -> searchRound(began));
  }

  private void searchRound(long began) {
    List<Call<?, ?>> waiting;
    synchronized (this) {
      waiting = open.stream().filter(call -> call.overdue || call.sentTo == null).toList();
      searching = !waiting.isEmpty();
    }
    if (waiting.isEmpty()) {
      return;
    }
    waiting.forEach(Call::giveUpIfLate);
    replicas.names().forEach(name -> ask(name, STATUS_TIMEOUT).thenAccept(this::consider));
    boolean outage = loop.nanos() - began > OUTAGE.toNanos();
    loop.schedule(outage ? SEARCH_EVERY_IN_OUTAGE : SEARCH_EVERY, () -> searchRound(began));
  }

  private void consider(MetaStatus.Replica replica) {
    List<Call<?, ?>> astray;
    synchronized (this) {
      accounts.put(replica.name(), replica);
      if (!replica.leads()
          || (leader != null && MetaStatus.Replica.BY_REIGN.compare(replica, leader) < 0)) {
        return;
      }
      leader = replica;
      astray = open.stream().filter(call -> !replica.name().equals(call.sentTo)).toList();
      astray.forEach(call -> call.sentTo = replica.name());
    }
    astray.forEach(call -> call.send(replica.name()));
  }

  private void lost(Call<?, ?> call, String target) {
    synchronized (this) {
      if (!target.equals(call.sentTo)) {
        return;
      }
      call.sentTo = null;
      if (leader != null && leader.name().equals(target)) {
        leader = null;
      }
    }
    search();
  }

  /** A quorum that is there may be kept from its work, as by object storage. */
  private @Nullable String problemOfAMajority(Collection<MetaStatus.Replica> all) {
    return all.stream()
        .filter(replica -> isMajorityAlive(all) && replica.problem() != null)
        .findFirst()
        .map(replica ->
            "A majority of the metadata replicas runs, but could not serve this in time. %s: %s"
                .formatted(replica.name(), replica.problem()))
        .orElse(null);
  }

  private boolean isMajorityAlive(Collection<MetaStatus.Replica> all) {
    return 2 * all.stream().filter(MetaStatus.Replica::alive).count() > replicas.names().size();
  }

  private @Nullable String whyNoService(List<MetaStatus.Replica> all) {
    String problem = problemOfAMajority(all);
    return problem == null
            && isMajorityAlive(all)
            && all.stream().anyMatch(MetaStatus.Replica::leads)
        ? "The metadata replicas have a leader now, but a node did not reach it in time. See /v1/status."
        : problem;
  }

  private synchronized String whyUnanswered(Duration waited, String lastError) {
    String problem = problemOfAMajority(accounts.values());
    return problem != null
        ? problem
        : "No metadata quorum answered within %d s (%s). See /v1/status."
            .formatted(waited.toSeconds(), lastError);
  }

  private synchronized void forget(Call<?, ?> call) {
    open.remove(call);
  }

  private final class Call<Q, R> {
    final CompletableFuture<From<R>> result = new CompletableFuture<>();
    private final Method<Q, R> method;
    private final Q request;
    private final Duration retryFor;
    private final long startNanos = loop.nanos();
    private volatile String lastError = "no replica leads";
    volatile boolean overdue;
    @Nullable String sentTo;

    Call(Method<Q, R> method, Q request, Duration retryFor) {
      this.method = method;
      this.request = request;
      this.retryFor = retryFor;
    }

    void send(String target) {
      replicas
          .call(target, method, request, retryFor)
          .whenComplete((reply, failure) -> {
            if (failure == null) {
              forget(this);
              result.complete(new From<>(target, reply));
            } else {
              failed(target, VarveException.of(failure));
            }
          });
    }

    private void failed(String target, VarveException failure) {
      switch (failure.code()) {
        case NO_QUORUM, UNAVAILABLE, TIMEOUT -> {
          lastError = failure.getMessage();
          lost(this, target);
        }
        default -> fail(failure);
      }
    }

    void giveUpIfLate() {
      if (loop.nanos() - startNanos >= retryFor.toNanos()) {
        fail(new VarveException(ErrorCode.NO_QUORUM, whyUnanswered(retryFor, lastError)));
      }
    }

    private void fail(VarveException failure) {
      forget(this);
      result.completeExceptionally(failure);
    }
  }
}
