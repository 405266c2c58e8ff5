package io.varve.query.exec.kernel;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.varve.segment.column.Dictionary;
import io.varve.segment.column.Utf8List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Numbers one column's strings for many scans at once. A dictionary's strings are then looked up
 * once and not by every scan, and scans exchange their groups as numbers.
 *
 * <p>It never forgets a string. Once it has no room for more, it stays {@link #full}.
 */
public final class Vocabulary implements KeyIds {
  /** Ends a scan, which may start again without the vocabulary. */
  public static final class Full extends RuntimeException {
    private Full() {
      super("A vocabulary is full", null, false, false);
    }
  }

  /** What dictionaries' codes stand for in any vocabulary, in bounded memory. */
  public static final class Translations {
    private static final int ENTRY_BYTES = 128;

    private record Ids(long vocabulary, int[] byCode) {}

    private final long maxCodes;
    private final Cache<Dictionary, Ids> known;

    public Translations(long capacityBytes) {
      maxCodes = capacityBytes / Integer.BYTES / 8;
      known =
          Caffeine.newBuilder()
              .weakKeys()
              .maximumWeight(capacityBytes)
              .<Dictionary, Ids>weigher((_, ids) -> ENTRY_BYTES + Integer.BYTES * ids.byCode.length)
              .executor(Runnable::run)
              .build();
    }
  }

  private final long id;
  private final Translations translations;
  private final BooleanSupplier hasRoom;
  private final KeyStrings strings = new KeyStrings();
  private volatile long bytes;
  private volatile boolean full;

  /**
   * @param id differs from that of every other vocabulary with these translations
   * @param hasRoom is asked whenever {@link #bytes} has grown
   */
  public Vocabulary(long id, Translations translations, BooleanSupplier hasRoom) {
    this.id = id;
    this.translations = translations;
    this.hasRoom = hasRoom;
    strings.idOf(""); // A null key has the id 0 too, which must stand for something.
  }

  public long id() {
    return id;
  }

  public long bytes() {
    return bytes;
  }

  public boolean full() {
    return full;
  }

  @Override
  public synchronized String text(long stringId) {
    return strings.text(stringId);
  }

  @Override
  public synchronized int size() {
    return strings.size();
  }

  @Override
  public int idOf(String text) {
    Utf8List sought = new Utf8List();
    sought.add(text);
    int[] found = new int[1];
    number(sought, found, 0);
    return found[0];
  }

  @Override
  public void replaceCodes(Dictionary dictionary, int[] codes, int count) {
    Utf8List sought = new Utf8List();
    for (int from = 0; from < count; from += KeyStrings.AT_ONCE) {
      // Reading a dictionary may wait for the disk, so it holds no lock.
      sought.addAll(dictionary, codes, from, Math.min(count, from + KeyStrings.AT_ONCE));
      number(sought, codes, from);
    }
  }

  private synchronized void number(Utf8List sought, int[] out, int at) {
    if (full) {
      throw new Full();
    }
    strings.number(sought, out, at);
    if (strings.bytes() > bytes) {
      bytes = strings.bytes();
      full = !hasRoom.getAsBoolean();
    }
  }

  /** Replaces each of its ids by the same string's in {@code other}. */
  public void replaceIds(int[] ids, KeyStrings other) {
    Utf8List sought = new Utf8List();
    for (int from = 0; from < ids.length; from += KeyStrings.AT_ONCE) {
      synchronized (this) {
        for (int i = from; i < Math.min(ids.length, from + KeyStrings.AT_ONCE); i++) {
          strings.copyTo(ids[i], sought);
        }
      }
      other.number(sought, ids, from);
    }
  }

  /**
   * For each of a dictionary's codes, its id plus one, or 0 until some scan fills that in. All
   * would write the same value, so they need no lock. Null if none has been {@link #translate
   * started}.
   */
  public int @Nullable [] translationOf(Dictionary dictionary) {
    Translations.Ids ids = translations.known.getIfPresent(dictionary);
    return ids != null && ids.vocabulary == id ? ids.byCode : null;
  }

  /** Starts a dictionary's translation, unless it is too large. */
  public int @Nullable [] translate(Dictionary dictionary) {
    int[] byCode = translationOf(dictionary);
    if (byCode == null && dictionary.size() <= translations.maxCodes) {
      byCode = new int[dictionary.size()];
      translations.known.put(dictionary, new Translations.Ids(id, byCode));
    }
    return byCode;
  }
}
