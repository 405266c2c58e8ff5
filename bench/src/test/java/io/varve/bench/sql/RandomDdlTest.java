package io.varve.bench.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import io.varve.bench.rig.VarveClient;
import io.varve.bench.rig.VarveClient.Reply;
import io.varve.cli.admin.SecretsCommand;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Random DDL between a job's submission and its run, under a view and a tenant's filter. Each gives
 * what it would have given without the DDL, or fails and changes nothing.
 */
class RandomDdlTest {
  private static final int CASES = 48;
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private static final String ORDERS =
      "(__time TIMESTAMP, id BIGINT, account BIGINT, status VARCHAR, cents DECIMAL(9, 0), euros DECIMAL(12, 2))";
  private static final String ORDER_ROWS =
      "('2026-03-01 00:00:01', 1, 1, 'closed', 1299, NULL), ('2026-03-01 00:00:02', 2, 1, 'closed', 99, 1),"
          + " ('2026-03-01 00:00:03', 3, 2, 'open', 5, NULL), ('2026-03-01 00:00:04', 4, 3, 'open', 250, 2)";
  private static final String ACCOUNTS =
      "(__time TIMESTAMP, id BIGINT, status VARCHAR, owner VARCHAR, fee DECIMAL(9, 0))";
  private static final String ACCOUNT_ROWS =
      "('2026-03-01 00:00:01', 1, 'open', 'ada', 7), ('2026-03-01 00:00:02', 2, 'closed', 'bo', 9)";

  private static final List<String> NAMES =
      List.of("id", "account", "status", "cents", "euros", "owner", "fee", "k", "v");

  /** In all of these, $o and $a stand for the two tables. */
  private static final List<String> EDITS =
      List.of(
          "DELETE FROM $o WHERE NOT EXISTS (SELECT 1 FROM $a a WHERE a.id = account)",
          "DELETE FROM $o o WHERE EXISTS (SELECT 1 FROM $a a WHERE a.id = o.account AND status = 'closed')",
          "DELETE FROM $o WHERE account NOT IN (SELECT id FROM $a)",
          "UPDATE $o SET status = LOOKUP(account, '$a')",
          "UPDATE $o SET euros = ROUND(cents / 100, 2)",
          "UPDATE $o SET euros = (SELECT ROUND(MAX(fee) / 2, 2) FROM $a) WHERE id > 1",
          "UPDATE $o o SET status = owner FROM $a a WHERE a.id = o.account",
          "MERGE INTO $o o USING $a a ON a.id + 3 = o.id WHEN MATCHED THEN DELETE"
              + " WHEN NOT MATCHED THEN INSERT VALUES (a.__time + INTERVAL '1' MINUTE, 9, a.id, owner, fee, 3)",
          "REPLACE INTO $o OVERWRITE ALL SELECT * FROM $o WHERE account IN (SELECT i FROM (SELECT * FROM $a) s(t, i, s, o, f))",
          "REPLACE INTO $o OVERWRITE ALL SELECT o.* FROM $o o JOIN $a a ON a.id = o.account WHERE fee > 8");

  private static final List<String> VIEWS =
      List.of(
          "SELECT SUM(cents) / 100 AS n FROM $o",
          "SELECT MAX(fee / 2) AS n FROM $a",
          "SELECT COUNT(*) AS n FROM $o WHERE NOT EXISTS (SELECT 1 FROM $a a WHERE a.id = account)",
          "SELECT MAX(LOOKUP(account, '$a')) AS n FROM $o",
          "SELECT 1 AS n",
          "SELECT 2 AS n");

  private VarveClient admin;
  private VarveClient tenant;

  @Test
  void noChangeOfATableChangesWhatStoredSqlMeans(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
    Random random = new Random(Long.getLong("ddl.seed", 1));
    SecretsCommand.create(dir.resolve("secrets"));
    Files.writeString(dir.resolve("secrets/tokens.json"), tokens());
    var shape = new LocalCluster.Shape(1, 1, 1, 1, 1, Map.of("warmUpMillis", "0"));
    try (LocalCluster cluster =
        LocalCluster.up(
            dir.resolve("cluster"),
            Processes.freePorts(shape.ports()),
            shape,
            List.of("--secrets=" + dir.resolve("secrets")),
            _ -> {})) {
      admin = cluster.client().withToken("token-of-the-admin");
      tenant = cluster.client().withToken("token-of-the-tenant");
      cluster.stop("worker-1");
      var softly = new SoftAssertions();
      Tables unedited = new Tables("unedited", 0);
      List<Tables> undisturbed = together(EDITS.size(), i -> new Tables("plain" + i, i));
      undisturbed.forEach(Tables::submit);
      long[] seeds = random.longs(CASES).toArray();
      List<Tables> cases =
          together(
              CASES,
              i -> {
                Tables tables = new Tables("t" + i, i % EDITS.size());
                tables.disturb(new Random(seeds[i]), softly);
                return tables;
              });
      cluster.start("worker-1");

      undisturbed.forEach(each -> assertThat(each.succeeds()).as(each.sql()).isTrue());
      for (Tables each : cases) {
        Tables model = each.succeeds() ? undisturbed.get(each.edit) : unedited;
        softly
            .assertThat(each.orders.rows(each.orders.columns.values()))
            .as("%s after %s", each.sql(), each.history)
            .isEqualTo(model.orders.rows(each.orders.columns.keySet()));
      }
      softly.assertAll();
      assertThat(cases).as("jobs that the DDL has left alone").anyMatch(Tables::succeeds);
    }
  }

  private static <T> List<T> together(int count, IntFunction<T> step) {
    return IntStream.range(0, count)
        .boxed()
        .gather(Gatherers.mapConcurrent(8, step::apply))
        .toList();
  }

  private static String tokens() {
    return """
    {"admin": ["token-of-the-admin"],
     "named": [{"name": "acme", "tokens": ["token-of-the-tenant"], "tables": {%s}}]}
    """
        .formatted(
            IntStream.range(0, CASES)
                .mapToObj(i -> "\"t%d_orders\": \"account = 1\"".formatted(i))
                .collect(Collectors.joining(", ")));
  }

  private Reply send(String sql) {
    return admin.sql(sql, Map.of("requestId", UUID.randomUUID().toString()));
  }

  private static List<List<String>> values(Reply reply) {
    return reply
        .orThrow()
        .json()
        .valueStream()
        .map(row -> row.valueStream().map(JsonNode::toString).toList())
        .toList();
  }

  private static <T> T any(List<T> choices, Random random) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** One table, followed through its changes. */
  private final class Table {
    final String definition;
    String name;

    /** From the first name of each column that it began with, and has still, to today's. */
    final Map<String, String> columns = new LinkedHashMap<>();

    Table(String name, String definition, String rows) {
      this.name = name;
      this.definition = definition;
      send("CREATE TABLE " + name + definition).orThrow();
      send("INSERT INTO " + name + " VALUES " + rows).orThrow();
      described().forEach(column -> columns.put(column.getFirst(), column.getFirst()));
    }

    List<List<String>> described() {
      return values(send("DESCRIBE " + name)).stream()
          .map(row -> row.stream().map(text -> text.replace("\"", "")).toList())
          .toList();
    }

    List<List<String>> rows(Iterable<String> names) {
      return values(send("SELECT %s FROM %s ORDER BY 1".formatted(String.join(", ", names), name)));
    }
  }

  /** Orders, their accounts, and an edit of the orders. */
  private final class Tables {
    final String prefix;
    final int edit;
    final Table orders;
    final Table accounts;
    final List<String> history = new ArrayList<>();
    private String job;

    Tables(String prefix, int edit) {
      this.prefix = prefix;
      this.edit = edit;
      orders = new Table(prefix + "_orders", ORDERS, ORDER_ROWS);
      accounts = new Table(prefix + "_accounts", ACCOUNTS, ACCOUNT_ROWS);
    }

    String named(String sql) {
      return sql.replace("$o", prefix + "_orders").replace("$a", prefix + "_accounts");
    }

    String sql() {
      return named(EDITS.get(edit));
    }

    void submit() {
      job = admin.replace(sql(), prefix);
    }

    boolean succeeds() {
      JsonNode ended = admin.awaitJob(job, PATIENCE);
      admin.sql("SELECT 1", Map.of("minCommit", ended.path("commit").asLong(0))).orThrow();
      return ended.path("state").asString().equals("succeeded");
    }

    void disturb(Random random, SoftAssertions softly) {
      String view = named(any(VIEWS, random));
      send("CREATE VIEW " + prefix + " AS " + view).orThrow();
      List<List<String>> shown = values(send("SELECT * FROM " + prefix));
      String own = named("SELECT __time FROM $o ORDER BY 1");
      List<List<String>> granted = values(tenant.sql(own, Map.of()));
      submit();

      for (int left = 1 + random.nextInt(4); left > 0; left--) {
        change(random.nextBoolean() ? orders : accounts, random);
      }

      softly
          .assertThat(values(send("SELECT * FROM " + prefix)))
          .as("%s after %s", view, history)
          .isEqualTo(shown);
      Reply answer = tenant.sql(own, Map.of());
      if (answer.status() != 403 && !answer.body().contains("_orders not found")) {
        softly.assertThat(values(answer)).as("a tenant after %s", history).isEqualTo(granted);
      }
    }

    private void change(Table table, Random random) {
      List<List<String>> all = table.described();
      String column = any(all, random).getFirst();
      String other = any(all, random).getFirst();
      String fresh = any(NAMES, random);
      switch (random.nextInt(9)) {
        case 0 -> alter(table, "ADD COLUMN " + fresh + " BIGINT");
        case 1 ->
            alter(
                table,
                table == orders
                    ? "ADD fee BIGINT"
                    : "ADD account BIGINT, ADD k BIGINT, ADD v VARCHAR");
        case 2, 3 -> {
          if (alter(table, "DROP COLUMN " + column)) {
            table.columns.values().remove(column);
            if (random.nextBoolean()) {
              alter(table, "ADD COLUMN " + fresh + " BIGINT");
            }
          }
        }
        case 4 -> {
          String wider = random.nextBoolean() ? "BIGINT" : "DECIMAL(15, 0)";
          alter(table, "ALTER COLUMN " + (table == orders ? "cents" : "fee") + " TYPE " + wider);
        }
        case 5 -> exchange(table, column, other);
        case 6 -> {
          if (alter(table, "RENAME TO " + table.name + "_r")) {
            table.name += "_r";
          }
        }
        case 7 -> {
          exchange(table, table == orders ? "account" : "status", other);
          rebuild(table);
        }
        default -> {
          if (tries("DROP TABLE " + accounts.name)) {
            tries("CREATE TABLE " + accounts.name + accounts.definition);
          }
        }
      }
    }

    private void exchange(Table table, String one, String other) {
      if (alter(
          table,
          "RENAME %1$s TO spare, RENAME %2$s TO %1$s, RENAME spare TO %2$s"
              .formatted(one, other))) {
        table.columns.replaceAll(
            (_, now) -> now.equals(one) ? other : now.equals(other) ? one : now);
      }
    }

    /** The job stays with its table, while the view and the tenant move to the copy. */
    private void rebuild(Table table) {
      String copy = table.name + "_" + history.size();
      String columns =
          table.described().stream()
              .map(column -> column.get(0) + " " + column.get(1))
              .collect(Collectors.joining(", "));
      send("CREATE TABLE %s (%s)".formatted(copy, columns)).orThrow();
      send("INSERT INTO %s SELECT * FROM %s".formatted(copy, table.name)).orThrow();
      if (alter(table, "SWAP WITH " + copy)) {
        table.name = copy;
      }
    }

    private boolean alter(Table table, String change) {
      return tries("ALTER TABLE " + table.name + " " + change);
    }

    private boolean tries(String sql) {
      Reply reply = send(sql);
      assertThat(reply.status()).as("%s: %s", sql, reply.body()).isIn(200, 400, 409);
      history.add(sql + ": " + reply.status());
      return reply.status() == 200;
    }
  }
}
