package io.varve.bench.report;

import io.varve.bench.load.Crew;
import io.varve.bench.rig.Rig;
import java.time.Duration;

/** Follows how much object storage and the stores' disks hold, from before the load to the end. */
public final class DiskWatch implements AutoCloseable {
  private static final Duration MIN_GAP = Duration.ofSeconds(2);

  /** A look at every file takes a core, so it rests for this many times as long. */
  private static final int REST_PER_LOOK = 30;

  private final Rig rig;
  private final Crew crew = new Crew();
  private long objects;
  private long stores;
  private long peakObjects;
  private long peakStores;

  public DiskWatch(Rig rig) {
    this.rig = rig;
    crew.repeat("disk", MIN_GAP, () -> crew.rest(look().multipliedBy(REST_PER_LOOK)));
  }

  public synchronized String now() {
    look();
    return "objects %d MiB, stores' disks %d MiB".formatted(objects >> 20, stores >> 20);
  }

  /** The figures, given the segments that are visible at the end. */
  public Report.Disk finish(Report.Storage settled) {
    crew.finish();
    look();
    double rows = Math.max(1, settled.rows());
    return new Report.Disk(
        settled.bytesPerRow(),
        objects / rows,
        stores / rows,
        peakObjects / rows,
        peakStores / rows);
  }

  @Override
  public void close() {
    crew.close();
  }

  private synchronized Duration look() {
    long start = System.nanoTime();
    objects = rig.objectBytes();
    stores = rig.storeBytes();
    peakObjects = Math.max(peakObjects, objects);
    peakStores = Math.max(peakStores, stores);
    return Duration.ofNanos(System.nanoTime() - start);
  }
}
