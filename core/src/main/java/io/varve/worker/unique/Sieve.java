package io.varve.worker.unique;

import io.varve.schema.TableSchema;
import io.varve.segment.IdentitySlices;
import io.varve.segment.Segment;
import io.varve.segment.column.BlockView;
import io.varve.segment.column.Identities;
import io.varve.segment.column.RowBatch;
import io.varve.worker.env.Capacity;
import io.varve.worker.env.WorkerContext;
import io.varve.worker.env.WorkerPool;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Finds the rows of some segments that lose, either to an earlier row of those or to a rival's.
 *
 * @param pool for the work on each slice of the rows
 * @param sliceRows how many ordinary rows a thread takes at once
 * @param slicesAtOnce how many slices may be in memory, most of them waiting for stores
 */
public record Sieve(
    WorkerContext context, WorkerPool pool, TableSchema schema, int sliceRows, int slicesAtOnce) {

  /** Tells which identities are taken already. It is called on the pool's threads. */
  public interface Rivals {
    CompletableFuture<BitSet> holding(RowBatch identities);
  }

  /** One segment, and those of its rows that lost. */
  public record Verdict(Segment segment, BitSet losers) {
    public boolean hasLosers() {
      return !losers.isEmpty();
    }

    public BlockView losingRows() {
      return BlockView.of(segment.raw()).take(losers.stream().toArray());
    }

    public BlockView winningRows() {
      int[] rows = new int[segment.rows() - losers.cardinality()];
      for (int i = 0, row = -1; i < rows.length; i++) {
        row = losers.nextClearBit(row + 1);
        rows[i] = row;
      }
      return BlockView.of(segment.raw()).take(rows);
    }
  }

  /** Gives a verdict for each segment, in order. */
  public CompletableFuture<List<Verdict>> sift(List<Segment> segments, Rivals rivals) {
    return judged(segments, rows -> judge(rows, rivals));
  }

  /** The same where a row loses to any later one. */
  CompletableFuture<List<Verdict>> keepLast(List<Segment> segments) {
    return judged(
        segments,
        rows -> {
          int last = rows.identities().rows() - 1;
          RowBatch backwards =
              rows.identities()
                  .take(IntStream.rangeClosed(0, last).map(row -> last - row).toArray());
          BitSet losers = new BitSet();
          Identities.of(backwards).repeats().stream().forEach(row -> losers.set(last - row));
          rows.lose(losers);
          return CompletableFuture.allOf();
        });
  }

  private CompletableFuture<List<Verdict>> judged(
      List<Segment> segments, Function<IdentitySlices.Rows, CompletableFuture<Void>> judge) {
    Capacity capacity = context.capacity();
    int rows = (int) Math.ceil(sliceRows / capacity.bulk(schema, segments));
    WorkerPool inFlight = new WorkerPool(pool.executor(), slicesAtOnce);
    return pool.supply(() -> new IdentitySlices(schema, segments, rows, capacity.heapBytes()))
        .thenCompose(all ->
            inFlight
                .forEachAsync(
                    all.slices(),
                    slice ->
                        CompletableFuture.completedFuture(slice)
                            .thenComposeAsync(_ -> judge.apply(all.read(slice)), pool.executor()))
                .thenApply(_ ->
                    IntStream.range(0, segments.size())
                        .mapToObj(i -> new Verdict(segments.get(i), all.losersOf(i)))
                        .toList()));
  }

  private static CompletableFuture<Void> judge(IdentitySlices.Rows rows, Rivals rivals) {
    CompletableFuture<BitSet> taken = rivals.holding(rows.identities());
    rows.lose(Identities.of(rows.identities()).repeats());
    return taken.thenAccept(rows::lose);
  }
}
