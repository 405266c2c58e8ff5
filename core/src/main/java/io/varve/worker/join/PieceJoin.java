package io.varve.worker.join;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.exec.Limits;
import io.varve.query.rows.HashJoin;
import io.varve.query.rows.KeyHashes;
import io.varve.query.sql.relation.LocalStages;
import io.varve.query.sql.relation.Source;
import io.varve.segment.column.RowBatch;
import io.varve.worker.rewrite.BinPacking;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Joins two sides in pieces, of which a thread can hold one side. The other is streamed past it.
 */
record PieceJoin(Room room, Source.Joined join, Output out) {
  /** The rows are copied once, to make one batch of them. */
  private static final int COPIES = 2;

  /** Where the joined rows go. */
  interface Output {
    /** Lends a task a taker of its own. */
    void use(Consumer<Consumer<RowBatch>> task);
  }

  /** Rows that can be given on one thread. */
  interface Piece {
    void giveTo(Consumer<RowBatch> taker);
  }

  /** The memory that it takes to hold some rows of a side. */
  long bytesToHold(boolean left, long rows, long heapBytes) {
    return COPIES * heapBytes + rows * join.shape().bytesBeside(left);
  }

  private Limits sideLimits() {
    return room.share().withMaxBytes(room.sideBytes());
  }

  /** False, having handed on nothing, if the side that it is to hold does not fit. */
  boolean joinIfItFits(boolean holdsLeft, Piece held, Piece streamed) {
    List<RowBatch> rows = new ArrayList<>();
    long[] bytes = {0};
    try {
      held.giveTo(batch -> {
        rows.add(batch);
        bytes[0] += bytesToHold(holdsLeft, batch.rows(), batch.heapBytes());
        sideLimits().check(bytes[0], 0, 0);
      });
    } catch (VarveException failure) {
      if (failure.code() != ErrorCode.TOO_LARGE) {
        throw failure;
      }
      return false;
    }
    join(join.shape(), holdsLeft, rows, streamed);
    return true;
  }

  private void join(HashJoin.Shape shape, boolean holdsLeft, List<RowBatch> held, Piece streamed) {
    if (held.isEmpty() && !(holdsLeft ? shape.keepsRight() : shape.keepsLeft())) {
      return;
    }
    held.add(RowBatch.empty(holdsLeft ? shape.left() : shape.right()));
    RowBatch rows = RowBatch.concat(held);
    held.clear();
    out.use(taker -> {
      var pairs =
          new HashJoin(
              shape,
              rows,
              holdsLeft,
              LocalStages.running(join.condition(), room.share()),
              room.share(),
              taker);
      streamed.giveTo(pairs::add);
      pairs.finish();
    });
  }

  /** Joins sides of any size, by way of the disk. The one that is likely smaller goes first. */
  void shuffle(Shuffle.Rows left, Shuffle.Rows right, boolean leftFirst, boolean repeatable) {
    HashJoin.Shape shape = join.shape();
    Function<RowBatch, long[]> hashes = rows -> KeyHashes.of(rows, shape.keys());
    Shuffle.inRounds(
        room,
        repeatable,
        round -> {
          Partitions first = round.fill(leftFirst ? left : right, hashes, _ -> true);
          boolean keepsSecond = leftFirst ? shape.keepsRight() : shape.keepsLeft();
          Partitions second =
              round.fill(
                  leftFirst ? right : left, hashes, keepsSecond ? _ -> true : first.filter());
          List<Runnable> tasks = new ArrayList<>();
          for (int partition : round.partitions()) {
            addTasks(
                new Side(leftFirst ? first : second, partition, true),
                new Side(leftFirst ? second : first, partition, false),
                tasks);
          }
          Tasks.forEach(room.pool(), tasks, Runnable::run);
        });
  }

  private record Side(Partitions file, int partition, boolean isLeft) implements Piece {
    @Override
    public void giveTo(Consumer<RowBatch> taker) {
      file.runsOf(partition).forEach(run -> taker.accept(file.read(run)));
    }
  }

  /**
   * If neither side fits, as where one key has too many rows, each chunk of the left one meets all
   * of the right. Right rows that have no match are then found the other way round.
   */
  private void addTasks(Side left, Side right, List<Runnable> tasks) {
    HashJoin.Shape shape = join.shape();
    List<List<Partitions.Run>> lefts = chunks(left);
    List<List<Partitions.Run>> rights = chunks(right);
    if (rights.size() == 1 && (lefts.size() > 1 || bytesOf(right) <= bytesOf(left))) {
      addTasks(shape, right, rights, left, tasks);
    } else if (lefts.size() == 1 || !shape.keepsRight()) {
      addTasks(shape, left, lefts, right, tasks);
    } else {
      addTasks(shape.keeping(shape.keepsLeft(), false, true), left, lefts, right, tasks);
      addTasks(shape.keeping(false, true, false), right, rights, left, tasks);
    }
  }

  private void addTasks(
      HashJoin.Shape shape,
      Side held,
      List<List<Partitions.Run>> chunks,
      Side streamed,
      List<Runnable> tasks) {
    for (List<Partitions.Run> chunk : chunks) {
      tasks.add(() ->
          join(
              shape,
              held.isLeft,
              chunk.stream().map(held.file::read).collect(Collectors.toCollection(ArrayList::new)),
              streamed));
    }
  }

  /** There is one even of no rows. */
  private List<List<Partitions.Run>> chunks(Side side) {
    List<Partitions.Run> runs = side.file.runsOf(side.partition);
    return runs.isEmpty()
        ? List.of(runs)
        : BinPacking.of(runs, run -> bytesOf(side, run), room.sideBytes());
  }

  private long bytesOf(Side side) {
    return side.file.runsOf(side.partition).stream().mapToLong(run -> bytesOf(side, run)).sum();
  }

  private long bytesOf(Side side, Partitions.Run run) {
    return bytesToHold(side.isLeft, run.rows(), run.heapBytes());
  }
}
