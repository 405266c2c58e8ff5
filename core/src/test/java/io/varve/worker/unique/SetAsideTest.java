package io.varve.worker.unique;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.api.Probe;
import io.varve.rpc.Method;
import io.varve.rpc.Rpc;
import io.varve.schema.TableSchema;
import io.varve.segment.SampleRows;
import io.varve.segment.SegmentWriter;
import io.varve.segment.column.RowBatchBuilder;
import io.varve.timeline.Inbox;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.StreamSpec;
import io.varve.timeline.TableView;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.LogPosition;
import io.varve.timeline.command.Outcome;
import io.varve.worker.Rig;
import io.varve.worker.env.Run;
import io.varve.worker.env.WorkerContext;
import io.varve.worker.rewrite.Packer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A stream goes on while hour 0 has lost its file. The store takes a second to find no repeat. */
final class SetAsideTest {
  private static final TableSchema SAMPLE = SampleRows.schema(List.of("key"));
  private static final TableSchema SCHEMA =
      new TableSchema(
              SAMPLE.time(),
              SAMPLE.columns().subList(0, 2),
              SAMPLE.segmentGranularity(),
              List.of("key"),
              List.of(),
              null)
          .uniqueBy(List.of("key"));

  private final Rig rig;
  private final WorkerContext worker;
  private final SealScheduler seals;
  private final String lostKey;
  private final byte[] lostBytes;
  private long seq;
  private long offset;

  SetAsideTest(@TempDir Path scratch) {
    rig = new Rig(scratch);
    rig.done(new Command.DropTable(1, Rig.TABLE));
    rig.define(SCHEMA);
    rig.addStores(1);
    worker = rig.startWorker().context;
    seals = new SealScheduler(worker, new Store());
    var spec = new StreamSpec("topic", Map.of(), "json", 1, StreamSpec.StartAt.EARLIEST);
    rig.done(new Command.PutStream(2, Rig.TABLE, "s", spec));
    for (int attempt = 0; attempt < 2; attempt++) {
      rig.apply(new Command.StartTask(task(), "id", List.of(new Command.OffsetRange(0, 100_000))));
    }
    read(Rig.OUTPUT_ROWS, 0);
    runFor(1);
    lostKey = rig.entries().getFirst().stored().file().key();
    lostBytes = rig.objects.get(lostKey);
    rig.objects.delete(lostKey);
  }

  @Test
  void manyRowsCatchUpInPartsWhileOtherHoursGoOn() {
    for (int commit = 0; commit < 20; commit++) {
      read(Rig.OUTPUT_ROWS / 2, 0);
    }
    runFor(10);
    assertThat(inbox().waiting()).isEmpty();
    assertThat(inbox().asides()).allMatch(part -> part.rows() <= Rig.OUTPUT_ROWS);

    rig.objects.put(lostKey, lostBytes);
    runFor(4);
    read(5, 0);
    read(7, 1);
    runFor(4);
    assertThat(Run.rowsOf(rig.bucket(1).committed())).isEqualTo(7);
    assertThat(committed())
        .isEqualTo(Run.rowsOf(rig.bucket(0).committed()))
        .isBetween(3_000L, 20_000L);

    runFor(30);
    assertThat(rig.visible().rows()).isEqualTo(offset).isEqualTo(committed());
  }

  @Test
  void aLossThatAMergeHasFoundIsGivenUpByAReset() {
    read(50, 0);
    runFor(5);
    rig.objects.delete(inbox().entries().getFirst().stored().file().key());
    read(50, 0);
    runFor(5);
    rig.objects.put(lostKey, lostBytes);
    runFor(5);

    rig.done(new Command.ResetStream(3, Rig.TABLE, "s", Map.of(0, committed())));
    runFor(5);

    assertThat(inbox().appends()).isEmpty();
    assertThat(rig.visible().rows()).isEqualTo(Rig.OUTPUT_ROWS + 50);
  }

  private void read(int count, int hour) {
    long from = offset;
    RowBatchBuilder rows = new RowBatchBuilder(SCHEMA.types());
    for (int i = 0; i < count; i++) {
      rows.putLong(0, hour * SampleRows.HOUR);
      rows.putLong(1, offset++);
      rows.endRow();
    }
    Packer packer = new Packer(worker);
    packer.add(SegmentWriter.writeWithoutRollups(SCHEMA, rows.build()));
    StoredSegment segment = packer.finish().getFirst();
    long origin =
        rig.apply(new Command.Allocate(task(), ++seq, List.of(hour * SampleRows.HOUR)))
            .expect(Outcome.Allocated.class)
            .origin(0);
    var commit =
        new Command.CommitAppend(
            task(),
            ++seq,
            List.of(new Command.Sealed(origin, segment)),
            List.of(),
            List.of(new Command.Advance(0, from, LogPosition.at(offset))),
            0,
            null,
            List.of(),
            0,
            0,
            0);
    rig.apply(commit).expect(Outcome.Allocated.class);
  }

  private long task() {
    return table().tasks().getFirst().id();
  }

  private TableView table() {
    return rig.timeline().requireTable(Rig.TABLE);
  }

  private Inbox inbox() {
    return table().inbox();
  }

  private long committed() {
    return requireNonNull(rig.image().progress(Rig.TABLE, "s").committed().get(0));
  }

  private void runFor(int seconds) {
    for (int millis = 0; millis < seconds * 1000; millis += 50) {
      seals.onTimeline(rig.timeline());
      rig.loop.run(50);
    }
  }

  private final class Store implements Rpc {
    @Override
    @SuppressWarnings("unchecked") // It gets only probes.
    public <Q, R> CompletableFuture<R> call(
        String address, Method<Q, R> method, Q request, Duration timeout) {
      for (StoredSegment each : ((Probe) request).files()) {
        if (!rig.objects.has(each.file().key())) {
          return CompletableFuture.failedFuture(
              new VarveException(ErrorCode.NOT_FOUND, each.file().key() + " does not exist"));
        }
      }
      CompletableFuture<R> reply = new CompletableFuture<>();
      rig.loop.schedule(Duration.ofSeconds(1), () -> reply.complete((R) Probe.Found.nothing()));
      return reply;
    }
  }
}
