package io.varve.segment.format;

import io.varve.schema.ColumnType;
import io.varve.segment.bytes.Cursor;
import io.varve.segment.bytes.SegmentBytes;
import io.varve.segment.column.Dictionary;
import io.varve.segment.column.TypeCodes;
import java.lang.ref.SoftReference;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The columns' entries in a {@link RawBlock}'s contents. Only the first few are copied to the heap,
 * and the others are read in place, since a store has tens of thousands of segments open.
 */
final class ColumnTable {
  private static final int COPIED_COLUMNS = 48;

  // Where each field lies in an entry.
  private static final int PAGE_TABLE = 4;
  private static final int NULLS = 8;
  private static final int DICTIONARY = 12;
  private static final int DICTIONARY_SIZE = 16;
  private static final int MIN = 20;
  private static final int MAX = 28;
  private static final int ENTRY_BYTES = 36;

  final int width;
  private final int rows;
  private final SegmentBytes file;
  private final SegmentBytes contents;
  private final int start;
  private final ColumnType[] types;
  private final @Nullable Dictionary[] dictionaries;

  /** For each copied column, the offsets of its page table and of its nulls. */
  private final int[] offsets;

  /** For each copied column, its min and max. */
  private final long[] bounds;

  /** Readers remember what they found in a dictionary for as long as they get the same object. */
  private volatile @Nullable SoftReference<Map<Integer, Dictionary>> otherDictionaries;

  ColumnTable(Cursor cursor, int rows) {
    this.rows = rows;
    file = cursor.file();
    contents = cursor.contents();
    width = cursor.nextCount();
    start = cursor.skip(width * ENTRY_BYTES);
    types = new ColumnType[Math.min(width, COPIED_COLUMNS)];
    dictionaries = new Dictionary[types.length];
    offsets = new int[2 * types.length];
    bounds = new long[2 * types.length];
    for (int column = 0; column < width; column++) {
      ColumnType type = storedType(column); // An unknown one fails now, and not in a query.
      if (column < types.length) {
        types[column] = type;
        offsets[2 * column] = contents.getInt(at(column, PAGE_TABLE));
        offsets[2 * column + 1] = contents.getInt(at(column, NULLS));
        bounds[2 * column] = contents.getLong(at(column, MIN));
        bounds[2 * column + 1] = contents.getLong(at(column, MAX));
      }
    }
  }

  private long at(int column, int field) {
    return start + (long) column * ENTRY_BYTES + field;
  }

  private ColumnType storedType(int column) {
    return TypeCodes.typeOf(contents.getInt(at(column, 0)));
  }

  ColumnType type(int column) {
    return column < COPIED_COLUMNS ? types[column] : storedType(column);
  }

  int pageTable(int column) {
    return column < COPIED_COLUMNS ? offsets[2 * column] : contents.getInt(at(column, PAGE_TABLE));
  }

  int nulls(int column) {
    return column < COPIED_COLUMNS ? offsets[2 * column + 1] : contents.getInt(at(column, NULLS));
  }

  long min(int column) {
    return column < COPIED_COLUMNS ? bounds[2 * column] : contents.getLong(at(column, MIN));
  }

  long max(int column) {
    return column < COPIED_COLUMNS ? bounds[2 * column + 1] : contents.getLong(at(column, MAX));
  }

  /** Dictionaries are immutable, so a race only repeats the work. */
  Dictionary dictionary(int column) {
    if (column >= COPIED_COLUMNS) {
      return sizeOfDictionary(column) == 0
          ? Dictionary.EMPTY
          : otherDictionaries().computeIfAbsent(column, this::open);
    }
    Dictionary known = dictionaries[column];
    if (known == null) {
      known = open(column);
      dictionaries[column] = known;
    }
    return known;
  }

  /** {@code want} adds the pages of a dictionary that is in the file alone. */
  boolean wantDictionary(int column, Predicate<StoredDictionary> want) {
    boolean onHeap = column < COPIED_COLUMNS && dictionaries[column] instanceof SharedDictionary;
    if (onHeap || type(column) != ColumnType.STRING) {
      return true;
    }
    int size = sizeOfDictionary(column);
    return size == 0
        || want.test(new StoredDictionary(file, contents.getInt(at(column, DICTIONARY)), size));
  }

  private Map<Integer, Dictionary> otherDictionaries() {
    SoftReference<Map<Integer, Dictionary>> reference = otherDictionaries;
    Map<Integer, Dictionary> known = reference == null ? null : reference.get();
    if (known == null) {
      known = new ConcurrentHashMap<>();
      otherDictionaries = new SoftReference<>(known);
    }
    return known;
  }

  private int sizeOfDictionary(int column) {
    return contents.getInt(at(column, DICTIONARY_SIZE));
  }

  private Dictionary open(int column) {
    int size = sizeOfDictionary(column);
    if (size == 0) {
      return Dictionary.EMPTY;
    }
    var stored = new StoredDictionary(file, contents.getInt(at(column, DICTIONARY)), size);
    return stored.worthSharing(rows) ? stored.shared() : stored;
  }
}
