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
 * @param corrections oldest first
 * @param fed whether its name has been sent events or files, or null if it is older than version 7
 * @param onlyInput whether all its rows are known to have come as events or files, and none by SQL
 * @param reread whether a column may once have been read or computed otherwise
 */
@Since(7)
record Descent(
    List<Source> sources,
    List<Long> kin,
    List<Correction> corrections,
    @Nullable Boolean fed,
    boolean onlyInput,
    boolean reread) {
  static final Descent NONE = new Descent(List.of(), List.of(), List.of(), null, false, true);
  static final Descent OF_A_NEW_TABLE =
      new Descent(List.of(), List.of(), List.of(), false, true, false);

  /**
   * It has nothing that another table got after a commit.
   *
   * @param pieces what jobs have filled from there. It has none once the two have been swapped.
   */
  @Since(7)
  record Source(long table, long readAt, List<CopiedPiece> pieces) {}

  @Nullable Source source(long table) {
    return sources.stream().filter(each -> each.table == table).findAny().orElse(null);
  }

  /** The same, if it was filled from there and has yet to take that table's place. */
  @Nullable Source original(long table) {
    Source source = source(table);
    return source == null || source.pieces.isEmpty() ? null : source;
  }

  Descent with(Source latest) {
    Stream<Source> others = sources.stream().filter(each -> each.table != latest.table);
    List<Source> all = Stream.concat(others, Stream.of(latest)).toList();
    return new Descent(all, kin, corrections, fed, onlyInput, reread);
  }

  Descent withCorrections(List<Correction> all) {
    return new Descent(sources, kin, all, fed, onlyInput, reread);
  }

  Descent correctedBy(Correction latest) {
    return withCorrections(latest.after(corrections));
  }

  boolean wasCorrected() {
    return corrections.stream().anyMatch(Correction::changedAny);
  }

  Descent withRereadColumns() {
    return new Descent(sources, kin, corrections, fed, onlyInput, true);
  }

  /** Whether the rows of some times may have differed from their events before a commit. */
  boolean mayHaveRestated(Interval times, long before) {
    return reread
        || corrections.stream()
            .anyMatch(each -> each.commit() < before && each.changed().overlaps(times));
  }

  Descent withFed(boolean other) {
    return new Descent(sources, kin, corrections, other, onlyInput, reread);
  }

  Descent withRowsBySql() {
    return new Descent(sources, kin, corrections, fed, false, reread);
  }

  Descent withKin(long table, Descent its) {
    List<Long> all =
        Stream.of(kin, its.kin, List.of(table)).flatMap(List::stream).distinct().toList();
    return new Descent(sources, all, corrections, fed, onlyInput, reread);
  }

  Descent among(LongPredicate exists) {
    return new Descent(
        sources.stream().filter(each -> exists.test(each.table)).toList(),
        kin.stream().filter(exists::test).toList(),
        corrections,
        fed,
        onlyInput,
        reread);
  }

  Descent renumbered(LongUnaryOperator ids) {
    return new Descent(
        sources.stream()
            .map(it -> new Source(ids.applyAsLong(it.table), it.readAt, it.pieces))
            .toList(),
        kin.stream().map(ids::applyAsLong).toList(),
        corrections,
        fed,
        onlyInput,
        reread);
  }
}
