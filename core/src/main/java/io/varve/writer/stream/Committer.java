package io.varve.writer.stream;

import io.varve.schema.TableSchema;
import io.varve.timeline.command.Command.Advance;
import io.varve.timeline.command.Command.CommitAppend;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.command.ReadSpan;
import io.varve.writer.env.WriterEnv;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Uploads and commits a task's generations, one at a time, for as long as each takes. */
final class Committer {
  private static final Duration UPLOAD_RETRY_DELAY = Duration.ofMillis(500);
  private static final String COMMITTING = "committing";
  private static final String STORAGE = "object storage";

  /** Everything that one commit does, fixed when its generation is cut. */
  record Plan(
      Generation generation,
      TableSchema schema,
      int groups,
      long heapBytes,
      OriginPool.Cut origins,
      List<Advance> advances,
      Map<Integer, ReadSpan> spans,
      long flushed,
      long lastChunk) {}

  private final TaskChannel channel;
  private final WriterEnv env;
  private long seq;

  Committer(TaskChannel channel, WriterEnv env) {
    this.channel = channel;
    this.env = env;
  }

  void commit(Plan plan, Consumer<Outcome.Allocated> then) {
    seq++;
    upload(plan, then);
  }

  private void upload(Plan plan, Consumer<Outcome.Allocated> then) {
    channel.await(
        CompletableFuture.supplyAsync(() -> store(plan), env.background()),
        uploaded -> {
          channel.report(STORAGE, null);
          submit(plan, uploaded, then);
        },
        failure -> {
          // Each attempt names another object, which is no news.
          if (!channel.hasProblem(STORAGE)) {
            channel.report(STORAGE, "Rows can't be stored: " + failure.getMessage());
          }
          channel.schedule(UPLOAD_RETRY_DELAY, () -> upload(plan, then));
        });
  }

  private Generation.Uploaded store(Plan plan) {
    Generation rows = plan.generation();
    return CompletableFuture.supplyAsync(
            () ->
                rows.upload(
                    env, plan.schema(), plan.origins().filled(), plan.groups(), plan.heapBytes()),
            rows.hasBacklog() ? env.backlogs() : Runnable::run)
        .join();
  }

  private void submit(Plan plan, Generation.Uploaded uploaded, Consumer<Outcome.Allocated> then) {
    CommitAppend command =
        new CommitAppend(
            channel.task(),
            seq,
            uploaded.segments(),
            plan.origins().unused(),
            plan.advances(),
            plan.generation().rejected(),
            uploaded.rejects(),
            plan.origins().successors(),
            plan.flushed(),
            plan.lastChunk(),
            plan.generation().filtered(),
            plan.spans().isEmpty() ? null : plan.spans(),
            plan.generation().lateFor().isEmpty() ? null : List.copyOf(plan.generation().lateFor()),
            plan.generation().latest().toMap(),
            uploaded.backlog().isEmpty() ? null : uploaded.backlog(),
            uploaded.earlyFor().stream().allMatch(List::isEmpty) ? null : uploaded.earlyFor());
    channel.submit(
        command,
        outcome -> {
          if (outcome instanceof Outcome.Refused refused
              && refused.reason() == Outcome.Reason.NOT_READY) {
            // A unique table's inbox is full, which is usual while a stream catches up.
            seq++;
            channel.schedule(TaskChannel.RETRY_DELAY, () -> submit(plan, uploaded, then));
          } else if (!channel.retries(COMMITTING, outcome, () -> commit(plan, then))) {
            channel.report(COMMITTING, null);
            then.accept(outcome.expect(Outcome.Allocated.class));
          }
        });
  }
}
