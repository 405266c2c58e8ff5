package io.varve.worker.join;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.segment.column.RowBatch;
import io.varve.worker.rewrite.RowWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Puts rows aside in {@link Partitions}, and then has those worked on. If the disk has no room for
 * all at once, the rows are made again for each half of the partitions.
 */
final class Shuffle {
  private Shuffle() {}

  /** Rows that can be made on all threads. */
  interface Rows {
    void writeTo(Supplier<RowWriter> writers);
  }

  /** The partitions that are on the disk at one time. */
  static final class Round implements AutoCloseable {
    private final Room room;
    private final int from;
    private final int to;
    private final long diskBytes;
    private final AtomicLong taken = new AtomicLong();
    private final List<Partitions> files = new ArrayList<>();

    private Round(Room room, int from, int to) {
      this.room = room;
      this.from = from;
      this.to = to;
      diskBytes = room.scratch().spillBytes();
    }

    Partitions fill(Rows rows, Function<RowBatch, long[]> hashes, LongPredicate wanted) {
      Partitions file = new Partitions(room, this, hashes);
      files.add(file);
      rows.writeTo(() -> file.writer(wanted));
      return file;
    }

    List<Integer> partitions() {
      return IntStream.range(from, to).boxed().toList();
    }

    boolean has(int partition) {
      return from <= partition && partition < to;
    }

    void takeDisk(long bytes) {
      if (taken.addAndGet(bytes) > diskBytes) {
        throw new VarveException(
            ErrorCode.UNAVAILABLE,
            "The worker must put the rows of a join aside, and its disk has room for only %,d bytes"
                .formatted(diskBytes));
      }
    }

    @Override
    public void close() {
      files.forEach(Partitions::close);
    }
  }

  /**
   * @param repeatable whether the rows are the same each time that they are made
   * @param work fills all its partitions before it hands on any row
   */
  static void inRounds(Room room, boolean repeatable, Consumer<Round> work) {
    int size = Partitions.COUNT;
    for (int from = 0; from < Partitions.COUNT; ) {
      Round round = new Round(room, from, from + size);
      try (round) {
        work.accept(round);
        from += size;
      } catch (VarveException failure) {
        if (round.taken.get() <= round.diskBytes || !repeatable || size == 1) {
          throw failure;
        }
        size /= 2;
      }
    }
  }
}
