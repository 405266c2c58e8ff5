package io.varve.store.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.ErrorCode;
import io.varve.objects.MemoryObjectStore;
import io.varve.schema.Granularity;
import io.varve.schema.Projection;
import io.varve.schema.Slots;
import io.varve.segment.SampleRows;
import io.varve.segment.bytes.PagePool;
import io.varve.segment.bytes.Presence;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.RowBatchBuilder;
import io.varve.store.StoreRig;
import io.varve.store.cache.DiskCopies;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store that has none of its table fetches what each query reads, and little else. */
final class RangeReadsTest {
  private static final long HOUR = Granularity.HOUR.millis();
  private static final int ROWS = 150_000;
  private static final String ONE_KEY =
      "SELECT sum(amount), count(wide) FROM t WHERE key = 150 AND \"real\" > 0";

  private static final List<String> FILTERS =
      List.of(
          "key = #",
          "key IN (#, #, #)",
          "key IN (3, 4)",
          "key BETWEEN 20 AND #",
          "key > #",
          "key <> #",
          "key IS NULL",
          "text = 'a'",
          "text IN ('a', 'none')",
          "text <> 'a'",
          "text LIKE '%a%'",
          "text > 'a'",
          "flag",
          "amount < #",
          "wide > 0",
          "\"real\" > 0",
          "__time >= @",
          "__time < @",
          "__time BETWEEN @ AND @",
          "key = # AND __time >= @",
          "key = # AND __time BETWEEN @ AND @");

  private static final List<String> QUERIES =
      List.of(
          "SELECT count(*), sum(amount) FROM t WHERE ?",
          "SELECT TIME_FLOOR(__time, 'PT5M'), sum(amount) FROM t WHERE ? GROUP BY 1",
          "SELECT text, flag, sum(amount) FROM t WHERE ? GROUP BY 1, 2",
          "SELECT key, max(wide), count(unset) FROM t WHERE ? GROUP BY 1",
          "SELECT min(__time), count(DISTINCT text) FROM t WHERE ?",
          "SELECT amount FROM t WHERE ? ORDER BY amount DESC LIMIT 5",
          "SELECT __time FROM t WHERE ? ORDER BY __time DESC LIMIT 5");

  private final Path folder;
  private final AtomicInteger requests = new AtomicInteger();
  private final AtomicLong bytes = new AtomicLong();
  private final MemoryObjectStore objects =
      new MemoryObjectStore() {
        @Override
        public synchronized byte[] get(String key, long offset, int length) {
          requests.incrementAndGet();
          bytes.addAndGet(length);
          return super.get(key, offset, length);
        }
      };

  private final List<DiskCopies> runs = new ArrayList<>();

  RangeReadsTest(@TempDir Path folder) {
    this.folder = folder;
  }

  @ParameterizedTest
  @ValueSource(strings = {"key", "text", "key,text", "flag,amount", "wide", ""})
  void everyPageThatAQueryReadsWasFetchedAhead(String clusterBy) {
    Random random = new Random(clusterBy.hashCode());
    RowBatch rows = SampleRows.random(random, ROWS / 3, 0);
    for (int round = 0; round < 100; round++) {
      StoreRig store = start(folder.resolve("run" + round), Long.MAX_VALUE);
      store.alter(
          clusterBy.isEmpty() ? List.of() : List.of(clusterBy.split(",")),
          store.schema().projections().toArray(Projection[]::new));
      store.append(0, rows);
      String sql = randomQuery(random);
      long slots = random.nextInt(4) == 0 && !clusterBy.isEmpty() ? random.nextLong() : Slots.ALL;

      StoreRig.Answer answer = store.ask(sql, slots, random.nextInt(8) > 0);

      assertThat(answer.error()).as(sql).isNull();
      assertThat(answer).as(sql).isEqualTo(store.truth(sql, slots));
      assertThat(runs.getLast().stalls()).as(sql).isZero();
    }
  }

  @Test
  void oneKeysRowsTakeAFewRequestsAndOnlyOnce() {
    StoreRig store = withHours(1, Long.MAX_VALUE);

    expectRight(store, ONE_KEY);
    assertThat(requests.getAndSet(0)).isBetween(3, 9);
    assertThat(bytes.get()).isLessThan(objects.get("data/1-0").length / 10);

    expectRight(store, ONE_KEY);
    assertThat(requests).hasValue(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"text", "key"})
  void aStringIsLookedUpWithoutTheRestOfALargeDictionary(String clusterBy) {
    RowBatchBuilder rows = new RowBatchBuilder(SampleRows.schema(List.of()).types());
    for (int row = 0; row < 60_000; row++) {
      rows.putLong(0, row);
      rows.putLong(1, row % 7);
      rows.putString(2, nameOf(row));
      rows.endRow();
    }
    RowBatch batch = rows.build();
    Random random = new Random(clusterBy.hashCode());
    long fetched = 0;
    for (int round = 0; round < 12; round++) {
      StoreRig store = start(folder.resolve("run" + round), Long.MAX_VALUE);
      store.alter(List.of(clusterBy));
      store.append(0, batch);
      String names =
          random
              .ints(1 + round % 3, 0, 70_000)
              .mapToObj(each -> "'" + nameOf(each) + "'")
              .collect(Collectors.joining(", "));
      String sql = "SELECT count(*), sum(key) FROM t WHERE text IN (" + names + ")";
      StoreRig.Answer truth = store.truth(sql, Slots.ALL);
      bytes.set(0);

      assertThat(store.ask(sql, Slots.ALL, true)).isEqualTo(truth);
      fetched += bytes.get();
      expectRight(store, "SELECT text FROM t WHERE text IN (" + names + ")");
      assertThat(runs.getLast().stalls()).as(sql).isZero();
    }
    assertThat(fetched / 12).as("of 4 MB, on average").isLessThan(1 << 20);
  }

  private static String nameOf(int number) {
    return "a name that is long enough to fill pages/" + number * 0x9E3779B1;
  }

  @Test
  void aKeysSmallRollupTakesOneRequestAndOtherKeysFilesNone() {
    StoreRig store = start(folder, Long.MAX_VALUE);
    RowBatch rows = SampleRows.random(new Random(1), ROWS, 0);
    for (long key : List.of(-4L, -3L, -2L)) {
      store.append(
          0, rows.take(IntStream.range(0, ROWS).filter(row -> rows.get(1, row) == key).toArray()));
    }

    expectRight(
        store, "SELECT TIME_FLOOR(__time, 'PT1M'), sum(amount) FROM t WHERE key = -4 GROUP BY 1");

    assertThat(requests).hasValue(1);
    assertThat(bytes.get()).isLessThan(2L * Presence.PAGE_BYTES);
  }

  @Test
  void aWindowThatSlidesFindsAnyKeysPagesAheadOfIt() {
    StoreRig store = withHours(2, Long.MAX_VALUE);
    String sql =
        "SELECT max(wide) FROM t WHERE key IN (%d, %d) AND __time >= MILLIS_TO_TIMESTAMP(%d)";
    for (int second = 10; second > 0; second--) {
      expectRight(store, sql.formatted(150, 170, HOUR - second * 1_000L));
    }
    assertThat(bytes.getAndSet(0)).isLessThan(objects.get("data/1-0").length);

    expectRight(store, sql.formatted(2, 30, HOUR - 500));
    expectRight(store, sql.formatted(5, 70, HOUR + 5_000));

    assertThat(bytes).hasValue(0);
  }

  @Test
  void pagesSurviveARestartAndDamagedOnesAreFetchedAgain() throws IOException {
    expectRight(withHours(1, Long.MAX_VALUE), ONE_KEY);
    long fetched = bytes.getAndSet(0);

    expectRight(withHours(1, Long.MAX_VALUE), ONE_KEY);
    assertThat(bytes).hasValue(0);

    try (FileChannel copy =
        FileChannel.open(folder.resolve("data%2F1-0@0"), StandardOpenOption.WRITE)) {
      copy.write(ByteBuffer.allocate(objects.get("data/1-0").length));
    }
    expectRight(withHours(1, Long.MAX_VALUE), ONE_KEY);
    assertThat(bytes).hasValue(fetched);
  }

  @Test
  void aDamagedRangeFailsTheQueryAndIsNotKept() {
    StoreRig store = withHours(1, Long.MAX_VALUE);
    byte[] intact = objects.get("data/1-0");
    byte[] damaged = intact.clone();
    for (int at = 5 * Presence.PAGE_BYTES;
        at < intact.length - 5 * Presence.PAGE_BYTES;
        at += Presence.PAGE_BYTES) {
      damaged[at] ^= 1;
    }
    objects.put("data/1-0", damaged);
    assertThat(store.ask(ONE_KEY, Slots.ALL, true).error()).isEqualTo(ErrorCode.DAMAGED);

    objects.put("data/1-0", intact);
    expectRight(store, ONE_KEY);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aLongScanOfTheSameFilesLeavesTheirBusyPagesAndStaysWithinTheDisk() {
    long capacity = 8 << 20;
    StoreRig store = withHours(12, capacity);
    for (int round = 0; round < 3; round++) {
      expectRight(store, ONE_KEY);
    }
    bytes.set(0);
    expectRight(store, "SELECT count(wide), max(\"real\"), max(wide) FROM t WHERE \"real\" > 0");
    assertThat(bytes.getAndSet(0)).isGreaterThan(3 * capacity);

    expectRight(store, ONE_KEY);

    assertThat(bytes).hasValue(0);
    assertThat(SmallCacheTest.bytesOnDisk(folder)).isBetween(capacity / 2, capacity * 11 / 10);
  }

  private static void expectRight(StoreRig store, String sql) {
    assertThat(store.ask(sql, Slots.ALL, true))
        .isEqualTo(store.truth(sql, Slots.ALL))
        .extracting(StoreRig.Answer::error)
        .isNull();
  }

  private StoreRig withHours(int hours, long cacheBytes) {
    StoreRig store = start(folder, cacheBytes);
    for (int hour = 0; hour < hours; hour++) {
      store.append(hour * HOUR, ROWS);
    }
    return store;
  }

  private StoreRig start(Path place, long cacheBytes) {
    runs.add(new DiskCopies(objects, place, new PagePool(4 << 20), 0));
    StoreRig store =
        new StoreRig(
            new Random(1),
            0,
            0,
            new StoreRig.Storage(objects, runs.getLast(), cacheBytes, Runnable::run));
    store.loadNothing();
    return store;
  }

  private static String randomQuery(Random random) {
    String filter =
        random
            .ints(1 + random.nextInt(3), 0, FILTERS.size())
            .mapToObj(FILTERS::get)
            .collect(Collectors.joining(" AND "));
    String sql = QUERIES.get(random.nextInt(QUERIES.size())).replace("?", filter);
    return Pattern.compile("[#@]")
        .matcher(sql)
        .replaceAll(mark ->
            mark.group().equals("#")
                ? String.valueOf((long) Math.pow(200, random.nextDouble()) - 5)
                : "MILLIS_TO_TIMESTAMP(" + random.nextLong(HOUR) + ")");
  }
}
