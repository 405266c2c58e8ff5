package io.varve.bench.sql;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Mappers;
import io.varve.bench.rig.VarveClient;
import io.varve.bench.rig.VarveClient.Reply;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * One generated sequence of DDL, appends, corrections and undos, on a cluster and in DuckDB. Names
 * come from small pools, so they are used again and again. DuckDB has no undo, so each table has a
 * shadow there that lacks its last correction. Its views go by names, so they are made anew.
 */
final class DdlSequence {
  private static final List<String> COLUMNS = List.of("a", "b", "c", "d", "e");

  private final VarveClient varve;
  private final DuckDb duck;
  private final Random random;
  private final List<String> names;
  private final List<Table> tables = new ArrayList<>();
  private final Map<String, Table> lastNamed = new TreeMap<>();
  private final Map<String, View> views = new TreeMap<>();
  private final List<String> done = new ArrayList<>();
  private final Set<String> kinds;
  private final String prefix;
  private int counter;

  private static final class Column {
    String name;
    String type;
    String field;

    Column(String name, String type) {
      this.name = name;
      this.type = type;
      field = name;
    }
  }

  private static final class Table {
    final List<Column> columns = new ArrayList<>();
    final String shadow;
    String name;
    long undoable;
    boolean fed;
    boolean corrected;

    /** The table that it is a copy of, until the two are swapped. */
    Table original;

    boolean originalCorrected;

    Table(String name, String shadow) {
      this.name = name;
      this.shadow = shadow;
    }

    Optional<Column> column(String wanted) {
      return columns.stream().filter(column -> column.name.equals(wanted)).findAny();
    }

    /** The fields that its columns read once it has another's name. */
    List<String> fieldsInPlaceOf(Table old) {
      List<String> learnt =
          columns.stream()
              .map(own -> own.field.equals(own.name) ? old.column(own.name).orElse(own) : own)
              .map(column -> column.field)
              .toList();
      return old.equals(original) && !fed && Set.copyOf(learnt).size() == learnt.size()
          ? learnt
          : columns.stream().map(column -> column.field).toList();
    }

    boolean maySucceed(Table old) {
      List<String> fields = fieldsInPlaceOf(old);
      boolean misreads =
          IntStream.range(0, columns.size())
              .anyMatch(at ->
                  old.column(columns.get(at).name)
                      .filter(namesake -> !namesake.field.equals(fields.get(at)))
                      .isPresent());
      return !(old.fed && misreads) && !(old.equals(original) && originalCorrected && !corrected);
    }

    void succeed(Table old) {
      List<String> fields = fieldsInPlaceOf(old);
      IntStream.range(0, fields.size()).forEach(at -> columns.get(at).field = fields.get(at));
      original = old.equals(original) ? null : original;
    }
  }

  /** {@code form} is a query over a table and one of its columns. */
  private record View(String form, Table table, Column column) {
    String sql() {
      return form.formatted(table.name, column.name);
    }
  }

  /** {@code kinds} collects the kinds of step that took effect. */
  DdlSequence(VarveClient varve, DuckDb duck, long seed, Set<String> kinds) {
    this.varve = varve;
    this.duck = duck;
    this.kinds = kinds;
    random = new Random(seed);
    prefix = "s" + Long.toUnsignedString(seed) + "_";
    names = Stream.of("t", "u", "v", "w").map(prefix::concat).toList();
  }

  void run(int steps) throws SQLException {
    for (int step = 0; step < steps; step++) {
      if (tables.isEmpty()) {
        create();
      }
      step(any(tables));
      for (Table table : tables) {
        compare(table.name);
      }
      for (Map.Entry<String, View> view : views.entrySet()) {
        duck.execute("CREATE OR REPLACE VIEW " + view.getKey() + " AS " + view.getValue().sql());
        compare(view.getKey());
      }
    }
  }

  private void step(Table table) throws SQLException {
    switch (random.nextInt(19)) {
      case 0 -> create();
      case 1 -> copy(table);
      case 2, 3 -> insert(table);
      case 4 -> append(table);
      case 5 -> insertFrom(table, any(tables));
      case 6, 7 -> add(table);
      case 8 -> renameColumn(table);
      case 9 -> dropColumn(table);
      case 10 -> widen(table);
      case 11 -> rename(table);
      case 12 -> swap(table, any(tables));
      case 13, 14 -> correct(table);
      case 15 -> undo(table);
      case 16 -> drop(table);
      default -> view(table);
    }
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private boolean isFree(String name) {
    return tables.stream().noneMatch(table -> table.name.equals(name));
  }

  private Column newColumn(String name) {
    return new Column(name, any(List.of("BIGINT", "BIGINT", "VARCHAR", "DECIMAL(6,2)")));
  }

  /** Sends a change, and often sends it again. It must be refused exactly if it does not fit. */
  private boolean change(String kind, String sql, boolean fits) {
    done.add(sql);
    Map<String, String> id = Map.of("requestId", prefix + counter++);
    Reply first = varve.sql(sql, id);
    assertThat(first.status()).as("%s after %s", first.body(), done).isEqualTo(fits ? 200 : 409);
    if (fits && random.nextBoolean()) {
      varve.sql(sql, id).orThrow();
    }
    kinds.add(fits ? kind : "refused " + kind);
    return fits;
  }

  /** For a statement with a place for the table's name. */
  private void inDuckDb(Table table, String sql) throws SQLException {
    duck.execute(sql.formatted(table.name));
    duck.execute(sql.formatted(table.shadow));
  }

  private void create() throws SQLException {
    Table table = new Table(any(names), prefix + "shadow" + counter++);
    COLUMNS.subList(0, 1 + random.nextInt(3)).forEach(name -> table.columns.add(newColumn(name)));
    String sql =
        table.columns.stream()
            .map(column -> ", " + column.name + " " + column.type)
            .collect(joining("", "CREATE TABLE %s (__time TIMESTAMP, id BIGINT", ")"));
    String layout = any(List.of("", " CLUSTERED BY id", " PARTITIONED BY DAY"));
    if (change("create", sql.formatted(table.name) + layout, isFree(table.name))) {
      inDuckDb(table, sql);
      tables.add(table);
      insert(table);
    }
  }

  private void copy(Table source) throws SQLException {
    Table table = new Table(any(names), prefix + "shadow" + counter++);
    source.columns.forEach(column -> table.columns.add(new Column(column.name, column.type)));
    table.original = source;
    String sql = "CREATE TABLE %s AS SELECT * FROM " + source.name + " WHERE MOD(id, 4) > 0";
    if (change("copy", sql.formatted(table.name), isFree(table.name))) {
      inDuckDb(table, sql);
      tables.add(table);
    }
  }

  private String valueFor(Column column) {
    int number = random.nextInt(12) - 2;
    return number == 9
        ? "NULL"
        : switch (column.type) {
          case "BIGINT" -> "" + number;
          case "VARCHAR" -> "'x" + number + "'";
          default -> number + ".25";
        };
  }

  private String time() {
    return "2026-03-0%d 0%d:00:00".formatted(1 + random.nextInt(2), random.nextInt(2));
  }

  private void insert(Table table) throws SQLException {
    String sql =
        IntStream.range(0, 1 + random.nextInt(5))
            .mapToObj(_ ->
                table.columns.stream()
                    .map(column -> ", " + valueFor(column))
                    .collect(joining("", "('" + time() + "', " + counter++, ")")))
            .collect(joining(", ", "INSERT INTO %s VALUES ", ""));
    var _ = change("insert", sql.formatted(table.name), true);
    inDuckDb(table, sql);
  }

  /** An event that has only the columns which never change. */
  private void append(Table table) throws SQLException {
    String time = time();
    int id = counter++;
    done.add("append " + id + " to " + table.name);
    varve.append(
        table.name, "{\"__time\": \"%sZ\", \"id\": %d}".formatted(time.replace(' ', 'T'), id));
    inDuckDb(table, "INSERT INTO %s (__time, id) VALUES ('" + time + "', " + id + ")");
    table.fed = true;
    kinds.add("append");
  }

  private void insertFrom(Table table, Table source) throws SQLException {
    String shared =
        table.columns.stream()
            .filter(
                own -> source.column(own.name).filter(it -> it.type.equals(own.type)).isPresent())
            .map(column -> ", " + column.name)
            .collect(joining("", "__time, id", ""));
    String sql =
        "INSERT INTO %s ("
            + shared
            + ") SELECT "
            + shared
            + " FROM "
            + source.name
            + " WHERE MOD(id, 3) = 0";
    var _ = change("insert from", sql.formatted(table.name), true);
    duck.execute(sql.formatted(table.shadow));
    duck.execute(sql.formatted(table.name));
  }

  private void add(Table table) throws SQLException {
    Column column = newColumn(any(COLUMNS));
    String sql = "ALTER TABLE %s ADD COLUMN " + column.name + " " + column.type;
    column.field = "f" + counter++;
    String field = " FIELD '" + column.field + "'";
    if (change("add", sql.formatted(table.name) + field, table.column(column.name).isEmpty())) {
      inDuckDb(table, sql);
      table.columns.add(column);
    }
  }

  private void renameColumn(Table table) throws SQLException {
    Column column = any(table.columns);
    String to = any(COLUMNS);
    String sql = "ALTER TABLE %s RENAME COLUMN " + column.name + " TO " + to;
    if (change("rename column", sql.formatted(table.name), table.column(to).isEmpty())) {
      inDuckDb(table, sql);
      column.name = to;
    }
  }

  private void dropColumn(Table table) throws SQLException {
    Column column = any(table.columns);
    String sql = "ALTER TABLE %s DROP COLUMN " + column.name;
    boolean unread = views.values().stream().noneMatch(view -> view.column.equals(column));
    if (table.columns.size() > 1 && change("drop column", sql.formatted(table.name), unread)) {
      inDuckDb(table, sql);
      table.columns.remove(column);
    }
  }

  private void widen(Table table) throws SQLException {
    Column column = any(table.columns);
    String sql = "ALTER TABLE %s ALTER COLUMN " + column.name + " TYPE DECIMAL(12,2)";
    if (change("widen", sql.formatted(table.name), column.type.startsWith("DECIMAL"))) {
      inDuckDb(table, sql);
      column.type = "DECIMAL(12,2)";
    }
  }

  private void rename(Table table) throws SQLException {
    String to = any(names);
    String sql = "ALTER TABLE " + table.name + " RENAME TO " + to;
    if (change("rename", sql, isFree(to))) {
      duck.execute(sql);
      Table former = lastNamed.get(to);
      if (former != null && former.equals(table.original)) {
        table.succeed(former);
        table.fed = former.fed;
      }
      lastNamed.put(table.name, table);
      table.name = to;
    }
  }

  /** The view over the other one of two tables, if it reads either and that has its column. */
  private static Optional<View> swapped(View view, Table one, Table other) {
    Table to = view.table.equals(one) ? other : view.table.equals(other) ? one : null;
    return to == null
        ? Optional.of(view)
        : to.column(view.column.name)
            .filter(column -> column.type.charAt(0) == view.column.type.charAt(0))
            .map(column -> new View(view.form, to, column));
  }

  private void swap(Table one, Table other) throws SQLException {
    String name = one.name;
    boolean fits =
        !one.equals(other)
            && one.maySucceed(other)
            && other.maySucceed(one)
            && views.values().stream().allMatch(it -> swapped(it, one, other).isPresent());
    if (change("swap", "ALTER TABLE " + name + " SWAP WITH " + other.name, fits)) {
      duck.execute(
          "ALTER TABLE %1$s RENAME TO spare; ALTER TABLE %2$s RENAME TO %1$s; ALTER TABLE spare RENAME TO %2$s"
              .formatted(name, other.name));
      one.succeed(other);
      other.succeed(one);
      boolean fed = one.fed;
      one.fed = other.fed;
      other.fed = fed;
      one.name = other.name;
      other.name = name;
      views.replaceAll((_, view) -> swapped(view, one, other).orElseThrow());
    }
  }

  private void correct(Table table) throws SQLException {
    Column column = any(table.columns);
    String some = " WHERE MOD(id, 3) = " + random.nextInt(3);
    if (duck.rows("SELECT 1 FROM " + table.name + some).isEmpty()) {
      return;
    }
    String delete = "DELETE FROM " + table.name + some;
    String update =
        "UPDATE %s SET %s = %s%s".formatted(table.name, column.name, valueFor(column), some);
    String replace =
        "REPLACE INTO %1$s OVERWRITE ALL SELECT * FROM %1$s%2$s"
            .formatted(table.name, some.replace("=", "<>"));
    String sql = any(List.of(delete, update, replace));
    done.add(sql);
    duck.execute("CREATE OR REPLACE TABLE " + table.shadow + " AS FROM " + table.name);
    duck.execute(sql.equals(replace) ? delete : sql);
    JsonNode job = varve.awaitJob(varve.replace(sql, prefix + counter++), Duration.ofMinutes(2));
    assertThat(job.path("state").asString()).as("%s after %s", job, done).isEqualTo("succeeded");
    table.undoable =
        job.path("before").path("rows").asLong() == 0 ? 0 : job.path("commit").asLong();
    if (table.undoable != 0) {
      noteCorrected(table);
    }
    kinds.add("correct");
  }

  private void noteCorrected(Table table) {
    table.corrected = true;
    tables.stream()
        .filter(it -> table.equals(it.original))
        .forEach(it -> it.originalCorrected = true);
  }

  private void undo(String name, long commit) {
    done.add("undo " + commit + " of " + name);
    varve.send("POST", "/v1/tables/" + name + "/undo", "{\"commit\": " + commit + "}").orThrow();
  }

  private void undo(Table table) throws SQLException {
    if (table.undoable != 0) {
      undo(table.name, table.undoable);
      duck.execute("CREATE OR REPLACE TABLE " + table.name + " AS FROM " + table.shadow);
      table.undoable = 0;
      noteCorrected(table);
      kinds.add("undo");
    }
  }

  private void drop(Table table) throws SQLException {
    String sql = "DROP TABLE " + table.name;
    if (!change("drop", sql, views.values().stream().noneMatch(view -> view.table.equals(table)))) {
      return;
    }
    if (random.nextBoolean() || !kinds.contains("undo of a drop")) {
      JsonNode history = varve.get("/v1/tables/" + table.name + "/history");
      undo(table.name, history.findValue("commit").asLong());
      lastNamed.put(table.name, table);
      lastNamed.values().removeIf(table::equals); // It has another id now.
      kinds.add("undo of a drop");
    } else {
      lastNamed.put(table.name, table);
      duck.execute(sql);
      tables.remove(table);
    }
  }

  private void view(Table table) throws SQLException {
    String name = prefix + any(List.of("first", "second"));
    if (views.containsKey(name) && random.nextInt(3) == 0) {
      var _ = change("drop view", "DROP VIEW " + name, true);
      duck.execute("DROP VIEW " + name);
      views.remove(name);
      return;
    }
    String form =
        any(
            List.of(
                "SELECT id, %2$s AS x FROM %1$s WHERE id > 3 AND %2$s IS NOT NULL",
                "SELECT %2$s AS x, COUNT(*) AS n FROM %1$s GROUP BY 1",
                "SELECT l.id, r.%2$s AS x FROM %1$s l JOIN %1$s r ON l.id = r.id + 1",
                "SELECT %2$s AS x FROM %1$s UNION ALL SELECT MAX(%2$s) FROM %1$s"));
    View view = new View(form, table, any(table.columns));
    var _ = change("view", "CREATE OR REPLACE VIEW " + name + " AS " + view.sql(), true);
    views.put(name, view);
  }

  private void compare(String name) throws SQLException {
    String sql = "SELECT * FROM " + name;
    Map<String, ?> request =
        Map.of(
            "query",
            sql,
            "resultFormat",
            "array",
            "header",
            true,
            "context",
            Map.of("fastPaths", random.nextBoolean()));
    Reply reply = varve.send("POST", "/v1/sql", Mappers.JSON.writeValueAsString(request));
    assertThat(reply.status()).as("%s after %s", reply.body(), done).isEqualTo(200);
    List<String> rows =
        reply
            .json()
            .valueStream()
            .map(row -> row.valueStream().map(DdlSequence::spelled).toList().toString())
            .toList();
    assertThat(rows.getFirst())
        .as("%s after %s", name, done)
        .isEqualTo(duck.rows("DESCRIBE " + name).stream().map(List::getFirst).toList().toString());
    assertThat(rows.subList(1, rows.size()))
        .as("%s after %s", name, done)
        .containsExactlyInAnyOrderElementsOf(duck.rows(sql).stream().map(List::toString).toList());
  }

  private static String spelled(JsonNode cell) {
    String text = cell.isNull() ? "null" : cell.asString();
    return text.endsWith("Z") ? Long.toString(Instant.parse(text).toEpochMilli()) : text;
  }
}
