package io.varve.query.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.known.KnownBug;
import io.varve.query.exec.QueryMemory;
import io.varve.query.sql.parse.Lexed;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.query.sql.relation.Schemas;
import io.varve.query.sql.relation.TimelineTables;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.View;
import io.varve.timeline.index.Index;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the plan cache and the stores see of a query through a view. */
class ViewPlansTest {
  private static final TableSchema SCHEMA =
      new TableSchema(
          new TimeSpec("ts", TimeSpec.Format.ISO),
          List.of(
              Column.TIME,
              new Column("k", ColumnType.LONG),
              new Column("spend", ColumnType.LONG),
              new Column("fee", ColumnType.LONG)),
          Granularity.HOUR,
          List.of("k"),
          List.of(),
          null);

  private static final String DASHBOARD =
      "SELECT TIME_FLOOR(__time, 'PT1H'), SUM(spend) FROM %s WHERE k = %d GROUP BY 1";

  private final SqlPlanner planner = new SqlPlanner();

  private static Lexed lexed(String sql) {
    return Lexed.of(new SqlQuery(sql, List.of(), "UTC", 0));
  }

  /** The tables have the ids 1, 2 and so on, and the view reads the first. */
  private static Schemas with(String view, String... names) {
    List<TableView> first = List.of(new TableView(1, "t", SCHEMA, List.of()));
    View bound =
        SqlPlanner.planView(
            "v",
            List.of(),
            lexed(view).query,
            new TimelineTables(Timeline.ofTables(1, 1, first), _ -> null),
            QueryMemory.UNCOUNTED);
    List<TableView> tables =
        IntStream.range(0, names.length)
            .mapToObj(i -> new TableView(i + 1, names[i], SCHEMA, List.of()))
            .sorted(Comparator.comparing(TableView::name))
            .toList();
    return new TimelineTables(
        Timeline.ofTables(1, 1, tables), _ -> null, Index.of(View.ORDER, List.of(bound)));
  }

  @Test
  void aDashboardQueryHasTheStageOfItsTableAndKeepsItsTemplate() {
    Schemas schemas = with("SELECT __time, k, spend FROM t", "t");
    PlannedQuery first = planner.plan(lexed(DASHBOARD.formatted("v", 1)), schemas);

    assertThat(first.stages())
        .isEqualTo(planner.plan(lexed(DASHBOARD.formatted("t", 1)), schemas).stages());
    assertThat(planner.cached(lexed(DASHBOARD.formatted("v", 2)), schemas).stages())
        .isSameAs(first.stages());
  }

  @Test
  void noPlanOutlivesItsViewOrTheNameOfItsTable() {
    String view = "SELECT __time, k, spend FROM t WHERE fee > 1";
    Lexed query = lexed(DASHBOARD.formatted("v", 1));
    PlannedQuery plan = planner.plan(query, with(view, "t"));

    for (Schemas later : List.of(with(view.replace('1', '2'), "t"), with(view, "old", "t"))) {
      assertThat(planner.cached(query, later)).isNull();
      assertThat(plan.fits(later)).isFalse();
    }
    assertThat(planner.plan(query, afterRename(with(view, "old", "t"))).source())
        .hasToString("old");
  }

  /** N4104. The snapshot's table has not changed, and neither has any view that was read. */
  @ParameterizedTest
  @ValueSource(strings = {"v", "v AT SNAPSHOT 's'"})
  void noPlanOfASnapshotReadsPastAViewThatHasTakenItsTablesName(String from) {
    Timeline past = Timeline.ofTables(1, 1, List.of(new TableView(1, "v", SCHEMA, List.of())));
    Timeline tables = past.withTablesAt("s", past);
    Lexed query = lexed("SELECT * FROM " + from);
    PlannedQuery plan = planner.plan(query, new TimelineTables(tables, _ -> null));
    var today = (TimelineTables) with("SELECT k FROM t", "t");

    Schemas later = new TimelineTables(tables, _ -> null, today.views());

    assertThat(plan.fits(later)).isFalse();
    assertThat(planner.plan(query, later).columns()).extracting(Column::name).containsExactly("k");
    assertThat(planner.cached(query, later)).isNotNull();
  }

  @Test
  @KnownBug(id = "N4754", failsWith = "the plan of the old invoice")
  void aViewThatWasReplacedSinceASnapshotDoesNotChangeItsAnswer() {
    var then = (TimelineTables) with("SELECT spend FROM t WHERE fee > 1", "t");
    var today = (TimelineTables) with("SELECT spend FROM t WHERE fee > 2", "t");
    Timeline tables = today.timeline().withTablesAt("s", then.timeline().through(then.views()));
    Lexed query = lexed("SELECT SUM(spend) FROM v AT SNAPSHOT 's'");

    assertThat(planner.plan(query, new TimelineTables(tables, _ -> null, today.views())).stages())
        .as("the plan of the old invoice")
        .isEqualTo(
            planner.plan(query, new TimelineTables(tables, _ -> null, then.views())).stages());
  }

  /** The catalog notes in a view that its table is now named "old". */
  private static Schemas afterRename(Schemas schemas) {
    View view = schemas.view("v");
    View noted =
        view.withInputs(List.of(new View.Input("t", 1, view.input("t").fields(), List.of("old"))));
    return new TimelineTables(
        ((TimelineTables) schemas).timeline(), _ -> null, Index.of(View.ORDER, List.of(noted)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          WITH w AS (SELECT * FROM t) SELECT k FROM w                      | k         | false
          SELECT COUNT(*) FROM (SELECT DISTINCT * FROM t)                  | __time k spend fee | false
          SELECT k FROM t WHERE spend IN (SELECT fee FROM t)               | k spend fee | false
          SELECT k FROM t WHERE __time > TIMESTAMP '2027-01-01 00:00:00'   | __time k  | true
          SELECT k FROM t WHERE __time > '2027-01-01'                      | __time k  | true
          SELECT k FROM t WHERE EXTRACT(HOUR FROM __time) < 9              | __time k  | true
          SELECT k FROM t WHERE __time > (SELECT CAST('2027-01-01' AS DATE) FROM t LIMIT 1) | __time k | true
          SELECT k FROM t WHERE __time > (SELECT '2027-01-01' FROM t LIMIT 1) | __time k | true
          SELECT k FROM t WHERE __time > MILLIS_TO_TIMESTAMP(1800000000000) | __time k | false
          """)
  void aViewKnowsWhatItsRowsDependOn(String sql, String columns, boolean zone) {
    View view = with(sql, "t").view("v");

    assertThat(view.input("t").fields().stream().filter(View.Field::needed).map(View.Field::name))
        .containsExactly(columns.split(" "));
    assertThat(view.zone() != null).isEqualTo(zone);
  }
}
