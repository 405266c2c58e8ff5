package io.varve.bench.meta;

import static io.varve.bench.meta.MetaUser.HOUR;
import static io.varve.bench.meta.MetaUser.SCHEMA;
import static io.varve.bench.meta.MetaUser.TABLE;
import static io.varve.bench.meta.MetaUser.request;

import io.varve.base.Interval;
import io.varve.schema.Slots;
import io.varve.segment.RollupFile;
import io.varve.segment.SegmentSummary;
import io.varve.segment.rollup.Rollup;
import io.varve.timeline.FileRef;
import io.varve.timeline.StoredRollup;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Commits days of about 1.08 billion rows an hour, with their rollups. Each segment has an object
 * name of its own, and random sizes, times, key ranges, sums and checksum, so that it packs no
 * better than a real one.
 */
final class LongHistory {
  static final int HOURS_A_DAY = 24;

  private static final int RUNS_AN_HOUR = 5;
  private static final int SEGMENTS_A_RUN = 4 * Slots.COUNT;
  private static final int DAYS_AT_ONCE = 16;
  private static final List<StoredRollup.Shape> SHAPES =
      IntStream.of(2, 3, 4)
          .mapToObj(column -> new StoredRollup.Shape(HOUR, List.of(1, 0, column), List.of()))
          .toList();

  private final MetaUser user;
  private final long table;
  private final @Nullable Path objects;
  private final LongAdder segments = new LongAdder();
  private final LongAdder rollupFiles = new LongAdder();

  /** If the folder of object storage is given, each file is made there, with no bytes. */
  LongHistory(MetaUser user, long table, @Nullable Path objects) {
    this.objects = objects;
    this.user = user;
    this.table = table;
  }

  void load(int days) {
    IntStream.range(0, days)
        .boxed()
        .gather(Gatherers.mapConcurrent(DAYS_AT_ONCE, this::loadDay))
        .forEach(_ -> {});
  }

  private long loadDay(int day) {
    long first = (long) day * HOURS_A_DAY;
    long rows = LongStream.range(first, first + HOURS_A_DAY).map(this::loadHour).sum();
    rollUp(new Interval(first * HOUR, (first + HOURS_A_DAY) * HOUR), rows);
    return rows;
  }

  private long loadHour(long hour) {
    Interval span = new Interval(hour * HOUR, (hour + 1) * HOUR);
    long rows = 0;
    for (int run = 0; run < RUNS_AN_HOUR; run++) {
      List<StoredSegment> all =
          IntStream.range(0, SEGMENTS_A_RUN)
              .mapToObj(i ->
                  segment(
                      span,
                      i * Slots.COUNT / SEGMENTS_A_RUN,
                      ThreadLocalRandom.current().nextLong(1, 1_700_000),
                      0))
              .toList();
      var push =
          new Command.Push(request(), TABLE, table, List.of(new Command.Batch(null, 0, 0, all)));
      user.meta()
          .submit(push, Outcome.Each.class)
          .join()
          .outcomes()
          .getFirst()
          .expect(Outcome.Pushed.class);
      rows += all.stream().mapToLong(each -> each.summary().rows()).sum();
      segments.add(all.size());
    }
    rollUp(span, rows);
    return rows;
  }

  private void rollUp(Interval span, long rows) {
    long cut = user.run(new Command.BeginRollup(request(), TABLE, user.awaitSession(), span, 0));
    List<StoredRollup.Layer> layers =
        SHAPES.stream().map(shape -> layer(shape, span, rows)).toList();
    user.run(new Command.StageRollup(request(), cut, layers));
    user.run(new Command.CommitRollup(request(), TABLE, cut, SHAPES));
    rollupFiles.add((long) SHAPES.size() * Slots.COUNT);
  }

  private StoredRollup.Layer layer(StoredRollup.Shape shape, Interval span, long rows) {
    int counts = RollupFile.columnOf(shape.inSlots(Slots.ALL), Rollup.ROW_COUNT);
    return new StoredRollup.Layer(
        shape,
        IntStream.range(0, Slots.COUNT)
            .mapToObj(slot -> segment(span, slot, (rows + slot) / Slots.COUNT, counts))
            .toList());
  }

  /** The column {@code counts} adds up to its rows. */
  private StoredSegment segment(Interval span, int slot, long rows, int counts) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    int width = SCHEMA.columns().size();
    long[] sums = random.longs(width, 0, 1L << 40).toArray();
    sums[counts] = rows;
    long first = random.nextLong(span.start(), span.end());
    var summary =
        new SegmentSummary(
            rows,
            first,
            random.nextLong(first, span.end()),
            SCHEMA.keyColumn(),
            Slots.only(slot),
            SegmentSummary.layoutOf(SCHEMA),
            LongStream.generate(() -> rows).limit(width).toArray(),
            sums);
    return new StoredSegment(
        file(), summary.withRanges(random.nextInt(), random.nextInt(1, 1 << 17)));
  }

  private FileRef file() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    String key = user.meta().session().nextObjectKey();
    try {
      long length =
          objects == null
              ? random.nextLong(1, 1 << 25)
              : Files.size(Files.createFile(objects.resolve(key)));
      return new FileRef(key, 0, length, random.nextInt());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public String toString() {
    return "%,d segments and %,d files of rollups".formatted(segments.sum(), rollupFiles.sum());
  }
}
