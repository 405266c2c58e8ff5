package io.varve.router.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.ErrorCode;
import io.varve.base.Tenant;
import io.varve.base.VarveException;
import io.varve.query.sql.SqlPlanner;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.parse.Lexed;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.query.sql.relation.TimelineTables;
import io.varve.schema.Alteration;
import io.varve.schema.Column;
import io.varve.schema.ColumnChange;
import io.varve.schema.ColumnChange.Drop;
import io.varve.schema.ColumnChange.Rename;
import io.varve.schema.ColumnPast;
import io.varve.schema.ColumnType;
import io.varve.schema.FilterNames;
import io.varve.schema.Granularity;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Which column a tenant's filter reads, with one planner and so with its cached plans. */
final class RenamedFiltersTest {
  private static final TableSchema FIRST =
      new TableSchema(
          new TimeSpec("ts", TimeSpec.Format.MILLIS),
          List.of(Column.TIME, new Column("a", ColumnType.LONG), new Column("b", ColumnType.LONG)),
          Granularity.HOUR,
          List.of(),
          List.of(),
          null);
  private static final TableSchema SWAPPED =
      after(new Rename("a", "z"), new Rename("b", "a"), new Rename("z", "b"));

  private final SqlPlanner planner = new SqlPlanner();

  @Test
  void aFilterFollowsItsColumn() {
    assertThat(columnOf(tenant("a = 1"), FIRST)).isEqualTo(1);
    assertThat(columnOf(tenant("a = 1"), after(new Rename("a", "c")))).isEqualTo(1);
    assertThat(columnOf(tenant("c = 1"), after(new Rename("a", "c")))).isEqualTo(1);
    assertThat(columnOf(tenant("a = 1"), after(new Rename("a", "c"), new Rename("c", "a"))))
        .isEqualTo(1);
    assertThat(columnOf(tenant("b = 1"), after(new Drop("a")))).isEqualTo(2);
  }

  @Test
  void aNameThatHasPassedOnNeedsItsGeneration() {
    assertThat(columnOf(tenant("a = 1"), FIRST)).isEqualTo(1);
    assertForbidden(tenant("a = 1"), SWAPPED);
    assertForbidden(tenant("a IS NULL"), after(new Drop("a")));
    assertForbidden(tenant("a = 1"), after(new Drop("a"), new Rename("b", "a")));
    assertThat(columnOf(tenant("\"a#0\" = 1"), FIRST)).isEqualTo(1);
    assertThat(columnOf(tenant("\"a#0\" = 1"), SWAPPED)).isEqualTo(1);
    assertThat(columnOf(tenant("\"a#1\" = 1"), SWAPPED)).isEqualTo(2);
  }

  @Test
  void soItDoesInAnEarlierSnapshot() {
    assertForbidden(SnapshotFilters.checked(tenant("a = 1"), timelineOf(SWAPPED)), FIRST);
    assertForbidden(SnapshotFilters.checked(tenant("\"a#1\" = 1"), timelineOf(SWAPPED)), FIRST);
    assertThat(columnOf(SnapshotFilters.checked(tenant("\"a#0\" = 1"), timelineOf(SWAPPED)), FIRST))
        .isEqualTo(1);
  }

  /** N4105. A rebuilt table has the same names as its original, and none of their past. */
  @Test
  void noSwapPointsAFilterAtAnotherColumn() {
    TableSchema passed = after(new Rename("a", "was"), new Rename("b", "a"));
    TableSchema once = FilterNames.inPlaceOf(passed, rebuilt(passed));

    for (TableSchema swapped : List.of(once, FilterNames.inPlaceOf(once, rebuilt(once)))) {
      assertForbidden(tenant("a = 1"), swapped);
      assertForbidden(tenant("\"a#0\" = 1"), swapped);
      assertForbidden(SnapshotFilters.checked(tenant("a = 1"), timelineOf(swapped)), FIRST);
      assertThat(columnOf(tenant("was = 1"), swapped)).isEqualTo(1);
      assertThat(columnOf(tenant("\"a#1\" = 1"), swapped)).isEqualTo(2);
      assertThat(columnOf(tenant("b = 1"), swapped)).isEqualTo(2);
    }
  }

  @Test
  void norDoesOneWithATableThatHasAPastOfItsOwn() {
    assertThat(FilterNames.inPlaceOf(FIRST, FIRST)).isEqualTo(FIRST);
    assertThat(columnOf(tenant("a = 1"), FilterNames.inPlaceOf(FIRST, after(new Rename("a", "c")))))
        .isEqualTo(1);
    assertThat(columnOf(tenant("a = 1"), FilterNames.inPlaceOf(after(new Rename("a", "c")), FIRST)))
        .isEqualTo(1);
    assertForbidden(tenant("\"a#0\" = 1"), FilterNames.inPlaceOf(FIRST, SWAPPED));

    TableSchema revived = FilterNames.inPlaceOf(after(new Drop("a")), FIRST);
    assertForbidden(tenant("a = 1"), revived);
    assertThat(columnOf(tenant("\"a#1\" = 1"), revived)).isEqualTo(1);
  }

  private static TableSchema rebuilt(TableSchema schema) {
    return schema.withColumns(
        schema.columns().stream().map(each -> each.named(each.name(), ColumnPast.NONE)).toList());
  }

  private static TableSchema after(ColumnChange... changes) {
    return Alteration.apply(FIRST, List.of(changes), 5);
  }

  private static Tenant tenant(String filter) {
    return new Tenant("acme", Map.of("t", filter));
  }

  private static Timeline timelineOf(TableSchema schema) {
    return Timeline.ofTables(9, 1, List.of(new TableView(1, "t", schema, List.of())));
  }

  private int columnOf(Tenant tenant, TableSchema schema) {
    Lexed query = Lexed.of(new SqlQuery("SELECT COUNT(*) FROM t", List.of(), "UTC", 0), tenant);
    var plan = planner.plan(query, new TimelineTables(timelineOf(schema), _ -> null));
    return Exprs.columnsOf(Objects.requireNonNull(plan.stages().getFirst().filter())).nextSetBit(0);
  }

  private void assertForbidden(Tenant tenant, TableSchema schema) {
    assertThatThrownBy(() -> columnOf(tenant, schema))
        .isInstanceOfSatisfying(
            VarveException.class,
            failure -> assertThat(failure.code()).isEqualTo(ErrorCode.FORBIDDEN));
  }
}
