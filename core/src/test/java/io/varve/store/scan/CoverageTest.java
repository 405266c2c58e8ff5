package io.varve.store.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.schema.Granularity;
import io.varve.schema.Slots;
import io.varve.store.StoreRig;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class CoverageTest {
  @Test
  void aScanThatStopsAtItsLimitAccountsForTheFilesThatItDidNotNeed() {
    StoreRig store = new StoreRig(new Random(1), 0);
    LongStream.range(0, 5).forEach(hour -> store.append(hour * Granularity.HOUR.millis(), 100));
    String sql = "SELECT amount FROM t LIMIT 3";

    assertThat(store.ask(sql, Slots.ALL, true).coverage())
        .isEqualTo(store.truth(sql, Slots.ALL).coverage());
  }
}
