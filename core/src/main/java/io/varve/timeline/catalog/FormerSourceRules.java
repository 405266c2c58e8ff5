package io.varve.timeline.catalog;

import io.varve.timeline.FormerSource;
import io.varve.timeline.StreamSpec;
import io.varve.timeline.StreamView;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Keeps what is needed to read a stream's rejected records, for as long as those are kept. */
record FormerSourceRules(State state) {
  private static final int MAX_A_STREAM = 100;

  /** Writers merge only the files of one hour, so no record is this much older than its file. */
  private static final long MERGED_MILLIS = Duration.ofHours(1).toMillis();

  /** Call it before a stream is stored. Only this can be refused, so a deletion never is. */
  void beforePut(String table, String name, StreamSpec next) {
    StreamView old = state.table(table).stream(name);
    if (old != null && old.spec().decodesLike(next) && old.spec().topic().equals(next.topic())) {
      return;
    }
    if (old != null) {
      keep(table, old);
    }
    Refusal.limit(
        RejectBook.of(state, table, name).formerSources().size(),
        MAX_A_STREAM,
        "earlier definitions of a stream whose rejected records are kept");
  }

  void keep(String table, StreamView stream) {
    RejectBook book = RejectBook.of(state, table, stream.name());
    List<FormerSource> known = book.formerSources();
    if (state.rules.since(Rules.V5)
        && !book.files().isEmpty()
        && (known.isEmpty() || known.getLast().until() < book.files().getLast().commit())) {
      FormerSource source = FormerSource.of(stream, state.commit, state.now);
      put(book, Stream.concat(known.stream(), Stream.of(source)).toList());
    }
  }

  void forgetUnneeded() {
    for (RejectBook book : state.rejectBooks) {
      List<FormerSource> known = book.formerSources();
      if (!known.isEmpty()
          && (book.files().isEmpty()
              || book.files().getFirst().at() - known.getFirst().at() > MERGED_MILLIS)) {
        put(book, List.copyOf(known.subList(1, known.size())));
      }
    }
  }

  private void put(RejectBook book, List<FormerSource> sources) {
    state.rejectBooks = state.rejectBooks.with(book.withSources(sources));
  }
}
