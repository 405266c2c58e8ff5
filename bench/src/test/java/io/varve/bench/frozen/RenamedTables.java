package io.varve.bench.frozen;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.bench.rig.VarveClient;
import java.time.Duration;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/**
 * What a frozen folder holds from 0.6.0 on: a renamed table with a renamed column, a file that it
 * has taken from the lake, a view, a dimension table and a closed period.
 */
final class RenamedTables {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final String TAKINGS = "SELECT SUM(charged) AS total FROM takings";

  private RenamedTables() {}

  /** Needs a worker. */
  static void fill(VarveClient varve) {
    varve.putTable(
        "orders",
        """
        {"time": {"field": "__time", "format": "millis"},
         "columns": [{"name": "shop", "type": "long"}, {"name": "price", "type": "long"}]}
        """);
    run(varve, "CREATE TABLE fees (id BIGINT PRIMARY KEY, fee BIGINT)");
    run(varve, "INSERT INTO fees VALUES (1, 100)");
    appendFromTheLake(varve, "orders");
    run(
        varve,
        "CREATE VIEW takings AS SELECT price + fee AS charged FROM orders JOIN fees ON id = shop");
    varve.send("PUT", "/v1/snapshots/ordered", "{\"tables\": [\"orders\"]}").orThrow();
    run(varve, "ALTER TABLE orders RENAME COLUMN price TO amount");
    run(varve, "ALTER TABLE orders RENAME TO sales");
    varve.send("POST", "/v1/tables/sales/close", "{\"before\": \"1971-01-01\"}").orThrow();
  }

  /** Needs a worker. */
  static void finish(VarveClient varve) {
    assertThat(total(varve, TAKINGS)).isEqualTo(107);
    appendFromTheLake(varve, "sales");
    assertThat(total(varve, TAKINGS)).as("the file is known").isEqualTo(107);

    varve.append("sales", "{\"__time\": 1, \"shop\": 1, \"price\": 20}");
    assertThat(total(varve, TAKINGS)).as("the column still reads its field").isEqualTo(227);
    assertThat(total(varve, "SELECT SUM(price) AS total FROM orders AT SNAPSHOT 'ordered'"))
        .isEqualTo(7);
    String delete = "{\"query\": \"DELETE FROM sales WHERE shop = 1\"}";
    assertThat(varve.send("POST", "/v1/sql/task", delete).body()).contains("closed");
  }

  private static void appendFromTheLake(VarveClient varve, String table) {
    String body = "{\"uri\": \"%s\"}".formatted(FrozenLake.ORDERS);
    var sent = varve.send("POST", "/v1/tables/" + table + "/backfills", body).orThrow();
    JsonNode ended = varve.awaitJob(sent.json().path("job").asString(), PATIENCE);
    assertThat(ended.path("state").asString()).as("%s", ended).isEqualTo("succeeded");
  }

  private static void run(VarveClient varve, String statement) {
    varve.sql(statement, Map.of()).orThrow();
  }

  private static long total(VarveClient varve, String sql) {
    return varve.rows(sql).at("/0/total").asLong();
  }
}
