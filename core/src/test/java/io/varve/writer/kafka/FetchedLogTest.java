package io.varve.writer.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.cluster.api.RejectedRecord;
import io.varve.timeline.command.LogPosition;
import io.varve.writer.source.RecordSource.SourceRecord;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Batches are written by Kafka's own classes, and its own reader says what they hold. */
class FetchedLogTest {
  private static final byte CURRENT = 2;

  @ParameterizedTest
  @CsvSource({
    "2,NONE",
    "2,GZIP",
    "2,SNAPPY",
    "2,LZ4",
    "2,ZSTD",
    "1,NONE",
    "1,GZIP",
    "1,SNAPPY",
    "1,LZ4",
    "0,GZIP"
  })
  void everyFormatIsReadFromTheMiddleOfABatchAndAcrossChunks(byte magic, CompressionType type) {
    Random random = new Random(1);
    Compression codec = Compression.of(type).build();
    MemoryRecords log =
        join(
            MemoryRecords.withRecords(magic, 0, codec, randomRecords(random, magic, 20_000)),
            MemoryRecords.withRecords(magic, 20_005, codec, randomRecords(random, magic, 50)));
    List<String> expected = new ArrayList<>();
    for (Record record : log.records()) {
      // A tombstone is passed over.
      if (record.hasValue() && record.offset() >= 7) {
        expected.add(record.offset() + UTF_8.decode(record.value()).toString());
      }
    }
    try (FetchedLog fetched = open(log, 7, List.of())) {
      assertThat(
              readAll(fetched).stream()
                  .map(each -> each.offset() + new String(each.value(), UTF_8))
                  .toList())
          .isEqualTo(expected);
      assertThat(fetched.position().offset()).isEqualTo(20_055);
    }
  }

  @Test
  void anOverlongValueIsCutAndEndsItsChunk() {
    MemoryRecords log = batch(CURRENT, Compression.zstd().build(), 3, 5 << 20, 4);
    try (FetchedLog fetched = open(log, 0, List.of())) {
      Harvest first = new Harvest(ReadMemory.unlimited());
      assertThat(fetched.readInto(first)).isTrue();
      assertThat(first.records()).extracting(SourceRecord::size).containsExactly(3, 5 << 20);
      assertThat(first.records().getLast().value()).hasSize(RejectedRecord.MAX_KEPT_BYTES);
      assertThat(readAll(fetched)).extracting(SourceRecord::size).containsExactly(4);
    }
  }

  /** Otherwise its row would be added again at each try. */
  @ParameterizedTest
  @CsvSource({"10", "3010"})
  void aRecordThatClaimsMoreBytesThanItsBatchHasIsNotTaken(int size) {
    ByteBuffer bytes = batch(CURRENT, Compression.NONE, size).buffer();
    int header = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
    bytes.put(header, (byte) (bytes.get(header) + 2));
    int checked = DefaultRecordBatch.CRC_OFFSET + Integer.BYTES;
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.slice(checked, bytes.limit() - checked));
    bytes.putInt(DefaultRecordBatch.CRC_OFFSET, (int) checksum.getValue());

    try (FetchedLog fetched = open(MemoryRecords.readableRecords(bytes), 0, List.of())) {
      Harvest harvest = new Harvest(ReadMemory.unlimited());
      assertThatThrownBy(() -> fetched.readInto(harvest)).hasMessageContaining("inside a record");
      assertThat(fetched.position().offset()).isZero();
      assertThat(harvest.records()).isEmpty();
    }
  }

  @Test
  void anOldBatchThatInflatesTooFarIsRefusedByItsOffsets() {
    MemoryRecords log =
        join(
            batch((byte) 1, Compression.gzip().build(), 3, 17 << 20),
            MemoryRecords.withRecords(2, Compression.NONE, new SimpleRecord(new byte[4])));
    try (FetchedLog fetched = open(log, 0, List.of())) {
      List<SourceRecord> records = readAll(fetched);
      assertThat(records).extracting(SourceRecord::offset).containsExactly(1L, 2L);
      assertThat(records.getFirst().problem()).contains("offsets 0 to 1", "16 MiB");
      assertThat(records.getLast().problem()).isNull();
    }
  }

  @Test
  void aSnappyBlockIsRefusedByTheSizeThatItDeclares() {
    int header = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
    ByteBuffer bytes = ByteBuffer.allocate(header + 5);
    bytes.put(header, new byte[] {-1, -1, -1, -1, 7});
    DefaultRecordBatch.writeHeader(
        bytes,
        0,
        0,
        bytes.capacity(),
        CURRENT,
        CompressionType.SNAPPY,
        TimestampType.CREATE_TIME,
        0,
        0,
        -1,
        (short) -1,
        -1,
        false,
        false,
        false,
        0,
        1);
    try (FetchedLog fetched = open(MemoryRecords.readableRecords(bytes.clear()), 0, List.of())) {
      assertThat(readAll(fetched))
          .singleElement()
          .extracting(SourceRecord::problem)
          .asString()
          .contains("Snappy");
      assertThat(fetched.position().offset()).isEqualTo(1);
    }
  }

  @Test
  void onlyAnAbortedTransactionsBatchesArePassedOver() {
    MemoryRecords log =
        join(
            inTransaction(0, 1),
            inTransaction(1, 2),
            marker(2, 1, ControlRecordType.ABORT),
            inTransaction(3, 1),
            marker(4, 1, ControlRecordType.COMMIT),
            marker(5, 2, ControlRecordType.COMMIT));
    var abort = new AbortedTransaction().setProducerId(1).setFirstOffset(0);
    try (FetchedLog fetched = open(log, 0, List.of(abort))) {
      assertThat(readAll(fetched)).extracting(SourceRecord::offset).containsExactly(1L, 3L);
      assertThat(fetched.position().offset()).isEqualTo(6);
    }
  }

  @Test
  void aFingerprintOutlastsCompactionAndTellsAnotherRecord() {
    SimpleRecord last = new SimpleRecord(70, new byte[] {1});
    MemoryRecords read =
        MemoryRecords.withRecords(4, Compression.NONE, new SimpleRecord(50, new byte[3]), last);
    int print = printAfter(read);

    assertThat(printAt(5, read)).isEqualTo(print).isNotZero();
    assertThat(printAt(5, MemoryRecords.withRecords(5, Compression.gzip().build(), last)))
        .isEqualTo(print);
    assertThat(printAt(5, MemoryRecords.withRecords(6, Compression.NONE, last))).isZero();
    assertThat(printAt(5, MemoryRecords.withRecords(4, Compression.NONE, last))).isNull();
    assertThat(
            Stream.of(
                MemoryRecords.withRecords(
                    5, Compression.NONE, new SimpleRecord(71, new byte[] {1})),
                MemoryRecords.withRecords(
                    5, Compression.NONE, new SimpleRecord(70, new byte[] {2})),
                marker(5, 1, ControlRecordType.COMMIT)))
        .allSatisfy(
            other -> assertThat(printAt(5, other)).isEqualTo(printAfter(other)).isNotIn(0, print));
  }

  private static int printAfter(MemoryRecords log) {
    try (FetchedLog fetched = open(log, 0, List.of())) {
      readAll(fetched);
      return fetched.position().print();
    }
  }

  private static @Nullable Integer printAt(long offset, MemoryRecords log) {
    try (FetchedLog fetched = open(log, offset, List.of())) {
      return fetched.firstPrint(ReadMemory.unlimited());
    }
  }

  @Test
  void aDamagedBatchIsNeverPassed() {
    MemoryRecords log = join(inTransaction(0, 1), inTransaction(1, 1));
    log.buffer().put(log.sizeInBytes() - 2, (byte) 99);
    try (FetchedLog fetched = open(log, 0, List.of())) {
      assertThatThrownBy(() -> readAll(fetched)).hasMessageContaining("at offset 1");
      assertThat(fetched.position().offset()).isEqualTo(1);
    }
  }

  @ParameterizedTest
  @CsvSource({"0", "3", "17"})
  void aBatchWithADamagedFirstOffsetIsNeverPassed(long damaged) {
    MemoryRecords log = join(inTransaction(0, 1), inTransaction(damaged, 1), inTransaction(2, 1));
    try (FetchedLog fetched = open(log, 0, List.of())) {
      assertThatThrownBy(() -> readAll(fetched)).hasMessageContaining("overlap");
      assertThat(fetched.position().offset()).isEqualTo(1);
    }
  }

  private static SimpleRecord[] randomRecords(Random random, byte magic, int count) {
    Header[] headers =
        magic == CURRENT ? new Header[] {new RecordHeader("h", new byte[9])} : new Header[0];
    return Stream.generate(() ->
            new SimpleRecord(
                magic == 0 ? -1 : random.nextLong(1L << 50),
                random.nextBoolean() ? null : new byte[random.nextInt(200)],
                random.nextInt(9) == 0
                    ? null
                    : Long.toString(random.nextLong()).repeat(random.nextInt(9)).getBytes(UTF_8),
                headers))
        .limit(count)
        .toArray(SimpleRecord[]::new);
  }

  private static MemoryRecords batch(byte magic, Compression codec, int... sizes) {
    return MemoryRecords.withRecords(
        magic,
        0,
        codec,
        IntStream.of(sizes)
            .mapToObj(size -> new SimpleRecord(new byte[size]))
            .toArray(SimpleRecord[]::new));
  }

  private static MemoryRecords inTransaction(long offset, long producer) {
    return MemoryRecords.withTransactionalRecords(
        offset, Compression.NONE, producer, (short) 0, 0, 0, new SimpleRecord(new byte[8]));
  }

  private static MemoryRecords marker(long offset, long producer, ControlRecordType type) {
    return MemoryRecords.withEndTransactionMarker(
        offset, 0, 0, producer, (short) 0, new EndTransactionMarker(type, 0));
  }

  private static MemoryRecords join(MemoryRecords... batches) {
    ByteBuffer all =
        ByteBuffer.allocate(Stream.of(batches).mapToInt(MemoryRecords::sizeInBytes).sum());
    Stream.of(batches).forEach(each -> all.put(each.buffer()));
    return MemoryRecords.readableRecords(all.flip());
  }

  private static FetchedLog open(MemoryRecords log, long from, List<AbortedTransaction> aborts) {
    return new FetchedLog(
        0, LogPosition.at(from), log, aborts, new BatchInput(), BufferSupplier.create());
  }

  private static List<SourceRecord> readAll(FetchedLog fetched) {
    List<SourceRecord> all = new ArrayList<>();
    for (boolean more = true; more; ) {
      // So little memory that each harvest ends at the first record which needs more.
      Harvest harvest = new Harvest(new ReadMemory(0).open(() -> {}));
      more = fetched.readInto(harvest);
      all.addAll(harvest.records());
    }
    return all;
  }
}
