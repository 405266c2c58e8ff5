package io.varve.timeline.catalog;

import io.varve.base.Interval;
import io.varve.schema.Granularity;
import io.varve.timeline.Bucket;
import io.varve.timeline.TakenFiles;
import io.varve.timeline.command.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** What a copy lacks of all that its original has got since each piece was read. */
record CopyGaps(TableFacts original, TableFacts copy, Descent.Source source) {

  static Optional<CopyGaps> between(TableFacts original, TableFacts copy) {
    return Optional.ofNullable(copy.book().descent().original(original.view().id()))
        .map(source -> new CopyGaps(original, copy, source));
  }

  /** Each of these corrections must have been copied, or have been made in the copy too. */
  void requireCorrections(Predicate<Correction> wanted) {
    List<Correction> own = new ArrayList<>(copy.book().descent().corrections());
    List<CopiedPiece> changed =
        source.pieces().stream().filter(this::wasReplacedSinceRead).toList();
    for (Correction each : original.book().descent().corrections()) {
      List<CopiedPiece> touched =
          changed.stream().filter(piece -> piece.times().overlaps(each.changed())).toList();
      // A query may move rows in time, so no correction after the last piece is beside the point.
      boolean copied =
          each.commit() <= source.readAt()
              && touched.stream().allMatch(piece -> each.commit() <= piece.firstRead());
      if (copied || !each.changedAny() || !wanted.test(each)) {
        continue;
      }
      long filled =
          touched.stream()
              .filter(piece -> piece.firstRead() < each.commit())
              .mapToLong(CopiedPiece::lastRead)
              .max()
              .orElse(0);
      own.remove(
          own.stream()
              .filter(same -> same.commit() > filled && same.standsFor(each))
              .findFirst()
              .orElseThrow(() -> lacking(each)));
    }
  }

  /** A correction's span may be far wider than what it changed, above all if it stands for many. */
  private boolean wasReplacedSinceRead(CopiedPiece piece) {
    Granularity buckets = original.view().schema().segmentGranularity();
    return original.book().replaced().stream()
        .anyMatch(each ->
            each.commit() > piece.firstRead()
                && buckets.bucketOf(each.bucket()).overlaps(piece.times()));
  }

  private Refusal lacking(Correction correction) {
    return Refusal.conflict(
        "Table %1$s has had %3$s in %4$s at commit %5$d, which %2$s lacks and would undo. Make the very same one in %2$s, or fill %2$s again there"
            .formatted(
                original.name(),
                copy.name(),
                correction.erases() ? "an erasure" : "a correction",
                correction.changed(),
                correction.commit()));
  }

  /**
   * Tells, of files from before the last piece, whether the copy has their rows. Those may be in
   * any bucket that has gained some, so it refuses if only some of these were read afterwards. A
   * dropped table has no buckets to tell by.
   */
  Predicate<TakenFiles> copiedFiles() {
    long first = source.pieces().stream().mapToLong(CopiedPiece::firstRead).min().orElseThrow();
    long caughtUp = Math.max(first, copy.book().lastCommitOfProducers(Command.Once.PRODUCERS));
    if (original.history() != null && original.history().dropped() != null) {
      return taken -> {
        if (taken.commit() > caughtUp) {
          throw Refusal.conflict(
              "While %2$s was being filled, %3$s gave files to %1$s, and %2$s may lack their rows. Undo the drop of %1$s, and swap the two"
                  .formatted(original.name(), copy.name(), taken.taker()));
        }
        return true;
      };
    }
    List<CopiedPiece> read = new ArrayList<>();
    List<CopiedPiece> outdated = new ArrayList<>();
    for (Bucket bucket : original.view().buckets()) {
      Interval times = original.view().schema().segmentGranularity().bucketOf(bucket.start());
      List<CopiedPiece> pieces =
          source.pieces().stream().filter(piece -> piece.times().overlaps(times)).toList();
      for (CopiedPiece piece :
          pieces.isEmpty() ? List.of(new CopiedPiece(times, first, first)) : pieces) {
        var part = new CopiedPiece(times, piece.firstRead(), piece.lastRead());
        if (!bucket.committedAfter(caughtUp).isEmpty()) {
          read.add(part);
        }
        if (!bucket.committedAfter(Math.max(caughtUp, piece.firstRead())).isEmpty()) {
          outdated.add(part);
        }
      }
    }
    return taken -> {
      Interval lacked =
          outdated.stream()
              .filter(each -> caughtUp < taken.commit() && each.firstRead() < taken.commit())
              .map(CopiedPiece::times)
              .reduce(Interval.NONE, CopiedPiece::spanOf);
      if (lacked.equals(Interval.NONE)) {
        return true;
      }
      if (read.stream().anyMatch(each -> each.lastRead() >= taken.commit())) {
        throw Refusal.conflict(
            "While %2$s was being filled, %3$s gave files to %1$s, and %2$s may have only some of their rows. Copy %4$s again"
                .formatted(original.name(), copy.name(), taken.taker(), lacked));
      }
      return false;
    };
  }
}
