package io.varve.router.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Renaming, dropping and widening columns, as users ask for it. */
final class ColumnChangesTest extends ApiSetting {
  private static final String NDJSON = "Content-Type: application/x-ndjson";
  private static final String SWAP =
      "{'rename': 'n', 'to': 'z'}, {'rename': 'm', 'to': 'n'}, {'rename': 'z', 'to': 'm'}";
  private static final String N_S =
      "{'name': 'n', 'type': 'long'}, {'name': 's', 'type': 'string'}";
  private static final String M = "{'name': 'm', 'type': 'long'}";

  private int seq;

  @Test
  void aClosedTableKeepsLessOnlyIfTheRequestReopensIt() throws Exception {
    String definition =
        "{"
            + TIME
            + ","
            + COLUMNS
            + ", 'projections': [{'granularity': 'day', 'dimensions': []%s}]}";
    ok("PUT " + table, definition.formatted(", 'retention': 'P400D'"));
    assertThat(ok("GET " + table, "").at("/projections/0/retention").asString()).isEqualTo("P400D");
    assertRefused(409, "projections[0].retention", "PUT " + table, definition.formatted(""));

    ok("POST " + table + "/close", "{'before': '2020-01-01T00:00Z'}");
    String shorter = definition.formatted(", 'retention': 'P90D'");
    assertRefused(409, "reopen=true", "PUT " + table, shorter);
    ok("PUT " + table + "?reopen=true", shorter);
    assertRefused(409, "reopen", "POST " + table + "/columns", "{'changes': [{'drop': 's'}]}");
    ok("POST " + table + "/columns", "{'changes': [{'drop': 's'}], 'reopen': true}");
    String drop = "{'query': 'ALTER TABLE " + name + " DROP COLUMN n'%s}";
    assertRefused(409, "reopen", "POST /v1/sql", drop.formatted(""));
    ok("POST /v1/sql", drop.formatted(", 'context': {'reopen': true}"));
    assertThat(ok("GET " + table + "/history", "").path("reopenings").findValuesAsString("type"))
        .containsExactly("columns", "columns", "retention");
  }

  @Test
  void aRenamedColumnKeepsItsValuesAndItsField() throws IOException {
    push("ts,n\n1,1\n", CSV);
    alter("{'rename': 'n', 'to': 'total'}");
    push("ts,n,total\n2,2,99\n", CSV);
    push("{'ts': 3, 'n': 3, 'total': 99}", NDJSON);
    push("ts,total\n4,4\n", CSV);

    assertThat(rows("SELECT total FROM ~ ORDER BY 1")).isEqualTo("[[1],[2],[3],[4]]");
    assertRefused(400, "Column n not found", "POST /v1/sql", query("SELECT n FROM ~"));
    assertRefused(400, "total", appendPath(), "{'ts': 5, 'total': 5}", NDJSON);
    JsonNode shown = ok("GET " + table, "");
    assertThat(shown.at("/columns/0/field").asString()).isEqualTo("n");
    ok("PUT " + table, shown.toString());
    assertRefused(409, "'field'", "PUT " + table, definition(N_S.replace("'n'", "'total'"), ""));
    assertRefused(409, "/columns", "PUT " + table, definition(N_S, ""));
  }

  @Test
  void eventsReachTheSameColumnsAfterASwapAndOtherRowsAreAskedAbout() throws IOException {
    define(N_S + "," + M, "");
    alter(SWAP);
    push("ts,n,m\n1,1,2\n", CSV);
    push("{'ts': 2, 'n': 1, 'm': 2}", NDJSON);
    ok(appendPath() + "&rows=stored", "ts,m,n\n3,1,2\n", CSV);
    ok(appendPath() + "&rows=stored", "{'ts': 4, 'm': 1, 'n': 2}", NDJSON);

    assertThat(rows("SELECT m, n, COUNT(*) FROM ~ GROUP BY 1, 2")).isEqualTo("[[1,2,4]]");
    assertRefused(
        400,
        "field of another",
        "POST " + lockFirstHour() + "/data?part=0",
        "ts,m,n\n5,1,2\n",
        CSV);
  }

  @Test
  void aDroppedColumnComesBackNeitherByUndoNorFromAnExport() throws Exception {
    push("ts,n,s\n1,1,secret\n2,2,secret\n", CSV);
    assertThat(rows("SELECT MAX(s) FROM ~")).isEqualTo("[[\"secret\"]]");
    long deleted = run("DELETE FROM " + name + " WHERE n = 1").path("commit").asLong();
    alter("{'drop': 's'}");
    push("ts,n,s\n3,3,ignored\n", CSV);
    define(N_S, "");
    ok("POST " + table + "/undo", "{'commit': " + deleted + "}");
    long dropped = ok("DELETE " + table, "").path("commit").asLong();
    ok("POST " + table + "/undo", "{'commit': " + dropped + "}");

    assertThat(rows("SELECT MAX(s) FROM ~")).isEqualTo("[[null]]");
    assertThat(rows("SELECT COUNT(*) FROM ~")).isEqualTo("[[3]]");
    String export = "ts,n,s,__varve_export\n1,1,secret,table:" + name + "\n";
    assertRefused(400, "passed to another column", appendPath(), export, CSV);
  }

  @Test
  void aStatementThatWaitsMeansTheColumnsThatHadItsNames() throws Exception {
    define(N_S + "," + M, "");
    push("ts,n,m,s\n1,1,2,old\n2,2,1,old\n", CSV);
    String lock = lockFirstHour();
    JsonNode delete = ok("POST /v1/sql/task", query("DELETE FROM ~ WHERE n = 1"));
    JsonNode ofDropped = ok("POST /v1/sql/task", query("DELETE FROM ~ WHERE s IS NULL"));
    alter(SWAP + ", {'drop': 's'}");
    define(
        "{'name': 'm', 'type': 'long', 'field': 'n'}, {'name': 'n', 'type': 'long', 'field': 'm'}, {'name': 's', 'type': 'string'}",
        "");
    ok("DELETE " + lock, "");

    assertThat(finished(delete).path("state").asString()).isEqualTo("succeeded");
    assertThat(finished(ofDropped).path("error").asString()).contains("Column s not found");
    assertThat(rows("SELECT m, n FROM ~")).isEqualTo("[[2,1]]");
  }

  @Test
  void aDroppedFieldIsNoSlipForAnother() throws IOException {
    define(
        N_S
            + ", {'name': 'user_id', 'type': 'long'}, {'name': 'user_ip', 'type': 'long'}"
            + ", {'name': 'p', 'type': 'long', 'path': '$.geo.city_id'}, {'name': 'q', 'type': 'long', 'path': '$.geo.city_ix'}",
        "");
    alter("{'drop': 'user_ip'}, {'drop': 'q'}");

    push("ts,user_ip\n1,1\n", CSV);
    push("{'ts': 2, 'user_ip': 1, 'geo': {'city_ix': 1}}", NDJSON);
    assertRefused(400, "user_id", appendPath(), "ts,user_it\n1,1\n", CSV);
  }

  @Test
  void aRepeatTakesEffectOnce() throws IOException {
    define(N_S + "," + M, "");
    push("ts,n,m\n1,1,2\n", CSV);
    String swap = "{'requestId': 'a', 'changes': [" + SWAP + "]}";
    String drop = "{'requestId': 'b', 'changes': [{'drop': 's'}]}";
    for (String request : new String[] {swap, drop}) {
      assertThat(ok(alterPath(), request)).isEqualTo(ok(alterPath(), request));
    }

    assertRefused(409, "give it a requestId", alterPath(), "{'changes': [" + SWAP + "]}");
    assertRefused(
        409, "use a new one", alterPath(), "{'requestId': 'a', 'changes': [{'drop': 'n'}]}");
    assertRefused(409, "it was dropped", alterPath(), "{'changes': [{'drop': 's'}]}");
    assertThat(rows("SELECT m, n FROM ~")).isEqualTo("[[1,2]]");
  }

  @Test
  void expressionsFollowTheirColumns() throws IOException {
    define(
        N_S
            + ", {'name': 'e', 'type': 'string', 'expr': 'CAST((n) + \\'n\\' AS VARCHAR) /* n */ || s'}"
            + ", {'name': 'upper', 'type': 'string', 'expr': 'upper(e)'}",
        ", 'where': 'n  >  1'");
    alter(
        "{'rename': 'n', 'to': 'a b'}, {'rename': 'e', 'to': 'n'}, {'rename': 'upper', 'to': 'u'}");
    push("ts,n,s\n1,1,x\n2,2,y\n", CSV);

    assertThat(rows("SELECT n, u FROM ~")).isEqualTo("[[\"4y\",\"4Y\"]]");
    JsonNode shown = ok("GET " + table, "");
    assertThat(shown.at("/columns/2/expr").asString())
        .isEqualTo("CAST((\"a b\") + \"a b\" AS VARCHAR) /* n */ || s");
    assertThat(shown.path("where").asString()).isEqualTo("\"a b\"  >  1");
    alter("{'drop': 's'}, {'drop': 'n'}, {'drop': 'u'}", "with those that need it");
    push("ts,n,s\n3,3,z\n", CSV);
    assertThat(rows("SELECT COUNT(*) FROM ~")).isEqualTo("[[2]]");
  }

  @Test
  void aWiderColumnTakesWhatWasRefused() throws IOException {
    define(
        N_S
            + ", {'name': 'p', 'type': 'decimal(3,2)'}, {'name': 'w', 'type': 'decimal(1,0)'}, {'name': 'a', 'type': 'long[]'}",
        "");
    push("{'ts': 1, 'p': 1.25, 'w': 7, 'a': [1]}", NDJSON);
    String larger = "{'ts': 2, 'p': 100.5, 'w': 9000000000000000000, 'a': {'k': 1}}";
    assertRefused(400, "p", "POST " + table + "/append?producer=q&seq=0", larger, NDJSON);
    alter(
        "{'widen': 'p', 'to': 'decimal(9,2)'}, {'widen': 'w', 'to': 'long'}, {'widen': 'a', 'to': 'json'}");
    push(larger, NDJSON);

    assertThat(
            rows(
                "SELECT SUM(p), SUM(w), MAX(JSON_VALUE(a, ?)) FROM ~"
                    .replace("?", "\\u0027$[0]\\u0027")))
        .isEqualTo("[[101.75,9000000000000000007,\"1\"]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          409 | 'clusterBy' needs it       | {'drop': 's'}
          409 | a projection needs it      | {'rename': 'n', 'to': 'o'}, {'drop': 'o'}
          409 | the 'expr' of e needs it   | {'drop': 'p'}
          409 | the 'expr' of e needs it   | {'widen': 'p', 'to': 'long'}
          409 | 'where' needs it           | {'drop': 'm'}
          409 | cannot be widened          | {'widen': 'n', 'to': 'double'}
          409 | cannot be widened          | {'widen': 'p', 'to': 'decimal(4,0)'}
          409 | cannot be widened          | {'widen': 'p', 'to': 'decimal(9,2)'}
          409 | named s already            | {'rename': 'n', 'to': 's'}
          409 | time field                 | {'rename': 'n', 'to': 'ts'}
          409 | __time cannot              | {'drop': '__time'}
          409 | no column named x          | {'rename': 'n', 'to': 'o'}, {'drop': 'x'}
          400 | printable                  | {'rename': 'n', 'to': ''}
          400 | must be like               | {'rename': 'n'}
          400 | must be like               | {'drop': 'e', 'widen': 'n'}
          400 | must be like               | null
          400 | must list                  | ``
          """)
  void whatDoesNotFitChangesNothing(int status, String cause, String changes) throws IOException {
    define(
        N_S
            + ","
            + M
            + ", {'name': 'p', 'type': 'decimal(5,0)'}, {'name': 'e', 'type': 'double', 'expr': 'p / 2'}",
        ", 'where': 'm > 0', 'clusterBy': ['s'], 'projections': [{'granularity': 'hour', 'measures': ['n']}]");
    JsonNode before = ok("GET " + table, "");

    assertRefused(status, cause, alterPath(), "{'changes': [" + changes + "]}");

    assertThat(ok("GET " + table, "")).isEqualTo(before);
  }

  private void define(String columns, String more) throws IOException {
    ok("PUT " + table, definition(columns, more));
  }

  private static String definition(String columns, String more) {
    return "{" + TIME + ", 'columns': [" + columns + "]" + more + "}";
  }

  private String alterPath() {
    return "POST " + table + "/columns";
  }

  private void alter(String changes) throws IOException {
    ok(alterPath(), "{'changes': [" + changes + "]}");
  }

  private void alter(String changes, String requestId) throws IOException {
    ok(alterPath(), "{'requestId': '" + requestId + "', 'changes': [" + changes + "]}");
  }

  private String appendPath() {
    return "POST " + table + "/append?seq=0&producer=p" + seq++;
  }

  private void push(String body, String type) throws IOException {
    ok(appendPath(), body, type);
  }

  private String query(String sql) {
    return "{'query': '" + sql.replace("~", name) + "'}";
  }

  private String rows(String sql) throws IOException {
    return ok("POST /v1/sql", "{'resultFormat': 'array', " + query(sql).substring(1)).toString();
  }
}
