package io.varve.writer.stream;

import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.ErasedRows;
import io.varve.cluster.api.RejectedRecord;
import io.varve.cluster.api.RejectedRecord.Loaded;
import io.varve.cluster.api.WriterApi.Replayed;
import io.varve.cluster.node.StreamKeys;
import io.varve.schema.TableSchema;
import io.varve.segment.column.RowBatch;
import io.varve.timeline.FileRef;
import io.varve.timeline.FormerSource;
import io.varve.timeline.Receipt;
import io.varve.timeline.Refill;
import io.varve.timeline.RejectFile;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.TableView;
import io.varve.timeline.Task;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.writer.env.BoundedUpload;
import io.varve.writer.env.Receipts;
import io.varve.writer.env.WriterEnv;
import io.varve.writer.live.BucketedRows;
import io.varve.writer.source.SchemaRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rewrites a stream's files of rejected records: merges small ones, or reads their records again.
 * Each step is one command, so a record becomes a row at most once. Its methods block.
 */
final class RejectRewriter {
  private static final Logger LOG = LoggerFactory.getLogger(RejectRewriter.class);

  /** What one step reads, unless a single file is larger. */
  private static final long GROUP_BYTES = 8 << 20;

  /** Recent files are merged only within an hour, so that damage holds few others up. */
  private static final long GROUP_MILLIS = Duration.ofHours(1).toMillis();

  /**
   * Files that are this much older than the latest are merged by size alone, or one bad record an
   * hour would fill the catalog's list. The rules before version 6 keep none that long.
   */
  private static final long OLD_MILLIS = Duration.ofDays(8).toMillis();

  private static final int MAX_GROUP_FILES = 1_000;
  private static final int MIN_FILES_OF_AN_OPEN_GROUP = 16;
  private static final int PARALLEL_READS = 32;

  /** Bounds the rows of one step, which short records in a wide table would not. */
  private static final int MAX_CELLS = 4 * StreamTask.MAX_CHUNK_CELLS;

  /** So does this, where derived or JSON values are far larger than their records. */
  private static final long MAX_HELD_BYTES = 2 * GROUP_BYTES;

  private static final String MAY_BE_THERE =
      "It can be read now, but its time has been or is being replaced with rows from elsewhere. If those include it, discard it. If not, replay with ?ignoreReplaces=true";

  private final WriterEnv env;
  private final StreamKeys keys;
  private final LongSupplier requests;

  RejectRewriter(WriterEnv env, StreamKeys keys, LongSupplier requests) {
    this.env = env;
    this.keys = keys;
    this.requests = requests;
  }

  /** First of all it frees the bytes of discarded records that share a file with others. */
  void merge(String table, String stream, List<RejectFile> files) {
    if (!files.isEmpty()
        && files.getFirst().discardedThrough() > 0
        && mergeIfSound(table, stream, files.subList(0, 1))) {
      return;
    }
    List<List<RejectFile>> groups = groups(files);
    for (List<RejectFile> group : groups) {
      List<RejectFile> inputs = group.equals(groups.getLast()) ? worthMerging(group) : group;
      if (inputs.size() > 1) {
        var _ = mergeIfSound(table, stream, inputs);
      }
    }
  }

  /** A damaged file must not let all later ones pile up, since too many stop the stream. */
  private boolean mergeIfSound(String table, String stream, List<RejectFile> inputs) {
    List<Loaded> loaded = load(inputs);
    for (Loaded each : loaded) {
      if (each.damage() != null) {
        LOG.info(
            "Some rejected records of {} of {} stay unmerged: {}", stream, table, each.damage());
        return false;
      }
    }
    var _ =
        swap(requests.getAsLong(), table, stream, inputs, recordsOf(loaded), List.of(), null, 0);
    return true;
  }

  /** In the group that still grows, a file waits until those after it are as large. */
  private static List<RejectFile> worthMerging(List<RejectFile> open) {
    long after = open.stream().mapToLong(each -> each.file().length()).sum();
    int first = 0;
    while (first < open.size() && 2 * open.get(first).file().length() > after) {
      after -= open.get(first++).file().length();
    }
    return open.size() - first < MIN_FILES_OF_AN_OPEN_GROUP
        ? List.of()
        : open.subList(first, open.size());
  }

  /**
   * Reads the first group of files after a commit by the table's present definition. It stops
   * before a file that cannot be read, or passes over one that comes first.
   *
   * @param refills null to ignore them, also those that begin meanwhile
   */
  Replayed replay(
      TableView table,
      String stream,
      List<RejectFile> files,
      @Nullable List<Refill> refills,
      List<FormerSource> sources,
      long after,
      long nowMillis) {
    List<List<RejectFile>> groups =
        groups(files.stream().filter(file -> file.commit() > after).toList());
    if (groups.isEmpty()) {
      return new Replayed(0, 0, Long.MAX_VALUE, 0, null);
    }
    List<Loaded> group = load(groups.getFirst());
    List<Loaded> sound = group.stream().takeWhile(each -> each.damage() == null).toList();
    if (sound.isEmpty()) {
      return new Replayed(0, 0, group.getFirst().file().commit(), 0, group.getFirst().damage());
    }
    List<RejectFile> inputs = sound.stream().map(Loaded::file).toList();
    List<RejectedRecord> records = recordsOf(sound);
    TableSchema schema = table.schema();
    ChunkDecoder decoder =
        new ChunkDecoder(
            schema,
            Runnable::run,
            1,
            new SuspectRecords(env.suspects(), table.id(), stream),
            Clock.SYSTEM::wallMillis);
    decoder.leaveOut(ErasedRows.of(table), null);
    decoder.nearKeys().recall(Task.otherFieldsOf(table.tasksOf(stream)));
    var schemas =
        new ReplaySchemas(
            schema,
            Objects.requireNonNull(table.stream(stream)),
            sources,
            spec -> SchemaRegistry.resolverFor(keys.open(spec)));
    int width = schema.columns().size();
    List<RowBatch> taken = new ArrayList<>(List.of(RowBatch.empty(schema.types())));
    List<RejectedRecord> left = new ArrayList<>();
    int done = 0;
    long heldBytes = 0;
    long filtered = 0;
    int maxBuckets = TaskLimits.maxBuckets(schema);
    int step = StreamTask.MAX_CHUNK_CELLS / width;
    Set<Long> buckets = new HashSet<>();
    while (done < records.size()
        && (long) (done - left.size()) * width < MAX_CELLS
        && heldBytes < MAX_HELD_BYTES
        && buckets.size() < maxBuckets) {
      List<RejectedRecord> some = records.subList(done, Math.min(records.size(), done + step));
      DecodedRecords chunk = decoder.decode(schemas.resolve(some), nowMillis);
      if (decoder.objection() != null) {
        throw new VarveException(
            ErrorCode.CONFLICT, "The replay stops, because " + decoder.objection());
      }
      if (chunk == null || chunk.rows().buckets().length > maxBuckets) {
        step = some.size() / 2;
        continue;
      }
      if (refills != null && mayBeThere(chunk.rows().buckets(), some, refills)) {
        if (some.size() == 1) {
          left.add(some.getFirst().because(MAY_BE_THERE));
          done++;
        }
        step = Math.max(1, some.size() / 2);
        continue;
      }
      Arrays.stream(chunk.rows().buckets()).forEach(buckets::add);
      taken.add(chunk.rows().rows());
      heldBytes += chunk.rows().rows().heapBytes();
      filtered += chunk.filtered();
      asFirstRejected(chunk.rejects(), some).stream().map(schemas::explained).forEach(left::add);
      done += some.size();
      step = Math.min(2 * step, StreamTask.MAX_CHUNK_CELLS / width);
    }
    RowBatch rows = RowBatch.concat(taken);
    boolean whole = done == records.size();
    long rejected = whole ? left.size() : 0;
    left.addAll(records.subList(done, records.size()));
    BoundedUpload upload = new BoundedUpload(env, schema, MAX_HELD_BYTES);
    upload.add(BucketedRows.of(rows, schema.segmentGranularity()), 1);
    List<StoredSegment> segments = upload.finish();
    long request = requests.getAsLong();
    long commit = swap(request, table.name(), stream, inputs, left, segments, refills, filtered);
    if (schema.hasIdentity() && !segments.isEmpty()) {
      var asked = new Receipt.Request(table.name(), table.id(), commit, commit, request);
      commit = new Receipts(Clock.SYSTEM, env.metadata()).await(asked).join().commit();
    }
    return new Replayed(
        rows.rows(), rejected, whole ? inputs.getLast().commit() : after, commit, null);
  }

  private static boolean mayBeThere(
      long[] buckets, List<RejectedRecord> records, List<Refill> refills) {
    long first = records.stream().mapToLong(RejectedRecord::commit).min().orElseThrow();
    return refills.stream()
        .anyMatch(
            refill -> Arrays.stream(buckets).anyMatch(bucket -> refill.mayHold(bucket, first)));
  }

  /**
   * Gives those that were rejected again, which are some of {@code read} in order, their commits.
   */
  private static List<RejectedRecord> asFirstRejected(
      List<RejectedRecord> again, List<RejectedRecord> read) {
    List<RejectedRecord> dated = new ArrayList<>();
    for (RejectedRecord old : read) {
      if (dated.size() < again.size()) {
        RejectedRecord next = again.get(dated.size());
        if (next.partition() == old.partition()
            && next.offset() == old.offset()
            && Arrays.equals(next.value(), old.value())) {
          dated.add(next.rejectedAt(old.commit()));
        }
      }
    }
    return dated;
  }

  private static List<List<RejectFile>> groups(List<RejectFile> files) {
    List<List<RejectFile>> groups = new ArrayList<>();
    long bytes = 0;
    for (RejectFile file : files) {
      bytes += file.file().length();
      if (groups.isEmpty()
          || bytes > GROUP_BYTES
          || groups.getLast().size() == MAX_GROUP_FILES
          || (file.at() / GROUP_MILLIS != groups.getLast().getFirst().at() / GROUP_MILLIS
              && files.getLast().at() - file.at() < OLD_MILLIS)) {
        groups.add(new ArrayList<>());
        bytes = file.file().length();
      }
      groups.getLast().add(file);
    }
    return groups;
  }

  private List<Loaded> load(List<RejectFile> files) {
    return files.stream()
        .gather(
            Gatherers.mapConcurrent(
                PARALLEL_READS, each -> RejectedRecord.load(env.objects(), each)))
        .toList();
  }

  private static List<RejectedRecord> recordsOf(List<Loaded> files) {
    return files.stream().flatMap(each -> each.records().stream()).toList();
  }

  private long swap(
      long request,
      String table,
      String stream,
      List<RejectFile> inputs,
      List<RejectedRecord> left,
      List<StoredSegment> segments,
      @Nullable List<Refill> heeded,
      long filtered) {
    FileRef output = left.isEmpty() ? null : env.uploadRejects(left);
    var command =
        new Command.RewriteRejects(
            request, table, stream, inputs, output, left.size(), segments, heeded, filtered);
    return env.metadata().submit(command, Outcome.Done.class).join().commit();
  }
}
