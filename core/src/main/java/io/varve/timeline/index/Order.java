package io.varve.timeline.index;

import java.util.function.Function;
import java.util.function.ToIntBiFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * How an {@link Index} finds an element's key, and sorts by it. With a packer, it packs its settled
 * elements.
 */
public record Order<K, V>(
    Function<V, K> key, ToIntBiFunction<V, K> comparison, @Nullable Packer<V> packer) {
  public Order(Function<V, K> key, ToIntBiFunction<V, K> comparison) {
    this(key, comparison, null);
  }

  public static <V> Order<Long, V> byLong(ToLongFunction<V> key) {
    return new Order<>(
        key::applyAsLong, (value, probe) -> Long.compare(key.applyAsLong(value), probe));
  }

  public static <K extends Comparable<K>, V> Order<K, V> by(Function<V, K> key) {
    return new Order<>(key, (value, probe) -> key.apply(value).compareTo(probe));
  }

  K keyOf(V value) {
    return key.apply(value);
  }

  int compare(V value, K probe) {
    return comparison.applyAsInt(value, probe);
  }
}
