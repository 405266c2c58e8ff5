package io.varve.client;

import io.varve.base.VarveException;
import io.varve.input.NamedFiles;
import io.varve.input.Provenance;
import io.varve.input.RowKind;
import io.varve.input.TimeWindow;
import io.varve.schema.TableSchema;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Appends files to a table, several at a time. Their paths are those of {@link NamedFiles}. */
public final class Load {
  private final Api api;
  private final String table;
  private final int parallel;
  private final Output output;
  private final FileBatches batches;

  public Load(Api api, String table, @Nullable RowKind rows, int parallel, Output output) {
    this.api = api;
    this.table = table;
    this.parallel = parallel;
    this.output = output;
    TableSchema schema = api.schema(table);
    long now = System.currentTimeMillis();
    batches =
        new FileBatches(
            schema,
            new Provenance(table, rows),
            TimeWindow.retained(schema, now).upToMaxFuture(schema, now));
  }

  public void check(List<Path> files) {
    long rows = batches.check(files, output, _ -> {});
    batches.warnOfGaps(output);
    output.result(
        "The files hold " + Output.rows(rows) + " that fit " + table + ". Nothing was loaded.");
  }

  /**
   * Loads what earlier runs under the same label have not.
   *
   * @return false if that was nothing, or if the table no longer has rows that were skipped
   */
  public boolean run(List<Path> files, String label) {
    if (api.schema(table).keyed()) {
      return new DimensionLoad(api, table, label, batches, output).run(files);
    }
    List<FileLoad.Loaded> loaded = new ArrayList<>();
    LongAdder added = new LongAdder();
    LongAdder present = new LongAdder();
    LongAdder repeated = new LongAdder();
    LongAdder erased = new LongAdder();
    try (var progress = new Progress(output, "Loading", FileBatches.size(files));
        var loading = new InFlight<FileLoad.Loaded>(FileBatches.filesAtATime(files), loaded::add)) {
      var job =
          new FileLoad.Job(
              api,
              TableNow.of(api, table).cluster(),
              table,
              label,
              batches,
              FileBatches.filesAtATime(files),
              parallel,
              new Semaphore(parallel),
              progress,
              added,
              present,
              repeated,
              erased,
              new ConcurrentHashMap<>());
      for (Path file : files) {
        loading.start(() -> FileLoad.run(job, file));
      }
      loading.finish();
    } catch (VarveException failure) {
      if (added.sum() > 0) {
        output.note(
            Output.rows(added.sum())
                + " went in before this error. Fix it and run the same command to add the rest.");
      }
      throw failure;
    }
    batches.warnOfGaps(output);
    loaded.stream()
        .filter(FileLoad.Loaded::lacksFolders)
        .forEach(each ->
            output.note(
                "Warning: %s was loaded before without its folders' values. Use backfill to give its rows those."
                    .formatted(each.file())));
    output.result(
        "Loaded "
            + Output.rows(added.sum())
            + " into "
            + table
            + (present.sum() == 0
                ? ""
                : ", and skipped " + Output.rows(present.sum()) + " loaded before")
            + (repeated.sum() == 0
                ? ""
                : ". It is unique, and left out " + Output.rows(repeated.sum()) + " as repeated")
            + Output.erased(erased.sum()));
    List<FileLoad.Loaded> gone =
        loaded.stream().filter(file -> isGone(file, repeated.sum())).toList();
    gone.forEach(each ->
        output.note(
            each.file() + " was loaded before, but " + table + " no longer has all its rows."));
    if (added.sum() > 0 && gone.isEmpty()) {
      return true;
    }
    output.note(
        (added.sum() == 0 ? "Nothing was loaded." : "The skipped rows were not loaded.")
            + (present.sum() == 0
                ? ""
                : " To add all of a file's rows once more, give --as with a new name."));
    return false;
  }

  /** A replace may have removed what an earlier run added. Other rows can hide that. */
  private boolean isGone(FileLoad.Loaded file, long repeated) {
    return file.skipped()
        && new TableQueries(api, table, TableNow.atLeast(TableNow.of(api, table).commit()))
                .count(Filter.of(file.times()))
            < file.rows() - repeated;
  }
}
