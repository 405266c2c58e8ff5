package io.varve.input;

import static io.varve.input.ColumnNames.UNKNOWN;

import io.varve.input.NearNames.Likeness;
import io.varve.input.NearNames.Miss;
import io.varve.input.Provenance.Verdict;
import io.varve.schema.Column;
import io.varve.schema.FieldPaths;
import io.varve.values.BadValue;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a table's columns among fields that every row of a file has: those of a CSV header, a
 * Parquet schema or the names of folders. No field fills two columns. It throws {@link BadValue}
 * rather than guess.
 */
final class HeaderColumns {
  /** What counts where a file has both a column's name and its path. */
  enum Preference {
    NAMES,
    PATHS
  }

  private final InputLayout layout;
  private final List<SourceField> fields;
  private final List<String> cells;
  private final Preference preference;
  private final NearNames nearNames;

  /** For each field, the column of its name. */
  private final int[] named;

  /** For each field, the place whose path starts with it. */
  private final List<@Nullable FieldPaths> starts = new ArrayList<>();

  private final SortedMap<Integer, List<Integer>> found = new TreeMap<>();
  private final Set<Integer> foundByName = new HashSet<>();
  private final Set<Integer> usedFields = new HashSet<>();

  HeaderColumns(InputLayout layout, List<SourceField> fields, Preference preference) {
    this.layout = layout;
    this.fields = fields;
    this.preference = preference;
    nearNames = new NearNames(layout);
    cells = SourceField.namesOf(fields);
    named = matchNames(column -> layout.holdsStoredRows() || !layout.isDerived(column));
    matchFields();
    matchTheTimeOfAQuery();
    matchStarts();
    settleRivals();
    if (preference == Preference.NAMES) {
      takeNames();
    }
    takePaths(this::startsExactly);
    takeNames();
    takePaths(_ -> true);
    takeDerivedValues();
  }

  /** For each column that is there, its field's index, and then those of members within that. */
  SortedMap<Integer, List<Integer>> found() {
    return found;
  }

  /** For fields that have no members: the column of each, or {@link ColumnNames#UNKNOWN}. */
  int[] byField() {
    int[] columns = fields.stream().mapToInt(_ -> UNKNOWN).toArray();
    found.forEach((column, at) -> columns[at.getFirst()] = column);
    return columns;
  }

  private int[] matchNames(IntPredicate wanted) {
    return match(wanted, layout.names()::get);
  }

  private int[] match(IntPredicate wanted, Function<Integer, String> names) {
    List<Integer> columns = IntStream.of(layout.input().liveIds()).filter(wanted).boxed().toList();
    return IntStream.of(ColumnNames.match(cells, columns.stream().map(names).toList()))
        .map(match -> match == UNKNOWN ? UNKNOWN : columns.get(match))
        .toArray();
  }

  /** In events, a renamed column's name counts only if its field is not there. */
  private void matchFields() {
    if (layout.holdsStoredRows() || !layout.input().readsOtherFields()) {
      return;
    }
    layout.requireNoRivalAmong(cells);
    int[] byField =
        match(
            column -> !layout.isDerived(column),
            id -> {
              Column column = layout.input().columns().get(id);
              return column.field().equals(column.name()) ? layout.names().get(id) : column.field();
            });
    Set<Integer> filled = IntStream.of(byField).boxed().collect(Collectors.toSet());
    for (int field = 0; field < named.length; field++) {
      if (byField[field] != UNKNOWN || filled.contains(named[field])) {
        named[field] = byField[field];
      }
    }
  }

  /** A query's result has the names of SQL, where the time field's name may be another column's. */
  private void matchTheTimeOfAQuery() {
    int time = cells.indexOf(Column.TIME.name());
    String timeField = layout.names().getFirst();
    int namesake = layout.input().indexOf(timeField);
    if (time >= 0 && namesake > 0 && cells.contains(timeField)) {
      named[cells.indexOf(timeField)] = namesake;
    }
    if (time >= 0 && !isNamed(0)) {
      named[time] = 0;
    }
  }

  /** A path of one key matches as loosely as a name does. */
  private void matchStarts() {
    List<String> keys = List.copyOf(layout.paths().members().keySet());
    List<String> ofColumns =
        nearNames.targetsIn(layout.paths()).stream()
            .filter(target -> target.isOneKey() && target.place.column() != FieldPaths.NO_COLUMN)
            .map(NearNames.Target::shown)
            .toList();
    int[] loose = ColumnNames.match(cells, ofColumns);
    for (int field = 0; field < loose.length; field++) {
      String cell = cells.get(field);
      starts.add(
          layout
              .paths()
              .member(
                  keys.contains(cell) || loose[field] == UNKNOWN
                      ? cell
                      : ofColumns.get(loose[field])));
    }
  }

  private boolean isNamed(int column) {
    return IntStream.of(named).anyMatch(each -> each == column);
  }

  private boolean startsExactly(int field) {
    return layout.paths().member(cells.get(field)) != null;
  }

  private int columnAt(int field) {
    FieldPaths start = starts.get(field);
    return start == null ? FieldPaths.NO_COLUMN : start.column();
  }

  /**
   * A field may be one column's name and another's path. A table's rows then have the names of both
   * columns, and a source's file has both paths.
   */
  private void settleRivals() {
    List<Integer> rivals = new ArrayList<>();
    for (int field = 0; field < named.length; field++) {
      if (named[field] == UNKNOWN
          || columnAt(field) == FieldPaths.NO_COLUMN
          || columnAt(field) == named[field]) {
        continue;
      }
      boolean namedExactly = layout.names().contains(cells.get(field));
      if (namedExactly == startsExactly(field)) {
        rivals.add(field);
      } else if (namedExactly || preference == Preference.NAMES) {
        starts.set(field, null);
      }
    }
    if (rivals.isEmpty()) {
      return;
    }
    Set<Integer> withPaths = new HashSet<>();
    starts.stream()
        .filter(Objects::nonNull)
        .flatMapToInt(FieldPaths::columns)
        .forEach(withPaths::add);
    boolean names = rivals.stream().allMatch(field -> isNamed(columnAt(field)));
    boolean paths = rivals.stream().allMatch(field -> withPaths.contains(named[field]));
    if (preference == Preference.PATHS ? names == paths : paths && !names) {
      throw new BadValue(
          ("%s is the name of one column and the path of another, %s, and the file does not show"
                  + " which is meant: give both names in CSV, or both paths in NDJSON")
              .formatted(quoted(named[rivals.getFirst()]), quoted(columnAt(rivals.getFirst()))));
    }
    if (names || preference == Preference.NAMES) {
      rivals.forEach(field -> starts.set(field, null));
    }
  }

  private void takeNames() {
    Set<Integer> earlier = Set.copyOf(found.keySet());
    for (int field = 0; field < named.length; field++) {
      if (named[field] != UNKNOWN
          && !usedFields.contains(field)
          && !earlier.contains(named[field])) {
        take(named[field], List.of(field));
        foundByName.add(named[field]);
      }
    }
  }

  private void takePaths(IntPredicate wanted) {
    Set<Integer> earlier = Set.copyOf(found.keySet());
    for (int field = 0; field < named.length; field++) {
      FieldPaths start = starts.get(field);
      if (start != null
          && !usedFields.contains(field)
          && wanted.test(field)
          && !isSuperseded(field)) {
        follow(fields.get(field), start, List.of(field), earlier);
      }
    }
  }

  /** A renamed column's former field counts only if its present one is not there. */
  private boolean isSuperseded(int field) {
    int column = columnAt(field);
    return column != FieldPaths.NO_COLUMN
        && isNamed(column)
        && layout.formerFields(column).anyMatch(cells.get(field)::equals);
  }

  private void follow(SourceField field, FieldPaths place, List<Integer> at, Set<Integer> earlier) {
    if (place.column() != FieldPaths.NO_COLUMN) {
      if (!earlier.contains(place.column())) {
        take(place.column(), at);
      }
      return;
    }
    List<SourceField> members = field.members().get();
    for (int index = 0; index < members.size(); index++) {
      FieldPaths member = place.member(members.get(index).name());
      if (member != null) {
        List<Integer> within = Stream.concat(at.stream(), Stream.of(index)).toList();
        follow(members.get(index), member, within, earlier);
      }
    }
  }

  /** Rows that may come from the table are compared with what the expressions make of them. */
  private void takeDerivedValues() {
    if (layout.verdict() == Verdict.EVENTS || layout.holdsStoredRows()) {
      return;
    }
    int[] derived = matchNames(column -> layout.isDerived(column) && layout.isStored(column));
    for (int field = 0; field < derived.length; field++) {
      if (derived[field] != UNKNOWN
          && !usedFields.contains(field)
          && !found.containsKey(derived[field])
          && (layout.verdict() == Verdict.UNKNOWN || layout.names().contains(cells.get(field)))) {
        take(derived[field], List.of(field));
      }
    }
  }

  private void take(int column, List<Integer> at) {
    if (found.put(column, at) != null) {
      throw new BadValue("it names column " + quoted(column) + " twice");
    }
    usedFields.add(at.getFirst());
  }

  /**
   * Refuses the fields if one that is left over may be meant for a column.
   *
   * @param given the columns that have values from elsewhere
   */
  HeaderColumns requireClear(Set<Integer> given) {
    IntPredicate lacking =
        column ->
            !found.containsKey(column) && !given.contains(column) && layout.needsField(column);
    int[] lacked = IntStream.range(0, layout.names().size()).filter(lacking).toArray();
    List<String> lackedWords =
        IntStream.of(lacked).mapToObj(layout.names()::get).map(ColumnNames::wordsOf).toList();
    for (int index = 0; index < fields.size(); index++) {
      SourceField field = fields.get(index);
      FieldPaths start = starts.get(index);
      if (!usedFields.contains(index) && layout.wasDropped(layout.paths(), field.name())) {
        continue;
      }
      if (!usedFields.contains(index)) {
        String words = ColumnNames.wordsOf(field.name());
        for (int i = 0; i < lacked.length; i++) {
          if (ColumnNames.isSlip(words, lackedWords.get(i))) {
            throw nearMiss(field.name(), layout.names().get(lacked[i]), lacked[i]);
          }
        }
        requireClear(layout.paths(), field, lacking);
        requireNoPathBegunBy(field.name());
      } else if (start != null && start.isObject() && !found.containsValue(List.of(index))) {
        requireClear(layout.paths(), field, lacking);
        requireNoPathBegunBy(field.name());
      }
    }
    if (lacking.test(0)) {
      throw new BadValue("it lacks the time field " + quoted(0) + ": its columns are " + cells);
    }
    return this;
  }

  /** The columns that were not found, and that a field which is left over may be meant for. */
  SortedMap<Integer, String> nearlyNamed() {
    SortedMap<Integer, String> near = new TreeMap<>();
    for (int index = 0; index < fields.size(); index++) {
      if (usedFields.contains(index)) {
        continue;
      }
      SourceField field = fields.get(index);
      String words = ColumnNames.wordsOf(field.name());
      IntStream byName =
          IntStream.range(0, layout.names().size())
              .filter(column ->
                  ColumnNames.isSlip(words, ColumnNames.wordsOf(layout.names().get(column))));
      IntStream byPath =
          nearNames.missesOf(layout.paths(), field).stream()
              .filter(miss -> miss.likeness() != Likeness.NO_COLUMN)
              .mapToInt(miss -> miss.meant().place.column())
              .filter(column -> column != FieldPaths.NO_COLUMN);
      IntStream.concat(byName, byPath)
          .filter(column -> !found.containsKey(column) && layout.needsField(column))
          .forEach(column -> near.putIfAbsent(column, field.name()));
    }
    return near;
  }

  private void requireClear(FieldPaths object, SourceField field, IntPredicate lacking) {
    FieldPaths place = object.member(field.name());
    if (place == null) {
      nearNames.missesOf(object, field).forEach(miss -> requireHarmless(miss, lacking));
    } else if (place.column() == FieldPaths.NO_COLUMN) {
      List<SourceField> members = field.members().get();
      int cutOff = place.columns().filter(lacking).findFirst().orElse(UNKNOWN);
      if (cutOff != UNKNOWN && field.shape() == SourceField.Shape.LIST_OR_MAP) {
        throw new BadValue(
            "a column's path leads into "
                + BadValue.quote(place.path())
                + ", and Parquet's lists and maps can't be read in part: take it whole, as json or an array");
      }
      if (cutOff != UNKNOWN
          && (field.shape() == SourceField.Shape.VALUE
              || (place.isArray() && !members.isEmpty()))) {
        throw new BadValue(
            "the path of column %s leads into %s, which is no %s here: give the value in a column %1$s, or read JSON text with an 'expr'"
                .formatted(
                    quoted(cutOff),
                    BadValue.quote(place.path()),
                    place.isArray() ? "array" : "struct"));
      }
      members.forEach(member -> requireClear(place, member, lacking));
    }
  }

  /** A header names a stored row's columns. */
  private void requireHarmless(Miss miss, IntPredicate lacking) {
    for (int column : miss.meant().columns) {
      if (miss.likeness() != Likeness.NO_COLUMN && lacking.test(column)) {
        throw nearMiss(
            miss.written(),
            preference == Preference.NAMES ? layout.names().get(column) : miss.meant().shown(),
            column);
      }
      if (miss.likeness() == Likeness.SAME_WORDS
          && (preference == Preference.PATHS || !miss.meant().isOneKey())) {
        requireNotFoundByName(miss.written(), miss.meant().place);
      }
    }
  }

  /**
   * A file that has the start of a path was not flattened, though its writer left out the rest for
   * want of values. A field with the name of that path's column may then be any other.
   */
  private void requireNoPathBegunBy(String name) {
    if (preference == Preference.NAMES) {
      return;
    }
    layout
        .paths()
        .members()
        .forEach((key, place) -> {
          if (place.column() == FieldPaths.NO_COLUMN && ColumnNames.startsWithKey(name, key)) {
            requireNotFoundByName(name, place);
          }
        });
  }

  private void requireNotFoundByName(String written, FieldPaths place) {
    for (FieldPaths leaf : place.leaves().toList()) {
      if (foundByName.contains(leaf.column()) && !layout.holdsStoredRows()) {
        throw new BadValue(
                "the file has %s but not %s, so its column of this name may hold something else: leave out one of the two"
                    .formatted(BadValue.quote(written), leaf.path()))
            .inColumn(layout.names().get(leaf.column()));
      }
    }
  }

  private BadValue nearMiss(String written, String meant, int column) {
    return new BadValue(
        "it has %s but no %s: correct the name or, if it is another field, add an empty column %s"
            .formatted(BadValue.quote(written), BadValue.quote(meant), quoted(column)));
  }

  private String quoted(int column) {
    return BadValue.quote(layout.names().get(column));
  }
}
