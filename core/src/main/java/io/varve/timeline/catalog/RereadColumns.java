package io.varve.timeline.catalog;

import io.varve.schema.Column;
import io.varve.schema.InputField;
import io.varve.schema.TableSchema;
import io.varve.schema.Transform;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Finds the columns to which the same event may give other values under another definition. */
final class RereadColumns {
  private RereadColumns() {}

  /** For two definitions whose SQL has the same names for the columns. */
  static BitSet between(TableSchema old, TableSchema next) {
    Transform was = transformOf(old);
    Transform now = transformOf(next);
    Set<String> names = new HashSet<>();
    sharedIds(old, next)
        .filter(id -> !areReadAlike(old, next, id) || isWidenedToJson(old, next, id))
        .forEach(id -> names.add(next.columns().get(id).name()));
    now.unstored().stream()
        .filter(column ->
            !was.unstored().contains(column)
                || !Objects.equals(was.sqlOf(column.name()), now.sqlOf(column.name())))
        .forEach(column -> names.add(column.name()));
    return withDerived(old, next, names);
  }

  /** For a rename, a drop or a widening, of which only the last can change a value. */
  static BitSet afterAlteration(TableSchema old, TableSchema next) {
    Set<String> names = new HashSet<>();
    sharedIds(old, next)
        .filter(id -> isWidenedToJson(old, next, id))
        .forEach(id -> names.add(next.columns().get(id).name()));
    return withDerived(old, next, names);
  }

  /** Version 6 took all derived columns for changed as soon as any column was. */
  static IntPredicate underVersion6(TableSchema old, TableSchema next) {
    Transform was = transformOf(old);
    Transform now = transformOf(next);
    IntPredicate changed =
        id -> {
          String name = old.columns().get(id).name();
          InputField before = InputField.of(old, id);
          InputField after = InputField.of(next, id);
          return !Objects.equals(before.path(), after.path())
              || !Objects.equals(before.field(), after.field())
              || !Objects.equals(was.sqlOf(name), now.sqlOf(name));
        };
    int width = old.columns().size();
    boolean operandsChanged =
        !now.unstored().containsAll(was.unstored()) || IntStream.range(0, width).anyMatch(changed);
    return id ->
        id < width
            && (changed.test(id)
                || (operandsChanged && now.sqlOf(old.columns().get(id).name()) != null));
  }

  private static IntStream sharedIds(TableSchema old, TableSchema next) {
    return IntStream.range(1, Math.min(old.columns().size(), next.columns().size()))
        .filter(id -> !old.isDropped(id) && !next.isDropped(id));
  }

  private static boolean areReadAlike(TableSchema old, TableSchema next, int id) {
    Column before = old.columns().get(id);
    Column after = next.columns().get(id);
    return before.field().equals(after.field())
        && Objects.equals(InputField.of(old, id).path(), InputField.of(next, id).path())
        && Objects.equals(
            transformOf(old).sqlOf(before.name()), transformOf(next).sqlOf(after.name()));
  }

  /** An array of strings spells a number as text, and JSON does not. */
  private static boolean isWidenedToJson(TableSchema old, TableSchema next, int id) {
    return old.columns().get(id).nested() != next.columns().get(id).nested();
  }

  /** The catalog parses no SQL, so an expression counts as reading each name that occurs in it. */
  private static BitSet withDerived(TableSchema old, TableSchema next, Set<String> names) {
    for (int known = 0; known < names.size(); ) {
      known = names.size();
      for (Transform.Derived each : transformOf(next).derived()) {
        String sql = unquoted(each.sql());
        if (names.stream().anyMatch(name -> sql.contains(unquoted(name)))) {
          names.add(each.column());
        }
      }
    }
    BitSet ids = new BitSet();
    sharedIds(old, next)
        .filter(id -> names.contains(next.columns().get(id).name()))
        .forEach(ids::set);
    return ids;
  }

  private static String unquoted(String text) {
    return text.replace("\"", "").toLowerCase(Locale.ROOT);
  }

  private static Transform transformOf(TableSchema schema) {
    return Objects.requireNonNullElse(schema.transform(), Transform.NONE);
  }
}
