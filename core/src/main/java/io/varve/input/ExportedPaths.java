package io.varve.input;

import io.varve.base.Digests;
import io.varve.base.VarveException;
import io.varve.schema.Column;
import io.varve.schema.TableSchema;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/**
 * An export to NDJSON has its values at their columns' paths, which may change before it is read.
 * So if there are any, its mark ends in a space and a digest of them.
 */
public final class ExportedPaths {
  private ExportedPaths() {}

  public static String addTo(String mark, TableSchema table) {
    return mark + endings(table).getLast();
  }

  static String endingOf(String mark) {
    return mark.substring(removeFrom(mark).length());
  }

  static String removeFrom(String mark) {
    int space = mark.indexOf(' ');
    return space < 0 ? mark : mark.substring(0, space);
  }

  /**
   * How many leading columns are at today's paths. The export has the others by name, if at all.
   */
  static int unchangedColumns(String mark, TableSchema table) {
    int last = endings(table).lastIndexOf(endingOf(mark));
    if (last < 0) {
      throw misfit();
    }
    return last + 1;
  }

  static boolean fit(String mark, TableSchema table) {
    return endings(table).contains(endingOf(mark));
  }

  static VarveException misfit() {
    return VarveException.badInput(
        "it was exported from columns that had other paths, and its values are at those. If this table's paths suit it, give --rows events. Otherwise read it with --rows stored into a table that has those paths, and export that as CSV or Parquet, which go by names");
  }

  /** For each column, what the mark of a table that ended there would end in. */
  private static List<String> endings(TableSchema table) {
    List<String> endings = new ArrayList<>();
    int digest = 0;
    for (Column column : table.columns()) {
      String path = column.input() == null ? null : column.input().path();
      if (path != null && !column.dropped()) {
        digest += (int) Digests.of(column.field(), path);
      }
      endings.add(digest == 0 ? "" : " " + HexFormat.of().toHexDigits(digest));
    }
    return endings;
  }
}
