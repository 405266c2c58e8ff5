package io.varve.router.ingest;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.api.WriterApi;
import io.varve.cluster.api.WriterApi.TaskProgress;
import io.varve.cluster.link.MetaClient;
import io.varve.cluster.streams.StreamProblems;
import io.varve.input.KafkaSettings;
import io.varve.rpc.Rpc;
import io.varve.timeline.Node;
import io.varve.timeline.StreamProgress;
import io.varve.timeline.StreamSpec;
import io.varve.timeline.StreamView;
import io.varve.timeline.TableView;
import io.varve.timeline.Task;
import io.varve.timeline.Timeline;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Puts a stream's state together from metadata and from the writers that read it. */
final class StreamStatusReader {
  static final String STARTING = "starting";

  private static final Duration WRITER_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration SHOWN_WAIT = Duration.ofSeconds(2);
  private static final TaskProgress UNKNOWN = new TaskProgress(Map.of(), Map.of());

  /** A stream as users see it. */
  record Status(
      String state,
      @Nullable String error,
      @Nullable String warning,
      long filtered,
      long rejected,
      long rejectedBytes,
      long maxRejectedBytes,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long repeated,
      List<Partition> partitions,
      String topic,
      Map<String, String> consumer,
      String format,
      StreamSpec.@Nullable Registry registry,
      @Nullable Integer tasks,
      int runningTasks,
      Object startAt,
      String lateAfter) {}

  /** Each number is a next offset. The end is null while no writer can tell it. */
  record Partition(
      int partition,
      long read,
      long committed,
      @Nullable Long end,
      @Nullable String writer,
      @Nullable String latestEvent) {}

  private final MetaClient meta;
  private final Rpc rpc;
  private final LongFunction<CompletableFuture<Void>> observe;
  private final Supplier<@Nullable Timeline> serving;

  /**
   * {@code observe} waits until this router's queries see a commit, and {@code serving} gives the
   * timeline that they read.
   */
  StreamStatusReader(
      MetaClient meta,
      Rpc rpc,
      LongFunction<CompletableFuture<Void>> observe,
      Supplier<@Nullable Timeline> serving) {
    this.observe = observe;
    this.serving = serving;
    this.meta = meta;
    this.rpc = rpc;
  }

  CompletableFuture<Status> read(String table, String stream) {
    return meta.latest()
        .thenCompose(timeline -> {
          TableView view = timeline.requireTable(table);
          StreamView found = view.stream(stream);
          if (found == null) {
            throw new VarveException(
                ErrorCode.NOT_FOUND, "Table " + table + " has no stream named " + stream);
          }
          List<Task> tasks = view.tasksOf(stream);
          return meta.progress(table, stream)
              .thenCompose(progress -> shown(view, found, progress))
              .thenCompose(progress ->
                  served(new ServedOffsets(view, found, progress))
                      .thenCompose(
                          read -> askWriters(timeline, view, found, tasks, progress, read)));
        });
  }

  /**
   * A unique table's rows were never live, so the router's queries must catch up with the offsets
   * that it gives. A stream's state is needed most when they can't, so after a short wait it gives
   * the offsets that they have reached.
   */
  private CompletableFuture<StreamProgress> shown(
      TableView table, StreamView stream, StreamProgress progress) {
    if (!table.schema().hasIdentity()) {
      return CompletableFuture.completedFuture(progress);
    }
    return meta.latest()
        .thenApply(timeline -> timeline.requireTable(table.name()))
        .thenCompose(now ->
            observe
                .apply(now.inbox().changedAt())
                .handle((_, _) -> true)
                .completeOnTimeout(true, SHOWN_WAIT.toMillis(), TimeUnit.MILLISECONDS)
                .thenApply(_ -> progress.servedBy(serving.get(), now, stream)));
  }

  private CompletableFuture<Status> askWriters(
      Timeline timeline,
      TableView table,
      StreamView stream,
      List<Task> tasks,
      StreamProgress progress,
      Map<Integer, Long> read) {
    CompletableFuture<List<Partition>> partitions =
        CompletableFuture.completedFuture(new ArrayList<>());
    for (Task task : tasks) {
      Node writer = timeline.node(task.session());
      partitions =
          partitions.thenCombine(
              ask(writer, task),
              (all, seen) -> {
                for (int number : task.partitions()) {
                  all.add(partition(number, read, progress, seen, writer));
                }
                return all;
              });
    }
    return partitions.thenApply(all -> {
      if (tasks.isEmpty()) {
        progress
            .committed()
            .keySet()
            .forEach(number -> all.add(partition(number, read, progress, UNKNOWN, null)));
      }
      all.sort(Comparator.comparingInt(Partition::partition));
      return status(table, stream, progress, all);
    });
  }

  /** Waits a moment for this router's queries to have all that is committed. */
  private CompletableFuture<Map<Integer, Long>> served(ServedOffsets offsets) {
    CompletableFuture<?> reached =
        offsets.haveAllCommitted(serving.get(), meta.feed().current())
            ? CompletableFuture.completedFuture(true)
            : observe
                .apply(offsets.progress().commit())
                .handle((_, _) -> true)
                .completeOnTimeout(true, SHOWN_WAIT.toMillis(), TimeUnit.MILLISECONDS);
    return reached.thenApply(_ -> offsets.at(serving.get(), meta.feed().current()));
  }

  private CompletableFuture<TaskProgress> ask(@Nullable Node writer, Task task) {
    return writer == null || task.partitions().isEmpty()
        ? CompletableFuture.completedFuture(UNKNOWN)
        : rpc.call(writer.rpc(), WriterApi.PROGRESS, task.id(), WRITER_TIMEOUT)
            .exceptionally(_ -> UNKNOWN);
  }

  private static Partition partition(
      int number,
      Map<Integer, Long> served,
      StreamProgress progress,
      TaskProgress seen,
      @Nullable Node writer) {
    long committed = Math.max(0, progress.committed().getOrDefault(number, 0L));
    long read = Math.max(0, served.getOrDefault(number, 0L));
    Long end = seen.ends().get(number);
    Long latest = progress.latestEvents().get(number);
    return new Partition(
        number,
        read,
        committed,
        end == null ? null : Math.max(end, Math.max(read, committed)),
        writer == null ? null : writer.name(),
        latest == null ? null : Instant.ofEpochMilli(latest).toString());
  }

  static String state(StreamView stream, @Nullable String problem) {
    return switch (stream.state()) {
      case FAILED -> "failed";
      case RUNNING -> problem == null ? "running" : "stalled";
      case STARTING, RESETTING -> problem == null ? STARTING : "stalled";
    };
  }

  static String state(StreamView stream, @Nullable String problem, StreamProgress progress) {
    return problem == null && progress.seeksStart() ? STARTING : state(stream, problem);
  }

  private static Status status(
      TableView table, StreamView stream, StreamProgress progress, List<Partition> partitions) {
    String problem = StreamProblems.obstacle(table, stream);
    StreamSpec spec = stream.spec();
    return new Status(
        state(stream, problem, progress),
        problem,
        StreamProblems.warning(table, stream),
        progress.filtered(),
        progress.rejected(),
        progress.rejectedFiles().stream().mapToLong(each -> each.file().length()).sum(),
        spec.rejectedBytesBound(),
        table.schema().hasIdentity() && !table.schema().keyed() ? progress.repeated() : null,
        partitions,
        spec.topic(),
        KafkaSettings.masked(spec.consumer()),
        spec.format(),
        spec.registry() == null ? null : spec.registry().masked(),
        spec.followsRate() ? null : spec.tasks(),
        (int) table.tasksOf(stream.name()).stream().filter(task -> task.session() != 0).count(),
        StreamRequests.startOf(spec),
        spec.lateAfter().toString());
  }
}
