package io.varve.sim;

import static java.util.Objects.requireNonNull;

import io.varve.base.Interval;
import io.varve.timeline.Arrival;
import io.varve.timeline.BackfillCut;
import io.varve.timeline.BackfillCuts;
import io.varve.timeline.KeptOffsets;
import io.varve.timeline.Positions;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.command.RequestKey;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A router's part in the request of a backfill or a lock, and the promise of its cut. What Kafka or
 * a push had acknowledged before the request is replaced. What is sent after the first step is
 * kept. The positions say which of the two holds for each event in between.
 */
final class CutRequest {
  private static final int PATIENCE_MILLIS = 6_000;
  private static final int LOOK_MILLIS = 20;

  final Interval hours;
  long arrival;

  private final Cluster cluster;
  private final World world;
  private boolean awaitsStreams = true;
  private Map<Integer, Long> endsBefore = Map.of();
  private @Nullable Map<Integer, Long> endsAfterFirstStep;
  private Map<Integer, Long> endsAtArrival = Map.of();
  private long filledAt;

  /** The arrival of a first try that came to nothing, and where Kafka ended well after that. */
  private long firstArrival = Long.MAX_VALUE;

  private @Nullable Map<Integer, Long> endsAfterFirstTry;

  /** Null unless they were sent to the catalog. */
  private @Nullable Map<Integer, Long> notedEnds;

  private Positions positions = new Positions(Map.of(), Map.of());
  private long deadline;
  private boolean waiting;

  CutRequest(Cluster cluster, Interval hours) {
    this.cluster = cluster;
    this.hours = hours;
    world = cluster.world;
  }

  static boolean areIn(World world) {
    return (Math.abs(world.seed) & Simulation.CUTTING) != 0;
  }

  private boolean isWoven() {
    return (Math.abs(world.seed) & Simulation.WEAVING) != 0;
  }

  boolean waiting() {
    return waiting;
  }

  /** Gives the id of its flush once the early rows are committed, or gives up. */
  void start(LongConsumer then) {
    waiting = true;
    awaitsStreams = world.chance(0.7);
    endsBefore = awaitsStreams ? kafkasEnds() : Map.of();
    if ((Math.abs(world.seed) & Simulation.REPEATING) == 0) {
      announce(null, then);
      return;
    }
    var key = new RequestKey(RequestKey.Kind.LOCK, request(), request());
    send(
        announcement(key),
        id -> {
          firstArrival = id;
          boolean withdrawn = world.chance(0.6);
          if (withdrawn) {
            send(new Command.WithdrawBackfill(Table.NAME, id, 0), _ -> {});
          }
          world.afterMillis(
              (int) BackfillCut.STEP_MILLIS + world.between(100, 1_000),
              () -> {
                // A cut that ignores streams has had its ends all along.
                endsAfterFirstTry = awaitsStreams ? kafkasEnds() : null;
                world.afterMillis(world.between(0, 500), () -> announce(key, then));
              });
        });
  }

  private Command announcement(@Nullable RequestKey key) {
    return new Command.AnnounceBackfill(request(), Table.NAME, hours, 0, !awaitsStreams)
        .asTryOf(key);
  }

  private void announce(@Nullable RequestKey key, LongConsumer then) {
    deadline = world.now() + PATIENCE_MILLIS * World.MILLI;
    cluster.clientMetadata.settle(
        announcement(key),
        outcome -> {
          if (key != null && outcome instanceof Outcome.Refused) {
            world.count("repeats that would have moved their cut");
            waiting = false;
            return;
          }
          arrival = outcome.expect(Outcome.Done.class).commit();
          endsAtArrival = kafkasEnds();
          if (awaitsStreams && isWoven() && world.chance(0.5)) {
            send(new Command.PauseForEnds(Table.NAME, arrival), _ -> {});
          }
          if (awaitsStreams) {
            world.afterMillis(world.between(0, 300), () -> catchUp(() -> flush(then)));
          } else {
            watchFirstStep();
            flush(then);
          }
        });
  }

  private void catchUp(Runnable then) {
    Command.NoteEnds note = noteEnds();
    Map<Integer, Long> goal = requireNonNull(notedEnds);
    send(
        note,
        _ -> {
          watchFirstStep();
          await(() -> isCommitted(goal), then);
        });
  }

  private boolean isCommitted(Map<Integer, Long> goal) {
    Map<Integer, Long> at = cluster.meta.image().progress(Table.NAME, Table.STREAM).committed();
    return goal.keySet().stream().allMatch(each -> at.getOrDefault(each, 0L) >= goal.get(each));
  }

  /** The files may take a while to list. */
  private void flush(LongConsumer then) {
    send(
        new Command.RequestFlush(request(), Table.NAME, hours),
        flush ->
            await(
                () ->
                    !cluster.table().flushing(flush)
                        && (world.chance(0.02)
                            || !new BackfillCuts(cluster.table()).holdBack(hours, arrival - 1)),
                () ->
                    world.afterMillis(
                        world.oneOf(List.of(0, 0, 300, 1_000)),
                        () -> {
                          waiting = false;
                          then.accept(flush);
                        })));
  }

  /** The first step ends once the ends are logged, and every task has heard of them. */
  private void watchFirstStep() {
    Arrival known = cluster.table().arrivalIndex().find(arrival);
    if (known != null
        && (!known.fills()
            || (known.divides("topic")
                && cluster.table().tasks().stream().allMatch(task -> task.notice() == null)))) {
      endsAfterFirstStep = kafkasEnds();
    } else if (known != null && waiting) {
      world.afterMillis(LOOK_MILLIS, this::watchFirstStep);
    }
  }

  private void await(BooleanSupplier done, Runnable then) {
    if (done.getAsBoolean()) {
      then.run();
    } else if (world.now() < deadline) {
      world.afterMillis(LOOK_MILLIS, () -> await(done, then));
    } else {
      waiting = false;
      giveUp();
    }
  }

  /** Some routers die instead, and leave their cuts to lapse. */
  void giveUp() {
    if (world.chance(0.9)) {
      send(new Command.WithdrawBackfill(Table.NAME, arrival, 0), _ -> {});
    }
  }

  private void send(Command command, LongConsumer then) {
    cluster.clientMetadata.settle(
        command, outcome -> then.accept(outcome.expect(Outcome.Done.class).commit()));
  }

  private long request() {
    return world.random.nextLong();
  }

  Command.NoteEnds noteEnds() {
    notedEnds = kafkasEnds();
    var note =
        new Command.NoteEnds(
            Table.NAME, arrival, "topic", notedEnds, openBefore(notedEnds), null, 0);
    cluster.notesOfEnds.add(note);
    return note;
  }

  /** Any record that has come since the arrival may stand for one that is not committed yet. */
  private @Nullable KeptOffsets openBefore(Map<Integer, Long> ends) {
    if (!isWoven()) {
      return null;
    }
    Map<Integer, List<KeptOffsets.Span>> open = new TreeMap<>();
    endsAtArrival.forEach((partition, from) ->
        open.put(
            partition,
            LongStream.range(from, ends.getOrDefault(partition, 0L) - 1)
                .filter(_ -> world.chance(0.5))
                .mapToObj(offset -> new KeptOffsets.Span(offset, offset + 1))
                .toList()));
    return new KeptOffsets(open);
  }

  private Map<Integer, Long> kafkasEnds() {
    Map<Integer, Long> ends = new TreeMap<>();
    for (int partition = 0; partition < cluster.broker.partitions(); partition++) {
      ends.put(partition, (long) cluster.broker.end(partition));
    }
    return ends;
  }

  /** Takes the commit that gave it its job or its lock. */
  void taken(long commit) {
    if (firstArrival <= arrival) {
      world.count("repeats that took their cut");
    }
    arrival = arrival == 0 ? commit : arrival;
    filledAt = awaitsStreams || !Repeats.areIn(world) ? commit : arrival;
  }

  /** Takes the positions that its user is shown. */
  void showing(long lock) {
    positions = requireNonNull(cluster.meta.image().positionsAt(lock));
  }

  void showJob(long job) {
    showing(requireNonNull(cluster.meta.timeline().job(job)).lockCommit());
  }

  /** Whether it keeps what a source sent at some position, and what a commit acknowledged. */
  boolean isLate(int source, long position, long committedAt) {
    return committedAt > filledAt
        || (committedAt > arrival
            && (source >= Row.FIRST_PRODUCER || isPastThePositions(source, position)));
  }

  boolean isLate(Row row) {
    return isLate(row.source, row.position, row.committedAt);
  }

  /**
   * The request of a cut that does not wait for streams notes no ends. Any other cut may have taken
   * those that were sent for it or for a later one.
   */
  private boolean isPastTheEnds(int source, long position) {
    return notedEnds == null
        ? !awaitsStreams
        : cluster.notesOfEnds.stream()
            .filter(note -> note.arrival() >= arrival)
            .anyMatch(note ->
                position >= note.offsets().getOrDefault(source, 0L)
                    || (note.kept() != null && note.kept().hasAny(source, position, position + 1)));
  }

  private boolean cameAfterFirstTry(int source, long position, long committedAt) {
    return source >= Row.FIRST_PRODUCER
        ? committedAt > firstArrival
        : endsAfterFirstTry != null && position >= endsAfterFirstTry.getOrDefault(source, 0L);
  }

  private boolean isPastThePositions(int source, long position) {
    return !Backfill.hides(positions, source, position);
  }

  /**
   * Holds one sending of a row in its hours to the promise.
   *
   * @param placed whether the positions must tell its side
   */
  void check(Row row, int source, long position, long committedAt, boolean placed) {
    boolean late = isLate(source, position, committedAt);
    boolean streamed = source < Row.FIRST_PRODUCER;
    if (streamed && committedAt != Row.NEVER && committedAt > arrival && committedAt < filledAt) {
      world.count(late ? "late records that an overwrite keeps" : "early records after a cut");
    }
    if (placed && late && position < Backfill.nextPosition(positions, source)) {
      world.count("records that are kept before a cut's ends");
    }
    String broken = null;
    if (placed && source < Row.REPLAYED && late != isPastThePositions(source, position)) {
      broken = "has positions that misplace ";
    } else if (late && position < endsBefore.getOrDefault(source, 0L)) {
      broken = "keeps what Kafka had before its request: ";
    } else if (late && streamed && committedAt <= filledAt && !isPastTheEnds(source, position)) {
      broken = "keeps what was committed before its job, and not past the noted ends: ";
    } else if (late && streamed && row.firstShownAt < arrival && areIn(world)) {
      broken = "keeps what queries had shown before its request: ";
    } else if (!late
        && streamed
        && endsAfterFirstStep != null
        && position >= endsAfterFirstStep.getOrDefault(source, 0L)) {
      broken = "hides what was sent after its first step: ";
    } else if (!late && cameAfterFirstTry(source, position, committedAt)) {
      broken = "hides what was sent after its first try: ";
    }
    if (broken != null) {
      world.broken(Promise.BACKFILLS_CUT_AT_THEIR_REQUEST, "cut " + arrival + " " + broken + row);
    }
  }
}
