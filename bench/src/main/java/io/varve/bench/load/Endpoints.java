package io.varve.bench.load;

import io.varve.base.Mappers;
import io.varve.bench.rig.VarveClient;
import io.varve.bench.rig.VarveClient.Reply;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Nodes that can each take the same requests, and the retries that a careful client makes. */
public final class Endpoints {
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final Duration RETRY_GAP = Duration.ofMillis(50);
  private static final Set<Integer> TRY_AGAIN = Set.of(429, 503, 504);

  private final List<URI> nodes;
  private final Set<URI> avoided = ConcurrentHashMap.newKeySet();
  private final List<VarveClient> clients;
  private final AtomicInteger current;

  /** Uses the node at position {@code first} until it fails, then the next, and so on. */
  public Endpoints(List<URI> nodes, int first, Duration timeout) {
    this.nodes = nodes;
    this.clients = nodes.stream().map(node -> new VarveClient(node, timeout)).toList();
    this.current = new AtomicInteger(first);
  }

  /** Passes over a node while another is in service, or stops doing so. */
  void setInService(URI node, boolean inService) {
    if (inService) {
      avoided.remove(node);
    } else {
      avoided.add(node);
    }
  }

  /** Sends a request that is safe to repeat until it succeeds; fails if it is refused for good. */
  public Reply call(Function<VarveClient, Reply> request) {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (true) {
      boolean last = System.nanoTime() - deadline > 0;
      try {
        Reply reply = once(request);
        if (last || !TRY_AGAIN.contains(reply.status())) {
          return reply.orThrow();
        }
      } catch (UncheckedIOException e) {
        if (last) {
          throw e;
        }
      }
      LockSupport.parkNanos(RETRY_GAP.toNanos());
    }
  }

  /** Sends a request once. After a failure, the next request goes to the next node. */
  public Reply once(Function<VarveClient, Reply> request) {
    int position = current.updateAndGet(this::firstInService);
    boolean healthy = false;
    try {
      Reply reply = request.apply(clients.get(position % clients.size()));
      healthy = !TRY_AGAIN.contains(reply.status());
      return reply;
    } finally {
      if (!healthy) {
        current.compareAndSet(position, position + 1);
      }
    }
  }

  public Reply get(String path) {
    return call(client -> client.send("GET", path, ""));
  }

  public Reply post(String path, Object body) {
    String json = Mappers.JSON.writeValueAsString(body);
    return call(client -> client.send("POST", path, json));
  }

  private int firstInService(int from) {
    return IntStream.range(from, from + nodes.size())
        .filter(position -> !avoided.contains(nodes.get(position % nodes.size())))
        .findFirst()
        .orElse(from);
  }
}
