package io.varve.store;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.varve.cluster.api.Probe;
import io.varve.segment.IdentitySearch;
import io.varve.segment.Segment;
import io.varve.segment.bytes.WantedPages;
import io.varve.store.cache.CachedSegment;
import io.varve.store.cache.SegmentCache;
import io.varve.store.cache.Wave;
import io.varve.store.env.StoreEnv;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Answers {@link Probe probes} from the segment cache, which fetches what it lacks. */
final class ProbeService {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** A seal's files of this size share an object, and are fetched whole with one request. */
  private static final long SMALL_BYTES = 256 << 10;

  /** So many files are worth a thread of their own, which mostly waits for the disk. */
  private static final int FILES_A_LANE = 16;

  private static final String TENANT = "probes";

  private record Need(int index, CachedSegment file, IdentitySearch search) implements Wave.Need {
    @Override
    public void addPages(Segment segment, WantedPages pages) {
      search.want(segment, file.cells, pages);
    }

    void read(Segment segment, Probe.Found found) {
      found.files().set(index, search.find(segment, file.cells, found.rows()));
    }
  }

  private final SegmentCache cache;
  private final Executor threads;
  private final int lanes;
  private final LongAdder identities = new LongAdder();
  private final LongAdder cpuNanos = new LongAdder();

  ProbeService(StoreEnv env, SegmentCache cache) {
    this.cache = cache;
    lanes = env.lanes();
    threads = task -> env.fetchers().threads().execute(() -> runCounted(task));
  }

  void export(MeterRegistry metrics) {
    FunctionCounter.builder("varve.store.probed.rows", identities, LongAdder::sum)
        .register(metrics);
    FunctionCounter.builder("varve.store.probe.cpu.seconds", cpuNanos, it -> it.doubleValue() / 1e9)
        .register(metrics);
  }

  CompletableFuture<Probe.Found> answer(Probe probe) {
    identities.add(probe.identities().rows());
    List<CachedSegment> files = probe.files().stream().map(cache::holdAhead).toList();
    List<CachedSegment> small =
        IntStream.range(0, files.size())
            .filter(i -> probe.files().get(i).file().length() <= SMALL_BYTES)
            .mapToObj(files::get)
            .filter(file -> file.segment == null)
            .toList();
    return CompletableFuture.completedFuture(small)
        .thenComposeAsync(cache::loadUnlessMany, threads)
        .thenApplyAsync(_ -> new IdentitySearch(probe.identities(), probe.columns()), threads)
        .thenCompose(search -> search(search, files))
        .whenComplete((_, _) -> files.forEach(cache::releaseAhead));
  }

  private CompletableFuture<Probe.Found> search(IdentitySearch search, List<CachedSegment> files) {
    int count = Math.clamp(files.size() / FILES_A_LANE, 1, lanes);
    CompletableFuture<Probe.Found> all = CompletableFuture.completedFuture(Probe.Found.nothing());
    for (int lane = 0; lane < count; lane++) {
      List<Need> needs =
          IntStream.iterate(lane, i -> i < files.size(), i -> i + count)
              .mapToObj(i -> new Need(i, files.get(i), search))
              .toList();
      Probe.Found found = Probe.Found.nothing();
      all =
          all.thenCombine(
              CompletableFuture.supplyAsync(() -> readWhole(needs, found), threads)
                  .thenCompose(rest -> readInWaves(rest, found)),
              Probe.Found::and);
    }
    return all;
  }

  /** Reads the files that are wholly cached, and gives the others. */
  private static List<Need> readWhole(List<Need> needs, Probe.Found found) {
    List<@Nullable Segment> cached = new ArrayList<>();
    needs.forEach(need -> cached.add(need.file.segment));
    return read(needs, cached, found);
  }

  private CompletableFuture<Probe.Found> readInWaves(List<Need> needs, Probe.Found found) {
    if (needs.isEmpty()) {
      return CompletableFuture.completedFuture(found);
    }
    return cache
        .fetch(needs, TENANT, needs.size(), () -> {})
        .thenApplyAsync(
            wave -> {
              try (wave) {
                return read(needs, wave.segments(), found);
              }
            },
            threads)
        .thenCompose(rest -> readInWaves(rest, found));
  }

  private static List<Need> read(
      List<Need> needs, List<@Nullable Segment> ready, Probe.Found found) {
    List<Need> rest = new ArrayList<>();
    for (int i = 0; i < needs.size(); i++) {
      Segment segment = i < ready.size() ? ready.get(i) : null;
      if (segment == null) {
        rest.add(needs.get(i));
      } else {
        needs.get(i).read(segment, found);
      }
    }
    return rest;
  }

  private void runCounted(Runnable task) {
    long start = THREADS.getCurrentThreadCpuTime();
    task.run();
    cpuNanos.add(THREADS.getCurrentThreadCpuTime() - start);
  }
}
