package io.varve.input;

import io.varve.base.Digests;
import io.varve.base.VarveException;
import io.varve.schema.Column;
import io.varve.schema.TableSchema;
import java.util.HexFormat;

/**
 * An export goes by names, which may pass to other columns before it is read. So once any has
 * passed, the table's name in the mark is followed by {@code @} and a digest of their generations.
 */
final class ExportedNames {
  private ExportedNames() {}

  static String endingOf(TableSchema table) {
    int digest = 0;
    for (Column column : table.columns()) {
      int generation = column.history().generation();
      if (generation > 0) {
        digest += (int) Digests.of(column.name(), Integer.toString(generation));
      }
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
    if (!ending.isEmpty() && !ExportedPaths.removeFrom(mark).endsWith(ending)) {
      throw VarveException.badInput(
          "it was exported before one of the names %s passed to another column, so its values may not be that column's. Correct the file's names, and give --rows stored"
              .formatted(
                  table.columns().stream()
                      .filter(column -> column.history().generation() > 0)
                      .map(Column::name)
                      .toList()));
    }
  }
}
