package io.varve.timeline;

import io.varve.base.Interval;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a job is to do. Its request, which is a statement with its parameters as the worker needs
 * them, may be megabytes of people's ids. So it lasts only until the job has finished.
 *
 * @param sql the request, where it came in the command
 * @param requestId a second job with the same one is the same job
 * @param request where the request was uploaded instead, which keeps it out of the log and the feed
 * @param statement its beginning, for the record
 */
public record JobSpec(
    String table,
    Interval interval,
    @Nullable String sql,
    @Nullable String requestId,
    Kind kind,
    Mode mode,
    @Nullable FileRef request,
    @Nullable String statement,
    @Nullable String askedBy) {
  public static final int MAX_STATEMENT_CHARS = 4_096;

  /** What a job makes of its input. */
  public enum Kind {
    COMPACT,
    REPLACE,
    DELETE,
    UPDATE,
    UNDO;

    /** Whether the segments that it does not change stay. */
    public boolean edits() {
      return this == DELETE || this == UPDATE;
    }
  }

  /** What becomes of its output. */
  public enum Mode {
    COMMIT,
    DRY_RUN,
    /** It commits, and everything that still holds the rows that it hid is destroyed. */
    FINAL
  }

  /** The first rules had two kinds, and one mode. */
  public JobSpec {
    kind = Objects.requireNonNullElse(kind, sql == null ? Kind.COMPACT : Kind.REPLACE);
    mode = Objects.requireNonNullElse(mode, Mode.COMMIT);
  }

  /** A REPLACE or, without a request, a compaction. */
  public JobSpec(
      String table, Interval interval, @Nullable String sql, @Nullable String requestId) {
    this(
        table,
        interval,
        sql,
        requestId,
        sql == null ? Kind.COMPACT : Kind.REPLACE,
        Mode.COMMIT,
        null,
        null,
        null);
  }

  public boolean compaction() {
    return kind == Kind.COMPACT;
  }

  /** The statements of erasures and undos quote none. */
  public boolean mayQuoteValues() {
    return mode != Mode.FINAL && kind != Kind.UNDO;
  }

  JobSpec withoutStatement() {
    return new JobSpec(table, interval, sql, requestId, kind, mode, request, null, askedBy);
  }

  JobSpec withoutRequest(@Nullable String record) {
    return new JobSpec(table, interval, null, requestId, kind, mode, null, record, askedBy);
  }
}
