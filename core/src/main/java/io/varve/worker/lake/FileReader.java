package io.varve.worker.lake;

import io.varve.base.ErrorCode;
import io.varve.base.Futures;
import io.varve.base.VarveException;
import io.varve.cluster.ErasedRows;
import io.varve.cluster.api.BackfillRequest;
import io.varve.cluster.api.WorkerApi;
import io.varve.input.DataFiles;
import io.varve.input.FileSurvey;
import io.varve.input.Partitions;
import io.varve.input.Provenance;
import io.varve.input.RowFile;
import io.varve.input.TimeWindow;
import io.varve.objects.Lake;
import io.varve.objects.LakeFolder;
import io.varve.schema.TableSchema;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.Vector;
import io.varve.timeline.TableView;
import io.varve.worker.env.WorkerContext;
import io.varve.worker.rewrite.BinPacking;
import io.varve.worker.rewrite.Packer;
import io.varve.worker.rewrite.ReplaceWriter;
import io.varve.worker.rewrite.Rewriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Makes segments of a backfill's files. */
public final class FileReader {
  /** So much Parquet makes about one full segment. */
  private static final double FILE_BYTES_PER_CELL = 2.5;

  private static final int SMALLEST_PIECES_PER_LARGEST = 16;
  private static final int MOST_FILES_A_PIECE = 256;

  /** Two batches of rows exist at a time, at up to two bytes a character, beside their source. */
  private static final int BATCHES_IN_THE_LIMIT = 8;

  /** A large text's segments are staged as they come, since an upload expires. */
  private static final int SEGMENTS_A_STAGING = 16;

  /** Only Parquet can be read in parts. A wrong guess costs time alone. */
  private static final Pattern UNDIVIDED = Pattern.compile("(?is).*\\.([ct]sv|txt|(nd)?jsonl?|gz)");

  private final WorkerContext context;
  private final BackfillRequest request;
  private final LakeFolder folder;
  private final TableSchema schema;
  private final ErasedRows erased;
  private final Provenance provenance;
  private final TimeWindow window;
  private final Runnable checkLock;
  private @Nullable Map<String, LakeFolder.Version> manifests;

  public FileReader(
      WorkerContext context,
      Lake lake,
      BackfillRequest request,
      TableView table,
      TimeWindow window,
      Runnable checkLock) {
    this.context = context;
    this.request = request;
    folder = lake.open(request.uri());
    schema = table.schema();
    erased = ErasedRows.of(table);
    provenance = new Provenance(table.name(), request.rows());
    this.window = window;
    this.checkLock = checkLock;
  }

  public BackfillRequest request() {
    return request;
  }

  public TableSchema schema() {
    return schema;
  }

  public FileDigests digests() {
    return new FileDigests(folder, request.files());
  }

  /** Gives {@link FileDigests#of} each range. */
  public CompletableFuture<List<Long>> digest(List<WorkerApi.FileRange> piece) {
    return context
        .jobs()
        .supply(() -> piece.stream().map(range -> digests().of(range, checkLock)).toList());
  }

  /**
   * Divides the files at some indexes into work for one thread each, and if possible for so many.
   * The largest come first.
   */
  public List<List<WorkerApi.FileRange>> pieces(List<Integer> chosen, int threads) {
    long most = (long) (context.capacity().outputCells() * FILE_BYTES_PER_CELL);
    long charge = most / MOST_FILES_A_PIECE;
    long total =
        chosen.stream().mapToLong(index -> request.files().get(index).size() + charge).sum();
    long wanted =
        Math.clamp(total / threads, Math.ceilDiv(most, SMALLEST_PIECES_PER_LARGEST), most);
    List<WorkerApi.FileRange> ranges = new ArrayList<>();
    for (int index : chosen) {
      LakeFolder.Version file = request.files().get(index);
      long parts =
          UNDIVIDED.matcher(folder.uriOf(file.name())).matches()
              ? 1
              : Math.max(1, Math.ceilDiv(file.size(), wanted));
      for (long part = 0; part < parts; part++) {
        ranges.add(
            new WorkerApi.FileRange(
                index, file.size() * part / parts, file.size() * (part + 1) / parts));
      }
    }
    ToLongFunction<WorkerApi.FileRange> weight = range -> range.to() - range.from() + charge;
    return BinPacking.of(ranges, weight, wanted).stream()
        .sorted(Comparator.comparingLong(piece -> -piece.stream().mapToLong(weight).sum()))
        .toList();
  }

  /** Hands a piece's segments to the sink, and then tells what its files held. */
  public CompletableFuture<List<FileSurvey.Findings>> read(
      List<WorkerApi.FileRange> piece, Rewriter.Sink sink) {
    Reading reading = new Reading(sink);
    return CompletableFuture.completedFuture(piece)
        .thenComposeAsync(reading::read, context.jobs().executor());
  }

  /** A file that changes after it was read shows that its writer had not finished. It blocks. */
  public void requireUnchanged() {
    Set<LakeFolder.Version> now = new HashSet<>(folder.list(Integer.MAX_VALUE));
    for (LakeFolder.Version file : request.files()) {
      if (!now.contains(file)) {
        throw folder.changed(file);
      }
    }
  }

  /** Only the exports of release 0.4.0 need theirs, so the folder is listed when one asks. */
  private synchronized Optional<LakeFolder.Version> manifest(String name) {
    if (manifests == null) {
      manifests =
          folder.list(Integer.MAX_VALUE).stream()
              .filter(file -> file.name().endsWith(DataFiles.MANIFEST))
              .collect(Collectors.toMap(LakeFolder.Version::name, file -> file));
    }
    return Optional.ofNullable(manifests.get(name));
  }

  private final class Reading implements RowFile.Memory {
    private final Rewriter.Sink sink;
    private final FileSurvey survey = new FileSurvey(schema);
    private final List<CompletableFuture<?>> stagings = new ArrayList<>();
    private Packer packer = new Packer(context);
    private ReplaceWriter writer = writerTo(packer);

    Reading(Rewriter.Sink sink) {
      this.sink = sink;
    }

    CompletableFuture<List<FileSurvey.Findings>> read(List<WorkerApi.FileRange> piece) {
      for (WorkerApi.FileRange range : piece) {
        LakeFolder.Version version = request.files().get(range.file());
        LakeFile file = new LakeFile(folder, version, FileReader.this::manifest);
        Partitions partitions = Partitions.in(folder.pathOf(version.name()));
        survey.add(FileSurvey.Findings.none(file.name()));
        var part = new RowFile.Part(file, range.from(), range.to(), partitions);
        RowFile.slice(
            part,
            schema,
            provenance.telling(window.replaces() ? survey.doubting(file.name()) : null),
            window,
            this,
            (slice, _) ->
                slice.read(limit() / BATCHES_IN_THE_LIMIT, rows -> add(file.name(), rows)));
      }
      stage();
      return Futures.allOf(stagings).thenApply(_ -> survey.findings());
    }

    private void add(String file, RowFile.Rows rows) {
      checkLock.run();
      survey.add(FileSurvey.Findings.of(file, rows));
      RowBatch batch =
          window.replaces() ? erased.dropFromReplace(rows.batch()) : erased.dropFrom(rows.batch());
      // Packing shrinks numbers. Distinct strings would take as much room, and be sorted twice.
      if (batch.heapBytes() > 2 * Vector.mostHeapBytes(batch.rows(), batch.width(), 0)) {
        writer.add(batch);
      } else {
        writer.addPacked(batch);
      }
      if (packer.segments() >= SEGMENTS_A_STAGING) {
        stage();
      }
    }

    private void stage() {
      writer.flush();
      stagings.add(sink.take(packer.finish()));
      packer = new Packer(context);
      writer = writerTo(packer);
    }

    private ReplaceWriter writerTo(Packer target) {
      return new ReplaceWriter(schema, window.interval(), context.capacity().heldBytes(), target);
    }

    @Override
    public long limit() {
      return context.capacity().bytesPerThread() - context.capacity().heldBytes();
    }

    @Override
    public VarveException refusal() {
      return new VarveException(
          ErrorCode.TOO_LARGE,
          "its pages need more than a worker's thread has, %d MiB: write it with smaller row groups, or give workers more memory"
              .formatted(limit() >> 20));
    }
  }
}
