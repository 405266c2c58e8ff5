package io.varve.schema;

import io.varve.base.VarveException;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a table's columns are in a nested record, as a tree. A node is a column, an object or an
 * array, and never two of them, so that every table's rows can be written as well as read.
 */
public final class FieldPaths {
  public static final int NO_COLUMN = -1;
  public static final int MAX_PATH_CHARS = 255;

  private static final int MAX_STEPS = 16;

  private static final Pattern STEP =
      Pattern.compile("\\.([^.\\[\\]*'\\s]+)|\\['([^']+)']|\\[(\\d{1,3})]");

  private final String path;
  private final Map<String, FieldPaths> members = new LinkedHashMap<>();
  private final NavigableMap<Integer, FieldPaths> elements = new TreeMap<>();
  private int column = NO_COLUMN;

  private FieldPaths(String path) {
    this.path = path;
  }

  /** The record as a whole. Throws {@code BAD_INPUT} for a bad path, or two that clash. */
  public static FieldPaths of(TableSchema schema) {
    FieldPaths root = new FieldPaths("$");
    for (int column : schema.liveIds()) {
      String path = InputField.of(schema, column).path();
      String name = column == 0 ? schema.time().field() : schema.columns().get(column).field();
      FieldPaths leaf = path == null ? root.addMember(name) : root.add(path);
      if (path != null && leaf.column != NO_COLUMN) {
        throw leaf.clash();
      }
      // A column may have the time field's name, and then the time has the field.
      leaf.column = leaf.column == NO_COLUMN ? column : leaf.column;
    }
    return root;
  }

  /** A record that has just one of a table's columns. */
  public static FieldPaths of(TableSchema schema, int column) {
    Column own = schema.columns().get(column);
    String path =
        column == 0
            ? schema.time().path()
            : Objects.requireNonNullElse(own.input(), InputField.PLAIN).path();
    if (path == null) {
      return at(column, column == 0 ? schema.time().field() : own.field());
    }
    FieldPaths root = new FieldPaths("$");
    root.add(path).column = column;
    return root;
  }

  /** A record that has just a column, under these keys. */
  public static FieldPaths at(int column, String... keys) {
    FieldPaths root = new FieldPaths("$");
    FieldPaths leaf = root;
    for (String key : keys) {
      leaf = leaf.addMember(key);
    }
    leaf.column = column;
    return root;
  }

  /**
   * Joins records of one column each, and uses them up. One that clashes with an earlier one is
   * left out. A column may get several places.
   */
  public static FieldPaths union(List<FieldPaths> records) {
    FieldPaths root = new FieldPaths("$");
    records.forEach(root::join);
    return root;
  }

  private void join(FieldPaths other) {
    if (column == NO_COLUMN
        && !(isArray() && other.isObject())
        && !(isObject() && other.isArray())) {
      other.members.forEach((key, place) -> members.merge(key, place, FieldPaths::joined));
      other.elements.forEach((index, place) -> elements.merge(index, place, FieldPaths::joined));
    }
  }

  private FieldPaths joined(FieldPaths other) {
    join(other);
    return this;
  }

  /** Refuses paths that could not all be written in one record. */
  public static void check(TableSchema schema) {
    Map<String, String> readers = new HashMap<>();
    for (Column column : schema.liveColumns()) {
      String other =
          Transform.isSetApart(column) ? null : readers.put(column.field(), column.name());
      if (other != null && !other.equals(column.name())) {
        throw VarveException.badInput(
            "Columns %s and %s would both read the field %s: give one of them another 'field'"
                .formatted(other, column.name(), column.field()));
      }
    }
    if (schema.readsOtherFields()) {
      check(schema.withoutFields());
    }
    if ((schema.readsOtherFields()
            || IntStream.range(0, schema.columns().size())
                .anyMatch(column -> InputField.of(schema, column).path() != null))
        && of(schema).checkedLeaves() != schema.liveIds().length) {
      throw VarveException.badInput("Two columns are read from one place: give each its own path");
    }
  }

  private int checkedLeaves() {
    if ((column != NO_COLUMN ? 1 : 0) + (isObject() ? 1 : 0) + (isArray() ? 1 : 0) > 1) {
      throw clash();
    }
    return column != NO_COLUMN
        ? 1
        : Stream.concat(members.values().stream(), elements.values().stream())
            .mapToInt(FieldPaths::checkedLeaves)
            .sum();
  }

  private VarveException clash() {
    return VarveException.badInput("Two columns' paths or names clash at " + path);
  }

  private FieldPaths add(String spelled) {
    Matcher step = STEP.matcher(spelled);
    FieldPaths node = this;
    int at = 1;
    for (int steps = 0;
        at < spelled.length() && steps < MAX_STEPS && step.region(at, spelled.length()).lookingAt();
        steps++) {
      node =
          step.group(3) != null
              ? node.addElement(Integer.parseInt(step.group(3)))
              : node.addMember(Objects.requireNonNullElse(step.group(1), step.group(2)));
      at = step.end();
    }
    if (!spelled.startsWith("$")
        || node == this
        || isArray()
        || at < spelled.length()
        || at > MAX_PATH_CHARS) {
      throw VarveException.badInput(
          "A path is like $.user.id, $.items[0].price or $['a.b'].c, in up to %d steps and %d characters, not '%s'"
              .formatted(MAX_STEPS, MAX_PATH_CHARS, spelled));
    }
    return node;
  }

  private FieldPaths addMember(String name) {
    return members.computeIfAbsent(name, _ -> new FieldPaths(path + "." + name));
  }

  private FieldPaths addElement(int index) {
    return elements.computeIfAbsent(index, _ -> new FieldPaths(path + "[" + index + "]"));
  }

  /** For messages. */
  public String path() {
    return path;
  }

  public int column() {
    return column;
  }

  /** The places at or below this one that are columns. */
  public Stream<FieldPaths> leaves() {
    return column != NO_COLUMN
        ? Stream.of(this)
        : Stream.concat(members.values().stream(), elements.values().stream())
            .flatMap(FieldPaths::leaves);
  }

  public IntStream columns() {
    return leaves().mapToInt(FieldPaths::column);
  }

  public boolean isObject() {
    return !members.isEmpty();
  }

  public boolean isArray() {
    return !elements.isEmpty();
  }

  public Map<String, FieldPaths> members() {
    return Collections.unmodifiableMap(members);
  }

  public NavigableMap<Integer, FieldPaths> elements() {
    return Collections.unmodifiableNavigableMap(elements);
  }

  public @Nullable FieldPaths member(String name) {
    return members.get(name);
  }

  public @Nullable FieldPaths element(int index) {
    return elements.get(index);
  }
}
