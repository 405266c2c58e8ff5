package io.varve.cli.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Linux shares busy cores equally among sessions, and each node that {@code varve start} starts has
 * its own. So the nodes of one zone, as they warm up, would leave all the others a small part.
 */
public final class SessionShare {
  /** Set when this process's session is not its user's, but only that of the node being started. */
  public static final String OWN = "varve.ownSession";

  private static final Path NICENESS = Path.of("/proc/self/autogroup");

  /** Without privilege, a machine allows ten changes a second. */
  private static final Duration RETRY = Duration.ofMillis(100);

  private static final int TRIES = 50;

  private SessionShare() {}

  /** To a 28th of the running cluster's share, which is about that of one of its nodes. */
  public static void lower() {
    set("15");
  }

  static void restore() {
    set("0");
  }

  private static void set(String niceness) {
    for (int left = Boolean.getBoolean(OWN) && Files.isWritable(NICENESS) ? TRIES : 0;
        left > 0;
        left--) {
      try {
        Files.writeString(NICENESS, niceness, StandardOpenOption.WRITE);
        return;
      } catch (IOException tooSoon) {
        LockSupport.parkNanos(RETRY.toNanos());
      }
    }
  }
}
