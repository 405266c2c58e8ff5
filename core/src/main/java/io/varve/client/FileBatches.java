package io.varve.client;

import io.varve.base.VarveException;
import io.varve.input.RowFile;
import io.varve.input.TimeWindow;
import io.varve.schema.Column;
import io.varve.schema.Granularity;
import io.varve.schema.TableSchema;
import io.varve.segment.RowBatch;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Gatherers;

/** Cuts files into the batches that are sent, the same way every time. */
final class FileBatches {
  /** Well under the most buckets that a batch may touch. */
  private static final int MAX_BUCKETS = 2_000;

  /** Rows, and the bytes of their file that they stand for. */
  record Batch(RowBatch rows, double fileBytes) {}

  private final TableSchema schema;
  private final TimeWindow window;
  private final Set<Integer> filledColumns = ConcurrentHashMap.newKeySet();
  private final Map<Integer, Path> unnamedColumns = new ConcurrentHashMap<>();
  private final Set<Path> emptyFiles = new ConcurrentSkipListSet<>();

  FileBatches(TableSchema schema, TimeWindow window) {
    this.schema = schema;
    this.window = window.checkingUnit();
  }

  /** The files' real paths. Each must be readable twice, so a pipe is refused. */
  static List<Path> realPaths(List<Path> files) {
    Set<Path> real = new LinkedHashSet<>();
    for (Path file : files) {
      if (Files.exists(file) && !Files.isRegularFile(file)) {
        throw VarveException.badInput(
            file + ": it is a folder or a pipe: name the files themselves");
      }
      if (!real.add(Disk.at(file, file::toRealPath))) {
        throw VarveException.badInput(file + ": it is named twice");
      }
    }
    return List.copyOf(real);
  }

  static long size(List<Path> files) {
    return files.stream().mapToLong(file -> Disk.at(file, () -> Files.size(file))).sum();
  }

  byte[] body(Batch batch) {
    return TextRows.csv(schema, batch.rows(), true);
  }

  void read(Path file, Consumer<Batch> batches) {
    long size = size(List.of(file));
    double[] lastShare = {0};
    emptyFiles.add(file);
    Set<Integer> unnamed =
        RowFile.read(
            file,
            schema,
            window,
            (piece, share) -> {
              emptyFiles.remove(file);
              noteFilledColumns(piece);
              List<RowBatch> parts = withFewBuckets(piece);
              double bytes = (share - lastShare[0]) * size / parts.size();
              lastShare[0] = share;
              parts.forEach(part -> batches.accept(new Batch(part, bytes)));
            });
    if (!emptyFiles.contains(file)) {
      unnamed.forEach(column -> unnamedColumns.putIfAbsent(column, file));
    }
  }

  /** Reads the files without sending them, and counts their rows. */
  long check(List<Path> files, int parallel, Output output) {
    LongAdder rows = new LongAdder();
    try (var progress = new Progress(output, "Checking", size(files));
        var reading = new InFlight<Path>(parallel, _ -> {})) {
      for (Path file : files) {
        reading.start(() -> {
          read(
              file,
              batch -> {
                rows.add(batch.rows().rows());
                progress.advance(batch.fileBytes(), batch.rows().rows());
              });
          return file;
        });
      }
      reading.finish();
    }
    return rows.sum();
  }

  private List<RowBatch> withFewBuckets(RowBatch piece) {
    Granularity buckets = schema.segmentGranularity();
    if ((piece.max(0) - piece.min(0)) / buckets.millis() < MAX_BUCKETS) {
      return List.of(piece);
    }
    return piece.byBucket(buckets).values().stream()
        .gather(Gatherers.windowFixed(MAX_BUCKETS))
        .map(RowBatch::concat)
        .toList();
  }

  private void noteFilledColumns(RowBatch piece) {
    for (int column = 0; column < piece.width(); column++) {
      for (int row = 0; row < piece.rows() && !filledColumns.contains(column); row++) {
        if (!piece.isNull(column, row)) {
          filledColumns.add(column);
        }
      }
    }
  }

  Set<Path> emptyFiles() {
    return emptyFiles;
  }

  /**
   * The columns that a file does not name or that no row fills, each with a sentence that says so.
   * Unknown fields are ignored, so this is how a misspelled name shows.
   */
  Map<Column, String> gaps() {
    Map<Column, String> gaps = new LinkedHashMap<>();
    for (int index = 1; index < schema.columns().size() && !filledColumns.isEmpty(); index++) {
      Column column = schema.columns().get(index);
      Path lacking = unnamedColumns.get(index);
      if (lacking != null) {
        gaps.put(column, lacking + " has no column " + column.name());
      } else if (!filledColumns.contains(index)) {
        gaps.put(column, "no row has a value for " + column.name());
      }
    }
    return gaps;
  }

  void warnOfGaps(Output output) {
    emptyFiles.forEach(file -> output.note("Warning: " + file + " holds no rows."));
    List<String> names = gaps().keySet().stream().map(Column::name).toList();
    if (!names.isEmpty()) {
      output.note(
          "Warning: no row of one or more files has a value for "
              + String.join(", ", names)
              + ". Check the names in the file.");
    }
  }
}
