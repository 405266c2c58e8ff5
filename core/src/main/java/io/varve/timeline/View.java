package io.varve.timeline;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.Since;
import io.varve.schema.Column;
import io.varve.timeline.index.Order;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A named query. Its text never changes, and its names go on meaning the tables and the columns
 * that they meant when it was made. So no rename breaks it, and it shows no later column.
 *
 * @param columns what it gives, with the types that those had then
 * @param inputs the tables and the views that its text names
 * @param zone the one that it was made in, if another could change its rows
 * @param readsClock whether the current time could
 * @param postgres whether its text means what it does in Postgres, whoever reads it
 */
@Since(6)
public record View(
    String name,
    String sql,
    List<Column> columns,
    List<Input> inputs,
    @Nullable String zone,
    boolean readsClock,
    @Since(7) @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean postgres) {
  public static final Order<String, View> ORDER = Order.by(View::name);

  public View(
      String name,
      String sql,
      List<Column> columns,
      List<Input> inputs,
      @Nullable String zone,
      boolean readsClock) {
    this(name, sql, columns, inputs, zone, readsClock, false);
  }

  /**
   * A table or a view, under the name that the text has for it.
   *
   * @param table its id, or 0 for a view
   * @param laterNames those that renames have given the table since, with today's last
   * @param swappedOut the tables that it stood for before swaps, and that snapshots hold
   */
  public record Input(
      String name,
      long table,
      List<Field> fields,
      List<String> laterNames,
      @Since(7) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Holder> swappedOut) {
    public Input(String name, long table, List<Field> fields, List<String> laterNames) {
      this(name, table, fields, laterNames, null);
    }

    public Input(String name, long table, List<Field> fields) {
      this(name, table, fields, List.of());
    }

    /** All that it has had for this view, latest first. */
    public List<String> names() {
      return Stream.concat(laterNames.reversed().stream(), Stream.of(name)).distinct().toList();
    }

    /** The tables that it has stood for, with today's last. */
    public List<Holder> tablesSoFar() {
      return Stream.concat(
              Stream.ofNullable(swappedOut).flatMap(List::stream),
              Stream.of(new Holder(table, fields)))
          .toList();
    }

    @JsonIgnore
    public boolean isView() {
      return table == 0;
    }
  }

  /**
   * A column, under the name that the text has for it.
   *
   * @param id in its table, or -1 if that has no such column or is a view
   * @param needed whether the view's rows depend on it
   * @param kind its {@link Column#kind}, unless the view is older than version 7 or reads a view
   */
  public record Field(
      String name,
      int id,
      boolean needed,
      @Since(7) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String kind) {
    public Field(String name, int id, boolean needed) {
      this(name, id, needed, null);
    }

    public boolean isOfTheKindOf(Column column) {
      return kind == null || kind.equals(column.kind());
    }
  }

  /** A table, and where it has an input's fields. */
  @Since(7)
  public record Holder(long table, List<Field> fields) {}

  /** As version 6 knows it. */
  public View withoutKinds() {
    return withInputs(
        inputs.stream()
            .map(input ->
                new Input(
                    input.name,
                    input.table,
                    input.fields.stream().map(it -> new Field(it.name, it.id, it.needed)).toList(),
                    input.laterNames))
            .toList());
  }

  public @Nullable Input input(String written) {
    return inputs.stream().filter(input -> input.name().equals(written)).findAny().orElse(null);
  }

  public boolean readsView(String other) {
    return inputs.stream().anyMatch(input -> input.isView() && input.name().equals(other));
  }

  public List<String> columnNames() {
    return columns.stream().map(Column::name).toList();
  }

  public View withInputs(List<Input> others) {
    return new View(name, sql, columns, others, zone, readsClock, postgres);
  }
}
