package io.varve.query.exec.read;

import io.varve.query.exec.kernel.Cells;
import io.varve.query.exec.kernel.Scratch;
import io.varve.query.exec.kernel.Vocabulary;
import io.varve.segment.column.Dictionary;
import org.jspecify.annotations.Nullable;

/** Looks each code up once for all the scans that share a vocabulary. */
final class VocabularyRecoder implements ScanRecoder {
  /** A translation is worth its memory once a scan has read a row for this many of its codes. */
  private static final int CODES_PER_ROW = 64;

  private final Vocabulary vocabulary;
  private final int[] newRows;
  private final int[] newIds;
  private @Nullable Dictionary current;
  private int @Nullable [] translation;
  private long rowsRead;

  VocabularyRecoder(Vocabulary vocabulary, Scratch scratch) {
    this.vocabulary = vocabulary;
    newRows = scratch.ints();
    newIds = scratch.ints();
  }

  @Override
  public void recode(Dictionary dictionary, Cells cells, int from, int to) {
    int[] known = translationOf(dictionary, to - from);
    long[] values = cells.values;
    int count = 0;
    for (int row = from; row < to; row++) {
      if (!cells.isNull(row)) {
        int id = known == null ? -1 : known[(int) values[row]] - 1;
        if (id >= 0) {
          values[row] = id;
        } else {
          newRows[count] = row;
          newIds[count++] = (int) values[row];
        }
      }
    }
    if (count > 0) {
      vocabulary.replaceCodes(dictionary, newIds, count);
    }
    for (int i = 0; i < count; i++) {
      if (known != null) {
        known[(int) values[newRows[i]]] = newIds[i] + 1;
      }
      values[newRows[i]] = newIds[i];
    }
  }

  @SuppressWarnings("ReferenceEquality") // Codes mean the same only in the very same dictionary.
  private int @Nullable [] translationOf(Dictionary dictionary, int rows) {
    if (current != dictionary) {
      current = dictionary;
      translation = vocabulary.translationOf(dictionary);
      rowsRead = 0;
    }
    rowsRead += rows;
    if (translation == null && rowsRead * CODES_PER_ROW >= dictionary.size()) {
      translation = vocabulary.translate(dictionary);
    }
    return translation;
  }
}
