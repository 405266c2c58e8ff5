package io.varve.cluster.link;

import io.micrometer.core.instrument.Gauge;
import io.varve.base.ErrorCode;
import io.varve.base.Mappers;
import io.varve.base.ThreadLoop;
import io.varve.base.VarveException;
import io.varve.cluster.metadata.Dependency;
import io.varve.cluster.metadata.MetaApi;
import io.varve.cluster.metadata.MetaApi.Holding;
import io.varve.cluster.metadata.MetaStatus;
import io.varve.cluster.metadata.Metadata;
import io.varve.cluster.metadata.Session;
import io.varve.cluster.metadata.StoredImages;
import io.varve.cluster.metadata.TimelineFeed;
import io.varve.cluster.metadata.Transfers;
import io.varve.cluster.node.NodeContext;
import io.varve.cluster.node.Probes;
import io.varve.cluster.node.Role;
import io.varve.rpc.Empty;
import io.varve.rpc.RpcServer;
import io.varve.timeline.Change;
import io.varve.timeline.HiddenRows;
import io.varve.timeline.NamedSnapshot;
import io.varve.timeline.Node;
import io.varve.timeline.Positions;
import io.varve.timeline.Receipt;
import io.varve.timeline.StreamProgress;
import io.varve.timeline.TakenFiles;
import io.varve.timeline.Timeline;
import io.varve.timeline.catalog.CatalogImage;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/** A role's connection to metadata: commands and reads, the timeline feed, and its session. */
public final class MetaClient implements Metadata, AutoCloseable {
  /** Larger commands take the bulk connection, so that they delay no heartbeat. */
  private static final int SMALL_COMMAND_BYTES = 256 << 10;

  /** Longer than an election takes. */
  private static final int UNHEARD_SECONDS = 2;

  private static final Duration GOODBYE = Duration.ofMillis(500);
  private static final Executor BLOCKING =
      task -> Thread.ofPlatform().name("timeline-fetch").daemon().start(task);

  // Two loops, so that a slow listener or a large delta never holds up a heartbeat.
  private final ThreadLoop timers = new ThreadLoop("meta-client");
  private final ThreadLoop feedLoop = new ThreadLoop("timeline-feed");
  private final NodeContext node;
  private final ReplicaAddresses replicas;
  private final LeaderLink link;
  private final FeedFollower follower;
  private final LeasedSession session;
  private final CutOffWatch watch;
  private final StoredCatalog stored;

  private MetaClient(NodeContext node, boolean outline, StoredLog log) {
    this.node = node;
    replicas = new ReplicaAddresses(node.config(), node.objects(), node.rpc());
    link = new LeaderLink(replicas, timers);
    LastKnownTimeline others =
        new LastKnownTimeline(replicas, node.rpc(), StoredImages.backups(node.objects()), log);
    follower =
        new FeedFollower(outline, link, others, node.identity().protocols(), feedLoop, BLOCKING);
    session = new LeasedSession(node.config(), this::submit, link, timers);
    session.report(node.problem());
    stored =
        new StoredCatalog(
            log, () -> stalenessSeconds() > UNHEARD_SECONDS, timers, Thread::startVirtualThread);
    watch = new CutOffWatch(session, timers);
  }

  /** Connects a node that answers no queries. */
  public static MetaClient connect(NodeContext node) {
    return connect(node, StoredLog.UNREAD);
  }

  /**
   * Starts registering and following, and returns at once. A writer's feed carries only {@link
   * Timeline#outline}. Other nodes may call this one as soon as it is registered.
   */
  public static MetaClient connect(NodeContext node, StoredLog log) {
    boolean outline = node.config().role() == Role.WRITER;
    MetaClient client = new MetaClient(node, outline, log);
    node.rpcServer().serve(MetaApi.HOLDING, _ -> client.holding());
    if (!outline) {
      client.shareTimeline(node.rpcServer());
    }
    // Stores and routers answer queries without storage.
    if (outline || node.config().role() == Role.WORKER) {
      Optional<Dependency> storage = Optional.of(client.new Storage());
      client.stepAsideIfCutOff(() -> node.objects().struggles() ? storage : Optional.empty());
    }
    Gauge.builder("varve.timeline.staleness", client.follower.state()::unconfirmedSeconds)
        .description("Time since the metadata leader last confirmed this node's timeline")
        .baseUnit("seconds")
        .register(node.metrics());
    Gauge.builder("varve.timeline.commit", client.follower.state()::commit)
        .description("The latest commit that this node knows, or -1")
        .register(node.metrics());
    client.feedLoop.execute(client.follower::poll);
    client.startPulses();
    var seen = new SeenCommit(node.config().dataDir(), client.follower::told);
    client.timers.execute(() ->
        new StorageCheck(node, client.link, client.replicas.home(), seen, client.timers)
            .seek(client.session::open));
    return client;
  }

  private void startPulses() {
    Pulses.Sender sender = (name, id, timeout) -> replicas.call(name, MetaApi.PULSE, id, timeout);
    new Pulses(replicas.names(), sender, session::id, timers).start();
  }

  /**
   * Leaves this node's work to others while it alone can't reach something.
   *
   * @param struggling gives what the work is waiting for in vain just now, and must not block
   */
  public void stepAsideIfCutOff(Supplier<Optional<Dependency>> struggling) {
    watch.add(struggling);
  }

  /**
   * Fails once this node steps aside, so that the work's client need not wait for it to give up.
   */
  public <T> CompletableFuture<T> unlessCutOff(CompletableFuture<T> work) {
    return session.unlessSuspended(work);
  }

  /**
   * Has each heartbeat bring a problem, or the empty string, to the cluster's status. It must not
   * block.
   */
  public void report(Supplier<String> problem) {
    session.report(() -> (node.problem().get() + " " + problem.get()).strip());
  }

  private final class Storage implements Dependency {
    @Override
    public String name() {
      return "object storage";
    }

    /** The leader answers only once it has written to the witness. */
    @Override
    public CompletableFuture<?> tryElsewhere() {
      return latestCommit();
    }

    @Override
    public CompletableFuture<?> tryHere() {
      return CompletableFuture.runAsync(
          () -> Probes.write(node.objects(), node.config().name()), Thread::startVirtualThread);
    }
  }

  private CompletableFuture<Holding> holding() {
    return CompletableFuture.completedFuture(
        new Holding(follower.state().commit(), Holding.State.UNKNOWN));
  }

  /** Lets a node that cannot reach a leader take our timeline. */
  private void shareTimeline(RpcServer server) {
    FeedState feed = follower.state();
    Transfers transfers = new Transfers(server);
    server.serve(MetaApi.CURRENT, _ -> feed.await(0, Duration.ZERO).thenApply(transfers::offer));
    server.serve(FeedRelay.POLL, follower.relay()::serve);
  }

  private double stalenessSeconds() {
    return (timers.nanos() - feed().confirmedAtNanos()) / 1e9;
  }

  public Metadata metadata() {
    return this;
  }

  public TimelineFeed feed() {
    return follower.state();
  }

  public Session session() {
    return session;
  }

  /** As {@link Session#drain}. It gives false if there was no session, and so no work to move. */
  public CompletableFuture<Boolean> drain() {
    return session.drain();
  }

  /** Asks every replica how it is. It takes a second at most, and never fails. */
  public CompletableFuture<MetaStatus> status() {
    return link.status();
  }

  /** A failure with its true cause, which is {@code NO_QUORUM} only if there is none. */
  public CompletableFuture<VarveException> forUsers(VarveException failure) {
    return link.forUsers(failure);
  }

  /**
   * The nodes whose sessions have ended, by the account of a replica that knows as much as this
   * node, or else of object storage. Those that a copy has inherited have no address, and are left
   * out.
   */
  public CompletableFuture<List<Node>> gone() {
    long known = follower.state().commit();
    return status()
        .thenCompose(status ->
            status.replicas().stream().anyMatch(replica -> replica.commit() >= known)
                ? CompletableFuture.completedFuture(status.gone())
                : stored.besides(
                    latestCommit().thenCompose(_ -> status()).thenApply(MetaStatus::gone),
                    CatalogImage::gone))
        .thenApply(gone -> gone.stream().filter(each -> !each.rpc().isEmpty()).toList());
  }

  public CompletableFuture<Timeline> latest() {
    return latest(feed());
  }

  @Override
  public CompletableFuture<Outcome> submit(Command command) {
    int finalized = node.identity().protocols().finalized();
    Command known = finalized >= 7 ? command : command.beforeVersion7();
    known = finalized >= 6 ? known : known.beforeVersion6();
    known = finalized >= 5 ? known : known.beforeVersion5();
    byte[] bytes = Mappers.BINARY.writerFor(Command.class).writeValueAsBytes(known);
    if (bytes.length > MetaApi.MAX_COMMAND_BYTES) {
      String message =
          "A metadata command takes %d bytes, and the limit is %d"
              .formatted(bytes.length, MetaApi.MAX_COMMAND_BYTES);
      return CompletableFuture.failedFuture(new VarveException(ErrorCode.TOO_LARGE, message));
    }
    return link.call(
        bytes.length <= SMALL_COMMAND_BYTES ? MetaApi.SUBMIT : MetaApi.SUBMIT_LARGE, bytes);
  }

  @Override
  public CompletableFuture<?> reportCut(Command.CutReport report) {
    return link.call(MetaApi.REPORT, report);
  }

  @Override
  public CompletableFuture<Long> latestCommit() {
    return link.call(MetaApi.LATEST_COMMIT, Empty.INSTANCE);
  }

  @Override
  public CompletableFuture<Positions> positions(String table) {
    return link.call(MetaApi.POSITIONS, table);
  }

  @Override
  public CompletableFuture<Positions> positionsAt(long lock) {
    return link.call(MetaApi.POSITIONS_AT, lock);
  }

  @Override
  public CompletableFuture<StreamProgress> progress(String table, String stream) {
    return link.call(MetaApi.PROGRESS, new MetaApi.StreamName(table, stream));
  }

  /** The time that retention goes by, or a moment earlier. */
  public CompletableFuture<Long> retentionMillis() {
    return link.call(MetaApi.RETENTION_TIME, Empty.INSTANCE);
  }

  /** What can be undone of a table. */
  public CompletableFuture<Change.History> history(String table) {
    return link.call(MetaApi.HISTORY, table);
  }

  /** Says so if undoing a commit would bring back files that are gone. */
  public CompletableFuture<Optional<String>> lossInUndo(String table, long commit) {
    return link.call(MetaApi.UNDO_FILES, new MetaApi.TableCommit(table, commit))
        .thenApplyAsync(
            back -> new UndoCheck(node.objects()).lossIn(commit, back.files()),
            Thread::startVirtualThread);
  }

  @Override
  public CompletableFuture<Receipt> receipt(Receipt.Request request) {
    return link.call(MetaApi.RECEIPT, request);
  }

  @Override
  public CompletableFuture<TakenFiles.Found> takenFiles(TakenFiles.Search search) {
    return link.call(MetaApi.TAKEN_FILES, search);
  }

  @Override
  public CompletableFuture<HiddenRows> hiddenRows(HiddenRows.After after) {
    return node.identity().protocols().finalized() >= 7
        ? link.call(MetaApi.HIDDEN_ROWS, after)
        : CompletableFuture.completedFuture(HiddenRows.NONE);
  }

  @Override
  public CompletableFuture<Long> retainedFrom(String table) {
    return link.call(MetaApi.RETAINED_FROM, table);
  }

  @Override
  public CompletableFuture<NamedSnapshot.All> snapshots() {
    return readForQuery(
        link.call(MetaApi.NAMED_SNAPSHOTS, Empty.INSTANCE), CatalogImage::snapshots);
  }

  @Override
  public CompletableFuture<Timeline> input(long lock) {
    return readForQuery(leadersInput(lock), image -> image.input(lock));
  }

  /** Queries go on without quorum, and only routers ask these for a query. */
  private <T> CompletableFuture<T> readForQuery(
      CompletableFuture<T> ofLeader, Function<CatalogImage, T> read) {
    return node.config().role() == Role.ROUTER ? stored.besides(ofLeader, read) : ofLeader;
  }

  private CompletableFuture<Timeline> leadersInput(long lock) {
    return link.call(MetaApi.INPUT, lock, Duration.ZERO, MetaApi.RETRY_FOR)
        .thenApplyAsync(
            from -> Transfers.take(node.rpc(), replicas.addressOf(from.replica()), from.reply()),
            BLOCKING);
  }

  /** Ends the session at once if the leader is in reach. Otherwise its lease runs out. */
  @Override
  public void close() {
    session
        .close()
        .orTimeout(GOODBYE.toMillis(), TimeUnit.MILLISECONDS)
        .handle((_, _) -> true)
        .join();
    timers.close();
    feedLoop.close();
  }
}
