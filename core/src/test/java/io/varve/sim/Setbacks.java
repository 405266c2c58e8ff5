package io.varve.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.varve.base.VarveException;
import io.varve.cluster.FileCheck;
import io.varve.cluster.metadata.Session;
import io.varve.input.BatchReader;
import io.varve.input.InputFormat;
import io.varve.input.TimeWindow;
import io.varve.schema.TableSchema;
import io.varve.segment.EncodedSegment;
import io.varve.segment.SegmentWriter;
import io.varve.segment.bytes.HeapBudget;
import io.varve.segment.column.RowBatch;
import io.varve.timeline.FileRef;
import io.varve.timeline.Inbox;
import io.varve.timeline.RejectFile;
import io.varve.timeline.StreamProgress;
import io.varve.timeline.command.Command;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What takes a unique table's unsealed rows back, or comes between their commit and their seal:
 * lost files, resets of the stream, bad records and their replays.
 */
final class Setbacks {
  /** Seeds with this bit also lose files of rows that are set aside, until the users stop. */
  static final long LOSING_ASIDES = 1L << 45;

  private final Cluster cluster;
  private final World world;
  private final Set<String> lost = new HashSet<>();
  private final Set<String> lostAsides = new HashSet<>();
  private int openResets;
  private boolean hasLostAnAside;

  Setbacks(Cluster cluster) {
    this.cluster = cluster;
    world = cluster.world;
    // A sealer may have read a file before it went. The loss of sealed rows is another matter.
    cluster.lost =
        key ->
            lostAsides.contains(key)
                ? objectsOf(cluster.table().inbox().asides()).contains(key)
                : lost.contains(key) && unsealedObjects().contains(key);
  }

  static boolean areIn(World world) {
    return Math.abs(world.seed) >> Long.numberOfTrailingZeros(Simulation.FIRST_SETBACK_SEED) == 7;
  }

  void act() {
    int partition = world.between(0, cluster.broker.partitions() - 1);
    switch (world.between(0, 7)) {
      case 0 -> reset(partition);
      case 1, 2 -> cluster.broker.produceBadRecord(partition);
      case 3, 4 -> replay();
      default -> {
        if ((Math.abs(world.seed) & LOSING_ASIDES) != 0) {
          loseAnAside();
        }
        if (!unsealedObjects().isEmpty()) {
          lost.add(world.oneOf(unsealedObjects()));
        }
      }
    }
  }

  void putAsidesBack() {
    lostAsides.clear();
  }

  private void loseAnAside() {
    List<String> objects = objectsOf(cluster.table().inbox().asides());
    if (openResets == 0 && !objects.isEmpty()) {
      lostAsides.add(world.oneOf(objects));
      hasLostAnAside = true;
    }
  }

  private static List<String> objectsOf(List<Inbox.Append> appends) {
    return appends.stream()
        .flatMap(append -> append.entries().stream())
        .map(entry -> entry.stored().file().key())
        .toList();
  }

  private List<String> unsealedObjects() {
    return cluster.table().inbox().waiting().stream()
        .map(append -> append.entries().getFirst().stored().file().key())
        .toList();
  }

  private void reset(int partition) {
    if (hasLostAnAside) {
      // Resets would give that file up, and the ledger cannot tell which rows it holds.
      return;
    }
    openResets++;
    int end = cluster.broker.end(partition);
    long offset = Math.max(0, end - world.between(0, world.oneOf(List.of(2, 30))));
    cluster.clientMetadata.settle(
        new Command.ResetStream(
            world.random.nextLong(),
            Table.NAME,
            Table.STREAM,
            Map.of(partition, offset),
            (Math.abs(world.seed) & Simulation.UNFINALIZED) == 0),
        _ -> openResets--);
  }

  /** As a writer would, if one record of a file could now be read. */
  private void replay() {
    List<RejectFile> files = progress().rejectedFiles();
    Lease session = cluster.any(WriterMember.class).session;
    if (files.isEmpty() || session.id() == Session.NONE) {
      return;
    }
    RejectFile input = world.oneOf(files);
    Row row = cluster.ledger.newRow(Row.REPLAYED, 0, 1);
    TableSchema schema = cluster.table().schema();
    RowBatch rows =
        BatchReader.read(
                row.json(0).getBytes(UTF_8), InputFormat.NDJSON, schema, TimeWindow.ANY, _ -> {})
            .rows();
    EncodedSegment segment =
        SegmentWriter.write(schema, List.of(rows), false, HeapBudget.unlimited());
    String key = session.nextObjectKey();
    FileRef rest;
    try {
      cluster.objects.put(key, segment.bytes());
      rest =
          input.records() == 1
              ? null
              : FileCheck.upload(cluster.objects, session.nextObjectKey(), new byte[1]);
    } catch (VarveException storageFails) {
      return;
    }
    if (world.chance(0.4)) {
      lost.add(key);
    }
    cluster.clientMetadata.settle(
        new Command.RewriteRejects(
            requireNonNull(cluster.ledger.repeats).intendReplay(row),
            Table.NAME,
            Table.STREAM,
            List.of(input),
            rest,
            input.records() - 1,
            List.of(FileCheck.placed(key, 0, segment)),
            null),
        _ -> {});
  }

  private StreamProgress progress() {
    return cluster.meta.image().progress(Table.NAME, Table.STREAM);
  }

  /** Once everything is sealed. */
  void checkRejectedRecords() {
    Repeats repeats = cluster.ledger.repeats;
    if (repeats == null) {
      return;
    }
    long due = repeats.reads.rejected();
    long kept = progress().rejectedFiles().stream().mapToLong(RejectFile::records).sum();
    long erased =
        cluster.meta.timeline().jobs().stream()
            .mapToLong(job -> job.erasure() == null ? 0 : job.erasure().rejectedRecords())
            .sum();
    // An erasure also counts unsealed records, which may be read again.
    long gone = due - kept - repeats.sealedReplays();
    if (progress().rejected() != due || gone < 0 || gone > erased) {
      world.broken(
          Promise.REJECTED_RECORDS_ADD_UP,
          "Of %d bad records, %d are counted, %d kept, %d erased and %d replayed"
              .formatted(due, progress().rejected(), kept, erased, repeats.sealedReplays()));
    }
  }
}
