package io.varve.store.scan;

import io.varve.base.Clock;
import io.varve.base.Interval;
import io.varve.cluster.BucketArray;
import io.varve.schema.Granularity;
import io.varve.schema.Slots;
import io.varve.store.HeapCopies;
import io.varve.store.cache.CachedSegment;
import io.varve.store.image.BucketImage;
import io.varve.store.image.FileTiers;
import io.varve.store.image.HeldFile;
import io.varve.store.image.Shelf;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Times how a store picks the files of a one-key query over 720 hours. One file an hour has the
 * key's slot, and the rest are skipped.
 */
public final class PlanningMeasurement {
  private static final int HOURS = 720;
  private static final int QUERIES = 20_000;
  private static final long HOUR = Granularity.HOUR.millis();

  private PlanningMeasurement() {}

  public static void main(String[] args) {
    for (int filesAnHour : List.of(21, 1, 21, 209, 2084)) { // The first warms the JVM.
      BucketArray<Shelf> shelves = shelvesOf(filesAnHour);
      long[] nanos = new long[QUERIES];
      long picked = 0;
      for (int i = 0; i < QUERIES; i++) {
        long start = System.nanoTime();
        Interval all = new Interval(0, HOURS * HOUR);
        picked += new WindowFiles(shelves, Granularity.HOUR, all, Slots.only(0), null).all().size();
        nanos[i] = System.nanoTime() - start;
      }
      Arrays.sort(nanos);
      System.out.printf(
          "%,9d segments, %d picked: median %.1f microseconds%n",
          HOURS * filesAnHour, picked / QUERIES, nanos[QUERIES / 2] / 1e3);
    }
  }

  private static BucketArray<Shelf> shelvesOf(int filesAnHour) {
    AtomicLong ids = new AtomicLong();
    SortedMap<Long, Optional<BucketImage>> buckets = new TreeMap<>();
    for (long hour = 0; hour < HOURS; hour++) {
      long time = hour * HOUR;
      List<HeldFile> files =
          IntStream.range(0, filesAnHour)
              .mapToObj(i -> {
                var copy = new CachedSegment(HeapCopies.named("file", 1), ids.incrementAndGet());
                int slot = i == 0 ? 0 : 1 + i % (Slots.COUNT - 1);
                return new HeldFile(0, copy, Slots.only(slot), time, time, 1);
              })
              .toList();
      buckets.put(time, Optional.of(new BucketImage(0, files)));
    }
    return new FileTiers(Clock.SYSTEM, ids::incrementAndGet).with(buckets, Granularity.HOUR);
  }
}
