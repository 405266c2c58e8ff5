package io.varve.client;

import static io.varve.input.FileContents.BLOCK_BYTES;

import io.varve.base.Digests;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.input.FileContents;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** A table's memory of the files that it has taken, which lake jobs share. */
record TableFiles(Api api, String table) {
  private static final int FILES_A_REQUEST = 10_000;

  /** A file as the table knows it. */
  record Print(long path, long contents) {
    /** It reads the whole file. */
    static Print of(Path file) {
      return new Print(Digests.of(file.toString()), contentsOf(file, sizeOf(file)));
    }
  }

  /**
   * What the table says to a load.
   *
   * @param commit the one at which the load began or finished, or 0 if the cluster keeps no record
   *     yet
   * @param obstacle null unless the table has taken the file
   */
  record Answer(long commit, @Nullable String obstacle) {}

  /** Call it before a file's first batch. {@code again} insists on it. */
  Answer begin(String load, Print file, boolean again) {
    return tell(List.of(file), Map.of("load", load, "again", again));
  }

  Answer finish(String load, Print file, boolean again) {
    return tell(List.of(file), Map.of("load", load, "again", again, "finished", true));
  }

  /** For the commit of a lock to check, and to remember. */
  void replaceWith(long lock, List<Path> files) {
    files.stream()
        .map(Print::of)
        .gather(Gatherers.windowFixed(FILES_A_REQUEST))
        .forEach(some -> tell(some, Map.of("replace", lock)));
  }

  private Answer tell(List<Print> files, Map<String, ?> how) {
    Map<String, Object> request = new HashMap<>(how);
    request.put(
        "files",
        files.stream().map(file -> Map.of("path", file.path, "contents", file.contents)).toList());
    try {
      Api.Reply reply =
          api.patiently(() -> api.send("POST", Api.tablePath(table) + "/files", request));
      return new Answer(reply.json().get("commit").number(), null);
    } catch (VarveException refusal) {
      if (refusal.code() == ErrorCode.CONFLICT) {
        return new Answer(0, refusal.getMessage());
      }
      // The router has yet to be upgraded. If the table is gone, its rows are refused too.
      if (refusal.code() == ErrorCode.NOT_FOUND) {
        return new Answer(0, null);
      }
      throw refusal;
    }
  }

  /** Only files of one size are read, and only those that begin alike to their end. */
  static List<Path> withoutCopies(List<Path> files, Output output) {
    Set<Path> copies = new HashSet<>();
    List<Path> plain = files.stream().filter(it -> FileContents.mayBeACopy(it.toString())).toList();
    for (List<Path> ofASize : alike(plain, TableFiles::sizeOf)) {
      for (List<Path> similar : alike(ofASize, it -> contentsOf(it, Math.min(1, sizeOf(it))))) {
        for (List<Path> same : alike(similar, it -> Print.of(it).contents)) {
          for (Path copy : same.subList(1, same.size())) {
            output.note("Skipped %s, which is a copy of %s.".formatted(copy, same.getFirst()));
            copies.add(copy);
          }
        }
      }
    }
    return files.stream().filter(file -> !copies.contains(file)).toList();
  }

  private static List<List<Path>> alike(List<Path> files, Function<Path, Long> key) {
    return files.stream().collect(Collectors.groupingBy(key)).values().stream()
        .filter(group -> group.size() > 1)
        .toList();
  }

  private static long sizeOf(Path file) {
    return Disk.at(file, () -> Files.size(file));
  }

  /** Of the blocks that begin before an offset. */
  private static long contentsOf(Path file, long end) {
    return Disk.at(
        file,
        () -> {
          try (var in = new RandomAccessFile(file.toFile(), "r")) {
            long sum = 0;
            byte[] block = {};
            for (long at = 0; at < end; at += BLOCK_BYTES) {
              int length = Math.clamp(in.length() - at, 0, BLOCK_BYTES);
              block = block.length == length ? block : new byte[length];
              in.readFully(block);
              sum += FileContents.ofBlock(at, block);
            }
            return FileContents.of(file.toString(), sum);
          }
        });
  }
}
