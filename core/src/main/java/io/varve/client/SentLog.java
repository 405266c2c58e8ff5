package io.varve.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A line that names an upload, and then the digest of each batch, synced before the batch is sent.
 * A later run may go on only if its batches start with the very same ones.
 */
final class SentLog implements AutoCloseable {
  private final Path path;
  private final FileChannel file;
  private final List<String> lines = new ArrayList<>();

  private SentLog(Path path, FileChannel file) throws IOException {
    this.path = path;
    this.file = file;
    String text = new String(Channels.newInputStream(file).readAllBytes(), UTF_8);
    // A torn last line was never synced, so its batch was never sent.
    String whole = text.substring(0, text.lastIndexOf('\n') + 1);
    file.truncate(whole.length());
    lines.addAll(whole.lines().toList());
  }

  static SentLog open(Path path) {
    return Disk.at(
        path,
        () -> {
          FileChannel file = FileChannel.open(path, CREATE, READ, WRITE);
          if (file.tryLock() == null) {
            file.close();
            throw new VarveException(
                ErrorCode.CONFLICT, "The same command is running already: it holds " + path);
          }
          return new SentLog(path, file);
        });
  }

  /** A copy that is cut short is a log of fewer batches. */
  static SentLog copy(Path from, Path to) {
    Disk.change(to, () -> Files.copy(from, to));
    return open(to);
  }

  /** The title of a log that another command may hold, if it has been written whole. */
  static Optional<String> titleOf(Path path) {
    String text = Disk.at(path, () -> Files.readString(path));
    int end = text.indexOf('\n');
    return end < 0 ? Optional.empty() : Optional.of(text.substring(0, end));
  }

  /** The batches of such a log. */
  static int batchesOf(Path path) {
    return Disk.at(path, () -> Files.readAllLines(path)).size() - 1;
  }

  @Nullable String title() {
    return lines.isEmpty() ? null : lines.getFirst();
  }

  int batches() {
    return Math.max(0, lines.size() - 1);
  }

  String line(int index) {
    return lines.get(index + 1);
  }

  void restart(String title) {
    Disk.change(path, () -> file.truncate(0));
    lines.clear();
    append(title);
    sync();
  }

  /** Records the next batch, or says whether an earlier one has the contents that it had then. */
  boolean admit(int index, String digest) {
    if (index < batches()) {
      return line(index).equals(digest);
    }
    append(digest);
    return true;
  }

  /**
   * Must come before a batch is sent. Senders call it side by side, and so share the disk's wait.
   */
  void sync() {
    Disk.change(path, () -> file.force(false));
  }

  private void append(String line) {
    Disk.change(
        path,
        () -> {
          Channels.newOutputStream(file).write((line + "\n").getBytes(UTF_8));

          lines.add(line);
        });
  }

  @Override
  public void close() {
    Disk.change(path, file::close);
  }
}
