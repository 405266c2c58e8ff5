package io.varve.router.scatter;

import io.varve.cluster.api.Timeouts;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The legs that a router has in flight to one store, by key and by shape, and whether another may
 * join them. They are counted here, since much of a busy store's queue lies in its sockets.
 *
 * <p>Each key and shape has a window: the legs that it would have in flight at its present pace, if
 * each waited only briefly. A long scan widens it by as much as it fills it, and light scans keep
 * it open under any delay. A window is in one of three states.
 *
 * <ul>
 *   <li><b>Free.</b> It limits nothing, so that a burst, a pause or a cold start is waited out.
 *   <li><b>Overdue.</b> It still limits nothing, but the store has refused its legs, or they have
 *       kept waiting for too long and still would, or they are going to while others are prompt.
 *       All are overdue while the store is crowded.
 *   <li><b>Braked.</b> It was overdue, and {@link #blame} found it a cause. It admits only what
 *       fits. While all do fit, each answer earns it a place. It is free again once it has much to
 *       spare, so a flood that only pauses finds it still braked.
 * </ul>
 */
final class FlowWindows {
  /** A window's pace fades with this time constant. */
  private static final double MEMORY_NANOS = Duration.ofMillis(500).toNanos();

  /** Windows are looked at this often, and ten times as often while the store is crowded. */
  private static final long REVIEW_NANOS = Duration.ofMillis(100).toNanos();

  /** The late answers that follow a pause are over sooner. */
  private static final long STANDING_NANOS = Duration.ofMillis(250).toNanos();

  /** For how long trouble is remembered. */
  private static final long HOLD_NANOS = Duration.ofSeconds(1).toNanos();

  /** A braked window is free once it has earned this many places, or has not been full for long. */
  private static final int SPARE_PLACES = 256;

  private static final long LONGEST_HOLD_NANOS = 2 * Timeouts.PATIENCE.toNanos();

  /** A leg that waited this long is late, though not yet overdue. */
  private static final long LATE_NANOS = Duration.ofMillis(200).toNanos();

  /** So many late legs in a row crowd a store, for clients that limit their own connections. */
  private static final int LATE_CROWD = 4_096;

  /** By then a store has compiled what its queries run, and is as fast as it will get. */
  private static final int WARM_AFTER_ANSWERS = 20_000;

  /** Or by then, counted from its first answer, if it is asked little. */
  private static final long WARM_AFTER_NANOS = Duration.ofMinutes(1).toNanos();

  /** Until then, only so many legs in flight crowd it. */
  private static final int COLD_CROWD = 4_096;

  /** Fewer legs of one flow may be running side by side, and say nothing of a queue. */
  private static final int SIDE_BY_SIDE = 16;

  /** Until one is answered, so many may be a dashboard's panels, or wait for the same cold file. */
  private static final int BATCH = 48;

  /** A store is prompt if under this share of its recent answers waited. */
  private static final double FEW_WAITED = 0.25;

  private static final int RECENT_ANSWERS = 256;

  /** One scan moves its flow's usual time by at most this factor. */
  private static final double RUN_STEP = 1.1;

  /** A table is a bystander while others have this many times its legs turned away. */
  private static final int FLOOD_TO_BYSTANDER = 4;

  private enum Level {
    /** Its queue is short, since other keys may have to wait behind it in a socket. */
    KEY(4, 32, Duration.ofMillis(20)),
    /** Its queue must keep the store busy through the pauses of both processes. */
    SHAPE(4, 128, Duration.ofMillis(50));

    final int least;

    /** However light its legs are, no more than this many count as harmless. */
    final int mostHarmless;

    final long queueNanos;

    Level(int least, int mostHarmless, Duration queue) {
      this.mostHarmless = mostHarmless;
      this.least = least;
      queueNanos = queue.toNanos();
    }
  }

  private static final class Window {
    final Level level;
    final int table;
    final UsualPace usual = new UsualPace();
    int inFlight;

    /** Whether a leg has been answered since none was in flight. */
    boolean moving;

    /** By Little's law, the answers a second times what each should take. */
    double paced;

    /** About the median time that its scans run, or 0 if that is not known. */
    double usualRunNanos;

    /** The legs that have lately wanted a place, and those of them that got none. */
    double offered;

    double turnedAway;

    boolean braked;

    /** Whether each review looks at it. Any other fades when it is next used. */
    boolean watched;

    long fadedAtNanos;

    /** Places beyond its pace. It begins with the queue of a stall, which drains by itself. */
    double allowance;

    long fullAtNanos;

    /** Its time with nothing in flight since the last review, and when that was last counted. */
    long idleNanos;

    long idleAtNanos;
    long overdueSinceNanos;
    long overdueAtNanos;

    /** When the first and the last of a run of long waits ended, and the legs that have since. */
    long longWaitsSinceNanos;

    long longWaitAtNanos;
    long endedSinceLongWaits;

    Window(Level level, int table, long nowNanos) {
      this.level = level;
      this.table = table;
      overdueAtNanos = nowNanos - HOLD_NANOS;
      longWaitAtNanos = overdueAtNanos;
      idleAtNanos = nowNanos;
    }

    void add(int legs, long nowNanos) {
      idleNanos += inFlight == 0 ? nowNanos - idleAtNanos : 0;
      idleAtNanos = nowNanos;
      inFlight += legs;
      endedSinceLongWaits += legs < 0 ? 1 : 0;
    }

    /** A braked flow that comes in bursts would else get less of each than of the one before. */
    void fade(long reviewNanos) {
      long passed = reviewNanos - fadedAtNanos - (braked ? idleNanos : 0);
      double kept = passed > 0 ? Math.exp((double) -passed / MEMORY_NANOS) : 1;
      paced *= kept;
      offered *= kept;
      turnedAway *= kept;
      fadedAtNanos = reviewNanos;
      idleNanos = 0;
    }

    double excess() {
      return Math.max(0, inFlight - places());
    }

    /**
     * Legs that one core would run within the brief wait are harmless. Going by its pace alone, a
     * window would close further and further under any delay that it does not cause.
     */
    private double places() {
      double harmless = usualRunNanos == 0 ? 0 : (double) level.queueNanos / usualRunNanos;
      return level.least + Math.max(paced, Math.min(harmless, level.mostHarmless));
    }

    /** Whether its legs would make a long queue at its usual pace, as a few do if they are dear. */
    boolean outrunsItsPace(long nowNanos) {
      return inFlight >= (moving ? SIDE_BY_SIDE : BATCH)
          && usual.nanosFor(inFlight, nowNanos) > Timeouts.LONG_QUEUE.toNanos();
    }

    boolean turnsAway(long nowNanos) {
      boolean full = braked && inFlight >= places() + allowance;
      if (full) {
        offered++;
        turnedAway++;
        fullAtNanos = nowNanos;
        // Below one, or each refusal would cause the next.
        allowance = Math.max(0, allowance - 0.5);
      }
      return full;
    }

    void noteAnswer(long ranNanos, long nowNanos) {
      usual.noteAnswer(nowNanos);
      moving = true;
      usualRunNanos =
          usualRunNanos == 0
              ? (double) ranNanos
              : Math.clamp((double) ranNanos, usualRunNanos / RUN_STEP, usualRunNanos * RUN_STEP);
      paced += (double) (ranNanos + level.queueNanos) / MEMORY_NANOS;
      if (braked && nowNanos - fullAtNanos > STANDING_NANOS && allowance < SPARE_PLACES) {
        allowance++;
      }
    }

    boolean recovered(long nowNanos) {
      long calm = nowNanos - fullAtNanos;
      return calm > (allowance >= SPARE_PLACES ? HOLD_NANOS : LONGEST_HOLD_NANOS);
    }

    void brake(long nowNanos) {
      allowance = overdue(nowNanos) ? 0 : braked ? allowance : excess();
      braked = true;
      fullAtNanos = nowNanos;
    }

    /**
     * A long wait tells of the queue that the leg joined, and after a stall that one is nearly
     * gone. It counts only if the present queue would take as long, at the pace at which legs now
     * end.
     */
    void noteLongWait(long patienceNanos, long nowNanos) {
      if (nowNanos - longWaitAtNanos >= HOLD_NANOS) {
        longWaitsSinceNanos = nowNanos;
        endedSinceLongWaits = 1;
      }
      longWaitAtNanos = nowNanos;
      long nanosALeg = (nowNanos - longWaitsSinceNanos) / endedSinceLongWaits;
      if (inFlight * nanosALeg > Math.max(LATE_NANOS, patienceNanos)) {
        noteOverdue(longWaitsSinceNanos, nowNanos);
      }
    }

    void noteOverdue(long sinceNanos, long nowNanos) {
      if (nowNanos - overdueAtNanos >= HOLD_NANOS || sinceNanos - overdueSinceNanos < 0) {
        overdueSinceNanos = sinceNanos;
      }
      overdueAtNanos = nowNanos;
    }

    boolean overdue(long nowNanos) {
      return nowNanos - overdueAtNanos < HOLD_NANOS
          && overdueAtNanos - overdueSinceNanos >= STANDING_NANOS;
    }
  }

  /** One leg's place. */
  static final class Ticket {
    private final Window key;
    private final Window shape;
    private final long sentAtNanos;

    /** It is overdue if it waits for longer. */
    private final long patienceNanos;

    private Ticket(Window key, Window shape, long sentAtNanos, long patienceNanos) {
      this.patienceNanos = patienceNanos;
      this.key = key;
      this.shape = shape;
      this.sentAtNanos = sentAtNanos;
    }
  }

  private final Int2ObjectOpenHashMap<Window> keys = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectOpenHashMap<Window> shapes = new Int2ObjectOpenHashMap<>();

  /** Those that are braked or may be overfull. They are few, and a review holds up every query. */
  private final List<Window> watched = new ArrayList<>();

  private final AtomicInteger inFlight = new AtomicInteger();
  private volatile boolean braking;
  private volatile int crowd;
  private long reviewedAtNanos;
  private long sweptAtNanos;
  private int lateInARow;
  private int answersUntilWarm;
  private long warmAtNanos;
  private boolean routerBacklogged;
  private double waitedShare = 1;
  private long promptAtNanos;

  /** Whether the first sign of trouble awaits a review. */
  private boolean alarmed;

  /** With over {@code crowd} legs in flight, a queue is not waited out, however young it is. */
  FlowWindows(int crowd, long nowNanos) {
    this.crowd = crowd;
    reviewedAtNanos = nowNanos;
    sweptAtNanos = nowNanos;
  }

  void setCrowd(int legs) {
    crowd = legs;
  }

  /** Notes that the store or the router has just started, so that its queue will soon drain. */
  synchronized void beginCold() {
    answersUntilWarm = WARM_AFTER_ANSWERS;
  }

  /** The queue that lies in the router's own sockets crowds the store as legs in flight do. */
  synchronized void noteRouterBacklog() {
    routerBacklogged = true;
  }

  int inFlight() {
    return inFlight.get();
  }

  /** If not, every leg is admitted. */
  boolean braking() {
    return braking;
  }

  /** If not, the caller must leave this store alone. */
  synchronized boolean admits(Flow flow, long nowNanos) {
    reviewIfDue(nowNanos);
    Window key = keys.get(flow.key());
    Window shape = shapes.get(flow.shape());
    return (key == null || !key.turnsAway(nowNanos))
        && (shape == null || !shape.turnsAway(nowNanos));
  }

  /** {@code patienceNanos} is what earlier rounds and attempts have left of its query's wait. */
  synchronized Ticket enter(Flow flow, long patienceNanos, long nowNanos) {
    reviewIfDue(nowNanos);
    inFlight.incrementAndGet();
    return new Ticket(
        enter(keys, flow.key(), Level.KEY, flow, nowNanos),
        enter(shapes, flow.shape(), Level.SHAPE, flow, nowNanos),
        nowNanos,
        patienceNanos);
  }

  private Window enter(
      Int2ObjectOpenHashMap<Window> windows, int id, Level level, Flow flow, long nowNanos) {
    Window window = windows.get(id);
    if (window == null) {
      window = new Window(level, flow.table(), nowNanos);
      windows.put(id, window);
    }
    if (window.inFlight == 0) {
      window.moving = false;
      window.usual.noteBusy(nowNanos);
    }
    window.add(1, nowNanos);
    window.offered += level == Level.SHAPE ? 1 : 0;
    if (!window.watched && window.inFlight > level.least) {
      window.fade(reviewedAtNanos);
      window.watched = true;
      watched.add(window);
    }
    // Beside prompt answers, the cause cannot be a store that has stalled.
    if (!window.braked && window.outrunsItsPace(nowNanos) && prompt(nowNanos)) {
      window.noteOverdue(nowNanos - STANDING_NANOS, nowNanos);
      alarmed |= !braking;
    }
    return window;
  }

  /** A cold store may be prompt with one shape, and still be compiling another. */
  private boolean prompt(long nowNanos) {
    return answersUntilWarm == 0
        && waitedShare < FEW_WAITED
        && nowNanos - promptAtNanos < STANDING_NANOS;
  }

  /**
   * The store scanned it, and reports how much of the round trip that took. Its figure is a
   * difference, and can be negative.
   */
  synchronized void scanned(Ticket leg, long reportedNanos, long nowNanos) {
    long ranNanos = Math.max(0, reportedNanos);
    noteAnswer(leg.key, ranNanos, nowNanos);
    noteAnswer(leg.shape, ranNanos, nowNanos);
    long waited = nowNanos - leg.sentAtNanos - ranNanos;
    boolean prompt = waited <= Level.KEY.queueNanos;
    waitedShare += ((prompt ? 0 : 1) - waitedShare) / RECENT_ANSWERS;
    promptAtNanos = prompt ? nowNanos : promptAtNanos;
    warmAtNanos =
        answersUntilWarm == WARM_AFTER_ANSWERS ? nowNanos + WARM_AFTER_NANOS : warmAtNanos;
    answersUntilWarm = nowNanos - warmAtNanos > 0 ? 0 : Math.max(0, answersUntilWarm - 1);
    leave(leg, waited, nowNanos);
  }

  private void noteAnswer(Window window, long ranNanos, long nowNanos) {
    if (!window.watched) {
      window.fade(reviewedAtNanos);
    }
    window.noteAnswer(ranNanos, nowNanos);
  }

  /** The store refused it or let it time out, which shows at once that a queue stands. */
  synchronized void failed(Ticket leg, long nowNanos) {
    leg.key.noteOverdue(nowNanos - STANDING_NANOS, nowNanos);
    leg.shape.noteOverdue(nowNanos - STANDING_NANOS, nowNanos);
    leave(leg, 0, nowNanos);
    alarmed |= !braking;
  }

  /** It ended in any other way. */
  synchronized void ended(Ticket leg, long nowNanos) {
    leave(leg, nowNanos - leg.sentAtNanos, nowNanos);
  }

  private void leave(Ticket leg, long waitedNanos, long nowNanos) {
    inFlight.decrementAndGet();
    leg.key.add(-1, nowNanos);
    leg.shape.add(-1, nowNanos);
    lateInARow = waitedNanos > LATE_NANOS && inFlight() > SPARE_PLACES ? lateInARow + 1 : 0;
    // A fair store puts a braked shape's whole queue on its busiest keys.
    if (leg.shape.braked && waitedNanos > LATE_NANOS) {
      leg.key.noteOverdue(nowNanos, nowNanos);
      leg.shape.noteOverdue(nowNanos, nowNanos);
    } else if (waitedNanos > leg.patienceNanos) {
      leg.key.noteLongWait(leg.patienceNanos, nowNanos);
      leg.shape.noteLongWait(leg.patienceNanos, nowNanos);
    }
  }

  private boolean crowded() {
    return answersUntilWarm > 0
        ? inFlight() > Math.max(crowd, COLD_CROWD)
        : inFlight() > crowd || lateInARow > LATE_CROWD || routerBacklogged;
  }

  private void reviewIfDue(long nowNanos) {
    boolean crowded = crowded();
    long passed = nowNanos - reviewedAtNanos;
    boolean urgent = alarmed || (crowded && !braking);
    if (!urgent && passed < (crowded ? REVIEW_NANOS / 10 : REVIEW_NANOS)) {
      return;
    }
    alarmed = false;
    routerBacklogged = false;
    reviewedAtNanos = nowNanos;
    List<Window> over = new ArrayList<>(0);
    boolean held = false;
    for (Window window : watched) {
      window.add(0, nowNanos);
      window.fade(nowNanos);
      window.braked &= !window.recovered(nowNanos);
      window.watched = window.braked || window.inFlight > window.level.least;
      held |= window.braked;
      if (window.excess() > 0) {
        over.add(window);
      }
    }
    watched.removeIf(window -> !window.watched);
    forgetIdleWindows(nowNanos);
    if (crowded) {
      Set<Integer> bystanders = bystanders();
      over.removeIf(window -> bystanders.contains(window.table) && !window.overdue(nowNanos));
    }
    List<Window> causes =
        over.isEmpty() ? over : blame(over, window -> crowded || window.overdue(nowNanos));
    causes.forEach(window -> window.brake(nowNanos));
    braking = held || crowded || !causes.isEmpty();
  }

  /** A braked flood has no excess left to be blamed for, though it still crowds the router. */
  private Set<Integer> bystanders() {
    double turnedAway = 0;
    Map<Integer, Double> offered = new HashMap<>();
    for (Window window : watched) {
      turnedAway += window.turnedAway;
      offered.merge(window.table, window.offered, Double::sum);
    }
    double most = turnedAway / FLOOD_TO_BYSTANDER;
    offered.values().removeIf(legs -> legs >= most);
    return offered.keySet();
  }

  private void forgetIdleWindows(long nowNanos) {
    if (nowNanos - sweptAtNanos >= HOLD_NANOS) {
      sweptAtNanos = nowNanos;
      for (var windows : List.of(keys, shapes)) {
        windows
            .values()
            .removeIf(it -> it.inFlight == 0 && !it.braked && it.usual.isForgotten(nowNanos));
      }
    }
  }

  /**
   * The narrowest cause of a queue, among the windows that are overfull: a key or else a shape that
   * has over half of the excess, or else all those of a table that has, or else all. Its neighbours
   * are late too if the queue lies in a socket, but will not be once it is braked.
   */
  private static List<Window> blame(List<Window> over, Predicate<Window> overdue) {
    double half = excessOfShapes(over.stream()) / 2;
    for (Level level : Level.values()) {
      List<Window> narrow =
          over.stream()
              .filter(it -> it.level == level && it.excess() > half)
              .filter(overdue)
              .toList();
      if (!narrow.isEmpty()) {
        return narrow;
      }
    }
    if (excessOfShapes(over.stream().filter(overdue)) <= half) {
      return List.of();
    }
    return over.stream().collect(Collectors.groupingBy(window -> window.table)).values().stream()
        .filter(ofTable -> excessOfShapes(ofTable.stream()) > half)
        .findAny()
        .orElse(over);
  }

  /** Each leg has one shape, so this counts each once. */
  private static double excessOfShapes(Stream<Window> windows) {
    return windows.filter(it -> it.level == Level.SHAPE).mapToDouble(Window::excess).sum();
  }
}
