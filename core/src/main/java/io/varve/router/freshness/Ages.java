package io.varve.router.freshness;

import io.varve.base.ErrorCode;
import io.varve.base.Loop;
import io.varve.base.VarveException;
import io.varve.cluster.api.Timeouts;
import io.varve.cluster.metadata.TimelineFeed;
import io.varve.rpc.Rpc;
import io.varve.timeline.StreamSpec;
import io.varve.timeline.StreamView;
import io.varve.timeline.TableView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells the age of an answer, and holds queries until they can have a younger one. Any thread may
 * ask. A table of null stands for an answer that reads none.
 */
public final class Ages {
  private static final Duration TICK = Timeouts.PAUSE.dividedBy(10);

  /** For each tenant. They may all go to the stores at once. */
  private static final int MAX_WAITING = 1_024;

  private record Waiter(
      @Nullable String table, Demand query, long notBeforeNanos, CompletableFuture<Void> over) {}

  private final Loop loop;
  private final Supplier<@Nullable Served> served;
  private final Lookout lookout;
  private final Map<String, Integer> waitingByTenant = new ConcurrentHashMap<>();
  private List<Waiter> waiters = new ArrayList<>();

  public Ages(Loop loop, Rpc rpc, TimelineFeed feed, Supplier<@Nullable Served> served) {
    this.loop = loop;
    this.served = served;
    lookout = new Lookout(loop, rpc, feed, served);
  }

  public Age of(Served at, @Nullable TableView table, Demand query) {
    return table == null || table.streams().isEmpty()
        ? at.ageAt(query.askedAtNanos())
        : lookout.of(table).heard.ageOf(at, table, query).reading(table);
  }

  /** That of an answer which lacks live rows. */
  public static Age ofPartial(TableView table) {
    return Age.unknown(!table.streams().isEmpty()).reading(table);
  }

  /** Whether a query should {@link #await} a better answer than one whose age is this. */
  public boolean worthWaiting(Served at, @Nullable TableView table, Demand query, Age age) {
    if (query.maxAge() != null) {
      return !isCertainlyYoung(at, table, query, query.maxAge()) || !query.accepts(age);
    }
    return age.lagging()
        && !age.known()
        && table != null
        && isBeingSighted(at, table, query)
        && hasRoom(query);
  }

  /**
   * The replicas are asked again in good time, so that a steady flow of queries never waits. While
   * one does wait they are asked often, since the last question may have failed or missed a stream.
   */
  private boolean isCertainlyYoung(
      Served at, @Nullable TableView table, Demand query, Duration maxAge) {
    if (table == null || table.streams().isEmpty()) {
      return true;
    }
    Lookout.Watch watch = lookout.of(table);
    long now = loop.nanos();
    boolean young = query.accepts(watch.certain.ageOf(at, table, query));
    long gap = Math.min(maxAge.toNanos() / 2, young ? Long.MAX_VALUE : Timeouts.PAUSE.toNanos());
    if (watch.askedReplicasAtNanos < now - Math.max(TICK.toNanos(), gap)) {
      watch.askedReplicasAtNanos = now;
      loop.execute(() -> lookout.askReplicasOf(table));
    }
    return young;
  }

  /**
   * A stream that is new, or new to this router, has no age until its rows reach a first sighting.
   * That takes a moment even if it is level with Kafka, and a mark would then be false.
   */
  private boolean isBeingSighted(Served at, TableView table, Demand query) {
    long now = loop.nanos();
    return now < lookout.of(table).metAtNanos + StreamSpec.USUALLY_LATE_AFTER.toNanos()
        && now < query.untilNanos()
        && query.askedAtNanos() - Timeouts.STALE_AFTER.toNanos() <= at.currentAtNanos()
        && !table.lacksLiveRows()
        && table.tasks().stream().noneMatch(task -> task.error() != null || task.lacksWriter())
        && table.streams().stream().noneMatch(each -> each.state() == StreamView.State.FAILED);
  }

  private boolean hasRoom(Demand query) {
    return waitingByTenant.getOrDefault(query.tenant(), 0) < MAX_WAITING;
  }

  /**
   * Ends when the query is worth planning again, but not before a pause. It fails if the query has
   * a greatest age, and that is not met in time.
   */
  public CompletableFuture<Void> await(@Nullable TableView table, Demand query, Duration pause) {
    if (query.maxAge() != null && !hasRoom(query)) {
      return CompletableFuture.failedFuture(
          new VarveException(
              ErrorCode.UNAVAILABLE,
              MAX_WAITING + " queries already wait on this router to meet their maxAgeMillis."));
    }
    var waiter =
        new Waiter(
            table == null ? null : table.name(),
            query,
            loop.nanos() + pause.toNanos(),
            new CompletableFuture<>());
    waitingByTenant.merge(query.tenant(), 1, Integer::sum);
    loop.execute(() -> {
      if (waiters.isEmpty()) {
        loop.schedule(TICK, this::tick);
      }
      waiters.add(waiter);
    });
    return waiter.over;
  }

  private void tick() {
    List<Waiter> all = waiters;
    waiters = new ArrayList<>();
    Map<String, TableView> awaited = new TreeMap<>();
    for (Waiter waiter : all) {
      waitingByTenant.compute(waiter.query.tenant(), (_, n) -> n == null || n == 1 ? null : n - 1);
      if (!waiter.over.isDone() && !settle(waiter, awaited)) {
        waitingByTenant.merge(waiter.query.tenant(), 1, Integer::sum);
        waiters.add(waiter);
      }
    }
    if (!waiters.isEmpty()) {
      lookout.askWritersOf(List.copyOf(awaited.values()));
      loop.schedule(TICK, this::tick);
    }
  }

  /** Tells whether its wait is over. If not, its table is among those awaited. */
  private boolean settle(Waiter waiter, Map<String, TableView> awaited) {
    Served at = Objects.requireNonNull(served.get());
    TableView table = waiter.table == null ? null : at.timeline().table(waiter.table);
    Demand query = waiter.query;
    Age age = of(at, table, query);
    if (query.maxAge() != null && loop.nanos() >= query.untilNanos()) {
      waiter.over.completeExceptionally(tooOld(waiter.table, query, age));
    } else if (loop.nanos() >= waiter.notBeforeNanos && !worthWaiting(at, table, query, age)) {
      waiter.over.complete(null);
    } else if (table != null) {
      awaited.put(table.name(), table);
    }
    return waiter.over.isDone();
  }

  private static VarveException tooOld(@Nullable String table, Demand query, Age age) {
    String why =
        query.accepts(age)
            ? "That could not be confirmed with Kafka's in-sync replicas, or some live rows are out of reach"
            : age.known() ? "It would be " + age.millis() + " ms old" : "Its age is unknown";
    return new VarveException(
        ErrorCode.UNAVAILABLE,
        "No answer%s has met maxAgeMillis in %d ms. %s. See /v1/status."
            .formatted(
                table == null ? "" : " from table " + table,
                Duration.ofNanos(query.untilNanos() - query.askedAtNanos()).toMillis(),
                why));
  }
}
