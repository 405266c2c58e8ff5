package io.varve.worker.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.varve.cluster.ErasedRows;
import io.varve.known.KnownBug;
import io.varve.query.exec.QueryMemory;
import io.varve.query.sql.SqlPlanner;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.InputField;
import io.varve.schema.TableSchema;
import io.varve.schema.Transform;
import io.varve.segment.SampleRows;
import io.varve.segment.column.BlockView;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.Vector;
import io.varve.timeline.JobSpec.Kind;
import io.varve.timeline.JobSpec.Mode;
import io.varve.timeline.TableView;
import io.varve.timeline.Tombstones;
import io.varve.timeline.catalog.Catalog;
import io.varve.timeline.catalog.Rules;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.worker.Rig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What comes back of rows that are sent again after a final erasure. */
final class TombstonesTest extends OnATableWithErasures {
  private static final String PEOPLE = "ts,key,text\n1,7,ann\n1,7,\n1,8,bob\n";

  @ParameterizedTest
  @ValueSource(
      strings = {"flag", "text IS NULL", "MOD(key, 3) = 0 OR \"real\" > 0", "TRUE", "FALSE"})
  void exactlyTheErasedRowsAreKnownAgain(String condition) {
    Random random = new Random(condition.hashCode());
    List<RowBatch> hours =
        List.of(
            SampleRows.random(random, 3_000, 0), SampleRows.random(random, 3_000, SampleRows.HOUR));
    rig.append(hours);

    erase(Kind.DELETE, "DELETE FROM t WHERE " + condition);

    var erased = ErasedRows.of(rig.timeline().requireTable(Rig.TABLE));
    RowBatch resent = erased.dropFrom(RowBatch.concat(hours));
    assertThat(resent.rows()).isEqualTo(rig.entries().isEmpty() ? 0 : rig.visible().rows());
    if (resent.rows() > 0) {
      assertThat(SampleRows.bag(resent)).isEqualTo(SampleRows.bag(rig.visible()));
    }
    assertThat(erased.dropFrom(SampleRows.random(random, 3_000, 0)).rows()).isEqualTo(3_000);
  }

  @Test
  void neitherALoadNorABackfillBringsADeletedRowBack() {
    read(Kind.LOAD, PEOPLE);
    erase(Kind.DELETE, "DELETE FROM t WHERE text = 'ann'");

    read(Kind.BACKFILL, PEOPLE);
    read(Kind.LOAD, "ts,key,text\n1,7,ann\n2,7,ann\n");

    assertThat(people()).containsExactlyInAnyOrder("1 7 null", "1 8 bob", "2 7 ann");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE t SET key = 9 WHERE text = 'ann'",
        "REPLACE INTO t OVERWRITE ALL SELECT DISTINCT __time, key + 2 AS key, text, \"real\", wide, flag, amount, \"unset\" FROM t",
        "REPLACE INTO t OVERWRITE ALL SELECT __time, key + 2 AS key, text, \"real\", wide, flag, amount, \"unset\" FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY text ORDER BY __time) AS r FROM t) WHERE r = 1",
        "REPLACE INTO t OVERWRITE ALL SELECT __time, key + 2 AS key, text, \"real\", wide, flag, amount, \"unset\" FROM t"
      })
  void anEventStaysErasedThoughItsRowHadBeenUpdated(String correction) {
    read(Kind.LOAD, PEOPLE);
    correct(correction, Mode.COMMIT);
    endTheUndoHistory();
    erase(Kind.DELETE, "DELETE FROM t WHERE text = 'ann'");

    assertThat(read(Kind.BACKFILL, PEOPLE).error()).contains(ErasedRows.DOUBT);
    assertThat(read(Kind.LOAD, "ts,key,text\n1,7,ann\n").error()).contains(ErasedRows.DOUBT);
    assertThat(read(Kind.LOAD, "ts,key,text\n1,9,ann\n").error()).as("the very row").isNull();
    assertThat(people()).hasSize(2);
    read(Kind.BACKFILL, "ts,key,text\n1,7,\n1,8,bob\n2,7,ann\n");

    assertThat(people()).containsExactlyInAnyOrder("1 7 null", "1 8 bob", "2 7 ann");
  }

  @Test
  void aStatementWithASubqueryRestatesOnlyWhatItSets() {
    String sql = "UPDATE t SET key = 9 WHERE text IN (SELECT MIN(text) FROM t)";
    var query = new SqlQuery(sql, List.of(), SqlQuery.DEFAULT_ZONE, 0);

    assertThat(SqlPlanner.planReplace(query, rig.timeline(), QueryMemory.UNCOUNTED).restated())
        .containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT __time, key, text, \"real\", flag, SUM(amount) AS amount, wide, \"unset\" FROM t GROUP BY 1, 2, 3, 4, 5, 7, 8",
        "SELECT * FROM t WHERE key = 8 UNION ALL SELECT __time, key, text, \"real\", flag, 0, wide, \"unset\" FROM t WHERE key = 7"
      })
  void aGroupingOrAUnionRestatesOnlyWhatItComputes(String rows) {
    String sql = "REPLACE INTO t OVERWRITE ALL " + rows;
    var query = new SqlQuery(sql, List.of(), SqlQuery.DEFAULT_ZONE, 0);

    assertThat(SqlPlanner.planReplace(query, rig.timeline(), QueryMemory.UNCOUNTED).restated())
        .containsExactly(5);
  }

  /** N2900. */
  @Test
  void theRowsThatAMergeInsertsRestateNoColumn() {
    String sql =
        """
        MERGE INTO t USING (VALUES (8), (9)) s(key) ON t.key = s.key
        WHEN MATCHED THEN UPDATE SET amount = 1
        WHEN NOT MATCHED THEN INSERT (__time, key) VALUES (DATE '2027-01-05', s.key)\
        """;
    var query = new SqlQuery(sql, List.of(), SqlQuery.DEFAULT_ZONE, 0);

    assertThat(SqlPlanner.planReplace(query, rig.timeline(), QueryMemory.UNCOUNTED).restated())
        .containsExactly(5);
  }

  @Test
  void anEventStaysErasedThoughAColumnIsNowReadFromElsewhere() {
    read(Kind.LOAD, PEOPLE);
    TableSchema schema = rig.timeline().requireTable(Rig.TABLE).schema();
    List<Column> columns = new ArrayList<>(schema.columns());
    columns.set(1, columns.get(1).readFrom(new InputField(null, false, "other")));
    rig.define(schema.withColumns(columns));
    erase(Kind.DELETE, "DELETE FROM t WHERE text = 'ann'");

    assertThat(read(Kind.LOAD, "ts,other,text\n1,5,ann\n").error()).contains(ErasedRows.DOUBT);
    read(Kind.LOAD, "ts,other,text\n1,7,ann\n1,5,cat\n");

    assertThat(people()).containsExactlyInAnyOrder("1 7 null", "1 8 bob", "1 5 cat");
  }

  /** N4201. */
  @ParameterizedTest
  @ValueSource(strings = {"gross", "amount", "text"})
  void anEventStaysErasedThoughAColumnIsLaterReadOtherwise(String column) {
    String header = "ts,key,text,amount,other\n";
    defineGross("amount * 2", "");
    read(Kind.LOAD, header + "1,7,ann,5,6\n");
    erase(Kind.DELETE, "DELETE FROM t WHERE text = 'ann'");

    defineGross(column.equals("gross") ? "amount * 3" : "amount * 2", column);

    assertThat(read(Kind.LOAD, header + "1,7,ann,5,6\n").error()).contains(ErasedRows.DOUBT);
    assertThat(read(Kind.LOAD, header + "1,8,ann,5,6\n").error()).isNull();
    assertThat(people()).hasSize(1);
  }

  /** {@code moved} is read from another field, if it is read from one. */
  private void defineGross(String sql, String moved) {
    TableSchema schema = SampleRows.schema(List.of("key"));
    List<Column> columns = new ArrayList<>(schema.columns());
    columns.replaceAll(
        it -> it.name().equals(moved) ? it.readFrom(new InputField(null, false, "other")) : it);
    columns.add(new Column("gross", ColumnType.LONG));
    var gross = new Transform.Derived("gross", sql);
    rig.define(
        schema.withColumns(columns).transformedBy(Transform.of(List.of(), List.of(gross), null)));
  }

  @Test
  void anAddedColumnThatOnlyFollowsFromTheOthersRaisesNoDoubt() {
    read(Kind.LOAD, "ts,key,text,amount\n1,7,ann,5\n");
    erase(Kind.DELETE, "DELETE FROM t WHERE text = 'ann'");
    defineGross("amount * 2", "");

    assertThat(read(Kind.LOAD, "ts,key,text,amount\n1,7,ann,5\n1,8,bob,5\n").error()).isNull();
    assertThat(people()).containsExactly("1 8 bob");
  }

  @Test
  void aDefinitionThatItsTombstonesCannotFollowIsRefused() {
    read(Kind.LOAD, PEOPLE);
    erase(Kind.DELETE, "DELETE FROM t WHERE text = 'ann'");
    TableSchema schema = rig.timeline().requireTable(Rig.TABLE).schema();
    List<Column> columns = new ArrayList<>(schema.columns());
    columns
        .subList(3, columns.size())
        .replaceAll(it -> it.readFrom(new InputField(null, false, "new_" + it.name())));

    Outcome outcome =
        rig.apply(new Command.PutTable(++requests, Rig.TABLE, schema.withColumns(columns)));

    assertThat(outcome.toString()).contains("Refused", "tombstones");
  }

  /** N4209. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM t WHERE text = 'ann'",
        "REPLACE INTO t OVERWRITE ALL SELECT * FROM t WHERE text IS DISTINCT FROM 'ann'"
      })
  void aRowThatACorrectionHadTakenGetsATombstoneToo(String correction) {
    read(Kind.LOAD, PEOPLE);
    correct(correction, Mode.COMMIT);
    correct("DELETE FROM t WHERE text = 'bob'", Mode.COMMIT);
    erase(Kind.DELETE, "DELETE FROM t WHERE text = 'ann'");

    assertThat(read(Kind.LOAD, "ts,key,text\n1,7,ann\n1,8,bob\n").error()).isNull();

    assertThat(people()).containsExactlyInAnyOrder("1 7 null", "1 8 bob");
  }

  /** N4451. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM t WHERE CAST(text AS BIGINT) = 5",
        "UPDATE t SET text = NULL, amount = 1 / (key - 9) WHERE text <> '6'"
      })
  void aRowOfTheUndoHistoryDoesNotFailAnErasure(String sql) {
    read(Kind.LOAD, "ts,key,text\n1,7,5\n1,8,6\n1,9,n/a\n2,7,5\n");
    correct("DELETE FROM t WHERE key <> 8", Mode.COMMIT);
    correct(sql, Mode.FINAL);

    read(Kind.LOAD, "ts,key,text\n1,7,5\n2,7,5\n");

    assertThat(people()).containsExactly("1 8 6");
  }

  /** N4452. */
  @Test
  void copiesInTheUndoHistoryTakeNoRoom() {
    StringBuilder csv = new StringBuilder("ts,key,text\n0,7,bob\n");
    for (int time = 0; time < Tombstones.MAX_OF_AN_ERASURE - 1_000; time++) {
      csv.append(time).append(",7,ann\n");
    }
    read(Kind.LOAD, csv.toString());
    correct("DELETE FROM t WHERE text = 'bob'", Mode.COMMIT);

    erase(Kind.DELETE, "DELETE FROM t WHERE text = 'ann'");

    assertThat(rig.entries()).isEmpty();
  }

  /** N4453. */
  @Test
  void aRowThatRetentionHadTakenGetsATombstoneToo() {
    read(Kind.LOAD, PEOPLE);
    TableSchema schema = rig.timeline().requireTable(Rig.TABLE).schema();
    rig.define(
        new TableSchema(
            schema.time(),
            schema.columns(),
            schema.segmentGranularity(),
            schema.clusterBy(),
            List.of(),
            Duration.ofHours(1)));
    rig.apply(new Command.Tick());
    assertThat(rig.entries()).isEmpty();
    rig.define(schema);
    erase(Kind.DELETE, "DELETE FROM t WHERE text = 'ann'");

    read(Kind.LOAD, PEOPLE);

    assertThat(people()).containsExactlyInAnyOrder("1 7 null", "1 8 bob");
  }

  /** N4455. */
  @Test
  void aStoredRowThatDiffersInAnAddedDerivedColumnIsNotDropped() {
    read(Kind.LOAD, "ts,key,text,amount\n1,7,ann,5\n");
    List<Vector> columns = new ArrayList<>();
    RowBatch erased = rig.visible();
    IntStream.range(0, erased.width()).mapToObj(erased::column).forEach(columns::add);
    columns.add(Vector.of(ColumnType.LONG, new long[] {999}));
    erase(Kind.DELETE, "DELETE FROM t WHERE text = 'ann'");
    defineGross("amount * 2", "");

    ErasedRows tombstones = ErasedRows.of(rig.timeline().requireTable(Rig.TABLE));
    assertThat(tombstones.judge(RowBatch.of(1, columns), (_, _) -> false).erased().cardinality())
        .as("rows that are dropped as erased")
        .isZero();
  }

  @Test
  @KnownBug(id = "N4217", failsWith = "the erased row's event")
  void anEventStaysErasedThoughTheErasureWentByACorrectedValue() {
    read(Kind.LOAD, "ts,key,text\n1,7,anm\n");
    correct("UPDATE t SET text = 'ann'", Mode.COMMIT);
    erase(Kind.DELETE, "DELETE FROM t WHERE text = 'ann'");

    read(Kind.LOAD, "ts,key,text\n1,7,anm\n");

    assertThat(rig.entries()).as("the erased row's event").isEmpty();
  }

  /** N4722. */
  @Test
  void anUpdateDoesNotPutErasedValuesBack() {
    read(Kind.LOAD, "ts,key,text\n1,7,ann\n");
    erase(Kind.UPDATE, "UPDATE t SET text = NULL WHERE key = 7");
    correct("UPDATE t SET amount = 5", Mode.COMMIT);

    assertThatThrownBy(() -> correct("UPDATE t SET text = 'ann'", Mode.COMMIT))
        .as("the job's error")
        .hasMessageContaining("would put back");
    String replace =
        "REPLACE INTO t OVERWRITE ALL SELECT __time, key, 'ann' AS text, \"real\", wide, flag, amount, \"unset\" FROM t";
    assertThatThrownBy(() -> correct(replace, Mode.COMMIT)).hasMessageContaining("final UPDATE");
  }

  @Test
  @KnownBug(id = "N4825", failsWith = "the update of one erased column")
  void anUpdateDoesNotPutOneOfTwoErasedValuesBack() {
    read(Kind.LOAD, "ts,key,text,amount\n1,7,ann,5\n");
    erase(Kind.UPDATE, "UPDATE t SET text = NULL, amount = NULL WHERE key = 7");

    assertThat(catchThrowable(() -> correct("UPDATE t SET text = 'ann'", Mode.COMMIT)))
        .as("the update of one erased column")
        .isNotNull();
  }

  /** N4723. */
  @Test
  void aCorrectionOfOtherTimesDoesNotStopTheRefillOfAnErasedHour() {
    read(Kind.LOAD, "ts,key,text\n1,7,ann\n%d,8,tpyo\n".formatted(Duration.ofDays(2).toMillis()));
    correct("UPDATE t SET text = 'typo' WHERE key = 8", Mode.COMMIT);
    erase(Kind.DELETE, "DELETE FROM t WHERE __time < TIMESTAMP '1970-01-02 00:00:00'");

    read(Kind.LOAD, "ts,key,text\n1,7,redacted\n");

    assertThat(people()).contains("1 7 redacted");
  }

  @Test
  void aStatementThatOnlyRewritesFilesNeedsNoRoomForTombstones() {
    read(Kind.LOAD, PEOPLE);
    erase(Kind.UPDATE, "UPDATE t SET text = text");

    assertThat(rig.logged(Command.CommitReplace.class).getLast().erased()).isNull();
  }

  @Test
  @KnownBug(id = "N3000", failsWith = "the copy with the event's own time")
  void anEventStaysErasedThoughItsRowHadBeenMovedInTime() {
    read(Kind.LOAD, "ts,key,text\n1,7,ann\n");
    correct(
        "REPLACE INTO t OVERWRITE ALL SELECT __time + INTERVAL '1' SECOND AS __time, key, text, \"real\", wide, flag, amount, \"unset\" FROM t",
        Mode.COMMIT);
    endTheUndoHistory();
    erase(Kind.DELETE, "DELETE FROM t WHERE text = 'ann'");

    read(Kind.LOAD, "ts,key,text\n1,7,ann\n");

    assertThat(rig.entries()).as("the copy with the event's own time").isEmpty();
  }

  @Test
  @KnownBug(id = "N3000", failsWith = "the copy with a corrected amount")
  void aLoadCannotBringAnErasedRowBackWithOtherValues() {
    read(Kind.LOAD, "ts,key,text,amount\n1,7,ann,5\n");
    erase(Kind.DELETE, "DELETE FROM t WHERE text = 'ann'");

    read(Kind.LOAD, "ts,key,text,amount\n1,7,ann,6\n");

    assertThat(rig.entries()).as("the copy with a corrected amount").isEmpty();
  }

  @Test
  @KnownBug(id = "N4535", failsWith = "guesses that the metadata confirms")
  void theMetadataAloneConfirmsNoGuessAtAnErasedRow() {
    RowBatch guesses = SampleRows.random(new Random(1), 100, 0);
    rig.append(List.of(guesses.take(new int[] {7})));
    erase(Kind.DELETE, "DELETE FROM t WHERE TRUE");

    RowBatch wrong = ErasedRows.of(rig.timeline().requireTable(Rig.TABLE)).dropFrom(guesses);

    assertThat(guesses.rows() - wrong.rows()).as("guesses that the metadata confirms").isZero();
  }

  @Test
  @KnownBug(id = "N4536", failsWith = "the dropped values in the table's file")
  void aDroppedColumnsValuesLeaveTheFiles() {
    read(Kind.LOAD, PEOPLE);

    assertThat(drop("text")).isInstanceOf(Outcome.Done.class);
    for (int second = 0; second < 300; second++) {
      rig.loop.run(1_000);
      rig.apply(new Command.Tick());
    }

    assertThat(people()).as("the dropped values in the table's file").doesNotContain("1 7 ann");
  }

  @Test
  @KnownBug(id = "N4540", failsWith = "may be an erased row")
  void aBackfillTakesAStrangersRowThatResemblesAnErasedOne() {
    read(Kind.LOAD, "ts,key,text\n1,7,DE\n");
    erase(Kind.DELETE, "DELETE FROM t WHERE text = 'DE'");

    assertThat(read(Kind.BACKFILL, "ts,key,text\n1,8,DE\n").error()).isNull();
  }

  @Test
  @KnownBug(id = "N4540", failsWith = "may be an erased row")
  void anHourThatWasBackfilledAndErasedAsAWholeCanBeRefilled() {
    read(Kind.BACKFILL, PEOPLE);
    erase(Kind.DELETE, "DELETE FROM t WHERE __time < TIMESTAMP '1970-01-02 00:00:00'");

    assertThat(read(Kind.BACKFILL, "ts,key,text\n1,9,cat\n").error()).isNull();
  }

  /** N2640. */
  @Test
  void anEventStaysErasedThoughItReachesKafkaAtAnotherTime() {
    TableSchema schema = rig.timeline().requireTable(Rig.TABLE).schema();
    List<Column> columns = new ArrayList<>(schema.columns());
    var stamp = new InputField(null, false, InputField.KAFKA_TIMESTAMP);
    columns.add(new Column("arrived", ColumnType.TIMESTAMP).readFrom(stamp));
    columns.add(new Column("delay", ColumnType.LONG));
    var delay =
        new Transform.Derived(
            "delay", "TIMESTAMP_TO_MILLIS(arrived) - TIMESTAMP_TO_MILLIS(__time)");
    rig.define(
        schema.withColumns(columns).transformedBy(Transform.of(List.of(), List.of(delay), null)));
    String header = "ts,key,text,__kafka_timestamp\n";
    read(Kind.LOAD, header + "1,7,ann,5\n");
    erase(Kind.DELETE, "DELETE FROM t WHERE text = 'ann'");

    read(Kind.LOAD, header + "1,7,ann,6\n1,7,ann,\n1,8,ann,5\n");

    assertThat(people()).containsExactly("1 8 ann");
  }

  @Test
  void aColumnStillCountsIfTheErasureReadItOrItWasNeverChanged() {
    read(Kind.LOAD, PEOPLE);
    correct("UPDATE t SET key = 9 WHERE text = 'bob'", Mode.COMMIT);
    correct("UPDATE t SET text = 'x'", Mode.DRY_RUN);
    correct("REPLACE INTO t OVERWRITE ALL SELECT DISTINCT * FROM t", Mode.COMMIT);
    erase(Kind.DELETE, "DELETE FROM t WHERE key = 9");

    read(Kind.LOAD, "ts,key,text\n1,9,bob\n1,9,cat\n1,6,bob\n");

    assertThat(people()).containsExactlyInAnyOrder("1 7 ann", "1 7 null", "1 9 cat", "1 6 bob");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "DISTINCT"})
  void aReplaceBringsNoErasedRowBack(String quantifier) {
    read(Kind.LOAD, PEOPLE);
    erase(Kind.DELETE, "DELETE FROM t WHERE text = 'ann'");

    correct(
        "REPLACE INTO t OVERWRITE ALL SELECT %s __time, key, COALESCE(text, 'ann') AS text, \"real\", wide, flag, amount, \"unset\" FROM t"
            .formatted(quantifier),
        Mode.COMMIT);

    assertThat(people()).containsExactly("1 8 bob");
  }

  @Test
  void aBackfillFailsOnOldValuesAndTakesTheRowsThatAnUpdateLeft() {
    read(Kind.LOAD, PEOPLE);
    erase(Kind.UPDATE, "UPDATE t SET text = NULL WHERE key = 7");

    assertThat(read(Kind.BACKFILL, PEOPLE).error()).contains("final UPDATE").doesNotContain("ann");
    read(Kind.LOAD, "ts,key,text\n1,7,ann\n");
    assertThat(people()).containsExactlyInAnyOrder("1 7 null", "1 7 null", "1 8 bob");
    assertThat(read(Kind.BACKFILL, "ts,key,text\n1,7,\n").error()).isNull();
    assertThat(people()).containsExactly("1 7 null");
  }

  @ParameterizedTest
  @ValueSource(strings = {"key = 7", "key = 7 OR later = 'z'"})
  void aRowIsKnownThoughItsEventNowFillsAnAddedColumn(String condition) {
    String events = "ts,key,text,later\n1,7,ann,x\n1,8,bob,x\n";
    read(Kind.LOAD, events);
    addColumn("later");
    // The first erasure rewrites the segment, which then has the added column too.
    erase(Kind.DELETE, "DELETE FROM t WHERE text = 'bob'");
    erase(Kind.DELETE, "DELETE FROM t WHERE " + condition);

    assertThat(read(Kind.LOAD, events).error()).contains(ErasedRows.DOUBT);
    read(Kind.LOAD, "ts,key,text,later\n1,7,ann,\n1,8,bob,\n1,7,cat,x\n");

    assertThat(people()).containsExactly("1 7 cat");
  }

  @Test
  void anAddedColumnStillTellsApartTheRowsThatAnErasureSpared() {
    addColumn("later");
    String events = "ts,key,text,later\n1,7,ann,\n1,7,ann,x\n1,8,bob,x\n";
    read(Kind.LOAD, events);
    erase(Kind.DELETE, "DELETE FROM t WHERE later IS NULL");
    erase(Kind.DELETE, "DELETE FROM t WHERE key = 8");

    read(Kind.BACKFILL, events);
    read(Kind.LOAD, "ts,key,text,later\n1,8,bob,y\n");

    assertThat(people()).containsExactlyInAnyOrder("1 7 ann", "1 8 bob");
  }

  @Test
  void exactlyTheErasedRowsAreKnownAfterEachDrop() {
    Random random = new Random(5);
    RowBatch rows = SampleRows.random(random, 3_000, 0);
    rig.append(List.of(rows));
    erase(Kind.DELETE, "DELETE FROM t WHERE MOD(key, 3) = 0");
    erase(Kind.DELETE, "DELETE FROM t WHERE MOD(key, 3) = 1");

    for (String column : List.of("wide", "text", "real", "flag")) {
      assertThat(drop(column)).isInstanceOf(Outcome.Done.class);
      TableView table = rig.timeline().requireTable(Rig.TABLE);
      var resent =
          RowBatch.concat(List.of(BlockView.of(rows).emptied(table.schema().droppedIds())));
      assertThat(ErasedRows.of(table).dropFrom(resent).rows()).isEqualTo(rig.visible().rows());
      assertThat(ErasedRows.of(table).dropFrom(rig.visible()).rows())
          .isEqualTo(rig.visible().rows());
    }
    assertThat(drop("amount").toString()).contains("Refused", "tombstones");
  }

  @Test
  void noDropMakesASparedRowLookLikeAnErasedOne() {
    read(Kind.LOAD, PEOPLE);
    erase(Kind.DELETE, "DELETE FROM t WHERE text = 'ann'");

    assertThat(drop("text").toString()).contains("Refused", "tombstones");
    drop("amount");
    read(Kind.BACKFILL, PEOPLE);
    read(Kind.LOAD, "ts,key,text\n1,9,ann\n");

    assertThat(people()).containsExactlyInAnyOrder("1 7 null", "1 8 bob", "1 9 ann");
  }

  @Test
  void theTombstonesOfAnUpdateGoWithTheColumnThatItChanged() {
    read(Kind.LOAD, PEOPLE);
    erase(Kind.UPDATE, "UPDATE t SET text = NULL WHERE text = 'ann'");

    assertThat(drop("text")).isInstanceOf(Outcome.Done.class);

    assertThat(read(Kind.BACKFILL, PEOPLE).error()).isNull();
    assertThat(rig.visible().rows()).isEqualTo(3);
  }

  /** N3001. */
  @ParameterizedTest
  @ValueSource(strings = {"files", "other times"})
  void anEventIsRefusedIfItsErasedRowHadComeFromElsewhere(String source) {
    read(Kind.LOAD, PEOPLE);
    if (source.equals("files")) {
      read(Kind.BACKFILL, "ts,key,text\n1,70,ann\n1,8,bob\n");
    } else {
      correct(
          "REPLACE INTO t OVERWRITE ALL SELECT MILLIS_TO_TIMESTAMP(1) AS __time, key * 10 AS key, text, \"real\", wide, flag, amount, \"unset\" FROM t WHERE text = 'ann'",
          Mode.COMMIT);
    }
    endTheUndoHistory();
    erase(Kind.DELETE, "DELETE FROM t WHERE text = 'ann'");

    assertThat(read(Kind.LOAD, "ts,key,text\n1,7,ann\n").error())
        .contains("may be an erased row")
        .doesNotContain("ann");
    assertThat(read(Kind.LOAD, "ts,key,text\n2,7,ann\n1,7,cat\n").error()).isNull();
    assertThat(people()).contains("2 7 ann", "1 7 cat").doesNotContain("1 7 ann");
  }

  @Test
  void onlyTheHoursOfABackfillAreDoubtedAndItsOwnRowsAreStillDropped() {
    read(Kind.BACKFILL, PEOPLE);
    read(Kind.LOAD, "ts,key,text\n3600001,7,ann\n");
    erase(Kind.DELETE, "DELETE FROM t WHERE text = 'ann'");

    assertThat(read(Kind.BACKFILL, PEOPLE).error()).isNull();
    assertThat(read(Kind.LOAD, "ts,key,text\n1,7,ann\n3600001,9,ann\n").error()).isNull();
    correct("REPLACE INTO t OVERWRITE ALL SELECT DISTINCT * FROM t", Mode.COMMIT);

    assertThat(people()).containsExactlyInAnyOrder("1 7 null", "1 8 bob", "3600001 9 ann");
  }

  /** N3002. */
  @Test
  void aBackfillCannotBringAnErasedRowBackWithOtherValues() {
    read(Kind.LOAD, PEOPLE);
    erase(Kind.DELETE, "DELETE FROM t WHERE text = 'ann'");

    assertThat(read(Kind.BACKFILL, "ts,key,text\n1,70,ann\n").error())
        .contains("may be an erased row");
    assertThat(people()).containsExactlyInAnyOrder("1 7 null", "1 8 bob");
  }

  @Test
  void anHourThatWasErasedAsAWholeCanBeRefilled() {
    read(Kind.LOAD, PEOPLE);
    erase(Kind.DELETE, "DELETE FROM t WHERE __time < TIMESTAMP '1970-01-02 00:00:00'");

    assertThat(read(Kind.BACKFILL, "ts,key,text\n1,70,ann\n").error()).isNull();
    assertThat(people()).containsExactly("1 70 ann");
  }

  /** N3001. Its segment has that column, as it would after a merge. */
  @ParameterizedTest
  @ValueSource(strings = {"key = 7", "key = 7 OR later = 'z'"})
  void anEventIsRefusedThoughItFillsAColumnThatAnEarlierReleaseAdded(String condition) {
    var catalog = new Catalog();
    TableSchema schema = rig.timeline().requireTable(Rig.TABLE).schema();
    List<Column> columns = new ArrayList<>(schema.columns());
    columns.add(new Column("later", ColumnType.STRING));
    for (TableSchema each : List.of(schema, schema.withColumns(columns))) {
      catalog.apply(Rules.V5, 1, List.of(new Command.PutTable(++requests, Rig.TABLE, each)));
    }
    rig = new Rig(scratch);
    rig.restore(catalog.image());
    rig.startWorker();
    read(Kind.LOAD, "ts,key,text,later\n1,7,ann,\n1,8,bob,\n");
    erase(Kind.DELETE, "DELETE FROM t WHERE " + condition);

    assertThat(read(Kind.LOAD, "ts,key,text,later\n1,7,ann,x\n").error())
        .contains("may be an erased row");
    assertThat(people()).containsExactly("1 8 bob");
  }
}
