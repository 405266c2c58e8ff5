package io.varve.query.sql;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.query.exec.Limits;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A union's branch whose join key is a constant without a match gives no row to the join. */
final class UnmatchedBranchTest {
  @Test
  void itMayBeOfAnySize() {
    String many = IntStream.range(0, 1100).mapToObj(Integer::toString).collect(joining("; "));
    SmallTables tables =
        new SmallTables().with("big", "n long", many).with("few", "n long", "1; 1; 2");
    tables.limits = Limits.within(Duration.ofMinutes(5));
    String union = "SELECT n v, n k FROM few UNION ALL SELECT a.n, NULL FROM big a, big b";
    assertThat(tables.bag("SELECT v FROM (" + union + ") u RIGHT JOIN few ON k = few.n"))
        .containsExactlyInAnyOrder("1", "1", "1", "1", "2");
  }
}
