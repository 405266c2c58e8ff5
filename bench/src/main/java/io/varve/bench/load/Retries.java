package io.varve.bench.load;

import io.varve.bench.check.Ledger;
import io.varve.bench.rig.KafkaBroker;
import io.varve.bench.rig.Processes;
import io.varve.bench.rig.VarveClient;
import io.varve.bench.workload.Events;
import io.varve.bench.workload.Grain;
import io.varve.bench.workload.Layout;
import io.varve.bench.workload.RowText;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * Sends events to a unique table again: one in a hundred, from milliseconds to hours later, and
 * once a whole minute. They go to any partition of a second topic, so that the first's offsets
 * still number its events. No answer may show that they were sent.
 */
public final class Retries implements AutoCloseable {
  private static final String STREAM = "retries";
  private static final double SHARE = 0.01;
  private static final Duration LONGEST_DELAY = Duration.ofHours(3);
  private static final Duration REPLAYED = Duration.ofMinutes(1);
  private static final Duration TICK = Duration.ofMillis(10);
  private static final int MAX_PARTITIONS = 8;

  private final Ledger ledger;
  private final Events events;
  private final Layout layout;
  private final RunClock clock;
  private final VarveClient varve;
  private final String table;
  private final String topic;
  private final int partitions;
  private final List<Sender> senders = new ArrayList<>();
  private final LongAdder sent = new LongAdder();
  private final Crew crew = new Crew();

  /** Starts at once. The replay begins after {@code replayAfter}, and runs at the events' rate. */
  public Retries(Load load, String broker, long seed, Duration replayAfter) {
    ledger = load.ledger();
    events = ledger.events();
    layout = events.layout();
    clock = load.clock();
    varve = new VarveClient(load.target().routers().getFirst());
    table = events.workload().table();
    topic = table + "-retries-" + Long.toHexString(System.nanoTime());
    partitions = Math.min(MAX_PARTITIONS, layout.lanes());
    KafkaBroker.createTopic(broker, topic, partitions);
    varve.putStream(table, STREAM, broker, topic, partitions);
    var random = new SplittableRandom(seed);
    int replayers = LaneShare.threads(layout, 1);
    for (int i = 0; i <= replayers; i++) {
      senders.add(new Sender(broker, random.split()));
    }
    crew.start("retries", senders.getLast()::retry);
    long replayAt = clock.now() + replayAfter.toNanos();
    for (int i = 0; i < replayers; i++) {
      int own = i;
      crew.start("replay-" + i, () -> senders.get(own).replay(replayAt, own, replayers));
    }
  }

  /** Stops, waits until the table has taken all that was sent, and says what it made of that. */
  public String finish() {
    crew.finish();
    senders.forEach(sender -> sender.producer.flush());
    Processes.await(
        "the last retries",
        KafkaOutlet.DELIVERY_LIMIT,
        () ->
            varve.stream(table, STREAM)
                    .path("partitions")
                    .valueStream()
                    .mapToLong(each -> each.path("committed").asLong())
                    .sum()
                == sent.sum());
    long repeated =
        Stream.of(STREAM, VarveTarget.STREAM)
            .mapToLong(stream -> varve.stream(table, stream).path("repeated").asLong())
            .sum();
    return "%d events were sent again, and the streams count %d as repeated"
        .formatted(sent.sum(), repeated);
  }

  @Override
  public void close() {
    crew.close();
    senders.forEach(sender -> sender.producer.close(Duration.ZERO));
  }

  /** One thread's producer. */
  private final class Sender {
    private final KafkaProducer<byte[], byte[]> producer;
    private final SplittableRandom random;
    private final RowText json = RowText.json(events);
    private final RowText.Buffer buffer = new RowText.Buffer();

    Sender(String broker, SplittableRandom random) {
      this.random = random;
      producer = KafkaOutlet.producer(broker, TICK);
    }

    void retry() {
      int first = ledger.sent();
      for (long done = 0; crew.rest(TICK); ) {
        for (int limit = ledger.sent(); done < (long) (SHARE * (limit - first)); ) {
          int index =
              sentBefore(limit, Math.pow((double) LONGEST_DELAY.toMillis(), random.nextDouble()));
          if (index < ledger.committed().latest() || mayOvertake(index)) {
            send(index);
            done++;
          }
        }
      }
    }

    /** The event that was sent so long before another. Older history is thin. */
    private int sentBefore(int limit, double millis) {
      double perMilli = layout.eventsPerSecond() / 1e3;
      double full = Math.min(millis, (limit - layout.thinRows()) / perMilli);
      double back = full * perMilli + (millis - full) * layout.rowsPerHour() / (double) Layout.HOUR;
      return (int) Math.max(0, limit - 1 - back);
    }

    /**
     * A retry may be sealed before its first copy. The checker goes by the first copy's offset for
     * probes and for the hours that are backfilled, so those are retried only once committed.
     */
    private boolean mayOvertake(int index) {
      long soon = layout.clock(clock.now()) + REPLAYED.toMillis();
      return !events.isProbe(index) && events.time(index) >= Grain.HOUR.floor(soon);
    }

    void replay(long at, int first, int step) {
      if (!crew.rest(Duration.ofNanos(at - clock.now()))) {
        return;
      }
      int end = ledger.committed().at(at);
      int start = (int) Math.max(0, end - REPLAYED.toSeconds() * layout.eventsPerSecond());
      for (int index = start + first; index < end && crew.rest(TICK); ) {
        long due = start + (long) ((double) (clock.now() - at) / 1e9 * layout.eventsPerSecond());
        for (; index < Math.min(end, due); index += step) {
          send(index);
        }
      }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A lost record keeps the stream from its total.
    private void send(int index) {
      json.write(index, buffer);
      producer.send(new ProducerRecord<>(topic, random.nextInt(partitions), null, buffer.take()));
      sent.increment();
    }
  }
}
