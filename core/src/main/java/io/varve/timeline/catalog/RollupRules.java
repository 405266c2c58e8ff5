package io.varve.timeline.catalog;

import io.varve.base.Interval;
import io.varve.schema.Projection;
import io.varve.schema.TableSchema;
import io.varve.timeline.BackfillCuts;
import io.varve.timeline.Bucket;
import io.varve.timeline.Entry;
import io.varve.timeline.Rollups;
import io.varve.timeline.StoredRollup;
import io.varve.timeline.StoredRollup.Layer;
import io.varve.timeline.StoredRollup.Shape;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.TableView;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stored rollups. One is right for as long as the entries through its cut hold the same rows, and
 * goes in the commit that could change them. One that keeps rows is dear to build again, and gets a
 * hole there instead.
 */
final class RollupRules {
  private static final int MAX_CHOSEN = 8;
  private static final int MAX_HOLES = 64;
  private static final Duration CHOSEN_FOR = Duration.ofDays(7);

  private final State state;
  private final FileRules files;

  RollupRules(State state, FileRules files) {
    this.state = state;
    this.files = files;
  }

  Outcome begin(Command.BeginRollup command) {
    TableView table = state.table(command.table());
    Interval span = command.span();
    long length = Rollups.lengthOf(span);
    if (!Rollups.LENGTHS.contains(length)
        || length < table.schema().segmentGranularity().millis()
        || !span.equals(Rollups.spanOf(span.start(), length))) {
      throw Refusal.invalid(span + " cannot be the span of a rollup");
    }
    if (table.rollups().builds().stream().anyMatch(other -> other.span().overlaps(span))) {
      throw Refusal.conflict("Another rollup is being built in " + span);
    }
    if (new BackfillCuts(table).fillIn(span)) {
      throw Refusal.conflict("A backfill's cut is filling in " + span);
    }
    new ArchiveRules(state).requireLateRowsDue(table, span);
    Interval times =
        new Interval(span.start(), Objects.requireNonNullElse(command.until(), span.end()));
    if (command.until() != null
        && (!span.contains(times.end()) || times.end() % Rollups.DAY != 0)) {
      throw Refusal.invalid(times + " are not the first days of " + span);
    }
    List<Long> totals = RollupTotals.ofRowsIn(table, times).figures();
    if (totals.isEmpty()) {
      throw Refusal.conflict("There are no rows in " + span);
    }
    long builder = state.node(command.session()).session();
    StoredRollup build =
        new StoredRollup(
            span,
            state.commit,
            state.nextId++,
            builder,
            command.plan(),
            totals,
            Map.of(),
            0,
            List.of(),
            command.until(),
            command.forArchive(),
            0);
    state.stagedRollups = state.stagedRollups.with(build);
    change(table.name(), all -> all.withBuilds(all.buildIndex().with(build)));
    return state.done();
  }

  Outcome stage(Command.StageRollup command) {
    StoredRollup staged = stagedBy(command.cut());
    command.layers().forEach(layer -> layer.files().forEach(file -> files.refer(file.file())));
    Map<Shape, List<StoredSegment>> byShape = new LinkedHashMap<>();
    Stream.concat(staged.layers().stream(), command.layers().stream())
        .forEach(layer ->
            byShape.computeIfAbsent(layer.shape(), _ -> new ArrayList<>()).addAll(layer.files()));
    StoredRollup more =
        staged.withLayers(
            byShape.entrySet().stream()
                .map(each -> new Layer(each.getKey(), List.copyOf(each.getValue())))
                .toList());
    Refusal.limit(more.files().count(), BucketEditor.MAX_SEGMENTS_A_COMMAND, "files in one rollup");
    state.stagedRollups = state.stagedRollups.with(more);
    return state.done();
  }

  Outcome commit(Command.CommitRollup command) {
    StoredRollup staged = stagedBy(command.cut());
    TableView table = state.table(command.table());
    StoredRollup build = table.rollups().buildIndex().find(staged.span());
    if (build == null || build.cut() != staged.cut()) {
      throw Refusal.invalid("Rollup " + staged.cut() + " is of another table");
    }
    List<Layer> kept = new ArrayList<>();
    List<Layer> unwanted = new ArrayList<>();
    staged
        .layers()
        .forEach(each -> (command.shapes().contains(each.shape()) ? kept : unwanted).add(each));
    kept.forEach(layer -> RollupTotals.requireSame(table.schema(), build, layer));
    files.hide(staged.withLayers(unwanted));
    state.stagedRollups = state.stagedRollups.without(build.cut());
    StoredRollup earlier = table.rollups().builtIndex().find(build.span());
    if (earlier != null) {
      files.hide(earlier);
    }
    change(
        table.name(),
        all ->
            all.withBuilt(all.builtIndex().with(build.withLayers(kept)))
                .withBuilds(all.buildIndex().without(build.span())));
    if (earlier != null && earlier.isArchive()) {
      new ArchiveRules(state).absorb(table, earlier, build.withLayers(kept));
    }
    return state.done();
  }

  private StoredRollup stagedBy(long cut) {
    StoredRollup staged = state.stagedRollups.find(cut);
    if (staged == null) {
      throw new Refusal(Outcome.Reason.FENCED, "The build of rollup " + cut + " has ended");
    }
    return staged;
  }

  Outcome drop(Command.DropRollup command) {
    over(command.table(), command.span().start()).stream()
        .filter(rollup -> rollup.cut() == command.cut())
        .forEach(rollup -> drop(command.table(), rollup));
    return state.done();
  }

  /** A bucket's new version may hold other rows. */
  void bucketReplaced(String table, long bucket) {
    over(table, bucket).forEach(rollup -> uncover(table, rollup, bucket));
  }

  /** A rollup answers for a bucket no more. It keeps no rows of one that was emptied. */
  private void uncover(String table, StoredRollup rollup, long bucket) {
    Bucket now = state.table(table).bucket(bucket);
    boolean emptied = now == null || now.committed().isEmpty();
    if (!rollup.times().contains(bucket) || (!emptied && rollup.holes().contains(bucket))) {
      return;
    }
    if (emptied || !rollup.keepsRows() || rollup.holes().size() == MAX_HOLES) {
      drop(table, rollup);
    } else {
      StoredRollup holed = rollup.withCut(bucket, StoredRollup.HOLE);
      change(table, all -> all.withBuilt(all.builtIndex().with(holed)));
    }
  }

  /** An erasure finds no row that only a hole has. */
  void rowsErased(String table) {
    state.table(table).rollups().built().stream()
        .filter(rollup -> !rollup.holes().isEmpty())
        .forEach(rollup -> drop(table, rollup));
  }

  /** Some entries have left a bucket or entered it. A rollup stays for the slots that they lack. */
  void bucketEdited(String table, long bucket, List<Entry> changed) {
    int key = state.table(table).schema().keyColumn();
    for (StoredRollup rollup : over(table, bucket)) {
      long slots =
          changed.stream()
              .filter(entry -> entry.firstCommit() <= rollup.cutOf(bucket))
              .mapToLong(entry -> entry.stored().summary().slotsBy(key))
              .reduce(0, (a, b) -> a | b);
      if (slots != 0 && rollup.keepsRows()) {
        uncover(table, rollup, bucket);
      } else if ((slots & ~rollup.staleSlots()) != 0) {
        StaleSlots parts = new StaleSlots(rollup, key, slots);
        StoredRollup kept = parts.kept();
        if (kept.files().findAny().isEmpty()) {
          drop(table, rollup);
        } else {
          files.hide(parts.lost());
          change(table, all -> all.withBuilt(all.builtIndex().with(kept)));
        }
      }
    }
  }

  /**
   * A compaction gives the rows through its cut that commit. A rollup stays if it covers all of
   * those, since it can then still be told apart from the rest.
   */
  void bucketCompacted(String table, Bucket before, long cut) {
    for (StoredRollup rollup : over(table, before.start())) {
      long own = rollup.cutOf(before.start());
      if (before.committedThrough(own).size() < before.committedThrough(cut).size()) {
        uncover(table, rollup, before.start());
      } else if (own < cut && own != StoredRollup.HOLE) {
        StoredRollup raised = rollup.withCut(before.start(), cut);
        change(
            table,
            all ->
                isBuild(rollup)
                    ? all.withBuilds(all.buildIndex().with(raised))
                    : all.withBuilt(all.builtIndex().with(raised)));
      }
    }
  }

  /** Drops the rollups and builds that overlap some times, and leaves the archives. */
  void dropOver(String table, Interval times) {
    Rollups all = state.table(table).rollups();
    Stream.concat(all.built().stream(), all.builds().stream())
        .filter(each -> !each.isArchive() && each.times().overlaps(times))
        .forEach(each -> drop(table, each));
  }

  /** Their builders know the table by its name. */
  void tableRenamed(String table) {
    state.table(table).rollups().builds().forEach(build -> drop(table, build));
  }

  /** Keeps chosen projections on the same columns, and leaves no dropped value in a rollup. */
  void columnsChanged(String table, TableSchema old, TableSchema now) {
    Rollups all = state.table(table).rollups();
    int[] gone = IntStream.of(now.droppedIds()).filter(id -> !old.isDropped(id)).toArray();
    for (StoredRollup rollup :
        Stream.concat(all.built().stream(), all.builds().stream()).toList()) {
      // An archive has only projections' columns, which cannot be dropped.
      if (IntStream.of(gone).anyMatch(id -> isBuild(rollup) || rollup.reads(id))) {
        drop(table, rollup);
      }
    }
    List<Rollups.Chosen> chosen = new ArrayList<>();
    for (Rollups.Chosen each : all.chosen()) {
      Projection wanted = each.projection();
      if (wanted == null) {
        chosen.add(each);
      } else if (IntStream.of(gone).noneMatch(id -> wanted.reads(old.columns().get(id).name()))) {
        Projection renamed = wanted.renamed(old.namesIn(now.columns()));
        chosen.add(Rollups.Chosen.of(renamed, each.times(), each.askedAt()));
      }
    }
    change(table, rollups -> rollups.withChosen(List.copyOf(chosen)));
  }

  void sessionClosed(long session) {
    for (TableView table : state.tables) {
      table.rollups().builds().stream()
          .filter(build -> build.builder() == session)
          .forEach(build -> drop(table.name(), build));
    }
  }

  private void drop(String table, StoredRollup rollup) {
    if (isBuild(rollup)) {
      files.hide(Objects.requireNonNull(state.stagedRollups.find(rollup.cut())));
      state.stagedRollups = state.stagedRollups.without(rollup.cut());
      change(table, all -> all.withBuilds(all.buildIndex().without(rollup.span())));
    } else {
      files.hide(rollup);
      change(table, all -> all.withBuilt(all.builtIndex().without(rollup.span())));
    }
  }

  private boolean isBuild(StoredRollup rollup) {
    return state.stagedRollups.has(rollup.cut());
  }

  /** Those that can be built again. */
  private List<StoredRollup> over(String table, long time) {
    return state.table(table).rollups().over(time).stream().filter(it -> !it.isArchive()).toList();
  }

  Outcome choose(String name, @Nullable Projection projection, Interval times) {
    TableView table = state.table(name);
    if (projection != null) {
      Definitions.requireValid(table.schema(), projection);
    }
    List<Rollups.Chosen> chosen = new ArrayList<>(table.rollups().chosen());
    int known = chosen.stream().map(Rollups.Chosen::projection).toList().indexOf(projection);
    if (known < 0) {
      chosen.add(Rollups.Chosen.of(projection, times, state.now));
    } else {
      Interval before = chosen.get(known).times();
      Interval both =
          new Interval(
              Math.min(times.start(), before.start()), Math.max(times.end(), before.end()));
      chosen.set(known, Rollups.Chosen.of(projection, both, state.now));
    }
    Refusal.limit(
        chosen.stream().filter(each -> each.projection() != null).count(),
        MAX_CHOSEN,
        "chosen projections");
    change(name, all -> all.withChosen(List.copyOf(chosen)));
    return state.done();
  }

  void forgetUnasked(TableView table) {
    List<Rollups.Chosen> chosen = table.rollups().chosen();
    List<Rollups.Chosen> kept =
        chosen.stream().filter(each -> state.now - each.askedAt() < CHOSEN_FOR.toMillis()).toList();
    if (kept.size() < chosen.size()) {
      change(table.name(), all -> all.withChosen(kept));
    }
  }

  private void change(String name, UnaryOperator<Rollups> change) {
    TableView table = state.table(name);
    state.put(table.withRollups(change.apply(table.rollups())));
  }
}
