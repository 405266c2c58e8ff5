package io.varve.router.sql;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.varve.base.Budget;
import io.varve.base.Interval;
import io.varve.query.plan.Params;
import io.varve.query.plan.Select;
import io.varve.query.rows.Window;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.segment.column.RowBatch;
import io.varve.timeline.Bucket;
import io.varve.timeline.StoredRollup;
import io.varve.timeline.TableView;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Keeps the rows that queries match with, for as long as their table's committed rows stay the
 * same. So a join with a table of names reads it once for each change, and always as of its own
 * commit.
 */
final class LookupCache {
  private static final long MAX_BYTES = Budget.LOOKUP_RESULTS.ofThisProcess();

  /** The rows' index and their encoded columns live as long as the rows. */
  private static final int COPIES = 3;

  private static final int ENTRY_BYTES = 4096;

  private record Key(
      long table,
      long snapshot,
      List<Select> stages,
      Map<Integer, List<Window>> windows,
      Params params) {}

  private record Kept(List<Bucket> buckets, List<StoredRollup> archives, RowBatch rows) {}

  private final Cache<Key, Kept> kept =
      Caffeine.newBuilder()
          .maximumWeight(MAX_BYTES)
          .weigher(LookupCache::weigh)
          .executor(Runnable::run)
          .build();

  /**
   * The plan's rows, from an earlier read if the table is the same.
   *
   * @param snapshot the commit of a named one, which may refuse a plan that others answer, or 0
   * @param read runs the plan on that table's committed rows
   */
  CompletableFuture<RowBatch> get(
      TableView table,
      long snapshot,
      PlannedQuery plan,
      Supplier<CompletableFuture<RowBatch>> read) {
    Key key = new Key(table.id(), snapshot, plan.stages(), plan.windows(), plan.params());
    Kept known = kept.getIfPresent(key);
    List<StoredRollup> archives = table.rollups().archivesIn(Interval.ALL);
    if (known != null
        && known.buckets().equals(table.buckets())
        && known.archives().equals(archives)) {
      return CompletableFuture.completedFuture(known.rows());
    }
    return read.get()
        .thenApply(rows -> {
          kept.put(key, new Kept(table.buckets(), archives, rows));
          return rows;
        });
  }

  private static int weigh(Key key, Kept value) {
    long text =
        key.params().values().stream()
            .mapToLong(param -> String.valueOf(param.text()).length())
            .sum();
    return Math.clamp(ENTRY_BYTES + text + COPIES * value.rows().heapBytes(), 0, Integer.MAX_VALUE);
  }
}
