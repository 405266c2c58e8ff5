package io.varve.cluster.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.Version;
import io.varve.query.exec.QueryMemory;
import io.varve.query.sql.SqlPlanner;
import io.varve.query.sql.operator.Plan;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.query.sql.relation.TimelineTables;
import io.varve.schema.Alteration;
import io.varve.schema.Column;
import io.varve.schema.ColumnChange;
import io.varve.schema.ColumnType;
import io.varve.schema.Decimal;
import io.varve.schema.Granularity;
import io.varve.schema.Nested;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** N4100 to N4102. What may change between a job's submission and its run. */
class JobNamesTest {
  private static final long SUBMITTED_AT = 10;

  private static final Timeline FIRST =
      Timeline.ofTables(
          SUBMITTED_AT,
          1,
          List.of(
              table(1, "a", "id long", "status string", "owner string", "fee decimal(9,0)"),
              table(
                  2,
                  "o",
                  "id long",
                  "account long",
                  "status string",
                  "cents decimal(9,0)",
                  "tags string[]",
                  "euros decimal(12,2)")));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          a add account long      | DELETE FROM o WHERE NOT EXISTS (SELECT 1 FROM a WHERE a.id = account)
          a drop status           | DELETE FROM o WHERE EXISTS (SELECT 1 FROM a WHERE a.id = account AND status = 'x')
          a drop status           | UPDATE o SET status = (SELECT MAX(LOOKUP(id, 'a')) FROM o)
          a add k long; a add v string | UPDATE o SET status = LOOKUP(account, 'a')
          a drop id; a add n long | DELETE FROM o WHERE status IN (SELECT CAST(y AS VARCHAR) FROM (SELECT * FROM a) s(t, x, y, z, f))
          a add n long            | SELECT COUNT(*) FROM (SELECT DISTINCT * FROM a)
          a drop owner            | SELECT * FROM a
          o widen cents long      | UPDATE o SET euros = ROUND(cents / 100, 2)
          a widen fee long        | SELECT SUM(fee / 2) OVER (ORDER BY id) AS n FROM a
          o drop euros; o add n decimal(12,2) | MERGE INTO o USING a ON a.id = o.id WHEN NOT MATCHED THEN INSERT VALUES (a.__time, 1, 2, 'x', 3, NULL, 4)
          a recreate              | REPLACE INTO o OVERWRITE ALL SELECT __time, id FROM a
          a recreate              | SELECT * FROM a
          """)
  void aJobFailsIfItsTextWouldMeanSomethingElse(String changes, String sql) {
    assertThatThrownBy(() -> rebound(sql, changes, Version.PROTOCOL))
        .hasMessageContaining("no longer means what it did");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM o WHERE NOT EXISTS (SELECT 1 FROM a WHERE a.id = account AND fee > 1.5)",
        "UPDATE o SET status = LOOKUP(account, 'a'), euros = ROUND(euros / 2, 2)",
        "UPDATE o SET status = a.status FROM a WHERE a.id = account",
        "MERGE INTO o USING a ON a.id = o.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT (__time, id) VALUES (a.__time, a.id)",
        "REPLACE INTO o OVERWRITE ALL SELECT * FROM o WHERE id IN (SELECT id FROM a)",
        "REPLACE INTO o OVERWRITE ALL SELECT o.* FROM a FULL JOIN o ON a.id = o.account",
        "SELECT id, RANK() OVER (PARTITION BY account ORDER BY euros) AS r FROM o",
        "SELECT a.status, SUM(euros) AS n FROM o JOIN a ON a.id = account GROUP BY ROLLUP (a.status)",
        "SELECT id FROM (SELECT * FROM o ORDER BY id LIMIT 3) UNION SELECT id FROM a"
      })
  void itGoesOnThroughChangesThatItsResultDoesNotDependOn(String sql) {
    for (String changes :
        List.of(
            "o add n long; a add m string",
            "o drop cents; a drop owner",
            "o widen cents long; o widen tags json",
            "o widen euros decimal(18,2); a widen fee decimal(18,0)",
            "o rename id x; o rename account id; a rename status s; a add status long")) {
      assertThat(rebound(sql, changes, Version.PROTOCOL)).as(changes).isNotNull();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"a recreate", "a drop status"})
  void aRequestOfVersion6IsCheckedByWhatItHolds(String changes) {
    assertThatThrownBy(() -> rebound("UPDATE o SET status = LOOKUP(account, 'a')", changes, 6))
        .hasMessageContaining("was dropped");
  }

  private static Plan rebound(String sql, String changes, int protocol) {
    var query = new SqlQuery(sql, List.of(), SqlQuery.DEFAULT_ZONE, 0);
    String target = sql.startsWith("SELECT") ? null : "o";
    Plan first = bound(query, new TimelineTables(FIRST, _ -> null));
    String stored =
        new JobRequest(query, false, true, JobNames.of(first, target, FIRST, protocol)).toJson();
    List<TableView> later =
        FIRST.tables().stream()
            .map(table ->
                Stream.of(changes.split("; ", -1))
                    .reduce(table, JobNamesTest::changed, (_, last) -> last))
            .map(table -> table.withSchema(table.schema().namedAsAt(SUBMITTED_AT)))
            .toList();
    return JobNames.rebind(
        JobRequest.fromJson(stored).names(),
        target,
        Timeline.ofTables(SUBMITTED_AT + 2, 1, later),
        tables -> bound(query, tables),
        plan -> plan);
  }

  private static Plan bound(SqlQuery query, TimelineTables tables) {
    return query.sql().startsWith("SELECT")
        ? SqlPlanner.planExport(query, null, tables, QueryMemory.UNCOUNTED).plan()
        : SqlPlanner.planReplace(query, tables, QueryMemory.UNCOUNTED).rows().plan();
  }

  private static TableView changed(TableView table, String change) {
    String[] words = change.split(" ", -1);
    TableSchema schema = table.schema();
    if (!words[0].equals(table.name())) {
      return table;
    }
    return switch (words[1]) {
      case "recreate" -> new TableView(9, table.name(), schema, List.of());
      case "drop" -> altered(table, new ColumnChange.Drop(words[2]));
      case "rename" -> altered(table, new ColumnChange.Rename(words[2], words[3]));
      case "widen" -> altered(table, new ColumnChange.Widen(words[2], column(words[2], words[3])));
      default -> {
        int generation = schema.generationFor(words[2], schema.columns().size());
        Column added = column(words[2], words[3]).ofGeneration(generation);
        yield table.withSchema(
            schema.withColumns(
                Stream.concat(schema.columns().stream(), Stream.of(added)).toList()));
      }
    };
  }

  private static TableView altered(TableView table, ColumnChange change) {
    return table.withSchema(Alteration.apply(table.schema(), List.of(change), SUBMITTED_AT + 1));
  }

  private static TableView table(long id, String name, String... columns) {
    Stream<Column> own =
        Stream.of(columns).map(each -> each.split(" ", -1)).map(it -> column(it[0], it[1]));
    var schema =
        new TableSchema(
            new TimeSpec("ts", TimeSpec.Format.MILLIS),
            Stream.concat(Stream.of(Column.TIME), own).toList(),
            Granularity.HOUR,
            List.of(),
            List.of(),
            null);
    return new TableView(id, name, schema, List.of());
  }

  private static Column column(String name, String type) {
    Nested nested = Nested.parse(type);
    Decimal decimal = Decimal.parse(type);
    return nested != null
        ? Column.of(name, nested)
        : decimal != null
            ? new Column(name, ColumnType.LONG, decimal)
            : new Column(name, ColumnType.valueOf(type.toUpperCase(Locale.ROOT)));
  }
}
