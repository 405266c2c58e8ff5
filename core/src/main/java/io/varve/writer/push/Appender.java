package io.varve.writer.push;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import io.varve.base.ErrorCode;
import io.varve.base.Loop;
import io.varve.base.SuspectBody;
import io.varve.base.VarveException;
import io.varve.cluster.AppendWindows;
import io.varve.cluster.api.LiveApi;
import io.varve.cluster.api.LiveChunk;
import io.varve.cluster.api.WriterApi.Append;
import io.varve.cluster.api.WriterApi.Appended;
import io.varve.input.TimeWindow;
import io.varve.rpc.Rpc;
import io.varve.segment.EncodedSegment;
import io.varve.timeline.Receipt;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.writer.env.Receipts;
import io.varve.writer.env.WriterEnv;
import io.varve.writer.stream.TaskMeters;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Takes pushed batches from text to acknowledgement, within a bound on memory. */
public final class Appender {
  /**
   * What an appender may hold, and when batches share segments.
   *
   * @param recentBytes for committed rows that stores may ask for, besides
   * @param minWindowBytes so many bytes of rows may wait for stores that lag a little
   * @param scatteredBuckets a batch with a few rows in each of so many buckets is scattered
   */
  public record Bounds(
      long memoryBytes, long recentBytes, long minWindowBytes, int scatteredBuckets) {
    public Bounds(long memoryBytes, long recentBytes) {
      this(memoryBytes, recentBytes, 16 << 20, 16);
    }
  }

  /** Where a scattered batch is better committed. */
  public interface Elsewhere {
    /** The acknowledgement, or nothing if the batch is to be committed here. */
    CompletableFuture<Optional<Appended>> offer(Append append, long table, Timeline timeline);
  }

  private static final Elsewhere NOWHERE =
      (_, _, _) -> CompletableFuture.completedFuture(Optional.empty());

  private final Loop loop;
  private final WriterEnv env;
  private final Supplier<CompletableFuture<Timeline>> latest;
  private final Supplier<CompletableFuture<Long>> retentionMillis;
  private final Executor decoders;
  private final RandomGenerator random;
  private final MemoryBudget memory;
  private final RecentPacks recent;
  private final PushThrottle throttle;
  private final AppendWindows windows;
  private final RepeatedBatches repeats;
  private final DecodeQueue undecoded;
  private final Elsewhere elsewhere;
  private final int scatteredBuckets;
  private final Timer ackTime;

  /** A queue's commands name its table, so a renamed one gets another. */
  private record Target(long id, String name) {}

  private final Map<Target, PushQueue> queues = new HashMap<>();
  private final Map<Target, SharedPushQueue> sharedQueues = new HashMap<>();

  /**
   * Makes an appender.
   *
   * @param latest gives a leader-confirmed timeline. With an older schema, a column that was just
   *     added would be dropped as an unknown field.
   * @param retentionMillis gives the time that retention goes by, since this machine's may be wrong
   * @param decoders its few threads bound how many batches grow from text to rows at once
   */
  public Appender(
      Loop loop,
      Rpc rpc,
      Elsewhere elsewhere,
      WriterEnv env,
      Supplier<CompletableFuture<Timeline>> latest,
      Supplier<CompletableFuture<Long>> retentionMillis,
      Executor decoders,
      RandomGenerator random,
      Bounds bounds) {
    scatteredBuckets = bounds.scatteredBuckets;
    this.loop = loop;
    this.elsewhere = elsewhere;
    this.env = env;
    this.latest = latest;
    this.retentionMillis = retentionMillis;
    this.decoders = decoders;
    this.undecoded = new DecodeQueue(decoders, loop::nanos);
    this.random = random;
    windows = new AppendWindows(loop);
    repeats = new RepeatedBatches(env.metadata(), decoders);
    throttle = new PushThrottle(loop, rpc, bounds.minWindowBytes);
    memory = new MemoryBudget(bounds.memoryBytes);
    recent = new RecentPacks(loop, bounds.recentBytes);
    ackTime = TaskMeters.timer("varve.append.ack", Tags.empty(), env.metrics());
    Gauge.builder("varve.append.memory.bytes", memory::used).register(env.metrics());
  }

  /** May be called on any thread. The future ends once the batch is committed, or refused. */
  public CompletableFuture<Appended> append(Append append) {
    return append(append, elsewhere);
  }

  /** Throws {@code OVERLOADED} if a batch of that size is known to be refused. For any thread. */
  public void expect(String table, long bytes) {
    windows.check(table, bytes);
  }

  /** As {@link #append}, for a batch that another writer has sent on. */
  public CompletableFuture<Appended> gather(Append append) {
    return append(append, NOWHERE);
  }

  private CompletableFuture<Appended> append(Append append, Elsewhere other) {
    long start = loop.nanos();
    MemoryBudget.Share share = memory.newShare();
    return windows
        .pass(
            append.table(),
            append.body().length,
            () -> {
              admit(append, share);
              return latest
                  .get()
                  .thenCompose(timeline ->
                      append(append, timeline, share, other)
                          .exceptionallyCompose(
                              failure -> repeats.recall(append, timeline, failure))
                          .thenCompose(taken -> sealed(append, timeline, taken)));
            })
        .whenComplete((_, failure) -> {
          share.release();
          if (failure == null) {
            ackTime.record(Duration.ofNanos(loop.nanos() - start));
          } else {
            String error = VarveException.of(failure).code().name();
            env.metrics().counter("varve.append.refused", "error", error).increment();
          }
        });
  }

  /** A unique table's commit only puts the batch into its inbox. */
  private CompletableFuture<Appended> sealed(Append append, Timeline timeline, Appended taken) {
    TableView table = timeline.requireTable(append.table());
    if (!table.schema().hasIdentity()) {
      return CompletableFuture.completedFuture(taken);
    }
    long ticket = Receipt.ticketOf(table.name(), append.producer(), append.seq(), append.sending());
    return new Receipts(loop, env.metadata())
        .await(
            new Receipt.Request(
                table.name(), table.id(), timeline.commit(), taken.commit(), ticket))
        .thenApply(receipt ->
            table.schema().keyed()
                ? new Appended(
                    taken.rows(),
                    taken.sealed(receipt).commit(),
                    taken.duplicate(),
                    taken.filtered())
                : taken.sealed(receipt));
  }

  private void admit(Append append, MemoryBudget.Share share) {
    if (undecoded.isBehind()) {
      throw new VarveException(
          ErrorCode.OVERLOADED, "The writer is busy with other batches: retry shortly");
    }
    share.grow(append.body().length);
  }

  private CompletableFuture<Appended> append(
      Append append, Timeline timeline, MemoryBudget.Share share, Elsewhere other) {
    TableView table = timeline.requireTable(append.table());
    if (append.tableId() != 0 && append.tableId() != table.id()) {
      throw new VarveException(
          ErrorCode.NOT_FOUND,
          "Table " + table.name() + " was dropped during the append, and another has its name");
    }
    throttle.admit(table, append.body().length, timeline);
    CompletableFuture<Long> now =
        table.schema().retention() == null
            ? CompletableFuture.completedFuture(0L)
            : retentionMillis.get();
    return now.thenCompose(millis ->
        undecoded.decode(
            append.body().length,
            () -> {
              TimeWindow window =
                  TimeWindow.retained(table.schema(), millis)
                      .upToMaxFuture(table.schema(), loop.wallMillis());
              String place =
                  append.producer() == null ? null : append.seq() + " " + append.producer();
              return new SuspectBody("batch", table.id(), place, append.body())
                  .read(env.suspects(), () -> take(append, timeline, window, share, other));
            }));
  }

  private CompletableFuture<Appended> take(
      Append append,
      Timeline timeline,
      TimeWindow window,
      MemoryBudget.Share share,
      Elsewhere other) {
    TableView table = timeline.requireTable(append.table());
    int groups = table.schema().hasIdentity() ? 1 : table.width().stored();
    ParsedBatch batch =
        new BatchIntake(table, groups, share, memory.capacity())
            .read(append, timeline.commit(), window);
    if (!batch.scattered(scatteredBuckets)
        || table.schema().hasIdentity()
        || Command.Once.isProducer(append.producer())) {
      return commitAlone(batch, table, share);
    }
    return other
        .offer(append.meantFor(table.id()), table.id(), timeline)
        .thenCompose(done ->
            done.map(CompletableFuture::completedFuture)
                .orElseGet(() -> commitShared(batch, table, share)));
  }

  /** It encodes on this thread. */
  private CompletableFuture<Appended> commitAlone(
      ParsedBatch batch, TableView table, MemoryBudget.Share share) {
    return CompletableFuture.completedFuture(encode(batch, share))
        .thenComposeAsync(encoded -> queueOf(table).add(encoded), loop)
        .thenApply(outcome -> acknowledge(batch, table, outcome));
  }

  private CompletableFuture<Appended> commitShared(
      ParsedBatch batch, TableView table, MemoryBudget.Share share) {
    return CompletableFuture.completedFuture(batch)
        .thenComposeAsync(_ -> sharedQueueOf(table).add(batch), loop)
        .thenCompose(outcome ->
            outcome.isPresent()
                ? CompletableFuture.completedFuture(acknowledge(batch, table, outcome.get()))
                : CompletableFuture.completedFuture(batch)
                    .thenComposeAsync(_ -> commitAlone(batch, table, share), decoders));
  }

  private static PushQueue.Encoded encode(ParsedBatch batch, MemoryBudget.Share share) {
    List<EncodedSegment> segments = new ArrayList<>(batch.encoded());
    segments.addAll(BatchIntake.encode(batch.schema(), batch.bucketed(), batch.groups(), share));
    return new PushQueue.Encoded(
        batch.producer(),
        batch.seq(),
        batch.sending(),
        batch.digest(),
        batch.readAt(),
        segments,
        batch.bucketed());
  }

  private SharedPushQueue sharedQueueOf(TableView table) {
    sharedQueues.values().removeIf(SharedPushQueue::isIdle);
    return sharedQueues.computeIfAbsent(
        new Target(table.id(), table.name()),
        _ -> new SharedPushQueue(loop, env, memory, recent, random, table));
  }

  private PushQueue queueOf(TableView table) {
    queues.values().removeIf(PushQueue::isIdle);
    return queues.computeIfAbsent(
        new Target(table.id(), table.name()),
        to -> new PushQueue(loop, env, recent, random, to.name, to.id));
  }

  private Appended acknowledge(ParsedBatch batch, TableView table, Outcome outcome) {
    Outcome.Pushed pushed = outcome.expect(Outcome.Pushed.class);
    if (!pushed.duplicate()) {
      throttle.acknowledged(table, pushed.commit(), batch.bytes());
      env.metrics()
          .counter("varve.append.rows", "table", table.name())
          .increment((double) pushed.rows());
    }
    return new Appended(
        pushed.rows(),
        pushed.commit(),
        pushed.duplicate(),
        batch.schema().hasFilter() || batch.filtered() > 0 ? batch.filtered() : null);
  }

  /** A store's share of a pack that was committed a moment ago. For any thread. */
  public CompletableFuture<LiveChunk> read(LiveApi.PackRead request) {
    return CompletableFuture.completedFuture(request).thenApply(recent::read);
  }

  /** Whether no batch is waiting for its answer. */
  public boolean isIdle() {
    return memory.used() == 0;
  }
}
