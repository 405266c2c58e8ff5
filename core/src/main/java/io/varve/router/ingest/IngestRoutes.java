package io.varve.router.ingest;

import io.varve.base.Clock;
import io.varve.cluster.RoleCalls;
import io.varve.cluster.api.WriterApi;
import io.varve.cluster.link.MetaClient;
import io.varve.cluster.node.NodeContext;
import io.varve.http.Access;
import io.varve.http.HttpResponse;
import io.varve.http.HttpRoutes;
import io.varve.input.ReadingDigest;
import io.varve.timeline.Node;
import io.varve.timeline.Timeline;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Adds the append and stream endpoints to a router. */
public final class IngestRoutes {
  private static final String STREAMS = "/v1/tables/{table}/streams";
  private static final String STREAM = STREAMS + "/{stream}";

  private IngestRoutes() {}

  /**
   * Serves them, and gives the way in which they append.
   *
   * @param observe ends when this router's queries see a commit, so a client reads what it wrote
   * @param serving gives the timeline that those read
   */
  public static Appends register(
      NodeContext node,
      MetaClient meta,
      LongFunction<CompletableFuture<Void>> observe,
      Supplier<@Nullable Timeline> serving) {
    HttpRoutes routes = node.routes();
    AppendForwarder appends = new AppendForwarder(node.rpc(), meta, meta.feed(), Clock.SYSTEM);
    Function<WriterApi.Appended, CompletableFuture<WriterApi.Appended>> seen =
        ack -> observe.apply(ack.commit()).thenApply(_ -> ack);
    routes.addUpload(
        "POST",
        WriterApi.APPEND_PATH,
        Access.WRITE,
        head -> {
          appends.expect(head.path("table"), head.declaredBytes());
          return request ->
              appends
                  .forward(
                      WriterApi.Append.of(request, node.identity().protocols().finalized()),
                      request.header(ReadingDigest.HEADER),
                      request.abandoned())
                  .thenCompose(seen)
                  .thenApply(HttpResponse::json);
        });

    StreamEndpoints streams =
        new StreamEndpoints(
            meta, node.streamKeys(), new StreamStatusReader(meta, node.rpc(), observe, serving));
    routes.add("GET", "/v1/streams", Access.READ, streams::listAll);
    routes.add("GET", STREAMS, Access.READ, streams::list);
    routes.add("GET", STREAM, Access.READ, streams::get);
    routes.add("PUT", STREAM, Access.ADMIN, streams::put);
    var samples =
        new TopicSamples(node.streamKeys(), new RoleCalls(Node.WRITER, meta.feed(), node.rpc()));
    routes.add("POST", "/console/topic-sample", Access.ADMIN, samples::take);
    routes.addWithoutBody("DELETE", STREAM, Access.ADMIN, streams::delete);
    RejectedActions rejected = new RejectedActions(meta, node.rpc(), observe);
    routes.addWithoutBody(
        "POST",
        STREAM + "/rejected/replay?ignoreReplaces&ignoreMoves",
        Access.ADMIN,
        rejected::replay);
    routes.addWithoutBody("DELETE", STREAM + "/rejected?through", Access.ADMIN, rejected::discard);
    routes.add("POST", STREAM + "/reset", Access.ADMIN, streams::reset);
    routes.add(
        "GET",
        STREAM + "/rejected?limit&skip",
        Access.READ,
        new RejectedListing(meta, node.objects())::get);
    return (append, abandoned) -> appends.forward(append, abandoned).thenCompose(seen);
  }
}
