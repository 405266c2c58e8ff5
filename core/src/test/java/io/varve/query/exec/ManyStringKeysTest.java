package io.varve.query.exec;

import static io.varve.query.exec.Plans.TEXT;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.query.plan.Aggregate;
import io.varve.query.plan.Params;
import io.varve.schema.TableSchema;
import io.varve.segment.SampleRows;
import io.varve.segment.SegmentWriter;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.RowBatchBuilder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** More strings than any memo or small table holds, of every length around a word's. */
class ManyStringKeysTest {
  private static final int ROWS = 60_000;

  private final Random random = new Random(1);
  private final Map<Object, Long> expected = new HashMap<>();

  @Test
  void groupsOfSegmentsBatchesAndPartialResultsAddUp() {
    CompiledSelect stage = Plans.compile(Plans.grouped(null, List.of(TEXT), Aggregate.countRows()));
    Scan scan = stage.open(Params.NONE, Limits.NONE);
    Scan other = stage.open(Params.NONE, Limits.NONE);
    for (String key : List.of("text", "key")) {
      TableSchema schema = SampleRows.schema(List.of(key));
      scan.add(SampleRows.open(SegmentWriter.write(schema, rows())));
      other.add(rows());
    }
    scan.merge(other);

    Map<Object, Object> counts =
        SampleRows.cells(scan.finish()).stream()
            .collect(Collectors.toMap(List::getFirst, List::getLast));
    assertThat(counts.equals(expected)).as("the counts of %d strings", expected.size()).isTrue();
  }

  private RowBatch rows() {
    RowBatchBuilder builder = new RowBatchBuilder(Plans.TYPES);
    for (int row = 0; row < ROWS; row++) {
      String text = "é".repeat(random.nextInt(9)) + random.nextInt(5_000) + "\0".repeat(row % 3);
      expected.merge(text, 1L, Long::sum);
      builder.putLong(0, row);
      builder.putString(2, text);
      builder.endRow();
    }
    return builder.build();
  }
}
