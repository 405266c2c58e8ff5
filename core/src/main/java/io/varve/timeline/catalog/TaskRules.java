package io.varve.timeline.catalog;

import io.varve.base.Texts;
import io.varve.timeline.Node;
import io.varve.timeline.StreamView;
import io.varve.timeline.TableView;
import io.varve.timeline.Task;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Spreads tasks over writers, and fences a task by ending it. */
final class TaskRules {
  private static final int MAX_ERROR_CHARS = 2_000;

  /** Longer than a lease and an election, which end the usual silences. */
  static final long NOTICE_MILLIS = 5_000;

  private final State state;
  private final ShownRules shown;
  private final CutRules cuts;
  private final TaskHandDown handDown;

  private record Placed(String table, Task task) {}

  /** A writer that can take tasks. */
  private record Load(long session, List<Placed> tasks) {}

  TaskRules(State state) {
    this.state = state;
    shown = new ShownRules(state);
    cuts = new CutRules(state);
    handDown = new TaskHandDown(state);
  }

  static String shorten(Rules rules, String error) {
    return rules.since(Rules.V3)
        ? Texts.start(error, MAX_ERROR_CHARS)
        : error.substring(0, Math.min(error.length(), MAX_ERROR_CHARS));
  }

  TaskBook book(long task) {
    TaskBook book = state.taskBooks.find(task);
    if (book == null) {
      throw fenced(task);
    }
    return book;
  }

  static Refusal fenced(long task) {
    return new Refusal(Outcome.Reason.FENCED, "Task " + task + " has ended");
  }

  Task task(TaskBook book) {
    return Objects.requireNonNull(state.table(book.table()).task(book.id()));
  }

  Outcome report(Command.ReportTask report) {
    TaskBook book = book(report.task());
    String error = report.error() == null ? null : shorten(state.rules, report.error());
    Task task = task(book).withError(error);
    List<Long> fields = Objects.requireNonNullElse(report.otherFields(), List.of());
    put(
        book.table(),
        state.rules.since(Rules.V5) ? task.knowing(fields).withLagging(report.lagging()) : task);
    return state.done();
  }

  /**
   * Ends a task's inheritance if its commit has paid that. Says whether it now owes nothing.
   *
   * @param atEnd see {@link ShownRules#settle}
   */
  boolean settleInheritance(TaskBook book, boolean atEnd) {
    Task task = task(book);
    if (task.inherits() && shown.settle(book.table(), task, atEnd)) {
      put(book.table(), task.settled());
    }
    return !task(book).inherits();
  }

  /**
   * Asks a table's tasks to confirm that they read by its present definition. The change is not
   * acknowledged until each has, or has ended: a successor never knows an older definition.
   */
  void giveNotice(String table) {
    Task.Notice notice = new Task.Notice(state.commit, state.now + NOTICE_MILLIS);
    for (Task task : state.table(table).tasks()) {
      if (task.session() != 0) {
        put(table, task.withNotice(notice));
      }
    }
  }

  Outcome confirm(long id, long commit) {
    TaskBook book = book(id);
    Task task = task(book);
    if (task.notice() != null && task.notice().commit() <= commit) {
      put(book.table(), task.withNotice(null));
      new LateCutRules(state).noteUnheard(book.table());
    }
    return state.done();
  }

  void replaceUnconfirmed(TableView table) {
    for (Task task : table.tasks()) {
      if (task.notice() != null && state.now >= task.notice().deadline()) {
        Placed placed = new Placed(table.name(), task);
        dropPending(List.of(placed));
        move(placed, task.session());
      }
    }
  }

  /**
   * Makes a task under a fresh epoch.
   *
   * @param bequeathed whether it inherits under the rules that did not go by partitions
   */
  Task create(
      String table, String stream, long session, List<Integer> partitions, boolean bequeathed) {
    boolean inherits =
        state.rules.since(Rules.V4) ? shown.inherit(table, stream, partitions) : bequeathed;
    String error = whyStopped(table, stream, partitions);
    Task task = new Task(state.nextId++, stream, session, partitions, inherits, error);
    return add(table, handDown.created(table, task));
  }

  /** Call it before the stream's new tasks are made. */
  void readsElsewhere(String table, String stream) {
    handDown.readsElsewhere(table, stream);
  }

  /** Gives each stream that owes rows which no task will read a task that stands in for them. */
  void renewStandIns(String table) {
    retireIf(table, Task::standsIn);
    for (StreamView stream : state.table(table).streams()) {
      shown
          .whyStranded(table, stream)
          .ifPresent(why ->
              add(
                  table,
                  new Task(
                      state.nextId++,
                      stream.name(),
                      0,
                      List.of(),
                      true,
                      why,
                      null,
                      true,
                      0,
                      null,
                      false)));
    }
  }

  private Task add(String table, Task task) {
    state.taskBooks = state.taskBooks.with(TaskBook.empty(task.id(), table));
    put(table, task);
    cuts.taskCreated(task);
    if (task.inherits() && state.rules.since(Rules.V2)) {
      TableView view = state.table(table);
      state.put(
          view.withFlushes(
              view.flushes().stream().map(flush -> flush.awaiting(task.id())).toList()));
    }
    return task;
  }

  private @Nullable String whyStopped(String table, String name, List<Integer> partitions) {
    String topicId = Objects.requireNonNull(state.table(table).stream(name)).topicId();
    Collection<String> reasons =
        topicId == null ? List.of() : state.book(table).stopped(topicId, partitions).values();
    return reasons.isEmpty() ? null : shorten(state.rules, String.join(" ", reasons));
  }

  void put(String name, Task task) {
    TableView table = state.table(name);
    state.put(table.withTasks(table.taskIndex().with(task)));
  }

  /** Drops the pending entries of tasks that are about to {@link #end}, all together. */
  private void dropPending(List<Placed> ending) {
    Map<String, List<TaskBook>> byTable = new TreeMap<>();
    for (Placed placed : ending) {
      byTable.computeIfAbsent(placed.table(), _ -> new ArrayList<>()).add(book(placed.task().id()));
    }
    byTable.forEach((table, books) -> {
      BucketEditor buckets = new BucketEditor(state, table);
      buckets.dropAllPending(books);
      buckets.save();
    });
  }

  /**
   * Ends a task whose pending entries are dropped. Only the answer to its last commit outlives it.
   *
   * @return whether its successor {@link Task#inherits}
   */
  private boolean end(long task) {
    TaskBook book = book(task);
    handDown.ended(book.table(), task(book));
    boolean bequeaths = task(book).inherits() || !book.allocations().isEmpty();
    if (!book.allocations().isEmpty() && state.rules.since(Rules.V4)) {
      shown.taskEnded(book.table(), task(book));
    }
    TableView table = state.table(book.table());
    state.put(table.withTasks(table.taskIndex().without(task)));
    cuts.taskEnded(book.table(), task);
    state.taskBooks = state.taskBooks.without(task);
    if (book.commit().seq() > 0) {
      state.endedTasks = state.endedTasks.with(task, book.commit().seq(), book.commit().outcome());
    }
    return bequeaths;
  }

  /** Retires some tasks, and says whether any successor inherits. */
  boolean retireIf(String table, Predicate<Task> condition) {
    return retire(table, state.table(table).tasks().stream().filter(condition).toList());
  }

  boolean retire(String table, List<Task> tasks) {
    List<Placed> ending = tasks.stream().map(task -> new Placed(table, task)).toList();
    dropPending(ending);
    boolean bequeaths = false;
    for (Placed placed : ending) {
      bequeaths |= end(placed.task().id());
    }
    return bequeaths;
  }

  /** Call it whenever writers, streams or the tasks that are leaving have changed. */
  void balance() {
    if (state.rules.since(Rules.V4)) {
      new HandOverRules(state, this).reconcile();
    } else {
      balanceAtOnce();
    }
  }

  /** Replaces each task whose writer has gone by one that has no writer yet. */
  void retireOrphans() {
    List<Placed> orphans = new ArrayList<>();
    for (TableView table : state.tables) {
      for (Task task : table.tasks()) {
        if (task.session() != 0 && !state.nodes.has(task.session())) {
          orphans.add(new Placed(table.name(), task));
        }
      }
    }
    dropPending(orphans);
    orphans.forEach(placed -> move(placed, 0));
  }

  /**
   * The rules before version 4 give a writer to each task that has none, or a draining one, and
   * then even the loads with as few moves as possible.
   */
  private void balanceAtOnce() {
    Map<Long, Load> writers = new TreeMap<>();
    for (Node node : state.nodes) {
      if (node.role().equals(Node.WRITER) && !node.draining()) {
        writers.put(node.session(), new Load(node.session(), new ArrayList<>()));
      }
    }
    List<Placed> homeless = new ArrayList<>();
    for (TableView table : state.tables) {
      for (Task task : table.tasks()) {
        Load owner = writers.get(task.session());
        if (!task.standsIn()) {
          (owner == null ? homeless : owner.tasks()).add(new Placed(table.name(), task));
        }
      }
    }
    if (writers.isEmpty()) {
      retireOrphans();
    } else {
      spread(writers.values(), homeless);
    }
  }

  private void spread(Collection<Load> writers, List<Placed> homeless) {
    TreeSet<Load> loads =
        new TreeSet<>(
            Comparator.<Load>comparingInt(load -> load.tasks().size())
                .thenComparingLong(Load::session));
    loads.addAll(writers);
    dropPending(homeless);
    homeless.forEach(placed -> giveToLightest(loads, placed));
    while (loads.last().tasks().size() - loads.first().tasks().size() > 1) {
      Load heaviest = loads.removeLast();
      Placed surplus = heaviest.tasks().removeLast();
      dropPending(List.of(surplus));
      giveToLightest(loads, surplus);
      loads.add(heaviest);
    }
  }

  private void giveToLightest(NavigableSet<Load> loads, Placed placed) {
    Load lightest = loads.removeFirst();
    lightest.tasks().add(move(placed, lightest.session()));
    loads.add(lightest);
  }

  private Placed move(Placed placed, long session) {
    Task old = placed.task();
    boolean inherits = end(old.id());
    return new Placed(
        placed.table(), create(placed.table(), old.stream(), session, old.partitions(), inherits));
  }
}
