package io.varve.input;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Cuts text into lines, and reads each one that is not blank as a JSON object. */
final class NdjsonReader {
  private static final int FIRST_BUFFER_BYTES = 64 << 10;

  private interface Rows {
    /** Gives what is wrong with the line, if anything. */
    @Nullable String add(byte[] bytes, int offset, int length);
  }

  private final Rows objects;
  private byte[] buffer = new byte[FIRST_BUFFER_BYTES];
  private long line;
  private final Runnable atEnd;

  NdjsonReader(RowAssembler row, JoinedExports exports, long firstLine) {
    MisspelledKeys keys = MisspelledKeys.ofBatch(row.layout(), () -> line);
    var reader = new JsonRowReader(row, keys);
    objects =
        (bytes, offset, length) ->
            exports.hasOtherPaths(bytes, offset, length)
                ? JoinedExports.OTHER_PATHS
                : reader.add(bytes, offset, length);
    atEnd = keys::requireNone;
    line = firstLine;
  }

  private NdjsonReader(Rows objects, long firstLine) {
    this.objects = objects;
    atEnd = () -> {};
    line = firstLine;
  }

  static long count(InputStream text) throws IOException {
    LongAdder rows = new LongAdder();
    Rows counter =
        (_, _, _) -> {
          rows.increment();
          return null;
        };
    new NdjsonReader(counter, 1).read(text, BatchReader.MAX_ROW_BYTES);
    return rows.sum();
  }

  void read(InputStream text, int rowBytes) throws IOException {
    int filled = text.readNBytes(buffer, 0, buffer.length);
    while (filled == buffer.length) {
      int rest = filled - readWholeLines(filled);
      System.arraycopy(buffer, filled - rest, buffer, 0, rest);
      if (rest == buffer.length) {
        grow(rowBytes);
      }
      filled = rest + text.readNBytes(buffer, rest, buffer.length - rest);
    }
    readLine(readWholeLines(filled), filled);
    atEnd.run();
  }

  private void grow(int rowBytes) {
    if (buffer.length >= rowBytes) {
      throw BatchReader.badLine(line, BatchReader.tooLong(rowBytes));
    }
    buffer = Arrays.copyOf(buffer, buffer.length * 2);
  }

  /** Returns where the unfinished last line starts. */
  private int readWholeLines(int filled) {
    byte[] bytes = buffer;
    int start = 0;
    for (int end = 0; end < filled; end++) {
      if (bytes[end] == '\n'
          || (bytes[end] == '\r' && end + 1 < filled && bytes[end + 1] != '\n')) {
        readLine(start, end);
        line++;
        start = end + 1;
      }
    }
    return start;
  }

  private void readLine(int start, int end) {
    String problem = isBlank(start, end) ? null : objects.add(buffer, start, end - start);
    if (problem != null) {
      throw BatchReader.badLine(line, problem);
    }
  }

  private boolean isBlank(int start, int end) {
    int mark = JsonRowReader.byteOrderMarkLength(buffer, start, end - start);
    for (int i = start + mark; i < end; i++) {
      if (buffer[i] != ' ' && buffer[i] != '\t' && buffer[i] != '\r') {
        return false;
      }
    }
    return true;
  }
}
