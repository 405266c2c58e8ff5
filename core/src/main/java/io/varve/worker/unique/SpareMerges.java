package io.varve.worker.unique;

import io.varve.schema.Slots;
import io.varve.segment.Division;
import io.varve.timeline.BackfillCuts;
import io.varve.timeline.Bucket;
import io.varve.timeline.Entry;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.TableView;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.worker.env.Run;
import io.varve.worker.env.WorkerContext;
import io.varve.worker.env.WorkerPool;
import io.varve.worker.rewrite.InputSplit;
import io.varve.worker.rewrite.Passes;
import io.varve.worker.rewrite.Rewriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Merges spares, of which each seal may add one to a bucket. It runs one merge at a time. */
final class SpareMerges {
  private static final Logger LOG = LoggerFactory.getLogger(SpareMerges.class);

  /** No query reads them, so this many of about one size may wait. */
  private static final int FAN_IN = 8;

  /** A spare of this share of an output is large enough. */
  private static final int FINAL_SHARE = 8;

  private static final Duration RETRY_AFTER = Duration.ofSeconds(30);

  private record Tier(long table, long bucket, long version, long side, int size) {}

  private final WorkerContext context;

  /** Those whose last merge has failed, or has yet to show in the feed. */
  private final Set<Tier> resting = new HashSet<>();

  private boolean busy;

  SpareMerges(WorkerContext context) {
    this.context = context;
  }

  /** Call it on the loop. */
  void tend(TableView table) {
    long large = Math.ceilDiv(context.capacity().outputRows(table.schema()), FINAL_SHARE);
    for (Bucket spares : table.inbox().spares()) {
      if (busy
          || spares.committed().size() < FAN_IN
          || table.inbox().carries().stream().anyMatch(carry -> carry.covers(spares.start()))) {
        continue;
      }
      Map<Tier, List<Entry>> tiers = new LinkedHashMap<>();
      for (Entry spare : spares.committed()) {
        if (Run.rowsOf(spare) < large && !context.mustNotMerge(spare)) {
          int size = (int) (Math.log((double) Run.rowsOf(spare)) / Math.log(FAN_IN));
          long side = new BackfillCuts(table).sideOf(spares.start(), spare);
          var tier = new Tier(table.id(), spares.start(), spare.firstVersion(), side, size);
          tiers.computeIfAbsent(tier, _ -> new ArrayList<>()).add(spare);
        }
      }
      tiers.entrySet().stream()
          .filter(tier -> tier.getValue().size() >= FAN_IN && !resting.contains(tier.getKey()))
          .findFirst()
          .ifPresent(tier -> merge(table, tier.getKey(), tier.getValue()));
    }
  }

  private void merge(TableView table, Tier tier, List<Entry> inputs) {
    busy = true;
    resting.add(tier);
    List<StoredSegment> outputs = Collections.synchronizedList(new ArrayList<>());
    var swap = new Command.Swap(tier.bucket, inputs.stream().map(Entry::key).toList(), outputs);
    var command = new Command.MergeSpares(context.random().nextLong(), table.name(), swap);
    WorkerPool pool = context.tiers().charging(context.metrics().sealCpu());
    context
        .loop()
        .await(
            context
                .merging(
                    pool, inputs, (own, threads) -> rewrite(own, threads, table, inputs, outputs))
                .thenCompose(_ -> context.settle(command, Outcome.Done.class)),
            _ -> finish(tier, Duration.ofSeconds(1)),
            failure -> {
              LOG.info(
                  "Spares of table {} will be merged later: {}",
                  table.name(),
                  failure.getMessage());
              List<String> keys = outputs.stream().map(each -> each.file().key()).toList();
              var _ = context.metadata().submit(new Command.CondemnOrphans(keys));
              finish(tier, RETRY_AFTER);
            });
  }

  private static CompletableFuture<?> rewrite(
      WorkerContext context,
      WorkerPool pool,
      TableView table,
      List<Entry> inputs,
      List<StoredSegment> outputs) {
    Rewriter rewriter = Rewriter.merging(context, pool, table.schema());
    Rewriter.Sink sink = segments -> CompletableFuture.completedFuture(outputs.addAll(segments));
    Passes.Step rewrite =
        (_, fetched, buffers) -> {
          var all = new Rewriter.Input(inputs.stream().map(fetched::get).toList(), Division.WHOLE);
          return rewriter.rewrite(List.of(all), buffers, sink);
        };
    return new Passes(context, pool, context.fetches(), -1, false)
        .runInOne(new InputSplit(List.of(inputs), Slots.ALL), rewrite);
  }

  private void finish(Tier tier, Duration rest) {
    busy = false;
    context.loop().schedule(rest, () -> resting.remove(tier));
  }
}
