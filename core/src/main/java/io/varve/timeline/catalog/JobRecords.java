package io.varve.timeline.catalog;

import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.index.Index;
import java.util.List;

/** What the catalog keeps of jobs, within bounds on their number and their bytes. */
final class JobRecords {
  private static final long MAX_BYTES = 32 << 20;
  private static final int MAX_NAME_CHARS = 1_000;

  private final State state;
  private final FileRules files;

  JobRecords(State state, FileRules files) {
    this.state = state;
    this.files = files;
  }

  /** Queues a job under this commit, and forgets the oldest finished ones to make room. */
  Job add(JobSpec spec, int kept) {
    boolean measured = state.rules.since(Rules.V2);
    Job job = Job.queued(state.commit, spec, measured ? state.wallMillis : 0);
    long excess = 0;
    if (measured) {
      requireShort(spec);
      excess = state.jobs.stream().mapToLong(Sizes::of).sum() + Sizes.of(job) - MAX_BYTES;
    }
    for (Job oldest : state.jobs) {
      if (oldest.finished() && !oldest.purging() && (excess > 0 || state.jobs.size() >= kept)) {
        state.jobs = state.jobs.without(oldest.id());
        excess -= Sizes.of(oldest);
      }
    }
    Refusal.limit(MAX_BYTES + excess, MAX_BYTES, "bytes in unfinished jobs");
    if (spec.request() != null) {
      files.refer(spec.request());
    }
    state.jobs = state.jobs.with(job);
    return job;
  }

  private static void requireShort(JobSpec spec) {
    if (spec.requestId() != null && spec.requestId().length() > MAX_NAME_CHARS) {
      throw Refusal.invalid("A requestId has at most " + MAX_NAME_CHARS + " characters");
    }
  }

  /** Stores a job's next state. Once it has finished, its request goes. */
  void put(Job job) {
    if (!job.finished() || !state.rules.since(Rules.V2)) {
      state.jobs = state.jobs.with(job);
      return;
    }
    new BackfillRules(state).forgetCutOf(job.spec().table(), 0, job.id());
    if (job.spec().request() != null) {
      files.hideRequest(job.id(), job.spec().request());
    }
    state.jobs =
        state.jobs.with(job.recorded(job.spec().statement(), job.error(), state.wallMillis));
  }

  /** The first rules kept them. */
  void dropFinishedRequests() {
    List<Job> lean =
        state.jobs.stream()
            .map(job -> job.finished() ? job.recorded(null, job.error(), 0) : job)
            .toList();
    state.jobs = Index.of(Job.ORDER, lean);
  }
}
