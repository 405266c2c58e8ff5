package io.varve.client;

import io.varve.client.FileBatches.Batch;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CancellationException;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A file's batches, read on another thread while their taker is busy or waits for the cluster. */
final class ReadAhead implements AutoCloseable {
  private final InFlight<Boolean> reading = new InFlight<>(1, _ -> {});
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition changed = lock.newCondition();
  private final Deque<Batch> ready = new ArrayDeque<>();
  private volatile long roomBytes;
  private long heldBytes;
  private boolean ended;
  private boolean closed;

  /** With no room, the reading waits until each batch has been dealt with. */
  ReadAhead(long roomBytes) {
    this.roomBytes = roomBytes;
  }

  void start(Consumer<Consumer<Batch>> read) {
    reading.start(() -> {
      try {
        read.accept(this::put);
        return true;
      } finally {
        change(() -> ended = true);
      }
    });
  }

  void narrow(long mostBytes) {
    roomBytes = Math.min(roomBytes, mostBytes);
  }

  /** Hands over all the batches in order, and then throws what ended the reading, if anything. */
  void forEach(Consumer<Batch> taker) {
    for (Batch next = take(); next != null; next = take()) {
      int bytes = next.body().length;
      taker.accept(next);
      change(() -> heldBytes -= bytes);
    }
    reading.finish();
  }

  private void put(Batch batch) {
    change(() -> {
      ready.add(batch);
      heldBytes += batch.body().length;
      changed.signalAll();
      while (heldBytes > Math.max(0, roomBytes) && !closed) {
        changed.awaitUninterruptibly();
      }
      if (closed) {
        throw new CancellationException();
      }
    });
  }

  private @Nullable Batch take() {
    lock.lock();
    try {
      while (ready.isEmpty() && !ended) {
        changed.awaitUninterruptibly();
      }
      return ready.poll();
    } finally {
      lock.unlock();
    }
  }

  private void change(Runnable step) {
    lock.lock();
    try {
      step.run();
      changed.signalAll();
    } finally {
      lock.unlock();
    }
  }

  /** Returns once the reading has stopped, and holds no memory. */
  @Override
  public void close() {
    change(() -> closed = true);
    reading.close();
    ready.clear();
  }
}
