package io.varve.cluster.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.rpc.Empty;
import io.varve.rpc.Method;
import io.varve.rpc.Rpc;
import io.varve.schema.Shards;
import io.varve.schema.TableSchema;
import io.varve.segment.SampleRows;
import io.varve.segment.SegmentWriter;
import io.varve.timeline.Assignment;
import io.varve.timeline.FileRef;
import io.varve.timeline.Node;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Stores 0 and 1 hold the lower half of the slots, and 2 and 3 the upper. */
final class WarmingTest implements Rpc {
  private static final long LOWER = 0xffffffffL;

  private final VarveException silence = new VarveException(ErrorCode.TIMEOUT, "silent");
  private final Map<String, CompletableFuture<Empty>> loads = new HashMap<>();
  private final Set<String> hung = new HashSet<>();
  private final CompletableFuture<Void> overdue = new CompletableFuture<>();
  private final CompletableFuture<Void> warmed = start();

  @Test
  void everyCopyIsAwaitedAtFirst() {
    load("0", "1", "2");
    assertThat(warmed).isNotDone();

    load("3");
    assertThat(warmed).isCompleted();
  }

  @Test
  void laterOneCopyOfEachShardWillDoButNoLess() {
    load("0", "1");
    overdue.complete(null);
    assertThat(warmed).isNotDone();

    load("3");
    assertThat(warmed).isCompleted();
  }

  @Test
  void aCopyThatFailsDoesNotStandForOneThatIsLoading() {
    load("0");
    loads.get("2").completeExceptionally(silence);
    overdue.complete(null);
    assertThat(warmed).isNotDone();

    load("3");
    assertThat(warmed).isCompleted();
  }

  @Test
  void copiesThatAllHangAreGivenUp() {
    load("0");
    hung.addAll(List.of("2", "3"));
    overdue.complete(null);

    assertThat(warmed).isCompleted();
  }

  private void load(String... stores) {
    List.of(stores).forEach(store -> loads.get(store).complete(Empty.INSTANCE));
  }

  private CompletableFuture<Void> start() {
    TableSchema schema = SampleRows.schema(List.of("key"));
    var summary = SegmentWriter.write(schema, SampleRows.random(new Random(1), 1_000, 0)).summary();
    List<Node> stores =
        IntStream.range(0, 4)
            .mapToObj(n -> new Node(n, "store-" + n, Node.STORE, "", Integer.toString(n), false))
            .toList();
    List<Assignment> placement =
        stores.stream()
            .map(it -> Assignment.of(it.name(), Shards.of(it.session() < 2 ? LOWER : ~LOWER)))
            .toList();
    List<TableView> tables = List.of(new TableView(1, "t", schema, List.of()));
    return Warming.of(
        this,
        new Timeline(1, 1, tables, stores, List.of(), List.of(), placement),
        new StoreApi.Warm("t", List.of(new StoredSegment(new FileRef("a", 0, 1), summary)), false),
        overdue);
  }

  @Override
  @SuppressWarnings("unchecked") // Only whether a call fails is looked at.
  public <Q, R> CompletableFuture<R> call(
      String store, Method<Q, R> method, Q request, Duration timeout) {
    if (method.equals(StoreApi.WARM)) {
      return (CompletableFuture<R>) loads.computeIfAbsent(store, _ -> new CompletableFuture<>());
    }
    return hung.contains(store)
        ? CompletableFuture.failedFuture(silence)
        : CompletableFuture.completedFuture((R) StoreApi.Status.UNKNOWN);
  }
}
