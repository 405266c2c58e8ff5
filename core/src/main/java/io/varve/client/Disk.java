package io.varve.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.base.Digests;
import io.varve.base.VarveException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/** The few things that the commands keep on the user's disk, and how they name them. */
final class Disk {
  private static final int DIGEST_BYTES = 16;
  private static final int READ_BYTES = 256 << 10;

  interface Work<T> {
    T run() throws IOException;
  }

  interface Step {
    void run() throws IOException;
  }

  private Disk() {}

  /** Runs file work, and names the file if it fails. */
  static <T> T at(Path file, Work<T> work) {
    try {
      return work.run();
    } catch (NoSuchFileException e) {
      throw VarveException.badInput(file + ": there is no such file or folder");
    } catch (IOException e) {
      throw VarveException.badInput(file + ": " + e);
    }
  }

  /** The same, for work that gives nothing back. */
  static void change(Path file, Step step) {
    var _ =
        at(
            file,
            () -> {
              step.run();
              return file;
            });
  }

  /** A file in the user's state folder, named after what it is about. */
  static Path stateFile(String kind, Object... subject) {
    return stateFolder().resolve(kind + "-" + digestOf(subject));
  }

  static Path stateFolder() {
    String home = System.getenv().getOrDefault("HOME", System.getProperty("user.home"));
    Path folder =
        Path.of(System.getenv().getOrDefault("XDG_STATE_HOME", home + "/.local/state"), "varve");
    return at(folder, () -> Files.createDirectories(folder));
  }

  static String digestOf(Object... subject) {
    return digest(Arrays.toString(subject).getBytes(UTF_8));
  }

  static List<Path> list(Path folder) {
    return at(
        folder,
        () -> {
          try (Stream<Path> files = Files.list(folder)) {
            return files.toList();
          }
        });
  }

  static void delete(Path file) {
    change(file, () -> Files.deleteIfExists(file));
  }

  static String digest(byte[] bytes) {
    return hex(Digests.sha256().digest(bytes));
  }

  static String digest(Path file, String salt) {
    MessageDigest sum = Digests.sha256();
    return at(
        file,
        () -> {
          try (InputStream in = Files.newInputStream(file)) {
            byte[] buffer = new byte[READ_BYTES];
            for (int count = in.read(buffer); count >= 0; count = in.read(buffer)) {
              sum.update(buffer, 0, count);
            }
          }
          return hex(sum.digest(salt.getBytes(UTF_8)));
        });
  }

  private static String hex(byte[] digest) {
    return HexFormat.of().formatHex(digest, 0, DIGEST_BYTES);
  }
}
