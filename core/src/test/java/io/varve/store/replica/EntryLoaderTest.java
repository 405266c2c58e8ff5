package io.varve.store.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.base.VirtualLoop;
import io.varve.cluster.LiveApi;
import io.varve.cluster.LiveApi.LiveReply;
import io.varve.cluster.LiveChunk;
import io.varve.cluster.LivePace;
import io.varve.objects.MemoryObjectStore;
import io.varve.query.exec.MemoryPool;
import io.varve.rpc.Method;
import io.varve.rpc.Rpc;
import io.varve.schema.ShardRange;
import io.varve.schema.Slots;
import io.varve.schema.TableSchema;
import io.varve.segment.EncodedSegment;
import io.varve.segment.RowBatch;
import io.varve.segment.SampleRows;
import io.varve.segment.SegmentWriter;
import io.varve.store.HeapCopies;
import io.varve.store.cache.SegmentCache;
import io.varve.store.env.SlotMeter;
import io.varve.store.env.Surroundings;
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
import io.varve.timeline.Timeline;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A store reads an append's object only if the rows will not come from its writer. */
class EntryLoaderTest implements Rpc {
  private static final long ROOMY = 1 << 30;
  private static final long ORIGIN = 7;
  private static final Task TASK = new Task(3, "log", 2, List.of(0), false, null);
  private static final Node WRITER = new Node(2, "writer-1", Node.WRITER, "w:1", "w:2", false);

  private static final Timeline EPOCH =
      new Timeline(5, ORIGIN + 1, List.of(), List.of(WRITER), List.of(), List.of(), List.of());

  private final VirtualLoop loop = new VirtualLoop();
  private final TableSchema schema = SampleRows.schema(List.of("key"));
  private final RowBatch rows = SampleRows.random(new Random(1), 10, 0);
  private final Deque<CompletableFuture<LiveReply>> polls = new ArrayDeque<>();
  private final MemoryObjectStore objects =
      new MemoryObjectStore() {
        @Override
        public byte[] get(String key, long offset, int length) {
          if (storageDown) {
            throw new VarveException(ErrorCode.UNAVAILABLE, "down");
          }
          reads++;
          return super.get(key, offset, length);
        }
      };
  private final TableReplica replica = replica();
  private final TableView committed = view(List.of(append(Entry.Source.STREAM)), List.of());
  private final CompletableFuture<LiveChunk> packRead = new CompletableFuture<>();
  private boolean storageDown;
  private int reads;
  private long seq;

  EntryLoaderTest() {
    Entry pending = new Entry(ORIGIN, 1, Entry.Source.STREAM, TASK.id(), null, 0, 0);
    TableView live = view(List.of(), List.of(pending));
    var _ = replica.prepare(live, EPOCH);
    answer(0);
  }

  @Test
  void lateChunksAreWaitedFor() {
    CompletableFuture<?> loading = replica.prepare(committed, EPOCH);
    loop.run(600);
    answer(4);
    loop.run(600);
    assertThat(loading).isNotDone();

    answer(6);

    assertThat(loading).isCompleted();
    assertThat(reads).isZero();
    assertThat(freshRows()).isEqualTo(10);
  }

  @Test
  void aSilentWriterIsNotWaitedForLong() {
    CompletableFuture<?> loading = replica.prepare(committed, EPOCH);
    loop.run(LivePace.USUAL.overdue().toMillis());
    assertReadFromItsObject(loading);
  }

  @Test
  void aDeadWriterIsNotWaitedFor() {
    CompletableFuture<?> loading = replica.prepare(committed, EPOCH);
    polls.remove().completeExceptionally(new IllegalStateException("connection reset"));
    loop.run(1);
    assertReadFromItsObject(loading);
  }

  @Test
  void chunksThatALaterPollDoesNotBringWillNeverCome() {
    CompletableFuture<?> loading = replica.prepare(committed, EPOCH);
    answer(0);
    answer(4);
    assertReadFromItsObject(loading);
  }

  @Test
  void pushedRowsComeFromTheirWriter() {
    TableView pushed = view(List.of(append(Entry.Source.PUSH)), List.of());
    CompletableFuture<?> loading = replica.prepare(pushed, EPOCH);
    int[] size = {rows.rows()};
    packRead.complete(new LiveChunk(0, new long[] {0}, size, size, rows));
    loop.run(1);

    assertThat(loading).isCompleted();
    assertThat(reads).isZero();
    assertThat(freshRows(pushed)).isEqualTo(10);
  }

  @Test
  void pushedRowsThatTheirWriterHasFreedComeFromTheirObject() {
    TableView pushed = view(List.of(append(Entry.Source.PUSH)), List.of());
    CompletableFuture<?> loading = replica.prepare(pushed, EPOCH);
    packRead.completeExceptionally(new VarveException(ErrorCode.NOT_FOUND, "freed"));
    loop.run(1);

    assertThat(loading).isCompleted();
    assertThat(freshRows(pushed)).isEqualTo(10);
  }

  @Test
  void anEpochWaitsForStorageThatIsDown() {
    storageDown = true;
    CompletableFuture<?> loading = replica.prepare(committed, EPOCH);
    loop.run(60_000);
    assertThat(loading).isNotDone();

    storageDown = false;
    loop.run(1_000);
    assertThat(loading).isCompleted();
    assertThat(freshRows()).isEqualTo(10);
  }

  @Test
  void anEpochDoesNotWaitForAnObjectThatIsGone() {
    objects.delete("data/2-1");
    CompletableFuture<?> loading = replica.prepare(committed, EPOCH);
    loop.run(LivePace.USUAL.overdue().toMillis());
    assertThat(loading).isCompleted();
  }

  private void assertReadFromItsObject(CompletableFuture<?> loading) {
    assertThat(loading).isCompleted();
    assertThat(reads).isOne();
    assertThat(freshRows()).isEqualTo(10);
  }

  private int freshRows() {
    return freshRows(committed);
  }

  private int freshRows(TableView table) {
    return replica.publish(table, 5, ORIGIN + 1).tail().stream()
        .mapToInt(slice -> slice.block().size())
        .sum();
  }

  /** Answers the poll that is out, with a chunk of so many rows. */
  private void answer(int count) {
    int[] size = {count};
    var chunk = new LiveChunk(++seq, new long[] {ORIGIN}, size, size, rows.slice(0, count));
    polls.remove().complete(new LiveReply(seq, false, 0, 0, List.of(chunk)));
    loop.run(1);
  }

  private Entry append(Entry.Source source) {
    EncodedSegment encoded = SegmentWriter.write(schema, rows);
    FileRef file = new FileRef("data/2-1", 0, encoded.bytes().length);
    objects.put(file.key(), encoded.bytes());
    var stored = new StoredSegment(file, encoded.summary());
    return new Entry(ORIGIN, 1, source, TASK.id(), stored, 5, 5);
  }

  private TableView view(List<Entry> entries, List<Entry> pending) {
    List<Bucket> buckets = List.of(new Bucket(0, 1, 0, entries, pending));
    return new TableView(1, "t", schema, buckets, List.of(), List.of(TASK), List.of());
  }

  private TableReplica replica() {
    HeapCopies copies = new HeapCopies(objects);
    var bounds =
        new Surroundings.Bounds(
            ROOMY, ROOMY, TailBlock.FINAL_ROWS, ROOMY, new MemoryPool(ROOMY), 0);
    var around =
        new Surroundings(
            loop,
            this,
            objects,
            copies,
            loop,
            loop,
            new RunQueue(loop, loop, 1, 0),
            1,
            LivePace.USUAL,
            new SlotMeter(),
            bounds);
    var cache = new SegmentCache(copies, loop, loop, ROOMY);
    var storage = new StorageReads(around, () -> true, () -> {});
    var context =
        new ReplicaContext(
            around,
            cache,
            new TailMemory(ROOMY),
            storage,
            () -> false,
            () -> 0,
            () -> false,
            new Intake(new SlotMeter()),
            () -> {});
    return new TableReplica(context, new Share(schema.keyColumn(), ShardRange.whole(Slots.ALL)));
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
