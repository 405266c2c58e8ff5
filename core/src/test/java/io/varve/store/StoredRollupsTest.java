package io.varve.store;

import static io.varve.segment.SampleRows.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Interval;
import io.varve.base.Suspects;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.Projection;
import io.varve.schema.ShardRange;
import io.varve.schema.Slots;
import io.varve.schema.TableSchema;
import io.varve.segment.SampleRows;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.Rollups;
import io.varve.timeline.StoredRollup;
import io.varve.timeline.catalog.CatalogImage;
import io.varve.timeline.command.Command;
import io.varve.worker.Rig;
import io.varve.worker.env.Run;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What workers build, as a store reads it. */
final class StoredRollupsTest {
  /** The first 32 days end with hour 767. */
  private static final int FIRST_HOUR = 730;

  private static final int END_HOUR = 800;
  private static final List<ShardRange> WHOLE = List.of(ShardRange.whole(Slots.ALL));

  private static final Projection[] PROJECTIONS = {
    new Projection(Granularity.MINUTE, List.of("key"), List.of("amount")),
    new Projection(Granularity.MINUTE, List.of("flag"), List.of("amount")),
    new Projection(Granularity.HOUR, List.of("key", "text"), List.of("amount", "key")),
    new Projection(Granularity.HOUR, List.of("text"), List.of("real")),
    new Projection(Granularity.DAY, List.of("flag"), List.of("wide")),
    new Projection(Granularity.MINUTE, List.of("text"), List.of("amount"), List.of("text")),
    new Projection(Granularity.HOUR, List.of("key", "flag"), List.of("amount"), List.of("flag"))
  };

  private static final String BY_DAY =
      "SELECT TIME_FLOOR(__time, 'P1D', NULL, 'Asia/Kolkata'), SUM(amount) FROM t WHERE key = -3 GROUP BY 1";

  private final Random random = new Random(7);
  private final Rig rig;
  private final FollowingStore store;

  StoredRollupsTest(@TempDir Path scratch) {
    rig = new Rig(scratch);
    store = new FollowingStore(rig);
  }

  @ParameterizedTest
  @ValueSource(strings = {"key", "text", ""})
  void everyAnswerIsThatOfTheRawRowsHoweverTheShardsAreDivided(String key) {
    fill(key.isEmpty() ? List.of() : List.of(key), 400, PROJECTIONS);
    assertThat(built())
        .extracting(each -> Rollups.lengthOf(each.span()))
        .containsAll(Rollups.LENGTHS);
    long fromRollups = 0;
    for (int round = 0; round < 8; round++) {
      change();
      List<ShardRange> legs = randomLegs();
      FollowingStore cold = new FollowingStore(rig);
      cold.publish(legs, false);
      FollowingStore other = new FollowingStore(rig);
      other.publish(legs, random.nextBoolean());
      for (int i = 0; i < 25; i++) {
        String sql = randomQuery();
        List<String> truth = store.truth(sql);
        rig.reads.clear();
        for (int repeat = 0; repeat < 3; repeat++) {
          assertThat(cold.ask(sql, legs, other)).as("%s in %s", sql, legs).isEqualTo(truth);
        }
        fromRollups += rollupObjects().stream().anyMatch(rig.reads::contains) ? 1 : 0;
      }
    }
    assertThat(fromRollups).as("queries that fetched a rollup").isGreaterThan(12);
  }

  @Test
  void sketchesAreThoseOfTheRawRowsThoughOnlySomeValuesAreKept() {
    fill(
        List.of("flag"),
        2_000,
        new Projection(
            Granularity.DAY, List.of("flag"), List.of(), List.of(), List.of("wide", "text")));
    String sql =
        "SELECT flag, DS_THETA(wide), DS_THETA(wide, 64), APPROX_COUNT_DISTINCT(wide), APPROX_COUNT_DISTINCT(wide, 7), COUNT(*) FROM t GROUP BY 1";
    assertThat(fetchedBy(sql)).isNotEmpty().isSubsetOf(rollupObjects());
    assertThat(fetchedBy("SELECT DS_THETA(text) FROM t")).isNotEmpty().isSubsetOf(rollupObjects());
    assertThat(built().stream().flatMap(each -> each.layers().stream()))
        .filteredOn(layer -> layer.shape().grain() == Rollups.LENGTHS.getLast())
        .anyMatch(layer -> layer.rows() > 3 * 4_096)
        .allMatch(layer -> layer.rows() <= 3 * 8_195);

    change();
    for (String other :
        List.of(
            sql,
            "SELECT COUNT(DISTINCT wide), DS_THETA(wide, 8192) FROM t",
            "SELECT DS_THETA(wide, 8192) FROM t")) {
      assertThat(fetchedBy(other)).isNotEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"wide", "key, wide", "text, flag", "key"})
  void groupsOfGroupsAreExactHoweverTheShardsAreDivided(String keys) {
    fill(List.of("key"), 1_000);
    String sql =
        "SELECT n, COUNT(*), COUNT(DISTINCT least), MAX(least) FROM (SELECT COUNT(*) n, MIN(text) AS least FROM t GROUP BY "
            + keys
            + ") GROUP BY 1";
    for (List<ShardRange> legs : List.of(WHOLE, randomLegs(), randomLegs())) {
      store.publish(legs, false);
      for (int repeat = 0; repeat < 3; repeat++) {
        assertThat(store.ask(sql, legs)).as("%s", legs).isEqualTo(store.truth(sql));
      }
    }
  }

  @Test
  void aLongChartFetchesNoSegmentButThoseOfLateRows() {
    fill(List.of("key"), 1_500, PROJECTIONS);
    rig.append(200, 740);
    String late = rig.bucket(740).committed().getLast().stored().file().key();

    assertThat(fetchedBy(BY_DAY))
        .filteredOn(key -> !rollupObjects().contains(key))
        .containsOnly(late);
    assertThat(fetchedBy(BY_DAY)).hasSizeLessThan(5);
  }

  @Test
  void longerAndLaterRollupsAreMadeWithoutReadingRawRowsAgain() {
    fill(List.of("key"), 1_500, PROJECTIONS[1], PROJECTIONS[2]);
    List<String> old = rig.entries().stream().map(entry -> entry.stored().file().key()).toList();
    List<String> merged =
        rig.bucket(740).committed().stream().map(entry -> entry.stored().file().key()).toList();
    rig.append(100, 740);
    rig.reads.clear();
    rig.loop.run(900_000);

    long rows = rig.visible().rows();
    for (long length : Rollups.LENGTHS) {
      assertThat(
              built().stream()
                  .filter(each -> Rollups.lengthOf(each.span()) == length)
                  .mapToLong(StoredRollup::coveredRows)
                  .sum())
          .isEqualTo(rows);
    }
    assertThat(Run.of(rig.bucket(740).committed())).as("merged, once no cut parts them").hasSize(1);
    assertThat(rig.reads).filteredOn(old::contains).isSubsetOf(merged);
  }

  @Test
  void aProjectionWithItsOwnKeyHasEachValueInOneFileAndGrowsWithoutRawRows() {
    var byText =
        new Projection(
            Granularity.HOUR, List.of("flag", "text"), List.of("amount"), List.of("text"));
    rig.define(SampleRows.schema(List.of("key"), byText));
    IntStream.range(0, 3).forEach(_ -> rig.append(20_000, 0, 1));
    rig.startWorker().buildRollups();
    rig.loop.run(60_000);
    List<String> ofFirstHour =
        rig.bucket(0).committed().stream().map(entry -> entry.stored().file().key()).toList();
    rig.append(20_000, 1);
    rig.reads.clear();
    rig.loop.run(60_000);

    assertThat(rig.reads).doesNotContainAnyElementsOf(ofFirstHour);
    assertThat(built())
        .hasSize(4)
        .flatExtracting(StoredRollup::layers)
        .hasSize(4)
        .allSatisfy(layer ->
            assertThat(layer.files())
                .filteredOn(file -> Slots.contains(file.summary().slots(), Slots.of("ab")))
                .hasSize(1));
    assertThat(fetchedBy("SELECT flag, SUM(amount) FROM t WHERE text = 'ab' GROUP BY 1"))
        .hasSize(1)
        .isSubsetOf(rollupObjects());
  }

  @ParameterizedTest
  @ValueSource(strings = {"key", "text"})
  void aListOfKeysInEverySlotFindsAllItsRowsInALayerWithItsOwnKey(String key) {
    var byFlag =
        new Projection(Granularity.HOUR, List.of(key, "flag"), List.of("amount"), List.of("flag"));
    rig.define(SampleRows.schema(List.of(key), byFlag));
    rig.append(20_000, 0, 1);
    rig.startWorker().buildRollups();
    rig.loop.run(60_000);
    String list =
        IntStream.range(0, 1_000)
            .mapToObj(i -> key.equals("key") ? "" + 2 * i : "'" + Integer.toString(i, 36) + "'")
            .collect(Collectors.joining(", "));
    String sql = "SELECT COUNT(*), SUM(amount) FROM t WHERE %s IN (%s)".formatted(key, list);
    assertThat(fetchedBy(sql)).isNotEmpty().isSubsetOf(rollupObjects());
    List<ShardRange> legs =
        IntStream.range(0, 4).mapToObj(i -> ShardRange.whole(0x1111111111111111L << i)).toList();
    store.publish(legs, false);
    assertThat(store.ask(sql, legs)).isEqualTo(store.truth(sql));
  }

  @Test
  void aProjectionOfAnAddedColumnIsBuiltForOldRowsToo() {
    fill(List.of("key"), 400, PROJECTIONS[2]);
    TableSchema old = rig.timeline().requireTable(Rig.TABLE).schema();
    List<Column> columns = new ArrayList<>(old.columns());
    columns.add(new Column("added", ColumnType.LONG));
    var byAdded = new Projection(Granularity.HOUR, List.of("key", "added"), List.of("added"));
    rig.define(
        new TableSchema(
            old.time(), columns, Granularity.HOUR, List.of("key"), List.of(byAdded), null));
    String sql = "SELECT key, added, COUNT(*), COUNT(added) FROM t GROUP BY 1, 2";
    assertThat(fetchedBy(sql)).doesNotContainAnyElementsOf(rollupObjects());
    rig.loop.run(60_000);
    assertThat(fetchedBy(sql)).isSubsetOf(rollupObjects());

    rig.define(
        new TableSchema(old.time(), columns, Granularity.HOUR, List.of("key"), List.of(), null));
    rig.loop.run(2_000);
    assertThat(built()).isEmpty();
  }

  @Test
  void anEditOfOneKeyLeavesOthersTheirRollupsAndOnlyItsSlotsAreReadAgain() {
    rig.define(SampleRows.schema(List.of("key"), PROJECTIONS[2]));
    IntStream.range(0, 3).forEach(_ -> rig.append(20_000, 0, 1));
    rig.startWorker().buildRollups();
    rig.loop.run(60_000);
    List<String> before = rollupObjects();
    String sql = "SELECT text, SUM(amount) FROM t WHERE key = %d GROUP BY 1";
    List<String> ofTheKey = fetchedBy(sql.formatted(-4));

    delete(0, 2, "key = -4");
    assertThat(rollupObjects()).isSubsetOf(before).doesNotContainAnyElementsOf(ofTheKey);
    assertThat(fetchedBy(sql.formatted(-3))).isNotEmpty().isSubsetOf(rollupObjects());
    assertThat(fetchedBy("SELECT key, COUNT(*) FROM t GROUP BY 1"))
        .doesNotContainAnyElementsOf(before);

    List<String> segments =
        rig.entries().stream().map(each -> each.stored().file().key()).distinct().toList();
    rig.reads.clear();
    rig.loop.run(25_000);
    assertThat(built()).hasSize(4).allMatch(rollup -> rollup.staleSlots() == 0);
    assertThat(segments).filteredOn(rig.reads::contains).hasSizeLessThan(segments.size() / 4);
    assertThat(fetchedBy("SELECT key, COUNT(*) FROM t GROUP BY 1")).isSubsetOf(rollupObjects());
  }

  @Test
  void legsWithAndWithoutAStaleSlotChooseAlikeIfTheQueryNeedsNoKey() {
    var byText = new Projection(Granularity.HOUR, List.of("text"), List.of());
    rig.define(SampleRows.schema(List.of("key"), PROJECTIONS[2], byText));
    IntStream.range(0, 3).forEach(_ -> rig.append(20_000, 0, 1));
    rig.startWorker().buildRollups();
    rig.loop.run(60_000);
    delete(0, 1, "key = -4");

    long stale = built().getLast().staleSlots();
    assertThat(stale).isNotIn(0L, Slots.ALL);
    assertThat(built().getLast().totals()).as("no sum of the deleted rows").hasSize(1);
    long some = stale | random.nextLong();
    List<ShardRange> legs = List.of(ShardRange.whole(some), ShardRange.whole(~some));
    store.publish(legs, false);
    String sql = "SELECT text, COUNT(*) FROM t GROUP BY 1";
    assertThat(store.ask(sql, legs)).isEqualTo(store.truth(sql));
  }

  @Test
  void aLostFileFailsNoQueryAndIsBuiltAgain() {
    fill(List.of("key"), 1_500, PROJECTIONS[2]);
    String sql = "SELECT text, SUM(amount) FROM t WHERE key = -3 GROUP BY 1";
    List<String> files = fetchedBy(sql);
    rig.objects.delete(files.getFirst());
    store.publish(WHOLE, false);

    assertThat(store.ask(sql, WHOLE)).isEqualTo(store.truth(sql));
    rig.loop.run(60_000);
    assertThat(fetchedBy(sql)).hasSameSizeAs(files).isSubsetOf(rollupObjects());
  }

  @Test
  void aLostFileFailsNoQueryOnASplitSlot() {
    fill(List.of("key"), 400, PROJECTIONS[2]);
    String sql = "SELECT SUM(amount) FROM t WHERE key = -3";
    rig.objects.delete(fetchedBy(sql).getFirst());
    List<ShardRange> legs =
        List.of(new ShardRange(Slots.ALL, 0x0f), new ShardRange(Slots.ALL, 0xf0));
    store.publish(legs, false);
    assertThat(store.ask(sql, legs)).isEqualTo(store.truth(sql));
  }

  @ParameterizedTest
  @ValueSource(strings = {"key", "text", "key,flag"})
  void everyAnswerFromKeptRowsIsThatOfTheSegments(String keys) {
    fill(List.of(keys.split(",")), 100, PROJECTIONS[0], PROJECTIONS[2]);
    rig.done(new Command.ChooseRollup(Rig.TABLE, null, Interval.ALL));
    rig.loop.run(60_000);
    assertThat(built()).anyMatch(each -> each.keepsRows() && each.until() != null);
    long fromRows = 0;
    long holes = 0;
    for (int round = 0; round < 6; round++) {
      change();
      holes += built().stream().mapToLong(each -> each.holes().size()).sum();
      List<ShardRange> legs = randomLegs();
      FollowingStore cold = new FollowingStore(rig);
      cold.publish(legs, false);
      FollowingStore other = new FollowingStore(rig);
      other.publish(legs, random.nextBoolean());
      for (int i = 0; i < 20; i++) {
        String filter =
            keys.equals("text")
                ? oneOf("text = 'ab'", "text IS NULL", "text IN ('ab', 'b', 'no')")
                : oneOf("key = -4", "key IS NULL", "key IN (-3, 5, 40)");
        String sql =
            random.nextBoolean()
                ? randomQuery().replace(" GROUP BY", " AND " + filter + " GROUP BY")
                : "SELECT __time FROM t WHERE %s AND %s ORDER BY 1 %s"
                    .formatted(
                        filter, window(0, randomTime()), oneOf("", "LIMIT 9", "DESC LIMIT 9"));
        List<String> truth = store.truth(sql);
        rig.reads.clear();
        for (int repeat = 0; repeat < 3; repeat++) {
          assertThat(cold.ask(sql, legs, other)).as("%s in %s", sql, legs).isEqualTo(truth);
        }
        fromRows += rollupObjects().stream().anyMatch(rig.reads::contains) ? 1 : 0;
      }
    }
    assertThat(fromRows).as("queries that fetched a rollup").isGreaterThan(6);
    assertThat(holes).isPositive();
  }

  @Test
  void thinHoursThatOutgrowTheCacheAreReadByTheMonthAndAReplaceAddsOneFile() {
    rig.define(SampleRows.schema(List.of("key")));
    IntStream.range(FIRST_HOUR, END_HOUR).forEach(hour -> rig.append(100, hour));
    rig.startWorker().buildRollups();
    rig.loop.run(60_000);
    String sql = "SELECT text, wide FROM t WHERE key = -3";
    askOften(store, sql, 30);
    assertThat(built()).as("while the cache has room").isEmpty();
    assertThat(fetchedBy(sql).size()).isGreaterThan(60);

    askOften(new FollowingStore(rig, 40_000), sql, 30);
    rig.loop.run(60_000);
    assertThat(fetchedBy(sql)).hasSize(2).isSubsetOf(rollupObjects());

    String within = window(740 * HOUR, 741 * HOUR);
    rig.await(
        rig.submit(
            Rig.hours(740, 741),
            "REPLACE INTO t OVERWRITE WHERE %s SELECT * FROM t WHERE %s AND amount > 1000"
                .formatted(within, within)));
    long begun = buildsBegun();
    rig.loop.run(2_000);
    assertThat(fetchedBy(sql)).hasSize(3);
    assertThat(buildsBegun()).isEqualTo(begun);

    rig.loop.run(3_600_000);
    assertThat(built()).allMatch(each -> each.holes().isEmpty());
    assertThat(fetchedBy(sql)).hasSize(2);
  }

  @Test
  void aProjectionIsStoredOnlyForTheDaysWhoseQueriesHavePaidForIt() {
    fill(List.of("key"), 1_500);
    String sql =
        "SELECT flag, SUM(amount) FROM t WHERE %s GROUP BY 1"
            .formatted(window(744 * HOUR, 768 * HOUR));
    rig.append(1, 900);
    IntStream.range(901, 950).forEach(hour -> rig.append(1, hour));
    FollowingStore small = new FollowingStore(rig, 100_000);
    askOften(small, sql, 30);
    rig.loop.run(60_000);

    assertThat(built())
        .extracting(StoredRollup::span)
        .contains(Rig.hours(744, 768))
        .allMatch(Rig.hours(744, 768)::encloses);
    assertThat(fetchedBy(sql)).isNotEmpty().isSubsetOf(rollupObjects());
  }

  @Test
  void aShortWindowReadsTheRowsOfItsDaysAndALongOneThoseOfItsMonth() {
    rig.define(SampleRows.schema(List.of("key")));
    IntStream.range(0, 5 * 24).forEach(hour -> rig.append(100, hour));
    rig.done(new Command.ChooseRollup(Rig.TABLE, null, Interval.ALL));
    rig.startWorker().buildRollups();
    rig.loop.run(60_000);
    List<String> ofTheMonth = built().getLast().files().map(each -> each.file().key()).toList();
    String sql = "SELECT * FROM t WHERE key = -3 AND ";

    assertThat(fetchedBy(sql + window(30 * HOUR + 7, 54 * HOUR)))
        .hasSize(2)
        .isSubsetOf(rollupObjects())
        .doesNotContainAnyElementsOf(ofTheMonth);
    assertThat(fetchedBy(sql + window(30 * HOUR, 100 * HOUR))).hasSize(1).isSubsetOf(ofTheMonth);
  }

  @Test
  void largeSegmentsAreKeptByKeyToo() {
    rig.define(SampleRows.schema(List.of("key")));
    rig.append(270_000, 744, 745);
    IntStream.range(746, 768).forEach(hour -> rig.append(1, hour));
    FollowingStore small = new FollowingStore(rig, 1 << 20);
    askOften(small, "SELECT flag, SUM(amount) FROM t WHERE key = -3 GROUP BY 1", 60);

    assertThat(rig.timeline().requireTable(Rig.TABLE).rollups().chosen())
        .extracting(Rollups.Chosen::projection)
        .containsOnlyNulls();
  }

  @Test
  void aChosenLayerIsBegunAtOnceEvenIfItsDayHasJustBeenBuilt() {
    rig.define(SampleRows.schema(List.of("key"), PROJECTIONS));
    IntStream.range(744, 768).forEach(hour -> rig.append(400, hour));
    rig.startWorker().buildRollups();
    while (built().isEmpty()) {
      rig.loop.run(10);
    }
    StoredRollup before = built().getFirst();
    long begun = buildsBegun();

    var wanted = new Projection(Granularity.HOUR, List.of("key", "flag"), List.of("amount"));
    rig.done(new Command.ChooseRollup(Rig.TABLE, wanted, before.span()));
    rig.loop.run(50);
    assertThat(buildsBegun()).isEqualTo(begun + 1);
    rig.loop.run(60_000);

    assertThat(fetchedBy("SELECT flag, MAX(amount) FROM t WHERE key = -3 GROUP BY 1"))
        .isNotEmpty()
        .isSubsetOf(rollupObjects());
  }

  @Test
  void aMonthOfManySegmentsIsCopiedWhole() {
    rig.define(SampleRows.schema(List.of("text")));
    IntStream.range(0, 150).forEach(hour -> rig.append(30, hour));
    rig.done(new Command.ChooseRollup(Rig.TABLE, null, Interval.ALL));
    rig.startWorker().buildRollups();
    rig.loop.run(60_000);

    assertThat(built()).extracting(StoredRollup::times).containsExactly(Rig.hours(0, 7 * 24));
    assertThat(fetchedBy("SELECT * FROM t WHERE text = 'ab'"))
        .hasSize(1)
        .isSubsetOf(rollupObjects());
  }

  @Test
  void goingBackPastAnAddedColumnForgetsWhatWasSpentOnIt() {
    fill(List.of("key"), 100);
    CatalogImage backup = rig.image();
    TableSchema schema = rig.timeline().requireTable(Rig.TABLE).schema();
    rig.define(
        schema.withColumns(
            Stream.concat(
                    schema.columns().stream(), Stream.of(new Column("device", ColumnType.STRING)))
                .toList()));
    store.publish(WHOLE, true);
    store.ask("SELECT device, COUNT(*) FROM t GROUP BY 1", WHOLE);

    rig.restore(backup);
    rig.loop.run(5_000);

    assertThat(rig.logged(Command.ChooseRollup.class)).isEmpty();
  }

  private void askOften(FollowingStore asked, String sql, int times) {
    asked.publish(WHOLE, false);
    for (int i = 0; i < times; i++) {
      asked.ask(
          sql.replace("-3", Integer.toString(i)).replace("(amount)", "(amount) + " + i), WHOLE);
      rig.loop.run(1_000);
    }
  }

  @ParameterizedTest
  @CsvSource({"120, 1, 12", "10, 8, 144"})
  void aQueryThatStaysInUseGetsAStoredProjection(int aMinute, int minutesWithout, int minutes) {
    fill(List.of("key"), 1_500);
    store.publish(WHOLE, true);
    for (int minute = 0; minute < minutes; minute++) {
      assertThat(minute > minutesWithout || built().isEmpty()).isTrue();
      IntStream.range(0, aMinute).forEach(_ -> store.ask(BY_DAY, WHOLE));
      rig.loop.run(60_000);
    }
    assertThat(rig.timeline().requireTable(Rig.TABLE).rollups().chosen())
        .extracting(Rollups.Chosen::projection)
        .containsExactly(
            new Projection(Granularity.FIFTEEN_MINUTE, List.of("key"), List.of("amount")));
    assertThat(fetchedBy(BY_DAY)).isNotEmpty().isSubsetOf(rollupObjects());
  }

  /** Every tenth hour is large enough for a rollup of its own, and for several segments. */
  private void fill(List<String> clusterBy, int rows, Projection... projections) {
    rig.define(SampleRows.schema(clusterBy, projections));
    IntStream.range(FIRST_HOUR, END_HOUR)
        .filter(hour -> hour % 13 != 0)
        .forEach(hour -> rig.append(hour % 10 == 5 ? 9_000 : rows, hour));
    rig.startWorker().buildRollups();
    rig.loop.run(60_000);
  }

  /** On an empty store. It checks the answer too. */
  private List<String> fetchedBy(String sql) {
    List<String> truth = store.truth(sql);
    FollowingStore empty = new FollowingStore(rig);
    empty.publish(WHOLE, false);
    rig.reads.clear();
    assertThat(empty.ask(sql, WHOLE)).isEqualTo(truth);
    return List.copyOf(rig.reads);
  }

  private void change() {
    int hour = random.nextInt(FIRST_HOUR, END_HOUR);
    rig.append(random.nextInt(1, 50), hour, random.nextInt(FIRST_HOUR, END_HOUR));
    int dense = hour / 10 * 10 + 5;
    delete(dense, dense + 1, "key = " + random.nextInt(-2, 20));
    int first = random.nextInt(FIRST_HOUR, END_HOUR);
    String within = window(first * HOUR, (first + 2) * HOUR);
    String sql =
        random.nextBoolean()
            ? null
            : "REPLACE INTO t OVERWRITE WHERE %s SELECT * FROM t WHERE %s AND amount > 1000"
                .formatted(within, within);
    assertThat(rig.await(rig.submit(Rig.hours(first, first + 2), sql)).state())
        .isEqualTo(Job.State.SUCCEEDED);
    rig.loop.run(oneOf(100, 3_000, 40_000));
  }

  private void delete(int fromHour, int toHour, String filter) {
    String sql =
        "DELETE FROM t WHERE %s AND %s".formatted(window(fromHour * HOUR, toHour * HOUR), filter);
    String json = new SqlQuery(sql, List.of(), SqlQuery.DEFAULT_ZONE, 0).toJson();
    var spec =
        new JobSpec(
            Rig.TABLE,
            Rig.hours(fromHour, toHour),
            json,
            null,
            JobSpec.Kind.DELETE,
            JobSpec.Mode.COMMIT,
            null,
            sql,
            null,
            null);
    assertThat(rig.await(rig.done(new Command.SubmitJob(random.nextLong(), spec))).state())
        .isEqualTo(Job.State.SUCCEEDED);
  }

  private List<ShardRange> randomLegs() {
    long some = random.nextLong();
    long split = Slots.only(oneOf(Slots.of(-4), Slots.of("ab"), Slots.OF_NULL));
    return switch (random.nextInt(3)) {
      case 0 -> WHOLE;
      case 1 -> List.of(ShardRange.whole(some), ShardRange.whole(~some));
      default ->
          List.of(
              ShardRange.whole(~split), new ShardRange(split, 0x0f), new ShardRange(split, 0xf0));
    };
  }

  private String randomQuery() {
    String time =
        oneOf(
            "'all'",
            "'all'",
            "TIME_FLOOR(__time, 'P1D')",
            "TIME_FLOOR(__time, 'PT1H')",
            "TIME_FLOOR(__time, 'PT5M')",
            "TIME_FLOOR(__time, 'P1D', NULL, 'Asia/Kolkata')",
            "TIME_FLOOR(__time, 'P1M', NULL, 'America/New_York')",
            "__time < MILLIS_TO_TIMESTAMP(" + randomTime() + ")");
    String figures =
        oneOf(
            "COUNT(*), SUM(amount)",
            "MIN(amount), MAX(amount), COUNT(amount)",
            "COUNT(*)",
            "SUM(key), COUNT(DISTINCT key)",
            "MIN(\"real\"), MAX(\"real\")",
            "MAX(wide)");
    long one = randomTime();
    long other = randomTime();
    return "SELECT %s, %s, %s FROM t WHERE %s AND %s GROUP BY 1, 2"
        .formatted(
            time,
            oneOf("'all'", "'all'", "key", "text", "flag"),
            figures,
            oneOf(
                "TRUE",
                window(0, one),
                window(one, 2_000 * HOUR),
                window(Math.min(one, other), Math.max(one, other) + HOUR)),
            oneOf(
                "TRUE",
                "TRUE",
                "TRUE",
                "key = -4",
                "key IS NULL",
                "key IN (-3, 5, 40)",
                "text = 'ab'",
                "flag"));
  }

  private long randomTime() {
    long time = random.nextLong(FIRST_HOUR * HOUR, END_HOUR * HOUR);
    return time - time % oneOf(1L, 60_000L, HOUR / 4, HOUR, 24 * HOUR);
  }

  private static String window(long from, long to) {
    return "__time >= MILLIS_TO_TIMESTAMP(%d) AND __time < MILLIS_TO_TIMESTAMP(%d)"
        .formatted(from, to);
  }

  @SafeVarargs
  private <T> T oneOf(T... choices) {
    return choices[random.nextInt(choices.length)];
  }

  @Test
  void aRollupThatIsBlamedForAWorkersDeathWaits() {
    rig.define(SampleRows.schema(List.of("key"), PROJECTIONS[2]));
    rig.append(20_000, 0);
    Rig.Worker worker = rig.startWorker();
    rig.loop.run(60_000);
    worker.buildRollups();
    List<String> names = rig.awaitSuspects();
    assertThat(names).singleElement().asString().startsWith("rollup:");
    worker.context.suspects().blame(names, "worker-9", Suspects.BLAMED_FOR);
    rig.loop.run(60_000);

    rig.define(SampleRows.schema(List.of("key"), PROJECTIONS[1]));
    long begun = buildsBegun();
    rig.loop.run(60_000);
    assertThat(buildsBegun()).isEqualTo(begun);
    rig.loop.run(Suspects.BLAMED_FOR.toMillis());
    assertThat(buildsBegun()).isGreaterThan(begun);
  }

  private long buildsBegun() {
    return rig.log.stream().filter(each -> each.toString().contains("BeginRollup")).count();
  }

  private List<StoredRollup> built() {
    return rig.timeline().requireTable(Rig.TABLE).rollups().built();
  }

  private List<String> rollupObjects() {
    return built().stream().flatMap(StoredRollup::files).map(each -> each.file().key()).toList();
  }
}
