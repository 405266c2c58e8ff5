package io.varve.writer.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.known.KnownBug;
import io.varve.timeline.StreamSpec;
import io.varve.timeline.command.LogPosition;
import io.varve.writer.kafka.PartitionCursor.CutBack;
import io.varve.writer.kafka.PartitionCursor.Disordered;
import io.varve.writer.source.RecordSource.SourceRecord;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cursor against a log of batches of ten records, which is searched as a broker does it. */
class PartitionCursorTest implements PartitionCursor.Leader {
  private static final int EPOCH = 3;
  private static final long END = 50;

  /** It is never polled, and so never connects. */
  @AutoClose
  private final KafkaLink link =
      new KafkaLink(
          new StreamSpec(
              "topic",
              Map.of("bootstrap.servers", "127.0.0.1:1"),
              "json",
              1,
              StreamSpec.StartAt.EARLIEST));

  private final List<Long> taken = new ArrayList<>();
  private List<MemoryRecords> log = batches("old", 0, 10, 20, 30, 40);
  private final ReadSpans spans = new ReadSpans();
  private boolean compactedTopic = true;
  private long logStart;
  private int replyBytes = 1 << 20;

  /** The batch with which the second of two files begins, which holds offsets from 20. */
  private int secondFileFrom = Integer.MAX_VALUE;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLoweredOffsetStopsThePartitionThoughTheReplyCutsItsBatchOff(boolean cutOff) {
    replyBytes = cutOff ? 2 * log.getFirst().sizeInBytes() + 8 : replyBytes;
    log = batches("old", 0, 10, 4, 30, 40);

    PartitionCursor cursor = read(connect(LogPosition.at(0)));

    assertThat(cursor.loss()).isEqualTo(new Disordered());
    assertThat(taken).isEqualTo(offsets(0, 20));
  }

  @Test
  void aLoweredOffsetIsFoundByATaskThatBeginsAtItsBatch() {
    LogPosition position = after(0, 10);
    log = batches("old", 0, 10, 4, 30, 40);

    assertThat(read(connect(position)).loss()).isEqualTo(new Disordered());
    assertThat(taken).isEmpty();
    assertThat(read(connect(LogPosition.at(30))).loss()).isNull();
    assertThat(taken).isEqualTo(offsets(30, END));
  }

  @Test
  void aGapInATopicThatIsNotCompactedStallsItsPartitionUntilAReset() {
    log = batches("old", 0, 10, 4, 30, 40);
    secondFileFrom = 2;
    compactedTopic = false;

    assertThat(read(connect(LogPosition.at(0))).damage()).contains("lacks offsets 20 to 29");
    assertThat(taken).isEqualTo(offsets(0, 20));
    taken.clear();
    assertThat(read(connect(LogPosition.at(30))).damage()).isNull();
    assertThat(taken).isEqualTo(offsets(30, END));
  }

  /** The topic is compacted, so the gap proves nothing, and all batches have the same times. */
  @Test
  @KnownBug(id = "N18", failsWith = "records from 20 were skipped")
  void aLoweredOffsetIsFoundAtTheStartOfABrokersFile() {
    log = batches("old", 0, 10, 4, 30, 40);
    secondFileFrom = 2;

    read(connect(LogPosition.at(0)));

    assertThat(taken).as("records from 20 were skipped").doesNotContain(30L);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 10, 19, 20})
  void aGapThatCompactionLeftAroundThePositionIsNoLoss(long start) {
    LogPosition position = after(0, 10);
    log = start == 0 ? batches("old", 0, 40) : batches("old", 40);
    logStart = start;

    assertThat(read(connect(position)).loss()).isNull();
    assertThat(taken).isEqualTo(offsets(40, END));
  }

  @Test
  void aChosenPositionNoticesALogThatRegrowsBeforeAnythingIsRead() {
    log = batches("old", 0, 10);
    LogPosition latest = read(connect(new LogPosition(20, EPOCH))).position();
    log = batches("new", 0, 10, 20);

    assertThat(read(connect(latest)).loss()).isEqualTo(new CutBack(19, false, false));
    assertThat(taken).isEmpty();
  }

  @Test
  void aPositionThatWasChosenToPassDamageIsNotHeldUpByIt() {
    log.get(2).buffer().put(100, (byte) 99);

    assertThat(read(connect(LogPosition.at(0))).damage()).contains("at offset 20");
    taken.clear();
    assertThat(read(connect(LogPosition.at(30))).damage()).isNull();
    assertThat(taken).isEqualTo(offsets(30, END));
  }

  /** Throwing would drop what the same reply holds for other partitions. */
  @Test
  void aBatchThatTheBrokerCannotReadIsItsPartitionsTroubleUntilItCan() {
    PartitionCursor cursor = connect(LogPosition.at(0));

    cursor.onFetched(new PartitionData().setErrorCode(Errors.UNKNOWN_SERVER_ERROR.code()), 0);

    assertThat(cursor.damage()).contains("at offset 0");
    assertThat(read(cursor).damage()).isNull();
    assertThat(taken).isEqualTo(offsets(0, END));
  }

  @Test
  @KnownBug(id = "K3", failsWith = "new records below 20 were skipped")
  void aLogThatHasRegrownIsNoticedThoughCompactionTookTheLastOffsetRead() {
    LogPosition position = after(0, 10);
    log = batches("new", 5, 20);

    assertThat(read(connect(position)).loss()).as("new records below 20 were skipped").isNotNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLeaderThatLacksTheEpochIsCutUnlessCompactionLeftNothingInItsPlace(boolean compacted) {
    LogPosition position = after(10, 20);
    log = compacted ? batches("new", 40) : batches("new", 10, 40);
    PartitionCursor cursor = connect(position);

    cursor.onChecked(new EpochEndOffset().setLeaderEpoch(EPOCH - 1).setEndOffset(40));

    assertThat(read(cursor).loss()).isEqualTo(compacted ? null : new CutBack(0, false, false));
    assertThat(taken).isEqualTo(compacted ? offsets(40, END) : List.of());
  }

  @Test
  void aRegrownLogIsNoticedByItsTimesThoughCompactionTookTheLastOffsetRead() {
    LogPosition position = after(0, 10);
    log = batches("new", 1_000, List.of(5L, 20L));

    assertThat(read(connect(position)).loss()).isEqualTo(new PartitionCursor.Stranger(5));
    assertThat(taken).isEmpty();
  }

  @Test
  void aLoweredOffsetAtTheStartOfAFileIsFoundByItsTimes() {
    log = new ArrayList<>(batches("old", 0, 10));
    log.addAll(batches("old", 1_000, List.of(4L, 30L, 40L)));
    secondFileFrom = 2;

    assertThat(read(connect(LogPosition.at(0))).loss()).isEqualTo(new PartitionCursor.Stranger(4));
    assertThat(taken).isEqualTo(offsets(0, 20));
  }

  /** Times come in any order, reading starts anywhere, and any batches go between connections. */
  @Test
  void compactionAloneIsNeverTakenForALoss() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 500; round++) {
      log = new ArrayList<>();
      for (long first = 0; first < END; first += 10) {
        log.addAll(batches("old", random.nextInt(100), List.of(first)));
      }
      List<MemoryRecords> whole = log;
      ReadSpans own = new ReadSpans();
      LogPosition position = LogPosition.at(random.nextInt(15));
      for (int length = 2; length <= whole.size(); length++) {
        log = whole.subList(0, length);
        var cursor = new PartitionCursor(0, position, link, BufferSupplier.create(), this, own);
        cursor.askOver(1);
        assertThat(read(cursor).loss()).as("round " + round).isNull();
        position = cursor.position();
        if (random.nextBoolean()) {
          whole.remove(random.nextInt(length--));
        }
      }
    }
  }

  @Override
  public @Nullable String whyNoGaps(int partition) {
    return compactedTopic ? null : "the topic is not compacted";
  }

  @Override
  public long firstFrom(int partition, long millis) {
    for (MemoryRecords batch : log) {
      if (header(batch).maxTimestamp() < millis) {
        continue;
      }
      for (var record : batch.records()) {
        if (record.timestamp() >= millis && record.offset() >= logStart) {
          return record.offset();
        }
      }
    }
    return -1;
  }

  private LogPosition after(long... firstOffsets) {
    log = batches("old", firstOffsets);
    LogPosition position = read(connect(LogPosition.at(0))).position();
    taken.clear();
    return position;
  }

  private PartitionCursor connect(LogPosition position) {
    var cursor = new PartitionCursor(0, position, link, BufferSupplier.create(), this, spans);
    cursor.askOver(1);
    return cursor;
  }

  private PartitionCursor read(PartitionCursor cursor) {
    for (int fetches = 0; fetches < 20 && cursor.loss() == null; fetches++) {
      cursor.onFetched(fetch(cursor.fetchOffset()), 0);
      Harvest harvest = new Harvest(link.memory());
      cursor.readInto(harvest);
      harvest.records().stream().map(SourceRecord::offset).forEach(taken::add);
    }
    return cursor;
  }

  /** The search stops at the first batch that begins at or after the offset, and looks one back. */
  private PartitionData fetch(long offset) {
    var answer = new PartitionData().setLogStartOffset(logStart).setLastStableOffset(END);
    if (offset < logStart) {
      return answer.setErrorCode(Errors.OFFSET_OUT_OF_RANGE.code());
    }
    int split = Math.min(secondFileFrom, log.size());
    List<MemoryRecords> file =
        split < log.size() && offset >= 20 ? log.subList(split, log.size()) : log.subList(0, split);
    int first = 0;
    while (first < file.size() && header(file.get(first)).baseOffset() < offset) {
      first++;
    }
    if (first > 0 && header(file.get(first - 1)).lastOffset() >= offset) {
      first--;
    }
    ByteBuffer bytes = ByteBuffer.allocate(1 << 12);
    file.subList(first, file.size()).forEach(batch -> bytes.put(batch.buffer()));
    bytes.flip().limit(Math.min(bytes.limit(), replyBytes));
    return answer.setRecords(MemoryRecords.readableRecords(bytes));
  }

  private static RecordBatch header(MemoryRecords batch) {
    return batch.batches().iterator().next();
  }

  private static List<MemoryRecords> batches(String value, long... firstOffsets) {
    return batches(value, 0, LongStream.of(firstOffsets).boxed().toList());
  }

  private static List<MemoryRecords> batches(String value, long millis, List<Long> firstOffsets) {
    SimpleRecord[] records =
        LongStream.range(0, 10)
            .mapToObj(time -> new SimpleRecord(millis + time, value.getBytes(UTF_8)))
            .toArray(SimpleRecord[]::new);
    return firstOffsets.stream()
        .map(first -> MemoryRecords.withRecords(first, Compression.NONE, EPOCH, records))
        .toList();
  }

  private static List<Long> offsets(long from, long to) {
    return LongStream.range(from, to).boxed().toList();
  }
}
