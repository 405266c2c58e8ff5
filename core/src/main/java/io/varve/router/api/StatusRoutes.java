package io.varve.router.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.Version;
import io.varve.cluster.metadata.MetaStatus;
import io.varve.cluster.metadata.TimelineFeed;
import io.varve.cluster.node.Role;
import io.varve.http.Access;
import io.varve.http.HttpResponse;
import io.varve.http.HttpRoutes;
import io.varve.timeline.Node;
import io.varve.timeline.Timeline;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Tells how the cluster is, with or without quorum. */
record StatusRoutes(Supplier<CompletableFuture<MetaStatus>> replicas, TimelineFeed feed) {
  /** Druid's clients choose their SQL by its version, so they get the one that ours follows. */
  private static final String DRUID_DIALECT = "33.0.0";

  private record Status(
      boolean quorum,
      @Nullable String leader,
      long commit,
      long pendingSegments,
      @Nullable Boolean finalized,
      List<NodeView> nodes,
      List<NodeView> stopped,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String problem) {}

  @JsonInclude(JsonInclude.Include.NON_NULL)
  private record NodeView(
      String name,
      String role,
      boolean alive,
      @Nullable String zone,
      @Nullable String version,
      @Nullable String http,
      @Nullable Boolean draining,
      @Nullable String problem) {
    static NodeView of(Node node, boolean alive, @Nullable String problem) {
      return new NodeView(
          node.name(),
          node.role(),
          alive,
          node.zone(),
          node.version(),
          node.http(),
          node.draining(),
          problem);
    }

    static NodeView of(MetaStatus.Replica replica) {
      return new NodeView(
          replica.name(),
          Role.META.label(),
          replica.alive(),
          replica.zone(),
          replica.version(),
          null,
          null,
          replica.problem());
    }
  }

  private record DruidStatus(String version, String varveVersion, List<String> modules) {}

  void addTo(HttpRoutes routes) {
    routes.add(
        "GET",
        "/v1/status",
        Access.READ,
        _ -> replicas.get().thenApplyAsync(this::status, CatalogLink.SLOW));
    routes.add(
        "GET",
        "/status",
        Access.TENANT,
        _ ->
            completedFuture(
                HttpResponse.json(new DruidStatus(DRUID_DIALECT, Version.CURRENT, List.of()))));
    routes.add("GET", "/status/health", Access.OPEN, _ -> completedFuture(HttpResponse.json(true)));
  }

  private HttpResponse status(MetaStatus meta) {
    Timeline timeline = Objects.requireNonNullElse(feed.current(), Timeline.EMPTY);
    Map<String, NodeView> nodes = new TreeMap<>();
    meta.lost().forEach(node -> nodes.put(node.name(), NodeView.of(node, false, null)));
    timeline
        .nodes()
        .forEach(node -> nodes.put(node.name(), NodeView.of(node, true, meta.reportOf(node))));
    meta.replicas().forEach(replica -> nodes.put(replica.name(), NodeView.of(replica)));
    return HttpResponse.json(
        new Status(
            meta.quorum(),
            meta.leader(),
            timeline.commit(),
            timeline.pendingSegments(),
            meta.quorum() ? meta.finalized() >= meta.newestProtocol(timeline.nodes()) : null,
            List.copyOf(nodes.values()),
            meta.stopped().stream()
                .filter(node -> !nodes.containsKey(node.name()))
                .map(node ->
                    new NodeView(
                        node.name(),
                        node.role(),
                        false,
                        node.zone(),
                        node.version(),
                        node.http(),
                        null,
                        null))
                .toList(),
            Problems.of(meta, timeline)));
  }
}
