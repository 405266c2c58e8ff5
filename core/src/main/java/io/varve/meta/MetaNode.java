package io.varve.meta;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.varve.base.Clock;
import io.varve.base.ThreadLoop;
import io.varve.base.VarveException;
import io.varve.cluster.api.ErasureApi;
import io.varve.cluster.link.ReplicaAddresses;
import io.varve.cluster.metadata.MetaApi;
import io.varve.cluster.metadata.StoredImages;
import io.varve.cluster.node.NodeConfig;
import io.varve.cluster.node.NodeContext;
import io.varve.cluster.node.RoleNode;
import io.varve.cluster.node.UpgradeMarks;
import io.varve.meta.log.Archive;
import io.varve.meta.log.LogSettings;
import io.varve.meta.log.ReplicatedLog;
import io.varve.meta.log.Witness;
import io.varve.meta.placement.Balancer;
import io.varve.rpc.RpcServer;
import io.varve.timeline.Assignment;
import io.varve.timeline.Node;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** One metadata replica, put together. */
public final class MetaNode implements RoleNode {
  private final ThreadLoop commands = new ThreadLoop("meta-commands");
  private final ThreadLoop polls = new ThreadLoop("meta-feed");
  private final ThreadLoop backing = new ThreadLoop("meta-backup");
  private final ThreadLoop reaping = new ThreadLoop("meta-reaper");
  private final ThreadLoop timing = new ThreadLoop("meta-storage-clock");
  private final ThreadLoop placing = new ThreadLoop("meta-placement");
  private final ThreadLoop digesting = new ThreadLoop("meta-digest");
  private final FolderLock folder;
  private final ReplicaAddresses replicas;
  private final ReplicatedLog log;
  private final Ancestry ancestry;
  private final Founding founding;

  private MetaNode(NodeContext node, ReplicaAddresses replicas) {
    this.replicas = replicas;
    NodeConfig config = node.config();
    folder = FolderLock.take(config.dataDir());
    LogSettings settings =
        new LogSettings(
            config.name(),
            replicas.names(),
            config.dataDir(),
            Duration.ofMillis(positive(config, "meta.electionMillis", 250)),
            positive(config, "meta.snapshotBytes", 8 << 20));
    ancestry = new Ancestry(node);
    Witness witness = new Witness(node.objects(), Clock.SYSTEM, ancestry::isOwn);
    log = new ReplicatedLog(settings, witness, replicas::call);
    founding = new Founding(node, replicas, log, ancestry, backing);
  }

  public static RoleNode start(NodeContext node) {
    NodeConfig config = node.config();
    if (!config.meta().containsKey(config.name())) {
      throw VarveException.badInput(
          config.name() + " is not one of the metadata replicas " + config.meta().keySet());
    }
    MetaNode meta = new MetaNode(node, new ReplicaAddresses(config, node.objects(), node.rpc()));
    meta.run(node);
    return meta;
  }

  private void run(NodeContext node) {
    NodeConfig config = node.config();
    Feed feed = new Feed(log, polls);
    Duration entryEvery =
        Duration.ofMillis(positive(config, "meta.entryMillis", Proposer.ENTRY_EVERY.toMillis()));
    Proposer proposer =
        new Proposer(log, feed::imageOfLeader, commands, entryEvery, new SplittableRandom());
    Leader leader = new Leader(log, feed, proposer);
    Leases leases =
        new Leases(
            Duration.ofMillis(positive(config, "meta.writerLeaseMillis", 2000)),
            Duration.ofMillis(positive(config, "meta.leaseMillis", 4000)));
    Backups backups =
        new Backups(
            leader,
            StoredImages.backups(node.objects()),
            new Archive(node.objects()),
            config.dataDir().resolve("backup.draft"),
            Duration.ofSeconds(positive(config, "meta.backupSeconds", 60)),
            positive(config, "meta.backupsKept", 2),
            backing);
    var disks = new NodeDisks(replicas.names(), replicas::call, node.rpc()::call);
    Reaper reaper = new Reaper(leader, node.objects(), backups, disks, reaping);
    node.rpcServer()
        .serve(
            ErasureApi.CLEAR,
            erased -> CompletableFuture.completedFuture(log.scrubbedThrough() >= erased.commit()));
    CutKeeper cuts = new CutKeeper(commands, node.rpc(), proposer::submit);
    new MetaService(node, founding, log, feed, proposer, leases, cuts, reaper).serve();
    node.rpcServer().serve(MetaApi.BACKUP, _ -> backups.takeNow());
    measure(node.metrics(), feed, backups, reaper);
    new Vitals(log, feed).export(node.metrics());
    var machine =
        new CatalogMachine(
            new Beginnings(node.objects()), feed, proposer, agree(node, feed), node.identity());
    ancestry.watch(machine::applied);
    founding.start(() -> log.start(machine, node.rpcServer()));
    founding.holdCatalogToId(leader);
    var upgrades =
        new Upgrades(leader, new UpgradeMarks(node.objects()), replicas.names(), replicas::call);
    upgrades.start(backing);
    node.rpcServer()
        .serve(
            MetaApi.FINALIZE,
            protocol ->
                CompletableFuture.supplyAsync(
                    () -> upgrades.finalizeAt(protocol), Thread::startVirtualThread));
    var storageClock = new StorageClock(node.objects(), timing);
    storageClock.start(leader);
    var time = new Timekeeper(log, feed, proposer, leases, cuts, storageClock::millis, commands);
    time.start();
    listenForPulses(node, feed, leases, time);
    int copies = Math.toIntExact(positive(config, "meta.shardCopies", Assignment.COPIES));
    new Balancer(
            placing,
            node.rpc(),
            () -> log.reign() == null ? null : feed.imageOfLeader().timeline(),
            leader::propose,
            copies,
            Math.toIntExact(positive(config, "meta.narrowTablesFrom", 3L * copies)),
            new SplittableRandom())
        .start();
    new StreamScaler().start(leader, placing);
    backing.execute(CatalogWarmUp::run);
    backups.start();
    reaper.start();
  }

  private void listenForPulses(NodeContext node, Feed feed, Leases leases, Timekeeper time) {
    Supplier<List<Node>> open =
        () -> feed.commit() >= 0 ? feed.imageOfLeader().timeline().nodes() : List.of();
    var old = new OldWriters(open, time::hasHeard, node.rpc(), commands);
    var watch =
        new PulseWatch(
            others(node),
            replicas::call,
            old::andNewerNodes,
            leases::leaseOf,
            time::close,
            commands);
    commands.execute(() -> old.pingFor(watch::heard));
    RpcServer server = node.rpcServer();
    server.serve(MetaApi.PULSE, id -> CompletableFuture.completedFuture(watch.heard(id)));
    server.serve(PulseWatch.COUNTS, _ -> CompletableFuture.completedFuture(watch.counts()));
    watch.start();
  }

  private List<String> others(NodeContext node) {
    return replicas.names().stream().filter(name -> !name.equals(node.config().name())).toList();
  }

  private Agreement agree(NodeContext node, Feed feed) {
    NodeConfig config = node.config();
    Agreement agreement =
        new Agreement(
            others(node),
            replicas::call,
            Duration.ofSeconds(positive(config, "meta.digestSeconds", 30)),
            digesting,
            why -> {
              feed.withdraw();
              log.stop(why);
            });
    node.rpcServer()
        .serve(
            Agreement.DIGEST,
            commit -> CompletableFuture.completedFuture(agreement.digestAt(commit)));
    return agreement;
  }

  private static long positive(NodeConfig config, String key, long fallback) {
    long value = config.setting(key, fallback);
    if (value <= 0) {
      throw VarveException.badInput("Setting " + key + " must be above 0, not " + value);
    }
    return value;
  }

  private void measure(MeterRegistry metrics, Feed feed, Backups backups, Reaper reaper) {
    Gauge.builder("varve.meta.leader", () -> log.reign() == null ? 0 : 1)
        .description("1 on the replica that leads")
        .register(metrics);
    Gauge.builder("varve.meta.commit", feed::commit)
        .description("The latest commit that this replica knows to be acknowledged")
        .register(metrics);
    Gauge.builder("varve.meta.backup.age", backups::ageSeconds)
        .description("On the leader, the age of the latest metadata backup")
        .baseUnit("seconds")
        .register(metrics);
    metrics.more().counter("varve.meta.files.deleted", List.of(), reaper, Reaper::deleted);
  }

  @Override
  public boolean ready() {
    return log.isInQuorum();
  }

  @Override
  public void close() {
    List.of(backing, reaping, timing).forEach(ThreadLoop::close);
    log.close();
    List.of(commands, polls, placing, digesting).forEach(ThreadLoop::close);
    folder.close();
  }
}
