package io.varve.router.api;

import io.varve.cluster.link.MetaClient;
import io.varve.cluster.node.NodeContext;
import io.varve.cluster.streams.UnreadRecords;
import io.varve.router.scatter.QueryRunner;

/** Adds this package's endpoints to a router. */
public final class ApiRoutes {
  private ApiRoutes() {}

  public static void install(
      NodeContext node, MetaClient meta, QueryRunner queries, UnreadRecords unread) {
    SampleRoutes.install(node.routes());
    var catalog = new CatalogLink(meta, meta.feed(), queries);
    var firstTries = new FirstTries(catalog);
    new TableRoutes(catalog).addTo(node.routes());
    new TimelineRoutes(catalog, node.identity()).addTo(node.routes());
    new JobRoutes(catalog).addTo(node.routes());
    new BackfillRoutes(
            catalog,
            firstTries,
            unread,
            node.config().lake(),
            meta.session(),
            node.objects(),
            node.identity().protocols())
        .addTo(node.routes());
    new FileRoutes(catalog, node.identity().protocols()).addTo(node.routes());
    new HistoryRoutes(catalog, meta).addTo(node.routes());
    new SnapshotRoutes(catalog, unread).addTo(node.routes());
    new ReplaceRoutes(
            catalog, firstTries, new Arrivals(catalog, unread, node.identity().protocols()))
        .addTo(node.routes());
    new PartRoutes(
            catalog,
            meta.session(),
            new PartForwarder(meta.feed(), node.rpc()),
            node.identity().protocols())
        .addTo(node.routes());
    new StatusRoutes(meta::status, meta.feed()).addTo(node.routes());
    new LayoutRoutes(catalog, node.rpc()).addTo(node.routes());
    new AdminRoutes(catalog).addTo(node.routes());
  }
}
