package io.varve.router.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.varve.base.ErrorCode;
import io.varve.base.MemoryLimits;
import io.varve.base.VarveException;
import io.varve.query.exec.QueryMemory;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import tools.jackson.core.io.NumberOutput;

/** Collects UTF-8 in pieces, so that a big result is never copied to make room. */
final class TextBuffer {
  /** A result is held whole before any of it is sent, so that a failure can't cut it off. */
  static final long MAX_BYTES = Math.min(256 << 20, MemoryLimits.wholeHeap() / 8);

  private static final int MAX_PIECE = 256 << 10;
  private static final int MAX_NUMBER_LENGTH = 20;

  private final List<ByteBuf> full = new ArrayList<>();
  private final QueryMemory.Charge charge;
  private long fullBytes;
  private byte[] piece;
  private int length;

  TextBuffer(long expectedBytes, QueryMemory memory) {
    charge = memory.charge();
    piece = new byte[(int) Math.min(expectedBytes, MAX_PIECE)];
  }

  void put(char ascii) {
    reserve(1);
    piece[length++] = (byte) ascii;
  }

  void put(byte[] bytes) {
    reserve(bytes.length);
    System.arraycopy(bytes, 0, piece, length, bytes.length);
    length += bytes.length;
  }

  void put(String text) {
    put(text.getBytes(UTF_8));
  }

  void putLong(long value) {
    reserve(MAX_NUMBER_LENGTH);
    length = NumberOutput.outputLong(value, piece, length);
  }

  /** A number from 0 up, with zeros in front. */
  void putDigits(int value, int width) {
    reserve(width);
    int rest = value;
    for (int i = width - 1; i >= 0; i--) {
      piece[length + i] = (byte) ('0' + rest % 10);
      rest /= 10;
    }
    length += width;
  }

  /** A backslash is written by its number, as pydruid loses rows at a string that ends in two. */
  void putJson(String text) {
    put('"');
    int plain = putPlainAscii(text);
    for (int i = plain; i < text.length(); i++) {
      char c = text.charAt(i);
      if (c < ' ' || c == '"' || c == '\\') {
        put(text.substring(plain, i));
        put(c == '"' ? "\\\"" : c == '\n' ? "\\n" : "\\u" + HexFormat.of().toHexDigits(c));
        plain = i + 1;
      }
    }
    if (plain < text.length()) {
      put(text.substring(plain));
    }
    put('"');
  }

  /**
   * Copies as much of a text's start as needs no escape or encoding and has room, and tells how
   * much.
   */
  private int putPlainAscii(String text) {
    int most = Math.min(text.length(), piece.length - length);
    int count = 0;
    for (; count < most; count++) {
      char c = text.charAt(count);
      if (c < ' ' || c == '"' || c == '\\' || c > '~') {
        break;
      }
      piece[length + count] = (byte) c;
    }
    length += count;
    return count;
  }

  ByteBuf finish() {
    ByteBuf last = Unpooled.wrappedBuffer(piece).writerIndex(length);
    if (full.isEmpty()) {
      return last;
    }
    full.add(last);
    return Unpooled.wrappedBuffer(full.toArray(ByteBuf[]::new));
  }

  private void reserve(int bytes) {
    if (length + bytes > piece.length) {
      nextPiece(bytes);
    }
  }

  private void nextPiece(int bytes) {
    fullBytes += length;
    if (fullBytes + bytes > MAX_BYTES) {
      throw new VarveException(
          ErrorCode.TOO_LARGE,
          "The result is past the limit of "
              + (MAX_BYTES >> 20)
              + " MiB: ask for fewer rows or columns");
    }
    charge.growTo(fullBytes + bytes);
    full.add(Unpooled.wrappedBuffer(piece, 0, length));
    piece = new byte[Math.max(bytes, Math.min(2 * piece.length, MAX_PIECE))];
    length = 0;
  }
}
