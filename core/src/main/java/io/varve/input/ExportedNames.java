package io.varve.input;

import io.varve.base.Digests;
import io.varve.base.VarveException;
import io.varve.schema.ColumnPast;
import io.varve.schema.TableSchema;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/**
 * An export goes by names, which may pass to other columns before it is read. So once any has
 * passed, the table's name in the mark is followed by {@code @} and a digest of their generations.
 */
final class ExportedNames {
  private static final int GIVEN_UP = -1;

  private ExportedNames() {}

  static String endingOf(TableSchema table) {
    int digest = 0;
    for (String name : passedNames(table)) {
      int holder = table.indexOf(name);
      int generation = holder < 0 ? GIVEN_UP : table.columns().get(holder).generationAcrossSwaps();
      digest += (int) Digests.of(name, Integer.toString(generation));
    }
    return digest == 0 ? "" : "@" + HexFormat.of().toHexDigits(digest);
  }

  /** For a mark without the ending of {@link ExportedPaths}. */
  static String removeFrom(String mark) {
    int at = mark.indexOf('@');
    return at < 0 ? mark : mark.substring(0, at);
  }

  static void requireSame(String mark, TableSchema table) {
    String ending = endingOf(table);
    String named = ExportedPaths.removeFrom(mark);
    if (ending.isEmpty() && !removeFrom(named).equals(named)) {
      throw VarveException.badInput(
          "it was exported after a name had passed to another column, and this table knows of no such change, as after a restore. So its values may reach the wrong column. Repeat the change, or check the file's names and give --rows stored");
    } else if (!named.endsWith(ending)) {
      throw VarveException.badInput(
          "it was exported before one of the names %s passed to another column or was given up, so its values may reach the wrong column. Correct the file's names, and give --rows stored"
              .formatted(passedNames(table)));
    }
  }

  /** An export under another name may be this table's own, from before a rename or a swap. */
  static void requireNonePassed(TableSchema table) {
    if (!passedNames(table).isEmpty()) {
      throw VarveException.badInput(
          Provenance.askingWhich(
              "it was exported under another table's name, and one of the names %s has passed between columns here, so its values may reach the wrong column"
                  .formatted(passedNames(table))));
    }
  }

  /** What earlier exports may call a column. No other column has had those names. */
  static Stream<String> formerNames(TableSchema table, int column) {
    return table.columns().get(column).history().former().stream()
        .map(ColumnPast.Name::text)
        .filter(name -> table.passesOf(name) == 0)
        .distinct();
  }

  /** Those that a column has or had, and that another has had too. */
  private static List<String> passedNames(TableSchema table) {
    return table.liveColumns().stream()
        .filter(column -> column.past() != null)
        .flatMap(column -> column.names().stream())
        .map(ColumnPast.Name::text)
        .distinct()
        .filter(name ->
            table.passesOf(name) > 0
                || (table.indexOf(name) >= 0
                    && table.columns().get(table.indexOf(name)).generationAcrossSwaps() > 0))
        .toList();
  }
}
