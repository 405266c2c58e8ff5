package io.varve.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.audit.History.Answer;
import io.varve.audit.History.Call;
import io.varve.audit.History.Mode;
import io.varve.audit.History.Progress;
import io.varve.audit.History.Replace;
import io.varve.audit.History.Row;
import io.varve.audit.History.Span;
import io.varve.audit.History.Trouble;
import io.varve.audit.History.Write;
import io.varve.audit.Index.Group;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** An honest record passes, and for each promise there is a doctored one that breaks it. */
class VerdictTest {
  private static final Events EVENTS = new Events(7, 1, 1, 100, 1000, 0);
  private static final long[] LOCKED = {500, 250, 1000};

  /**
   * By time 0 the partition had 5,000 rows in Kafka, 4,000 read and 3,000 acknowledged, and 6,000
   * were sent. A backfill of every hour locked at commit 10, and committed at 20.
   */
  private static final class Draft {
    final History history = new History(new ArrayDeque<>());
    Question question = Question.CENSUS;
    Mode mode = Mode.LIVE;
    Call call = new Call("r", 0, 10_000, 10_010, 0);
    int status = 200;
    long commit = 30;
    boolean stale;
    boolean partial;
    long age = Answer.UNKNOWN_AGE;
    int[] rows = {5500, 500, 1000};
    IntUnaryOperator copies = _ -> 1;
    IntUnaryOperator gen = _ -> 9;
    boolean replaced = true;

    Draft() {
      for (int lane = 0; lane < 3; lane++) {
        history.mark(Progress.SENT, lane, 0, lane == 0 ? 6000 : 1000);
      }
      history.mark(Progress.IN_KAFKA, 0, 0, 5000);
      history.markOffsets("r", 0, 0, 4000, 3000);
      replace(9, -1, 10, 20);
    }

    void replace(int number, long asked, long lock, long committed) {
      history.replaces.add(
          new Replace(
              number,
              Question.CENSUS.from(),
              Question.CENSUS.to(),
              asked,
              lock,
              lock,
              LOCKED,
              committed));
    }

    void during(Trouble... troubles) {
      for (Trouble trouble : troubles) {
        history.spans.add(new Span(trouble, "r", 2000, 20_000));
      }
    }

    void write(long sent, long received, String outcome, String allowed) {
      history.writes.add(
          new Write("router-1 /t/append?seq=0", sent, received, outcome, List.of(allowed)));
    }

    /** Adds an answer, worked out row by row. {@link #copies} and {@link #gen} apply to lane 0. */
    void answer() {
      Map<Group, Row> groups = new HashMap<>();
      for (int lane = 0; lane < rows.length; lane++) {
        for (int n = 0; n < rows[lane]; n++) {
          long time = EVENTS.time(lane, n);
          int value =
              switch (question.by()) {
                case NOTHING -> 0;
                case LANE -> lane;
                case CAMPAIGN -> EVENTS.campaign(lane, n);
                case COUNTRY -> EVENTS.country(lane, n);
              };
          long times = lane == 0 ? copies.applyAsInt(n) : 1;
          if (question.from() <= time
              && time < question.to()
              && List.of(Question.ANY, EVENTS.advertiser(lane, n)).contains(question.advertiser())
              && List.of(Question.ANY, value).contains(question.only())) {
            long version = !replaced || n >= LOCKED[lane] ? 0 : lane == 0 ? gen.applyAsInt(n) : 9;
            Row row =
                new Row(
                    question.grain().floor(time),
                    value,
                    times,
                    times * EVENTS.spend(lane, n),
                    times * version,
                    question.countsRepeats() && times > 1 ? 1 : 0);
            groups.merge(
                new Group(row.bucket(), value),
                row,
                (a, b) ->
                    new Row(
                        a.bucket(),
                        a.value(),
                        a.count() + b.count(),
                        a.spend() + b.spend(),
                        a.gen() + b.gen(),
                        a.repeats() + b.repeats()));
          }
        }
      }
      history.answers.add(
          new Answer(
              "t",
              question,
              mode,
              call,
              status,
              "",
              commit,
              stale,
              partial,
              age,
              List.copyOf(groups.values())));
    }
  }

  private static List<Promise> broken(Consumer<Draft> doctor) {
    Draft draft = new Draft();
    doctor.accept(draft);
    draft.answer();
    Verdict verdict = new Verdict().judge(EVENTS, draft.history);
    ServiceChecks.checkNeighbours(List.of(draft.history), verdict);
    return verdict.broken();
  }

  @Test
  void honestAnswersToEveryKindOfQuestionPass() {
    Random random = new Random(1);
    assertThat(
            broken(draft -> {
              for (int i = 0; i < 500; i++) {
                draft.answer();
                draft.question = Question.draw(random, Events.START + 40_000);
              }
            }))
        .isEmpty();
  }

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {
        "EDITS_ARE_EXACT",
        "JOBS_TELL_THE_TRUTH",
        "SNAPSHOTS_STAND_STILL",
        "TENANTS_SEE_THEIR_OWN"
      })
  void noticesADoctoredRecord(Promise promise) {
    assertThat(broken(draft -> doctor(promise, draft))).contains(promise);
  }

  @ParameterizedTest
  @CsvSource({"29, false, true", "30, false, false", "31, false, false", "31, true, true"})
  void anAnswerMayLackAnotherRoutersLiveRowsOnlyIfItIsEarlierOrMarked(
      long commit, boolean partial, boolean allowed) {
    List<Promise> broken =
        broken(draft -> {
          draft.answer();
          draft.during(Trouble.ONE_WRITER);
          draft.call = new Call("other", 0, 10_000, 10_010, 0);
          draft.commit = commit;
          draft.partial = partial;
          draft.rows[0]--;
        });

    assertThat(broken).isEqualTo(allowed ? List.of() : List.of(Promise.ONE_COMMIT_ONE_ANSWER));
  }

  @Test
  void slowStorageDoesNotExcuseEventsThatTakeOverFiveSecondsToShow() {
    assertThat(
            broken(draft -> {
              draft.during(Trouble.SLOW_STORAGE);
              draft.rows[0] = 4999;
            }))
        .containsExactly(Promise.KEEPS_UP);
  }

  private static void doctor(Promise promise, Draft draft) {
    switch (promise) {
      case NEVER_LOST -> {
        draft.mode = Mode.FINAL;
        draft.history.mark(Progress.ACKNOWLEDGED, 0, 9999, 5501);
      }
      case AT_MOST_ONCE -> draft.copies = n -> n > 4000 ? 2 : 1;
      case OLD_OR_NEW -> draft.gen = n -> n == 17 ? 0 : 9;
      case VISIBLE_IN_5_S -> draft.rows[0] = 2999;
      case REFUSED_WITHOUT_QUORUM -> {
        draft.during(Trouble.NO_QUORUM);
        draft.write(3000, 3100, "200", "200");
      }
      case SERVED_WITHOUT_QUORUM -> {
        draft.during(Trouble.MAJORITY);
        draft.status = 503;
      }
      case WHOLE_SNAPSHOT -> draft.history.mark(Progress.AT_LEAST, 1, 30, 750);
      case ONE_COMMIT_ONE_ANSWER -> {
        draft.mode = Mode.COMMITTED;
        draft.answer();
        draft.rows[0]++;
      }
      case EXACT_PREFIX -> draft.copies = n -> n == 5400 ? 0 : n == 5401 ? 2 : 1;
      case WHOLE_BATCHES -> {
        draft.mode = Mode.COMMITTED;
        draft.rows[1]--;
      }
      case LIVE_IN_1_S -> draft.rows[0] = 3999;
      case KEEPS_UP -> draft.rows[0] = 4999;
      case AGE_IS_TRUE -> {
        draft.history.mark(Progress.IN_KAFKA, 0, 9_000, 5501);
        draft.age = 999;
      }
      case COMMIT_NEVER_FALLS -> {
        draft.answer();
        draft.call = new Call("r", 0, 10_020, 10_030, 0);
        draft.commit--;
      }
      case READ_YOUR_WRITES -> draft.call = new Call("r", 0, 10_000, 10_010, 31);
      case RETRIES_AND_CONFLICTS -> draft.write(0, 1, "200", "200 duplicate");
      case LOCK_COVERS_VISIBLE -> draft.replace(0, 100, 11, 12);
      case CLEAN_COLD_START -> {
        draft.during(Trouble.COLD_START);
        draft.partial = true;
      }
      case NO_FAILED_QUERY -> {
        draft.during(Trouble.ONE_WRITER);
        draft.status = 429;
      }
      case HEDGED_READS -> {
        draft.during(Trouble.STORE_PAUSED);
        draft.call = new Call("r", 0, 10_000, 11_001, 0);
      }
      case PARTIAL_ONLY_FOR_WRITERS -> {
        draft.during(Trouble.ONE_NODE);
        draft.partial = true;
      }
      case STALE_ONLY_WHEN_CUT_OFF -> draft.stale = true;
      case ONE_PREFIX_FOR_ALL_HOURS -> oneHourLags(draft);
      case REFUSED_NOT_TIMED_OUT -> {
        draft.during(Trouble.OVERLOAD);
        draft.status = 504;
      }
      case FLOODS_GO_FIRST -> flood(draft, 429);
      case SERVED_WITHOUT_STORAGE -> {
        draft.during(Trouble.STORAGE);
        draft.status = 503;
      }
      case EDITS_ARE_EXACT, JOBS_TELL_THE_TRUTH, SNAPSHOTS_STAND_STILL, TENANTS_SEE_THEIR_OWN ->
          throw new AssertionError("LedgerChecksTest has these");
      case ROLLS_ARE_SMOOTH -> {
        draft.history.spans.add(new Span(Trouble.BEFORE_ROLL, "calm", 2000, 10_010));
        draft.history.spans.add(new Span(Trouble.ROLL, "roll", 10_011, 20_000));
        draft.answer();
        draft.call = new Call("r", 0, 10_020, 10_041, 0);
      }
      case UNDO_BRINGS_ALL_BACK,
          UPGRADES_WAIT_FOR_ALL,
          EXPORTS_LOSE_NOTHING,
          COMMITS_RESUME,
          CUTS_STAY,
          REPLACES_SUCCEED,
          RECOVERS,
          FILES_INTACT,
          COVERAGE ->
          draft.history.observe(promise, false, "");
    }
  }

  /** The current hour lacks its newest rows, while earlier hours have late rows sent after them. */
  private static void oneHourLags(Draft draft) {
    long hour = Events.floor(Events.START, Events.HOUR);
    draft.copies = n -> n > 5100 && EVENTS.time(0, n) >= hour ? 0 : 1;
  }

  private static void flood(Draft draft, int neighboursStatus) {
    draft.during(Trouble.OVERLOAD);
    draft.mode = Mode.FLOOD;
    draft.status = 429;
    draft.answer();
    draft.mode = Mode.LIVE;
    draft.question =
        new Question(
            1,
            Question.CENSUS.from(),
            Question.CENSUS.to(),
            Question.Grain.HOURS,
            Question.By.LANE,
            Question.ANY);
    draft.status = neighboursStatus;
  }

  @Test
  void aPrefixInEachHourIsNotEnough() {
    assertThat(broken(VerdictTest::oneHourLags)).containsExactly(Promise.ONE_PREFIX_FOR_ALL_HOURS);
  }

  @Test
  void aFloodMayBeRefusedButExcusesNoMark() {
    assertThat(broken(draft -> flood(draft, 200))).isEmpty();
    assertThat(
            broken(draft -> {
              flood(draft, 200);
              draft.stale = true;
            }))
        .containsExactly(Promise.STALE_ONLY_WHEN_CUT_OFF);
  }

  @Test
  void troubleWithStorageMakesAnswersStaleButNotPartial() {
    assertThat(
            broken(draft -> {
              draft.during(Trouble.STORAGE);
              draft.stale = true;
              draft.partial = true;
            }))
        .containsExactly(Promise.PARTIAL_ONLY_FOR_WRITERS);
  }

  @Test
  void onlyStorageThatIsOutOfReachExcusesLateRows() {
    assertThat(broken(draft -> staleAndLate(draft, Trouble.STORAGE))).isEmpty();
    assertThat(broken(draft -> staleAndLate(draft, Trouble.SLOW_STORAGE)))
        .containsExactly(Promise.VISIBLE_IN_5_S);
  }

  private static void staleAndLate(Draft draft, Trouble trouble) {
    draft.during(trouble);
    draft.mode = Mode.COMMITTED;
    draft.stale = true;
    draft.history.mark(Progress.ACKNOWLEDGED, 0, 3000, 5600);
  }

  @Test
  void aJobThatIsNotOnRecordMakesEveryHonestAnswerAfterItLookMixed() {
    assertThat(broken(draft -> draft.history.replaces.clear())).containsExactly(Promise.OLD_OR_NEW);
  }

  @Test
  void aJobThatIsOnRecordMustShowFromItsCommitOnAndNoSooner() {
    assertThat(broken(draft -> draft.commit = 20)).isEmpty();
    assertThat(broken(draft -> draft.commit = 19)).containsExactly(Promise.OLD_OR_NEW);
    assertThat(broken(draft -> draft.replace(5, -1, 21, 30))).containsExactly(Promise.OLD_OR_NEW);
    assertThat(broken(draft -> draft.replace(5, -1, 21, 31))).isEmpty();
  }

  /** The lock was asked for at commit 10 and granted at 15, with 500 of the partition's rows. */
  @ParameterizedTest
  @CsvSource({
    "COMMITTED, 10, 400, 250, true",
    "COMMITTED, 10, 501, 250, false",
    "COMMITTED, 10, 500, 0, false",
    "COMMITTED, 10, 500, 500, false",
    "COMMITTED, 15, 600, 500, true",
    "COMMITTED, 15, 499, 500, false",
    "LOCKED, 15, 500, 250, true",
    "LOCKED, 15, 499, 250, false",
    "LOCKED, 15, 501, 250, false",
    "LOCKED, 15, 500, 0, false",
    "LOCKED, 15, 500, 500, false"
  })
  void aLockThatCutsBeforeItsGrantIsHeldToItsPositions(
      Mode mode, long commit, int streamed, int pushed, boolean allowed) {
    List<Promise> broken =
        broken(draft -> {
          draft.history.replaces.clear();
          draft.history.replaces.add(
              new Replace(9, Question.CENSUS.from(), Question.CENSUS.to(), -1, 10, 15, LOCKED, 20));
          draft.history.lockedRows.put(15L, LOCKED);
          draft.mode = mode;
          draft.commit = commit;
          draft.call = new Call("r", 0, 100, 110, 0);
          draft.rows = new int[] {streamed, pushed, 1000};
          draft.replaced = false;
        });

    assertThat(broken.isEmpty()).as(broken::toString).isEqualTo(allowed);
  }

  @Test
  void anOutageMustBeMarkedAndRefuseInTime() {
    assertThat(broken(draft -> outage(draft, false, 0)))
        .containsExactly(Promise.SERVED_WITHOUT_QUORUM);
    assertThat(broken(draft -> outage(draft, true, 1)))
        .containsExactly(Promise.REFUSED_WITHOUT_QUORUM);
    assertThat(broken(draft -> outage(draft, true, 0))).isEmpty();
    assertThat(broken(draft -> draft.write(0, 10_001, "503", "503")))
        .containsExactly(Promise.REFUSED_WITHOUT_QUORUM);
  }

  private static void outage(Draft draft, boolean marked, int newCommits) {
    draft.during(Trouble.MAJORITY, Trouble.NO_QUORUM);
    draft.call = new Call("r", 0, 1000, 1010, 0);
    draft.answer();
    draft.call = new Call("r", 0, 10_000, 10_010, 0);
    draft.stale = marked;
    draft.commit += newCommits;
  }

  @Test
  void aPartialAnswerMayHaveGapsButNoRepeats() {
    Question light =
        new Question(
            31,
            Question.CENSUS.from(),
            Question.CENSUS.to(),
            Question.Grain.HOURS,
            Question.By.LANE,
            Question.ANY);
    int last =
        IntStream.range(3000, 5500).filter(n -> EVENTS.advertiser(0, n) == 31).max().orElseThrow();
    for (int copies : new int[] {1, 2}) {
      assertThat(
              broken(draft -> {
                draft.during(Trouble.ONE_WRITER);
                draft.partial = true;
                draft.question = light;
                draft.copies = n -> n < 3000 ? 1 : n == last ? copies : 0;
              }))
          .isEqualTo(copies == 1 ? List.of() : List.of(Promise.AT_MOST_ONCE));
    }
  }

  @Test
  void aNewBatchIsNeverADuplicate() {
    for (Trouble trouble : List.of(Trouble.ONE_NODE, Trouble.ONE_WRITER)) {
      assertThat(
              broken(draft -> {
                draft.during(trouble);
                draft.write(3000, 3100, "200 duplicate", "200");
              }))
          .containsExactly(Promise.RETRIES_AND_CONFLICTS);
    }
  }

  @Test
  void aLateLaneIsNotTakenForAWrongSum() {
    assertThat(
            broken(draft -> {
              draft.question =
                  new Question(
                      Question.ANY,
                      Question.CENSUS.from(),
                      Question.CENSUS.to(),
                      Question.Grain.WHOLE,
                      Question.By.CAMPAIGN,
                      Question.ANY);
              draft.history.mark(Progress.AT_LEAST, 1, 30, 500);
              draft.history.mark(Progress.AT_LEAST, 2, 30, 1000);
              draft.rows[0] = 4990;
            }))
        .containsExactly(Promise.KEEPS_UP);
  }

  @Test
  void noFaultOrMarkExcusesAMissingCommittedRow() {
    assertThat(
            broken(draft -> {
              draft.during(Trouble.CUT, Trouble.ROUTER_OUT);
              draft.stale = true;
              draft.partial = true;
              draft.copies = n -> n == 2000 ? 0 : 1;
              draft.rows[0] = 3000;
            }))
        .contains(Promise.VISIBLE_IN_5_S);
  }
}
