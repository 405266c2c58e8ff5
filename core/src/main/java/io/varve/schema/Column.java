package io.varve.schema;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.Since;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A named, typed column.
 *
 * @param decimal set if the column's longs stand for decimals
 * @param nested set if its strings stand for JSON values or arrays
 * @param input null for {@link InputField#PLAIN}
 * @param past null for {@link ColumnPast#NONE}
 */
public record Column(
    String name,
    ColumnType type,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Decimal decimal,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable InputField input,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Nested nested,
    @Since(6) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ColumnPast past) {
  /** The event time: column 0 of every table, and never null. */
  public static final Column TIME = new Column("__time", ColumnType.TIMESTAMP);

  public Column(
      String name,
      ColumnType type,
      @Nullable Decimal decimal,
      @Nullable InputField input,
      @Nullable Nested nested) {
    this(name, type, decimal, input, nested, null);
  }

  public Column(String name, ColumnType type, @Nullable Decimal decimal) {
    this(name, type, decimal, null, null);
  }

  public Column(String name, ColumnType type) {
    this(name, type, null);
  }

  public static Column of(String name, Nested nested) {
    return new Column(name, ColumnType.STRING, null, null, nested);
  }

  /** As a table's definition has it. */
  public String spelledType() {
    return nested != null
        ? nested.spelling()
        : Objects.toString(decimal, type.name().toLowerCase(Locale.ROOT));
  }

  /** Its type, but for a decimal's digits before the point, which change no value made of it. */
  public String kind() {
    return decimal == null ? spelledType() : "decimal(*," + decimal.scale() + ")";
  }

  public Column readFrom(InputField other) {
    return new Column(
        name, type, decimal, other.equals(InputField.PLAIN) ? null : other, nested, past);
  }

  /** What events call it, where they go by names. */
  public String field() {
    return input == null || input.field() == null ? name : input.field();
  }

  public ColumnPast history() {
    return Objects.requireNonNullElse(past, ColumnPast.NONE);
  }

  /** Whether it is a gap in its table, which nobody can name, read or fill. */
  public boolean dropped() {
    return past != null && past.dropped();
  }

  public static List<Column> withoutGaps(List<Column> columns) {
    return columns.stream().filter(column -> !column.dropped()).toList();
  }

  /** No user's name has a control character. */
  static String gapName(int id) {
    return "\0" + id;
  }

  public Column named(String other, ColumnPast otherPast) {
    return new Column(other, type, decimal, input, nested, otherPast.orNull());
  }

  /** The same under a name that has passed between columns so many times, and with no other. */
  public Column ofGeneration(int generation) {
    return added(generation, null);
  }

  /** As it joins a table whose rows all lie before a time. */
  public Column added(int generation, @Nullable Long olderRowsEnd) {
    return named(name, new ColumnPast(List.of(), generation, false, olderRowsEnd, false));
  }

  /** See {@link ColumnPast#restated}. */
  public Column asRestated() {
    return named(name, history().asRestated());
  }

  /** All that it has had, oldest first. */
  public List<ColumnPast.Name> names() {
    List<ColumnPast.Name> all = new ArrayList<>(history().former());
    if (!dropped()) {
      all.add(new ColumnPast.Name(name, history().generation(), ColumnPast.Name.HELD));
    }
    return all;
  }

  /** How often its name has passed between columns, also in a table whose place it has taken. */
  public int generationAcrossSwaps() {
    return history().inFilters().inherited().stream()
        .filter(each -> each.matches(Pattern.quote(name) + "#\\d{1,9}"))
        .mapToInt(each -> Integer.parseInt(each.substring(name.length() + 1)))
        .reduce(history().generation(), Math::max);
  }

  public boolean hasHad(String other) {
    return names().stream().anyMatch(each -> each.text().equals(other));
  }
}
