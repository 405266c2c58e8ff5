package io.varve.input;

import io.varve.schema.FieldPaths;
import io.varve.schema.Transform;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Tells what a field that no column reads may have been meant for. Every format asks here, so a
 * name that one of them doubts is doubted by all. It belongs to one thread.
 */
final class NearNames {
  static final int MAX_REMEMBERED = 4_000;

  /** The longest path, with a word break after each letter. */
  private static final int MAX_NEAR_CHARS = 2 * FieldPaths.MAX_PATH_CHARS;

  enum Likeness {
    /** It differs only in its case, its word breaks or its nesting. */
    SAME_WORDS,
    /** A letter is wrong, missing or swapped. */
    SLIP,
    /** It is the name of a column that has a path, as in a query's result. */
    COLUMNS_NAME,
    /** A stored row has nothing but columns, so one's path may have changed since. */
    NO_COLUMN
  }

  /** A key of an object. */
  record Step(FieldPaths object, String key) {}

  /** A place that the table reads, as seen from an object on the way to it. */
  static final class Target {
    final FieldPaths place;
    final List<Step> steps;

    /** The columns at or below it that need a field. */
    final int[] columns;

    private final String words;

    private Target(FieldPaths place, List<Step> steps, int[] columns, String words) {
      this.place = place;
      this.steps = steps;
      this.columns = columns;
      this.words = words;
    }

    boolean isOneKey() {
      return place.equals(steps.getFirst().object.member(steps.getFirst().key));
    }

    String shown() {
      return isOneKey() ? steps.getFirst().key : place.path();
    }
  }

  /** A field that may stand for a target. That matters only if the target is not there. */
  record Miss(String written, Target meant, Likeness likeness) {}

  /**
   * A name that no column reads.
   *
   * @param begun the targets that the names of its members might spell to their end
   */
  record Stray(List<Miss> misses, List<Target> begun) {
    boolean isHarmless() {
      return misses.isEmpty() && begun.isEmpty();
    }
  }

  private final InputLayout layout;
  private final Map<FieldPaths, List<Target>> targets = new HashMap<>();
  private final Map<FieldPaths, List<Miss>> ofForeignKeys = new HashMap<>();
  private final Map<Step, Stray> judged = new HashMap<>();
  private final Map<Integer, String> columnWords = new HashMap<>();

  NearNames(InputLayout layout) {
    this.layout = layout;
  }

  /** For a field that is no member of the object. */
  List<Miss> missesOf(FieldPaths object, SourceField field) {
    return missesOf(object, field.name(), field);
  }

  private List<Miss> missesOf(FieldPaths object, String written, SourceField field) {
    Stray stray = judge(object, written);
    if (stray.begun.isEmpty()) {
      return stray.misses;
    }
    Stream<Miss> nested =
        field.members().get().stream()
            .filter(member -> !ColumnNames.wordsOf(member.name()).isEmpty())
            .flatMap(member -> missesOf(object, written + "." + member.name(), member).stream())
            .filter(miss -> miss.likeness == Likeness.SAME_WORDS);
    return Stream.concat(stray.misses.stream(), nested).toList();
  }

  Stray judge(FieldPaths object, String name) {
    if (name.length() > MAX_NEAR_CHARS) {
      return new Stray(List.of(), List.of());
    }
    Step key = new Step(object, name);
    Stray stray = judged.get(key);
    if (stray == null) {
      stray = compare(object, name);
      if (judged.size() < MAX_REMEMBERED) {
        judged.put(key, stray);
      }
    }
    return stray;
  }

  private Stray compare(FieldPaths object, String name) {
    String words = ColumnNames.wordsOf(name);
    List<Miss> misses = new ArrayList<>();
    List<Target> begun = new ArrayList<>();
    boolean mayBeMisspelled = !layout.wasDropped(object, name);
    for (Target target : targetsIn(object)) {
      int column = target.place.column();
      if (mayBeMisspelled && words.equals(target.words)) {
        misses.addFirst(new Miss(name, target, Likeness.SAME_WORDS));
      } else if (mayBeMisspelled
          && (target.isOneKey() || name.contains("."))
          && ColumnNames.isSlip(words, target.words)) {
        misses.add(new Miss(name, target, Likeness.SLIP));
      } else if (column != FieldPaths.NO_COLUMN
          && object.equals(layout.paths())
          && words.equals(wordsOf(column))) {
        misses.add(new Miss(name, target, Likeness.COLUMNS_NAME));
      }
      if (!words.isEmpty()
          && target.words.length() > words.length()
          && target.words.startsWith(words)) {
        begun.add(target);
      }
    }
    boolean foreign =
        misses.isEmpty() && layout.holdsStoredRows() && !name.equals(Transform.EXPORT_MARK.name());
    return new Stray(foreign ? missesOfAll(object, name) : misses, begun);
  }

  /** The first such key of an object stands for the others, of which there may be thousands. */
  private List<Miss> missesOfAll(FieldPaths object, String name) {
    return ofForeignKeys.computeIfAbsent(
        object,
        _ ->
            targetsIn(object).stream()
                .filter(target -> target.place.column() != FieldPaths.NO_COLUMN)
                .map(target -> new Miss(name, target, Likeness.NO_COLUMN))
                .toList());
  }

  private String wordsOf(int column) {
    return columnWords.computeIfAbsent(
        column, _ -> ColumnNames.wordsOf(layout.names().get(column)));
  }

  List<Target> targetsIn(FieldPaths object) {
    return targets.computeIfAbsent(
        object,
        _ -> {
          List<Target> all = new ArrayList<>();
          collect(object, List.of(), "", all);
          return all;
        });
  }

  private void collect(FieldPaths place, List<Step> steps, String words, List<Target> all) {
    int[] columns = place.columns().filter(layout::needsField).toArray();
    if (columns.length > 0 && !steps.isEmpty()) {
      all.add(new Target(place, steps, columns, words));
    }
    place
        .members()
        .forEach((key, member) ->
            collect(
                member,
                Stream.concat(steps.stream(), Stream.of(new Step(place, key))).toList(),
                words + ColumnNames.wordsOf(key),
                all));
    place.elements().forEach((index, element) -> collect(element, steps, words + index, all));
  }
}
