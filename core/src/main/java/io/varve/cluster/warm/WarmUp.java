package io.varve.cluster.warm;

import io.varve.base.ErrorCode;
import io.varve.base.Futures;
import io.varve.base.Loop;
import io.varve.base.VarveException;
import io.varve.cluster.api.Traffic;
import io.varve.cluster.node.NodeConfig;
import io.varve.rpc.Method;
import io.varve.rpc.Rpc;
import io.varve.timeline.Node;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Has a node that has just started answer copies of what its peers are answering, and drops the
 * replies. That compiles its code and fills its caches, with just what its load will need.
 *
 * <p>It ends in one of four ways.
 *
 * <ul>
 *   <li>There is no traffic to copy.
 *   <li>For one trial it has kept up with the copies, and was hardly more often slow than its
 *       peers.
 *   <li>It has had more real requests than copies, so no other node can do its work.
 *   <li>Its time is up, which counts from when its disk is filled.
 * </ul>
 */
public final class WarmUp<T> {
  public static final String SETTING = "warmUpMillis";

  private static final Duration USUAL_LIMIT = Duration.ofSeconds(30);
  private static final int FIRST_PROTOCOL = 6;
  private static final Duration START_CHECK = Duration.ofMillis(20);
  private static final Duration PEER_WAIT = Duration.ofSeconds(2);
  private static final int PEER_TRIES = 3;

  /** Copies are this fresh, so that their commits are still held. Those not begun are dropped. */
  private static final Duration ROUND = Duration.ofMillis(200);

  private static final Duration TRIAL = Duration.ofSeconds(2);
  private static final long SLOW_NANOS = Duration.ofMillis(50).toNanos();

  /** It will take up to half of its peers' load, and must show that it can take more. */
  private static final double SHARE_TO_KEEP_UP = 2.0 / 3;

  /** Copies may be slow this many times as often as the originals, and this share besides. */
  private static final double SLOW_FACTOR = 1.5;

  private static final double SLOW_SHARE = 0.005;

  /** Under light traffic, a share would fail a trial for one pause of the collector. */
  private static final int SLOW_ANYWAY = 8;

  /**
   * It runs one at a time for so many in a round. More would make each other slow, as the originals
   * did not, since those came spread out.
   */
  private static final int COPIES_IN_TURN = 16;

  /** That makes up to these at once. Twice as many as its peers run are added, for storage. */
  private static final int USUAL_AT_ONCE = 8;

  private static final int MOST_AT_ONCE = 128;

  /** The node that warms up. */
  public interface Pupil<T> {
    /** Whether it has loaded what it needs to answer anything. */
    boolean canAnswer();

    /** Whether it is still filling its disk, and so could not take the load anyway. */
    default boolean filling() {
      return false;
    }

    /** What its peers have answered lately, ready to be run here. The future must not fail. */
    CompletableFuture<List<Traffic<T>>> copies(long withinNanos);

    /** How it ends does not matter, but how soon. */
    CompletableFuture<?> run(T copy);
  }

  /** What has happened since a trial began. */
  private final class Trial {
    final long beganAtNanos = loop.nanos();
    final long realBefore = realRequests.getAsLong();
    int offered;
    int slowAtPeers;
    int ran;
    int slow;

    boolean passed() {
      return ran >= offered * SHARE_TO_KEEP_UP
          && slow - SLOW_ANYWAY
              <= ran * (SLOW_SHARE + SLOW_FACTOR * slowAtPeers / Math.max(1, offered));
    }

    boolean needed() {
      return realRequests.getAsLong() - realBefore > ran;
    }
  }

  private final Loop loop;
  private final Pupil<T> pupil;
  private final LongSupplier realRequests;
  private final Duration limit;
  private final CompletableFuture<String> ended = new CompletableFuture<>();
  private final Deque<T> waiting = new ArrayDeque<>();
  private long beganAtNanos;
  private long deadlineNanos;

  /** Once over, it does not begin again with the files of each commit. */
  private boolean filling = true;

  private Trial trial;
  private int atOnce;
  private int running;
  private long begun;

  private WarmUp(Loop loop, Pupil<T> pupil, LongSupplier realRequests, Duration limit) {
    this.loop = loop;
    this.pupil = pupil;
    this.realRequests = realRequests;
    this.limit = limit;
    trial = new Trial();
  }

  /** How long a node may warm up. Zero turns that off. */
  public static Duration limitOf(NodeConfig config) {
    return Duration.ofMillis(config.setting(SETTING, USUAL_LIMIT.toMillis()));
  }

  /**
   * Ends with a line for the log. {@code realRequests} counts those that the node has answered for
   * others.
   */
  public static <T> CompletableFuture<String> run(
      Loop loop, Pupil<T> pupil, LongSupplier realRequests, Duration limit) {
    var warmUp = new WarmUp<>(loop, pupil, realRequests, limit);
    loop.execute(warmUp::begin);
    return warmUp.ended;
  }

  /** The traffic of those peers that tell it. One of an earlier release is not asked. */
  public static <T> CompletableFuture<List<Traffic<T>>> askPeers(
      Rpc rpc, Method<Traffic.Ask, Traffic<T>> method, List<Node> peers, long withinNanos) {
    var ask = new Traffic.Ask(withinNanos, RecentTraffic.KEPT / Math.max(1, peers.size()) + 1);
    return askPeers(
        peers.stream().filter(peer -> peer.protocol() >= FIRST_PROTOCOL).toList(),
        peer -> rpc.call(peer.rpc(), method, ask, PEER_WAIT),
        PEER_TRIES);
  }

  /** A node that is short of cores is slow at its first calls, and its peers need not be idle. */
  static <P, R> CompletableFuture<List<R>> askPeers(
      List<P> peers, Function<P, CompletableFuture<R>> call, int tries) {
    List<CompletableFuture<R>> replies = peers.stream().map(call).toList();
    return Futures.allOf(replies.stream().map(reply -> reply.handle((_, _) -> true)).toList())
        .thenCompose(_ -> {
          List<R> told =
              replies.stream()
                  .filter(reply -> !reply.isCompletedExceptionally())
                  .map(CompletableFuture::join)
                  .toList();
          return told.isEmpty() && tries > 1 && replies.stream().anyMatch(WarmUp::timedOut)
              ? askPeers(peers, call, tries - 1)
              : CompletableFuture.completedFuture(told);
        });
  }

  private static boolean timedOut(CompletableFuture<?> failed) {
    return VarveException.of(failed.exceptionNow()).code() == ErrorCode.TIMEOUT;
  }

  private void begin() {
    if (pupil.canAnswer()) {
      beganAtNanos = loop.nanos();
      deadlineNanos = beganAtNanos + limit.toNanos();
      trial = new Trial();
      ask(RecentTraffic.ALL.withinNanos());
    } else {
      loop.schedule(START_CHECK, this::begin);
    }
  }

  private void ask(long withinNanos) {
    long askedAt = loop.nanos();
    loop.await(
        pupil.copies(withinNanos),
        traffic -> {
          offer(traffic);
          if (begun == 0) {
            end("there is no traffic to copy");
          } else {
            loop.schedule(ROUND, () -> endRound(askedAt));
          }
        },
        failure -> end("it cannot get copies: " + failure));
  }

  /** Takes the peers' requests in turn, so that what is dropped is the oldest of each. */
  private void offer(List<Traffic<T>> traffic) {
    waiting.clear();
    double busy = 0;
    int longest = traffic.stream().mapToInt(each -> each.served().size()).max().orElse(0);
    for (int n = 0; n < longest; n++) {
      for (Traffic<T> peer : traffic) {
        if (n < peer.served().size()) {
          Traffic.Served<T> served = peer.served().get(n);
          waiting.add(served.request());
          trial.offered++;
          trial.slowAtPeers += served.tookNanos() > SLOW_NANOS ? 1 : 0;
          busy += (double) served.tookNanos() / Math.max(1, peer.spanNanos());
        }
      }
    }
    int lanes = Math.clamp(Math.ceilDiv(waiting.size(), COPIES_IN_TURN), 1, USUAL_AT_ONCE);
    atOnce = (int) Math.min(lanes + 2 * busy, MOST_AT_ONCE);
    runMore();
  }

  private void runMore() {
    while (running < atOnce && !waiting.isEmpty()) {
      running++;
      begun++;
      long start = loop.nanos();
      var _ =
          CompletableFuture.completedFuture(waiting.remove())
              .thenCompose(pupil::run)
              .whenComplete((_, _) -> {
                boolean slow = loop.nanos() - start > SLOW_NANOS;
                loop.execute(() -> noteEnd(slow));
              });
    }
  }

  private void noteEnd(boolean slow) {
    running--;
    trial.ran++;
    trial.slow += slow ? 1 : 0;
    runMore();
  }

  private void endRound(long askedAtNanos) {
    long now = loop.nanos();
    boolean due = now - trial.beganAtNanos >= TRIAL.toNanos();
    filling &= pupil.filling();
    deadlineNanos = filling ? now + limit.toNanos() : deadlineNanos;
    if (due && !filling && trial.passed()) {
      end("it keeps up");
    } else if (due && trial.needed()) {
      end("it is needed");
    } else if (now - deadlineNanos >= 0) {
      end("its time is up");
    } else {
      trial = due ? new Trial() : trial;
      ask(now - askedAtNanos);
    }
  }

  private void end(String why) {
    waiting.clear();
    ended.complete(
        "Warmed up on %d copies in %d ms, and stopped because %s. Of the last %d, it ran %d, and %d were slow, against %d at its peers."
            .formatted(
                begun,
                Duration.ofNanos(loop.nanos() - beganAtNanos).toMillis(),
                why,
                trial.offered,
                trial.ran,
                trial.slow,
                trial.slowAtPeers));
  }
}
