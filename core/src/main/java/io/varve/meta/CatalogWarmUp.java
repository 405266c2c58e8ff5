package io.varve.meta;

import io.varve.base.Interval;
import io.varve.base.Mappers;
import io.varve.schema.Column;
import io.varve.schema.Granularity;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import io.varve.segment.SegmentSummary;
import io.varve.timeline.FileRef;
import io.varve.timeline.Node;
import io.varve.timeline.ObjectKeys;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.StreamSpec;
import io.varve.timeline.Task;
import io.varve.timeline.catalog.Catalog;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Runs rare and large commands on a catalog that is then thrown away. Every commit waits while one
 * is applied, and most of that time would go to loading, linking and interpreting its code.
 */
final class CatalogWarmUp {
  private static final int ROUNDS = 12;
  private static final int BUCKETS = 256;
  private static final int ALLOCATIONS = 8 * BUCKETS;
  private static final String TABLE = "rehearsal";
  private static final long HOUR = Granularity.HOUR.millis();

  private final Catalog catalog = new Catalog();
  private long counter;

  private CatalogWarmUp() {}

  /** Fails if the catalog refuses a step. */
  static void run() {
    CatalogWarmUp rehearsal = new CatalogWarmUp();
    long writer = rehearsal.createStream();
    for (int round = 0; round < ROUNDS; round++) {
      rehearsal.allocate();
      rehearsal.replace(writer);
      long successor = rehearsal.openWriter();
      rehearsal.done(new Command.CloseSession(writer));
      writer = successor;
    }
  }

  private long createStream() {
    long writer = openWriter();
    TimeSpec time = new TimeSpec("time", TimeSpec.Format.MILLIS);
    var schema =
        new TableSchema(time, List.of(Column.TIME), Granularity.HOUR, List.of(), List.of(), null);
    done(new Command.PutTable(++counter, TABLE, schema));
    Map<String, String> consumer = Map.of("bootstrap.servers", "none");
    var spec = new StreamSpec(TABLE, consumer, "json", 1, StreamSpec.StartAt.EARLIEST);
    done(new Command.PutStream(++counter, TABLE, TABLE, spec));
    apply(new Command.StartTask(task().id(), TABLE, List.of(new Command.OffsetRange(0, 0))));
    return writer;
  }

  private long openWriter() {
    return done(new Command.OpenSession(++counter, "writer-" + counter, Node.WRITER, "", ""));
  }

  private Task task() {
    return catalog.timeline().requireTable(TABLE).tasks().getFirst();
  }

  private void allocate() {
    List<Long> buckets =
        LongStream.range(0, ALLOCATIONS).mapToObj(n -> n % BUCKETS * HOUR).toList();
    apply(new Command.Allocate(task().id(), 1, buckets)).expect(Outcome.Allocated.class);
  }

  private void replace(long session) {
    Interval all = new Interval(0, BUCKETS * HOUR);
    long lock = done(new Command.LockReplace(++counter, TABLE, all, null, Duration.ofMinutes(1)));
    var carried = new Command.Batch(null, 0, 0, segments(session, BUCKETS / 2));
    long table = catalog.timeline().requireTable(TABLE).id();
    apply(new Command.Push(++counter, TABLE, table, List.of(carried))).expect(Outcome.Each.class);
    apply(new Command.StagePart(lock, 0, segments(session, BUCKETS))).expect(Outcome.Staged.class);
    done(new Command.CommitReplace(lock, 1));
  }

  private List<StoredSegment> segments(long session, int buckets) {
    FileRef file = new FileRef(ObjectKeys.of(session, ++counter), 0, 1);
    return LongStream.range(0, buckets)
        .mapToObj(n -> new SegmentSummary(1, n * HOUR, n * HOUR, -1, -1, 0, new byte[0]))
        .map(summary -> new StoredSegment(file, summary))
        .toList();
  }

  private long done(Command command) {
    return apply(command).expect(Outcome.Done.class).commit();
  }

  private Outcome apply(Command command) {
    byte[] encoded = Mappers.BINARY.writerFor(Command.class).writeValueAsBytes(command);
    Catalog.Applied applied = catalog.apply(0, List.of(CatalogMachine.decode(encoded)));
    var _ = applied.delta().encode();
    return applied.outcomes().getFirst();
  }
}
