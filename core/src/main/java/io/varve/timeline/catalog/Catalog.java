package io.varve.timeline.catalog;

import io.varve.base.Interval;
import io.varve.timeline.Delta;
import io.varve.timeline.Job;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.index.Index;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * The metadata state machine. The same commands and times give the same state on every replica.
 *
 * <p>One thread applies commands. {@link #image} may be called, and its result used, on any.
 */
public final class Catalog {
  /**
   * The most that the lease clock advances in one step. A longer gap is an outage or a jump of the
   * calendar, during which nobody could have renewed a lease or finished a query.
   */
  static final long MAX_CLOCK_STEP_MILLIS = 2_000;

  /** Each incarnation numbers its commits and origins between two multiples of 2^46. */
  static final int INCARNATION_SHIFT = 46;

  private static final int FILES_SWEPT_A_TICK = 2_048;

  private final State state;
  private final FileRules files;
  private final TaskRules tasks;
  private final RejectRules rejects;
  private final StreamRules streams;
  private final FlushRules flushes;
  private final AppendRules appends;
  private final PushRules pushes;
  private final MergeRules merges;
  private final RollupRules rollups;
  private final JobRecords records;
  private final LockRules locks;
  private final ReplaceRules replaces;
  private final SwitchRules switches;
  private final HistoryRules history;
  private final UndoRules undos;
  private final InboxRules inboxes;
  private final CarryRules carries;
  private final SnapshotRules snapshots;
  private final ErasureRules erasures;
  private final RequestIdRules repeats;
  private final JobRules jobs;
  private final BackfillRules arrivals;
  private final SessionRules sessions;
  private final TableRules tables;
  private final CalendarRules calendar;
  private volatile CatalogImage image;

  /** What a batch of commands did: one outcome for each, and one delta for them all. */
  public record Applied(List<Outcome> outcomes, Delta delta, Timeline timeline) {}

  public Catalog() {
    this(new CatalogImage(new State()));
  }

  public Catalog(CatalogImage from) {
    image = from;
    state = from.thaw();
    files = new FileRules(state);
    tasks = new TaskRules(state);
    pushes = new PushRules(state, files);
    rejects = new RejectRules(state, files, pushes);
    streams = new StreamRules(state, tasks, files, rejects);
    flushes = new FlushRules(state);
    appends = new AppendRules(state, tasks, streams, flushes, files);

    merges = new MergeRules(state, files);
    rollups = new RollupRules(state, files);
    records = new JobRecords(state, files);
    locks = new LockRules(state, files, records);
    replaces = new ReplaceRules(state, locks, files);
    history = new HistoryRules(state, files);
    erasures = new ErasureRules(state, history, rejects, files, locks);
    switches = new SwitchRules(state, locks, replaces, files, records, history, erasures);
    snapshots = new SnapshotRules(state, files);
    repeats = new RequestIdRules(state);
    jobs = new JobRules(state, locks, flushes, records, repeats);
    arrivals = new BackfillRules(state);
    sessions = new SessionRules(state, tasks, jobs, files);
    calendar = new CalendarRules(state);
    tables = new TableRules(state, streams, jobs, history, rollups);
    undos = new UndoRules(state, history, tables, locks, jobs, files);
    inboxes = new InboxRules(state, files);
    carries = new CarryRules(state, files, locks, replaces, jobs, undos);
  }

  /** The state after the latest batch. */
  public CatalogImage image() {
    return image;
  }

  public Timeline timeline() {
    return image.timeline();
  }

  /** Applies a log entry of this release. */
  public Applied apply(long wallMillis, List<? extends Command> commands) {
    return apply(Rules.CURRENT, wallMillis, commands);
  }

  /** Applies one log entry: commands, and the leader's rules and calendar time as it wrote them. */
  public Applied apply(Rules rules, long wallMillis, List<? extends Command> commands) {
    Timeline before = timeline();
    State earlier = state.copy();
    if (!state.rules.since(Rules.V2) && rules.since(Rules.V2)) {
      records.dropFinishedRequests();
    }
    if (!state.rules.since(Rules.V4) && rules.since(Rules.V4)) {
      new ShownRules(state).takeOverFromTasks();
    }
    if (!state.rules.since(Rules.V5) && rules.since(Rules.V5)) {
      new FormerSourceRules(state).takeOverFromLeftTopics();
    }
    boolean reachesV6 = !state.rules.since(Rules.V6) && rules.since(Rules.V6);
    boolean reachesV7 = rules.since(Rules.V7) && !state.rules.since(Rules.V7);
    state.rules = rules;
    if (reachesV7) {
      new DescentRules(state).doubtEarlierJobs();
    }
    if (reachesV6) {
      rejects.showAllKept();
    }
    advanceClock(wallMillis);
    if (reachesV6) {
      new TombstoneRules(state, tasks).doubtEarlierRows();
    }
    List<Outcome> outcomes = new ArrayList<>(commands.size());
    for (Command command : commands) {
      state.commit++;
      outcomes.add(
          command.bare() instanceof Command.Identified identified
              ? once(identified.request(), command)
              : attempt(command));
    }
    new OffsetRules(state, inboxes).publishChangesSince(earlier);
    image = new CatalogImage(state);
    return new Applied(outcomes, Delta.between(before, timeline()), timeline());
  }

  private void advanceClock(long wallMillis) {
    long step = wallMillis - state.wallMillis;
    state.wallMillis = wallMillis;
    long elapsed = Math.clamp(step, 0, MAX_CLOCK_STEP_MILLIS);
    state.now += elapsed;
    calendar.advance(elapsed);
    if (step > MAX_CLOCK_STEP_MILLIS) {
      locks.renewAfterGap();
    }
    if (elapsed != step) {
      Lineage.noteBreak(state, wallMillis);
    }
  }

  private Outcome once(long request, Command command) {
    Memory.Memo first = state.requests.find(request);
    if (first != null) {
      return first.outcome();
    }
    Outcome outcome = attempt(command);
    long bytes = state.rules.since(Rules.V2) ? Sizes.of(outcome) : 0;
    state.requests = state.requests.with(request, 0, outcome, bytes);
    return outcome;
  }

  private Outcome attempt(Command command) {
    Index<Long, Job> earlier = state.jobs;
    Outcome outcome = state.attempt(() -> decide(command));
    jobs.endUnfilledSince(earlier).forEach(table -> state.attempt(() -> tables.drop(table)));
    return outcome;
  }

  private Outcome decide(Command command) {
    return switch (command) {
      case Command.ForTables meant ->
          tables.unlessRecreated(meant.ids(), () -> decide(meant.bare()));
      case Command.Define define -> tables.unlessOvertaken(define, () -> decide(define.change()));
      case Command.PutTable put -> tables.define(() -> tables.put(put.table(), put.schema()));
      case Command.AlterColumns alter ->
          tables.define(() -> new ColumnRules(state, tables, rollups).alter(alter));
      case Command.DropTable drop -> tables.drop(drop.table());
      case Command.RenameTable rename ->
          new RenameRules(state, locks, rollups, tasks).rename(rename);
      case Command.PutView put -> new ViewRules(state).put(put.view());
      case Command.DropView drop -> new ViewRules(state).drop(drop.view());
      case Command.Once once -> repeats.once(once, this::decide);
      case Command.RecallRequest recall -> new RequestRules(state).recall(recall);
      case Command.Try step -> new RequestRules(state).attempt(step, locks, this::decide);
      case Command.PauseForEnds pause -> new LateCutRules(state).pause(pause);
      case Command.DoubtCut doubt -> new LateCutRules(state).doubt(doubt);
      case Command.PutStream put ->
          tables.define(() -> streams.put(put.table(), put.stream(), put.spec()));
      case Command.DeleteStream delete -> streams.delete(delete.table(), delete.stream());
      case Command.ResetStream reset -> streams.reset(reset);
      case Command.ScaleStream scale -> streams.scale(scale);
      case Command.RewriteRejects rewrite -> rejects.rewrite(rewrite);
      case Command.DiscardRejects discard -> rejects.discard(discard);
      case Command.OpenSession open -> sessions.open(open);
      case Command.DrainSession drain -> sessions.drain(drain.session());
      case Command.CloseSession close -> sessions.close(close.session());
      case Command.ForgetNode forget -> sessions.forget(forget.name());
      case Command.Place place -> sessions.place(place.placement());
      case Command.SetWidth set -> tables.setWidth(set);
      case Command.StartTask start -> streams.startTask(start);
      case Command.StopPartition stop -> streams.stopPartition(stop);
      case Command.ConfirmDefinition confirm -> tasks.confirm(confirm.task(), confirm.commit());
      case Command.ReportTask report -> tasks.report(report);
      case Command.Allocate allocate -> appends.allocate(allocate);
      case Command.CommitAppend commit -> appends.commit(commit);
      case Command.AdvanceCuts advance -> new CutRules(state).advance(advance);
      case Command.Push push -> pushes.push(push);
      case Command.PushShared push -> pushes.pushShared(push);
      case Command.RecallBatch recall -> pushes.recall(recall);
      case Command.Merge merge -> merges.merge(merge);
      case Command.Seal seal -> inboxes.seal(seal);
      case Command.ReportSeal report -> inboxes.report(report);
      case Command.DiscardAppend discard ->
          new TakeBackRules(state, files).discard(discard, streams);
      case Command.MergeSpares merge -> new SpareRules(state, files).merge(merge);
      case Command.AdvanceCarry advance -> carries.advance(advance);
      case Command.StageCarry stage -> carries.stage(stage);
      case Command.BeginRollup begin -> rollups.begin(begin);
      case Command.StageRollup stage -> rollups.stage(stage);
      case Command.CommitRollup commit -> rollups.commit(commit);
      case Command.DropArchives drop -> new ArchiveRules(state).drop(drop);
      case Command.DropRollup drop -> rollups.drop(drop);
      case Command.ChooseProjection choose ->
          rollups.choose(
              choose.table(), choose.projection(), new Interval(choose.from(), Long.MAX_VALUE));
      case Command.ChooseRollup choose ->
          rollups.choose(choose.table(), choose.projection(), choose.times());
      case Command.RequestFlush flush -> flushes.request(flush.table(), flush.needed());
      case Command.HandOver handOver -> flushes.handOver(handOver.table(), handOver.stream());
      case Command.LockReplace lock -> locks.lock(lock);
      case Command.AbandonLock abandon -> locks.abandon(abandon.lockRequest());
      case Command.RenewReplace renew -> locks.renew(renew.lock());
      case Command.BeginPart begin -> replaces.beginPart(begin);
      case Command.AbandonPart abandon -> replaces.abandonPart(abandon);
      case Command.StagePart stage -> replaces.stagePart(stage);
      case Command.StageEdits stage -> replaces.stageEdits(stage);
      case Command.CountRows count -> switches.count(count.lock());
      case Command.CommitReplace commit ->
          new TakenFileRules(state)
              .commit(
                  commit,
                  locks,
                  () -> new TombstoneRules(state, tasks).commit(commit, () -> commitRows(commit)));
      case Command.TakeFiles take -> new UploadRules(state).take(take);
      case Command.AbortReplace abort -> locks.abort(abort.lock(), abort.reason(), abort.retry());
      case Command.AnnounceBackfill it -> arrivals.announce(it, locks);
      case Command.WithdrawBackfill it -> arrivals.withdraw(it);
      case Command.NoteEnds ends -> arrivals.noteEnds(ends);
      case Command.SubmitJob submit -> jobs.submit(submit);
      case Command.RecallJob recall -> repeats.recall(recall.contents());
      case Command.ClaimJob claim -> jobs.claim(claim);
      case Command.ReportProgress report -> jobs.progress(report.lock(), report.fraction());
      case Command.CancelJob cancel -> jobs.cancel(cancel.job());
      case Command.RefuseJob refuse -> jobs.refuse(refuse.job(), refuse.why());
      case Command.Undo undo -> undos.undo(undo);
      case Command.DropTombstones drop -> new TombstoneRules(state, tasks).drop(drop.table());
      case Command.PutSnapshot put -> snapshots.put(put);
      case Command.ClosePeriod close ->
          new ClosingRules(state).close(close.table(), close.before());
      case Command.Reopen reopen ->
          new ClosingRules(state).reopen(reopen, () -> decide(reopen.change()));
      case Command.DropSnapshot drop -> snapshots.drop(drop.name());
      case Command.ConfirmErased erased -> erasures.confirm(erased.job());
      case Command.Identify identify -> identify(identify.cluster().toString());
      case Command.FinalizeUpgrade upgrade -> sessions.finalizeUpgrade(upgrade.protocol());
      case Command.Tick tick -> tick(tick.storageMillis());
      case Command.AcceptCalendar accept -> calendar.accept(accept.witnessMillis());
      case Command.RenewLeases _ -> locks.renewAll();
      case Command.CondemnOrphans orphans -> files.condemnOrphans(orphans.keys());
      case Command.ConfirmDeleted deleted -> files.confirmDeleted(deleted.through());
      case Command.KeepBackup keep -> files.keepBackup(keep.commit(), keep.nextOrigin());
      case Command.DropBackup drop -> files.dropBackup(drop.commit());
    };
  }

  private Outcome commitRows(Command.CommitReplace commit) {
    Supplier<Outcome> rows = () -> rejects.noting(commit.lock(), () -> switches.commit(commit));
    return new HeirRules(state, tasks, locks)
        .commit(
            commit.lock(),
            () -> new DescentRules(state).commit(commit, () -> carries.commit(commit, rows)));
  }

  private Outcome identify(String cluster) {
    if (!state.cluster.isEmpty() && !state.cluster.equals(cluster)) {
      throw Refusal.conflict("This is the catalog of cluster " + state.cluster);
    }
    state.cluster = cluster;
    return state.done();
  }

  private Outcome tick(long storageMillis) {
    state.ticks++;
    calendar.holdTo(storageMillis);
    locks.expire();
    erasures.failLockedOutJobs(records);
    boolean more = false;
    for (TableView table : state.tables) {
      flushes.expire(table);
      arrivals.expire(table.name());
      carries.expireHolds(table);
      inboxes.noticeStall(table.name());
      tasks.replaceUnconfirmed(table);
      if (state.rules.since(Rules.V2)) {
        rejects.tick(table.name());
      }
      pushes.forgetIdle(table.name());
      rollups.forgetUnasked(table);
      more |= tables.applyRetention(table);
    }
    if (state.rules.since(Rules.V4)) {
      tasks.balance();
    }
    new FormerSourceRules(state).forgetUnneeded();
    more |= history.expire();
    files.dropEndedPins();
    more |= files.sweep(FILES_SWEPT_A_TICK);
    more |= files.forgetDeleted(FILES_SWEPT_A_TICK);
    state.files.references.pack();
    return new Outcome.Ticked(more);
  }

  /** See {@link CatalogImage#restored}. */
  CatalogImage reincarnate(long commitFloor, List<Long> kept, long lead) {
    List<FileBook.Hold> holds =
        state.files.backups.stream().filter(hold -> kept.contains(hold.commit())).toList();
    state.files.backups =
        Index.of(state.files.backups.order(), holds)
            .with(new FileBook.Hold(state.commit, state.nextId));
    // Under the first rules, the lost history may have deleted files of rejected records.
    state.tables.forEach(table ->
        table.streams().forEach(stream -> streams.dropRejectFiles(table.name(), stream.name())));
    long incarnation = (Math.max(state.commit, commitFloor) >> INCARNATION_SHIFT) + 1;
    state.commit = (incarnation << INCARNATION_SHIFT) + lead;
    state.nextId = state.commit;
    state.restoredAt = state.commit;
    state.locks.forEach(
        lock -> locks.abort(lock.id(), "metadata was restored from a backup", true));
    new CutRules(state).forgetAll();
    new ShownRules(state).historyEnded();
    sessions.closeAll();
    return new CatalogImage(state);
  }

  CatalogImage holdStreams() {
    streams.holdAll();
    return new CatalogImage(state);
  }
}
