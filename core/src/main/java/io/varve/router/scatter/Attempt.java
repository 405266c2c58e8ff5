package io.varve.router.scatter;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.api.ScanReply;
import io.varve.cluster.api.ScanReply.Scanned;
import io.varve.cluster.api.ScanRequest;
import io.varve.cluster.api.ScanRequest.Want;
import io.varve.query.exec.Limits;
import io.varve.query.exec.QueryMemory;
import io.varve.router.freshness.Ages;
import io.varve.segment.column.RowBatch;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One try at a plan, in which each shard is read from exactly one store, and all at one commit. It
 * gives a whole answer or none: nothing from a failed or overtaken attempt is ever added to
 * another.
 */
final class Attempt implements Round.Requests {
  /** How an attempt ended. */
  sealed interface Result {}

  record Answered(Answer answer) implements Result {}

  /** The scans of {@code wastedLegs} were in vain. */
  record Abandoned(List<Setback> setbacks, int wastedLegs) implements Result {}

  private final ScatterContext context;
  private final ScanPlan plan;

  /** Settled at the start: a store that gives a slot up meanwhile should say so, not scan files. */
  private final List<Leg> adHoc;

  /** For each of those, the coverage of what its view left out. */
  private final Map<Leg, Long> unsent = new ConcurrentHashMap<>(0);

  private final Limits limits;
  private final QueryMemory.Charge replyCharge;
  private final Consumer<StoreLink> onSilence;
  private final CompletableFuture<Result> result = new CompletableFuture<>();

  private final Casualties casualties;
  private final Want want;
  private final Round round;
  private long replyBytes;

  /** {@code onSilence} is told of a silent store whose leg no other can take at this commit. */
  Attempt(
      ScatterContext context,
      ScanPlan plan,
      List<Leg> legs,
      Predicate<StoreLink> needsView,
      Limits limits,
      Casualties casualties,
      Consumer<StoreLink> onSilence) {
    this.casualties = casualties;
    this.context = context;
    this.limits = limits;
    replyCharge = limits.memory().charge();
    this.plan = plan;
    want = legs.size() == 1 ? Want.ROWS : Want.PARTIAL;
    round = new Round(legs);
    adHoc = new ArrayList<>(0);
    for (Leg leg : legs) {
      if (needsView.test(leg.store()) || !leg.followed(plan.commit())) {
        adHoc.add(leg);
      }
    }
    this.onSilence = onSilence;
  }

  /**
   * The future fails only for lack of memory or when merging does, which another attempt would not
   * change.
   */
  CompletableFuture<Result> run() {
    round.start(this);
    return result;
  }

  void cancel() {
    stopScans(round.close());
  }

  /** A store remembers this, so nothing more may be asked under the same id. */
  private void stopScans(List<StoreLink> stores) {
    stores.forEach(store -> store.cancel(plan.query().id(), plan.flow()));
  }

  @Override
  public CompletableFuture<ScanReply> send(Leg leg, Consumer<StoreLink> whenSilent) {
    var request = new ScanRequest(plan.query(), plan.shardsOf(leg), want, null);
    var view =
        adHoc.contains(leg)
            ? new StoreLink.LaterView(plan.viewBytes(leg), () -> viewOf(leg), context.mergers())
            : null;
    return leg.store().scan(request, view, plan.flow(), plan.deadlineNanos(), whenSilent);
  }

  private ScanRequest.View viewOf(Leg leg) {
    ScanRequest.View view = plan.view(leg);
    unsent.put(leg, plan.coverageOutside(view));
    return view;
  }

  @Override
  public @Nullable Setback judge(Leg leg, @Nullable ScanReply reply, @Nullable Throwable failure) {
    StoreLink store = leg.store();
    if (failure != null) {
      VarveException cause = VarveException.of(failure);
      casualties.note(leg, plan.query().id(), cause);
      return new Setback.Failed(store, cause);
    } else if (reply instanceof ScanReply.Refused) {
      return new Setback.Failed(store, Refusal.STORES.failure());
    } else if (reply instanceof ScanReply.LostRollups lost) {
      return new Setback.LostRollups(store, lost.cuts());
    }
    if (!(reply instanceof Scanned scan)) {
      return new Setback.Unheld(store);
    }
    if (scan.coverage() + unsent.getOrDefault(leg, 0L) != plan.coverage(scan.partial())) {
      return new Setback.Failed(store, wrongCoverage(store));
    }
    if (scan.partial() && hasWholeCopy(leg)) {
      return new Setback.Unheld(store);
    }
    replyBytes += scan.result().length;
    replyCharge.growTo(replyBytes);
    return null;
  }

  /** For a leg that was sent before the router knew that its store's image is short. */
  private boolean hasWholeCopy(Leg leg) {
    return !adHoc.contains(leg)
        && !leg.store().isShortFor(plan)
        && context.stores().standIns(leg.range(), leg.store(), plan, List.of(leg.store())) != null;
  }

  /** Finished rows cannot be merged with a stand-in's, so a lone leg takes another attempt. */
  @Override
  public @Nullable List<Leg> standIns(Leg leg, Collection<StoreLink> avoided, Brake.Reason reason) {
    if (want == Want.ROWS || !adHoc.isEmpty()) {
      return null;
    }
    List<Leg> others = context.stores().standIns(leg.range(), leg.store(), plan, avoided);
    return others == null ? null : context.brake().pass(reason, plan, leg.range(), others, avoided);
  }

  @Override
  public void stuckOn(StoreLink store) {
    onSilence.accept(store);
  }

  @Override
  public void answered(List<Leg> legs, List<ScanReply> replies, List<StoreLink> unfinished) {
    stopScans(unfinished);
    if (want == Want.ROWS) {
      Scanned only = (Scanned) replies.getFirst();
      guarded(() -> finish(List.of(legs.getFirst().store().name), only, rowsOf(only)));
    } else {
      List<Scanned> scans = replies.stream().map(Scanned.class::cast).toList();
      context.mergers().execute(() -> guarded(() -> merge(legs, scans)));
    }
  }

  /** The query goes on, and should not pay for replies that it will never merge. */
  @Override
  public void abandoned(List<Setback> setbacks, int wasted, List<StoreLink> unfinished) {
    replyCharge.release();
    stopScans(unfinished);
    result.complete(new Abandoned(setbacks, wasted));
  }

  @Override
  public void threw(RuntimeException failure) {
    result.completeExceptionally(failure);
  }

  private void guarded(Runnable step) {
    try {
      step.run();
    } catch (RuntimeException failure) {
      result.completeExceptionally(failure);
    }
  }

  private RowBatch rowsOf(Scanned reply) {
    ByteBuf encoded = Unpooled.wrappedBuffer(reply.result());
    limits.memory().hold(RowBatch.bytesOnceRead(encoded));
    return RowBatch.read(encoded);
  }

  private void merge(List<Leg> legs, List<Scanned> replies) {
    var _ =
        PartialResults.merge(
                replies.stream().map(Scanned::result).toList(),
                () -> plan.select().open(plan.query().params(), limits),
                context.mergers())
            .thenAccept(merged -> {
              RowBatch rows = merged.finish();
              limits.memory().hold(rows.heapBytes());
              finish(
                  legs.stream().map(leg -> leg.store().name).distinct().toList(),
                  replies.stream().reduce(Attempt::together).orElseThrow(),
                  rows);
            })
            .exceptionally(failure -> {
              result.completeExceptionally(VarveException.of(failure));
              return null;
            });
  }

  /** What two replies say besides their rows. */
  private static Scanned together(Scanned one, Scanned other) {
    return new Scanned(
        0,
        one.partial() || other.partial(),
        one.stats().plus(other.stats()),
        new byte[0],
        Math.max(one.newest(), other.newest()),
        0);
  }

  private void finish(List<String> nodes, Scanned all, RowBatch rows) {
    replyCharge.release();
    boolean partial = plan.marked() || all.partial();
    context.stores().noteAnswer(all.stats().fetched() > 0 && adHoc.isEmpty());
    result.complete(
        new Answered(
            new Answer(
                rows,
                plan.commit(),
                plan.chosen().stale(),
                partial,
                partial ? Ages.ofPartial(plan.table()) : plan.age(),
                nodes,
                all.stats(),
                all.newest())));
  }

  private VarveException wrongCoverage(StoreLink store) {
    return new VarveException(
        ErrorCode.INTERNAL,
        "%s did not read exactly the segments of table %s at commit %d"
            .formatted(store.name, plan.table().name(), plan.commit()));
  }
}
