package io.varve.schema;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table's definition.
 *
 * <p>Column 0 is {@link Column#TIME}. Columns are only ever appended, so an index names the same
 * column for the table's whole life, and rows with fewer columns hold null in the rest.
 *
 * @param undoFor how long a replace, a retention step or a drop can be undone
 * @param unique the columns that, with the time and the key, tell one event from another, or none
 */
public record TableSchema(
    TimeSpec time,
    List<Column> columns,
    Granularity segmentGranularity,
    List<String> clusterBy,
    List<Projection> projections,
    @Nullable Duration retention,
    Duration undoFor,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> unique,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Transform transform) {
  public static final Duration DEFAULT_UNDO_FOR = Duration.ofDays(1);

  /** Release 0.1.0 stored no {@code undoFor}. */
  public TableSchema {
    undoFor = Objects.requireNonNullElse(undoFor, DEFAULT_UNDO_FOR);
    unique = Objects.requireNonNullElse(unique, List.of());
  }

  public TableSchema(
      TimeSpec time,
      List<Column> columns,
      Granularity segmentGranularity,
      List<String> clusterBy,
      List<Projection> projections,
      @Nullable Duration retention,
      Duration undoFor) {
    this(
        time,
        columns,
        segmentGranularity,
        clusterBy,
        projections,
        retention,
        undoFor,
        List.of(),
        null);
  }

  public TableSchema(
      TimeSpec time,
      List<Column> columns,
      Granularity segmentGranularity,
      List<String> clusterBy,
      List<Projection> projections,
      @Nullable Duration retention) {
    this(time, columns, segmentGranularity, clusterBy, projections, retention, DEFAULT_UNDO_FOR);
  }

  public TableSchema undoableFor(Duration other) {
    return new TableSchema(
        time,
        columns,
        segmentGranularity,
        clusterBy,
        projections,
        retention,
        other,
        unique,
        transform);
  }

  public TableSchema uniqueBy(List<String> names) {
    return new TableSchema(
        time,
        columns,
        segmentGranularity,
        clusterBy,
        projections,
        retention,
        undoFor,
        names,
        transform);
  }

  public TableSchema transformedBy(@Nullable Transform other) {
    return new TableSchema(
        time,
        columns,
        segmentGranularity,
        clusterBy,
        projections,
        retention,
        undoFor,
        unique,
        other);
  }

  public boolean hasFilter() {
    return transform != null && transform.where() != null;
  }

  /** Whether it holds each identity once. */
  public boolean hasIdentity() {
    return !unique.isEmpty();
  }

  /** The indexes of the key, the time and the {@code unique} columns, in that order, or none. */
  public int[] identityColumns() {
    Map<String, Integer> indexes = new HashMap<>();
    for (int i = 0; i < columns.size(); i++) {
      indexes.putIfAbsent(columns.get(i).name(), i);
    }
    return Stream.of(clusterBy, List.of(Column.TIME.name()), unique)
        .filter(_ -> hasIdentity())
        .flatMap(List::stream)
        .mapToInt(name -> indexes.getOrDefault(name, -1))
        .distinct()
        .toArray();
  }

  public boolean isInIdentity(int column) {
    if (!hasIdentity() || column < 0 || column >= columns.size()) {
      return false;
    }
    String name = columns.get(column).name();
    return name.equals(Column.TIME.name()) || clusterBy.contains(name) || unique.contains(name);
  }

  /** The column's index, or -1. */
  public int indexOf(String name) {
    for (int i = 0; i < columns.size(); i++) {
      if (columns.get(i).name().equals(name)) {
        return i;
      }
    }
    return -1;
  }

  /** The index of the first {@code clusterBy} column, which places rows on stores, or -1. */
  public int keyColumn() {
    return clusterBy.isEmpty() ? -1 : indexOf(clusterBy.getFirst());
  }

  /**
   * What a file's header calls each column: its name, except for the time field. A column of that
   * field's name goes by its path.
   */
  public List<String> fieldNames() {
    return Stream.concat(Stream.of(time.field()), columns.stream().skip(1).map(this::fieldName))
        .toList();
  }

  private String fieldName(Column column) {
    String path = column.input() == null ? null : column.input().path();
    return column.name().equals(time.field())
        ? Objects.requireNonNullElse(path, "$." + column.name())
        : column.name();
  }

  public List<ColumnType> types() {
    return columns.stream().map(Column::type).toList();
  }

  /**
   * Whether a record that gave a row under an earlier definition gives the same row now. A new
   * column may read a field that was ignored, and get its record rejected.
   */
  public boolean keepsRowsOf(TableSchema earlier) {
    return columns.size() == earlier.columns.size() && keepsValuesOf(earlier);
  }

  /**
   * Whether the columns of an earlier definition are read as before, and no new one is required.
   */
  public boolean keepsValuesOf(TableSchema earlier) {
    if (!Objects.equals(transform, earlier.transform)) {
      return false;
    }
    for (int column = 0; column < columns.size(); column++) {
      InputField now = InputField.of(this, column);
      int index = earlier.indexOf(columns.get(column).name());
      InputField before =
          index < 0 ? new InputField(now.path(), false) : InputField.of(earlier, index);
      if (!Objects.equals(before.path(), now.path()) || (now.required() && !before.required())) {
        return false;
      }
    }
    return true;
  }
}
