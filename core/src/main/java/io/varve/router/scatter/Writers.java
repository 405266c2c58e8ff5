package io.varve.router.scatter;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.varve.cluster.ScanReply;
import io.varve.cluster.ScanRequest;
import io.varve.cluster.WriterScan;
import io.varve.query.exec.ScanStats;
import io.varve.rpc.Rpc;
import io.varve.timeline.Entry;
import io.varve.timeline.Node;
import io.varve.timeline.TableView;
import io.varve.timeline.Task;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Scatters the live part of a query to every task that has a pending origin. */
final class Writers {
  /** A task's rows have one copy, so there is nobody to hedge to. */
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private static final ScanReply.Scanned MISSING =
      new ScanReply.Scanned(0, true, ScanStats.NONE, new byte[0]);

  private final Rpc rpc;
  private final Cache<TableView, Map<Long, long[]>> pending =
      Caffeine.newBuilder().weakKeys().maximumSize(64).executor(Runnable::run).build();

  Writers(Rpc rpc) {
    this.rpc = rpc;
  }

  /** No future fails. A writer that does not answer gives an empty result, marked partial. */
  List<CompletableFuture<ScanReply.Scanned>> scan(Plan plan) {
    List<CompletableFuture<ScanReply.Scanned>> replies = new ArrayList<>();
    Map<Long, long[]> origins = pending.get(plan.table(), Writers::pendingByTask);
    ScanRequest request =
        new ScanRequest(plan.query(), plan.slots(), ScanRequest.Want.PARTIAL, null, null);
    for (Task task : plan.table().tasks()) {
      long[] own = origins.get(task.id());
      Node writer = plan.snapshot().timeline().node(task.session());
      if (own != null && writer != null) {
        replies.add(
            rpc.call(
                    writer.rpc(),
                    WriterScan.SCAN,
                    new WriterScan(request, task.id(), own),
                    PATIENCE)
                .handle((reply, _) -> reply instanceof ScanReply.Scanned rows ? rows : MISSING));
      }
    }
    return replies;
  }

  private static Map<Long, long[]> pendingByTask(TableView table) {
    Map<Long, long[]> origins = new HashMap<>();
    table.buckets().stream()
        .flatMap(bucket -> bucket.pending().stream())
        .collect(Collectors.groupingBy(Entry::owner))
        .forEach((task, entries) ->
            origins.put(task, entries.stream().mapToLong(Entry::origin).sorted().toArray()));
    return origins;
  }
}
