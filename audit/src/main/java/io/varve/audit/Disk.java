package io.varve.audit;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;

/** What can happen to a node's disk. */
final class Disk {
  private Disk() {}

  static void wipe(Node node) {
    Tasks.run("rm", "-rf", node.data.toString());
  }

  static boolean hasCopy(Node node) {
    return Files.exists(Path.of(node.data + ".old"));
  }

  /** Copies the folder of a running node, so files may vanish meanwhile and cp may complain. */
  static void takeCopy(Node node) {
    Tasks.run("rm", "-rf", node.data + ".old");
    Tasks.attempt(List.of("cp", "-a", node.data.toString(), node.data + ".old"));
  }

  static void rollBack(Node node) {
    wipe(node);
    Tasks.run("cp", "-a", node.data + ".old", node.data.toString());
  }

  /**
   * Changes bytes in half of the files, shortens a tenth, and deletes a tenth. Returns how many.
   */
  static int damage(Node node, Random random) {
    int damaged = 0;
    for (String name :
        Tasks.attempt(List.of("find", node.data.toString(), "-type", "f", "-size", "+0"))
            .output()
            .lines()
            .toList()) {
      int fate = random.nextInt(10);
      if (fate < 7 && Files.exists(Path.of(name))) {
        damaged++;
        try (RandomAccessFile file = new RandomAccessFile(name, "rw")) {
          switch (fate) {
            case 0 -> Files.deleteIfExists(Path.of(name));
            case 1 -> file.setLength(file.length() / 2);
            default -> {
              for (long at = random.nextInt(64);
                  at < file.length();
                  at += random.nextInt(1, 200_000)) {
                file.seek(at);
                int old = file.read();
                file.seek(at);
                file.write(old ^ 1 << random.nextInt(8));
              }
            }
          }
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    }
    return damaged;
  }
}
