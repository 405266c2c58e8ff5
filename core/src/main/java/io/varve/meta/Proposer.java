package io.varve.meta;

import io.varve.base.ErrorCode;
import io.varve.base.Loop;
import io.varve.base.Mappers;
import io.varve.base.VarveException;
import io.varve.cluster.metadata.MetaApi;
import io.varve.meta.log.Log;
import io.varve.timeline.catalog.CatalogImage;
import io.varve.timeline.catalog.Rules;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Packs commands into log entries, and hands each asker its outcome. An entry costs every replica a
 * sync, the witness a put and every follower of the feed a snapshot, so entries are paced. A lone
 * command still leaves at once.
 */
final class Proposer {
  static final Duration ENTRY_EVERY = Duration.ofMillis(5);
  static final int MAX_ENTRIES_IN_FLIGHT = 16;
  static final long MAX_WAITING_BYTES = 64 << 20;

  /** An entry takes no more commands once it has this many bytes. */
  private static final int FULL_ENTRY_BYTES = 512 << 10;

  private static final Duration CHECK_EVERY = Duration.ofMillis(100);

  private record Proposal(byte[] command, CompletableFuture<Outcome> outcome, long sinceNanos) {}

  /** An entry's commands, and the reads that wait for it. */
  private record Batch(List<Proposal> proposals, List<CompletableFuture<Boolean>> barriers) {
    void fail(VarveException cause) {
      proposals.forEach(proposal -> proposal.outcome().completeExceptionally(cause));
      barriers.forEach(barrier -> barrier.completeExceptionally(cause));
    }
  }

  private final Log log;
  private final Supplier<CatalogImage> catalog;
  private final Loop loop;
  private final Duration entryEvery;
  private final Deque<Proposal> waiting = new ArrayDeque<>();
  private final List<CompletableFuture<Boolean>> barriers = new ArrayList<>();
  private final Map<Long, Batch> inFlight = new LinkedHashMap<>();
  private Log.@Nullable Reign reign;
  private long nextToken;
  private long waitingBytes;
  private long nextEntryNanos;
  private boolean flushScheduled;

  /**
   * @param catalog while this replica leads, a state with all that earlier leaders committed
   */
  Proposer(
      Log log,
      Supplier<CatalogImage> catalog,
      Loop loop,
      Duration entryEvery,
      RandomGenerator random) {
    this.catalog = catalog;
    this.entryEvery = entryEvery;
    this.log = log;
    this.loop = loop;
    this.nextToken = random.nextLong();
    this.nextEntryNanos = loop.nanos();
    loop.schedule(CHECK_EVERY, this::check);
  }

  /** The rules of the next entry. A new cluster has no earlier release to go back to. */
  static Rules rulesAfter(CatalogImage image) {
    return image.timeline().commit() == 0
        ? Rules.CURRENT
        : Objects.requireNonNull(Rules.numbered(image.protocol()));
  }

  static VarveException notLeading() {
    return new VarveException(ErrorCode.NO_QUORUM, "the replica that was asked does not lead");
  }

  CompletableFuture<Outcome> submit(Command command) {
    return submit(Mappers.BINARY.writerFor(Command.class).writeValueAsBytes(command));
  }

  CompletableFuture<Outcome> submit(byte[] command) {
    Proposal proposal = new Proposal(command, new CompletableFuture<>(), loop.nanos());
    loop.execute(() -> {
      if (!leads()) {
        proposal.outcome().completeExceptionally(notLeading());
      } else if (waitingBytes > MAX_WAITING_BYTES) {
        proposal.outcome().completeExceptionally(stuck());
      } else if (suitsEveryReplica(proposal)) {
        waiting.add(proposal);
        waitingBytes += command.length;
        flush();
      }
    });
    return proposal.outcome();
  }

  /** Fails a proposal that needs an upgrade to be finalized. */
  private boolean suitsEveryReplica(Proposal proposal) {
    Rules rules = rulesAfter(catalog.get());
    try {
      if (rules != Rules.CURRENT) {
        new Novelties(rules.number()).refuseIn(CatalogMachine.decode(proposal.command()));
      }
      return true;
    } catch (VarveException refusal) {
      proposal.outcome().completeExceptionally(refusal);
      return false;
    }
  }

  /** Ends once an entry made after this call is acknowledged, which proves that we still led. */
  CompletableFuture<?> barrier() {
    CompletableFuture<Boolean> barrier = new CompletableFuture<>();
    loop.execute(() -> {
      if (leads()) {
        barriers.add(barrier);
        flush();
      } else {
        barrier.completeExceptionally(notLeading());
      }
    });
    return barrier;
  }

  /** Takes the outcomes of an entry, which is ours only if we know its token. */
  void answer(long token, List<Outcome> outcomes) {
    loop.execute(() -> {
      Batch batch = inFlight.remove(token);
      if (batch != null) {
        for (int i = 0; i < outcomes.size(); i++) {
          batch.proposals().get(i).outcome().complete(outcomes.get(i));
        }
        batch.barriers().forEach(barrier -> barrier.complete(true));
        flush();
      }
    });
  }

  private void flush() {
    if (flushScheduled
        || inFlight.size() >= MAX_ENTRIES_IN_FLIGHT
        || (waiting.isEmpty() && barriers.isEmpty())) {
      return;
    }
    long early = nextEntryNanos - loop.nanos();
    if (early > 0) {
      flushScheduled = true;
      loop.schedule(
          Duration.ofNanos(early),
          () -> {
            flushScheduled = false;
            flush();
          });
      return;
    }
    nextEntryNanos = loop.nanos() + entryEvery.toNanos();
    append(takeBatch());
    flush();
  }

  private Batch takeBatch() {
    Batch batch = new Batch(new ArrayList<>(), List.copyOf(barriers));
    barriers.clear();
    long leaving = waitingBytes - FULL_ENTRY_BYTES;
    while (!waiting.isEmpty() && waitingBytes > leaving) {
      batch.proposals().add(takeProposal());
    }
    return batch;
  }

  private Proposal takeProposal() {
    Proposal proposal = waiting.removeFirst();
    waitingBytes -= proposal.command().length;
    return proposal;
  }

  private void append(Batch batch) {
    long token = nextToken++;
    List<byte[]> commands = batch.proposals().stream().map(Proposal::command).toList();
    inFlight.put(token, batch);
    loop.await(
        log.append(
            new LogEntry(rulesAfter(catalog.get()), token, loop.wallMillis(), commands).encode()),
        _ -> {},
        _ -> {
          inFlight.remove(token);
          batch.fail(notLeading());
        });
  }

  /** Whether we lead. Whatever an earlier reign left open fails, with its outcome unknown. */
  private boolean leads() {
    Log.Reign now = log.reign();
    if (reign != null && !reign.equals(now)) {
      inFlight.values().forEach(batch -> batch.fail(notLeading()));
      inFlight.clear();
      while (!waiting.isEmpty() || !barriers.isEmpty()) {
        takeBatch().fail(notLeading());
      }
    }
    reign = now;
    return now != null;
  }

  /** Drops what nobody waits for any more, so that an outage piles nothing up. */
  private void check() {
    if (leads()) {
      long horizon = loop.nanos() - MetaApi.RETRY_FOR.toNanos();
      while (!waiting.isEmpty() && waiting.getFirst().sinceNanos() - horizon < 0) {
        takeBatch().fail(stuck());
      }
      flush();
    }
    loop.schedule(CHECK_EVERY, this::check);
  }

  private static VarveException stuck() {
    return new VarveException(ErrorCode.NO_QUORUM, "the leader's log is not keeping up");
  }
}
