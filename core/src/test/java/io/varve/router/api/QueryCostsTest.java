package io.varve.router.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.http.RawClient;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A router that has answered more queries than {@code sys.queries} holds. */
final class QueryCostsTest extends ApiSetting {
  private static final int ASKED = 2500;

  @Test
  void everyQueryIsCountedOrTheQuestionIsRefused() throws Exception {
    append(0, "1,5\n");
    try (var client = new RawClient(cluster.routerPort())) {
      for (int i = 0; i < ASKED; i++) {
        String body = "{\"query\": \"SELECT n FROM %s WHERE n < %d\"}".formatted(name, i);
        assertThat(client.ask("POST /v1/sql", body).status()).isEqualTo(200);
      }
    }
    Thread.sleep(2);
    long quiet = System.currentTimeMillis();
    sql("SELECT n FROM %s WHERE n IN (SELECT MAX(n) FROM %<s)".formatted(name));
    String lately = " >= MILLIS_TO_TIMESTAMP(%d)".formatted(quiet - 300_000);

    for (String undercounts :
        new String[] {
          "SELECT COUNT(*) FROM sys.queries",
          "SELECT tenant, SUM(duration_ms) FROM sys.queries WHERE started" + lately + " GROUP BY 1",
          "SELECT query_id FROM sys.queries WHERE started" + lately,
          "SELECT COUNT(*) FROM (SELECT DISTINCT query_id FROM sys.queries)",
          "SELECT DISTINCT tenant FROM sys.queries",
          "SELECT query FROM sys.queries WHERE TIMESTAMPDIFF(MINUTE, started, CURRENT_TIMESTAMP) < 5",
          "SELECT query FROM sys.queries WHERE is_stale = 1 OR started" + lately,
          "SELECT q FROM (SELECT query q, started t FROM sys.queries LIMIT 9999) WHERE t" + lately,
          "SELECT (SELECT COUNT(*) FROM sys.queries)"
        }) {
      assertRefused(400, "sys.query_costs", "POST /v1/sql", "{'query': '" + undercounts + "'}");
    }
    assertThat(sql("SELECT query FROM sys.queries LIMIT 3")).hasSize(3);
    String latest = "SELECT started, result_rows r FROM sys.queries ORDER BY 1 DESC LIMIT 99";
    assertThat(sql("SELECT started FROM (" + latest + ") WHERE r = 1")).isNotEmpty();
    String since = "result_rows = 1 AND started >= MILLIS_TO_TIMESTAMP(%d)".formatted(quiet);
    assertThat(sql("SELECT COUNT(*) c FROM sys.queries WHERE " + since).at("/0/c").asInt()).isOne();

    JsonNode costs =
        sql(
            "SELECT datasource, shape, SUM(queries) n FROM sys.query_costs WHERE datasource IS NOT NULL AND period_start"
                + lately
                + " GROUP BY 1, 2 ORDER BY 3 DESC");
    assertThat(costs.findValuesAsString("datasource")).containsExactly(name, name);
    assertThat(costs.at("/0/shape").asString()).isEqualTo("SELECT n FROM " + name + " WHERE n < ?");
    assertThat(costs.at("/0/n").asInt()).isEqualTo(ASKED);
  }

  private static JsonNode sql(String query) throws IOException {
    return ok("POST /v1/sql", "{'query': '" + query + "'}");
  }
}
