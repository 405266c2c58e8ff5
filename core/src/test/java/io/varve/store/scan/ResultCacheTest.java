package io.varve.store.scan;

import static io.varve.segment.SampleRows.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.schema.Slots;
import io.varve.segment.SampleRows;
import io.varve.segment.column.RowBatch;
import io.varve.store.StoreRig;
import io.varve.store.StoreRig.Answer;
import io.varve.store.image.FileTiers;
import io.varve.store.tail.FreshOrigin;
import io.varve.store.tail.TailBlock;
import io.varve.store.tail.TailSlice;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A store with a result cache must answer as a plain scan does. {@code -Dseeds=N} runs more. */
final class ResultCacheTest {
  /** New York's clocks change on the second day. */
  private static final long START = Instant.parse("2026-10-31T00:00:00Z").toEpochMilli();

  private static final int HOURS = 150;
  private static final long END = START + HOURS * HOUR;
  private static final long ROOMY = 256 << 20;
  private static final int LARGE = 420_000;

  /** $A and $B are times, and $K is a small number. */
  private static final List<String> SHAPES =
      List.of(
          "COUNT(*), SUM(amount), MIN(__time), MAX(__time) FROM t WHERE __time >= $A AND __time < $B",
          "COUNT(*), SUM(amount) FROM t WHERE __time > $A AND __time <= $B AND \"key\" = $K",
          "TIME_FLOOR(__time, 'P1D', NULL, 'America/New_York'), SUM(amount), COUNT(*) FROM t"
              + " WHERE __time >= $A AND \"key\" = $K GROUP BY 1",
          "TIME_FLOOR(__time, 'PT1H', NULL, 'Asia/Kolkata'), COUNT(amount) FROM t"
              + " WHERE __time BETWEEN $A AND $B GROUP BY 1",
          "\"key\", SUM(amount) FROM t WHERE __time >= $A GROUP BY 1"
              + " HAVING COUNT(*) > $K ORDER BY 2 DESC LIMIT 5",
          "text, COUNT(DISTINCT \"key\"), MAX(text) FROM t WHERE $A <= __time AND flag GROUP BY 1",
          "text, \"key\", SUM(amount) FROM t WHERE __time >= $A AND __time < $B GROUP BY 1, 2",
          "text, COUNT(*) FROM t WHERE __time >= $A AND \"key\" = $K GROUP BY 1 ORDER BY 2 LIMIT 4",
          "COUNT(*) FILTER (WHERE __time < $B), SUM(amount + $K) FROM t WHERE __time >= $A",
          "__time >= $B, COUNT(*) FROM t WHERE __time >= $A GROUP BY 1",
          "COUNT(*) FROM t WHERE __time < $A OR __time >= $B",
          "COUNT(*) FROM t WHERE TIME_FLOOR(__time, 'PT6H') >= $A AND __time < $B",
          "flag, SUM(wide) FROM t WHERE __time >= $A AND __time < $B AND \"key\" = $K GROUP BY 1",
          "SUM(amount / (\"key\" - 190 - $K)) FROM t WHERE __time >= $A AND __time < $B",
          "amount, COUNT(*) FROM t WHERE __time >= $A AND __time < $B GROUP BY 1 ORDER BY 2 DESC LIMIT 9",
          "__time, amount FROM t WHERE __time >= $A AND __time < $B ORDER BY 1 DESC LIMIT 3");

  private final Random random = new Random(0);

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void cachedAnswersEqualPlainOnesWhileTheTableChanges(int seed) {
    random.setSeed(seed);
    // In the small cache, results are evicted, and some outgrow it while they are made.
    StoreRig store = history(seed % 3 == 2 ? 400_000 : ROOMY);
    long[] times = random.longs(4, START - HOUR, END + HOUR).toArray();
    if (seed % 2 == 1) {
      store.append(Math.floorDiv(times[0], HOUR) * HOUR, LARGE);
    }
    for (int round = 0; round < 60; round++) {
      change(store, times);
      String shape = SHAPES.get(random.nextInt(SHAPES.size()));
      long slots = random.nextInt(4) == 0 ? random.nextLong() : Slots.ALL;
      String sql = fill(shape, times);
      for (int repeat = 0; repeat < 8; repeat++) {
        sql = random.nextInt(3) == 0 ? fill(shape, times) : sql;
        slots = random.nextInt(8) == 0 ? Slots.ALL : slots;
        Answer answer = store.ask(sql, slots, true);
        assertThat(answer).as("seed %d: %s", seed, sql).isEqualTo(store.truth(sql, slots));
        if (random.nextInt(4) == 0) {
          change(store, times);
        }
      }
    }
    assertThat(store.hits()).isGreaterThan(100);
  }

  @Test
  void aRepeatedQuestionReadsOnlyTheFileThatItsStartCuts() {
    StoreRig store = history(ROOMY);
    store.ask(since(START + 3 * HOUR + 1_000), Slots.ALL, true);
    store.ask(since(START + 3 * HOUR + 2_000), Slots.ALL, true);

    assertThat(store.segmentsReadBy(since(START + 3 * HOUR + 3_000), true)).isLessThanOrEqualTo(1);
    assertThat(store.segmentsReadBy(since(START + 3 * HOUR + 3_000), false)).isEqualTo(HOURS - 3);
  }

  @Test
  void windowsOnAllKeysThatStartInOneSecondShareTheRestOfItsMinute() {
    StoreRig store = new StoreRig(random, ROOMY);
    store.append(START, 50_000);
    long slots = Slots.ALL >>> 1;
    store.ask(since(START + 1_100), slots, true);
    store.ask(since(START + 1_200), slots, true);

    assertThat(store.segmentsReadBy(since(START + 2_000), slots)).isZero();
    assertThat(store.segmentsReadBy(since(START + 1_300), slots)).isEqualTo(1);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void windowsThatSlideOverChangingFilesAnswerAsPlainOnes(int seed) {
    random.setSeed(seed);
    StoreRig store = new StoreRig(random, ROOMY, seed % 2 * ROOMY);
    store.append(START, 100);
    long length = new long[] {700, 70_000, 100_000, HOUR}[seed % 4];
    for (long from = START + 55_000; from < START + 65_000; from += random.nextInt(150)) {
      if (random.nextInt(8) == 0) {
        RowBatch rows = SampleRows.random(random, 2_000, START);
        long first = from + random.nextLong(-3_000, 500);
        long width = 1L << random.nextInt(9, 19);
        Arrays.setAll(rows.column(0).values(), _ -> first + random.nextLong(width) / 250 * 250);
        store.append(START, rows);
        store.append(START, 10);
        store.pass(Duration.ofSeconds(random.nextInt(40)));
        store.dropNewest(START);
      }
      String sql = since(from) + before(from + length);
      long slots = seed % 3 == 0 ? Slots.ALL >>> 9 : Slots.ALL;
      assertThat(store.ask(sql, slots, true).rows())
          .as("seed %d: %s", seed, sql)
          .isEqualTo(store.ask(sql, slots, false).rows());
    }
  }

  @Test
  void windowsThatEndInOneMinuteDifferIfOnlyOneCutsAFile() {
    StoreRig store = history(ROOMY);
    store.append(START, 5_000);
    store.append(START + 9 * HOUR, 5_000);
    // All the starts round up to one minute, and all the ends down to one.
    String uncut = since(START + 1) + before(START + 10 * HOUR - 1);
    String lateStart = since(START + 30_000) + before(START + 10 * HOUR - 1);
    String earlyEnd = since(START + 1) + before(START + 10 * HOUR - 30_000);

    for (String sql : List.of(uncut, uncut, lateStart, uncut, uncut, earlyEnd)) {
      assertThat(store.ask(sql, Slots.ALL, true)).isEqualTo(store.truth(sql, Slots.ALL));
    }
  }

  @Test
  void resultsOfFreshRowsFollowWhichChunksShowAndWhereTheWindowEnds() {
    StoreRig store = new StoreRig(random, ROOMY);
    FreshOrigin origin = new FreshOrigin(7, 1);
    List<TailBlock.Tag> chunks =
        List.of(
            new TailBlock.Tag(origin, 1, 3_000, START), new TailBlock.Tag(origin, 2, 3_000, START));
    TailBlock arrived = TailBlock.ofRuns(SampleRows.random(random, 6_000, START), chunks);
    TailBlock block = TailBlock.merge(List.of(arrived), store.schema()).getFirst();
    String sum = since(START).replace("COUNT(*)", "SUM(amount)");
    Set<Answer> different = new HashSet<>();

    for (int shown = 1; shown <= 3; shown++) {
      store.showFresh(block, (shown & 1) != 0, (shown & 2) != 0);
      for (String sql : List.of(sum, sum + before(START + HOUR / 2))) {
        Answer plain = store.ask(sql, Slots.ALL >>> 1, false);
        different.add(plain);
        for (int repeat = 0; repeat < 4; repeat++) {
          assertThat(store.ask(sql, Slots.ALL >>> 1, true)).isEqualTo(plain);
        }
      }
    }

    assertThat(different).hasSize(6);
    assertThat(store.hits()).isGreaterThanOrEqualTo(6);
  }

  @Test
  void aFreshBlockThatWindowsStartInHasAResultForEachStart() {
    StoreRig store = new StoreRig(random, ROOMY);
    var chunk = new TailBlock.Tag(new FreshOrigin(1, 1), 1, 6_000, START);
    TailBlock arrived = TailBlock.ofRuns(SampleRows.random(random, 6_000, START), List.of(chunk));
    store.showFresh(TailBlock.merge(List.of(arrived), store.schema()).getFirst(), true);
    Set<Answer> different = new HashSet<>();

    for (long start : new long[] {START, START + HOUR / 4, START + HOUR / 2}) {
      String sum = since(start).replace("COUNT(*)", "SUM(amount)") + before(start + HOUR);
      Answer plain = store.ask(sum, Slots.ALL >>> 1, false);
      different.add(plain);
      long hits = store.hits();
      for (int repeat = 0; repeat < 3; repeat++) {
        assertThat(store.ask(sum, Slots.ALL >>> 1, true)).isEqualTo(plain);
      }
      assertThat(store.hits()).isGreaterThan(hits);
    }
    assertThat(different).hasSize(3);
  }

  @Test
  void freshBlocksAreCachedInRunsOfWhichAChangeSpoilsOnlyOne() {
    StoreRig store = new StoreRig(random, ROOMY);
    boolean[] shown = {true};
    List<TailSlice> tail = new ArrayList<>();
    for (int origin = 1; origin <= 60; origin++) {
      var chunk = new TailBlock.Tag(new FreshOrigin(origin, 1), 1, 4_100, START);
      TailBlock arrived = TailBlock.ofRuns(SampleRows.random(random, 4_100, START), List.of(chunk));
      TailBlock block = TailBlock.merge(List.of(arrived), store.schema()).getFirst();
      tail.add(new TailSlice(block, shown, shown));
    }
    String sum = since(START).replace("COUNT(*)", "SUM(amount)");

    for (int round = 0; round < 5; round++) {
      store.showFresh(tail);
      Answer plain = store.ask(sum, Slots.ALL >>> 1, false);
      long[] hits = new long[3];
      for (int repeat = 0; repeat < hits.length; repeat++) {
        long before = store.hits();
        assertThat(store.ask(sum, Slots.ALL >>> 1, true)).isEqualTo(plain);
        hits[repeat] = store.hits() - before;
      }
      assertThat(hits[0]).as("runs of the last round").isBetween(round == 0 ? 0L : 2L, 12L);
      assertThat(hits[2]).as("one result for all").isOne();
      tail.remove(random.nextInt(tail.size()));
      Collections.shuffle(tail, random);
    }
  }

  @Test
  void aMergeOfFilesThatHavePiledUpLeavesTheResultsOfMostOthersInUse() {
    StoreRig store = new StoreRig(random, ROOMY);
    long slots = Slots.ALL >>> 1;
    IntStream.range(0, 200).forEach(file -> store.append(START + file % 2 * HOUR, 50));
    IntStream.range(0, 2).forEach(_ -> store.ask(since(START), slots, true));

    for (int merge = 0; merge < 6; merge++) {
      store.dropNewest(START + merge % 2 * HOUR);
      assertThat(store.segmentsReadBy(since(START), slots)).isLessThan(70);
      assertThat(store.ask(since(START), slots, true)).isEqualTo(store.truth(since(START), slots));
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void resultsOfManyYoungFilesAndBlocksFollowThemThroughAllWindows(int seed) {
    random.setSeed(seed);
    StoreRig store = new StoreRig(random, ROOMY);
    IntStream.range(0, 150).forEach(file -> store.append(START + file % 3 * HOUR, 40));
    long[] times = random.longs(4, START - HOUR, START + 4 * HOUR).toArray();
    times[0] = START - HOUR;
    boolean[] shown = {true};
    List<TailSlice> blocks = new ArrayList<>();
    for (int origin = 1; origin <= (seed == 0 ? 40 : 0); origin++) {
      var chunk = new TailBlock.Tag(new FreshOrigin(origin, 1), 1, TailBlock.FINAL_ROWS, START);
      RowBatch rows = SampleRows.random(random, TailBlock.FINAL_ROWS, START);
      TailBlock arrived = TailBlock.ofRuns(rows, List.of(chunk));
      blocks.add(
          new TailSlice(
              TailBlock.merge(List.of(arrived), store.schema()).getFirst(), shown, shown));
    }

    for (int round = 0; round < 12; round++) {
      String shape = SHAPES.get(blocks.isEmpty() ? random.nextInt(SHAPES.size()) : 1);
      long slots = random.nextInt(4) == 0 ? random.nextLong() : Slots.ALL;
      String sql = fill(shape, times);
      for (int repeat = 0; repeat < 10; repeat++) {
        long hour = START + random.nextInt(3) * HOUR;
        store.drop(hour, random.nextInt(50));
        store.append(hour, 40);
        store.showFresh(blocks.stream().filter(_ -> random.nextInt(40) > 0).toList());
        sql = random.nextInt(4) == 0 ? fill(shape, times) : sql;
        assertThat(store.ask(sql, slots, true))
            .as("seed %d: %s", seed, sql)
            .isEqualTo(store.ask(sql, slots, false));
      }
    }
    assertThat(store.hits()).isGreaterThan(20);
  }

  @Test
  void lateRowsLeaveTheResultsOfOldFilesInUse() {
    StoreRig store = history(ROOMY);
    store.ask(since(START), Slots.ALL, true);

    store.append(START + 70 * HOUR, 3);
    assertThat(store.segmentsReadBy(since(START), true)).isEqualTo(1);
    store.pass(FileTiers.QUIET);
    assertThat(store.segmentsReadBy(since(START), true)).isEqualTo(1);
  }

  @Test
  void aWindowThatWasOfUseIsRecordedAgainAtItsFirstMiss() {
    StoreRig store = history(ROOMY);
    long slots = Slots.ALL >>> 1; // Always a partial result, and so always the same question.
    store.append(START + 60 * HOUR, 300);
    IntStream.range(0, 3).forEach(_ -> store.ask(since(START), slots, true));

    store.dropNewest(START + 60 * HOUR);
    store.append(START + 70 * HOUR, 300);
    assertThat(store.segmentsReadBy(since(START), slots)).isEqualTo(1);
    assertThat(store.segmentsReadBy(since(START), slots)).isZero();
  }

  @Test
  void aResultStaysOfUseBesideNewFilesAndInTimeTakesThemIn() {
    StoreRig store = history(ROOMY);
    long slots = Slots.ALL >>> 1;
    store.append(START + 60 * HOUR, 300);
    IntStream.range(0, 3).forEach(_ -> store.ask(since(START), slots, true));

    store.append(START + 60 * HOUR, 300);
    assertThat(store.segmentsReadBy(since(START), slots)).isEqualTo(1);
    for (int repeat = 0; repeat < 20; repeat++) {
      assertThat(store.ask(since(START), slots, true)).isEqualTo(store.truth(since(START), slots));
    }
    assertThat(store.segmentsReadBy(since(START), slots)).isZero();
  }

  @Test
  void resultsThatHoldBlocksOfTheTailFollowThemAsTheyComeHideAndGo() {
    StoreRig store = history(ROOMY);
    List<TailBlock> blocks = new ArrayList<>();
    for (int origin = 1; origin <= 6; origin++) {
      long hour = START + origin % 2 * HOUR;
      List<TailBlock.Tag> chunks =
          List.of(
              new TailBlock.Tag(new FreshOrigin(origin, 1), 1, TailBlock.FINAL_ROWS, hour),
              new TailBlock.Tag(new FreshOrigin(origin, 1), 2, 500, hour));
      TailBlock arrived =
          TailBlock.ofRuns(SampleRows.random(random, TailBlock.FINAL_ROWS + 500, hour), chunks);
      blocks.add(TailBlock.merge(List.of(arrived), store.schema()).getFirst());
    }
    for (int round = 0; round < 60; round++) {
      List<TailSlice> tail = new ArrayList<>();
      for (TailBlock block : blocks) {
        boolean[] shown = {true, random.nextInt(12) > 0};
        if (random.nextInt(12) > 0) {
          tail.add(new TailSlice(block, shown, shown));
        }
      }
      store.showFresh(tail);
      for (long start : new long[] {START, START + HOUR / 2, START + HOUR / 2 + round}) {
        String sql = since(start).replace("COUNT(*)", "SUM(amount)") + " AND \"key\" = -4";
        Answer plain = store.ask(sql, Slots.ALL, false);
        for (int repeat = 0; repeat < 4; repeat++) {
          assertThat(store.ask(sql, Slots.ALL, true)).isEqualTo(plain);
        }
      }
    }
    assertThat(store.hits()).isGreaterThan(500);
  }

  @Test
  void aCacheOfNoBytesIsOffAndASmallOneKeepsItsBound() {
    StoreRig off = history(0);
    StoreRig small = history(50_000);
    for (int hour = 0; hour < 2 * HOURS; hour++) {
      String sql = since(START + hour % HOURS * HOUR) + " AND amount > " + hour / 3;
      for (StoreRig store : List.of(off, small)) {
        assertThat(store.ask(sql, Slots.ALL, true)).isEqualTo(store.truth(sql, Slots.ALL));
      }
    }
    assertThat(off.hits()).isZero();
    assertThat(small.cachedBytes()).isBetween(25_000L, 50_000L);
  }

  @Test
  void aScanThatFillsItsVocabularyStartsAgainWithout() {
    StoreRig store = history(4_000);
    String sql = "SELECT text, SUM(amount) FROM t GROUP BY 1";
    for (int repeat = 0; repeat < 3; repeat++) {
      assertThat(store.ask(sql, Slots.ALL, true)).isEqualTo(store.truth(sql, Slots.ALL));
    }
  }

  private static String since(long time) {
    return "SELECT COUNT(*) FROM t WHERE __time >= MILLIS_TO_TIMESTAMP(" + time + ")";
  }

  private static String before(long time) {
    return " AND __time < MILLIS_TO_TIMESTAMP(" + time + ")";
  }

  private StoreRig history(long cacheBytes) {
    StoreRig store = new StoreRig(random, cacheBytes);
    for (int hour = 0; hour < HOURS; hour++) {
      store.append(START + hour * HOUR, 100);
    }
    store.pass(FileTiers.QUIET);
    return store;
  }

  private void change(StoreRig store, long[] times) {
    long near = random.nextBoolean() ? times[random.nextInt(4)] : random.nextLong(START, END);
    long hour = Math.floorDiv(near, HOUR) * HOUR;
    switch (random.nextInt(12)) {
      case 0, 1, 2, 3 -> store.append(hour, random.nextBoolean() ? 3 : 100);
      case 4 -> store.replace(hour, 100);
      case 5 -> store.drop(hour);
      case 6 -> store.addColumn();
      case 7 -> store.unloadFiles();
      case 8 -> store.pass(Duration.ofMinutes(2));
      default -> store.pass(Duration.ofSeconds(3));
    }
  }

  /** Ends are drawn near a few times, so that different windows often share cached results. */
  private String fill(String shape, long[] times) {
    long one = near(times[random.nextInt(2)]);
    long other = near(times[random.nextInt(4)]);
    return "SELECT "
        + shape
            .replace("$A", "MILLIS_TO_TIMESTAMP(" + Math.min(one, other) + ")")
            .replace("$B", "MILLIS_TO_TIMESTAMP(" + Math.max(one, other) + ")")
            .replace("$K", Integer.toString(random.nextInt(3)));
  }

  private long near(long time) {
    long minute = Math.floorDiv(time, 60_000) * 60_000;
    return switch (random.nextInt(5)) {
      case 0 -> Math.floorDiv(time, HOUR) * HOUR + random.nextInt(-1, 2);
      case 1 -> minute + random.nextInt(-1, 2);
      case 2 -> time + random.nextLong(-HOUR, HOUR);
      default -> minute + random.nextInt(60_000);
    };
  }
}
