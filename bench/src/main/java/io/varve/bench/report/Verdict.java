package io.varve.bench.report;

import io.varve.bench.check.Ledger;
import java.util.ArrayList;
import java.util.List;

/**
 * The rules for whether a run counts, and for what capacity it shows.
 *
 * @param tasks how many tasks must have a segment upgraded by a replace of the current hour
 * @param underFaults whether lateness and marked answers are only reported
 */
public record Verdict(int eventsPerSecond, int tasks, boolean underFaults) {
  /** Capacity is the highest query rate with a p99 under this. */
  public static final double CAPACITY_P99_MILLIS = 100;

  private static final double COMMITTED_WITHIN_MILLIS = 10_000;
  private static final double MAX_SKIPPED_SHARE = 0.1;

  /** Below this share of the event rate, the load was lighter than it claims. */
  private static final double MIN_EVENT_SHARE = 0.95;

  List<String> faultsOfRun(
      int wrong, Report.Phase timed, Latency commitDelay, List<Report.Replace> replaces) {
    List<String> faults = new ArrayList<>();
    long skipped = replaces.stream().filter(Report.Replace::skipped).count();
    add(faults, wrong > 0, wrong + " wrong answers");
    add(faults, timed.latency().count() <= timed.failed(), "no query was answered");
    add(faults, replaces.stream().anyMatch(replace -> replace.error() != null), "a replace failed");
    add(faults, skipped > MAX_SKIPPED_SHARE * replaces.size(), skipped + " replace turns skipped");
    if (!underFaults) {
      faults.addAll(faultsOf(timed));
      add(faults, commitDelay.max() > COMMITTED_WITHIN_MILLIS, "rows were not committed in 10 s");
      add(faults, !ranTheRace(replaces), "the current hour's replaces missed a writer's segments");
    }
    return faults;
  }

  int capacity(List<Report.Phase> phases) {
    return phases.stream()
        .filter(phase -> phase.latency().p99() < CAPACITY_P99_MILLIS && faultsOf(phase).isEmpty())
        .mapToInt(Report.Phase::rate)
        .max()
        .orElse(0);
  }

  private List<String> faultsOf(Report.Phase phase) {
    List<String> faults = new ArrayList<>();
    boolean late = phase.late() > 0 || phase.visibleMax() > Ledger.VISIBLE_WITHIN.toMillis();
    add(faults, late, "events were not visible in 5 s");
    add(faults, phase.stale() + phase.partial() > 0, "answers were marked stale or partial");
    add(faults, phase.lagging() > 0, "answers were marked lagging");
    add(faults, phase.eventsPerSecond() < MIN_EVENT_SHARE * eventsPerSecond, "events fell behind");
    return faults;
  }

  private boolean ranTheRace(List<Report.Replace> replaces) {
    List<Report.Replace> current =
        replaces.stream()
            .filter(replace -> replace.kind().equals("compact-current"))
            .filter(replace -> !replace.skipped() && !replace.inBacklog())
            .toList();
    return !current.isEmpty()
        && current.stream().allMatch(replace -> Math.max(0, replace.upgradedTasks()) >= tasks);
  }

  private static void add(List<String> faults, boolean happened, String fault) {
    if (happened) {
      faults.add(fault);
    }
  }
}
