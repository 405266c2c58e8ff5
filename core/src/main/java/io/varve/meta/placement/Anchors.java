package io.varve.meta.placement;

import io.varve.schema.Slots;
import io.varve.timeline.Assignment;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.Width;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Puts a table's groups on the stores that have the least of any, so that no move must follow. */
final class Anchors {
  private final List<Assignment> placement;
  private final Map<Long, Width> widths = new HashMap<>();

  Anchors(Timeline timeline) {
    placement = timeline.placement();
    timeline.tables().forEach(table -> widths.put(table.id(), table.width().switched()));
  }

  /** The best anchor for so many groups, and for twice as many. Later choices allow for it. */
  int choose(TableView table, int groups) {
    widths.remove(table.id());
    long[] others =
        placement.stream()
            .mapToLong(
                store -> widths.values().stream().mapToLong(width -> shards(store, width)).sum())
            .toArray();
    int best =
        IntStream.range(0, Slots.COUNT)
            .boxed()
            .min(
                Comparator.<Integer>comparingLong(anchor -> crowding(others, at(groups, anchor)))
                    .thenComparingLong(anchor -> crowding(others, at(2 * groups, anchor))))
            .orElseThrow();
    widths.put(table.id(), at(groups, best));
    return best;
  }

  private long crowding(long[] others, Width width) {
    long squares = 0;
    for (int store = 0; store < others.length; store++) {
      long all = others[store] + shards(placement.get(store), width);
      squares += all * all;
    }
    return squares;
  }

  private static long shards(Assignment store, Width width) {
    return width.shareOf(store.followed()).shards().size();
  }

  private static Width at(int groups, int anchor) {
    return new Width(groups, groups, 1, anchor);
  }
}
