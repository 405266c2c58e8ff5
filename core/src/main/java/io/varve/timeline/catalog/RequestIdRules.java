package io.varve.timeline.catalog;

import io.varve.base.Digests;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * How the versions before {@link RequestRules} tell a repeat from a new request with a used {@code
 * requestId}. Each leaves two memos: one under its contents, and one under its table and id.
 */
final class RequestIdRules {
  static final int REMEMBERED_MEMOS = 2 * 65_536;

  private final State state;

  RequestIdRules(State state) {
    this.state = state;
  }

  /** The answer to a repeat, or null for a new job, which is then remembered under this commit. */
  @Nullable Outcome admit(Command.SubmitJob submit) {
    JobSpec spec = submit.spec();
    String requestId = spec.requestId();
    if (requestId == null) {
      return null;
    }
    Job namesake =
        state.jobs.stream()
            .filter(job ->
                requestId.equals(job.spec().requestId()) && spec.table().equals(job.spec().table()))
            .findFirst()
            .orElse(null);
    if (!state.rules.since(Rules.V3)) {
      return namesake == null ? null : byModeAlone(spec, namesake);
    }
    if (state.requestIds.find(submit.contents()) != null) {
      return recall(submit.contents());
    }
    long key = Digests.of(spec.table(), requestId);
    Memory.Memo used = state.requestIds.find(key);
    if (used != null) {
      throw taken(jobOf(used), "asked for something else: use a new one");
    }
    if (namesake != null) {
      throw taken(namesake.id(), "is too old to compare with this request");
    }
    long table = state.table(spec.table()).id();
    state.requestIds =
        state
            .requestIds
            .with(submit.contents(), table, state.done())
            .with(key, table, state.done());
    return null;
  }

  Outcome once(Command.Once statement, Function<Command, Outcome> decide) {
    boolean named = statement.id() != 0;
    Memory.Memo first = named ? state.requestIds.find(statement.contents()) : null;
    if (first != null) {
      return first.outcome();
    }
    if (named
        && statement.changes().isEmpty()
        && new InsertRules(state).isDone(Command.Once.producerOf(statement.contents()))) {
      return state.done();
    }
    if (named && state.requestIds.find(statement.id()) != null) {
      throw Refusal.conflict("Another statement had this requestId: use a new one");
    }
    if (statement.changes().isEmpty()) {
      throw Refusal.notFound("That request is new");
    }
    for (Command change : statement.changes()) {
      if (decide.apply(change) instanceof Outcome.Refused refused) {
        throw new Refusal(refused.reason(), refused.message());
      }
    }
    if (named) {
      state.requestIds =
          state
              .requestIds
              .with(statement.contents(), 0, state.done())
              .with(statement.id(), 0, state.done());
    }
    return state.done();
  }

  Outcome recall(long contents) {
    Memory.Memo memo = state.requestIds.find(contents);
    if (memo == null) {
      throw Refusal.notFound("That request is new");
    }
    if (state.tables.stream().noneMatch(table -> table.id() == memo.seq())) {
      throw taken(jobOf(memo), "its table has been dropped since: use a new one");
    }
    return memo.outcome();
  }

  private static Outcome byModeAlone(JobSpec spec, Job namesake) {
    if (spec.mode() != namesake.spec().mode()) {
      throw taken(namesake.id(), "another dryRun or final: use a new one");
    }
    return new Outcome.Done(namesake.id());
  }

  private static long jobOf(Memory.Memo memo) {
    return memo.outcome().expect(Outcome.Done.class).commit();
  }

  private static Refusal taken(long job, String difference) {
    return Refusal.conflict("Job " + job + " has this requestId, and " + difference);
  }
}
