package io.varve.bench.check;

import io.varve.base.Interval;
import io.varve.bench.workload.Events;
import io.varve.bench.workload.Query;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The record of a run: how far events had got at each time, the backfills, and every answer. Times
 * are nanoseconds since the first live event. It is thread-safe.
 */
public final class Ledger {
  /** How soon an acknowledged event must be visible. */
  public static final Duration VISIBLE_WITHIN = Duration.ofSeconds(5);

  /** One heap holds the ledgers of all tables. */
  private static final AtomicLong ROOM_FOR_UNREAD =
      new AtomicLong(Runtime.getRuntime().maxMemory() / 4);

  /** A probe query, of one probe key over some hours, and its answer. */
  record Probed(int key, Interval hours, Receipt receipt, List<Fingerprint> rows) {}

  private record Unread(Query query, Receipt receipt, byte[] body) {}

  private final Events events;
  private final AtomicInteger sent;
  private final AtomicIntegerArray laneAcknowledged;
  private final List<LongArrayList> probeAcknowledgements = new ArrayList<>();
  private final Watermark acknowledged;
  private final Watermark read;
  private final Watermark committed;
  private final Queue<Backfill> backfills = new ConcurrentLinkedQueue<>();
  private final Queue<Answer> answers = new ConcurrentLinkedQueue<>();
  private final Queue<Unread> unread = new ConcurrentLinkedQueue<>();
  private final Queue<Probed> probed = new ConcurrentLinkedQueue<>();
  private final Findings findings = new Findings();
  private final Filler filler = new Filler();

  public Ledger(Events events) {
    this.events = events;
    int history = events.layout().historyRows();
    int lanes = events.layout().lanes();
    sent = new AtomicInteger(history);
    laneAcknowledged =
        new AtomicIntegerArray(IntStream.range(0, lanes).map(_ -> history).toArray());
    IntStream.range(0, lanes).forEach(_ -> probeAcknowledgements.add(new LongArrayList()));
    acknowledged = new Watermark(history);
    read = new Watermark(history);
    committed = new Watermark(history);
  }

  public Events events() {
    return events;
  }

  public Findings findings() {
    return findings;
  }

  public Filler filler() {
    return filler;
  }

  /** Call before sending any event below {@code limit}. */
  public void sending(int limit) {
    sent.accumulateAndGet(limit, Math::max);
  }

  /** No event from this index on has been sent. */
  public int sent() {
    return sent.get();
  }

  /** Kafka, or the cluster for a push, has acknowledged a lane's events below {@code limit}. */
  public void acknowledge(int lane, int limit, long time) {
    LongArrayList probes = probeAcknowledgements.get(lane);
    synchronized (probes) {
      while (events.probeIndex(probes.size() * events.layout().lanes() + lane) < limit) {
        probes.add(time);
      }
    }
    laneAcknowledged.accumulateAndGet(lane, limit, Math::max);
  }

  /** Moves the acknowledged watermark up to the slowest lane, as of no earlier than it looked. */
  public void sampleAcknowledged(LongSupplier clock) {
    IntStream lanes = IntStream.range(0, laneAcknowledged.length());
    int slowest = lanes.map(laneAcknowledged::get).min().orElseThrow();
    acknowledged.advance(clock.getAsLong(), slowest);
  }

  public Watermark acknowledged() {
    return acknowledged;
  }

  /** What the cluster says that it has read. */
  public Watermark read() {
    return read;
  }

  /** What the cluster says that it has committed. */
  public Watermark committed() {
    return committed;
  }

  public void add(Backfill backfill) {
    backfills.add(backfill);
  }

  /**
   * Records a dashboard's answer without reading it, which would take CPU from the target. Returns
   * false, and records nothing, once such answers have filled a quarter of the heap.
   */
  public boolean addUnread(Query query, Receipt receipt, byte[] body) {
    if (ROOM_FOR_UNREAD.get() < body.length) {
      return false;
    }
    ROOM_FOR_UNREAD.addAndGet(-body.length);
    return unread.add(new Unread(query, receipt, body));
  }

  /** Records a dashboard's answer. The body of a failed query is not looked at. */
  public void add(Query query, Receipt receipt, byte[] body) {
    Cells cells = null;
    try {
      cells = receipt.failed() ? null : Cells.parse(query, body);
    } catch (WrongAnswer e) {
      findings.wrong(receipt, e.flaw(), () -> describe(e, query.sql(events.workload()), body));
    }
    answers.add(new Answer(query, receipt, cells));
  }

  /** Records the answer to {@code Sql.probes}. */
  public void addProbes(int key, Interval hours, Receipt receipt, byte[] body) {
    try {
      probed.add(
          new Probed(key, hours, receipt, receipt.failed() ? List.of() : Fingerprint.parse(body)));
    } catch (WrongAnswer e) {
      findings.wrong(receipt, e.flaw(), () -> describe(e, "probes", body));
    }
  }

  /** Every dashboard answer. Those still unread are read first. */
  public synchronized List<Answer> answers() {
    readAnswers();
    return new ArrayList<>(answers);
  }

  /** Reads the unread answers on all cores, which makes room for more. */
  public synchronized void readAnswers() {
    IntStream.range(0, Runtime.getRuntime().availableProcessors())
        .parallel()
        .forEach(_ -> readAll());
  }

  /** How every dashboard query went. This reads no answer. */
  public synchronized List<Receipt> receipts() {
    return Stream.concat(
            answers.stream().map(Answer::receipt), unread.stream().map(Unread::receipt))
        .toList();
  }

  public List<Receipt> probeReceipts() {
    return probed.stream().map(Probed::receipt).toList();
  }

  public Optional<Backfill> backfill(int generation) {
    return backfills.stream().filter(backfill -> backfill.generation() == generation).findAny();
  }

  List<Probed> probed() {
    return new ArrayList<>(probed);
  }

  /** In order of generation, which for any one hour is the order of their commits. */
  List<Backfill> backfills() {
    return backfills.stream().sorted(Comparator.comparingInt(Backfill::generation)).toList();
  }

  /** When a live probe was acknowledged, or {@code Long.MAX_VALUE} if it never was. */
  long acknowledgedAt(int probeIndex) {
    int number = events.probeNumber(probeIndex);
    int lanes = events.layout().lanes();
    LongArrayList probes = probeAcknowledgements.get(number % lanes);
    synchronized (probes) {
      return number / lanes < probes.size() ? probes.getLong(number / lanes) : Long.MAX_VALUE;
    }
  }

  private void readAll() {
    for (Unread next; (next = unread.poll()) != null; ) {
      add(next.query(), next.receipt(), next.body());
      ROOM_FOR_UNREAD.addAndGet(next.body().length);
    }
  }

  private static String describe(WrongAnswer wrong, String query, byte[] body) {
    String start = new String(body, 0, Math.min(body.length, 200), StandardCharsets.UTF_8);
    return wrong.getMessage() + ": " + query + " gave " + start;
  }
}
