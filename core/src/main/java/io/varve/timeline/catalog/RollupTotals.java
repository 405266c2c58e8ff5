package io.varve.timeline.catalog;

import io.varve.base.Interval;
import io.varve.schema.Slots;
import io.varve.schema.TableSchema;
import io.varve.segment.RollupFile;
import io.varve.segment.rollup.Rollup;
import io.varve.segment.rollup.RollupShape;
import io.varve.timeline.Bucket;
import io.varve.timeline.Rollups;
import io.varve.timeline.StoredRollup;
import io.varve.timeline.TableView;
import io.varve.timeline.command.Outcome;

/** Holds a rollup's files to the totals of the rows that it covers. */
final class RollupTotals {
  private RollupTotals() {}

  /** Hours' rollups stand for their entries, of which a month may have a million. */
  static Totals ofRowsIn(TableView table, Interval span) {
    Totals totals = Totals.NONE;
    for (StoredRollup archive : table.rollups().archivesIn(span)) {
      totals =
          span.encloses(archive.span()) ? totals.plus(new Totals(archive.totals(), null)) : totals;
    }
    long length = Rollups.LENGTHS.getFirst();
    for (long start = span.start(); start < span.end(); start += length) {
      StoredRollup found = table.rollups().builtIndex().find(Rollups.spanOf(start, length));
      StoredRollup hour = found == null || found.staleSlots() != 0 ? null : found;
      totals = hour == null ? totals : totals.plus(new Totals(hour.totals(), null));
      for (Bucket bucket : table.bucketIndex().between(start, start + length)) {
        totals = totals.plus(bucket.committedAfter(hour == null ? -1 : hour.cutOf(bucket.start())));
      }
    }
    return totals;
  }

  static void requireSame(TableSchema schema, StoredRollup rollup, StoredRollup.Layer layer) {
    Totals covered = new Totals(rollup.totals(), null);
    if (layer.shape().keepsRows()) {
      covered.minus(layer.files()).requireZero(schema, rollup.span().start());
      return;
    }
    Totals stored = Totals.ofSegments(layer.files());
    RollupShape shape = layer.shape().inSlots(Slots.ALL);
    boolean same =
        stored.sumOf(RollupFile.columnOf(shape, Rollup.ROW_COUNT)) == rollup.coveredRows();
    for (int measure : shape.measures()) {
      same &=
          stored.sumOf(RollupFile.columnOf(shape, Rollup.countOf(measure)))
              == covered.countOf(measure);
      same &=
          stored.sumOf(RollupFile.columnOf(shape, Rollup.sumOf(measure))) == covered.sumOf(measure);
    }
    if (!same) {
      throw new Refusal(
          Outcome.Reason.MISMATCH,
          "The rollup of " + rollup.span() + " has other totals than the rows that it covers");
    }
  }
}
