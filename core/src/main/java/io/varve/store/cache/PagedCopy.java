package io.varve.store.cache;

import io.varve.segment.bytes.PageSets;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;

/** A local copy of a segment that can gain and lose pages. Safe for many threads. */
public interface PagedCopy {
  /** Those that it has now. The set never changes, and nor may the caller change it. */
  BitSet pages();

  /** Asks object storage for some pages, with one request. It does not block. */
  CompletableFuture<byte[]> request(PageSets.Run run);

  /** Checks and keeps the pages that a request has brought. It blocks. */
  void add(PageSets.Run run, byte[] bytes);

  /** Gives up some pages, and tells whether their disk is free. If not, remove the whole copy. */
  boolean drop(BitSet pages);
}
