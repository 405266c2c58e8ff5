package io.varve.timeline.catalog;

import io.varve.timeline.NamedSnapshot;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Outcome;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Named snapshots. Taking one copies nothing: its timeline is immutable, and its files stay. */
final class SnapshotRules {
  private static final int MAX_SNAPSHOTS = 256;

  private final State state;
  private final FileRules files;

  SnapshotRules(State state, FileRules files) {
    this.state = state;
    this.files = files;
  }

  /** A name never moves, so a repeat answers with the first commit. */
  Outcome put(String name, @Nullable List<String> tables) {
    Definitions.requireName("snapshot", name);
    NamedSnapshot known = state.snapshots.find(name);
    if (known != null) {
      // Only commands of version 4 name tables.
      if (!Objects.equals(tables, known.tables())) {
        throw Refusal.conflict(
            "Snapshot %s exists already, and keeps %s"
                .formatted(name, Objects.requireNonNullElse(known.tables(), "all tables")));
      }
      return new Outcome.Done(known.commit());
    }
    Refusal.limit(state.snapshots.size() + 1, MAX_SNAPSHOTS, "named snapshots");
    List<TableView> kept =
        (tables == null ? state.tables.stream() : tables.stream().map(state::table))
            .map(table -> table.erased() == null ? table : table.withTombstones(List.of()))
            .toList();
    state.snapshots =
        state.snapshots.with(new NamedSnapshot(name, state.commit, state.wallMillis, tables));
    state.named = state.named.with(Timeline.ofTables(state.commit, state.nextId, kept));
    files.pin();
    return state.done();
  }

  Outcome drop(String name) {
    NamedSnapshot known = state.snapshots.find(name);
    if (known == null) {
      throw Refusal.notFound("There is no snapshot named " + name);
    }
    state.snapshots = state.snapshots.without(name);
    state.named = state.named.without(known.commit());
    files.unpin(known.commit());
    ErasureRules.snapshotDropped(state);
    return state.done();
  }

  /**
   * The names of those from before a commit that may keep rows of a table. Even one that shows none
   * keeps what a replace had staged by then.
   */
  static List<String> holding(State state, String table, long before) {
    return state.snapshots.stream()
        .filter(snapshot -> {
          Timeline timeline = state.named.find(snapshot.commit());
          TableView then = timeline == null ? null : timeline.table(table);
          return snapshot.commit() < before
              && then != null
              && (state.rules.since(Rules.V3) || !then.buckets().isEmpty());
        })
        .map(NamedSnapshot::name)
        .toList();
  }
}
