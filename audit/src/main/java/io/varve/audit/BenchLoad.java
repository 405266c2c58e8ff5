package io.varve.audit;

import io.varve.audit.Node.Reply;
import io.varve.audit.Watch.Condition;
import io.varve.bench.check.Receipt;
import io.varve.bench.load.Crew;
import io.varve.bench.load.Load;
import io.varve.bench.load.Target.Rewritten;
import io.varve.bench.load.Turn;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The bench's load on one table, fed through Kafka or by pushing. */
final class BenchLoad implements AutoCloseable {
  private static final Duration PROGRESS_GAP = Duration.ofMillis(250);

  final Load load;
  final String name;
  final boolean streamed;

  /** When the load's own clock began, in epoch ms. */
  private final long zero;

  private final Crew crew = new Crew();
  private final Map<Integer, Long> committedOffsets = new HashMap<>();

  /** How often a task was seen to hand live rows over to stored segments. It may be more. */
  private final AtomicLong handoffs = new AtomicLong();

  BenchLoad(Load load, boolean streamed) {
    this.load = load;
    this.streamed = streamed;
    name = load.ledger().events().workload().table();
    zero = Tasks.now() - load.clock().now() / 1_000_000;
    if (streamed) {
      crew.repeat("handoffs", PROGRESS_GAP, this::countHandoffs);
    }
  }

  Reply count(Node router, boolean live) {
    return router.probe(
        "/v1/sql",
        Map.of("query", "SELECT COUNT(*) AS n FROM " + name, "context", Map.of("live", live)));
  }

  /** All that has been sent by now is committed, and each router's answer is unmarked. */
  Condition served(List<Node> routers) {
    int sent = load.ledger().sent();
    return () ->
        load.ledger().committed().latest() < sent
            ? name + " is not committed up to date"
            : blemish(routers);
  }

  /** Call once the load has finished. */
  void judge(History history, Verdict verdict) {
    new BenchChecks(name, zero, history, verdict).run(load.ledger().findings(), receipts());
    for (Turn turn : load.turns()) {
      Rewritten result = turn.result();
      if (result != null) {
        verdict.check(Promise.REPLACES_SUCCEED, result.error() == null, () -> line(turn));
      }
    }
  }

  Stream<Report.Query> queries() {
    return receipts().stream()
        .map(it ->
            new Report.Query(
                time(it.due()), time(it.done()), it.failed(), it.stale(), it.partial()));
  }

  /** One line for each replace and query. */
  Stream<String> record() {
    return Stream.concat(
        load.turns().stream().map(this::line),
        receipts().stream().map(receipt -> time(receipt.sent()) + " " + name + " " + receipt));
  }

  String summary() {
    var ledger = load.ledger();
    List<Rewritten> replaces =
        load.turns().stream()
            .map(Turn::result)
            .filter(Objects::nonNull)
            .filter(result -> result.error() == null)
            .toList();
    return "%s: events %d, %s, replaces %d, upgrades %d, carried %d, queries %d, wrong %d"
        .formatted(
            name,
            ledger.sent() - ledger.events().layout().historyRows(),
            streamed ? "handoffs " + handoffs : "batches " + load.pushWaits().size(),
            replaces.size(),
            replaces.stream().mapToLong(Rewritten::upgraded).sum(),
            replaces.stream().mapToLong(Rewritten::carried).sum(),
            receipts().size(),
            ledger.findings().wrong().size());
  }

  @Override
  public void close() {
    crew.close();
    load.close();
  }

  private @Nullable String blemish(List<Node> routers) {
    for (Node router : routers) {
      Reply reply = count(router, true);
      if (reply.status() != 200 || reply.stale() || reply.partial()) {
        return router + " answers " + reply;
      }
    }
    return null;
  }

  /** Every dashboard and probe query, in order of sending. */
  private List<Receipt> receipts() {
    return Stream.concat(load.ledger().receipts().stream(), load.ledger().probeReceipts().stream())
        .sorted(Comparator.comparingLong(Receipt::sent))
        .toList();
  }

  private String line(Turn turn) {
    return time(turn.span().start()) + " " + name + " " + turn;
  }

  private long time(long nanos) {
    return zero + nanos / 1_000_000;
  }

  private void countHandoffs() {
    for (JsonNode partition : load.target().progress()) {
      int number = partition.path("partition").asInt();
      long offset = partition.path("committed").asLong(0);
      if (offset > committedOffsets.getOrDefault(number, 0L)) {
        committedOffsets.put(number, offset);
        handoffs.incrementAndGet();
      }
    }
  }
}
