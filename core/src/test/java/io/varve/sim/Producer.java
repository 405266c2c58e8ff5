package io.varve.sim;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.base.ErrorCode;
import io.varve.cluster.api.WriterApi;
import io.varve.input.InputFormat;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/**
 * Pushes numbered batches, one at a time, and sends each again to any writer until it is taken:
 * every other one as a router does, and the rest as a client does.
 */
final class Producer {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Duration REFUSED_WITHIN = Duration.ofSeconds(10);

  private final Cluster cluster;
  private final World world;
  private final int source;
  private long seq;
  private boolean busy;

  Producer(Cluster cluster, int number) {
    this.cluster = cluster;
    world = cluster.world;
    source = Row.FIRST_PRODUCER + number;
  }

  boolean busy() {
    return busy;
  }

  /** Sends one row for each listed hour, and hands on the commit that acknowledged them. */
  void push(List<Integer> hours, LongConsumer then) {
    busy = true;
    List<String> rows = hours.stream().map(hour -> cluster.ledger.send(source, seq, hour)).toList();
    byte[] body = String.join("\n", rows).getBytes(UTF_8);
    WriterApi.Append append =
        new WriterApi.Append(
            Table.NAME, Integer.toString(source), seq++, seq % 2 * seq, InputFormat.NDJSON, body);
    if (world.chance(cluster.meta.duplication)) {
      cluster.client.afterMillis(
          world.between(0, 50),
          () -> {
            var _ = call(append);
          });
    }
    send(append, rows, then);
  }

  private CompletableFuture<WriterApi.Appended> call(WriterApi.Append append) {
    return cluster.client.call(
        cluster.any(WriterMember.class).host.name,
        WriterApi.APPEND,
        append,
        cluster.weather == Weather.OUTAGE ? REFUSED_WITHIN : TIMEOUT);
  }

  private void send(WriterApi.Append append, List<String> rows, LongConsumer then) {
    cluster.client.await(
        call(append),
        ack -> {
          // A repeat that is read after an erasure counts the erased rows as filtered.
          long erased = ack.duplicate() ? Objects.requireNonNullElse(ack.filtered(), 0L) : 0;
          if (ack.rows() + erased != rows.size()
              || erased > cluster.ledger.erasedOf(source, append.seq())
              || !cluster.ledger.confirms(source, append.seq(), ack)) {
            world.broken(Promise.ACKNOWLEDGED_ROWS_ARE_KEPT, ack + " does not cover " + rows);
          }
          if (ack.duplicate() && append.sending() != 0) {
            world.broken(
                Promise.ACKNOWLEDGED_ROWS_ARE_KEPT, "One sending of " + rows + " got " + ack);
          }
          world.count(ack.duplicate() ? "batches taken as duplicates" : "batches");
          busy = false;
          then.accept(ack.commit());
        },
        failure -> {
          if (failure.code().httpStatus() < ErrorCode.OVERLOADED.httpStatus()) {
            world.broken(Promise.APPENDS_AND_REPLACES_COEXIST, rows + " got " + failure);
          } else if (failure.code() == ErrorCode.NO_QUORUM) {
            world.count("batches refused without quorum");
          } else if (cluster.weather == Weather.OUTAGE
              && cluster.meta.outage().compareTo(REFUSED_WITHIN) >= 0) {
            world.broken(
                Promise.WITHOUT_QUORUM_WRITES_FAIL_AND_QUERIES_GO_ON, rows + " got " + failure);
          }
          cluster.client.afterMillis(world.between(10, 200), () -> send(append, rows, then));
        });
  }
}
