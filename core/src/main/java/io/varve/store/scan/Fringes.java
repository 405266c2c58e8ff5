package io.varve.store.scan;

import io.varve.query.exec.read.Sliver;
import io.varve.query.exec.read.Span;
import io.varve.schema.Granularity;
import io.varve.segment.Segment;
import io.varve.store.image.HeldFile;
import io.varve.store.scan.ResultCache.Address;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds the pieces for the rows between a window's ragged end and the next line of its grid. */
final class Fringes {
  private static final long MINUTE_MILLIS = Granularity.MINUTE.millis();
  private static final long STEP_MILLIS = 4_000;

  /** A step's result is of use for seconds only, so it must spare more than others do. */
  private static final long COSTLY_FRINGE_ROWS = 12_000;

  private static final ResultCache.Question ANY_QUESTION = new ResultCache.Question(new byte[0]);

  /** The cached results of single files, for one request's question. */
  interface FileResults {
    /**
     * Adds a file's result for some times, or else lets {@code read} add the pieces that make it.
     */
    void add(long file, Span times, @Nullable Recording into, Consumer<@Nullable Recording> read);
  }

  private final ResultCache cache;
  private final Slivers slivers;
  private final boolean mayMakeSlivers;
  private final Pieces pieces;
  private final FileResults results;

  Fringes(
      ResultCache cache,
      Slivers slivers,
      boolean mayMakeSlivers,
      Pieces pieces,
      FileResults results) {
    this.cache = cache;
    this.slivers = slivers;
    this.mayMakeSlivers = mayMakeSlivers;
    this.pieces = pieces;
    this.results = results;
  }

  /** A projection may answer for its whole minutes, but only raw rows for the others. */
  void add(HeldFile file, long first, long last) {
    pieces.open(
        file,
        segment -> {
          List<Integer> columns = pieces.sliverColumns(segment);
          Span fringe = new Span(first, last);
          if (columns == null) {
            addInPlace(file.copy().id, segment, fringe);
            return;
          }
          for (Span part : cut(fringe, MINUTE_MILLIS)) {
            if (part.high() - part.low() + 1 >= MINUTE_MILLIS) {
              pieces.read(segment, part, pieces.cost(segment, part), null);
            } else {
              long start = Granularity.MINUTE.floor(part.low());
              Span minute = new Span(start, start + MINUTE_MILLIS - 1);
              addRagged(new Slivers.Key(file.copy().id, minute, columns), segment, part);
            }
          }
        });
  }

  private void addInPlace(long id, Segment segment, Span fringe) {
    long rows = pieces.cost(segment, fringe);
    boolean seeksByTime =
        rows >= COSTLY_FRINGE_ROWS
            && 2 * pieces.cost(segment, new Span(fringe.low(), fringe.low())) < rows;
    if (seeksByTime) {
      addInSteps(
          id, fringe, (part, into) -> pieces.read(segment, part, pieces.cost(segment, part), into));
    } else {
      pieces.read(segment, fringe, rows, null);
    }
  }

  /** Adds a part of a minute of every key. */
  private void addRagged(Slivers.Key key, Segment segment, Span times) {
    Sliver sliver = slivers.find(key);
    if (sliver != null && sliver.rowsWithin(times) < COSTLY_FRINGE_ROWS) {
      pieces.read(sliver, times, null);
    } else if (sliver != null) {
      addInSteps(key.file(), times, (part, into) -> pieces.read(sliver, part, into));
    } else if (mayMakeSlivers && slivers.wants(key) && askedBefore(key)) {
      pieces.read(segment, times, () -> slivers.make(key, segment));
    } else {
      pieces.read(segment, times, pieces.cost(segment, times), null);
    }
  }

  private boolean askedBefore(Slivers.Key key) {
    Address address =
        new Address(ANY_QUESTION, key.file(), key.minute().low(), key.minute().high());
    return cache.missedBefore(address, new long[0]);
  }

  /**
   * Where a fringe is quick to cut again and has many rows, a finer grid divides it into a core and
   * fringes of its own.
   */
  private void addInSteps(long id, Span times, BiConsumer<Span, @Nullable Recording> read) {
    for (Span part : cut(times, STEP_MILLIS)) {
      if (part.high() - part.low() + 1 < STEP_MILLIS) {
        read.accept(part, null);
      } else {
        results.add(id, part, null, recording -> read.accept(part, recording));
      }
    }
  }

  /** A span's whole steps, and what lies before and after them, each within one step. */
  private static List<Span> cut(Span span, long step) {
    long from = Math.min(Math.ceilDiv(span.low(), step) * step, span.high() + 1);
    long to = Math.max(Math.floorDiv(span.high() + 1, step) * step, from);
    return Stream.of(
            new Span(span.low(), from - 1), new Span(from, to - 1), new Span(to, span.high()))
        .filter(part -> !part.isEmpty())
        .toList();
  }
}
