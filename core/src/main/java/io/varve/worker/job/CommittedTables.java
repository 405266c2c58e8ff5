package io.varve.worker.job;

import io.varve.query.sql.relation.PlannedQuery;
import io.varve.schema.Slots;
import io.varve.segment.Segment;
import io.varve.timeline.Entry;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.worker.env.Run;
import io.varve.worker.env.WorkerContext;
import io.varve.worker.join.Tables;
import io.varve.worker.join.Tasks;
import io.varve.worker.rewrite.InputSplit;
import io.varve.worker.rewrite.Inputs;
import io.varve.worker.rewrite.Passes;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Fetches the files that were committed at a job's lock. */
record CommittedTables(WorkerContext context, Timeline timeline) implements Tables {
  /** What an open segment takes on the heap. */
  private static final int BYTES_A_SEGMENT = 4096;

  @Override
  public int keyColumn(PlannedQuery scan) {
    return tableOf(scan).schema().keyColumn();
  }

  @Override
  public long rows(PlannedQuery scan) {
    return Run.rowsOf(inputOf(scan).entries());
  }

  @Override
  public void inPasses(PlannedQuery scan, Consumer<List<Segment>> use) {
    Tasks.await(
        passes()
            .run(
                inputOf(scan),
                (pass, fetched, _) -> Tasks.aside(() -> use.accept(segmentsOf(pass, fetched)))));
  }

  @Override
  public boolean atOnce(
      PlannedQuery left, PlannedQuery right, BiConsumer<List<Segment>, List<Segment>> use) {
    InputSplit lefts = inputOf(left);
    InputSplit rights = inputOf(right);
    Map<Long, Entry> both = new LinkedHashMap<>();
    Stream.concat(lefts.entries().stream(), rights.entries().stream())
        .forEach(entry -> both.put(entry.origin(), entry));
    InputSplit all = new InputSplit(List.of(List.copyOf(both.values())), Slots.ALL);
    if ((long) both.size() * BYTES_A_SEGMENT > context.capacity().queryBytes()
        || !passes().downloadsInOne(all)) {
      return false;
    }
    Tasks.await(
        passes()
            .runInOne(
                all,
                (_, fetched, _) ->
                    Tasks.aside(() ->
                        use.accept(segmentsOf(lefts, fetched), segmentsOf(rights, fetched)))));
    return true;
  }

  private static List<Segment> segmentsOf(InputSplit piece, Inputs fetched) {
    return piece.entries().stream().map(fetched::get).toList();
  }

  private Passes passes() {
    return new Passes(context, context.jobs(), context.fetches(), -1, false);
  }

  private TableView tableOf(PlannedQuery scan) {
    return timeline.requireTable(scan.source().toString());
  }

  private InputSplit inputOf(PlannedQuery scan) {
    return new InputSplit(JobSource.committedIn(tableOf(scan), scan.timeRange()), Slots.ALL);
  }
}
