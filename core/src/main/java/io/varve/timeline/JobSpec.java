package io.varve.timeline;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.Interval;
import io.varve.base.Since;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a job is to do. Its request, which is a statement with its parameters as the worker needs
 * them, may be megabytes of people's ids. So it lasts only until the job has finished.
 *
 * @param sql the request, where it came in the command
 * @param requestId a second job with the same one is the same job
 * @param request where the request was uploaded instead, which keeps it out of the log and the feed
 * @param statement its beginning, for the record
 * @param sources the tables that its statement names. Null for an undo, and if an earlier release
 *     took it.
 * @param footprint null unless it looks at one row at a time, and has yet to finish
 * @param replace the lock from outside that a backfill fills and commits, or 0
 * @param awaitsStreams whether its tables' streams must commit what Kafka holds before it locks
 * @param readerRights for an export by a token that may not write, a digest of that token and what
 *     it could read. Otherwise 0.
 * @param snapshots the named ones that its statement reads, or null if it reads none
 * @param submittedAs once one of its tables is renamed, the name that each of them had at first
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
    @Nullable String askedBy,
    @Nullable List<String> sources,
    @Nullable Footprint footprint,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long replace,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean awaitsStreams,
    @Since(5) @JsonInclude(JsonInclude.Include.NON_DEFAULT) long readerRights,
    @Since(6) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> snapshots,
    @Since(6) @JsonInclude(JsonInclude.Include.NON_NULL)
        @Nullable Map<String, String> submittedAs) {
  public static final int MAX_STATEMENT_CHARS = 4_096;

  /** The most unfinished jobs of a token that may not write. */
  public static final int MAX_OF_A_READER = 2;

  /** The request of a unique table's undo that is to do without the files that are lost. */
  public static final String ACCEPT_LOSS = "acceptLoss";

  /** What a job makes of its input. */
  public enum Kind {
    COMPACT,
    REPLACE,
    DELETE,
    UPDATE,
    UNDO,
    /** Replaces an interval with the rows of files. */
    BACKFILL,
    /** Appends the rows of files. */
    LOAD,
    /** Writes a query's rows as files. */
    EXPORT,

    /** Commits a unique table's replace from outside. */
    COMMIT;

    /** Whether SQL says what it does. */
    public boolean hasStatement() {
      return edits() || this == REPLACE || this == EXPORT;
    }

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

  public JobSpec(
      String table,
      Interval interval,
      @Nullable String sql,
      @Nullable String requestId,
      Kind kind,
      Mode mode,
      @Nullable FileRef request,
      @Nullable String statement,
      @Nullable String askedBy,
      @Nullable List<String> sources) {
    this(table, interval, sql, requestId, kind, mode, request, statement, askedBy, sources, null);
  }

  public JobSpec(
      String table,
      Interval interval,
      @Nullable String sql,
      @Nullable String requestId,
      Kind kind,
      Mode mode,
      @Nullable FileRef request,
      @Nullable String statement,
      @Nullable String askedBy,
      @Nullable List<String> sources,
      @Nullable Footprint footprint) {
    this(
        table, interval, sql, requestId, kind, mode, request, statement, askedBy, sources,
        footprint, 0);
  }

  public JobSpec(
      String table,
      Interval interval,
      @Nullable String sql,
      @Nullable String requestId,
      Kind kind,
      Mode mode,
      @Nullable FileRef request,
      @Nullable String statement,
      @Nullable String askedBy,
      @Nullable List<String> sources,
      @Nullable Footprint footprint,
      long replace) {
    this(
        table, interval, sql, requestId, kind, mode, request, statement, askedBy, sources,
        footprint, replace, false, 0, null, null);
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
        null,
        List.of());
  }

  public boolean compaction() {
    return kind == Kind.COMPACT;
  }

  /** Otherwise its lock only fences its attempts, and keeps the files that it reads. */
  public boolean locksHours() {
    return kind != Kind.LOAD && kind != Kind.EXPORT && replace == 0;
  }

  /** What its attempts lock. */
  public Interval locked() {
    return locksHours() ? interval : Interval.NONE;
  }

  /** Whether all its attempts must read the same commit. */
  public boolean keepsCut() {
    return locksHours() ? changesRows() : kind == Kind.EXPORT;
  }

  /** Of a job that locks hours. */
  public boolean changesRows() {
    return !compaction() && mode != Mode.DRY_RUN;
  }

  /** Whether it replaces hours with rows that may come from outside its own table. */
  public boolean fillsFromElsewhere() {
    return mode != Mode.DRY_RUN
        && (kind == Kind.BACKFILL
            || (kind == Kind.REPLACE
                && sources != null
                && sources.stream().anyMatch(name -> !name.equals(table))));
  }

  /**
   * Whether a later job leaves the same rows if it runs first. An edit could fail on the rows that
   * a DELETE or a REPLACE is to remove.
   */
  public boolean letsPass(JobSpec other) {
    return compaction()
        || other.compaction()
        || (kind == Kind.UPDATE
            && footprint != null
            && other.footprint != null
            && footprint.commutesWith(other.footprint));
  }

  /** The statements of erasures and undos quote none. */
  public boolean mayQuoteValues() {
    return mode != Mode.FINAL && kind != Kind.UNDO;
  }

  /** Whether it changes or reads a table. Without its sources, any doubt counts as reading. */
  public boolean mayRead(String name) {
    if (table.equals(name)) {
      return true;
    }
    if (sources != null) {
      return sources.contains(name);
    }
    return !compaction()
        && kind != Kind.UNDO
        && (statement == null
            || statement.length() >= MAX_STATEMENT_CHARS - 1
            || Pattern.compile("(?i)(?<!\\w)" + Pattern.quote(name) + "(?!\\w)")
                .matcher(statement)
                .find());
  }

  public JobSpec awaitingStreams(boolean awaits) {
    return new JobSpec(
        table,
        interval,
        sql,
        requestId,
        kind,
        mode,
        request,
        statement,
        askedBy,
        sources,
        footprint,
        replace,
        awaits,
        readerRights,
        snapshots,
        submittedAs);
  }

  public JobSpec byAReaderWith(long rights) {
    return new JobSpec(
        table,
        interval,
        sql,
        requestId,
        kind,
        mode,
        request,
        statement,
        askedBy,
        sources,
        footprint,
        replace,
        awaitsStreams,
        rights,
        snapshots,
        submittedAs);
  }

  public JobSpec reading(List<String> names) {
    return new JobSpec(
        table,
        interval,
        sql,
        requestId,
        kind,
        mode,
        request,
        statement,
        askedBy,
        sources,
        footprint,
        replace,
        awaitsStreams,
        readerRights,
        names.isEmpty() ? null : names,
        submittedAs);
  }

  /** The same job, after some tables have got other names. */
  public JobSpec renamed(UnaryOperator<String> names) {
    Map<String, String> first = new TreeMap<>();
    Stream.concat(Stream.of(table), Stream.ofNullable(sources).flatMap(List::stream))
        .forEach(name -> first.put(names.apply(name), submittedName(name)));
    return naming(names, first);
  }

  /** With the names that its request has for its tables. */
  public JobSpec asSubmitted() {
    return naming(this::submittedName, null);
  }

  private String submittedName(String name) {
    return submittedAs == null ? name : submittedAs.getOrDefault(name, name);
  }

  private JobSpec naming(UnaryOperator<String> names, @Nullable Map<String, String> first) {
    return new JobSpec(
        names.apply(table),
        interval,
        sql,
        requestId,
        kind,
        mode,
        request,
        statement,
        askedBy,
        sources == null ? null : sources.stream().map(names).toList(),
        footprint,
        replace,
        awaitsStreams,
        readerRights,
        snapshots,
        first);
  }

  /** Its tables among some, under the names of {@link #asSubmitted}. */
  public Timeline asSubmitted(Timeline now) {
    return submittedAs == null ? now : now.renamed(submittedAs::get);
  }

  /** Today's name of a table that its request names. */
  public String presentName(String submitted) {
    return Objects.requireNonNullElse(submittedAs, Map.<String, String>of()).entrySet().stream()
        .filter(names -> names.getValue().equals(submitted))
        .map(Map.Entry::getKey)
        .findAny()
        .orElse(submitted);
  }

  public List<String> snapshotsRead() {
    return Objects.requireNonNullElse(snapshots, List.of());
  }

  public boolean byAReader() {
    return readerRights != 0;
  }

  JobSpec withoutStatement() {
    return new JobSpec(
        table,
        interval,
        sql,
        requestId,
        kind,
        mode,
        request,
        null,
        askedBy,
        sources,
        footprint,
        replace,
        awaitsStreams,
        readerRights,
        snapshots,
        submittedAs);
  }

  JobSpec withoutRequest(@Nullable String record) {
    return new JobSpec(
        table,
        interval,
        null,
        requestId,
        kind,
        mode,
        null,
        record,
        askedBy,
        sources,
        null,
        replace,
        awaitsStreams,
        readerRights,
        snapshots,
        null);
  }
}
