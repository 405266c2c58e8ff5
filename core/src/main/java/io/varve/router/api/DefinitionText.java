package io.varve.router.api;

import static io.varve.base.VarveException.badInput;

import io.varve.base.Mappers;
import io.varve.http.JsonBody;
import io.varve.query.sql.parse.Ddl;
import io.varve.schema.Column;
import io.varve.schema.TableSchema;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Spells what a statement says of a table as the body of a {@code PUT}, and reads that. */
final class DefinitionText {
  private static final String TIME = Column.TIME.name();

  /** The keys that clauses give, and WITH does not. */
  private static final Set<String> OF_CLAUSES =
      Set.of("time", "columns", "segmentGranularity", "clusterBy", "unique", "key");

  private DefinitionText() {}

  static TableSchema created(Ddl.CreateTable table, List<Ddl.Field> columns) {
    List<Ddl.Field> times = columns.stream().filter(column -> column.name().equals(TIME)).toList();
    boolean keyed = !table.key().isEmpty();
    if (keyed && !times.isEmpty()) {
      throw badInput(
          "A table with a PRIMARY KEY has no __time. For events that must count once, use UNIQUE");
    }
    if (!keyed && (times.size() != 1 || !times.getFirst().type().equals("timestamp"))) {
      throw badInput(
          "A table needs one column named __time, of the type TIMESTAMP, or else a PRIMARY KEY");
    }
    ObjectNode body = Mappers.JSON.createObjectNode();
    ObjectNode time = body.putObject("time").put("format", "iso");
    times.forEach(column -> time.put("field", Objects.requireNonNullElse(column.field(), TIME)));
    table.key().forEach(name -> body.withArrayProperty("key").add(name));
    body.putArray("columns");
    columns.stream().filter(column -> !times.contains(column)).forEach(column -> add(column, body));
    body.put("segmentGranularity", table.granularity());
    table.clusterBy().forEach(name -> body.withArrayProperty("clusterBy").add(name));
    table.unique().forEach(name -> body.withArrayProperty("unique").add(name));
    table
        .options()
        .forEach((key, value) -> {
          switch (key) {
            case "timeFormat" -> time.put("format", value);
            case "projections" ->
                body.set(
                    key,
                    JsonBody.parse(
                            ("{\"projections\":" + value + "}").getBytes(StandardCharsets.UTF_8),
                            JsonNode.class)
                        .get(key));
            default -> {
              if (OF_CLAUSES.contains(key)) {
                throw badInput("WITH does not take " + key + ", which has a clause of its own");
              }
              body.put(key, value);
            }
          }
        });
    return schemaOf(body);
  }

  static TableSchema extended(TableSchema current, List<Ddl.Field> columns) {
    ObjectNode body = Mappers.JSON.valueToTree(TableDefinition.of(current));
    columns.forEach(column -> add(column, body));
    return schemaOf(body);
  }

  private static void add(Ddl.Field column, ObjectNode body) {
    body.withArrayProperty("columns")
        .addObject()
        .put("name", column.name())
        .put("type", column.type())
        .put("field", column.field())
        .put("required", column.required());
  }

  private static TableSchema schemaOf(ObjectNode body) {
    return JsonBody.parse(Mappers.JSON.writeValueAsBytes(body), TableDefinition.class).toSchema();
  }
}
