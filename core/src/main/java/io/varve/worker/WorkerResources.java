package io.varve.worker;

import io.varve.base.Pools;
import io.varve.base.Suspects;
import io.varve.base.ThreadLoop;
import io.varve.cluster.api.StoreApi;
import io.varve.cluster.api.Warming;
import io.varve.cluster.link.MetaClient;
import io.varve.cluster.node.NodeContext;
import io.varve.timeline.Timeline;
import io.varve.worker.env.ScratchFolder;
import io.varve.worker.env.WorkerContext;
import io.varve.worker.env.WorkerMetrics;
import io.varve.worker.env.WorkerPool;
import io.varve.worker.job.ReaderLane;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;

/** The real threads, memory and scratch folder behind a {@link WorkerContext}. */
final class WorkerResources {
  /** A worker reads from each task's pack once a second. At 25 ms a read, this serves 1,280. */
  private static final int FETCH_THREADS = 32;

  final ThreadLoop loop = new ThreadLoop("worker");
  final HeapShares shares;
  private final List<ExecutorService> pools = new CopyOnWriteArrayList<>();
  private final NodeContext node;
  private final MetaClient meta;
  private final long pageBytes;
  private final int cores;

  /** Tiers and jobs share one part of the heap, and take turns if there is no room for all. */
  private final Semaphore room;

  WorkerResources(NodeContext node, MetaClient meta, long heap, long pageBytes, int cores) {
    this.node = node;
    this.meta = meta;
    this.pageBytes = pageBytes;
    this.cores = cores;
    int affordable = HeapShares.affordableThreads(heap, cores);
    shares = HeapShares.of(heap, cores, node.config().setting("worker.threads", affordable));
    room = new Semaphore(shares.heavyThreads(), true);
  }

  WorkerContext context(Suspects suspects) {
    int tiers = Math.min(shares.heavyThreads(), cores);
    int jobs = shares.heavyThreads() - 1;
    Path scratch = emptyFolder(node.config().dataDir().resolve("scratch"));
    return new WorkerContext(
        loop,
        new SecureRandom(),
        meta,
        meta.session(),
        node.objects(),
        this::warm,
        newPool(Pools::fixed, "merge", shares.promptThreads()),
        newPool(Pools::fixed, "tier", tiers).within(room),
        newPool(Pools::patient, "job", jobs).within(room),
        newPool(Pools::fixed, "fetch", FETCH_THREADS),
        new ScratchFolder(scratch, scratch.toFile()::getUsableSpace, pageBytes),
        shares.capacity(),
        WorkerMetrics.in(node.metrics()),
        suspects);
  }

  ReaderLane readerLane() {
    long seconds =
        node.config()
            .setting("worker.readerExportSeconds", ReaderLane.USUAL_TIME_LIMIT.toSeconds());
    return new ReaderLane(
        newPool(Pools::patient, "reader-export", 1).within(room),
        Duration.ofSeconds(Math.clamp(seconds, 1, Integer.MAX_VALUE)));
  }

  void close() {
    loop.close();
    pools.forEach(ExecutorService::shutdownNow);
  }

  private CompletableFuture<?> warm(StoreApi.Warm segments, CompletableFuture<?> overdue) {
    Timeline timeline = Objects.requireNonNullElse(meta.feed().current(), Timeline.EMPTY);
    return Warming.of(node.rpc(), timeline, segments, overdue);
  }

  private WorkerPool newPool(
      BiFunction<String, Integer, ExecutorService> kind, String name, int threads) {
    ExecutorService pool = kind.apply(name, threads);
    pools.add(pool);
    return new WorkerPool(pool, threads);
  }

  /** Removes the downloads that a crash cut short. */
  private static Path emptyFolder(Path folder) {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(Files.createDirectories(folder))) {
      for (Path file : files) {
        Files.delete(file);
      }
      return folder;
    } catch (IOException failure) {
      throw new UncheckedIOException("Cannot prepare " + folder, failure);
    }
  }
}
