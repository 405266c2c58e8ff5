package io.varve.query.exec;

import static io.varve.segment.SampleRows.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.varve.base.Interval;
import io.varve.query.exec.kernel.Vocabulary;
import io.varve.query.exec.read.Span;
import io.varve.query.plan.Aggregate;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Params;
import io.varve.query.plan.Select;
import io.varve.query.sql.expr.Stages;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.Projection;
import io.varve.schema.Slots;
import io.varve.schema.TableSchema;
import io.varve.segment.IndexedSegment;
import io.varve.segment.RolledBatch;
import io.varve.segment.RowSet;
import io.varve.segment.SampleRows;
import io.varve.segment.Segment;
import io.varve.segment.SegmentWriter;
import io.varve.segment.TimeIndex;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.RowBatchBuilder;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Random stages over segments of mixed layouts and a tail, divided among scans as a cluster would,
 * must give exactly what one plain scan of the same rows gives. {@code -Dseeds=N} runs more.
 */
class FastPathsTest {
  private static final int HOURS = 5;
  private static final int QUERIES = 150;
  private static final int OLD_WIDTH = 4;

  /** The clocks of New York or of Lord Howe change within a few hours of each of these. */
  private static final List<String> STARTS =
      List.of(
          "2026-11-01T03:00:00Z",
          "2026-03-08T04:00:00Z",
          "2026-04-04T13:00:00Z",
          "2026-10-03T14:00:00Z",
          "1969-12-31T21:00:00Z");

  private final List<Segment> segments = new ArrayList<>();
  private final List<Tail> tails = new ArrayList<>();
  private final List<RowBatch> truth = new ArrayList<>();
  private final Vocabulary vocabulary =
      new Vocabulary(1, new Vocabulary.Translations(1 << 20), () -> true);

  private record Tail(RowBatch rows, @Nullable RolledBatch rolled, int[] tags, boolean[] visible) {
    void addTo(Scan scan) {
      if (rolled == null) {
        scan.add(rows, tags, visible);
      } else {
        scan.add(rolled, tags, visible);
      }
    }
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 10));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyFastPathGivesThePlainAnswer(int seed) {
    Random random = new Random(seed);
    long start = Instant.parse(STARTS.get(seed % STARTS.size())).toEpochMilli();
    for (int i = 0; i < 2 * HOURS; i++) {
      addSegment(random, start + i / 2 * HOUR);
    }
    addMixedTail(random, start);
    addRolledTail(random, start + (HOURS - 1) * HOUR, true);
    addRolledTail(random, start + random.nextInt(HOURS) * HOUR, random.nextBoolean());
    RowBatch all = RowBatch.concat(truth);
    RandomQueries queries = new RandomQueries(random, start, start + HOURS * HOUR);
    long projectionRows = 0;
    for (int i = 0; i < QUERIES; i++) {
      Select select = queries.next();
      CompiledSelect stage = Plans.compile(select);
      RowBatch plain = stage.run(Params.NONE, Limits.NONE.withoutFastPaths(), all);
      Scan router = scatter(stage, random);
      assertThat(SampleRows.cells(router.finish()))
          .as("seed %d, query %d: %s", seed, i, select)
          .isEqualTo(SampleRows.cells(plain));
      projectionRows += router.stats().projectionRows();
    }
    assertThat(projectionRows).isPositive();
    assertThat(vocabulary.size()).isGreaterThan(1);
  }

  /** Earlier releases let jobs store NaN, and x86 makes it with a sign. */
  @ParameterizedTest
  @ValueSource(longs = {0x7ff8000000000000L, 0xfff8000000000000L})
  void aStoredNaNIsTheGreatestValueWhateverItsSign(long bits) {
    TableSchema schema =
        SampleRows.schema(List.of(), new Projection(Granularity.HOUR, List.of(), List.of("real")));
    RowBatchBuilder rows = new RowBatchBuilder(schema.types());
    for (int row = 0; row < 1000; row++) {
      rows.putLong(0, row);
      rows.putLong(3, row == 7 ? bits : Double.doubleToLongBits(row));
      rows.endRow();
    }
    Expr real = new Expr.ColumnRef(3, ColumnType.DOUBLE);
    List<Aggregate> extremes =
        List.of(Aggregate.of(Aggregate.Kind.MIN, real), Aggregate.of(Aggregate.Kind.MAX, real));
    Scan scan =
        Plans.compile(Stages.group(null, List.of(), extremes)).open(Params.NONE, Limits.NONE);

    scan.add(SampleRows.open(SegmentWriter.write(schema, rows.build())));

    assertThat(SampleRows.cells(scan.finish())).containsExactly(List.of(0.0, Double.NaN));
  }

  private void addSegment(Random random, long hour) {
    RowBatch rows =
        SampleRows.random(random, List.of(2, 300, 6000, 6000).get(random.nextInt(4)), hour);
    if (random.nextInt(3) == 0) {
      long from = rows.get(0, 0);
      RowBatch whole = rows;
      rows = only(rows, row -> Math.abs(whole.get(0, row) - from) < HOUR / 6);
    }
    TableSchema schema = layout(random);
    if (random.nextInt(6) == 0) {
      rows =
          RowBatch.of(rows.rows(), IntStream.range(0, OLD_WIDTH).mapToObj(rows::column).toList());
      schema =
          new TableSchema(
              schema.time(),
              schema.columns().subList(0, OLD_WIDTH),
              schema.segmentGranularity(),
              List.of("key"),
              List.of(new Projection(Granularity.HOUR, List.of("key", "text"), List.of("real"))),
              null);
    }
    truth.add(rows);
    segments.add(SampleRows.open(SegmentWriter.write(schema, rows)));
  }

  private static TableSchema layout(Random random) {
    List<List<String>> orders =
        List.of(
            List.of("key"),
            List.of("key"),
            List.of("key", "text"),
            List.of("text", "key"),
            List.of("flag"),
            List.of("real"),
            List.of());
    List<String> measures = List.of("amount", "real", "wide");
    return SampleRows.schema(
        orders.get(random.nextInt(orders.size())),
        new Projection(
            Granularity.MINUTE, List.of(random.nextBoolean() ? "key" : "text"), measures),
        new Projection(Granularity.FIFTEEN_MINUTE, List.of("flag", "key"), List.of("amount")),
        new Projection(Granularity.HOUR, List.of("key", "text", "flag"), measures),
        new Projection(Granularity.HOUR, List.of("real", "flag"), List.of("amount", "key")));
  }

  private void addMixedTail(Random random, long start) {
    RowBatch rows =
        RowBatch.concat(
                List.of(
                    SampleRows.random(random, 2000, start + (HOURS - 1) * HOUR),
                    SampleRows.random(random, 200, start + HOUR)))
            .sorted(layout(random));
    addTail(random, rows, null, random.nextBoolean());
  }

  private void addRolledTail(Random random, long hour, boolean allVisible) {
    TableSchema schema = layout(random);
    RowBatch rows = SampleRows.random(random, 4000, hour).sorted(schema);
    addTail(random, rows, new RolledBatch(schema, rows), allVisible);
  }

  private void addTail(
      Random random, RowBatch rows, @Nullable RolledBatch rolled, boolean allVisible) {
    int[] tags = random.ints(rows.rows(), 0, 3).toArray();
    boolean[] visible = {true, allVisible || random.nextBoolean(), allVisible};
    tails.add(new Tail(rows, rolled, tags, visible));
    truth.add(only(rows, row -> visible[tags[row]]));
  }

  private static RowBatch only(RowBatch rows, IntPredicate wanted) {
    return rows.take(IntStream.range(0, rows.rows()).filter(wanted).toArray());
  }

  /** Asks only the stores whose slots the filter can match, and merges their partial results. */
  private Scan scatter(CompiledSelect stage, Random random) {
    int keyColumn = List.of(1, 1, 2, 4).get(random.nextInt(4));
    long first = random.nextBoolean() ? Slots.ALL : random.nextLong();
    boolean whole = (first == Slots.ALL || stage.groupsBy(keyColumn)) && random.nextBoolean();
    Scan router = stage.open(Params.NONE, Limits.NONE);
    for (long held : new long[] {first, ~first}) {
      if ((held & stage.keyFilter(Params.NONE, keyColumn).slotsToRead()) != 0) {
        Scan store = scanStore(stage, keyColumn, held, random);
        ByteBuf wire = Unpooled.buffer();
        if (whole) {
          store.writeWholeGroups(wire);
        } else {
          store.writePartial(wire);
        }
        router.mergePartial(wire);
        assertThat(wire.readableBytes()).isZero();
      }
    }
    return router;
  }

  /** Reads some of a segment's times through an index, and the others without. */
  private static void addThroughIndex(Segment segment, Scan scan, Scan helper, Random random) {
    long from = random.nextLong(segment.minTime() - 9, segment.maxTime() + 9);
    Span times = new Span(from, from + random.nextInt(random.nextBoolean() ? 2_000 : 400_000));
    RowSet indexed = new IndexedSegment(segment, List.of(), new TimeIndex(segment.raw()));
    scan.add(segment, new Span(Long.MIN_VALUE, times.low() - 1), 0, 1);
    scan.add(indexed, times, 0, 2);
    helper.add(indexed, times, 1, 2);
    scan.add(segment, new Span(times.high() + 1, Long.MAX_VALUE), 0, 1);
  }

  private Scan scanStore(CompiledSelect stage, int keyColumn, long slots, Random random) {
    boolean shared = stage.wordColumn() >= 0 && random.nextBoolean();
    Supplier<Scan> scans =
        () ->
            shared
                ? stage.open(Params.NONE, Limits.NONE, vocabulary)
                : stage.open(Params.NONE, Limits.NONE);
    Scan scan = scans.get();
    Scan helper = scans.get();
    scan.restrictTo(keyColumn, slots);
    helper.restrictTo(keyColumn, slots);
    Interval window = stage.timeRange(Params.NONE);
    scan.prefetch(segments);
    for (Segment segment : stage.prefersNewestFirst() ? segments.reversed() : segments) {
      if (!window.overlaps(new Interval(segment.minTime(), segment.maxTime() + 1))) {
        continue;
      }
      if (random.nextInt(4) == 0 && scan.cost(segment) > 0) {
        scan.add(segment, 0, 3);
        helper.add(segment, 1, 3);
        scan.add(segment, 2, 3);
      } else if (random.nextInt(3) == 0) {
        addThroughIndex(segment, scan, helper, random);
      } else {
        scan.add(segment);
      }
    }
    scan.prefetchBlocks(tails.stream().map(Tail::rows).toList());
    tails.forEach(tail -> tail.addTo(scan));
    scan.merge(helper);
    return scan;
  }
}
