package io.varve.store;

import io.varve.objects.ObjectStore;
import io.varve.segment.Segment;
import io.varve.store.cache.DiskCopies;
import io.varve.store.cache.LocalCopies;
import io.varve.timeline.FileRef;
import java.lang.foreign.MemorySegment;

/** A store's copies of segments with no disk, verified as real ones are. */
public record HeapCopies(ObjectStore objects) implements LocalCopies {
  @Override
  public Segment open(FileRef file) {
    byte[] bytes = objects.get(file.key(), file.offset(), (int) file.length());
    return DiskCopies.verified(file, MemorySegment.ofArray(bytes));
  }

  @Override
  public void remove(FileRef file) {}
}
