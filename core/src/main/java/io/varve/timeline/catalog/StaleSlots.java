package io.varve.timeline.catalog;

import io.varve.timeline.StoredRollup;
import io.varve.timeline.StoredRollup.Layer;
import io.varve.timeline.StoredSegment;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Divides a rollup into the files that a change of some slots' rows leaves right, and the rest. */
final class StaleSlots {
  private final StoredRollup rollup;
  private final int keyColumn;
  private final Set<String> lostObjects = new HashSet<>();
  private long slots;

  /**
   * An object goes whole, since it may hold erased rows. So the slots of its other files go too.
   */
  StaleSlots(StoredRollup rollup, int keyColumn, long changed) {
    this.rollup = rollup;
    this.keyColumn = keyColumn;
    slots = changed;
    for (int known = -1; known < lostObjects.size(); ) {
      known = lostObjects.size();
      rollup.layers().forEach(this::loseObjects);
      rollup.layers().stream()
          .filter(this::hasKey)
          .flatMap(layer -> filesOf(layer, true).files().stream())
          .forEach(file -> slots |= file.summary().slots());
    }
  }

  private void loseObjects(Layer layer) {
    for (StoredSegment file : layer.files()) {
      if (!hasKey(layer) || (file.summary().slots() & slots) != 0) {
        lostObjects.add(file.file().key());
      }
    }
  }

  StoredRollup kept() {
    return rollup
        .withStaleSlots(slots)
        .withLayers(
            rollup.layers().stream()
                .filter(this::hasKey)
                .map(each -> filesOf(each, false))
                .toList());
  }

  StoredRollup lost() {
    return rollup.withLayers(rollup.layers().stream().map(each -> filesOf(each, true)).toList());
  }

  private Layer filesOf(Layer layer, boolean lost) {
    List<StoredSegment> files =
        layer.files().stream()
            .filter(each -> lostObjects.contains(each.file().key()) == lost)
            .toList();
    return new Layer(layer.shape(), files);
  }

  private boolean hasKey(Layer layer) {
    return layer.shape().followsKey(keyColumn);
  }
}
