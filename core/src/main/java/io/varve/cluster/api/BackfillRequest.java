package io.varve.cluster.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.Interval;
import io.varve.base.Since;
import io.varve.input.BackfillGuards;
import io.varve.input.RowKind;
import io.varve.objects.LakeFolder;
import io.varve.timeline.Bucket;
import io.varve.timeline.TableView;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a router stores for the workers of a backfill or a load.
 *
 * @param files fixed when the job was submitted
 * @param millis the router's time then, by which a load judges retention
 * @param rowsBefore how many rows the interval must have, or null for any number
 * @param keepsUnmatched whether a unique table's rows stay, unless the files restate them
 * @param rows what the request says of the files' rows
 * @param skips null if the table is not to remember the files, as before version 6
 */
public record BackfillRequest(
    String uri,
    List<LakeFolder.Version> files,
    long millis,
    boolean overwrite,
    @Nullable Long rowsBefore,
    BackfillGuards.Allowed allowed,
    boolean keepsUnmatched,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Since(5) @Nullable RowKind rows,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Since(6) @Nullable Skips skips) {
  /** Which of its files a job leaves out. */
  public enum Skips {
    NONE,
    /** Those that the table has taken. It fails if one has changed since. */
    TAKEN,
    /** The same, but one that has changed counts as new. */
    TAKEN_UNLESS_CHANGED
  }

  public BackfillRequest(
      String uri,
      List<LakeFolder.Version> files,
      long millis,
      boolean overwrite,
      @Nullable Long rowsBefore,
      BackfillGuards.Allowed allowed,
      boolean keepsUnmatched) {
    this(uri, files, millis, overwrite, rowsBefore, allowed, keepsUnmatched, null, null);
  }

  /** Checks what can be known before a file is read. */
  public void requireConsent(TableView table, Interval interval) {
    BackfillGuards guards = guards(table, interval);
    if (!overwrite) {
      guards.requireNoRows();
    }
    if (rowsBefore != null) {
      guards.requireUnchanged(BackfillGuards.Likeness.SIZE, rowsBefore);
    }
  }

  public static BackfillGuards guards(TableView table, Interval interval) {
    return new BackfillGuards(
        table.name(),
        interval,
        () ->
            Bucket.committedOf(table.buckets(interval)).stream()
                .mapToLong(entry -> entry.stored().summary().rows())
                .sum(),
        BackfillGuards.Advice.REQUEST);
  }
}
