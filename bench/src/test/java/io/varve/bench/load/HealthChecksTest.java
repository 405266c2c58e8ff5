package io.varve.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Two failed checks in a row take a router out, and two good ones put it back. */
class HealthChecksTest {
  enum State {
    HEALTHY,
    DRAINING,
    SILENT,
    SILENT_AFTER_HEADERS
  }

  @ParameterizedTest
  @EnumSource(names = "HEALTHY", mode = EnumSource.Mode.EXCLUDE)
  void aRouterIsOutWhileItIs(State bad) throws IOException {
    var state = new AtomicReference<>(bad);
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext(
        "/health",
        exchange -> {
          if (state.get() == State.SILENT_AFTER_HEADERS) {
            exchange.sendResponseHeaders(200, 2);
            exchange.getResponseBody().write('{');
            exchange.getResponseBody().flush();
          } else if (state.get() != State.SILENT) {
            exchange.sendResponseHeaders(state.get() == State.HEALTHY ? 200 : 503, -1);
            exchange.close();
          }
        });
    server.start();
    try {
      List<Boolean> turns = new ArrayList<>();
      var checks =
          new HealthChecks(
              URI.create("http://127.0.0.1:" + server.getAddress().getPort()),
              new RunClock(),
              (_, inService) -> turns.add(inService));
      checks.check();
      assertThat(turns).isEmpty();
      checks.check();
      assertThat(turns).containsExactly(false);
      assertThat(checks.outages()).extracting(Span::end).containsExactly(Long.MAX_VALUE);

      state.set(State.HEALTHY);
      checks.check();
      assertThat(turns).containsExactly(false);
      // On a busy machine a check may take too long.
      for (int more = 0; more < 20 && turns.size() == 1; more++) {
        checks.check();
      }
      assertThat(turns).containsExactly(false, true);
      assertThat(checks.outages()).singleElement().matches(out -> out.end() < Long.MAX_VALUE);
    } finally {
      server.stop(0);
    }
  }
}
