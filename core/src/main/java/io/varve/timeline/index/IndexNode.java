package io.varve.timeline.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * A node of an {@link Index}'s B+ tree. Only the root may be empty. Its elements never change, but
 * a leaf may be packed in place, so that every version which shares it gains.
 */
final class IndexNode {
  static final int MAX_WIDTH = 32;
  private static final int[] NO_ENDS = new int[0];
  static final IndexNode EMPTY = new IndexNode(new Object[0], true);

  /** A leaf of settled elements seldom changes, and packs better if it is wide. */
  static final int MAX_SETTLED_WIDTH = 256;

  final boolean leaf;
  final int size;

  /** An array of elements in a leaf, and of nodes otherwise. Or else a {@link PackedList}. */
  private volatile Object items;

  /** For each child, the number of elements in it and in the children before it. */
  private final int[] ends;

  private final Object first;

  /** Whether {@link #pack} has been here. A thread that misses this only repeats the work. */
  private boolean visited;

  /** 0 until it is asked for. */
  private volatile long fingerprint;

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

  IndexNode(PackedList<?> packed) {
    items = packed;
    leaf = true;
    ends = NO_ENDS;
    size = packed.size();
    first = packed.getFirst();
  }

  /** A copy of an inner node with one child exchanged, made without reading the other children. */
  private IndexNode(IndexNode old, int at, IndexNode child) {
    int growth = child.size - old.child(at).size;
    Object[] children = old.items().clone();
    children[at] = child;
    items = children;
    leaf = false;
    size = old.size + growth;
    ends = growth == 0 ? old.ends : old.ends.clone();
    for (int i = at; growth != 0 && i < ends.length; i++) {
      ends[i] += growth;
    }
    first = at == 0 ? child.first : old.first;
  }

  /** Full leaves of sorted elements. */
  static List<IndexNode> leavesOf(Object[] elements, Predicate<Object> settled) {
    return nodesOf(elements, true, widthFor(elements, settled));
  }

  /** Builds a tree over sorted nodes of one height. */
  static IndexNode over(List<IndexNode> nodes) {
    return switch (nodes.size()) {
      case 0 -> EMPTY;
      case 1 -> nodes.getFirst();
      default -> over(nodesOf(nodes.toArray(), false, MAX_WIDTH));
    };
  }

  private static List<IndexNode> nodesOf(Object[] items, boolean leaves, int width) {
    List<IndexNode> nodes = new ArrayList<>(Math.ceilDiv(items.length, width));
    for (int from = 0; from < items.length; from += width) {
      int to = Math.min(items.length, from + width);
      nodes.add(new IndexNode(Arrays.copyOfRange(items, from, to), leaves));
    }
    return nodes;
  }

  private static int widthFor(Object[] elements, Predicate<Object> settled) {
    return elements.length > 0 && settled.test(elements[elements.length / 2])
        ? MAX_SETTLED_WIDTH
        : MAX_WIDTH;
  }

  /** The lowest element of an item, which is a node or itself an element. */
  static Object firstOf(Object item) {
    return item instanceof IndexNode node ? node.first : item;
  }

  int width() {
    return leaf ? size : ends.length;
  }

  boolean isPacked() {
    return items instanceof PackedList;
  }

  Object item(int at) {
    Object all = items;
    return all instanceof PackedList<?> packed ? packed.get(at) : ((Object[]) all)[at];
  }

  /** The caller must not change them. */
  Object[] items() {
    Object all = items;
    return all instanceof PackedList<?> packed ? packed.toArray() : (Object[]) all;
  }

  List<?> itemList() {
    Object all = items;
    return all instanceof PackedList<?> packed ? packed : Arrays.asList((Object[]) all);
  }

  IndexNode child(int at) {
    return (IndexNode) item(at);
  }

  int elementsBefore(int child) {
    return child == 0 ? 0 : ends[child - 1];
  }

  int childHolding(int rank) {
    int found = Arrays.binarySearch(ends, rank);
    return found >= 0 ? found + 1 : -found - 1;
  }

  /** Visits those that are not empty, in order. */
  void forEachLeaf(Consumer<IndexNode> visitor) {
    if (leaf && size > 0) {
      visitor.accept(this);
    }
    for (int i = 0; i < ends.length; i++) {
      child(i).forEachLeaf(visitor);
    }
  }

  void pack(Packer<Object> packer) {
    if (visited || isPacked()) {
      return;
    }
    visited = true;
    if (leaf && PackedList.of(packer, Arrays.asList(items())) instanceof PackedList<?> packed) {
      items = packed;
    }
    for (int i = 0; i < ends.length; i++) {
      child(i).pack(packer);
    }
  }

  long fingerprint(Packer<Object> packer) {
    long sum = fingerprint;
    if (sum == 0) {
      for (Object item : items()) {
        sum += leaf ? packer.fingerprintOf(item) : ((IndexNode) item).fingerprint(packer);
      }
      fingerprint = sum;
    }
    return sum;
  }

  /** Exchanges {@code count} items for others. The result may be too wide, or empty. */
  IndexNode splice(int at, int count, Object... others) {
    Object[] own = items();
    Object[] result = new Object[own.length - count + others.length];
    System.arraycopy(own, 0, result, 0, at);
    System.arraycopy(others, 0, result, at, others.length);
    System.arraycopy(own, at + count, result, at + others.length, own.length - at - count);
    return result.length == 0 ? EMPTY : new IndexNode(result, leaf);
  }

  /** Exchanges a child, and splits, drops or joins it to a neighbour as its width requires. */
  IndexNode withChild(int at, IndexNode child, Predicate<Object> settled) {
    int width = child.width();
    if (width == 0) {
      return splice(at, 1);
    }
    if (child(at).leaf && !child.leaf) {
      return splice(at, 1, child.items()); // A leaf has gained a sibling.
    }
    int most = child.maxWidth(settled);
    if (width > most) {
      return splice(at, 1, child.halves());
    }
    if (width < most / 4 && width() > 1) {
      int neighbour = at == 0 ? 1 : at - 1;
      IndexNode other = child(neighbour);
      if (width + other.width() <= most && (most > MAX_WIDTH || !other.isPacked())) {
        IndexNode joined = other.splice(at == 0 ? 0 : other.width(), 0, child.items());
        return splice(Math.min(at, neighbour), 2, joined);
      }
    }
    return new IndexNode(this, at, child);
  }

  /** Adds or removes a level, so that this node can be a root. */
  IndexNode asRoot(Predicate<Object> settled) {
    if (!isPacked() && width() > maxWidth(settled)) {
      return new IndexNode(halves(), false);
    }
    return !leaf && width() == 1 ? child(0).asRoot(settled) : this;
  }

  private int maxWidth(Predicate<Object> settled) {
    return leaf ? widthFor(items(), settled) : MAX_WIDTH;
  }

  private Object[] halves() {
    Object[] all = items();
    int middle = all.length / 2;
    return new Object[] {
      new IndexNode(Arrays.copyOfRange(all, 0, middle), leaf),
      new IndexNode(Arrays.copyOfRange(all, middle, all.length), leaf)
    };
  }
}
