package io.varve.input;

import io.varve.base.VarveException;
import io.varve.input.Provenance.Verdict;
import io.varve.schema.Column;
import io.varve.schema.FieldPaths;
import io.varve.schema.InputField;
import io.varve.schema.TableSchema;
import io.varve.schema.Transform;
import io.varve.values.BadValue;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which columns one file, request or stream fills, and where its records have them. It is fixed
 * before any row is read. The columns are those of {@link Transform#asInput}.
 *
 * @param names what a header calls each column
 * @param fileMark the export mark of rows that have none of their own
 * @param mayQuoteJson whether a string in a {@code json} column may be the text of its value
 */
record InputLayout(
    TableSchema table,
    TableSchema input,
    List<String> names,
    Provenance provenance,
    Verdict verdict,
    @Nullable String fileMark,
    FieldPaths paths,
    boolean mayQuoteJson) {

  /**
   * What is known of some input before its first bytes are.
   *
   * @param mark the export mark that its folder or its footer gives
   * @param mayComeBack as in {@link Provenance#decide}
   */
  record Request(
      TableSchema table, Provenance provenance, @Nullable String mark, boolean mayComeBack) {
    /** {@code firstMark} is the export mark of the first row. */
    InputLayout layOut(@Nullable String firstMark) {
      try {
        String told = firstMark != null ? firstMark : mark;
        Verdict verdict = provenance.decide(told, mayComeBack);
        if (provenance.said() == null && told != null && Provenance.namesATable(told)) {
          if (verdict == Verdict.STORED) {
            ExportedNames.requireSame(told, table);
          } else {
            ExportedNames.requireNonePassed(table);
          }
        }
        return of(this, verdict);
      } catch (BadValue bad) {
        throw VarveException.badInput(bad.getMessage());
      }
    }
  }

  /** For a stream, whose records are always events. */
  static InputLayout ofEvents(TableSchema table) {
    return of(new Request(table, Provenance.UNSAID, null, false), Verdict.EVENTS);
  }

  private static InputLayout of(Request request, Verdict verdict) {
    TableSchema input = Transform.asInput(request.table);
    var layout =
        new InputLayout(
            request.table,
            input,
            input.fieldNames(),
            request.provenance,
            verdict,
            request.mark,
            FieldPaths.of(input),
            false);
    return switch (verdict) {
      case STORED -> layout.stored(layout.byPath(layout::isStored), layout.byName());
      case EVENTS -> layout.events(layout.byPath(column -> !layout.isDerived(column)));
      case PRESUMED_EVENTS, UNKNOWN -> layout.events(Stream.of(FieldPaths.of(input)));
    };
  }

  private InputLayout events(Stream<FieldPaths> places) {
    Stream<FieldPaths> onceRead =
        IntStream.of(table.liveIds())
            .boxed()
            .flatMap(column -> formerFields(column).map(key -> FieldPaths.at(column, key)));
    return readingFrom(Stream.concat(places, onceRead));
  }

  /**
   * The keys under which events may still have a renamed column that goes by its names. Producers
   * and partitions change over at different times, and old records are read again.
   */
  Stream<String> formerFields(int id) {
    Column column = input.columns().get(id);
    boolean goesByNames =
        column.past() != null
            && !holdsStoredRows()
            && isStored(id)
            && !isDerived(id)
            && InputField.of(input, id).path() == null
            && (column.hasHad(column.field()) || inheritedNames(id).contains(column.field()));
    return goesByNames
        ? Stream.concat(ExportedNames.formerNames(table, id), inheritedNames(id).stream())
            .distinct()
            .filter(name -> !name.equals(column.field()))
        : Stream.empty();
  }

  /** Those of a column's namesake in a table whose place this one has taken. */
  private List<String> inheritedNames(int id) {
    return table.columns().get(id).history().inFilters().inherited().stream()
        .filter(name -> !name.contains("#"))
        .filter(name -> table.columns().stream().noneMatch(each -> each.hasHad(name)))
        .toList();
  }

  /** For NDJSON whose first row has these keys, and this export mark. */
  InputLayout forNdjson(List<String> keys, @Nullable String mark) {
    if (verdict != Verdict.STORED) {
      requireNoRivalAmong(keys);
      boolean mayBeQueried =
          verdict == Verdict.UNKNOWN
              && keys.stream()
                  .allMatch(key -> table.indexOf(key) >= 0 || key.equals(names.getFirst()));
      return new InputLayout(
          table, input, names, provenance, verdict, fileMark, paths, mayBeQueried);
    }
    if (mark != null && Provenance.namesATable(mark)) {
      int unchanged = ExportedPaths.unchangedColumns(mark, table);
      return stored(
          Stream.concat(byPath(column -> column < unchanged), byName()), byPath(this::isStored));
    }
    return new InputLayout(
        table, input, names, provenance, verdict, fileMark, forKeys(keys).paths, mark == null);
  }

  /**
   * Refuses a key that is one column's name and another's field, in rows that may be a query's
   * result as well as events.
   */
  void requireNoRivalAmong(List<String> keys) {
    for (Column column : verdict == Verdict.UNKNOWN ? input.liveColumns() : List.<Column>of()) {
      String field = column.field();
      if (!field.equals(column.name()) && keys.contains(field) && table.indexOf(field) >= 0) {
        throw VarveException.badInput(
            Provenance.askingWhich(
                "%s is the name of one column and the field of another, %s"
                    .formatted(BadValue.quote(field), BadValue.quote(column.name()))));
      }
    }
  }

  /**
   * An export of release 0.4.0 has stored rows at their paths, and a query's result has them under
   * their names. Both are read, so this matters only where a key is one column's name and starts
   * another's path.
   */
  private InputLayout forKeys(List<String> keys) {
    FieldPaths exported = FieldPaths.union(byPath(this::isStored).toList());
    List<String> storedNames = table.fieldNames();
    boolean hasName = false;
    boolean hasPath = false;
    String rival = null;
    for (String key : keys) {
      FieldPaths place = exported.member(key);
      int named = storedNames.indexOf(key);
      hasName |= place == null && named >= 0;
      hasPath |= place != null && named < 0;
      if (place != null && named >= 0 && place.column() != named) {
        rival = key;
      }
    }
    if (rival != null
        && hasName == hasPath
        && (hasName || !keys.contains(Transform.EXPORT_MARK.name()))) {
      throw VarveException.badInput(
          BadValue.quote(rival)
              + " is the name of a column and also the start of a path, and the rows do not show which is meant: save them as CSV, which goes by names");
    }
    return hasName && !hasPath ? stored(byName(), byPath(this::isStored)) : this;
  }

  /** The unstored columns are there so that a value for one is refused, and not lost. */
  private InputLayout stored(Stream<FieldPaths> first, Stream<FieldPaths> second) {
    Stream<FieldPaths> onceDerived =
        places(
            this::isStored,
            column ->
                FieldPaths.at(column, Transform.DERIVED_KEY, input.columns().get(column).name()));
    Stream<FieldPaths> onceNamed =
        IntStream.of(table.liveIds())
            .boxed()
            .flatMap(column ->
                ExportedNames.formerNames(table, column)
                    .filter(name -> input.indexOf(name) < 0)
                    .flatMap(name ->
                        Stream.of(
                            FieldPaths.at(column, name),
                            FieldPaths.at(column, Transform.DERIVED_KEY, name))));
    return readingFrom(
        Stream.of(first, second, onceDerived, onceNamed, byPath(column -> !isStored(column)))
            .flatMap(places -> places));
  }

  private InputLayout readingFrom(Stream<FieldPaths> places) {
    return new InputLayout(
        table,
        input,
        names,
        provenance,
        verdict,
        fileMark,
        FieldPaths.union(places.toList()),
        false);
  }

  private Stream<FieldPaths> byPath(IntPredicate wanted) {
    TableSchema read = holdsStoredRows() ? input.withoutFields() : input;
    return places(wanted, column -> FieldPaths.of(read, column));
  }

  private Stream<FieldPaths> byName() {
    return places(this::isStored, column -> FieldPaths.at(column, names.get(column)));
  }

  private Stream<FieldPaths> places(IntPredicate wanted, IntFunction<FieldPaths> place) {
    return IntStream.of(input.liveIds()).filter(wanted).mapToObj(place);
  }

  /** Whether a key of an object is one that a dropped column read. */
  boolean wasDropped(FieldPaths object, String key) {
    String path = object.path() + "." + key;
    return !holdsStoredRows()
        && IntStream.of(table.droppedIds())
            .anyMatch(id ->
                path.equals("$." + table.columns().get(id).field())
                    || FieldPaths.of(table, id)
                        .leaves()
                        .anyMatch(leaf -> leaf.path().equals(path)));
  }

  boolean holdsStoredRows() {
    return verdict == Verdict.STORED;
  }

  /** For a file. */
  int mostRowBytes() {
    return holdsStoredRows() ? BatchReader.MAX_EXPORTED_ROW_BYTES : BatchReader.MAX_ROW_BYTES;
  }

  boolean isStored(int column) {
    return column < table.columns().size();
  }

  boolean isMark(int column) {
    return column == table.columns().size();
  }

  boolean isDerived(int column) {
    Transform transform = table.transform();
    return transform != null && transform.sqlOf(input.columns().get(column).name()) != null;
  }

  /** Whether a column is null unless the input has a field for it. */
  boolean needsField(int column) {
    return !table.isDropped(column)
        && !(column == 0 && table.keyed())
        && (holdsStoredRows() ? isStored(column) : !isMark(column) && !isDerived(column));
  }
}
