package io.varve.cli.node;

import io.varve.base.Affinity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Keeps the nodes of a zone that {@code varve start} brings back from starving the others on their
 * machine. Until they are ready they share a quarter of the cores, and give way on those too. See
 * journal/gentle-starts.md.
 */
public final class GentleStart {
  /** Set when this process's session is not its user's, but only that of the node being started. */
  private static final String OWN_SESSION = "varve.ownSession";

  /** The cores that {@code bin/varve} was given, and those of them that it kept to. */
  private static final String ALL_CORES = "varve.allCores";

  private static final String START_CORES = "varve.startCores";

  /** Linux shares busy cores equally among sessions, and weighs threads only within one. */
  private static final Path NICENESS = Path.of("/proc/self/autogroup");

  /** Without privilege, a machine allows ten changes a second. */
  private static final Duration RETRY = Duration.ofMillis(100);

  private static final int TRIES = 50;

  /** In a container, the JVM counts its cores again only after 20 ms. */
  private static final Duration COUNT_REMEMBERED = Duration.ofMillis(25);

  private GentleStart() {}

  /**
   * For a launcher, which {@code bin/varve} has begun on few cores if its cluster has zones. Gives
   * what {@code measure} finds while the process has them all for a moment.
   */
  public static <T> T begin(Supplier<T> measure) {
    // The script tries only once. A 28th of the cluster's share is about that of one of its nodes.
    setNiceness("15");
    keepTo(ALL_CORES);
    T whole = measure.get();
    keepTo(START_CORES);
    return whole;
  }

  /** What a node must be told, if it is started after {@link #begin}. */
  public static List<String> nodeOptions() {
    return Stream.of(OWN_SESSION, ALL_CORES)
        .filter(name -> System.getProperty(name) != null)
        .map(name -> "-D" + name + "=" + System.getProperty(name))
        .toList();
  }

  /** Most of a store's or a router's compiling comes after it listens. */
  static void endOnce(BooleanSupplier ready) {
    if (!nodeOptions().isEmpty()) {
      Thread.startVirtualThread(() -> {
        while (!ready.getAsBoolean()) {
          LockSupport.parkNanos(RETRY.toNanos());
        }
        keepTo(ALL_CORES);
        setNiceness("0");
      });
    }
  }

  private static void keepTo(String property) {
    String cores = System.getProperty(property);
    if (cores != null) {
      Affinity.set(cores);
      LockSupport.parkNanos(COUNT_REMEMBERED.toNanos());
    }
  }

  private static void setNiceness(String niceness) {
    for (int left = Boolean.getBoolean(OWN_SESSION) && Files.isWritable(NICENESS) ? TRIES : 0;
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
