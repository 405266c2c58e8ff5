package io.varve.meta;

import io.micrometer.core.instrument.Timer;
import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.Mappers;
import io.varve.base.VarveException;
import io.varve.base.Version;
import io.varve.cluster.metadata.MetaApi;
import io.varve.cluster.metadata.MetaApi.Holding;
import io.varve.cluster.metadata.MetaStatus;
import io.varve.cluster.metadata.Transfers;
import io.varve.cluster.metadata.Transfers.Ticket;
import io.varve.cluster.node.NodeContext;
import io.varve.cluster.node.Probes;
import io.varve.cluster.streams.StreamProblems;
import io.varve.meta.log.Log;
import io.varve.meta.log.ReplicatedLog;
import io.varve.rpc.Empty;
import io.varve.rpc.Method;
import io.varve.rpc.RpcServer;
import io.varve.timeline.FileRef;
import io.varve.timeline.Node;
import io.varve.timeline.Positions;
import io.varve.timeline.Receipt;
import io.varve.timeline.Timeline;
import io.varve.timeline.catalog.CatalogImage;
import io.varve.timeline.catalog.NeededFile;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.ObjectReader;

/** Answers {@link MetaApi}. */
final class MetaService {
  /** After this long, a replica says that it is loading rather than keep the asker waiting. */
  private static final Duration SETTLE_WAIT = Duration.ofSeconds(1);

  private static final ObjectReader COMMANDS = Mappers.exactly(Command.class);
  private static final Duration RECEIPT_CHECK = Duration.ofMillis(5);

  private final NodeContext node;
  private final Founding founding;
  private final ReplicatedLog log;
  private final Feed feed;
  private final Proposer proposer;
  private final Leases leases;
  private final CutKeeper cuts;
  private final Reaper reaper;
  private final Transfers transfers;
  private final Timer commitTime;
  private @Nullable Ticket sharedSnapshot;

  MetaService(
      NodeContext node,
      Founding founding,
      ReplicatedLog log,
      Feed feed,
      Proposer proposer,
      Leases leases,
      CutKeeper cuts,
      Reaper reaper) {
    this.node = node;
    this.founding = founding;
    this.log = log;
    this.feed = feed;
    this.proposer = proposer;
    this.leases = leases;
    this.cuts = cuts;
    this.reaper = reaper;
    this.transfers = new Transfers(node.rpcServer());
    this.commitTime =
        Timer.builder("varve.meta.commit.time")
            .description("From a command's arrival at the leader to its acknowledgement")
            .publishPercentileHistogram()
            .minimumExpectedValue(Duration.ofMillis(1))
            .maximumExpectedValue(MetaApi.RETRY_FOR)
            .register(node.metrics());
  }

  void serve() {
    RpcServer server = node.rpcServer();
    server.serve(MetaApi.SUBMIT, this::submit);
    server.serve(MetaApi.SUBMIT_LARGE, this::submit);
    server.serve(MetaApi.ADMIT, this::admit);
    server.serve(MetaApi.HEARTBEAT, this::heartbeat);
    server.serve(MetaApi.REPORT, this::report);
    server.serve(MetaApi.RETENTION_TIME, _ -> CompletableFuture.completedFuture(retentionMillis()));
    var rollback = new RollbackWatch(new Leader(log, feed, proposer), log::stop);
    server.serve(
        MetaApi.POLL,
        poll -> {
          rollback.seen(poll.told());
          return feed.poll(poll)
              .thenApply(changes -> changes.under(node.identity().protocols().finalized()));
        });
    server.serve(MetaApi.SNAPSHOT, outline -> CompletableFuture.completedFuture(snapshot(outline)));
    server.serve(MetaApi.CURRENT, _ -> CompletableFuture.completedFuture(shared(false)));
    server.serve(MetaApi.STATUS, _ -> CompletableFuture.completedFuture(status()));
    server.serve(MetaApi.HOLDING, _ -> holding());
    serveRead(MetaApi.LATEST_COMMIT, (image, _) -> image.timeline().commit());
    serveRead(MetaApi.POSITIONS, CatalogImage::positions);
    serveRead(MetaApi.POSITIONS_AT, MetaService::positionsAt);
    serveRead(MetaApi.PROGRESS, (image, name) -> image.progress(name.table(), name.stream()));
    serveRead(MetaApi.RECEIPT, (_, request) -> awaitReceipt(request));
    serveRead(MetaApi.HISTORY, CatalogImage::history);
    serveRead(MetaApi.TAKEN_FILES, CatalogImage::takenFiles);
    serveRead(MetaApi.RETAINED_FROM, CatalogImage::retainedFrom);
    serveRead(MetaApi.HIDDEN_ROWS, CatalogImage::hiddenRows);
    serveRead(MetaApi.UNDO_FILES, MetaService::undoFiles);
    serveRead(MetaApi.NAMED_SNAPSHOTS, (image, _) -> image.snapshots());
    serveRead(MetaApi.INPUT, (image, lock) -> transfers.offer(image.input(lock)));
  }

  /** It blocks. */
  private Receipt awaitReceipt(Receipt.Request request) {
    long deadline = Clock.SYSTEM.nanos() + MetaApi.POLL_HOLD.toNanos();
    Receipt receipt = feed.image().receipt(request);
    while (receipt.equals(Receipt.WAITING) && Clock.SYSTEM.nanos() - deadline < 0) {
      LockSupport.parkNanos(RECEIPT_CHECK.toNanos());
      receipt = feed.image().receipt(request);
    }
    return receipt;
  }

  private static Positions positionsAt(CatalogImage image, long lock) {
    Positions positions = image.positionsAt(lock);
    if (positions == null) {
      throw new VarveException(ErrorCode.NOT_FOUND, "No positions are kept for replace " + lock);
    }
    return positions;
  }

  private static MetaApi.Files undoFiles(CatalogImage image, MetaApi.TableCommit undone) {
    Map<String, FileRef> lastByObject = new TreeMap<>();
    for (NeededFile each : NeededFile.byUndoIn(image, undone.table(), undone.commit())) {
      lastByObject.merge(each.file().key(), each.file(), (a, b) -> a.offset() > b.offset() ? a : b);
    }
    return new MetaApi.Files(List.copyOf(lastByObject.values()));
  }

  /** Reads run apart from the proposer's loop, since one may visit a million producers. */
  private <Q, R> void serveRead(Method<Q, R> method, BiFunction<CatalogImage, Q, R> read) {
    node.rpcServer()
        .serve(
            method,
            request ->
                proposer
                    .barrier()
                    .thenApplyAsync(
                        _ -> read.apply(feed.image(), request), Thread::startVirtualThread));
  }

  private CompletableFuture<Outcome> submit(byte[] command) {
    long arrived = Clock.SYSTEM.nanos();
    requireReadable(command);
    return proposer
        .submit(command)
        .thenApply(outcome -> {
          commitTime.record(Clock.SYSTEM.nanos() - arrived, TimeUnit.NANOSECONDS);
          return outcome;
        });
  }

  /** A command that can't be read must not reach the log, where it would stop every replica. */
  private static void requireReadable(byte[] command) {
    try {
      if (command.length > MetaApi.MAX_COMMAND_BYTES || COMMANDS.readValue(command) == null) {
        throw VarveException.badInput("A metadata command is empty or too large");
      }
    } catch (JacksonException e) {
      throw VarveException.badInput(
          "A metadata command can't be read. If it is new in a later release, it needs `varve finalize-upgrade`. "
              + e.getOriginalMessage());
    }
  }

  private CompletableFuture<UUID> admit(UUID probe) {
    if (log.reign() == null) {
      throw Proposer.notLeading();
    }
    // A barrier takes a mark, which shows that no copy has taken the place of our own storage.
    return proposer
        .barrier()
        .thenRunAsync(
            () -> Probes.write(node.objects(), probe.toString()), Thread::startVirtualThread)
        .thenCompose(_ -> proposer.barrier())
        .thenApply(_ -> Objects.requireNonNull(node.identity().cluster()));
  }

  private CompletableFuture<Long> heartbeat(MetaApi.Heartbeat beat) {
    long session = beat.session();
    if (log.reign() == null) {
      throw Proposer.notLeading();
    }
    long lease = renew(session);
    leases.noteProblem(session, beat.problem());
    // A deposed leader would not know of a session that its successor opened.
    return lease > 0
        ? CompletableFuture.completedFuture(lease)
        : proposer.barrier().thenApply(_ -> renew(session));
  }

  private CompletableFuture<Empty> report(Command.CutReport report) {
    if (log.reign() == null) {
      throw Proposer.notLeading();
    }
    cuts.report(report);
    return cuts.whenTheLogMoves().thenApply(_ -> Empty.INSTANCE);
  }

  private long retentionMillis() {
    if (log.reign() == null) {
      throw Proposer.notLeading();
    }
    return feed.image().retentionMillis();
  }

  private long renew(long session) {
    Node open = feed.image().timeline().node(session);
    if (open == null) {
      return 0;
    }
    leases.heard(session, Clock.SYSTEM.nanos());
    return leases.leaseOf(open).toMillis();
  }

  private Ticket snapshot(boolean outline) {
    return outline ? transfers.offer(feed.image().timeline().outline()) : shared(true);
  }

  /**
   * Askers share one encoding of the timeline while it is current, or they can catch up from it.
   */
  private synchronized Ticket shared(boolean followsFeed) {
    Timeline timeline = feed.image().timeline();
    Ticket shared = sharedSnapshot;
    boolean usable =
        shared != null
            && (shared.commit() == timeline.commit()
                || (followsFeed && log.reign() != null && feed.continuesFrom(shared.commit())))
            && transfers.renew(shared);
    if (shared == null || !usable) {
      shared = transfers.offer(timeline);
      sharedSnapshot = shared;
    }
    return shared;
  }

  private MetaStatus.Replica status() {
    Log.Reign reign = log.reign();
    return new MetaStatus.Replica(
        node.config().name(),
        true,
        reign == null ? 0 : reign.incarnation(),
        reign == null ? 0 : reign.term(),
        feed.commit(),
        problem(reign != null),
        feed.commit() < 0 ? List.of() : feed.image().gone(),
        reign == null ? Map.of() : leases.problems(),
        node.config().zone(),
        Version.CURRENT,
        Version.PROTOCOL,
        node.identity().protocols().finalized());
  }

  private @Nullable String problem(boolean leads) {
    String own = founding.problem() == null ? log.problem() : founding.problem();
    if (own != null || !leads) {
      return own;
    }
    String calendar = feed.image().calendarProblem();
    String first = calendar == null ? reaper.problem() : calendar;
    return first == null ? StreamProblems.ofDeleted(feed.image().keptRejects()) : first;
  }

  private CompletableFuture<Holding> holding() {
    return log.settle()
        .thenApply(this::stateAgainst)
        .completeOnTimeout(Holding.State.LOADING, SETTLE_WAIT.toMillis(), TimeUnit.MILLISECONDS)
        .thenApply(state -> new Holding(feed.commit(), state));
  }

  private Holding.State stateAgainst(OptionalLong acknowledged) {
    return acknowledged.isPresent() && feed.commit() >= acknowledged.getAsLong()
        ? Holding.State.COMPLETE
        : Holding.State.UNKNOWN;
  }
}
