package io.varve.bench.month;

import io.varve.base.Mappers;
import io.varve.timeline.StoredRollup;
import io.varve.timeline.StoredSegment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a cluster made of the first hour, kept in a folder so that later runs need not load it. */
record SavedHour(List<StoredSegment> segments, StoredRollup ofHour, StoredRollup ofDay) {
  private static final String INDEX = "index";

  static @Nullable SavedHour in(Path folder) {
    Path index = folder.resolve(INDEX);
    return Files.exists(index) ? Mappers.BINARY.readValue(index, SavedHour.class) : null;
  }

  /** Links its objects into a folder of the same file system, so they take no more room. */
  void save(Path objects, Path folder) {
    List<String> keys =
        Stream.of(segments.stream(), ofHour.files(), ofDay.files())
            .flatMap(files -> files.map(each -> each.file().key()))
            .distinct()
            .toList();
    try {
      for (String key : keys) {
        Path link = folder.resolve(key);
        Files.createDirectories(link.resolveSibling(""));
        Files.deleteIfExists(link);
        Files.createLink(link, objects.resolve(key));
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot save the hour in " + folder, e);
    }
    Mappers.BINARY.writeValue(folder.resolve(INDEX), this);
  }
}
