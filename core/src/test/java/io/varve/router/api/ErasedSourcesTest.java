package io.varve.router.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** An erasure blanks the jobs that read its table, however they do, and no others. */
final class ErasedSourcesTest extends ApiSetting {
  @Test
  void onlyTheJobsThatReadTheTableLoseTheirStatements() throws Exception {
    String other = "o" + name;
    ok("PUT /v1/tables/" + other, "{" + TIME + "," + COLUMNS + "}");
    append(0, "1,1\n");
    String delete = "DELETE FROM " + other + " WHERE ";
    List<JsonNode> readers =
        List.of(
            run(delete + "n IN (SELECT n FROM " + name + ")"),
            run(delete + "LOOKUP(s, \\u0027" + name + "\\u0027) = s"));
    List<JsonNode> others =
        List.of(
            run(delete + "n IN (" + "1234567, ".repeat(600) + "0)"),
            run(delete + "s = \\u0027" + name + "\\u0027"));

    JsonNode erasure =
        ok(
            "POST /v1/sql/task",
            "{'query': 'DELETE FROM " + name + " WHERE n = 1', 'context': {'final': true}}");
    await(() -> ok("GET /v1/jobs/" + erasure.path("job"), ""), job -> job.has("erasure"));

    for (JsonNode job : readers) {
      assertThat(job.path("state").asString()).isEqualTo("succeeded");
      assertThat(ok("GET /v1/jobs/" + job.path("id"), "").hasNonNull("statement")).isFalse();
    }
    for (JsonNode job : others) {
      assertThat(ok("GET /v1/jobs/" + job.path("id"), "")).isEqualTo(job);
    }
  }

  @Test
  void aJobThatAnErasureWaitsForQuotesNothingInItsError() throws Exception {
    String other = "o" + name;
    ok("PUT /v1/tables/" + other, "{" + TIME + "," + COLUMNS + "}");
    append(0, "1,1\n");
    run("REPLACE INTO %s OVERWRITE ALL SELECT * FROM %s".formatted(other, name));
    JsonNode lock =
        ok("POST /v1/tables/" + other + "/replaces", "{'interval': '2020-01-01/2020-01-02'}");
    String quoting =
        "DELETE FROM %s WHERE n IN (SELECT n FROM %s) OR REGEXP_LIKE(CAST(n AS VARCHAR), \\u0027(secret\\u0027 || CAST(n AS VARCHAR))"
            .formatted(other, name);
    JsonNode awaited = ok("POST /v1/sql/task", "{'query': '" + quoting + "'}");
    JsonNode erasure =
        ok(
            "POST /v1/sql/task",
            "{'query': 'DELETE FROM " + name + " WHERE n = 1', 'context': {'final': true}}");
    await(() -> ok("GET /v1/jobs/" + erasure.path("job"), ""), job -> job.has("erasure"));

    ok("DELETE /v1/replaces/" + lock.path("id"), "");

    assertThat(finished(awaited).path("error").asString())
        .contains("erased")
        .doesNotContain("secret");
  }
}
