package io.varve.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.audit.History.Answer;
import io.varve.audit.History.Call;
import io.varve.audit.History.Mode;
import io.varve.audit.History.Row;
import io.varve.audit.Ledger.Edit;
import io.varve.audit.Ledger.Job;
import io.varve.audit.Ledger.Receipt;
import java.util.ArrayDeque;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Batch 0 came at commit 5, and batch 1 at 15. Account 1 has 9 rows in each. In batch 0 they were
 * raised by 100 at commit 20, and deleted at 30, which was undone at 40.
 */
class LedgerChecksTest {
  private static final Edit RAISE = new Edit(1, Ledger.BY_BATCH.from(), Ledger.BY_BATCH.to(), 100);
  private static final Edit DELETE = new Edit(1, RAISE.from(), RAISE.to(), 0);
  private static final long SPEND = Ledger.spend(Ledger.appended(0));
  private static final long ACCOUNTS_SPEND =
      Ledger.spend(Ledger.appended(0).stream().filter(row -> row.account() == 1).toList());
  private static final Row APPENDED = new Row(0, 0, 60, SPEND, 0, 0);
  private static final Row RAISED = new Row(0, 0, 60, SPEND + 900, 0, 0);
  private static final Row DELETED = new Row(0, 0, 51, SPEND - ACCOUNTS_SPEND, 0, 0);
  private static final Row CARRIED = new Row(0, 1, 60, Ledger.spend(Ledger.appended(1)), 0, 0);

  private final Ledger ledger = new Ledger();

  LedgerChecksTest() {
    ledger.receipts.add(new Receipt(0, 5, 5, 0));
    ledger.receipts.add(new Receipt(1, 15, 15, 6000));
    ledger.jobs.add(new Job(RAISE, false, 1, 10, 20, Long.MAX_VALUE, 0, 900));
    ledger.jobs.add(new Job(DELETE, false, 1, 25, 30, 40, -9, -ACCOUNTS_SPEND - 900));
  }

  @Test
  void eachCommitHasOneRightAnswer() {
    assertThat(broken(Mode.LIVE, 10, APPENDED)).isEmpty();
    assertThat(broken(Mode.LIVE, 20, RAISED, CARRIED)).isEmpty();
    assertThat(broken(Mode.LIVE, 30, CARRIED, DELETED)).isEmpty();
    assertThat(broken(Mode.LIVE, 40, RAISED, CARRIED)).isEmpty();
  }

  @Test
  void anEditOrUndoThatIsMissedOrLosesABatchIsNoticed() {
    assertThat(broken(Mode.LIVE, 20, APPENDED, CARRIED)).containsExactly(Promise.EDITS_ARE_EXACT);
    assertThat(broken(Mode.LIVE, 40, DELETED, CARRIED)).containsExactly(Promise.EDITS_ARE_EXACT);
    assertThat(broken(Mode.LIVE, 40, RAISED)).containsExactly(Promise.EDITS_ARE_EXACT);
    assertThat(broken(Mode.LIVE, 4)).containsExactly(Promise.VISIBLE_IN_5_S);
    assertThat(broken(Mode.FINAL, 4)).containsExactly(Promise.NEVER_LOST);
  }

  @Test
  void aSnapshotShowsNothingLater() {
    assertThat(broken(Mode.LOCKED, 10, APPENDED)).isEmpty();
    assertThat(broken(Mode.LOCKED, 10, RAISED)).containsExactly(Promise.SNAPSHOTS_STAND_STILL);
    assertThat(broken(Mode.LOCKED, 10, APPENDED, CARRIED))
        .containsExactly(Promise.SNAPSHOTS_STAND_STILL);
  }

  @Test
  void aDryRunChangesNothingAndMustReportRightly() {
    ledger.jobs.add(new Job(DELETE, true, 1, 45, 0, Long.MAX_VALUE, -8, -ACCOUNTS_SPEND - 900));

    assertThat(broken(Mode.LIVE, 50, RAISED, CARRIED)).containsExactly(Promise.JOBS_TELL_THE_TRUTH);
    assertThat(broken(Mode.LIVE, 50, DELETED, CARRIED)).contains(Promise.EDITS_ARE_EXACT);
  }

  @Test
  void aTenantSeesOnlyItsAccounts() {
    long spend =
        Ledger.spend(Ledger.appended(0).stream().filter(row -> row.account() <= 1).toList());

    assertThat(broken(1, Mode.LIVE, 10, new Row(0, 0, 18, spend, 0, 0))).isEmpty();
    assertThat(broken(1, Mode.LIVE, 10, APPENDED)).containsExactly(Promise.TENANTS_SEE_THEIR_OWN);
  }

  private List<Promise> broken(Mode mode, long commit, Row... rows) {
    return broken(Question.ANY, mode, commit, rows);
  }

  private List<Promise> broken(int account, Mode mode, long commit, Row... rows) {
    History history = new History(new ArrayDeque<>());
    Call call = new Call("r", 0, 10_000, 10_010, 0);
    history.answers.add(
        new Answer(
            "t",
            Ledger.BY_BATCH,
            mode,
            call,
            200,
            "",
            commit,
            false,
            false,
            Answer.UNKNOWN_AGE,
            List.of(rows)));
    return new Verdict().judge(ledger, history, account).broken();
  }
}
