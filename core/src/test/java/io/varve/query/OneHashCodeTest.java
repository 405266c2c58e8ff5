package io.varve.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.query.exec.kernel.StringPool;
import io.varve.query.rows.KeyIndex;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import io.varve.segment.EncodedSegment;
import io.varve.segment.IdentitySearch;
import io.varve.segment.SampleRows;
import io.varve.segment.SegmentWriter;
import io.varve.segment.column.Dictionary;
import io.varve.segment.column.Identities;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.RowBatchBuilder;
import java.lang.management.ManagementFactory;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** "Aa" and "BB" have the same hash code, and so have all strings of equally many of them. */
final class OneHashCodeTest {
  private static final int STRINGS = 1 << 15;

  private static final TableSchema SCHEMA =
      new TableSchema(
              new TimeSpec("ts", TimeSpec.Format.MILLIS),
              List.of(
                  Column.TIME,
                  new Column("key", ColumnType.LONG),
                  new Column("id", ColumnType.STRING)),
              Granularity.HOUR,
              List.of("key"),
              List.of(),
              null)
          .uniqueBy(List.of("id"));

  /** Prepares work on distinct strings. The work checks its own results. */
  interface Use extends Function<List<String>, Runnable> {}

  static Stream<Named<Use>> uses() {
    return Stream.of(
        Named.of("a batch", OneHashCodeTest::collecting),
        Named.of("a scan's pool", OneHashCodeTest::pooling),
        Named.of("a join's index", OneHashCodeTest::joining),
        Named.of("a seal's own repeats", OneHashCodeTest::sifting),
        Named.of("a seal's search", OneHashCodeTest::searching),
        Named.of("writing a segment", OneHashCodeTest::writing));
  }

  @ParameterizedTest
  @MethodSource("uses")
  void theyCostLittleMoreThanOtherStrings(Use use) {
    assertCostsUnder(10, use);
  }

  @Test
  void aSegmentsDictionaryFindsThemInLessThanQuadraticTime() {
    assertCostsUnder(60, OneHashCodeTest::lookingUp);
  }

  /** Quadratic work takes 100 to 1,400 times as long. */
  private static void assertCostsUnder(int times, Use use) {
    Runnable alike = use.apply(stringsOf("BB"));
    Runnable ordinary = use.apply(stringsOf("Bz"));
    // Both get the same time to be compiled.
    long least = Long.MAX_VALUE;
    long usual = Long.MAX_VALUE;
    for (int round = 0; round < 4; round++) {
      least = Math.min(least, cpuNanosOf(alike));
      usual = Math.min(usual, cpuNanosOf(ordinary));
    }
    assertThat(least).as("time for one hash code").isLessThan(times * usual);
  }

  private static Runnable collecting(List<String> strings) {
    return () -> {
      var rows = new RowBatchBuilder(List.of(ColumnType.STRING));
      for (String each : strings) {
        rows.putString(0, each.toCharArray(), 0, each.length());
        rows.endRow();
        rows.putString(0, each);
        rows.endRow();
      }
      RowBatch built = rows.build();
      check(i -> built.get(0, 2 * i) == i && built.get(0, 2 * i + 1) == i);
    };
  }

  private static Runnable pooling(List<String> strings) {
    return () -> {
      var pool = new StringPool();
      check(i -> pool.idOf(strings.get(i)) == i);
      check(i -> pool.idOf(strings.get(i)) == i);
    };
  }

  private static Runnable joining(List<String> strings) {
    var builder = new RowBatchBuilder(List.of(ColumnType.STRING));
    for (String each : strings) {
      builder.putString(0, each);
      builder.endRow();
    }
    RowBatch rows = builder.build();
    return () -> {
      var index = new KeyIndex(rows, 1);
      int[] found = index.findAll(rows);
      check(i -> found[i] == i);
    };
  }

  private static Runnable sifting(List<String> strings) {
    RowBatch twice = RowBatch.concat(List.of(rowsOf(strings), rowsOf(strings)));
    return () -> {
      BitSet repeats = Identities.of(twice).repeats();
      check(i -> !repeats.get(i) && repeats.get(STRINGS + i));
    };
  }

  private static Runnable searching(List<String> strings) {
    EncodedSegment half = SegmentWriter.write(SCHEMA, rowsOf(strings.subList(0, STRINGS / 2)));
    RowBatch sought = rowsOf(strings);
    return () -> {
      BitSet found = new BitSet();
      var _ =
          new IdentitySearch(sought, SCHEMA.identityColumns())
              .find(SampleRows.open(half), half.summary().cells(), found);
      check(i -> found.get(i) == i < STRINGS / 2);
    };
  }

  private static Runnable writing(List<String> strings) {
    RowBatch rows = rowsOf(strings);
    return () -> assertThat(SegmentWriter.write(SCHEMA, rows).summary().rows()).isEqualTo(STRINGS);
  }

  private static Runnable lookingUp(List<String> strings) {
    List<String> even = IntStream.range(0, STRINGS / 2).mapToObj(i -> strings.get(2 * i)).toList();
    Dictionary stored =
        SampleRows.open(SegmentWriter.write(SCHEMA, rowsOf(even))).raw().dictionary(2);
    return () -> check(i -> stored.codeOf(strings.get(i)) == (i % 2 == 0 ? i / 2 : -1));
  }

  private static void check(IntPredicate holds) {
    assertThat(IntStream.range(0, STRINGS).filter(holds.negate()).findFirst()).isEmpty();
  }

  /** All have one key and one time, which are equal, so they may stand in either order. */
  private static RowBatch rowsOf(List<String> ids) {
    var rows = new RowBatchBuilder(SCHEMA.types());
    for (String id : ids) {
      rows.putLong(0, 0);
      rows.putLong(1, 0);
      rows.putString(2, id);
      rows.endRow();
    }
    return rows.build();
  }

  /** In their order. */
  private static List<String> stringsOf(String one) {
    return IntStream.range(STRINGS, 2 * STRINGS)
        .mapToObj(i -> Integer.toBinaryString(i).replace("0", "Aa").replace("1", one))
        .toList();
  }

  private static long cpuNanosOf(Runnable work) {
    long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    work.run();
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
  }
}
