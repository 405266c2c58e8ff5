package io.varve.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.base.ErrorCode;
import io.varve.base.Interval;
import io.varve.base.VarveException;
import io.varve.client.FileBatches.Batch;
import io.varve.client.LoadRecords.Attempt;
import io.varve.input.Partitions;
import io.varve.input.RowFile;
import io.varve.schema.Column;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Appends one file exactly once. Batch {@code i} goes out as number {@code i / LANES} of the
 * producer {@code i % LANES}, and the producers are named after the file's contents at the first
 * attempt. The cluster says what it has, and a {@link SentLog} says what that was.
 *
 * <p>A file's partition is a part of its names and marks, so equal files in two partitions are two.
 */
final class FileLoad {
  private static final int LANES = 32;

  /**
   * Bytes that went on from an attempt with other bytes have no lanes of their own. A producer with
   * this after their name says so, by an empty batch before their first and another after their
   * last.
   */
  private static final String CONTINUED = "-continued";

  private static final int BEGUN = 1;
  private static final int FINISHED = 2;

  /** What all the files of a command share. */
  record Job(
      Api api,
      String cluster,
      String table,
      String label,
      FileBatches batches,
      int files,
      int parallel,
      Semaphore requests,
      Progress progress,
      LongAdder added,
      LongAdder present,
      LongAdder repeated,
      LongAdder erased,
      Map<String, Begun> byFirstRow) {
    Marks marks() {
      return new Marks(api, table, batches);
    }

    TableFiles memory() {
      return new TableFiles(api, table);
    }
  }

  /**
   * A file of which the table had nothing when this command came to it. It is kept until the
   * command ends, so it has only the digests of its first rows.
   */
  record Begun(Path file, String bytes, List<String> firstRows) {}

  /**
   * A file's rows, the times that they span, and whether an earlier run had sent any.
   *
   * @param lacksFolders whether that run left out values that the file's folders give
   */
  record Loaded(Path file, long rows, Interval times, boolean skipped, boolean lacksFolders) {}

  private record Numbered(int index, Batch batch) {}

  private final Job job;
  private final Path file;
  private final TableFiles.Print print;
  private final Partitions folders;
  private final String partition;
  private final SentLog log;
  private final String producer;
  private final int width;
  private final int resumedAt;
  private final String ofTheseBytes;
  private final List<String> ofThisPath;
  private final InFlight<Boolean> sending;
  private final long[] nextSeqs = new long[LANES];
  private boolean marked;
  private int count;
  private long rows;
  private long earliest = Long.MAX_VALUE;
  private long latest = Long.MIN_VALUE;
  private volatile boolean skipped;

  private FileLoad(
      Job job,
      Path file,
      TableFiles.Print print,
      Partitions folders,
      Attempt attempt,
      List<String> ofThisPath,
      InFlight<Boolean> sending) {
    this.job = job;
    this.file = file;
    this.print = print;
    this.folders = folders;
    this.partition = folders.key();
    this.log = attempt.log();
    this.resumedAt = log.batches();
    this.producer = attempt.title().producer();
    this.width = Objects.requireNonNullElse(attempt.title().width(), job.batches().width());
    this.ofTheseBytes = ofThisPath.getFirst();
    this.ofThisPath = ofThisPath;
    this.sending = sending;
  }

  static Loaded run(Job job, Path file) {
    Partitions itsFolders = Partitions.in(file.toString());
    // Naming a large file takes seconds, in which it is read as a first attempt would read it.
    try (var records = new LoadRecords(job.cluster(), job.table(), file, job.label());
        var sending = new InFlight<Boolean>(Math.min(LANES, job.parallel()), _ -> {});
        var ahead = job.batches().readAhead(file, itsFolders, job.files(), job.batches().width())) {
      var printing =
          CompletableFuture.supplyAsync(() -> TableFiles.Print.of(file), InFlight.THREADS);
      Partitions folders = itsFolders;
      String own = nameOf(file, job.label() + folders.key());
      if (!folders.equals(Partitions.NONE) && !wasBegun(job, own)) {
        // The file was moved into its partition, or loaded by 0.5.0. That load goes on as it began.
        String outside = nameOf(file, job.label());
        if (wasBegun(job, outside)) {
          folders = Partitions.NONE;
          own = outside;
        }
      }
      List<String> all = Stream.concat(Stream.of(own), records.producers()).distinct().toList();
      var load =
          new FileLoad(
              job, file, joined(printing), folders, attemptFor(job, records, own), all, sending);
      return load.load(ahead, folders.equals(itsFolders) && load.width == job.batches().width());
    }
  }

  private static TableFiles.Print joined(CompletableFuture<TableFiles.Print> printing) {
    try {
      return printing.join();
    } catch (CompletionException failure) {
      throw VarveException.of(failure);
    }
  }

  private static String nameOf(Path file, String scope) {
    return "load-" + Disk.digest(file, scope);
  }

  private static boolean wasBegun(Job job, String bytes) {
    return job.marks().has(lane(bytes, 0)) || job.marks().has(bytes + CONTINUED);
  }

  /** The attempt that the table has rows of, or else a new one with the bytes named {@code own}. */
  private static Attempt attemptFor(Job job, LoadRecords records, String own) {
    Map<String, Boolean> asked = new HashMap<>();
    Predicate<String> known =
        name -> asked.computeIfAbsent(name, _ -> job.marks().nextSeq(name) > 0);
    Attempt found =
        records.latest((it, sent) ->
            // A restore during the attempt may have taken its first batches, and left later ones.
            IntStream.range(0, Math.clamp(sent, 1, LANES))
                    .anyMatch(lane -> known.test(lane(it.producer(), lane)))
                && (it.receipt() == null || known.test(it.receipt())));
    if (found == null) {
      found = records.latest((it, _) -> known.test(it.producer() + CONTINUED));
    }
    // Where these very bytes have lanes, going on with other lanes would add their rows again.
    if (found != null && (found.title().producer().equals(own) || !known.test(lane(own, 0)))) {
      return found;
    }
    Attempt begun = records.begin(own, job.batches().width());
    if (begun.title().receipt() != null) {
      job.marks().set(begun.title().receipt());
    }
    return begun;
  }

  /** {@code fits} says whether the batches that are being read ahead are cut as this attempt's. */
  private Loaded load(ReadAhead ahead, boolean fits) {
    if (wasContinued()) {
      ahead.close();
      return skip();
    }
    if (fits && resumedAt <= 1) {
      try {
        ahead.forEach(this::offer);
      } catch (VarveException failure) {
        throw RowFile.named(file.toString(), failure);
      }
    } else {
      ahead.close();
      if (resumedAt > 1) {
        requireUnchanged();
      }
      job.batches().read(file, folders, job.files(), width, this::offer);
    }
    if (count < log.batches()) {
      throw changed();
    }
    sending.finish();
    if (marked && count > 1) {
      requireAllInTable();
    }
    markContinued(FINISHED);
    if (count > 0) {
      noteFinished();
    }
    return loaded();
  }

  /** A run that has added nothing may still be the first to get this far. */
  private void noteFinished() {
    String obstacle =
        job.memory().finish(producer, print, !marked || !job.label().isEmpty()).obstacle();
    if (obstacle != null) {
      throw new VarveException(
          ErrorCode.CONFLICT,
          "%s: %s during this load, so some rows may count twice. Backfill the file's interval"
              .formatted(file, obstacle));
    }
  }

  /** After a restore, only a lane that gets another batch refuses it for a gap. */
  private void requireAllInTable() {
    if (InFlight.any(
        IntStream.range(Math.max(0, count - LANES), count).boxed().toList(),
        index -> job.marks().nextSeq(lane(producer, index % LANES)) <= index / LANES)) {
      throw new VarveException(
          ErrorCode.CONFLICT,
          file
              + ": the table lacks rows that it had taken, so it was restored or created anew meanwhile. Run the same command again");
    }
  }

  /** Ends a reading of the file. */
  private static final class Enough extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /**
   * Nothing is sent until every batch that an earlier run may have sent has proved unchanged. After
   * a restore the table may lack them all, so they are read twice instead of held.
   */
  private void requireUnchanged() {
    AtomicInteger index = new AtomicInteger();
    try {
      job.batches()
          .read(
              file,
              folders,
              job.files(),
              width,
              batch -> {
                if (!log.admit(index.get(), batch.digest())) {
                  throw changed();
                }
                if (index.incrementAndGet() == resumedAt) {
                  throw new Enough();
                }
              });
    } catch (Enough _) {
      return;
    }
    throw changed();
  }

  /** The attempt's bytes are all in the table, but in lanes that this path cannot go on with. */
  private Loaded skip() {
    if (!producer.equals(ofTheseBytes)) {
      throw changed();
    }
    job.batches()
        .read(
            file,
            folders,
            job.files(),
            width,
            batch -> {
              var _ = log.admit(count++, batch.digest());
              count(measure(batch), true);
            });
    return loaded();
  }

  private Loaded loaded() {
    return new Loaded(
        file,
        rows,
        rows == 0 ? Interval.ALL : new Interval(earliest, latest),
        skipped,
        partition.isEmpty() && !job.batches().givenByFolders(file).isEmpty());
  }

  private boolean wasContinued() {
    long stage = job.marks().nextSeq(producer + CONTINUED);
    if (stage == BEGUN) {
      throw new VarveException(
          ErrorCode.CONFLICT,
          file
              + ": a load of these bytes went on from an earlier version of the file, and did not"
              + " finish. Finish it under its first path and with its state folder, or give --as"
              + " with a new name to add the whole file beside its rows");
    }
    return stage == FINISHED;
  }

  private void markContinued(int stage) {
    if (!producer.equals(ofTheseBytes)) {
      job.marks().raise(ofTheseBytes + CONTINUED, stage);
    }
  }

  private Batch measure(Batch batch) {
    rows += batch.rows();
    earliest = Math.min(earliest, batch.times().start());
    latest = Math.max(latest, batch.times().end());
    return batch;
  }

  private void offer(Batch batch) {
    var next = new Numbered(count++, measure(batch));
    if (next.index() == 0) {
      begin(next);
    } else if (isInTable(next.index())) {
      pass(next);
    } else {
      add(next);
    }
  }

  /** No file that begins like this one may be checked between this one's check and its marks. */
  private void begin(Numbered first) {
    FirstRows start = first.batch().firstRows();
    var turn =
        new LoadTurn(
            job.marks(),
            markerOf("turn " + start.digests().getFirst(), job.label()),
            ofThisPath,
            LoadTurn.PATIENCE);
    try {
      if (isInTable(0)) {
        pass(first);
      } else {
        boolean taken = turn.take();
        requireNew(start);
        if (!taken) {
          throw repeats(
              "the load of a file with the same first row is unfinished, so their rows may");
        }
        if (!partition.isEmpty()) {
          job.marks().set(ofAnyPartition(start));
        }
        add(first);
      }
      // A table without the first batch must have no other.
      sending.finish();
    } catch (VarveException failure) {
      if (failure.code().httpStatus() < ErrorCode.OVERLOADED.httpStatus()) {
        turn.giveBack();
      }
      throw failure;
    }
    FirstLines lines = FirstLines.of(file);
    LongerFiles.note(lines);
    mark(List.of(start.marks(), lines.marks()));
    turn.giveBack();
  }

  private void add(Numbered next) {
    sending.makeRoom();
    String obstacle =
        marked ? null : job.memory().begin(producer, print, !job.label().isEmpty()).obstacle();
    if (obstacle != null) {
      throw repeats(obstacle + ", so its rows would");
    }
    admit(next);
    if (!marked) {
      markContinued(BEGUN);
      marked = true;
    }
    sending.start(next.batch().body().length, () -> send(next));
  }

  private void admit(Numbered next) {
    if (!log.admit(next.index(), next.batch().digest())) {
      throw changed();
    }
  }

  /**
   * Sets each series in its order. A label makes this load overlook others, and does not hide it
   * from them.
   */
  private void mark(List<List<String>> series) {
    try (var marking = new InFlight<Boolean>(LANES, _ -> {})) {
      for (String label : Stream.of("", job.label()).distinct().toList()) {
        for (List<String> starts : series) {
          marking.start(() -> {
            starts.forEach(start -> job.marks().set(markerOf(start, label + partition)));
            return true;
          });
        }
      }
      marking.finish();
    }
  }

  private final class Loads implements FirstRows.Table {
    private final String scope;

    Loads(String scope) {
      this.scope = scope;
    }

    @Override
    public boolean isMarked(String mark) {
      return job.marks().nextSeq(markerOf(mark, scope)) > 0;
    }

    @Override
    public boolean hasRowWith(Map<Integer, Object> values) {
      Filter filter = new Filter("TRUE", List.of());
      // The same row may have come in without its folders' values.
      Set<Integer> ofFolders = job.batches().givenByFolders(file);
      for (Map.Entry<Integer, Object> value : telling(values)) {
        Column column = job.batches().column(value.getKey());
        filter =
            ofFolders.contains(value.getKey())
                ? filter.andNullOrEquals(column, value.getValue())
                : filter.andResembles(column, value.getValue());
      }
      return hasRow(filter);
    }

    @Override
    public boolean hasRowWithNullsOr(Map<Integer, Object> values) {
      Filter filter = new Filter("TRUE", List.of());
      for (Map.Entry<Integer, Object> value : telling(values)) {
        Column column = job.batches().column(value.getKey());
        filter =
            value.getKey() == 0
                ? filter.andEquals(column, value.getValue())
                : filter.andNullOrEquals(column, value.getValue());
      }
      return hasRow(filter);
    }

    /** Without those that would only hide a row from before a change of their {@code expr}. */
    private List<Map.Entry<Integer, Object>> telling(Map<Integer, Object> values) {
      return values.entrySet().stream()
          .filter(it -> !job.batches().isImplied(it.getKey()))
          .toList();
    }

    private boolean hasRow(Filter filter) {
      long commit = TableNow.of(job.api(), job.table()).commit();
      return new TableQueries(job.api(), job.table(), TableNow.atLeast(commit)).count(filter) > 0;
    }
  }

  /** A log that has grown and been rotated has another path and other bytes, but the same start. */
  private void requireNew(FirstRows first) {
    Begun rival =
        job.byFirstRow()
            .putIfAbsent(
                first.digests().getFirst() + partition,
                new Begun(file, ofTheseBytes, first.digests()));
    FirstLines lines = FirstLines.of(file);
    // A rival may yet be refused itself, so it vouches for nothing.
    if (rival != null
        && !rival.bytes().equals(ofTheseBytes)
        && (first.overlaps(rival.firstRows()) || FirstLines.of(rival.file()).overlaps(lines))) {
      throw repeats("it begins with the same rows as " + rival.file() + ", so they would");
    }
    var alike = new Loads(job.label() + partition);
    boolean known = repeatsAFileOf(alike, first, lines);
    if (!known && !partition.isEmpty()) {
      requireNotLoadedOutside(first, lines);
    }
    if ((known || (job.label().isEmpty() && mayRepeatUnmarkedRows(first, alike)))
        // Another path or command may have begun with these very bytes meanwhile.
        && job.marks().nextSeq(lane(producer, 0)) == 0) {
      throw repeats(
          known
              ? "it begins with the same rows as a file that was loaded before, so they would"
              : "the table already has its first row, so its rows may");
    }
  }

  private static boolean repeatsAFileOf(Loads loads, FirstRows first, FirstLines lines) {
    return InFlight.any(
        List.<BooleanSupplier>of(
            () -> first.repeatsRowsOf(loads),
            () -> lines.repeatsLinesOf(loads),
            () -> LongerFiles.anyBeginsWith(lines, loads),
            () -> lines.mayBeCut() && first.mayBeACutCopyOf(loads),
            () -> first.repeatsNarrowerRowsOf(loads)),
        BooleanSupplier::getAsBoolean);
  }

  private boolean mayRepeatUnmarkedRows(FirstRows first, Loads alike) {
    return first.mayRepeatUnmarkedRowsOf(alike)
        && (partition.isEmpty() || job.marks().nextSeq(ofAnyPartition(first)) == 0);
  }

  /** Says that a file in some partition begins so, but for what its folders give. */
  private String ofAnyPartition(FirstRows first) {
    return markerOf("partitioned " + first.openingWithout(job.batches().givenByFolders(file)), "");
  }

  /** The file may have been moved into its partition. Releases up to 0.5.0 saw no partitions. */
  private void requireNotLoadedOutside(FirstRows first, FirstLines lines) {
    if (producer.equals(ofTheseBytes) && repeatsAFileOf(new Loads(job.label()), first, lines)) {
      throw repeats(
          "it begins like a file that was loaded before without its folders' values, so their rows would");
    }
  }

  private VarveException repeats(String why) {
    return new VarveException(
        ErrorCode.CONFLICT,
        "%s: %s count twice. Load only the rows that %s lacks, use backfill to replace the others, or give --as with a new name to add the whole file, as when those rows have been deleted or are alike by chance"
            .formatted(file, why, job.table()));
  }

  /** A producer whose one empty batch says that the table has a file that begins so. */
  private static String markerOf(String firstRows, String label) {
    return "load-start-" + Disk.digest((firstRows + label).getBytes(UTF_8));
  }

  private boolean isInTable(int index) {
    if (index == 0 || (index < LANES && nextSeqs[0] > 0)) {
      nextSeqs[index] = job.marks().nextSeq(lane(producer, index));
    }
    return index / LANES < nextSeqs[index % LANES];
  }

  /**
   * A batch that was sent from elsewhere is sent again, for the cluster to compare before the log
   * vouches for it. Of the same bytes, the first and each one before a gap show whether they were
   * cut in another way.
   */
  private void pass(Numbered next) {
    // With batches skipped between them, the window would no longer keep a lane in order.
    sending.finish();
    if (next.index() >= resumedAt
        && (next.index() == 0 || !producer.equals(ofTheseBytes) || !isInTable(next.index() + 1))) {
      send(next);
    } else {
      count(next.batch(), true);
    }
    admit(next);
  }

  private boolean send(Numbered next) {
    log.sync();
    job.requests().acquireUninterruptibly();
    try {
      Json answer =
          job.api()
              .postRows(
                  job.marks().path(lane(producer, next.index() % LANES), next.index() / LANES),
                  next.batch().body(),
                  job.batches().schema());
      boolean present = answer.get("duplicate").text().equals("true");
      count(next.batch(), present);
      if (!present) {
        job.added().add(-erasedBy(answer));
        job.erased().add(erasedBy(answer));
      }
      if (answer.get("repeated").value() != null) {
        job.repeated().add(answer.get("repeated").number());
      }
      return true;
    } finally {
      job.requests().release();
    }
  }

  /** The table's filter was applied before the rows were sent, so only tombstones drop any. */
  static long erasedBy(Json appended) {
    return appended.get("filtered").value() == null ? 0 : appended.get("filtered").number();
  }

  private void count(Batch batch, boolean present) {
    if (present) {
      skipped = true;
    }
    (present ? job.present() : job.added()).add(batch.rows());
    job.progress().advance(batch.fileBytes(), batch.rows());
  }

  private static String lane(String producer, int lane) {
    return producer + "-" + lane;
  }

  private VarveException changed() {
    return new VarveException(
        ErrorCode.CONFLICT,
        "rows that an earlier run loaded into "
            + job.table()
            + " have changed in the file, or the table reads them in another way, as into a new column. Nothing more was loaded."
            + " Use backfill to replace those rows, or --as with a new name to add the whole file beside them");
  }
}
