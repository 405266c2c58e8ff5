package io.varve.timeline;

import java.util.List;

/**
 * Makes a job's change final. Its commit ends whatever else would keep the rows that it hid, and
 * the leader confirms when their files are gone.
 */
final class ErasureRules {
  private final State state;
  private final HistoryRules history;
  private final RejectRules rejects;

  ErasureRules(State state, HistoryRules history, RejectRules rejects) {
    this.state = state;
    this.history = history;
    this.rejects = rejects;
  }

  void begin(Job job) {
    String table = job.spec().table();
    history.erase(table);
    rejects.tableDropped(table);
    for (Job earlier : state.jobs) {
      if (earlier.finished() && earlier.spec().table().equals(table)) {
        state.jobs =
            state.jobs.with(earlier.id() == job.id() ? purging(earlier) : redacted(earlier));
      }
    }
  }

  private Job purging(Job job) {
    return job.with(new Job.Erasure(false, snapshots(job)));
  }

  /** A statement or an error may quote the values. Those of erasures and undos quote none. */
  private static Job redacted(Job job) {
    JobSpec spec = job.spec();
    boolean quotes = spec.mode() != JobSpec.Mode.FINAL && spec.kind() != JobSpec.Kind.UNDO;
    return job.recorded(
        quotes ? null : spec.statement(),
        job.error() == null ? null : "its error was erased",
        job.finishedMillis());
  }

  Outcome confirm(long id) {
    Job job = state.jobs.find(id);
    if (job != null && job.purging()) {
      state.jobs =
          state.jobs.with(
              job.with(new Job.Erasure(true, snapshots(job)))
                  .recorded(job.spec().statement(), null, state.wallMillis));
    }
    return state.done();
  }

  private List<String> snapshots(Job job) {
    return SnapshotRules.holding(state, job.spec().table(), job.commit());
  }
}
