package io.varve.timeline.catalog;

import io.varve.base.Since;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a table has to do with others, which it knows by their ids.
 *
 * @param sources at most one for each table
 * @param kin those that it was swapped with, directly or not, and that may so hold its rows
 * @param correctedIn the latest commit of a replace, an edit or an undo that changed it, or 0
 * @param fed whether its name has been sent events or files, or null if it is older than version 7
 */
@Since(7)
record Descent(List<Source> sources, List<Long> kin, long correctedIn, @Nullable Boolean fed) {
  static final Descent NONE = new Descent(List.of(), List.of(), 0, null);

  /**
   * It has nothing that another table got after a commit.
   *
   * @param copiedIn the commit of the latest job that filled it from there, or 0 once the two have
   *     been swapped
   */
  @Since(7)
  record Source(long table, long readAt, long copiedIn) {}

  @Nullable Source source(long table) {
    return sources.stream().filter(each -> each.table == table).findAny().orElse(null);
  }

  /** The same, if it was filled from there and has yet to take that table's place. */
  @Nullable Source original(long table) {
    Source source = source(table);
    return source == null || source.copiedIn == 0 ? null : source;
  }

  Descent with(Source latest) {
    Stream<Source> others = sources.stream().filter(each -> each.table != latest.table);
    return new Descent(Stream.concat(others, Stream.of(latest)).toList(), kin, correctedIn, fed);
  }

  Descent correctedIn(long commit) {
    return new Descent(sources, kin, commit, fed);
  }

  Descent withFed(boolean other) {
    return new Descent(sources, kin, correctedIn, other);
  }

  Descent withKin(long table, Descent its) {
    List<Long> all =
        Stream.of(kin, its.kin, List.of(table)).flatMap(List::stream).distinct().toList();
    return new Descent(sources, all, correctedIn, fed);
  }

  Descent among(LongPredicate exists) {
    return new Descent(
        sources.stream().filter(each -> exists.test(each.table)).toList(),
        kin.stream().filter(exists::test).toList(),
        correctedIn,
        fed);
  }

  Descent renumbered(LongUnaryOperator ids) {
    return new Descent(
        sources.stream()
            .map(each -> new Source(ids.applyAsLong(each.table), each.readAt, each.copiedIn))
            .toList(),
        kin.stream().map(ids::applyAsLong).toList(),
        correctedIn,
        fed);
  }
}
