package io.varve.timeline.index;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** How one sorted list differs from another. */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Patch<K, V>(List<K> removed, List<V> put) {
  public static <K, V> Patch<K, V> between(Index<K, V> before, Index<K, V> after) {
    return between(before, after, (_, changed) -> changed);
  }

  /** Describes each added or changed element as the caller likes; null leaves it out. */
  public static <K, V, P> Patch<K, P> between(
      Index<K, V> before, Index<K, V> after, Describer<V, P> describer) {
    Patch<K, P> patch = new Patch<>(new ArrayList<>(0), new ArrayList<>(0));
    before.compareWith(
        after,
        (older, newer) -> {
          P description = newer == null ? null : describer.describe(older, newer);
          if (description != null) {
            patch.put.add(description);
          } else if (newer == null) {
            patch.removed.add(before.order().keyOf(Objects.requireNonNull(older)));
          }
        });
    return patch;
  }

  public interface Describer<V, P> {
    @Nullable P describe(@Nullable V before, V after);
  }

  public boolean changesNothing() {
    return removed.isEmpty() && put.isEmpty();
  }

  public Index<K, V> applyTo(Index<K, V> base) {
    return applyTo(base, value -> value);
  }

  public <E> Index<K, E> applyTo(Index<K, E> base, Function<V, E> resolver) {
    if (base.isEmpty() && !put.isEmpty()) {
      return Index.of(base.order(), put.stream().map(resolver).toList());
    }
    Index<K, E> result = base;
    for (K key : removed) {
      result = result.without(key);
    }
    for (V value : put) {
      result = result.with(resolver.apply(value));
    }
    return result;
  }
}
