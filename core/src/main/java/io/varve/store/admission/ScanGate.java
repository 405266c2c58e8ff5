package io.varve.store.admission;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.EventLoop;
import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.store.scheduler.IoThread;
import io.varve.store.scheduler.RunQueue;
import io.varve.transport.IoTurn;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import java.util.function.ToIntFunction;

/**
 * The one place where a store decides whether a scan runs, waits or is refused.
 *
 * <p>Only scans that have a place run, so those that have begun also end, however many more come.
 * The others wait in a {@link Line} of their {@link ScanClass}. One is refused if it is late in a
 * standing queue, or has waited for half of the time that it had left. Safe for many threads, and a
 * short scan takes no lock that another I/O thread wants.
 */
public final class ScanGate {
  /** Bounds the memory of waiting requests. Routers keep a store far below it. */
  private static final int MAX_TICKETS = 16_384;

  /** An I/O thread has the places of so many cores, since some of its scans go on elsewhere. */
  private static final int CORES_A_THREAD = 2;

  /** An I/O thread, and the line of its own that its short scans wait in. */
  private record Entrance(IoThread thread, Line line) {}

  final RunQueue queue;
  private final Clock clock;

  /** One for each class, and then those of the I/O threads. */
  private final List<Line> lines = new CopyOnWriteArrayList<>();

  private final Map<EventLoop, Entrance> entrances = new ConcurrentHashMap<>();
  private final Entrance forOtherThreads;
  private final AtomicInteger tickets = new AtomicInteger();
  private final LongAdder refusals = new LongAdder();

  public ScanGate(Clock clock, RunQueue queue) {
    this.clock = clock;
    this.queue = queue;
    for (ScanClass scanClass : ScanClass.values()) {
      addLine(scanClass, queue.cores());
    }
    forOtherThreads = new Entrance(new IoThread(clock, null), line(ScanClass.SHORT));
  }

  /**
   * A ticket for a request that has just come. It has no place yet, and must be closed.
   *
   * @param meter is told the time that the scan spends on cores
   * @throws Refusal if the store holds as many requests as it can
   */
  public Ticket issue(
      long query, Flow flow, boolean adHoc, long deadlineNanos, LongConsumer meter) {
    if (tickets.incrementAndGet() > MAX_TICKETS) {
      tickets.decrementAndGet();
      throw refusal();
    }
    EventLoop loop = IoTurn.loop();
    Entrance entrance =
        loop == null ? forOtherThreads : entrances.computeIfAbsent(loop, this::entranceOf);
    Line first = adHoc ? line(ScanClass.AD_HOC) : entrance.line;
    return new Ticket(this, entrance.thread, first, query, flow, deadlineNanos, meter);
  }

  /** How many scans have or want a core, and nothing else. */
  public int demand() {
    return lines.stream()
        .filter(line -> line.scanClass.needsOnlyCores())
        .mapToInt(line -> line.placed() + line.waiting())
        .sum();
  }

  /** Ends the waits of a query's scans. */
  public void cancel(long query) {
    for (Line line : lines) {
      line.dismiss(
          claim -> claim.ticket.query == query,
          () -> new VarveException(ErrorCode.CANCELLED, "The query was cancelled"));
    }
  }

  /** For once a second, since a line of long scans may not move for longer than they can wait. */
  public void refuseOverdue() {
    long now = clock.nanos();
    lines.forEach(line -> line.dismiss(claim -> claim.isOverdue(now), this::refusal));
  }

  public void export(MeterRegistry metrics) {
    Gauge.builder("varve.store.scans.running", tickets::get).register(metrics);
    FunctionCounter.builder("varve.store.scans.refused", refusals, LongAdder::sum)
        .register(metrics);
    for (ScanClass each : ScanClass.values()) {
      String name = each.name().toLowerCase(Locale.ROOT);
      Gauge.builder("varve.store.gate.placed", () -> sum(each, Line::placed))
          .tag("class", name)
          .register(metrics);
      Gauge.builder("varve.store.gate.waiting", () -> sum(each, Line::waiting))
          .tag("class", name)
          .register(metrics);
    }
  }

  /**
   * A scan learns its class by running. In a flood that would take the time of those that are
   * answered, so it goes straight to where the rest of its flood waits.
   */
  ScanClass likelyClass(Flow flow) {
    if (line(ScanClass.LONG).isFloodedBy(flow)) {
      return ScanClass.LONG;
    }
    return line(ScanClass.MEDIUM).isFloodedBy(flow) ? ScanClass.MEDIUM : ScanClass.SHORT;
  }

  /** Whether the I/O threads that are behind, and the run queue, want under half of the cores. */
  boolean hasSpareCores() {
    int wanted = queue.demand();
    for (Entrance entrance : entrances.values()) {
      wanted += entrance.line.waiting() > 0 ? 1 : 0;
    }
    return wanted < queue.cores() / 2;
  }

  Line line(ScanClass scanClass) {
    return lines.get(scanClass.ordinal());
  }

  void noteClosed() {
    tickets.decrementAndGet();
  }

  private Entrance entranceOf(EventLoop loop) {
    return new Entrance(new IoThread(clock, loop), addLine(ScanClass.SHORT, CORES_A_THREAD));
  }

  private Line addLine(ScanClass scanClass, int cores) {
    Line line = new Line(scanClass, cores, clock, this::refusal);
    lines.add(line);
    return line;
  }

  private int sum(ScanClass scanClass, ToIntFunction<Line> figure) {
    return lines.stream().filter(line -> line.scanClass == scanClass).mapToInt(figure).sum();
  }

  private Refusal refusal() {
    refusals.increment();
    return new Refusal();
  }
}
