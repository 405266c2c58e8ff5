package io.varve.sim;

import io.varve.router.scatter.Answer;
import io.varve.router.scatter.QueryOptions;
import io.varve.segment.column.RowBatch;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Holds one answer to every guarantee of the query API. */
final class AnswerChecks {

  private static final long SECOND = 1_000 * World.MILLI;

  /**
   * How a question was put.
   *
   * @param floor the highest commit that the same router had answered with by then
   */
  record Asked(String router, Question question, QueryOptions options, long nanos, long floor) {
    @Override
    public String toString() {
      return "%s, asked of %s at %d ms".formatted(question, router, nanos / World.MILLI);
    }
  }

  private final World world;
  private final Ledger ledger;
  private final LogChecks log;
  private final Asked asked;
  private final Question question;
  private final Answer answer;
  private final long commit;
  private final Ledger.Audit audit;

  AnswerChecks(World world, Ledger ledger, LogChecks log, Asked asked, Answer answer) {
    this.world = world;
    this.ledger = ledger;
    this.log = log;
    this.asked = asked;
    this.answer = answer;
    Question put = asked.question;
    // A unique table has no live rows to show.
    question =
        new Question(
            put.kind(), put.range(), put.key(), put.source(), put.live() && ledger.repeats == null);
    commit = answer.commit();
    audit = ledger.audit(commit, this::describe);
  }

  String describe() {
    return "the %s%sanswer from %s to %s,"
        .formatted(
            answer.partial() ? "partial " : "",
            answer.stale() ? "stale " : "",
            answer.nodes(),
            asked);
  }

  /** With {@code healthy}, no fault can have touched this query. */
  void check(boolean healthy) {
    if (asked.options.snapshot() != null) {
      world.count("answers from named snapshots");
    } else if (asked.options.replace() == null) {
      checkCommit();
    }
    if ((healthy && answer.stale()) || (answer.partial() && (healthy || ledger.repeats != null))) {
      audit.fail(Promise.HEALTHY_ANSWERS_ARE_UNMARKED, "is marked");
    }
    if (question.kind() == Question.Kind.TOP_KEYS) {
      checkTopKeys();
      return;
    }
    if (question.kind() == Question.Kind.ROWS) {
      audit.add(answer.rows(), 0, 1);
    } else {
      addTotals();
    }
    audit.requireCommitted(question::selects, question.live());
    if (question.live() && !answer.partial()) {
      checkLiveRows(healthy);
    } else if (question.kind() == Question.Kind.ROWS) {
      ledger.rows().stream()
          .filter(row -> row.committedAt > commit && audit.has(row))
          .forEach(this::noteShown);
    }
  }

  /**
   * After {@link #check}, compares the answer with the same router's earlier ones.
   *
   * @param shownAt when each live row was first in one of them. This answer's are added.
   */
  void checkGrowth(Map<Row, Long> shownAt) {
    for (Row row : ledger.rows()) {
      if (!question.live() || row.committedAt <= commit || !question.selects(row)) {
        continue;
      }
      if (audit.has(row) && (question.kind() == Question.Kind.ROWS || !answer.partial())) {
        shownAt.putIfAbsent(row, world.now());
      } else if (!answer.partial() && shownAt.getOrDefault(row, Long.MAX_VALUE) < asked.nanos) {
        audit.fail(Promise.A_ROUTERS_LIVE_ROWS_ONLY_GROW, "lacks " + row);
      }
    }
  }

  /** After {@link #check}. Its query reached the router's code at a given time. */
  void checkAge(Cluster cluster, long arrivedAt) {
    boolean past = asked.options.snapshot() != null || asked.options.replace() != null;
    if (!past) {
      new AgeChecks(cluster, asked, arrivedAt, answer, audit).check();
    } else if (answer.lagging()) {
      audit.fail(Promise.HEALTHY_ANSWERS_ARE_UNMARKED, "reads the past, and is marked lagging");
    }
  }

  private void checkCommit() {
    if (commit < asked.floor) {
      audit.fail(Promise.COMMIT_NEVER_GOES_BACKWARDS, "follows one at " + asked.floor);
    } else if (commit < asked.options.minCommit()) {
      audit.fail(Promise.MIN_COMMIT_IS_HONOURED, "was to wait for " + asked.options.minCommit());
    } else if (!answer.stale() && commit < log.commitAt(asked.nanos - 5 * SECOND)) {
      audit.fail(Promise.ACKNOWLEDGED_ROWS_SHOW_WITHIN_FIVE_SECONDS, "is over five seconds old");
    } else if (!answer.stale() && commit < log.commitAt(asked.nanos - 2 * SECOND - 1)) {
      audit.fail(Promise.OLD_SNAPSHOTS_ARE_MARKED_STALE, "is over two seconds old");
    }
  }

  private void checkLiveRows(boolean healthy) {
    Set<Integer> endedPartitions = new HashSet<>();
    for (Row row : ledger.rows()) {
      if (row.pushed() || row.committedAt <= commit || !question.selects(row)) {
        continue;
      }
      if (!audit.has(row)) {
        endedPartitions.add(row.source);
        checkMissing(row, healthy);
      } else if (endedPartitions.contains(row.source)) {
        audit.fail(Promise.ANSWERS_ARE_PREFIXES, "lacks a row before " + row);
      } else {
        noteShown(row);
      }
    }
  }

  private void checkMissing(Row row, boolean healthy) {
    row.lastAbsentAt = Math.max(row.lastAbsentAt, commit);
    requireNoReturnToAbsence(row);
    if (healthy && asked.nanos - row.producedAt > SECOND) {
      audit.fail(Promise.LIVE_ROWS_SHOW_WITHIN_A_SECOND, "lacks " + row);
    }
  }

  private void noteShown(Row row) {
    if (row.firstShownAt == Row.NEVER) {
      world.count("rows seen live");
    }
    row.firstShownAt = Math.min(row.firstShownAt, commit);
    requireNoReturnToAbsence(row);
  }

  /** It holds across routers, and whichever of the two answers came first. */
  private void requireNoReturnToAbsence(Row row) {
    if (row.lastAbsentAt >= row.firstShownAt) {
      audit.fail(
          Promise.MISSING_LIVE_ROWS_ARE_MARKED_PARTIAL,
          "disagrees on %s, which shows at commit %d, and is missing with no mark at %d"
              .formatted(row, row.firstShownAt, row.lastAbsentAt));
    }
  }

  /** A group's count says which prefix of its lane it should be, and its sums whether it is. */
  private void addTotals() {
    Map<Long, List<Row>> lanes =
        ledger.rows().stream()
            .filter(row -> question.selects(row) && row.revisionAt(commit) != Row.REMOVED)
            .filter(row -> ledger.repeats == null || row.storedAt(commit))
            .collect(Collectors.groupingBy(Row::lane));
    RowBatch groups = answer.rows();
    for (int group = 0; group < groups.rows(); group++) {
      List<Row> lane =
          lanes.getOrDefault(Row.lane(groups.get(0, group), groups.get(1, group)), List.of());
      if (groups.get(2, group) > lane.size()) {
        audit.fail(
            Promise.NO_ROW_COUNTS_TWICE,
            "counts more rows than source " + groups.get(0, group) + " has");
      } else {
        addPrefix(
            lane.subList(0, (int) groups.get(2, group)),
            groups.get(3, group),
            groups.get(4, group));
      }
    }
  }

  private void addPrefix(List<Row> prefix, long ids, long revisions) {
    prefix.forEach(row -> audit.add(row, row.revisionAt(commit)));
    boolean mayHaveHoles = answer.partial() && prefix.getLast().committedAt > commit;
    if (!mayHaveHoles && ids != prefix.stream().mapToLong(row -> row.id).sum()) {
      audit.fail(
          Promise.ANSWERS_ARE_PREFIXES, "sums other rows than those up to " + prefix.getLast());
    } else if (revisions != prefix.stream().mapToLong(row -> row.revisionAt(commit)).sum()) {
      audit.fail(
          Promise.NO_ANSWER_MIXES_VERSIONS, "sums other revisions up to " + prefix.getLast());
    }
  }

  private void checkTopKeys() {
    List<Long> expected =
        ledger.rows().stream()
            .filter(row -> question.selects(row) && row.storedAt(commit))
            .collect(Collectors.groupingBy(row -> row.key, Collectors.summingLong(row -> row.id)))
            .values()
            .stream()
            .sorted(Comparator.reverseOrder())
            .limit(Question.TOP)
            .toList();
    List<Long> found =
        IntStream.range(0, answer.rows().rows())
            .mapToObj(row -> answer.rows().get(1, row))
            .toList();
    if (!found.equals(expected)) {
      audit.fail(Promise.ONE_COMMIT_GIVES_ONE_ANSWER, "gives " + found + ", not " + expected);
    }
  }
}
