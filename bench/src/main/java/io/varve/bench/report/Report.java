package io.varve.bench.report;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The figures of one run. Unless said otherwise they cover the timed part alone.
 *
 * @param faultsOfRun why the run does not count; empty if it does
 * @param checked dashboard and probe answers that were checked, over the whole run
 * @param wrong wrong answers over the whole run, the final totals included
 * @param inDenseHour each query's latency with windows that start in the dense hour
 * @param aroundReplaces queries due within half a second of a replace's commit
 * @param capacity the highest rate that passed, or 0
 */
public record Report(
    Map<String, Object> settings,
    List<String> faultsOfRun,
    int checked,
    int wrong,
    List<String> wrongExamples,
    Phase timed,
    Map<String, Latency> byQuery,
    Map<String, Latency> inDenseHour,
    Fetching fetching,
    Latency aroundReplaces,
    Map<String, Long> errors,
    Latency commitDelay,
    Latency pushWait,
    List<Replace> replaces,
    Storage storage,
    List<Moment> trend,
    List<Fault> faults,
    @Nullable RouterLosses routerLosses,
    History history,
    Disk disk,
    Balance balance,
    Rewriting rewriting,
    Steadiness steadiness,
    List<Surge> surges,
    @Nullable CatchUp catchUp,
    @Nullable Phase secondMix,
    Map<String, Latency> secondMixByQuery,
    List<Phase> ladder,
    int capacity) {
  /**
   * The routers that failed their health checks. Every other figure includes their lost queries.
   *
   * @param others the timed queries without those that were lost with a router
   * @param othersFailed how many of those failed
   */
  public record RouterLosses(List<RouterLoss> each, Latency others, long othersFailed) {}

  /**
   * One time that a router was out.
   *
   * @param seconds how long, or -1 if it did not return
   * @param lost the queries that it had and never answered
   * @param resent those whose connection broke, and that another router was then asked
   */
  public record RouterLoss(
      String router, double atSeconds, double seconds, int lost, long resent) {}

  /** The load of history, until all of it could be queried. */
  public record History(long rows, double seconds) {}

  /**
   * Bytes on disk for each row that the table has at the end.
   *
   * @param segments the visible ones, which is the settled size
   * @param objects all of object storage at the end
   * @param stores the disks of all stores at the end
   */
  public record Disk(
      double segments, double objects, double stores, double peakObjects, double peakStores) {}

  /**
   * The busiest store over the mean, or 0 if they do not say.
   *
   * @param freshBytesPerEvent what all stores together received
   */
  public record Balance(
      int stores, double cpu, double cachedBytes, double freshBytes, double freshBytesPerEvent) {}

  /**
   * Bytes for each event of the timed part, or 0 if the nodes do not say.
   *
   * @param fetched from object storage, by all stores together
   * @param written by workers. What their merges did not write, jobs and rollups did.
   */
  public record Rewriting(double fetched, double written, double ofAppends, double ofRuns) {}

  /**
   * The p99 of windows of 5 s.
   *
   * @param each of every window of the whole run
   * @param worstNearLiveRewrite from the start of a rewrite of the live hour until 5 s after its
   *     end
   */
  public record Steadiness(
      List<Double> each, double median, double worst, double worstNearLiveRewrite) {}

  /**
   * A surge of load. Rates are a second, and a share of capacity is 0 where none was multiplied.
   *
   * @param usualP99 of the same kinds of query in the timed part, between surges
   * @param others the queries that were not watched: a neighbour's flood
   * @param events those that were acknowledged, the stream's included
   * @param recoverySeconds until every later second was normal, or -1 if the last was not
   * @param worstSecondP99 of the watched queries, in the surge and the calm after it
   */
  public record Surge(
      String name,
      Traffic queries,
      double usualP99,
      Traffic others,
      Traffic pushes,
      long events,
      double queryShare,
      double eventShare,
      double visibleMax,
      int recoverySeconds,
      double seconds,
      double worstSecondP99) {}

  /**
   * Requests in a surge.
   *
   * @param sent a second, which is under the plan if the generator fell behind
   * @param served answers that arrived each second
   * @param answers the latency of those that were answered
   * @param refusals the time to a 429
   * @param failed in any way but a refusal or a time-out
   * @param marked answers that were marked stale or partial
   */
  public record Traffic(
      long sent,
      long served,
      Latency answers,
      Latency refusals,
      Latency sendLag,
      long timedOut,
      long failed,
      long marked) {}

  /**
   * A stretch at one query rate.
   *
   * @param servedPerSecond answers that arrived in the stretch, whenever they were asked for
   * @param sendLag how long after its scheduled time the generator sent a query
   * @param failed dashboard queries; a failed probe query shows only among the errors
   * @param refused those of the failed queries that got HTTP 429
   * @param late answers without an event that was acknowledged 5 s before they were asked for
   * @param activity of each role, or empty if the cluster is not the run's own
   */
  public record Phase(
      int rate,
      double seconds,
      long servedPerSecond,
      Latency latency,
      Latency sendLag,
      long failed,
      long refused,
      long stale,
      long partial,
      long lagging,
      long late,
      long eventsPerSecond,
      double visibleP50,
      double visibleP99,
      double visibleMax,
      Map<String, Resources.Usage> usage,
      CacheUse cache,
      List<Activity> activity) {}

  /**
   * A stop of all writers. Times count from the command that started them again, and are -1 for
   * what was not seen in the timed part.
   *
   * @param events those that were acknowledged and not committed at that command
   * @param readingSeconds until every partition had been read further
   * @param eventsPerSecond those committed, from then until the backlog had cleared
   */
  public record CatchUp(
      long events,
      double readySeconds,
      double readingSeconds,
      double clearedSeconds,
      long eventsPerSecond,
      Phase stopped,
      Phase clearing,
      Phase after) {}

  /**
   * One turn of the replace schedule, over the whole run. A figure of -1 is unknown.
   *
   * @param inBacklog whether writers were stopped or behind, so that it need upgrade nothing
   */
  public record Replace(
      String kind,
      String hours,
      double atSeconds,
      double seconds,
      boolean skipped,
      boolean inBacklog,
      @Nullable String error,
      long upgraded,
      long upgradedTasks,
      long carried,
      long rows,
      long rowsPerCpuSecond) {}

  /** The visible committed segments, and the files of object storage with what awaits deletion. */
  public record Storage(int segments, long rows, double bytesPerRow, long objectMiB) {}

  /** The state at one time, and the latency since the moment before. */
  public record Moment(long atSeconds, double p99, long memoryMiB, int segments, long objectMiB) {}

  /**
   * A node killed or paused, and the 10 s after. A time of -1 was not seen to end.
   *
   * @param commitGapMillis the longest time without an acknowledged append
   * @param readAgainMillis until every partition had been read past what was sent at the fault
   */
  public record Fault(
      String action,
      String node,
      double atSeconds,
      Phase after,
      long commitGapMillis,
      long readAgainMillis) {}

  public boolean counts() {
    return faultsOfRun.isEmpty();
  }
}
