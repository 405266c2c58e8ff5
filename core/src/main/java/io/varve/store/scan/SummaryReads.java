package io.varve.store.scan;

import io.varve.query.exec.read.Span;
import io.varve.store.layout.GroupCover.Stretch;
import io.varve.store.layout.Summary;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns one request's stretches of summaries into pieces.
 *
 * @param alignment see {@link Summary#fitting}
 */
record SummaryReads(WindowFiles files, Pieces pieces, long alignment) {
  /** Adds the rows that a stretch stands for within some times. */
  void add(Stretch stretch, Span times, @Nullable Recording into) {
    Summary summary = stretch.summary();
    add(
        summary,
        times.intersect(new Span(stretch.buckets().start(), stretch.buckets().end() - 1)),
        into,
        rest -> files.filesOf(summary, rest).forEach(file -> pieces.read(file, rest, into)));
  }

  /** What is too fine for a summary goes to its details, and where it has none, to its files. */
  private void add(Summary summary, Span times, @Nullable Recording into, Consumer<Span> toFiles) {
    pieces.read(
        summary.fitting(alignment, files.slotsOfSummaries()),
        times,
        into,
        rest -> {
          long at = rest.low();
          long first = at - Math.floorMod(at, summary.finestGrain());
          for (Summary detail : summary.details().subMap(first, true, rest.high(), true).values()) {
            if (at < detail.span().start()) {
              toFiles.accept(new Span(at, detail.span().start() - 1));
            }
            Span inside = rest.intersect(new Span(detail.span().start(), detail.span().end() - 1));
            add(detail, inside, into, toFiles);
            at = inside.high() + 1;
          }
          if (at <= rest.high()) {
            toFiles.accept(new Span(at, rest.high()));
          }
        });
  }
}
