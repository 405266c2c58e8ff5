package io.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Breaks each of the protocol's ten rules in a copy of the source. The simulation must notice. */
final class BrokenRulesTest {
  private static final long SEEDS = 500;

  /** As many as {@link SimulationTest} runs. */
  private static final long SEEDS_FOR_RARE_RACES = 2_000;

  /** A way to break a rule, and the promise that should fall. */
  enum Break {
    RULE_1_A_MERGE_REUSES_AN_ORIGIN(
        Promise.ORIGINS_ARE_NEVER_REUSED,
        "timeline/catalog/MergeRules",
        "state.nextId++, bucket.version()",
        "swap.outputs().size() == 1 ? inputs.getFirst().origin() : state.nextId++, bucket.version()"),
    RULE_2_A_STORE_READS_ITS_OWN_LATEST_SNAPSHOT(
        Promise.ONE_COMMIT_GIVES_ONE_ANSWER,
        "store/image/Images",
        "byCommit.get(commit)",
        "byCommit.get(status.commit())"),
    RULE_3_A_STORE_READS_SLOTS_THAT_ANOTHER_WAS_ASKED_FOR(
        Promise.NO_ROW_COUNTS_TWICE,
        "store/scan/Scanner",
        "scan.restrictTo(restrictedColumn(request, keyColumn), request.slots());",
        ""),
    RULE_3_A_STORE_SHOWS_CHUNKS_BEYOND_THE_CUT(
        Promise.MISSING_LIVE_ROWS_ARE_MARKED_PARTIAL,
        "store/tail/Tail",
        "!isPastCut(arrival, lastChunks)",
        "true"),
    RULE_3_STORES_ARE_READ_AT_DIFFERENT_CUTS(
        Promise.ANSWERS_ARE_PREFIXES, "store/tail/Tail", "!isPastCut(arrival, lastChunks)", "true"),
    RULE_3_A_STORE_JOINS_AT_THE_HEAD(
        Promise.WITHOUT_QUORUM_WRITES_FAIL_AND_QUERIES_GO_ON,
        "store/replica/TaskMirror",
        "Math.max(seq, reply.freed())",
        "seq < 0 ? reply.seq() : Math.max(seq, reply.freed())"),
    RULE_3_A_SHORT_IMAGE_DOES_NOT_SAY_SO(
        Promise.NOTHING_BREAKS_DOWN, "store/replica/Mirrors", "isShort |= last < cut.chunk();", ""),
    RULE_3_A_STORE_LOSES_A_FILE(
        Promise.NOTHING_BREAKS_DOWN,
        "store/image/FileTiers",
        "new FileSet(ids.getAsLong(), files)",
        "new FileSet(ids.getAsLong(), files.stream().skip(1).toList())"),
    RULE_3_A_STORE_LOSES_FRESH_ROWS(
        Promise.NOTHING_BREAKS_DOWN,
        "store/tail/Tail",
        "if (slice != null)",
        "if (slice != null && slices.isEmpty())"),
    RULE_3_A_SCAN_SKIPS_A_PIECE(
        Promise.NOTHING_BREAKS_DOWN,
        "store/scan/Pieces",
        "return list;",
        "return list.subList(0, list.size() - 1);"),
    RULE_3_MISSING_LIVE_ROWS_ARE_NOT_MARKED(
        Promise.MISSING_LIVE_ROWS_ARE_MARKED_PARTIAL,
        "router/scatter/Attempt",
        "plan.marked() || all.partial()",
        "plan.marked()"),
    RULE_4_A_REPEATED_PART_IS_STAGED_AGAIN(
        Promise.NO_ROW_COUNTS_TWICE,
        "timeline/catalog/ReplaceRules",
        "if (first != null)",
        "if (false)"),
    RULE_5_A_REPLACE_READS_ROWS_COMMITTED_AFTER_ITS_LOCK(
        Promise.ONE_COMMIT_GIVES_ONE_ANSWER,
        "timeline/catalog/CatalogImage",
        "read.stream().map(table -> committedPart(table, lock)).toList()",
        "timeline.tables()"),
    RULE_5_A_LOCK_IGNORES_WHEN_ITS_ROWS_WERE_EXPORTED(
        Promise.ACKNOWLEDGED_ROWS_ARE_KEPT,
        "timeline/catalog/LockRules",
        "exportedAt == null ? id : exportedAt",
        "id"),
    OVERWRITE_HIDES_WHAT_CAME_WHILE_IT_WAITED(
        Promise.ACKNOWLEDGED_ROWS_ARE_KEPT,
        "timeline/catalog/BackfillCutRules",
        "grantAsOf(arrival.position(), job)",
        "grantAsOf(state.commit - 1, job)"),
    OVERWRITE_HIDES_WHAT_ANOTHER_REPLACE_READ_MEANWHILE(
        Promise.ACKNOWLEDGED_ROWS_ARE_KEPT,
        "timeline/catalog/BackfillCutRules",
        "if (canMove(cuts, arrival, cut))",
        "if (cut > 0)"),
    RULE_5_A_JOB_THAT_STARTS_AGAIN_TAKES_A_NEW_CUT(
        Promise.NO_ANSWER_MIXES_VERSIONS,
        "timeline/JobSpec",
        "return !compaction() && mode != Mode.DRY_RUN;",
        "return false;"),
    RULE_6_A_REPLACE_CARRIES_NOTHING(
        Promise.ACKNOWLEDGED_ROWS_ARE_KEPT,
        "timeline/Bucket",
        ".followedBy(committedAfter(cut))",
        ""),
    RULE_7_A_COMMIT_DOES_NOT_COMPARE_POSITIONS(
        Promise.NO_ROW_COUNTS_TWICE,
        "timeline/catalog/PushRules",
        "String id = batch.producer();",
        "String id = null;"),
    RULE_7_A_COMMIT_LEAVES_THE_CUT_BEHIND(
        Promise.CUTS_ONLY_RISE, "timeline/catalog/CutRules", "cut.raisedTo(last, offsets)", "cut"),
    RULE_7_A_LATE_REPORT_OVERWRITES_THE_CUT(
        Promise.CUTS_ONLY_RISE, "timeline/TaskCut", "Math.max(chunk, otherChunk)", "otherChunk"),
    RULE_8_ONLY_SILENCE_MARKS_ANSWERS(
        Promise.MISSING_LIVE_ROWS_ARE_MARKED_PARTIAL,
        "timeline/TableView",
        "cut.behind() || cut.silent()",
        "cut.silent()"),
    RULE_8_WHAT_WAS_SHOWN_ENDS_WITH_ITS_TASK(
        Promise.MISSING_LIVE_ROWS_ARE_MARKED_PARTIAL,
        "timeline/catalog/ShownRules",
        "Shown.UNKNOWN : cut.offsets().get(i)",
        "Shown.UNKNOWN : 0"),
    // Stores show no live rows of a task that has gone, so none counts twice even then.
    RULE_8_A_HANDOVER_LEAVES_PENDING_ORIGINS(
        Promise.EVERYTHING_RESUMES,
        "timeline/catalog/TaskRules",
        "buckets.dropAllPending(books);",
        ""),
    RULE_9_A_MERGE_CROSSES_A_LOCKS_CUT(
        Promise.NO_ROW_COUNTS_TWICE, "timeline/Cuts", "positions.add(lock.cut());", ""),
    RULE_9_A_MERGE_CROSSES_THE_CUT_OF_AN_EXPORT(
        Promise.NO_ROW_COUNTS_TWICE,
        "timeline/Cuts",
        "positions.add(lock.cut());",
        "positions.add(lock.firstGrant());"),
    RULE_9_A_MERGE_UNDER_A_LOCK_CROSSES_THE_UNDO_CUT(
        Promise.NO_ROW_COUNTS_TWICE,
        "timeline/Cuts",
        "positions.add(lock.cut());",
        "positions.clear(); positions.add(lock.cut());"),
    RULE_9_A_MERGE_TAKES_AN_EDITS_INPUT(
        Promise.NO_ROW_COUNTS_TWICE, "timeline/Cuts", "job.spec().kind().edits()", "false"),
    RULE_9_ONLY_WORKERS_CHECK_CUTS(
        Promise.NO_ROW_COUNTS_TWICE,
        "timeline/catalog/MergeRules",
        "cuts.separate(first, last)",
        "false"),
    RULE_9_A_MERGE_TAKES_ITS_OWN_COMMIT(
        Promise.NO_ROW_COUNTS_TWICE,
        "timeline/catalog/MergeRules",
        "output, first, last)",
        "output, state.commit, state.commit)"),
    RULE_9_A_MERGE_MIXES_WHAT_AN_UNDO_MUST_PART(
        Promise.NO_ROW_COUNTS_TWICE,
        "timeline/catalog/HistoryRules",
        "buckets.open(start).withUndoCut(cut)",
        "buckets.open(start)"),
    RULE_6_AN_UNDO_IGNORES_LATER_REPLACES(
        Promise.NO_ANSWER_MIXES_VERSIONS,
        "timeline/catalog/UndoRules",
        "requireLatest(past, revision);",
        ""),
    RULE_10_A_NAMED_SNAPSHOT_KEEPS_NO_FILE(
        Promise.NEEDED_FILES_ARE_KEPT,
        "timeline/catalog/FileRules",
        "pin.needs(hidden, use)",
        "false"),
    ROLLUPS_A_MERGE_CROSSES_THEIR_CUT(
        Promise.ROLLUPS_COVER_THE_SAME_ROWS,
        "timeline/Cuts",
        "positions.add(each.cutOf(bucket.start()))",
        "positions.add(each.layers().isEmpty() ? each.cutOf(bucket.start()) : 0)"),
    ROLLUPS_A_BUILD_RESERVES_NO_CUT(
        Promise.ROLLUPS_COVER_THE_SAME_ROWS,
        "timeline/Cuts",
        "positions.add(each.cutOf(bucket.start()))",
        "positions.add(each.layers().isEmpty() ? 0 : each.cutOf(bucket.start()))"),
    ROLLUPS_OUTLIVE_A_REPLACE(
        Promise.ROLLUPS_COVER_THE_SAME_ROWS,
        "timeline/catalog/BucketEditor",
        "rollups.bucketReplaced(table.name(), start)",
        "{}"),
    ROLLUPS_OUTLIVE_AN_EDIT_OR_AN_UNDO(
        Promise.ROLLUPS_COVER_THE_SAME_ROWS,
        "timeline/catalog/BucketEditor",
        "rollups.bucketEdited(table.name(), start, changed)",
        "{}"),
    ROLLUPS_A_BUILD_OUTLIVES_A_NEW_VERSION(
        Promise.ROLLUPS_COVER_THE_SAME_ROWS,
        "timeline/catalog/RollupRules",
        "over(table, bucket).forEach(",
        "over(table, bucket).stream().filter(each -> !isBuild(each)).forEach("),
    ROLLUPS_A_COMPACTION_HIDES_LATE_ROWS_UNDER_THEM(
        Promise.ROLLUPS_COVER_THE_SAME_ROWS,
        "timeline/catalog/RollupRules",
        "before.committedThrough(own).size() < before.committedThrough(cut).size()",
        "false"),
    ROLLUPS_COVER_ROWS_THAT_STAY_IN_THE_TAIL(
        Promise.NO_ROW_COUNTS_TWICE,
        "store/replica/TableReplica",
        ".filter(Entry::appended)",
        ".limit(0)"),
    ROLLUPS_OVERLAP_IN_A_PLAN(
        Promise.NOTHING_BREAKS_DOWN, "cluster/RollupCover", "at = span.end();", ""),
    KEPT_ROWS_ARE_READ_IN_A_HOLE(
        Promise.NO_ROW_COUNTS_TWICE,
        "cluster/RollupCover",
        "long hole : rollup.stored().holes()",
        "long hole : List.<Long>of()"),
    KEPT_ROWS_OUTLIVE_AN_EDIT(
        Promise.ROLLUPS_COVER_THE_SAME_ROWS,
        "timeline/catalog/RollupRules",
        "if (slots != 0 && rollup.keepsRows()) {",
        "if (rollup.keepsRows()) { continue; } else if (false) {"),
    RULE_3_A_FRESH_FILE_IS_READ_WHOLE_BESIDE_OTHERS_TAILS(
        Promise.ANSWERS_ARE_PREFIXES, "cluster/FileShares", "return fresh", "return false"),

    UNIQUE_A_SEAL_IGNORES_A_LATER_SWITCH(
        Promise.NO_ROW_COUNTS_TWICE,
        "timeline/catalog/InboxRules",
        "hasChanged(table, start, probedAt)",
        "false"),
    UNIQUE_A_PROBE_MISSES_A_STRIPE(
        Promise.NO_ANSWER_MIXES_VERSIONS,
        "worker/unique/ProbeShare",
        "Shards.of(used)",
        "Shards.of(used, 127)"),
    UNIQUE_A_SEAL_KEEPS_ITS_OWN_REPEATS(
        Promise.NO_ROW_COUNTS_TWICE,
        "worker/unique/Sieve",
        "rows.lose(Identities.of(rows.identities()).repeats());",
        ""),
    UNIQUE_NO_SPARES_ARE_KEPT(
        Promise.ACKNOWLEDGED_ROWS_ARE_KEPT,
        "timeline/catalog/SpareRules",
        "if (losers.isEmpty())",
        "if (losers.size() >= 0)"),
    UNIQUE_POSITIONS_COUNT_THE_INBOX(
        Promise.ACKNOWLEDGED_ROWS_ARE_KEPT,
        "timeline/catalog/LockRules",
        "TakeBackRules.sealedBook(state, name)",
        "state.book(name)"),
    SETBACK_A_REPLAY_DROPS_ITS_RECORDS_AT_ONCE(
        Promise.REJECTED_RECORDS_ADD_UP,
        "timeline/catalog/RejectRules",
        "table.schema().hasIdentity() && state.rules.since(Rules.V5)",
        "table.schema().columns().isEmpty()"),
    SETBACK_REJECTED_RECORDS_STAY(
        Promise.REJECTED_RECORDS_ADD_UP,
        "timeline/catalog/TakeBackRules",
        "dropSince(name, firstCommitOf(undone))",
        "dropSince(name, Long.MAX_VALUE)"),
    SETBACK_A_LOSS_UNDOES_A_RESET(
        Promise.NO_ROW_COUNTS_TWICE, "timeline/catalog/TakeBackRules", "!then.outranked()", "true"),
    SETBACK_ASIDE_OFFSETS_PASS_THE_ROWS(
        Promise.ACKNOWLEDGED_ROWS_ARE_KEPT,
        "timeline/catalog/AsideRules",
        "last.with(both)",
        "last"),
    SETBACK_ASIDE_ANY_LOCK_IS_GRANTED(
        Promise.ACKNOWLEDGED_ROWS_ARE_KEPT,
        "timeline/catalog/LockRules",
        "misplaced != null && job == 0",
        "misplaced != null && job < 0"),
    UNIQUE_ONE_ROUND_IS_ENOUGH(
        Promise.NO_ROW_COUNTS_TWICE,
        "timeline/catalog/CarryRules",
        "requireAllCompared(before, carryOf(lock));",
        ""),
    UNIQUE_A_CARRY_FREEZES_NOTHING(
        Promise.NO_ROW_COUNTS_TWICE, "timeline/Cuts", "carry.covers(bucket.start())", "false"),
    UNIQUE_A_LOAD_IGNORES_NEW_VERSIONS(
        Promise.NO_ROW_COUNTS_TWICE,
        "timeline/catalog/CarryRules",
        "book.replacedSince(start, carry.since())",
        "false"),
    UNIQUE_UNMATCHED_INPUT_GOES_UNCHECKED(
        Promise.NO_ANSWER_MIXES_VERSIONS, "timeline/Carry", "keepsUnmatched ? -1 : cut", "cut"),
    RULE_10_A_PACK_DIES_WITH_ITS_FIRST_SEGMENT(
        Promise.NEEDED_FILES_ARE_KEPT,
        "timeline/catalog/FileRules",
        "if (count == 0)",
        "if (count >= 0)");

    private final Promise promise;
    private final String type;
    private final String original;
    private final String replacement;

    Break(Promise promise, String type, String original, String replacement) {
      this.promise = promise;
      this.type = type;
      this.original = original;
      this.replacement = replacement;
    }

    long firstSeed() {
      if (name().startsWith("KEPT_ROWS")) {
        return Simulation.KEEPING_ROWS;
      }
      if (name().startsWith("OVERWRITE")) {
        return Simulation.FIRST_LAKE_SEED + Simulation.OVERWRITING;
      }
      if (name().startsWith("SETBACK_ASIDE")) {
        return Simulation.FIRST_MISLAYING_SEED;
      }
      if (name().startsWith("SETBACK")) {
        return Simulation.FIRST_SETBACK_SEED;
      }
      return name().startsWith("UNIQUE") ? Simulation.FIRST_UNIQUE_SEED : 0;
    }

    long seeds() {
      return switch (this) {
        case RULE_9_ONLY_WORKERS_CHECK_CUTS, RULE_9_A_MERGE_UNDER_A_LOCK_CROSSES_THE_UNDO_CUT ->
            SEEDS_FOR_RARE_RACES;
        default -> SEEDS;
      };
    }
  }

  @Test
  void itNoticesAStoreThatChecksOnlyItsNewestChunk(@TempDir Path folder)
      throws IOException, ReflectiveOperationException {
    assertThat(FreedChunks.play()).isEqualTo("partial");
    var patch = new Mutant.Patch("store/replica/TaskMirror", "Math.max(seq, reply.freed())", "0");
    try (Mutant mutant = Mutant.of(patch, folder)) {
      assertThat(mutant.loadClass(FreedChunks.class.getName()).getMethod("play").invoke(null))
          .isEqualTo(Promise.MISSING_LIVE_ROWS_ARE_MARKED_PARTIAL.name());
    }
  }

  @Test
  void wideQuestionsGetRightAnswers() {
    assertThat(WideQuestions.play()).isEqualTo("right");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "NO_ROW_COUNTS_TWICE; store/scan/RollupRead; (readerOf(file) & share.slots) == 0; false",
        "ONE_COMMIT_GIVES_ONE_ANSWER; cluster/RollupCover; !keyFilter().skipsSlots(); true",
        "ONE_COMMIT_GIVES_ONE_ANSWER; store/scan/ScanWork; read.layer().ownKey(); false",
        "ONE_COMMIT_GIVES_ONE_ANSWER; router/scatter/SharedAnswers; answer.newest() < Math.min(own, end); true",
        "ONE_COMMIT_GIVES_ONE_ANSWER; router/scatter/SharedAnswers; bucket.floor(own - 1) == bucket.floor(end - 1); true"
      })
  void wideQuestionsNotice(
      Promise promise, String type, String original, String replacement, @TempDir Path folder)
      throws IOException, ReflectiveOperationException {
    try (Mutant mutant = Mutant.of(new Mutant.Patch(type, original, replacement), folder)) {
      assertThat(mutant.loadClass(WideQuestions.class.getName()).getMethod("play").invoke(null))
          .isEqualTo(promise.name());
    }
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.MATCH_NONE, names = BrokenWorkerRulesTest.BREAKS)
  void theSimulationNotices(Break broken, @TempDir Path folder)
      throws IOException, ReflectiveOperationException {
    requireNoticed(broken, folder);
  }

  static void requireNoticed(Break broken, Path folder)
      throws IOException, ReflectiveOperationException {
    try (Mutant mutant =
        Mutant.of(new Mutant.Patch(broken.type, broken.original, broken.replacement), folder)) {
      String violation =
          mutant.firstViolationOf(broken.promise, broken.firstSeed(), broken.seeds());

      assertThat(violation)
          .as("a violation of %s within %d seeds", broken.promise, broken.seeds())
          .isNotNull();
      System.out.println(broken + " -> " + violation);
    }
  }
}
