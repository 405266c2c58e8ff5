package io.varve.router.api;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Generated changes of columns among appends, edits, replaces, undos and snapshots, held to a
 * model. There are so few names that each soon passes to another column.
 */
final class ColumnModelTest extends ApiSetting {
  private static final List<String> NAMES = List.of("a", "b", "c", "d", "e");
  private static final int STEPS = 40;

  /** A column, which is the same one for as long as this object is. */
  private static final class Col {
    final String field;
    String name;
    int digits = 6;

    Col(String name, String field) {
      this.name = name;
      this.field = field;
    }
  }

  private record Undoable(long commit, Map<Integer, Map<Col, Long>> before, int nextRow) {}

  private final List<Col> columns = new ArrayList<>();
  private final Deque<Undoable> undoable = new ArrayDeque<>();
  private final Map<String, String> snapshots = new HashMap<>();
  private final List<String> steps = new ArrayList<>();
  private Map<Integer, Map<Col, Long>> rows = new TreeMap<>();
  private Random random = new Random(0);
  private int nextRow;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("columns.seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theTableAgreesWithAModel(long seed) throws Exception {
    random = new Random(seed);
    ok("DELETE " + table, "");
    ok(
        "PUT " + table,
        "{"
            + TIME
            + ", 'columns': [{'name': 'id', 'type': 'long'}], 'clusterBy': ['id']"
            + (seed % 2 == 1 ? ", 'unique': ['id']}" : "}"));
    add();
    add();
    append();
    for (int step = 0; step < STEPS; step++) {
      switch (random.nextInt(14)) {
        case 0, 1 -> add();
        case 2, 3 -> rename();
        case 4 -> swap();
        case 5 -> drop();
        case 6 -> widen();
        case 7, 8 -> append();
        case 9, 10 -> correct();
        case 11 -> undo();
        case 12 -> compactOrRevive();
        default -> snapshot();
      }
      check();
    }
    for (var each : snapshots.entrySet()) {
      assertThat(all("{'snapshot': '" + each.getKey() + "'}")).isEqualTo(each.getValue());
      ok("DELETE /v1/snapshots/" + each.getKey(), "");
    }
  }

  private Col any() {
    return columns.get(random.nextInt(columns.size()));
  }

  private String freeName() {
    List<String> free =
        NAMES.stream()
            .filter(each -> columns.stream().noneMatch(it -> it.name.equals(each)))
            .toList();
    return free.get(random.nextInt(free.size()));
  }

  private void add() throws IOException {
    if (columns.size() < NAMES.size() - 1) {
      String own = freeName();
      boolean taken = columns.stream().anyMatch(each -> each.field.equals(own));
      Col column = new Col(own, taken ? "field" + "x".repeat(steps.size()) : own);
      ObjectNode definition = (ObjectNode) ok("GET " + table, "");
      definition
          .withArray("columns")
          .addObject()
          .put("name", own)
          .put("field", column.field)
          .put("type", "decimal(6,0)");
      send("PUT " + table, definition.toString());
      columns.add(column);
    }
  }

  private void rename() throws IOException {
    alter(renaming(any(), freeName()));
  }

  private static String renaming(Col column, String to) {
    String change = "{'rename': '%s', 'to': '%s'}".formatted(column.name, to);
    column.name = to;
    return change;
  }

  private void swap() throws IOException {
    Col one = columns.getFirst();
    Col other = columns.getLast();
    if (!one.equals(other)) {
      String first = one.name;
      String second = other.name;
      alter(renaming(one, freeName()), renaming(other, first), renaming(one, second));
    }
  }

  private void drop() throws IOException {
    if (columns.size() > 1) {
      Col column = any();
      alter("{'drop': '" + column.name + "'}");
      columns.remove(column);
    }
  }

  private void widen() throws IOException {
    Col column = any();
    column.digits = Math.min(column.digits + 1, 12);
    alter("{'widen': '%s', 'to': 'decimal(%d,0)'}".formatted(column.name, column.digits));
  }

  private void alter(String... changes) throws IOException {
    String body =
        "{'requestId': 'r%d', 'changes': [%s]}".formatted(steps.size(), String.join(",", changes));
    assertThat(send("POST " + table + "/columns", body))
        .isEqualTo(ok("POST " + table + "/columns", body));
  }

  private void append() throws IOException {
    boolean csv = random.nextBoolean();
    StringBuilder body = new StringBuilder();
    if (csv) {
      body.append("ts,id,")
          .append(columns.stream().map(it -> it.field).collect(joining(",")))
          .append('\n');
    }
    for (int count = 1 + random.nextInt(4); count > 0; count--) {
      int id = nextRow++;
      Map<Col, Long> row = new HashMap<>();
      body.append((csv ? "%d,%d" : "{'ts': %d, 'id': %d").formatted(id, id));
      for (Col column : columns) {
        row.put(column, random.nextLong(Math.powExact(10L, column.digits)));
        body.append(csv ? "," : ", '" + column.field + "': ").append(row.get(column));
      }
      body.append(csv ? "\n" : "}\n");
      rows.put(id, row);
    }
    send(
        "POST " + table + "/append?seq=0&producer=p" + nextRow,
        body.toString(),
        csv ? CSV : "Content-Type: application/x-ndjson");
  }

  private void correct() throws Exception {
    if (rows.size() < 2) {
      return;
    }
    Map<Integer, Map<Col, Long>> before = new TreeMap<>();
    rows.forEach((id, row) -> before.put(id, new HashMap<>(row)));
    int id = List.copyOf(rows.keySet()).get(random.nextInt(rows.size()));
    Col column = any();
    String sql;
    switch (random.nextInt(3)) {
      case 0 -> {
        sql = "DELETE FROM %s WHERE id = %d".formatted(name, id);
        rows.remove(id);
      }
      case 1 -> {
        sql = "UPDATE %s SET %s = 7 WHERE id = %d".formatted(name, column.name, id);
        Objects.requireNonNull(rows.get(id)).put(column, 7L);
      }
      default -> {
        sql = "REPLACE INTO %s OVERWRITE ALL SELECT * FROM %1$s WHERE id <> %d".formatted(name, id);
        rows.remove(id);
      }
    }
    undoable.push(
        new Undoable(job("POST /v1/sql/task", "{'query': '" + sql + "'}"), before, nextRow));
  }

  private void undo() throws Exception {
    if (!undoable.isEmpty()) {
      Undoable latest = undoable.pop();
      job("POST " + table + "/undo", "{'commit': " + latest.commit + "}");
      rows.keySet().removeIf(id -> id < latest.nextRow);
      rows.putAll(latest.before);
    }
  }

  private void compactOrRevive() throws Exception {
    if (random.nextBoolean()) {
      job("POST " + table + "/compact", FIRST_HOUR);
    } else {
      job(
          "POST " + table + "/undo",
          "{'commit': " + send("DELETE " + table, "").path("commit") + "}");
    }
  }

  private void snapshot() throws IOException {
    String snapshot = name + steps.size();
    send("PUT /v1/snapshots/" + snapshot, "");
    snapshots.put(snapshot, expected());
  }

  private long job(String request, String body) throws Exception {
    JsonNode job = finished(send(request, body));
    assertThat(job.path("state").asString()).as("%s after %s", job, steps).isEqualTo("succeeded");
    return job.path("commit").asLong();
  }

  private JsonNode send(String request, String body, String... headers) throws IOException {
    steps.add(request + " " + body);
    return ok(request, body, headers);
  }

  /** The same texts come again and again, and so meet cached plans and results. */
  private void check() throws IOException {
    assertThat(all("{}")).as("after %s", steps).isEqualTo(expected());
    for (Col column : columns) {
      List<Long> values =
          rows.values().stream().map(row -> row.get(column)).filter(Objects::nonNull).toList();
      String figures =
          "[[%d,%d]]".formatted(values.size(), values.stream().mapToLong(each -> each).sum());
      for (String from :
          List.of(name, "(SELECT * FROM ~) l JOIN (SELECT id FROM ~) r USING (id)")) {
        String sql =
            "SELECT COUNT(%s), COALESCE(SUM(%1$s), 0) FROM %s"
                .formatted(column.name, from.replace("~", name));
        assertThat(answer("'query': '" + sql + "'"))
            .as("%s after %s", sql, steps)
            .isEqualTo(figures);
      }
    }
  }

  private String all(String context) throws IOException {
    return answer(
            "'header': true, 'context': %s, 'query': 'SELECT * FROM %s ORDER BY id'"
                .formatted(context, name))
        .replaceAll("\"1970[^\"]*\",", "");
  }

  private static String answer(String fields) throws IOException {
    return ok("POST /v1/sql", "{'resultFormat': 'array', " + fields + "}").toString();
  }

  private String expected() {
    String header =
        columns.stream()
            .map(it -> ",\"" + it.name + '"')
            .collect(joining("", "[\"__time\",\"id\"", "]"));
    return Stream.concat(
            Stream.of(header),
            rows.entrySet().stream()
                .map(row ->
                    columns.stream()
                        .map(it -> "," + row.getValue().get(it))
                        .collect(joining("", "[" + row.getKey(), "]"))))
        .collect(joining(",", "[", "]"));
  }
}
