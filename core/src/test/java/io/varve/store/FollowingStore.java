package io.varve.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.Unpooled;
import io.varve.base.Loop;
import io.varve.base.Mappers;
import io.varve.base.VarveException;
import io.varve.cluster.api.ScanReply;
import io.varve.cluster.api.ScanRequest;
import io.varve.query.exec.CompiledSelect;
import io.varve.query.exec.Limits;
import io.varve.query.exec.Scan;
import io.varve.query.function.Functions;
import io.varve.query.plan.Params;
import io.varve.query.sql.SqlPlanner;
import io.varve.query.sql.parse.Lexed;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.query.sql.relation.LocalStages;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.query.sql.relation.Regrouping;
import io.varve.schema.ShardRange;
import io.varve.schema.Slots;
import io.varve.segment.SampleRows;
import io.varve.segment.column.Block;
import io.varve.segment.column.RowBatch;
import io.varve.store.cache.SegmentCache;
import io.varve.store.image.Images;
import io.varve.store.image.TableImage;
import io.varve.store.layout.Layouts;
import io.varve.store.replica.FollowedShards;
import io.varve.store.replica.TableReplica;
import io.varve.store.scan.ScanService;
import io.varve.timeline.TableView;
import io.varve.worker.Rig;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Supplier;

/** A store's scans of the table that a {@link Rig}'s workers keep. It loads files on demand. */
final class FollowingStore {
  private static final long ROOMY = 1 << 28;

  private final Rig rig;
  private final Loop loop = new StoreRig.InlineLoop();
  private final SqlPlanner planner = new SqlPlanner();
  private final Images images = new Images(loop);
  private final SegmentCache cache;
  private final ScanService service;
  private long commit;

  FollowingStore(Rig rig) {
    this(rig, ROOMY);
  }

  FollowingStore(Rig rig, long cacheBytes) {
    this.rig = rig;
    var storage =
        new StoreRig.Storage(rig.objects, new HeapCopies(rig.objects), ROOMY, Runnable::run);
    cache = new SegmentCache(storage.copies(), Runnable::run, loop, cacheBytes);
    Layouts layouts = new Layouts(rig.loop, Runnable::run, new Layouts.Bounds(ROOMY, ROOMY, 1));
    service =
        new ScanService(
            StoreRig.env(storage, loop, ForkJoinPool.commonPool(), 2, ROOMY),
            cache,
            images,
            layouts);
    new RollupRequests(
            rig.loop,
            command -> CompletableFuture.completedFuture(rig.apply(command)),
            rig::timeline,
            cache,
            service.demand())
        .start();
  }

  /** Shows the table as it is now. With {@code loaded}, it loads all the segments first. */
  void publish(List<ShardRange> legs, boolean loaded) {
    TableView table = table();
    if (loaded) {
      rig.entries().forEach(entry -> cache.load(cache.hold(entry.stored())).join());
    }
    table.rollups().built().forEach(rollup -> rollup.files().forEach(cache::hold));
    Map<Images.Key, TableImage> shares = new HashMap<>();
    for (ShardRange leg : legs) {
      var share =
          new FollowedShards(table.schema().keyColumn(), new ShardRange(Slots.ALL, leg.stripes()));
      shares.put(
          new Images.Key(table.id(), leg.stripes()),
          TableReplica.ofCommittedFiles(table, share, cache, loop));
    }
    StoreRig.publish(images, ++commit, shares);
  }

  /** The rows that a router would put together from some legs, or the error in their place. */
  List<String> ask(String sql, List<ShardRange> legs) {
    return ask(sql, legs, this);
  }

  /** The same, with the first leg sent to another store that has published as often. */
  List<String> ask(String sql, List<ShardRange> legs, FollowingStore other) {
    List<Long> lost = new ArrayList<>();
    List<String> rows = ask(sql, legs, other, lost);
    return lost.isEmpty() ? rows : ask(sql, legs, other, lost);
  }

  /** It adds to the rollups that are known to be lost. */
  private List<String> ask(
      String sql, List<ShardRange> legs, FollowingStore other, List<Long> lost) {
    PlannedQuery planned = Regrouping.of(plan(sql));
    CompiledSelect stage = compile(planned);
    ScanRequest.Query query = queryOf(stage, planned.params(), lost);
    long slots = stage.keyFilter(planned.params(), table().schema().keyColumn()).slotsToRead();
    List<ShardRange> asked =
        legs.stream()
            .map(leg -> new ShardRange(leg.slots() & slots, leg.stripes()))
            .filter(leg -> leg.slots() != 0)
            .toList();
    long coverage =
        table().buckets(stage.timeRange(planned.params())).stream()
            .mapToLong(ScanReply::coverageOf)
            .sum();
    return outcome(() -> {
      Scan router = stage.open(planned.params(), Limits.NONE);
      for (ShardRange leg : asked) {
        var request = new ScanRequest(query, leg, ScanRequest.Want.PARTIAL, null);
        ScanService store = leg.equals(asked.getFirst()) ? other.service : service;
        ScanReply any = store.scan(request).join();
        if (any instanceof ScanReply.LostRollups(List<Long> cuts)) {
          lost.addAll(cuts);
          continue;
        }
        ScanReply.Scanned reply = (ScanReply.Scanned) any;
        assertThat(reply.coverage()).as("the coverage of %s", sql).isEqualTo(coverage);
        router.mergePartial(Unpooled.wrappedBuffer(reply.result()));
      }
      return router.finish();
    });
  }

  ScanRequest.Query queryOf(CompiledSelect stage, Params params, List<Long> lost) {
    byte[] select = Mappers.BINARY.writeValueAsBytes(stage.select());
    return new ScanRequest.Query(
        0, table().id(), commit, select, params, false, true, 600_000, "", 0, 0, List.copyOf(lost));
  }

  ScanReply.Scanned scan(ScanRequest request) {
    return (ScanReply.Scanned) service.scan(request).join();
  }

  boolean reusedResults() {
    var metrics = new SimpleMeterRegistry();
    service.export(metrics);
    return metrics.get("varve.store.results.hits").functionCounter().count() > 0;
  }

  /** One plain scan of the raw rows. */
  List<String> truth(String sql) {
    return truth(sql, rig.entries().stream().map(entry -> rig.open(entry).raw()).toList());
  }

  List<String> truth(String sql, List<? extends Block> rows) {
    PlannedQuery planned = plan(sql);
    return outcome(() -> {
      Scan scan = compile(planned).open(planned.params(), Limits.NONE.withoutFastPaths());
      rows.forEach(scan::add);
      return LocalStages.run(planned, 1, scan.finish(), Limits.NONE);
    });
  }

  private static List<String> outcome(Supplier<RowBatch> run) {
    try {
      return SampleRows.bag(run.get());
    } catch (VarveException | CompletionException failure) {
      return List.of(VarveException.of(failure).code().name());
    }
  }

  private TableView table() {
    return rig.timeline().requireTable(Rig.TABLE);
  }

  private PlannedQuery plan(String sql) {
    SqlQuery query = new SqlQuery(sql, List.of(), SqlQuery.DEFAULT_ZONE, 0);
    return planner.plan(Lexed.of(query), _ -> table().schema().columns());
  }

  private CompiledSelect compile(PlannedQuery planned) {
    return CompiledSelect.compile(
        planned.stages().getFirst(), table().schema().types(), Functions.LIBRARY);
  }
}
