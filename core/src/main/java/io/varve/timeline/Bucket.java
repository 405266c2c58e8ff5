package io.varve.timeline;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.varve.schema.Slots;
import io.varve.timeline.index.Index;
import io.varve.timeline.index.Order;
import io.varve.timeline.index.PackedCodec;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;

/**
 * The visible version of one {@code segmentGranularity} interval.
 *
 * @param version the id of the replace lock that made this version, or 0 if none did
 * @param parentVersion the version that this one hid
 * @param committed sorted by {@link Entry#lastCommit}, then origin
 * @param pending sorted by origin
 * @param undoCut the cut of the latest replace, while that can be undone, and otherwise 0. No entry
 *     holds rows from both sides of it.
 */
public record Bucket(
    long start,
    long version,
    long parentVersion,
    @JsonSerialize(using = PackedCodec.Writer.class)
        @JsonDeserialize(using = Packing.EntriesReader.class)
        List<Entry> committed,
    List<Entry> pending,
    long undoCut) {
  public static final Order<Long, Bucket> ORDER = Order.byLong(Bucket::start);

  public Bucket {
    committed = Index.of(Entry.ORDER, committed);
    pending = Index.of(Entry.ORDER, pending);
  }

  public Bucket(
      long start, long version, long parentVersion, List<Entry> committed, List<Entry> pending) {
    this(start, version, parentVersion, committed, pending, 0);
  }

  public static Bucket empty(long start, long version) {
    return new Bucket(start, version, 0, List.of(), List.of());
  }

  /** The entry's name in this version. */
  public String idOf(String table, Entry entry) {
    return id(table, version, entry);
  }

  /** The name that the entry had before it was upgraded into this version, or null. */
  public @Nullable String parentOf(String table, Entry entry) {
    return entry.firstVersion() == version ? null : id(table, parentVersion, entry);
  }

  private String id(String table, long ofVersion, Entry entry) {
    return table + "_" + Instant.ofEpochMilli(start) + "_v" + ofVersion + "_" + entry.partition();
  }

  public @Nullable Entry findPending(long origin) {
    return pendingIndex().find(new Entry.Key(0, origin));
  }

  public @Nullable Entry findCommitted(Entry.Key key) {
    return committedIndex().find(key);
  }

  /** The entries whose rows were all committed at or before a position, in O(log n). */
  public List<Entry> committedThrough(long commit) {
    return committed.subList(0, countThrough(commit));
  }

  /** The other committed entries, in O(log n). */
  public List<Entry> committedAfter(long commit) {
    return committed.subList(countThrough(commit), committed.size());
  }

  /** The committed entries, in the one or two groups that no rewrite may mix. */
  public List<List<Entry>> sides() {
    return Stream.of(committedThrough(undoCut), committedAfter(undoCut))
        .filter(side -> !side.isEmpty())
        .toList();
  }

  /** Adds up a function of the origins of all its entries, without unpacking them. */
  public long sumOverOrigins(LongUnaryOperator function) {
    long sum = 0;
    for (List<Entry> part : committedIndex().parts()) {
      for (int row = 0; row < part.size(); row++) {
        sum += function.applyAsLong(EntryPacker.originIn(part, row));
      }
    }
    for (Entry entry : pending) {
      sum += function.applyAsLong(entry.origin());
    }
    return sum;
  }

  /** This bucket without the committed entries that have no rows in some slots of a key column. */
  public Bucket inSlots(int keyColumn, long slots) {
    if (keyColumn < 0 || slots == Slots.ALL) {
      return this;
    }
    List<Entry> kept = new ArrayList<>();
    for (List<Entry> part : committedIndex().parts()) {
      for (int row = 0; row < part.size(); row++) {
        if ((EntryPacker.slotsIn(part, row, keyColumn) & slots) != 0) {
          kept.add(part.get(row));
        }
      }
    }
    return withEntries(kept, pending);
  }

  /** How many entries {@link #inSlots} would keep, without unpacking them. */
  public int countInSlots(int keyColumn, long slots) {
    int count = pending.size();
    for (List<Entry> part : committedIndex().parts()) {
      for (int row = 0; row < part.size(); row++) {
        count += keyColumn < 0 || (EntryPacker.slotsIn(part, row, keyColumn) & slots) != 0 ? 1 : 0;
      }
    }
    return count;
  }

  public static List<Entry> committedOf(List<Bucket> buckets) {
    return buckets.stream().flatMap(bucket -> bucket.committed.stream()).toList();
  }

  /**
   * Reports the entries that a bucket has lost, and then those that it has gained, in time
   * proportional to them. An origin that was committed meanwhile is among both.
   */
  public static void compare(
      @Nullable Bucket before,
      @Nullable Bucket after,
      Consumer<Entry> lost,
      Consumer<Entry> gained) {
    List<Entry> news = new ArrayList<>();
    comparePending(before, after, lost, news::add);
    compare(orEmpty(before).committedIndex(), orEmpty(after).committedIndex(), lost, news::add);
    news.forEach(gained);
  }

  /** Reports the pending entries that a bucket has lost and gained, in any order. */
  public static void comparePending(
      @Nullable Bucket before,
      @Nullable Bucket after,
      Consumer<Entry> lost,
      Consumer<Entry> gained) {
    compare(orEmpty(before).pendingIndex(), orEmpty(after).pendingIndex(), lost, gained);
  }

  private static void compare(
      Index<Entry.Key, Entry> from,
      Index<Entry.Key, Entry> to,
      Consumer<Entry> lost,
      Consumer<Entry> gained) {
    from.compareWith(
        to,
        (older, newer) -> {
          if (newer == null) {
            lost.accept(Objects.requireNonNull(older));
          } else if (older == null) {
            gained.accept(newer);
          }
        });
  }

  private static Bucket orEmpty(@Nullable Bucket bucket) {
    return bucket == null ? empty(0, 0) : bucket;
  }

  private int countThrough(long commit) {
    return committedIndex().rank(new Entry.Key(commit, Long.MAX_VALUE));
  }

  Index<Entry.Key, Entry> committedIndex() {
    return Index.of(Entry.ORDER, committed);
  }

  Index<Entry.Key, Entry> pendingIndex() {
    return Index.of(Entry.ORDER, pending);
  }

  public Bucket withEntries(List<Entry> newCommitted, List<Entry> newPending) {
    return new Bucket(start, version, parentVersion, newCommitted, newPending, undoCut);
  }

  public Bucket withUndoCut(long cut) {
    return new Bucket(start, version, parentVersion, committed, pending, cut);
  }

  /** This bucket with only what a replace that cut it there reads. */
  public Bucket through(long cut) {
    return withEntries(
        countThrough(cut) == committed.size() ? committed : committedThrough(cut), List.of());
  }

  public Bucket renamed(long newVersion) {
    return new Bucket(start, newVersion, version, committed, pending, undoCut);
  }

  /**
   * The next version: the output, what was committed after the cut, and every pending entry. The
   * last two are upgraded simply by being in it.
   */
  public Bucket replaced(long newVersion, long cut, List<Entry> output) {
    List<Entry> entries = Index.of(Entry.ORDER, output).followedBy(committedAfter(cut));
    return new Bucket(start, newVersion, version, entries, pending, undoCut);
  }

  public Bucket with(Entry entry) {
    return entry.data() == null
        ? withEntries(committed, pendingIndex().with(entry))
        : withEntries(committedIndex().with(entry), pending);
  }

  /** This very bucket, if none of those tasks has an entry pending in it. */
  public Bucket withoutPendingOf(LongSet tasks) {
    List<Entry> kept = new ArrayList<>();
    for (Entry entry : pending) {
      if (!tasks.contains(entry.owner())) {
        kept.add(entry);
      }
    }
    return kept.size() == pending.size() ? this : withEntries(committed, kept);
  }

  @JsonIgnore
  public boolean isEmpty() {
    return committed.isEmpty() && pending.isEmpty();
  }

  public Bucket without(Entry.Key key) {
    return key.lastCommit() == 0
        ? withEntries(committed, pendingIndex().without(key))
        : withEntries(committedIndex().without(key), pending);
  }
}
