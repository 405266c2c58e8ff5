package io.varve.meta.placement;

import io.varve.schema.Slots;
import java.util.Arrays;
import java.util.Collection;

/** How many groups each of a cluster's tables calls for. See journal/steady-widths.md. */
final class GroupCounts {
  /** A group's scans may take this share of each of its stores' cores. */
  private static final double GROUP_SCAN_SHARE = 0.35;

  private static final double GROUP_ROWS_A_SECOND = 150_000;

  /** Rows of about 100 bytes wait up to 6 s for a merge, in two thirds of the tail. */
  private static final double TAIL_BYTES_FOR_A_ROW_A_SECOND = 1_000;

  /** A group within this many times the mean store's load is not worth a change of width. */
  private static final double EVEN_ENOUGH = 1.4;

  /**
   * A table is spread by its size until it is on every store, so that all can share a long scan.
   */
  private static final double GROUP_BYTES = 2L << 30;

  /** Beyond that, more groups only even out the disks. */
  private static final double LARGE_GROUP_BYTES = 16L << 30;

  /** However quiet it is, a cluster's main table keeps so many, to be ready for a sudden load. */
  private static final int READY_GROUPS = 4;

  /** It is added to each size, so that one of several new tables is not taken for the main one. */
  private static final double EMPTY_TABLE_BYTES = 1 << 20;

  private final int stores;
  private final int copies;
  private final double allBytes;

  GroupCounts(Collection<TableLoad> tables, int stores, int copies) {
    this.stores = Math.max(1, stores);
    this.copies = copies;
    allBytes = tables.stream().mapToDouble(load -> load.bytes() + EMPTY_TABLE_BYTES).sum();
  }

  /** The groups that a table keeps without any load, if a main one has this share of all bytes. */
  int ready(TableLoad load, double mainShare) {
    return load.bytes() + EMPTY_TABLE_BYTES > mainShare * allBytes ? READY_GROUPS : 1;
  }

  /** The groups that its size alone calls for. */
  int forSize(TableLoad load) {
    double bytes = load.bytes();
    return atLeast(Math.max(Math.min(bytes / GROUP_BYTES, stores), bytes / LARGE_GROUP_BYTES));
  }

  /**
   * The groups that the table's load calls for, as far as more would relieve a store. Fewer groups
   * than stores come out even only by luck, which the next change of load would end.
   */
  int forWork(TableLoad load) {
    return Math.max(forEvenWork(load, 1), Math.min(fewest(load, 1, 0), atLeast(stores)));
  }

  /** Those, with room for twice the load. No number of groups gives a hot key that. */
  int forGrowingWork(TableLoad load) {
    int now = forWork(load);
    return Math.clamp(forEvenWork(load, 2), now, 2 * now);
  }

  /** The fewest groups that could each carry twice their load, however even the stores are. */
  int forEasyWork(TableLoad load) {
    return fewest(load, 2, 0);
  }

  private int forEvenWork(TableLoad load, double times) {
    return fewest(load, times, EVEN_ENOUGH);
  }

  /**
   * The fewest groups of which none would be too busy at some multiple of the table's load.
   *
   * @param evenEnough no group within so many times the mean store's load is too busy
   */
  private int fewest(TableLoad load, double times, double evenEnough) {
    double rows =
        Math.min(
            GROUP_ROWS_A_SECOND, (double) load.room.tailBytes() / TAIL_BYTES_FOR_A_ROW_A_SECOND);
    return Math.max(
        fewestWithin(load.recent.freshRows, rows / times, evenEnough),
        fewestWithin(
            load.sustained.scanCores, GROUP_SCAN_SHARE * load.room.cores() / times, evenEnough));
  }

  private int fewestWithin(double[] bySlot, double limit, double evenEnough) {
    double even = evenEnough * Arrays.stream(bySlot).sum() * copies / stores;
    int groups = 1;
    while (groups < Slots.COUNT && busiest(bySlot, groups) > Math.max(limit, even)) {
      groups *= 2;
    }
    return groups;
  }

  private static double busiest(double[] bySlot, int groups) {
    double[] sums = new double[groups];
    for (int slot = 0; slot < Slots.COUNT; slot++) {
      sums[slot * groups / Slots.COUNT] += bySlot[slot];
    }
    return Arrays.stream(sums).max().orElseThrow();
  }

  private static int atLeast(double groups) {
    return Integer.highestOneBit(2 * Math.clamp((long) Math.ceil(groups), 1, Slots.COUNT) - 1);
  }
}
