package io.varve.worker.unique;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Suspects;
import io.varve.cluster.api.Probe;
import io.varve.rpc.Method;
import io.varve.rpc.Rpc;
import io.varve.schema.TableSchema;
import io.varve.segment.SampleRows;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.RowBatchBuilder;
import io.varve.timeline.TableView;
import io.varve.timeline.command.Command;
import io.varve.worker.Rig;
import io.varve.worker.env.WorkerContext;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A worker with two threads, and a store that takes a second to find no repeat. */
final class SealSchedulerTest {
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
  private final SealScheduler seals;
  private final Suspects suspects;
  private long nextKey;

  SealSchedulerTest(@TempDir Path scratch) {
    rig = new Rig(scratch);
    rig.done(new Command.DropTable(1, Rig.TABLE));
    rig.define(SCHEMA);
    rig.addStores(1);
    WorkerContext context = rig.startWorker().context;
    suspects = context.suspects();
    seals = new SealScheduler(context, new SlowStore());
  }

  @Test
  void aBatchWhoseSealFitsNoCommandHoldsUpNoOther() {
    rig.isTooLarge = command -> command instanceof Command.Seal seal && seal.repeated().size() > 1;
    rig.append(List.of(rows(5, 0), rows(5, 1), rows(5, 2)));
    rig.append(List.of(rows(7, 0)));

    runFor(Duration.ofSeconds(2));

    assertThat(rig.timeline().requireTable(Rig.TABLE).inbox().appends()).isEmpty();
    assertThat(rig.visible().rows()).isEqualTo(7);
  }

  @Test
  void aFullSealWaitsForStoresOnlyThreeTimes() {
    for (int seal = 0; seal <= 10; seal++) {
      rig.append(List.of(rows(Rig.OUTPUT_ROWS, 0)));
    }

    runFor(Duration.ofSeconds(35));

    assertThat(rig.visible().rows()).isEqualTo(11 * Rig.OUTPUT_ROWS);
  }

  @Test
  void aDeadlySealIsTriedInPiecesAndTheDeadlyPieceWaitsAndIsReported() {
    rig.append(List.of(rows(5, 0)));
    long first = rig.timeline().commit();
    rig.append(List.of(rows(7, 0)));
    String second = "seal:table=%d,commit=%d".formatted(table().id(), rig.timeline().commit());
    suspects.blame(List.of(second, second + ",alone"), "worker-9", Suspects.BLAMED_FOR);

    Set<String> seen = new HashSet<>();
    rig.losesReply =
        _ -> {
          suspects.sample().forEach(each -> seen.addAll(each.names()));
          return false;
        };
    runFor(Duration.ofSeconds(10));
    assertThat(seen)
        .filteredOn(name -> name.startsWith("seal:"))
        .containsExactly("seal:table=%d,commit=%d,alone".formatted(table().id(), first));
    assertThat(rig.visible().rows()).isEqualTo(5);
    assertThat(table().inbox().problem()).contains("The heap of worker-9 filled");

    runFor(Suspects.BLAMED_FOR);
    assertThat(rig.visible().rows()).isEqualTo(12);
    assertThat(table().inbox().problem()).isNull();
  }

  @Test
  void oneLostWorkersWarningStopsNoSeal() {
    rig.append(List.of(rows(5, 0)));
    rig.append(List.of(rows(7, 0)));
    suspects.hear(
        "worker-9",
        List.of("seal:table=%d,commit=%d".formatted(table().id(), rig.timeline().commit())));

    runFor(Duration.ofSeconds(4));

    assertThat(rig.visible().rows()).isEqualTo(12);
    assertThat(rig.logged(Command.Seal.class)).hasSize(2);
  }

  private TableView table() {
    return rig.timeline().requireTable(Rig.TABLE);
  }

  private void runFor(Duration time) {
    for (int millis = 0; millis < time.toMillis(); millis += 50) {
      seals.onTimeline(rig.timeline());
      rig.loop.run(50);
    }
  }

  private RowBatch rows(int count, int hour) {
    RowBatchBuilder rows = new RowBatchBuilder(SCHEMA.types());
    for (int i = 0; i < count; i++) {
      rows.putLong(0, hour * SampleRows.HOUR);
      rows.putLong(1, nextKey++);
      rows.endRow();
    }
    return rows.build();
  }

  private final class SlowStore implements Rpc {
    @Override
    @SuppressWarnings("unchecked") // It gets only probes.
    public <Q, R> CompletableFuture<R> call(
        String address, Method<Q, R> method, Q request, Duration timeout) {
      CompletableFuture<R> reply = new CompletableFuture<>();
      rig.loop.schedule(Duration.ofSeconds(1), () -> reply.complete((R) Probe.Found.nothing()));
      return reply;
    }
  }
}
