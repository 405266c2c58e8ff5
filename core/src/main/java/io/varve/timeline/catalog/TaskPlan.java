package io.varve.timeline.catalog;

import io.varve.timeline.Task;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Works out which writer should read which partitions. It changes as few tasks as it can, and a
 * plan that has been carried out plans itself again. It is part of the {@link Rules}.
 */
final class TaskPlan {
  private static final Comparator<Writer> LIGHTEST =
      Comparator.<Writer>comparingInt(writer -> writer.shares().size())
          .thenComparingLong(Writer::session);

  /** A task as it should be. */
  static final class Share {
    /** The number of its stream within the plan. */
    private final int stream;

    /** The task that it began as. The newest is the first to move. */
    private final long task;

    private List<Integer> partitions;
    private long session;

    private Share(int stream, long task, List<Integer> partitions, long session) {
      this.stream = stream;
      this.task = task;
      this.partitions = partitions;
      this.session = session;
    }

    List<Integer> partitions() {
      return partitions;
    }

    /** It is 0 if there is no writer. */
    long session() {
      return session;
    }
  }

  private record Writer(long session, List<Share> shares) {
    void take(Share share) {
      share.session = session;
      shares.add(share);
    }

    long sharesOf(int stream) {
      return shares.stream().filter(share -> share.stream == stream).count();
    }
  }

  private final Map<Long, Writer> writers = new TreeMap<>();
  private final List<Share> homeless = new ArrayList<>();
  private int streams;

  /** The sessions are those of the writers that can take tasks. */
  TaskPlan(Collection<Long> sessions) {
    sessions.forEach(session -> writers.put(session, new Writer(session, new ArrayList<>())));
  }

  /** Divides a stream into so many shares, whose writers are known after {@link #place}. */
  List<Share> add(List<Task> tasks, int count) {
    int stream = streams++;
    List<Share> shares = sharesOf(stream, tasks);
    while (shares.size() < count) {
      shares.add(new Share(stream, Long.MAX_VALUE, List.of(), 0));
    }
    Deque<Integer> loose = new ArrayDeque<>();
    while (shares.size() > count) {
      loose.addAll(shares.removeLast().partitions);
    }
    evenOut(shares, loose);
    shares.forEach(this::keepWriter);
    return shares;
  }

  /**
   * Leaves a stream's tasks their partitions, but divides those that have no writer among all the
   * writers, of which there must be some.
   */
  List<Share> keep(List<Task> tasks) {
    int stream = streams++;
    List<Share> shares =
        sharesOf(stream, tasks.stream().filter(task -> task.session() != 0).toList());
    Deque<Integer> loose = new ArrayDeque<>();
    tasks.stream().filter(task -> task.session() == 0).forEach(t -> loose.addAll(t.partitions()));
    List<Share> parts = new ArrayList<>();
    int count = Math.min(Math.min(loose.size(), writers.size()), HandOverRules.MAX_TASKS_A_STREAM);
    while (parts.size() < count) {
      parts.add(new Share(stream, Long.MAX_VALUE, List.of(), 0));
    }
    evenOut(parts, loose);
    shares.addAll(parts);
    shares.forEach(this::keepWriter);
    return shares;
  }

  /** First those of the tasks that can stay, one on each writer. */
  private List<Share> sharesOf(int stream, List<Task> tasks) {
    List<Share> shares = new ArrayList<>();
    List<Share> displaced = new ArrayList<>();
    Set<Long> used = new HashSet<>();
    for (Task task : tasks) {
      boolean stays = writers.containsKey(task.session()) && used.add(task.session());
      (stays ? shares : displaced)
          .add(new Share(stream, task.id(), task.partitions(), task.session()));
    }
    // As many as there are writers without a task of this stream go to those.
    displaced.stream().limit(writers.size() - used.size()).forEach(share -> share.session = 0);
    shares.addAll(displaced);
    return shares;
  }

  /** Afterwards the shares' sizes differ by at most one. */
  private static void evenOut(List<Share> shares, Deque<Integer> loose) {
    int total = loose.size() + shares.stream().mapToInt(share -> share.partitions.size()).sum();
    shares.sort(Comparator.comparingInt(share -> -share.partitions.size()));
    for (int rank = 0; rank < shares.size(); rank++) {
      List<Integer> own = shares.get(rank).partitions;
      loose.addAll(own.subList(Math.min(own.size(), due(total, shares, rank)), own.size()));
    }
    for (int rank = 0; rank < shares.size(); rank++) {
      Share share = shares.get(rank);
      int due = due(total, shares, rank);
      if (share.partitions.size() != due) {
        Set<Integer> resized = new TreeSet<>(share.partitions.stream().limit(due).toList());
        while (resized.size() < due) {
          resized.add(loose.remove());
        }
        share.partitions = List.copyOf(resized);
      }
    }
  }

  private static int due(int total, List<Share> shares, int rank) {
    return Math.ceilDiv(total - rank, shares.size());
  }

  private void keepWriter(Share share) {
    Writer writer = writers.get(share.session);
    if (writer == null) {
      share.session = 0;
      homeless.add(share);
    } else {
      writer.take(share);
    }
  }

  /** Gives each share a writer, so that writers' numbers of tasks differ by at most one. */
  void place() {
    if (writers.isEmpty()) {
      return;
    }
    for (Share share : homeless) {
      var order = Comparator.<Writer>comparingLong(writer -> writer.sharesOf(share.stream));
      Collections.min(writers.values(), order.thenComparing(LIGHTEST)).take(share);
    }
    TreeSet<Writer> byLoad = new TreeSet<>(LIGHTEST);
    byLoad.addAll(writers.values());
    while (byLoad.last().shares().size() - byLoad.first().shares().size() > 1) {
      Writer heaviest = byLoad.removeLast();
      Writer lightest = byLoad.removeFirst();
      Share surplus =
          heaviest.shares().stream()
              .filter(share -> heaviest.sharesOf(share.stream) > lightest.sharesOf(share.stream))
              .max(Comparator.comparingLong(share -> share.task))
              .orElseThrow();
      heaviest.shares().remove(surplus);
      lightest.take(surplus);
      byLoad.addAll(List.of(heaviest, lightest));
    }
  }
}
