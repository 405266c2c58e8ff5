package io.varve.writer.stream;

import io.varve.base.Loop;
import io.varve.cluster.ErasedRows;
import io.varve.cluster.api.LiveApi.LivePoll;
import io.varve.cluster.api.LiveApi.LiveReply;
import io.varve.cluster.api.WriterApi.TaskProgress;
import io.varve.schema.TableSchema;
import io.varve.timeline.StreamView;
import io.varve.timeline.TableView;
import io.varve.timeline.Task;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Command.Advance;
import io.varve.timeline.command.LogPosition;
import io.varve.timeline.command.Outcome;
import io.varve.writer.env.WriterEnv;
import io.varve.writer.live.BucketedRows;
import io.varve.writer.source.RecordSource;
import io.varve.writer.source.RecordSource.Records;
import io.varve.writer.source.RecordSource.SourceRecord;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One task: reads its partitions, makes their rows live, and commits them with their offsets.
 *
 * <p>Two cycles run side by side on one loop. Reading fetches records, allocates what origins they
 * lack, and publishes them as a chunk. Committing cuts the published chunks off as a generation,
 * uploads it and commits it. A backlog's rows are in no chunk, and show only with that commit.
 * Reading pauses at a bound or for stores, and the task never goes back: when it is fenced it ends,
 * and a new task starts from the committed offsets.
 *
 * <p>The public methods may be called on any thread.
 */
public final class StreamTask {
  /** Short records make big rows in a wide table, so a fetch's size in bytes is no bound. */
  static final int MAX_CHUNK_CELLS = 1 << 19;

  private static final Duration LONGEST_HOLD = Duration.ofSeconds(1);
  private static final int HOLDS_OF_A_SLOW_BACKLOG = 3;
  private static final String ALLOCATING = "allocating";
  private static final String MATCHING = "matching records with columns";
  private static final String DEFINING = "reading the definition";
  private static final Duration WAIT_FOR_STORES = Duration.ofMillis(20);
  private static final Duration WAIT_FOR_ENDS = Duration.ofMillis(10);

  private final Loop loop;
  private final String stream;
  private final @Nullable String topicId;
  private final List<Integer> partitions;
  private final TaskLimits limits;
  private final Executor helpers;
  private final Executor backlogs;
  private final SuspectRecords suspects;
  private final TaskChannel channel;
  private final PartitionReader reader;
  private final Committer committer;
  private final TaskMeters meters;
  private final LiveStage live;
  private final CommitDemands demands;
  private final Lag lag;
  private final Backlog backlog;
  private final IntSupplier finalizedProtocol;
  private final RetentionClock retentionClock;
  private final OriginPool origins = new OriginPool();
  private final AwaitedEnds awaitedEnds = new AwaitedEnds();
  private final Offsets offsets = new Offsets();
  private final Deque<Records> unpublished = new ArrayDeque<>();
  private TableSchema schema;

  private ChunkDecoder decoder;
  private OwedRecords owed = new OwedRecords(Map.of(), Map.of());
  private Watersheds watersheds = Watersheds.NONE;
  private long confirmed;
  private Generation open = new Generation();
  private @Nullable Generation committing;
  private long allocations;
  private long publishedBytes;
  private int groups;

  /** Whether it shows nothing new, and reads to see if the decoder takes its objection back. */
  private boolean lookingAhead;

  private boolean allocating;
  private boolean commitDue;
  private boolean paused;
  private boolean rejectsFull;
  private volatile boolean stalled;

  /** The caller closes the source once the task has {@link #ended}. */
  public StreamTask(
      Loop loop,
      WriterEnv env,
      TaskLimits limits,
      RecordSource source,
      TableView table,
      Task task) {
    this.loop = loop;
    this.limits = limits;
    stream = task.stream();
    topicId = Objects.requireNonNull(table.stream(stream)).topicId();
    partitions = task.partitions();
    groups = table.width().stored();
    schema = table.schema();
    helpers = env.background();
    backlogs = env.backlogs();
    suspects = new SuspectRecords(env.suspects(), table.id(), stream);
    retentionClock = new RetentionClock(loop);
    decoder =
        new ChunkDecoder(schema, helpers, limits.threads(), suspects, retentionClock::laterMillis);
    decoder.leaveOut(ErasedRows.of(table), topicId);
    recallOtherFields(table);
    channel = new TaskChannel(task, loop, env.metadata());
    reader = new PartitionReader(channel, source, suspects, this::takePositions);
    committer = new Committer(channel, env);
    meters = new TaskMeters(env.metrics(), table.name(), task);
    live = new LiveStage(loop, limits.pollHold(), new CutReporter(loop, channel, env.metadata()));
    demands = new CommitDemands(channel, task);
    lag = new Lag(limits.backlogRecords(), task.lagging());
    backlog = new Backlog(loop, source::receiving, task.lagging());
    finalizedProtocol = env.finalizedProtocol();
    loop.await(channel.ended(), _ -> release(), _ -> release());
  }

  public void start() {
    channel.execute(() -> {
      scheduleTick();
      watchBacklog();
      reader.announceTopic(this::beginReading);
    });
  }

  private void beginReading() {
    backlog.started(offsets.unreadEnds());
    lag.note(offsets.lag(reader::canRead));
    reportLag();
    readOn();
  }

  private void takePositions(Outcome.TaskStarted started) {
    retentionClock.hear(started.retentionMillis());
    owed =
        new OwedRecords(
            Objects.requireNonNullElse(started.owedBelow(), Map.of()),
            Objects.requireNonNullElse(started.olderColumns(), Map.of()));
    offsets.start(started.positions(), reader::knownEnd);
    checkCaughtUp();
  }

  /** Takes up a changed schema, and commits at once if a replace or a successor is waiting. */
  public void update(TableView table) {
    channel.execute(() -> {
      if (!schema.equals(table.schema())) {
        schema = table.schema();
        List<Long> known = decoder.nearKeys().otherFields();
        decoder =
            new ChunkDecoder(
                schema, helpers, limits.threads(), suspects, retentionClock::laterMillis);
        decoder.nearKeys().recall(known);
      }
      decoder.leaveOut(ErasedRows.of(table), topicId);
      if (lookingAhead) {
        recallOtherFields(table);
      }
      Task own = table.task(channel.task());
      confirm(own);
      if (own != null) {
        channel.hearLogged(own);
      }
      demands.hear(table);
      groups = table.width().stored();
      StreamView view = table.stream(stream);
      watersheds = Watersheds.of(table, view);
      awaitedEnds.hear(table, view, loop.nanos());
      rejectsFull = view != null && view.rejecting() == StreamView.Rejecting.FULL;
      stalled = rejectsFull || channel.hasProblems();
      commitIfDue();
    });
  }

  private void recallOtherFields(TableView table) {
    decoder.nearKeys().recall(Task.otherFieldsOf(table.tasksOf(stream)));
  }

  /** Whoever changed the definition waits for this, so no later record is read by the old one. */
  private void confirm(@Nullable Task own) {
    if (own != null && own.notice() != null && own.notice().commit() > confirmed) {
      confirmed = own.notice().commit();
      channel.submit(new Command.ConfirmDefinition(own.id(), confirmed), _ -> {});
    }
  }

  public CompletableFuture<LiveReply> poll(LivePoll poll, Consumer<LiveReply> parts) {
    return live.poll(poll, parts);
  }

  public TaskProgress progress() {
    return offsets.progress(reader.heardEnds());
  }

  /** Whether it has stopped hearing where its partitions end. */
  boolean isStalled() {
    return stalled;
  }

  public void stop() {
    channel.execute(channel::end);
  }

  /** Completes when the task is stopped or fenced. It fails if the task broke down instead. */
  public CompletableFuture<Void> ended() {
    return channel.ended();
  }

  private void release() {
    live.close();
    meters.close();
  }

  /** A stream that may stall for good must leave the writer's budget to the others. */
  private long bytesBeyondShare() {
    long undecoded =
        rejectsFull
            ? 0
            : unpublished.stream()
                .flatMap(records -> records.records().stream())
                .mapToLong(record -> record.value().length)
                .sum();
    return undecoded + Math.max(0, uncommittedBytes() - memoryBytes());
  }

  private void readOn() {
    reader.holdOnly(bytesBeyondShare());
    paused =
        uncommittedBytes() >= memoryBytes()
            || origins.openCount() + open.backlogBuckets() >= limits.bucketRoom(schema)
            || offsets.mostUncommitted() >= Offsets.MAX_UNCOMMITTED_RECORDS
            // The rows that a predecessor showed are read again, if that takes little more room.
            || (rejectsFull
                && (demands.isCaughtUp() || publishedBytes >= TaskLimits.MAX_MEMORY_BYTES));
    if (paused) {
      return;
    }
    checkAge();
    if (live.isCutStuck()) {
      channel.schedule(TaskChannel.RETRY_DELAY, this::readOn);
    } else if (outrunsEncoding()) {
      channel.schedule(WAIT_FOR_STORES, this::readOn);
    } else if (!restoresShownRows() && live.awaitsStores(skipsLiveStage())) {
      meters.heldForStores(WAIT_FOR_STORES);
      channel.schedule(WAIT_FOR_STORES, this::readOn);
    } else if (unpublished.isEmpty()) {
      backlog.fetching();
      reader.read(records -> {
        backlog.fetched(records);
        decode(records);
      });
    } else {
      decode(unpublished.removeFirst());
    }
  }

  /**
   * More rows would take cores from the last commit, and make the next one slower still. All tasks'
   * backlogs would then reach the stores together, with nothing left to hold back. Live rows would
   * pile up there unsorted, since no cut passes that commit.
   *
   * <p>It does not wait for slow storage, since large commits are what keeps up with that.
   */
  private boolean outrunsEncoding() {
    return committing != null
        && committing.isEncodingBacklog()
        && (!skipsLiveStage() || (fillsFiles() && open.rows() >= committing.rows()));
  }

  /**
   * Stores have just dropped as many rows as an heir owes, and answers are partial until those are
   * back. So it does not wait for stores, within the room that its predecessor had.
   */
  private boolean restoresShownRows() {
    return !demands.isCaughtUp()
        && publishedBytes < memoryBytes()
        && owed.areKnownToRemain(offsets.positions());
  }

  /** The records that an heir owes are older than any that it is late with. */
  private void checkAge() {
    if (!restoresShownRows()) {
      lag.checkAge(loop.wallMillis());
    }
  }

  private void decode(Records records) {
    if (lookingAhead && decoder.objection() == null) {
      lookAhead();
      return;
    }
    if (records.records().isEmpty()) {
      decoder.rest();
      if (!holdsBack(records)) {
        advance(records);
      }
      return;
    }
    String incomprehension = decoder.incomprehension();
    channel.report(DEFINING, incomprehension);
    if (incomprehension != null) {
      unpublished.addFirst(records);
      channel.schedule(TaskChannel.RETRY_DELAY, this::readOn);
      return;
    }
    int alike = owed.firstRunOf(records.records());
    if (alike < records.records().size()) {
      split(records, alike);
      channel.execute(this::readOn);
      return;
    }
    lag.noteLatestRecord(records.records().getLast().timestamp());
    checkAge();
    decoder.hurry(records.leaveSome());
    decoder.parseOn(skipsLiveStage() ? backlogs : null);
    long cells = (long) records.records().size() * schema.columns().size();
    DecodedRecords chunk = cells > MAX_CHUNK_CELLS ? null : rowsOf(records.records());
    if (chunk != null && holdsBack(records)) {
      return;
    }
    if (chunk != null && chunk.rows().buckets().length <= limits.bucketRoom(schema)) {
      publishOnItsSide(chunk, records);
    } else {
      halve(records);
    }
  }

  /** Rows wait for the next generation if the open one is on the other side of a watershed. */
  private void publishOnItsSide(DecodedRecords chunk, Records records) {
    long[] buckets = chunk.rows().buckets();
    if (awaitedEnds.holdBack(buckets, loop.nanos())) {
      putBack(records);
      awaitEnds(buckets);
      return;
    }
    Watersheds near = watersheds.over(buckets);
    // A unique table's commit has one side, and so takes turns with the next.
    boolean woven = !schema.hasIdentity() && near.weaveThrough(records.records());
    Watersheds.Parts parts = woven ? null : near.part(records.records());
    if (parts != null) {
      split(records, parts.first(), parts.rest());
      readOn();
      return;
    }
    List<Long> lateFor = woven ? near.ids() : near.before(records.records().getFirst());
    if (near.separate(open, lateFor)) {
      commitDue = true;
      commitIfDue();
    }
    if (near.separate(open, lateFor)) {
      putBack(records);
      paused = true;
    } else if (woven) {
      publishApart(chunk, records, near);
    } else {
      allocateAndPublish(chunk, records, lateFor, null);
    }
  }

  /** One commit takes both sides, as a backlog with a file for each. */
  private void publishApart(DecodedRecords chunk, Records records, Watersheds near) {
    Map<List<Long>, BucketedRows> sides = new LinkedHashMap<>();
    for (var side : near.bySide(records.records()).entrySet()) {
      DecodedRecords own = rowsOf(side.getValue());
      if (own == null) {
        halve(records);
        return;
      }
      sides.put(side.getKey(), own.rows());
    }
    allocateAndPublish(chunk, records, near.ids(), sides);
  }

  private void halve(Records records) {
    split(records, records.records().size() / 2);
    readOn();
  }

  private void putBack(Records records) {
    unpublished.addFirst(records);
    reader.holdOnly(bytesBeyondShare());
  }

  private void awaitEnds(long[] buckets) {
    if (awaitedEnds.holdBack(buckets, loop.nanos())) {
      channel.schedule(WAIT_FOR_ENDS, () -> awaitEnds(buckets));
    } else {
      readOn();
    }
  }

  /**
   * While the decoder objects, this passes over all but the owed records, and goes on with those.
   */
  private boolean holdsBack(Records records) {
    if (!lookingAhead && decoder.objection() == null) {
      return false;
    }
    Records due =
        demands.isCaughtUp()
            ? new Records(List.of(), Map.of(), Map.of())
            : owed.among(records, offsets.positions());
    if (!due.next().isEmpty() && due.next().equals(records.next())) {
      return false;
    }
    lookingAhead = true;
    records
        .next()
        .forEach((partition, next) -> {
          if (!next.equals(due.next().get(partition))) {
            reader.passOver(partition);
          }
        });
    if (due.next().isEmpty()) {
      lookAhead();
    } else {
      decode(due);
    }
    return true;
  }

  /**
   * The time that retention is judged by. The horizon may have passed a row since a predecessor
   * showed it, so an heir takes all rows of the buckets that retention has yet to drop.
   */
  private long readingMillis() {
    long now = retentionClock.millis();
    Duration retention = schema.retention();
    return demands.isCaughtUp() || retention == null
        ? now
        : schema.segmentGranularity().floor(now - retention.toMillis()) + retention.toMillis();
  }

  private @Nullable DecodedRecords rowsOf(List<SourceRecord> records) {
    int columns = owed.columnsOf(records.getFirst());
    return columns == OwedRecords.ALL_COLUMNS
        ? decoder.decode(records, readingMillis())
        : decoder.decodeFirstColumns(columns, records, readingMillis());
  }

  /** Stalls the stream while the objection lasts, and then reads again all that it passed over. */
  private void lookAhead() {
    String objection = decoder.objection();
    lookingAhead = objection != null;
    channel.report(MATCHING, objection == null ? null : "The stream waits, because " + objection);
    if (!lookingAhead) {
      forgetUnpublished();
    }
    checkCaughtUp();
    channel.execute(this::readOn);
  }

  private void split(Records records, int at) {
    List<SourceRecord> all = records.records();
    split(records, all.subList(0, at), all.subList(at, all.size()));
  }

  private void split(Records records, List<SourceRecord> first, List<SourceRecord> rest) {
    Map<Integer, LogPosition> afterFirst = new TreeMap<>();
    first.forEach(record -> afterFirst.put(record.partition(), record.next()));
    unpublished.addFirst(new Records(rest, records.next(), records.ends()));
    unpublished.addFirst(new Records(first, afterFirst, records.ends()));
  }

  /** {@code sides} has the chunk's rows by the arrivals that they are early for all the same. */
  private void allocateAndPublish(
      DecodedRecords chunk,
      Records records,
      List<Long> lateFor,
      @Nullable Map<List<Long>, BucketedRows> sides) {
    if (demands.stopsReading()) {
      channel.schedule(TaskChannel.RETRY_DELAY, () -> decode(records));
      commitIfDue();
      return;
    }
    long[] buckets = chunk.rows().buckets();
    List<Long> lacking =
        sides != null || skipsLiveStage() ? origins.lackingAny(buckets) : origins.lacking(buckets);
    if (lacking.isEmpty()) {
      channel.report(ALLOCATING, null);
      publish(chunk, sides);
      open.markLateFor(lateFor);
      advance(records);
      return;
    }
    // A cut may close other buckets' origins meanwhile.
    allocate(lacking, () -> allocateAndPublish(chunk, records, lateFor, sides));
  }

  private void allocate(List<Long> buckets, Runnable then) {
    long askedAt = loop.nanos();
    allocating = true;
    channel.submit(
        new Command.Allocate(channel.task(), ++allocations, buckets),
        outcome -> {
          allocating = false;
          if (channel.retries(ALLOCATING, outcome, () -> allocateAgain(buckets))) {
            forgetUnpublished();
            commitIfDue();
            return;
          }
          origins.waited(askedAt, loop.nanos());
          origins.add(buckets, outcome.expect(Outcome.Allocated.class), loop.nanos());
          then.run();
          commitIfDue();
        });
  }

  private void allocateAgain(List<Long> buckets) {
    if (demands.stopsReading()) {
      readOn();
    } else {
      allocate(buckets, this::readOn);
    }
  }

  /** A refusal may last, and the writer's other tasks need the memory of these records. */
  private void forgetUnpublished() {
    unpublished.clear();
    reader.goBackTo(offsets.positions());
    reader.holdOnly(bytesBeyondShare());
  }

  /**
   * Whether the next rows skip the live stage. An heir first shows what it owes. Once a generation
   * has such rows, no cut could count later ones before its commit.
   */
  private boolean skipsLiveStage() {
    return open.hasBacklog()
        || (lag.callsForFiles()
            && finalizedProtocol.getAsInt() >= 6
            && !schema.hasIdentity()
            && !restoresShownRows());
  }

  private void publish(DecodedRecords chunk, @Nullable Map<List<Long>, BucketedRows> sides) {
    long bytes = chunk.heapBytes();
    publishedBytes += bytes;
    if (chunk.rows().buckets().length == 0) {
      open.add(chunk, bytes);
    } else if (sides != null || skipsLiveStage()) {
      if (!open.hasBacklog()) {
        holdCut(open);
        live.publishEmptyChunk(schema);
      }
      if (sides == null) {
        open.addBacklog(chunk, bytes);
      } else {
        open.addBacklog(chunk, bytes, sides);
      }
    } else {
      long[] filled = origins.fill(chunk.rows(), loop.nanos());
      if (schema.hasIdentity()) {
        backlog.heldUntilCommit();
      } else {
        live.publish(filled, chunk.rows());
      }
      open.add(chunk, bytes);
    }
  }

  private void advance(Records records) {
    long passed = offsets.advance(records);
    lag.note(offsets.lag(reader::canRead));
    commitDue |= open.hasBacklog() && !lag.isBacklog();
    backlog.published(records);
    if (open.rejected() > 0
        && !open.holdsCut()
        && records.records().stream()
            .anyMatch(record -> record.lacksSchema() || suspects.blameOf(record) != null)) {
      // An heir cannot tell such a record from one whose row was shown.
      holdCut(open);
    }
    if (passed > 0 && !schema.hasIdentity() && live.hasReportedAll()) {
      commitUnlessAChunkFollows(open, live.lastChunk());
    }
    reportCut();
    channel.reportOtherFields(decoder.nearKeys().otherFields());
    checkCaughtUp();
    commitIfDue();
    account();
    channel.execute(this::readOn);
  }

  /** No cut passes what is read from now on before its commit, which comes soon. */
  private void holdCut(Generation generation) {
    generation.holdCut();
    commitAfterHolds(generation, HOLDS_OF_A_SLOW_BACKLOG);
  }

  private void commitAfterHolds(Generation generation, int most) {
    channel.schedule(
        LONGEST_HOLD,
        () -> {
          if (open.equals(generation)
              && most > 1
              && open.hasBacklog()
              && !paused
              && !fillsFiles()) {
            commitAfterHolds(generation, most - 1);
          } else {
            commitDue |= open.equals(generation);
            commitIfDue();
          }
        });
  }

  /** If not, stores would have to sort a backlog's rows, or queries to read very many files. */
  private boolean fillsFiles() {
    return open.rows() / 2 >= limits.backlogRecords();
  }

  /** Records without rows make no chunk, and answers age until a chunk or a commit passes them. */
  private void commitUnlessAChunkFollows(Generation generation, long chunk) {
    if (limits.commitPeriod().compareTo(LONGEST_HOLD) > 0) {
      channel.schedule(
          LONGEST_HOLD,
          () -> {
            commitDue |= open.equals(generation) && live.lastChunk() == chunk;
            commitIfDue();
          });
    }
  }

  private void reportCut() {
    if (!open.holdsCut() && (committing == null || !committing.holdsCut())) {
      live.reportCut(offsets.published(partitions));
    }
  }

  private void watchBacklog() {
    if (reader.isFailing()) {
      backlog.fetchFailed();
    }
    reportLag();
    channel.schedule(Backlog.CHECK_EVERY, this::watchBacklog);
  }

  /** From protocol 6 on, routers go by sightings, and this only keeps tasks from being combined. */
  private void reportLag() {
    channel.reportLagging(finalizedProtocol.getAsInt() < 6 ? backlog.lags() : lag.isBacklog());
  }

  private void checkCaughtUp() {
    if (!demands.isCaughtUp() && offsets.passedPredecessors(this::publishes)) {
      demands.noteCaughtUp();
    }
  }

  private boolean publishes(int partition) {
    return reader.canRead(partition)
        && (!lookingAhead || owed.remainAt(partition, offsets.positions().get(partition)));
  }

  private void scheduleTick() {
    channel.schedule(limits.untilCommit(channel.task(), loop.wallMillis()), this::tick);
  }

  private void tick() {
    scheduleTick();
    // A backlog's own timer gives it larger files.
    commitDue |= !open.hasBacklog();
    commitIfDue();
    account();
  }

  private void commitIfDue() {
    commitDue |= demands.isLeaving();
    if (commitDue) {
      demands.noteCommitDue();
    }
    boolean flush = demands.awaitsFlush();
    boolean full =
        open.heapBytes() >= memoryBytes() / 2
            || offsets.mostUncommitted() >= Offsets.MAX_UNCOMMITTED_RECORDS / 2;
    // A cut would close the origins of the chunk that waits, which would then allocate again.
    if (committing == null && !allocating && (commitDue || flush || full)) {
      commitDue = false;
      OriginPool.Cut cut = demands.stopsReading() ? origins.cutAll() : origins.cut(loop.nanos());
      List<Advance> advances = offsets.cut();
      if (flush || !advances.isEmpty() || !cut.unused().isEmpty()) {
        commit(
            new Committer.Plan(
                open,
                schema,
                groups,
                memoryBytes(),
                cut,
                advances,
                reader.spansOf(advances),
                demands.answerFlush(),
                live.lastChunk()));
      }
    }
    if (paused) {
      paused = false;
      channel.execute(this::readOn);
    }
  }

  private void commit(Committer.Plan plan) {
    Generation generation = plan.generation();
    long cutAt = loop.nanos();
    committing = generation;
    open = new Generation();
    backlog.cut();
    committer.commit(
        plan,
        done -> {
          committing = null;
          backlog.committed();
          live.committed(generation, plan.lastChunk(), done.commit());
          demands.committed(plan.flushed());
          offsets.commitCut();
          reportCut();
          retentionClock.hear(done.retentionMillis());
          origins.add(plan.origins().successors(), done, loop.nanos());
          meters.committed(generation, Duration.ofNanos(loop.nanos() - cutAt));
          commitIfDue();
          account();
        });
  }

  private void account() {
    live.trim(memoryBytes() - uncommittedBytes());
    meters.setUncommittedBytes(uncommittedBytes());
    meters.setThrottled(reader.throttled());
    meters.setLag(progress().lag());
  }

  private long uncommittedBytes() {
    return open.heapBytes() + (committing == null ? 0 : committing.heapBytes());
  }

  private long memoryBytes() {
    return limits.memoryBytes().getAsLong();
  }
}
