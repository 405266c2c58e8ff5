package io.varve.writer.push;

import io.varve.base.ErrorCode;
import io.varve.base.Loop;
import io.varve.base.VarveException;
import io.varve.schema.TableSchema;
import io.varve.segment.EncodedSegment;
import io.varve.segment.bytes.HeapBudget;
import io.varve.segment.column.RowBatch;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.TableView;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.writer.env.SegmentPack;
import io.varve.writer.env.WriterEnv;
import io.varve.writer.live.BucketedRows;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * Commits one table's {@link ParsedBatch#scattered scattered} batches in groups, which share one
 * segment for each bucket.
 *
 * <p>Every replica, store and worker pays for each segment. So groups are paced by their segments,
 * and the more batches come, the more of them share. Their cost to the cluster then has a ceiling,
 * and a batch that comes alone does not wait.
 */
final class SharedPushQueue {
  /** 4,000 segments a second. A group of a month's hours is followed by the next after 180 ms. */
  private static final long NANOS_PER_SEGMENT = 250_000;

  /** How much unused time may be made up for. */
  private static final Duration BURST = Duration.ofMillis(250);

  private static final int MAX_GROUPS_IN_FLIGHT = 4;
  private static final int MAX_GROUP_ROWS = 250_000;
  private static final int MAX_GROUP_BUCKETS = 2_000;

  private record Waiting(ParsedBatch batch, CompletableFuture<Optional<Outcome>> outcome) {}

  private final Loop loop;
  private final WriterEnv env;
  private final MemoryBudget memory;
  private final RecentPacks recent;
  private final RandomGenerator random;
  private final TableView table;
  private final Deque<Waiting> waiting = new ArrayDeque<>();
  private int inFlight;
  private long nextAtNanos;
  private boolean timerSet;

  SharedPushQueue(
      Loop loop,
      WriterEnv env,
      MemoryBudget memory,
      RecentPacks recent,
      RandomGenerator random,
      TableView table) {
    this.memory = memory;
    this.loop = loop;
    this.env = env;
    this.recent = recent;
    this.random = random;
    this.table = table;
    nextAtNanos = loop.nanos() - BURST.toNanos();
  }

  /**
   * Must be called on the loop, where the future also ends. It is empty for a batch that cannot
   * share, such as a repeat, and must be committed by itself to learn its outcome.
   */
  CompletableFuture<Optional<Outcome>> add(ParsedBatch batch) {
    Waiting added = new Waiting(batch, new CompletableFuture<>());
    waiting.add(added);
    sendNext();
    return added.outcome();
  }

  boolean isIdle() {
    return inFlight == 0 && waiting.isEmpty() && loop.nanos() - nextAtNanos >= BURST.toNanos();
  }

  private void sendNext() {
    if (waiting.isEmpty() || inFlight == MAX_GROUPS_IN_FLIGHT || timerSet) {
      return;
    }
    long now = loop.nanos();
    if (nextAtNanos - now > 0) {
      timerSet = true;
      loop.schedule(
          Duration.ofNanos(nextAtNanos - now),
          () -> {
            timerSet = false;
            sendNext();
          });
      return;
    }
    Set<Long> buckets = new HashSet<>();
    List<Waiting> group = takeGroup(buckets);
    nextAtNanos = Math.max(nextAtNanos, now - BURST.toNanos()) + buckets.size() * NANOS_PER_SEGMENT;
    inFlight++;
    long request = random.nextLong();
    List<ParsedBatch> batches = group.stream().map(Waiting::batch).toList();
    loop.await(
        CompletableFuture.supplyAsync(() -> upload(request, batches), env.background())
            .thenCompose(command ->
                command
                    .map(each -> env.metadata().submit(each).thenApply(Optional::of))
                    .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty()))),
        outcome -> outcome.ifPresentOrElse(each -> finish(group, each), () -> disband(group)),
        failure -> fail(group, failure));
    sendNext();
  }

  private List<Waiting> takeGroup(Set<Long> buckets) {
    TableSchema schema = waiting.getFirst().batch.schema();
    List<Waiting> group = new ArrayList<>();
    for (int rows = 0;
        rows < MAX_GROUP_ROWS
            && buckets.size() < MAX_GROUP_BUCKETS
            && !waiting.isEmpty()
            && waiting.getFirst().batch.schema().equals(schema); ) {
      ParsedBatch next = waiting.getFirst().batch;
      rows += next.rows().rows();
      Arrays.stream(next.bucketed().buckets()).forEach(buckets::add);
      group.add(waiting.removeFirst());
    }
    return group;
  }

  /** Nothing if there is no memory to encode them together. It blocks. */
  private Optional<Command> upload(long request, List<ParsedBatch> batches) {
    TableSchema schema = batches.getFirst().schema();
    List<RowBatch> parts = batches.stream().map(ParsedBatch::rows).toList();
    MemoryBudget.Share share = memory.newShare();
    try {
      BucketedRows rows;
      List<EncodedSegment> segments;
      try {
        HeapBudget budget = HeapBudget.asking(share::growTo);
        budget.take(parts.stream().mapToLong(RowBatch::heapBytes).sum());
        rows = BucketedRows.of(RowBatch.concat(parts), schema.segmentGranularity());
        segments = SegmentPack.encode(schema, rows, budget);
      } catch (VarveException noRoom) {
        return Optional.empty();
      }
      List<StoredSegment> stored = SegmentPack.upload(env, segments);
      recent.add(stored, List.of(rows));
      return Optional.of(commandFor(request, batches, stored));
    } finally {
      share.release();
    }
  }

  private Command commandFor(long request, List<ParsedBatch> batches, List<StoredSegment> stored) {
    return new Command.PushShared(
        request,
        table.name(),
        table.id(),
        batches.stream()
            .map(each ->
                new Command.Batch(
                    each.producer(),
                    each.seq(),
                    each.digest(),
                    List.of(),
                    each.sending(),
                    each.readAt()))
            .toList(),
        stored);
  }

  /** Each batch then finds out by itself whether it fits. */
  private void disband(List<Waiting> group) {
    inFlight--;
    group.forEach(each -> each.outcome.complete(Optional.empty()));
    sendNext();
  }

  private void finish(List<Waiting> group, Outcome outcome) {
    inFlight--;
    List<Waiting> again = new ArrayList<>();
    for (int i = 0; i < group.size(); i++) {
      Waiting each = group.get(i);
      int index = i;
      switch (outcome) {
        case Outcome.Done done ->
            each.outcome.complete(
                Optional.of(new Outcome.Pushed(done.commit(), each.batch.rows().rows(), false)));
        case Outcome.OutOfTurn out when !out.batches().contains(index) -> again.add(each);
        // The group may have been committed, so it is for each sender to try again.
        case Outcome.Refused refused when refused.toException().code() == ErrorCode.UNAVAILABLE ->
            each.outcome.complete(Optional.of(refused));
        default -> each.outcome.complete(Optional.empty());
      }
    }
    again.reversed().forEach(waiting::addFirst);
    sendNext();
  }

  /** Without quorum, those in line fail too: a second long wait would only delay their answer. */
  private void fail(List<Waiting> group, VarveException failure) {
    inFlight--;
    List<Waiting> failed = new ArrayList<>(group);
    if (failure.code() == ErrorCode.NO_QUORUM) {
      failed.addAll(waiting);
      waiting.clear();
    }
    sendNext();
    failed.forEach(each -> each.outcome.completeExceptionally(failure));
  }
}
