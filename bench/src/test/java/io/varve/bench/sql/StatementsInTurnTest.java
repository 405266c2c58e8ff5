package io.varve.bench.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Mappers;
import io.varve.bench.rig.VarveClient.Reply;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/**
 * Many statements in turn on one router, so that they meet in its caches, with the shapes that the
 * planner rewrites: lookups beside joins, bare nulls, grouping sets, and pages of unions. Each also
 * chooses the rows of a DELETE, an UPDATE and a REPLACE. DuckDB gives the answers.
 */
class StatementsInTurnTest extends OnEventsCluster {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final String NAMES =
      """
      {"time": {"field": "ts", "format": "millis"},
       "columns": [{"name": "k", "type": "long"}, {"name": "v", "type": "long"}]}
      """;

  /** Each gives two numbers, a and b. The table "names" maps k to 7 - k, and "single" 3 to 4. */
  private static List<Twin> shapes(Dice dice) {
    String table = dice.form("names", "single");
    Twin number = Twin.text(dice.values().nextInt(8));
    Twin lookup =
        Twin.each("LOOKUP(k, '" + table + "')", "(SELECT v FROM " + table + " l WHERE l.k = e.k)");
    Twin joined = Twin.each("lookup." + table, table);
    Twin sets = Twin.text(dice.form("ROLLUP(a, c)", "CUBE(a, c)", "GROUPING SETS ((a), (c), ())"));
    Twin key = Twin.text(dice.form("k", "5", "k + 1", "(SELECT MAX(v) FROM single)"));
    Twin kind = Twin.text(dice.form("JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"));
    Twin sum = Twin.text(dice.form("SUM(n)", "COUNT(DISTINCT n)"));
    Twin nothing = Twin.text(dice.form("NULL", "MAX(NULL)", "(SELECT NULL)"));
    return List.of(
        Twin.both(
            "SELECT %s AS a, COUNT(*) AS b FROM events e WHERE n > %s GROUP BY 1", lookup, number),
        Twin.both(
            "SELECT v AS a, SUM(n * v) AS b FROM events e, %s l WHERE e.k = l.k GROUP BY 1",
            joined),
        Twin.both(
            "SELECT v AS a, COUNT(n) AS b FROM events e %s %s l ON e.k > l.k + %s GROUP BY 1",
            kind, joined, number),
        Twin.both(
            "SELECT k * 3 AS a, %1$s AS b FROM events GROUP BY 1 UNION ALL SELECT %2$s, %1$s FROM events",
            sum, nothing),
        Twin.both(
            "SELECT a, %s + GROUPING(a, c) AS b FROM (SELECT %s AS a, k AS c, n FROM events) GROUP BY %s",
            sum, key, sets),
        Twin.both(
            "SELECT a, %s AS b FROM (SELECT v AS a, e.k AS c, n FROM events e CROSS JOIN %s l) GROUP BY %s",
            sum, joined, sets),
        Twin.each(
            "SELECT n AS a, id AS b FROM (SELECT * FROM events WHERE b UNION ALL SELECT * FROM events WHERE NOT b) ORDER BY k LIMIT 5 OFFSET %s",
            "SELECT n AS a, id AS b FROM events WHERE events.b IS NOT NULL ORDER BY k, n, id LIMIT 5 OFFSET %s",
            number));
  }

  @Test
  void agreeWithDuckDb() throws SQLException {
    try (DuckDb duck = new DuckDb(ROWS)) {
      duck.execute("SET default_null_order = 'nulls_first'");
      addNames(duck, "names", 0, 7);
      addNames(duck, "single", 3, 4);
      for (int seed = 0; seed < 30; seed++) {
        for (Twin query :
            shapes(new Dice(new Random(seed / 2 * 7919L), new Random(seed * 7919L)))) {
          compare(duck, Twin.both("SELECT * FROM (%s) ORDER BY 1, 2", query), 0);
        }
      }
      client.putTable("edited", Events.DEFINITION);
      for (Twin query : shapes(new Dice(new Random(1), new Random(1)))) {
        Twin chosen =
            Twin.both("k IN (SELECT a %% 8 FROM (%s) ORDER BY a DESC NULLS LAST LIMIT 2)", query);
        Twin some = Twin.both("SELECT * FROM events WHERE id < 300 AND (n > 99 OR %s)", chosen);
        write(
            duck,
            Twin.each(
                "REPLACE INTO edited OVERWRITE ALL %s",
                "CREATE OR REPLACE TABLE edited AS %s", some));
        write(duck, Twin.both("UPDATE edited SET n = n + 1 WHERE %s", chosen));
        write(duck, Twin.both("DELETE FROM edited WHERE n > 50 AND %s", chosen));
      }
    }
  }

  /** Each match takes billions of steps, so the query would run for many minutes. */
  @Test
  void slowConstantsEndWithTheTimeout() {
    for (String form :
        List.of("%s LIKE '%%' || %s", "STRPOS(%s, %s)", "ICONTAINS_STRING(%s, %s)")) {
      String sql =
          IntStream.range(0, 200)
              .mapToObj(i ->
                  form.formatted("REPEAT('a', 65000)", "REPEAT('a', " + (30_000 + i) + ") || 'ba'"))
              .collect(Collectors.joining(", ", "SELECT ", ""));
      for (int run = 0; run < 2; run++) {
        assertThat(client.sql(sql, Map.of("timeout", 100)).status()).as(form).isEqualTo(504);
      }
    }
  }

  private static void addNames(DuckDb duck, String table, int from, int to) throws SQLException {
    client.putTable(table, NAMES);
    long commit =
        client.append(
            table,
            IntStream.range(from, to)
                .mapToObj(k ->
                    "{\"ts\": %d, \"k\": %d, \"v\": %d}"
                        .formatted(Events.LANDMARKS.getLast(), k, 7 - k))
                .collect(Collectors.joining("\n")));
    client.sql("SELECT 1", Map.of("minCommit", commit)).orThrow();
    duck.execute(
        "CREATE TABLE %s AS SELECT range AS k, 7 - range AS v FROM range(%d, %d)"
            .formatted(table, from, to));
  }

  private static void write(DuckDb duck, Twin statement) throws SQLException {
    duck.execute(statement.duck());
    JsonNode job =
        client.awaitJob(client.replace(statement.varve(), UUID.randomUUID().toString()), PATIENCE);
    assertThat(job.path("state").asString()).as("%s for %s", job, statement).isEqualTo("succeeded");
    compare(duck, Twin.both("SELECT id, n FROM edited ORDER BY 1"), job.path("commit").asLong(0));
  }

  private static void compare(DuckDb duck, Twin query, long commit) throws SQLException {
    Map<String, Object> request =
        Map.of(
            "query",
            query.varve(),
            "resultFormat",
            "array",
            "context",
            Map.of("minCommit", commit));
    Reply reply = client.send("POST", "/v1/sql", Mappers.JSON.writeValueAsString(request));
    assertThat(reply.body().strip())
        .as(query.varve())
        .isEqualTo(Mappers.JSON.writeValueAsString(duck.rows(query.duck())));
  }
}
