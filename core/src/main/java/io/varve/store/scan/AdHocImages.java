package io.varve.store.scan;

import io.varve.base.ErrorCode;
import io.varve.base.MemoryLine;
import io.varve.base.VarveException;
import io.varve.cluster.api.ScanRequest;
import io.varve.query.exec.MemoryPool;
import io.varve.query.exec.QueryMemory;
import io.varve.schema.ShardRange;
import io.varve.store.image.TableImage;
import io.varve.timeline.TableView;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Makes the images of the views that come with requests, within the memory for queries.
 *
 * <p>A view stays encoded until there is room for its image, and requests that bring the same one
 * share that image. Safe for many threads.
 */
final class AdHocImages {
  /** What a decoded view and its image take, for each byte of the encoded one. */
  private static final int GROWTH = 8;

  /** Encoded views may take this share of the pool, and their images the next. */
  private static final int ENCODED_SHARE = 4;

  private static final int IMAGES_SHARE = 3;

  /** An image may exceed the pool by this much, and goes alone then. That is half of the heap. */
  private static final int LARGEST_IN_POOLS = 2;

  /** These wait behind no large one, as few scans at a time have a place for them. */
  private static final long SMALL_BYTES = 1 << 20;

  private static final class Key {
    final byte[] view;
    final ShardRange range;
    private final int hash;

    Key(byte[] view, ShardRange range) {
      this.view = view;
      this.range = range;
      hash = 31 * Arrays.hashCode(view) + range.hashCode();
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Key key && range.equals(key.range) && Arrays.equals(view, key.view);
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }

  /** One view's image, from the first request that brings it until the last has ended. */
  private final class Shared {
    final Key key;
    final QueryMemory memory = pool.open();
    final CompletableFuture<TableImage> image = new CompletableFuture<>();
    MemoryLine.@Nullable Place place;
    boolean begun;
    int users;

    Shared(Key key) {
      this.key = key;
    }
  }

  /** One request's hold on its view. */
  final class Use implements AutoCloseable {
    private final Shared shared;
    private final QueryMemory memory;

    private Use(Shared shared, QueryMemory memory) {
      this.shared = shared;
      this.memory = memory;
    }

    /** Waits for room, unless another request has asked already. Call it before {@link #close}. */
    CompletableFuture<TableImage> image() {
      begin(shared);
      return shared.image;
    }

    @Override
    public void close() {
      memory.close();
      if (leave(shared)) {
        shared.memory.close();
        if (shared.place != null) {
          shared.place.close();
        }
      }
    }
  }

  private final MemoryPool pool;
  private final MemoryLine room;
  private final Executor threads;
  private final BiFunction<ShardRange, TableView, TableImage> maker;
  private final Map<Key, Shared> inUse = new HashMap<>();
  private long encodedBytes;

  AdHocImages(
      MemoryPool pool, Executor threads, BiFunction<ShardRange, TableView, TableImage> maker) {
    this.pool = pool;
    this.threads = threads;
    this.maker = maker;
    room = new MemoryLine(pool.capacity() / IMAGES_SHARE);
  }

  /** Throws {@code OVERLOADED} or {@code TOO_LARGE} if there is no room even to wait. */
  Use open(byte[] view, ShardRange range) {
    if (imageBytesOf(view) > LARGEST_IN_POOLS * pool.capacity()) {
      throw new VarveException(
          ErrorCode.TOO_LARGE,
          "The list of the segments that this query reads needs about %d MiB on a store, which is over twice its query.memoryBytes. Ask for a shorter time."
              .formatted(imageBytesOf(view) >> 20));
    }
    Use use = new Use(join(new Key(view, range)), pool.open());
    try {
      use.memory.hold(view.length);
    } catch (VarveException full) {
      use.close();
      throw full;
    }
    return use;
  }

  private static long imageBytesOf(byte[] view) {
    return (long) GROWTH * view.length;
  }

  private synchronized Shared join(Key key) {
    if (encodedBytes > 0
        && encodedBytes + key.view.length > pool.capacity() / ENCODED_SHARE
        && (imageBytesOf(key.view) > SMALL_BYTES
            || encodedBytes > pool.capacity() / IMAGES_SHARE)) {
      throw new VarveException(
          ErrorCode.OVERLOADED,
          "Too many queries on snapshots, locks or lost shards wait for a store's memory. Try again shortly.");
    }
    encodedBytes += key.view.length;
    Shared shared = inUse.computeIfAbsent(key, Shared::new);
    shared.users++;
    return shared;
  }

  /** Tells whether that was its last user. */
  private synchronized boolean leave(Shared shared) {
    encodedBytes -= shared.key.view.length;
    if (--shared.users == 0) {
      inUse.remove(shared.key, shared);
    }
    return shared.users == 0;
  }

  private void begin(Shared shared) {
    long bytes = imageBytesOf(shared.key.view);
    CompletableFuture<?> admitted;
    synchronized (this) {
      if (shared.begun) {
        return;
      }
      shared.begun = true;
      shared.place = bytes > SMALL_BYTES ? room.join(bytes) : null;
      admitted =
          shared.place == null ? CompletableFuture.completedFuture(true) : shared.place.admitted();
    }
    var _ =
        admitted
            .thenApplyAsync(_ -> make(shared, bytes), threads)
            .whenComplete((image, failure) -> {
              if (failure == null) {
                shared.image.complete(image);
              } else {
                forget(shared);
                shared.image.completeExceptionally(failure);
              }
            });
  }

  /** A later request must not inherit a failure. */
  private synchronized void forget(Shared shared) {
    inUse.remove(shared.key, shared);
  }

  private TableImage make(Shared shared, long bytes) {
    shared.memory.hold(Math.min(bytes, pool.capacity() / IMAGES_SHARE));
    return maker.apply(shared.key.range, ScanRequest.View.of(shared.key.view).table());
  }
}
