package io.varve.input;

import io.varve.base.VarveException;
import io.varve.objects.LakeFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The local files that a command's arguments stand for, found as those of the lake are. Each has
 * the path whose folders give its {@link Partitions}.
 */
public final class NamedFiles {
  /** A shell's {@code *} names it along with the finished files. */
  private static final Pattern EXPORTS_DRAFT =
      Pattern.compile(
          "(?i)\\.(csv|json|jsonl|ndjson|parquet|gz)_?\\.(part|filepart|gstmp|crdownload)$");

  private NamedFiles() {}

  public static List<Path> find(List<Path> named, boolean skipReaders) {
    List<Path> files = new ArrayList<>();
    for (Path path : named) {
      if (Files.isDirectory(path)) {
        DataFiles.Found inside =
            DataFiles.in(place -> LakeFolder.local(Path.of(place)), real(path).toString());
        if (!skipReaders) {
          inside.requireNonePassedOver(BackfillGuards.Advice.COMMAND);
        }
        Path folder = withItsPartitions(path);
        inside.files().forEach(file -> files.add(folder.resolve(file.name())));
      } else {
        files.add(path);
      }
    }
    Set<Path> distinct = new LinkedHashSet<>();
    for (Path file : files) {
      if (!distinct.add(placeOf(file))) {
        throw VarveException.badInput(file + ": it is named twice");
      }
    }
    return List.copyOf(distinct);
  }

  /** A file must be readable twice, so a pipe is refused. */
  private static Path placeOf(Path file) {
    if (Files.exists(file) && !Files.isRegularFile(file)) {
      throw VarveException.badInput(file + ": it is a pipe or a device: name a file or a folder");
    }
    if (EXPORTS_DRAFT.matcher(file.toString()).find()) {
      throw VarveException.badInput(
          file
              + ": its name shows an export or a download that did not finish. If it is whole, rename it");
    }
    Path target = real(file);
    ReadersFiles.requireOther(target.toString());
    Path named =
        withItsPartitions(file.toAbsolutePath().resolveSibling(".")).resolve(file.getFileName());
    Partitions given = Partitions.in(named.toString());
    // A link may lead from a partition's folder to bytes that lie anywhere.
    return given.equals(Partitions.NONE) || given.equals(Partitions.in(target.toString()))
        ? target
        : named;
  }

  /** A folder's real path, unless a link on the way to it is named like a partition. */
  private static Path withItsPartitions(Path folder) {
    Path real = real(folder);
    for (Path step = folder.toAbsolutePath(); step != null; step = step.getParent()) {
      if (Files.isSymbolicLink(step) && String.valueOf(step.getFileName()).contains("=")) {
        Path plain = folder.toAbsolutePath().normalize();
        return Files.exists(plain) && real(plain).equals(real) ? plain : real;
      }
    }
    return real;
  }

  private static Path real(Path path) {
    try {
      return path.toRealPath();
    } catch (NoSuchFileException _) {
      throw VarveException.badInput(path + ": there is no such file or folder");
    } catch (IOException e) {
      throw VarveException.badInput(path + ": " + e);
    }
  }
}
