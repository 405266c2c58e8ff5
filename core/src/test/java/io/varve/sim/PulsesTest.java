package io.varve.sim;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.cluster.link.Pulses;
import io.varve.cluster.metadata.MetaApi;
import io.varve.meta.PulseWatch;
import io.varve.timeline.Node;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Real pulses and real counts of silence, on replicas that keep failing. Any replica may lead at
 * any moment, so the verdict of each one counts.
 */
class PulsesTest {
  private static final int SEEDS = 200;
  private static final Duration LEASE = Duration.ofSeconds(2);
  private static final Node LIVE = new Node(1, "live", Node.WRITER, "", "", false);
  private static final Node HUNG = new Node(2, "hung", Node.WRITER, "", "", false);
  private static final Node KILLED = new Node(3, "killed", Node.WRITER, "", "", false);

  /** What happens again and again, for a while each time. */
  enum Trouble {
    NONE(0, 3_300),
    ONE_IS_PAUSED(3_000, 8_000),
    ALL_ARE_PAUSED(900, 8_000),
    ALL_ARE_PAUSED_FOR_LONG(6_000, 35_000),
    THE_MACHINE_IS_SUSPENDED(6_000, 35_000),
    ONE_IS_RESTARTED(1_000, 15_000),
    ONE_IS_CUT_OFF(6_000, 12_000),
    A_MINORITY_MISSES_THE_NODE(6_000, 3_300),
    THE_NETWORK_IS_DOWN(6_000, 35_000);

    final int longestMillis;
    final int endsWithinMillis;

    Trouble(int longestMillis, int endsWithinMillis) {
      this.longestMillis = longestMillis;
      this.endsWithinMillis = endsWithinMillis;
    }
  }

  private static final class Replicas {
    final World world;
    final Network network;
    final List<String> names;
    final Map<String, Host> hosts = new HashMap<>();
    final List<Node> ended = new ArrayList<>();

    Replicas(long seed, int count) {
      world = new World(seed);
      network = new Network(world);
      network.lateness = 0.05;
      network.lateMillis = 100;
      names = IntStream.range(0, count).mapToObj(i -> "meta-" + i).toList();
      names.forEach(this::start);
      for (Node node : List.of(LIVE, HUNG, KILLED)) {
        Host host = new Host(node.name(), world, network);
        hosts.put(node.name(), host);
        Pulses.Sender sender = (to, id, timeout) -> host.call(to, MetaApi.PULSE, id, timeout);
        new Pulses(names, sender, node::session, host).start();
      }
    }

    Host host(String name) {
      return Objects.requireNonNull(hosts.get(name));
    }

    void start(String name) {
      Host host = new Host(name, world, network);
      hosts.put(name, host);
      var watch =
          new PulseWatch(
              names.stream().filter(other -> !other.equals(name)).toList(),
              host::call,
              () -> List.of(LIVE, HUNG, KILLED),
              _ -> LEASE,
              ended::add,
              host);
      host.serve(MetaApi.PULSE, session -> completedFuture(watch.heard(session)));
      host.serve(PulseWatch.COUNTS, _ -> completedFuture(watch.counts()));
      watch.start();
    }

    void keepCausing(Trouble trouble) {
      Runnable mend = cause(trouble, world.oneOf(names));
      world.afterMillis(
          world.between(trouble.longestMillis / 2, trouble.longestMillis),
          () -> {
            mend.run();
            world.afterMillis(world.between(750, 1_600), () -> keepCausing(trouble));
          });
    }

    private Runnable cause(Trouble trouble, String one) {
      return switch (trouble) {
        case NONE -> () -> {};
        case ONE_IS_PAUSED -> pause(List.of(one));
        case ALL_ARE_PAUSED, ALL_ARE_PAUSED_FOR_LONG -> pause(names);
        case THE_MACHINE_IS_SUSPENDED -> {
          Runnable replicas = pause(names);
          Runnable node = pause(List.of(LIVE.name()));
          yield () -> {
            replicas.run();
            world.afterMillis(world.between(0, 700), node);
          };
        }
        case ONE_IS_RESTARTED -> {
          host(one).kill();
          yield () -> start(one);
        }
        case ONE_IS_CUT_OFF -> cut(sent -> sent.from().equals(one) || sent.to().equals(one));
        case A_MINORITY_MISSES_THE_NODE ->
            cut(sent -> sent.from().equals(LIVE.name()) && sent.to().equals(one));
        case THE_NETWORK_IS_DOWN -> cut(_ -> true);
      };
    }

    Runnable pause(List<String> some) {
      Consumer<Consumer<Host>> each = action -> some.stream().map(this::host).forEach(action);
      each.accept(Host::pause);
      return () -> each.accept(Host::resume);
    }

    Runnable cut(Predicate<Network.Message> messages) {
      Network.Gate gate = network.hold(messages);
      return world.chance(0.5) ? gate::open : gate::drop;
    }
  }

  @ParameterizedTest
  @EnumSource
  void deadNodesLoseTheirSessionsAndNoLiveOneDoes(Trouble trouble) {
    long longest = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      var replicas = new Replicas(seed, List.of(3, 3, 5).get(seed % 3));
      World world = replicas.world;
      replicas.keepCausing(trouble);
      world.run(world.between(15_000, 25_000));
      assertThat(replicas.ended).as("seed %d", seed).isEmpty();

      replicas.host(HUNG.name()).pause();
      replicas.host(KILLED.name()).kill();
      long diedAt = world.now();
      world.runUntil(
          () -> replicas.ended.containsAll(List.of(HUNG, KILLED)), trouble.endsWithinMillis);
      longest = Math.max(longest, (world.now() - diedAt) / World.MILLI);

      assertThat(replicas.ended).as("seed %d", seed).containsOnly(HUNG, KILLED);
    }
    System.out.printf("%s: a dead node's session lasted up to %d ms%n", trouble, longest);
  }

  @Test
  void aSoleReplicaIsAMajority() {
    var replicas = new Replicas(1, 1);
    replicas.host(HUNG.name()).pause();
    replicas.world.run(3_300);

    assertThat(replicas.ended).containsOnly(HUNG);
  }

  @Test
  void timeWithoutAMajorityDoesNotCount() {
    var replicas = new Replicas(1, 3);
    replicas.world.run(1_000);
    Runnable node = replicas.cut(sent -> sent.from().equals(LIVE.name()));
    Runnable peers = replicas.cut(sent -> sent.method().equals(PulseWatch.COUNTS.name()));
    replicas.world.run(60_000);

    peers.run();
    replicas.world.run(1_400);
    node.run();
    replicas.world.run(10_000);

    assertThat(replicas.ended).isEmpty();
  }
}
