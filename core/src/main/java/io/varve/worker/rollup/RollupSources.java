package io.varve.worker.rollup;

import io.varve.base.ErrorCode;
import io.varve.base.Interval;
import io.varve.base.VarveException;
import io.varve.schema.Slots;
import io.varve.timeline.Bucket;
import io.varve.timeline.Entry;
import io.varve.timeline.Rollups;
import io.varve.timeline.StoredRollup;
import io.varve.timeline.StoredRollup.Layer;
import io.varve.timeline.StoredRollup.Shape;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.TableView;
import io.varve.worker.env.Capacity;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * What one layer of a build is made from: for each slot, the longest earlier rollups that its shape
 * follows from, and the entries that those leave out. So a day is made from its hours, and late
 * rows are added to a rollup without reading its other rows again.
 */
final class RollupSources {
  /** An earlier rollup's rows of some slots. */
  record Rolled(StoredRollup rollup, Layer layer, long slots) {
    List<StoredSegment> files() {
      return layer.files().stream().filter(file -> (file.summary().slots() & slots) != 0).toList();
    }
  }

  /** An entry's rows of some slots. */
  record Raw(Entry entry, long slots) {}

  final Shape shape;
  private final Map<Interval, Rolled> rolled = new LinkedHashMap<>();

  private RollupSources(Shape shape) {
    this.shape = shape;
  }

  /**
   * Empty if an earlier build within the span found the shape not worth having, or an archive lacks
   * it. Hours say nothing of their day, which may shrink far more.
   */
  static Optional<RollupSources> of(
      TableView table, StoredRollup build, Shape shape, Capacity capacity) {
    Interval span = build.span();

    RollupSources sources = new RollupSources(shape);
    int key = table.schema().keyColumn();
    for (StoredRollup rollup : table.rollups().built().reversed()) {
      long slots =
          build.times().encloses(rollup.span())
                  && rollup.until() == null
                  && rollup.holes().isEmpty()
              ? sources.unrolledAt(rollup.span().start()) & ~rollup.staleSlots()
              : 0;
      if (slots == 0) {
        continue;
      }
      Optional<Layer> layer =
          rollup.layers().stream()
              .filter(each -> gives(each.shape(), shape))
              .filter(each -> slots == Slots.ALL || each.shape().followsKey(key))
              .min(Comparator.comparingLong(Layer::rows));
      boolean telling =
          rollup.span().equals(span)
              || Rollups.lengthOf(rollup.span()) > Rollups.LENGTHS.getFirst();
      if (layer.isPresent()) {
        sources.rolled.put(rollup.span(), new Rolled(rollup, layer.get(), slots));
      } else if (rollup.isArchive()
          || (telling && tried(RollupPlan.of(table, rollup.span(), capacity), rollup, shape))) {
        return Optional.empty();
      }
    }
    return Optional.of(sources);
  }

  private static boolean tried(RollupPlan plan, StoredRollup rollup, Shape wanted) {
    return rollup.staleSlots() == 0
        && plan.wasTriedBy(rollup.plan(), wanted)
        && plan.shapes().stream().anyMatch(each -> gives(each, wanted));
  }

  /** A layer with a key of its own is divided by that, which suits only another such. */
  private static boolean gives(Shape source, Shape wanted) {
    if (source.keepsRows() || wanted.keepsRows()) {
      return source.equals(wanted);
    }
    boolean sameKey =
        wanted.ownKey() && wanted.groupedBy().getFirst().equals(source.groupedBy().getFirst());
    return (!source.ownKey() || sameKey)
        && wanted.inSlots(Slots.ALL).followsFrom(source.inSlots(Slots.ALL));
  }

  /** Those that are divided by its own key, or else the others. */
  List<Rolled> rolled(boolean byOwnKey) {
    return rolled.values().stream()
        .filter(each -> each.layer.shape().ownKey() == byOwnKey)
        .toList();
  }

  private List<Rolled> over(long time) {
    return Rollups.LENGTHS.stream()
        .map(length -> rolled.get(Rollups.spanOf(time, length)))
        .filter(Objects::nonNull)
        .toList();
  }

  private long unrolledAt(long time) {
    return ~over(time).stream().mapToLong(Rolled::slots).reduce(0, (a, b) -> a | b);
  }

  /** The entries that now hold the other rows which a build covers. Merges keep changing them. */
  List<Raw> rawIn(TableView table, StoredRollup build, long slots) {
    List<Raw> raw = new ArrayList<>();
    for (Bucket bucket : table.buckets(build.times())) {
      long start = bucket.start();
      List<Entry> covered = bucket.committedThrough(build.cutOf(start));
      add(covered, slots & unrolledAt(start), table, raw);
      for (Rolled old : over(start)) {
        int first = bucket.committedThrough(present(table, old.rollup).cutOf(start)).size();
        add(covered.subList(first, covered.size()), slots & old.slots, table, raw);
      }
    }
    return raw;
  }

  private static void add(List<Entry> entries, long slots, TableView table, List<Raw> out) {
    for (Entry entry : slots == 0 ? List.<Entry>of() : entries) {
      if ((entry.stored().summary().slotsBy(table.schema().keyColumn()) & slots) != 0) {
        out.add(new Raw(entry, slots));
      }
    }
  }

  private static StoredRollup present(TableView table, StoredRollup old) {
    StoredRollup now = table.rollups().builtIndex().find(old.span());
    if (now == null || now.cut() != old.cut() || !now.holes().isEmpty()) {
      throw new VarveException(ErrorCode.CANCELLED, "A rollup that the build reads has changed");
    }
    return now;
  }
}
