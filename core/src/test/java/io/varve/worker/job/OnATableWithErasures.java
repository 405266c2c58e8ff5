package io.varve.worker.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Interval;
import io.varve.base.Mappers;
import io.varve.cluster.api.BackfillRequest;
import io.varve.cluster.api.JobRequest;
import io.varve.input.BackfillGuards;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.schema.Column;
import io.varve.schema.ColumnChange;
import io.varve.schema.ColumnType;
import io.varve.schema.TableSchema;
import io.varve.segment.SampleRows;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.JobSpec.Kind;
import io.varve.timeline.JobSpec.Mode;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.worker.Rig;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A worker and its table, with the jobs that correct, erase and read rows there. */
abstract class OnATableWithErasures {
  @TempDir Path scratch;
  Rig rig;
  long requests;

  @BeforeEach
  void startAWorker() {
    rig = new Rig(scratch);
    rig.startWorker();
  }

  void addColumn(String name) {
    TableSchema schema = rig.timeline().requireTable(Rig.TABLE).schema();
    List<Column> columns = new ArrayList<>(schema.columns());
    columns.add(new Column(name, ColumnType.STRING));
    rig.define(schema.withColumns(columns));
  }

  Outcome drop(String column) {
    List<ColumnChange> changes = List.of(new ColumnChange.Drop(column));
    return rig.apply(new Command.AlterColumns(++requests, Rig.TABLE, changes, null, null, 0));
  }

  List<String> people() {
    return SampleRows.cells(rig.visible()).stream()
        .map(row -> row.get(0) + " " + row.get(1) + " " + row.get(2))
        .toList();
  }

  void correct(String sql, Mode mode) {
    run(Kind.valueOf(sql.substring(0, sql.indexOf(' '))), mode, sql);
  }

  /** While it has a row's earlier values, an erasure knows those for certain. */
  void endTheUndoHistory() {
    erase(Kind.DELETE, "DELETE FROM t WHERE FALSE");
  }

  void erase(Kind kind, String sql) {
    run(kind, Mode.FINAL, sql);
  }

  void run(Kind kind, Mode mode, String sql) {
    var query = new SqlQuery(sql, List.of(), SqlQuery.DEFAULT_ZONE, 0);
    Job job = run(kind, mode, Interval.ALL, new JobRequest(query, false, true).toJson());
    assertThat(job.error()).isNull();
    assertThat(job.state()).isEqualTo(Job.State.SUCCEEDED);
  }

  Job read(Kind kind, String csv) {
    rig.lake.open("lake").put("a.csv", csv.getBytes(UTF_8));
    var allowed = new BackfillGuards.Allowed(false, Set.of("text"));
    var request =
        new BackfillRequest("lake", rig.lake.open("lake").list(1), 0, true, null, allowed, false);
    Interval hours = kind == Kind.LOAD ? Interval.NONE : Rig.hours(0, 1);
    return run(kind, Mode.COMMIT, hours, Mappers.JSON.writeValueAsString(request));
  }

  private Job run(Kind kind, Mode mode, Interval hours, String request) {
    var spec =
        new JobSpec(Rig.TABLE, hours, request, null, kind, mode, null, null, null, List.of());
    return rig.await(rig.done(new Command.SubmitJob(++requests, spec)));
  }
}
