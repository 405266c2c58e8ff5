package io.varve.router.api;

import io.varve.http.JsonBody;
import io.varve.schema.Column;
import io.varve.schema.InputField;
import io.varve.schema.Projection;
import io.varve.schema.TableSchema;
import io.varve.schema.Transform;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Refuses a new definition that would lose a setting of a table by leaving a field out, as one from
 * an outdated file does. A field that is stated, even as null, is meant.
 */
final class LeftOut {
  private LeftOut() {}

  /** {@code body} is what {@code given} was read from. */
  static void refuse(TableSchema current, TableSchema given, JsonNode body) {
    List<String> lost = new ArrayList<>();
    if (current.time().path() != null && !body.path("time").has("path")) {
      lost.add("the time's 'path' " + current.time().path());
    }
    Transform transform = Objects.requireNonNullElse(current.transform(), Transform.NONE);
    if (transform.where() != null && !body.has("where")) {
      lost.add("the 'where'");
    }
    for (JsonNode column : body.path("columns")) {
      String name = column.path("name").asString();
      Column known =
          Stream.concat(current.columns().stream(), transform.unstored().stream())
              .filter(each -> each.name().equals(name))
              .findFirst()
              .orElse(Column.TIME);
      InputField input = Objects.requireNonNullElse(known.input(), InputField.PLAIN);
      if (transform.sqlOf(name) != null && !column.has("expr")) {
        lost.add("the 'expr' of " + name);
      }
      if (transform.unstored().contains(known) && !column.has("stored")) {
        lost.add("'stored' of " + name);
      }
      if (input.field() != null && !column.has("field")) {
        lost.add("the 'field' %s of %s".formatted(input.field(), name));
      }
      if (input.path() != null && !column.has("path")) {
        lost.add("the 'path' %s of %s".formatted(input.path(), name));
      }
      if (input.required() && !column.has("required")) {
        lost.add("'required' of " + name);
      }
    }
    TableDefinition shown = TableDefinition.of(current);
    if (shown.retention() != null && !body.has("retention")) {
      lost.add("the 'retention' " + shown.retention());
    }
    if (shown.undoFor() != null && !body.has("undoFor")) {
      lost.add("the 'undoFor' " + shown.undoFor());
    }
    if (shown.maxFuture() != null && !body.has("maxFuture")) {
      lost.add("the 'maxFuture' " + shown.maxFuture());
    }
    if (shown.clusterBy() != null && !current.clusterBy().isEmpty() && !body.has("clusterBy")) {
      lost.add("the 'clusterBy' " + current.clusterBy());
    }
    if (!current.projections().isEmpty() && !body.has("projections")) {
      lost.add("the 'projections'");
    }
    for (int i = 0; i < given.projections().size(); i++) {
      for (String field : lostOfProjection(current, given, i, body.path("projections").path(i))) {
        lost.add("'projections[%d].%s'".formatted(i, field));
      }
    }
    JsonBody.requireNoneLeftOut(lost);
  }

  /** A projection has no name, so a new one stands for a missing one that groups as it does. */
  private static List<String> lostOfProjection(
      TableSchema current, TableSchema given, int index, JsonNode stated) {
    Projection next = given.projections().get(index);
    return current.projections().stream()
        .filter(_ -> !current.projections().contains(next))
        .filter(old -> !given.projections().contains(old))
        .filter(old ->
            old.granularity() == next.granularity()
                && (old.dimensions().equals(next.dimensions()) || !stated.has("dimensions")))
        .flatMap(old ->
            Map.of(
                "dimensions", old.dimensions(),
                "measures", old.measures(),
                "clusterBy", old.clusterBy(),
                "sketches", old.sketches(),
                "retention", Stream.ofNullable(old.retention()).toList())
                .entrySet()
                .stream())
        .filter(field -> !field.getValue().isEmpty() && !stated.has(field.getKey()))
        .map(Map.Entry::getKey)
        .distinct()
        .sorted()
        .toList();
  }
}
