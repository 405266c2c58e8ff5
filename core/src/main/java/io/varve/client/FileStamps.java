package io.varve.client;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Tells whether files that are read twice were the same both times. */
final class FileStamps {
  private final Map<Path, Map<String, Object>> stamps = new LinkedHashMap<>();

  FileStamps(List<Path> files) {
    files.forEach(file -> stamps.put(file, stampOf(file)));
  }

  void requireUnchanged() {
    stamps.forEach((file, stamp) -> {
      if (!stampOf(file).equals(stamp)) {
        throw new VarveException(
            ErrorCode.CONFLICT,
            file + ": it was changed after it had been checked, so nothing was replaced");
      }
    });
  }

  @Override
  public String toString() {
    return stamps.toString();
  }

  private static Map<String, Object> stampOf(Path file) {
    return Disk.at(file, () -> Files.readAttributes(file, "size,lastModifiedTime,fileKey"));
  }
}
