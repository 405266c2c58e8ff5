package io.varve.timeline.catalog;

import io.varve.base.ErrorCode;
import io.varve.base.Interval;
import io.varve.base.VarveException;
import io.varve.timeline.Bucket;
import io.varve.timeline.Change;
import io.varve.timeline.Condemned;
import io.varve.timeline.Entry;
import io.varve.timeline.HiddenRows;
import io.varve.timeline.Job;
import io.varve.timeline.KeptRejects;
import io.varve.timeline.NamedSnapshot;
import io.varve.timeline.Node;
import io.varve.timeline.ObjectKeys;
import io.varve.timeline.Positions;
import io.varve.timeline.Receipt;
import io.varve.timeline.RejectFile;
import io.varve.timeline.Reopening;
import io.varve.timeline.ReplaceLock;
import io.varve.timeline.StreamProgress;
import io.varve.timeline.StreamView;
import io.varve.timeline.TableView;
import io.varve.timeline.TakenFiles;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import io.varve.timeline.index.Index;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The catalog at one commit. It never changes, so any thread may read it or write it out. */
public final class CatalogImage {
  /** Half of an incarnation's numbers. */
  public static final long MAX_LEAD = 1L << (Catalog.INCARNATION_SHIFT - 1);

  private final State state;
  private final Timeline timeline;

  CatalogImage(State live) {
    state = live.copy();
    timeline = state.timeline();
  }

  State thaw() {
    return state.copy();
  }

  /**
   * Reads what {@link #writeTo} wrote, which must be the rest of the stream. Fails with {@code
   * DAMAGED}.
   */
  public static CatalogImage readFrom(InputStream in) throws IOException {
    return new CatalogImage(StateCodec.read(in));
  }

  /** Writes a snapshot, and leaves the stream open. */
  public void writeTo(OutputStream out) throws IOException {
    StateCodec.write(thaw(), out);
  }

  /**
   * This backup as the start of a new incarnation, with no session, lock or pending segment, and
   * with commits and origins above any that the lost history can have issued.
   *
   * @param commitFloor any commit of the latest incarnation that has existed
   * @param kept the backups whose files the lost history has kept too
   */
  public CatalogImage restored(long commitFloor, List<Long> kept) {
    return restored(commitFloor, kept, 0);
  }

  /**
   * The same, but it begins so far into its incarnation's numbers.
   *
   * @param lead below {@link #MAX_LEAD}
   */
  public CatalogImage restored(long commitFloor, List<Long> kept, long lead) {
    return new Catalog(this).reincarnate(commitFloor, kept, lead);
  }

  /** The least commit that the incarnation of another can have. */
  public static long firstCommitOfIncarnationAt(long commit) {
    return commit >> Catalog.INCARNATION_SHIFT << Catalog.INCARNATION_SHIFT;
  }

  /** How often commits had jumped to a new incarnation by this one. */
  public static long incarnationsUpTo(long commit) {
    return commit >> Catalog.INCARNATION_SHIFT;
  }

  /** A checksum of the whole state, for replicas to compare. It costs as much as a snapshot. */
  public long digest() {
    return StateCodec.digest(thaw());
  }

  /** The lease clock, which reads the same on every replica at one commit. */
  public long leaseClockMillis() {
    return state.now;
  }

  /** The time that retention goes by. */
  public long retentionMillis() {
    return state.retentionMillis();
  }

  /** The cluster that it belongs to, or null until a leader has said. */
  public @Nullable UUID cluster() {
    return state.cluster.isEmpty() ? null : UUID.fromString(state.cluster);
  }

  /** The version of the protocol whose rules and formats the cluster writes from here on. */
  public int protocol() {
    return state.protocol();
  }

  /** The same state, but with some jobs cancelled. It keeps its commit, which names its backup. */
  public CatalogImage cancelling(List<Long> jobs) {
    Catalog catalog = new Catalog(this);
    var _ =
        catalog.apply(
            state.rules, state.wallMillis, jobs.stream().map(Command.CancelJob::new).toList());
    State copy = catalog.image().thaw();
    copy.commit = state.commit;
    return new CatalogImage(copy);
  }

  /** The same state, but with its streams {@linkplain StreamView#held held}. */
  public CatalogImage holdingStreams() {
    return new Catalog(this).holdStreams();
  }

  /** The same state, for a new cluster to begin with. */
  public CatalogImage ofNoCluster() {
    State copy = thaw();
    copy.cluster = "";
    return new CatalogImage(copy);
  }

  public Timeline timeline() {
    return timeline;
  }

  /** The nodes that went without draining and are not back, sorted by name. */
  public List<Node> lost() {
    return state.lost.stream().filter(node -> !node.draining()).toList();
  }

  /** Those, and the nodes that drained and are not back. */
  public List<Node> gone() {
    return state.lost;
  }

  /** How far the leader's calendar is ahead of the time that retention trusts. Normally 0. */
  public long calendarGapMillis() {
    long counted = state.wallMillis - state.trustedMillis;
    long pastStorage = state.leadOverStorage - CalendarRules.TOLERANCE_MILLIS;
    return pastStorage > 0 ? Math.max(counted, pastStorage) : counted;
  }

  /** What an operator must know and do about a gap in the calendar, or null if there is none. */
  public @Nullable String calendarProblem() {
    if (state.leadOverStorage > CalendarRules.TOLERANCE_MILLIS) {
      return "The metadata leader's clock is %d minutes ahead of object storage's as it was last read, so retention goes by that. Set the wrong clock right, or let meta/probes/clock be read and written."
          .formatted(Duration.ofMillis(state.leadOverStorage).toMinutes());
    }
    long gap = calendarGapMillis();
    return gap == 0
        ? null
        : ("The metadata leader's clock is %d minutes %s the time that the cluster has counted,"
                + " after an outage or a change of the clock. Retention goes by the earlier of the"
                + " two. If that clock is right, POST /v1/clock/accept.")
            .formatted(
                Duration.ofMillis(Math.abs(gap)).toMinutes(), gap > 0 ? "ahead of" : "behind");
  }

  /** A table's positions now, or {@code NOT_FOUND}. */
  public Positions positions(String table) {
    return LockPositions.of(
            Rules.CURRENT, 0, timeline.requireTable(table), TakeBackRules.sealedBook(state, table))
        .positions();
  }

  /**
   * The positions at a lock's grant. They are kept while it is held, and for the latest ended
   * locks.
   */
  public @Nullable Positions positionsAt(long lock) {
    LockPositions kept = state.lockPositions.find(lock);
    return kept == null ? null : kept.positions();
  }

  /** The streams, deleted ones included, whose rejected records are kept. */
  public List<KeptRejects> keptRejects() {
    List<KeptRejects> all = new ArrayList<>();
    for (RejectBook book : state.rejectBooks) {
      TableView table = timeline.table(book.table());
      if (table != null && !book.files().isEmpty()) {
        StreamView stream = table.stream(book.stream());
        double fullness = stream == null ? 0 : RejectRules.fullness(book, stream.spec());
        all.add(new KeptRejects(book.table(), book.stream(), stream == null, fullness));
      }
    }
    return all;
  }

  /** What a stream has committed, or {@code NOT_FOUND}. A deleted one may have rejected records. */
  public StreamProgress progress(String table, String name) {
    StreamView stream = timeline.requireTable(table).stream(name);
    RejectBook rejects = RejectBook.of(state, table, name);
    List<RejectFile> kept = TakeBackRules.sealedFiles(state, rejects);
    if (stream == null && rejects.files().isEmpty()) {
      throw new VarveException(
          ErrorCode.NOT_FOUND, "Table " + table + " has no stream named " + name);
    }
    TableBook book = TakeBackRules.sealedBook(state, table);
    return new StreamProgress(
        stream == null ? Map.of() : book.offsets(stream),
        book.rejects(name).count(),
        book.rejects(name).filtered(),
        kept,
        RejectRules.refills(state, rejects),
        state.table(table).inbox().repeatedOf(name),
        new FormerSourceRules(state).of(rejects),
        timeline.commit(),
        TakeBackRules.heldFiles(state, rejects),
        stream == null ? Map.of() : book.latestEvents(stream),
        stream == null ? Map.of() : book.epochs(stream));
  }

  /**
   * What a running replace reads: every table's committed rows at its first grant, and in the
   * locked interval exactly those that it will hide. Fails with {@code NOT_FOUND} once the lock has
   * ended. Given a named snapshot's commit instead, it is what that holds.
   */
  public Timeline input(long lockId) {
    Timeline named = state.named.find(lockId);
    if (named != null) {
      List<TableView> all =
          named.tables().stream()
              .map(each ->
                  committedPart(each, null).withRollups(each.rollups().readIn(Interval.ALL)))
              .toList();
      return Timeline.ofTables(lockId, named.nextOrigin(), all);
    }
    ReplaceLock lock = state.locks.find(lockId);
    Timeline pinned = state.pinned.find(lockId);
    if (lock == null || pinned == null) {
      throw new VarveException(ErrorCode.NOT_FOUND, "Replace " + lockId + " is not running");
    }
    Timeline first = Objects.requireNonNull(state.pinned.find(lock.firstGrant()));
    Index<String, TableView> read = Index.of(TableView.ORDER, first.tables());
    for (TableView erasedSince :
        lock.firstGrant() == lockId ? List.<TableView>of() : pinned.tables()) {
      read = read.with(erasedSince);
    }
    List<TableView> tables = read.stream().map(table -> committedPart(table, lock)).toList();
    Job job = state.jobs.find(lock.job());
    return Timeline.ofTables(
        lockId,
        pinned.nextOrigin(),
        job != null && job.spec().kind().hasStatement() ? namedAsAt(job.id(), tables) : tables);
  }

  /** A statement means the columns that had its names when it was submitted. */
  private static List<TableView> namedAsAt(long commit, List<TableView> tables) {
    return tables.stream().map(each -> each.withSchema(each.schema().namedAsAt(commit))).toList();
  }

  private static TableView committedPart(TableView table, @Nullable ReplaceLock lock) {
    List<Bucket> buckets = new ArrayList<>();
    for (Bucket bucket : table.buckets()) {
      List<Entry> entries =
          lock != null
                  && table.name().equals(lock.table())
                  && lock.interval().contains(bucket.start())
              ? bucket.committedThrough(lock.cut())
              : bucket.committed();
      if (!entries.isEmpty()) {
        buckets.add(bucket.withEntries(entries, List.of()));
      }
    }
    return new TableView(table.id(), table.name(), table.schema(), buckets)
        .withRollups(table.rollups().onlyArchivesIn(Interval.ALL))
        .withWidth(table.width())
        .withForeignTimes(table.replaced())
        .withTombstones(
            lock != null && table.name().equals(lock.table()) ? table.tombstones() : List.of());
  }

  public Receipt receipt(Receipt.Request request) {
    return InboxRules.receipt(state, request);
  }

  public boolean hasPendingOrigins(long task) {
    TaskBook book = state.taskBooks.find(task);
    return book != null && !book.allocations().isEmpty();
  }

  public TakenFiles.Found takenFiles(TakenFiles.Search search) {
    return TakenFileRules.find(state.takenFiles, search);
  }

  public NamedSnapshot.All snapshots() {
    return new NamedSnapshot.All(state.snapshots);
  }

  public Change.History history(String table) {
    List<TableHistory> named =
        state.histories.stream().filter(history -> history.name().equals(table)).toList();
    Map<Long, Long> blockers = new HashMap<>();
    named.forEach(history -> blockers.putAll(history.blockers()));
    Map<Long, String> obstacles = new HashMap<>();
    for (TableHistory history : named) {
      history.revisions().stream()
          .filter(revision -> !blockers.containsKey(revision.commit()))
          .forEach(revision ->
              new UndoObstacles(state)
                  .of(history, revision)
                  .ifPresent(why -> obstacles.put(revision.commit(), why)));
    }
    List<Reopening> reopenings = new ClosingRules(state).of(table);
    return new Change.History(
        named.stream()
            .flatMap(history -> history.revisions().stream().map(TableHistory.Revision::change))
            .sorted(Comparator.comparingLong(Change::commit).reversed())
            .toList(),
        blockers,
        obstacles,
        reopenings.isEmpty() ? null : reopenings,
        RenameRules.takenAt(state, table));
  }

  /** Whether a final job cannot be confirmed until a named snapshot has gone. */
  public boolean awaitsSnapshots(Job erasure) {
    return ErasureRules.awaitsSnapshots(state, erasure);
  }

  /** The final jobs whose hidden files have all been condemned, except named snapshots'. */
  public List<Job> erasuresDue() {
    FileRules files = new FileRules(state);
    return state.jobs.stream()
        .filter(job -> job.purging() && files.hasLetGoThrough(job.spec().table(), job.commit()))
        .filter(job -> job.awaitedIn(state.jobs) == null && !files.keepsRequestFrom(job.commit()))
        .toList();
  }

  /**
   * Retention has dropped no row of a table from this time on. That holds also of the table as any
   * job reads it, which keeps its gap after an undo, or after another table has taken the name.
   */
  public long retainedFrom(String name) {
    long from = LockRules.retainedFrom(state, name);
    for (ReplaceLock lock : state.locks) {
      LockPositions first = state.lockPositions.find(lock.firstGrant());
      if (first != null && first.retainedFrom() != null) {
        from = Math.max(from, first.retainedFrom().getOrDefault(name, from));
      }
    }
    return from;
  }

  public HiddenRows hiddenRows(HiddenRows.After after) {
    TableHistory history = state.histories.find(state.table(after.table()).id());
    return history == null ? HiddenRows.NONE : history.hiddenAfter(after.commit());
  }

  /** The oldest condemned objects whose deletion has not been confirmed. */
  public List<Condemned> condemned(int limit) {
    return condemnedAfter(0, limit);
  }

  /** Those of them that come after a number. */
  public List<Condemned> condemnedAfter(long number, int limit) {
    long first = Math.max(number, state.files.deletedThrough) + 1;
    return state.files.condemned.between(first, Long.MAX_VALUE).stream()
        .limit(limit)
        .map(doomed ->
            new Condemned(doomed.place(), ObjectKeys.of(doomed.session(), doomed.number())))
        .toList();
  }

  /**
   * Whether an object is an upload that is neither referred to nor condemned, so it may be an
   * orphan.
   */
  public boolean unaccounted(String key) {
    ObjectKeys.Upload upload = ObjectKeys.parse(key);
    return upload != null && !state.files.references.has(upload);
  }

  /** Tells the keys that no later state can need, not even after going back to a backup. */
  public Predicate<String> deadObjects() {
    return new FileRules(state)::isDead;
  }

  /** How many objects are referred to, or were lately. */
  public int objects() {
    return state.files.references.size();
  }

  /** The commits of the backups whose files are kept, oldest first. */
  public List<Long> backups() {
    return state.files.backups.stream().map(FileBook.Hold::commit).toList();
  }
}
