package io.varve.writer;

import io.micrometer.core.instrument.Gauge;
import io.varve.base.Budget;
import io.varve.base.Pools;
import io.varve.base.ThreadLoop;
import io.varve.cluster.api.LiveApi;
import io.varve.cluster.api.LivePace;
import io.varve.cluster.api.WriterApi;
import io.varve.cluster.link.MetaClient;
import io.varve.cluster.link.SuspectWatch;
import io.varve.cluster.metadata.Session;
import io.varve.cluster.node.MemoryLedger;
import io.varve.cluster.node.NodeConfig;
import io.varve.cluster.node.NodeContext;
import io.varve.cluster.node.RoleNode;
import io.varve.http.Access;
import io.varve.http.HttpResponse;
import io.varve.rpc.Empty;
import io.varve.writer.env.WriterEnv;
import io.varve.writer.kafka.KafkaSource;
import io.varve.writer.kafka.ReadMemory;
import io.varve.writer.kafka.TopicSampler;
import io.varve.writer.push.Appender;
import io.varve.writer.push.ScatteredPushForwarder;
import io.varve.writer.stream.RejectService;
import io.varve.writer.stream.TaskRunner;
import io.varve.writer.stream.TopicProbes;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;

/** A writer process: its stream tasks, its appender, and the calls that reach them. */
public final class WriterNode implements RoleNode {
  /** Long enough for routers to hear of a drain and for their last batches to be answered. */
  private static final Duration DRAIN_CHECK = Duration.ofMillis(300);

  /** Metadata retires tasks sooner than this, unless it has lost its quorum. */
  private static final Duration MAX_HAND_OVER = Duration.ofSeconds(7);

  private final ThreadLoop appendLoop = new ThreadLoop("appender");

  /**
   * It needs no bound: each task has one upload and one chunk in flight, and each table's appends
   * have two.
   */
  private final ExecutorService uploaders = Pools.growing("upload");

  private final ExecutorService backlogs = Pools.growingYielding("backlog");

  /** In a flood they would starve the threads that refuse it, and those that commit. */
  private final ExecutorService decoders = Pools.yielding("decode", Math.max(2, Pools.CORES));

  private final MetaClient meta;
  private final SuspectWatch watch;
  private final Appender appender;
  private final TaskRunner tasks;
  private final RejectService rejects;

  private WriterNode(NodeContext node) {
    NodeConfig config = node.config();
    MemoryLedger memory = node.memory();
    Optional.ofNullable(config.settings().get("writer.oauthUrls"))
        .ifPresent(KafkaSource::allowOauthUrls);
    watch = new SuspectWatch(node);
    meta = MetaClient.connect(node);
    node.routes().explainWith(meta::forUsers);
    watch.start(meta);
    WriterEnv env =
        new WriterEnv(
            uploaders,
            backlogs,
            node.objects(),
            meta,
            meta.session()::nextObjectKey,
            node.metrics(),
            watch.suspects(),
            node.identity().protocols()::finalized);
    appender =
        new Appender(
            appendLoop,
            node.rpc(),
            new ScatteredPushForwarder(node.rpc(), meta.feed(), meta.session()::id),
            env,
            meta::latest,
            meta::retentionMillis,
            decoders,
            new SecureRandom(),
            new Appender.Bounds(memory.bytes(Budget.APPENDS), memory.bytes(Budget.RECENT_PACKS)));
    rejects = new RejectService(meta, env, node.streamKeys());
    ReadMemory reading = new ReadMemory(memory.bytes(Budget.STREAM_READS));
    Gauge.builder("varve.stream.reading.bytes", reading, ReadMemory::used).register(node.metrics());
    tasks =
        new TaskRunner(
            env,
            node.streamKeys(),
            LivePace.of(config),
            Duration.ofMillis(Math.max(1, config.setting("writer.commitMillis", 1_000))),
            memory.bytes(Budget.STREAM_ROWS),
            reading);
  }

  public static RoleNode start(NodeContext node) {
    WriterNode writer = new WriterNode(node);
    writer.serve(node);
    return writer;
  }

  private void serve(NodeContext node) {
    node.rpcServer().serveInParts(LiveApi.POLL, tasks::poll);
    node.rpcServer().serve(LiveApi.READ_PACK, appender::read);
    node.rpcServer().serve(WriterApi.REPLAY, rejects::replay);
    node.rpcServer().serve(WriterApi.PROGRESS, tasks::progress);

    node.rpcServer().serve(WriterApi.APPEND, appender::append);
    node.rpcServer().serve(ScatteredPushForwarder.GATHER, appender::gather);
    node.rpcServer().serve(WriterApi.PING, _ -> CompletableFuture.completedFuture(Empty.INSTANCE));
    node.routes()
        .addUpload(
            "POST",
            WriterApi.APPEND_PATH,
            Access.WRITE,
            head -> {
              appender.expect(head.path("table"), head.declaredBytes());
              return request ->
                  meta.unlessCutOff(
                          appender.append(
                              WriterApi.Append.of(
                                  request, node.identity().protocols().finalized())))
                      .thenApply(HttpResponse::json);
            });
    TopicProbes topics =
        new TopicProbes(node.config().name(), meta.feed(), node.rpc(), node.streamKeys());
    node.rpcServer().serve(WriterApi.PROBE, topics::probe);
    node.rpcServer()
        .serve(WriterApi.SIGHTINGS, _ -> CompletableFuture.completedFuture(tasks.sightings()));
    node.rpcServer()
        .serve(
            WriterApi.LAGS, _ -> CompletableFuture.completedFuture(new WriterApi.Lags(List.of())));
    node.rpcServer().serve(WriterApi.ENDS, topics::ends);
    node.rpcServer().serve(WriterApi.CUT, topics::cut);
    node.rpcServer()
        .serve(
            WriterApi.SAMPLE,
            spec ->
                TopicSampler.linesOf(node.streamKeys().open(spec))
                    .thenApply(WriterApi.TopicSample::new));
    meta.stepAsideIfCutOff(() -> tasks.strugglingStream().map(topics::topicOf));
    meta.session().subscribe(tasks::onSession);
    meta.feed().subscribe(tasks::onTimeline);
  }

  @Override
  public boolean ready() {
    return meta.session().id() != Session.NONE && meta.feed().current() != null;
  }

  @Override
  public CompletableFuture<?> drain() {
    CompletableFuture<Void> idle = new CompletableFuture<>();
    appendLoop.await(
        meta.session().drain(),
        _ -> awaitIdle(idle, appendLoop.nanos()),
        idle::completeExceptionally);
    return idle;
  }

  private void awaitIdle(CompletableFuture<Void> idle, long sinceNanos) {
    appendLoop.schedule(
        DRAIN_CHECK,
        () -> {
          boolean late = appendLoop.nanos() - sinceNanos > MAX_HAND_OVER.toNanos();
          if (appender.isIdle() && (late || tasks.hasHandedOver())) {
            idle.complete(null);
          } else {
            awaitIdle(idle, sinceNanos);
          }
        });
  }

  @Override
  public void close() {
    tasks.close();
    rejects.close();
    watch.close();
    meta.close();
    appendLoop.close();
    decoders.shutdownNow();
    uploaders.shutdownNow();
    backlogs.shutdownNow();
  }
}
