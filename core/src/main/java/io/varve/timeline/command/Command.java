package io.varve.timeline.command;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.varve.base.Digests;
import io.varve.base.Interval;
import io.varve.base.Since;
import io.varve.schema.ColumnChange;
import io.varve.schema.Projection;
import io.varve.schema.TableSchema;
import io.varve.schema.Transform;
import io.varve.timeline.Assignment;
import io.varve.timeline.Carry;
import io.varve.timeline.Completeness;
import io.varve.timeline.CutDoubts;
import io.varve.timeline.Entry;
import io.varve.timeline.FilePrints;
import io.varve.timeline.FileRef;
import io.varve.timeline.JobSpec;
import io.varve.timeline.KeptOffsets;
import io.varve.timeline.Refill;
import io.varve.timeline.RejectFile;
import io.varve.timeline.StoredRollup;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.StreamSpec;
import io.varve.timeline.TableView;
import io.varve.timeline.TakenFiles;
import io.varve.timeline.Tombstones;
import io.varve.timeline.View;
import io.varve.timeline.Width;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One atomic step of the catalog. Each takes the next commit number, and may be sent again with no
 * further effect. Each record names the outcome of its success; any may be {@link Outcome.Refused}.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
public sealed interface Command {
  /** A command whose retries are recognized by a number that the sender draws at random. */
  sealed interface Identified extends Command {
    long request();
  }

  /** The command that this stands for, whichever tables have the names in it. */
  default Command bare() {
    return this;
  }

  /** What is sent in its place until the upgrade to version 5 of the protocol is finalized. */
  default Command beforeVersion5() {
    return bare();
  }

  /** The same, for version 6. */
  default Command beforeVersion6() {
    return this;
  }

  /** The same, for version 7. */
  default Command beforeVersion7() {
    return this;
  }

  default Command meantFor(TableView table) {
    return meantFor(List.of(table));
  }

  /** This command, for these very tables and for no later ones of their names. */
  default Command meantFor(List<TableView> tables) {
    Map<String, Long> ids = new TreeMap<>();
    tables.forEach(table -> ids.put(table.name(), table.id()));
    return new ForTables(ids, this);
  }

  /** This command, in a {@link Reopen} if asked for. Call it after {@link #meantFor}. */
  default Command reopeningIf(@Nullable Boolean asked, String askedBy) {
    return Boolean.TRUE.equals(asked) ? new Reopen(askedBy, this) : this;
  }

  /** This command, as a step of a request that may have an id. Call it last. */
  default Command asTryOf(@Nullable RequestKey key) {
    return key == null ? this : new Try(key, this);
  }

  /** Carries out a command, unless one of the names now belongs to a table with another id. */
  @Since(5)
  record ForTables(Map<String, Long> ids, Command bare) implements Command {
    @Override
    public Command beforeVersion6() {
      return new ForTables(ids, bare.beforeVersion6());
    }
  }

  // Tables and streams

  /**
   * Makes one of the five changes below or {@link AlterColumns}, or is {@code FENCED} if another
   * for a table of that name has come since the commit that the sender had seen. {@link
   * Outcome.Done}.
   */
  record Define(long request, String table, long seen, Command change) implements Identified {
    @Override
    public Command beforeVersion7() {
      return new Define(request, table, seen, change.beforeVersion7());
    }
  }

  /** Creates or alters a table. {@link Outcome.Done}. */
  record PutTable(long request, String table, TableSchema schema) implements Identified {}

  /** {@link Outcome.Done}. */
  record DropTable(long request, String table) implements Identified {}

  /** Creates or changes a stream. {@link Outcome.Done}. */
  record PutStream(long request, String table, String stream, StreamSpec spec)
      implements Identified {}

  /** Sets how many tasks a stream's rate calls for. {@link Outcome.Done}. */
  record ScaleStream(String table, String stream, int tasks) implements Command {}

  /** Stops a stream. Its positions stay with the table. {@link Outcome.Done}. */
  record DeleteStream(long request, String table, String stream) implements Identified {}

  /**
   * Moves the named partitions to other offsets, and fences their tasks. With no partitions, it
   * makes the stream look its topic up afresh, and accept a recreated one. {@link Outcome.Done}.
   *
   * @param readAgain whether it may go back to records that the table has committed
   */
  record ResetStream(
      long request,
      String table,
      String stream,
      Map<Integer, Long> offsets,
      @Since(6) @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean readAgain)
      implements Identified {
    public static final long LATEST = -1;
    public static final long EARLIEST = -2;

    public ResetStream(long request, String table, String stream, Map<Integer, Long> offsets) {
      this(request, table, stream, offsets, false);
    }
  }

  /**
   * Swaps files of rejected records for the rows that they have now given, and one file of the
   * rest. With no rows, it is a merge. {@link Outcome.Done}.
   *
   * @param records how many the output holds
   * @param heeded the refills whose records were held back, or null if the user ignores all
   * @param filtered how many records the table's filter dropped
   */
  record RewriteRejects(
      long request,
      String table,
      String stream,
      List<RejectFile> inputs,
      @Nullable FileRef output,
      long records,
      List<StoredSegment> segments,
      @Nullable List<Refill> heeded,
      @Since(5) @JsonInclude(JsonInclude.Include.NON_DEFAULT) long filtered)
      implements Identified {
    public RewriteRejects(
        long request,
        String table,
        String stream,
        List<RejectFile> inputs,
        @Nullable FileRef output,
        long records,
        List<StoredSegment> segments,
        @Nullable List<Refill> heeded) {
      this(request, table, stream, inputs, output, records, segments, heeded, 0);
    }

    @Override
    public Command beforeVersion5() {
      return new RewriteRejects(
          request, table, stream, inputs, output, records, segments, heeded, 0);
    }
  }

  /** Drops the records that were rejected up to a commit. {@link Outcome.Done}. */
  record DiscardRejects(long request, String table, String stream, long through)
      implements Identified {}

  // Sessions

  /**
   * Registers a process, and closes any older session of its name. The commit of {@link
   * Outcome.Done} is the session.
   */
  record OpenSession(
      long request,
      String name,
      String role,
      String http,
      String rpc,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String zone,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String version,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) int protocol)
      implements Identified {
    public OpenSession(long request, String name, String role, String http, String rpc) {
      this(request, name, role, http, rpc, null, null, 0);
    }
  }

  /** Marks a node as leaving, and has its tasks hand over. {@link Outcome.Done}. */
  record DrainSession(long session) implements Command {}

  /** Ends a session that expired or left, with its tasks and job attempts. {@link Outcome.Done}. */
  record CloseSession(long session) implements Command {}

  /** Stops reporting a lost node. {@link Outcome.Done}. */
  record ForgetNode(long request, String name) implements Identified {}

  // Appends

  /**
   * Tells what the owner of a task sees in Kafka, and asks where to read. It is sent before
   * reading, and again when the topic's id or partition count changes, which may fence the task. It
   * also goes before the first record of a later leader is shown. {@link Outcome.TaskStarted}.
   *
   * @param ranges one for each partition of the topic, in order
   */
  record StartTask(long task, String topicId, List<OffsetRange> ranges) implements Command {}

  /**
   * The offsets that a partition holds: its first, and the next to be written.
   *
   * @param epoch of the leader that said so, or {@link LogPosition#NO_EPOCH}
   */
  record OffsetRange(long earliest, long latest, int epoch) {
    /** Of a partition whose leader did not answer. */
    public static final OffsetRange UNKNOWN = new OffsetRange(-1, -1);

    public OffsetRange(long earliest, long latest) {
      this(earliest, latest, LogPosition.NO_EPOCH);
    }

    public boolean known() {
      return latest >= 0;
    }
  }

  /**
   * Records that a partition's log does not lead on from what was read. No task reads it until it
   * is reset. {@link Outcome.Done}.
   *
   * @param lostFrom if it is certain, an offset from which the log has no record that was read
   */
  record StopPartition(
      long task,
      int partition,
      String why,
      @Since(6) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long lostFrom,
      @Since(7) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Cause cause)
      implements Command {
    @Since(7)
    public enum Cause {
      /** The position has expired. Later records may be there still, whatever lostFrom says. */
      EXPIRY,

      /** A later leader lacks the records, and an earlier one may come back with them. */
      ELECTION
    }

    public StopPartition(long task, int partition, String why, @Nullable Long lostFrom) {
      this(task, partition, why, lostFrom, null);
    }

    @Override
    public Command beforeVersion7() {
      return new StopPartition(task, partition, why, lostFrom);
    }

    @Override
    public Command beforeVersion6() {
      return new StopPartition(task, partition, why, null);
    }
  }

  /** Says that a task reads by the definition of this commit from now on. {@link Outcome.Done}. */
  record ConfirmDefinition(long task, long commit) implements Command {}

  /** Sets or clears the fields of the same names in a {@link Task}. {@link Outcome.Done}. */
  record ReportTask(
      long task,
      @Nullable String error,
      @Since(5) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Long> otherFields,
      @Since(5) @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean lagging)
      implements Command {
    public ReportTask(long task, @Nullable String error) {
      this(task, error, null, false);
    }

    @Override
    public Command beforeVersion5() {
      return new ReportTask(task, error);
    }
  }

  /**
   * Mints one pending origin for each listed bucket start. {@link Outcome.Allocated}.
   *
   * @param seq rises from 1 with each allocation of the task, which has one in flight
   */
  record Allocate(long task, long seq, List<Long> buckets) implements Command {}

  /**
   * Commits a task's rows and moves its positions. {@link Outcome.Allocated}, for the successors.
   *
   * @param seq rises from 1 with each commit of the task, which has one in flight
   * @param unused pending origins that never took a row, to be dropped
   * @param rejected the number of bad records skipped within the advances
   * @param successors bucket starts in which to mint new pending origins
   * @param flushed the highest {@link Flush} that the task had seen when it cut these rows, or 0
   * @param lastChunk the segments hold exactly the chunks up to this one that were not committed
   * @param filtered the number of records that the table's filter dropped within the advances
   * @param spans what has been read of the partitions that advance
   * @param lateFor the arrivals in whose hours it has rows, all of late records but for {@code
   *     earlyFor}
   * @param latest the greatest event time that each partition has within its advance
   * @param backlog the rows that were in no chunk. They get their origins with this commit.
   * @param earlyFor for each segment of the backlog, those of {@code lateFor} that it is early for
   */
  record CommitAppend(
      long task,
      long seq,
      List<Sealed> segments,
      List<Long> unused,
      List<Advance> advances,
      long rejected,
      @Nullable FileRef rejectedFile,
      List<Long> successors,
      long flushed,
      long lastChunk,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long filtered,
      @Since(5) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Map<Integer, ReadSpan> spans,
      @Since(5) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Long> lateFor,
      @Since(6) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Map<Integer, Long> latest,
      @Since(6) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<StoredSegment> backlog,
      @Since(7) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<List<Long>> earlyFor)
      implements Command {

    public CommitAppend(
        long task,
        long seq,
        List<Sealed> segments,
        List<Long> unused,
        List<Advance> advances,
        long rejected,
        @Nullable FileRef rejectedFile,
        List<Long> successors,
        long flushed,
        long lastChunk,
        long filtered) {
      this(
          task,
          seq,
          segments,
          unused,
          advances,
          rejected,
          rejectedFile,
          successors,
          flushed,
          lastChunk,
          filtered,
          null,
          null,
          null,
          null,
          null);
    }

    /** The arrivals that its live rows, and its commit as a whole, are late for. */
    public List<Long> sealedLateFor() {
      return lateFor == null ? List.of() : lateFor;
    }

    /** The same for the backlog's segment at some index. */
    public List<Long> backlogLateFor(int index) {
      return sealedLateFor().stream()
          .filter(arrival -> earlyFor == null || !earlyFor.get(index).contains(arrival))
          .toList();
    }

    public CommitAppend withLatest(@Nullable Map<Integer, Long> times) {
      return new CommitAppend(
          task,
          seq,
          segments,
          unused,
          advances,
          rejected,
          rejectedFile,
          successors,
          flushed,
          lastChunk,
          filtered,
          spans,
          lateFor,
          times,
          backlog,
          earlyFor);
    }

    @Override
    public Command beforeVersion6() {
      return withLatest(null);
    }

    @Override
    public Command beforeVersion5() {
      return new CommitAppend(
          task,
          seq,
          segments,
          unused,
          advances,
          rejected,
          rejectedFile,
          successors,
          flushed,
          lastChunk,
          filtered);
    }
  }

  /**
   * Raises tasks' cuts to what their writers have reported. Tasks that have ended are passed over.
   * {@link Outcome.Done}.
   *
   * @param silent the tasks whose writers the leader has stopped hearing from
   * @param heard those that it hears from again
   */
  record AdvanceCuts(List<CutReport> reports, List<Long> silent, List<Long> heard)
      implements Command {}

  /**
   * A task's latest chunk.
   *
   * @param offsets for each of the task's partitions, the next offset after that chunk, or 0
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record CutReport(long task, long chunk, List<Long> offsets) {}

  /** A pending origin's rows, uploaded. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Sealed(long origin, StoredSegment data) {}

  /** A compare-and-set of one partition's next offset. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Advance(int partition, long from, LogPosition to) {}

  /**
   * Commits pushed batches, in order. No other command may name their objects. {@link Outcome.Each}
   * of {@link Outcome.Pushed}.
   */
  record Push(long request, String table, long tableId, List<Batch> batches)
      implements Identified {}

  /**
   * Commits pushed batches whose rows lie together in some segments: all of them, or none. {@link
   * Outcome.Done} or {@link Outcome.OutOfTurn}.
   *
   * @param batches with no segments of their own
   */
  record PushShared(
      long request, String table, long tableId, List<Batch> batches, List<StoredSegment> segments)
      implements Identified {}

  /**
   * One request's rows.
   *
   * @param producer null if the batch is always new
   * @param hash of its contents
   * @param sending drawn at random for the client's request, so that the cluster's own repeats of
   *     it are not called duplicates; or 0
   * @param readAt the commit whose definition of the table its rows were read under, or 0
   */
  record Batch(
      @Nullable String producer,
      long seq,
      long hash,
      List<StoredSegment> segments,
      long sending,
      long readAt) {
    public Batch(@Nullable String producer, long seq, long hash, List<StoredSegment> segments) {
      this(producer, seq, hash, segments, 0, 0);
    }
  }

  /**
   * Compares a batch with the one that used its {@code seq}, and gives a commit at which that is
   * visible, or {@code NOT_FOUND}.
   */
  record RecallBatch(String table, String producer, long seq, long hash) implements Command {}

  /** Swaps segments for others with the same rows. {@link Outcome.Each} of {@link Outcome.Done}. */
  record Merge(long request, String table, List<Swap> swaps) implements Identified {
    public static final Outcome.Refused FELL_WITH_ANOTHER =
        new Outcome.Refused(
            Outcome.Reason.CONFLICT, "It shares an object with a swap that was refused");
  }

  /** One bucket's part of a merge. */
  record Swap(long bucket, List<Entry.Key> inputs, List<StoredSegment> outputs) {}

  // Unique tables

  /**
   * Moves the inbox's appends through a commit into the table, less their repeats. {@link
   * Outcome.Done}.
   *
   * @param probedAt the commit whose rows they were compared with
   * @param repeated how many rows of each append lost
   * @param rewritten in any other bucket, the appends' own files are taken
   * @param closed the buckets whose winners are set aside, and were compared only with each other
   * @param reopened if given, it seals no appends but these parts of the rows set aside
   */
  record Seal(
      long request,
      String table,
      long probedAt,
      long through,
      List<Long> repeated,
      List<Sifted> rewritten,
      @Since(5) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Closed> closed,
      @Since(5) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Reopened> reopened)
      implements Identified {
    public Seal(
        long request,
        String table,
        long probedAt,
        long through,
        List<Long> repeated,
        List<Sifted> rewritten) {
      this(request, table, probedAt, through, repeated, rewritten, null, null);
    }
  }

  /**
   * A bucket that has lost an object.
   *
   * @param part the id of the last part that it has set aside, or 0 if the rows begin a new one
   * @param merged how many of that part's last entries are among the seal's input
   */
  @Since(5)
  record Closed(long bucket, String object, long part, int merged) {}

  /** The first part that a bucket has set aside, by its id. */
  @Since(5)
  record Reopened(long bucket, long part) {}

  /**
   * What becomes of some rows of a bucket.
   *
   * @param spares those that lost, or none if no undo or backfill can need them
   * @param side in a seal, the oldest cut that these rows are early for, or 0
   */
  record Sifted(
      long bucket,
      List<StoredSegment> winners,
      List<StoredSegment> spares,
      @Since(6) @JsonInclude(JsonInclude.Include.NON_DEFAULT) long side) {
    public Sifted(long bucket, List<StoredSegment> winners, List<StoredSegment> spares) {
      this(bucket, winners, spares, 0);
    }
  }

  /** Says why the append with this commit cannot be sealed. {@link Outcome.Done}. */
  record ReportSeal(String table, long append, String problem) implements Command {}

  /**
   * Takes back an append whose file is lost or whose seal fits no command, and those that follow it
   * in its source. {@link Outcome.Done}.
   *
   * @param unchecked if given, the cause is the loss of this object, with which it must be compared
   */
  record DiscardAppend(
      String table,
      long origin,
      @Since(5) @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean tooLarge,
      @Since(5) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String unchecked)
      implements Command {
    public DiscardAppend(String table, long origin) {
      this(table, origin, false, null);
    }
  }

  /** Swaps some spares for others with the same rows. {@link Outcome.Done}. */
  record MergeSpares(long request, String table, Swap swap) implements Identified {}

  /**
   * Begins the next round of an attempt's {@link Carry}. The commit of {@link Outcome.Done} is that
   * round's, also on a repeat.
   *
   * @param round counted from 0, which only fixes the output
   * @param holdMillis for how long seals are to wait
   */
  record AdvanceCarry(long lock, int round, boolean keepsUnmatched, long holdMillis)
      implements Command {}

  /** The part of a carry. {@link Outcome.Staged}. */
  record StageCarry(long lock, long part, List<Sift> sifts) implements Command {}

  /** What becomes of one entry of the output, of the table or of its spares. */
  record Sift(Entry.Key input, Sifted rows) {}

  // Rollups

  /** Begins a build. The commit of {@link Outcome.Done} is its cut, and names it. */
  record BeginRollup(
      long request,
      String table,
      long session,
      Interval span,
      int plan,
      @Since(6) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long until,
      @Since(6) @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean forArchive)
      implements Identified {
    public BeginRollup(long request, String table, long session, Interval span, int plan) {
      this(request, table, session, span, plan, null, false);
    }
  }

  /** Adds files to a build. {@link Outcome.Done}. */
  record StageRollup(long request, long cut, List<StoredRollup.Layer> layers)
      implements Identified {}

  /** Makes a build its span's rollup, with the layers of some shapes. {@link Outcome.Done}. */
  record CommitRollup(long request, String table, long cut, List<StoredRollup.Shape> shapes)
      implements Identified {}

  /** Ends a rollup or a build, if it is still there. {@link Outcome.Done}. */
  record DropRollup(String table, Interval span, long cut) implements Command {}

  /** Asks that rollups have a projection from some time on. {@link Outcome.Done}. */
  record ChooseProjection(String table, Projection projection, long from) implements Command {}

  // Replaces

  /**
   * Asks writers to commit their live rows. The commit of {@link Outcome.Done} is the flush's id:
   * wait for {@link TableView#flushing} to be false, then lock. A job does this by itself.
   */
  record RequestFlush(long request, String table, @Nullable Interval needed) implements Identified {
    public RequestFlush(long request, String table) {
      this(request, table, null);
    }
  }

  /**
   * A flush of one stream, whose tasks also stop reading for a few seconds and give up their
   * pending origins. If they end meanwhile, they owe nothing. {@link Outcome.Done}, as for any
   * flush.
   */
  record HandOver(long request, String table, String stream) implements Identified {}

  /**
   * Takes a lock for a replace from outside. The commit of {@link Outcome.Done} is the lock's id.
   *
   * @param exportedAt the position at which to cut the input, or null for now
   * @param arrival the commit of its {@link AnnounceBackfill}, or 0
   */
  record LockReplace(
      long request,
      String table,
      Interval interval,
      @Nullable Long exportedAt,
      Duration lease,
      long flush,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean keepsUnmatched,
      @Since(5) @JsonInclude(JsonInclude.Include.NON_DEFAULT) long arrival)
      implements Identified {
    public LockReplace(
        long request,
        String table,
        Interval interval,
        @Nullable Long exportedAt,
        Duration lease,
        long flush,
        boolean keepsUnmatched) {
      this(request, table, interval, exportedAt, lease, flush, keepsUnmatched, 0);
    }

    public LockReplace(
        long request,
        String table,
        Interval interval,
        @Nullable Long exportedAt,
        Duration lease,
        long flush) {
      this(request, table, interval, exportedAt, lease, flush, false);
    }

    /** A lock that follows no flush. One that does is refused if its flush failed. */
    public LockReplace(
        long request, String table, Interval interval, @Nullable Long exportedAt, Duration lease) {
      this(request, table, interval, exportedAt, lease, 0);
    }
  }

  /** Gives up the lock that a request took, or keeps that request from taking one. */
  record AbandonLock(long lockRequest) implements Command {}

  /** Gives a lock a fresh lease, as every command on it does. {@link Outcome.Done}. */
  record RenewReplace(long lock) implements Command {}

  /**
   * Holds the commit back until the part is staged, or this upload is abandoned, or the session
   * ends. {@link Outcome.Staged} if the part is already there, otherwise {@link Outcome.Done}.
   */
  record BeginPart(long request, long lock, long part, long session) implements Identified {}

  /**
   * Withdraws the {@link BeginPart} whose request number was {@code begun}. {@link Outcome.Done}.
   */
  record AbandonPart(long lock, long begun) implements Command {}

  /**
   * Adds output to a replace, from any node. A part number counts once. {@link Outcome.Staged}.
   *
   * @param early whether a compaction made it of the entries through their bucket's undo cut
   * @param hash of the text that came from outside, or 0
   * @param sending as in {@link Batch}
   */
  record StagePart(
      long lock, long part, List<StoredSegment> segments, boolean early, long hash, long sending)
      implements Command {
    public StagePart(long lock, long part, List<StoredSegment> segments) {
      this(lock, part, segments, false, 0, 0);
    }
  }

  /** The part of a DELETE or an UPDATE. {@link Outcome.Staged}. */
  record StageEdits(long lock, long part, List<Edit> edits) implements Command {}

  /**
   * Adds up a share of a job's input and output, which its commit would otherwise do all at once.
   * {@link Outcome.Ticked}.
   */
  record CountRows(long lock) implements Command {}

  /** What takes the place of one entry of a lock's input. */
  record Edit(long bucket, Entry.Key input, List<StoredSegment> outputs) {}

  /**
   * Switches the lock's buckets, and marks its job succeeded. {@link Outcome.Done}, with the first
   * commit on a repeat. The new version is the lock's id.
   *
   * @param parts how many parts there must be, or {@link #ALL_SENT}, or null for any
   * @param oldCarries for each column, how many times 2^64 the sum of a job's hidden rows is
   *     greater than their summaries say, or null if none is
   * @param round the last that its carry has finished, so that a late copy cannot end the next
   * @param files those that the job has read, if the table is to remember them
   * @param erased the tombstones of a final job
   * @param restated the ids of the columns that a statement has given other values, with 0 if it
   *     has made rows anew
   * @param statement a digest of that, which is the same for any table that it is run on, or 0
   */
  record CommitReplace(
      long lock,
      @Nullable Integer parts,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Long> oldCarries,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) int round,
      @Since(6) @JsonInclude(JsonInclude.Include.NON_NULL) TakenFiles.@Nullable Claim files,
      @Since(6) @JsonInclude(JsonInclude.Include.NON_NULL) Tombstones.@Nullable Left erased,
      @Since(6) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Integer> restated,
      @Since(7) @JsonInclude(JsonInclude.Include.NON_DEFAULT) long statement)
      implements Command {
    /** From version 7 on: at least one part, and every one whose upload has begun. */
    public static final int ALL_SENT = -1;

    public CommitReplace(
        long lock, @Nullable Integer parts, @Nullable List<Long> oldCarries, int round) {
      this(lock, parts, oldCarries, round, null, null, null);
    }

    public CommitReplace(
        long lock,
        @Nullable Integer parts,
        @Nullable List<Long> oldCarries,
        int round,
        TakenFiles.@Nullable Claim files,
        Tombstones.@Nullable Left erased,
        @Nullable List<Integer> restated) {
      this(lock, parts, oldCarries, round, files, erased, restated, 0);
    }

    public CommitReplace(long lock, @Nullable Integer parts, @Nullable List<Long> oldCarries) {
      this(lock, parts, oldCarries, 0);
    }

    public CommitReplace(long lock, @Nullable Integer parts) {
      this(lock, parts, null);
    }

    /** Until then, every erasure accepts its losses. */
    @Override
    public Command beforeVersion7() {
      Tombstones.Left left =
          erased == null ? null : new Tombstones.Left(erased.tombstones(), erased.omitted());
      return new CommitReplace(lock, parts, oldCarries, round, files, left, restated);
    }
  }

  /**
   * Gives a lock up. Its job, if any, fails, or is queued again if {@code retry} is set and it has
   * attempts left. {@link Outcome.Done}.
   */
  record AbortReplace(long lock, String reason, boolean retry) implements Command {}

  // Jobs

  /**
   * Queues a job. The commit of {@link Outcome.Done} is the job's id, also for a repeated request
   * id.
   *
   * @param contents as in {@link RecallJob}
   * @param reads the tables whose live rows it needs, whatever their times
   * @param flush the commit of a {@link RequestFlush} that must not have failed, or 0
   * @param arrival the commit of its {@link AnnounceBackfill}, or 0
   */
  record SubmitJob(
      long request,
      JobSpec spec,
      long contents,
      List<String> reads,
      @Since(5) @JsonInclude(JsonInclude.Include.NON_DEFAULT) long flush,
      @Since(5) @JsonInclude(JsonInclude.Include.NON_DEFAULT) long arrival)
      implements Identified {
    /** Earlier releases named no tables. */
    public SubmitJob {
      reads = Objects.requireNonNullElse(reads, List.of());
    }

    public SubmitJob(long request, JobSpec spec, long contents, List<String> reads) {
      this(request, spec, contents, reads, 0, 0);
    }

    @Override
    public Command beforeVersion5() {
      return new SubmitJob(request, spec, contents, reads);
    }

    /** For a job whose spec holds all that was asked. */
    public SubmitJob(long request, JobSpec spec) {
      this(
          request,
          spec,
          Digests.of(
              "" + spec.requestId(),
              spec.table(),
              "" + spec.interval(),
              "" + spec.sql(),
              "" + spec.mode()),
          List.of());
    }
  }

  /**
   * Gives the job that was submitted with a {@code requestId} and these contents, or {@code
   * NOT_FOUND}.
   *
   * @param contents a digest of all that was asked, with the {@code requestId}
   */
  record RecallJob(long contents) implements Command {}

  /**
   * Starts an attempt of a {@link Timeline#claimable} job, under a lock that lasts as long as the
   * session. The commit of {@link Outcome.Done} is the lock's id.
   *
   * @param submittedAs as in the record of the job that the worker is going to run
   */
  record ClaimJob(
      long request,
      long job,
      long session,
      @Since(6) @JsonInclude(JsonInclude.Include.NON_NULL)
          @Nullable Map<String, String> submittedAs)
      implements Identified {
    /** Of a job none of whose tables has been renamed. */
    public ClaimJob(long request, long job, long session) {
      this(request, job, session, null);
    }
  }

  /** {@link Outcome.Done}. */
  record ReportProgress(long lock, double fraction) implements Command {}

  /** Fails a job that has not finished. {@link Outcome.Done}. */
  record CancelJob(long job) implements Command {}

  /** Fails a job unless it has been claimed. {@link Outcome.Done}. */
  record RefuseJob(long job, String why) implements Command {}

  // History

  /**
   * Takes back the replace, retention step or drop of a commit. The commit of {@link Outcome.Done}
   * is the id of the job that records it, also on a repeat.
   */
  record Undo(
      long request,
      String table,
      long commit,
      String askedBy,
      boolean mayCreateTable,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean acceptsLoss)
      implements Identified {
    public Undo(long request, String table, long commit, String askedBy, boolean mayCreateTable) {
      this(request, table, commit, askedBy, mayCreateTable, false);
    }
  }

  /** Lets a table take the rows again that were erased from it. {@link Outcome.Done}. */
  @Since(6)
  record DropTombstones(long request, String table) implements Identified {}

  /** Names the committed rows. {@link Outcome.Done}, with the commit that the name stands for. */
  record PutSnapshot(
      long request,
      String name,
      @Nullable List<String> tables,
      @Since(6) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Interval interval,
      @Since(6) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Completeness complete)
      implements Identified {
    public PutSnapshot(long request, String name, @Nullable List<String> tables) {
      this(request, name, tables, null, null);
    }

    /** Of all tables. Otherwise they are sorted, and distinct. */
    public PutSnapshot(long request, String name) {
      this(request, name, null);
    }
  }

  /**
   * Sets a table's {@code closedBefore}. To lower it is to {@link Reopen}. {@link Outcome.Done}.
   */
  @Since(6)
  record ClosePeriod(long request, String table, @Nullable Long before) implements Identified {}

  /** Lets a command, or the job or the lock that it starts, change a closed period. */
  @Since(6)
  record Reopen(String askedBy, Command change) implements Command {
    @Override
    public Command bare() {
      return change.bare();
    }

    /** No table is closed until then. */
    @Override
    public Command beforeVersion6() {
      return change.beforeVersion6();
    }
  }

  /** {@link Outcome.Done}. */
  record DropSnapshot(long request, String name) implements Identified {}

  // Upkeep, sent by the metadata leader

  /**
   * Does a bounded share of the work that time brings: leases, flush deadlines, retention, idle
   * producers and dead files. Due about four times a second. {@link Outcome.Ticked}.
   *
   * @param storageMillis the time by object storage's clock, or 0 if the leader does not know it
   */
  record Tick(long storageMillis) implements Command {
    public Tick() {
      this(0);
    }
  }

  /**
   * Lets retention trust the leader's calendar again, if the sender's agrees. {@link Outcome.Done}.
   */
  record AcceptCalendar(long witnessMillis) implements Command {}

  /** Says anew which stores follow which shards. {@link Outcome.Done}. */
  record Place(long request, List<Assignment> placement) implements Identified {}

  /** Changes a table's width, if it is still {@code from}. */
  record SetWidth(String table, Width from, Width to) implements Command {}

  /** Records which cluster the catalog belongs to. It never changes. {@link Outcome.Done}. */
  record Identify(UUID cluster) implements Command {}

  /**
   * Raises the cluster's version of the protocol for good, unless a node with a session does not
   * know it. {@link Outcome.Done}.
   */
  record FinalizeUpgrade(int protocol) implements Command {}

  /** Gives every replace lock a fresh lease, after an election. {@link Outcome.Done}. */
  record RenewLeases() implements Command {}

  /**
   * Condemns those of the listed objects that nothing refers to. List only objects that were
   * uploaded over ten minutes ago, since no commit can name them afterwards. {@link Outcome.Done}.
   */
  record CondemnOrphans(List<String> keys) implements Command {}

  /** Records that the condemned objects up to this number are deleted. {@link Outcome.Done}. */
  record ConfirmDeleted(long through) implements Command {}

  /**
   * Keeps the files of the timeline at a commit of the last minute, which had that {@code
   * nextOrigin}. A backup is valid once this is {@link Outcome.Done}.
   */
  record KeepBackup(long request, long commit, long nextOrigin) implements Identified {}

  /** Records that the files which a final job left behind are deleted. {@link Outcome.Done}. */
  record ConfirmErased(long job) implements Command {}

  /** Lets go of the files of the backup at a commit. {@link Outcome.Done}. */
  record DropBackup(long commit) implements Command {}

  /**
   * Records an {@link io.varve.timeline.Arrival}. The commit of {@link Outcome.Done} is its id.
   *
   * @param contents a digest by which a client's retry gets its first try's arrival, or 0
   * @param ignoresStreams whether only the records that queries may have shown are early
   */
  @Since(5)
  record AnnounceBackfill(
      long request,
      String table,
      Interval interval,
      long contents,
      @Since(6) @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean ignoresStreams)
      implements Identified {
    public AnnounceBackfill(long request, String table, Interval interval) {
      this(request, table, interval, 0, false);
    }
  }

  /**
   * Ends an arrival, unless it has its job or its lock. {@link Outcome.Done}.
   *
   * @param contents those of its request, which counts as a new one if it comes again
   */
  @Since(5)
  record WithdrawBackfill(String table, long arrival, long contents) implements Command {}

  /**
   * Tells an arrival where a topic ends, unless it knows or is filled. {@link Outcome.Done}.
   *
   * @param ageMillis how long ago Kafka ended there, at least
   */
  @Since(5)
  record NoteEnds(
      String table,
      long arrival,
      String topicId,
      Map<Integer, Long> offsets,
      @Since(7) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable KeptOffsets kept,
      @Since(7) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable CutDoubts doubts,
      @Since(7) @JsonInclude(JsonInclude.Include.NON_DEFAULT) long ageMillis)
      implements Command {
    public NoteEnds(String table, long arrival, String topicId, Map<Integer, Long> offsets) {
      this(table, arrival, topicId, offsets, null, null, 0);
    }
  }

  /**
   * Renames, drops and widens columns in turn, or does none of it. Send it in a {@link Define}.
   * {@link Outcome.Done}.
   *
   * @param transform the table's afterwards, which only a router can restate and check
   * @param contents as in {@link RecallJob}, which gives this command's commit too
   */
  @Since(6)
  record AlterColumns(
      long request,
      String table,
      List<ColumnChange> changes,
      @Nullable Transform transform,
      @Nullable String requestId,
      long contents)
      implements Identified {}

  /**
   * Asks that the rollups of some times have a projection, or without one the rows themselves.
   * {@link Outcome.Done}.
   */
  @Since(6)
  record ChooseRollup(String table, @Nullable Projection projection, Interval times)
      implements Command {
    @Override
    public Command beforeVersion6() {
      return projection == null ? this : new ChooseProjection(table, projection, times.start());
    }
  }

  /** Creates or replaces a view. Send it in a {@link Define}. {@link Outcome.Done}. */
  @Since(6)
  record PutView(long request, View view) implements Identified {}

  /** Send it in a {@link Define}. {@link Outcome.Done}. */
  @Since(6)
  record DropView(long request, String view) implements Identified {}

  /**
   * Makes all of a statement's changes or none, unless an earlier sending has. Without changes, it
   * only recalls that sending, or is {@code NOT_FOUND}. {@link Outcome.Done}.
   *
   * @param id a digest of its {@code requestId}, or 0 if it has none
   * @param contents as in {@link RecallJob}
   */
  @Since(6)
  record Once(long id, long contents, List<Command> changes) implements Command {
    public static final String PRODUCERS = "varve-sql-insert:";

    /** The producer of an INSERT's one batch. Version 6 names it by its contents, not its id. */
    public static String producerOf(long id) {
      return PRODUCERS + Long.toHexString(id);
    }

    /** The reverse. */
    public static long idOf(String producer) {
      return Long.parseUnsignedLong(producer.substring(PRODUCERS.length()), 16);
    }

    /** No append may give such a name. */
    public static boolean isProducer(@Nullable String producer) {
      return producer != null && producer.startsWith(PRODUCERS);
    }
  }

  /**
   * Binds a request's id to its contents. It gives {@link Outcome.Recalled} if the request had an
   * outcome, and otherwise {@code NOT_FOUND}.
   *
   * @param firstTriedAt a commit from before an earlier try that may not have been logged, or null
   * @param ending becomes its outcome, if it had none
   */
  @Since(7)
  record RecallRequest(
      RequestKey key, @Nullable Long firstTriedAt, Outcome.@Nullable Recalled ending)
      implements Command {
    @Override
    public Command beforeVersion7() {
      return key.kind().isStatement()
          ? new Once(key.id(), key.contents(), List.of())
          : new RecallJob(key.contents());
    }
  }

  /**
   * Takes a step of a request, unless that has its outcome. An {@link AnnounceBackfill} gives the
   * first try's cut, and a {@link LockReplace} its lock. Any other change that succeeds is the
   * outcome. {@link Outcome.Done}.
   */
  @Since(7)
  record Try(RequestKey key, Command step) implements Command {
    @Override
    public Command bare() {
      return step.bare();
    }

    @Override
    public Command beforeVersion7() {
      return step.beforeVersion7();
    }
  }

  /**
   * Tells an arrival that its request came well before it, just after an earlier commit. It ends if
   * it would hide rows that may have come since. {@link Outcome.Done}.
   */
  @Since(7)
  record DoubtCut(String table, long arrival, long firstTriedAt) implements Command {}

  /**
   * Gives a table another name. Send it in a {@link Define} for each of the two. {@link
   * Outcome.Done}.
   *
   * @param swap whether a table has that name, and takes this one's
   */
  @Since(6)
  record RenameTable(long request, String table, String to, boolean swap) implements Identified {}

  /** Gives up the archives of some whole days. {@link Outcome.Done}. */
  @Since(6)
  record DropArchives(long request, String table, Interval interval) implements Identified {}

  /**
   * Tells a table of files whose rows a client sends. It is {@code CONFLICT} for a load of a file
   * that the table has taken. {@link Outcome.Done}, with the commit at which that load began, while
   * it is unfinished.
   *
   * @param exclusive otherwise only an earlier run of the same load is in the way. In a dimension
   *     table only that ever is, and otherwise nothing.
   */
  @Since(7)
  record TakeFiles(
      long request, String table, FilePrints files, TakenFiles.Upload upload, boolean exclusive)
      implements Identified {}

  /**
   * Has a table's tasks wait for an arrival's ends, which are taking long to find. {@link
   * Outcome.Done}.
   */
  @Since(7)
  record PauseForEnds(String table, long arrival) implements Command {}
}
