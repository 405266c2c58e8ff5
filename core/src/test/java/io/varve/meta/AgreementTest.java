package io.varve.meta;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.VirtualLoop;
import io.varve.meta.log.Peers;
import io.varve.rpc.Method;
import io.varve.timeline.catalog.Catalog;
import io.varve.timeline.catalog.CatalogImage;
import io.varve.timeline.catalog.Rules;
import io.varve.timeline.command.Command;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class AgreementTest {
  private static final List<String> NAMES = List.of("a", "b", "c");

  private final VirtualLoop loop = new VirtualLoop();
  private final Map<String, Agreement> running = new TreeMap<>();
  private final Map<String, Catalog> catalogs = new TreeMap<>();
  private final Map<String, String> stopped = new TreeMap<>();
  private long wall;

  static Peers peers(Map<String, Agreement> running) {
    return new Peers() {
      @Override
      @SuppressWarnings("unchecked") // There is only one method.
      public <Q, R> CompletableFuture<R> call(
          String name, Method<Q, R> method, Q commit, Duration timeout) {
        Agreement peer = running.get(name);
        return peer == null
            ? CompletableFuture.failedFuture(new IllegalStateException(name + " is down"))
            : CompletableFuture.completedFuture((R) peer.digestAt((Long) commit));
      }
    };
  }

  @Test
  void replicasThatAgreeGoOnWhileOneIsDown() {
    start("a", "same");
    start("b", "same");
    pass(60);
    assertThat(stopped).isEmpty();
  }

  @Test
  void onlyTheOutvotedReplicaStops() {
    start("a", "same");
    start("b", "other");
    start("c", "same");
    pass(12);
    assertThat(stopped).containsOnlyKeys("b");
    assertThat(stopped.get("b")).contains("differs from that of a and c");
    running.remove("c");
    pass(60);
    assertThat(stopped).containsOnlyKeys("b");
  }

  @Test
  void aTieThatLastsAPeriodStopsBoth() {
    start("a", "same");
    start("b", "other");
    pass(15);
    assertThat(stopped).isEmpty();
    pass(10);
    assertThat(stopped).containsOnlyKeys("a", "b");
  }

  @Test
  void anEntryUnderLaterRulesStopsTheReplica() {
    FakeLeader leader = new FakeLeader();
    byte[] entry = new LogEntry(Rules.CURRENT, 1, 1, List.of()).encode();
    entry[0]++;
    assertThatThrownBy(() -> leader.machine.apply(entry)).hasMessageContaining("rules later");
    assertThat(leader.stops).singleElement().asString().contains("the release that the others run");
  }

  private void start(String name, String address) {
    List<String> others = NAMES.stream().filter(other -> !other.equals(name)).toList();
    running.put(
        name,
        new Agreement(
            others, peers(running), Duration.ofSeconds(10), loop, why -> stopped.put(name, why)));
    Catalog catalog = new Catalog();
    catalog.apply(0, List.of(new Command.OpenSession(1, "node", "store", address, "rpc")));
    catalogs.put(name, catalog);
  }

  private void pass(int seconds) {
    for (int i = 0; i < seconds; i++) {
      wall += 1_000;
      running.forEach((name, agreement) -> {
        Catalog catalog = catalogs.get(name);
        CatalogImage before = catalog.image();
        catalog.apply(wall, List.of(new Command.Tick()));
        agreement.applied(before, catalog.image());
      });
      loop.run(1_000);
    }
  }
}
