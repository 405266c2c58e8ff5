package io.varve.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.node.NodeServer;
import io.varve.http.Access;
import io.varve.http.HttpResponse;
import io.varve.http.HttpRoutes;
import io.varve.http.HttpServer;
import io.varve.http.Tokens;
import io.varve.meta.recovery.Follower;
import io.varve.transport.Transport;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** {@code restore --follow}: runs a follower's rounds, and serves its metrics. */
final class Following {
  private static final Logger LOG = LoggerFactory.getLogger(Following.class);
  private static final Pattern ADDRESS = Pattern.compile("(.+):([0-9]{1,5})");
  private static final int BODY_BYTES = 1 << 20;

  @Option(
      names = "--follow",
      description = "With --to, keep a standby there until `promote` makes it a cluster.")
  boolean follow;

  @Option(
      names = "--from",
      paramLabel = "LOCATION",
      description = "With --follow, the original's object storage, in place of --dir or --config.")
  @Nullable String from;

  @Option(
      names = "--every",
      paramLabel = "SECONDS",
      description = "With --follow, how often to copy. Default: 5.")
  @Nullable Integer everySeconds;

  @Option(
      names = "--metrics",
      paramLabel = "HOST:PORT",
      description = "With --follow, where to serve /metrics.")
  @Nullable String address;

  private final PrometheusMeterRegistry metrics =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

  void check() {
    if (!follow && (from != null || everySeconds != null || address != null)) {
      throw VarveException.badInput("--from, --every and --metrics need --follow");
    } else if (everySeconds != null && everySeconds < 1) {
      throw VarveException.badInput("--every must be 1 or more");
    }
  }

  /** Ends only by throwing, once the standby can no longer follow. */
  void run(Follower follower) {
    Gauge.builder("varve.standby.lag", follower::lagSeconds)
        .baseUnit("seconds")
        .description("The standby has all that the original acknowledged so long ago")
        .register(metrics);
    Counter failures = metrics.counter("varve.standby.failed.rounds");
    Duration every = Duration.ofSeconds(everySeconds == null ? 5 : everySeconds);
    try (Transport transport = new Transport(1);
        var _ = address == null ? null : serve(transport, address)) {
      for (boolean level = false; ; ) {
        long next = System.nanoTime() + every.toNanos();
        try {
          follower.round();
          if (!level) {
            LOG.info("The standby has commit {}, and follows", follower.commit());
          }
          level = true;
        } catch (VarveException e) {
          if (e.code() == ErrorCode.CONFLICT) {
            throw e;
          }
          level = false;
          failures.increment();
          LOG.warn("The standby stays at commit {}: {}", follower.commit(), e.getMessage());
        }
        while (next - System.nanoTime() > 0) {
          LockSupport.parkNanos(next - System.nanoTime());
        }
      }
    }
  }

  private HttpServer serve(Transport transport, String address) {
    Matcher parts = ADDRESS.matcher(address);
    if (!parts.matches() || Integer.parseInt(parts.group(2)) > 65_535) {
      throw VarveException.badInput("--metrics takes HOST:PORT");
    }
    var routes = new HttpRoutes();
    routes.add(
        "GET",
        "/metrics",
        Access.OPEN,
        _ ->
            completedFuture(
                HttpResponse.of(
                    200, NodeServer.PROMETHEUS_TEXT, metrics.scrape().getBytes(UTF_8))));
    routes.markComplete();
    int port = Integer.parseInt(parts.group(2));
    var options =
        new HttpServer.Options(parts.group(1), port, Tokens.NONE, null, BODY_BYTES, BODY_BYTES);
    return new HttpServer(transport, routes, options, metrics);
  }
}
