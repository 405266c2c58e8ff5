package io.varve.cluster;

import io.netty.buffer.ByteBuf;
import io.varve.rpc.Wire;
import java.util.Arrays;

/**
 * For each task, the last chunk whose rows count. A task that is not named shows no rows.
 *
 * @param tasks ascending
 */
public record LiveCut(long[] tasks, long[] seqs) {
  public static final LiveCut NONE = new LiveCut(new long[0], new long[0]);

  public long seqOf(long task) {
    int index = Arrays.binarySearch(tasks, task);
    return index < 0 ? 0 : seqs[index];
  }

  /** The latest cut that both have reached. */
  public LiveCut earliest(LiveCut other) {
    long[] least = new long[tasks.length];
    Arrays.setAll(least, i -> Math.min(seqs[i], other.seqOf(tasks[i])));
    return new LiveCut(tasks, least);
  }

  public boolean reaches(LiveCut other) {
    return Arrays.equals(other.earliest(this).seqs, other.seqs);
  }

  void write(ByteBuf out) {
    Wire.writeLongs(out, tasks);
    Wire.writeLongs(out, seqs);
  }

  static LiveCut read(ByteBuf in) {
    return new LiveCut(Wire.readLongs(in), Wire.readLongs(in));
  }
}
