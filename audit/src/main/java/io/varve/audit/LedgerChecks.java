package io.varve.audit;

import io.varve.audit.History.Answer;
import io.varve.audit.History.Mode;
import io.varve.audit.History.Row;
import io.varve.audit.History.Trouble;
import io.varve.audit.Ledger.Entry;
import io.varve.audit.Ledger.Job;
import io.varve.audit.Ledger.Receipt;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Checks every answer about the ledger, and every job's record, against the model. */
record LedgerChecks(Ledger ledger, Verdict verdict) {
  void run(History history, int account) {
    history.answers.parallelStream()
        .filter(answer -> answer.status() == 200)
        .forEach(answer -> check(history, answer, account));
    if (account == Question.ANY) {
      ledger.jobs.forEach(this::check);
    }
  }

  private void check(History history, Answer answer, int account) {
    long commit = answer.commit();
    List<Row> rows = answer.rows().stream().sorted(Comparator.comparingInt(Row::value)).toList();
    List<String> wrong =
        IntStream.range(0, rows.size())
            .mapToObj(batch -> List.of(rows.get(batch), expected(batch, commit, account)))
            .filter(pair -> !pair.getFirst().equals(pair.getLast()))
            .map(pair -> pair.getFirst() + " should be " + pair.getLast())
            .limit(1)
            .toList();
    long least = batches(receipt -> receipt.latest() <= commit);
    long most = batches(receipt -> receipt.earliest() <= commit);
    verdict.check(
        account != Question.ANY
            ? Promise.TENANTS_SEE_THEIR_OWN
            : answer.mode() == Mode.LOCKED
                ? Promise.SNAPSHOTS_STAND_STILL
                : Promise.EDITS_ARE_EXACT,
        wrong.isEmpty() && least <= rows.size() && rows.size() <= most,
        () -> answer + "%d batches of %d to %d, %s".formatted(rows.size(), least, most, wrong));
    boolean cutOff =
        answer.stale()
            && history
                .during(
                    answer.call(),
                    Trouble.CUT,
                    Trouble.MAJORITY,
                    Trouble.ROUTER_OUT,
                    Trouble.STORAGE)
                .isPresent();
    if (answer.mode() != Mode.LOCKED && !cutOff) {
      long due = batches(receipt -> receipt.acknowledged() <= answer.call().sent() - 5000);
      verdict.check(
          answer.mode() == Mode.FINAL ? Promise.NEVER_LOST : Promise.VISIBLE_IN_5_S,
          rows.size() >= due,
          () -> answer + "%d batches of %d".formatted(rows.size(), due));
    }
  }

  private Row expected(int batch, long commit, int account) {
    List<Entry> rows =
        ledger.rowsAt(batch, commit).stream()
            .filter(
                row -> account == Question.ANY || row.account() == 0 || row.account() == account)
            .toList();
    return new Row(0, batch, rows.size(), Ledger.spend(rows), 0, 0);
  }

  private long batches(Predicate<Receipt> test) {
    return ledger.receipts.stream().filter(test).mapToLong(r -> r.batch() + 1).max().orElse(0);
  }

  private void check(Job job) {
    List<Entry> before =
        IntStream.range(0, (int) job.batches())
            .boxed()
            .flatMap(batch -> ledger.rowsAt(batch, job.lockCommit()).stream())
            .toList();
    List<Entry> after = job.edit().applyTo(before);
    int rows = after.size() - before.size();
    long spend = Ledger.spend(after) - Ledger.spend(before);
    verdict.check(
        Promise.JOBS_TELL_THE_TRUTH,
        job.rowChange() == rows && job.spendChange() == spend,
        () -> job + " should have changed " + rows + " rows and " + spend);
  }
}
