package io.varve.meta.log;

import io.varve.base.ErrorCode;
import io.varve.base.Mappers;
import io.varve.base.VarveException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import tools.jackson.core.JacksonException;

/**
 * A {@link Mark} as it is stored, with the log entries that it is the first to cover.
 *
 * <pre>
 * twice, each padded to 512 bytes:
 *   "VVWM", version (1 byte), length (4), the mark in JSON, CRC-32C of those (4)
 * count (4), and for each entry: commit before (8), commit after (8), length (4), bytes
 * CRC-32C of the count and the entries (4)
 * </pre>
 *
 * Version 1 has the mark once and no padding, and its last checksum covers everything. Release
 * 0.1.0 stored the JSON alone. A later version must begin in the same frame, or it would be taken
 * for damage.
 */
public record Witnessed(Mark mark, List<Entry> entries) {
  /** Every mark lies within this many bytes of its object's start. */
  static final int HEAD_BYTES = 1024;

  private static final int COPY_BYTES = HEAD_BYTES / 2;
  private static final int MAGIC = 0x5656574D;
  private static final byte VERSION = 2;
  private static final int ENTRY_HEADER_BYTES = 20;

  /**
   * An entry of the log that leads from one commit to a later one.
   *
   * @param before {@link #ANY} if the bytes are the key of an object with the whole state
   */
  public record Entry(long before, long after, byte[] bytes) {
    public static final long ANY = -1;
  }

  /**
   * A mark without its entries.
   *
   * @param end where its frame ends
   */
  record Head(Mark mark, int version, int end) {
    /** Earlier releases acknowledged commits that their log in object storage did not lead to. */
    boolean mayFollowAGap() {
      return version < VERSION;
    }
  }

  byte[] encode() {
    int size = entries.stream().mapToInt(entry -> ENTRY_HEADER_BYTES + entry.bytes.length).sum();
    byte[] json = Mappers.JSON.writeValueAsBytes(mark);
    ByteBuffer copy = ByteBuffer.allocate(COPY_BYTES);
    copy.putInt(MAGIC).put(VERSION).putInt(json.length).put(json).putInt(checksum(copy, 0));
    ByteBuffer out = ByteBuffer.allocate(HEAD_BYTES + size + 2 * Integer.BYTES);
    out.put(copy.array()).put(copy.array()).putInt(entries.size());
    entries.forEach(entry ->
        out.putLong(entry.before).putLong(entry.after).putInt(entry.bytes.length).put(entry.bytes));
    return out.putInt(checksum(out, HEAD_BYTES)).array();
  }

  /** Reads a whole object, or fails with {@code DAMAGED}. */
  static Witnessed decode(String key, byte[] bytes) {
    Head head = decodeHead(key, bytes);
    List<Entry> entries = new ArrayList<>();
    if (head.version() == 0) {
      return new Witnessed(head.mark(), entries);
    }
    try {
      boolean first = head.version() == 1;
      ByteBuffer in = ByteBuffer.wrap(bytes).position(first ? head.end() : HEAD_BYTES);
      for (int left = in.getInt(); left > 0; left--) {
        entries.add(new Entry(in.getLong(), in.getLong(), take(in)));
      }
      require(checksum(in, first ? 0 : HEAD_BYTES) == in.getInt(), "its checksum is wrong");
      return new Witnessed(head.mark(), entries);
    } catch (BufferUnderflowException | IllegalArgumentException e) {
      throw damaged(key, e);
    }
  }

  /** The same for an object's first {@link #HEAD_BYTES}. */
  static Head decodeHead(String key, byte[] bytes) {
    try {
      return decodeCopy(key, bytes);
    } catch (VarveException e) {
      if (e.code() != ErrorCode.DAMAGED || bytes.length < HEAD_BYTES) {
        throw e;
      }
      return decodeCopy(key, Arrays.copyOfRange(bytes, COPY_BYTES, HEAD_BYTES));
    }
  }

  private static Head decodeCopy(String key, byte[] bytes) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    try {
      if (in.getInt() != MAGIC) {
        return new Head(parse(bytes), 0, bytes.length);
      }
      byte version = in.get();
      byte[] json = take(in);
      require(checksum(in, 0) == in.getInt(), "its checksum is wrong");
      if (version > VERSION) {
        throw new VarveException(ErrorCode.CONFLICT, "A later release wrote the object " + key);
      }
      return new Head(parse(json), version, in.position());
    } catch (JacksonException | BufferUnderflowException | IllegalArgumentException e) {
      throw damaged(key, e);
    }
  }

  private static Mark parse(byte[] json) {
    Mark mark = Mappers.JSON.readValue(json, Mark.class);
    require(mark != null, "it holds no mark");
    return mark;
  }

  private static VarveException damaged(String key, RuntimeException cause) {
    return new VarveException(
        ErrorCode.DAMAGED, "The object " + key + " is damaged: " + cause, cause);
  }

  private static byte[] take(ByteBuffer in) {
    int length = in.getInt();
    require(length >= 0 && length <= in.remaining(), "it is cut short");
    byte[] bytes = new byte[length];
    in.get(bytes);
    return bytes;
  }

  private static int checksum(ByteBuffer upToPosition, int from) {
    CRC32C crc = new CRC32C();
    crc.update(upToPosition.slice(from, upToPosition.position() - from));
    return (int) crc.getValue();
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }
}
