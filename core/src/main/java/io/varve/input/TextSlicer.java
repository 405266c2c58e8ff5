package io.varve.input;

import io.varve.segment.bytes.Bits;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Cuts text between rows, so that its slices can be parsed side by side. Where a slice ends depends
 * only on the text before that place.
 *
 * <p>It follows CSV's quotes by itself. Were it ever to cut inside a quoted cell, the parser would
 * refuse that slice for its unclosed quote, so no row can be misread.
 */
final class TextSlicer {
  private static final int FIRST_BUFFER_BYTES = 64 << 10;
  private static final int READ_BYTES = 256 << 10;
  private static final long EACH_BYTE = 0x0101010101010101L;

  /** Whole rows. */
  record Slice(byte[] text, long firstLine, int lines) {}

  private final InputStream input;
  private final @Nullable CsvHeader csv;
  private final int maxLines;
  private final int maxBytes;

  private byte[] buffer = new byte[FIRST_BUFFER_BYTES];
  private int filled;
  private long firstLine = 1;
  private int lines;
  private boolean quoted;
  private int closedAt;

  /**
   * @param csv null for NDJSON
   * @param rowBytes a row that runs on for longer is cut, and the parser will call it too long
   */
  TextSlicer(InputStream input, @Nullable CsvHeader csv, int maxLines, int rowBytes) {
    maxBytes = RowFile.SLICE_BYTES + rowBytes;
    this.input = input;
    this.csv = csv;
    this.maxLines = maxLines;
  }

  /** Null at the end of the text. */
  @Nullable Slice next() throws IOException {
    lines = 0;
    quoted = false;
    closedAt = -1;
    for (int from = 0; ; ) {
      // The last byte waits for the next, since it may be the CR of a CRLF.
      int to = Math.max(0, filled - 1);
      int end = findEnd(from, to);
      if (end > 0) {
        return take(end);
      }
      if (filled >= maxBytes || !fill()) {
        return filled == 0 ? null : take(filled);
      }
      from = to;
    }
  }

  private int findEnd(int from, int to) {
    byte[] text = buffer;
    for (int at = skipPlain(from, to); at < to; at = skipPlain(at + 1, to)) {
      byte next = text[at];
      if (next == '"' && csv != null) {
        onQuote(at, csv);
      } else if (next == '\n' || (next == '\r' && text[at + 1] != '\n')) {
        lines++;
        if (!quoted && (lines >= maxLines || at >= RowFile.SLICE_BYTES)) {
          return at + 1;
        }
      }
    }
    return -1;
  }

  /** Passes bytes that are no quote and no line's end, eight at a time. It may stop early. */
  private int skipPlain(int from, int to) {
    int at = from;
    for (; at + Long.BYTES <= to; at += Long.BYTES) {
      long word = (long) Bits.LONGS.get(buffer, at);
      long found = below(word, '\r' + 1) | below(word ^ (EACH_BYTE * '"'), 1);
      if (found != 0) {
        return at + Long.numberOfTrailingZeros(found) / Byte.SIZE;
      }
    }
    return at;
  }

  /** Its lowest bit that is set lies in the first byte below the bound. */
  private static long below(long word, int bound) {
    return (word - EACH_BYTE * bound) & ~word & (EACH_BYTE << 7);
  }

  /** A quote opens a cell only at its start. Two in a row close it and open it again. */
  private void onQuote(int at, CsvHeader header) {
    if (quoted) {
      quoted = false;
      closedAt = at;
      return;
    }
    int before = at - 1;
    while (header.padded() && before >= 0 && buffer[before] == ' ') {
      before--;
    }
    quoted =
        closedAt == at - 1
            || before < 0
            || buffer[before] == header.separator()
            || buffer[before] == '\n'
            || buffer[before] == '\r';
  }

  private boolean fill() throws IOException {
    if (filled == buffer.length) {
      buffer = Arrays.copyOf(buffer, Math.min(2 * filled, maxBytes));
    }
    int count = input.readNBytes(buffer, filled, Math.min(READ_BYTES, buffer.length - filled));
    filled += count;
    return count > 0;
  }

  private Slice take(int end) {
    Slice slice = new Slice(Arrays.copyOf(buffer, end), firstLine, Math.min(lines + 1, maxLines));
    firstLine += lines;
    filled -= end;
    System.arraycopy(buffer, end, buffer, 0, filled);
    return slice;
  }
}
