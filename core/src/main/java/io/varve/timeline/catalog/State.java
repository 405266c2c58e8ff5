package io.varve.timeline.catalog;

import io.varve.base.Version;
import io.varve.timeline.Assignment;
import io.varve.timeline.Job;
import io.varve.timeline.NamedSnapshot;
import io.varve.timeline.Node;
import io.varve.timeline.Reopening;
import io.varve.timeline.ReplaceLock;
import io.varve.timeline.StoredRollup;
import io.varve.timeline.TableView;
import io.varve.timeline.TakenFiles;
import io.varve.timeline.Timeline;
import io.varve.timeline.View;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.command.RequestKey;
import io.varve.timeline.index.Index;
import io.varve.timeline.index.Order;
import java.util.Objects;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The whole state of the catalog. Every field holds an immutable value, so a copy is a snapshot.
 * {@link Snapshots} lists the fields too.
 */
final class State {
  private static final Logger LOG = LoggerFactory.getLogger(State.class);

  /** At 5,000 commands a second this is 13 s, which outlasts a client's retries. */
  private static final int REMEMBERED_REQUESTS = 65_536;

  private static final int REMEMBERED_ENDINGS = 4_096;

  /** The rules of the latest log entry. */
  Rules rules = Rules.V1;

  /** The protocol of the latest upgrade that was finalized by a command, or 0. */
  int finalized;

  /** The cluster's id, or empty. */
  String cluster = "";

  long commit;

  /** The next origin or task id. */
  long nextId = 1;

  /** The first commit of this incarnation. */
  long restoredAt;

  /** The leader's calendar time. */
  long wallMillis;

  /** The calendar without the jumps that nobody has accepted. See {@link CalendarRules}. */
  long trustedMillis;

  /** When, on the lease clock, the jumps that were believed will have been lived down. */
  long jumpsForgottenAt;

  /** The time by object storage's clock at the latest tick that knew it, or 0. */
  long storageMillis;

  /** How far the leader's calendar was ahead of that. */
  long leadOverStorage;

  /** The lease clock: milliseconds during which the log was being written. */
  long now;

  long ticks;

  Index<String, TableView> tables = Index.empty(TableView.ORDER);
  Index<String, View> views = Index.empty(View.ORDER);
  Index<String, RenameRules.FormerNames> formerNames =
      Index.empty(Order.by(RenameRules.FormerNames::table));
  Index<Long, Node> nodes = Index.empty(Node.ORDER);
  Index<Long, Job> jobs = Index.empty(Job.ORDER);
  Index<Long, ReplaceLock> locks = Index.empty(ReplaceLock.ORDER);

  Index<String, Assignment> placement = Index.empty(Assignment.ORDER);

  /** Nodes whose session ended before they had drained, and that have opened none since. */
  Index<String, Node> lost = Index.empty(Order.by(Node::name));

  Index<Long, HandOverRules.Probation> probations =
      Index.empty(Order.byLong(HandOverRules.Probation::session));

  Index<String, TableBook> tableBooks = Index.empty(TableBook.ORDER);
  Index<String, RejectBook> rejectBooks = Index.empty(RejectBook.ORDER);
  Index<Long, TaskBook> taskBooks = Index.empty(TaskBook.ORDER);
  Index<Long, LockBook> lockBooks = Index.empty(LockBook.ORDER);
  Index<Long, LockPositions> lockPositions = Index.empty(LockPositions.ORDER);

  /** The tables at each lock's grant. See {@link LockRules#handOn} for a job's later attempts. */
  Index<Long, Timeline> pinned = Index.empty(Order.byLong(Timeline::commit));

  Index<Long, TableHistory> histories = Index.empty(TableHistory.ORDER);
  Index<String, NamedSnapshot> snapshots = Index.empty(NamedSnapshot.ORDER);

  /** For each named snapshot, the tables at its commit. */
  Index<Long, Timeline> named = Index.empty(Order.byLong(Timeline::commit));

  /** Each build of a rollup as it began, with the layers that it has staged. */
  Index<Long, StoredRollup> stagedRollups = Index.empty(Order.byLong(StoredRollup::cut));

  Index<Long, CarryBook> carryBooks = Index.empty(CarryBook.ORDER);

  /** For each sealed batch's ticket, its seal and how many of its rows lost. */
  Memory receipts = Memory.of(InboxRules.REMEMBERED_RECEIPTS);

  Memory requests = Memory.of(REMEMBERED_REQUESTS);
  Memory endedTasks = Memory.of(REMEMBERED_ENDINGS);
  Memory endedLocks = Memory.of(REMEMBERED_ENDINGS);
  Memory failedFlushes = Memory.of(REMEMBERED_ENDINGS);

  /** For each lock that was taken with {@code exportedAt}, its table's id and that commit. */
  Memory backdatedLocks = Memory.of(REMEMBERED_ENDINGS);

  /** For a digest of each table's name, the latest {@code Define} of it. */
  Memory definitions = Memory.of(REMEMBERED_ENDINGS);

  /** For a unique table's bucket, the commit of the latest seal that may have dropped a repeat. */
  Memory lastRepeats = Memory.of(REMEMBERED_ENDINGS);

  Index<RequestKey.Kind, RequestBook> requestBooks = Index.empty(RequestBook.ORDER);

  /** This and the next two are what version 6 kept in place of {@link #requestBooks}. */
  Memory firstArrivals = Memory.of(REMEMBERED_ENDINGS);

  Memory requestIds = Memory.of(RequestIdRules.REMEMBERED_MEMOS);

  /** The INSERTs whose producers have gone with their tables. */
  Memory droppedInserts = Memory.of(PushRules.MAX_PRODUCERS);

  Index<Long, TakenFiles> takenFiles = Index.empty(TakenFiles.ORDER);

  Index<Long, ClosingRules.Permit> permits = Index.empty(Order.byLong(ClosingRules.Permit::id));
  Index<Long, Reopening> reopenings = Index.empty(Order.byLong(Reopening::commit));

  Index<Long, Lineage.Break> breaks = Index.empty(Lineage.ORDER);

  final FileBook files = new FileBook();

  State copy() {
    State copy = new State();
    copy.become(this);
    return copy;
  }

  private void become(State other) {
    rules = other.rules;
    finalized = other.finalized;
    cluster = other.cluster;
    commit = other.commit;
    nextId = other.nextId;
    restoredAt = other.restoredAt;
    wallMillis = other.wallMillis;
    trustedMillis = other.trustedMillis;
    jumpsForgottenAt = other.jumpsForgottenAt;
    storageMillis = other.storageMillis;
    leadOverStorage = other.leadOverStorage;
    now = other.now;
    ticks = other.ticks;
    tables = other.tables;
    views = other.views;
    formerNames = other.formerNames;
    nodes = other.nodes;
    lost = other.lost;
    probations = other.probations;
    jobs = other.jobs;
    locks = other.locks;
    placement = other.placement;
    tableBooks = other.tableBooks;
    rejectBooks = other.rejectBooks;
    taskBooks = other.taskBooks;
    lockBooks = other.lockBooks;
    lockPositions = other.lockPositions;
    pinned = other.pinned;
    histories = other.histories;
    snapshots = other.snapshots;
    permits = other.permits;
    reopenings = other.reopenings;
    named = other.named;
    stagedRollups = other.stagedRollups;
    carryBooks = other.carryBooks;
    receipts = other.receipts;
    requests = other.requests;
    endedTasks = other.endedTasks;
    endedLocks = other.endedLocks;
    failedFlushes = other.failedFlushes;
    backdatedLocks = other.backdatedLocks;
    definitions = other.definitions;
    lastRepeats = other.lastRepeats;
    firstArrivals = other.firstArrivals;
    requestIds = other.requestIds;
    requestBooks = other.requestBooks;
    droppedInserts = other.droppedInserts;
    takenFiles = other.takenFiles;
    breaks = other.breaks;
    files.become(other.files);
  }

  /** Runs a step wholly or not at all. */
  Outcome attempt(Supplier<Outcome> step) {
    State before = copy();
    try {
      return step.get();
    } catch (Refusal refusal) {
      become(before);
      Outcome.Refused refused = refusal.outcome();
      // A message may quote a name of any length, and is remembered for retries.
      return rules.since(Rules.V2)
          ? new Outcome.Refused(refused.reason(), TaskRules.shorten(rules, refused.message()))
          : refused;
    } catch (RuntimeException bug) {
      // Every replica fails alike, and would fail again on replaying its log.
      become(before);
      LOG.error("The catalog failed at commit {}", commit, bug);
      // The outcome is part of the state, and an exception's message depends on the compiler.
      return new Outcome.Refused(
          Outcome.Reason.BUG,
          "The catalog failed: " + (rules.since(Rules.V2) ? bug.getClass().getName() : bug));
    }
  }

  int protocol() {
    return Math.max(Version.OLDEST_PROTOCOL, Math.max(rules.number(), finalized));
  }

  Outcome.Done done() {
    return new Outcome.Done(commit);
  }

  /** The time that retention goes by. See {@link CalendarRules}. */
  long retentionMillis() {
    long own = Math.min(trustedMillis, wallMillis);
    return storageMillis == 0 ? own : Math.min(own, storageMillis + CalendarRules.TOLERANCE_MILLIS);
  }

  Timeline timeline() {
    return new Timeline(commit, nextId, tables, nodes, jobs, locks, placement, views);
  }

  TableView table(String name) {
    TableView table = tables.find(name);
    if (table == null) {
      throw Refusal.notFound("There is no table named " + name);
    }
    return table;
  }

  TableBook book(String table) {
    return Objects.requireNonNull(tableBooks.find(table));
  }

  Node node(long session) {
    Node node = nodes.find(session);
    if (node == null) {
      throw new Refusal(Outcome.Reason.EXPIRED, "Session " + session + " has ended");
    }
    return node;
  }

  void put(TableView table) {
    tables = tables.with(table);
  }

  void put(TableBook book) {
    tableBooks = tableBooks.with(book);
  }
}
