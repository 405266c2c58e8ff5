package io.varve.cli.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.net.httpserver.HttpServer;
import io.varve.base.Mappers;
import io.varve.cli.node.NodeMain;
import io.varve.cluster.node.NodeContext;
import io.varve.cluster.node.Role;
import io.varve.cluster.node.RoleNode;
import io.varve.http.Access;
import io.varve.objects.ObjectStore;
import io.varve.objects.ObjectStores;
import io.varve.timeline.ObjectKeys;
import io.varve.writer.stream.DryRun;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
final class RehearsalTest {
  private static final int DENSE_ROWS = 50_000;
  private static final Duration AMPLE = Duration.ofSeconds(100);

  @Test
  void everyMadeUpQueryIsAnsweredAndStreamedRowsArrive(@TempDir Path dir) throws Exception {
    try (Cast cast = new Cast(dir, null, NodeMain::startRole)) {
      assertThat(new Play(cast, 2_000, DENSE_ROWS, () -> false).perform())
          .isGreaterThanOrEqualTo(2_000);

      try (Caller router = cast.call(Role.ROUTER, () -> false)) {
        assertThat(rowsOf(router, MadeUpTable.NAMED)).isPositive();
        assertThat(rowsOf(router, MadeUpTable.NUMBERED))
            .isGreaterThan(rowsOf(router, MadeUpTable.NAMED) + DENSE_ROWS);
      }
    }
  }

  @Test
  void aWritersDryRunCommitsRows(@TempDir Path dir) throws IOException {
    MadeUpTable table = MadeUpTable.NUMBERED;
    ObjectStore objects = ObjectStores.open(dir.toString());
    try (var broker = new StandInBroker(table::liveRow, Duration.ofMillis(5))) {
      assertThat(DryRun.run(table.schema(), broker.stream(), objects, 20, () -> false))
          .isGreaterThanOrEqualTo(20);
    }
    assertThat(objects.list(ObjectKeys.PREFIX)).isNotEmpty();
  }

  @Test
  void itClearsWhatACrashLeftAndLeavesNothingEvenWithNoTime(@TempDir Path dir) throws IOException {
    Path folder = dir.resolve("warm-up");
    Files.createDirectories(folder.resolve("meta"));

    assertThat(new Rehearsal(folder, Duration.ZERO).ofCluster(1, 0, null, NodeMain::startRole))
        .isTrue();
    assertThat(dir).isEmptyDirectory();
  }

  /** B19 */
  @Test
  void aRequestThatOutlastsItsTimeDoesNotFailIt(@TempDir Path dir) {
    Function<NodeContext, RoleNode> neverAnswering =
        node -> {
          node.routes()
              .add("PUT", "/v1/tables/{name}", Access.ADMIN, _ -> new CompletableFuture<>());
          return new Idle();
        };

    assertThat(new Rehearsal(dir, Duration.ofSeconds(3)).ofCluster(1, 0, null, neverAnswering))
        .isTrue();
  }

  /** B19 */
  @Test
  void aRefusedRequestIsSentAgainButAWrongOneFails() throws IOException {
    Iterator<Integer> statuses = List.of(429, 503, 504, 200, 400).iterator();
    HttpServer busy = HttpServer.create(new InetSocketAddress(Cast.HOST, 0), 1);
    busy.createContext(
        "/",
        exchange -> {
          exchange.getRequestBody().close();
          exchange.sendResponseHeaders(statuses.next(), -1);
          exchange.close();
        });
    busy.start();
    try (Caller caller = new Caller(busy.getAddress().getPort(), "token", () -> false)) {
      assertThat(caller.require("GET /", "text/plain", "")).isEmpty();
      assertThatIOException()
          .isThrownBy(() -> caller.require("GET /", "text/plain", ""))
          .withMessageContaining("400");
    } finally {
      busy.stop(0);
    }
  }

  @Test
  void aFailureIsNotTheNodes(@TempDir Path dir) throws IOException {
    Path underAFile = Files.createFile(dir.resolve("file")).resolve("warm-up");

    assertThat(new Rehearsal(underAFile, AMPLE).ofCluster(1, 0, null, NodeMain::startRole))
        .isFalse();
  }

  private static final class Idle implements RoleNode {
    @Override
    public boolean ready() {
      return true;
    }

    @Override
    public void close() {}
  }

  private static long rowsOf(Caller router, MadeUpTable table) throws IOException {
    String query = "{\"query\": \"SELECT COUNT(*) AS n FROM " + table + "\"}";
    String answer = router.require("POST /v1/sql", "application/json", query);
    return Mappers.JSON.readTree(answer).path(0).path("n").asLong();
  }
}
