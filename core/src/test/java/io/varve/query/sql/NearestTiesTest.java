package io.varve.query.sql;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.query.exec.Limits;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An ASOF join that runs several times in a query chooses the same of two equally near rows. */
class NearestTiesTest {
  private static final String JOINED =
      " FROM purchases p ASOF JOIN clicks c ON p.buyer = c.buyer AND p.t >= c.t ";

  private final SmallTables tables =
      new SmallTables()
          .with(
              "purchases",
              "t long, buyer long, id long",
              IntStream.range(0, 40).mapToObj(id -> "9 1 " + id).collect(joining("; ")))
          .with("clicks", "t long, buyer long, bid long, campaign long", "5 1 1 20; 5 1 2 10")
          .with("tags", "campaign long, n long", "10 1; 10 2; 10 3; 20 4; 20 5; 20 6");

  /** N4410. */
  @Test
  void inEachGroupingSet() {
    assertThat(
            tables.bag(
                "SELECT c.bid, c.campaign, COUNT(DISTINCT p.id)"
                    + JOINED
                    + "GROUP BY GROUPING SETS ((c.bid), (c.campaign))"))
        .containsExactly("2 null 40", "null 10 40");
  }

  /** N4411. The pairs are too many to be listed, so the larger side is scanned twice. */
  @ParameterizedTest
  @ValueSource(strings = {"RIGHT", "FULL"})
  void forThePairsAndTheUnmatchedRowsOfAnOuterJoin(String kind) {
    tables.limits = new Limits(Limits.NO_DEADLINE, Long.MAX_VALUE, 100, 100, () -> false, true);

    assertThat(
            tables.bag(
                "SELECT t.campaign, COUNT(*), SUM(c.bid * t.n + p.id)"
                    + JOINED
                    + kind
                    + " JOIN tags t ON t.campaign = c.campaign GROUP BY 1"))
        .containsExactly("10 120 2820", "20 3 null");
  }
}
