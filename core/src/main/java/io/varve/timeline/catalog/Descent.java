package io.varve.timeline.catalog;

import io.varve.base.Interval;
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
 * @param onlyInput whether all its rows are known to have come as events or files, and none by SQL
 */
@Since(7)
record Descent(
    List<Source> sources,
    List<Long> kin,
    long correctedIn,
    @Nullable Boolean fed,
    boolean onlyInput) {
  static final Descent NONE = new Descent(List.of(), List.of(), 0, null, false);
  static final Descent OF_A_NEW_TABLE = new Descent(List.of(), List.of(), 0, false, true);

  /**
   * It has nothing that another table got after a commit.
   *
   * @param copiedIn the commit of the latest job that filled it from there, or 0 once the two have
   *     been swapped
   * @param filled spans the intervals of all those jobs
   * @param outdated null, or spans the times that were corrected there between two of those jobs,
   *     after they had been copied
   */
  @Since(7)
  record Source(
      long table, long readAt, long copiedIn, Interval filled, @Nullable Interval outdated) {}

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
    List<Source> all = Stream.concat(others, Stream.of(latest)).toList();
    return new Descent(all, kin, correctedIn, fed, onlyInput);
  }

  Descent correctedIn(long commit) {
    return new Descent(sources, kin, commit, fed, onlyInput);
  }

  Descent withFed(boolean other) {
    return new Descent(sources, kin, correctedIn, other, onlyInput);
  }

  Descent withRowsBySql() {
    return new Descent(sources, kin, correctedIn, fed, false);
  }

  Descent withKin(long table, Descent its) {
    List<Long> all =
        Stream.of(kin, its.kin, List.of(table)).flatMap(List::stream).distinct().toList();
    return new Descent(sources, all, correctedIn, fed, onlyInput);
  }

  Descent among(LongPredicate exists) {
    return new Descent(
        sources.stream().filter(each -> exists.test(each.table)).toList(),
        kin.stream().filter(exists::test).toList(),
        correctedIn,
        fed,
        onlyInput);
  }

  Descent renumbered(LongUnaryOperator ids) {
    return new Descent(
        sources.stream()
            .map(it ->
                new Source(
                    ids.applyAsLong(it.table), it.readAt, it.copiedIn, it.filled, it.outdated))
            .toList(),
        kin.stream().map(ids::applyAsLong).toList(),
        correctedIn,
        fed,
        onlyInput);
  }
}
