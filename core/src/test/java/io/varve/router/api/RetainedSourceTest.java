package io.varve.router.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Mappers;
import io.varve.http.RawClient.Reply;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A statement that is run again after its source's retention has dropped rows. */
final class RetainedSourceTest extends ApiSetting {
  private static final long DAY = Duration.ofDays(1).toSeconds();

  private final long now = Instant.now().getEpochSecond();
  private final String raw = "raw" + name;

  @BeforeEach
  void rollUpAndExpire() throws Exception {
    String path = "/v1/tables/" + raw;
    ok("PUT " + path, "{" + TIME + "," + COLUMNS + "}");
    ok("POST " + path + "/append", "ts,n\n%d,100\n%d,1".formatted(now - 40 * DAY, now), CSV);
    run(replace("SELECT * FROM RAW WHERE SINCE"));
    assertThat(sum()).isEqualTo(101);

    ok("PUT " + path, "{" + TIME + "," + COLUMNS + ", 'retention': 'P30D'}");
    await(
        () -> ok("POST /v1/sql", "{'query': 'SELECT COUNT(*) AS n FROM " + raw + "'}"),
        rows -> rows.at("/0/n").asLong() == 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM RAW WHERE SINCE",
        "SELECT * FROM RAW",
        "SELECT __time, SUM(n) OVER (PARTITION BY s) AS n, s FROM RAW WHERE SINCE",
        "SELECT __time, SUM(n) AS n, s FROM RAW WHERE SINCE GROUP BY 1, 3"
      })
  void isRefusedUnlessItAcceptsTheLoss(String select) throws Exception {
    String query = "{'query': '" + replace(select) + "'";
    assertRefused(409, "retention has dropped rows of " + raw, "POST /v1/sql/task", query + "}");

    finished(ok("POST /v1/sql/task", query + ", 'context': {'acceptLoss': true}}"));
    await(this::sum, total -> total == 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM RAW WHERE SINCE UNION ALL SELECT * FROM RAW WHERE n < 0",
        "SELECT * FROM RAW WHERE SINCE AND n IN (SELECT n FROM OWN)",
        "SELECT * FROM (SELECT * FROM OWN WHERE n < 0 UNION ALL SELECT __time, SUM(n) AS n, s FROM RAW GROUP BY 1, 3) WHERE SINCE",
        "SELECT o.__time, r.n, o.s FROM OWN o JOIN (SELECT __time AS t, SUM(n) AS n FROM RAW GROUP BY 1) r ON o.__time = r.t",
        "SELECT o.__time, r.n, o.s FROM OWN o JOIN RAW r ON o.__time = r.__time",
        "SELECT * FROM OWN WHERE n < 0 UNION ALL SELECT * FROM RAW"
      })
  void failsIfOnlyItsWorkerCanTell(String select) throws Exception {
    assertThat(run(replace(select)).path("error").asString()).contains("acceptLoss");
    assertThat(sum()).isEqualTo(101);
  }

  @Test
  void goesAheadIfItAsksOnlyForWhatIsKept() throws Exception {
    String kept = "__time >= MILLIS_TO_TIMESTAMP(" + (now - 20 * DAY) * 1000 + ")";
    String select =
        "SELECT * FROM OWN WHERE NOT (%1$s) UNION ALL SELECT * FROM RAW WHERE %1$s".formatted(kept);

    assertThat(run(replace(select)).path("state").asString()).isEqualTo("succeeded");
    assertThat(sum()).isEqualTo(101);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM OWN WHERE n NOT IN (SELECT n + 1 FROM RAW)",
        "SELECT __time, n, LOOKUP(n, \\u0027RAW\\u0027) AS s FROM OWN",
        "SELECT o.__time, o.n, r.s FROM OWN o LEFT JOIN RAW r ON o.n = r.n",
        "SELECT * FROM OWN WHERE n IN (SELECT n FROM RAW)",
        "SELECT * FROM OWN WHERE EXISTS (SELECT * FROM RAW WHERE n = 100)",
        "SELECT * FROM OWN WHERE n IN (SELECT n FROM RAW GROUP BY n HAVING MAX(__time) >= 0)",
        "SELECT o.__time, r.n, o.s FROM OWN o JOIN RAW r ON o.n = r.n AND r.__time >= o.__time",
        "SELECT o.__time, SUM(r.n) AS n, o.s FROM OWN o JOIN (SELECT n AS k, MAX(__time) AS t, LATEST(n) AS n FROM RAW GROUP BY 1) r ON o.n = r.k GROUP BY 1, 3"
      })
  void aLookupFailsUnlessItAcceptsTheLoss(String select) throws Exception {
    assertThat(run(replace(select)).path("error").asString("")).contains("acceptLoss");
    assertThat(sum()).isEqualTo(101);

    String accepting = "{'query': '" + replace(select) + "', 'context': {'acceptLoss': true}}";
    assertThat(finished(ok("POST /v1/sql/task", accepting)).path("state").asString())
        .isEqualTo("succeeded");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void aBoundInAJoinCountsWhicheverSideIsSmaller(int moreRows) throws Exception {
    for (int i = 0; i < moreRows; i++) {
      ok("POST /v1/tables/" + raw + "/append", "ts,n\n%d,7".formatted(now), CSV);
    }
    String join =
        "SELECT o.__time, o.n + COALESCE(r.n, 0) - 1 AS n, o.s FROM OWN o LEFT JOIN RAW r ON o.n = r.n %s r.__time >= "
            + (now - 20 * DAY) * 1000;

    assertThat(run(replace(join.formatted("AND"))).path("error").asString("")).isEmpty();
    await(this::sum, total -> total == 100);
    assertThat(run(replace(join.formatted("WHERE"))).path("error").asString("")).isEmpty();
    await(this::sum, total -> total == 1);
  }

  @Test
  void aDeleteByAListNeedsALowerBoundOnTheListsTimes() throws Exception {
    String sql = "DELETE FROM %s WHERE n NOT IN (SELECT n FROM %s%%s)".formatted(name, raw);
    assertThat(run(sql.formatted("")).path("error").asString("")).contains("lower bound");
    assertThat(sum()).isEqualTo(101);

    run(sql.formatted(" WHERE __time >= " + (now - 20 * DAY) * 1000));
    await(this::sum, total -> total == 1);
  }

  @Test
  void aFirstRollupIsRefusedIfItOverwritesDroppedTimes() throws Exception {
    run("DELETE FROM " + name + " WHERE n > 0");
    String days =
        "__time >= MILLIS_TO_TIMESTAMP(%d) AND __time < MILLIS_TO_TIMESTAMP(%d)"
            .formatted((now / DAY - 50) * DAY * 1000, (now / DAY + 1) * DAY * 1000);
    String sql =
        "REPLACE INTO %s OVERWRITE WHERE %s SELECT * FROM (SELECT __time, SUM(n) AS n, s FROM %s GROUP BY 1, 3) WHERE %2$s"
            .formatted(name, days, raw);

    assertRefused(409, "retention has dropped", "POST /v1/sql/task", "{'query': '" + sql + "'}");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void goesAheadOnceEveryRetentionStepIsUndone(boolean oldestFirst) throws Exception {
    String path = "/v1/tables/" + raw;
    String definition = "{" + TIME + "," + COLUMNS + ", 'retention': %s}";
    ok("POST " + path + "/append", "ts,n\n%d,10".formatted(now - 20 * DAY), CSV);
    ok("PUT " + path, definition.formatted("'P10D'"));
    JsonNode steps =
        await(() -> ok("GET " + path + "/history", "").path("changes"), all -> all.size() == 2);
    ok("PUT " + path, definition.formatted("null"));
    String sql = replace("SELECT * FROM RAW WHERE SINCE");

    ok(
        "POST " + path + "/undo",
        "{'commit': " + steps.get(oldestFirst ? 1 : 0).path("commit") + "}");
    assertRefused(409, "retention has dropped", "POST /v1/sql/task", "{'query': '" + sql + "'}");
    ok(
        "POST " + path + "/undo",
        "{'commit': " + steps.get(oldestFirst ? 0 : 1).path("commit") + "}");

    assertThat(run(sql).path("state").asString()).isEqualTo("succeeded");
    await(this::sum, total -> total == 111);
  }

  @Test
  void aSumOverAllTimesThatIsJoinedToItsOwnTableIsRefusedOrWhole() throws Exception {
    assertRefusedOrSumsTo(
        202, "SELECT o.__time, r.n, o.s FROM OWN o CROSS JOIN (SELECT SUM(n) AS n FROM RAW) r");
  }

  @Test
  void aFirstRollupOfAllThatFiltersOutsideItsScanIsRefusedOrWhole() throws Exception {
    run("DELETE FROM " + name + " WHERE n > 0");

    assertRefusedOrSumsTo(
        101, "SELECT * FROM (SELECT __time, SUM(n) AS n, s FROM RAW GROUP BY 1, 3) WHERE SINCE");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT CURRENT_DATE AS __time, SUM(n) AS n, s FROM RAW WHERE YEAR(__time) > 2000 GROUP BY s",
        "SELECT CURRENT_DATE AS __time, SUM(n) AS n, s FROM RAW WHERE __time < 9000000000000 GROUP BY s",
        "SELECT MIN(__time) AS __time, SUM(n) AS n, s FROM RAW GROUP BY s",
        "SELECT FLOOR(__time TO YEAR) AS __time, SUM(n) AS n, s FROM RAW GROUP BY 1, s",
        "SELECT CURRENT_DATE AS __time, n, s FROM RAW",
        "SELECT __time, SUM(n) OVER (PARTITION BY __time) AS n, s FROM RAW",
        "SELECT CURRENT_DATE AS __time, (SELECT SUM(n) FROM RAW) AS n, MAX(s) AS s FROM OWN"
      })
  void aFirstTotalIsRefusedOrWholeHoweverItIsSpelled(String select) throws Exception {
    run("DELETE FROM " + name + " WHERE n > 0");
    assertRefusedOrSumsTo(101, select);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT SUM(n) FROM RAW",
        "SELECT n FROM RAW ORDER BY __time LIMIT 1",
        "SELECT SUM(r.n) FROM OWN o JOIN RAW r ON o.n = r.n"
      })
  void anUpdateIsGuardedAsAReplaceIs(String value) throws Exception {
    String sql = "UPDATE OWN SET n = (" + value + ") WHERE n > 0";
    assertThat(run(sql.replace("OWN", name).replace("RAW", raw)).path("error").asString(""))
        .contains("acceptLoss");
  }

  @Test
  void aFirstCopyOfWhateverIsKeptGoesAhead() throws Exception {
    run("DELETE FROM " + name + " WHERE n > 0");

    assertThat(run(replace("SELECT * FROM RAW")).path("state").asString()).isEqualTo("succeeded");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT o.__time, r.n, o.s FROM OWN o CROSS JOIN (SELECT COUNT(*) AS n FROM RAW) r",
        "SELECT __time, (SELECT COUNT(*) OVER () FROM RAW LIMIT 1) AS n, s FROM OWN",
        "SELECT __time, (SELECT COUNT(DISTINCT n) FROM (SELECT n FROM RAW UNION ALL SELECT n FROM OWN WHERE n < 0)) AS n, s FROM OWN",
        "SELECT __time, (SELECT COUNT(DISTINCT n) FROM RAW) AS n, s FROM OWN",
        "SELECT __time, (SELECT COUNT(*) FILTER (WHERE s IS NULL) FROM RAW) AS n, s FROM OWN",
        "SELECT __time, (SELECT COUNT(*) FROM (SELECT n FROM RAW UNION ALL SELECT n FROM OWN WHERE n < 0)) AS n, s FROM OWN"
      })
  void aCountOverAllTimesIsRefusedOrWhole(String select) throws Exception {
    assertRefusedOrSumsTo(4, select);
  }

  private void assertRefusedOrSumsTo(long whole, String select) throws Exception {
    Reply reply = ask("POST /v1/sql/task", "{'query': '" + replace(select) + "'}");
    JsonNode answer = Mappers.JSON.readTree(reply.body());
    JsonNode end = reply.status() == 200 ? finished(answer) : answer;
    if (end.path("state").asString("").equals("succeeded")) {
      assertThat(sum()).as("the sum of a job that went ahead").isEqualTo(whole);
    } else {
      assertThat(end.toString()).contains("retention has dropped rows of " + raw);
    }
  }

  private String replace(String select) {
    return ("REPLACE INTO OWN OVERWRITE ALL " + select)
        .replace("SINCE", "__time >= MILLIS_TO_TIMESTAMP(" + (now - 50 * DAY) * 1000 + ")")
        .replace("OWN", name)
        .replace("RAW", raw);
  }
}
