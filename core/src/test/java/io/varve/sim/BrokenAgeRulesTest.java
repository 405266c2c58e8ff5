package io.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** As {@link BrokenRulesTest}, for the rules that give an answer its age. */
final class BrokenAgeRulesTest {
  private static final long SEEDS = 200;

  enum Break {
    AN_AGE_COUNTS_FROM_ITS_ARRIVAL(
        Promise.AGES_ARE_TRUE,
        "router/freshness/Lookout",
        "note(each, askedAt)",
        "note(each, loop.nanos())"),
    A_SIGHTING_HAS_NO_AGE(
        Promise.AGES_ARE_TRUE,
        "router/freshness/Lookout",
        "Drift.mostNanosIn(seen.ageNanos())",
        "0"),
    NO_SIGHTING_MEANS_NO_LAG(
        Promise.AGES_ARE_TRUE,
        "router/freshness/TopicSightings",
        "return Watermark.NEVER;",
        "return Long.MAX_VALUE / 2;"),
    THE_FEED_SETS_NO_BOUND(
        Promise.AGES_ARE_TRUE,
        "router/freshness/Watermark",
        "served.currentAtNanos()",
        "Long.MAX_VALUE / 2"),
    LIVE_ROWS_COUNT_FOR_EVERY_ANSWER(
        Promise.AGES_ARE_TRUE, "router/freshness/Watermark", "live && cut != null", "cut != null"),
    THE_NEWEST_COMMIT_JUDGES_AN_OLDER_ANSWER(
        Promise.AGES_ARE_TRUE,
        "router/scatter/Scatter",
        "options.readsThePast() ? null : table",
        "options.readsThePast() ? null : feed.current().requireTable(table.name())"),
    UNIQUE_ROWS_COUNT_BEFORE_THEIR_SEAL(
        Promise.AGES_ARE_TRUE,
        "router/freshness/Watermark",
        "table.schema().hasIdentity()",
        "false"),
    A_PARTIAL_ANSWER_HAS_AN_AGE(
        Promise.OLD_ANSWERS_ARE_MARKED_OR_REFUSED,
        "router/scatter/Attempt",
        "partial ? Ages.ofPartial(plan.table()) : plan.age()",
        "plan.age()"),
    ONLY_THE_NEWEST_SIGHTING_IS_KEPT(
        Promise.HEALTHY_ANSWERS_ARE_UNMARKED,
        "router/freshness/TopicSightings",
        "more.add(each);",
        "if (each.task != latest.task) { more.add(each); }"),
    A_NEW_ROUTER_MARKS_WHAT_IT_HAS_YET_TO_SIGHT(
        Promise.HEALTHY_ANSWERS_ARE_UNMARKED,
        "router/freshness/Ages",
        "&& hasRoom(query);",
        "&& false;"),
    RECORDS_WITHOUT_ROWS_ARE_NEVER_PASSED(
        Promise.HEALTHY_ANSWERS_ARE_UNMARKED,
        "router/freshness/Watermark",
        "committed != null",
        "false"),
    UNIQUE_RECORDS_WITHOUT_ROWS_WAIT_FOR_A_SEAL(
        Promise.HEALTHY_ANSWERS_ARE_UNMARKED,
        "timeline/catalog/OffsetRules",
        "inboxes.publishOffsets(name);",
        "");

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
  }

  @ParameterizedTest
  @EnumSource
  void theSimulationNotices(Break broken, @TempDir Path folder)
      throws IOException, ReflectiveOperationException {
    long first =
        Simulation.DELAYING
            + (broken.name().startsWith("UNIQUE") ? Simulation.FIRST_UNIQUE_SEED : 0);
    try (Mutant mutant =
        Mutant.of(new Mutant.Patch(broken.type, broken.original, broken.replacement), folder)) {
      String violation = mutant.firstViolationOf(broken.promise, first, SEEDS);

      assertThat(violation).as("a violation of %s", broken.promise).isNotNull();
      System.out.println(broken + " -> " + violation);
    }
  }
}
