package io.varve.cli.node;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the file that a launcher made this process's output. The JVM writes its own last words
 * there too, through a descriptor that can't be reopened, so the file is copied and then emptied.
 */
public record LogRotation(Path log, long maxBytes) {
  /** The system property that names the file. */
  public static final String FILE = "varve.log";

  private static final Logger LOG = LoggerFactory.getLogger(LogRotation.class);
  private static final long MAX_BYTES = 16 << 20;
  private static final Duration CHECK_EVERY = Duration.ofSeconds(2);

  static void startIfAsked() {
    String file = System.getProperty(FILE);
    if (file != null) {
      var rotation = new LogRotation(Path.of(file), MAX_BYTES);
      Thread.ofPlatform().daemon().name("log-rotation").start(rotation::watch);
    }
  }

  private void watch() {
    try {
      while (true) {
        rotateIfFull();
        LockSupport.parkNanos(CHECK_EVERY.toNanos());
      }
    } catch (NoSuchFileException _) {
      LOG.info("{} has been moved or deleted, and is no longer rotated", log);
    } catch (IOException e) {
      LOG.warn("Cannot rotate {}, which will grow until this node restarts: {}", log, e.toString());
    }
  }

  void rotateIfFull() throws IOException {
    if (Files.size(log) <= maxBytes) {
      return;
    }
    // A print takes this lock, so no line falls between the copy and the cut.
    synchronized (System.err) {
      try (FileChannel file = FileChannel.open(log, StandardOpenOption.WRITE)) {
        keepCopy();
        file.truncate(0);
      }
    }
  }

  /** On a full disk, freeing the space matters more than the old lines. */
  private void keepCopy() {
    try {
      Files.copy(log, Path.of(log + ".1"), StandardCopyOption.REPLACE_EXISTING);
    } catch (IOException e) {
      LOG.warn("Dropping older lines of {}: {}", log, e.toString());
    }
  }
}
