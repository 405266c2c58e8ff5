package io.varve.store.env;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.cluster.api.SlotLoad;
import io.varve.schema.Slots;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SlotMeterTest {
  @ParameterizedTest
  @CsvSource({"400, 100, 300", "9000, 1000, 3000"})
  void scansCountForNoMoreThanTheirThreadsUsed(long used, long first, long second) {
    AtomicLong cpuNanos = new AtomicLong(77);
    SlotMeter meter = new SlotMeter(SlotLoad.Room.UNKNOWN, _ -> cpuNanos.get());
    meter.addScan(1, Slots.only(0), 1_000);
    meter.addScan(1, Slots.only(1), 3_000);
    cpuNanos.addAndGet(used);

    assertThat(meter.take().getFirst().scanNanos()).startsWith(first, second, 0);
  }
}
