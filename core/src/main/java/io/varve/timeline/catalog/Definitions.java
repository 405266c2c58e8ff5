package io.varve.timeline.catalog;

import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.InputField;
import io.varve.schema.Projection;
import io.varve.schema.TableSchema;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What makes a table's definition valid, and how it may change. */
final class Definitions {
  private static final Pattern NAME = Pattern.compile("[\\p{L}\\p{N}_][\\p{L}\\p{N}_.-]{0,127}");
  private static final int MAX_COLUMNS = 1_000;
  private static final int MAX_PROJECTIONS = 16;
  private static final int MAX_SKETCHES = 4;
  private static final Duration MAX_RETENTION = Duration.ofDays(365_000);

  private Definitions() {}

  static void requireName(String kind, String name) {
    if (!NAME.matcher(name).matches()) {
      throw Refusal.invalid(
          "A "
              + kind
              + "'s name has 1 to 128 letters, digits, '_', '-' or '.', and does not start with '-' or '.'");
    }
  }

  static void requireValid(TableSchema schema, Projection projection) {
    requireValid(projection.retention());
    requireColumns(schema, "A projection's dimensions", projection.dimensions());
    requireColumns(schema, "A projection's sketches", projection.sketches());
    for (String name : projection.sketches()) {
      ColumnType type = schema.columns().get(schema.indexOf(name)).type();
      if ((type != ColumnType.LONG && type != ColumnType.STRING)
          || projection.dimensions().contains(name)
          || projection.sketches().size() > MAX_SKETCHES) {
        throw Refusal.invalid(
            "A projection's sketches are up to "
                + MAX_SKETCHES
                + " long or string columns that are not its dimensions");
      }
    }
    requireColumns(schema, "A projection's measures", projection.measures());
    if (projection.clusterBy().size() > 1
        || !projection.dimensions().containsAll(projection.clusterBy())) {
      throw Refusal.invalid(
          "A projection's clusterBy takes just one of its dimensions, not "
              + String.join(", ", projection.clusterBy()));
    }
  }

  static void requireValid(TableSchema schema) {
    List<Column> columns = schema.columns();
    if (columns.isEmpty() || !columns.getFirst().equals(Column.TIME)) {
      throw Refusal.invalid("A table's first column must be __time");
    }
    if (columns.size() > MAX_COLUMNS || schema.projections().size() > MAX_PROJECTIONS) {
      throw Refusal.invalid(
          "A table has at most "
              + MAX_COLUMNS
              + " columns and "
              + MAX_PROJECTIONS
              + " projections");
    }
    requireColumns(schema, "columns", columns.stream().map(Column::name).toList());
    requireColumns(schema, "clusterBy", schema.clusterBy());
    requireIdentity(schema);
    if (schema.keyed()
        && (!schema.hasIdentity()
            || schema.retention() != null
            || !schema.projections().isEmpty())) {
      throw Refusal.invalid("A dimension table has a key, and neither retention nor projections");
    }
    schema.projections().forEach(projection -> requireValid(schema, projection));
    if (schema.undoFor().isNegative() || schema.undoFor().compareTo(MAX_RETENTION) > 0) {
      throw Refusal.invalid("undoFor must be from 0 to " + MAX_RETENTION.toDays() + " days");
    }
    Duration future = schema.maxFuture();
    if (future != null && (!future.isPositive() || future.compareTo(MAX_RETENTION) > 0)) {
      throw Refusal.invalid(
          "maxFuture must be positive, and at most " + MAX_RETENTION.toDays() + " days");
    }
    requireValid(schema.retention());
  }

  private static void requireValid(@Nullable Duration retention) {
    if (retention != null && (!retention.isPositive() || retention.compareTo(MAX_RETENTION) > 0)) {
      throw Refusal.invalid(
          "retention must be positive, and at most " + MAX_RETENTION.toDays() + " days");
    }
  }

  private static void requireIdentity(TableSchema schema) {
    requireColumns(schema, "unique", schema.unique());
    if (schema.hasIdentity() && schema.clusterBy().size() != 1) {
      throw Refusal.invalid("A unique table needs exactly one clusterBy column");
    }
    for (int index : schema.identityColumns()) {
      Column column = schema.columns().get(index);
      if (column.type() == ColumnType.DOUBLE || column.nested() != null) {
        throw Refusal.invalid(
            "Column %s is part of a unique table's identity, so it cannot be a double, JSON or an array"
                .formatted(column.name()));
      }
    }
  }

  private static void requireColumns(TableSchema schema, String list, List<String> names) {
    Set<String> seen = new HashSet<>();
    for (String name : names) {
      if (schema.indexOf(name) < 0) {
        throw Refusal.invalid(list + ": there is no column named " + name);
      }
      if (!seen.add(name)) {
        throw Refusal.invalid(list + ": " + name + " is named twice");
      }
    }
  }

  /** Whether the time takes the field that another column would be read from. */
  static boolean hidesColumn(TableSchema schema) {
    int namesake = schema.indexOf(schema.time().field());
    return namesake > 0
        && InputField.of(schema, 0).path() == null
        && InputField.of(schema, namesake).path() == null
        && InputField.of(schema, namesake).field() == null;
  }

  /** The wanted definition, with its new columns after the old ones, which keep their ids. */
  static TableSchema alter(TableSchema old, TableSchema wanted, Rules rules, long rowsEnd) {
    if (old.keyed() != wanted.keyed() || (old.keyed() && !old.unique().equals(wanted.unique()))) {
      throw Refusal.conflict("A table's key cannot be added, removed or changed");
    }
    if (!old.time().field().equals(wanted.time().field())
        || old.time().format() != wanted.time().format()) {
      throw Refusal.conflict("A table's time field and format cannot change");
    }
    if (old.segmentGranularity() != wanted.segmentGranularity()) {
      throw Refusal.conflict("A table's segmentGranularity cannot change");
    }
    if (wanted.closedBefore() != null && !wanted.closedBefore().equals(old.closedBefore())) {
      throw Refusal.conflict(
          "A PUT cannot change closedBefore: leave it out, or POST to the table's /close");
    }
    if (!old.unique().equals(wanted.unique())) {
      throw Refusal.conflict("A table's unique columns cannot change: they are " + old.unique());
    }
    if (old.hasIdentity() && !old.clusterBy().equals(wanted.clusterBy())) {
      throw Refusal.conflict("A unique table's clusterBy cannot change");
    }
    List<Column> columns = new ArrayList<>();
    for (Column column : old.columns()) {
      columns.add(column.dropped() ? column : restated(column, wanted, rules));
    }
    for (Column column : wanted.columns()) {
      if (old.indexOf(column.name()) < 0) {
        int generation = old.generationFor(column.name(), columns.size());
        columns.add(column.added(generation, rules.since(Rules.V6) ? rowsEnd : null));
      }
    }
    if (columns.size() > MAX_COLUMNS) {
      throw Refusal.invalid(
          "A table has at most " + MAX_COLUMNS + " columns, counting those that were dropped");
    }
    return new TableSchema(
        wanted.time(),
        List.copyOf(columns),
        old.segmentGranularity(),
        wanted.clusterBy(),
        wanted.projections(),
        wanted.retention(),
        wanted.undoFor(),
        old.unique(),
        wanted.transform(),
        wanted.maxFuture(),
        old.closedBefore(),
        old.archivedBefore());
  }

  /** Only where it is read from may change. */
  private static Column restated(Column old, TableSchema wanted, Rules rules) {
    int index = wanted.indexOf(old.name());
    Column now = index < 0 ? null : wanted.columns().get(index).named(old.name(), old.history());
    if (now == null || !now.readFrom(InputField.PLAIN).equals(old.readFrom(InputField.PLAIN))) {
      throw Refusal.conflict(
          "Column "
              + old.name()
              + " cannot be removed, or change its type"
              + (rules.since(Rules.V6)
                  ? ", by a PUT. To rename, drop or widen it, POST to the table's /columns"
                  : ""));
    }
    return now;
  }
}
