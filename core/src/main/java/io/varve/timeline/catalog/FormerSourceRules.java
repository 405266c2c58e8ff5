package io.varve.timeline.catalog;

import io.varve.timeline.FormerSource;
import io.varve.timeline.StreamSpec;
import io.varve.timeline.StreamView;
import io.varve.timeline.TableView;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Keeps what is needed to read a stream's rejected records, for as long as those are kept. */
record FormerSourceRules(State state) {
  private static final int MAX_A_STREAM = 100;

  /** No record is this much older than its file's time. */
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

  /** Those of a stream's rejected records, oldest first. */
  List<FormerSource> of(RejectBook book) {
    return state.rules.since(Rules.V5) ? book.formerSources() : fromLeftTopics(book);
  }

  /** Call it as version 5 of the rules begins. */
  void takeOverFromLeftTopics() {
    for (RejectBook book : state.rejectBooks) {
      List<FormerSource> sources = fromLeftTopics(book);
      if (!sources.isEmpty()) {
        put(book, sources);
      }
    }
  }

  /** Earlier rules kept only which topics a stream has left, so any record may be from those. */
  private List<FormerSource> fromLeftTopics(RejectBook book) {
    TableView table = state.tables.find(book.table());
    if (table == null || book.files().isEmpty()) {
      return List.of();
    }
    StreamView stream = table.stream(book.stream());
    List<String> left =
        state.book(book.table()).leftTopics().stream()
            .filter(topic -> topic.stream().equals(book.stream()))
            .map(TableBook.LeftTopic::id)
            .filter(id -> stream == null || !id.equals(stream.topicId()))
            .toList();
    return left.isEmpty()
        ? List.of()
        : List.of(
            FormerSource.unknown(
                left.size() == 1 ? left.getFirst() : null, state.commit + 1, state.now));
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
