package io.varve.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.varve.base.Mangler;
import io.varve.schema.Granularity;
import io.varve.schema.Projection;
import io.varve.schema.TableSchema;
import io.varve.segment.column.RowBatch;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(300)
class SegmentFuzzTest {
  private static final TableSchema SCHEMA =
      SampleRows.schema(
          List.of("key"), new Projection(Granularity.HOUR, List.of("flag"), List.of("amount")));

  private static RowBatch rows(int count) {
    return SampleRows.random(new Random(count), count, 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 40})
  void aDamagedBatchIsReadOrRefused(int count) {
    Mangler.assertSurvives(
        Mangler.bytesOf(rows(count)::write), bytes -> RowBatch.read(Unpooled.wrappedBuffer(bytes)));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2_000})
  void noDamagedSegmentPassesItsChecks(int count) {
    byte[] good = SegmentWriter.write(SCHEMA, rows(count)).bytes();
    Mangler.assertSurvives(
        good,
        bytes -> {
          Segment.open(MemorySegment.ofArray(bytes)).verify();
          assertThat(bytes).isEqualTo(good);
        });
  }

  /** As a faulty writer would leave it. */
  @Test
  void nonsenseUnderAGoodChecksumIsOpenedOrRefused() {
    byte[] good = SegmentWriter.write(SCHEMA, rows(2_000)).bytes();
    assertThat(Segment.open(MemorySegment.ofArray(good)).projections()).isNotEmpty();
    int start = Unpooled.wrappedBuffer(good).getIntLE(good.length - 3 * Integer.BYTES);
    Mangler.assertSurvives(
        Arrays.copyOfRange(good, start, good.length - 3 * Integer.BYTES),
        contents -> {
          ByteBuf file =
              Unpooled.buffer().writeBytes(good, 0, start).writeBytes(contents).writeIntLE(start);
          CRC32C checksum = new CRC32C();
          checksum.update(file.nioBuffer(start, contents.length + Integer.BYTES));
          file.writeIntLE((int) checksum.getValue()).writeIntLE(0);
          Segment.open(MemorySegment.ofArray(ByteBufUtil.getBytes(file)));
        });
  }
}
