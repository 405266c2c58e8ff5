package io.varve.query.exec.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.known.KnownBug;
import io.varve.query.exec.kernel.Cells;
import java.lang.management.ManagementFactory;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupTableTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 5})
  void tuplesAreNumberedInOrderOfFirstSightAtEverySize(int width) {
    SplittableRandom random = new SplittableRandom(width);
    GroupTable table = new GroupTable(width);
    Map<List<Long>, Integer> numbers = new HashMap<>();
    long[][] words = new long[width][Cells.CAPACITY];
    for (int batch = 0; batch < 400; batch++) {
      int[] expected = new int[random.nextInt(Cells.CAPACITY + 1)];
      for (int i = 0; i < expected.length; i++) {
        int row = i;
        long key = random.nextInt(150_000);
        for (int position = 0; position < width; position++) {
          words[position][row] = position == 0 ? key % 3 : (key / 3) << (8 * position);
        }
        List<Long> tuple = Arrays.stream(words).map(column -> column[row]).toList();
        expected[row] = numbers.computeIfAbsent(tuple, _ -> numbers.size());
      }

      int[] found = new int[expected.length];
      table.number(words, GroupsOfRows.EVERY_ROW, found.length, found);

      assertThat(found).isEqualTo(expected);
    }
  }

  @Test
  @KnownBug(id = "N1485", failsWith = "time for keys with one hash")
  void keysWithOneHashCostLittleMoreThanOthers() {
    long inverse =
        BigInteger.valueOf(0x9E3779B97F4A7C15L)
            .modInverse(BigInteger.TWO.pow(Long.SIZE))
            .longValue();
    long alike = Long.MAX_VALUE;
    long usual = Long.MAX_VALUE;
    for (int round = 0; round < 3; round++) {
      alike = Math.min(alike, cpuNanosToNumberMultiplesOf(inverse));
      usual = Math.min(usual, cpuNanosToNumberMultiplesOf(1));
    }

    assertThat(alike).as("time for keys with one hash").isLessThan(10 * usual);
  }

  private static long cpuNanosToNumberMultiplesOf(long step) {
    long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    GroupTable table = new GroupTable(1);
    long[][] words = new long[1][Cells.CAPACITY];
    while (table.size() < 16_000) {
      Arrays.setAll(words[0], row -> (table.size() + row) * step);
      table.number(words, GroupsOfRows.EVERY_ROW, Cells.CAPACITY, new int[Cells.CAPACITY]);
    }
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
  }
}
