package io.varve.query.exec;

import static io.varve.query.exec.Plans.AMOUNT;
import static io.varve.query.exec.Plans.KEY;
import static io.varve.query.exec.Plans.REAL;
import static io.varve.query.exec.Plans.TEXT;
import static io.varve.query.exec.Plans.WIDE;
import static io.varve.query.exec.Plans.grouped;
import static io.varve.query.exec.Plans.rowsOf;
import static io.varve.query.exec.Plans.run;
import static java.util.Arrays.asList;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.query.plan.Aggregate;
import io.varve.query.plan.Aggregate.Kind;
import io.varve.query.plan.Params;
import io.varve.query.plan.Select;
import io.varve.segment.SampleRows;
import io.varve.segment.column.RowBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AggregatesTest {
  private static final long MAX = Long.MAX_VALUE;

  /** Runs each input in a scan of its own, and merges them. */
  private static List<Object> merged(Select select, RowBatch... inputs) {
    CompiledSelect stage = Plans.compile(select);
    Scan total = stage.open(Params.NONE, Limits.NONE);
    for (RowBatch input : inputs) {
      Scan part = stage.open(Params.NONE, Limits.NONE);
      part.add(input);
      total.merge(part);
    }
    return SampleRows.cells(total.finish()).getFirst();
  }

  @Test
  void groupsMatchAStraightforwardTally() {
    RowBatch rows = SampleRows.random(new Random(7), 20_000, 0);
    Map<List<Object>, List<Long>> amounts = new HashMap<>();
    for (List<Object> row : SampleRows.cells(rows)) {
      amounts.computeIfAbsent(row.subList(1, 3), _ -> new ArrayList<>()).add((Long) row.get(5));
    }
    List<List<Object>> expected = new ArrayList<>();
    amounts.forEach((key, all) -> expected.add(tally(key, all)));
    Select select =
        grouped(
            null,
            List.of(KEY, TEXT),
            Aggregate.countRows(),
            new Aggregate(Kind.COUNT, AMOUNT, true, null, 0),
            Aggregate.of(Kind.SUM, AMOUNT),
            Aggregate.of(Kind.MIN, AMOUNT),
            Aggregate.of(Kind.MAX, AMOUNT),
            Aggregate.of(Kind.AVG, AMOUNT));
    assertThat(run(select, rows)).containsExactlyInAnyOrderElementsOf(expected);
  }

  private static List<Object> tally(List<Object> key, List<Long> all) {
    List<Long> present = all.stream().filter(Objects::nonNull).toList();
    LongSummaryStatistics stats = present.stream().mapToLong(Long::longValue).summaryStatistics();
    List<Object> row = new ArrayList<>(key);
    row.add((long) all.size());
    row.add(present.stream().distinct().count());
    for (Object value :
        List.<Object>of(stats.getSum(), stats.getMin(), stats.getMax(), stats.getAverage())) {
      row.add(present.isEmpty() ? null : value);
    }
    return row;
  }

  @Test
  void aSumMayPassBeyondALongAndComeBack() {
    Select sum = grouped(null, List.of(), Aggregate.of(Kind.SUM, WIDE));
    assertThat(merged(sum, rowsOf(WIDE, MAX, MAX, MAX), rowsOf(WIDE, -MAX, -MAX, -5)))
        .containsExactly(MAX - 5);
    assertThatThrownBy(() -> merged(sum, rowsOf(WIDE, MAX), rowsOf(WIDE, 1)))
        .hasMessageContaining("overflow in SUM");
    Select average = grouped(null, List.of(), Aggregate.of(Kind.AVG, WIDE));
    assertThat(merged(average, rowsOf(WIDE, MAX, MAX))).containsExactly((double) MAX);
  }

  @Test
  void noRowsMakeOneGroupOnlyWithoutKeys() {
    Aggregate[] aggregates = {
      Aggregate.countRows(), Aggregate.of(Kind.SUM, KEY), Aggregate.of(Kind.MAX, TEXT)
    };
    assertThat(merged(grouped(null, List.of(), aggregates))).containsExactly(0L, null, null);
    assertThat(run(grouped(null, List.of(KEY), aggregates), rowsOf(KEY))).isEmpty();
  }

  @Test
  void theTwoZerosAreOneGroupAndNullIsAnother() {
    RowBatch reals = rowsOf(REAL, 0.0, -0.0, null, Double.NaN);
    assertThat(run(grouped(null, List.of(REAL), Aggregate.countRows()), reals))
        .containsExactly(asList(null, 1L), List.of(0.0, 2L), List.of(Double.NaN, 1L));
  }

  @Test
  void distinctStringsAreCountedOnceAcrossScans() {
    Select select =
        grouped(
            null,
            List.of(),
            new Aggregate(Kind.COUNT, TEXT, true, null, 0),
            Aggregate.of(Kind.APPROX_COUNT_DISTINCT, TEXT));
    assertThat(merged(select, rowsOf(TEXT, "a", "", null), rowsOf(TEXT, "b", "a")))
        .containsExactly(3L, 3L);
  }

  @Test
  void mergedSketchesAreClose() {
    Select select =
        grouped(
            null,
            List.of(),
            Aggregate.of(Kind.APPROX_COUNT_DISTINCT, KEY),
            new Aggregate(Kind.APPROX_QUANTILE, KEY, false, null, 0.25),
            new Aggregate(Kind.APPROX_QUANTILE, AMOUNT, false, null, 0.5));
    List<Object> row = merged(select, range(0, 60_000), range(40_000, 100_000));
    assertThat((Long) row.get(0)).isBetween(93_000L, 107_000L);
    assertThat((Double) row.get(1)).isBetween(25_000.0, 35_000.0);
    assertThat(row.get(2)).isNull();
  }

  private static RowBatch range(int from, int to) {
    return rowsOf(KEY, IntStream.range(from, to).boxed().toArray());
  }
}
