package io.varve.input;

import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.schema.ColumnSchema;
import io.varve.base.Pools;
import io.varve.base.VarveException;
import java.io.Closeable;
import java.util.Collection;
import java.util.LongSummaryStatistics;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;

/**
 * Keeps the Parquet library within the heap. It counts pages and not bytes, and a page may be a
 * column of a whole row group, as DuckDB writes it.
 *
 * @param threads how many may inflate a file's pages
 * @param bytes about the most that they hold
 */
record ParquetMemory(int threads, long bytes) {
  private static final long HEAP = Runtime.getRuntime().maxMemory();
  private static final int SHARED_MEBIBYTES = Math.toIntExact((HEAP / 3) >> 20);

  /** Files with large pages take turns. */
  private static final Semaphore SHARED = new Semaphore(SHARED_MEBIBYTES, true);

  /** Has it hold one inflated page of a column at a time. Call it before the first read. */
  static void limitReadAhead() {
    System.setProperty("hardwood.internal.maxOutstanding", "1");
  }

  /** Each thread that inflates pages keeps a buffer for the largest that it has met. */
  static ParquetMemory of(FileMetaData file, Collection<ColumnSchema> columns) {
    LongSummaryStatistics pages =
        columns.stream().mapToLong(column -> largestChunk(file, column)).summaryStatistics();
    long largest = Math.max(1, pages.getMax());
    int threads = Math.clamp(HEAP / 8 / largest, 1, Math.clamp(columns.size(), 1, Pools.CORES));
    return new ParquetMemory(threads, Math.clamp(2 * pages.getSum() + threads * largest, 0, HEAP));
  }

  private static long largestChunk(FileMetaData file, ColumnSchema column) {
    return file.rowGroups().stream()
        .map(group -> group.columns().get(column.columnIndex()).metaData())
        .mapToLong(ColumnMetaData::totalUncompressedSize)
        .reduce(0, Math::max);
  }

  /** Waits until other files leave room. */
  Closeable reserve() {
    int mebibytes = Math.clamp(bytes >> 20, 0, SHARED_MEBIBYTES);
    SHARED.acquireUninterruptibly(mebibytes);
    return () -> SHARED.release(mebibytes);
  }

  static boolean ranOut(Throwable failure) {
    return Stream.iterate(failure, cause -> cause != null, Throwable::getCause)
        .anyMatch(OutOfMemoryError.class::isInstance);
  }

  static VarveException refusal() {
    return VarveException.badInput(
        "its row groups are too large for a heap of %d MiB: write it with smaller ones, or raise -Xmx in VARVE_JAVA_OPTS_CLIENT"
            .formatted(HEAP >> 20));
  }
}
