package io.varve.worker.env;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.segment.bytes.PagePool;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A worker's folder for inputs that don't fit on the heap, and the memory through which they are
 * read. Tasks reserve room in turn, and together get at most half of what is free, since other
 * nodes may share the disk. Any thread may call it.
 */
public final class ScratchFolder {
  private static final int FREE_TO_RESERVED = 2;

  /** Lets about three passes run at once. */
  private static final int FREE_TO_PASS = 8;

  private static final int FREE_TO_SPILL = 4;

  /** One pass computes while another downloads. */
  private static final int PAGES_TO_PASS = 2;

  /** With less, not even one input of the usual size fits. */
  private static final long LEAST_FREE_BYTES = 64 << 20;

  /** Reserved bytes. */
  public interface Room {
    /** Gives them back, once their files are gone. */
    void release();
  }

  private record Request(long bytes, CompletableFuture<Room> room) {}

  private final Path folder;
  private final LongSupplier freeBytes;
  private final long pageBytes;
  private final PagePool pages;
  private final AtomicLong files = new AtomicLong();
  private final Deque<Request> waiting = new ArrayDeque<>();
  private long reserved;

  /** The latest request that did not fit, unless a later one did. */
  private volatile long refusedBytes;

  /** Takes an empty folder, and a way to ask how much of its disk is free just now. */
  public ScratchFolder(Path folder, LongSupplier freeBytes, long pageBytes) {
    this.folder = folder;
    this.freeBytes = freeBytes;
    this.pageBytes = pageBytes;
    pages = new PagePool(pageBytes);
  }

  /** What an operator must know of the disk, or the empty string. It may block. */
  public String problem() {
    long free = freeBytes.getAsLong();
    return free >= Math.max(LEAST_FREE_BYTES, refusedBytes)
        ? ""
        : "Its disk has only %d MiB free, so large merges and jobs fail. Free space in %s."
            .formatted(free >> 20, folder);
  }

  PagePool pages() {
    return pages;
  }

  /**
   * A name that no file has. The file must not be made ahead of its contents: ext4 sends a file to
   * the disk at once if it was truncated, and otherwise this one will be gone before its turn.
   */
  public Path newName() {
    return folder.resolve("segment-" + files.incrementAndGet());
  }

  /** The most that a task should reserve at a time. */
  public synchronized long passBytes() {
    return (freeBytes.getAsLong() + reserved) / FREE_TO_PASS;
  }

  /** The most that a grouping should put aside at a time. */
  public long spillBytes() {
    return freeBytes.getAsLong() / FREE_TO_SPILL;
  }

  /** The most that a task should need in the pages at a time. */
  public long passPageBytes() {
    return pageBytes / PAGES_TO_PASS;
  }

  /**
   * Waits for room. A request that is urgent or alone may have all that is free, and fails as
   * {@code UNAVAILABLE} if that is too little.
   */
  public CompletableFuture<Room> reserve(long bytes, boolean urgent) {
    Request request = new Request(bytes, new CompletableFuture<>());
    if (urgent || bytes == 0) {
      decide(request).run();
    } else {
      synchronized (this) {
        waiting.add(request);
      }
      admit();
    }
    return request.room();
  }

  private void admit() {
    for (Runnable answer; (answer = decideNext()) != null; ) {
      answer.run();
    }
  }

  private synchronized @Nullable Runnable decideNext() {
    Request next = waiting.peek();
    if (next == null
        || (reserved > 0 && reserved + next.bytes() > freeBytes.getAsLong() / FREE_TO_RESERVED)) {
      return null;
    }
    return decide(waiting.remove());
  }

  /** Returns the answer, which is to be given outside the lock. */
  private synchronized Runnable decide(Request request) {
    long free = freeBytes.getAsLong();
    if (request.bytes() > 0) {
      refusedBytes = request.bytes() > free ? request.bytes() : 0;
    }
    if (request.bytes() > free) {
      String message =
          "The worker must hold %,d bytes at once in %s, and only %,d are free"
              .formatted(request.bytes(), folder, free);
      return () ->
          request.room().completeExceptionally(new VarveException(ErrorCode.UNAVAILABLE, message));
    }
    reserved += request.bytes();
    return () -> request.room().complete(() -> release(request.bytes()));
  }

  private void release(long bytes) {
    synchronized (this) {
      reserved -= bytes;
    }
    admit();
  }
}
