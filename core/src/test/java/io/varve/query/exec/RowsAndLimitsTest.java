package io.varve.query.exec;

import static io.varve.query.exec.Plans.KEY;
import static io.varve.query.exec.Plans.TEXT;
import static io.varve.query.exec.Plans.compile;
import static io.varve.query.exec.Plans.firstColumn;
import static io.varve.query.exec.Plans.grouped;
import static io.varve.query.exec.Plans.page;
import static io.varve.query.exec.Plans.rows;
import static io.varve.query.exec.Plans.rowsOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.exec.kernel.Scratch;
import io.varve.query.plan.Aggregate;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Params;
import io.varve.query.plan.Select;
import io.varve.query.plan.SortKey;
import io.varve.segment.SampleRows;
import io.varve.segment.column.RowBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowsAndLimitsTest {
  private static final int MANY = 200_000;
  private static final RowBatch KEYS = rowsOf(KEY, IntStream.range(0, MANY).boxed().toArray());
  private static final RowBatch TEXTS =
      rowsOf(TEXT, IntStream.range(0, MANY).mapToObj(i -> "text " + (MANY + i)).toArray());

  private static Limits limits(long bytes, int groups, int rows) {
    return new Limits(Limits.NO_DEADLINE, bytes, groups, rows, () -> false, true);
  }

  private static void assertFails(Select select, Limits limits, ErrorCode code, String message) {
    assertThatThrownBy(() -> compile(select).run(Params.NONE, limits, KEYS))
        .hasMessageContaining(message)
        .isInstanceOfSatisfying(VarveException.class, e -> assertThat(e.code()).isEqualTo(code));
  }

  @Test
  void nullIsTheLowestValueByDefault() {
    RowBatch keys = rowsOf(KEY, 2, null, -1, 3);
    assertThat(firstColumn(page(rows(null, KEY), List.of(SortKey.of(KEY, false)), 0, 3), keys))
        .containsExactly(null, -1L, 2L);
    assertThat(firstColumn(page(rows(null, KEY), List.of(SortKey.of(KEY, true)), 1, 9), keys))
        .containsExactly(2L, -1L, null);
  }

  @Test
  void aSmallScanIsChargedOnlyOnceItHasToWait() {
    MemoryPool pool = new MemoryPool(1L << 30);
    Limits limits =
        new Limits(Limits.NO_DEADLINE, 1 << 20, 9, 9, () -> false, true, Clock.SYSTEM, pool.open());
    Scratch arrays = Scratch.borrow();
    IntStream.range(0, 40).forEach(_ -> arrays.cells());
    arrays.release();
    Scan scan = compile(rows(null, KEY)).open(Params.NONE, limits);
    scan.add(rowsOf(KEY, 1, 2));
    assertThat(pool.usedBytes()).isZero();

    scan.linger();
    assertThat(pool.usedBytes()).isGreaterThan(40 * 8_000);

    scan.finish();
    assertThat(pool.usedBytes()).isZero();
  }

  @Test
  void topRowsNeedMemoryForTheLimitAlone() {
    Select top = page(rows(null, TEXT), List.of(SortKey.of(TEXT, true)), 1, 2);
    RowBatch result = compile(top).run(Params.NONE, limits(1 << 20, 0, 2), TEXTS);
    assertThat(SampleRows.bag(result)).containsExactly("[text 399997]", "[text 399998]");
  }

  @Test
  void longStringsAreReadAndDroppedAFewAtATime() {
    String padding = "x".repeat(50_000);
    RowBatch texts = rowsOf(TEXT, IntStream.range(0, 1_000).mapToObj(i -> padding + i).toArray());
    Expr filter = Plans.compare(Plans.upper(TEXT), Expr.Compare.Op.NE, "X");
    Select top = page(rows(filter, TEXT), List.of(SortKey.of(TEXT, true)), 0, 1);

    RowBatch result = compile(top).run(Params.NONE, limits(12 << 20, 0, 2), texts);

    assertThat(result.value(0, 0)).isEqualTo(padding + 999);
  }

  @Test
  void aLimitStopsReading() {
    Scan scan = compile(page(rows(null, KEY), List.of(), 5, 2)).open(Params.NONE, Limits.NONE);
    scan.add(KEYS);
    assertThat(scan.done()).isTrue();
    assertThat(SampleRows.bag(scan.finish())).containsExactly("[5]", "[6]");
    assertThat(scan.stats().rawRows()).isLessThan(5000);
  }

  @Test
  void aStreamComesInPiecesAndForgetsItsStrings() {
    Expr filter = Plans.compare(Plans.upper(TEXT), Expr.Compare.Op.NE, "TEXT 390000");
    Select select = page(rows(filter, Plans.upper(TEXT)), List.of(), 1, Select.NO_LIMIT);
    List<RowBatch> pieces = new ArrayList<>();
    Scan scan = compile(select).stream(Params.NONE, limits(8 << 20, 0, 10), pieces::add);
    scan.add(TEXTS);
    assertThat(scan.finish().rows()).isZero();
    assertThat(pieces).hasSizeGreaterThan(2);
    assertThat(SampleRows.bag(RowBatch.concat(pieces)))
        .isEqualTo(
            IntStream.range(MANY + 1, 2 * MANY)
                .filter(i -> i != 390_000)
                .mapToObj(i -> "[TEXT " + i + "]")
                .toList());
  }

  @Test
  void aWideStreamIsDrainedWithinABatch() {
    RowBatch texts =
        rowsOf(
            TEXT, IntStream.range(0, 1_500).mapToObj(i -> i % 7 == 0 ? null : "t" + i).toArray());
    Expr[] outputs =
        IntStream.range(0, 900)
            .mapToObj(i -> List.of(TEXT, Plans.upper(TEXT), KEY).get(i % 3))
            .toArray(Expr[]::new);
    Select select = page(rows(null, outputs), List.of(), 300, 1_100);
    List<RowBatch> pieces = new ArrayList<>();
    Scan scan = compile(select).stream(Params.NONE, limits(24 << 20, 0, 10), pieces::add);
    scan.add(texts);
    scan.finish();

    assertThat(pieces).allMatch(piece -> piece.heapBytes() < 16 << 20);
    assertThat(SampleRows.bag(RowBatch.concat(pieces)))
        .isEqualTo(SampleRows.bag(compile(select).run(Params.NONE, Limits.NONE, texts)));
  }

  @Test
  void groupKeysOutliveTheStringsThatAreForgotten() {
    Select select = grouped(null, List.of(Plans.upper(TEXT)), Aggregate.countRows());
    Scan scan = compile(select).open(Params.NONE, Limits.NONE);
    scan.add(TEXTS);
    scan.add(TEXTS);
    RowBatch result = scan.finish();
    assertThat(result.rows()).isEqualTo(MANY);
    assertThat(List.of(result.min(1), result.max(1))).containsOnly(2L);
  }

  @Test
  void eachLimitNamesItself() {
    Select byKey = grouped(null, List.of(KEY), Aggregate.countRows());
    Select distinct =
        grouped(null, List.of(), new Aggregate(Aggregate.Kind.COUNT, KEY, true, null, 0));
    assertFails(byKey, limits(1 << 30, 1000, MANY), ErrorCode.TOO_LARGE, "1000 groups");
    assertFails(rows(null, KEY), limits(1 << 30, 0, 1000), ErrorCode.TOO_LARGE, "1000 rows");
    assertFails(distinct, limits(100_000, 1, 1), ErrorCode.TOO_LARGE, "100000 bytes");
    assertFails(byKey, Limits.within(Duration.ofSeconds(-1)), ErrorCode.TIMEOUT, "timeout");
    assertFails(byKey, Limits.NONE.cancelledBy(() -> true), ErrorCode.CANCELLED, "cancelled");
  }

  @Test
  void aCancelledQueryStopsInTheMiddleOfItsSort() {
    Select sorted =
        Plans.page(
            rows(null, Plans.AMOUNT), List.of(SortKey.of(Plans.AMOUNT, false)), 0, Long.MAX_VALUE);
    AtomicInteger checksLeft = new AtomicInteger(Integer.MAX_VALUE);
    Limits limits = Limits.NONE.cancelledBy(() -> checksLeft.decrementAndGet() < 0);
    Scan scan = Plans.compile(sorted).open(Params.NONE, limits);
    scan.add(SampleRows.random(new Random(1), 50_000, 0));

    checksLeft.set(3);

    assertThatThrownBy(scan::finish)
        .hasMessageContaining("cancelled")
        .hasStackTraceContaining("mergeSort");
  }
}
