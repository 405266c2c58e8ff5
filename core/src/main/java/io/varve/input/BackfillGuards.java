package io.varve.input;

import io.varve.base.ErrorCode;
import io.varve.base.Interval;
import io.varve.base.Texts;
import io.varve.base.VarveException;
import io.varve.schema.Column;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;

/**
 * Stops a backfill that would lose what its user may not mean to lose, in a command or in a job.
 *
 * @param hidden counts the rows that it would hide
 */
public record BackfillGuards(String table, Interval interval, LongSupplier hidden, Advice advice) {
  private static final OptionalLong NONE = OptionalLong.of(0);

  /** The losses that the user has asked for: files with no rows, and columns that become null. */
  public record Allowed(boolean emptyFiles, Set<String> nullColumns) {}

  /** What an earlier backfill's files are known to share with these. */
  public enum Likeness {
    CONTENTS("these files"),
    SIZE("as many files and bytes, which may be these,");

    private final String words;

    Likeness(String words) {
      this.words = words;
    }
  }

  /** How the user says to go ahead. */
  public enum Advice {
    COMMAND(
        "Start from 'varve export --lock' and give its --lock file, or give --overwrite",
        "--again",
        "--skip-readers",
        "--allow-empty",
        "--allow-null %s"),
    REQUEST(
        "Take a lock, cut the files at its positions and give it as \"replace\", or give \"overwrite\": true",
        "\"again\": true",
        "\"skipReaders\": true",
        "\"allowEmpty\": true",
        "\"allowNull\": [\"%s\"]");

    private final String overwrite;
    private final String again;
    final String skipReaders;
    private final String allowEmpty;
    private final String allowNull;

    Advice(
        String overwrite, String again, String skipReaders, String allowEmpty, String allowNull) {
      this.overwrite = overwrite;
      this.again = again;
      this.skipReaders = skipReaders;
      this.allowEmpty = allowEmpty;
      this.allowNull = allowNull;
    }

    /** A job's refusal as the command that started it would have put it. */
    public static String forCommand(String message) {
      return message
          .replace(REQUEST.overwrite, COMMAND.overwrite)
          .replace(REQUEST.again, COMMAND.again)
          .replace(REQUEST.skipReaders, COMMAND.skipReaders)
          .replace(REQUEST.allowEmpty, COMMAND.allowEmpty)
          .replaceFirst("\"allowNull\": \\[\"(.*)\"]$", COMMAND.allowNull.formatted("$1"));
    }
  }

  /** Empty if they cannot be counted. */
  public OptionalLong hiddenRows() {
    return ifReadable(hidden);
  }

  /** A backfill is the cure for a damaged or lost file, whose rows cannot be counted. */
  private static OptionalLong ifReadable(LongSupplier count) {
    try {
      return OptionalLong.of(count.getAsLong());
    } catch (VarveException failure) {
      if (failure.code() == ErrorCode.DAMAGED) {
        return OptionalLong.empty();
      }
      throw failure;
    }
  }

  public static String described(OptionalLong rows) {
    return rows.isPresent() ? Texts.rows(rows.getAsLong()) : "rows that cannot be read";
  }

  /** For a user who has not said that the interval's rows may go. */
  public void requireNoRows() {
    OptionalLong rows = hiddenRows();
    if (!rows.equals(NONE)) {
      throw new VarveException(
          ErrorCode.CONFLICT,
          "%s already has %s in %s, and any that the files lack would be lost. %s to discard them"
              .formatted(table, described(rows), interval, advice.overwrite));
    }
  }

  /** A repeat, as by a script that missed the first answer, must not undo what came after. */
  public void requireUnchanged(Likeness files, long rowsThen) {
    OptionalLong rows = hiddenRows();
    if (rows.isPresent() && rows.getAsLong() != rowsThen) {
      throw changedSince(files, Texts.rows(rowsThen), rows.getAsLong());
    }
  }

  public VarveException changedSince(Likeness files, String left, long rowsNow) {
    return new VarveException(
        ErrorCode.CONFLICT,
        "Nothing was replaced: an earlier backfill of %s left %s in %s, and %s has %s there now. To discard the changes since, give %s"
            .formatted(files.words, left, interval, table, Texts.rows(rowsNow), advice.again));
  }

  /** If the interval has no {@link FileSurvey#doubtedRows}, the dropped ones were events. */
  public void requireNoneFiltered(LongSupplier doubtedRows) {
    OptionalLong rows = ifReadable(doubtedRows);
    if (!rows.equals(NONE)) {
      String why =
          rows.isPresent()
              ? "as it has %s like them in %s".formatted(described(rows), interval)
              : "and its rows in %s cannot be read to check that".formatted(interval);
      throw VarveException.badInput(
          Provenance.askingWhich(
              "Nothing was replaced: 'where' would drop rows of the files, which may come from the table, "
                  + why));
    }
  }

  /**
   * An empty file is more often a fix that failed than a wish to delete everything. So is a column
   * that has values now, and would lose them.
   */
  public void requireNothingLost(
      FileSurvey files, Allowed allowed, ToLongFunction<Column> hiddenValues) {
    files
        .gapsInTheFilter()
        .forEach((column, gap) -> {
          if (!allowed.nullColumns().contains(column)) {
            throw VarveException.badInput(
                "Nothing was replaced: %s, and rows of it were dropped. Check the names in the file, or to take that for null give %s"
                    .formatted(gap, advice.allowNull.formatted(column)));
          }
        });
    if (hiddenRows().equals(NONE)) {
      return;
    }
    if (!allowed.emptyFiles() && !files.emptyFiles().isEmpty()) {
      throw VarveException.badInput(
          "%s, so nothing was replaced. If that is meant, give %s"
              .formatted(files.emptyFiles().getFirst(), advice.allowEmpty));
    }
    files
        .gaps()
        .forEach((column, gap) -> {
          OptionalLong values =
              allowed.nullColumns().contains(column.name())
                  ? NONE
                  : ifReadable(() -> hiddenValues.applyAsLong(column));
          if (!values.equals(NONE)) {
            throw VarveException.badInput(
                "Nothing was replaced: %s, which %s in %s now. Check the names in the file, or to make it null give %s"
                    .formatted(
                        gap,
                        values.isPresent() ? "has a value" : "may have values",
                        described(values),
                        advice.allowNull.formatted(column.name())));
          }
        });
  }
}
