package io.varve.base;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** What it takes for a change on disk to survive a power cut. */
public final class Durable {
  private Durable() {}

  /** Syncs a file's contents, or the names in a folder. */
  public static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
