package io.varve.cluster.api;

import io.netty.buffer.ByteBuf;
import io.varve.rpc.Codec;
import io.varve.rpc.Method;
import io.varve.rpc.Wire;
import java.util.ArrayList;
import java.util.List;

/** How stores get their share of fresh rows from writers. */
public final class LiveApi {
  /** The {@code afterSeq} of a first poll, which is answered at once. */
  public static final long FROM_START = -1;

  /**
   * For a while the task pushes each new chunk as a part, and then it replies, so that it hears
   * from the store again. Fails with {@code NOT_FOUND} for a task that does not run on the node
   * that was asked.
   */
  public static final Method<LivePoll, LiveReply> POLL =
      Method.bulk(
          "live.poll",
          Codec.of(LivePoll::write, LivePoll::read),
          Codec.of(LiveReply::write, LiveReply::read));

  /** Gives a run for each segment, or fails with {@code NOT_FOUND} if the rows were freed. */
  public static final Method<PackRead, LiveChunk> READ_PACK =
      Method.bulk(
          "live.pack",
          Codec.of(PackRead::write, PackRead::read),
          Codec.of(LiveChunk::write, LiveChunk::read));

  /** Asks for the rows in some slots of the pushed segments at some offsets of an object. */
  public record PackRead(String key, int keyColumn, long[] offsets, long slots) {
    void write(ByteBuf out) {
      Wire.writeString(out, key);
      Wire.writeLongs(out.writeInt(keyColumn), offsets);
      out.writeLong(slots);
    }

    static PackRead read(ByteBuf in) {
      return new PackRead(Wire.readString(in), in.readInt(), Wire.readLongs(in), in.readLong());
    }
  }

  /** What a store wants of a task. */
  public enum Need {
    /** Its next chunks, as they come. */
    MORE,
    /** Only a store of protocol 5 sends this and the next. Both count as {@link #MORE}. */
    GENTLY,
    NO_RUSH,
    /** Its next chunk, and a pause in its reading, since the store can hardly take more. */
    PAUSE,
    /** A pause, and no chunk, since the store has no room. */
    ROOM
  }

  /**
   * Asks for the chunks after {@code afterSeq}, with only the rows in {@code slots}.
   *
   * @param keyColumn gives each row its slot. With -1, a row has the slot of its origin.
   * @param published the store's latest epoch of the task's table
   */
  public record LivePoll(
      long task, long afterSeq, int keyColumn, long slots, Need need, long published) {
    /** From a reader that publishes nothing, and so is never behind. */
    public LivePoll(long task, long afterSeq, int keyColumn, long slots, Need need) {
      this(task, afterSeq, keyColumn, slots, need, Long.MAX_VALUE);
    }

    /** The poll that would follow a reply through this chunk. */
    public LivePoll after(long seq) {
      return new LivePoll(task, seq, keyColumn, slots, need, published);
    }

    void write(ByteBuf out) {
      out.writeLong(task)
          .writeLong(afterSeq)
          .writeInt(keyColumn)
          .writeLong(slots)
          .writeByte(need.ordinal())
          .writeLong(published);
    }

    static LivePoll read(ByteBuf in) {
      return new LivePoll(
          in.readLong(),
          in.readLong(),
          in.readInt(),
          in.readLong(),
          Need.values()[in.readByte()],
          in.readLong());
    }
  }

  /**
   * The chunks that the task still holds after {@code after} and through {@code seq}, in order.
   *
   * @param after the poll's chunk, or the last of the part before this one
   * @param more whether the task has later chunks, which did not fit
   * @param freed the chunks up to this one are committed, and no longer held
   */
  public record LiveReply(long after, long seq, boolean more, long freed, List<LiveChunk> chunks) {
    public static LiveReply nothingAfter(long seq) {
      return new LiveReply(seq, seq, false, 0, List.of());
    }

    void write(ByteBuf out) {
      out.writeLong(after).writeLong(seq).writeBoolean(more).writeLong(freed);
      Wire.writeVarInt(out, chunks.size());
      chunks.forEach(chunk -> chunk.write(out));
    }

    static LiveReply read(ByteBuf in) {
      return new LiveReply(
          in.readLong(), in.readLong(), in.readBoolean(), in.readLong(), readChunks(in));
    }

    private static List<LiveChunk> readChunks(ByteBuf in) {
      List<LiveChunk> chunks = new ArrayList<>();
      for (int left = Wire.readCount(in); left > 0; left--) {
        chunks.add(LiveChunk.read(in));
      }
      return chunks;
    }
  }

  private LiveApi() {}
}
