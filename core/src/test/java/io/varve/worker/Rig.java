package io.varve.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.varve.base.ErrorCode;
import io.varve.base.Interval;
import io.varve.base.Suspects;
import io.varve.base.VarveException;
import io.varve.base.VirtualLoop;
import io.varve.cluster.api.WorkerApi;
import io.varve.cluster.link.MemoryMetadata;
import io.varve.cluster.metadata.Metadata;
import io.varve.cluster.metadata.Session;
import io.varve.objects.MemoryLake;
import io.varve.objects.MemoryObjectStore;
import io.varve.objects.ObjectStore;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.rpc.Method;
import io.varve.rpc.Rpc;
import io.varve.schema.TableSchema;
import io.varve.segment.SampleRows;
import io.varve.segment.Segment;
import io.varve.segment.SegmentWriter;
import io.varve.segment.column.RowBatch;
import io.varve.timeline.Bucket;
import io.varve.timeline.Entry;
import io.varve.timeline.FileRef;
import io.varve.timeline.HiddenRows;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.NamedSnapshot;
import io.varve.timeline.Node;
import io.varve.timeline.ObjectKeys;
import io.varve.timeline.Positions;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.StreamProgress;
import io.varve.timeline.TakenFiles;
import io.varve.timeline.Timeline;
import io.varve.timeline.catalog.CatalogImage;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.worker.env.Capacity;
import io.varve.worker.env.ScratchFolder;
import io.varve.worker.env.WorkerContext;
import io.varve.worker.env.WorkerMetrics;
import io.varve.worker.env.WorkerPool;
import io.varve.worker.job.JobScheduler;
import io.varve.worker.job.ReaderLane;
import io.varve.worker.merge.MergeScheduler;
import io.varve.worker.rewrite.Packer;
import io.varve.worker.rollup.RollupScheduler;
import io.varve.worker.unique.Prober;
import java.io.File;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Real workers and a real catalog on one thread, in virtual time, with outputs of 2,000 rows. */
public final class Rig {
  public static final String TABLE = "t";
  public static final int OUTPUT_ROWS = 2000;
  public static final Capacity CAPACITY = new Capacity(8L * OUTPUT_ROWS, 10_000, 100_000, 64 << 20);

  public final VirtualLoop loop = new VirtualLoop();
  final Random random = new Random(1);
  public final List<Command> log = new ArrayList<>();
  public final List<RowBatch> appended = new ArrayList<>();
  public final List<String> reads = new ArrayList<>();

  /** What becomes of the bytes of a read on their way. */
  public UnaryOperator<byte[]> reply = bytes -> bytes;

  public final MemoryObjectStore objects =
      new MemoryObjectStore() {
        @Override
        public byte[] get(String key, long offset, int length) {
          reads.add(key);
          bytesRead += length;
          return reply.apply(super.get(key, offset, length));
        }

        @Override
        public Optional<Path> localFile(String key) {
          return folder.flatMap(directory -> directory.localFile(key));
        }

        @Override
        public void put(String key, byte[] contents) {
          super.put(key, contents);
          folder.ifPresent(directory -> directory.put(key, contents));
        }

        @Override
        public void download(String key, long offset, long length, Path target) {
          assertThat(target).doesNotExist();
          super.download(key, offset, length, target);
          mostScratchBytes = Math.max(mostScratchBytes, bytesIn(target.getParent()));
        }
      };

  /** Where the objects are kept as files too, for workers to read in place. */
  public Optional<ObjectStore> folder = Optional.empty();

  /** Commands that take effect, but whose sender hears {@code NO_QUORUM}. */
  public Predicate<Command> losesReply = _ -> false;

  /** Commands that are refused for their size. */
  public Predicate<Command> isTooLarge = _ -> false;

  /** Each worker's disk, and the memory for the pages of one that starts later. */
  public long diskBytes = 1 << 30;

  public long pageBytes = 16 << 20;

  /** For workers that start later. */
  public long queryBytes = CAPACITY.queryBytes();

  public long bytesRead;
  public final MemoryLake lake = new MemoryLake();

  /** The most that any one worker has had on its disk. */
  public long mostScratchBytes;

  public Duration readTime = Duration.ZERO;
  public Duration heavyStep = Duration.ofMillis(5);
  public Duration readerStep = Duration.ofMillis(5);
  public boolean storesAnswer = true;

  /** Workers that do the pieces they are given, but whose answers never arrive. */
  public Predicate<Node> mute = _ -> false;

  public final List<WorkerApi.Split> sharedPieces = new ArrayList<>();

  private final MemoryMetadata metadata = new MemoryMetadata(loop);
  private final List<Worker> workers = new ArrayList<>();
  private final Path scratch;
  private final Worker pusher;
  private TableSchema schema;

  public Rig(Path scratch) {
    this.scratch = scratch;
    pusher = new Worker("pusher", Node.WRITER);
    define(SampleRows.schema(List.of("key")));
  }

  public void define(TableSchema next) {
    schema = next;
    done(new Command.PutTable(random.nextLong(), TABLE, next));
  }

  public Stream<Suspects> suspects() {
    return workers.stream().map(worker -> worker.suspects);
  }

  /** Runs a millisecond at a time until some work is suspect, and gives its names. */
  public List<String> awaitSuspects() {
    for (int millis = 0; millis < 60_000; millis++) {
      loop.run(1);
      List<String> names =
          suspects()
              .flatMap(each -> each.sample().stream())
              .flatMap(each -> each.names().stream())
              .toList();
      if (!names.isEmpty()) {
        return names;
      }
    }
    throw new AssertionError("No work was suspect");
  }

  public Worker startWorker() {
    Worker worker = new Worker("worker-" + workers.size(), Node.WORKER);
    workers.add(worker);
    worker.merges.start();
    worker.hear(timeline());
    return worker;
  }

  private CompletableFuture<WorkerApi.Uploaded> askForHelp(Node node, WorkerApi.Split piece) {
    sharedPieces.add(piece);
    Worker helper =
        workers.stream().filter(each -> each.id == node.session()).findAny().orElseThrow();
    var output = helper.jobs.help(piece);
    return mute.test(node) ? new CompletableFuture<>() : output;
  }

  /** Registers writers, from whose number workers judge how fast appends come. */
  public void addWriters(int count) {
    for (int i = 0; i < count; i++) {
      done(new Command.OpenSession(random.nextLong(), "writer-" + i, Node.WRITER, "", ""));
    }
  }

  /** Registers stores, from whose number workers judge whether dividing rows pays. */
  public void addStores(int count) {
    for (int i = 0; i < count; i++) {
      done(new Command.OpenSession(random.nextLong(), "store-" + i, Node.STORE, "", ""));
    }
  }

  /** The files that all workers have on their disks now. */
  public List<File> scratchFiles() {
    return filesIn(scratch.toFile()).flatMap(Rig::filesIn).toList();
  }

  private static long bytesIn(Path folder) {
    return filesIn(folder.toFile()).mapToLong(File::length).sum();
  }

  private static Stream<File> filesIn(File folder) {
    return Stream.of(folder.listFiles());
  }

  public long storedBytes() {
    return entries().stream().mapToLong(entry -> entry.stored().file().length()).sum();
  }

  public CatalogImage image() {
    return metadata.image();
  }

  /** It ends every worker's session. */
  public void restore(CatalogImage backup) {
    metadata.restore(backup);
  }

  public Timeline timeline() {
    return metadata.image().timeline();
  }

  public Outcome apply(Command command) {
    log.add(command);
    Outcome outcome = metadata.apply(command);
    workers.forEach(worker -> worker.hear(timeline()));
    return outcome;
  }

  public long done(Command command) {
    return apply(command).expect(Outcome.Done.class).commit();
  }

  /** Pushes some rows to each of some hours, as one pack. */
  public void append(int rows, int... hours) {
    List<RowBatch> batches = new ArrayList<>();
    for (int hour : hours) {
      batches.add(SampleRows.random(random, rows, hour * SampleRows.HOUR));
    }
    append(batches);
  }

  public void append(List<RowBatch> batches) {
    append(batches, stored -> stored);
  }

  public void append(List<RowBatch> batches, UnaryOperator<StoredSegment> described) {
    appended.addAll(batches);
    Packer packer = new Packer(pusher.context);
    batches.forEach(batch -> packer.add(SegmentWriter.writeWithoutRollups(schema, batch)));
    List<StoredSegment> pack = packer.finish().stream().map(described).toList();
    Command push =
        new Command.Push(
            random.nextLong(),
            TABLE,
            timeline().requireTable(TABLE).id(),
            List.of(new Command.Batch(null, 0, 0, pack)));
    apply(push).expect(Outcome.Each.class).outcomes().getFirst().expect(Outcome.Pushed.class);
  }

  public static Interval hours(int from, int to) {
    return new Interval(from * SampleRows.HOUR, to * SampleRows.HOUR);
  }

  public long submit(Interval interval, String sql) {
    String json =
        sql == null ? null : new SqlQuery(sql, List.of(), SqlQuery.DEFAULT_ZONE, 0).toJson();
    return done(new Command.SubmitJob(random.nextLong(), new JobSpec(TABLE, interval, json, null)));
  }

  /** Runs until a job has finished, for a virtual minute at most. */
  public Job await(long job) {
    for (int step = 0; step < 6000 && !timeline().job(job).finished(); step++) {
      loop.run(10);
    }
    return timeline().job(job);
  }

  public Bucket bucket(int hour) {
    return timeline().requireTable(TABLE).bucket(hour * SampleRows.HOUR);
  }

  public List<Entry> entries() {
    return timeline().requireTable(TABLE).buckets().stream()
        .flatMap(bucket -> bucket.committed().stream())
        .toList();
  }

  public Segment open(Entry entry) {
    return open(entry.stored());
  }

  public Segment open(StoredSegment stored) {
    FileRef file = stored.file();
    return Segment.open(
        MemorySegment.ofArray(objects.get(file.key())).asSlice(file.offset(), file.length()));
  }

  public RowBatch visible() {
    return RowBatch.concat(entries().stream().map(entry -> open(entry).raw()).toList());
  }

  public boolean holdsExactlyWhatWasAppended() {
    return SampleRows.bag(visible()).equals(SampleRows.bag(RowBatch.concat(appended)));
  }

  public <T extends Command> List<T> logged(Class<T> kind) {
    return log.stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  /** One process. Ending its session leaves it running, as a paused process would wake. */
  public final class Worker implements Session, Metadata {
    public final WorkerContext context;
    private final MergeScheduler merges;
    private final Suspects suspects = new Suspects(loop, 1);
    private final RollupScheduler rollups;
    private final JobScheduler jobs;
    private final long id;
    private long uploads;

    private Worker(String name, String role) {
      id = done(new Command.OpenSession(random.nextLong(), name, role, "", ""));
      WorkerContext.Stores stores =
          (_, overdue) -> storesAnswer ? CompletableFuture.completedFuture(null) : overdue;
      Path own = scratch.resolve(name);
      assertThat(own.toFile().mkdirs() || Files.isDirectory(own)).isTrue();
      WorkerPool heavy = new WorkerPool(task -> loop.schedule(heavyStep, task), 3);
      context =
          new WorkerContext(
              loop,
              random,
              this,
              this,
              objects,
              stores,
              new WorkerPool(loop, 2),
              heavy,
              heavy,
              new WorkerPool(task -> loop.schedule(readTime, task), 32),
              new ScratchFolder(own, () -> diskBytes - bytesIn(own), pageBytes),
              CAPACITY.within(Long.MAX_VALUE, Long.MAX_VALUE, queryBytes),
              WorkerMetrics.in(new SimpleMeterRegistry()),
              suspects);
      merges = new MergeScheduler(context);
      jobs =
          new JobScheduler(
              context,
              Rig.this::askForHelp,
              new Prober(loop, new NoStores()),
              lake,
              JobScheduler.Streams.NONE,
              new ReaderLane(
                  new WorkerPool(task -> loop.schedule(readerStep, task), 1),
                  ReaderLane.USUAL_TIME_LIMIT));
      rollups = new RollupScheduler(context, heavy, Duration.ofSeconds(1));
    }

    /** Its context, with pools that run their work at once. */
    public WorkerContext directContext() {
      WorkerPool direct = new WorkerPool(Runnable::run, 1);
      return new WorkerContext(
          context.loop(),
          context.random(),
          context.metadata(),
          context.session(),
          context.objects(),
          context.stores(),
          direct,
          direct,
          direct,
          direct,
          context.scratch(),
          context.capacity(),
          context.metrics(),
          context.suspects());
    }

    /** An hour is quiet after a second. */
    public void buildRollups() {
      rollups.start();
    }

    private void hear(Timeline timeline) {
      loop.schedule(
          Duration.ofMillis(20),
          () -> {
            merges.onTimeline(timeline);
            rollups.onTimeline(timeline);
            jobs.onTimeline(timeline);
          });
    }

    @Override
    public CompletableFuture<Outcome> submit(Command command) {
      return CompletableFuture.supplyAsync(
          () -> {
            if (isTooLarge.test(command)) {
              throw new VarveException(ErrorCode.TOO_LARGE, "The command is too large");
            }
            Outcome outcome = apply(command);
            if (losesReply.test(command)) {
              throw new VarveException(ErrorCode.NO_QUORUM, "The reply was lost");
            }
            return outcome;
          },
          loop);
    }

    @Override
    public CompletableFuture<TakenFiles.Found> takenFiles(TakenFiles.Search search) {
      return metadata.takenFiles(search);
    }

    @Override
    public CompletableFuture<HiddenRows> hiddenRows(HiddenRows.After after) {
      return metadata.hiddenRows(after);
    }

    @Override
    public CompletableFuture<Long> retainedFrom(String table) {
      return metadata.retainedFrom(table);
    }

    @Override
    public CompletableFuture<NamedSnapshot.All> snapshots() {
      return metadata.snapshots();
    }

    @Override
    public CompletableFuture<Timeline> input(long lock) {
      return metadata.input(lock);
    }

    @Override
    public CompletableFuture<Long> latestCommit() {
      return metadata.latestCommit();
    }

    @Override
    public CompletableFuture<Positions> positions(String table) {
      return metadata.positions(table);
    }

    @Override
    public CompletableFuture<Positions> positionsAt(long lock) {
      return metadata.positionsAt(lock);
    }

    @Override
    public CompletableFuture<StreamProgress> progress(String table, String stream) {
      return metadata.progress(table, stream);
    }

    @Override
    public long id() {
      return id;
    }

    @Override
    public void subscribe(LongConsumer listener) {
      listener.accept(id);
    }

    @Override
    public String nextObjectKey() {
      return ObjectKeys.of(id, ++uploads);
    }

    @Override
    public CompletableFuture<?> drain() {
      return submit(new Command.DrainSession(id));
    }
  }

  /** The simulation tests unique tables, which need stores. */
  private static final class NoStores implements Rpc {
    @Override
    public <Q, R> CompletableFuture<R> call(
        String address, Method<Q, R> method, Q request, Duration timeout) {
      throw new AssertionError(method.name());
    }
  }
}
