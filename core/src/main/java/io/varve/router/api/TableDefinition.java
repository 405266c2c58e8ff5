package io.varve.router.api;

import static io.varve.base.VarveException.badInput;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Decimal;
import io.varve.schema.FieldPaths;
import io.varve.schema.Granularity;
import io.varve.schema.InputField;
import io.varve.schema.Nested;
import io.varve.schema.Projection;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import io.varve.schema.Transform;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A table as users write and read it. Whatever a GET shows can be PUT back. */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record TableDefinition(
    @Nullable Time time,
    @Nullable List<String> key,
    @Nullable List<Field> columns,
    @Nullable String where,
    @Nullable String segmentGranularity,
    @Nullable List<String> clusterBy,
    @Nullable List<String> unique,
    @Nullable List<Rollup> projections,
    @Nullable String retention,
    @Nullable String undoFor,
    @Nullable String maxFuture,
    @Nullable String closedBefore) {
  private static final int MAX_NAME_LENGTH = 255;
  private static final int MAX_UNSTORED = 100;

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Time(@Nullable String field, @Nullable String format, @Nullable String path) {}

  /**
   * The last two are only shown, and ignored in a PUT.
   *
   * @param formerly its earlier names, and how often each has passed between columns
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Field(
      @Nullable String name,
      @Nullable String type,
      @Nullable String field,
      @Nullable String path,
      @Nullable Boolean required,
      @Nullable String expr,
      @Nullable Boolean stored,
      @Nullable Integer generation,
      @Nullable Map<String, Integer> formerly) {
    static Field of(Column column, TableSchema table, Transform transform) {
      Map<String, Integer> formerly = new LinkedHashMap<>();
      column
          .history()
          .former()
          .forEach(name -> formerly.put(name.text(), table.passesOf(name.text())));
      InputField input = requireNonNullElse(column.input(), InputField.PLAIN);
      return new Field(
          column.name(),
          column.spelledType(),
          input.field(),
          input.path(),
          input.required() ? true : null,
          transform.sqlOf(column.name()),
          transform.unstored().contains(column) ? false : null,
          column.generationAcrossSwaps() == 0 ? null : column.generationAcrossSwaps(),
          formerly.isEmpty() ? null : formerly);
    }
  }

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Rollup(
      @Nullable String granularity,
      @Nullable List<String> dimensions,
      @Nullable List<String> measures,
      @Nullable List<String> clusterBy,
      @Nullable List<String> sketches,
      @Nullable String retention) {}

  public static TableDefinition of(TableSchema schema) {
    Transform transform = requireNonNullElse(schema.transform(), Transform.NONE);
    List<Field> fields =
        Stream.concat(schema.liveColumns().stream().skip(1), transform.unstored().stream())
            .map(column -> Field.of(column, schema, transform))
            .toList();
    String undoFor =
        schema.undoFor().equals(TableSchema.DEFAULT_UNDO_FOR) ? null : spelled(schema.undoFor());
    TimeSpec.Format format = schema.time().format();
    if (schema.keyed()) {
      Time others = format == TimeSpec.Format.ISO ? null : new Time(null, label(format), null);
      return new TableDefinition(
          others,
          schema.unique(),
          fields,
          transform.where(),
          null,
          null,
          null,
          null,
          null,
          undoFor,
          null,
          null);
    }
    return new TableDefinition(
        new Time(schema.time().field(), label(format), schema.time().path()),
        null,
        fields,
        transform.where(),
        label(schema.segmentGranularity()),
        schema.clusterBy(),
        schema.hasIdentity() ? schema.unique() : null,
        schema.projections().stream()
            .map(p ->
                new Rollup(
                    label(p.granularity()),
                    p.dimensions(),
                    p.measures(),
                    p.clusterBy().isEmpty() ? null : p.clusterBy(),
                    p.sketches().isEmpty() ? null : p.sketches(),
                    p.retention() == null ? null : spelled(p.retention())))
            .toList(),
        schema.retention() == null ? null : spelled(schema.retention()),
        undoFor,
        schema.maxFuture() == null ? null : spelled(schema.maxFuture()),
        schema.closedBefore() == null
            ? null
            : Instant.ofEpochMilli(schema.closedBefore()).toString());
  }

  /**
   * The schema, or a 400 that names the field at fault. The catalog checks that it fits together.
   */
  TableSchema toSchema() {
    List<Column> unstored = columnsOf(false);
    List<Transform.Derived> derived =
        required(columns, "columns").stream()
            .flatMap(field ->
                Stream.ofNullable(field.expr())
                    .map(sql -> new Transform.Derived(required(field.name(), "name"), sql)))
            .toList();
    TableSchema schema =
        (key == null ? plainSchema() : keyedSchema(key))
            .transformedBy(Transform.of(unstored, derived, where));
    TableSchema input = Transform.asInput(schema);
    for (int column = schema.columns().size(); column < input.columns().size(); column++) {
      String name = input.columns().get(column).name();
      if (input.indexOf(name) != column) {
        throw badInput("columns: " + name + " is named twice");
      }
    }
    FieldPaths.check(input);
    return schema;
  }

  private TableSchema keyedSchema(List<String> given) {
    Time clock = requireNonNullElse(time, new Time(null, "iso", null));
    if (Stream.of(
            clock.field(),
            clock.path(),
            segmentGranularity,
            clusterBy,
            unique,
            projections,
            retention,
            maxFuture,
            closedBefore)
        .anyMatch(Objects::nonNull)) {
      throw badInput(
          "A table with a 'key' has no time, so it takes only 'columns', 'where', 'undoFor' and 'time.format'. For events that must count once, see 'unique'");
    }
    List<String> names = namesOf(given, "key");
    if (names.isEmpty()) {
      throw badInput("'key' must name a column");
    }
    return new TableSchema(
            TimeSpec.none(choice(TimeSpec.Format.values(), clock.format(), "time.format")),
            Stream.concat(Stream.of(Column.TIME), columnsOf(true).stream()).toList(),
            Granularity.DAY,
            names.subList(0, 1),
            List.of(),
            null,
            undoFor == null ? TableSchema.DEFAULT_UNDO_FOR : length(undoFor, "undoFor"))
        .uniqueBy(names);
  }

  private TableSchema plainSchema() {
    Time clock = required(time, "time");
    var timeSpec =
        new TimeSpec(
            name(clock.field(), "time.field"),
            choice(TimeSpec.Format.values(), clock.format(), "time.format"),
            clock.path());
    List<Column> all = Stream.concat(Stream.of(Column.TIME), columnsOf(true).stream()).toList();
    Granularity buckets =
        choice(
            Granularity.values(),
            requireNonNullElse(segmentGranularity, "hour"),
            "segmentGranularity");
    List<String> keys = namesOf(clusterBy, "clusterBy");
    List<Projection> rollups = new ArrayList<>();
    for (Rollup rollup : requireNonNullElse(projections, List.<Rollup>of())) {
      rollups.add(projection(rollup, all, "projections[" + rollups.size() + "]"));
    }
    return new TableSchema(
            timeSpec,
            all,
            buckets,
            keys,
            List.copyOf(rollups),
            retention == null ? null : length(retention, "retention"),
            undoFor == null ? TableSchema.DEFAULT_UNDO_FOR : length(undoFor, "undoFor"))
        .uniqueBy(uniqueColumns())
        .limitedTo(
            maxFuture == null ? null : length(maxFuture, "maxFuture"),
            closedBefore == null ? null : Intervals.time(closedBefore, "closedBefore"));
  }

  private List<String> uniqueColumns() {
    if (unique != null && (unique.isEmpty() || unique.contains(Column.TIME.name()))) {
      throw badInput(
          "'unique' must name the columns that identify an event beside __time, as in [\"event_id\"]");
    }
    return namesOf(unique, "unique");
  }

  private List<Column> columnsOf(boolean stored) {
    List<Column> all = new ArrayList<>();
    int index = 0;
    for (Field field : required(columns, "columns")) {
      String where = "columns[" + index++ + "]";
      String name = columnName(required(field, where).name(), where + ".name");
      Column column = typed(name, field.type(), where + ".type");
      String key = field.field() == null ? name : columnName(field.field(), where + ".field");
      if (InputField.KAFKA_TIMESTAMP.equals(field.field())
          && column.type() != ColumnType.TIMESTAMP) {
        throw badInput("'" + where + "' takes Kafka's timestamp, so its type must be timestamp");
      }
      if (field.expr() != null && !key.equals(name)) {
        throw badInput("'" + where + "' can have a 'field' or an 'expr', but not both");
      }
      if (field.expr() != null && field.path() != null) {
        throw badInput("'" + where + "' can have a 'path' or an 'expr', but not both");
      }
      if (requireNonNullElse(field.stored(), true) == stored) {
        all.add(
            column.readFrom(
                new InputField(
                    field.path(),
                    Objects.equals(field.required(), true),
                    key.equals(name) ? null : key)));
      }
    }
    if (!stored && all.size() > MAX_UNSTORED) {
      throw badInput("A table has at most " + MAX_UNSTORED + " columns that are not stored");
    }
    return List.copyOf(all);
  }

  static String columnName(@Nullable String given, String where) {
    String name = name(given, where);
    if (name.equalsIgnoreCase(Column.TIME.name())) {
      throw badInput("The column __time comes from 'time.field'; leave it out of 'columns'");
    }
    return name;
  }

  static Column typed(String name, @Nullable String given, String where) {
    String type = requireNonNullElse(given, "");
    Decimal decimal = Decimal.parse(type);
    if (decimal != null) {
      return new Column(name, ColumnType.LONG, decimal);
    }
    if (type.toLowerCase(Locale.ROOT).startsWith("decimal")) {
      throw badInput("'" + where + "' needs a precision and a scale, as in decimal(18,2)");
    }
    Nested nested = Nested.parse(type);
    return nested != null
        ? Column.of(name, nested)
        : new Column(
            name,
            choice(
                ColumnType.values(), given, where, "decimal(p,s)", "json", "string[]", "long[]"));
  }

  private static Projection projection(@Nullable Rollup given, List<Column> all, String where) {
    Rollup rollup = required(given, where);
    List<String> measures = namesOf(rollup.measures(), where + ".measures");
    for (Column column : all) {
      boolean numeric = column.type() == ColumnType.LONG || column.type() == ColumnType.DOUBLE;
      if (!numeric && measures.contains(column.name())) {
        throw badInput(
            "'%s.measures' takes long and double columns, and %s is a %s"
                .formatted(where, column.name(), column.spelledType()));
      }
    }
    return new Projection(
        choice(Granularity.values(), rollup.granularity(), where + ".granularity"),
        namesOf(rollup.dimensions(), where + ".dimensions"),
        measures,
        namesOf(rollup.clusterBy(), where + ".clusterBy"),
        namesOf(rollup.sketches(), where + ".sketches"),
        rollup.retention() == null ? null : length(rollup.retention(), where + ".retention"));
  }

  private static List<String> namesOf(@Nullable List<String> given, String where) {
    List<String> names = requireNonNullElse(given, List.of());
    for (String name : names) {
      if (name(name, where).equals(Column.TIME.name())) {
        throw badInput(
            "Rows are ordered and grouped by __time already; leave it out of '" + where + "'");
      }
    }
    return List.copyOf(names);
  }

  private static Duration length(String text, String where) {
    try {
      return text.matches("P\\d{1,6}W")
          ? Duration.ofDays(7 * Long.parseLong(text.substring(1, text.length() - 1)))
          : Duration.parse(text);
    } catch (DateTimeParseException e) {
      throw badInput(
          "'" + where + "' must be a fixed length such as P30D, P4W or PT12H, not '" + text + "'");
    }
  }

  private static String spelled(Duration length) {
    return length.equals(Duration.ofDays(length.toDays()))
        ? "P" + length.toDays() + "D"
        : length.toString();
  }

  private static String name(@Nullable String given, String where) {
    String name = required(given, where);
    if (name.isEmpty()
        || name.length() > MAX_NAME_LENGTH
        || !name.equals(name.strip())
        || name.chars().anyMatch(Character::isISOControl)) {
      throw badInput(
          "'%s' must be 1 to %d printable characters, with no space at either end"
              .formatted(where, MAX_NAME_LENGTH));
    }
    return name;
  }

  private static <E extends Enum<E>> E choice(
      E[] options, @Nullable String given, String where, String... others) {
    List<String> labels = Arrays.stream(options).map(TableDefinition::label).toList();
    int index = given == null ? -1 : labels.indexOf(given.toLowerCase(Locale.ROOT));
    if (index < 0) {
      String instead = given == null ? "" : ", not '" + given + "'";
      throw badInput(
          "'"
              + where
              + "' must be one of "
              + String.join(", ", Stream.concat(labels.stream(), Stream.of(others)).toList())
              + instead);
    }
    return options[index];
  }

  private static <T> T required(@Nullable T value, String where) {
    if (value == null) {
      throw badInput("'" + where + "' is required");
    }
    return value;
  }

  static String label(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
