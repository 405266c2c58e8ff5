package io.varve.client;

import io.varve.base.ErrorCode;
import io.varve.base.Interval;
import io.varve.base.VarveException;
import io.varve.client.ExportFile.Encoded;
import io.varve.client.Pager.Page;
import io.varve.schema.Column;
import io.varve.schema.Granularity;
import io.varve.schema.TableSchema;
import io.varve.segment.column.RowBatch;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Writes an interval's acknowledged rows to a file, a page at a time. */
public final class Export {
  private static final int PAGE_CELLS = 1 << 20;
  private static final int MAX_PAGE_ROWS = 250_000;

  /** A page and its rows, or no rows if they were too many bytes for one answer. */
  private record Fetched(Page page, @Nullable Encoded rows) {}

  private final Api api;
  private final String table;
  private final @Nullable String snapshot;
  private final int parallel;
  private final Output output;
  private final TableSchema schema;

  public Export(Api api, String table, @Nullable String snapshot, int parallel, Output output) {
    this.snapshot = snapshot;
    this.api = api;
    this.table = table;
    this.parallel = parallel;
    this.output = output;
    this.schema = api.schema(table, snapshot);
    if (schema.keyed()) {
      throw VarveException.badInput(
          "%s is a dimension table, which has no hours to export. Run: varve sql -f csv 'SELECT * FROM %1$s'"
              .formatted(table));
    }
  }

  /** Exports the rows that a lock will hide, and leaves the lock for their backfill. */
  public void locked(Interval interval, Path path, Duration lease, boolean reopen) {
    Path lockFile = lockFileOf(path);
    try (ExportFile file = new ExportFile(path, table, schema)) {
      Lock unfinished = requireNotInUse(lockFile);
      if (unfinished != null) {
        Lock.release(api, unfinished.id());
      }
      Lock lock = Lock.take(api, table, interval, lease, reopen);
      lock.write(lockFile, true);
      Disk.delete(Path.of(lockFile + ".sent"));
      output.note("Holding lock " + lock.id() + ". To give it up: varve unlock " + lock.id());
      requireSameColumns();
      long rows = new Copy(new TableQueries(api, table, lock.context()), file).of(interval, true);
      file.publish();
      lock.write(lockFile, false);
      output.result("Exported " + Output.rows(rows) + " to " + path);
      output.note("To put them back: varve backfill " + table + " FIXED_FILE --lock " + lockFile);
    }
  }

  private static Path lockFileOf(Path path) {
    return Path.of(path + ".lock");
  }

  /**
   * Refuses to overwrite a finished export whose lock is held, since a backfill would put other
   * rows under that lock.
   *
   * @return the lock of an unfinished one, which no backfill takes
   */
  private @Nullable Lock requireNotInUse(Path lockFile) {
    Lock earlier = Lock.stillHeld(api, lockFile);
    if (earlier != null && !Lock.isOfUnfinishedExport(lockFile)) {
      throw new VarveException(
          ErrorCode.CONFLICT,
          "An earlier export to this file has finished, and still holds its lock. Backfill its rows with --lock %s, or first run: varve unlock %d"
              .formatted(lockFile, earlier.id()));
    }
    return earlier;
  }

  /** Exports without a lock, and fails if a replace could have mixed two versions into the file. */
  public void unlocked(@Nullable Interval asked, Path path) {
    try (ExportFile file = new ExportFile(path, table, schema)) {
      var _ = requireNotInUse(lockFileOf(path));
      long rows = snapshot == null ? copyLatest(asked, file) : copySnapshot(snapshot, asked, file);
      file.publish();
      output.result("Exported " + Output.rows(rows) + " to " + path);
    }
  }

  private long copySnapshot(String name, @Nullable Interval asked, ExportFile file) {
    Set<Long> commits = ConcurrentHashMap.newKeySet();
    TableQueries queries =
        new TableQueries(
            api,
            table,
            Map.of("snapshot", name),
            commit -> {
              if (commits.add(commit) && commits.size() > 1) {
                throw takenAgain();
              }
            });
    long rows = new Copy(queries, file).of(asked == null ? spanOf(name, queries) : asked, true);
    if (!api.schema(table, name).equals(schema)) {
      throw takenAgain();
    }
    return rows;
  }

  /** A snapshot with an interval answers no query that reaches beyond that. */
  private static Interval spanOf(String snapshot, TableQueries queries) {
    try {
      return span(queries);
    } catch (VarveException failure) {
      throw failure.code() != ErrorCode.BAD_INPUT
          ? failure
          : new VarveException(
              ErrorCode.BAD_INPUT,
              "Snapshot %s keeps only an interval: give that, or a part of it, as --interval"
                  .formatted(snapshot),
              failure);
    }
  }

  private static VarveException takenAgain() {
    return new VarveException(
        ErrorCode.CONFLICT, "The snapshot was taken again during the export. Run it again");
  }

  /** Each page is read at a commit between those of the two lists of versions. */
  private long copyLatest(@Nullable Interval asked, ExportFile file) {
    BucketVersions before = versions();
    TableQueries queries = new TableQueries(api, table, TableNow.atLeast(before.commit()));
    Interval interval = asked == null ? span(queries) : asked;
    Copy copy = new Copy(queries, file);
    long rows = copy.of(interval, false);
    BucketVersions after = versions();
    requireSameColumns();
    if (after.replacedSince(before, interval) || !after.buckets().keySet().containsAll(copy.read)) {
      throw new VarveException(
          ErrorCode.CONFLICT,
          "Some of the rows were replaced during the export, or the cluster was restored. Run it again, or give --lock");
    }
    // Another table may have had the name for some pages, though it is this one's again.
    Json renamedIn = api.get(Api.tablePath(table) + "/history").get("renamedIn");
    if (renamedIn.value() != null && renamedIn.number() > before.commit()) {
      throw new VarveException(
          ErrorCode.CONFLICT, "The table was renamed or swapped during the export. Run it again");
    }
    return rows;
  }

  /** Pages are asked for by name, and a name with its generation stands for one column for good. */
  private void requireSameColumns() {
    TableSchema now = api.schema(table);
    for (Column column : schema.columns()) {
      if (now.indexOf(column.name()) < 0
          || now.passesOf(column.name()) != schema.passesOf(column.name())) {
        throw new VarveException(
            ErrorCode.CONFLICT,
            "Column " + column.name() + " was renamed or dropped during the export. Run it again");
      }
    }
  }

  private static Interval span(TableQueries queries) {
    Json ends =
        queries
            .select(
                "TIMESTAMP_TO_MILLIS(MIN(__time)), TIMESTAMP_TO_MILLIS(MAX(__time))",
                new Filter("TRUE", List.of()),
                "")
            .at(0);
    return ends.at(0).value() == null
        ? new Interval(0, 1)
        : new Interval(ends.at(0).number(), ends.at(1).number() + 1);
  }

  private BucketVersions versions() {
    try {
      return BucketVersions.now(api, table);
    } catch (VarveException failure) {
      throw failure.code() != ErrorCode.FORBIDDEN
          ? failure
          : new VarveException(
              ErrorCode.FORBIDDEN,
              "A tenant cannot see whether a replace mixes two versions into the file: give --snapshot",
              failure);
    }
  }

  private final class Copy {
    private final TableQueries queries;
    private final ExportFile file;

    /** The buckets that gave rows. One that is filled and emptied meanwhile is in no other list. */
    private final Set<Interval> read = ConcurrentHashMap.newKeySet();

    private long written;

    Copy(TableQueries queries, ExportFile file) {
      this.queries = queries;
      this.file = file;
    }

    /** Without a lock, appends may add to the rows that were counted at the start. */
    long of(Interval interval, boolean pinned) {
      long counted = queries.count(Filter.of(interval));
      try (Progress progress = new Progress(output, "Exporting", counted)) {
        copy(
            Page.of(interval, counted),
            Math.min(MAX_PAGE_ROWS, PAGE_CELLS / schema.columns().size()),
            progress);
      }
      if (pinned ? written != counted : written < counted) {
        throw new VarveException(
            ErrorCode.CONFLICT,
            "The interval had "
                + Output.rows(counted)
                + " at the start, but gave "
                + written
                + ". Run the export again");
      }
      return written;
    }

    private void copy(Page all, long pageRows, Progress progress) {
      try (var fetching = new InFlight<Fetched>(parallel, fetched -> write(fetched, progress))) {
        new Pager(
                queries,
                Pager.splitOrder(schema),
                pageRows,
                page -> fetching.start(() -> fetch(page)))
            .split(all);
        fetching.finish();
      }
    }

    private boolean holdsCopies(Page page) {
      return page.fixed() == schema.columns().size();
    }

    private Fetched fetch(Page page) {
      try {
        return new Fetched(page, holdsCopies(page) ? null : file.encode(rowsOf(page, "")));
      } catch (VarveException failure) {
        if (failure.code() != ErrorCode.TOO_LARGE || page.rows() <= 1) {
          throw failure;
        }
        return new Fetched(page, null);
      }
    }

    private RowBatch rowsOf(Page page, String tail) {
      RowBatch rows = queries.rows(schema, page.filter(), tail);
      Granularity granularity = schema.segmentGranularity();
      rows.byBucket(granularity).keySet().forEach(start -> read.add(granularity.bucketOf(start)));
      return rows;
    }

    private void write(Fetched fetched, Progress progress) {
      Page page = fetched.page();
      if (fetched.rows() != null) {
        add(fetched.rows(), progress);
      } else if (holdsCopies(page)) {
        repeat(rowsOf(page, "LIMIT 1"), page.rows(), progress);
      } else {
        copy(page, Math.max(1, page.rows() / Pager.SHRINK), progress);
      }
    }

    private void repeat(RowBatch row, long times, Progress progress) {
      long step = Math.max(1, (16L << 20) / row.heapBytes());
      for (long left = times; left > 0 && row.rows() > 0; left -= step) {
        add(file.encode(row.take(new int[(int) Math.min(left, step)])), progress);
      }
    }

    private void add(Encoded rows, Progress progress) {
      if (rows.rows() > 0) {
        file.add(rows);
        written += rows.rows();
        progress.advance((double) rows.rows(), rows.rows());
      }
    }
  }
}
