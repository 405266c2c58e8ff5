package io.varve.query.exec.group;

import io.netty.buffer.ByteBuf;
import io.varve.query.exec.kernel.Cells;

/** The state of one aggregate for every group. */
interface Accumulator {
  /** Makes room for the groups below {@code capacity}. */
  void grow(int capacity);

  void add(GroupsOfRows groups, Operands operands);

  /** Writes the state of some groups, in that order. */
  void write(int[] groups, ByteBuf out);

  /** Adds what another scan's accumulator wrote. */
  void merge(ByteBuf in, Renumbering renumbering);

  /**
   * Puts the results of {@code count} groups at the start of {@code out}, whose nulls are unset.
   */
  void results(int from, int count, Cells out);

  long bytes();

  /** Our numbers for another scan's groups and kept strings. */
  record Renumbering(int[] groups, int[] strings) {}
}
