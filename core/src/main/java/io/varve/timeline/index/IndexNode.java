package io.varve.timeline.index;

import java.util.Arrays;

/** An immutable node of an {@link Index}'s B+ tree. Only the root may be empty. */
final class IndexNode {
  static final int MAX_WIDTH = 32;
  static final IndexNode EMPTY = new IndexNode(new Object[0], true);

  private static final int[] NO_ENDS = new int[0];

  /** Elements in a leaf, and nodes otherwise. */
  final Object[] items;

  final boolean leaf;
  final int size;

  /** For each child, the number of elements in it and in the children before it. */
  private final int[] ends;

  private final Object first;

  IndexNode(Object[] items, boolean leaf) {
    this.items = items;
    this.leaf = leaf;
    if (leaf) {
      ends = NO_ENDS;
      size = items.length;
      first = items.length == 0 ? this : items[0];
    } else {
      ends = new int[items.length];
      int total = 0;
      for (int i = 0; i < items.length; i++) {
        total += child(i).size;
        ends[i] = total;
      }
      size = total;
      first = child(0).first;
    }
  }

  /** A copy of an inner node with one child exchanged, made without reading the other children. */
  private IndexNode(IndexNode old, int at, IndexNode child) {
    int growth = child.size - old.child(at).size;
    items = old.items.clone();
    items[at] = child;
    leaf = false;
    size = old.size + growth;
    ends = growth == 0 ? old.ends : old.ends.clone();
    for (int i = at; growth != 0 && i < ends.length; i++) {
      ends[i] += growth;
    }
    first = at == 0 ? child.first : old.first;
  }

  /** Builds a tree of full nodes over sorted elements. */
  static IndexNode over(Object[] elements) {
    Object[] level = elements;
    boolean leaves = true;
    while (level.length > MAX_WIDTH) {
      Object[] parents = new Object[Math.ceilDiv(level.length, MAX_WIDTH)];
      for (int i = 0; i < parents.length; i++) {
        int end = Math.min(level.length, (i + 1) * MAX_WIDTH);
        parents[i] = new IndexNode(Arrays.copyOfRange(level, i * MAX_WIDTH, end), leaves);
      }
      level = parents;
      leaves = false;
    }
    return new IndexNode(level, leaves);
  }

  /** The lowest element of an item, which is a node or itself an element. */
  static Object firstOf(Object item) {
    return item instanceof IndexNode node ? node.first : item;
  }

  IndexNode child(int at) {
    return (IndexNode) items[at];
  }

  int elementsBefore(int child) {
    return child == 0 ? 0 : ends[child - 1];
  }

  int childHolding(int rank) {
    int found = Arrays.binarySearch(ends, rank);
    return found >= 0 ? found + 1 : -found - 1;
  }

  /** Exchanges {@code count} items for others. The result may be too wide, or empty. */
  IndexNode splice(int at, int count, Object... others) {
    Object[] result = new Object[items.length - count + others.length];
    System.arraycopy(items, 0, result, 0, at);
    System.arraycopy(others, 0, result, at, others.length);
    System.arraycopy(items, at + count, result, at + others.length, items.length - at - count);
    return result.length == 0 ? EMPTY : new IndexNode(result, leaf);
  }

  /** Exchanges a child, and splits, drops or joins it to a neighbour as its width requires. */
  IndexNode withChild(int at, IndexNode child) {
    int width = child.items.length;
    if (width > MAX_WIDTH) {
      return splice(at, 1, child.halves());
    }
    if (width == 0) {
      return splice(at, 1);
    }
    if (width < MAX_WIDTH / 4 && items.length > 1) {
      int neighbour = at == 0 ? 1 : at - 1;
      IndexNode other = child(neighbour);
      if (width + other.items.length <= MAX_WIDTH) {
        IndexNode joined = other.splice(at == 0 ? 0 : other.items.length, 0, child.items);
        return splice(Math.min(at, neighbour), 2, joined);
      }
    }
    return new IndexNode(this, at, child);
  }

  /** Adds or removes a level, so that this node can be a root. */
  IndexNode asRoot() {
    if (items.length > MAX_WIDTH) {
      return new IndexNode(halves(), false);
    }
    return !leaf && items.length == 1 ? child(0).asRoot() : this;
  }

  private Object[] halves() {
    int middle = items.length / 2;
    return new Object[] {
      new IndexNode(Arrays.copyOfRange(items, 0, middle), leaf),
      new IndexNode(Arrays.copyOfRange(items, middle, items.length), leaf)
    };
  }
}
