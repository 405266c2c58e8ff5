package io.varve.router.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Mappers;
import io.varve.http.RawClient;
import io.varve.http.RawClient.Reply;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/**
 * Each kind of write meets each fate at its first try. Rows and a column are then added, and it is
 * repeated twice. No repeat may do more than one try would have.
 */
final class RepeatedWritesTest extends ApiSetting {
  private static final int LATER = 1_000;

  enum Write {
    INSERT("INSERT INTO # (__time, n) SELECT MILLIS_TO_TIMESTAMP(0), 1"),
    COPY("INSERT INTO # (__time, n) SELECT __time, 1 FROM # WHERE n >= " + LATER),
    DROP("DROP TABLE IF EXISTS #"),
    CREATE("CREATE TABLE IF NOT EXISTS # AS SELECT MILLIS_TO_TIMESTAMP(0) AS __time, 1 AS n"),
    DROP_COLUMN("ALTER TABLE # DROP COLUMN s"),
    UPDATE("UPDATE # SET n = n + 1"),
    DELETE("DELETE FROM #"),
    EXTERNAL_REPLACE("");

    final String sql;

    Write(String sql) {
      this.sql = sql;
    }

    String path() {
      return this == UPDATE || this == DELETE ? "POST /v1/sql/task" : "POST /v1/sql";
    }
  }

  enum Fate {
    ANSWERED,
    NO_TABLE,
    RIVAL_LOCK,
    /** Its client leaves before the answer, or for an external replace after any step. */
    LEFT,
    /** It waits in a router while another try is answered, and comes last. */
    OVERTAKEN
  }

  static Stream<Arguments> cases() {
    return Arrays.stream(Write.values())
        .flatMap(write -> Arrays.stream(Fate.values()).map(fate -> Arguments.of(write, fate)));
  }

  @ParameterizedTest
  @MethodSource("cases")
  void aRepeatDoesNoMoreThanOneTry(Write write, Fate fate) throws Exception {
    var random = new Random(write.ordinal());
    try (var delayed = new RawClient(cluster.routerPort())) {
      switch (fate) {
        case ANSWERED -> send(write, 3);
        case NO_TABLE -> {
          ok("DELETE " + table, "");
          send(write, 3);
        }
        case RIVAL_LOCK -> {
          String rival = lockFirstHour();
          Reply first = ask(requestOf(write), bodyOf(write));
          ask("DELETE " + rival, "");
          awaitJob(first);
        }
        case LEFT -> leave(write, random);
        case OVERTAKEN -> {
          delayed.head(requestOf(write), bytesOf(write).length);
          send(write, 3);
        }
      }
      ask("PUT " + table, "{" + TIME + "," + COLUMNS + "}");
      ok("POST " + table + "/append", "ts,n\n1," + LATER, CSV);
      List<String> before = contents();

      if (fate == Fate.OVERTAKEN) {
        awaitJob(delayed.send(bytesOf(write)).reply());
      }
      send(write, 3);
      List<String> after = contents();
      send(write, 3);

      assertThat(contents()).isEqualTo(after);
      if (write == Write.EXTERNAL_REPLACE) {
        assertThat(sum()).isIn((long) LATER, LATER + 1L);
      } else {
        assertThat(after).isEqualTo(before);
      }
    }
  }

  /** A statement that its client has left may go on, so a repeat learns how it ended. */
  private void leave(Write write, Random random) throws Exception {
    if (write == Write.EXTERNAL_REPLACE) {
      send(write, 1 + random.nextInt(2));
      return;
    }
    try (var client = new RawClient(cluster.routerPort())) {
      client.head(requestOf(write), bytesOf(write).length).send(bytesOf(write));
      Thread.sleep(random.nextInt(10));
    }
    send(write, 3);
  }

  /** Takes up to some steps, of which only an external replace has several. */
  private void send(Write write, int steps) throws Exception {
    Reply reply = await(() -> ask(requestOf(write), bodyOf(write)), it -> it.status() < 429);
    awaitJob(reply);
    if (write == Write.EXTERNAL_REPLACE && reply.status() == 200 && steps > 1) {
      String lock = "POST /v1/replaces/" + Mappers.JSON.readTree(reply.body()).path("id");
      ok(lock + "/data?part=0", "ts,n\n1,1\n", CSV);
      if (steps > 2) {
        ok(lock + "/commit", "{'parts': 1}");
      }
    }
  }

  private static void awaitJob(Reply reply) throws Exception {
    JsonNode answer = Mappers.JSON.readTree(reply.body());
    if (answer.has("job")) {
      finished(answer);
    }
  }

  private String requestOf(Write write) {
    return write == Write.EXTERNAL_REPLACE ? "POST " + table + "/replaces" : write.path();
  }

  private String bodyOf(Write write) {
    return write == Write.EXTERNAL_REPLACE
        ? FIRST_HOUR.replace("}", ", 'backfillId': 'a'}")
        : "{'query': '%s', 'requestId': '#'}".formatted(write.sql).replace("#", name);
  }

  private byte[] bytesOf(Write write) {
    return bodyOf(write).replace('\'', '"').getBytes(UTF_8);
  }

  private List<String> contents() throws IOException {
    String all = "{'query': 'SELECT * FROM " + name + " ORDER BY n'}";
    return ok("POST /v1/sql", all).valueStream().map(JsonNode::toString).toList();
  }
}
