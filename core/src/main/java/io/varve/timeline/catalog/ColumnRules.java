package io.varve.timeline.catalog;

import io.varve.base.Digests;
import io.varve.base.VarveException;
import io.varve.schema.Alteration;
import io.varve.schema.Column;
import io.varve.schema.ColumnChange;
import io.varve.schema.TableSchema;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.TableView;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;

/** Renaming, dropping and widening columns. No segment changes, since those go by ids. */
final class ColumnRules {
  private final State state;
  private final TableRules tables;
  private final RollupRules rollups;

  ColumnRules(State state, TableRules tables, RollupRules rollups) {
    this.state = state;
    this.tables = tables;
    this.rollups = rollups;
  }

  Outcome alter(Command.AlterColumns command) {
    TableView table = state.table(command.table());
    if (command.requestId() == null) {
      command.changes().forEach(change -> requireNoRepeat(table.schema(), change.column()));
    } else {
      long key = Digests.of("columns", Long.toString(table.id()), command.requestId());
      Memory.Memo first = state.requestIds.find(command.contents());
      if (first != null) {
        return new RequestIdRules(state).recall(command.contents());
      }
      if (state.requestIds.find(key) != null) {
        throw Refusal.conflict("Another change of columns had this requestId: use a new one");
      }
      state.requestIds =
          state
              .requestIds
              .with(command.contents(), table.id(), state.done())
              .with(key, table.id(), state.done());
    }
    TableSchema schema = altered(table.schema(), command);
    requireNoFilesMisread(table.name(), schema);
    new ClosingRules(state).redefined(table, schema);
    new ViewRules(state).requireColumnsKept(table, schema);
    schema = TombstoneRules.notingAlteration(state, table, schema);
    if (!command.changes().stream().allMatch(ColumnChange.Rename.class::isInstance)) {
      // A record that was rejected for a column's value may now be a row.
      tables.endTasks(table, false);
    }
    rollups.columnsChanged(table.name(), table.schema(), schema);
    tables.redefine(table, schema);
    return state.done();
  }

  private TableSchema altered(TableSchema old, Command.AlterColumns command) {
    try {
      return Alteration.apply(old, command.changes(), state.commit)
          .transformedBy(command.transform());
    } catch (VarveException misfit) {
      throw Refusal.conflict(String.valueOf(misfit.getMessage()));
    }
  }

  /** A request that has taken effect fits again only if its column's name is back in use. */
  private static void requireNoRepeat(TableSchema schema, String name) {
    if (schema.indexOf(name) >= 0
        && schema.columns().stream()
            .flatMap(column -> column.history().former().stream())
            .anyMatch(former -> former.text().equals(name))) {
      throw Refusal.conflict(
          "A column named %s was renamed or dropped before, so this may be a repeat. If it is not, give it a requestId"
              .formatted(name));
    }
  }

  /** A statement keeps its names while it waits, but the names in files are today's. */
  private void requireNoFilesMisread(String table, TableSchema schema) {
    for (Job job : state.jobs) {
      JobSpec.Kind kind = job.spec().kind();
      if (!job.finished()
          && job.spec().table().equals(table)
          && (kind == JobSpec.Kind.BACKFILL || kind == JobSpec.Kind.LOAD)) {
        for (Column column : schema.liveColumns()) {
          var former = column.history().former();
          if (column.history().generation() > 0
              && !former.isEmpty()
              && former.getLast().until() == state.commit) {
            throw Refusal.conflict(
                "Job %d reads files in which %s may mean another column: repeat this once it has ended"
                    .formatted(job.id(), column.name()));
          }
        }
      }
    }
  }
}
