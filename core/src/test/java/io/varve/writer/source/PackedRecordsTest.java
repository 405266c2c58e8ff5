package io.varve.writer.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.input.RecordValues;
import io.varve.writer.source.RecordSource.SourceRecord;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class PackedRecordsTest {
  private final Random random = new Random(1);

  @Test
  void anyPartOfItIsThatPartOfThePlainList() {
    for (int count : List.of(0, 1, 63, 64, 65, 128, 700)) {
      List<SourceRecord> plain = Stream.generate(this::anyRecord).limit(count).toList();
      PackedRecords packed = PackedRecords.of(plain);
      assertSame(packed, plain);
      while (!plain.isEmpty()) {
        int from = random.nextInt(plain.size() / 2 + 1);
        int to = random.nextInt(from, plain.size());
        plain = plain.subList(from, to);
        packed = packed.subList(from, to);
        assertSame(packed, plain);
      }
    }
  }

  private static void assertSame(PackedRecords packed, List<SourceRecord> plain) {
    assertThat(packed).usingRecursiveFieldByFieldElementComparator().isEqualTo(plain);
    for (int index = 0; index < plain.size(); index++) {
      SourceRecord record = plain.get(index);
      boolean whole = record.problem() != null || record.size() > RecordValues.MAX_BYTES;
      assertThat(packed.partition(index)).isEqualTo(record.partition());
      assertThat(packed.timestamp(index)).isEqualTo(record.timestamp());
      assertThat(packed.valuesAround(index).get(packed.placeOf(index)))
          .isEqualTo(whole ? new byte[0] : record.value());
    }
  }

  private SourceRecord anyRecord() {
    int least = random.nextInt(10) == 0 ? RecordValues.MAX_BYTES - 1 : 0;
    byte[] value = new byte[least + random.nextInt(4)];
    random.nextBytes(value);
    return new SourceRecord(
        random.nextInt(),
        random.nextLong(),
        random.nextInt(),
        random.nextLong(),
        random.nextLong(),
        value,
        value.length,
        null,
        random.nextInt(10) == 0 ? "a problem" : null);
  }
}
