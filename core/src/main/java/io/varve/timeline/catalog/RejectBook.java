package io.varve.timeline.catalog;

import io.varve.timeline.RejectFile;
import io.varve.timeline.index.Index;
import io.varve.timeline.index.Order;
import java.util.List;

/**
 * The rejected records that are kept for a stream's name. It outlives the stream.
 *
 * @param bytes the size of all the files
 * @param recent what the stream has committed lately
 */
record RejectBook(String table, String stream, List<RejectFile> files, long bytes, Recent recent) {
  static final Order<String, RejectBook> ORDER = Order.by(book -> key(book.table, book.stream));

  private static final Order<Long, RejectFile> FILES = Order.byLong(RejectFile::commit);

  /** Counts that fade only as more records come, so an idle stream is judged by its last ones. */
  record Recent(long rows, long rejected, long fadedAt) {
    static final Recent NONE = new Recent(0, 0, 0);

    private static final long HALF_LIFE_MILLIS = 5_000;

    Recent plus(long moreRows, long moreRejected, long now) {
      return now - fadedAt < HALF_LIFE_MILLIS
          ? new Recent(rows + moreRows, rejected + moreRejected, fadedAt)
          : new Recent(rows / 2 + moreRows, rejected / 2 + moreRejected, now);
    }
  }

  RejectBook {
    files = Index.of(FILES, files);
  }

  /** No name holds a slash. */
  static String key(String table, String stream) {
    return table + "/" + stream;
  }

  static RejectBook of(State state, String table, String stream) {
    RejectBook book = state.rejectBooks.find(key(table, stream));
    return book == null ? new RejectBook(table, stream, List.of(), 0, Recent.NONE) : book;
  }

  boolean holds(RejectFile file) {
    return file.equals(Index.of(FILES, files).find(file.commit()));
  }

  RejectBook with(RejectFile file) {
    return new RejectBook(
        table, stream, Index.of(FILES, files).with(file), bytes + file.file().length(), recent);
  }

  RejectBook without(RejectFile file) {
    return new RejectBook(
        table,
        stream,
        Index.of(FILES, files).without(file.commit()),
        bytes - file.file().length(),
        recent);
  }

  RejectBook with(Recent other) {
    return new RejectBook(table, stream, files, bytes, other);
  }
}
