package io.varve.writer.env;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.schema.Granularity;
import io.varve.schema.Slots;
import io.varve.segment.EncodedSegment;
import io.varve.segment.SampleRows;
import io.varve.segment.SegmentSummary;
import io.varve.segment.bytes.HeapBudget;
import io.varve.segment.column.RowBatch;
import io.varve.timeline.BulkPushes;
import io.varve.writer.live.BucketedRows;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class SegmentPackTest {
  private final Random random = new Random(1);

  @Test
  void aLargeBucketIsDividedIntoPartsThatNeedNoMerge() {
    RowBatch rows =
        RowBatch.concat(
            List.of(
                SampleRows.random(random, 9_000, 0),
                SampleRows.random(random, 40_000, SampleRows.HOUR)));

    List<SegmentSummary> segments =
        SegmentPack.encode(
                SampleRows.schema(List.of("key")),
                BucketedRows.of(rows, Granularity.HOUR),
                4,
                HeapBudget.unlimited())
            .stream()
            .map(EncodedSegment::summary)
            .toList();

    assertThat(segments)
        .extracting(each -> BulkPushes.isBulk(each.rows(), each.slots()))
        .containsExactly(false, true, true, true, true);
    assertThat(segments.subList(1, 5))
        .extracting(each -> Slots.wholeGroups(each.slots(), 4))
        .containsExactly(0xffffL, 0xffffL << 16, 0xffffL << 32, 0xffffL << 48);
    assertThat(segments.stream().mapToLong(SegmentSummary::rows).sum()).isEqualTo(49_000);
  }

  @Test
  void rowsOfAFewKeysStayTogetherUnlessEachPartIsLarge() {
    byte[] slots = new byte[100_000];
    for (int row = 0; row < slots.length; row++) {
      slots[row] = (byte) (row % 2 * 40);
    }

    assertThat(GroupParts.of(slots, 0, 40_000, 16)).isEmpty();
    assertThat(GroupParts.of(slots, 0, 100_000, 16)).hasSize(2);
  }
}
