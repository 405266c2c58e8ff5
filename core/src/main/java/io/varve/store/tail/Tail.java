package io.varve.store.tail;

import io.varve.cluster.LiveChunk;
import io.varve.schema.TableSchema;
import io.varve.segment.RowBatch;
import io.varve.store.tail.FreshOrigin.Visibility;
import io.varve.timeline.Entry;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * A table's fresh rows: live ones, and committed ones that no merge has taken yet.
 *
 * <p>They belong to thousands of small origins, but lie in about a dozen blocks sorted by key, so a
 * scan's cost follows its own rows and not the number of writers. Only the store's loop calls this.
 */
public final class Tail {
  private static final int USUAL_ROW_BYTES = 128;

  /** Leaves room for what writers have read by the time that they slow down. */
  private static final double SHORT_OF_ROOM = 0.8;

  /** Queries read this many rows unsorted or without rollups before writers are slowed. */
  private static final int MAX_ROWS_MERGING = 500_000;

  /** A poll that a full tail held back brings seconds of rows, so few may be out at once. */
  public final Semaphore resumptions = new Semaphore(4);

  private final long maxBytes;
  private final Long2ObjectMap<FreshOrigin> mirrored = new Long2ObjectLinkedOpenHashMap<>();
  private final Long2ObjectMap<FreshOrigin> fetched = new Long2ObjectLinkedOpenHashMap<>();
  private final TailBlocks blocks;

  public Tail(long maxBytes, TailBlocks blocks) {
    this.maxBytes = maxBytes;
    this.blocks = blocks;
  }

  /** While it is full, writers are not polled and committed origins are served from their files. */
  public boolean full() {
    return bytes() >= maxBytes;
  }

  public boolean shortOfRoom() {
    return bytes() >= maxBytes * SHORT_OF_ROOM;
  }

  /** Whether writers should slow down for it. */
  public boolean strained() {
    return shortOfRoom() || blocks.rowsMerging() > MAX_ROWS_MERGING;
  }

  /** About how many more rows it can take. */
  public long roomInRows() {
    return (maxBytes - bytes()) / USUAL_ROW_BYTES;
  }

  public long bytes() {
    return blocks.bytes();
  }

  public List<FreshOrigin> copies() {
    List<FreshOrigin> copies = new ArrayList<>(mirrored.values());
    copies.addAll(fetched.values());
    return copies;
  }

  /** The copy that a pending origin's chunks fill. */
  public FreshOrigin live(long origin, long task) {
    return mirrored.computeIfAbsent(origin, _ -> new FreshOrigin(origin, task));
  }

  /** A copy of a committed origin to which every one of its rows has come, if there is one. */
  public @Nullable FreshOrigin whole(Entry entry) {
    FreshOrigin copy = mirrored.get(entry.origin());
    boolean whole = copy != null && copy.rows == entry.stored().summary().rows();
    return whole ? copy : fetched.get(entry.origin());
  }

  public void addChunk(long task, LiveChunk chunk) {
    List<TailBlock.Tag> tags = new ArrayList<>();
    for (int run = 0; run < chunk.origins().length; run++) {
      FreshOrigin copy = live(chunk.origins()[run], task);
      copy.rows += chunk.totals()[run];
      int start = chunk.start(run);
      int rows = chunk.ends()[run] - start;
      if (rows > 0) {
        tags.add(new TailBlock.Tag(copy, chunk.seq(), rows, chunk.rows().get(0, start)));
      }
    }
    blocks.add(TailBlock.ofRuns(chunk.rows(), tags));
  }

  /** Takes a committed origin's rows from its file. */
  public void addWhole(Entry entry, RowBatch rows) {
    if (whole(entry) == null) {
      FreshOrigin copy = new FreshOrigin(entry.origin(), 0);
      copy.rows = entry.stored().summary().rows();
      copy.committed = entry;
      fetched.put(entry.origin(), copy);
      long time = entry.stored().summary().minTime();
      blocks.add(TailBlock.ofRuns(rows, List.of(new TailBlock.Tag(copy, 0, rows.rows(), time))));
    }
  }

  /** Drops the copies that a snapshot knows of and does not count, since no later one will. */
  public void dropHidden(long commit, long nextOrigin) {
    mirrored.values().removeIf(copy -> dropIfHidden(copy, copy.origin < nextOrigin));
    fetched
        .values()
        .removeIf(copy ->
            dropIfHidden(copy, Objects.requireNonNull(copy.committed).lastCommit() <= commit));
  }

  private static boolean dropIfHidden(FreshOrigin copy, boolean known) {
    if (known && copy.visibility == Visibility.HIDDEN) {
      copy.dropped = true;
    }
    return copy.dropped;
  }

  /** Freezes what is visible now. */
  public List<TailSlice> freeze(TableSchema schema, LongSet tasksWithHoles) {
    List<TailSlice> slices = new ArrayList<>();
    for (TailBlock block : blocks.tidy(schema)) {
      TailSlice slice = TailSlice.of(block, tasksWithHoles);
      if (slice != null) {
        slices.add(slice);
      }
    }
    return slices;
  }
}
