package io.varve.router.ingest;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.RoleCalls;
import io.varve.cluster.api.WriterApi;
import io.varve.cluster.node.StreamKeys;
import io.varve.http.HttpRequest;
import io.varve.http.HttpResponse;
import io.varve.timeline.Node;
import io.varve.timeline.StreamSpec;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Has a writer sample the topic that the body of a stream's PUT names, since only writers reach
 * Kafka.
 */
record TopicSamples(StreamKeys keys, RoleCalls writers) {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  CompletableFuture<HttpResponse> take(HttpRequest request) {
    StreamSpec spec = keys.seal(request.json(StreamRequests.Put.class).toSpec());
    if (spec.registry() != null) {
      throw VarveException.badInput("Only a topic of JSON can be sampled");
    }
    Node writer =
        writers.candidates().stream()
            .filter(node -> node.protocol() >= 6)
            .findFirst()
            .orElseThrow(() ->
                new VarveException(ErrorCode.UNAVAILABLE, "No writer of this release is running"));
    return writers.call(writer, WriterApi.SAMPLE, spec, TIMEOUT).thenApply(HttpResponse::json);
  }
}
