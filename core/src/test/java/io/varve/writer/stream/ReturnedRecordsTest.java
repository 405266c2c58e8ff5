package io.varve.writer.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.timeline.command.LostRecords;
import io.varve.writer.source.RecordSource.Records;
import io.varve.writer.source.RecordSource.SourceRecord;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** N4270: the table has the lost offsets 100 to 199, of which those from 150 on had epoch 3. */
final class ReturnedRecordsTest {
  private final ReturnedRecords returned =
      new ReturnedRecords(Map.of(0, List.of(new LostRecords(100, 200, 3, 150))));

  @ParameterizedTest
  @CsvSource({
    "0, 150, 3, known", "0, 199, 3, known", "0, 100, 2, doubted", "0, 149, 3, doubted",
    "0, 99, 2, new", "0, 200, 3, new", "0, 100, 4, new", "0, 150, 4, new",
    "0, 150, 2, new", "1, 150, 3, new"
  })
  void onlyARecordWithTheSameOffsetAndEpochIsLeftOut(
      int partition, long offset, int epoch, String fate) {
    var record = new SourceRecord(partition, offset, epoch, new byte[0], 0);
    var fetched = new Records(List.of(record), Map.of(partition, record.next()), Map.of());

    assertThat(returned.leftOutOf(fetched).records()).hasSize(fate.equals("known") ? 0 : 1);
    assertThat(returned.leftOutOf(fetched).next()).isEqualTo(fetched.next());
    assertThat(returned.doubtedIn(fetched)).hasSize(fate.equals("doubted") ? 1 : 0);
  }
}
