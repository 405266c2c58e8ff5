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
 * "VVWM", version (1 byte), length (4), the mark in JSON, CRC-32C of all so far (4)
 * count (4), and for each entry: commit before (8), commit after (8), length (4), bytes
 * CRC-32C of all so far (4)
 * </pre>
 *
 * Release 0.1.0 stored the JSON alone.
 */
public record Witnessed(Mark mark, List<Entry> entries) {
  /** Every mark lies within this many bytes of its object's start. */
  static final int HEAD_BYTES = 1024;

  private static final int MAGIC = 0x5656574D;
  private static final byte VERSION = 1;
  private static final int ENTRY_HEADER_BYTES = 20;

  /** An entry of the log that leads from one commit to a later one. */
  public record Entry(long before, long after, byte[] bytes) {}

  byte[] encode() {
    int size = entries.stream().mapToInt(entry -> ENTRY_HEADER_BYTES + entry.bytes.length).sum();
    byte[] json = Mappers.JSON.writeValueAsBytes(mark);
    ByteBuffer out = ByteBuffer.allocate(HEAD_BYTES + size);
    out.putInt(MAGIC).put(VERSION).putInt(json.length).put(json);
    out.putInt(checksum(out)).putInt(entries.size());
    entries.forEach(entry ->
        out.putLong(entry.before).putLong(entry.after).putInt(entry.bytes.length).put(entry.bytes));
    out.putInt(checksum(out));
    return Arrays.copyOf(out.array(), out.position());
  }

  /** Reads a whole object, or fails with {@code DAMAGED}. */
  static Witnessed decode(String key, byte[] bytes) {
    return decode(key, bytes, true);
  }

  /** The same for an object's first {@link #HEAD_BYTES}. */
  static Mark decodeMark(String key, byte[] head) {
    return decode(key, head, false).mark();
  }

  private static Witnessed decode(String key, byte[] bytes, boolean whole) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    try {
      if (in.getInt() != MAGIC) {
        return new Witnessed(Mappers.JSON.readValue(bytes, Mark.class), List.of());
      }
      require(in.get() == VERSION, "a later release wrote it");
      byte[] json = take(in);
      require(checksum(in) == in.getInt(), "its checksum is wrong");
      List<Entry> entries = new ArrayList<>();
      if (whole) {
        for (int left = in.getInt(); left > 0; left--) {
          entries.add(new Entry(in.getLong(), in.getLong(), take(in)));
        }
        require(checksum(in) == in.getInt(), "its checksum is wrong");
      }
      return new Witnessed(Mappers.JSON.readValue(json, Mark.class), entries);
    } catch (JacksonException | BufferUnderflowException | IllegalArgumentException e) {
      throw new VarveException(
          ErrorCode.DAMAGED, "The object " + key + " is damaged, or cannot be read: " + e, e);
    }
  }

  private static byte[] take(ByteBuffer in) {
    int length = in.getInt();
    require(length >= 0 && length <= in.remaining(), "it is cut short");
    byte[] bytes = new byte[length];
    in.get(bytes);
    return bytes;
  }

  private static int checksum(ByteBuffer upToPosition) {
    CRC32C crc = new CRC32C();
    crc.update(upToPosition.slice(0, upToPosition.position()));
    return (int) crc.getValue();
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }
}
