package io.varve.router.scatter;

import com.github.benmanes.caffeine.cache.Caffeine;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.varve.cluster.api.ScanRequest;
import io.varve.query.exec.CompiledSelect;
import io.varve.query.plan.Params;
import io.varve.schema.Granularity;
import io.varve.schema.Slots;
import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * Gives one answer to all the queries that ask the same thing at one commit. That pays if they need
 * many stores, or if the router is busy.
 *
 * <p>Dashboards' windows end now, so no two are equal. They may differ in their ends as long as the
 * stores know of no row between those.
 */
final class SharedAnswers {
  /** With fewer, the stores' own cached results cost hardly more. */
  private static final int MIN_STORES = 3;

  /**
   * A router is busy from 4,096 queries a second. Below that few meet within a commit, and stores
   * need to see them, since they derive layouts from what they are asked.
   */
  private static final int BUSY_QUERIES = 512;

  private static final long BUSY_NANOS = Duration.ofMillis(125).toNanos();

  private static final long MAX_BYTES = CompiledSelect.MAX_CACHED_BYTES / 4;
  private static final int MAX_ANSWER_BYTES = 32 << 10;
  private static final int BYTES_PER_VALUE = 64;

  /** All that decides an answer but the commit and the window's end. */
  private record Question(
      long table,
      CompiledSelect select,
      Params ofGroups,
      Params ofResults,
      long start,
      boolean live,
      String tenant) {
    static Question of(ScanPlan plan) {
      ScanRequest.Query query = plan.query();
      return new Question(
          query.table(),
          plan.select(),
          plan.select().paramsBesidesWindow(query.params()),
          plan.select().paramsOfResults(query.params()),
          plan.range().start(),
          query.live(),
          query.tenant());
    }
  }

  /** A question's latest run. Its answer is empty if it failed, or must not be shared. */
  private record Run(
      long commit,
      long end,
      long deadlineNanos,
      int bytes,
      CompletableFuture<Optional<Answer>> answer) {}

  /** A question is here only if its last answer could be shared, so nobody waits long in vain. */
  private final ConcurrentMap<Question, Run> runs =
      Caffeine.newBuilder()
          .maximumWeight(MAX_BYTES)
          .<Question, Run>weigher((_, run) -> run.bytes)
          .executor(Runnable::run)
          .build()
          .asMap();

  private final Counter shared;
  private final AtomicInteger asked = new AtomicInteger();
  private volatile long countedAtNanos;
  private volatile boolean wasBusy;

  /** Hashes of the last few thousand questions. Any thread writes it, since it is only a hint. */
  private final int[] recent = new int[4_096];

  SharedAnswers(MeterRegistry metrics) {
    shared = metrics.counter("varve.query.shared");
  }

  /** {@code ask} runs the query itself, if need be. */
  CompletableFuture<Answer> get(
      ScanPlan plan, CompletableFuture<?> cancellation, Supplier<CompletableFuture<Answer>> ask) {
    boolean popular = isBusy(plan.demand().askedAtNanos()) && wasAskedLately(plan);
    boolean wide = plan.slots() == Slots.ALL && Long.bitCount(plan.anchors()) >= MIN_STORES;
    if (!(wide || (popular && asksAllThatMayMatch(plan)))
        || !plan.query().fastPaths()
        || !plan.select().select().grouped()
        || plan.range().start() >= plan.range().end()) {
      return ask.get();
    }
    Question question = Question.of(plan);
    Run known = runs.get(question);
    if (known == null
        || known.commit != plan.commit()
        || !(known.answer.isDone() || known.deadlineNanos - plan.deadlineNanos() <= 0)) {
      return lead(question, plan, popular ? 1 : MIN_STORES, ask);
    }
    CompletableFuture<Optional<Answer>> awaited = known.answer.copy();
    if (!awaited.isDone()) {
      var _ = cancellation.thenRun(() -> awaited.completeExceptionally(RunningQuery.cancelled()));
    }
    return awaited.thenCompose(found ->
        found
            .filter(answer -> holds(answer, known.end, plan))
            .map(answer -> CompletableFuture.completedFuture(give(answer, plan)))
            .orElseGet(ask));
  }

  private boolean isBusy(long now) {
    if (asked.incrementAndGet() % BUSY_QUERIES == 0) {
      wasBusy = now - countedAtNanos < BUSY_NANOS;
      countedAtNanos = now;
    }
    return wasBusy && now - countedAtNanos < 2 * BUSY_NANOS;
  }

  /** Keeping an answer has a cost, and most keys' are never asked for again. */
  private boolean wasAskedLately(ScanPlan plan) {
    int hash = HashCommon.mix(31 * plan.flow().hashCode() + Long.hashCode(plan.range().start()));
    int slot = Math.floorMod(hash, recent.length);
    boolean known = recent[slot] == hash;
    recent[slot] = hash;
    return known;
  }

  /** A store that is not asked may have later rows, which a stored rollup covers. */
  private static boolean asksAllThatMayMatch(ScanPlan plan) {
    int key = plan.table().schema().keyColumn();
    return (plan.select().keyFilter(plan.query().params(), key).slotsToRead() & ~plan.slots()) == 0;
  }

  private CompletableFuture<Answer> lead(
      Question question, ScanPlan plan, int minStores, Supplier<CompletableFuture<Answer>> ask) {
    Params params = plan.query().params();
    int bytes =
        Math.clamp(
            CompiledSelect.weigh(plan.query().select().length)
                + 2L * params.textLength()
                + (long) BYTES_PER_VALUE * params.values().size(),
            0,
            Integer.MAX_VALUE - MAX_ANSWER_BYTES);
    Run run =
        new Run(
            plan.commit(),
            plan.range().end(),
            plan.deadlineNanos(),
            bytes,
            new CompletableFuture<>());
    runs.replace(question, run);
    return ask.get()
        .whenComplete((answer, failure) -> {
          boolean shares =
              failure == null
                  && answer.commit() == run.commit
                  && !answer.partial()
                  && answer.nodes().size() >= minStores
                  && answer.rows().heapBytes() <= MAX_ANSWER_BYTES;
          if (shares && answer.newest() < run.end) {
            Run done =
                new Run(
                    run.commit,
                    run.end,
                    run.deadlineNanos,
                    bytes + (int) answer.rows().heapBytes(),
                    run.answer);
            runs.merge(question, done, (other, _) -> other.commit > run.commit ? other : done);
          } else {
            runs.remove(question, run);
          }
          run.answer.complete(shares ? Optional.of(answer) : Optional.empty());
        });
  }

  /** Whether no row lies between the end that was asked for and a plan's. */
  private static boolean holds(Answer answer, long end, ScanPlan plan) {
    long own = plan.range().end();
    Granularity bucket = plan.table().schema().segmentGranularity();
    return own == end
        || (answer.newest() < Math.min(own, end) && bucket.floor(own - 1) == bucket.floor(end - 1));
  }

  private Answer give(Answer answer, ScanPlan plan) {
    shared.increment();
    return new Answer(
        answer.rows(),
        answer.commit(),
        plan.chosen().stale(),
        false,
        plan.age(),
        answer.nodes(),
        answer.stats(),
        answer.newest());
  }
}
