package io.varve.store;

import static io.varve.segment.SampleRows.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.varve.base.Tenant;
import io.varve.cluster.api.ScanReply;
import io.varve.cluster.api.ScanRequest;
import io.varve.query.exec.CompiledSelect;
import io.varve.query.exec.Limits;
import io.varve.query.exec.Scan;
import io.varve.query.exec.ScanStats;
import io.varve.query.exec.read.RollupNeed;
import io.varve.query.function.Functions;
import io.varve.query.sql.SqlPlanner;
import io.varve.query.sql.parse.Lexed;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.query.sql.relation.LocalStages;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.query.sql.relation.Regrouping;
import io.varve.query.sql.relation.Schemas;
import io.varve.query.sql.relation.Source;
import io.varve.query.sql.relation.TimelineTables;
import io.varve.query.sql.run.PlanRunner;
import io.varve.router.scatter.SlotsToAsk;
import io.varve.schema.Granularity;
import io.varve.schema.Projection;
import io.varve.schema.ShardRange;
import io.varve.schema.Slots;
import io.varve.schema.TableSchema;
import io.varve.segment.SampleRows;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.RowBatchBuilder;
import io.varve.timeline.StoredRollup;
import io.varve.timeline.TableView;
import io.varve.worker.Rig;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Lists of up to 5,000 keys, ranges, subqueries, joins and tenants' filters give the same rows on
 * several stores as without fast paths. {@code -Dseeds=N} runs more.
 */
final class KeyFiltersOnStoresTest implements PlanRunner {
  private static final int STORES = 4;
  private static final int FIRST_HOUR = 22;
  private static final int HOURS = 4;
  private static final int KEY_RANGE = 10_000;
  private static final List<String> AMOUNT = List.of("amount");

  private static final String LACKS_PROJECTION =
      "SELECT TIME_FLOOR(__time, 'PT15M'), SUM(amount) FROM t WHERE $K IN ($L) GROUP BY 1";

  private enum Way {
    RAW_ROWS,
    PROJECTION,
    ROLLUP_BY_KEY,
    ROLLUP_WITHOUT_KEY,
    ROLLUP_WITH_OWN_KEY,
    KEY_LIST_ON_OWN_KEY,
    FEWER_STORES_BY_OWN_KEY,
    DERIVED_LAYOUT,
    CACHED_RESULT,
    ONE_STORE,
    STRIPES
  }

  private final Rig rig;
  private final Random random = new Random();
  private final SqlPlanner planner = new SqlPlanner();
  private final Map<Way, Integer> taken = new EnumMap<>(Way.class);
  private List<FollowingStore> stores = List.of();
  private List<ShardRange> legs = List.of();
  private String key = "";
  private boolean fast;

  KeyFiltersOnStoresTest(@TempDir Path scratch) {
    rig = new Rig(scratch);
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 2));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyWayGivesThePlainAnswer(int seed) {
    random.setSeed(seed);
    key = seed % 2 == 0 ? "key" : "text";
    fill();
    for (int round = 0; round < 60; round++) {
      boolean warm = round % 10 == 0;
      startStores(warm);
      String query = round == 0 ? LACKS_PROJECTION : randomQuery();
      String tenant = oneOf("", "", "", "$K IN ($L)", "unset IN ($P)", "$K IN ($L) OR flag");
      for (int i = 0; i < (warm ? 14 : 1); i++) {
        compare(withValues(query, !warm || i > 10), withValues(tenant, !warm || i > 10));
        rig.loop.run(warm ? 200 : 0);
      }
      if (round % 10 == 5) {
        startStores(false);
        compare(
            withValues("SELECT COUNT(*) FROM t WHERE $K IN ($L, $L) AND unset IN ($P)", false), "");
        compare(
            withValues(
                "SELECT COUNT(*) FROM t WHERE unset = 'p1' AND __time < MILLIS_TO_TIMESTAMP(%d)"
                    .formatted((FIRST_HOUR + 1) * HOUR),
                false),
            "");
        compare("SELECT flag, SUM(amount) FROM t GROUP BY 1", "");
      }
      count(Way.CACHED_RESULT, stores.stream().anyMatch(FollowingStore::reusedResults));
    }
    assertThat(taken).containsOnlyKeys(Way.values());
    for (String filter : List.of("$K IS NULL", "unset IS NULL", "$K IS NULL AND unset IN ($P)")) {
      startStores(random.nextBoolean());
      compare(
          withValues("SELECT flag, SUM(amount) FROM t WHERE " + filter + " GROUP BY 1", false), "");
    }
  }

  private void fill() {
    rig.define(
        SampleRows.schema(
            List.of(key),
            new Projection(Granularity.HOUR, List.of(key, "flag"), AMOUNT),
            new Projection(Granularity.MINUTE, List.of("flag"), AMOUNT),
            new Projection(Granularity.HOUR, List.of("unset", key), AMOUNT, List.of("unset"))));
    int[] keys = random.ints(300, 0, KEY_RANGE).toArray();
    for (int hour = 0; hour < HOURS; hour++) {
      append(keys, 8_000, hour);
    }
    rig.addStores(STORES);
    rig.startWorker().buildRollups();
    rig.loop.run(60_000);
    append(keys, 100, 1);
  }

  /** The column {@code unset} has six values, of which each key meets two. */
  private void append(int[] keys, int rows, int hour) {
    RowBatchBuilder batch = new RowBatchBuilder(table().schema().types());
    for (int row = 0; row < rows; row++) {
      int id = keys[random.nextInt(1 + random.nextInt(keys.length))];
      batch.putLong(0, (FIRST_HOUR + hour) * HOUR + random.nextLong(HOUR));
      if (random.nextInt(50) > 0) {
        batch.putLong(1, id);
        batch.putString(2, "k" + id);
      }
      batch.putBoolean(4, random.nextBoolean());
      batch.putLong(5, random.nextInt(1_000_000));
      batch.putLong(6, random.nextLong());
      batch.putString(7, "p" + (id + random.nextInt(2)) % 6);
      batch.endRow();
    }
    rig.append(List.of(batch.build()));
  }

  private void startStores(boolean loaded) {
    long[] slots = new long[STORES];
    for (int slot = 0; slot < Slots.COUNT; slot++) {
      slots[random.nextInt(STORES)] |= Slots.only(slot);
    }
    legs = new ArrayList<>(LongStream.of(slots).mapToObj(ShardRange::whole).toList());
    if (random.nextInt(4) == 0) {
      legs.set(0, new ShardRange(slots[0], 0x0f));
      legs.add(new ShardRange(slots[0], 0xf0));
    }
    stores = legs.stream().map(_ -> new FollowingStore(rig)).toList();
    stores.forEach(store -> store.publish(legs, loaded || random.nextInt(4) == 0));
  }

  /** $K is the table's key, $L a list of its values, $V one, and $P a list for the own key. */
  private String randomQuery() {
    String some = "SELECT $K AS id FROM t WHERE MOD(key, 7) < $N";
    String from =
        oneOf(
            "t WHERE TRUE",
            "t WHERE TRUE",
            "t WHERE TRUE",
            "t WHERE $K IN ($L)",
            "t WHERE $K IN ($L)",
            "t WHERE $K IN ($L) AND $K >= $V",
            "t WHERE $K NOT IN ($L)",
            "t WHERE ($K IN ($L) OR $K IS NULL)",
            "t WHERE $K BETWEEN $V AND $V",
            "t WHERE $K = $V",
            "t WHERE $K IN (" + some + ")",
            "t JOIN (" + some + " GROUP BY 1) ON $K = id WHERE TRUE",
            "t JOIN (" + some + " GROUP BY 1, flag) ON $K = id WHERE TRUE",
            "t LEFT JOIN (" + some + " GROUP BY 1) ON $K = id WHERE id IS NULL");
    return "SELECT %s, %s FROM %s AND %s AND %s GROUP BY 1 %s"
        .formatted(
            oneOf("'all'", "$K", "unset", "flag", "TIME_FLOOR(__time, 'PT15M')"),
            oneOf("COUNT(*)", "SUM(amount)", "MAX(amount)", "COUNT(DISTINCT $K)"),
            from,
            oneOf("TRUE", "TRUE", "unset IN ($P)", "unset IN ($P)", "flag"),
            oneOf("TRUE", "TRUE", "__time >= MILLIS_TO_TIMESTAMP($T)"),
            oneOf("", "", "HAVING COUNT(*) > 90", "ORDER BY 2 DESC, 1 LIMIT 3"));
  }

  private String withValues(String template, boolean anyLength) {
    int length = anyLength ? oneOf(1, 3, 50, 300, 1_000, 5_000) : 300;
    return Pattern.compile("\\$.")
        .matcher(template)
        .replaceAll(mark ->
            switch (mark.group()) {
              case "$K" -> key;
              case "$V" -> randomKey();
              case "$L" -> listOf(length, this::randomKey);
              case "$P" -> listOf(oneOf(1, 4), () -> "'p" + random.nextInt(7) + "'");
              case "$N" -> "" + random.nextInt(1, 8);
              default -> "" + (FIRST_HOUR * HOUR + random.nextInt(HOURS) * oneOf(HOUR, 777_777L));
            });
  }

  private String randomKey() {
    return (key.equals("key") ? "%d" : "'k%d'").formatted(random.nextInt(KEY_RANGE));
  }

  private static String listOf(int length, Supplier<String> values) {
    return Stream.generate(values).limit(length).collect(Collectors.joining(","));
  }

  private void compare(String sql, String filter) {
    Lexed query =
        Lexed.of(
            new SqlQuery(sql, List.of(), SqlQuery.DEFAULT_ZONE, 0),
            filter.isEmpty() ? null : new Tenant("one", Map.of(Rig.TABLE, filter)));
    fast = false;
    List<String> plain = answer(query);
    fast = true;
    for (int repeat = random.nextInt(3); repeat < 3; repeat++) {
      assertThat(answer(query)).as("%s for [%s] in %s", sql, filter, legs).isEqualTo(plain);
    }
  }

  private List<String> answer(Lexed query) {
    Schemas tables = new TimelineTables(rig.timeline(), _ -> null);
    return SampleRows.bag(run(planner.resolve(query, tables, this), false).join());
  }

  @Override
  public Limits limits() {
    return fast ? Limits.NONE : Limits.NONE.withoutFastPaths();
  }

  @Override
  public CompletableFuture<RowBatch> run(PlannedQuery plan, boolean lookup) {
    return CompletableFuture.completedFuture(
        !(plan.source() instanceof Source.Table)
            ? LocalStages.runAll(plan, limits())
            : fast
                ? scatter(Regrouping.of(plan))
                : LocalStages.run(plan, 0, RowBatch.concat(rig.appended), limits()));
  }

  /** Does what a router does. */
  private RowBatch scatter(PlannedQuery plan) {
    TableSchema schema = table().schema();
    CompiledSelect stage =
        CompiledSelect.compile(plan.stages().getFirst(), schema.types(), Functions.LIBRARY);
    ScanRequest.Query query = stores.getFirst().queryOf(stage, plan.params(), List.of());
    long slots = SlotsToAsk.of(table(), stage, query);
    count(
        Way.FEWER_STORES_BY_OWN_KEY,
        slots != stage.keyFilter(plan.params(), schema.keyColumn()).slotsToRead());
    List<ShardRange> asked = legs.stream().filter(leg -> (leg.slots() & slots) != 0).toList();
    var want = asked.size() == 1 ? ScanRequest.Want.ROWS : ScanRequest.Want.PARTIAL;
    Scan router = stage.open(plan.params(), Limits.NONE);
    for (ShardRange leg : asked) {
      rig.reads.clear();
      var range = new ShardRange(leg.slots() & slots, leg.stripes());
      ScanReply.Scanned reply =
          stores.get(legs.indexOf(leg)).scan(new ScanRequest(query, range, want, null));
      count(Way.STRIPES, !leg.isWhole());
      countReads(reply.stats(), asked.size() > 1 ? stage.rollupNeed() : null);
      if (want == ScanRequest.Want.ROWS) {
        count(Way.ONE_STORE, true);
        return LocalStages.run(
            plan, 1, RowBatch.read(Unpooled.wrappedBuffer(reply.result())), limits());
      }
      router.mergePartial(Unpooled.wrappedBuffer(reply.result()));
    }
    return LocalStages.run(plan, 1, router.finish(), limits());
  }

  private void countReads(ScanStats stats, RollupNeed shared) {
    int keyColumn = table().schema().keyColumn();
    count(Way.RAW_ROWS, stats.rawRows() > 0);
    for (ScanStats.ProjectionUse use : stats.projections()) {
      boolean declared = use.grainMillis() >= HOUR || !use.columns().contains(keyColumn);
      count(declared ? Way.PROJECTION : Way.DERIVED_LAYOUT, use.rows() > 0);
    }
    table().rollups().built().stream()
        .flatMap(rollup -> rollup.layers().stream())
        .filter(
            layer -> layer.files().stream().anyMatch(each -> rig.reads.contains(each.file().key())))
        .map(StoredRollup.Layer::shape)
        .filter(shape ->
            stats.projections().stream().anyMatch(use -> use.columns().equals(shape.groupedBy())))
        .forEach(shape -> {
          boolean keyed = shape.groupedBy().contains(keyColumn);
          count(keyed ? Way.ROLLUP_BY_KEY : Way.ROLLUP_WITHOUT_KEY, !shape.ownKey());
          count(Way.ROLLUP_WITH_OWN_KEY, shape.ownKey());
          count(
              Way.KEY_LIST_ON_OWN_KEY,
              shape.ownKey() && shared != null && shared.sought().contains(keyColumn));
        });
  }

  private void count(Way way, boolean wasTaken) {
    if (wasTaken) {
      taken.merge(way, 1, Integer::sum);
    }
  }

  private TableView table() {
    return rig.timeline().requireTable(Rig.TABLE);
  }

  @SafeVarargs
  private <T> T oneOf(T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
