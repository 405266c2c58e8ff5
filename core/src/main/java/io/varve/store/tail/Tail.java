package io.varve.store.tail;

import io.varve.cluster.api.LiveChunk;
import io.varve.schema.TableSchema;
import io.varve.segment.column.RowBatch;
import io.varve.store.tail.FreshOrigin.Visibility;
import io.varve.timeline.Entry;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table's fresh rows: live ones, and committed ones that no merge has taken yet.
 *
 * <p>They belong to thousands of small origins, but lie in about a dozen blocks sorted by key, so a
 * scan's cost follows its own rows and not the number of writers. Only the store's loop calls this.
 */
public final class Tail {

  /** Queries read this many rows unsorted or without rollups before writers are slowed. */
  private static final int MAX_ROWS_MERGING = 500_000;

  /** With more committed rows than this, merges are behind, and every query pays for it. */
  private static final int MAX_UNMERGED_ROWS = 3_000_000;

  private final TailMemory memory;
  private final TailBlocks blocks;
  private final Long2ObjectMap<FreshOrigin> mirrored = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectMap<FreshOrigin> fetched = new Long2ObjectOpenHashMap<>();
  private final Set<FreshOrigin> hidden = new ReferenceLinkedOpenHashSet<>();

  /** The copies that count as committed, oldest first. */
  private final Long2ObjectMap<FreshOrigin> committed = new Long2ObjectLinkedOpenHashMap<>();

  private long unmergedRows;
  private long coverage;
  private long charged;

  public Tail(TailMemory memory, TailBlocks blocks) {
    this.memory = memory;
    this.blocks = blocks;
  }

  /** While it is full, writers are not polled and committed origins are served from their files. */
  public boolean full() {
    return memory.roomFor(charged) <= 0;
  }

  public boolean shortOfRoom() {
    return memory.isShortFor(charged) || unmergedRows > MAX_UNMERGED_ROWS;
  }

  /** Whether writers should slow down for it. */
  public boolean strained() {
    return shortOfRoom() || blocks.rowsMerging() > MAX_ROWS_MERGING;
  }

  /** Whether few rows are being sorted. On a busy store, some merges are always under way. */
  public boolean sorted() {
    return blocks.rowsMerging() <= Math.max(TailBlocks.MERGE_ROWS, blocks.rowsSorted() / 2);
  }

  /** How many more bytes of rows it can take, beside those on their way to any tail. */
  public long room() {
    return memory.roomFor(charged) - memory.onTheirWay();
  }

  /** Notes bytes of rows that are on their way, or with a negative size that they have come. */
  public void expect(long bytes) {
    memory.expect(bytes);
  }

  /** Whether every row of a committed origin has come. */
  public boolean has(Entry entry) {
    return whole(entry) != null;
  }

  private @Nullable FreshOrigin whole(Entry entry) {
    FreshOrigin copy = mirrored.get(entry.origin());
    boolean whole = copy != null && copy.rows == entry.stored().summary().rows();
    return whole ? copy : fetched.get(entry.origin());
  }

  /** The entries of the committed origins that are read here, oldest first. */
  public Stream<Entry> committed() {
    return committed.values().stream().map(copy -> Objects.requireNonNull(copy.committed));
  }

  /** What the {@link TailSlice#coverage coverages} of the slices add up to if no row is lost. */
  public long coverage() {
    return coverage;
  }

  public void addChunk(long task, LiveChunk chunk) {
    List<TailBlock.Tag> tags = new ArrayList<>();
    for (int run = 0; run < chunk.origins().length; run++) {
      FreshOrigin copy = mirrorOf(chunk.origins()[run], task);
      copy.rows += chunk.totals()[run];
      addTag(tags, copy, chunk.seq(), chunk.rows(), chunk.start(run), chunk.ends()[run]);
    }
    add(chunk.rows(), tags);
  }

  /** Takes this store's rows of some committed origins: one run for each, up to its end. */
  public void addWhole(List<Entry> entries, RowBatch rows, int[] ends) {
    List<TailBlock.Tag> tags = new ArrayList<>();
    for (int run = 0; run < ends.length; run++) {
      Entry entry = entries.get(run);
      FreshOrigin copy = new FreshOrigin(entry.origin(), 0);
      copy.committed = entry;
      if (has(entry)) {
        copy.drop();
      } else {
        fetched.put(copy.origin, copy);
        hidden.add(copy);
      }
      addTag(tags, copy, 0, rows, run == 0 ? 0 : ends[run - 1], ends[run]);
    }
    add(rows, tags);
  }

  private static void addTag(
      List<TailBlock.Tag> tags, FreshOrigin copy, long seq, RowBatch rows, int from, int to) {
    if (from < to) {
      copy.heldRows += to - from;
      tags.add(new TailBlock.Tag(copy, seq, to - from, rows.get(0, from)));
    }
  }

  private void add(RowBatch rows, List<TailBlock.Tag> tags) {
    blocks.add(TailBlock.ofRuns(rows, tags));
    charge(blocks.bytes());
  }

  private FreshOrigin mirrorOf(long origin, long task) {
    FreshOrigin copy = mirrored.get(origin);
    if (copy == null) {
      copy = new FreshOrigin(origin, task);
      mirrored.put(origin, copy);
      hidden.add(copy);
    }
    return copy;
  }

  /** Counts an entry's rows from now on. Tells whether it could, as it always can if pending. */
  public boolean show(Entry entry) {
    boolean pending = entry.data() == null;
    FreshOrigin copy = pending ? mirrorOf(entry.origin(), entry.owner()) : whole(entry);
    if (copy == null) {
      return false;
    }
    hidden.remove(copy);
    copy.setVisibility(pending ? Visibility.LIVE : Visibility.COMMITTED);
    if (!pending) {
      copy.committed = entry;
      committed.put(copy.origin, copy);
      unmergedRows += copy.heldRows;
      coverage += TailSlice.coverageOf(copy.origin, copy.heldRows);
    }
    return true;
  }

  /** Stops counting an entry's rows. Tells whether they were counted here. */
  public boolean hide(Entry entry) {
    boolean pending = entry.data() == null;
    FreshOrigin copy = pending ? mirrored.get(entry.origin()) : committed.remove(entry.origin());
    if (copy == null) {
      return false;
    }
    hidden.add(copy);
    copy.setVisibility(Visibility.HIDDEN);
    if (!pending) {
      unmergedRows -= copy.heldRows;
      coverage -= TailSlice.coverageOf(copy.origin, copy.heldRows);
    }
    return true;
  }

  /** Drops the copies that an epoch knows of and does not count, since no later one will. */
  public void dropHidden(long commit, long nextOrigin) {
    hidden.removeIf(copy -> {
      Entry entry = copy.committed;
      boolean known = entry == null ? copy.origin < nextOrigin : entry.lastCommit() <= commit;
      if (known) {
        copy.drop();
        (copy.task == 0 ? fetched : mirrored).remove(copy.origin);
      }
      return known;
    });
  }

  /**
   * Freezes what is visible now.
   *
   * @param lastChunks for each task, the last chunk whose live rows count. It never falls.
   */
  public List<TailSlice> freeze(TableSchema schema, LongUnaryOperator lastChunks) {
    List<TailSlice> slices = new ArrayList<>();
    for (ResidentBlock block : blocks.tidy(schema, arrival -> !isPastCut(arrival, lastChunks))) {
      TailSlice slice = block.slice();
      if (slice != null) {
        slices.add(slice);
      }
    }
    charge(blocks.bytes());
    return slices;
  }

  /** A task that has ended has no cut, and each of its origins is committed or dropped. */
  private static boolean isPastCut(TailBlock arrival, LongUnaryOperator lastChunks) {
    return arrival.tags().stream()
        .anyMatch(tag ->
            !tag.origin().dropped
                && tag.origin().visibility != Visibility.COMMITTED
                && tag.seq() > lastChunks.applyAsLong(tag.origin().task));
  }

  /** Gives its memory back. Nothing may be added afterwards. */
  public void close() {
    charge(0);
  }

  private void charge(long bytes) {
    memory.add(bytes - charged);
    charged = bytes;
  }
}
