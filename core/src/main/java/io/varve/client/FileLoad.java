package io.varve.client;

import io.varve.base.ErrorCode;
import io.varve.base.Interval;
import io.varve.base.VarveException;
import io.varve.client.FileBatches.Batch;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Appends one file exactly once. Batch {@code i} goes out as number {@code i / LANES} of the
 * producer {@code i % LANES}, and the producers are named after the file's contents at the first
 * attempt. The cluster says what it has, and a {@link SentLog} says what that was.
 */
final class FileLoad {
  private static final int LANES = 32;

  /** A day less than the cluster remembers a producer. */
  private static final Duration REMEMBERED = Duration.ofDays(6);

  private static final Pattern EXPECTED_SEQ = Pattern.compile("expected seq is (\\d+)");

  /** What all the files of a command share. */
  record Job(
      Api api,
      String table,
      String label,
      FileBatches batches,
      int files,
      int parallel,
      Semaphore requests,
      Progress progress,
      LongAdder added,
      LongAdder present) {}

  /** A file's rows, the times that they span, and whether an earlier run had sent any. */
  record Loaded(Path file, long rows, Interval times, boolean skipped) {}

  private record Numbered(int index, Batch batch) {}

  private final Job job;
  private final SentLog log;
  private final InFlight<Boolean> sending;
  private final long[] nextSeqs = new long[LANES];
  private final List<Numbered> held = new ArrayList<>();
  private String producer = "";
  private int count;
  private int resumedAt;
  private long rows;
  private long earliest = Long.MAX_VALUE;
  private long latest = Long.MIN_VALUE;
  private volatile boolean skipped;

  private FileLoad(Job job, SentLog log, InFlight<Boolean> sending) {
    this.job = job;
    this.log = log;
    this.sending = sending;
  }

  static Loaded run(Job job, Path file) {
    try (SentLog log = SentLog.open(Disk.stateFile("load", job.table(), file, job.label()));
        var sending = new InFlight<Boolean>(Math.min(LANES, job.parallel()), _ -> {})) {
      return new FileLoad(job, log, sending).load(file);
    }
  }

  private Loaded load(Path file) {
    if (!resume(file)) {
      producer = "load-" + Disk.digest(file, job.label());
      log.restart(producer + " " + Instant.now());
    }
    resumedAt = log.batches();
    job.batches().read(file, job.files(), this::offer);
    if (count < log.batches()) {
      throw changed();
    }
    sending.finish();
    return new Loaded(
        file, rows, rows == 0 ? Interval.ALL : new Interval(earliest, latest), skipped);
  }

  /** Whether this table holds any of an earlier attempt. */
  private boolean resume(Path file) {
    String title = log.title();
    if (title == null || log.batches() == 0) {
      return false;
    }
    producer = title.substring(0, title.indexOf(' '));
    Instant began = Instant.parse(title.substring(producer.length() + 1));
    if (began.plus(REMEMBERED).isBefore(Instant.now())) {
      throw new VarveException(
          ErrorCode.CONFLICT,
          file
              + ": a load of it began at "
              + began
              + ", too long ago to tell which rows the table has. To add all its rows, give --as with a new name");
    }
    Arrays.setAll(nextSeqs, lane -> lane < log.batches() ? nextSeq(lane) : 0);
    return Arrays.stream(nextSeqs).anyMatch(seq -> seq > 0);
  }

  /** A batch that skips ahead is refused with the number that was expected. */
  private long nextSeq(int lane) {
    try {
      job.api().postRows(path(lane, Integer.MAX_VALUE), job.batches().emptyBody());
    } catch (VarveException refusal) {
      Matcher expected = EXPECTED_SEQ.matcher(refusal.getMessage());
      if (expected.find()) {
        return Long.parseLong(expected.group(1));
      }
      throw refusal;
    }
    throw new VarveException(ErrorCode.INTERNAL, "The cluster took a batch out of order");
  }

  /** Nothing is sent until every batch that an earlier run may have sent has proved unchanged. */
  private void offer(Batch batch) {
    var next = new Numbered(count++, batch);
    rows += batch.rows();
    earliest = Math.min(earliest, batch.times().start());
    latest = Math.max(latest, batch.times().end());
    sending.makeRoom();
    if (!log.admit(next.index(), batch.digest())) {
      throw changed();
    }
    if (next.index() / LANES < nextSeqs[next.index() % LANES]) {
      count(batch, true);
    } else {
      held.add(next);
    }
    if (count >= log.batches()) {
      held.forEach(each -> sending.start(() -> send(each)));
      if (next.index() == 0 || next.index() < resumedAt) {
        // The first batch shows whether the cluster has this file cut in another way.
        // With batches skipped between them, the window would no longer keep a lane in order.
        sending.finish();
      }
      held.clear();
    }
    if (next.index() == 0 && resumedAt == 0 && skipped) {
      // These bytes were loaded from elsewhere. Only a producer's latest batches can be sent again.
      Arrays.setAll(nextSeqs, this::nextSeq);
      resumedAt = Math.toIntExact(LANES * Arrays.stream(nextSeqs).max().orElseThrow());
    }
  }

  private boolean send(Numbered next) {
    log.sync();
    job.requests().acquireUninterruptibly();
    try {
      Json answer =
          job.api().postRows(path(next.index() % LANES, next.index() / LANES), next.batch().body());
      count(next.batch(), answer.get("duplicate").text().equals("true"));
      return true;
    } finally {
      job.requests().release();
    }
  }

  private void count(Batch batch, boolean present) {
    if (present) {
      skipped = true;
    }
    (present ? job.present() : job.added()).add(batch.rows());
    job.progress().advance(batch.fileBytes(), batch.rows());
  }

  private String path(int lane, int seq) {
    return Api.tablePath(job.table()) + "/append?producer=" + producer + "-" + lane + "&seq=" + seq;
  }

  private VarveException changed() {
    return new VarveException(
        ErrorCode.CONFLICT,
        "rows that an earlier run loaded into "
            + job.table()
            + " have changed in the file, or the table's columns have. Nothing more was loaded."
            + " Use backfill to replace those rows, or --as with a new name to add the whole file beside them");
  }
}
