package io.varve.schema;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.Since;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table's definition.
 *
 * <p>A column's index is its id, by which segments, rollups, plans and caches know it. Column 0 is
 * {@link Column#TIME}. New columns are appended, and one that is {@link Column#dropped} leaves a
 * gap, so no id is ever reused. Rows with fewer columns hold null in the rest.
 *
 * <p>Only this record names columns. {@link #withColumns} keeps those names in step.
 *
 * @param undoFor how long a replace, a retention step or a drop can be undone
 * @param unique the columns that, with the time and the key, tell one event from another, or none
 * @param maxFuture how far ahead of the clock an appended event may be dated
 * @param closedBefore a correction of a bucket that starts before it must reopen the period
 * @param archivedBefore appends before it are refused, though the retention may reach further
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
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Transform transform,
    @Since(6) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Duration maxFuture,
    @Since(6) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long closedBefore,
    @Since(6) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long archivedBefore) {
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
        null,
        null,
        null,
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
        transform,
        maxFuture,
        closedBefore,
        archivedBefore);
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
        transform,
        maxFuture,
        closedBefore,
        archivedBefore);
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
        other,
        maxFuture,
        closedBefore,
        archivedBefore);
  }

  public TableSchema limitedTo(@Nullable Duration future, @Nullable Long closed) {
    return new TableSchema(
        time,
        columns,
        segmentGranularity,
        clusterBy,
        projections,
        retention,
        undoFor,
        unique,
        transform,
        future,
        closed,
        archivedBefore);
  }

  public TableSchema archivedBefore(@Nullable Long end) {
    return new TableSchema(
        time,
        columns,
        segmentGranularity,
        clusterBy,
        projections,
        retention,
        undoFor,
        unique,
        transform,
        maxFuture,
        closedBefore,
        end);
  }

  /** The same with other forms of its columns. What named one now names its other form. */
  public TableSchema withColumns(List<Column> others) {
    UnaryOperator<String> names = namesIn(others);
    return new TableSchema(
        time,
        List.copyOf(others),
        segmentGranularity,
        clusterBy.stream().map(names).toList(),
        projections.stream().map(each -> each.renamed(names)).toList(),
        retention,
        undoFor,
        unique.stream().map(names).toList(),
        transform == null
            ? null
            : transform.renamed(
                names, name -> indexOf(name) >= 0 && others.get(indexOf(name)).dropped()),
        maxFuture,
        closedBefore,
        archivedBefore);
  }

  /** With some live columns {@link ColumnPast#restated}, by their ids. */
  public TableSchema restating(IntPredicate chosen) {
    return withColumns(
        IntStream.range(0, columns.size())
            .mapToObj(id ->
                id > 0 && !isDropped(id) && chosen.test(id)
                    ? columns.get(id).asRestated()
                    : columns.get(id))
            .toList());
  }

  /** From a column's name here to that of its id among others. */
  public UnaryOperator<String> namesIn(List<Column> others) {
    return name -> indexOf(name) < 0 ? name : others.get(indexOf(name)).name();
  }

  /** The ids of the columns that are not dropped. */
  public int[] liveIds() {
    return IntStream.range(0, columns.size()).filter(id -> !columns.get(id).dropped()).toArray();
  }

  /** The columns that users see. An index among these is no id. */
  public List<Column> liveColumns() {
    return Column.withoutGaps(columns);
  }

  /** An id beyond the columns is that of a later one. */
  public boolean isDropped(int id) {
    return id < columns.size() && columns.get(id).dropped();
  }

  public int[] droppedIds() {
    return IntStream.range(0, columns.size()).filter(this::isDropped).toArray();
  }

  /** How often a name has passed from one column to another. */
  public int passesOf(String name) {
    return columns.stream()
        .flatMap(column -> column.names().stream())
        .filter(each -> each.text().equals(name))
        .mapToInt(ColumnPast.Name::generation)
        .max()
        .orElse(0);
  }

  /** The generation that a name would have if the column of an id took it now. */
  public int generationFor(String name, int id) {
    int generation = 0;
    for (int holder = 0; holder < columns.size(); holder++) {
      for (ColumnPast.Name held : columns.get(holder).history().former()) {
        if (held.text().equals(name)) {
          generation = Math.max(generation, held.generation() + (holder == id ? 0 : 1));
        }
      }
    }
    return generation;
  }

  /**
   * With the names that its columns had at a commit, for a statement that was written then. One
   * that has taken another's name since is {@link ColumnPast.Name#numbered}. The SQL of the
   * transform is not restated.
   */
  public TableSchema namedAsAt(long commit) {
    List<ColumnPast.Name> givenUpSince =
        columns.stream()
            .flatMap(column -> column.history().former().stream())
            .filter(name -> name.until() > commit)
            .toList();
    return givenUpSince.isEmpty()
        ? this
        : withColumns(columns.stream().map(each -> asAt(commit, each, givenUpSince)).toList());
  }

  private static Column asAt(long commit, Column column, List<ColumnPast.Name> givenUpSince) {
    if (column.dropped()) {
      return column;
    }
    List<ColumnPast.Name> all = column.names();
    List<ColumnPast.Name> former = all.stream().filter(name -> name.until() <= commit).toList();
    ColumnPast.Name then = all.get(former.size());
    boolean taken =
        givenUpSince.stream()
            .anyMatch(other ->
                other.text().equals(then.text()) && other.generation() < then.generation());
    return column.named(
        taken ? then.numbered() : then.text(),
        column.history().with(former, taken ? 0 : then.generation(), false));
  }

  /** With each column under a name that it keeps for life, and that no other ever has. */
  public TableSchema namedForLife() {
    return columns.stream().allMatch(column -> column.past() == null)
        ? this
        : withColumns(
            columns.stream()
                .map(each -> each.named(each.names().getFirst().unique(), ColumnPast.NONE))
                .toList());
  }

  /** Whether events call some column by another name than its own. */
  public boolean readsOtherFields() {
    return columns.stream()
        .anyMatch(column -> !column.dropped() && !column.field().equals(column.name()));
  }

  /** For rows that come from the table, and so have its columns' own names. */
  public TableSchema withoutFields() {
    return withColumns(
        columns.stream()
            .map(column ->
                column.input() == null
                    ? column
                    : column.readFrom(
                        new InputField(column.input().path(), column.input().required())))
            .toList());
  }

  public boolean hasFilter() {
    return transform != null && transform.where() != null;
  }

  /**
   * Whether it is a dimension table. That is a unique table without a time, whose {@code unique}
   * columns are its key, and in which the last row of a key wins.
   */
  public boolean keyed() {
    return time.absent();
  }

  /** By id, as SQL sees them. A dimension table's time is a gap. */
  public List<Column> sqlColumns() {
    if (!keyed()) {
      return columns;
    }
    var gone = new ColumnPast(List.of(), 0, true, null, false);
    return Stream.concat(
            Stream.of(Column.TIME.named(Column.gapName(0), gone)), columns.stream().skip(1))
        .toList();
  }

  /** Those that {@code SELECT *} gives. */
  public List<Column> listedColumns() {
    return Column.withoutGaps(sqlColumns());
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
    boolean stricter =
        maxFuture != null
            && (earlier.maxFuture == null || maxFuture.compareTo(earlier.maxFuture) < 0);
    if (stricter || !Objects.equals(transform, earlier.transform)) {
      return false;
    }
    for (int column = 0; column < columns.size(); column++) {
      InputField now = InputField.of(this, column);
      int index = earlier.indexOf(columns.get(column).name());
      InputField before =
          index < 0
              ? new InputField(now.path(), false, now.field())
              : InputField.of(earlier, index);
      if (!Objects.equals(before.path(), now.path())
          || !Objects.equals(before.field(), now.field())
          || (now.required() && !before.required())) {
        return false;
      }
    }
    return true;
  }

  /** The index of the column that takes {@link InputField#KAFKA_TIMESTAMP}, or -1. */
  public int kafkaTimestampColumn() {
    return IntStream.of(liveIds())
        .filter(id -> columns.get(id).type() == ColumnType.TIMESTAMP)
        .filter(id -> columns.get(id).field().equals(InputField.KAFKA_TIMESTAMP))
        .findFirst()
        .orElse(-1);
  }
}
