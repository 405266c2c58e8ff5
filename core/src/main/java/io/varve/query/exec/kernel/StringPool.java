package io.varve.query.exec.kernel;

import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** Numbers strings from 0, so that kernels compare and group ids instead of text. */
public final class StringPool {
  private static final int ABSENT = -1;
  private static final int BYTES_PER_ENTRY = 64;

  private final Object2IntOpenHashMap<String> ids = new Object2IntOpenHashMap<>(4);
  private final List<String> texts = new ArrayList<>();
  private int pinned;
  private long pinnedBytes;
  private long bytes;
  private int epoch;

  public int idOf(String text) {
    int id = ids.getOrDefault(text, ABSENT);
    if (id == ABSENT) {
      id = texts.size();
      ids.put(text, id);
      texts.add(text);
      bytes += bytesOf(text);
    }
    return id;
  }

  /** The id of a constant, which no {@link #forget} takes away. */
  int pin(String text) {
    int id = idOf(text);
    if (id >= pinned) {
      pinned = texts.size();
      pinnedBytes = bytes;
    }
    return id;
  }

  public String text(long id) {
    return texts.get((int) id);
  }

  /** The strings, by id. */
  public String[] toArray() {
    return texts.toArray(String[]::new);
  }

  public int size() {
    return texts.size();
  }

  /** About how much memory {@link #forget} would free. */
  public long bytes() {
    return bytes - pinnedBytes;
  }

  /** About how much memory it takes to hold a string. */
  public static long bytesOf(String text) {
    return (long) BYTES_PER_ENTRY + text.length();
  }

  /** Drops all but constants, and starts a new epoch. No vector may hold an id at that moment. */
  public void forget() {
    texts.subList(pinned, texts.size()).clear();
    ids.clear();
    for (int id = 0; id < pinned; id++) {
      ids.put(texts.get(id), id);
    }
    bytes = pinnedBytes;
    epoch++;
  }

  /** Whoever remembers things by id must start afresh when this changes. */
  public int epoch() {
    return epoch;
  }
}
