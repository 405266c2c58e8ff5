package io.varve.store.layout;

import io.varve.schema.Granularity;
import io.varve.store.image.Shelf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A layout's summaries within one shelf. No file is in two. Safe for many threads. */
@SuppressWarnings("ReferenceEquality") // A shelf that did not change is the same object.
final class ShelfSummaries {
  private final List<Summary> summaries;
  private final Granularity bucket;

  // Queries are on the last few commits. A race only repeats the work.
  private volatile @Nullable ShelfCover latest;
  private volatile @Nullable ShelfCover before;

  ShelfSummaries(List<Summary> summaries, Granularity bucket) {
    this.summaries = List.copyOf(summaries);
    this.bucket = bucket;
  }

  ShelfCover coverOf(Shelf shelf) {
    ShelfCover first = latest;
    if (first != null && first.shelf() == shelf) {
      return first;
    }
    ShelfCover second = before;
    if (second != null && second.shelf() == shelf) {
      return second;
    }
    ShelfCover made = ShelfCover.of(shelf, summaries, bucket);
    before = first;
    latest = made;
    return made;
  }
}
