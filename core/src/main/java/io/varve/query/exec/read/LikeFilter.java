package io.varve.query.exec.read;

import io.varve.query.exec.kernel.LikePattern;
import io.varve.segment.column.Block;
import io.varve.segment.column.Dictionary;
import io.varve.segment.column.Utf8List;
import org.jspecify.annotations.Nullable;

/** LIKE or NOT LIKE on a column, tested on the bytes of the dictionary entries that rows use. */
final class LikeFilter extends ColumnFilter {
  /** This many strings are fetched together, so that their cache misses overlap. */
  private static final int AT_ONCE = 32;

  /** Outcomes are worth their memory once a scan has tested a row for this many codes. */
  private static final int CODES_PER_ROW = 256;

  /** Strings are read faster in order, so with a row tested for this many codes, it tests all. */
  private static final int SWEPT_PER_ROW = 4;

  /** A scan may be suspended when it checks in, and no pool counts what it has fetched. */
  private static final int MAX_KEPT_BYTES = 256 << 10;

  private static final byte UNKNOWN = 0;
  private static final byte PASSES = 1;
  private static final byte FAILS = 2;

  private final @Nullable LikePattern pattern;
  private final boolean wanted;
  private final Runnable checkIn;
  private Utf8List fetched = new Utf8List();
  private final int[] fetchedFor = new int[AT_ONCE];
  private final int[] fetchedCodes = new int[AT_ONCE];
  private final byte[] fetchedOutcomes = new byte[AT_ONCE];
  private boolean swept;
  private Dictionary dictionary = Dictionary.EMPTY;
  private byte @Nullable [] outcomes;
  private long rowsTested;

  /** A null pattern passes nothing. {@code checkIn} may end a slow match by throwing. */
  LikeFilter(int column, @Nullable LikePattern pattern, boolean wanted, Runnable checkIn) {
    super(column, Turn.LAST);
    this.pattern = pattern;
    this.wanted = wanted;
    this.checkIn = checkIn;
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Codes mean the same only in the very same dictionary.
  Verdict bind(Block block) {
    if (block.dictionary(column) != dictionary) {
      dictionary = block.dictionary(column);
      outcomes = null;
      rowsTested = 0;
      swept = false;
    }
    return pattern == null ? Verdict.NONE : Verdict.SOME;
  }

  @Override
  int refine(Block block, int[] rows, int count, long[] work) {
    int present = readPresent(block, rows, count, work);
    rowsTested += present;
    if (outcomes == null && rowsTested * CODES_PER_ROW >= dictionary.size()) {
      outcomes = new byte[dictionary.size()];
    }
    if (outcomes != null && !swept && rowsTested * SWEPT_PER_ROW >= dictionary.size()) {
      sweep(outcomes);
      swept = true;
    }
    if (outcomes != null && swept) {
      for (int i = 0; i < present; i++) {
        work[i] = outcomes[(int) work[i]];
      }
    } else {
      for (int done = 0; done < present; ) {
        done = replaceCodes(work, done, present);
      }
    }
    int kept = 0;
    for (int i = 0; i < present; i++) {
      rows[kept] = rows[i];
      kept += (int) work[i] & PASSES;
    }
    return kept;
  }

  /** Replaces codes by their outcomes until it has tested some strings, and returns how far. */
  private int replaceCodes(long[] codes, int from, int to) {
    byte[] known = outcomes;
    int unknown = 0;
    int at = from;
    for (int most = atOnce(); at < to && unknown < most; at++) {
      byte outcome = known == null ? UNKNOWN : known[(int) codes[at]];
      if (outcome == UNKNOWN) {
        fetchedFor[unknown] = at;
        fetchedCodes[unknown++] = (int) codes[at];
      } else {
        codes[at] = outcome;
      }
    }
    test(unknown);
    for (int i = 0; i < unknown; i++) {
      codes[fetchedFor[i]] = fetchedOutcomes[i];
      if (known != null) {
        known[fetchedCodes[i]] = fetchedOutcomes[i];
      }
    }
    return at;
  }

  private void sweep(byte[] known) {
    for (int from = 0, most = atOnce(); from < known.length; from += most) {
      fetched.clear();
      dictionary.copyTo(from, Math.min(known.length, from + most), fetched);
      testFetched(known, from);
    }
  }

  private int atOnce() {
    return Math.clamp(Dictionary.BYTES_AT_ONCE / Math.max(1, dictionary.longest()), 1, AT_ONCE);
  }

  private void test(int count) {
    fetched.clear();
    fetched.addAll(dictionary, fetchedCodes, 0, count);
    testFetched(fetchedOutcomes, 0);
  }

  private void testFetched(byte[] out, int at) {
    for (int i = 0; i < fetched.size(); i++) {
      out[at + i] = pattern != null && pattern.matches(fetched, i) == wanted ? PASSES : FAILS;
    }
    if (fetched.heapBytes() > MAX_KEPT_BYTES) {
      fetched = new Utf8List();
    }
    checkIn.run();
  }
}
