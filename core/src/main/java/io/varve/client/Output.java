package io.varve.client;

import io.varve.base.Texts;
import java.io.PrintStream;

/**
 * Where a command writes: results, and notes that must stay out of a redirected result.
 *
 * @param watched whether the notes go to a terminal, so that a progress bar is welcome
 */
public record Output(PrintStream results, PrintStream notes, boolean watched) {
  void result(String line) {
    results.println(line);
    results.flush();
  }

  void note(String line) {
    notes.println((watched ? "\r\033[K" : "") + line);
  }

  static String rows(long count) {
    return Texts.rows(count);
  }

  /** The end of a report, for the rows that the table's tombstones have dropped. */
  static String erased(long rows) {
    return rows == 0 ? "" : ". Dropped as erased: " + rows(rows);
  }
}
