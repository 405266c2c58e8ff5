package io.varve.router.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.cluster.metadata.MetaStatus.Replica;
import io.varve.schema.Shards;
import io.varve.timeline.Assignment;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class ZoneProblemsTest {
  @Test
  void aClusterWithThreeZonesOrNoneHasNoProblem() {
    assertThat(ZoneProblems.of(replicas("a", "b", "c"), stores("a", "b"))).isEmpty();
    assertThat(ZoneProblems.of(replicas(null, null, null), stores(null, null))).isEmpty();
    assertThat(ZoneProblems.of(List.of(Replica.silent("m")), stores("a", "b"))).isEmpty();
  }

  @Test
  void theZoneThatCannotBeLostIsNamed() {
    assertThat(ZoneProblems.of(replicas("a", "b", "a"), stores("b", "b")))
        .satisfiesExactly(
            first -> assertThat(first).startsWith("Zone a has 2 of the 3 metadata replicas"),
            second -> assertThat(second).startsWith("Zone b has every copy of some shards"));
  }

  @Test
  void aStoreWithoutAZoneIsNamed() {
    assertThat(ZoneProblems.of(replicas("a", "b", "c"), stores("a", null)))
        .containsExactly("store-null has no zone, although other nodes have.");
  }

  private static List<Replica> replicas(String... zones) {
    return Stream.of(zones)
        .map(zone -> new Replica("m", true, 0, 0, 0, null, List.of(), Map.of(), zone, null, 0, 0))
        .toList();
  }

  private static List<Assignment> stores(String... zones) {
    return Stream.of(zones)
        .map(zone -> Assignment.of("store-" + zone, Shards.ALL).inZone(zone))
        .toList();
  }
}
