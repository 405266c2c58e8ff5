package io.varve.worker.join;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.rows.Batches;
import io.varve.query.rows.KeyHashes;
import io.varve.rpc.Wire;
import io.varve.segment.bytes.PageSource;
import io.varve.segment.column.RowBatch;
import io.varve.worker.rewrite.RowWriter;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.LongToIntFunction;
import java.util.stream.Stream;

/** Rows in a file of the scratch folder, in partitions by a hash. Any thread may use it. */
final class Partitions implements AutoCloseable {
  static final int COUNT = 256;

  /** The filter has so many bits for each row, unless memory is short. */
  private static final int FILTER_BITS_A_ROW = 16;

  /** Some rows of one partition, which are read at once. */
  record Run(long offset, int length, int rows, long heapBytes) {}

  private final Shuffle.Round round;
  private final Room room;
  private final Function<RowBatch, long[]> hashes;
  private final Path path;
  private final FileChannel file;
  private final AtomicLong end = new AtomicLong();
  private final List<Queue<Run>> runs =
      Stream.<Queue<Run>>generate(ConcurrentLinkedQueue::new).limit(COUNT).toList();

  Partitions(Room room, Shuffle.Round round, Function<RowBatch, long[]> hashes) {
    this.room = room;
    this.round = round;
    this.hashes = hashes;
    path = room.scratch().newName();
    try {
      file =
          FileChannel.open(
              path,
              StandardOpenOption.CREATE_NEW,
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
    } catch (IOException failure) {
      throw unusable(failure);
    }
  }

  private static int partitionOf(long hash) {
    return (int) (hash >>> 56);
  }

  /** It drops the rows of other rounds, and those whose hash fails a test. */
  RowWriter writer(LongPredicate wanted) {
    return new Writer(wanted);
  }

  private final class Writer implements RowWriter {
    private final LongPredicate wanted;
    private final List<RowBatch> held = new ArrayList<>();
    private final ByteArrayList partitions = new ByteArrayList();
    private long heldBytes;

    Writer(LongPredicate wanted) {
      this.wanted = wanted;
    }

    @Override
    public void addPacked(RowBatch batch) {
      long[] own = hashes.apply(batch);
      int[] kept = new int[own.length];
      int count = 0;
      for (int row = 0; row < own.length; row++) {
        kept[count] = row;
        count += wanted.test(own[row]) && round.has(partitionOf(own[row])) ? 1 : 0;
      }
      for (int i = 0; i < count; i++) {
        partitions.add((byte) partitionOf(own[kept[i]]));
      }
      if (count > 0) {
        held.add(Batches.copied(batch, Arrays.copyOf(kept, count)));
        heldBytes += held.getLast().heapBytes();
      }
      // Writing takes a second copy of the rows, and a third of those of a partition.
      if (heldBytes > room.bufferBytes() / 3) {
        flush();
      }
    }

    @Override
    public void flush() {
      if (held.isEmpty()) {
        return;
      }
      RowBatch all = RowBatch.concat(held);
      held.clear();
      heldBytes = 0;
      IntArrayList[] members = new IntArrayList[COUNT];
      Arrays.setAll(members, _ -> new IntArrayList());
      for (int row = 0; row < all.rows(); row++) {
        members[Byte.toUnsignedInt(partitions.getByte(row))].add(row);
      }
      partitions.clear();
      for (int partition = 0; partition < COUNT; partition++) {
        if (!members[partition].isEmpty()) {
          write(partition, Batches.copied(all, members[partition].toIntArray()));
        }
      }
    }
  }

  private void write(int partition, RowBatch rows) {
    ByteBuf bytes = Unpooled.buffer(rows.rows() * rows.width() * Integer.BYTES);
    Wire.writeChecked(bytes, rows::write);
    int length = bytes.readableBytes();
    round.takeDisk(length);
    long offset = end.getAndAdd(length);
    try {
      while (bytes.isReadable()) {
        bytes.readBytes(file, offset + bytes.readerIndex(), bytes.readableBytes());
      }
    } catch (IOException failure) {
      throw unusable(failure);
    }
    runs.get(partition).add(new Run(offset, length, rows.rows(), rows.heapBytes()));
  }

  List<Run> runsOf(int partition) {
    return List.copyOf(runs.get(partition));
  }

  RowBatch read(Run run) {
    byte[] bytes = new byte[run.length];
    try {
      PageSource.readFully(file, run.offset, ByteBuffer.wrap(bytes));
      return RowBatch.read(Wire.readChecked(Unpooled.wrappedBuffer(bytes)));
    } catch (IOException | VarveException failure) {
      throw unusable(failure);
    }
  }

  /** A test that the hash of each of its rows passes, and few others. */
  LongPredicate filter() {
    long rows = runs.stream().flatMap(Queue::stream).mapToLong(Run::rows).sum();
    long most = room.bufferBytes() / Long.BYTES / COUNT;
    int words =
        (int)
            Long.highestOneBit(
                Math.max(1, Math.min(most, rows * FILTER_BITS_A_ROW / Long.SIZE / COUNT)));
    long[] bits = new long[COUNT * words];
    LongToIntFunction word =
        hash -> partitionOf(hash) * words + ((int) (hash >>> 12) & (words - 1));
    // Each partition has words of its own.
    Tasks.forEach(
        room.pool(),
        runs,
        partition -> {
          for (Run run : partition) {
            for (long hash : hashes.apply(read(run))) {
              bits[word.applyAsInt(hash)] |= KeyHashes.twoBitsOf(hash);
            }
          }
        });
    return hash -> (KeyHashes.twoBitsOf(hash) & ~bits[word.applyAsInt(hash)]) == 0;
  }

  /** The job is tried again, from the start. */
  private VarveException unusable(Exception failure) {
    return new VarveException(
        ErrorCode.UNAVAILABLE, "The worker cannot use " + path + ": " + failure, failure);
  }

  @Override
  public void close() {
    try {
      file.close();
    } catch (IOException failure) {
      throw unusable(failure);
    }
  }
}
