package io.varve.writer.stream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Suspects;
import io.varve.cluster.api.RejectedRecord;
import io.varve.writer.source.RecordSource.SourceRecord;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class ChunkDecoderTest {
  private static final int RECORDS = 5 * ChunkDecoder.MIN_SLICE_RECORDS + 1;

  @Test
  void rowsAndRejectsKeepTheirOrderAcrossThreads() {
    AtomicInteger helpers = new AtomicInteger();
    Executor threads =
        work -> Thread.ofPlatform().name("helper-" + helpers.incrementAndGet()).start(work);
    List<SourceRecord> records = ids().mapToObj(ChunkDecoderTest::record).toList();

    DecodedRecords chunk =
        new ChunkDecoder(
                new WriterRig(1).table().schema(),
                threads,
                3,
                new SuspectRecords(Suspects.none(), 1, "s"))
            .decode(records, 0);

    assertThat(helpers).hasValue(2);
    LongStream byHour =
        LongStream.concat(ids().filter(id -> id % 2 == 0), ids().filter(id -> id % 2 == 1));
    assertThat(chunk.rows().rows().column(WriterRig.ID).values())
        .isEqualTo(byHour.filter(id -> !isBad(id)).toArray());
    assertThat(chunk.rejects())
        .extracting(RejectedRecord::offset)
        .isEqualTo(ids().filter(ChunkDecoderTest::isBad).boxed().toList());
  }

  private static LongStream ids() {
    return LongStream.range(0, RECORDS);
  }

  private static boolean isBad(long id) {
    return id % 1_001 == 0;
  }

  private static SourceRecord record(long id) {
    byte[] value = (isBad(id) ? "{" : WriterRig.row(id % 2, id)).getBytes(UTF_8);
    return new SourceRecord(0, id, 0, value, value.length);
  }
}
