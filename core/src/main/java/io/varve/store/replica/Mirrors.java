package io.varve.store.replica;

import io.varve.base.Futures;
import io.varve.cluster.api.ScanReply;
import io.varve.timeline.Node;
import io.varve.timeline.TableView;
import io.varve.timeline.Task;
import io.varve.timeline.TaskCut;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** The mirrors of all a table's tasks. */
@SuppressWarnings("ReferenceEquality") // What a snapshot did not change is the same object.
final class Mirrors {
  /**
   * The live rows of an image.
   *
   * @param lastChunks for each task, the last chunk that counts
   * @param isShort whether that is before its cut for any task
   */
  record Reach(LongUnaryOperator lastChunks, long coverage, boolean isShort) {}

  private final TaskMirror.Target target;
  private final TreeMap<Long, TaskMirror> byTask = new TreeMap<>();
  private List<Task> followed = List.of();

  Mirrors(TaskMirror.Target target) {
    this.target = target;
  }

  /**
   * Starts on the tasks and the chunks that a new snapshot brings.
   *
   * @param inTurn whether to ask each writer for one task's backlog at a time. All at once, they
   *     would hold up the chunks for the replica that is serving, which share their connection.
   */
  void follow(TableView table, LongFunction<@Nullable Node> nodeOfSession, boolean inTurn) {
    List<Task> added = table.tasks() == followed ? List.of() : add(table.tasks());
    for (TaskCut cut : table.cuts()) {
      TaskMirror mirror = byTask.get(cut.task());
      if (mirror != null) {
        mirror.want(cut.chunk());
      }
    }
    Map<Long, TaskMirror> lastOfWriter = new HashMap<>();
    for (Task task : added) {
      TaskMirror mirror = Objects.requireNonNull(byTask.get(task.id()));
      Node writer = nodeOfSession.apply(task.session());
      if (writer != null) {
        TaskMirror before = inTurn ? lastOfWriter.put(task.session(), mirror) : null;
        if (before == null) {
          mirror.start(writer.rpc());
        } else {
          var _ = before.started().thenRun(() -> mirror.start(writer.rpc()));
        }
      }
    }
  }

  private List<Task> add(List<Task> tasks) {
    followed = tasks;
    List<Task> added =
        tasks.stream().filter(task -> reads(task) && !byTask.containsKey(task.id())).toList();
    added.forEach(task -> byTask.put(task.id(), new TaskMirror(target, task.id())));
    return added;
  }

  /**
   * Stops on the tasks that had ended by a published snapshot. It knows all ids below {@code
   * nextId}.
   */
  void retain(TableView published, long nextId) {
    byTask.headMap(nextId).entrySet().removeIf(mirror -> stopUnless(published, mirror));
  }

  void stop() {
    byTask.values().forEach(TaskMirror::stop);
  }

  /** A task's mirror, if an answer of its writer should be on its way. */
  @Nullable TaskMirror expecting(long task) {
    TaskMirror mirror = byTask.get(task);
    return mirror != null && mirror.answerComing() ? mirror : null;
  }

  /** Ends once the chunks of these cuts have come, or are not worth waiting for. */
  CompletableFuture<?> await(List<TaskCut> cuts) {
    List<CompletableFuture<?>> waits = new ArrayList<>();
    for (TaskCut cut : cuts) {
      TaskMirror mirror = expecting(cut.task());
      if (mirror != null && cut.hasLiveRows() && !mirror.passed(cut.chunk())) {
        waits.add(mirror.await(() -> mirror.passed(cut.chunk())));
      }
    }
    return Futures.allOf(waits);
  }

  /** Whether some task has yet to send the chunks that it held when it was first followed. */
  boolean lacksBacklog(List<TaskCut> cuts) {
    return cuts.stream()
        .anyMatch(cut -> {
          TaskMirror mirror = byTask.get(cut.task());
          return mirror != null && mirror.lacksBacklog(cut);
        });
  }

  void reportSilences() {
    byTask.values().forEach(TaskMirror::reportSilence);
  }

  /** See {@link TaskMirror#missesWriter}. */
  boolean missWriter() {
    return byTask.values().stream().anyMatch(TaskMirror::missesWriter);
  }

  /** How much of an epoch's cuts an image can show. Epochs must be asked about in order. */
  Reach show(List<TaskCut> cuts) {
    Long2LongMap lastChunks = new Long2LongOpenHashMap();
    long coverage = 0;
    boolean isShort = false;
    for (TaskCut cut : cuts) {
      TaskMirror mirror = byTask.get(cut.task());
      long unmirrored = target.share().get().follows(cut.task()) ? cut.committed() : cut.chunk();
      long last = mirror == null ? unmirrored : mirror.show(cut);
      lastChunks.put(cut.task(), last);
      coverage += ScanReply.coverageOf(cut.task(), last);
      isShort |= last < cut.chunk();
    }
    return new Reach(lastChunks, coverage, isShort);
  }

  private static boolean stopUnless(TableView published, Map.Entry<Long, TaskMirror> mirror) {
    boolean unwanted = published.task(mirror.getKey()) == null;
    if (unwanted) {
      mirror.getValue().stop();
    }
    return unwanted;
  }

  private boolean reads(Task task) {
    return !task.partitions().isEmpty() && target.share().get().follows(task.id());
  }
}
