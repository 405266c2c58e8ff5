package io.varve.router.scatter;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.api.Timeouts;
import io.varve.query.exec.Limits;
import io.varve.router.scatter.Brake.Reason;
import io.varve.router.scatter.StoreLink.Health;
import io.varve.schema.ShardRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes attempts at one query until one answers: after a failure, or beside a silent store. An
 * attempt repeats single legs by itself, so another is needed only when it cannot.
 */
final class RunningQuery {
  private static final int MAX_LACKING = 4;

  private static final Duration RETRY = Duration.ofMillis(100);

  private final ScatterContext context;
  private final Stores stores;
  private final Supplier<ChosenSnapshot> latest;
  private final Function<ChosenSnapshot, ScanPlan> planner;
  private final Limits limits;
  private final Casualties casualties;
  private final long startedAtNanos;

  /** Cleared at the end, since an overtaken attempt keeps this object until its store replies. */
  private final AtomicReference<@Nullable CompletableFuture<Answer>> unanswered =
      new AtomicReference<>();

  private final List<Attempt> attempts = new ArrayList<>(1);
  private final List<StoreLink> avoided = new ArrayList<>(0);
  private final boolean readsThePast;

  /** The store that lacked the commit, for each attempt that ended so. */
  private final List<StoreLink> lacking = new ArrayList<>(0);

  private List<Long> lostRollups = List.of();
  private @Nullable VarveException lastFailure;

  /** That of the last attempt. */
  private @Nullable ScanPlan sent;

  /**
   * @param planner gives a plan with an id of its own each time
   * @param readsThePast whether it reads a snapshot that no store holds, as a replace's input is
   */
  RunningQuery(
      ScatterContext context,
      Supplier<ChosenSnapshot> latest,
      Function<ChosenSnapshot, ScanPlan> planner,
      Limits limits,
      boolean readsThePast) {
    this.context = context;
    stores = context.stores();
    this.latest = latest;
    this.planner = planner;
    this.limits = limits;
    casualties = new Casualties(context.suspects());
    startedAtNanos = context.loop().nanos();
    this.readsThePast = readsThePast;
  }

  /** It has {@code first} planned again if a later commit has come meanwhile. */
  @SuppressWarnings("FutureReturnValueIgnored") // It only passes a signal on.
  CompletableFuture<Answer> start(ScanPlan first, CompletableFuture<?> cancellation) {
    CompletableFuture<Answer> answer = new CompletableFuture<>();
    unanswered.set(answer);
    cancellation.thenRun(() -> fail(cancelled()));
    attempt(
        Reason.FIRST,
        () -> first.commit() == latest.get().snapshot().commit() ? first : planFor(Reason.FIRST));
    return answer;
  }

  static VarveException cancelled() {
    return new VarveException(ErrorCode.CANCELLED, "The query was cancelled.");
  }

  private void attempt(Reason reason) {
    attempt(reason, () -> planFor(reason));
  }

  private synchronized void attempt(Reason reason, Supplier<ScanPlan> planned) {
    if (unanswered.get() == null) {
      return;
    }
    try {
      ScanPlan plan = planned.get();
      List<Leg> legs = route(plan);
      if (legs == null || (refused() && !promising(plan, legs))) {
        if (attempts.isEmpty()) {
          waitForStores(reason);
        }
        return;
      }
      if (needsLateSlots(plan) && !promising(plan, legs)) {
        attemptOnceSlotsAreBack(plan, reason);
        return;
      }
      if (!launch(reason, plan, legs) && attempts.isEmpty()) {
        fail(Refusal.BRAKE.forFuture());
      }
    } catch (RuntimeException failure) {
      fail(failure);
    }
  }

  private boolean needsLateSlots(ScanPlan plan) {
    return (plan.anchors() & context.snapshots().lateSlots(plan.table().id())) != 0
        && !readsThePast;
  }

  private void attemptOnceSlotsAreBack(ScanPlan plan, Reason reason) {
    if (attempts.isEmpty()) {
      Duration left = Duration.ofNanos(plan.deadlineNanos() - context.loop().nanos());
      var _ =
          context
              .snapshots()
              .awaitSlots(plan.table().id(), plan.anchors(), left)
              .whenComplete((_, failure) -> {
                if (failure == null) {
                  attempt(reason);
                } else {
                  fail(failure);
                }
              });
    }
  }

  private void attemptAfter(Duration pause, Reason reason) {
    context.loop().schedule(pause, () -> attempt(reason));
  }

  /**
   * A repeat stays on its commit if other stores have that at hand. At a later one, a window of
   * time that ended at the query's start would have rows after it, and be read from raw rows.
   */
  private ScanPlan planFor(Reason reason) {
    ScanPlan own = sent;
    List<Leg> legs = own == null || reason == Reason.RESTART ? null : route(own);
    boolean stays = own != null && legs != null && promising(own, legs) && whole(own, legs);
    ScanPlan plan = planner.apply(own != null && stays ? own.chosen() : latest.get());
    return lostRollups.isEmpty() ? plan : plan.without(lostRollups);
  }

  /** A store that lacked the commit or the slots is asked again only if no other has them. */
  private @Nullable List<Leg> route(ScanPlan plan) {
    if (!lacking.isEmpty()) {
      List<StoreLink> passedOver = Stream.concat(avoided.stream(), lacking.stream()).toList();
      List<Leg> elsewhere = stores.route(plan, passedOver);
      if (elsewhere != null && promising(plan, elsewhere)) {
        return elsewhere;
      }
    }
    return stores.route(plan, avoided);
  }

  private static boolean promising(ScanPlan plan, List<Leg> legs) {
    return legs.stream().allMatch(leg -> leg.promising(plan));
  }

  /** Whether their answer is likely to need no mark. */
  private static boolean whole(ScanPlan plan, List<Leg> legs) {
    return legs.stream().noneMatch(leg -> leg.store().isShortFor(plan));
  }

  /**
   * If so it goes only to stores that are ready for it. An ad hoc scan costs far more than the one
   * that was refused, and at a store that is behind it would wait for longer than that one.
   */
  private boolean refused() {
    return lastFailure != null && lastFailure.code() == ErrorCode.OVERLOADED;
  }

  /** Tries elsewhere as well, if that is cheap or this store seems to be gone for good. */
  private synchronized void hedge(StoreLink silent) {
    if (unanswered.get() == null || avoided.contains(silent)) {
      return;
    }
    boolean gone = silent.health() == Health.UNREACHABLE && !refused();
    Reason reason = gone ? Reason.MOVE : Reason.HEDGE;
    if (!gone && !context.brake().mayHedge()) {
      return;
    }
    avoided.add(silent);
    try {
      ScanPlan plan = planFor(reason);
      List<Leg> legs = route(plan);
      if (legs == null || !(gone || promising(plan, legs)) || !launch(reason, plan, legs)) {
        avoided.remove(silent);
      }
    } catch (RuntimeException failure) {
      fail(failure);
    }
  }

  /** Tells whether the brake let it through. */
  private boolean launch(Reason reason, ScanPlan plan, List<Leg> wanted) {
    List<Leg> legs =
        context.brake().pass(reason, plan, ShardRange.whole(plan.anchors()), wanted, avoided);
    if (legs == null) {
      return false;
    }
    Attempt attempt =
        new Attempt(context, plan, legs, needsView(plan), limits, casualties, this::hedge);

    sent = plan;
    attempts.add(attempt);
    var _ = attempt.run().whenComplete((result, failure) -> ended(attempt, result, failure));
    stores.watch();
    return true;
  }

  /**
   * The first time that a store lacks the commit, a newer snapshot is the cheaper cure. After that,
   * the stores that hold it are spared an ad hoc image, unless too many turn out not to.
   */
  private Predicate<StoreLink> needsView(ScanPlan plan) {
    if (readsThePast || lacking.size() > MAX_LACKING) {
      return _ -> true;
    }
    return store ->
        lacking.size() > 1
            && lacking.contains(store)
            && !store.status().holds(plan.table().id(), plan.commit());
  }

  private void ended(Attempt attempt, Attempt.Result result, @Nullable Throwable failure) {
    if (failure != null) {
      fail(failure);
    } else if (result instanceof Attempt.Answered(Answer whole)) {
      end(answer -> answer.complete(whole));
    } else if (result instanceof Attempt.Abandoned abandoned) {
      retry(attempt, abandoned);
    }
  }

  private synchronized void retry(Attempt attempt, Attempt.Abandoned abandoned) {
    attempts.remove(attempt);
    abandoned.setbacks().forEach(this::note);
    Reason reason =
        abandoned.setbacks().stream().allMatch(Setback.Failed.class::isInstance)
            ? Reason.MOVE
            : Reason.RESTART;
    if (context.brake().absorbs(abandoned.wastedLegs())) {
      attempt(reason);
    } else {
      attemptAfter(RETRY, reason);
    }
  }

  private void note(Setback setback) {
    switch (setback) {
      case Setback.Unheld(StoreLink store) -> lacking.add(store);
      case Setback.LostRollups lost ->
          lostRollups = Stream.concat(lostRollups.stream(), lost.cuts().stream()).toList();
      case Setback.Failed failed when failed.isStoresFault() -> {
        // That the other copy is down as well makes the refusal no less true.
        lastFailure = refused() ? lastFailure : failed.cause();
        avoided.add(failed.store());
      }
      case Setback.Failed(StoreLink store, VarveException cause) -> {
        // A store that cannot even give its status in time says nothing of the query.
        boolean overloaded =
            refused() || store.refusedSince(startedAtNanos) || store.statusOverdue();
        fail(cause.code() == ErrorCode.TIMEOUT && overloaded ? Refusal.STORES.forFuture() : cause);
      }
    }
  }

  /** No store is left to try. Only one that was out of reach is worth trying again. */
  private void waitForStores(Reason reason) {
    VarveException cause =
        lastFailure != null
            ? lastFailure
            : new VarveException(ErrorCode.UNAVAILABLE, "No store is running.");
    if (cause.code() == ErrorCode.NOT_FOUND) {
      // A later timeline may do without the file. A lock's or a snapshot's never will.
      ErrorCode code = readsThePast ? ErrorCode.DAMAGED : ErrorCode.UNAVAILABLE;
      fail(new VarveException(code, cause.getMessage(), cause));
    } else if (cause.code() != ErrorCode.UNAVAILABLE
        || context.loop().nanos() - startedAtNanos > Timeouts.PATIENCE.toNanos()) {
      Refusal refusal = Refusal.of(cause);
      fail(refusal == null ? cause : refusal.forFuture());
    } else {
      avoided.clear();
      attemptAfter(RETRY, reason);
    }
  }

  private void fail(Throwable failure) {
    end(answer -> answer.completeExceptionally(failure));
  }

  private void end(Consumer<CompletableFuture<Answer>> outcome) {
    CompletableFuture<Answer> answer = unanswered.getAndSet(null);
    if (answer != null) {
      outcome.accept(answer);
      cancelAttempts();
    }
  }

  private synchronized void cancelAttempts() {
    attempts.forEach(Attempt::cancel);
    attempts.clear();
  }
}
