package io.varve.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.schema.Slots;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PlacementTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 7, 16, 40, 200})
  void everySlotHasItsCopiesAndNoStoreFarMoreThanItsShare(int stores) {
    Collection<Long> shares = Placement.of(names(stores)).values();
    int copies = Math.min(stores, Placement.COPIES);

    assertThat(IntStream.range(0, Slots.COUNT))
        .allMatch(
            slot -> shares.stream().filter(share -> Slots.contains(share, slot)).count() == copies);
    // The last slots may find only one store with room, and need a second.
    assertThat(shares)
        .allMatch(share ->
            Long.bitCount(share) <= Math.ceilDiv(Slots.COUNT * copies, stores) * 9 / 8 + 1);
  }

  @Test
  void theOrderOfNamesDoesNotMatter() {
    assertThat(Placement.of(names(5).reversed())).isEqualTo(Placement.of(names(5)));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 8})
  void aNewStoreLeavesMostCopiesWhereTheyAre(int stores) {
    Map<String, Long> before = Placement.of(names(stores));
    int moved =
        Placement.of(names(stores + 1)).entrySet().stream()
            .mapToInt(
                store -> Long.bitCount(store.getValue() & ~before.getOrDefault(store.getKey(), 0L)))
            .sum();

    int fairShare = Slots.COUNT * Placement.COPIES / (stores + 1);
    assertThat(moved).isBetween(fairShare / 2, fairShare * 2);
  }

  @Test
  void noStoresHoldNothing() {
    assertThat(Placement.of(List.of())).isEmpty();
  }

  private static List<String> names(int stores) {
    return IntStream.rangeClosed(1, stores).mapToObj(number -> "store-" + number).toList();
  }
}
