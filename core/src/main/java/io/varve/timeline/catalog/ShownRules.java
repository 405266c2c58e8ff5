package io.varve.timeline.catalog;

import io.varve.timeline.StreamView;
import io.varve.timeline.TableView;
import io.varve.timeline.Task;
import io.varve.timeline.TaskCut;
import io.varve.timeline.catalog.TableBook.Offset;
import io.varve.timeline.catalog.TableBook.Shown;
import io.varve.timeline.command.OlderColumns;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Remembers, for each partition, how far queries may have shown its live rows. The partition is
 * owed while less than that is committed, whatever becomes of its tasks. {@link Task#inherits}
 * tells readers.
 */
record ShownRules(State state) {
  private static final int MAX_DEFINITIONS = 16;

  /**
   * A task that ends with pending origins leaves its stream to commit the rows within its cut. One
   * that has no cut may have shown any.
   */
  void taskEnded(String table, Task task) {
    List<Offset> offsets = readBy(table, task.stream(), task.partitions());
    TaskCut cut = state.table(table).cut(task.id());
    for (int i = 0; i < offsets.size(); i++) {
      Offset offset = offsets.get(i);
      long shown = cut == null ? Shown.UNKNOWN : cut.offsets().get(i);
      if (shown > Math.max(offset.next().offset(), offset.owedBelow())) {
        TaskBook book = state.taskBooks.find(task.id());
        Integer epoch = cut == null || book == null ? null : book.epochOf(task.partitions().get(i));
        change(
            table,
            List.of(offset),
            _ -> new Shown(shown, task.stream(), epoch, null).with(offset.olderColumns()));
      }
    }
  }

  /**
   * Has the rows that are owed keep their columns, as the table gets more. It says whether that
   * covers all, which takes exact debts.
   */
  boolean keepColumns(String table, int count) {
    for (Offset offset : offsets(table, Offset::owed)) {
      List<OlderColumns> older = new ArrayList<>(offset.olderColumns());
      if (offset.bindingDebt() == null || older.size() == MAX_DEFINITIONS) {
        return false;
      }
      if (older.isEmpty() || older.getLast().below() < offset.owedBelow()) {
        older.add(new OlderColumns(offset.owedBelow(), count));
        change(table, List.of(offset), old -> Objects.requireNonNull(old).with(List.copyOf(older)));
      }
    }
    return true;
  }

  /** The history that a restore gives up may have shown any record of a stream that runs. */
  void historyEnded() {
    for (TableView table : state.rules.since(Rules.V7) ? state.tables : List.<TableView>of()) {
      table.streams().stream()
          .filter(stream -> stream.state() == StreamView.State.RUNNING)
          .forEach(stream -> raiseAll(table.name(), stream));
    }
  }

  /** For a stream whose tasks were not followed. */
  void raiseAll(String table, StreamView stream) {
    List<TableBook.LeftTopic> left = state.book(table).leftTopics();
    String topicId =
        stream.topicId() != null
            ? stream.topicId()
            : left.reversed().stream()
                .filter(topic -> topic.stream().equals(stream.name()))
                .filter(topic -> topic.name().equals(stream.spec().topic()))
                .map(TableBook.LeftTopic::id)
                .findFirst()
                .orElse(null);
    raise(table, stream.name(), offsets(table, each -> each.partition().topicId().equals(topicId)));
  }

  /** Earlier rules kept the debt in tasks alone. */
  void takeOverFromTasks() {
    for (TableView table : state.tables) {
      for (Task task : table.tasks()) {
        if (task.inherits() && task.partitions().isEmpty()) {
          raiseAll(table.name(), Objects.requireNonNull(table.stream(task.stream())));
        } else if (task.inherits()) {
          taskEnded(table.name(), task);
        }
      }
    }
  }

  /**
   * Makes what a new task's partitions are owed its stream's debt, and says whether there is any. A
   * task that looks the topic up stands for all of that debt.
   */
  boolean inherit(String table, String stream, List<Integer> partitions) {
    if (partitions.isEmpty()) {
      return owes(table, stream);
    }
    List<Offset> owed = readBy(table, stream, partitions).stream().filter(Offset::owed).toList();
    change(table, owed, old -> Objects.requireNonNull(old).owedBy(stream));
    return !owed.isEmpty();
  }

  /** Why a stream may not take a topic: it would read rows that another owes in another way. */
  Optional<String> whyNotHeir(String table, StreamView heir, String topicId) {
    return state.table(table).streams().stream()
        .filter(other -> !other.spec().decodesLike(heir.spec()))
        .filter(other ->
            owedBy(table, other.name()).stream()
                .anyMatch(offset -> offset.partition().topicId().equals(topicId)))
        .findFirst()
        .map(debtor ->
            ("Stream %s has yet to commit rows of topic %s that queries may have shown, and has another format or registry."
                    + " Give this stream the same, or reset it once that one has committed them or is deleted")
                .formatted(debtor.name(), heir.spec().topic()));
  }

  /** Whether a task's cut has all that earlier tasks showed. One without partitions reads none. */
  boolean reachedBy(String table, Task task, TaskCut cut) {
    List<Offset> offsets = readBy(table, task.stream(), task.partitions());
    return !offsets.isEmpty()
        && IntStream.range(0, offsets.size())
            .allMatch(i -> cut.offsets().get(i) >= offsets.get(i).owedBelow());
  }

  boolean owes(String table, String stream) {
    return !owedBy(table, stream).isEmpty();
  }

  /**
   * Clears what a task has paid, and says whether that is all that it inherited.
   *
   * @param atEnd whether it has committed all that its partitions held when it started. More cannot
   *     be read again, except in a partition that is stopped. That ends no binding debt, since its
   *     broker may be wrong.
   */
  boolean settle(String table, Task task, boolean atEnd) {
    List<Offset> offsets = readBy(table, task.stream(), task.partitions());
    List<Offset> paid =
        offsets.stream()
            .filter(
                each -> !each.owed() || (atEnd && !each.stranded() && each.bindingDebt() == null))
            .toList();
    change(table, paid, _ -> null);
    return paid.size() == offsets.size() && (atEnd || !offsets.isEmpty());
  }

  /** Gives up a stream's debt, except in one topic. */
  void forgive(String table, String stream, @Nullable String keptTopicId) {
    change(
        table,
        owedBy(table, stream).stream()
            .filter(offset -> !offset.partition().topicId().equals(keptTopicId))
            .toList(),
        _ -> null);
  }

  /** What an operator must do, if a stream owes rows that none of its tasks will read. */
  Optional<String> whyStranded(String table, StreamView stream) {
    boolean running = stream.state() == StreamView.State.RUNNING;
    if (!running && stream.state() != StreamView.State.FAILED) {
      return Optional.empty();
    }
    return owedBy(table, stream.name()).stream()
        .map(offset -> offset.partition().topicId())
        .filter(id -> !running || !id.equals(stream.topicId()))
        .findFirst()
        .map(id ->
            stream.held()
                ? StreamView.HELD
                : ("It no longer reads topic %s, of which queries may have shown rows that are not committed."
                        + " Answers are partial and corrections wait until it reads that topic again."
                        + " To give those rows up, reset the stream with no body, or delete it.")
                    .formatted(nameOf(table, stream, id)));
  }

  private String nameOf(String table, StreamView stream, String topicId) {
    return state.book(table).leftTopics().stream()
        .filter(left -> left.id().equals(topicId))
        .map(TableBook.LeftTopic::name)
        .findFirst()
        .orElse(stream.spec().topic());
  }

  private void raise(String table, String stream, List<Offset> offsets) {
    change(table, offsets, _ -> new Shown(Shown.UNKNOWN, stream, null, null));
  }

  private List<Offset> readBy(String table, String stream, List<Integer> partitions) {
    String topicId = Objects.requireNonNull(state.table(table).stream(stream)).topicId();
    TableBook book = state.book(table);
    return partitions.stream()
        .map(number -> Objects.requireNonNull(book.offset(Objects.requireNonNull(topicId), number)))
        .toList();
  }

  private List<Offset> owedBy(String table, String stream) {
    return offsets(
        table, each -> each.owed() && Objects.requireNonNull(each.shown()).stream().equals(stream));
  }

  private List<Offset> offsets(String table, Predicate<Offset> wanted) {
    return state.book(table).offsets().stream().filter(wanted).toList();
  }

  /** A unique table has no live rows, and so owes none. */
  private void change(String table, List<Offset> offsets, UnaryOperator<@Nullable Shown> step) {
    boolean showsNone = state.rules.since(Rules.V5) && state.table(table).schema().hasIdentity();
    offsets.forEach(each ->
        state.put(state.book(table).with(each.with(showsNone ? null : step.apply(each.shown())))));
  }
}
