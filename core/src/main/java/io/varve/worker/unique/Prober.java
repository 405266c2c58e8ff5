package io.varve.worker.unique;

import io.varve.base.ErrorCode;
import io.varve.base.Loop;
import io.varve.base.VarveException;
import io.varve.cluster.api.Probe;
import io.varve.cluster.api.StoreApi;
import io.varve.rpc.Rpc;
import io.varve.segment.column.RowBatch;
import io.varve.timeline.Entry;
import io.varve.timeline.Node;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.Width;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Asks stores which identities some files hold. Each slot of each file goes to a store that has it
 * cached. Any other would give the same answer, so one that fails or is slow is passed over.
 */
public final class Prober {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private static final Duration SUSPECT_FOR = Duration.ofSeconds(5);

  private final Loop loop;
  private final Rpc rpc;
  private final AtomicInteger turns = new AtomicInteger();
  private final Set<Long> suspects = ConcurrentHashMap.newKeySet();
  private volatile Timeline timeline = Timeline.EMPTY;

  public Prober(Loop loop, Rpc rpc) {
    this.loop = loop;
    this.rpc = rpc;
  }

  public void onTimeline(Timeline next) {
    timeline = next;
  }

  /**
   * Fails unless every file was searched. It prepares the requests on this thread.
   *
   * @param patience after this long another store is asked too, and the first answer counts
   */
  public CompletableFuture<Probe.Found> find(
      TableView table, RowBatch identities, List<Entry> entries, Duration patience) {
    if (identities.rows() == 0 || entries.isEmpty()) {
      return CompletableFuture.completedFuture(Probe.Found.nothing());
    }
    List<StoredSegment> files = entries.stream().map(Entry::stored).toList();
    var probe = new Probe(table.schema().identityColumns(), identities, files);
    return deal(probe, table.width(), StoreApi.stores(timeline), patience);
  }

  private CompletableFuture<Probe.Found> deal(
      Probe probe, Width width, List<Node> stores, Duration patience) {
    if (stores.isEmpty()) {
      return CompletableFuture.failedFuture(
          new VarveException(ErrorCode.UNAVAILABLE, "No store is running"));
    }
    Set<Long> passedOver = Set.copyOf(suspects);
    List<Node> inTurn = new ArrayList<>(stores);
    Collections.rotate(inTurn, turns.incrementAndGet());
    inTurn.sort(Comparator.comparing(store -> passedOver.contains(store.session())));
    CompletableFuture<Probe.Found> all = CompletableFuture.completedFuture(Probe.Found.nothing());
    for (ProbeShare share : ProbeShare.deal(probe, timeline, width, inTurn)) {
      List<Node> others = stores.stream().filter(store -> !store.equals(share.store())).toList();
      Call call = new Call(share.of(probe), share.store(), width, others);
      all = all.thenCombine(call.start(patience).thenApply(share::widen), Probe.Found::and);
    }
    return all;
  }

  /** One store's share. Once it has started, it runs on the loop. */
  private final class Call {
    private final Probe probe;
    private final Node store;
    private final Width width;
    private final List<Node> others;
    private final CompletableFuture<Probe.Found> result = new CompletableFuture<>();
    private Duration patience = TIMEOUT;
    private int running = 1;
    private boolean passedOn;

    Call(Probe probe, Node store, Width width, List<Node> others) {
      this.probe = probe;
      this.store = store;
      this.width = width;
      this.others = others;
    }

    CompletableFuture<Probe.Found> start(Duration wait) {
      patience = wait;
      loop.await(rpc.call(store.rpc(), Probe.METHOD, probe, TIMEOUT), result::complete, this::fail);
      loop.schedule(patience, this::passOn);
      return result;
    }

    private void passOn() {
      if (passedOn || result.isDone() || others.isEmpty()) {
        return;
      }
      passedOn = true;
      running++;
      if (suspects.add(store.session())) {
        loop.schedule(SUSPECT_FOR, () -> suspects.remove(store.session()));
      }
      // Further stores would have to fetch the files, so they are asked ever more rarely.
      loop.await(
          deal(probe, width, others, patience.multipliedBy(4)), result::complete, this::fail);
    }

    private void fail(VarveException failure) {
      passOn();
      if (--running == 0) {
        result.completeExceptionally(failure);
      }
    }
  }
}
