package io.varve.store.replica;

import io.varve.base.ErrorCode;
import io.varve.base.Suspects;
import io.varve.base.VarveException;
import io.varve.base.VirtualLoop;
import io.varve.cluster.MergeBacklog;
import io.varve.cluster.api.LiveApi;
import io.varve.cluster.api.LiveApi.LiveReply;
import io.varve.cluster.api.LiveChunk;
import io.varve.cluster.api.LivePace;
import io.varve.objects.MemoryObjectStore;
import io.varve.query.exec.MemoryPool;
import io.varve.rpc.Method;
import io.varve.rpc.Rpc;
import io.varve.schema.ShardRange;
import io.varve.schema.Slots;
import io.varve.schema.TableSchema;
import io.varve.segment.EncodedSegment;
import io.varve.segment.SampleRows;
import io.varve.segment.SegmentWriter;
import io.varve.segment.column.RowBatch;
import io.varve.store.HeapCopies;
import io.varve.store.cache.SegmentCache;
import io.varve.store.env.SlotMeter;
import io.varve.store.env.StoreEnv;
import io.varve.store.scheduler.CoreShares;
import io.varve.store.scheduler.RunQueue;
import io.varve.store.tail.TailBlock;
import io.varve.store.tail.TailMemory;
import io.varve.timeline.Bucket;
import io.varve.timeline.Entry;
import io.varve.timeline.FileRef;
import io.varve.timeline.Node;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.TableView;
import io.varve.timeline.Task;
import io.varve.timeline.TaskCut;
import io.varve.timeline.Timeline;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A replica of a table with one task, whose writer the test plays. */
abstract class ReplicaRig implements Rpc {
  private static final long ROOMY = 1 << 30;
  static final long ORIGIN = 7;
  private static final Task TASK = new Task(3, "log", 2, List.of(0), false, null);
  private static final Node WRITER = new Node(2, "writer-1", Node.WRITER, "w:1", "w:2", false);

  static final Timeline EPOCH =
      new Timeline(5, ORIGIN + 1, List.of(), List.of(WRITER), List.of(), List.of(), List.of());

  final VirtualLoop loop = new VirtualLoop();
  final TableSchema schema = SampleRows.schema(List.of("key"));
  final RowBatch rows = SampleRows.random(new Random(1), 10, 0);
  final Deque<CompletableFuture<LiveReply>> polls = new ArrayDeque<>();
  final MemoryObjectStore objects =
      new MemoryObjectStore() {
        @Override
        public byte[] get(String key, long offset, int length) {
          if (storageDown || key.equals(failingKey)) {
            throw new VarveException(ErrorCode.UNAVAILABLE, "down");
          }
          reads++;
          return super.get(key, offset, length);
        }
      };
  final TailMemory tailMemory = new TailMemory(32 << 20);
  final TableReplica replica = replica(Slots.ALL);
  final TableView committed = view(List.of(append(Entry.Source.STREAM)), List.of());
  final TableView live =
      view(List.of(), List.of(new Entry(ORIGIN, 1, Entry.Source.STREAM, TASK.id(), null, 0, 0)));
  final CompletableFuture<LiveChunk> packRead = new CompletableFuture<>();
  Consumer<LiveReply> parts = _ -> {};
  final List<String> connected = new ArrayList<>();
  boolean storageDown;
  String failingKey = "";
  int reads;
  private long seq;

  ReplicaRig() {
    var _ = replica.prepare(live, EPOCH);
    answer(0);
  }

  /** Answers the poll that is out, with a chunk of so many rows. */
  void answer(int count) {
    answer(ORIGIN, count, 0);
  }

  /** The same from a writer that has freed some chunks since its last answer. */
  void answer(long origin, int count, int skipped) {
    seq += skipped;
    long freed = skipped > 0 ? seq : 0;
    LiveChunk chunk = chunk(++seq, origin, count);
    polls.remove().complete(new LiveReply(LiveApi.FROM_START, seq, false, freed, List.of(chunk)));
    loop.run(1);
  }

  LiveChunk chunk(long number, long origin, int count) {
    int[] size = {count};
    return new LiveChunk(number, new long[] {origin}, size, size, rows.slice(0, count));
  }

  Entry append(Entry.Source source) {
    return append(source, rows);
  }

  Entry append(Entry.Source source, RowBatch appended) {
    EncodedSegment encoded = SegmentWriter.write(schema, appended);
    FileRef file = new FileRef("data/2-1", 0, encoded.bytes().length);
    objects.put(file.key(), encoded.bytes());
    var stored = new StoredSegment(file, encoded.summary());
    return new Entry(ORIGIN, 1, source, TASK.id(), stored, 5, 5);
  }

  TableView view(List<Entry> entries, List<Entry> pending) {
    List<Bucket> buckets = List.of(new Bucket(0, 1, 0, entries, pending));
    return new TableView(
        1,
        "t",
        schema,
        buckets,
        List.of(),
        List.of(TASK),
        List.of(),
        cuts(pending.isEmpty() ? 1 : 0, 1));
  }

  static List<TaskCut> cuts(long committed, long chunk) {
    return List.of(new TaskCut(TASK.id(), committed, chunk, List.of(0L), false, false));
  }

  final StoreEnv env() {
    var bounds =
        new StoreEnv.Bounds(
            ROOMY,
            ROOMY,
            ROOMY,
            TailBlock.FINAL_ROWS,
            ROOMY,
            new MemoryPool(ROOMY),
            0,
            MergeBacklog.MAX_SEGMENTS);
    return new StoreEnv(
        loop,
        this,
        objects,
        () -> true,
        new HeapCopies(objects),
        loop,
        new SegmentCache.Fetchers(loop, Long.MAX_VALUE),
        loop,
        new CoreShares(loop, new RunQueue(loop, loop, 1, 0)),
        1,
        LivePace.USUAL,
        new SlotMeter(),
        Suspects.none(),
        bounds);
  }

  final TableReplica replica(long slots) {
    StoreEnv env = env();
    var cache = new SegmentCache(env.copies(), loop, loop, ROOMY);
    var storage = new StorageReads(env, () -> true, () -> {});
    var context =
        new ReplicaContext(
            env,
            cache,
            tailMemory,
            storage,
            new PushedPacks(env),
            new Intake(new SlotMeter()),
            new MergeBacklog(),
            0,
            () -> {});
    return new TableReplica(
        context, new FollowedShards(schema.keyColumn(), ShardRange.whole(slots)));
  }

  @Override
  public void connect(String to, Method<?, ?> method) {
    connected.add(to);
  }

  @Override
  @SuppressWarnings("unchecked") // Only polls have parts.
  public <Q, R> CompletableFuture<R> call(
      String to, Method<Q, R> method, Q ask, Duration wait, Consumer<R> onPart) {
    parts = (Consumer<LiveReply>) onPart;
    return call(to, method, ask, wait);
  }

  @Override
  @SuppressWarnings("unchecked") // A replica calls nothing else.
  public <Q, R> CompletableFuture<R> call(String to, Method<Q, R> method, Q ask, Duration wait) {
    if (method.equals(LiveApi.READ_PACK)) {
      return (CompletableFuture<R>) packRead;
    }
    polls.add(new CompletableFuture<>());
    return (CompletableFuture<R>) polls.getLast();
  }
}
