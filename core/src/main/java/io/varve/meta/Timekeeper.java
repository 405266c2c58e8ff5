package io.varve.meta;

import io.varve.base.Loop;
import io.varve.meta.log.Log;
import io.varve.timeline.Node;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.time.Duration;
import java.util.HashSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns the passing of time on the leader into commands: ticks, and the end of silent sessions. */
final class Timekeeper {
  private static final Logger LOG = LoggerFactory.getLogger(Timekeeper.class);
  private static final Duration TICK_EVERY = Duration.ofMillis(250);

  /** Each tick is a commit, which every store and router must follow. */
  private static final Duration IDLE_TICK_EVERY = Duration.ofSeconds(1);

  private static final Duration OVERDUE_TICK_EVERY = Duration.ofMillis(10);

  private final Log log;
  private final Feed feed;
  private final Proposer proposer;
  private final Leases leases;
  private final CutKeeper cuts;
  private final LongSupplier storageMillis;
  private final Loop loop;
  private final Set<Long> closing = new HashSet<>();
  private Log.@Nullable Reign checkedIn;
  private Log.@Nullable Reign tickedIn;
  private boolean calendarDoubted;

  /**
   * @param storageMillis see {@link StorageClock#millis}
   */
  Timekeeper(
      Log log,
      Feed feed,
      Proposer proposer,
      Leases leases,
      CutKeeper cuts,
      LongSupplier storageMillis,
      Loop loop) {
    this.storageMillis = storageMillis;
    this.log = log;
    this.feed = feed;
    this.proposer = proposer;
    this.leases = leases;
    this.cuts = cuts;
    this.loop = loop;
  }

  void start() {
    loop.execute(this::check);
    loop.execute(this::tick);
  }

  private void check() {
    loop.schedule(Leases.CHECK_EVERY, this::check);
    Log.Reign reign = log.reign();
    if (reign != null && !reign.equals(checkedIn)) {
      LOG.info("Leading in term {} from commit {}", reign.term(), feed.commit());
      leases.renewAll();
    } else if (reign == null && checkedIn != null) {
      LOG.info("No longer leading, after term {}", checkedIn.term());
    }
    checkedIn = reign;
    // A leader that is cut off hears no heartbeats either. Skipping checks stops the leases.
    OptionalLong confirmed = log.confirmedAtNanos();
    long now = loop.nanos();
    if (confirmed.isPresent() && now - confirmed.getAsLong() < Leases.MAX_CHECK_GAP.toNanos()) {
      leases.expire(feed.imageOfLeader().timeline().nodes(), now).forEach(this::close);
      cuts.watch(feed.imageOfLeader(), session -> leases.contactWith(session, now));
    }
  }

  /** Whether this replica leads, and has had a session's heartbeat in this reign. */
  boolean hasHeard(long session) {
    return checkedIn != null && leases.isInTouch(session);
  }

  /** Ends a silent node's session, if this replica leads. */
  void close(Node node) {
    if (log.reign() == null || !closing.add(node.session())) {
      return;
    }
    loop.await(
        proposer.submit(new Command.CloseSession(node.session())),
        _ -> {
          closing.remove(node.session());
          LOG.warn(
              "{} has gone silent, so its session {} is over and its work goes to other nodes. See its log, and start it again if it has died.",
              node.name(),
              node.session());
        },
        _ -> closing.remove(node.session()));
  }

  private void tick() {
    Log.Reign reign = log.reign();
    if (reign == null) {
      loop.schedule(Leases.CHECK_EVERY, this::tick);
      return;
    }
    // Neither in an election nor while commits failed could a lock's holder renew it.
    boolean steady = reign.equals(tickedIn);
    loop.await(
        proposer.submit(
            steady ? new Command.Tick(storageMillis.getAsLong()) : new Command.RenewLeases()),
        outcome -> {
          tickedIn = reign;
          watchCalendar();
          boolean more = outcome instanceof Outcome.Ticked ticked && ticked.more();
          loop.schedule(more ? OVERDUE_TICK_EVERY : usualPause(), this::tick);
        },
        _ -> {
          tickedIn = null;
          loop.schedule(TICK_EVERY, this::tick);
        });
  }

  /** Only locks and flushes have deadlines that someone may be waiting on. */
  private Duration usualPause() {
    Timeline timeline = feed.imageOfLeader().timeline();
    boolean idle =
        timeline.locks().isEmpty()
            && timeline.tables().stream().allMatch(table -> table.flushes().isEmpty());
    return idle ? IDLE_TICK_EVERY : TICK_EVERY;
  }

  private void watchCalendar() {
    String problem = feed.imageOfLeader().calendarProblem();
    if (problem != null && !calendarDoubted) {
      LOG.warn(problem);
    } else if (problem == null && calendarDoubted) {
      LOG.info("Retention goes by this replica's clock again");
    }
    calendarDoubted = problem != null;
  }
}
