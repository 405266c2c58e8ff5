package io.varve.input;

import dev.hardwood.schema.SchemaNode;
import io.varve.base.VarveException;
import io.varve.schema.Column;
import io.varve.schema.FieldPaths;
import io.varve.schema.TableSchema;
import io.varve.schema.Transform;
import io.varve.values.BadValue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds a table's columns in a Parquet file: by path where the file has it, and otherwise by name,
 * as in a CSV header. No column of the file fills two of the table's.
 */
final class ParquetColumns {
  private static final Pattern STEP_MARK = Pattern.compile("[$.\\[\\]]");

  private final List<String> fieldNames;
  private final Map<Integer, SchemaNode> byName = new HashMap<>();
  private final Map<Integer, SchemaNode> byPath = new HashMap<>();

  private ParquetColumns(List<String> fieldNames) {
    this.fieldNames = fieldNames;
  }

  /**
   * The file's node for each column that it has.
   *
   * @param exported whether Varve wrote the file
   * @param given the columns that have values from elsewhere
   */
  static SortedMap<Integer, SchemaNode> find(
      SchemaNode.GroupNode root, TableSchema schema, boolean exported, Set<Integer> given) {
    ParquetColumns columns = new ParquetColumns(schema.fieldNames());
    List<String> names = root.children().stream().map(SchemaNode::name).toList();
    int[] matches = ColumnNames.match(names, schema.fieldNames());
    // A query's result has the names of SQL, where the time field's name may be another column's.
    String timeField = schema.time().field();
    int namesake = schema.indexOf(timeField);
    boolean hasNamesake =
        namesake > 0 && names.contains(Column.TIME.name()) && names.contains(timeField);
    if (hasNamesake) {
      matches[names.indexOf(timeField)] = namesake;
    }
    if (names.contains(Column.TIME.name())
        && IntStream.of(matches).noneMatch(column -> column == 0)) {
      matches[names.indexOf(Column.TIME.name())] = 0;
    }
    columns.takeNames(root, matches);
    FieldPaths paths = FieldPaths.of(schema);
    columns.followPaths(root, paths);
    if (hasNamesake) {
      columns.byPath.values().remove(columns.byName.get(namesake));
    }
    columns.settleDerived(schema, exported || isExport(root, schema));
    columns.settleRivals(exported);

    SortedMap<Integer, SchemaNode> found = new TreeMap<>(columns.byName);
    found.values().removeAll(columns.byPath.values());
    found.putAll(columns.byPath);
    if (!found.containsKey(0) && !given.contains(0)) {
      throw VarveException.badInput(
          "it lacks the time field "
              + BadValue.quote(columns.fieldNames.getFirst())
              + ": its columns are "
              + names);
    }
    if (!exported) {
      columns.requireClearNames(root, matches, paths, found, given);
    }
    return found;
  }

  /**
   * A file that has the start of a path was not flattened, though its writer left out the rest for
   * want of values. A column with the name of that path's column may then be any other.
   */
  private void requireClearNames(
      SchemaNode.GroupNode root,
      int[] matches,
      FieldPaths paths,
      Map<Integer, SchemaNode> found,
      Set<Integer> given) {
    List<String> strays = new ArrayList<>();
    for (int field = 0; field < matches.length; field++) {
      String name = root.children().get(field).name();
      if (matches[field] != CsvHeader.UNKNOWN) {
        continue;
      }
      if (paths.member(name) == null) {
        strays.add(name);
      }
      for (FieldPaths end : begunBy(name, paths).toList()) {
        if (found.containsKey(end.column()) && !byPath.containsKey(end.column())) {
          throw refusal(
              "the file has %s but not %s, so its column of this name may hold something else: leave out one of the two"
                  .formatted(BadValue.quote(name), end.path()),
              fieldNames.get(end.column()));
        }
      }
    }
    int[] columns =
        IntStream.concat(
                strays.stream().mapToInt(_ -> CsvHeader.UNKNOWN),
                Stream.concat(found.keySet().stream(), given.stream()).mapToInt(column -> column))
            .toArray();
    String misspelled = ColumnNames.misspelling(strays, columns, fieldNames);
    if (misspelled != null) {
      throw VarveException.badInput("it " + misspelled);
    }
  }

  /** The nested columns whose first step or whole path a name spells, however loosely. */
  private static Stream<FieldPaths> begunBy(String name, FieldPaths paths) {
    String whole = withoutSteps(name);
    String first = ColumnNames.loosely(STEP_MARK.split(name, 2)[0]);
    return paths.members().entrySet().stream()
        .filter(start -> start.getValue().column() == FieldPaths.NO_COLUMN)
        .flatMap(start ->
            ends(start.getValue())
                .filter(end ->
                    first.equals(ColumnNames.loosely(start.getKey()))
                        || whole.equals(withoutSteps(start.getKey()))
                        || whole.equals(withoutSteps(end.path()))));
  }

  private static String withoutSteps(String path) {
    return ColumnNames.loosely(STEP_MARK.matcher(path).replaceAll(""));
  }

  private static Stream<FieldPaths> ends(FieldPaths place) {
    return place.column() != FieldPaths.NO_COLUMN
        ? Stream.of(place)
        : Stream.concat(place.members().values().stream(), place.elements().values().stream())
            .flatMap(ParquetColumns::ends);
  }

  private void takeNames(SchemaNode.GroupNode root, int[] columns) {
    for (int field = 0; field < columns.length; field++) {
      if (columns[field] != CsvHeader.UNKNOWN
          && byName.put(columns[field], root.children().get(field)) != null) {
        throw refusal("the file has it twice", fieldNames.get(columns[field]));
      }
    }
  }

  /** Only structs are entered. */
  private void followPaths(SchemaNode node, FieldPaths place) {
    if (place.column() != FieldPaths.NO_COLUMN) {
      byPath.put(place.column(), node);
    } else if (node instanceof SchemaNode.GroupNode group) {
      if (group.isList() || group.isMap() || group.maxRepetitionLevel() > 0) {
        throw VarveException.badInput(
            "a column's path leads into "
                + BadValue.quote(place.path())
                + ", and Parquet's lists and maps can't be read in part: take it whole, as json or an array");
      }
      for (SchemaNode child : group.children()) {
        FieldPaths member = place.member(child.name());
        if (member != null) {
          followPaths(child, member);
        }
      }
    }
  }

  /** Whether a file's rows come from a table, even if another program has written them since. */
  static boolean isExport(SchemaNode.GroupNode root, TableSchema schema) {
    return root.children().stream()
        .map(SchemaNode::name)
        .anyMatch(name ->
            name.equals(Transform.EXPORT_MARK.name())
                || (name.equals(Column.TIME.name()) && !name.equals(schema.time().field())));
  }

  /** Where a derived column has the name of a field that another reads, only an export means it. */
  private void settleDerived(TableSchema schema, boolean export) {
    for (int column = 0; column < schema.columns().size(); column++) {
      SchemaNode node = byName.get(column);
      if (Transform.isNamesake(schema.columns().get(column)) && byPath.containsValue(node)) {
        (export ? byPath : byName).values().remove(node);
      }
    }
  }

  /** Two columns of the table: the first's path is the second's name. */
  private record Rivals(int withPath, int withName) {}

  /** An export has the names of both rivals, and a source's file has both paths. */
  private void settleRivals(boolean exported) {
    List<Rivals> all =
        byPath.entrySet().stream()
            .filter(path -> path.getValue().equals(byName.get(named(path.getValue()))))
            .map(path -> new Rivals(path.getKey(), named(path.getValue())))
            .filter(rivals -> rivals.withPath != rivals.withName)
            .toList();
    if (all.isEmpty()) {
      return;
    }
    boolean names = all.stream().allMatch(rivals -> byName.containsKey(rivals.withPath));
    boolean paths = all.stream().allMatch(rivals -> byPath.containsKey(rivals.withName));
    if (names == paths && !exported) {
      throw VarveException.badInput(
          ("%s is the name of one column and the path of another, %s, and the file does not show"
                  + " which is meant: save it as CSV, which goes by names, or NDJSON, which goes by paths")
              .formatted(
                  BadValue.quote(fieldNames.get(all.getFirst().withName)),
                  BadValue.quote(fieldNames.get(all.getFirst().withPath))));
    }
    if (names || !paths) {
      all.forEach(rivals -> byPath.remove(rivals.withPath));
    }
  }

  private int named(SchemaNode node) {
    return fieldNames.indexOf(node.name());
  }

  static VarveException refusal(String problem, String column) {
    return VarveException.badInput(new BadValue(problem).inColumn(column).getMessage());
  }
}
