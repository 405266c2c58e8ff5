package io.varve.client;

import io.varve.base.Interval;
import io.varve.base.Pools;
import io.varve.input.ColumnBatch;
import io.varve.input.FileSurvey;
import io.varve.input.Partitions;
import io.varve.input.Provenance;
import io.varve.input.RowFile;
import io.varve.input.TimeWindow;
import io.varve.input.TransformInputs;
import io.varve.schema.Column;
import io.varve.schema.Granularity;
import io.varve.schema.TableSchema;
import io.varve.segment.column.RowBatch;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Cuts files into the batches that are sent, the same way every time. */
final class FileBatches {
  /** Well under the most buckets that a batch may touch. */
  private static final int MAX_BUCKETS = 2_000;

  /** Only long strings come near it. */
  private static final int MAX_BODY_BYTES = 8 << 20;

  /** Reading a slice takes up to about this much heap. */
  private static final long HEAP_A_READER = 80 << 20;

  /** The command itself and its last few requests take about this much beside the readers. */
  private static final long HEAP_OF_THE_REST = 30 << 20;

  /** So many parse more than a cluster takes, and each further one adds to the collector's work. */
  private static final int MAX_READERS = 16;

  /** Several files at a time hide the wait for each one's answer, when they are small. */
  private static final int MAX_FILES_AT_A_TIME = 4;

  /**
   * What one request sends.
   *
   * @param digest of the body
   * @param fileBytes the bytes of its file that it stands for
   * @param firstRows of the slice that it is from
   */
  record Batch(
      byte[] body,
      String digest,
      int rows,
      Interval times,
      double fileBytes,
      FirstRows firstRows) {}

  private final TableSchema schema;
  private final Provenance provenance;
  private final TimeWindow window;
  private final FileSurvey survey;
  private final BitSet implied;

  FileBatches(TableSchema schema, Provenance provenance, TimeWindow window) {
    this.schema = schema;
    this.provenance = provenance;
    this.window = window.checkingUnit();
    survey = new FileSurvey(schema);
    implied = TransformInputs.implied(schema);
  }

  static long size(List<Path> files) {
    return files.stream().mapToLong(file -> Disk.at(file, () -> Files.size(file))).sum();
  }

  TableSchema schema() {
    return schema;
  }

  int width() {
    return schema.columns().size();
  }

  Column column(int index) {
    return schema.columns().get(index);
  }

  /** Whether an {@code expr} makes a column from other stored ones alone. */
  boolean isImplied(int column) {
    return implied.get(column);
  }

  /** The columns that a file's folders name. */
  Set<Integer> givenByFolders(Path file) {
    return Partitions.in(file.toString()).columnsOf(schema);
  }

  byte[] emptyBody() {
    return ColumnBatch.write(schema, RowBatch.empty(schema.types()));
  }

  static int filesAtATime(List<Path> files) {
    return Math.clamp(files.size(), 1, Math.min(MAX_FILES_AT_A_TIME, readers()));
  }

  private static long heapForReaders() {
    return Runtime.getRuntime().maxMemory() - HEAP_OF_THE_REST;
  }

  private static int readers() {
    return Math.clamp(heapForReaders() / HEAP_A_READER, 1, Math.min(MAX_READERS, Pools.CORES));
  }

  /** The bytes are an upper bound, which is far too high for a file of small pages. */
  private static int readersBeside(long heldBytes) {
    long room = heapForReaders() - 2 * heldBytes;
    return Math.clamp(room / HEAP_A_READER, readers() / 4, readers());
  }

  /**
   * Hands over the file's batches in order, and none after a bad row. They are those that the
   * table's first {@code width} columns gave before it had others, but for those with values for
   * the others.
   *
   * @param files how many are being read at a time, and share the cores
   */
  void read(Path file, Partitions folders, int files, int width, Consumer<Batch> batches) {
    read(file, folders, files, width, _ -> {}, _ -> {}, batches);
  }

  /** The same from now on. Batches wait in a part of the heap that the reading leaves free. */
  ReadAhead readAhead(Path file, Partitions folders, int files, int width) {
    long spare = heapForReaders() - readers() * HEAP_A_READER;
    var ahead = new ReadAhead(spare / 4 / files);
    ahead.start(batches ->
        read(
            file,
            folders,
            files,
            width,
            held -> ahead.narrow((spare / files - 2 * held) / 4),
            _ -> {},
            batches));
    return ahead;
  }

  void read(Path file, int files, int width, Consumer<Batch> batches) {
    read(file, Partitions.in(file.toString()), files, width, batches);
  }

  private void read(
      Path file,
      Partitions folders,
      int files,
      int width,
      LongConsumer onHold,
      Consumer<RowBatch> seen,
      Consumer<Batch> batches) {
    long size = size(List.of(file));
    survey.add(FileSurvey.Findings.none(file.toString()));
    try (var reading =
        new InFlight<List<Batch>>(readers() / files, ready -> ready.forEach(batches))) {
      RowFile.slice(
          file,
          folders,
          schema,
          window.replaces() ? provenance.telling(survey.doubting(file.toString())) : provenance,
          window,
          width,
          held -> {
            reading.narrow(readersBeside(held * files) / files);
            onHold.accept(held);
          },
          new RowFile.Slices() {
            private double lastShare;

            @Override
            public void accept(RowFile.Slice slice, double share) {
              double fileBytes = (share - lastShare) * size;
              lastShare = share;
              reading.start(() -> {
                RowFile.Rows rows = slice.get();
                survey.add(FileSurvey.Findings.of(file.toString(), rows));
                seen.accept(rows.batch());
                return batchesOf(withoutEmptyColumns(rows.batch(), width), fileBytes);
              });
            }

            @Override
            public void finish() {
              reading.finish();
            }

            @Override
            public Executor helpers() {
              return InFlight.THREADS;
            }
          });
    }
    if (!window.replaces()) {
      survey.requireNotAllDropped(file.toString(), Set.of());
    }
  }

  private static RowBatch withoutEmptyColumns(RowBatch rows, int leastWidth) {
    int width = rows.width();
    while (width > leastWidth && !isFilled(rows, width - 1)) {
      width--;
    }
    return width == rows.width()
        ? rows
        : RowBatch.of(rows.rows(), IntStream.range(0, width).mapToObj(rows::column).toList());
  }

  private static boolean isFilled(RowBatch rows, int column) {
    return rows.min(column) <= rows.max(column);
  }

  private List<Batch> batchesOf(RowBatch rows, double fileBytes) {
    if (rows.rows() == 0) {
      return List.of();
    }

    FirstRows first = FirstRows.of(rows);
    return withFewBuckets(rows).stream()
        .flatMap(part -> encode(part, fileBytes * part.rows() / rows.rows(), first))
        .toList();
  }

  private Stream<Batch> encode(RowBatch rows, double fileBytes, FirstRows first) {
    byte[] body = ColumnBatch.write(schema, rows);
    if (body.length > MAX_BODY_BYTES && rows.rows() > 1) {
      int half = rows.rows() / 2;
      return Stream.of(rows.slice(0, half), rows.slice(half, rows.rows()))
          .flatMap(part -> encode(part, fileBytes / 2, first));
    }
    return Stream.of(
        new Batch(
            body,
            Disk.digest(body),
            rows.rows(),
            new Interval(rows.min(0), rows.max(0) + 1),
            fileBytes,
            first));
  }

  /**
   * Reads the files without sending them, and counts their rows, which many threads show to {@code
   * seen}.
   */
  long check(List<Path> files, Output output, Consumer<RowBatch> seen) {
    LongAdder rows = new LongAdder();
    try (var progress = new Progress(output, "Checking", size(files));
        var reading = new InFlight<Path>(filesAtATime(files), _ -> {})) {
      for (Path file : files) {
        reading.start(() -> {
          read(
              file,
              Partitions.in(file.toString()),
              filesAtATime(files),
              width(),
              _ -> {},
              seen,
              batch -> {
                rows.add(batch.rows());
                progress.advance(batch.fileBytes(), batch.rows());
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

  FileSurvey survey() {
    return survey;
  }

  void warnOfGaps(Output output) {
    survey.emptyFiles().forEach(empty -> output.note("Warning: " + empty + "."));
    List<String> names = survey.gaps().keySet().stream().map(Column::name).toList();
    if (!names.isEmpty()) {
      output.note(
          "Warning: no row of one or more files has a value for "
              + String.join(", ", names)
              + ". Check the names in the file.");
    }
  }
}
