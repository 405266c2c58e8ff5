package io.varve.timeline.catalog;

import io.varve.timeline.BackfillCuts;
import io.varve.timeline.Bucket;
import io.varve.timeline.Entry;
import io.varve.timeline.Rewind;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.Task;
import io.varve.timeline.catalog.TaskBook.Allocation;
import io.varve.timeline.catalog.TaskBook.Answer;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.index.Index;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;

/**
 * A stream task's allocations and commits. Neither looks at locks: a replace carries what it did
 * not read.
 */
final class AppendRules {
  /** Bounds the step that retires a task. */
  static final int MAX_PENDING_A_TASK = 16_384;

  private final State state;
  private final TaskRules tasks;
  private final StreamRules streams;
  private final FlushRules flushes;
  private final FileRules files;

  AppendRules(
      State state, TaskRules tasks, StreamRules streams, FlushRules flushes, FileRules files) {
    this.state = state;
    this.tasks = tasks;
    this.streams = streams;
    this.flushes = flushes;
    this.files = files;
  }

  Outcome allocate(Command.Allocate command) {
    TaskBook book = tasks.book(command.task());
    if (command.seq() <= book.allocate().seq()) {
      return book.allocate().repeat(command.seq());
    }
    Outcome outcome =
        state.attempt(() ->
            new Edit(book, List.of(), _ -> List.of())
                .apply(command.buckets(), List.of(), List.of(), List.of()));
    put(tasks.book(book.id()).withAllocate(new Answer(command.seq(), outcome)));
    return outcome;
  }

  Outcome commit(Command.CommitAppend command) {
    if (!state.taskBooks.has(command.task())) {
      Memory.Memo last = state.endedTasks.find(command.task());
      if (last != null && command.seq() <= last.seq()) {
        return new Answer(last.seq(), last.outcome()).repeat(command.seq());
      }
    }
    TaskBook book = tasks.book(command.task());
    if (command.seq() <= book.commit().seq()) {
      return book.commit().repeat(command.seq());
    }
    Outcome outcome = state.attempt(() -> commit(book, command));
    put(tasks.book(book.id()).withCommit(new Answer(command.seq(), outcome)));
    if (tasks.task(book).leaving()) {
      tasks.balance();
    }
    return outcome;
  }

  private void put(TaskBook book) {
    state.taskBooks = state.taskBooks.with(book);
  }

  private Outcome commit(TaskBook book, Command.CommitAppend command) {
    Task task = tasks.task(book);
    TakeBackRules takeBacks = new TakeBackRules(state, files);
    Rewind rewind = takeBacks.before(book.table(), task, command);
    command.advances().forEach(advance -> advance(book.table(), task, advance));
    List<StoredSegment> backlog = Objects.requireNonNullElse(command.backlog(), List.of());
    Outcome outcome =
        new Edit(book, command.sealedLateFor(), command::backlogLateFor)
            .apply(command.successors(), command.segments(), backlog, command.unused());
    if (state.table(book.table()).schema().hasIdentity()) {
      new InboxRules(state, files).addRead(book.table(), task, command);
    }
    if (rewind != null) {
      takeBacks.note(book.table(), rewind);
    }
    streams.committed(book.table(), task.stream(), command);
    new BackfillRules(state).noteAppend(book.table(), task, command);
    boolean flushed = command.flushed() > 0;
    boolean owes =
        state.rules.since(flushed ? Rules.V3 : Rules.V4) && !tasks.settleInheritance(book, flushed);
    if (!owes) {
      flushes.acknowledge(book.table(), task.id(), command.flushed());
    }
    new CutRules(state).committed(task, command);
    return outcome;
  }

  private void advance(String table, Task task, Command.Advance advance) {
    int partition = advance.partition();
    if (!task.partitions().contains(partition)) {
      throw Refusal.conflict("Task " + task.id() + " does not own partition " + partition);
    }
    String topicId = Objects.requireNonNull(streams.stream(table, task.stream()).topicId());
    TableBook book = state.book(table);
    long stored = Objects.requireNonNull(book.position(topicId, partition)).offset();
    long to = advance.to().offset();
    if (stored != advance.from() || advance.from() < 0 || to < advance.from()) {
      throw Refusal.conflict(
          "Partition "
              + partition
              + " is at offset "
              + stored
              + ", so it cannot move from "
              + advance.from()
              + " to "
              + to);
    }
    state.put(book.withPosition(topicId, partition, advance.to()));
  }

  /** Keeps a task's allocations and its buckets' pending entries in step. */
  private final class Edit {
    private final TaskBook book;
    private final BucketEditor buckets;
    private final List<Long> sealedLateFor;
    private final IntFunction<List<Long>> backlogLateFor;

    /** Such a table has no live rows, and so no pending entries. */
    private final boolean unique;

    private Index<Long, Allocation> allocations;

    Edit(TaskBook book, List<Long> sealedLateFor, IntFunction<List<Long>> backlogLateFor) {
      this.book = book;
      this.sealedLateFor = sealedLateFor;
      this.backlogLateFor = backlogLateFor;
      buckets = new BucketEditor(state, book.table());
      unique = state.table(book.table()).schema().hasIdentity();
      allocations = book.allocationIndex();
    }

    Outcome apply(
        List<Long> newBuckets,
        List<Command.Sealed> segments,
        List<StoredSegment> backlog,
        List<Long> unused) {
      Refusal.limit(
          allocations.size() + newBuckets.size() - segments.size() - unused.size(),
          MAX_PENDING_A_TASK,
          "pending segments for one task");
      Outcome outcome = new Outcome.Allocated(state.commit, state.nextId, state.retentionMillis());
      // Minting goes first, so that a bucket is not emptied only to be opened again.
      newBuckets.forEach(this::mint);
      segments.forEach(this::seal);
      for (int i = 0; i < backlog.size(); i++) {
        addBacklog(backlog.get(i), backlogLateFor.apply(i));
      }
      unused.forEach(origin -> buckets.dropPending(take(origin)));
      buckets.save();
      put(book.withAllocations(allocations));
      return outcome;
    }

    private void mint(long start) {
      Bucket bucket = buckets.open(start);
      long origin = state.nextId++;
      if (!unique) {
        buckets.put(
            bucket.with(
                new Entry(origin, bucket.version(), Entry.Source.STREAM, book.id(), null, 0, 0)));
      }
      allocations = allocations.with(new Allocation(origin, start));
    }

    private void seal(Command.Sealed sealed) {
      Allocation allocation = take(sealed.origin());
      buckets.requireIn(allocation.bucket(), sealed.data());
      if (unique) {
        return;
      }
      files.refer(sealed.data().file());
      Bucket bucket = buckets.open(allocation.bucket());
      Entry pending = Objects.requireNonNull(bucket.findPending(sealed.origin()));
      Entry committed =
          new Entry(
              pending.origin(),
              pending.firstVersion(),
              Entry.Source.STREAM,
              book.id(),
              sealed.data(),
              state.commit,
              state.commit);
      buckets.put(bucket.without(pending.key()).with(onItsSide(bucket, committed, sealedLateFor)));
    }

    private void addBacklog(StoredSegment segment, List<Long> lateFor) {
      if (unique) {
        throw Refusal.invalid("A unique table takes a backlog through its inbox");
      }
      files.refer(segment.file());
      Bucket bucket = buckets.open(buckets.bucketOf(segment));
      Entry entry =
          new Entry(
              state.nextId++,
              bucket.version(),
              Entry.Source.BACKLOG,
              0,
              segment,
              state.commit,
              state.commit);
      buckets.put(bucket.with(onItsSide(bucket, entry, lateFor)));
    }

    private Entry onItsSide(Bucket bucket, Entry entry, List<Long> lateFor) {
      long side = new BackfillCuts(state.table(book.table())).sideOf(bucket.start(), lateFor);
      return buckets.onSide(side, bucket, entry);
    }

    private Allocation take(long origin) {
      Allocation allocation = allocations.find(origin);
      if (allocation == null) {
        throw Refusal.conflict(
            "Origin " + origin + " is not a pending origin of task " + book.id());
      }
      allocations = allocations.without(origin);
      return allocation;
    }
  }
}
