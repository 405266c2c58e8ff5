package io.varve.sim;

import static java.util.Objects.requireNonNull;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.api.ScanRequest;
import io.varve.cluster.api.Traffic;
import io.varve.objects.MemoryLake;
import io.varve.objects.MemoryObjectStore;
import io.varve.store.warm.SavedScans;
import io.varve.timeline.Node;
import io.varve.timeline.StreamSpec;
import io.varve.timeline.TableView;
import io.varve.timeline.catalog.Rules;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A running cluster with one table and one stream, for seeded runs and scripts to act on. */
final class Cluster {
  final World world;

  /** All that requests have sent to the catalog, whether or not they were logged. */
  final List<Command.NoteEnds> notesOfEnds = new ArrayList<>();

  final MemoryLake lake = new MemoryLake();
  final Shape shape;
  final Network network;
  final Ledger ledger;
  final LogChecks log;
  final MemoryObjectStore objects;
  final MetadataService meta;
  final Broker broker;

  /** Where users run. It never fails, although its messages may. */
  final Host client;

  final MetadataLink clientMetadata;
  final long outputCells;

  /** Whether workers build rollups within a seeded run's few seconds, and not at the usual pace. */
  final boolean hastyRollups;

  /** Decides which queries may fail or be marked. A script may do anything. */
  Weather weather = Weather.STORM;

  /** That of the tasks which start from now on. */
  Duration commitPeriod = Duration.ofSeconds(1);

  /** Until then, users send the topic nothing. */
  long quietUntilNanos;

  /** A crash or a pause of a store. It may not have ended yet. */
  record Outage(long fromNanos, long toNanos) {}

  final List<Outage> storeOutages = new ArrayList<>();

  /** The objects that storage cannot find just now. */
  Predicate<String> lost = _ -> false;

  final MislaidFiles mislaid = new MislaidFiles(this);

  private final Map<String, Member> members = new TreeMap<>();

  /** Whether the next store to start does. */
  boolean storesWarmUp;

  /** What the next store to start finds on its disk. */
  Traffic<ScanRequest> savedScans = SavedScans.NONE;

  /** Returns once every node has its session and the stream is being read. */
  Cluster(World world, Shape shape) {
    this(world, shape, false);
  }

  Cluster(World world, Shape shape, boolean hastyRollups) {
    this(world, shape, hastyRollups, List.of(400, 1_600, 24_000_000));
  }

  /** Workers' outputs have one of {@code outputSizes} cells. */
  Cluster(World world, Shape shape, boolean hastyRollups, List<Integer> outputSizes) {
    this.hastyRollups = hastyRollups;
    this.world = world;
    storesWarmUp = world.seed > 0 && (world.seed & Simulation.WARMING) != 0;
    this.shape = shape;
    network = new Network(world);
    ledger = new Ledger(world);
    log = new LogChecks(world, ledger);
    client = new Host("client", world, network);
    objects =
        new MemoryObjectStore(client) {
          @Override
          public void put(String key, byte[] contents) {
            super.put(key, contents);
            log.uploaded(key, contents);
          }

          @Override
          public byte[] get(String key, long offset, int length) {
            Member caller = world.storage.caller == null ? null : members.get(world.storage.caller);
            if (caller != null && caller.host.core != null) {
              caller.host.core.chargeFetch(length);
            }
            return super.get(key, offset, length);
          }

          @Override
          public byte[] get(String key) {
            if (lost.test(key)) {
              throw new VarveException(ErrorCode.NOT_FOUND, "Object " + key + " does not exist");
            }
            return super.get(key);
          }

          @Override
          protected boolean isFailing() {
            return super.isFailing() || world.storage.refusesCaller();
          }
        };
    meta =
        new MetadataService(
            new Host(MetadataService.NAME, world, network), objects, log, shape.serializes());
    clientMetadata = new MetadataLink(client, network, meta);
    broker = new Broker(world, ledger, network, shape.partitions());
    network.attach(new Host(Broker.NAME, world, network));
    outputCells = world.oneOf(outputSizes);
    apply(new Command.PutTable(world.random.nextLong(), Table.NAME, shape.schema()));
    startAll(Node.WRITER, shape.writers());
    startAll(Node.STORE, shape.stores());
    startAll(Node.WORKER, shape.workers());
    startAll(Node.ROUTER, Shape.ROUTERS);
    world.run(20);
    apply(putStream(shape.tasks()));
    world.run(80);
  }

  Command putStream(int tasks) {
    StreamSpec spec =
        new StreamSpec(
            "topic",
            Map.of("bootstrap.servers", "none:1"),
            "json",
            tasks,
            StreamSpec.StartAt.EARLIEST);
    return new Command.PutStream(world.random.nextLong(), Table.NAME, Table.STREAM, spec);
  }

  private void startAll(String role, int count) {
    IntStream.rangeClosed(1, count).forEach(number -> start(role + "-" + number));
  }

  /** Starts a node such as "store-2" on an empty disk, after killing any earlier life of it. */
  Member start(String name) {
    Member earlier = members.get(name);
    if (earlier != null) {
      earlier.host.kill();
    }
    Member member =
        switch (name.substring(0, name.indexOf('-'))) {
          case Node.WRITER -> new WriterMember(this, name);
          case Node.STORE -> new StoreMember(this, name);
          case Node.WORKER -> new WorkerMember(this, name);
          default -> new RouterMember(this, name);
        };
    members.put(name, member);
    return member;
  }

  Member member(String name) {
    return requireNonNull(members.get(name), name);
  }

  /** The latest life of each node of a role, alive or not. */
  <M extends Member> List<M> all(Class<M> role) {
    return members.values().stream().filter(role::isInstance).map(role::cast).toList();
  }

  <M extends Member> M any(Class<M> role) {
    return world.oneOf(all(role));
  }

  /** Applies a command at once, and gives its commit. */
  long apply(Command command) {
    return meta.apply(List.of(command)).getFirst().expect(Outcome.Done.class).commit();
  }

  TableView table() {
    return meta.timeline().requireTable(Table.NAME);
  }

  void submitJob(Correction correction) {
    clientMetadata.settle(
        new Command.SubmitJob(
            ledger.intend(correction),
            correction.job(Repeats.areIn(world), world.rules == Rules.CURRENT)),
        outcome -> outcome.expect(Outcome.Done.class));
  }
}
