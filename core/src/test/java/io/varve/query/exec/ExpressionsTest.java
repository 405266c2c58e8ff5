package io.varve.query.exec;

import static io.varve.query.exec.Plans.FLAG;
import static io.varve.query.exec.Plans.KEY;
import static io.varve.query.exec.Plans.REAL;
import static io.varve.query.exec.Plans.TEXT;
import static io.varve.query.exec.Plans.and;
import static io.varve.query.exec.Plans.arithmetic;
import static io.varve.query.exec.Plans.compare;
import static io.varve.query.exec.Plans.in;
import static io.varve.query.exec.Plans.literal;
import static io.varve.query.exec.Plans.or;
import static io.varve.query.exec.Plans.rowsOf;
import static io.varve.query.exec.Plans.when;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.Mappers;
import io.varve.query.plan.Aggregate;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Expr.Arithmetic;
import io.varve.query.plan.Expr.Compare.Op;
import io.varve.query.plan.FunctionLibrary;
import io.varve.query.plan.Params;
import io.varve.query.plan.Select;
import io.varve.schema.ColumnType;
import io.varve.segment.column.RowBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ExpressionsTest {
  private static final Expr UNKNOWN = literal(ColumnType.BOOLEAN);
  private static final Expr TEN_BY_KEY = arithmetic(literal(10), Arithmetic.Op.DIVIDE, KEY);

  private static List<Object> values(Expr expr, RowBatch input) {
    return Plans.firstColumn(Plans.rows(null, expr), input);
  }

  @Test
  void logicHasThreeValues() {
    RowBatch flags = rowsOf(FLAG, true, false, null);
    assertThat(values(and(FLAG, UNKNOWN), flags)).containsExactly(null, false, null);
    assertThat(values(or(UNKNOWN, FLAG), flags)).containsExactly(true, null, null);
    assertThat(values(new Expr.Not(FLAG), flags)).containsExactly(false, true, null);
    assertThat(values(new Expr.IsNull(FLAG), flags)).containsExactly(false, false, true);
  }

  @Test
  void aNullCandidateMakesAMissUnknown() {
    RowBatch keys = rowsOf(KEY, 1, 2, null);
    assertThat(values(in(KEY, 1, 3), keys)).containsExactly(true, false, null);
    assertThat(values(in(KEY, 1, ColumnType.LONG), keys)).containsExactly(true, null, null);
  }

  @Test
  void comparisonsHoldAtTheExtremes() {
    RowBatch keys = rowsOf(KEY, Long.MIN_VALUE, -1, Long.MAX_VALUE);
    assertThat(values(compare(KEY, Op.LT, 1), keys)).containsExactly(true, true, false);
    assertThat(values(compare(KEY, Op.GT, -1), keys)).containsExactly(false, false, true);
    RowBatch reals = rowsOf(REAL, -0.0, Double.NaN, -1.5);
    assertThat(values(compare(REAL, Op.EQ, 0.0), reals)).containsExactly(true, false, false);
    assertThat(values(compare(REAL, Op.GT, -1.0), reals)).containsExactly(true, true, false);
  }

  @Test
  void overflowAndZeroDivisorsAreErrors() {
    Expr next = arithmetic(KEY, Arithmetic.Op.ADD, literal(1));
    assertThatThrownBy(() -> values(next, rowsOf(KEY, Long.MAX_VALUE)))
        .hasMessageContaining("overflow");
    assertThatThrownBy(() -> values(TEN_BY_KEY, rowsOf(KEY, 0)))
        .hasMessageContaining("Division by zero");
    assertThat(values(TEN_BY_KEY, rowsOf(KEY, -3, null))).containsExactly(-3L, null);
  }

  @Test
  void excludedRowsRaiseNoError() {
    RowBatch keys = rowsOf(KEY, 0, 5);
    Expr nonZero = compare(KEY, Op.NE, 0);
    Expr failing = arithmetic(literal(1), Arithmetic.Op.DIVIDE, literal(0));
    assertThat(values(when(nonZero, TEN_BY_KEY, literal(-1)), keys)).containsExactly(-1L, 2L);
    assertThat(values(when(literal(true), KEY, failing), keys)).containsExactly(0L, 5L);
    assertThat(values(new Expr.Coalesce(List.of(KEY, failing), ColumnType.LONG), keys))
        .containsExactly(0L, 5L);
    assertThat(Plans.firstColumn(Plans.rows(nonZero, TEN_BY_KEY), keys)).containsExactly(2L);
    Aggregate filtered = new Aggregate(Aggregate.Kind.SUM, TEN_BY_KEY, false, nonZero, 0);
    assertThat(Plans.firstColumn(Plans.grouped(null, List.of(), filtered), keys))
        .containsExactly(2L);

    Scan scan = Plans.compile(Plans.rows(null, TEN_BY_KEY)).open(Params.NONE, Limits.NONE);
    scan.add(keys, new int[] {0, 1}, new boolean[] {false, true});
    assertThat(scan.finish().rows()).isOne();
  }

  @Test
  void likeMatchesWholeCharactersAndEscapes() {
    RowBatch texts = rowsOf(TEXT, "a😀c", "a%c", "ac", "abcbc", null);
    assertThat(values(new Expr.Like(TEXT, literal("a_c"), null), texts))
        .containsExactly(true, true, false, false, null);
    assertThat(values(new Expr.Like(TEXT, literal("%bc%c"), null), texts))
        .containsExactly(false, false, false, true, null);
    assertThat(values(new Expr.Like(TEXT, literal("a!%%"), "!"), texts))
        .containsExactly(false, true, false, false, null);
  }

  @Test
  void textThatDoesNotParseCastsToNull() {
    RowBatch numbers = rowsOf(TEXT, " 12 ", "-1.9", "x", "1e30");
    assertThat(values(new Expr.Cast(TEXT, ColumnType.LONG), numbers))
        .containsExactly(12L, -1L, null, null);
    RowBatch times =
        rowsOf(TEXT, "1970-01-02", "1970-01-01 00:00:01.5", "1970-01-01T01:00+01:00", "1970-02-30");
    assertThat(values(new Expr.Cast(TEXT, ColumnType.TIMESTAMP), times))
        .containsExactly(86_400_000L, 1500L, 0L, null);
    assertThatThrownBy(() -> values(new Expr.Cast(REAL, ColumnType.LONG), rowsOf(REAL, 1e19)))
        .hasMessageContaining("Cannot cast");
  }

  @Test
  void aFunctionOfOneStringRunsOncePerDistinctString() {
    List<String> calls = new ArrayList<>();
    FunctionLibrary recording = _ -> (arguments, _) -> calls.add(arguments.getString(0));
    CompiledSelect.compile(Plans.rows(null, Plans.upper(TEXT)), Plans.TYPES, recording)
        .run(Params.NONE, Limits.NONE, rowsOf(TEXT, "a", "b", "a", null, "b"));
    assertThat(calls).containsExactly("a", "b");
  }

  @Test
  void anIllTypedPlanIsRefused() {
    assertThatThrownBy(() -> Plans.compile(Plans.rows(compare(KEY, Op.EQ, 1.0), KEY)))
        .hasMessageContaining("Ill-typed");
  }

  @Test
  void plansSurviveTheWire() {
    RandomQueries queries = new RandomQueries(new Random(1), 0, 1_000_000);
    for (int i = 0; i < 200; i++) {
      Select select = queries.next();
      byte[] bytes = Mappers.BINARY.writeValueAsBytes(select);
      assertThat(Mappers.BINARY.readValue(bytes, Select.class)).isEqualTo(select);
    }
  }
}
