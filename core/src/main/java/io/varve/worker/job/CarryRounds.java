package io.varve.worker.job;

import io.varve.base.ErrorCode;
import io.varve.base.Interval;
import io.varve.base.VarveException;
import io.varve.timeline.BackfillCuts;
import io.varve.timeline.Bucket;
import io.varve.timeline.Carry;
import io.varve.timeline.Entry;
import io.varve.timeline.JobSpec;
import io.varve.timeline.ReplaceLock;
import io.varve.timeline.RightOfWay;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.worker.env.Run;
import io.varve.worker.env.WorkerContext;
import io.varve.worker.unique.Prober;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Takes an attempt's output through its {@link Carry} to the commit. Round 0 leaves each identity
 * once in the output. Each later one compares that with the rows that the table has gained since
 * the round before, so the rounds get shorter, and seals wait for the last.
 */
final class CarryRounds {
  /** After a round this short, or after so many, the next is meant to be the last. */
  private static final Duration SHORT_ROUND = Duration.ofSeconds(2);

  private static final int MAX_FREE_ROUNDS = 5;

  private final WorkerContext context;
  private final JobSpec spec;
  private final JobWork work;
  private final CarrySifter sifter;

  // Touched on the loop alone.
  private Timeline timeline = Timeline.EMPTY;
  private CompletableFuture<Boolean> news = new CompletableFuture<>();
  private long comparedThrough = -1;

  CarryRounds(WorkerContext context, Prober prober, JobSpec spec, JobWork work, Staging staging) {
    this.context = context;
    this.spec = spec;
    this.work = work;
    sifter = new CarrySifter(context, prober, work, staging);
  }

  void onTimeline(Timeline next) {
    timeline = next;
    CompletableFuture<Boolean> awaited = news;
    news = new CompletableFuture<>();
    awaited.complete(true);
  }

  CompletableFuture<Outcome> run(IntFunction<CompletableFuture<Outcome>> commit) {
    return CompletableFuture.completedFuture(work)
        .thenComposeAsync(JobWork::keepsUnmatched, context.loop())
        .thenCompose(keeps -> advance(new Command.AdvanceCarry(work.lock(), 0, keeps, 0)))
        .thenCompose(this::siftOutput)
        .thenComposeAsync(_ -> awaitTurn(), context.loop())
        .thenComposeAsync(_ -> round(1, Duration.ZERO, commit), context.loop());
  }

  private CompletableFuture<Boolean> awaitTurn() {
    work.checkLock();
    TableView table = timeline.requireTable(spec.table());
    Carry carry = table.inbox().carry(work.lock());
    return carry != null && new RightOfWay(timeline, table).delays(carry)
        ? news.thenCompose(_ -> awaitTurn())
        : CompletableFuture.completedFuture(true);
  }

  private CompletableFuture<Outcome> round(
      int number, Duration hold, IntFunction<CompletableFuture<Outcome>> commit) {
    long start = context.loop().nanos();
    return advance(new Command.AdvanceCarry(work.lock(), number, false, hold.toMillis()))
        .thenCompose(this::compare)
        .thenCompose(_ -> commit.apply(number))
        .thenComposeAsync(
            outcome -> {
              if (!(outcome instanceof Outcome.Refused refused)
                  || refused.reason() != Outcome.Reason.NOT_READY) {
                return CompletableFuture.completedFuture(outcome);
              }
              Duration took = Duration.ofNanos(context.loop().nanos() - start);
              boolean last = took.compareTo(SHORT_ROUND) < 0 || number >= MAX_FREE_ROUNDS;
              Duration next = last ? SHORT_ROUND.plus(took.multipliedBy(2)) : Duration.ZERO;
              return round(number + 1, next, commit);
            },
            context.loop());
  }

  /** Gives a timeline that shows the round. */
  private CompletableFuture<Timeline> advance(Command.AdvanceCarry command) {
    return context
        .settle(command)
        .thenComposeAsync(
            outcome ->
                outcome instanceof Outcome.Refused refused
                        && refused.reason() == Outcome.Reason.NOT_READY
                    ? awaitCuts().thenCompose(_ -> advance(command))
                    : reach(outcome.expect(Outcome.Done.class).commit()),
            context.loop());
  }

  /** No round begins while a backfill's cut fills in one of its buckets. */
  private CompletableFuture<Boolean> awaitCuts() {
    return news.thenCompose(_ -> {
      work.checkLock();
      TableView table = timeline.requireTable(spec.table());
      Carry carry = table.inbox().carry(work.lock());
      BackfillCuts cuts = new BackfillCuts(table);
      return carry != null
              && carry.buckets().stream()
                  .anyMatch(start -> cuts.holdBack(new Interval(start, start + 1), Long.MAX_VALUE))
          ? awaitCuts()
          : CompletableFuture.completedFuture(true);
    });
  }

  private CompletableFuture<Timeline> reach(long commit) {
    work.checkLock();
    return timeline.commit() >= commit
        ? CompletableFuture.completedFuture(timeline)
        : news.thenCompose(_ -> reach(commit));
  }

  /** A query's repeat may be a sum that would be lost. From outside, the row staged first wins. */
  private CompletableFuture<?> siftOutput(Timeline at) {
    Comparator<Entry> stagedFirst = Comparator.comparingLong(Entry::origin);
    List<List<Entry>> output =
        lockIn(at).staged().stream()
            .map(bucket -> bucket.committed().stream().sorted(stagedFirst).toList())
            .toList();
    TableView table = at.requireTable(spec.table());
    return switch (spec.kind()) {
      case UNDO ->
          givenUp(table, Bucket.committedOf(lockIn(at).staged()))
              .thenCompose(lost -> sifter.drop(table, lost));
      case REPLACE -> sifter.requireNoRepeats(table, output);
      default -> sifter.dropRepeats(table, output);
    };
  }

  private CompletableFuture<?> compare(Timeline at) {
    TableView table = at.requireTable(spec.table());
    Carry carry = Objects.requireNonNull(table.inbox().carry(work.lock()));
    boolean appends = spec.kind() == JobSpec.Kind.LOAD;
    long after = Math.max(comparedThrough, appends ? -1 : carry.keptAfter());
    comparedThrough = carry.through();
    List<Bucket> buckets =
        carry.buckets().stream().map(table::bucket).filter(Objects::nonNull).toList();
    List<Entry> output = Bucket.committedOf(lockIn(at).staged());
    List<Entry> gained = between(buckets, after, carry.through());
    if (appends) {
      return sifter
          .dropTaken(table, output, gained, entry -> needsSpares(table, entry))
          .exceptionallyAsync(
              failure -> {
                throw inLoad(VarveException.of(failure), gained);
              },
              context.loop());
    }
    CompletableFuture<?> carried =
        sifter.dropTaken(table, gained, output, entry -> entry.lastCommit() > carry.cut());
    if (spec.kind() != JobSpec.Kind.UNDO && !carry.revives()) {
      return carried;
    }
    List<Bucket> spares = carry.buckets().stream().map(table.inbox()::sparesOf).toList();
    List<Entry> staying =
        Stream.concat(output.stream(), between(buckets, carry.cut(), carry.through()).stream())
            .toList();
    List<Entry> arrived = between(spares, after, carry.through());
    return carried
        .thenCompose(_ -> givenUp(table, arrived))
        .thenApply(lost -> arrived.stream().filter(spare -> !lost.contains(spare)).toList())
        .thenCompose(readable -> sifter.revive(table, readable, staying));
  }

  /**
   * The entries that an undo does without. Unless its user has accepted that, a lost file fails it.
   */
  private CompletableFuture<List<Entry>> givenUp(TableView table, List<Entry> entries) {
    return sifter.findLost(table, JobSpec.ACCEPT_LOSS.equals(spec.sql()) ? entries : List.of());
  }

  /** A load locks no hours, so a replace may hide the files that it compares with, and they go. */
  private VarveException inLoad(VarveException failure, List<Entry> compared) {
    TableView now = timeline.table(spec.table());
    if (failure.code() != ErrorCode.NOT_FOUND || now == null) {
      return failure;
    }
    Set<Entry> kept = new HashSet<>(Bucket.committedOf(now.buckets()));
    return kept.containsAll(compared)
        ? failure
        : new VarveException(
            ErrorCode.UNAVAILABLE, "Its hours were replaced while it looked for repeats", failure);
  }

  private static boolean needsSpares(TableView table, Entry entry) {
    return new BackfillCuts(table).needSpares(Run.bucketOf(table.schema(), List.of(entry)));
  }

  private static List<Entry> between(List<Bucket> buckets, long after, long through) {
    return buckets.stream()
        .flatMap(bucket -> bucket.committedAfter(after).stream())
        .filter(entry -> entry.lastCommit() <= through)
        .toList();
  }

  private ReplaceLock lockIn(Timeline at) {
    return Objects.requireNonNull(at.lock(work.lock()));
  }
}
