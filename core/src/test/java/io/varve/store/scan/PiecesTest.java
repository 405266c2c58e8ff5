package io.varve.store.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.VirtualLoop;
import io.varve.query.exec.CompiledSelect;
import io.varve.query.exec.Limits;
import io.varve.query.exec.read.Span;
import io.varve.query.function.Functions;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Params;
import io.varve.query.plan.Select;
import io.varve.schema.ColumnType;
import io.varve.schema.Slots;
import io.varve.segment.EncodedSegment;
import io.varve.segment.SampleRows;
import io.varve.segment.SegmentWriter;
import io.varve.store.admission.Flow;
import io.varve.store.admission.ScanGate;
import io.varve.store.admission.Ticket;
import io.varve.store.cache.CachedSegment;
import io.varve.store.image.HeldFile;
import io.varve.store.scheduler.RunQueue;
import io.varve.timeline.FileRef;
import io.varve.timeline.StoredSegment;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PiecesTest {
  private final VirtualLoop clock = new VirtualLoop();
  private final Deque<Runnable> threads = new ArrayDeque<>();
  private final ScanGate gate = new ScanGate(clock, new RunQueue(clock, threads::add, 1, 0));

  @ParameterizedTest
  @CsvSource({"24, true", "168, false"})
  void aScanOfManyPartialFilesIsNotPlannedOnTheThreadThatReadIt(int files, boolean here) {
    Ticket ticket = gate.issue(1, new Flow("", 1, 1, 1), false, Long.MAX_VALUE, _ -> {});

    CompletableFuture<Pieces> planned =
        ticket.startHere(() -> CompletableFuture.completedFuture(files).thenApply(this::plan));

    assertThat(planned.isDone()).isEqualTo(here);
    while (!threads.isEmpty()) {
      threads.remove().run();
    }
    assertThat(planned.resultNow().lacking()).hasSize(files);
  }

  private Pieces plan(int files) {
    List<Expr> time = List.of(new Expr.ColumnRef(0, ColumnType.LONG));
    var select = new Select(null, time, List.of(), null, time, List.of(), 0, Select.NO_LIMIT);
    var stage = CompiledSelect.compile(select, List.of(ColumnType.LONG), Functions.LIBRARY);
    Pieces pieces = new Pieces(stage.open(Params.NONE, Limits.NONE), Slots.ALL, null);
    EncodedSegment segment =
        SegmentWriter.write(SampleRows.schema(List.of()), SampleRows.random(new Random(0), 1, 0));
    for (int id = 0; id < files; id++) {
      var ref = new FileRef("data/1-" + id, 0, segment.bytes().length);
      var copy = new CachedSegment(new StoredSegment(ref, segment.summary()), id);
      pieces.read(new HeldFile(id, id, copy, Slots.ALL, 0, 1, 1), Span.ALL, null);
    }
    return pieces;
  }
}
