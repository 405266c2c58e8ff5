package io.varve.timeline.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class IndexTest {
  private record Item(long key, int stamp) {}

  private static final Order<Long, Item> ORDER = Order.byLong(Item::key);

  @ParameterizedTest
  @ValueSource(ints = {5, 100, 20_000})
  void agreesWithATreeMapWhileGrowingAndShrinking(int keys) {
    SplittableRandom random = new SplittableRandom(keys);
    TreeMap<Long, Item> model = new TreeMap<>();
    Index<Long, Item> index = Index.empty(ORDER);
    Index<Long, Item> earlier = index;
    for (int step = 0; step < 200_000; step++) {
      long key = random.nextInt(keys);
      if (step < 100_000 && random.nextInt(4) > 0) {
        Item item = new Item(key, step);
        model.put(key, item);
        index = index.with(item);
      } else {
        model.remove(key);
        index = index.without(key);
      }
      assertThat(index.find(key + 1)).isEqualTo(model.get(key + 1));
      if (random.nextInt(500) == 0) {
        assertThat(index).isEqualTo(List.copyOf(model.values()));
        assertThat(index.between(key, key + 70))
            .isEqualTo(List.copyOf(model.subMap(key, key + 70).values()));
        assertThat(Patch.between(earlier, index).applyTo(earlier)).isEqualTo(index);
        earlier = index;
      }
    }
  }

  @Test
  void aComparisonSkipsWhatIsShared() {
    int[] keysRead = {0};
    Order<Long, Item> counting =
        Order.byLong(item -> {
          keysRead[0]++;
          return item.key();
        });
    Index<Long, Item> before =
        Index.of(
            counting, LongStream.range(0, 100_000).mapToObj(key -> new Item(2 * key, 0)).toList());
    Index<Long, Item> after = before.without(500L).with(new Item(70_001, 1));
    keysRead[0] = 0;
    assertThat(Patch.between(before, after))
        .isEqualTo(new Patch<>(List.of(500L), List.of(new Item(70_001, 1))));
    assertThat(keysRead[0]).isLessThan(20);
  }
}
