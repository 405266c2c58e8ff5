package io.varve.bench.rig;

import java.io.File;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Holds the load of history back while the disk is nearly full. The inputs of a merge stay for
 * minutes, so a fast load takes several times the room that it needs in the end.
 */
public final class DiskRoom {
  private static final long RESERVE_BYTES = 15L << 30;
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  private final File dir;
  private final long reserve;
  private final PrintWriter out;

  public DiskRoom(Path dir, PrintWriter out) {
    this.dir = dir.toFile();
    this.reserve = Math.min(RESERVE_BYTES, this.dir.getUsableSpace() / 4);
    this.out = out;
  }

  public void await() {
    await(reserve);
  }

  public synchronized void await(long bytes) {
    if (dir.getUsableSpace() < bytes) {
      long start = System.nanoTime();
      Processes.await("room in " + dir, PATIENCE, () -> dir.getUsableSpace() >= bytes);
      out.printf("waited %.1f s for room on the disk%n", (System.nanoTime() - start) / 1e9);
    }
  }
}
