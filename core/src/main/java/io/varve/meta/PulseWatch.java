package io.varve.meta;

import static java.util.stream.Collectors.toMap;

import io.varve.base.Loop;
import io.varve.base.Since;
import io.varve.meta.log.Peers;
import io.varve.rpc.Codec;
import io.varve.rpc.Empty;
import io.varve.rpc.Method;
import io.varve.timeline.Node;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * For how long one replica has listened in vain for each session's pulses. Unlike {@link Leases},
 * this outlasts elections. Only time in which the replica runs and hears a majority counts. See
 * journal/session-silence.md.
 */
public final class PulseWatch {
  @Since(6)
  public static final Method<Empty, Counts> COUNTS =
      new Method<>("meta.silences", Empty.CODEC, Codec.of(Counts.class));

  /** The nanoseconds that a replica has counted, by session. Zeros are left out. */
  @Since(6)
  public record Counts(Map<Long, Long> nanos) {}

  private static final Duration CHECK_EVERY = Duration.ofMillis(100);

  private static final class Silence {
    final Node node;
    final long leaseNanos;
    long heardNanos;
    long countedNanos;

    Silence(Node node, Duration lease, long nanos) {
      this.node = node;
      this.leaseNanos = lease.toNanos();
      this.heardNanos = nanos;
    }

    /** Counting begins two pulses on, so the replicas of a healthy cluster need not call around. */
    long overdueNanos(long nanos) {
      return nanos - heardNanos - leaseNanos / 2;
    }
  }

  private final List<String> others;
  private final Peers peers;
  private final Supplier<List<Node>> open;
  private final Function<Node, Duration> leaseOf;
  private final Consumer<Node> gone;
  private final Loop loop;
  private Map<Long, Silence> silences = Map.of();
  private long heardMajorityNanos;

  /**
   * @param others the other replicas' names
   * @param open the sessions that must send pulses
   * @param gone hears on the loop, again and again, of each that a majority has missed for a lease
   */
  public PulseWatch(
      List<String> others,
      Peers peers,
      Supplier<List<Node>> open,
      Function<Node, Duration> leaseOf,
      Consumer<Node> gone,
      Loop loop) {
    this.others = others;
    this.peers = peers;
    this.open = open;
    this.leaseOf = leaseOf;
    this.gone = gone;
    this.loop = loop;
    heardMajorityNanos = loop.nanos();
  }

  public void start() {
    loop.execute(this::check);
  }

  /** Takes a pulse, and gives its session's lease in milliseconds, or 0 if that is not known. */
  public synchronized long heard(long session) {
    Silence silence = silences.get(session);
    if (silence == null) {
      return 0;
    }
    silence.heardNanos = loop.nanos();
    silence.countedNanos = 0;
    return Duration.ofNanos(silence.leaseNanos).toMillis();
  }

  public synchronized Counts counts() {
    return new Counts(
        silences.values().stream()
            .filter(silence -> silence.countedNanos > 0)
            .collect(toMap(silence -> silence.node.session(), silence -> silence.countedNanos)));
  }

  private void check() {
    loop.schedule(CHECK_EVERY, this::check);
    if (follow(open.get())) {
      Round round = new Round();
      round.add(counts());
      for (String other : others) {
        loop.await(
            peers.call(other, COUNTS, Empty.INSTANCE, Leases.MAX_CHECK_GAP), round::add, _ -> {});
      }
    }
  }

  /** Watches these sessions from now on, and says whether any is overdue. */
  private synchronized boolean follow(List<Node> nodes) {
    long now = loop.nanos();
    Map<Long, Silence> next = LinkedHashMap.newLinkedHashMap(nodes.size());
    for (Node node : nodes) {
      Silence known = silences.get(node.session());
      next.put(node.session(), known == null ? new Silence(node, leaseOf.apply(node), now) : known);
    }
    silences = next;
    return next.values().stream().anyMatch(silence -> silence.overdueNanos(now) > 0);
  }

  /** After a longer gap since a majority last answered, the silence may have been our own. */
  private synchronized void count() {
    long now = loop.nanos();
    long listened = now - heardMajorityNanos;
    heardMajorityNanos = now;
    if (listened <= Leases.MAX_CHECK_GAP.toNanos()) {
      for (Silence silence : silences.values()) {
        silence.countedNanos += Math.clamp(silence.overdueNanos(now), 0, listened);
      }
    }
  }

  /**
   * Takes over a count that a majority has reached, so that it outlasts replicas that restart in
   * turn. A pulse of our own outweighs it, since the count may be from before that.
   *
   * @return the node, if that is a whole lease
   */
  private synchronized Optional<Node> agree(long session, long countedNanos) {
    Silence silence = silences.get(session);
    if (silence == null || silence.overdueNanos(loop.nanos()) <= 0) {
      return Optional.empty();
    }
    silence.countedNanos = Math.max(silence.countedNanos, countedNanos);
    return Optional.of(silence.node).filter(_ -> countedNanos > silence.leaseNanos);
  }

  /** The replicas' answers to one check, this one's among them. */
  private final class Round {
    private final int majority = (others.size() + 1) / 2 + 1;
    private final long askedNanos = loop.nanos();
    private final Map<Long, List<Long>> bySession = new HashMap<>();
    private int answers;

    void add(Counts answer) {
      if (loop.nanos() - askedNanos > Leases.MAX_CHECK_GAP.toNanos()) {
        return;
      }
      if (++answers == majority) {
        count();
      }
      answer
          .nanos()
          .forEach((session, nanos) -> {
            List<Long> all = bySession.computeIfAbsent(session, _ -> new ArrayList<>());
            all.add(nanos);
            if (all.size() >= majority) {
              all.sort(Comparator.reverseOrder());
              agree(session, all.get(majority - 1)).ifPresent(gone);
            }
          });
    }
  }
}
