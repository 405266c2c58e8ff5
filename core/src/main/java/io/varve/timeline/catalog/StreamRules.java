package io.varve.timeline.catalog;

import io.varve.timeline.FileRef;
import io.varve.timeline.StreamSpec;
import io.varve.timeline.StreamView;
import io.varve.timeline.TableView;
import io.varve.timeline.Task;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.LogPosition;
import io.varve.timeline.command.LostRecords;
import io.varve.timeline.command.OlderColumns;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.command.ReadSpan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Streams: their definitions, their topics' identity, and where each partition starts. */
final class StreamRules {
  private static final int MAX_PARTITIONS = 10_000;
  private static final int MAX_STREAMS_A_TABLE = 100;
  private static final int KEPT_REJECT_FILES = 100;

  private static final String BAD_START = "'startAt' names ";

  private final State state;
  private final TaskRules tasks;
  private final FileRules files;
  private final RejectRules rejects;
  private final ShownRules shown;
  private final ResetRules resets;

  StreamRules(State state, TaskRules tasks, FileRules files, RejectRules rejects) {
    this.rejects = rejects;
    this.state = state;
    this.tasks = tasks;
    this.files = files;
    shown = new ShownRules(state);
    resets = new ResetRules(state);
  }

  StreamView stream(String table, String name) {
    StreamView stream = state.table(table).stream(name);
    if (stream == null) {
      throw Refusal.notFound("Table " + table + " has no stream named " + name);
    }
    return stream;
  }

  Outcome put(String table, String name, StreamSpec spec) {
    Definitions.requireName("stream", name);
    boolean byRate = spec.followsRate() && state.rules.since(Rules.V4);
    if (spec.topic().isBlank() || (spec.tasks() < 1 && !byRate)) {
      throw Refusal.invalid("A stream needs a topic and at least one task");
    }
    StreamView old = state.table(table).stream(name);
    if (state.rules.since(Rules.V2)) {
      rejects.requireRoomFor(table, name);
    }
    if (old == null || !old.spec().equals(spec) || old.held()) {
      new FormerSourceRules(state).beforePut(table, name, spec);
      if (old != null && goesOn(old, spec)) {
        update(table, old.withSpec(spec));
      } else if (old != null && old.spec().topic().equals(spec.topic())) {
        restart(table, startingAgain(old, spec));
      } else {
        leaveTopic(table, old);
        new BackfillRules(state).streamMoved(table, name);
        tasks.readsElsewhere(table, name);
        restart(table, new StreamView(name, spec, StreamView.State.STARTING, null, 0, null));
      }
      if (old != null
          && state.rules.since(Rules.V4)
          && !old.held()
          && !old.spec().decodesLike(spec)) {
        requireNothingOwed(table, name);
      }
      Refusal.limit(
          state.table(table).streams().size(), MAX_STREAMS_A_TABLE, "streams on one table");
    }
    return state.done();
  }

  private boolean goesOn(StreamView old, StreamSpec spec) {
    return state.rules.since(Rules.V4)
        && old.state() == StreamView.State.RUNNING
        && old.spec().readsLike(spec);
  }

  Outcome scale(Command.ScaleStream command) {
    TableView table = state.table(command.table());
    StreamView scaled = stream(table.name(), command.stream()).withScale(command.tasks());
    state.put(table.withStreams(table.streamIndex().with(scaled)));
    tasks.balance();
    return state.done();
  }

  /** Call it once the old tasks have ended, since that may be what leaves rows owed. */
  private void requireNothingOwed(String table, String stream) {
    if (shown.owes(table, stream)) {
      throw new Refusal(
          Outcome.Reason.NOT_READY,
          "A new format or registry would change rows that queries may have shown, and that stream %s has yet to commit. Repeat this once they are committed, or delete the stream and create it again."
              .formatted(stream));
    }
  }

  /** Starts a dropped table's stream again. It notices if its topic is another by now. */
  void revive(String table, StreamView old) {
    boolean staysFailed = state.rules.since(Rules.V3) && old.state() == StreamView.State.FAILED;
    // Its tasks may have shown rows when the table was dropped.
    boolean inherits = state.rules.since(Rules.V3);
    if (state.rules.since(Rules.V4) && !staysFailed) {
      // Earlier rules may have dropped it.
      shown.raiseAll(table, old);
    }
    update(table, staysFailed ? old : startingAgain(old, old.spec()), _ -> true, inherits);
  }

  /** The topic's id is kept, so that a namesake in another cluster is noticed. So is a reset. */
  private StreamView startingAgain(StreamView old, StreamSpec spec) {
    boolean resetting = state.rules.since(Rules.V3) && old.state() == StreamView.State.RESETTING;
    StreamView.State start = resetting ? StreamView.State.RESETTING : StreamView.State.STARTING;
    return new StreamView(old.name(), spec, start, old.topicId(), 0, null).withScale(old.scale());
  }

  /** Stops every stream, so that lost changes can be repeated before their events are read. */
  void holdAll() {
    for (TableView table : state.rules.since(Rules.V7) ? state.tables : List.<TableView>of()) {
      for (StreamView stream : table.streams()) {
        if (stream.state() == StreamView.State.RUNNING
            || stream.state() == StreamView.State.STARTING) {
          shown.raiseAll(table.name(), stream);
          update(table.name(), failed(stream, StreamView.HELD).withScale(stream.scale()));
        }
      }
    }
  }

  private static StreamView failed(StreamView stream, String why) {
    return new StreamView(
        stream.name(),
        stream.spec(),
        StreamView.State.FAILED,
        stream.topicId(),
        stream.partitions(),
        why);
  }

  /** Ends all a table's tasks, so that no row which they have read is shown from now on. */
  void replaceTasks(String table) {
    state.table(table).streams().forEach(stream -> restart(table, stream));
  }

  void readingChanged(String table) {
    tasks.giveNotice(table);
  }

  /** Call it before a stream forgets its topic's id, whose offsets stay with the table. */
  private void leaveTopic(String table, @Nullable StreamView stream) {
    if (state.rules.since(Rules.V3) && stream != null && stream.topicId() != null) {
      var left = new TableBook.LeftTopic(stream.topicId(), stream.spec().topic(), stream.name());
      state.put(state.book(table).with(left));
    }
  }

  Outcome delete(String table, String stream) {
    new FormerSourceRules(state).keep(table, stream(table, stream));
    new BackfillRules(state).streamMoved(table, stream);
    remove(table, stream);
    shown.forgive(table, stream, null);
    TableView view = state.table(table);
    if (view.inbox().repeatedOf(stream) > 0) {
      state.put(view.with(view.inbox().withRepeated(stream, 0)));
    }
    return state.done();
  }

  private void remove(String name, String stream) {
    leaveTopic(name, stream(name, stream));
    tasks.retireIf(name, task -> task.stream().equals(stream));
    TableView table = state.table(name);
    state.put(table.withStreams(table.streamIndex().without(stream)));
    if (state.rules.since(Rules.V2)) {
      rejects.adopt(name, state.book(name).rejects(stream));
    } else {
      dropRejectFiles(name, stream);
    }
    TableBook book = state.book(name);
    state.put(book.withRejects(book.rejectIndex().without(stream)));
    new TakeBackRules(state, files).streamRemoved(name, stream);
    tasks.balance();
  }

  Outcome reset(Command.ResetStream command) {
    String table = command.table();
    String name = command.stream();
    Map<Integer, Long> offsets = command.offsets();
    StreamView stream = stream(table, name);
    String topicId = stream.topicId();
    if (stream.error() != null && stream.error().startsWith(BAD_START)) {
      throw Refusal.conflict(
          "A reset would read all of stream "
              + name
              + "'s topic. Correct its 'startAt' with a PUT, or delete the stream and create it again");
    }
    if (offsets.isEmpty() && stream.held()) {
      restart(table, startingAgain(stream, stream.spec()));
      return state.done();
    }
    new BackfillRules(state).streamMoved(table, name);
    if (offsets.isEmpty()) {
      if (topicId != null && stream.state() == StreamView.State.FAILED) {
        new CompletenessRules(state).noteLoss(table, name, "the rest of its former topic");
      }
      leaveTopic(table, stream);
      restart(
          table, new StreamView(name, stream.spec(), StreamView.State.RESETTING, null, 0, null));
      return state.done();
    }
    if (topicId == null || stream.state() != StreamView.State.RUNNING) {
      throw Refusal.conflict(
          "Stream " + name + " is not reading a topic: reset it without naming partitions");
    }
    resets.requireNoRepeats(command, topicId);
    new TakeBackRules(state, files).noteReset(table, topicId, offsets.keySet());
    new TreeMap<>(offsets)
        .forEach((partition, offset) -> {
          if (partition < 0
              || partition >= stream.partitions()
              || offset < Command.ResetStream.EARLIEST) {
            throw Refusal.invalid(
                "Stream " + name + " has no offset " + offset + " in partition " + partition);
          }
          new TombstoneRules(state, tasks).beforeReset(table, topicId, partition);
          place(table, topicId, partition, LogPosition.at(offset));
          resets.afterMove(command, topicId, partition);
        });
    update(
        table, stream, task -> !Collections.disjoint(task.partitions(), offsets.keySet()), false);
    // Only now, since the tasks that have just ended leave all that they had read as a debt.
    for (int partition : offsets.keySet()) {
      TableBook.Offset moved = Objects.requireNonNull(state.book(table).offset(topicId, partition));
      if (moved.shown() != null) {
        state.put(state.book(table).with(moved.with(moved.shown().ifFound())));
      }
    }
    new InboxRules(state, files).publishOffsets(table);
    return state.done();
  }

  /** Says where a partition is read next, whatever has stopped it. */
  private void place(String table, String topicId, int partition, LogPosition next) {
    TableBook book = state.book(table);
    TableBook.Offset old = book.offset(topicId, partition);
    Long reached = null;
    if (state.rules.since(Rules.V3) && next.offset() < 0) {
      reached = old == null ? 0 : old.committed();
    }
    var key = new TableBook.Partition(topicId, partition);
    TableBook.Shown debt = old == null ? null : old.shown();
    TableBook.Past past = resets.beforeMove(table, old, next.offset());
    state.put(book.with(new TableBook.Offset(key, next, reached, null, debt, null, past, null)));
  }

  Outcome stopPartition(Command.StopPartition command) {
    TaskBook book = tasks.book(command.task());
    Task task = tasks.task(book);
    if (!task.partitions().contains(command.partition())) {
      throw Refusal.conflict(
          "Task " + task.id() + " does not own partition " + command.partition());
    }
    String topicId = Objects.requireNonNull(stream(book.table(), task.stream()).topicId());
    TableBook table = state.book(book.table());
    TableBook.Offset old = Objects.requireNonNull(table.offset(topicId, command.partition()));
    String why = TaskRules.shorten(state.rules, command.why());
    state.put(
        table.with(
            new TableBook.Offset(
                old.partition(),
                old.next(),
                old.reached(),
                why,
                old.shown(),
                old.span(),
                resets.afterStop(old, command),
                old.latest())));
    return state.done();
  }

  Outcome startTask(Command.StartTask command) {
    TaskBook book = tasks.book(command.task());
    String table = book.table();
    Task task = tasks.task(book);
    StreamView stream = stream(table, task.stream());
    int partitions = command.ranges().size();
    String obstacle = obstacleToReading(table, stream, command);
    if (obstacle != null) {
      update(table, failed(stream, obstacle));
    } else if (partitions > stream.partitions()) {
      pinNewPartitions(table, stream, command);
      if (task.lagging() && task.partitions().isEmpty() && isAllRead(table, command)) {
        tasks.put(table, task.withLagging(false));
      }
      if (stream.state() == StreamView.State.RESETTING) {
        shown.forgive(table, stream.name(), command.topicId());
      }
      update(
          table,
          new StreamView(
                  stream.name(),
                  stream.spec(),
                  StreamView.State.RUNNING,
                  command.topicId(),
                  partitions,
                  null)
              .withScale(stream.scale()));
    }
    // Returned and not thrown, because what the task found out must stay.
    return state.taskBooks.has(task.id())
        ? started(table, task, command)
        : TaskRules.fenced(task.id()).outcome();
  }

  private boolean isAllRead(String table, Command.StartTask found) {
    return IntStream.range(0, found.ranges().size())
        .allMatch(partition -> {
          Command.OffsetRange range = found.ranges().get(partition);
          LogPosition next = state.book(table).position(found.topicId(), partition);
          return range.known() && next != null && next.offset() >= range.latest();
        });
  }

  private Outcome started(String table, Task task, Command.StartTask command) {
    Map<Integer, LogPosition> positions = resolvePositions(table, task, command);
    TableBook book = state.book(table);
    Map<Integer, String> stopped = book.stopped(command.topicId(), task.partitions());
    if (!state.rules.since(Rules.V5)) {
      return new Outcome.TaskStarted(
          positions, state.retentionMillis(), stopped, null, null, null, null, null);
    }
    Map<Integer, Integer> epochs = new TreeMap<>();
    Map<Integer, LogPosition> debts = new TreeMap<>();
    Map<Integer, ReadSpan> spans = new TreeMap<>();
    Map<Integer, Long> owed = new TreeMap<>();
    Map<Integer, List<OlderColumns>> older = new TreeMap<>();
    Map<Integer, List<LostRecords>> lost = new TreeMap<>();
    for (int partition : task.partitions()) {
      TableBook.Offset offset = Objects.requireNonNull(book.offset(command.topicId(), partition));
      epochs.put(partition, command.ranges().get(partition).epoch());
      debts.computeIfAbsent(partition, _ -> offset.bindingDebt());
      spans.computeIfAbsent(partition, _ -> offset.span());
      owed.put(partition, offset.owedBelow());
      older.put(partition, offset.olderColumns());
      lost.computeIfAbsent(partition, _ -> offset.past() == null ? null : offset.past().lost());
    }
    older.values().removeIf(List::isEmpty);
    state.taskBooks = state.taskBooks.with(tasks.book(task.id()).withEpochsOfAtLeast(epochs));
    return new Outcome.TaskStarted(
        positions,
        state.retentionMillis(),
        stopped,
        debts,
        spans,
        owed,
        older,
        lost.isEmpty() ? null : lost);
  }

  private @Nullable String obstacleToReading(
      String table, StreamView stream, Command.StartTask command) {
    String topic = stream.spec().topic();
    if (stream.topicId() != null && !stream.topicId().equals(command.topicId())) {
      return "Topic "
          + topic
          + " was recreated, or is in another cluster: its id changed from "
          + stream.topicId()
          + " to "
          + command.topicId()
          + ". Reset the stream to read the new topic from its start";
    }
    if (command.ranges().size() > MAX_PARTITIONS) {
      return "Topic " + topic + " has more than " + MAX_PARTITIONS + " partitions";
    }
    for (StreamView other : state.table(table).streams()) {
      // One that is starting again keeps its topic against a stream that has never had it.
      boolean holds =
          other.state() == StreamView.State.RUNNING
              || (state.rules.since(Rules.V3)
                  && other.state() == StreamView.State.STARTING
                  && stream.topicId() == null);
      if (holds
          && !other.name().equals(stream.name())
          && command.topicId().equals(other.topicId())) {
        return "Stream " + other.name() + " already reads topic " + topic + " into this table";
      }
    }
    return state.rules.since(Rules.V4)
        ? shown
            .whyNotHeir(table, stream, command.topicId())
            .or(() -> whyNotStartable(table, stream, command))
            .orElse(null)
        : null;
  }

  /** A wrong offset is not stored, so that a corrected definition still counts. */
  private Optional<String> whyNotStartable(
      String table, StreamView stream, Command.StartTask command) {
    for (Map.Entry<Integer, Long> start : startOffsets(stream).entrySet()) {
      int partition = start.getKey();
      long offset = start.getValue();
      if (partition < 0 || partition >= command.ranges().size()) {
        return Optional.of(
            BAD_START
                + "partition "
                + partition
                + ", which topic "
                + stream.spec().topic()
                + " does not have");
      }
      Command.OffsetRange range = command.ranges().get(partition);
      if (state.book(table).position(command.topicId(), partition) == null
          && range.known()
          && offset >= 0
          && (offset < range.earliest() || offset > range.latest())) {
        return Optional.of(
            BAD_START
                + "offset "
                + offset
                + " of partition "
                + partition
                + ", which can only start from "
                + range.earliest()
                + " to "
                + range.latest());
      }
    }
    return Optional.empty();
  }

  private static Map<Integer, Long> startOffsets(StreamView stream) {
    boolean isNew = stream.state() == StreamView.State.STARTING && stream.topicId() == null;
    return isNew ? stream.spec().startOffsets() : Map.of();
  }

  /**
   * A partition that appears in a known topic may hold records already, and all came after the
   * table began to read. So it starts at 0, and stops if that has expired.
   */
  private void pinNewPartitions(String table, StreamView stream, Command.StartTask command) {
    boolean atEnd =
        stream.state() == StreamView.State.STARTING
            && stream.topicId() == null
            && stream.spec().startAt() == StreamSpec.StartAt.LATEST
            && !(state.rules.since(Rules.V3) && state.book(table).hasRead(command.topicId()));
    boolean isAdded = state.rules.since(Rules.V7) && state.book(table).hasRead(command.topicId());
    long end = atEnd ? Command.ResetStream.LATEST : isAdded ? 0 : Command.ResetStream.EARLIEST;
    for (int partition = 0; partition < command.ranges().size(); partition++) {
      if (state.book(table).position(command.topicId(), partition) == null) {
        Command.OffsetRange range = command.ranges().get(partition);
        long wanted = startOffsets(stream).getOrDefault(partition, end);
        LogPosition start = range.known() ? chosen(wanted, range) : LogPosition.at(wanted);
        place(table, command.topicId(), partition, start);
      }
    }
  }

  /** A task's positions. Earliest and latest are made definite where the range is known. */
  private Map<Integer, LogPosition> resolvePositions(
      String table, Task task, Command.StartTask command) {
    Map<Integer, LogPosition> positions = new TreeMap<>();
    for (int partition : task.partitions()) {
      if (partition >= command.ranges().size()) {
        throw Refusal.conflict("Kafka did not list partition " + partition + ": ask it again");
      }
      LogPosition position =
          Objects.requireNonNull(state.book(table).position(command.topicId(), partition));
      Command.OffsetRange range = command.ranges().get(partition);
      if (position.epoch() == LogPosition.NO_EPOCH && range.known()) {
        position = chosen(notBeforeTaken(table, command.topicId(), partition, range), range);
        state.put(state.book(table).withPosition(command.topicId(), partition, position));
      }
      positions.put(partition, position);
    }
    return positions;
  }

  /** A deposed leader may give an end that the table has passed. */
  private long notBeforeTaken(
      String table, String topicId, int partition, Command.OffsetRange range) {
    TableBook.Offset offset = Objects.requireNonNull(state.book(table).offset(topicId, partition));
    long wanted = offset.next().offset();
    return wanted == Command.ResetStream.LATEST && offset.past() != null
        ? Math.max(range.latest(), offset.taken())
        : wanted;
  }

  /** No record was read to reach it, but the log that holds it is that of the present leader. */
  private LogPosition chosen(long wanted, Command.OffsetRange range) {
    long end = wanted == Command.ResetStream.LATEST ? range.latest() : range.earliest();
    long offset = wanted < 0 ? end : wanted;
    return state.rules.since(Rules.V2) && offset <= range.latest()
        ? new LogPosition(offset, range.epoch())
        : LogPosition.at(offset);
  }

  void committed(String table, String stream, Command.CommitAppend command) {
    if (command.spans() != null) {
      command.spans().forEach((partition, span) -> keepSpan(table, stream, partition, span));
    }
    for (Command.Advance advance : command.advances()) {
      resets.committed(
          table, stream, Objects.requireNonNull(stream(table, stream).topicId()), advance);
      Long latest = command.latest() == null ? null : command.latest().get(advance.partition());
      if (latest != null) {
        keepLatest(table, stream, advance.partition(), latest);
      }
    }
    boolean keptByAge = state.rules.since(Rules.V2);
    if (command.rejected() + command.filtered() > 0) {
      countSkipped(table, stream, command, keptByAge ? null : command.rejectedFile());
    }
    if (keptByAge) {
      rejects.committed(table, stream, command);
    }
  }

  /** An event that is dated in the future says nothing of the times that are yet to come. */
  private void keepLatest(String table, String stream, int partition, long millis) {
    TableBook book = state.book(table);
    String topicId = Objects.requireNonNull(stream(table, stream).topicId());
    Long known = Objects.requireNonNull(book.offset(topicId, partition)).latest();
    long latest = Math.min(millis, state.wallMillis);
    if (known == null || latest > known) {
      state.put(book.withLatest(topicId, partition, latest));
    }
  }

  private void keepSpan(String table, String stream, int partition, ReadSpan span) {
    TableBook book = state.book(table);
    String topicId = Objects.requireNonNull(stream(table, stream).topicId());
    state.put(book.with(Objects.requireNonNull(book.offset(topicId, partition)).withSpan(span)));
  }

  void tableDropped(String table) {
    state.table(table).streams().forEach(stream -> remove(table, stream.name()));
    // From version 7 they stay with the drop, for its undo.
    if (!state.rules.since(Rules.V7)) {
      rejects.tableDropped(table);
    }
  }

  /** Only the first rules list files here. */
  private void countSkipped(
      String table, String stream, Command.CommitAppend command, @Nullable FileRef file) {
    TableBook book = state.book(table);
    TableBook.Rejects old = book.rejects(stream);
    List<FileRef> kept = new ArrayList<>(old.files());
    if (file != null) {
      files.refer(file);
      kept.add(file);
    }
    if (kept.size() > KEPT_REJECT_FILES) {
      files.release(kept.removeFirst());
    }
    state.put(
        book.withRejects(
            book.rejectIndex()
                .with(
                    new TableBook.Rejects(
                        stream,
                        old.count() + command.rejected(),
                        kept,
                        old.filtered() + command.filtered()))));
  }

  void dropRejectFiles(String table, String stream) {
    TableBook book = state.book(table);
    TableBook.Rejects old = book.rejects(stream);
    old.files().forEach(files::release);
    state.put(book.withRejects(book.rejectIndex().with(old.withoutFiles())));
  }

  private void restart(String table, StreamView stream) {
    update(table, stream, _ -> true, false);
  }

  private void update(String table, StreamView stream) {
    update(table, stream, _ -> false, false);
  }

  /**
   * Stores a stream and gives it the tasks that it needs, keeping those that fit and are not stale.
   */
  private void update(String name, StreamView stream, Predicate<Task> stale, boolean inherited) {
    Set<List<Integer>> missing =
        state.rules.since(Rules.V4)
            ? presentGroups(name, stream)
            : partitionGroups(stream, 0, stream.spec().tasks());
    boolean inherits =
        tasks.retireIf(
            name,
            task ->
                task.stream().equals(stream.name())
                    && (task.standsIn() || stale.test(task) || !missing.remove(task.partitions())));
    TableView table = state.table(name);
    state.put(table.withStreams(table.streamIndex().with(stream)));
    if (state.rules.since(Rules.V2)) {
      rejects.streamChanged(name, stream.name());
    }
    missing.forEach(
        partitions -> tasks.create(name, stream.name(), 0, partitions, inherits || inherited));
    tasks.renewStandIns(name);
    tasks.balance();
  }

  /** Running tasks keep their partitions until they hand over, so new partitions get new tasks. */
  private Set<List<Integer>> presentGroups(String table, StreamView stream) {
    Set<List<Integer>> groups = new LinkedHashSet<>();
    if (stream.state() == StreamView.State.RUNNING) {
      state.table(table).tasksOf(stream.name()).forEach(task -> groups.add(task.partitions()));
      groups.remove(List.<Integer>of());
    }
    int known = groups.stream().mapToInt(List::size).sum();
    if (groups.isEmpty() || known < stream.partitions()) {
      groups.addAll(partitionGroups(stream, known, HandOverRules.mostTasks(stream)));
    }
    return groups;
  }

  /** Deals out the partitions from one on. */
  private static Set<List<Integer>> partitionGroups(StreamView stream, int from, int most) {
    Set<List<Integer>> groups = new LinkedHashSet<>();
    if (stream.state() != StreamView.State.FAILED) {
      int count = Math.clamp(stream.partitions() - from, 1, most);
      for (int first = from; first < from + count; first++) {
        groups.add(
            IntStream.iterate(first, next -> next < stream.partitions(), next -> next + count)
                .boxed()
                .toList());
      }
    }
    return groups;
  }
}
