package io.varve.store.layout;

import static io.varve.segment.SampleRows.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.cluster.api.StoreApi.LayoutUse;
import io.varve.objects.MemoryObjectStore;
import io.varve.query.exec.ScanStats;
import io.varve.schema.Granularity;
import io.varve.schema.Slots;
import io.varve.segment.SampleRows;
import io.varve.segment.bytes.PagePool;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.RowBatchBuilder;
import io.varve.store.StoreRig;
import io.varve.store.cache.DiskCopies;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A store that derives layouts must answer as a plain scan does. {@code -Dseeds=N} runs more. */
final class LayoutsTest {
  /** New York's clocks change on the second day. */
  private static final long START = Instant.parse("2026-10-31T00:00:00Z").toEpochMilli();

  private static final long MINUTE = 60_000;
  private static final int HOURS = 150;
  private static final long END = START + HOURS * HOUR;
  private static final long ROOMY = 256 << 20;
  private static final long CRAMPED = 60_000;
  private static final String BULKY =
      "SELECT \"key\", text, SUM(amount) FROM t WHERE flag GROUP BY 1, 2";
  private static final int LARGE = 420_000;
  private static final Duration REVIEW = Duration.ofSeconds(1);

  /** $W is a window, $B a time, $K a small number and $T a string. */
  private static final List<String> SHAPES =
      List.of(
          "COUNT(*), SUM(amount), COUNT(amount) FROM t WHERE $W",
          "COUNT(*), MIN(amount), MAX(\"real\"), AVG(amount) FROM t WHERE $W AND \"key\" = $K",
          "TIME_FLOOR(__time, 'P1D', NULL, 'America/New_York'), SUM(amount), COUNT(*) FROM t"
              + " WHERE $W AND \"key\" = $K GROUP BY 1",
          "TIME_FLOOR(__time, 'P1D', NULL, 'Asia/Kolkata'), SUM(amount) FROM t"
              + " WHERE $W AND \"key\" IN ($K, -4, 150) GROUP BY 1",
          "TIME_FLOOR(__time, 'PT10S'), SUM(amount) FROM t WHERE $W AND \"key\" = $K GROUP BY 1",
          "TIME_FLOOR(__time, 'PT5M'), flag, COUNT(amount) FROM t WHERE $W GROUP BY 1, 2",
          "\"key\", SUM(amount) FROM t WHERE $W GROUP BY 1 ORDER BY 2 DESC LIMIT 5",
          "text, COUNT(DISTINCT \"key\"), MAX(text) FROM t WHERE $W AND flag GROUP BY 1",
          "text, SUM(amount) FROM t WHERE $W AND \"key\" = $K AND flag GROUP BY 1",
          "\"key\", SUM(amount) FROM t WHERE $W AND text IN ($T, 'none') GROUP BY 1",
          "flag, COUNT(*) FROM t WHERE $W AND text = $T AND \"key\" > $K GROUP BY 1",
          "flag, COUNT(*) FROM t WHERE $W AND text >= $T AND text LIKE 'a%' GROUP BY 1",
          "COUNT(*) FILTER (WHERE __time < $B), SUM(CASE WHEN flag THEN amount ELSE $K END)"
              + " FROM t WHERE $W",
          "flag, SUM(wide) FROM t WHERE $W AND \"key\" = $K GROUP BY 1",
          "text, COUNT(*) FROM t WHERE $W AND amount = $K GROUP BY 1",
          "text, COUNT(*) FROM t WHERE $W AND \"key\" = $K AND amount IN (7, 99, 1234) GROUP BY 1",
          "unset, SUM(100 / (\"key\" - 190 - $K)) FROM t WHERE $W GROUP BY 1");

  private static final List<List<String>> CLUSTERINGS =
      List.of(List.of("key"), List.of("text", "key"), List.of("key"), List.of());

  private final Random random = new Random(0);

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void answersEqualPlainOnesWhileTheTableChanges(int seed) {
    random.setSeed(seed);
    StoreRig store = new StoreRig(random, seed % 3 == 0 ? 0 : ROOMY, ROOMY);
    store.alter(CLUSTERINGS.get(seed % CLUSTERINGS.size()));
    fill(store, 100);
    long[] times = random.longs(4, START - HOUR, END + HOUR).toArray();
    store.append(hourOf(times[0]), LARGE);
    store.append(hourOf(times[2]), 20_000);
    long keyless = store.schema().keyColumn() < 0 ? Slots.ALL : 0;
    for (String shape : SHAPES) {
      long slots = random.nextInt(3) == 0 ? random.nextLong() | keyless : Slots.ALL;
      for (int repeat = 0; repeat < 30; repeat++) {
        String sql = fill(shape, times);
        assertThat(store.ask(sql, slots, true))
            .as("seed %d: %s", seed, sql)
            .isEqualTo(store.truth(sql, slots));
        if (repeat % 4 == 0) {
          store.pass(REVIEW.multipliedBy(random.nextInt(1, 12)));
        } else if (random.nextInt(3) == 0) {
          change(store, times);
        }
      }
      assertThat(store.layouts()).isNotEmpty();
    }
    assertThat(store.layouts().stream().mapToLong(LayoutUse::summaries).sum()).isGreaterThan(5);
  }

  @Test
  void aStoreWithNoLayoutDerivesItsFirstWellWithinASecond() {
    StoreRig store = new StoreRig(random, 0, ROOMY);
    IntStream.range(0, 3).forEach(_ -> store.append(START, 5_000));
    String sql = "SELECT text, SUM(amount) FROM t GROUP BY 1";
    IntStream.range(0, 2 * LayoutPlanner.MIN_QUERIES).forEach(_ -> store.readBy(sql));

    store.pass(REVIEW.dividedBy(2));

    assertThat(store.readBy(sql).segments()).isEqualTo(1);
  }

  @Test
  void aLongWindowOnOneKeyIsReadFromFewSummaries() {
    StoreRig store = fill(new StoreRig(random, 0, ROOMY), 300);
    String sql = "SELECT text, SUM(amount) FROM t WHERE \"key\" = -4 GROUP BY 1";
    assertThat(store.readBy(sql).segments()).isEqualTo(HOURS);
    choose(store, sql);
    ScanStats read = store.readBy(sql);
    assertThat(read.segments()).isLessThanOrEqualTo(4);
    assertThat(read.rawRows()).isZero();
    assertThat(read.projectionRows()).as("while other summaries wait").isGreaterThan(HOURS);

    choose(store, sql);
    assertThat(store.readBy(sql).projectionRows()).isLessThan(100);
    assertThat(store.ask(sql, Slots.ALL, true)).isEqualTo(store.truth(sql, Slots.ALL));
  }

  @Test
  void onlyAReplacedBucketIsReadFromItsFilesUntilTheSummaryIsMadeAgain() {
    StoreRig store = fill(new StoreRig(random, 0, ROOMY), 100);
    String sql = "SELECT text, SUM(amount) FROM t GROUP BY 1";
    choose(store, sql);
    store.replace(START + 70 * HOUR, 50);
    store.append(START + 20 * HOUR, 7);
    assertThat(store.readBy(sql).rawRows()).isEqualTo(57);
    assertThat(store.ask(sql, Slots.ALL, true)).isEqualTo(store.truth(sql, Slots.ALL));
    choose(store, sql);
    store.pass(SettledFiles.AGE);
    choose(store, sql);
    assertThat(store.readBy(sql).rawRows()).as("before that would pay").isEqualTo(57);
    IntStream.range(0, 100).forEach(_ -> choose(store, sql));
    assertThat(store.readBy(sql).rawRows()).isZero();
  }

  @Test
  void aSummaryThatWasSoonSpoiledIsMadeAgainOnlyOnceItsWholeCostWasWasted() {
    StoreRig store = new StoreRig(random, 0, ROOMY);
    String sql = "SELECT text, SUM(amount) FROM t GROUP BY 1";
    for (int version = 0; version < 2; version++) {
      store.drop(START);
      IntStream.range(0, 3).forEach(_ -> store.append(START, 5_000));
      choose(store, sql);
      assertThat(store.readBy(sql).segments()).isEqualTo(version == 0 ? 1 : 3);
    }
    IntStream.range(0, 4).forEach(_ -> choose(store, sql));
    assertThat(store.readBy(sql).segments()).isEqualTo(1);
  }

  @Test
  void aRaggedEndOnAllKeysReadsASecondOfRawRows() {
    StoreRig store = new StoreRig(random, 0, ROOMY);
    RowBatch rows = SampleRows.random(random, LARGE, START);
    Arrays.setAll(rows.column(0).values(), _ -> START + random.nextInt(200_000));
    store.append(START, rows);
    String sql =
        "SELECT \"key\", SUM(amount) FROM t WHERE " + since(START + 61_234) + " GROUP BY 1";
    choose(store, sql);
    assertThat(store.readBy(sql).rawRows()).isLessThan(LARGE / 200 * 12 / 10);
    assertThat(store.ask(sql, Slots.ALL, true)).isEqualTo(store.truth(sql, Slots.ALL));
  }

  @Test
  void aNewVersionHasItsSecondsThoughAFileOfLateRowsDidNotShrinkToThem() {
    StoreRig store = new StoreRig(random, 0, ROOMY);
    RowBatch sparse = SampleRows.random(random, LARGE, START);
    Arrays.setAll(sparse.column(0).values(), _ -> START + random.nextLong(4 * MINUTE));
    Arrays.setAll(
        sparse.column(1).values(), row -> sparse.isNull(1, row) ? 0 : random.nextInt(20_000));
    store.append(START, sparse);
    String sql =
        "SELECT \"key\", SUM(amount) FROM t WHERE " + since(START + 61_234) + " GROUP BY 1";
    choose(store, sql);

    store.warmNewFiles();
    store.drop(START);
    RowBatch dense = SampleRows.random(random, LARGE, START);
    Arrays.setAll(dense.column(0).values(), _ -> START + random.nextInt(200_000));
    store.append(START, dense);

    assertThat(store.readBy(sql).rawRows()).isLessThan(LARGE / 200 * 12 / 10);
    assertThat(store.ask(sql, Slots.ALL, true)).isEqualTo(store.truth(sql, Slots.ALL));
  }

  /** Sorted by key and time, by time alone, and so that times cannot be searched. */
  @ParameterizedTest
  @CsvSource({"key, true", "key, false", "'', false", "key text, true", "key text, false"})
  void secondsAreRolledUpOnlyNearAWindowsEndAndFollowIt(String clusterBy, boolean oneKey) {
    StoreRig store = new StoreRig(random, 0, ROOMY);
    store.alter(clusterBy.isEmpty() ? List.of() : List.of(clusterBy.split(" ")));
    RowBatch rows = SampleRows.random(random, LARGE, START);
    Arrays.setAll(rows.column(0).values(), _ -> START + random.nextLong(20 * MINUTE));
    Arrays.setAll(rows.column(1).values(), row -> rows.isNull(1, row) ? 0 : random.nextInt(3));
    store.append(START, rows);
    LongFunction<String> from =
        millis ->
            "SELECT \"key\", SUM(amount), MIN(amount) FROM t WHERE %s %s GROUP BY 1"
                .formatted(since(START + millis), oneKey ? "AND \"key\" = 1" : "");
    long twoSeconds = LARGE / 600;

    for (long start = 61_234; start < 11 * MINUTE; start += 40_000) {
      choose(store, from.apply(start));
      store.pass(Duration.ofSeconds(39));
      for (int other = 0; other < 3; other++) {
        String sql = from.apply(Math.max(0, start + random.nextLong(-2 * MINUTE, 6 * MINUTE)));
        assertThat(store.ask(sql, Slots.ALL, true))
            .as(sql)
            .isEqualTo(store.ask(sql, Slots.ALL, false));
      }
      if (clusterBy.length() <= 3) {
        assertThat(store.readBy(from.apply(start + 40_000)).rawRows()).isLessThan(twoSeconds);
      }
    }
    if (clusterBy.length() <= 3) {
      assertThat(store.readBy(from.apply(19 * MINUTE + 1_234)).rawRows())
          .isGreaterThan(5 * twoSeconds);
    }
  }

  @Test
  void aRareRaggedEndOnOneKeyHasNothingDerivedForIt() {
    StoreRig store = new StoreRig(random, 0, ROOMY);
    RowBatch rows = SampleRows.random(random, LARGE, START);
    Arrays.setAll(rows.column(1).values(), row -> rows.isNull(1, row) ? 0 : 7);
    store.append(START, rows);
    String sql = "SELECT flag, SUM(amount) FROM t WHERE \"key\" = 7 AND %s GROUP BY 1";
    String ragged = sql.formatted(since(START + 30 * MINUTE));
    for (int round = 0; round < 10; round++) {
      choose(store, sql.formatted(since(START)));
      assertThat(store.readBy(ragged).rawRows()).isPositive();
      store.pass(Duration.ofSeconds(10));
    }

    choose(store, ragged);
    assertThat(store.readBy(ragged).rawRows()).isZero();
  }

  @Test
  void aFileThatIsPartlyCachedIsRolledUpOnceQueriesKeepReadingIt(@TempDir Path folder) {
    StoreRig store = onEmptyDisk(folder);
    RowBatch rows = SampleRows.random(random, LARGE, START);
    Arrays.setAll(rows.column(1).values(), row -> rows.isNull(1, row) ? 0 : 7);
    store.append(START, rows);
    String sql = "SELECT flag, SUM(amount) FROM t WHERE \"key\" = 7 AND unset IS NULL GROUP BY 1";

    IntStream.range(0, LayoutPlanner.MIN_QUERIES).forEach(_ -> store.readBy(sql));
    store.pass(REVIEW);
    assertThat(store.readBy(sql).rawRows()).isPositive();
    IntStream.range(0, 3).forEach(_ -> choose(store, sql));

    assertThat(store.readBy(sql).rawRows()).isZero();
    assertThat(store.ask(sql, Slots.ALL, true)).isEqualTo(store.truth(sql, Slots.ALL));
  }

  @Test
  void queriesOnAllKeysGetASummaryOfFilesThatArePartlyCached(@TempDir Path folder) {
    StoreRig store = onEmptyDisk(folder);
    IntStream.range(0, 5).forEach(_ -> store.append(START, 30_000));
    String sql = "SELECT text, SUM(amount) FROM t GROUP BY 1";

    choose(store, sql);

    assertThat(store.readBy(sql).segments()).isEqualTo(1);
    assertThat(store.ask(sql, Slots.ALL, true)).isEqualTo(store.truth(sql, Slots.ALL));
  }

  private StoreRig onEmptyDisk(Path folder) {
    var objects = new MemoryObjectStore();
    var copies = new DiskCopies(objects, folder, new PagePool(ROOMY), 0);
    StoreRig store =
        new StoreRig(random, 0, ROOMY, new StoreRig.Storage(objects, copies, ROOMY, Runnable::run));
    store.loadNothing();
    return store;
  }

  @Test
  void aWindowThatSlidesOverAllKeysReadsNoFile() {
    StoreRig store = new StoreRig(random, 0, ROOMY);
    for (int file = 0; file < 5; file++) {
      RowBatch rows = SampleRows.random(random, LARGE, START);
      long first = START + 50_000 + 3_000L * file;
      Arrays.setAll(rows.column(0).values(), _ -> first + random.nextInt(40_000));
      store.append(START, rows);
    }
    int withoutFiles = 0;
    for (long from = START + 48_000; from < START + 68_000; from += random.nextInt(400)) {
      String sql =
          "SELECT \"key\", TIME_FLOOR(__time, 'PT1M'), SUM(amount) FROM t WHERE %s AND __time < MILLIS_TO_TIMESTAMP(%d) GROUP BY 1, 2"
              .formatted(since(from), from + 20_000);
      assertThat(store.ask(sql, Slots.ALL, true))
          .as(sql)
          .isEqualTo(store.ask(sql, Slots.ALL, false));
      withoutFiles += store.readBy(sql).rawRows() == 0 ? 1 : 0;
      if (random.nextInt(4) == 0) {
        store.pass(REVIEW);
      }
    }
    assertThat(withoutFiles).isGreaterThan(30);

    String sql =
        "SELECT \"key\", SUM(amount) FROM t WHERE " + since(START + 60_000) + " GROUP BY 1";
    for (int late = 0; late < 3; late++) {
      store.append(START, 100);
    }
    for (int round = 0; round < 3; round++) {
      choose(store, sql);
      store.pass(SettledFiles.AGE);
    }
    assertThat(store.readBy(sql).rawRows()).isZero();
    assertThat(store.ask(sql, Slots.ALL, true)).isEqualTo(store.truth(sql, Slots.ALL));
    store.dropNewest(START);
    assertThat(store.readBy(sql).segments()).as("only late rows are read from files").isLessThan(9);
    assertThat(store.readBy(sql).rawRows()).isBetween(1L, 200L);
    assertThat(store.ask(sql, Slots.ALL, true)).isEqualTo(store.truth(sql, Slots.ALL));
  }

  @Test
  void aSummaryOfAllKeysByTheMinuteFitsTheHeapThatItsRowsAreAllowed() {
    StoreRig store = new StoreRig(random, 0, ROOMY);
    for (int file = 0; file < 3; file++) {
      RowBatch rows = SampleRows.random(random, 300_000, START);
      Arrays.setAll(
          rows.column(1).values(), row -> rows.isNull(1, row) ? 0 : random.nextInt(30_000));
      store.append(START, rows);
    }
    String sql =
        "SELECT \"key\", SUM(amount) FROM t WHERE " + since(START + 60_000) + " GROUP BY 1";
    choose(store, sql);
    assertThat(store.readBy(sql).rawRows()).isZero();
  }

  @Test
  void oneLayoutServesWhicheverSlotsAStoreIsAskedFor() {
    StoreRig store = fill(new StoreRig(random, ROOMY, ROOMY), 100);
    store.follow(Slots.ALL >>> 16);
    String sql = "SELECT \"key\", SUM(amount) FROM t GROUP BY 1";
    for (int round = 0; round < 5 * LayoutPlanner.MIN_QUERIES; round++) {
      long slots = round % 4 == 0 ? Slots.ALL >>> 16 : random.nextLong() >>> 16;
      assertThat(store.ask(sql, slots, true)).isEqualTo(store.truth(sql, slots));
      store.pass(REVIEW);
    }
    assertThat(store.layouts()).singleElement().matches(use -> use.summaries() > 0);
    assertThat(store.segmentsReadBy(sql, Slots.ALL >>> 20)).isZero();
  }

  @Test
  void aNewVersionHasItsRollupsBeforeItsFirstQuery() {
    StoreRig store = new StoreRig(random, 0, ROOMY);
    store.append(START, LARGE);
    String sql = "SELECT flag, SUM(amount) FROM t WHERE \"key\" = -4 GROUP BY 1";
    choose(store, sql);
    store.warmNewFiles();
    store.replace(START, LARGE);
    assertThat(store.readBy(sql).rawRows()).isZero();
    assertThat(store.ask(sql, Slots.ALL, true)).isEqualTo(store.truth(sql, Slots.ALL));
  }

  @Test
  void aFilterOnAnotherColumnGetsASecondSortOrder() {
    StoreRig store = new StoreRig(random, 0, ROOMY);
    store.append(START, LARGE);
    String sql =
        "SELECT text, COUNT(*) FROM t WHERE amount = 17 AND " + since(START + 1) + " GROUP BY 1";
    choose(store, sql);
    ScanStats read = store.readBy(sql);
    assertThat(read.rawRows() + read.projectionRows()).isLessThan(10);
  }

  @Test
  void aRareQueryChoosesNothingAndAnUnusedLayoutIsDropped() {
    StoreRig store = fill(new StoreRig(random, 0, ROOMY), 100);
    String sql = "SELECT text, SUM(amount) FROM t GROUP BY 1";
    for (int i = 0; i < 2 * LayoutPlanner.MIN_QUERIES; i++) {
      store.readBy(sql);
      store.pass(Duration.ofMinutes(2));
    }
    assertThat(store.layouts()).isEmpty();
    choose(store, sql);
    assertThat(store.layouts())
        .extracting(LayoutUse::sortedBy)
        .containsExactly(List.of("__time", "text"));
    store.pass(Demand.BUCKET_MEMORY.plusSeconds(5));
    assertThat(store.layouts()).isEmpty();
  }

  @Test
  void aFullBudgetKeepsAllThroughAPause() {
    StoreRig store = fill(new StoreRig(random, 0, CRAMPED), 300);
    choose(store, BULKY);
    long read = store.readBy(BULKY).rawRows();
    assertThat(read).isBetween(300L, 300L * (HOURS - 1));

    store.pass(Duration.ofMinutes(2));

    assertThat(store.readBy(BULKY).rawRows()).isEqualTo(read);
  }

  @Test
  void aBusyLayoutMakesWayForOneThatIsWorthMoreAndThenBothStay() {
    StoreRig store = fill(new StoreRig(random, 0, CRAMPED), 300);
    String lean = "SELECT flag, COUNT(*) FROM t GROUP BY 1";
    choose(store, BULKY);
    for (int second = 0; second < 150; second++) {
      store.readBy(BULKY);
      choose(store, lean);
      if (second > 5) {
        assertThat(store.readBy(lean).rawRows()).as("in second %d", second).isZero();
      }
    }

    assertThat(store.layouts()).filteredOn(use -> use.bytes() > 0).hasSize(2);
    assertThat(store.ask(BULKY, Slots.ALL, true)).isEqualTo(store.truth(BULKY, Slots.ALL));
    assertThat(store.readBy(BULKY).rawRows()).as("past the bound").isGreaterThanOrEqualTo(300L);
  }

  @Test
  void aSummaryOutlastsItsFilesPlacesInTheCache() {
    StoreRig store = fill(new StoreRig(random, 0, ROOMY), 100);
    String sql = "SELECT text, SUM(amount) FROM t GROUP BY 1";
    choose(store, sql);

    IntStream.range(0, 100).forEach(_ -> store.unloadFiles());
    IntStream.range(0, 3).forEach(_ -> choose(store, sql));

    assertThat(store.readBy(sql).rawRows()).isZero();
    assertThat(store.ask(sql, Slots.ALL, true)).isEqualTo(store.truth(sql, Slots.ALL));
  }

  @Test
  void aTableTooLargeForOneReviewIsSummarizedAndKeptInStep() {
    StoreRig store = new StoreRig(random, 0, ROOMY);
    int hours = 3 * GroupRota.FILES_EACH_REVIEW;
    IntStream.range(0, hours).forEach(hour -> store.append(START + hour * HOUR, 2));
    String sql = "SELECT flag, SUM(amount) FROM t GROUP BY 1";
    IntStream.range(0, 8).forEach(_ -> choose(store, sql));
    assertThat(store.readBy(sql).rawRows()).isZero();

    store.replace(START + 70 * HOUR, 5);
    assertThat(store.ask(sql, Slots.ALL, true)).isEqualTo(store.truth(sql, Slots.ALL));
    IntStream.range(0, 8).forEach(_ -> choose(store, sql));
    assertThat(store.readBy(sql).rawRows()).isZero();
  }

  /** The rig derives in a third of a GiB. */
  @ParameterizedTest
  @ValueSource(ints = {20, 20_000})
  void aSummaryIsMadeOnlyIfItsStringsFitTheHeapForDeriving(int length) {
    StoreRig store = new StoreRig(random, 0, ROOMY);
    for (int hour = 0; hour < 4; hour++) {
      RowBatchBuilder rows = new RowBatchBuilder(store.schema().types());
      for (int row = 0; row < 1_000; row++) {
        rows.putLong(0, START + hour * HOUR);
        rows.putString(2, hour + "/" + row + "x".repeat(length));
        rows.endRow();
      }
      store.append(START + hour * HOUR, rows.build());
    }
    String sql = "SELECT COUNT(*) FROM t WHERE text LIKE '%/7x%'";
    choose(store, sql);
    choose(store, sql);

    assertThat(store.layouts().getFirst().summaries()).isEqualTo(length == 20 ? 1 : 0);
    assertThat(store.ask(sql, Slots.ALL, true).rows()).containsExactly("[4]");
  }

  private static void choose(StoreRig store, String sql) {
    for (int i = 0; i < LayoutPlanner.MIN_QUERIES; i++) {
      store.readBy(sql);
    }
    store.pass(REVIEW);
  }

  private static StoreRig fill(StoreRig store, int rowsEachHour) {
    for (int hour = 0; hour < HOURS; hour++) {
      store.append(START + hour * HOUR, rowsEachHour);
    }
    return store;
  }

  private void change(StoreRig store, long[] times) {
    long hour =
        hourOf(random.nextBoolean() ? times[1 + random.nextInt(3)] : random.nextLong(START, END));
    if (hour == hourOf(times[0])) {
      return; // Its large file is slow to make again.
    }
    switch (random.nextInt(8)) {
      case 0, 1 -> store.replace(hour, 100);
      case 2 -> store.drop(hour);
      case 3 -> store.addColumn();
      default -> store.append(random.nextBoolean() ? hour : hourOf(times[0]), 30);
    }
  }

  private String fill(String shape, long[] times) {
    long one = near(times[random.nextInt(2)]);
    long other = near(times[random.nextInt(4)]);
    String window = since(Math.min(one, other));
    if (random.nextBoolean()) {
      window += " AND __time < MILLIS_TO_TIMESTAMP(" + Math.max(one, other) + ")";
    }
    return "SELECT "
        + shape
            .replace("$W", window)
            .replace("$B", "MILLIS_TO_TIMESTAMP(" + other + ")")
            .replace("$T", List.of("'a'", "'ab'", "'日本'", "''").get(random.nextInt(4)))
            .replace("$K", Integer.toString(random.nextInt(-4, random.nextBoolean() ? 0 : 90)));
  }

  private long near(long time) {
    return switch (random.nextInt(5)) {
      case 0 -> hourOf(time) + random.nextInt(-1, 2);
      case 1 -> Granularity.MINUTE.floor(time) + random.nextInt(-1, 2);
      case 2 -> time + random.nextLong(-HOUR, HOUR);
      default -> time + random.nextInt(60_000);
    };
  }

  private static long hourOf(long time) {
    return Granularity.HOUR.floor(time);
  }

  private static String since(long time) {
    return "__time >= MILLIS_TO_TIMESTAMP(" + time + ")";
  }
}
