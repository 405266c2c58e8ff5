package io.varve.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.base.Interval;
import io.varve.base.Mappers;
import io.varve.bench.check.Ledger;
import io.varve.bench.check.Receipt;
import io.varve.bench.rig.VarveClient.Reply;
import io.varve.bench.workload.Dimension;
import io.varve.bench.workload.Events;
import io.varve.bench.workload.Layout;
import io.varve.bench.workload.Query;
import io.varve.bench.workload.Sql;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Asks the queries that are checked exactly: one probe key at a time, and the final totals. */
final class Prober {
  /** An answer and how it came. */
  record Asked(Receipt receipt, byte[] body) {}

  /** Random, so that probes do not fall in step with the cluster's own timers. */
  private static final Duration MAX_GAP = Duration.ofMillis(200);

  /** One probe query in this many covers all of history, and the others the recent hours. */
  private static final int WHOLE_ONE_IN = 10;

  private static final Duration TOTALS_TIMEOUT = Duration.ofMinutes(5);

  private final Ledger ledger;
  private final Events events;
  private final RunClock clock;
  private final Endpoints quick;
  private final Endpoints patient;
  private volatile boolean onlyRecent;

  Prober(Ledger ledger, RunClock clock, List<URI> routers) {
    this.ledger = ledger;
    this.events = ledger.events();
    this.clock = clock;
    this.quick = new Endpoints(routers, 0, QueryDriver.TIMEOUT);
    this.patient = new Endpoints(routers, 0, TOTALS_TIMEOUT);
  }

  /** Probes until the crew stops. */
  void run(Crew crew, SplittableRandom random) {
    while (crew.rest(Duration.ofNanos(random.nextLong(MAX_GAP.toNanos())))) {
      Interval hours = events.span(clock.now());
      if (random.nextInt(WHOLE_ONE_IN) != 0 || onlyRecent) {
        hours = new Interval(hours.end() - (Events.RECENT_HOURS + 1) * Layout.HOUR, hours.end());
      }
      probe(random.nextInt(Dimension.PROBE_KEYS), hours);
    }
  }

  void setInService(URI router, boolean inService) {
    quick.setInService(router, inService);
    patient.setInService(router, inService);
  }

  void keepToRecentHours() {
    onlyRecent = true;
  }

  void probe(int nthKey, Interval hours) {
    int key = events.probeKey(nthKey);
    Asked asked = ask(quick, Sql.probes(events.workload(), key, hours), Map.of());
    ledger.addProbes(key, hours, asked.receipt(), asked.body());
  }

  /** Counts the batches of filler. */
  void countFiller() {
    Asked asked = ask(quick, Sql.filler(events.workload(), events.probeKey(0)), Map.of());
    if (!asked.receipt().failed()) {
      ledger
          .filler()
          .counted(asked.receipt(), Mappers.JSON.readTree(asked.body()).path(0).path("n").asLong());
    }
  }

  /** Asks a dashboard's query, and waits for its answer. */
  void ask(Query query) {
    Asked asked = ask(quick, query.sql(events.workload()), Map.of());
    ledger.add(query, asked.receipt(), asked.body());
  }

  /** How many rows are committed, or -1 if the target does not say just now. */
  long committedRows() {
    String sql = "SELECT COUNT(*) AS n FROM " + events.workload().table();
    Asked asked = ask(patient, sql, Map.of("live", false));
    return asked.receipt().failed()
        ? -1
        : Mappers.JSON.readTree(asked.body()).path(0).path("n").asLong(0);
  }

  Asked totals() {
    Map<String, ?> context = Map.of("live", false, "timeout", TOTALS_TIMEOUT.toMillis());
    return ask(patient, Sql.totals(events), context);
  }

  private Asked ask(Endpoints routers, String sql, Map<String, ?> context) {
    long sent = clock.now();
    try {
      Reply reply = routers.once(client -> client.sql(sql, context));
      String error = reply.ok() ? null : reply.status() + " " + reply.body();
      return new Asked(
          new Receipt(
              sent,
              sent,
              clock.now(),
              error,
              reply.commit(),
              reply.stale(),
              reply.partial(),
              ledger.sent(),
              false,
              reply.lagging(),
              Receipt.ageOf(reply.age())),
          reply.body().getBytes(UTF_8));
    } catch (UncheckedIOException e) {
      return new Asked(
          new Receipt(sent, sent, clock.now(), e.toString(), -1, false, false, 0), new byte[0]);
    }
  }
}
