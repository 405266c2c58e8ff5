package io.varve.bench.report;

import static java.util.stream.Collectors.joining;

import com.google.errorprone.annotations.FormatMethod;
import io.varve.bench.check.Filler;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A report for people. Details come first, so that the end of the output holds the essentials. */
public final class ReportText {
  private static final int MOST_QUERIES = 8;

  private final Report report;
  private final StringBuilder text = new StringBuilder();

  private ReportText(Report report) {
    this.report = report;
  }

  public static String of(Report report) {
    ReportText writer = new ReportText(report);
    writer.details();
    writer.essentials();
    return writer.text.toString();
  }

  private void details() {
    line("settings: %s", report.settings());
    report.wrongExamples().forEach(example -> line("WRONG %s", example));
    report.errors().forEach((error, count) -> line("error x%d: %s", count, error));
    for (Report.Replace turn : report.replaces()) {
      line("at %5.0f s: %s %s: %s", turn.atSeconds(), turn.kind(), turn.hours(), outcome(turn));
    }
    for (Report.Moment at : report.trend()) {
      line(
          "at %5d s: p99 %.2f ms, cluster memory %d MiB, %d segments, objects %d MiB",
          at.atSeconds(), at.p99(), at.memoryMiB(), at.segments(), at.objectMiB());
    }
    report.faults().forEach(this::fault);
    report.ladder().forEach(this::step);
    table("in dense hour", report.inDenseHour());
    table("second mix", report.secondMixByQuery());
    fetching(report.fetching());
    line(
        "p99 of each 5 s: %s",
        report.steadiness().each().stream().map(p99 -> format("%.0f", p99)).collect(joining(" ")));
    cache(report.timed().cache());
    report.timed().activity().forEach(role -> line("%s", ActivityText.of(role)));
    report.surges().forEach(this::surgeDetails);
    Report.CatchUp catchUp = report.catchUp();
    if (catchUp != null) {
      part("writers stopped", catchUp.stopped());
      part("backlog clearing", catchUp.clearing());
      part("afterwards", catchUp.after());
    }
    if (!hasRoomForQueries()) {
      table("ms", report.byQuery());
    }
  }

  private void fetching(Fetching its) {
    if (its.parts().stream().anyMatch(part -> part.fetched().count() > 0)) {
      table("cached", its.cached());
      table("fetched", its.fetched());
      line("fetched for queries, a second: %d requests, %d MB", its.requests(), its.megabytes());
      if (its.workingSetMegabytes() > 0) {
        line("working set of all stores: %d MB", its.workingSetMegabytes());
      }
      its.parts().forEach(this::outcomes);
    }
  }

  private void outcomes(Fetching.Part part) {
    line(
        "in %s: %d cached, p50 %.1f p99 %.1f; %d fetched, p50 %.0f p99 %.0f; refused %s, timed out %s, failed %s",
        part.name(),
        part.cached().count(),
        part.cached().p50(),
        part.cached().p99(),
        part.fetched().count(),
        part.fetched().p50(),
        part.fetched().p99(),
        part.refused(),
        part.timedOut(),
        part.failed());
  }

  /** Otherwise the summary would pass 2,000 characters. */
  private boolean hasRoomForQueries() {
    return report.surges().isEmpty()
        && report.catchUp() == null
        && report.byQuery().size() <= MOST_QUERIES;
  }

  private void essentials() {
    Report.Phase timed = report.timed();
    line(
        "%n== %s, seed %s, profile %s ==",
        report.settings().get("run"),
        report.settings().get("seed"),
        report.settings().get("profile"));
    header("ms");
    if (hasRoomForQueries()) {
      report.byQuery().forEach(this::row);
    }
    row("all", timed.latency());
    row("near replace", report.aroundReplaces());
    row("send lag", timed.sendLag());
    if (report.pushWait().count() > 0) {
      row("push ack", report.pushWait());
    }
    Report.Steadiness steadiness = report.steadiness();
    line(
        "p99 of 5 s: median %.1f, worst %.1f, at live rewrites %.1f",
        steadiness.median(), steadiness.worst(), steadiness.worstNearLiveRewrite());
    line(
        "events %d/s; visible ms p50 %.0f p99 %.0f, oldest missing %.0f; committed ms max %.0f",
        timed.eventsPerSecond(),
        timed.visibleP50(),
        timed.visibleP99(),
        timed.visibleMax(),
        report.commitDelay().max());
    replaces();
    sizes();
    line("CPU s/MiB: %s", usage(timed));
    cluster(timed);
    line("%s", ActivityText.rates(timed.activity()));
    line("%s", ActivityText.working(timed.activity()));
    routerLosses();
    catchUp();
    secondMix();
    surges();
    ladder();
    line("checked %d, wrong %d; %s", report.checked(), report.wrong(), marks(timed));
    line(
        "run counts: %s",
        report.counts() ? "yes" : "no: " + String.join("; ", report.faultsOfRun()));
    line("capacity_qps %d%s", report.capacity(), report.ladder().isEmpty() ? " (no ladder)" : "");
    line("p99_ms %.3f at %d queries/s", timed.latency().p99(), timed.rate());
  }

  private void routerLosses() {
    Report.RouterLosses losses = report.routerLosses();
    if (losses == null) {
      return;
    }
    for (Report.RouterLoss loss : losses.each()) {
      line(
          "router %s was out from %.1f s, %s: %d queries lost with it, %d sent on to another",
          loss.router(),
          loss.atSeconds(),
          loss.seconds() < 0 ? "to the end" : format("for %.1f s", loss.seconds()),
          loss.lost(),
          loss.resent());
    }
    line(
        "without those lost: p50 %.2f ms, p99 %.2f ms, failed %d",
        losses.others().p50(), losses.others().p99(), losses.othersFailed());
  }

  private void sizes() {
    Report.History history = report.history();
    line(
        "%d rows in %d segments; history loaded at %.2f M rows/s",
        report.storage().rows(),
        report.storage().segments(),
        history.rows() / history.seconds() / 1e6);
    Report.Disk disk = report.disk();
    if (disk.stores() == 0) {
      line("bytes a row: segments %.1f", disk.segments());
      return;
    }
    line(
        "bytes a row: segments %.1f; objects %.1f, peak %.1f (%.2fx); stores %.1f, peak %.1f (%.2fx)",
        disk.segments(),
        disk.objects(),
        disk.peakObjects(),
        disk.peakObjects() / disk.segments(),
        disk.stores(),
        disk.peakStores(),
        disk.peakStores() / disk.stores());
    Report.Rewriting rewriting = report.rewriting();
    if (rewriting.fetched() > 0) {
      line(
          "bytes an event: stores fetched %.0f; workers wrote %.0f, merging appends %.0f and runs %.0f",
          rewriting.fetched(), rewriting.written(), rewriting.ofAppends(), rewriting.ofRuns());
    }
    Report.Balance balance = report.balance();
    if (balance.stores() > 2) {
      line(
          "busiest of %d stores / mean: CPU %.2f, cached %.2f, fresh %.2f (%.0f bytes an event in all)",
          balance.stores(),
          balance.cpu(),
          balance.cachedBytes(),
          balance.freshBytes(),
          balance.freshBytesPerEvent());
    }
  }

  private void catchUp() {
    Report.CatchUp its = report.catchUp();
    if (its != null) {
      line(
          "backlog of %d events: s from restart to ready %.1f, reading %.1f, cleared %.1f; %d events/s, p99 %.1f ms",
          its.events(),
          its.readySeconds(),
          its.readingSeconds(),
          its.clearedSeconds(),
          its.eventsPerSecond(),
          its.clearing().latency().p99());
    }
  }

  private void part(String name, Report.Phase part) {
    line(
        "%s, %.0f s: p50 %.2f p99 %.1f max %.0f ms, %s",
        name,
        part.seconds(),
        part.latency().p50(),
        part.latency().p99(),
        part.latency().max(),
        marks(part));
  }

  private void secondMix() {
    Report.Phase second = report.secondMix();
    if (second != null) {
      line(
          "second mix: p50 %.2f p99 %.2f ms, %d failed, %.2f ms CPU a query",
          second.latency().p50(),
          second.latency().p99(),
          second.failed(),
          cpuMillisPerQuery(second));
    }
  }

  private void surges() {
    if (!report.surges().isEmpty()) {
      line(
          "surge        served cap%%    p99    429s   p99 t/out  fail events/s cap%% visible recover");
    }
    for (Report.Surge surge : report.surges()) {
      Report.Traffic queries = surge.queries();
      line(
          "%-12s %6d %4s %6.1f %7d %5.0f %5d %5d %8d %4s %7.0f %s",
          surge.name(),
          queries.served(),
          percent(surge.queryShare()),
          queries.answers().p99(),
          queries.refusals().count(),
          queries.refusals().p99(),
          queries.timedOut(),
          queries.failed(),
          surge.events(),
          percent(surge.eventShare()),
          surge.visibleMax(),
          surge.recoverySeconds() < 0 ? "never" : surge.recoverySeconds() + " s");
    }
  }

  private static String percent(double share) {
    return share == 0 ? "-" : format("%.0f", 100 * share);
  }

  private void surgeDetails(Report.Surge surge) {
    line(
        "%s lasted %.1f s, and its worst second had a p99 of %.0f ms",
        surge.name(), surge.seconds(), surge.worstSecondP99());
    traffic(
        format("%s, queries (usual p99 %.1f ms)", surge.name(), surge.usualP99()), surge.queries());
    traffic(surge.name() + ", other queries", surge.others());
    traffic(surge.name() + ", pushes of " + Filler.BATCH_ROWS + " rows", surge.pushes());
  }

  private void traffic(String name, Report.Traffic its) {
    if (its.sent() + its.answers().count() > 0) {
      line(
          "%s: sent %d/s (lag p99 %.0f ms), served %d/s, p50 %.1f p99 %.1f ms; refused %d, p50 %.1f p99 %.1f ms; timed out %d, failed %d, marked %d",
          name,
          its.sent(),
          its.sendLag().p99(),
          its.served(),
          its.answers().p50(),
          its.answers().p99(),
          its.refusals().count(),
          its.refusals().p50(),
          its.refusals().p99(),
          its.timedOut(),
          its.failed(),
          its.marked());
    }
  }

  /** Of routers and stores, with what they spend on fresh rows. */
  private static double cpuMillisPerQuery(Report.Phase phase) {
    double seconds =
        Stream.of("router", "store")
            .mapToDouble(
                role -> phase.usage().getOrDefault(role, Resources.Usage.NONE).cpuSeconds())
            .sum();
    return 1e3 * seconds / Math.max(1, phase.latency().count());
  }

  private static String outcome(Report.Replace turn) {
    if (turn.skipped()) {
      return "skipped";
    } else if (turn.error() != null) {
      return "FAILED " + turn.error();
    } else if (turn.rows() < 0) {
      return format("%.2f s", turn.seconds());
    }
    return format(
        "%.2f s, %d rows, %d rows a CPU second, %d upgraded in %d tasks, %d carried",
        turn.seconds(),
        turn.rows(),
        turn.rowsPerCpuSecond(),
        turn.upgraded(),
        turn.upgradedTasks(),
        turn.carried());
  }

  private void replaces() {
    List<Report.Replace> all = report.replaces();
    line(
        "replaces %d (skipped %d, failed %d), upgraded %d, carried %d; longest s: %s",
        all.size(),
        sum(turn -> turn.skipped() ? 1 : 0),
        sum(turn -> turn.error() == null ? 0 : 1),
        sum(Report.Replace::upgraded),
        sum(Report.Replace::carried),
        all.stream()
            .map(Report.Replace::kind)
            .distinct()
            .map(this::longest)
            .collect(joining(", ")));
  }

  private String longest(String kind) {
    return format(
        "%s %.1f",
        kind,
        report.replaces().stream()
            .filter(turn -> turn.kind().equals(kind))
            .mapToDouble(Report.Replace::seconds)
            .max()
            .orElse(0));
  }

  private long sum(ToLongFunction<Report.Replace> figure) {
    return report.replaces().stream().mapToLong(figure).filter(known -> known > 0).sum();
  }

  private void fault(Report.Fault fault) {
    Report.Phase after = fault.after();
    line(
        "at %5.0f s: %s %s: p99 %.1f max %.0f ms, %s; commit gap %d ms, read again %d ms",
        fault.atSeconds(),
        fault.action(),
        fault.node(),
        after.latency().p99(),
        after.latency().max(),
        marks(after),
        fault.commitGapMillis(),
        fault.readAgainMillis());
  }

  private void step(Report.Phase step) {
    line(
        "step %d q/s: served %d, send lag p99 %.1f, p50 %.2f p99 %.2f p99.9 %.1f ms, %s, visible p99 %.0f ms, events %d/s; %s",
        step.rate(),
        step.servedPerSecond(),
        step.sendLag().p99(),
        step.latency().p50(),
        step.latency().p99(),
        step.latency().p999(),
        marks(step),
        step.visibleP99(),
        step.eventsPerSecond(),
        usage(step));
    cache(step.cache());
    line("%s", ActivityText.rates(step.activity()));
  }

  private void cluster(Report.Phase phase) {
    Resources.Usage used = Resources.ofCluster(phase.usage());
    if (used.processes() > 0) {
      line(
          "cluster: %.1f cores, %.1f GiB, %.2f ms CPU a query",
          used.cpuSeconds() / phase.seconds(), used.memoryMiB() / 1024.0, cpuMillisPerQuery(phase));
    }
  }

  private void cache(CacheUse use) {
    if (use.hits() + use.misses() > 0) {
      line(
          "result cache: %.1f%% of %d lookups hit, sparing %.1f%% of segment reads; %d MiB",
          use.hitPercent(), use.hits() + use.misses(), use.sparedPercent(), use.mib());
    }
  }

  /** Each step's rate and p99, and what went wrong at it. */
  private void ladder() {
    if (!report.ladder().isEmpty()) {
      line("ladder p99: %s", report.ladder().stream().map(ReportText::rung).collect(joining(", ")));
    }
  }

  private static String rung(Report.Phase step) {
    String rung = format("%d %.1f", step.rate(), step.latency().p99());
    return step.latency().p99() < Verdict.CAPACITY_P99_MILLIS
        ? rung
        : format("%s (served %d, lag %.0f)", rung, step.servedPerSecond(), step.sendLag().p99());
  }

  private static String marks(Report.Phase phase) {
    return format(
        "refused %d, failed %d, stale %d, partial %d, lagging %d, late %d",
        phase.refused(),
        phase.failed() - phase.refused(),
        phase.stale(),
        phase.partial(),
        phase.lagging(),
        phase.late());
  }

  private static String usage(Report.Phase phase) {
    return phase.usage().entrySet().stream()
        .map(e ->
            format("%s %.0f/%d", e.getKey(), e.getValue().cpuSeconds(), e.getValue().memoryMiB()))
        .collect(joining(", "));
  }

  private void table(String title, Map<String, Latency> rows) {
    if (!rows.isEmpty()) {
      header(title);
      rows.forEach(this::row);
    }
  }

  private void header(String title) {
    line("%-13s %7s %6s %7s %6s %5s", title, "count", "p50", "p99", "p99.9", "max");
  }

  private void row(String name, Latency its) {
    line(
        "%-13s %7d %6.2f %7.2f %6.1f %5.0f",
        name, its.count(), its.p50(), its.p99(), its.p999(), its.max());
  }

  @FormatMethod
  private void line(String pattern, @Nullable Object... values) {
    text.append(format(pattern, values)).append('\n');
  }

  @FormatMethod
  private static String format(String pattern, @Nullable Object... values) {
    return String.format(Locale.ROOT, pattern, values);
  }
}
