package io.varve.timeline;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.varve.base.Since;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The offsets before a cut's ends that are late all the same. Their transactions were open at the
 * cut, and other producers' committed records lie behind them.
 *
 * @param spans by partition, in order and apart
 */
@Since(7)
public record KeptOffsets(Map<Integer, List<Span>> spans) {
  public static final KeptOffsets NONE = new KeptOffsets(Map.of());

  /** For one topic and cut, since every node hears of them. */
  public static final int MAX_SPANS = 32_768;

  /** From one offset until just before another. */
  @Since(7)
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record Span(long from, long to) {}

  public KeptOffsets {
    Map<Integer, List<Span>> some = new TreeMap<>(spans);
    some.values().removeIf(List::isEmpty);
    spans = Collections.unmodifiableMap(some);
  }

  public int count() {
    return spans.values().stream().mapToInt(List::size).sum();
  }

  /** Whether it has any of a partition's offsets from one until just before another. */
  public boolean hasAny(int partition, long from, long to) {
    List<Span> all = of(partition);
    int found =
        Collections.binarySearch(all, new Span(from, from + 1), Comparator.comparingLong(Span::to));
    int first = found < 0 ? -found - 1 : found;
    return from < to && first < all.size() && all.get(first).from() < to;
  }

  public KeptOffsets without(int partition, long from, long to) {
    if (!hasAny(partition, from, to)) {
      return this;
    }
    Map<Integer, List<Span>> rest = new TreeMap<>(spans);
    rest.put(partition, common(of(partition), List.of(new Span(0, from), onwardsFrom(to))));
    return new KeptOffsets(rest);
  }

  /** What is late for each of two cuts, and lies before the later of their ends. */
  KeptOffsets sharedWith(Map<Integer, Long> ends, KeptOffsets other, Map<Integer, Long> itsEnds) {
    Map<Integer, List<Span>> shared = new TreeMap<>(spans);
    shared.putAll(other.spans);
    shared.replaceAll((partition, _) -> {
      List<Span> both = common(late(partition, ends), other.late(partition, itsEnds));
      return List.copyOf(both.subList(0, both.size() - 1));
    });
    return new KeptOffsets(shared);
  }

  private List<Span> late(int partition, Map<Integer, Long> ends) {
    List<Span> late = new ArrayList<>(of(partition));
    late.add(onwardsFrom(ends.getOrDefault(partition, 0L)));
    return late;
  }

  private List<Span> of(int partition) {
    return spans.getOrDefault(partition, List.of());
  }

  private static Span onwardsFrom(long offset) {
    return new Span(offset, Long.MAX_VALUE);
  }

  private static List<Span> common(List<Span> some, List<Span> others) {
    List<Span> both = new ArrayList<>();
    for (int i = 0, j = 0; i < some.size() && j < others.size(); ) {
      Span one = some.get(i);
      Span other = others.get(j);
      var overlap = new Span(Math.max(one.from(), other.from()), Math.min(one.to(), other.to()));
      if (overlap.from() < overlap.to()) {
        both.add(overlap);
      }
      if (one.to() < other.to()) {
        i++;
      } else {
        j++;
      }
    }
    return both;
  }
}
