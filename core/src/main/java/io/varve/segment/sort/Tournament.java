package io.varve.segment.sort;

import io.varve.segment.bytes.Bits;
import io.varve.segment.column.BlockView;
import io.varve.segment.column.Chunk;
import java.util.Arrays;
import java.util.List;

/**
 * Merges parts that are each in order, and tells which part each next row comes from.
 *
 * <p>A row's keys and its part's number make one word, so ties go to the earlier part, and a round
 * of the tournament is a minimum and a maximum, with no branch to guess.
 */
final class Tournament {
  private static final int BUFFERED_ROWS = 512;
  private static final long ENDED = Long.MAX_VALUE;

  private final List<BlockView> parts;
  private final List<JoinedColumn> keys;
  private final KeyPacking packing;
  private final Chunk work;
  private final int leaves;

  /** Each part's next words, and then {@link #ENDED} if they are its last. */
  private final long[][] buffers;

  private final int[] positions;
  private final int[] buffered;

  /** The loser at each inner node of a binary tree, from 1 on. */
  private final long[] losers;

  private long winner;

  Tournament(List<BlockView> parts, List<JoinedColumn> keys, Chunk work) {
    this.parts = parts;
    this.keys = keys;
    this.work = work;
    leaves = parts.size();
    packing =
        new KeyPacking(keys.stream().map(JoinedColumn::asKey).toList(), Bits.needed(leaves - 1L));
    buffers = new long[leaves][];
    positions = new int[leaves];
    buffered = new int[leaves];
    losers = new long[leaves];
    if (fitsKeys()) {
      winner = play(1);
    }
  }

  static long heapBytes(List<BlockView> parts) {
    return parts.stream().mapToLong(part -> Math.min(part.rows(), BUFFERED_ROWS)).sum()
        * Long.BYTES;
  }

  /** Whether every word is positive and below {@link #ENDED}. If not, the rows must be sorted. */
  boolean fitsKeys() {
    return packing.bits() <= Long.SIZE - 2;
  }

  private long play(int node) {
    if (node >= leaves) {
      int part = node - leaves;
      buffers[part] = new long[Math.min(parts.get(part).rows() + 1, BUFFERED_ROWS)];
      positions[part] = buffers[part].length;
      return next(part);
    }
    long left = play(2 * node);
    long right = play(2 * node + 1);
    losers[node] = Math.max(left, right);
    return Math.min(left, right);
  }

  /** Gives the parts of the next rows. Returns false if a part turns out not to be in order. */
  boolean advance(int[] partOfRow, int count) {
    int mask = (int) Bits.mask(Bits.needed(leaves - 1L));
    long word = winner;
    long descents = 0;
    for (int i = 0; i < count; i++) {
      int part = (int) word & mask;
      partOfRow[i] = part;
      long rival = next(part);
      descents |= rival - word;
      for (int node = (part + leaves) >>> 1; node > 0; node >>>= 1) {
        long loser = losers[node];
        // Written out, since the JIT may turn a minimum into a branch.
        long lead = rival - loser;
        lead &= lead >> (Long.SIZE - 1);
        losers[node] = rival - lead;
        rival = loser + lead;
      }
      word = rival;
    }
    winner = word;
    return descents >= 0;
  }

  private long next(int part) {
    long[] buffer = buffers[part];
    if (positions[part] == buffer.length) {
      refill(part, buffer);
    }
    return buffer[positions[part]++];
  }

  private void refill(int part, long[] buffer) {
    int count = Math.min(buffer.length, parts.get(part).rows() - buffered[part]);
    Arrays.fill(buffer, 0, count, part);
    Arrays.fill(buffer, count, buffer.length, ENDED);
    long[][] words = {buffer};
    for (int key = 0; count > 0 && key < keys.size(); key++) {
      keys.get(key).read(part, buffered[part], count, work);
      packing.pack(key, work, words);
    }
    buffered[part] += count;
    positions[part] = 0;
  }
}
