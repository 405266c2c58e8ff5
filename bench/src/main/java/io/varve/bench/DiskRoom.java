package io.varve.bench;

import io.varve.bench.rig.Processes;
import java.io.File;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Holds the load of history back while the disk is nearly full. The inputs of a merge stay for
 * minutes, so a fast load takes several times the room that it needs in the end.
 */
final class DiskRoom {
  private static final long RESERVE_BYTES = 15L << 30;
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  private final File dir;
  private final long reserve;
  private final PrintWriter out;

  DiskRoom(Path dir, PrintWriter out) {
    this.dir = dir.toFile();
    this.reserve = Math.min(RESERVE_BYTES, this.dir.getUsableSpace() / 4);
    this.out = out;
  }

  synchronized void await() {
    if (dir.getUsableSpace() < reserve) {
      long start = System.nanoTime();
      Processes.await("room in " + dir, PATIENCE, () -> dir.getUsableSpace() >= reserve);
      out.printf(
          "the load waited %.1f s for room on the disk%n", (System.nanoTime() - start) / 1e9);
    }
  }
}
