package io.varve.query.exec.kernel;

import io.netty.buffer.ByteBuf;
import io.varve.segment.column.Dictionary;
import io.varve.segment.column.Utf8List;
import java.util.Arrays;

/**
 * The strings of a scan's group keys and distinct values. There may be millions, and most never
 * reach the result, so they stay as bytes from a segment's dictionary to a partial result.
 */
public final class KeyStrings implements KeyIds {
  /** This many are looked up together, so that their cache misses overlap. */
  static final int AT_ONCE = 64;

  /** A table up to this size stays in the processor's cache, with its strings. */
  private static final int CACHED_SLOTS = 1 << 14;

  private static final int FIRST_SLOTS = 256;
  private static final int FAST_GROWTH_BELOW = 1 << 14;

  private final Utf8List strings = new Utf8List();
  private final Utf8List sought = new Utf8List();
  private int[] hashes = {};

  /** Open addressing, at most half full: a hash in the high half, and an id plus one in the low. */
  private long[] table = {};

  private int epoch;

  /** Entries are summed here only so that the compiler keeps the early reads. */
  long unused;

  @Override
  public String text(long id) {
    return strings.get((int) id);
  }

  @Override
  public int size() {
    return strings.size();
  }

  public long bytes() {
    return strings.heapBytes() + (long) table.length * Long.BYTES;
  }

  @Override
  public int idOf(String text) {
    sought.add(text);
    return idOfSought();
  }

  int idOf(Utf8List texts, int index) {
    sought.add(texts, index);
    return idOfSought();
  }

  private int idOfSought() {
    int[] id = new int[1];
    number(sought, id, 0);
    return id[0];
  }

  @Override
  public void replaceCodes(Dictionary dictionary, int[] codes, int count) {
    for (int from = 0; from < count; from += AT_ONCE) {
      sought.addAll(dictionary, codes, from, Math.min(count, from + AT_ONCE));
      number(sought, codes, from);
    }
  }

  /** Puts the ids of up to {@link #AT_ONCE} strings in {@code out}, and clears their list. */
  void number(Utf8List texts, int[] out, int at) {
    int count = texts.size();
    makeRoom(count);
    for (int i = 0; i < count; i++) {
      hashes[i] = texts.hash(i);
    }
    if (table.length > CACHED_SLOTS) {
      prefetch(count);
    }
    for (int i = 0; i < count; i++) {
      out[at + i] = findOrAdd(texts, i);
    }
    texts.clear();
  }

  void copyTo(int id, Utf8List out) {
    out.add(strings, id);
  }

  /** Each string's hash, by id. */
  public int[] hashes() {
    int[] byId = new int[strings.size() + 1];
    for (long entry : table) {
      byId[(int) entry] = (int) (entry >>> Integer.SIZE);
    }
    return Arrays.copyOfRange(byId, 1, byId.length);
  }

  /** Forgets every string, keeps the memory, and starts a new epoch. */
  public void clear() {
    strings.clear();
    Arrays.fill(table, 0);
    epoch++;
  }

  @Override
  public int epoch() {
    return epoch;
  }

  /** Writes the strings of the first {@code count} ids, for {@link #merge}. */
  public void write(int[] ids, int count, ByteBuf out) {
    out.writeIntLE(count);
    for (int i = 0; i < count; i++) {
      strings.write(ids[i], out);
    }
  }

  /** Adds the strings that another scan wrote, and returns our id for each. */
  public int[] merge(ByteBuf in) {
    int[] ids = new int[in.readIntLE()];
    for (int from = 0; from < ids.length; from += AT_ONCE) {
      for (int i = from; i < Math.min(ids.length, from + AT_ONCE); i++) {
        sought.add(in, in.readIntLE());
      }
      number(sought, ids, from);
    }
    return ids;
  }

  /** Reads each hash's first entry, and then that entry's string. */
  private void prefetch(int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += table[home(hashes[i])];
    }
    for (int i = 0; i < count; i++) {
      sum += strings.touch(Math.max(0, (int) table[home(hashes[i])] - 1));
    }
    unused += sum;
  }

  private int findOrAdd(Utf8List texts, int index) {
    int hash = hashes[index];
    int slot = home(hash);
    for (long entry = table[slot]; entry != 0; entry = table[slot]) {
      if ((int) (entry >>> Integer.SIZE) == hash && texts.same(index, strings, (int) entry - 1)) {
        return (int) entry - 1;
      }
      slot = (slot + 1) & (table.length - 1);
    }
    strings.add(texts, index);
    table[slot] = (long) hash << Integer.SIZE | strings.size();
    return strings.size() - 1;
  }

  /** By the high bits, so that growing reads and writes the table in order. */
  private int home(int hash) {
    return hash >>> Integer.numberOfLeadingZeros(table.length - 1);
  }

  private void makeRoom(int more) {
    if (table.length == 0) {
      table = new long[FIRST_SLOTS];
      hashes = new int[AT_ONCE];
    }
    if (strings.size() + more <= table.length / 2) {
      return;
    }
    long[] old = table;
    table = new long[Math.multiplyExact(old.length, old.length < FAST_GROWTH_BELOW ? 4 : 2)];
    for (long entry : old) {
      if (entry != 0) {
        int slot = home((int) (entry >>> Integer.SIZE));
        while (table[slot] != 0) {
          slot = (slot + 1) & (table.length - 1);
        }
        table[slot] = entry;
      }
    }
  }
}
