package io.varve.worker.join;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.exec.CompiledSelect;
import io.varve.query.exec.Limits;
import io.varve.query.exec.Scan;
import io.varve.query.function.Functions;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.rows.KeyHashes;
import io.varve.query.sql.expr.Positions;
import io.varve.query.sql.expr.Stages;
import io.varve.query.sql.relation.LocalStages;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.query.sql.relation.Source;
import io.varve.schema.Column;
import io.varve.schema.Granularity;
import io.varve.segment.column.RowBatch;
import io.varve.worker.env.WorkerPool;
import io.varve.worker.rewrite.BinPacking;
import io.varve.worker.rewrite.RowWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * Runs a chain of stages that reads a {@link Source.Joined}, and the chains that are its sides.
 * Rows flow from the sides through the join to the last stage, on all threads, without being held.
 *
 * @param check may refuse the scan of a table
 */
public record Flows(Room room, Tables tables, Consumer<PlannedQuery> check) {
  /** Gives all its rows as one batch, within some limits. */
  public CompletableFuture<RowBatch> gather(PlannedQuery plan, Limits limits) {
    return CompletableFuture.supplyAsync(
        () -> gathered(checked(plan), limits), Thread::startVirtualThread);
  }

  /** Hands its rows to some writers, in any order, and flushes those. */
  public CompletableFuture<?> write(PlannedQuery plan, Supplier<RowWriter> writers) {
    return Tasks.aside(() -> run(checked(plan), writers));
  }

  /**
   * The same for a table's rows, whose time comes first. Each writer gets all the rows of a few
   * buckets, or up to so many of one.
   */
  public CompletableFuture<?> writeByBucket(
      PlannedQuery plan,
      Granularity buckets,
      long mostRows,
      Function<Consumer<RowWriter>, CompletableFuture<?>> writing) {
    Function<RowBatch, long[]> hashes =
        rows ->
            Arrays.stream(rows.column(0).values())
                .map(time -> KeyHashes.mix(0, buckets.floor(time)))
                .toArray();
    Consumer<Shuffle.Round> work =
        round -> {
          Partitions file = round.fill(writers -> run(checked(plan), writers), hashes, _ -> true);
          List<List<Partitions.Run>> outputs = outputs(round, file, mostRows);
          Tasks.await(
              room.pool()
                  .forEachAsync(
                      outputs, runs -> writing.apply(writer -> copy(file, runs, writer))));
        };
    return Tasks.aside(() -> Shuffle.inRounds(room, isRepeatable(plan), work));
  }

  /** Small partitions share an output, since each output costs an upload. */
  private List<List<Partitions.Run>> outputs(Shuffle.Round round, Partitions file, long mostRows) {
    List<List<Partitions.Run>> parts =
        round.partitions().stream()
            .flatMap(
                each -> BinPacking.of(file.runsOf(each), Partitions.Run::rows, mostRows).stream())
            .toList();
    ToLongFunction<List<Partitions.Run>> rows =
        runs -> runs.stream().mapToLong(Partitions.Run::rows).sum();
    long fair = parts.stream().mapToLong(rows).sum() / room.tasks();
    return BinPacking.of(parts, rows, Math.min(mostRows, fair)).stream()
        .map(packed -> packed.stream().flatMap(List::stream).toList())
        .toList();
  }

  private void copy(Partitions file, List<Partitions.Run> runs, RowWriter writer) {
    long most = room.bufferBytes() / 2;
    for (List<Partitions.Run> some : BinPacking.of(runs, Partitions.Run::heapBytes, most)) {
      room.share().checkWanted();
      writer.addPacked(RowBatch.concat(some.stream().map(file::read).toList()));
    }
  }

  /** The rows of the tables that it reads, or for a join those of its larger side. */
  public long mostRows(PlannedQuery plan) {
    return switch (plan.source()) {
      case Source.Joined join -> Math.max(mostRows(join.left()), mostRows(join.right()));
      case Source.Table _ -> tables.rows(plan);
      default -> LocalStages.rowsOf(plan.source()).rows();
    };
  }

  private PlannedQuery checked(PlannedQuery plan) {
    if (plan.source() instanceof Source.Joined join) {
      for (PlannedQuery side : List.of(join.left(), join.right())) {
        check.accept(checked(side));
      }
    }
    return plan;
  }

  static boolean mapsRows(PlannedQuery plan) {
    Select first = plan.stages().getFirst();
    return plan.stages().size() == 1 && Stages.onlyProjects(first) && first.order().isEmpty();
  }

  private static boolean isRepeatable(PlannedQuery plan) {
    return plan.windows().isEmpty()
        && plan.stages().stream().allMatch(Stages::isRepeatable)
        && sidesAreRepeatable(plan.source());
  }

  private static boolean sidesAreRepeatable(Source source) {
    return !(source instanceof Source.Joined join)
        || (isRepeatable(join.left()) && isRepeatable(join.right()));
  }

  private void run(PlannedQuery plan, Supplier<RowWriter> writers) {
    if (mapsRows(plan)) {
      stream(plan, plan.first(), writers);
      return;
    }
    RowBatch rows;
    try {
      rows = gathered(plan, room.whole());
    } catch (VarveException failure) {
      if (failure.code() != ErrorCode.TOO_LARGE || plan.dividingKeys().isEmpty()) {
        throw failure;
      }
      divide(plan, writers);
      return;
    }
    Lanes<RowWriter> lanes = Lanes.of(writers);
    Tasks.forEach(room.pool(), List.of(rows), all -> lanes.use(writer -> writer.addPacked(all)));
    lanes.end(room.pool());
  }

  /** A thread's scan of a source. */
  private interface Reader {
    void read(Consumer<Scan> rows);

    void end();
  }

  /** Runs a stage that only maps rows on a plan's source. */
  private void stream(PlannedQuery plan, CompiledSelect stage, Supplier<RowWriter> writers) {
    read(
        plan,
        () ->
            new Reader() {
              final RowWriter writer = writers.get();
              final Scan scan = stage.stream(plan.params(), room.share(), writer::addPacked);

              @Override
              public void read(Consumer<Scan> rows) {
                rows.accept(scan);
              }

              @Override
              public void end() {
                scan.finish();
                writer.flush();
              }
            });
  }

  private RowBatch gathered(PlannedQuery plan, Limits limits) {
    CompiledSelect first = plan.first();
    Scan total = first.open(plan.params(), limits);
    read(
        plan,
        () ->
            new Reader() {
              Scan scan = first.open(plan.params(), limits);

              @Override
              public void read(Consumer<Scan> rows) {
                rows.accept(scan);
                if (scan.heldBytes() > room.bufferBytes() / 2) {
                  end();
                  scan = first.open(plan.params(), limits);
                }
              }

              @Override
              public void end() {
                synchronized (total) {
                  total.merge(scan);
                }
              }
            });
    return Tasks.await(room.pool().supply(() -> LocalStages.run(plan, 1, total.finish(), limits)));
  }

  /** For groups or windows that do not fit in memory together. */
  private void divide(PlannedQuery plan, Supplier<RowWriter> writers) {
    Select first = plan.stages().getFirst();
    List<Expr> keys = plan.dividingKeys();
    List<Expr> columns = new ArrayList<>(keys);
    Select rest =
        Stages.mapInput(Stages.withFilter(first, null), expr -> Positions.gathered(expr, columns));
    CompiledSelect spilling =
        CompiledSelect.compile(
            Stages.project(first.filter(), columns),
            plan.input().stream().map(Column::type).toList(),
            Functions.LIBRARY);
    CompiledSelect grouping =
        CompiledSelect.compile(rest, columns.stream().map(Expr::type).toList(), Functions.LIBRARY);
    Lanes<RowWriter> lanes = Lanes.of(writers);
    Shuffle.inRounds(
        room,
        sidesAreRepeatable(plan.source()),
        round -> {
          Partitions file =
              round.fill(
                  spill -> stream(plan, spilling, spill),
                  rows -> KeyHashes.of(rows, keys.size()),
                  _ -> true);
          BiFunction<Integer, Limits, RowBatch> group =
              (partition, limits) -> {
                Scan scan = grouping.open(plan.params(), limits);
                file.runsOf(partition).forEach(run -> scan.add(file.read(run)));
                return LocalStages.run(plan, 1, scan.finish(), limits);
              };
          Tasks.forEach(
              room.pool(),
              round.partitions(),
              partition ->
                  lanes.use(
                      writer -> addGroups(limits -> group.apply(partition, limits), file, writer)));
        });
    lanes.end(room.pool());
  }

  /** One thread at a time, which holds the lock, may use the memory that is kept for a query. */
  private void addGroups(Function<Limits, RowBatch> groups, Object lock, RowWriter writer) {
    RowBatch rows;
    try {
      rows = groups.apply(room.share());
    } catch (VarveException failure) {
      if (failure.code() != ErrorCode.TOO_LARGE) {
        throw failure;
      }
      synchronized (lock) {
        writer.addPacked(groups.apply(room.whole()));
      }
      return;
    }
    writer.addPacked(rows);
  }

  private void read(PlannedQuery plan, Supplier<Reader> readers) {
    WorkerPool pool = room.pool();
    Lanes<Reader> lanes = new Lanes<>(readers, Reader::end);
    switch (plan.source()) {
      case Source.Joined join ->
          join(
              join,
              task ->
                  lanes.use(reader -> task.accept(rows -> reader.read(scan -> scan.add(rows)))));
      case Source.Table _ ->
          tables.inPasses(
              plan,
              segments ->
                  Tasks.forEach(
                      pool,
                      segments,
                      each -> lanes.use(reader -> reader.read(scan -> scan.add(each)))));
      default ->
          Tasks.forEach(
              pool,
              List.of(LocalStages.rowsOf(plan.source())),
              rows -> lanes.use(reader -> reader.read(scan -> scan.add(rows))));
    }
    lanes.end(pool);
  }

  private void join(Source.Joined join, PieceJoin.Output out) {
    PieceJoin pieces = new PieceJoin(room, join, out);
    int key = RangeJoin.sharedKey(join, tables);
    if (key < 0
        || !tables.atOnce(
            join.left(),
            join.right(),
            (lefts, rights) -> new RangeJoin(pieces, key, lefts, rights).run())) {
      pieces.shuffle(
          writers -> run(join.left(), writers),
          writers -> run(join.right(), writers),
          mostRows(join.left()) <= mostRows(join.right()),
          sidesAreRepeatable(join));
    }
  }
}
