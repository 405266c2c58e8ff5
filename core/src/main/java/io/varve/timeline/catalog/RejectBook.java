package io.varve.timeline.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.Since;
import io.varve.timeline.FormerSource;
import io.varve.timeline.Refill;
import io.varve.timeline.RejectFile;
import io.varve.timeline.index.Index;
import io.varve.timeline.index.Order;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The rejected records that are kept for a stream's name. It outlives the stream.
 *
 * @param bytes the size of all the files
 * @param recent what the stream has committed lately
 * @param refills oldest first
 * @param sources the former ones that records may still be kept of, oldest first
 */
record RejectBook(
    String table,
    String stream,
    List<RejectFile> files,
    long bytes,
    Recent recent,
    List<Refill> refills,
    @Since(5) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<FormerSource> sources) {
  static final Order<String, RejectBook> ORDER = Order.by(book -> key(book.table, book.stream));

  private static final Order<Long, RejectFile> FILES = Order.byLong(RejectFile::commit);
  private static final int MAX_REFILLS = 32;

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
    refills = Objects.requireNonNullElse(refills, List.of());
  }

  /** No name holds a slash. */
  static String key(String table, String stream) {
    return table + "/" + stream;
  }

  static RejectBook of(State state, String table, String stream) {
    RejectBook book = state.rejectBooks.find(key(table, stream));
    return book == null
        ? new RejectBook(table, stream, List.of(), 0, Recent.NONE, List.of(), null)
        : book;
  }

  RejectBook of(String renamed) {
    return new RejectBook(renamed, stream, files, bytes, recent, refills, sources);
  }

  boolean holds(RejectFile file) {
    return file.equals(Index.of(FILES, files).find(file.commit()));
  }

  RejectBook with(RejectFile file) {
    return new RejectBook(
        table,
        stream,
        Index.of(FILES, files).with(file),
        bytes + file.file().length(),
        recent,
        refills,
        sources);
  }

  RejectBook without(RejectFile file) {
    return new RejectBook(
        table,
        stream,
        Index.of(FILES, files).without(file.commit()),
        bytes - file.file().length(),
        recent,
        refills,
        sources);
  }

  RejectBook with(Recent other) {
    return new RejectBook(table, stream, files, bytes, other, refills, sources);
  }

  List<FormerSource> formerSources() {
    return Objects.requireNonNullElse(sources, List.of());
  }

  RejectBook withSources(List<FormerSource> others) {
    return new RejectBook(
        table, stream, files, bytes, recent, refills, others.isEmpty() ? null : others);
  }

  /** Past the bound, the two oldest become one, which can only hold more records back. */
  RejectBook with(Refill latest) {
    List<Refill> all = new ArrayList<>(refills);
    all.add(latest);
    if (all.size() > MAX_REFILLS) {
      Refill oldest = all.removeFirst();
      all.set(0, oldest.and(all.getFirst()));
    }
    return new RejectBook(table, stream, files, bytes, recent, List.copyOf(all), sources);
  }
}
