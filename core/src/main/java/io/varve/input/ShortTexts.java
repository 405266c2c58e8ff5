package io.varve.input;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.varve.segment.column.RowBatchBuilder;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Remembers columns' short ASCII strings by their bytes, with each one's code in the current piece
 * of rows. So a string that recurs is made and hashed once, not once in each chunk.
 */
final class ShortTexts {
  /** The last of three words has room for the number of a value's place. */
  static final int MAX_BYTES = 3 * Long.BYTES - 1;

  static final int MAX_PLACES = 255;

  /** About 2 MB with their strings. */
  private static final int MAX_SLOTS = 1 << 15;

  /** So that a stream of small chunks holds little. */
  private static final int SLOTS_A_ROW = 16;

  private static final int WORDS = 4;
  private static final int MAX_PIECES = 1 << 30;

  /** They differ in each process, so that nobody can choose strings that collide. */
  private static final long FIRST = ThreadLocalRandom.current().nextLong() | 1;

  private static final long SECOND = ThreadLocalRandom.current().nextLong() | 1;
  private static final long THIRD = ThreadLocalRandom.current().nextLong() | 1;

  private final RowAssembler row;
  private final RowBatchBuilder builder;

  /** Three words, of which the last is 0 in a free slot, and then a piece's number above a code. */
  private long[] slots = {};

  private String[] strings = {};

  /** Three words, and then the slot to begin at. */
  private final long[] wanted = new long[WORDS * ShapeScanner.MAX_RECORDS];

  private int shift;
  private int size;
  private int mostRows;
  private long firstPiece;

  /** Keeps the compiler from leaving out loads that only fill the processor's cache. */
  @SuppressWarnings("UnusedVariable")
  private long touched;

  ShortTexts(RowAssembler row) {
    this.row = row;
    builder = row.builderToPutAhead();
  }

  /** Lets so many more be found. It may forget all, so earlier slots mean nothing afterwards. */
  void makeRoom(int count) {
    mostRows = Math.max(mostRows, builder.rows());
    if (2 * (size + count) > strings.length || row.piece() - firstPiece > MAX_PIECES) {
      int grown = Math.min(4 * strings.length, Math.min(SLOTS_A_ROW * mostRows, MAX_SLOTS));
      int length = Integer.highestOneBit(Math.max(grown, 4 * count + 2));
      slots = new long[WORDS * length];
      strings = new String[length];
      shift = Long.numberOfLeadingZeros(length - 1);
      size = 0;
      firstPiece = row.piece();
    }
  }

  /**
   * Notes a text to {@link #find}. The words hold its bytes, and then zeros.
   *
   * @param place tells one column from another
   */
  void want(int nth, int place, long one, long two, long three) {
    long last = three | ((place + 1L) << (Long.SIZE - Byte.SIZE));
    long hash = one * FIRST + Long.rotateLeft(two * SECOND, 21) + Long.rotateLeft(last * THIRD, 42);
    wanted[WORDS * nth] = one;
    wanted[WORDS * nth + 1] = two;
    wanted[WORDS * nth + 2] = last;
    wanted[WORDS * nth + 3] = ((hash ^ (hash >>> Integer.SIZE)) * FIRST) >>> shift;
  }

  /** Has the processor fetch the slots of so many wanted texts at once, and not one by one. */
  void prefetch(int count) {
    long sum = 0;
    for (int nth = 0; nth < count; nth++) {
      int at = WORDS * (int) wanted[WORDS * nth + 3];
      sum += slots[at] + slots[at + WORDS - 1];
    }
    touched += sum;
  }

  /** The same for the strings of slots that were found. */
  void prefetchStrings(int[] found, int count) {
    long sum = 0;
    for (int nth = 0; nth < count; nth++) {
      sum += strings[found[nth]].length();
    }
    touched += sum;
  }

  /** The slot of the nth wanted text, which lies in these bytes too. */
  int find(int nth, byte[] text, int from, int length) {
    long one = wanted[WORDS * nth];
    long two = wanted[WORDS * nth + 1];
    long last = wanted[WORDS * nth + 2];
    long[] all = slots;
    for (int slot = (int) wanted[WORDS * nth + 3]; ; slot = (slot + 1) & (strings.length - 1)) {
      int at = WORDS * slot;
      if (((all[at] ^ one) | (all[at + 1] ^ two) | (all[at + 2] ^ last)) == 0) {
        return slot;
      }
      if (all[at + 2] == 0) {
        all[at] = one;
        all[at + 1] = two;
        all[at + 2] = last;
        strings[slot] = new String(text, from, length, US_ASCII);
        size++;
        return slot;
      }
    }
  }

  /** The code of a slot's text in the current piece. */
  int codeOf(int column, int slot) {
    long known = slots[WORDS * slot + 3];
    long piece = row.piece() - firstPiece + 1;
    if (known >>> Integer.SIZE == piece) {
      return (int) known;
    }
    // Once this has forgotten its strings, it is another giver.
    int code = builder.addStringOnce(column, slots, strings[slot]);
    slots[WORDS * slot + 3] = (piece << Integer.SIZE) | code;
    return code;
  }
}
