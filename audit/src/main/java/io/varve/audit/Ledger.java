package io.varve.audit;

import static io.varve.audit.Events.HOUR;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;

/**
 * A small table that is deleted from and updated, with a model of it, row by row. It has the
 * columns of the others: {@code lane} is the batch, and {@code advertiser} an account.
 */
final class Ledger {
  static final String TABLE = "ledger";
  static final int ROWS = 60;
  static final int ACCOUNTS = 7;

  /** A batch is spread so thinly over so many hours that its segments are shared. */
  static final int HOURS = 20;

  static final Question BY_BATCH =
      new Question(
          Question.ANY,
          Events.FIRST_HOUR,
          Events.FIRST_HOUR + HOURS * HOUR,
          Question.Grain.WHOLE,
          Question.By.LANE,
          Question.ANY);

  record Entry(int n, long time, int account, long spend) {}

  /** A batch was committed at some commit from {@code earliest} to {@code latest}. */
  record Receipt(int batch, long earliest, long latest, long acknowledged) {}

  /**
   * Deletes an account's rows in some hours, or adds to their spend. A second run would show.
   *
   * @param raise 0 for a DELETE
   */
  record Edit(int account, long from, long to, long raise) {
    String sql() {
      return (raise == 0 ? "DELETE FROM ledger" : "UPDATE ledger SET spend = spend + " + raise)
          + " WHERE advertiser = "
          + account
          + " AND "
          + Question.window(from, to);
    }

    List<Entry> applyTo(List<Entry> rows) {
      List<Entry> edited = new ArrayList<>();
      for (Entry row : rows) {
        if (row.account != account || row.time < from || row.time >= to) {
          edited.add(row);
        } else if (raise != 0) {
          edited.add(new Entry(row.n, row.time, account, row.spend + raise));
        }
      }
      return edited;
    }
  }

  /**
   * A job that succeeded.
   *
   * @param batches how many its lock covered
   * @param undoneAt the commit that took it back, or {@code Long.MAX_VALUE}
   * @param rowChange its {@code after} less its {@code before}, as is {@code spendChange}
   */
  record Job(
      Edit edit,
      boolean dryRun,
      long batches,
      long lockCommit,
      long commit,
      long undoneAt,
      long rowChange,
      long spendChange) {}

  final Queue<Receipt> receipts = new ConcurrentLinkedQueue<>();

  /** In the order of their commits. */
  final Queue<Job> jobs = new ConcurrentLinkedQueue<>();

  /** Row 0 is in account 0, which no edit names, so that no batch is ever emptied. */
  static List<Entry> appended(int batch) {
    return IntStream.range(0, ROWS)
        .mapToObj(n ->
            new Entry(
                n,
                Events.FIRST_HOUR + n % HOURS * HOUR + batch,
                n % ACCOUNTS,
                1 + (batch * 7919L + 104_729L * n * n) % 1_000_003))
        .toList();
  }

  List<Entry> rowsAt(int batch, long commit) {
    List<Entry> rows = appended(batch);
    for (Job job : jobs) {
      if (!job.dryRun && batch < job.batches && job.commit <= commit && commit < job.undoneAt) {
        rows = job.edit.applyTo(rows);
      }
    }
    return rows;
  }

  static long spend(List<Entry> rows) {
    return rows.stream().mapToLong(Entry::spend).sum();
  }
}
