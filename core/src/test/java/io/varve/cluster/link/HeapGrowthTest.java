package io.varve.cluster.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Suspects.Suspect;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class HeapGrowthTest {
  private long kept = 700;
  private HeapGrowth growth = new HeapGrowth(900, () -> kept);

  @Test
  void aFullButLevelHeapAlarmsNobody() {
    assertThat(alarmingAt(700, 1L)).isEmpty();
    assertThat(alarmingAt(800, 1L)).isEmpty();
  }

  @Test
  void growthCountsOnlyAgainstTheScansThatRanThroughIt() {
    assertThat(alarmingAt(300, 1L)).isEmpty();
    assertThat(alarmingAt(100, 1L)).isEmpty();
    assertThat(alarmingAt(300, 1L)).isEmpty();
    assertThat(alarmingAt(400, 1L, 2L)).containsExactly(1L);
    assertThat(alarmingAt(400, 1L, 2L)).isEmpty();
  }

  @Test
  void whatSoundWorkMayHoldIsNoAlarm() {
    growth = new HeapGrowth(900, 450, () -> kept);
    alarmingAt(100, 1L);
    assertThat(alarmingAt(550, 1L)).isEmpty();
    assertThat(alarmingAt(600, 1L)).containsExactly(1L);
  }

  @Test
  void theLikeliestIsTheLastToHaveBegunBeforeTheGrowth() {
    alarmingAt(100, 1L);
    alarmingAt(100, 1L, 2L);
    assertThat(growth.likeliest()).isEmpty();
    alarmingAt(700, 1L, 2L);
    alarmingAt(850, 1L, 2L, 3L);
    assertThat(growth.likeliest()).map(Suspect::scan).contains(2L);
  }

  @Test
  void theCollectorTellsWhatItLeft() {
    System.gc();
    assertThat(new HeapGrowth.AfterCollections().getAsLong())
        .isBetween(1L, Runtime.getRuntime().maxMemory());
  }

  private List<Long> alarmingAt(long bytes, Long... running) {
    kept = bytes;
    return growth.alarming(Stream.of(running).map(id -> new Suspect("query", id)).toList()).stream()
        .map(Suspect::scan)
        .toList();
  }
}
