package io.varve.writer.stream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Clock;
import io.varve.base.Suspects;
import io.varve.cluster.api.RejectedRecord;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.InputField;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import io.varve.writer.source.RecordSource.SourceRecord;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
                new SuspectRecords(Suspects.none(), 1, "s"),
                Clock.SYSTEM::wallMillis)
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

  @Test
  void aQuietTaskLetsItsBuffersGo() throws IllegalAccessException {
    var suspects = new SuspectRecords(Suspects.none(), 1, "s");
    var decoder =
        new ChunkDecoder(
            new WriterRig(1).table().schema(),
            Runnable::run,
            3,
            suspects,
            Clock.SYSTEM::wallMillis);
    var _ = decoder.decode(ids().mapToObj(ChunkDecoderTest::record).toList(), 0);
    assertThat(longsIn(decoder, Collections.newSetFromMap(new IdentityHashMap<>())))
        .isGreaterThan(RECORDS);

    decoder.rest();

    assertThat(longsIn(decoder, Collections.newSetFromMap(new IdentityHashMap<>())))
        .isLessThan(RECORDS);
  }

  /** The length of all the arrays of longs that an object of ours holds. */
  private static long longsIn(Object holder, Set<Object> seen) throws IllegalAccessException {
    if (holder == null || !seen.add(holder)) {
      return 0;
    } else if (holder instanceof long[] longs) {
      return longs.length;
    }
    List<Object> parts = new ArrayList<>();
    if (holder instanceof Object[] array) {
      parts.addAll(Arrays.asList(array));
    } else if (holder instanceof List<?> list) {
      parts.addAll(list);
    } else if (holder.getClass().getName().startsWith("io.varve.")) {
      for (Field field : holder.getClass().getDeclaredFields()) {
        field.setAccessible(true);
        parts.add(field.get(holder));
      }
    }
    long longs = 0;
    for (Object part : parts) {
      longs += longsIn(part, seen);
    }
    return longs;
  }

  @Test
  void anEventTooFarAheadIsRejectedAndTheOthersGiveTheirPartitionsTimes() {
    long now = System.currentTimeMillis();
    Column arrived =
        new Column("arrived", ColumnType.TIMESTAMP)
            .readFrom(new InputField(null, true, InputField.KAFKA_TIMESTAMP));
    TableSchema schema =
        new TableSchema(
                new TimeSpec("ts", TimeSpec.Format.MILLIS),
                List.of(Column.TIME, arrived),
                Granularity.DAY,
                List.of(),
                List.of(),
                null)
            .limitedTo(Duration.ofHours(1), null);
    long nextDay = now + Duration.ofDays(1).toMillis();

    // Retention's clock stands far behind, as it does after an outage.
    DecodedRecords chunk =
        new ChunkDecoder(
                schema,
                Runnable::run,
                1,
                new SuspectRecords(Suspects.none(), 1, "s"),
                Clock.SYSTEM::wallMillis)
            .decode(
                List.of(
                    stamped(0, now, 11),
                    stamped(0, now - 9, 12),
                    stamped(1, now - 5, 13),
                    stamped(1, nextDay, 14),
                    stamped(2, nextDay, 15)),
                0);

    assertThat(chunk.latest().toMap()).isEqualTo(Map.of(0, now, 1, now - 5));
    assertThat(chunk.rows().rows().column(1).values()).containsExactlyInAnyOrder(11, 12, 13);
    assertThat(chunk.rejects()).extracting(RejectedRecord::timestamp).containsExactly(14L, 15L);
    assertThat(chunk.rejects()).allMatch(each -> each.reason().contains("maxFuture"));
  }

  /** N4210 and N4212. */
  @Test
  void aMisdatedEventIsNoProgressAndEveryRejectKeepsItsTimestamp() {
    long now = System.currentTimeMillis();
    long nextYear = now + Duration.ofDays(365).toMillis();
    var schema =
        new TableSchema(
            new TimeSpec("ts", TimeSpec.Format.MILLIS),
            List.of(Column.TIME),
            Granularity.DAY,
            List.of(),
            List.of(),
            null);
    var bad = new SourceRecord(0, 3, 0, 0, 13, new byte[] {'{'}, 1, null, null);

    DecodedRecords chunk =
        new ChunkDecoder(
                schema,
                Runnable::run,
                1,
                new SuspectRecords(Suspects.none(), 1, "s"),
                Clock.SYSTEM::wallMillis)
            .decode(List.of(stamped(0, now - 9, 1), stamped(0, nextYear, 2), bad), 0);

    assertThat(chunk.rows().rows().rows()).isEqualTo(2);
    assertThat(chunk.latest().toMap()).isEqualTo(Map.of(0, now - 9));
    assertThat(chunk.rejects()).extracting(RejectedRecord::timestamp).containsExactly(13L);
  }

  private static SourceRecord stamped(int partition, long time, long stamp) {
    byte[] value = ("{\"ts\": " + time + "}").getBytes(UTF_8);
    return new SourceRecord(partition, stamp, 0, 0, stamp, value, value.length, null, null);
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
