package io.varve.bench.chaos;

import io.varve.bench.rig.LocalCluster.Node;
import io.varve.bench.rig.Processes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;

/** Keeps one older copy of each node's data folder under {@code copies}. */
record Disks(Path copies) {
  boolean hasCopy(Node node) {
    return Files.exists(copies.resolve(node.name()));
  }

  /** Copies file by file, as {@code cp -r} would, so a running node's copy may be torn. */
  void takeCopy(Node node) {
    replace(copies.resolve(node.name()), node.dataDir());
  }

  void rollBack(Node node) {
    replace(node.dataDir(), copies.resolve(node.name()));
  }

  void wipe(Node node) {
    Processes.deleteTree(node.dataDir());
  }

  private static void replace(Path target, Path source) {
    Processes.deleteTree(target);
    try {
      Files.walkFileTree(
          source,
          new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult preVisitDirectory(Path folder, BasicFileAttributes unused)
                throws IOException {
              Files.createDirectories(target.resolve(source.relativize(folder)));
              return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes unused)
                throws IOException {
              try {
                Files.copy(file, target.resolve(source.relativize(file)));
              } catch (NoSuchFileException deletedMeanwhile) {
                // The copy lacks it.
              }
              return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException deletedMeanwhile) {
              return FileVisitResult.CONTINUE;
            }
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
