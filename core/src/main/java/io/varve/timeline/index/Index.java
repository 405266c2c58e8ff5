package io.varve.timeline.index;

import java.util.AbstractList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An immutable list, sorted by a unique key. A changed copy costs O(log n) and shares the rest.
 *
 * <p>All metadata lives in these. So a snapshot is a reference, a refused command is undone by
 * dropping its copies, and a delta is found by skipping what two versions share.
 *
 * <p>If its order has a {@link Packer}, leaves of settled elements are kept as bytes. Such an
 * element is a new object each time that it is read.
 */
@SuppressWarnings("ReferenceEquality") // Sharing is told by identity.
public final class Index<K, V> extends AbstractList<V> implements RandomAccess {
  /** Told of each key whose element differs between two versions. At most one side is null. */
  public interface Differences<V> {
    void accept(@Nullable V before, @Nullable V after);
  }

  private final Order<K, V> order;
  private final IndexNode root;

  private Index(Order<K, V> order, IndexNode root) {
    this.order = order;
    this.root = root;
  }

  public static <K, V> Index<K, V> empty(Order<K, V> order) {
    return new Index<>(order, IndexNode.EMPTY);
  }

  /** The list itself if it is already an index in this order, and otherwise a sorted copy. */
  @SuppressWarnings("unchecked") // The same order implies the same key type.
  public static <K, V> Index<K, V> of(Order<K, V> order, List<V> values) {
    if (values instanceof Index<?, V> index && index.order == order) {
      return (Index<K, V>) index;
    }
    Object[] elements = values.toArray();
    Arrays.sort(elements, (a, b) -> order.compare((V) a, order.keyOf((V) b)));
    return new Index<>(order, IndexNode.over(IndexNode.leavesOf(elements, settledIn(order))))
        .pack();
  }

  /** The elements of some lists, which are sorted already. Packed ones are shared. */
  public static <K, V> Index<K, V> ofParts(Order<K, V> order, List<List<V>> parts) {
    List<IndexNode> leaves = new ArrayList<>();
    for (List<V> part : parts) {
      if (part instanceof PackedList<V> packed) {
        leaves.add(new IndexNode(packed));
      } else {
        leaves.addAll(IndexNode.leavesOf(part.toArray(), settledIn(order)));
      }
    }
    return new Index<>(order, IndexNode.over(leaves)).pack();
  }

  /** Its elements as they are kept, in lists of which some may be {@link PackedList packed}. */
  @SuppressWarnings("unchecked") // Leaves hold nothing else.
  public List<List<V>> parts() {
    List<List<V>> parts = new ArrayList<>();
    root.forEachLeaf(leaf -> parts.add((List<V>) leaf.itemList()));
    return parts;
  }

  /**
   * Packs in place the leaves that changes have left unpacked, in time proportional to those. Call
   * it after a batch of changes.
   */
  public Index<K, V> pack() {
    if (order.packer() != null) {
      root.pack(packerOf(order));
    }
    return this;
  }

  /** The sum of its elements' fingerprints, in time proportional to those that are new. */
  long fingerprint() {
    return root.fingerprint(packerOf(order));
  }

  @SuppressWarnings("unchecked") // It is given only elements.
  private static Packer<Object> packerOf(Order<?, ?> order) {
    return (Packer<Object>) Objects.requireNonNull(order.packer());
  }

  private static Predicate<Object> settledIn(Order<?, ?> order) {
    return order.packer() == null ? _ -> false : packerOf(order)::settled;
  }

  /**
   * A copy that ends in some more elements, which are sorted and have higher keys than any here.
   */
  public Index<K, V> followedBy(List<V> later) {
    if (later.isEmpty()) {
      return this;
    }
    List<IndexNode> leaves = new ArrayList<>();
    root.forEachLeaf(leaves::add);
    leaves.addAll(IndexNode.leavesOf(later.toArray(), settledIn(order)));
    return new Index<>(order, IndexNode.over(leaves));
  }

  @Override
  public int size() {
    return root.size;
  }

  @Override
  public V get(int rank) {
    return new Cursor(Objects.checkIndex(rank, size()), rank + 1).next();
  }

  @Override
  public Iterator<V> iterator() {
    return new Cursor(0, size());
  }

  @Override
  public List<V> subList(int from, int to) {
    Objects.checkFromToIndex(from, to, size());
    return new Slice(from, to);
  }

  @Override
  public Spliterator<V> spliterator() {
    return Spliterators.spliterator(this, Spliterator.ORDERED | Spliterator.IMMUTABLE);
  }

  public @Nullable V find(K key) {
    IndexNode node = root;
    while (!node.leaf) {
      node = node.child(childFor(node, key));
    }
    int at = search(node, key);
    return at < 0 ? null : element(node.item(at));
  }

  public boolean has(K key) {
    return find(key) != null;
  }

  /** The number of elements whose keys are lower. */
  public int rank(K key) {
    int rank = 0;
    IndexNode node = root;
    while (!node.leaf) {
      int child = childFor(node, key);
      rank += node.elementsBefore(child);
      node = node.child(child);
    }
    int at = search(node, key);
    return rank + (at < 0 ? -at - 1 : at);
  }

  /** The elements with keys from {@code from} up to, but not including, {@code to}. */
  public List<V> between(K from, K to) {
    int start = rank(from);
    return subList(start, Math.max(start, rank(to)));
  }

  /** A copy that holds this element, in place of any other with its key. */
  public Index<K, V> with(V value) {
    return new Index<>(order, change(root, order.keyOf(value), value).asRoot(settledIn(order)));
  }

  public Index<K, V> without(K key) {
    IndexNode changed = change(root, key, null);
    return changed == root ? this : new Index<>(order, changed.asRoot(settledIn(order)));
  }

  public Order<K, V> order() {
    return order;
  }

  /**
   * Reports, in key order, the elements that are not the same object in both versions. Where
   * elements may be packed, equal ones count as the same.
   */
  public void compareWith(Index<K, V> after, Differences<V> differences) {
    if (root == after.root) {
      return;
    }
    Deque<Object> olds = new ArrayDeque<>(isEmpty() ? List.of() : List.of(root));
    Deque<Object> news = new ArrayDeque<>(after.isEmpty() ? List.of() : List.of(after.root));
    while (!olds.isEmpty() || !news.isEmpty()) {
      Object older = olds.peek();
      Object newer = news.peek();
      if (older == newer) {
        olds.pop();
        news.pop();
        continue;
      }
      // What starts first is opened first, since the other may yet prove to be shared.
      int side = older == null ? 1 : newer == null ? -1 : compareFirsts(older, newer);
      Deque<Object> next = side < 0 || (side == 0 && sizeOf(older) >= sizeOf(newer)) ? olds : news;
      if (next.peek() instanceof IndexNode) {
        Object[] items = ((IndexNode) next.pop()).items();
        for (int i = items.length - 1; i >= 0; i--) {
          next.push(items[i]);
        }
      } else {
        V lost = side <= 0 ? element(olds.pop()) : null;
        V gained = side >= 0 ? element(news.pop()) : null;
        if (order.packer() == null || !Objects.equals(lost, gained)) {
          differences.accept(lost, gained);
        }
      }
    }
  }

  private int compareFirsts(Object one, Object other) {
    Object first = IndexNode.firstOf(one);
    Object second = IndexNode.firstOf(other);
    return first == second ? 0 : compare(first, order.keyOf(element(second)));
  }

  private static int sizeOf(@Nullable Object item) {
    return item instanceof IndexNode node ? node.size : -1;
  }

  private IndexNode change(IndexNode node, K key, @Nullable V value) {
    if (!node.leaf) {
      int at = childFor(node, key);
      IndexNode child = change(node.child(at), key, value);
      return child == node.child(at) ? node : node.withChild(at, child, settledIn(order));
    }
    int at = search(node, key);
    if (value == null) {
      return at < 0 ? node : node.splice(at, 1);
    }
    if (-at - 1 == node.size && node.isPacked() && !settledIn(order).test(value)) {
      // What comes and goes gets a leaf of its own, so that the packed one can stay as it is.
      return IndexNode.over(List.of(node, new IndexNode(new Object[] {value}, true)));
    }
    return at < 0 ? node.splice(-at - 1, 0, value) : node.splice(at, 1, value);
  }

  private int childFor(IndexNode node, K key) {
    int at = search(node, key);
    return at >= 0 ? at : Math.max(0, -at - 2);
  }

  /** Searches a node's items by their lowest keys, and answers as {@code Arrays.binarySearch}. */
  private int search(IndexNode node, K key) {
    int low = 0;
    int high = node.width() - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      Object item = node.item(middle);
      int side = compare(node.leaf ? item : IndexNode.firstOf(item), key);
      if (side == 0) {
        return middle;
      } else if (side < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return -low - 1;
  }

  private int compare(Object item, K key) {
    return order.compare(element(item), key);
  }

  @SuppressWarnings("unchecked") // Leaves hold nothing else.
  private V element(Object item) {
    return (V) item;
  }

  /** Walks a range of ranks, and descends from the root once for each leaf. */
  private final class Cursor implements Iterator<V> {
    private final int end;
    private int rank;
    private IndexNode leaf = IndexNode.EMPTY;
    private int inLeaf;

    Cursor(int rank, int end) {
      this.rank = rank;
      this.end = end;
    }

    @Override
    public boolean hasNext() {
      return rank < end;
    }

    @Override
    public V next() {
      if (rank >= end) {
        throw new NoSuchElementException();
      }
      if (inLeaf == leaf.size) {
        IndexNode node = root;
        inLeaf = rank;
        while (!node.leaf) {
          int child = node.childHolding(inLeaf);
          inLeaf -= node.elementsBefore(child);
          node = node.child(child);
        }
        leaf = node;
      }
      rank++;
      return element(leaf.item(inLeaf++));
    }
  }

  private final class Slice extends AbstractList<V> implements RandomAccess {
    private final int from;
    private final int to;

    Slice(int from, int to) {
      this.from = from;
      this.to = to;
    }

    @Override
    public int size() {
      return to - from;
    }

    @Override
    public V get(int rank) {
      return Index.this.get(from + Objects.checkIndex(rank, size()));
    }

    @Override
    public Iterator<V> iterator() {
      return new Cursor(from, to);
    }

    @Override
    public List<V> subList(int start, int end) {
      Objects.checkFromToIndex(start, end, size());
      return new Slice(from + start, from + end);
    }
  }
}
