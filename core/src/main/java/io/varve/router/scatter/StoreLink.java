package io.varve.router.scatter;

import io.varve.base.ErrorCode;
import io.varve.base.Loop;
import io.varve.base.MemoryLine;
import io.varve.base.VarveException;
import io.varve.cluster.api.Braking;
import io.varve.cluster.api.ScanReply;
import io.varve.cluster.api.ScanRequest;
import io.varve.cluster.api.StoreApi;
import io.varve.cluster.api.StoreApi.Status;
import io.varve.cluster.api.StoreApi.Watch;
import io.varve.cluster.api.Timeouts;
import io.varve.rpc.Empty;
import io.varve.rpc.Rpc;
import io.varve.transport.IoTurn;
import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A router's calls to one store, and what they have shown of it. */
final class StoreLink {
  /** One call seems stuck, as on a slow disk, after this and a third of its time. */
  private static final Duration STUCK_CALL = Timeouts.STORE_WORKING;

  private static final int WATCHES_A_SWEEP = 16;
  private static final int MAX_HANDICAP = 3;
  private static final Duration QUIET_FOR_A_LEG = Duration.ofMillis(1);
  private static final int FAR_RANK = 1 << 30;
  private static final Duration STATUS_RETRY = Duration.ofMillis(100);

  /** How well the store has been answering, best first. */
  enum Health {
    ANSWERING,
    SILENT,
    UNREACHABLE
  }

  /** A view of about so many bytes, which is made in its turn, on those threads if it is large. */
  record LaterView(long bytes, Supplier<ScanRequest.View> maker, Executor threads) {}

  /** A scan, which may be held here for a while before it is sent. */
  private static final class Call implements Credit.Waiter {
    final long sentAtNanos;

    /** From then on it is hedged even if the store answers all else. */
    final long stuckAtNanos;

    final CompletableFuture<ScanReply> reply = new CompletableFuture<>();

    /** Null once it is sent, since it may hold a view. */
    @Nullable ScanRequest request;

    private final long query;
    private final int key;
    private final long deadlineNanos;
    private final Consumer<StoreLink> onSilence;
    private long reportedAtNanos;

    Call(
        ScanRequest request, int key, long now, long deadlineNanos, Consumer<StoreLink> onSilence) {
      this.request = request;
      query = request.query().id();
      this.key = key;
      sentAtNanos = now;
      this.deadlineNanos = deadlineNanos;
      stuckAtNanos = now + Math.max(STUCK_CALL.toNanos(), (deadlineNanos - now) / 3);
      this.onSilence = onSilence;
      reportedAtNanos = now;
    }

    @Override
    public int key() {
      return key;
    }

    @Override
    public long sinceNanos() {
      return sentAtNanos;
    }

    @Override
    public long deadlineNanos() {
      return deadlineNanos;
    }

    /** Each report has its query planned again, so they get rarer as the call ages. */
    void reportSilence(StoreLink store, long now) {
      if (!reply.isDone() && now - reportedAtNanos >= (now - sentAtNanos) / 4) {
        reportedAtNanos = now;
        onSilence.accept(store);
      }
    }
  }

  final String name;

  /** Whether it is outside this router's zone. */
  volatile boolean far;

  private final String address;
  private final Loop loop;
  private final Rpc rpc;
  private final Queue<Call> calls = new ConcurrentLinkedQueue<>();
  private final Credits<Call> credits = new Credits<>(this::send);
  private final ViewTurns views;
  private final Silences silences = new Silences();
  private volatile Status status = Status.UNKNOWN;
  private volatile Health health = Health.UNREACHABLE;
  private volatile long heardAtNanos;
  private volatile long refusedAtNanos;
  private volatile long noticeAtNanos;

  /** When a leg last ended, or came to the idle store. */
  private volatile long movedAtNanos;

  private long advancedAtNanos;
  private int watches;

  /** Whether its last status came on time and had no news, as when it hears none from metadata. */
  private boolean idle;

  private volatile boolean statusOverdue;

  /** Told after each status request, with the least time to wait before the next. */
  interface Watcher {
    void statusEnded(StoreLink link, Duration atLeast);
  }

  StoreLink(String name, String address, Loop loop, Rpc rpc, MemoryLine allViews) {
    views = new ViewTurns(allViews);
    this.name = name;
    this.address = address;
    this.loop = loop;
    this.rpc = rpc;
    heardAtNanos = loop.nanos() - Timeouts.STORE_GONE.toNanos();
    refusedAtNanos = heardAtNanos;
    noticeAtNanos = heardAtNanos;
  }

  /** Notes how many stores the router has. */
  void shareWith(int stores) {
    credits.shareWith(stores);
  }

  String address() {
    return address;
  }

  /** Whether a call failed with its connection. Only such a failure names the address. */
  boolean wasLostBy(VarveException failure) {
    return failure.code() == ErrorCode.UNAVAILABLE && failure.getMessage().contains(address);
  }

  Status status() {
    return status;
  }

  /** Whether it answers, and has a commit's images of every table. */
  boolean holds(long commit) {
    return health() == Health.ANSWERING && status().holds(commit);
  }

  boolean holds(long table, long commit) {
    return health() == Health.ANSWERING && status().holds(table, commit);
  }

  Health health() {
    return health;
  }

  int outstanding() {
    return credits.outstanding();
  }

  /**
   * How busy it seems, in legs. A store that has legs and ends none is cold, paused or short of
   * cores. It soon counts as busier than any idle copy, and so gets one leg at a time.
   */
  int load() {
    int legs = outstanding();
    long quiet = legs == 0 ? 0 : (loop.nanos() - movedAtNanos) / QUIET_FOR_A_LEG.toNanos();
    return Math.clamp(legs + quiet, legs, Math.max(legs, MAX_HANDICAP + 1));
  }

  /** Sends a slot's queries to one of its stores unless that is busier, which suits its caches. */
  int handicapFor(long slot) {
    return (rankFor(slot) & MAX_HANDICAP) + (far ? 2 * MAX_HANDICAP : 0);
  }

  /**
   * Orders the stores for a slot, the near ones first, in the same way on every router of a zone.
   */
  int rankFor(long slot) {
    return ((int) HashCommon.murmurHash3(slot + name.hashCode()) & (FAR_RANK - 1))
        + (far ? FAR_RANK : 0);
  }

  /**
   * Whether it has published a new commit lately, is loading one, or may be too busy to have read
   * its feed. For the loop only.
   */
  boolean advancing() {
    return health != Health.UNREACHABLE
        && (loop.nanos() - advancedAtNanos < Timeouts.SHARD_WAIT.toNanos()
            || status.epochs().progress() != StoreApi.Progress.CURRENT
            || (!idle && working()));
  }

  /** Whether it was waiting for object storage when it was last heard. */
  boolean stalled() {
    return status.epochs().progress().waitsForStorage();
  }

  /** Whether the last request for its status timed out. */
  boolean statusOverdue() {
    return statusOverdue;
  }

  /** Whether it has answered anything lately, however slowly. */
  boolean working() {
    return loop.nanos() - heardAtNanos < Timeouts.STORE_WORKING.toNanos();
  }

  /** Whether its answer would be marked, for lack of live rows that the plan's commit names. */
  boolean isShortFor(ScanPlan plan) {
    return plan.query().live()
        && status.epochs().shortImages().has(plan.table().id(), plan.commit());
  }

  /** Asks once for news, and tells the watcher on the loop. */
  void askStatus(long[] commitsInUse, Watcher watcher) {
    long known = health == Health.UNREACHABLE ? Watch.NO_COMMIT : status.commit();
    long askedAt = loop.nanos();
    loop.await(
        rpc.call(address, StoreApi.STATUS, new Watch(known, commitsInUse), Timeouts.STATUS_TIMEOUT),
        latest -> {
          boolean news = latest.commit() != status.commit();
          idle = !news && loop.nanos() - askedAt < Timeouts.STATUS_PUNCTUAL.toNanos();
          if (news) {
            advancedAtNanos = loop.nanos();
          }
          status = latest;
          credits.runsOn(latest.cores());
          statusOverdue = false;
          heard();
          watcher.statusEnded(this, Duration.ZERO);
        },
        failure -> {
          idle = false;
          statusOverdue = failure.code() == ErrorCode.TIMEOUT;
          long quiet = loop.nanos() - heardAtNanos;
          if (failure.code() != ErrorCode.TIMEOUT || quiet > Timeouts.STORE_GONE.toNanos()) {
            health = Health.UNREACHABLE;
          } else if (health == Health.ANSWERING && quiet >= Timeouts.STATUS_TIMEOUT.toNanos()) {
            health = Health.SILENT;
          }
          watcher.statusEnded(this, STATUS_RETRY);
        });
  }

  /** Whether a leg may wait here now. */
  boolean admits(Flow flow) {
    long now = loop.nanos();
    if (credits.admits(flow, IoTurn.backlogged(), now)) {
      return true;
    }
    refusedAtNanos = now;
    if (now - noticeAtNanos > Braking.REPEATED.toNanos()) {
      noticeAtNanos = now;
      var _ = rpc.call(address, Braking.NOTICE, Empty.INSTANCE, Timeouts.STATUS_TIMEOUT);
    }
    return false;
  }

  /** Whether any leg has been turned away, by the store or on its behalf. */
  boolean refusedSince(long nanos) {
    return refusedAtNanos - nanos >= 0;
  }

  /**
   * {@code onSilence} runs again and again while this call is waiting on a silent store, or seems
   * stuck.
   */
  CompletableFuture<ScanReply> scan(
      ScanRequest request,
      @Nullable LaterView view,
      Flow flow,
      long deadlineNanos,
      Consumer<StoreLink> onSilence) {
    long now = loop.nanos();
    Call call = new Call(request, flow.key(), now, deadlineNanos, onSilence);
    if (outstanding() == 0) {
      movedAtNanos = now;
    }
    calls.add(call);
    if (view == null) {
      credits.offer(call, flow.shape(), now);
    } else {
      views.offer(
          new ViewTurns.Scan(call.query, view.bytes, now + (deadlineNanos - now) / 2, call.reply),
          () -> {
            call.request = request.with(view.maker.get());
            credits.offer(call, flow.shape(), loop.nanos());
          },
          view.threads);
    }
    return call.reply;
  }

  private void send(Call call, Credit<Call> credit, long now) {
    ScanRequest request = Objects.requireNonNull(call.request).after(now - call.sentAtNanos);
    call.request = null;
    Duration timeout = Duration.ofNanos(Math.max(1, call.deadlineNanos - now));
    CompletableFuture<ScanReply> reply = rpc.call(address, StoreApi.SCAN, request, timeout);
    // Thousands that each failed at once, and sent the next, would overflow the stack.
    boolean freesRoom = !reply.isDone();
    var _ =
        reply.whenComplete((answer, failure) -> {
          noteEnd(call, credit, now, answer, failure);
          if (freesRoom) {
            credits.sendHeld(credit, loop.nanos());
          }
          if (failure == null) {
            call.reply.complete(answer);
          } else {
            call.reply.completeExceptionally(failure);
          }
        });
  }

  private void refuseHeld(Call call) {
    refusedAtNanos = loop.nanos();
    endUnsent(call);
  }

  private static void endUnsent(Call call) {
    call.reply.complete(new ScanReply.Refused());
  }

  private void noteEnd(
      Call call,
      Credit<Call> credit,
      long sentAt,
      @Nullable ScanReply reply,
      @Nullable Throwable failure) {
    long now = loop.nanos();
    movedAtNanos = now;
    ErrorCode error = failure == null ? null : VarveException.of(failure).code();
    if (reply instanceof ScanReply.Scanned scan) {
      credits.scanned(call, credit, now - sentAt, scan.ranNanos(), IoTurn.lagNanos(), now);
    } else if (reply instanceof ScanReply.Refused || error == ErrorCode.TIMEOUT) {
      credits.unserved(call, credit, now);
    } else {
      // A lack of memory is no sign of a queue, since a few large queries can cause it.
      credits.ended(call, credit);
    }
    if (reply instanceof ScanReply.Refused || error == ErrorCode.OVERLOADED) {
      refusedAtNanos = now;
    }
    if (failure != null || reply instanceof ScanReply.Scanned) {
      silences.noteReply(now - sentAt);
    }
    if (failure == null) {
      heard();
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A scan that misses this stops at its deadline.
  void cancel(long query, Flow flow) {
    views.cancel(query);
    credits.drop(flow, call -> call.query == query, StoreLink::endUnsent);
    rpc.call(address, StoreApi.CANCEL, query, Timeouts.STATUS_TIMEOUT);
  }

  /** Looks for silence. Tells whether any call is waiting. */
  boolean watch(BooleanSupplier hedgeable) {
    Call oldest = oldestCall();
    if (oldest == null) {
      return false;
    }
    long now = loop.nanos();
    long quietSince = Math.max(oldest.sentAtNanos, heardAtNanos);
    if (health == Health.ANSWERING && silences.begins(quietSince, now)) {
      health = Health.SILENT;
    }
    if (health != Health.ANSWERING
        && now - quietSince > Silences.SHORTEST.toNanos()
        && hedgeable.getAsBoolean()) {
      calls.forEach(call -> call.reportSilence(this, now));
    } else if (now - oldest.sentAtNanos > STUCK_CALL.toNanos()
        && silences.usuallyQuick()
        && hedgeable.getAsBoolean()) {
      calls.stream()
          .filter(call -> now - call.stuckAtNanos > 0)
          .forEach(call -> call.reportSilence(this, now));
    }
    return true;
  }

  /** Going through thousands of calls each time would take a flooded router 5% of its time. */
  private @Nullable Call oldestCall() {
    if (++watches % WATCHES_A_SWEEP == 0) {
      calls.removeIf(call -> call.reply.isDone());
      views.refuseOverdue(loop.nanos());
      credits.review(loop.nanos(), this::refuseHeld);
    }
    Call oldest;
    while ((oldest = calls.peek()) != null && oldest.reply.isDone()) {
      calls.remove();
    }
    return oldest;
  }

  private void heard() {
    heardAtNanos = loop.nanos();
    health = Health.ANSWERING;
  }
}
