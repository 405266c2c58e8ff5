package io.varve.writer.stream;

import io.varve.base.ErrorCode;
import io.varve.base.Loop;
import io.varve.base.VarveException;
import io.varve.cluster.metadata.CommandSink;
import io.varve.timeline.Task;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A task's line to the outside. Nothing that it waits for runs after the task has ended, and a
 * command whose outcome is unknown is sent again, unchanged, until the outcome is known.
 */
final class TaskChannel {
  static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private static final Duration PAUSE_AFTER_REFUSAL = Duration.ofMillis(500);

  /** Metadata is out of reach, so no report would reach it either, and the status shows that. */
  private static final Set<ErrorCode> OUTAGES =
      EnumSet.of(ErrorCode.NO_QUORUM, ErrorCode.UNAVAILABLE, ErrorCode.TIMEOUT);

  private static final Logger LOG = LoggerFactory.getLogger(TaskChannel.class);

  private final long task;
  private final Loop loop;
  private final CommandSink metadata;
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private final Map<String, String> problems = new TreeMap<>();
  private @Nullable String error;
  private @Nullable List<Long> otherFields;
  private boolean lagging;
  private Command.ReportTask reported;
  private boolean reporting;

  TaskChannel(Task task, Loop loop, CommandSink metadata) {
    this.task = task.id();
    error = task.error();
    otherFields = task.otherFields();
    lagging = task.lagging();
    reported = new Command.ReportTask(task.id(), error, otherFields, lagging);
    this.loop = loop;
    this.metadata = metadata;
  }

  long task() {
    return task;
  }

  CompletableFuture<Void> ended() {
    return ended;
  }

  void end() {
    ended.complete(null);
  }

  /** Ends the task because it can't go on, although it may still own its partitions. */
  void fail(Throwable cause) {
    ended.completeExceptionally(cause);
    String why = "A task broke down, and starts again: " + VarveException.of(cause).getMessage();
    var _ = metadata.submit(new Command.ReportTask(task, why));
  }

  void execute(Runnable step) {
    loop.execute(() -> run(step));
  }

  void schedule(Duration delay, Runnable step) {
    loop.schedule(delay, () -> run(step));
  }

  <T> void await(
      CompletableFuture<T> future, Consumer<T> onValue, Consumer<VarveException> onFailure) {
    loop.await(
        future,
        value -> run(() -> onValue.accept(value)),
        failure -> run(() -> onFailure.accept(failure)));
  }

  private void run(Runnable step) {
    try {
      if (!ended.isDone()) {
        step.run();
      }
    } catch (RuntimeException unexpected) {
      fail(unexpected);
    }
  }

  /** Hands on any outcome but "fenced", which ends the task. */
  void submit(Command command, Consumer<Outcome> then) {
    String subject = "sending " + command.getClass().getSimpleName();
    await(
        metadata.submit(command),
        outcome -> {
          if (isRefused(outcome, Outcome.Reason.FENCED)) {
            end();
          } else {
            if (hasProblem(subject)) {
              report(subject, null);
            }
            then.accept(outcome);
          }
        },
        failure -> {
          if (!OUTAGES.contains(failure.code()) && !hasProblem(subject)) {
            report(subject, "Metadata can't be told of its work: " + failure.getMessage());
          }
          schedule(RETRY_DELAY, () -> submit(command, then));
        });
  }

  /** If a command was refused for a cause that may pass, shows that, and soon makes a new one. */
  boolean retries(String subject, Outcome outcome, Runnable again) {
    if (!isRefused(outcome, Outcome.Reason.EXPIRED) && !isRefused(outcome, Outcome.Reason.LIMIT)) {
      return false;
    }
    if (!hasProblem(subject)) {
      report(subject, "Metadata refuses its rows: " + ((Outcome.Refused) outcome).message());
    }
    schedule(PAUSE_AFTER_REFUSAL, again);
    return true;
  }

  private static boolean isRefused(Outcome outcome, Outcome.Reason reason) {
    return outcome instanceof Outcome.Refused refused && refused.reason() == reason;
  }

  /** Shows a problem in the stream's state, or with null withdraws the one about this subject. */
  void report(String subject, @Nullable String problem) {
    note(subject, problem);
    error = problems.isEmpty() ? null : String.join(" ", problems.values());
    sendReport();
  }

  void reportOtherFields(List<Long> all) {
    otherFields = all.isEmpty() ? null : all.stream().limit(Task.MAX_OTHER_FIELDS).toList();
    sendReport();
  }

  void reportLagging(boolean now) {
    lagging = now;
    sendReport();
  }

  /** A report that was given up for lost may yet be logged, after a later one. */
  void hearLogged(Task own) {
    // The catalog shortens a long error, so its text cannot be compared.
    boolean agrees = (own.error() == null) == (reported.error() == null);
    reported =
        new Command.ReportTask(
            task, agrees ? reported.error() : own.error(), reported.otherFields(), own.lagging());
  }

  /** As {@link #report}, but it is sent with the next report. */
  void note(String subject, @Nullable String problem) {
    String before = problem == null ? problems.remove(subject) : problems.put(subject, problem);
    if (problem != null && !problem.equals(before)) {
      LOG.warn("Task {}: {}", task, problem);
    } else if (problem == null && before != null) {
      LOG.info("Task {}: {} works again", task, subject);
    }
  }

  boolean hasProblems() {
    return !problems.isEmpty();
  }

  boolean hasProblem(String subject) {
    return problems.containsKey(subject);
  }

  private void sendReport() {
    var report = new Command.ReportTask(task, error, otherFields, lagging);
    if (reporting || report.equals(reported)) {
      return;
    }
    reporting = true;
    submit(
        report,
        _ -> {
          reporting = false;
          reported = report;
          sendReport();
        });
  }
}
