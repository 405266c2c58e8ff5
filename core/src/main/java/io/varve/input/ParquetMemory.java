package io.varve.input;

import io.varve.base.VarveException;
import java.util.concurrent.Semaphore;
import java.util.function.LongConsumer;

/**
 * Keeps a command's reading of Parquet within its heap. A page may be a column of a whole row
 * group, as DuckDB writes it.
 */
final class ParquetMemory implements RowFile.Memory, AutoCloseable {
  private static final long HEAP = Runtime.getRuntime().maxMemory();
  private static final int SHARED_MEBIBYTES = Math.toIntExact((HEAP / 3) >> 20);

  /** Files with large pages take turns. */
  private static final Semaphore SHARED = new Semaphore(SHARED_MEBIBYTES, true);

  /**
   * Encoded pages can spell far more than the footer's sizes show. One file at a time may go past
   * what the others leave. It waits for nothing more, so those that wait for it get their turn.
   */
  private static final Semaphore OVERDRAFT = new Semaphore(1, true);

  private final LongConsumer onHold;
  private int mebibytes;
  private boolean overdrawn;

  /** For one file. {@code onHold} hears about how many bytes its pages will hold. */
  ParquetMemory(LongConsumer onHold) {
    this.onHold = onHold;
  }

  /** Waits until other files leave room. */
  @Override
  public void reserve(long bytes) {
    mebibytes = Math.clamp(bytes >> 20, 0, SHARED_MEBIBYTES);
    SHARED.acquireUninterruptibly(mebibytes);
    onHold.accept(Math.clamp(bytes, 0, HEAP));
  }

  @Override
  public void close() {
    SHARED.release(mebibytes);
    OVERDRAFT.release(overdrawn ? 1 : 0);
  }

  @Override
  public void hold(long bytes) {
    int more = Math.toIntExact(bytes >> 20) - mebibytes;
    if (more <= 0) {
      return;
    }
    onHold.accept(bytes);
    if (SHARED.tryAcquire(more)) {
      mebibytes += more;
    } else if (!overdrawn) {
      OVERDRAFT.acquireUninterruptibly();
      overdrawn = true;
    }
  }

  @Override
  public long limit() {
    return HEAP;
  }

  @Override
  public VarveException refusal() {
    return VarveException.badInput(
        "its row groups are too large for a heap of %d MiB: write it with smaller ones, or raise -Xmx in VARVE_JAVA_OPTS_CLIENT"
            .formatted(HEAP >> 20));
  }
}
