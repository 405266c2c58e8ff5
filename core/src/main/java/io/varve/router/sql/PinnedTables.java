package io.varve.router.sql;

import io.varve.base.Futures;
import io.varve.query.sql.relation.Source;
import io.varve.router.scatter.PinnedSnapshot;
import io.varve.router.scatter.QueryOptions;
import io.varve.router.scatter.QueryRunner;
import io.varve.timeline.Timeline;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * What a compound query reads: its own snapshot, and those that it names {@code AT SNAPSHOT}. Only
 * its own holds anything on stores, and so needs closing.
 */
record PinnedTables(PinnedSnapshot own, boolean ownIsNamed, Map<String, PinnedSnapshot> named) {
  static CompletableFuture<PinnedTables> pin(
      QueryRunner runner, QueryOptions options, List<String> names) {
    Map<String, CompletableFuture<PinnedSnapshot>> pinning = new TreeMap<>();
    names.forEach(
        name -> pinning.put(name, runner.pin(options.withSnapshot(name).withMaxAge(null))));
    CompletableFuture<?> all =
        names.isEmpty()
            ? CompletableFuture.completedFuture(null)
            : Futures.allOf(List.copyOf(pinning.values()));
    // Its own comes last, so that it is no older than they are.
    return all.thenCompose(_ -> runner.pin(options))
        .thenApply(own -> {
          Map<String, PinnedSnapshot> named = new TreeMap<>();
          pinning.forEach((name, pinned) -> named.put(name, pinned.resultNow()));
          return new PinnedTables(own, options.snapshot() != null, named);
        });
  }

  PinnedTables withOwn(PinnedSnapshot younger) {
    return new PinnedTables(younger, ownIsNamed, named);
  }

  /** All of them, for planning. */
  Timeline timeline() {
    Timeline all = own.timeline();
    for (Map.Entry<String, PinnedSnapshot> each : named.entrySet()) {
      all = all.withTablesAt(each.getKey(), each.getValue().timeline());
    }
    return all;
  }

  PinnedSnapshot holding(Source.Table table) {
    return table.snapshot() == null ? own : Objects.requireNonNull(named.get(table.snapshot()));
  }

  /** The commit of the named snapshot that a table is read from, or 0. */
  long namedCommitOf(Source.Table table) {
    return ownIsNamed || table.snapshot() != null ? holding(table).timeline().commit() : 0;
  }
}
