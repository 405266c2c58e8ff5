package io.varve.router.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Mappers;
import io.varve.http.RawClient.Reply;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The columns that a chart takes its series from. */
final class GroupingKeysTest extends ApiSetting {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [0]    | SELECT a.h, a.c, b.total FROM (SELECT __time h, COUNT(*) c FROM ~ GROUP BY 1) a JOIN (SELECT __time h, SUM(n) total FROM ~ GROUP BY 1) b ON a.h = b.h ORDER BY 1
          [0]    | SELECT b.n, a.c, b.total FROM (SELECT n, COUNT(*) c FROM ~ GROUP BY 1) a LEFT JOIN (SELECT n, MAX(n) + 1 total FROM ~ GROUP BY 1) b ON a.n = b.n
          [0, 1] | SELECT b.h, b.n, a.c, b.total FROM (SELECT __time h, n, COUNT(*) c FROM ~ GROUP BY 1, 2) a JOIN (SELECT __time h, n, MAX(n) + 1 total FROM ~ GROUP BY 1, 2) b ON a.h = b.h AND a.n = b.n
          [0]    | SELECT __time, COUNT(*), SUM(n), (SELECT COUNT(*) FROM ~) FROM ~ GROUP BY 1 ORDER BY 1
          [0]    | SELECT DISTINCT __time, COUNT(*), SUM(n) FROM ~ GROUP BY 1 ORDER BY 1
          [0, 1] | SELECT __time, n, COUNT(*) FROM ~ GROUP BY 1, 2
          [0, 1] | SELECT DISTINCT __time, n FROM ~
          [0, 1] | SELECT __time, n + 1, COUNT(*) FROM ~ GROUP BY __time, n
          [0, 1] | SELECT n, CAST(n AS VARCHAR), COUNT(*) FROM ~ GROUP BY n
          [0, 1] | SELECT DISTINCT n, COUNT(*) FROM ~ GROUP BY __time, n
          [0]    | SELECT c, COUNT(*) FROM (SELECT n, COUNT(*) c FROM ~ GROUP BY 1) GROUP BY 1
          []     | SELECT COUNT(*) FROM ~
          []     | SELECT __time, n FROM ~
          """)
  void theKeysAreTheColumnsThatTellGroupsApart(String keys, String query) throws IOException {
    append(0, "1,5\n1,6\n2,7\n");
    String body =
        Mappers.JSON.writeValueAsString(
            Map.of(
                "query", query.replace("~", name),
                "resultFormat", "array",
                "header", true,
                "typesHeader", true,
                "sqlTypesHeader", true));

    Reply reply = ask("POST /v1/sql", body);

    assertThat(reply.headers()).as(reply.body()).containsEntry("x-varve-keys", keys);
  }

  @Test
  void aTotalIsNoKeyThoughTheTimeIsTheRightSides() throws IOException {
    theKeysAreTheColumnsThatTellGroupsApart(
        "[0]",
        "SELECT b.h, a.c, b.total FROM (SELECT __time h, COUNT(*) c FROM ~ GROUP BY 1) a JOIN (SELECT __time h, SUM(n) total FROM ~ GROUP BY 1) b ON a.h = b.h ORDER BY 1");
  }
}
