package io.varve.worker.unique;

import io.varve.schema.Slots;
import io.varve.schema.TableSchema;
import io.varve.timeline.BackfillCuts;
import io.varve.timeline.Entry;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.worker.env.Run;
import io.varve.worker.env.WorkerContext;
import io.varve.worker.env.WorkerPool;
import io.varve.worker.rewrite.InputSplit;
import io.varve.worker.rewrite.Inputs;
import io.varve.worker.rewrite.Passes;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Writes a dimension table anew, with the last row of each key among its own and its inbox's. */
record DimensionSeal(
    WorkerContext context, WorkerPool pool, Timeline timeline, TableView table, SealPlan plan) {
  private static final long BUCKET = 0;

  CompletableFuture<Outcome> run() {
    if (plan.isHeld(timeline)) {
      return commit(List.of());
    }
    List<Entry> all = Stream.concat(plan.probed().stream(), plan.inputs().stream()).toList();
    CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    return new Passes(context, pool, context.fetches(), -1, true)
        .runInOne(
            new InputSplit(List.of(all), Slots.ALL),
            (_, fetched, _) -> seal(all, fetched).thenAccept(outcome::complete))
        .thenCompose(_ -> outcome);
  }

  private CompletableFuture<Outcome> seal(List<Entry> all, Inputs fetched) {
    for (Entry input : plan.inputs()) {
      if (fetched.isLost(input)) {
        return context.settle(new Command.DiscardAppend(table.name(), input.origin()));
      }
    }
    TableSchema schema = table.schema();
    int sliceRows = Math.ceilDiv(context.capacity().outputRows(schema), SealTask.SLICES_AN_OUTPUT);
    return new Sieve(context, pool, schema, sliceRows, pool.width())
        .keepLast(all.stream().map(fetched::get).toList())
        .thenComposeAsync(
            verdicts -> {
              var writer = new SealWriter(context, pool, schema);
              writer.add(BUCKET, BackfillCuts.LATE, verdicts, 1, false);
              return writer.write();
            },
            pool.executor())
        .thenComposeAsync(this::commit, context.loop());
  }

  private CompletableFuture<Outcome> commit(List<Command.Sifted> rows) {
    var seal =
        new Command.Seal(
            context.random().nextLong(),
            table.name(),
            timeline.commit(),
            plan.appends.getLast().commit(),
            Collections.nCopies(plan.appends.size(), 0L),
            rows);
    return context
        .settle(seal)
        .thenApply(outcome -> {
          if (outcome instanceof Outcome.Done) {
            context.metrics().rowsSealed().increment((double) Run.rowsOf(plan.inputs()));
          } else if (!rows.isEmpty()) {
            SealTask.condemn(context, rows);
          }
          return outcome;
        });
  }
}
