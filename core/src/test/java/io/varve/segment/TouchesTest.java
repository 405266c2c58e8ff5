package io.varve.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.schema.Granularity;
import io.varve.schema.Projection;
import io.varve.schema.TableSchema;
import io.varve.segment.bytes.PagePool;
import io.varve.segment.bytes.PageSource;
import io.varve.segment.bytes.Touches;
import io.varve.segment.column.Block;
import io.varve.segment.column.RowBatch;
import io.varve.segment.rollup.Rollup;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class TouchesTest {
  private static final TableSchema SCHEMA =
      SampleRows.schema(
          List.of("key"), new Projection(Granularity.MINUTE, List.of("key"), List.of("amount")));

  /** Among them are some that a rollup lacks, and one that every block does. */
  private static final int[] COLUMNS = {0, 1, 2, 5, 7, 40, Rollup.ROW_COUNT, Rollup.sumOf(5)};

  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Disk(byte[] bytes) implements PageSource {
    @Override
    public void read(long position, ByteBuffer into) {
      into.put(bytes, (int) position, into.remaining());
    }

    @Override
    public void replace() {}

    @Override
    public boolean retired() {
      return true;
    }
  }

  private final Random random = new Random(1);
  private final RowBatch rows = SampleRows.random(random, 60_000, 0);

  @Test
  void touchingAFileNeverReadsItsDisk() throws IOException {
    byte[] bytes = SegmentWriter.write(SCHEMA, rows).bytes();
    PagePool pool = new PagePool(1 << 30);
    Segment segment = Segment.open(pool.open(new Disk(bytes), bytes.length));
    pool.evictRetired();
    long before = pool.readBytes();

    touchAll(segment);

    assertThat(pool.readBytes()).isEqualTo(before);
  }

  @Test
  void anyRowsOfAnyBlockMayBeTouchedUpToItsLast() {
    assertThat(touchAll(SampleRows.open(SegmentWriter.write(SCHEMA, rows)))).isGreaterThan(1);
    assertThat(touchAll(new RolledBatch(SCHEMA, rows.sorted(SCHEMA, rows.sortOrder(SCHEMA)))))
        .isGreaterThan(1);
  }

  /** Returns how many blocks it has. */
  private int touchAll(RowSet set) {
    List<Block> blocks = new ArrayList<>(set.projections());
    blocks.add(set.raw());
    Touches touches = new Touches();
    for (Block block : blocks) {
      for (int i = 0; i < 300; i++) {
        int last = i % 3 == 0 ? block.rows() - 1 : random.nextInt(block.rows());
        int first = Math.max(0, last - random.nextInt(1 << random.nextInt(14)));
        block.touchKey(random.nextInt(400) - 100, touches);
        block.touchPlaces(COLUMNS, first, touches);
        block.touchRows(COLUMNS, first, last, touches);
      }
      touches.run();
    }
    return blocks.size();
  }
}
