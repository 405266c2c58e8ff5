package io.varve.timeline;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.ErrorCode;
import io.varve.base.Interval;
import io.varve.base.Since;
import io.varve.base.VarveException;
import io.varve.timeline.index.Index;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything visible at one commit. Whatever a later timeline did not change is the same object in
 * both, so readers may cache by identity.
 *
 * @param nextOrigin every origin minted so far is lower
 * @param tables sorted by name
 * @param nodes sorted by session
 * @param jobs unfinished jobs and the latest finished ones, sorted by id
 * @param placement sorted by store
 * @param defined its {@link #views}, or null if it has none
 */
public record Timeline(
    long commit,
    long nextOrigin,
    List<TableView> tables,
    List<Node> nodes,
    List<Job> jobs,
    List<ReplaceLock> locks,
    List<Assignment> placement,
    @Since(6) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<View> defined) {
  public static final Timeline EMPTY = ofTables(0, 1, List.of());

  public Timeline {
    tables = Index.of(TableView.ORDER, tables);
    nodes = Index.of(Node.ORDER, nodes);
    jobs = Index.of(Job.ORDER, jobs);
    locks = Index.of(ReplaceLock.ORDER, locks);
    placement = Index.of(Assignment.ORDER, placement);
    defined = defined == null || defined.isEmpty() ? null : Index.of(View.ORDER, defined);
  }

  /** One without views. */
  public Timeline(
      long commit,
      long nextOrigin,
      List<TableView> tables,
      List<Node> nodes,
      List<Job> jobs,
      List<ReplaceLock> locks,
      List<Assignment> placement) {
    this(commit, nextOrigin, tables, nodes, jobs, locks, placement, null);
  }

  /** Tables alone, which is all that a query or a job reads. */
  public static Timeline ofTables(long commit, long nextOrigin, List<TableView> tables) {
    return new Timeline(commit, nextOrigin, tables, List.of(), List.of(), List.of(), List.of());
  }

  /** With a named snapshot's tables beside its own, under names such as {@code clicks@invoices}. */
  public Timeline withTablesAt(String snapshot, Timeline past) {
    Index<String, TableView> all = tableIndex();
    for (TableView table : past.tables) {
      String name = table.name() + NamedSnapshot.AT + snapshot;
      all =
          all.with(
              new TableView(table.id(), name, table.schema(), table.buckets())
                  .withRollups(table.rollups().onlyArchivesIn(Interval.ALL))
                  .withWidth(table.width()));
    }
    return new Timeline(commit, nextOrigin, all, nodes, jobs, locks, placement, defined);
  }

  /** With today's views, each of which hides a table that had its name. */
  public Timeline through(Index<String, View> today) {
    List<TableView> shown = tables.stream().filter(table -> !today.has(table.name())).toList();
    return new Timeline(commit, nextOrigin, shown, nodes, jobs, locks, placement, today);
  }

  /** Its tables alone, under other names. One that gets none is left out. */
  public Timeline renamed(Function<String, @Nullable String> names) {
    List<TableView> all =
        tables.stream()
            .flatMap(table -> Stream.ofNullable(names.apply(table.name())).map(table::named))
            .sorted(Comparator.comparing(TableView::name))
            .toList();
    return ofTables(commit, nextOrigin, all);
  }

  /** Its tables alone, but for one. */
  public Timeline without(String table) {
    return ofTables(commit, nextOrigin, Index.of(TableView.ORDER, tables).without(table));
  }

  public @Nullable TableView table(String name) {
    return tableIndex().find(name);
  }

  /** The table with an id, which is found quickly unless it has been renamed. */
  public @Nullable TableView tableOnceNamed(String name, long id) {
    TableView table = table(name);
    return table != null && table.id() == id ? table : tableWithId(id);
  }

  /** It takes time in proportion to the number of tables. */
  public @Nullable TableView tableWithId(long id) {
    return tableWithId(id, null);
  }

  /** The same among those that {@link #withTablesAt} has added for a snapshot, if one is given. */
  public @Nullable TableView tableWithId(long id, @Nullable String snapshot) {
    return tables.stream()
        .filter(table -> table.id() == id)
        .filter(table ->
            snapshot == null
                ? !table.name().contains(NamedSnapshot.AT)
                : table.name().endsWith(NamedSnapshot.AT + snapshot))
        .findAny()
        .orElse(null);
  }

  public Index<String, View> views() {
    return defined == null ? Index.empty(View.ORDER) : Index.of(View.ORDER, defined);
  }

  /** The table, or {@code NOT_FOUND}. */
  public TableView requireTable(String name) {
    TableView table = table(name);
    if (table == null) {
      throw new VarveException(ErrorCode.NOT_FOUND, "There is no table named " + name);
    }
    return table;
  }

  public @Nullable Node node(long session) {
    return nodeIndex().find(session);
  }

  public @Nullable Job job(long id) {
    return jobIndex().find(id);
  }

  public @Nullable ReplaceLock lock(long id) {
    return lockIndex().find(id);
  }

  public @Nullable Assignment assignment(String store) {
    return placementIndex().find(store);
  }

  /** The lock that overlaps an interval, or the first of several. */
  public @Nullable ReplaceLock lockOver(String table, Interval interval) {
    for (ReplaceLock lock : locks) {
      if (lock.table().equals(table) && lock.interval().overlaps(interval)) {
        return lock;
      }
    }
    return null;
  }

  /** Whether a job is queued, its flushes are over, and nothing else is in its way. */
  public boolean claimable(Job job) {
    JobSpec spec = job.spec();
    TableView own = table(spec.table());
    if (job.state() != Job.State.QUEUED
        || own == null
        || new RightOfWay(this, own).holdsBack(spec)) {
      return false;
    }
    if (lock(job.lock()) != null) {
      return true;
    }
    return lockOver(spec.table(), spec.locked()) == null
        && jobInTheWay(job) == null
        && !waitsForACut(job, own)
        && !waitsForAHeldStream(spec)
        && tables.stream().noneMatch(table -> table.flushing(job.id()));
  }

  /** Its worker would take that stream for stalled, and fail the job. */
  private boolean waitsForAHeldStream(JobSpec spec) {
    return spec.awaitsStreams()
        && tables.stream().anyMatch(table -> table.holdsAStream() && spec.mayRead(table.name()));
  }

  /**
   * A job that cuts at its lock waits for the cuts that fill. One that has a cut waits for a job
   * whose own has moved up to the same commit, since a lock's tables are filed under that.
   */
  public boolean waitsForACut(Job job, TableView table) {
    BackfillCuts cuts = new BackfillCuts(table);
    Arrival own = cuts.ofJob(job.id());
    return own == null
        ? cuts.holdBack(job.spec().locked(), commit)
        : locks.stream().anyMatch(lock -> lock.firstGrant() == own.position());
  }

  /** The unfinished jobs that were submitted before one, for some of the same buckets. */
  public Stream<Job> jobsAhead(Job job) {
    JobSpec spec = job.spec();
    return jobIndex().between(0L, job.id()).stream()
        .filter(earlier ->
            !earlier.finished()
                && earlier.spec().table().equals(spec.table())
                && earlier.spec().locked().overlaps(spec.locked()));
  }

  /**
   * The first job ahead that must end before this one. A lock from outside may last for days, so a
   * job that waits for one, and those behind it, let others pass if the order cannot matter.
   */
  public @Nullable Job jobInTheWay(Job job) {
    boolean stalled = false;
    for (Iterator<Job> ahead = jobsAhead(job).iterator(); ahead.hasNext(); ) {
      Job earlier = ahead.next();
      stalled = stalled || waitsForALockFromOutside(earlier.spec());
      if (!stalled || !earlier.spec().letsPass(job.spec())) {
        return earlier;
      }
    }
    return null;
  }

  public boolean waitsForALockFromOutside(JobSpec spec) {
    return locks.stream()
        .anyMatch(lock ->
            lock.job() == 0
                && lock.table().equals(spec.table())
                && lock.interval().overlaps(spec.interval()));
  }

  public long pendingSegments() {
    return tables.stream()
        .flatMap(table -> table.buckets().stream())
        .mapToLong(bucket -> bucket.pending().size())
        .sum();
  }

  /**
   * What a writer needs: nodes, the placement, and tables without their buckets and cuts. It seldom
   * changes.
   */
  public Timeline outline() {
    List<TableView> bare =
        tables.stream()
            .map(table ->
                table
                    .withBuckets(List.of())
                    .withCuts(List.of())
                    .withCommitted(List.of())
                    .withForeignTimes(null)
                    .with(Inbox.NONE))
            .toList();
    return new Timeline(commit, nextOrigin, bare, nodes, List.of(), List.of(), placement);
  }

  /** The timeline that a delta leads to. The delta must start at this commit. */
  public Timeline apply(Delta delta) {
    return delta.applyTo(this);
  }

  public Index<String, TableView> tableIndex() {
    return Index.of(TableView.ORDER, tables);
  }

  Index<Long, Node> nodeIndex() {
    return Index.of(Node.ORDER, nodes);
  }

  Index<Long, Job> jobIndex() {
    return Index.of(Job.ORDER, jobs);
  }

  Index<String, Assignment> placementIndex() {
    return Index.of(Assignment.ORDER, placement);
  }

  Index<Long, ReplaceLock> lockIndex() {
    return Index.of(ReplaceLock.ORDER, locks);
  }
}
