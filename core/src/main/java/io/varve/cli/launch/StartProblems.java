package io.varve.cli.launch;

import io.varve.cluster.node.Role;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/** Finds what to tell someone who waits for a cluster that is slow to start. */
final class StartProblems {
  /** Every start has problems for a moment, such as no leader. */
  static final Duration PERIOD = Duration.ofSeconds(10);

  private final Supplier<Optional<String>> status;
  private long askedNanos;
  private String told = "";

  StartProblems(Supplier<Optional<String>> status, long nowNanos) {
    this.status = status;
    this.askedNanos = nowNanos;
  }

  /** What the first router says is wrong, if there is one and it answers. */
  static Optional<String> of(ClusterFile cluster) {
    return cluster.nodes(Role.ROUTER).stream()
        .findFirst()
        .flatMap(router -> new HealthProbe(cluster).problem(router));
  }

  /** The cluster's problem, if it is time to ask and the problem has changed. */
  Optional<String> news(long nowNanos) {
    if (nowNanos - askedNanos < PERIOD.toNanos()) {
      return Optional.empty();
    }
    askedNanos = nowNanos;
    Optional<String> news = status.get().filter(problem -> !problem.equals(told));
    told = news.orElse(told);
    return news;
  }
}
