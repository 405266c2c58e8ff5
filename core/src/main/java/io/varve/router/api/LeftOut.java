package io.varve.router.api;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.schema.Column;
import io.varve.schema.InputField;
import io.varve.schema.TableSchema;
import io.varve.schema.Transform;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Refuses a new definition that would change what a table stores or keeps by leaving a field out,
 * as one from an outdated file does. A field that is stated, even as null, is meant.
 */
final class LeftOut {
  private static final int MAX_NAMED = 10;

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
    // Keeping rows for longer loses none, so a PUT may be meant for that unless it adds columns.
    boolean addsColumns = given.columns().size() > current.liveColumns().size();
    TableDefinition shown = TableDefinition.of(current);
    if (shown.retention() != null && !body.has("retention") && addsColumns) {
      lost.add("the 'retention' " + shown.retention());
    }
    boolean shortens = current.undoFor().compareTo(given.undoFor()) > 0;
    if (shown.undoFor() != null && !body.has("undoFor") && (shortens || addsColumns)) {
      lost.add("the 'undoFor' " + shown.undoFor());
    }
    if (!lost.isEmpty()) {
      throw new VarveException(
          ErrorCode.CONFLICT,
          "This definition leaves out %s%s. Start from what a GET shows, or give a field as null to remove it"
              .formatted(
                  String.join(", ", lost.subList(0, Math.min(lost.size(), MAX_NAMED))),
                  lost.size() > MAX_NAMED ? " and more" : ""));
    }
  }
}
