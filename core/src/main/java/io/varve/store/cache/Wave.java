package io.varve.store.cache;

import io.varve.segment.Segment;
import io.varve.segment.bytes.WantedPages;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some files whose pages were fetched for a scan, and stay in the cache until this is closed, once.
 *
 * @param segments for each of the first so many needs, its segment, or null if it must wait for a
 *     later wave. The first never must.
 */
public record Wave(List<@Nullable Segment> segments, Runnable unpin) implements AutoCloseable {
  /** What pages are for. All the needs of one wave have the same. */
  public enum Purpose {
    QUERY,
    /**
     * A scan of many files, of which it lacks more than a few. Keeping some of its pages would
     * spare no query its wait, so they take no room from those that do.
     */
    LONG_SCAN,
    /** Queries that have yet to come. */
    AHEAD
  }

  /** What a scan will read of one file. */
  public interface Need {
    CachedSegment file();

    /**
     * Adds its pages, as far as the local ones tell. One thread at a time calls this for all of a
     * wave's needs.
     */
    void addPages(Segment segment, WantedPages pages);

    default Purpose purpose() {
      return Purpose.QUERY;
    }
  }

  @Override
  public void close() {
    unpin.run();
  }
}
