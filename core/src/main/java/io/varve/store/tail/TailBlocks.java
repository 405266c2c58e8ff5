package io.varve.store.tail;

import io.varve.base.Loop;
import io.varve.schema.TableSchema;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a tail's rows in few sorted blocks.
 *
 * <p>The loop does small merges itself, and hands large ones to other threads. Until one is done,
 * its inputs stand in for it, sorted or not, so nothing waits for a merge.
 */
public final class TailBlocks {
  private static final Logger LOG = LoggerFactory.getLogger(TailBlocks.class);

  /** Blocks of like size are merged when there are this many. */
  private static final int FAN_IN = 4;

  /** A merge takes blocks until it has so many rows. */
  static final int MERGE_ROWS = FAN_IN * TailBlock.FINAL_ROWS;

  /** Blocks up to this size all count as alike. */
  private static final int SMALL_ROWS = 1_280;

  /** Blocks that may be merged with each other. */
  private record Tier(long bucket, boolean leaving, int level) {
    /** Blocks that are about to leave are merged only if they pile up. */
    int fanIn() {
      return leaving ? 2 * FAN_IN : FAN_IN;
    }
  }

  private final Loop loop;
  private final Executor sorters;
  private final int loopSortRows;
  private final Runnable onMerged;
  private final List<ResidentBlock> arrived = new ArrayList<>();
  private final List<ResidentBlock> idle = new ArrayList<>();
  private final List<ResidentBlock> merging = new ArrayList<>();
  private long bytes;

  /** {@code onMerged} is told when {@link #tidy} would give better blocks than it last did. */
  public TailBlocks(Loop loop, Executor sorters, int loopSortRows, Runnable onMerged) {
    this.loop = loop;
    this.sorters = sorters;
    this.loopSortRows = loopSortRows;
    this.onMerged = onMerged;
  }

  long bytes() {
    return bytes;
  }

  /** The rows that wait for a thread to merge them, or have one. */
  long rowsMerging() {
    return rowsOf(merging);
  }

  long rowsSorted() {
    return rowsOf(idle);
  }

  void add(TailBlock block) {
    if (block.size() > 0) {
      arrived.add(new ResidentBlock(block));
      bytes += block.bytes();
    }
  }

  /**
   * Starts the merges that are due, and gives blocks that hold every kept row once.
   *
   * @param admitted tells which arrivals join the others now. The rest wait unseen, so that no
   *     block mixes rows from both sides of a cut.
   */
  List<ResidentBlock> tidy(TableSchema schema, Predicate<TailBlock> admitted) {
    List<ResidentBlock> joining = new ArrayList<>();
    arrived.removeIf(each -> admitted.test(each.block()) && joining.add(each));
    mergeInGroups(joining, schema);
    List<ResidentBlock> candidates = List.copyOf(idle);
    idle.clear();
    mergeAlike(candidates, schema);
    List<ResidentBlock> all = new ArrayList<>(idle);
    all.addAll(merging);
    bytes = bytesOf(all) + bytesOf(arrived);
    return all;
  }

  /**
   * Merges blocks of like size. Dropped rows are freed once they are most of a block, or at once if
   * they keep its rollups from answering and no other worker is about to take more of it.
   */
  private void mergeAlike(List<ResidentBlock> blocks, TableSchema schema) {
    Map<Tier, List<ResidentBlock>> tiers = new LinkedHashMap<>();
    for (ResidentBlock resident : blocks) {
      TailBlock block = resident.block();
      int kept = resident.keptRows();
      boolean wantsRollups = kept < block.size() && block.rolled() != null && !resident.leaving();
      if (kept == 0) {
        resident.retire();
      } else if (wantsRollups || kept * 2 < block.size()) {
        merge(List.of(resident), schema);
      } else if (kept >= TailBlock.FINAL_ROWS) {
        idle.add(resident);
      } else {
        Tier tier = new Tier(block.bucket(), resident.leaving(), level(kept));
        tiers.computeIfAbsent(tier, _ -> new ArrayList<>()).add(resident);
      }
    }
    tiers.forEach((tier, alike) -> {
      if (alike.size() < tier.fanIn()) {
        idle.addAll(alike);
      } else {
        mergeInGroups(alike, schema);
      }
    });
  }

  /**
   * A block is copied when one of its origins leaves, and older images keep the older copies. So
   * even a backlog of millions of rows must become small blocks.
   */
  private void mergeInGroups(List<ResidentBlock> parts, TableSchema schema) {
    for (int from = 0, to = 0, rows = 0; to < parts.size(); ) {
      rows += parts.get(to++).block().size();
      if (rows >= MERGE_ROWS || to == parts.size()) {
        merge(List.copyOf(parts.subList(from, to)), schema);
        from = to;
        rows = 0;
      }
    }
  }

  private void merge(List<ResidentBlock> parts, TableSchema schema) {
    List<TailBlock> blocks = parts.stream().map(ResidentBlock::block).toList();
    if (rowsOf(parts) < loopSortRows) {
      install(parts, TailBlock.merge(blocks, schema));
      return;
    }
    merging.addAll(parts);
    loop.await(
        CompletableFuture.supplyAsync(() -> TailBlock.merge(blocks, schema), sorters),
        merged -> finish(parts, merged),
        failure -> {
          LOG.error("Cannot sort fresh rows, so queries will read them as they are", failure);
          finish(parts, blocks);
        });
  }

  private void finish(List<ResidentBlock> parts, List<TailBlock> merged) {
    install(parts, merged);
    merging.removeIf(ResidentBlock::retired);
    onMerged.run();
  }

  private void install(List<ResidentBlock> parts, List<TailBlock> merged) {
    parts.forEach(ResidentBlock::retire);
    merged.forEach(block -> idle.add(new ResidentBlock(block)));
  }

  private static long bytesOf(List<ResidentBlock> blocks) {
    return blocks.stream().mapToLong(each -> each.block().bytes()).sum();
  }

  private static long rowsOf(List<ResidentBlock> blocks) {
    return blocks.stream().mapToLong(each -> each.block().size()).sum();
  }

  private static int level(int rows) {
    int level = 0;
    for (int bound = SMALL_ROWS; rows > bound; bound *= FAN_IN) {
      level++;
    }
    return level;
  }
}
