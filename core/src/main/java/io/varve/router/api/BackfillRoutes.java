package io.varve.router.api;

import io.varve.base.Digests;
import io.varve.base.ErrorCode;
import io.varve.base.Interval;
import io.varve.base.Mappers;
import io.varve.base.Texts;
import io.varve.base.VarveException;
import io.varve.cluster.FileCheck;
import io.varve.cluster.api.BackfillRequest;
import io.varve.cluster.metadata.Session;
import io.varve.cluster.streams.UnreadRecords;
import io.varve.http.Access;
import io.varve.http.HttpRequest;
import io.varve.http.HttpResponse;
import io.varve.http.HttpRoutes;
import io.varve.input.BackfillGuards;
import io.varve.input.BackfillSize;
import io.varve.input.DataFiles;
import io.varve.input.RowKind;
import io.varve.objects.Lake;
import io.varve.objects.LakeFolder;
import io.varve.objects.ObjectStore;
import io.varve.schema.TableSchema;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.ReplaceLock;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.command.RequestKey;
import io.varve.transport.Protocols;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Starts jobs that read files of the lake. */
record BackfillRoutes(
    CatalogLink catalog,
    FirstTries firstTries,
    UnreadRecords unread,
    Lake lake,
    Session session,
    ObjectStore objects,
    Protocols protocols) {
  private static final String STREAM_BEHIND =
      "No job was started. %s What it has yet to read would be added to the files' rows. If those hold none of it, give \"caughtUp\": false. That makes it a new request, which also replaces the rows that have come since this one.";

  private static final String APPEND_BEHIND =
      "No job was started. %s What it has yet to read would be added to the files' rows. If those hold none of it, give \"caughtUp\": false.";

  private record Asked(
      @Nullable String uri,
      @Nullable Long replace,
      @Nullable String interval,
      @Nullable Boolean overwrite,
      @Nullable String keep,
      @Nullable Boolean again,
      @Nullable Boolean allowEmpty,
      @Nullable List<String> allowNull,
      @Nullable Boolean caughtUp,
      @Nullable String requestId,
      @Nullable Boolean dryRun,
      @Nullable Boolean skipReaders,
      @Nullable String rows,
      @Nullable Boolean allowChanged,
      @Nullable Boolean reopen,
      @Nullable Long firstTriedAt) {
    /** A request that was first sent to an earlier release must still be known as the same. */
    String contents() {
      return toString()
          .replace(", firstTriedAt=" + firstTriedAt + "]", "]")
          .replace(", reopen=null]", "]")
          .replace(", allowChanged=null]", "]")
          .replace(", skipReaders=null", "")
          .replace(", rows=null]", "]");
    }

    boolean appends() {
      return replace == null && interval == null;
    }

    /**
     * Files that were cut at a lock's positions need no wait. Any others may hold what a stream has
     * yet to read. A unique table counts that once, unless the files void or move an event.
     */
    boolean awaitsStreams(TableSchema schema, boolean cuts) {
      return replace == null
          && !Boolean.TRUE.equals(dryRun)
          && (!schema.hasIdentity() || (cuts && interval != null))
          && Objects.requireNonNullElse(caughtUp, keep == null);
    }

    String checkedUri() {
      if (uri == null) {
        throw VarveException.badInput("'uri' is required");
      }
      if (replace != null && interval != null) {
        throw VarveException.badInput("Give 'replace' or 'interval', and not both");
      }
      if (interval == null && Boolean.TRUE.equals(overwrite)) {
        throw VarveException.badInput("'overwrite' needs an 'interval'");
      }
      if ((replace != null && again != null) || (!appends() && allowChanged != null)) {
        throw VarveException.badInput(
            "'again' does not go with 'replace', and 'allowChanged' is only for an append");
      }
      if (keep != null
          && (!keep.equals("unmatched") || appends() || Boolean.TRUE.equals(overwrite))) {
        throw VarveException.badInput(
            "'keep' must be \"unmatched\", with 'replace' or 'interval' and without 'overwrite'");
      }
      return uri;
    }

    boolean keepsUnmatched(TableSchema schema) {
      if (keep != null && !schema.hasIdentity()) {
        throw VarveException.badInput(
            "'keep' needs a unique table, whose rows have identities to match");
      }
      return keep != null;
    }

    BackfillRequest.Skips skips() {
      if (!appends() || Boolean.TRUE.equals(again)) {
        return BackfillRequest.Skips.NONE;
      }
      return Boolean.TRUE.equals(allowChanged)
          ? BackfillRequest.Skips.TAKEN_UNLESS_CHANGED
          : BackfillRequest.Skips.TAKEN;
    }

    BackfillGuards.Allowed allowed() {
      return new BackfillGuards.Allowed(
          keep != null || Boolean.TRUE.equals(allowEmpty),
          allowNull == null ? Set.of() : new HashSet<>(allowNull));
    }
  }

  void addTo(HttpRoutes routes) {
    routes.add("POST", "/v1/tables/{table}/backfills", Access.WRITE, this::submit);
    routes.addWithoutBody("POST", "/v1/tables/{table}/catch-up", Access.WRITE, this::checkStreams);
  }

  private CompletableFuture<HttpResponse> submit(HttpRequest http) {
    String table = http.path("table");
    Asked asked = http.json(Asked.class);
    String requestId = asked.requestId();
    RequestKey key =
        requestId == null
            ? null
            : RequestKey.inTable(
                RequestKey.Kind.JOB,
                table,
                requestId,
                Digests.of("backfill", table, asked.contents()));
    // A repeat gets its job whatever has become of the files, the lock and the streams.
    CompletableFuture<Long> job =
        firstTries.once(
            key,
            asked.firstTriedAt(),
            sending ->
                catalog
                    .latest()
                    .thenCompose(timeline ->
                        start(asked, sending, timeline, timeline.requireTable(table), http)),
            Function.identity());
    return job.thenApply(id -> HttpResponse.json(Map.of("job", id)));
  }

  private CompletableFuture<Long> start(
      Asked asked, FirstTries.Try sending, Timeline timeline, TableView table, HttpRequest http) {
    RequestKey key = sending.key();
    long contents = key == null ? 0 : key.contents();
    var _ = asked.checkedUri();
    BiFunction<Long, CompletableFuture<Long>, CompletableFuture<Long>> queue =
        (arrival, flushed) ->
            CompletableFuture.supplyAsync(
                    () -> specOf(asked, timeline, table, http.askedBy()), CatalogLink.SLOW)
                .thenCompose(spec ->
                    flushed.thenApply(flush ->
                        new Command.SubmitJob(
                            CatalogLink.newRequest(), spec, contents, List.of(), flush, arrival)))
                .thenCompose(submit ->
                    catalog.write(
                        submit
                            .meantFor(table)
                            .reopeningIf(asked.reopen(), http.askedBy())
                            .asTryOf(key)));
    boolean waits = asked.awaitsStreams(table.schema(), arrivals().haveCuts());
    if (asked.interval() == null || Boolean.TRUE.equals(asked.dryRun())) {
      return queue.apply(0L, waits ? requireNoLag(table) : CompletableFuture.completedFuture(0L));
    }
    Interval hours = Intervals.parse(asked.interval());
    return arrivals()
        .announce(
            new Arrivals.Request(table, hours, sending, waits, STREAM_BEHIND, http.abandoned()),
            queue);
  }

  private Arrivals arrivals() {
    return new Arrivals(catalog, unread, protocols);
  }

  /** For an append, which follows no flush. */
  private CompletableFuture<Long> requireNoLag(TableView table) {
    return unread
        .findLagging(List.of(table))
        .thenAccept(found -> Arrivals.require(found, APPEND_BEHIND))
        .thenApply(_ -> 0L);
  }

  private JobSpec specOf(Asked asked, Timeline timeline, TableView table, String askedBy) {
    LakeFolder folder = lake.open(asked.checkedUri());
    Interval interval = intervalOf(asked, timeline, table);
    DataFiles.Found found = DataFiles.in(lake, asked.checkedUri());
    List<LakeFolder.Version> files = found.files();
    if (!Boolean.TRUE.equals(asked.skipReaders())) {
      found.requireNonePassedOver(BackfillGuards.Advice.REQUEST);
    }
    var size =
        new BackfillSize(files.size(), files.stream().mapToLong(LakeFolder.Version::size).sum());
    var request =
        new BackfillRequest(
            asked.checkedUri(),
            files,
            System.currentTimeMillis(),
            asked.interval() == null
                || asked.keep() != null
                || Boolean.TRUE.equals(asked.overwrite()),
            !asked.appends() && Boolean.FALSE.equals(asked.again())
                ? rowsLeftBy(size, interval, timeline, table)
                : null,
            asked.allowed(),
            asked.keepsUnmatched(table.schema()),
            RowKind.toPassOn(asked.rows(), protocols.finalized()),
            protocols.finalized() >= 6 ? asked.skips() : null);
    request.requireConsent(table, interval);
    return new JobSpec(
            table.name(),
            interval,
            null,
            asked.requestId(),
            asked.appends() ? JobSpec.Kind.LOAD : JobSpec.Kind.BACKFILL,
            Boolean.TRUE.equals(asked.dryRun()) ? JobSpec.Mode.DRY_RUN : JobSpec.Mode.COMMIT,
            FileCheck.upload(
                objects, session.nextObjectKey(), Mappers.JSON.writeValueAsBytes(request)),
            Texts.abbreviate(folder.uri(), JobSpec.MAX_STATEMENT_CHARS / 2) + size.ending(),
            askedBy,
            List.of(),
            null,
            Objects.requireNonNullElse(asked.replace(), 0L))
        // Once a cut is filled, it does not matter how far the streams fall behind.
        .awaitingStreams(
            asked.awaitsStreams(table.schema(), false)
                && (asked.appends() || !arrivals().haveCuts()));
  }

  private static Interval intervalOf(Asked asked, Timeline timeline, TableView table) {
    Long id = asked.replace();
    if (id == null) {
      return asked.appends() ? Interval.NONE : Intervals.parse(asked.interval());
    }
    ReplaceLock lock = timeline.lock(id);
    if (lock == null) {
      throw new VarveException(
          id > timeline.commit() ? ErrorCode.NOT_FOUND : ErrorCode.CONFLICT,
          "No replace " + id + " holds a lock on " + table.name());
    }
    return lock.interval();
  }

  /**
   * The rows that the latest backfill of as many files and bytes left, from any folder, if it is
   * still on record. One that is unfinished has yet to say, and gets this one refused.
   */
  private @Nullable Long rowsLeftBy(
      BackfillSize size, Interval interval, Timeline timeline, TableView table) {
    for (Job job : timeline.jobs().reversed()) {
      JobSpec spec = job.spec();
      if (job.id() > table.id()
          && spec.kind() == JobSpec.Kind.BACKFILL
          && spec.mode() == JobSpec.Mode.COMMIT
          && spec.table().equals(table.name())
          && spec.interval().equals(interval)
          && String.valueOf(spec.statement()).endsWith(size.ending())) {
        if (!job.finished()) {
          throw new VarveException(
              ErrorCode.CONFLICT,
              "No job was started: job %d is still backfilling as many files and bytes. If those are these, a second would discard the rows that came since. Wait for it"
                  .formatted(job.id()));
        }
        if (job.commit() > table.id() && job.figures() != null) {
          return job.figures().after().rows();
        }
      }
    }
    return rowsLeftByCommand(size, interval, table);
  }

  /** The command's marks tell only whether it left as many rows as there are now. It blocks. */
  private @Nullable Long rowsLeftByCommand(BackfillSize size, Interval interval, TableView table) {
    if (!hasMark(table, size.mark(interval))) {
      return null;
    }
    BackfillGuards guards = BackfillRequest.guards(table, interval);
    long rows = guards.hidden().getAsLong();
    if (!hasMark(table, size.mark(interval, rows))) {
      throw guards.changedSince(BackfillGuards.Likeness.SIZE, "another number of rows", rows);
    }
    return rows;
  }

  private boolean hasMark(TableView table, String producer) {
    var question = new Command.RecallBatch(table.name(), producer, 0, 0);
    if (!(catalog.metadata().submit(question).join() instanceof Outcome.Refused no)) {
      return true;
    }
    return switch (no.reason()) {
      case NOT_FOUND -> false;
      // Its batch has another hash than the one that was made up here.
      case CONFLICT -> true;
      default -> throw no.toException();
    };
  }

  /** For clients that append files themselves. */
  private CompletableFuture<HttpResponse> checkStreams(HttpRequest http) {
    return catalog
        .latest()
        .thenApply(timeline -> List.of(timeline.requireTable(http.path("table"))))
        .thenCompose(unread::findLagging)
        .thenCompose(found -> {
          if (found.isPresent()) {
            throw new VarveException(ErrorCode.CONFLICT, found.get().why());
          }
          return catalog.latest();
        })
        .thenCompose(timeline ->
            catalog
                .observe(timeline.commit())
                .exceptionally(_ -> {
                  throw new VarveException(
                      ErrorCode.UNAVAILABLE,
                      "The streams have caught up, but this router's queries cannot see their rows yet.");
                }))
        .thenApply(_ -> HttpResponse.json(Map.of("caughtUp", true)));
  }
}
