package io.varve.router.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.base.VirtualLoop;
import io.varve.cluster.link.MemoryMetadata;
import io.varve.cluster.metadata.MetaApi;
import io.varve.cluster.metadata.Metadata;
import io.varve.http.Access;
import io.varve.http.Grant;
import io.varve.http.HttpRequest;
import io.varve.timeline.NamedSnapshot;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A router that has just lost its quorum, in virtual time. */
final class SnapshotRoutesTest {
  private static final Duration UNTIL_STORAGE_ANSWERS = Duration.ofMillis(2_500);
  private static final NamedSnapshot.All STORED =
      new NamedSnapshot.All(List.of(new NamedSnapshot("taken", 1, 0, null)));

  private final VirtualLoop loop = new VirtualLoop();

  @ParameterizedTest
  @CsvSource({"new, true", "taken, true", "new, false"})
  void aSnapshotIsRefusedWithinTenSeconds(String name, boolean caughtUp) {
    var catalog = new CatalogLink(withoutQuorum(), new MemoryMetadata(loop), null);
    var request =
        new HttpRequest(
            Map.of("name", name),
            Map.of(),
            Map.of(),
            ("{\"caughtUp\": " + caughtUp + "}").getBytes(UTF_8),
            new Grant("someone", Access.WRITE, null),
            new CompletableFuture<>());

    CompletableFuture<?> answer = new SnapshotRoutes(catalog, null).put(request);
    loop.run(10_000);

    assertThat(answer).as("the answer after 10 s").isCompletedExceptionally();
    assertThat(VarveException.of(answer.exceptionNow()).code()).isEqualTo(ErrorCode.NO_QUORUM);
  }

  /** Object storage gives the list of snapshots. Every other call runs out of time. */
  private Metadata withoutQuorum() {
    InvocationHandler calls =
        (proxy, method, arguments) -> {
          if (method.isDefault()) {
            return InvocationHandler.invokeDefault(proxy, method, arguments);
          }
          var reply = new CompletableFuture<Object>();
          if (method.getName().equals("snapshots")) {
            loop.schedule(UNTIL_STORAGE_ANSWERS, () -> reply.complete(STORED));
          } else {
            var failure = new VarveException(ErrorCode.NO_QUORUM, "No replica leads");
            loop.schedule(MetaApi.RETRY_FOR, () -> reply.completeExceptionally(failure));
          }
          return reply;
        };
    return (Metadata)
        Proxy.newProxyInstance(
            Metadata.class.getClassLoader(), new Class<?>[] {Metadata.class}, calls);
  }
}
