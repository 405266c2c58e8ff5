package io.varve.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.base.ErrorCode;
import io.varve.base.Interval;
import io.varve.base.VarveException;
import io.varve.client.FileBatches.Batch;
import io.varve.input.BackfillGuards;
import io.varve.input.BackfillSize;
import io.varve.input.NamedFiles;
import io.varve.input.Provenance;
import io.varve.input.RowKind;
import io.varve.input.TimeWindow;
import io.varve.schema.Column;
import io.varve.segment.column.RowBatch;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Replaces an interval's rows with those of files, all at once. */
public record Backfill(
    Api api,
    String table,
    List<Path> files,
    @Nullable RowKind kind,
    BackfillGuards.Allowed allowed,
    int parallel,
    Output output) {
  private static final Duration LEASE = Duration.ofMinutes(5);

  private static final Pattern WIDTH = Pattern.compile(" (\\d+)$");

  /**
   * What the user insists on, for files from elsewhere.
   *
   * @param overwrite the interval's rows may go
   * @param again so may changes since an earlier backfill of the same files
   * @param ignoreStreams the files hold nothing that a stream has yet to read
   */
  public record Consent(boolean overwrite, boolean again, boolean ignoreStreams, boolean reopen) {}

  /** Of files, and of those under folders. */
  public static Backfill of(
      Api api,
      String table,
      List<Path> named,
      boolean skipReaders,
      @Nullable RowKind kind,
      BackfillGuards.Allowed allowed,
      int parallel,
      Output output) {
    List<Path> files = TableFiles.withoutCopies(NamedFiles.find(named, skipReaders), output);
    return new Backfill(api, table, files, kind, allowed, parallel, output);
  }

  /** Replaces exactly the rows of the export that wrote this lock file. */
  public void underLock(Path lockFile) {
    Lock lock = Lock.readOfFinishedExport(lockFile);
    if (!lock.table().equals(table)) {
      throw VarveException.badInput(
          lockFile + " locks the table " + lock.table() + ", not " + table);
    }
    FileBatches batches = batchesFor(lock.interval());
    var checked = new FileStamps(files);
    var _ = check(batches, _ -> {});
    try (SentLog log = SentLog.open(Path.of(lockFile + ".sent"))) {
      if (!isOf(lock.toString(), log)) {
        begin(lock.toString(), batches, log);
      }
      if (lock.isHeld(api)) {
        replace(lock, batches, log, checked::requireUnchanged);
      } else {
        explainEnd(lock, batches, log);
      }
    }
  }

  /**
   * Takes a lock of its own before it reads any file, so that it keeps the rows that come
   * meanwhile. Rows that it would hide stop it, unless told to overwrite them.
   */
  public void over(Interval interval, Consent consent) {
    var first = new FirstTry(api, table, interval, files.stream().sorted().toList());
    FileBatches batches = batchesFor(interval);
    var checked = new FileStamps(files);
    TableNow now = TableNow.of(api, table);
    Function<Object, Path> stateOf =
        subject -> Disk.stateFile("backfill", now.cluster(), table, interval, subject);
    Path lockFile = stateOf.apply(files.stream().sorted().toList());
    try (SentLog log = SentLog.open(Path.of(lockFile + ".sent"))) {
      Lock held = Lock.resume(api, lockFile, table, interval);
      Lock ended = held == null && Files.exists(lockFile) ? Lock.read(lockFile) : null;
      String lastTitle = String.valueOf(log.title());
      Lock lock = held != null ? held : lock(first, ended, interval, consent);
      // A lock is right only for the files, and the wait for streams, that it was taken for.
      String unread = lock + " unread " + Disk.digestOf(files, checked, consent.ignoreStreams());
      if (held == null) {
        log.restart(unread);
        lock.write(lockFile, false);
      }
      boolean begins = isOf(unread, log);
      Contents read =
          releasing(begins ? lock : null, () -> lock.renewing(api, () -> read(batches)));
      String run =
          "%s %s %s"
              .formatted(
                  lock,
                  read.given.bytes(),
                  Disk.digestOf(files, read.digests, consent.ignoreStreams()));
      if (begins) {
        begin(run, batches, log);
      } else if (!isOf(run, log)) {
        throw new VarveException(
            ErrorCode.CONFLICT,
            "An interrupted backfill with other files, options or another release still holds its lock. Repeat it as it was. To start again, which also replaces the rows that came since, first run: varve unlock "
                + lock.id());
      }
      var earlier =
          new EarlierBackfills(
              Disk.stateFolder(),
              subject -> Path.of(stateOf.apply(subject) + ".done"),
              now.id(),
              read.given);
      // A run may have been killed just after its commit.
      if (ended != null
          && lastTitle.startsWith(ended + " " + read.given.bytes())
          && Lock.isCommit(ended.end(api))) {
        earlier.note(storedRows(ended, read.given.rows()));
      }
      var _ = releasing(lock, () -> guardAndReplace(lock, consent, earlier, checked, batches, log));
    }
    first.forget();
    Disk.delete(lockFile);
    Disk.delete(Path.of(lockFile + ".sent"));
  }

  /** A run goes on from the first, unless that has committed or was ended on purpose. */
  private Lock lock(FirstTry first, @Nullable Lock ended, Interval interval, Consent consent) {
    String end = ended == null ? "" : ended.end(api);
    if (consent.again()) {
      first.forget();
    } else if (ended != null && (Lock.isCommit(end) || Lock.isGivenUp(end))) {
      first.forgetUnlessAfter(ended.id());
    } else if (ended != null) {
      first.wasNoLaterThan(ended.id());
    }
    return Lock.takeForFiles(
        first, table, interval, LEASE, !consent.ignoreStreams(), consent.reopen());
  }

  /** What the files hold, and the digest of each. */
  private record Contents(EarlierBackfills.Given given, List<String> digests) {}

  private Contents read(FileBatches batches) {
    RowsSum values = new RowsSum();
    long rows = check(batches, values::add);
    List<String> digests = files.parallelStream().map(file -> Disk.digest(file, "")).toList();
    String bytes = Disk.digestOf(digests.stream().sorted().toList());
    return new Contents(
        new EarlierBackfills.Given(files, FileBatches.size(files), bytes, rows, values.value()),
        digests);
  }

  /** Gives a lock up if a step fails in a way that no second run would mend. */
  private <T> T releasing(@Nullable Lock lock, Supplier<T> step) {
    try {
      return step.get();
    } catch (VarveException failure) {
      if (lock != null
          && failure.code().httpStatus() < ErrorCode.OVERLOADED.httpStatus()
          && lock.isHeld(api)) {
        Lock.release(api, lock.id());
      }
      throw failure;
    }
  }

  private long guardAndReplace(
      Lock lock,
      Consent consent,
      EarlierBackfills earlier,
      FileStamps checked,
      FileBatches batches,
      SentLog log) {
    Interval interval = lock.interval();
    long rows = earlier.files().rows();
    // For a machine that lacks the records. It precedes the commit, whose answer may be missed.
    var marks = new Marks(api, table, batches);
    String mark = "backfill-" + Disk.digestOf(interval, rows, earlier.files().values());
    var size = new BackfillSize(files.size(), earlier.files().size());
    if (!consent.overwrite()) {
      guards(lock).requireNoRows();
    }
    if (!consent.again()) {
      OptionalLong left = earlier.rowsLeft();
      // A resumed run has passed this check, and may have set the mark itself.
      if (left.isEmpty() && log.batches() == 0 && marks.has(mark)) {
        left =
            OptionalLong.of(
                storedRows(
                    job -> interval.toString().equals(job.get("interval").textOrNull()), rows));
      }
      var likeness = BackfillGuards.Likeness.CONTENTS;
      if (left.isEmpty()) {
        left = rowsLeftByJob(size, interval, earlier.tableId());
        likeness = BackfillGuards.Likeness.SIZE;
      }
      if (left.isPresent()) {
        guards(lock).requireUnchanged(likeness, left.getAsLong());
      }
    }
    // Only its commit tells how many rows a unique table keeps.
    boolean unique = api.schema(table).hasIdentity();
    Runnable beforeCommit =
        () -> {
          checked.requireUnchanged();
          marks.set(mark);
          if (!unique) {
            marks.set(size.mark(interval, rows));
          }
          marks.set(size.mark(interval));
        };
    long stored = replace(lock, batches, log, beforeCommit);
    earlier.note(stored);
    if (unique) {
      marks.set(size.mark(interval, stored));
    }
    return stored;
  }

  /**
   * A unique table drops repeats, and only the job that has committed its replace knows how many.
   */
  private long storedRows(Lock lock, long sent) {
    return storedRows(job -> job.get("statement").text().equals("COMMIT " + lock.id()), sent);
  }

  /** The same, of the latest such job that passes a test. */
  private long storedRows(Predicate<Json> meant, long sent) {
    if (!api.schema(table).hasIdentity()) {
      return sent;
    }
    return rowsAfterLatest(job -> statementOf(job).startsWith("COMMIT ") && meant.test(job))
        .orElse(sent);
  }

  /** What the latest lake backfill of as many files and bytes left, if it is still on record. */
  private OptionalLong rowsLeftByJob(BackfillSize size, Interval interval, long tableId) {
    return rowsAfterLatest(job ->
        job.get("id").number() > tableId
            && job.get("dryRun").text().equals("false")
            && interval.toString().equals(job.get("interval").textOrNull())
            && statementOf(job).endsWith(size.ending()));
  }

  private OptionalLong rowsAfterLatest(Predicate<Json> meant) {
    return api
        .get("/v1/jobs?state=succeeded&table=" + URLEncoder.encode(table, UTF_8))
        .get("jobs")
        .list()
        .stream()
        .filter(meant)
        .max(Comparator.comparingLong(job -> job.get("id").number()))
        .stream()
        .mapToLong(job -> job.get("after").get("rows").number())
        .findFirst();
  }

  private static String statementOf(Json job) {
    return String.valueOf(job.get("statement").textOrNull());
  }

  /** The title ends with the table's width, on which the parts depend, except up to 0.2.0. */
  private static void begin(String upload, FileBatches batches, SentLog log) {
    log.restart(upload + " " + batches.width());
  }

  private static boolean isOf(String upload, SentLog log) {
    return String.valueOf(log.title()).startsWith(upload);
  }

  private static int widthAtFirst(FileBatches batches, SentLog log) {
    Matcher noted = WIDTH.matcher(String.valueOf(log.title()));
    return noted.find() ? Integer.parseInt(noted.group(1)) : batches.width();
  }

  private FileBatches batchesFor(Interval interval) {
    return new FileBatches(
        api.schema(table), new Provenance(table, kind), TimeWindow.replacing(interval));
  }

  /** A part cannot be taken back, so every file is checked before the first is sent. */
  private long check(FileBatches batches, Consumer<RowBatch> rows) {
    return batches.check(files, output, rows);
  }

  private BackfillGuards guards(Lock lock) {
    TableQueries locked = new TableQueries(api, table, lock.context());
    return new BackfillGuards(
        table,
        lock.interval(),
        () -> locked.count(Filter.of(lock.interval())),
        BackfillGuards.Advice.COMMAND);
  }

  /** The lock knows a column by one of its names, or by none if the column is newer. */
  private long hiddenValues(Lock lock, Column column) {
    TableQueries locked = new TableQueries(api, table, lock.context());
    return locked.columnNames().stream()
        .filter(column::hasHad)
        .mapToLong(name -> locked.countValues(name, Filter.of(lock.interval())))
        .max()
        .orElse(0);
  }

  /** Gives the number of rows that were stored. */
  private long replace(Lock lock, FileBatches batches, SentLog log, Runnable beforeCommit) {
    OptionalLong hidden = guards(lock).hiddenRows();
    guards(lock)
        .requireNothingLost(batches.survey(), allowed, column -> hiddenValues(lock, column));
    TableQueries locked = new TableQueries(api, table, lock.context());
    batches
        .survey()
        .doubtedRows()
        .map(Filter.of(lock.interval())::and)
        .ifPresent(doubted -> guards(lock).requireNoneFiltered(() -> locked.count(doubted)));
    batches.warnOfGaps(output);
    LongAdder rows = new LongAdder();
    LongAdder staged = new LongAdder();
    int parts;
    try (var progress = new Progress(output, "Uploading", FileBatches.size(files));
        var sending =
            new InFlight<Batch>(
                parallel,
                sent -> {
                  rows.add(sent.rows());
                  progress.advance(sent.fileBytes(), sent.rows());
                })) {
      parts =
          eachPart(
              batches,
              log,
              (part, batch) ->
                  sending.start(
                      batch.body().length,
                      () -> {
                        log.sync();
                        Json answer = api.postRows(lock.path("data?part=" + part), batch.body());
                        staged.add(answer.get("rows").number());
                        return batch;
                      }));
      sending.finish();
    }
    new TableFiles(api, table).replaceWith(lock.id(), files);
    beforeCommit.run();
    long commit = commit(lock, parts);
    long stored = storedRows(lock, staged.sum());
    output.result(
        "Replaced %s of %s in %s with %s, at commit %d%s%s"
            .formatted(
                BackfillGuards.described(hidden),
                table,
                lock.interval(),
                Output.rows(stored),
                commit,
                stored == staged.sum()
                    ? ""
                    : ". Dropped as repeats: " + Output.rows(staged.sum() - stored),
                Output.erased(rows.sum() - staged.sum())));
    return stored;
  }

  private long commit(Lock lock, int parts) {
    return api.patiently(() -> {
      try {
        return api.send("POST", lock.path("commit"), Map.of("parts", parts))
            .json()
            .get("commit")
            .number();
      } catch (VarveException refusal) {
        // An upload of an interrupted run, which the router has yet to give up.
        throw refusal.getMessage().endsWith("is still arriving")
            ? new VarveException(ErrorCode.OVERLOADED, refusal.getMessage())
            : refusal;
      }
    });
  }

  private interface Parts {
    void accept(int part, Batch batch);
  }

  /** The cluster keeps the first copy of a part, so an earlier run's parts must be the same now. */
  private int eachPart(FileBatches batches, SentLog log, Parts parts) {
    AtomicInteger count = new AtomicInteger();
    for (Path file : files) {
      batches.read(
          file,
          1,
          widthAtFirst(batches, log),
          batch -> {
            if (!log.admit(count.get(), batch.digest())) {
              throw changed();
            }
            parts.accept(count.getAndIncrement(), batch);
          });
    }
    if (count.get() < log.batches()) {
      throw changed();
    }
    return count.get();
  }

  private void explainEnd(Lock lock, FileBatches batches, SentLog log) {
    String end = lock.end(api);
    if (!Lock.isCommit(end)) {
      throw new VarveException(ErrorCode.CONFLICT, end + ". Export the rows again, with --lock");
    }
    int sent = log.batches();
    if (eachPart(batches, log, (_, _) -> {}) != sent) {
      log.restart("unknown");
      throw changed();
    }
    output.result(end + ", with these rows");
  }

  private static VarveException changed() {
    return new VarveException(
        ErrorCode.CONFLICT,
        "The rows differ from those that an earlier run sent under the same lock, and this run"
            + " replaced nothing. Give the files as they were, or start again with a new lock");
  }
}
