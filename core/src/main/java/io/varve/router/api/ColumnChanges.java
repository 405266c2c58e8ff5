package io.varve.router.api;

import static io.varve.base.VarveException.badInput;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.Digests;
import io.varve.base.Mappers;
import io.varve.schema.Alteration;
import io.varve.schema.ColumnChange;
import io.varve.schema.FieldPaths;
import io.varve.schema.TableSchema;
import io.varve.schema.Transform;
import io.varve.timeline.TableView;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.RequestKey;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A request to rename, drop and widen columns, as users write it. */
record ColumnChanges(
    @Nullable List<@Nullable Step> changes,
    @Nullable String requestId,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean reopen) {
  private static final int MAX_CHANGES = 1000;
  static final int MAX_ID_LENGTH = 255;

  record Step(
      @Nullable String rename,
      @Nullable String drop,
      @Nullable String widen,
      @Nullable String to) {}

  /** Throws if the changes do not fit the table, or would break its {@code expr} or paths. */
  Command commandFor(TableView table) {
    List<ColumnChange> steps = steps();
    TableSchema old = table.schema();
    TableSchema altered = RestatedTransform.in(old, Alteration.apply(old, steps, 0));
    FieldPaths.check(Transform.asInput(altered));
    return new Command.AlterColumns(
        CatalogLink.newRequest(),
        table.name(),
        steps,
        altered.transform(),
        requestId,
        contents(table.name()));
  }

  @Nullable RequestKey key(String table) {
    if (requestId != null && (requestId.isEmpty() || requestId.length() > MAX_ID_LENGTH)) {
      throw badInput("'requestId' must have 1 to " + MAX_ID_LENGTH + " characters");
    }
    return requestId == null
        ? null
        : RequestKey.inTable(RequestKey.Kind.COLUMNS, table, requestId, contents(table));
  }

  private long contents(String table) {
    return Digests.of("columns", table, Mappers.JSON.writeValueAsString(this));
  }

  private List<ColumnChange> steps() {
    List<@Nullable Step> given = changes;
    if (given == null || given.isEmpty() || given.size() > MAX_CHANGES) {
      throw badInput("'changes' must list 1 to " + MAX_CHANGES + " changes");
    }
    return IntStream.range(0, given.size())
        .mapToObj(index -> changeOf(given.get(index), "changes[" + index + "]"))
        .toList();
  }

  private static ColumnChange changeOf(@Nullable Step step, String where) {
    List<String> named =
        step == null
            ? List.of()
            : Stream.of(step.rename, step.drop, step.widen).filter(Objects::nonNull).toList();
    if (step == null || named.size() != 1 || (step.drop == null) == (step.to == null)) {
      throw badInput(
          "'%s' must be like {\"rename\": \"a\", \"to\": \"b\"}, {\"drop\": \"a\"} or {\"widen\": \"a\", \"to\": \"decimal(18,2)\"}"
              .formatted(where));
    }
    String column = named.getFirst();
    if (step.rename != null) {
      return new ColumnChange.Rename(column, TableDefinition.columnName(step.to, where + ".to"));
    }
    return step.drop != null
        ? new ColumnChange.Drop(column)
        : new ColumnChange.Widen(column, TableDefinition.typed(column, step.to, where + ".to"));
  }
}
