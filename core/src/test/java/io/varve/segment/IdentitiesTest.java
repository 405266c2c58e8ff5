package io.varve.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import io.varve.segment.column.BlockView;
import io.varve.segment.column.Identities;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.RowBatchBuilder;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Slices and searches against sets of values, on segments large enough to have many zones. */
final class IdentitiesTest {
  @ParameterizedTest
  @CsvSource({"LONG, LONG, 1", "STRING, LONG, 1000", "LONG, STRING, 1200000", "STRING, STRING, 7"})
  void theyFindExactlyTheRepeats(ColumnType key, ColumnType id, long grain) {
    TableSchema schema = schema(key, id);
    var random = new SplittableRandom(grain);
    List<EncodedSegment> files =
        IntStream.of(1, 50, 3_000, 60_000)
            .mapToObj(rows -> draw(schema, rows, grain, random))
            .toList();
    List<Segment> segments = files.stream().map(IdentitiesTest::open).toList();

    var slices = new IdentitySlices(schema, segments, 2_000, 1_000);
    for (IdentitySlices.Slice slice : slices.slices()) {
      IdentitySlices.Rows rows = slices.read(slice);
      assertThat(rows.identities().rows()).isLessThan(3_000);
      rows.lose(Identities.of(rows.identities()).repeats());
    }
    Set<List<Object>> seen = new HashSet<>();
    for (int input = 0; input < segments.size(); input++) {
      assertThat(slices.losersOf(input))
          .isEqualTo(rowsWhere(identitiesOf(schema, segments.get(input)), row -> !seen.add(row)));
    }

    for (Segment asked : segments) {
      RowBatch sought = identitiesOf(schema, asked);
      var search = new IdentitySearch(sought, schema.identityColumns());
      for (EncodedSegment file : files) {
        Set<List<Object>> held = new HashSet<>();
        rowsWhere(identitiesOf(schema, open(file)), held::add);
        BitSet found = new BitSet();
        boolean any = search.find(open(file), file.summary().cells(), found);
        assertThat(found).isEqualTo(rowsWhere(sought, held::contains));
        assertThat(any).isEqualTo(!found.isEmpty());
      }
    }
  }

  private static TableSchema schema(ColumnType key, ColumnType id) {
    List<Column> columns = List.of(Column.TIME, new Column("id", id), new Column("key", key));
    return new TableSchema(
            new TimeSpec("ts", TimeSpec.Format.MILLIS),
            columns,
            Granularity.HOUR,
            List.of("key"),
            List.of(),
            null)
        .uniqueBy(List.of("id"));
  }

  /** Events from a pool of 100,000. Half have one key, and strings come in pairs with one hash. */
  private static EncodedSegment draw(
      TableSchema schema, int rows, long grain, SplittableRandom random) {
    var builder = new RowBatchBuilder(schema.types());
    for (int row = 0; row < rows; row++) {
      int number = random.nextInt(100_000);
      var event = new SplittableRandom(number / 2);
      builder.putLong(0, event.nextLong(3_600_000 / grain) * grain - 3_600_000);
      put(builder, 1, 2 * event.nextLong(-20_000, 20_000) + number % 2);
      put(builder, 2, event.nextBoolean() ? 0 : event.nextLong(-300, 300));
      builder.endRow();
    }
    return SegmentWriter.write(schema, builder.build());
  }

  private static void put(RowBatchBuilder builder, int column, long value) {
    if (builder.types().get(column) == ColumnType.STRING) {
      builder.putString(column, (value >> 1) + ((value & 1) == 0 ? "Aa" : "BB"));
    } else {
      builder.putLong(column, value);
    }
  }

  private static Segment open(EncodedSegment file) {
    return Segment.open(MemorySegment.ofArray(file.bytes()));
  }

  private static RowBatch identitiesOf(TableSchema schema, Segment segment) {
    return RowBatch.concat(List.of(BlockView.of(segment.raw()).project(schema.identityColumns())));
  }

  private static BitSet rowsWhere(RowBatch rows, Predicate<List<Object>> test) {
    BitSet passed = new BitSet();
    for (int row = 0; row < rows.rows(); row++) {
      passed.set(
          row,
          test.test(Arrays.asList(rows.value(0, row), rows.value(1, row), rows.value(2, row))));
    }
    return passed;
  }
}
