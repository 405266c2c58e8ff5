package io.varve.query.exec;

import static io.varve.query.exec.Plans.AMOUNT;
import static io.varve.query.exec.Plans.FLAG;
import static io.varve.query.exec.Plans.KEY;
import static io.varve.query.exec.Plans.TEXT;
import static io.varve.query.exec.Plans.TIME;
import static io.varve.query.exec.Plans.WIDE;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.varve.query.exec.kernel.Vocabulary;
import io.varve.query.plan.Aggregate;
import io.varve.query.plan.Aggregate.Kind;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Params;
import io.varve.query.plan.Select;
import io.varve.query.plan.SortKey;
import io.varve.segment.SampleRows;
import io.varve.segment.Segment;
import io.varve.segment.SegmentWriter;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.RowBatchBuilder;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Groups that are set aside, and large dictionaries, must give what one plain scan gives. */
class ManyGroupsTest {
  private static final int ROWS = 10_000;
  private static final int BATCHES_PER_SEGMENT = 15;

  /** Each has a small dictionary. */
  private static final List<RowBatch> BATCHES =
      IntStream.range(0, 3 * BATCHES_PER_SEGMENT).mapToObj(ManyGroupsTest::rows).toList();

  private static final List<Segment> SEGMENTS =
      BATCHES.stream()
          .gather(Gatherers.windowFixed(BATCHES_PER_SEGMENT))
          .map(RowBatch::concat)
          .map(rows ->
              SampleRows.open(SegmentWriter.write(SampleRows.schema(List.of("flag")), rows)))
          .toList();

  /** The last segment has no nulls, which would turn a top N's filter off. */
  private static RowBatch rows(int seed) {
    Random random = new Random(seed);
    RowBatchBuilder builder = new RowBatchBuilder(Plans.TYPES);
    for (int row = 0; row < ROWS; row++) {
      int word = random.nextInt(200_000);
      builder.putLong(0, row);
      builder.putLong(1, random.nextInt(200_000) * 0x1_2345_6789L);
      builder.putString(2, List.of("", "a", "é", "😀", "\uFFFD").get(word % 5) + word);
      builder.putBoolean(4, random.nextBoolean());
      builder.putLong(5, random.nextInt(100));
      builder.putLong(6, random.nextLong());
      if (seed < 2 * BATCHES_PER_SEGMENT && random.nextInt(20) == 0) {
        builder.putNull(random.nextInt(1, 7));
      }
      builder.endRow();
    }
    return builder.build();
  }

  private static Aggregate distinct(Kind kind, Expr argument) {
    return new Aggregate(kind, argument, true, null, 0);
  }

  private static Select top(Select all, int column, boolean descending) {
    return Plans.page(all, List.of(SortKey.of(all.outputs().get(column), descending)), 3, 40);
  }

  static Stream<Select> groupings() {
    Aggregate count = Aggregate.countRows();
    Aggregate latest = Aggregate.of(Kind.LATEST, TEXT).orderedBy(SortKey.of(TIME, false));
    return Stream.of(
        Plans.grouped(null, List.of(KEY), count, Aggregate.of(Kind.AVG, WIDE), latest),
        Plans.grouped(null, List.of(TEXT, FLAG), Aggregate.of(Kind.SUM, AMOUNT)),
        top(Plans.grouped(null, List.of(TEXT, KEY), count), 2, true),
        top(Plans.grouped(null, List.of(Plans.upper(TEXT)), Aggregate.of(Kind.MAX, TEXT)), 0, true),
        Plans.grouped(null, List.of(KEY), distinct(Kind.COUNT, TEXT), Aggregate.of(Kind.MIN, WIDE)),
        Plans.grouped(null, List.of(AMOUNT), distinct(Kind.COUNT, KEY), distinct(Kind.COUNT, TEXT)),
        Plans.grouped(null, List.of(), distinct(Kind.COUNT, TEXT), count, distinct(Kind.AVG, KEY)));
  }

  @ParameterizedTest
  @MethodSource("groupings")
  void partsGiveThePlainAnswerHoweverTheyTravel(Select select) {
    CompiledSelect stage = Plans.compile(select);
    List<List<Object>> plain = plain(stage);
    Supplier<Scan> own = () -> stage.open(Params.NONE, Limits.NONE);
    Vocabulary words = new Vocabulary(1, new Vocabulary.Translations(1 << 26), () -> true);
    Supplier<Scan> shared =
        stage.wordColumn() < 0 ? own : () -> stage.open(Params.NONE, Limits.NONE, words);

    assertSame(inTwoLanes(own, SEGMENTS, true).finish(), plain);

    Scan router = own.get();
    for (Scan store :
        List.of(
            inTwoLanes(shared, SEGMENTS.subList(0, 2), false),
            scanOf(own, SEGMENTS.subList(2, 3)))) {
      ByteBuf wire = Unpooled.buffer();
      store.writePartial(wire);
      router.mergePartial(wire);
    }
    assertSame(router.finish(), plain);
  }

  private static Scan inTwoLanes(Supplier<Scan> scans, List<Segment> segments, boolean whole) {
    Scan first = scanOf(scans, segments.subList(0, 1));
    first.merge(scanOf(scans, segments.subList(1, segments.size())));
    List<Consumer<Scan>> parts = first.takeParts(whole);
    assertThat(parts).hasSizeGreaterThan(32);
    Scan second = scans.get();
    for (int i = 0; i < parts.size(); i++) {
      parts.get(i).accept(i % 2 == 0 ? first : second);
    }
    second.merge(first);
    return second;
  }

  private static Scan scanOf(Supplier<Scan> scans, List<Segment> segments) {
    Scan scan = scans.get();
    segments.forEach(scan::add);
    return scan;
  }

  @Test
  void memoryFollowsTheGroupsAndNotTheRows() {
    CompiledSelect stage = Plans.compile(Plans.grouped(null, List.of(KEY), Aggregate.countRows()));
    Limits tight =
        new Limits(
            Limits.NO_DEADLINE, 12 << 20, Integer.MAX_VALUE, Integer.MAX_VALUE, () -> false, true);
    for (Limits limits : List.of(tight, Limits.NONE)) {
      Scan scan = stage.open(Params.NONE, limits);
      for (int repeat = 0; repeat < 40; repeat++) {
        scan.add(SEGMENTS.getLast());
      }
      assertThat(scan.heldBytes()).isLessThan(12 << 20);
      assertThat(
              SampleRows.cells(scan.finish()).stream().mapToLong(row -> (long) row.getLast()).sum())
          .isEqualTo(40L * BATCHES_PER_SEGMENT * ROWS);
    }
  }

  static Stream<Select> largeDictionaries() {
    Expr upper = Plans.upper(TEXT);
    Expr some =
        Plans.or(
            Plans.in(TEXT, "5", "a6", "é7", "😀8"),
            Plans.compare(upper, Expr.Compare.Op.EQ, "A11"));
    return Stream.of(
        top(Plans.rows(null, TEXT, KEY), 0, false),
        top(Plans.rows(null, TEXT, KEY), 0, true),
        top(Plans.rows(some, TIME, TEXT), 0, false),
        Plans.grouped(
            new Expr.Compare(Expr.Compare.Op.EQ, TEXT, upper), List.of(), Aggregate.countRows()),
        Plans.grouped(new Expr.Like(TEXT, Plans.literal("%é77%"), null), List.of(TEXT)));
  }

  @ParameterizedTest
  @MethodSource
  void largeDictionaries(Select select) {
    CompiledSelect stage = Plans.compile(select);
    Scan scan = scanOf(() -> stage.open(Params.NONE, Limits.NONE), SEGMENTS.reversed());
    assertSame(scan.finish(), plain(stage));
  }

  private static List<List<Object>> plain(CompiledSelect stage) {
    Scan scan = stage.open(Params.NONE, Limits.NONE.withoutFastPaths());
    BATCHES.forEach(scan::add);
    return SampleRows.cells(scan.finish());
  }

  private static void assertSame(RowBatch found, List<List<Object>> plain) {
    assertThat(plain).isNotEmpty();
    assertThat(SampleRows.cells(found).equals(plain)).as("%d rows", plain.size()).isTrue();
  }
}
