package io.varve.query.exec;

import static io.varve.query.exec.Plans.AMOUNT;
import static io.varve.query.exec.Plans.KEY;
import static io.varve.query.exec.Plans.TEXT;
import static io.varve.query.exec.Plans.TIME;
import static io.varve.query.exec.Plans.and;
import static io.varve.query.exec.Plans.compare;
import static io.varve.query.exec.Plans.grouped;
import static io.varve.segment.SampleRows.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Interval;
import io.varve.query.exec.read.KeyFilter;
import io.varve.query.plan.Aggregate;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Expr.Compare.Op;
import io.varve.query.plan.Params;
import io.varve.query.plan.Select;
import io.varve.query.plan.SortKey;
import io.varve.query.plan.Value;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.Projection;
import io.varve.schema.Slots;
import io.varve.schema.TableSchema;
import io.varve.segment.SampleRows;
import io.varve.segment.Segment;
import io.varve.segment.SegmentWriter;
import io.varve.segment.column.RowBatch;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Right answers are {@link FastPathsTest}'s concern. These tests count the rows read. */
class ReadsLittleTest {
  private static final int ROWS = 20_000;
  private static final int HOURS = 4;
  private static final TableSchema SCHEMA =
      SampleRows.schema(
          List.of("key"), new Projection(Granularity.MINUTE, List.of("key"), List.of("amount")));
  private static final List<Segment> SEGMENTS =
      IntStream.range(0, HOURS)
          .mapToObj(hour -> SampleRows.random(new Random(hour), ROWS, (16 + hour) * HOUR))
          .map(rows -> SampleRows.open(SegmentWriter.write(SCHEMA, rows)))
          .toList();
  private static final Expr BIG_KEY = compare(KEY, Op.EQ, -4);
  private static final Aggregate TOTAL = Aggregate.of(Aggregate.Kind.SUM, AMOUNT);

  private static ScanStats read(Select select, Limits limits) {
    CompiledSelect stage = Plans.compile(select);
    Scan scan = stage.open(Params.NONE, limits);
    (stage.prefersNewestFirst() ? SEGMENTS.reversed() : SEGMENTS).forEach(scan::add);
    scan.finish();
    return scan.stats();
  }

  private static List<String> projections(Select select) {
    return read(select, Limits.NONE).projections().stream()
        .map(use -> use.describe(SCHEMA.columns()) + ": " + use.rows())
        .toList();
  }

  @Test
  void anHourIsOneRowUnlessADayBeginsInsideIt() {
    Expr utc = new Expr.TimeFloor(TIME, "P1D", null, "UTC");
    Expr kolkata = new Expr.TimeFloor(TIME, "P1D", null, "Asia/Kolkata");
    assertThat(projections(grouped(BIG_KEY, List.of(utc), TOTAL)))
        .containsExactly("PT1H by [key]: 4");
    assertThat(projections(grouped(BIG_KEY, List.of(kolkata), TOTAL)))
        .containsExactly("PT1H by [key]: 3", "PT1M by [key]: 60");
  }

  @Test
  void aRaggedStartReadsLessThanAMinuteOfRawRows() {
    Expr window = compare(TIME, Op.GE, 17 * HOUR + 40 * 60_000 + 12_345);
    Select select = grouped(and(BIG_KEY, window), List.of(), TOTAL);
    assertThat(projections(select)).containsExactly("PT1H by [key]: 2", "PT1M by [key]: 19");
    assertThat(read(select, Limits.NONE).rawRows()).isBetween(1L, 100L);
    assertThat(read(select, Limits.NONE.withoutFastPaths()))
        .isEqualTo(new ScanStats(HOURS, 0, HOURS * ROWS, List.of()));
  }

  @Test
  void aSliverOfAllKeysIsSearchedForInKeysWithManyRows() {
    RowBatch rows = SampleRows.random(new Random(7), 300_000, 0);
    Segment dense = SampleRows.open(SegmentWriter.write(SCHEMA, rows));
    Random random = new Random(8);
    for (int i = 0; i < 20; i++) {
      long from = rows.get(0, random.nextInt(rows.rows()));
      Expr sliver = and(compare(TIME, Op.GE, from), compare(TIME, Op.LE, from + 50L * i * i));
      Select select = grouped(sliver, List.of(KEY), TOTAL);
      Scan scan = Plans.compile(select).open(Params.NONE, Limits.NONE);
      scan.add(dense);
      assertThat(SampleRows.bag(scan.finish()))
          .isEqualTo(SampleRows.bag(Plans.compile(select).run(Params.NONE, Limits.NONE, rows)));
      assertThat(scan.stats().rawRows()).isLessThan(rows.rows() / 20);
    }
  }

  @Test
  void aBucketThatStartsBeforeItsRowsStillAnswersForThem() {
    RowBatch hour = SampleRows.random(new Random(1), ROWS, 0);
    RowBatch rows =
        hour.take(IntStream.range(0, ROWS).filter(row -> hour.get(0, row) >= 30_000).toArray());
    Aggregate late =
        new Aggregate(Aggregate.Kind.COUNT, null, false, compare(TIME, Op.GE, 20_000), 0);
    Select select = grouped(null, List.of(new Expr.TimeFloor(TIME, "PT1M", null, "UTC")), late);
    Scan scan = Plans.compile(select).open(Params.NONE, Limits.NONE);
    scan.add(SampleRows.open(SegmentWriter.write(SCHEMA, rows)));
    assertThat(SampleRows.cells(scan.finish())).isEqualTo(Plans.run(select, rows));
    assertThat(scan.stats().rawRows()).isZero();
  }

  @Test
  void withoutAProjectionOnlyTheKeysRowsAreRead() {
    ScanStats stats = read(grouped(Plans.in(KEY, 100, 150), List.of(TEXT), TOTAL), Limits.NONE);
    assertThat(stats.projections()).isEmpty();
    assertThat(stats.rawRows()).isBetween(1L, 500L);
  }

  @Test
  void theLatestRowsNeedOnlyTheLatestSegment() {
    Select latest = Plans.page(Plans.rows(null, KEY), List.of(SortKey.of(TIME, true)), 0, 10);
    assertThat(read(latest, Limits.NONE).rawRows()).isLessThanOrEqualTo(ROWS);
  }

  @Test
  void parametersGiveTheWindowAndTheSlots() {
    Expr filter =
        and(
            new Expr.Compare(Op.EQ, KEY, new Expr.Param(0, ColumnType.LONG)),
            new Expr.Compare(Op.LT, new Expr.Param(1, ColumnType.TIMESTAMP), TIME),
            compare(TIME, Op.LE, 900));
    CompiledSelect stage = Plans.compile(Plans.rows(filter, KEY));
    Params params = Params.of(Value.ofLong(42), Value.ofTimestamp(100));
    assertThat(stage.timeRange(params)).isEqualTo(new Interval(101, 901));
    assertThat(stage.keyFilter(params, 1)).isEqualTo(new KeyFilter.Some(Slots.only(Slots.of(42))));
    assertThat(stage.keyFilter(params, 2)).isEqualTo(new KeyFilter.None());
  }

  @Test
  void nullKeysLieInOneSlot() {
    Expr isNull = new Expr.IsNull(KEY);
    assertThat(Plans.compile(Plans.rows(isNull, KEY)).keyFilter(Params.NONE, 1))
        .isEqualTo(new KeyFilter.Some(Slots.only(Slots.OF_NULL)));
    assertThat(Plans.compile(Plans.rows(new Expr.Not(isNull), KEY)).keyFilter(Params.NONE, 1))
        .isEqualTo(new KeyFilter.None());
  }

  @Test
  void aFilterWithKeysInEverySlotIsStillAFilter() {
    for (Expr filter :
        List.of(
            compare(KEY, Op.GT, 0),
            Plans.in(KEY, IntStream.range(0, 1000).mapToObj(key -> 2 * key).toArray()))) {
      KeyFilter keys = Plans.compile(Plans.rows(filter, KEY)).keyFilter(Params.of(), 1);
      assertThat(keys).isEqualTo(new KeyFilter.Some(Slots.ALL));
      assertThat(keys.skipsSlots()).isFalse();
    }
  }
}
