package io.varve.bench.chaos;

import io.varve.bench.rig.Processes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;

/**
 * An ext4 file system in a file. The file holds only what the kernel has sent to the device, so a
 * copy of it is what a power cut would leave. Mounting needs root.
 */
record LoopDisk(Path image, Path folder) implements AutoCloseable {
  static LoopDisk mountAt(Path folder, Path image) throws IOException {
    LoopDisk disk = new LoopDisk(image, Files.createDirectories(folder));
    disk.run("truncate", "--size=512M", image.toString());
    disk.run("mkfs.ext4", "-q", "-F", image.toString());
    disk.mount();
    return disk;
  }

  /** Drops all that was not synced. No process may have a file open here. */
  void losePower() throws IOException {
    Path survivor = Path.of(image + ".cut");
    run("cp", "--sparse=always", image.toString(), survivor.toString());
    close();
    Files.move(survivor, image, StandardCopyOption.REPLACE_EXISTING);
    mount();
  }

  @Override
  public void close() {
    run("umount", "--lazy", folder.toString());
  }

  /** The journal is not committed on a timer, so only a sync makes a rename last. */
  private void mount() {
    run("mount", "-o", "loop,commit=3600", image.toString(), folder.toString());
  }

  private void run(String... command) {
    Processes.run(new ProcessBuilder(command), Path.of(image + ".log"), Duration.ofMinutes(1));
  }
}
