package io.varve.schema;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Applies {@link ColumnChange}s to a definition. The catalog does so, and so these are among its
 * rules. The SQL of a {@link Transform} is left for the caller to {@link TableSchema#transformedBy
 * restate}.
 */
public final class Alteration {
  /** Each is kept for the table's life. */
  public static final int MAX_FORMER_NAMES = 32;

  private Alteration() {}

  /** Throws {@code CONFLICT} for a change that does not fit. */
  public static TableSchema apply(TableSchema schema, List<ColumnChange> changes, long commit) {
    TableSchema altered = schema;
    for (ColumnChange change : changes) {
      int id = idOf(altered, change.column());
      Column column =
          switch (change) {
            case ColumnChange.Rename rename -> renamed(altered, id, rename.to(), commit);
            case ColumnChange.Drop _ -> dropped(altered, id, commit);
            case ColumnChange.Widen widen -> widened(altered.columns().get(id), widen.to());
          };
      List<Column> columns = new ArrayList<>(altered.columns());
      columns.set(id, column);
      altered = altered.withColumns(columns);
    }
    return altered;
  }

  private static int idOf(TableSchema schema, String name) {
    int id = schema.indexOf(name);
    if (id > 0 && !schema.columns().get(id).dropped()) {
      return id;
    }
    if (id == 0) {
      throw refused("Column __time cannot be renamed, dropped or widened");
    }
    if (isUnstored(schema, name)) {
      throw refused("Column %s is not stored, so change it with a PUT of the table", name);
    }
    throw refused(
        "There is no column named %s%s",
        name,
        schema.columns().stream()
            .filter(column -> column.hasHad(name))
            .map(column -> column.dropped() ? ": it was dropped" : ": it is now " + column.name())
            .reduce("", (_, latest) -> latest));
  }

  private static boolean isUnstored(TableSchema schema, String name) {
    return schema.transform() != null
        && schema.transform().unstored().stream().anyMatch(each -> each.name().equals(name));
  }

  private static Column renamed(TableSchema schema, int id, String to, long commit) {
    Column old = schema.columns().get(id);
    if (schema.indexOf(to) >= 0 || isUnstored(schema, to)) {
      throw refused("There is a column named %s already", to);
    }
    if (to.equals(schema.time().field())) {
      throw refused("%s is the name of the table's time field", to);
    }
    if (old.history().former().size() >= MAX_FORMER_NAMES) {
      throw refused("A column can be renamed only %d times", MAX_FORMER_NAMES);
    }
    InputField input = Objects.requireNonNullElse(old.input(), InputField.PLAIN);
    boolean readsNoName =
        (schema.transform() != null && schema.transform().sqlOf(old.name()) != null)
            || old.field().equals(schema.time().field());
    String field = readsNoName || old.field().equals(to) ? null : old.field();
    return old.named(
            to, old.history().with(givingUp(old, commit), schema.generationFor(to, id), false))
        .readFrom(new InputField(input.path(), input.required(), field));
  }

  private static List<ColumnPast.Name> givingUp(Column column, long commit) {
    List<ColumnPast.Name> former = new ArrayList<>(column.history().former());
    former.add(new ColumnPast.Name(column.name(), column.history().generation(), commit));
    return List.copyOf(former);
  }

  private static Column dropped(TableSchema schema, int id, long commit) {
    Column old = schema.columns().get(id);
    String name = old.name();
    String user =
        schema.unique().contains(name)
            ? "'unique'"
            : schema.clusterBy().contains(name)
                ? "'clusterBy'"
                : schema.projections().stream().anyMatch(each -> each.reads(name))
                    ? "a projection"
                    : null;
    if (user != null) {
      throw refused("Column %s cannot be dropped, since %s needs it", name, user);
    }
    // Producers may go on sending its field, which must not be taken for a misspelled one.
    return old.named(Column.gapName(id), old.history().with(givingUp(old, commit), 0, true))
        .readFrom(new InputField(InputField.of(schema, id).path(), false, old.field()));
  }

  /** The column as the long or the json that it can be widened to, or else as it is. */
  public static Column widest(Column column) {
    Decimal digits = column.decimal();
    return new Column(
        column.name(),
        column.type(),
        digits == null || digits.scale() == 0 ? null : digits,
        column.input(),
        column.nested() == null ? null : Nested.JSON,
        column.past());
  }

  /** Stored bits must mean the same values afterwards. */
  private static Column widened(Column old, Column to) {
    Decimal was = old.decimal();
    Decimal now = to.decimal();
    boolean wider =
        old.spelledType().equals(to.spelledType())
            || (old.nested() != null && to.nested() == Nested.JSON)
            || (was != null
                && to.type() == ColumnType.LONG
                && (now == null
                    ? was.scale() == 0
                    : now.scale() == was.scale() && now.precision() > was.precision()));
    if (!wider) {
      throw refused(
          "Column %s cannot be widened from %s to %s. A decimal can gain digits before its point, one of scale 0 can become a long, and an array can become json. For any other type, add a column, fill it with an UPDATE, drop the old one and rename the new",
          old.name(), old.spelledType(), to.spelledType());
    }
    return new Column(old.name(), old.type(), now, old.input(), to.nested(), old.past());
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private static VarveException refused(String format, Object... parts) {
    return new VarveException(ErrorCode.CONFLICT, format.formatted(parts));
  }
}
