package io.varve.store.scan;

import io.varve.base.Clock;
import io.varve.query.exec.kernel.Vocabulary;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Vocabulary} for each column that queries group by. One that outgrows the room is
 * dropped, and its column goes without for a while.
 */
final class Vocabularies {
  /** For how long a column goes without, and how long an unused vocabulary stays. */
  static final Duration REST = Duration.ofMinutes(10);

  private record Key(long table, int column) {}

  /** It has no vocabulary while its column rests. */
  private static final class Entry {
    volatile @Nullable Vocabulary vocabulary;
    long usedAtNanos;
  }

  private final Clock clock;
  private final long roomForStrings;
  private final Vocabulary.Translations translations;

  /** Changed only under this object's lock, but read by vocabularies that hold their own. */
  private final Map<Key, Entry> entries = new ConcurrentHashMap<>();

  private long lastId;

  Vocabularies(Clock clock, long capacityBytes) {
    this.clock = clock;
    roomForStrings = capacityBytes / 4;
    translations = new Vocabulary.Translations(capacityBytes - roomForStrings);
  }

  synchronized @Nullable Vocabulary of(long table, int column) {
    long now = clock.nanos();
    Key key = new Key(table, column);
    Entry entry = entries.get(key);
    if (entry == null || now - entry.usedAtNanos >= REST.toNanos()) {
      entries.values().removeIf(old -> now - old.usedAtNanos >= REST.toNanos());
      entry = new Entry();
      entry.vocabulary = new Vocabulary(++lastId, translations, () -> bytes() <= roomForStrings);
      entries.put(key, entry);
    }
    Vocabulary vocabulary = entry.vocabulary;
    if (vocabulary != null) {
      entry.usedAtNanos = now;
      entry.vocabulary = vocabulary.full() ? null : vocabulary;
    }
    return entry.vocabulary;
  }

  /** A full vocabulary is let go at once, so that it does not make the others full too. */
  private long bytes() {
    long bytes = 0;
    for (Entry entry : entries.values()) {
      Vocabulary vocabulary = entry.vocabulary;
      if (vocabulary != null && vocabulary.full()) {
        entry.vocabulary = null;
      } else if (vocabulary != null) {
        bytes += vocabulary.bytes();
      }
    }
    return bytes;
  }
}
