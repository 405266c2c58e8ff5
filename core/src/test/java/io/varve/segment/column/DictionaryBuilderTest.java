package io.varve.segment.column;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.known.KnownBug;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class DictionaryBuilderTest {
  private static final int STRINGS = 1 << 14;

  @Test
  @KnownBug(id = "N1485", failsWith = "time for one hash code")
  void stringsWithOneHashCodeCostAboutAsMuchAsOthers() {
    assertThat(cpuNanosToAdd("BB"))
        .as("time for one hash code")
        .isLessThan(5 * cpuNanosToAdd("Bz"));
  }

  /** "Aa" and "BB" have the same hash code, and so have all strings of equally many of them. */
  private static long cpuNanosToAdd(String one) {
    List<String> strings =
        IntStream.range(STRINGS, 2 * STRINGS)
            .mapToObj(i -> Integer.toBinaryString(i).replace("0", "Aa").replace("1", one))
            .toList();
    long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    strings.forEach(new DictionaryBuilder()::add);
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
  }
}
