package io.varve.cluster.api;

import io.netty.buffer.ByteBuf;
import io.varve.rpc.Wire;
import io.varve.schema.Shards;
import io.varve.timeline.Stripes;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * For each task, the last chunk whose rows count. A task that is not named shows no rows.
 *
 * @param stripes it says nothing of the tasks in any other
 * @param tasks ascending
 */
public record LiveCut(int stripes, long[] tasks, long[] seqs) {
  public static final LiveCut NONE = new LiveCut(Shards.ALL_STRIPES, new long[0], new long[0]);

  public long seqOf(long task) {
    int index = Arrays.binarySearch(tasks, task);
    return index < 0 ? 0 : seqs[index];
  }

  /** {@link #seqOf} for a caller that asks many times. */
  public LongUnaryOperator indexed() {
    return new Long2LongOpenHashMap(tasks, seqs);
  }

  /** The latest cut that both have reached. */
  public LiveCut earliest(LiveCut other) {
    long[] all =
        Arrays.equals(tasks, other.tasks)
            ? tasks
            : LongStream.concat(Arrays.stream(tasks), Arrays.stream(other.tasks))
                .sorted()
                .distinct()
                .toArray();
    long[] least = new long[all.length];
    Arrays.setAll(least, i -> Math.min(boundOf(all[i]), other.boundOf(all[i])));
    return new LiveCut(stripes | other.stripes, all, least);
  }

  public boolean reaches(LiveCut other) {
    return IntStream.range(0, other.tasks.length)
        .allMatch(i -> boundOf(other.tasks[i]) >= other.seqs[i]);
  }

  private long boundOf(long task) {
    return Shards.hasStripe(stripes, Stripes.ofTask(task)) ? seqOf(task) : Long.MAX_VALUE;
  }

  void write(ByteBuf out) {
    Wire.writeLongs(out.writeByte(stripes), tasks);
    Wire.writeLongs(out, seqs);
  }

  static LiveCut read(ByteBuf in) {
    return new LiveCut(in.readUnsignedByte(), Wire.readLongs(in), Wire.readLongs(in));
  }
}
