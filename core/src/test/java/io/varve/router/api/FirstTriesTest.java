package io.varve.router.api;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.VirtualLoop;
import io.varve.cluster.link.MemoryMetadata;
import io.varve.cluster.metadata.Metadata;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.RequestKey;
import java.lang.reflect.Proxy;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class FirstTriesTest {
  private static final RequestKey KEY = new RequestKey(RequestKey.Kind.LOCK, 1, 2);

  private final MemoryMetadata meta = new MemoryMetadata(new VirtualLoop());
  private final BlockingQueue<Object> logged = new LinkedBlockingQueue<>();
  private final FirstTries router = new FirstTries(new CatalogLink(recording(), meta, null));

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  @Timeout(60)
  void theCatalogFirstHearsWhenAnUnloggedTryCame(boolean repeated) throws InterruptedException {
    meta.apply(new Command.Tick());
    var told = new Command.RecallRequest(KEY, meta.current().commit(), null);
    meta.setQuorum(false);
    assertThat(send()).isCompletedExceptionally();
    meta.apply(new Command.Tick());
    meta.setQuorum(true);

    if (repeated) {
      send().join();
    }

    assertThat(logged.take()).isEqualTo(told);
  }

  private CompletableFuture<Long> send() {
    return router.once(KEY, null, _ -> completedFuture(0L), commit -> commit);
  }

  private Metadata recording() {
    return (Metadata)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Metadata.class},
            (_, _, arguments) ->
                meta.submit((Command) arguments[0])
                    .thenApply(outcome -> {
                      logged.add(arguments[0]);
                      return outcome;
                    }));
  }
}
