package io.varve.bench.check;

import static java.util.Objects.requireNonNull;

import io.varve.base.Interval;
import io.varve.bench.workload.Events;
import io.varve.bench.workload.Query;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The record of a run: how far events had got at each time, the backfills, how every query went,
 * and the answers that wait for their check. Times are nanoseconds since the first live event. It
 * is thread-safe.
 */
public final class Ledger {
  /** How soon an acknowledged event must be visible. */
  public static final Duration VISIBLE_WITHIN = Duration.ofSeconds(5);

  /** What the answers of all tables take until their checks end, since one heap holds them. */
  private static final AtomicLong WAITING_BYTES = new AtomicLong();

  /** A probe query, of one probe key over some hours, and its answer. */
  record Probed(int key, Interval hours, Receipt receipt, List<Fingerprint> rows) {}

  /** A dashboard's answer that waits for its check, as a body, as cells, or on disk. */
  static final class Unchecked {
    final Query query;
    final Receipt receipt;
    private byte @Nullable [] body;
    private @Nullable Cells cells;
    private SpillFile.@Nullable Place place;
    private long charged;

    private Unchecked(Query query, Receipt receipt, byte[] body) {
      this.query = query;
      this.receipt = receipt;
      this.body = body;
    }

    private long bytes() {
      return body != null ? body.length : cells != null ? cells.bytes() : 0;
    }

    /** The most that it takes during its check. */
    private long bytesInRound() {
      return place != null ? place.plain() : charged;
    }
  }

  private final Events events;
  private final long roomBytes;
  private final SpillFile spill = new SpillFile();
  private final AtomicInteger sent;
  private final AtomicIntegerArray laneAcknowledged;
  private final List<LongArrayList> probeAcknowledgements = new ArrayList<>();
  private final Watermark acknowledged;
  private final Watermark read;
  private final Watermark committed;
  private final Queue<Backfill> backfills = new ConcurrentLinkedQueue<>();
  private final Queue<Answer> answers = new ConcurrentLinkedQueue<>();
  private final Queue<Unchecked> unchecked = new ConcurrentLinkedQueue<>();
  private final LongAdder uncheckedAnswers = new LongAdder();
  private final Queue<Receipt> probeReceipts = new ConcurrentLinkedQueue<>();
  private final Queue<Visibility.Sighting> sightings = new ConcurrentLinkedQueue<>();
  private final Map<Integer, Long> openBackfills = new ConcurrentHashMap<>();
  private final Unmarked unmarked = new Unmarked();
  private final Queue<Probed> probed = new ConcurrentLinkedQueue<>();
  private final Findings findings = new Findings();
  private final Filler filler = new Filler();

  public Ledger(Events events) {
    this(events, Runtime.getRuntime().maxMemory() / 4);
  }

  /** Answers may take {@code roomBytes} of the heap, and further ones wait on disk. */
  Ledger(Events events, long roomBytes) {
    this.events = events;
    this.roomBytes = roomBytes;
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

  /** Call before asking for a backfill. Answers from this time on wait for its outcome. */
  public void backfillMayShowFrom(int generation, long time) {
    openBackfills.put(generation, time);
  }

  public void backfillFailed(int generation) {
    openBackfills.remove(generation);
  }

  public void add(Backfill backfill) {
    backfills.add(backfill);
    openBackfills.remove(backfill.generation());
  }

  /**
   * Records a dashboard's answer without reading it, which would take CPU from the target. Returns
   * false, and records nothing, once waiting answers have filled half of their room.
   */
  public boolean addUnread(Query query, Receipt receipt, byte[] body) {
    if (WAITING_BYTES.get() > roomBytes / 2) {
      return false;
    }
    record(new Unchecked(query, receipt, body));
    return true;
  }

  /** Records a dashboard's answer. The body of a failed query is not looked at. */
  public void add(Query query, Receipt receipt, byte[] body) {
    Unchecked answer = new Unchecked(query, receipt, body);
    if (isFull() && !receipt.failed()) {
      answer.place = spill.write(body);
      answer.body = null;
    } else {
      read(answer);
    }
    record(answer);
  }

  /** Forgets the answers that wait for their check. */
  public void dropUnchecked() {
    while (!unchecked.isEmpty()) {
      release(takeUnchecked(_ -> true));
    }
    spill.clear();
    probed.clear();
  }

  /** Records the answer to {@code Sql.probes}. */
  public void addProbes(int key, Interval hours, Receipt receipt, byte[] body) {
    try {
      if (!receipt.failed()) {
        probed.add(new Probed(key, hours, receipt, Fingerprint.parse(body)));
      }
      unmarked.add(receipt);
      probeReceipts.add(receipt);
    } catch (WrongAnswer e) {
      findings.wrong(receipt, e.flaw(), () -> describe(e, "probes", body));
    }
  }

  /** Every dashboard query, checked or not. */
  public List<Answer> answers() {
    return new ArrayList<>(answers);
  }

  /** How every dashboard query went. */
  public List<Receipt> receipts() {
    return answers.stream().map(Answer::receipt).toList();
  }

  public List<Receipt> probeReceipts() {
    return List.copyOf(probeReceipts);
  }

  public Optional<Backfill> backfill(int generation) {
    return backfills.stream().filter(backfill -> backfill.generation() == generation).findAny();
  }

  /** Whether answers have filled their room in the heap. */
  boolean isFull() {
    return WAITING_BYTES.get() > roomBytes;
  }

  boolean hasUnchecked() {
    return !unchecked.isEmpty();
  }

  long uncheckedAnswers() {
    return uncheckedAnswers.sum();
  }

  /** When the earliest of them was due, or {@code Long.MAX_VALUE}. */
  long earliestUnchecked() {
    return unchecked.stream().mapToLong(it -> it.receipt.due()).min().orElse(Long.MAX_VALUE);
  }

  /** From when a backfill with an unknown outcome may show, or {@code Long.MAX_VALUE}. */
  long earliestOpenBackfill() {
    return openBackfills.values().stream().reduce(Long.MAX_VALUE, Math::min);
  }

  /** Hands over the oldest such answers that fit their room. The caller must release them. */
  List<Unchecked> takeUnchecked(Predicate<Receipt> wanted) {
    long[] room = {roomBytes};
    List<Unchecked> taken =
        take(
            unchecked,
            answer -> {
              boolean takes = room[0] >= 0 && wanted.test(answer.receipt);
              room[0] -= takes ? answer.bytesInRound() : 0;
              return takes;
            });
    uncheckedAnswers.add(-taken.size());
    return taken;
  }

  void release(List<Unchecked> answers) {
    WAITING_BYTES.addAndGet(-answers.stream().mapToLong(answer -> answer.charged).sum());
  }

  List<Probed> takeProbed(Predicate<Receipt> wanted) {
    return take(probed, answer -> wanted.test(answer.receipt()));
  }

  /** Its rows, or null if they are unreadable. */
  @Nullable Cells cellsOf(Unchecked answer) {
    if (answer.place != null) {
      answer.body = spill.read(answer.place);
    }
    read(answer);
    charge(answer);
    return answer.cells;
  }

  Unmarked unmarked() {
    return unmarked;
  }

  Queue<Visibility.Sighting> sightings() {
    return sightings;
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

  private void record(Unchecked answer) {
    unmarked.add(answer.receipt);
    answers.add(new Answer(answer.query, answer.receipt));
    if (!answer.receipt.failed()) {
      charge(answer);
      uncheckedAnswers.increment();
      unchecked.add(answer);
    }
  }

  private static void charge(Unchecked answer) {
    WAITING_BYTES.addAndGet(answer.bytes() - answer.charged);
    answer.charged = answer.bytes();
  }

  private void read(Unchecked answer) {
    byte[] body = answer.body;
    answer.body = null;
    try {
      if (body != null && !answer.receipt.failed()) {
        answer.cells = Cells.parse(answer.query, body);
      }
    } catch (WrongAnswer e) {
      String why = describe(e, answer.query.sql(events.workload()), requireNonNull(body));
      findings.wrong(answer.receipt, e.flaw(), () -> why);
    }
  }

  private static <T> List<T> take(Queue<T> queue, Predicate<T> wanted) {
    List<T> taken = new ArrayList<>();
    queue.removeIf(next -> wanted.test(next) && taken.add(next));
    return taken;
  }

  private static String describe(WrongAnswer wrong, String query, byte[] body) {
    String start = new String(body, 0, Math.min(body.length, 200), StandardCharsets.UTF_8);
    return wrong.getMessage() + ": " + query + " gave " + start;
  }
}
