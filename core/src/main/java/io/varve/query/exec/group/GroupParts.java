package io.varve.query.exec.group;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Groups that were set aside, divided into parts by a hash of their keys. A part is a list of runs,
 * each a partial result for {@link Grouper#merge}. A group may be in several runs, but only in one
 * part, in every scan. So each part can be merged by itself, in the processor's cache, on any
 * thread.
 */
public final class GroupParts {
  private static final int BITS = 6;
  public static final int COUNT = 1 << BITS;

  /** Unlike a {@link GroupTable}'s, or one part's groups would crowd into a corner of it. */
  private static final long MULTIPLIER = 0xD6E8FEB86659FD93L;

  private final List<List<byte[]>> parts =
      Stream.<List<byte[]>>generate(ArrayList::new).limit(COUNT).toList();
  private long bytes;

  static long mix(long hash, long word) {
    long mixed = (hash + word) * MULTIPLIER;
    return (mixed ^ mixed >>> Integer.SIZE) * MULTIPLIER;
  }

  /** For each part, the places of the hashes that belong to it. */
  static int[][] divide(long[] hashes) {
    int[] sizes = new int[COUNT];
    for (long hash : hashes) {
      sizes[(int) (hash >>> -BITS)]++;
    }
    int[][] members = new int[COUNT][];
    for (int part = 0; part < COUNT; part++) {
      members[part] = new int[sizes[part]];
      sizes[part] = 0;
    }
    for (int i = 0; i < hashes.length; i++) {
      int part = (int) (hashes[i] >>> -BITS);
      members[part][sizes[part]++] = i;
    }
    return members;
  }

  public long bytes() {
    return bytes;
  }

  public long bytesOf(int part) {
    return parts.get(part).stream().mapToLong(run -> run.length).sum();
  }

  public void add(int part, byte[] run) {
    parts.get(part).add(run);
    bytes += run.length;
  }

  /** Removes a part's runs. */
  public List<byte[]> take(int part) {
    bytes -= bytesOf(part);
    List<byte[]> runs = new ArrayList<>(parts.get(part));
    parts.get(part).clear();
    return runs;
  }

  /** Moves all of another's runs here. */
  public void takeAll(GroupParts other) {
    for (int part = 0; part < COUNT; part++) {
      for (byte[] run : other.take(part)) {
        add(part, run);
      }
    }
  }

  public void write(ByteBuf out) {
    out.ensureWritable(Math.toIntExact(bytes + bytes / 64));
    for (List<byte[]> runs : parts) {
      out.writeIntLE(runs.size());
      runs.forEach(run -> out.writeIntLE(run.length).writeBytes(run));
    }
  }

  /** Adds the runs that another wrote. */
  public void merge(ByteBuf in) {
    for (int part = 0; part < COUNT; part++) {
      for (int left = in.readIntLE(); left > 0; left--) {
        byte[] run = new byte[in.readIntLE()];
        in.readBytes(run);
        add(part, run);
      }
    }
  }
}
