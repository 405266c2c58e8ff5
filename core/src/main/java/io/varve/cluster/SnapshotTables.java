package io.varve.cluster;

import io.varve.cluster.metadata.Metadata;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.query.sql.relation.Source;
import io.varve.timeline.NamedSnapshot;
import io.varve.timeline.Timeline;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * The tables that a job's statement is planned on: those of one commit, and those of the snapshots
 * that it names. The catalog keeps those snapshots until the job has finished.
 */
public record SnapshotTables(Timeline all, Map<String, NamedSnapshot> snapshots) {
  public static CompletableFuture<SnapshotTables> load(
      Metadata metadata, Timeline own, List<String> names) {
    var tables = CompletableFuture.completedFuture(new SnapshotTables(own, Map.of()));
    for (String name : names) {
      tables =
          tables.thenCompose(known ->
              metadata
                  .snapshots()
                  .thenApply(listed -> listed.require(name))
                  .thenCompose(named ->
                      metadata.input(named.commit()).thenApply(past -> known.with(named, past))));
    }
    return tables;
  }

  private SnapshotTables with(NamedSnapshot named, Timeline past) {
    Map<String, NamedSnapshot> more = new HashMap<>(snapshots);
    more.put(named.name(), named);
    return new SnapshotTables(all.withTablesAt(named.name(), past), more);
  }

  /** Refuses a part of a statement that reaches outside its snapshot's interval. */
  public void check(PlannedQuery part) {
    if (part.source() instanceof Source.Table table && table.snapshot() != null) {
      Objects.requireNonNull(snapshots.get(table.snapshot()))
          .requireCovers(all.requireTable(table.name()), table.table(), part.timeRange());
    }
  }

  /** For each of the snapshots' tables that had lost rows to retention, where those ended. */
  Map<String, Long> retainedFrom() {
    Map<String, Long> ends = new HashMap<>();
    snapshots.forEach((name, snapshot) ->
        snapshot
            .originsByTable()
            .forEach((table, origins) ->
                ends.computeIfAbsent(
                    table + NamedSnapshot.AT + name, _ -> origins.retainedFrom())));
    return ends;
  }
}
