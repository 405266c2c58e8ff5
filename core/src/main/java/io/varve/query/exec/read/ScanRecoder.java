package io.varve.query.exec.read;

import io.varve.query.exec.kernel.Cells;
import io.varve.query.exec.kernel.Scratch;
import io.varve.query.exec.kernel.StringIds;
import io.varve.query.exec.kernel.Vocabulary;
import io.varve.segment.column.Dictionary;

/** Turns one column's dictionary codes into a scan's string ids. */
sealed interface ScanRecoder permits MemoRecoder, VocabularyRecoder {
  static ScanRecoder of(int column, StringIds strings, Scratch scratch) {
    return strings instanceof Vocabulary vocabulary
        ? new VocabularyRecoder(vocabulary, scratch)
        : new MemoRecoder(column, strings, scratch);
  }

  /** Recodes the rows from {@code from} up to {@code to} in place. */
  void recode(Dictionary dictionary, Cells cells, int from, int to);
}
