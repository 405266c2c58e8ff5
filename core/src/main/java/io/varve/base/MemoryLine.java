package io.varve.base;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Makes work wait for its bytes, in the order of its coming. Work that needs more than there is
 * goes alone. Safe for many threads.
 */
public final class MemoryLine {
  /** One piece of work's wait, and then its bytes. */
  public final class Place implements AutoCloseable {
    private final CompletableFuture<@Nullable Void> admitted = new CompletableFuture<>();
    private final long bytes;
    private boolean holds;

    private Place(long bytes) {
      this.bytes = bytes;
    }

    /** It never ends if the place is closed first. */
    public CompletableFuture<@Nullable Void> admitted() {
      return admitted;
    }

    @Override
    public void close() {
      change(() -> {
        waiting.remove(this);
        taken -= holds ? bytes : 0;
        holds = false;
      });
    }
  }

  private final long capacity;
  private final SequencedSet<Place> waiting = new LinkedHashSet<>();
  private long taken;

  public MemoryLine(long capacity) {
    this.capacity = capacity;
  }

  public Place join(long bytes) {
    Place place = new Place(bytes);
    change(() -> waiting.add(place));
    return place;
  }

  private void change(Runnable change) {
    List<Place> admitted = new ArrayList<>();
    synchronized (this) {
      change.run();
      while (!waiting.isEmpty() && (taken == 0 || taken + waiting.getFirst().bytes <= capacity)) {
        Place next = waiting.removeFirst();
        next.holds = true;
        taken += next.bytes;
        admitted.add(next);
      }
    }
    admitted.forEach(place -> place.admitted.complete(null));
  }
}
