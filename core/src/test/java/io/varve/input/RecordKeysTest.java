package io.varve.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.known.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A stream's records with keys that are nearly a column's. */
final class RecordKeysTest {
  private final RecordReader reader = new RecordReader(Inputs.SCHEMA);

  private String complaint(String fields) {
    return reader.add(("{\"ts\": 5, " + fields + "}").getBytes(UTF_8), null);
  }

  @Test
  void anotherCaseIsRejectedWhateverRecordsCameBefore() {
    assertThat(complaint("\"userId\": 1")).contains("has 'userId' but no 'user_id'");
    assertThat(complaint("\"userId\": 1, \"user_id\": 2")).isNull();
    assertThat(complaint("\"userId\": 1")).contains("has 'userId' but no 'user_id'");
    assertThat(complaint("\"user_ip\": 1")).isNull();
    assertThat(reader.finish().rows()).isEqualTo(2);
  }

  @Test
  void soIsItInAvro() {
    var schema =
        new AvroSchema(
            """
            {"type": "record", "name": "C", "fields": [{"name": "ts", "type": "long"}, {"name": "UserID", "type": "long"}]}
            """,
            List.of());
    assertThat(reader.add(new byte[] {0, 0, 0, 0, 1, 10, 2}, schema))
        .contains("has 'UserID' but no");
  }

  @Test
  void aKeyWithAWrongLetterIsSuspectedUntilARecordHasBoth() {
    for (int i = 0; i < NearKeyTally.RECORDS_FOR_A_SUSPICION; i++) {
      assertThat(reader.suspicions()).isEmpty();
      assertThat(complaint("\"prize\": 1")).isNull();
      assertThat(complaint("\"price\": \"x\"")).isNotNull();
    }
    assertThat(reader.suspicions())
        .singleElement()
        .asString()
        .contains("have 'prize' in place of 'price'");

    assertThat(complaint("\"price\": 1, \"prize\": 1")).isNull();
    assertThat(complaint("\"prize\": 1")).isNull();
    assertThat(reader.suspicions()).isEmpty();
  }

  @Test
  void aMapsKeyIsJudgedAsARecordsIs() {
    var schema =
        new AvroSchema(
            """
            {"type": "map", "values": "long"}
            """,
            List.of());
    byte[] record = {0, 0, 0, 0, 1, 4, 4, 't', 's', 10, 12, 'u', 's', 'e', 'r', 'I', 'd', 2, 0};
    assertThat(reader.add(record, schema)).contains("has 'userId' but no 'user_id'");
  }

  @Test
  @KnownBug(id = "N963", failsWith = "the suspicion of the slip")
  void aWrongLetterInASingleRecordIsSuspected() {
    assertThat(complaint("\"prize\": 1")).isNull();
    assertThat(reader.suspicions()).as("the suspicion of the slip").isNotEmpty();
  }

  @Test
  void aRecordThatIsReadAgainCountsOnce() {
    for (int i = 0; i < 100; i++) {
      assertThat(reader.add("{\"ts\": 5, \"user_ip\": 1}".getBytes(UTF_8), null, 7)).isNull();
    }
    assertThat(reader.suspicions()).isEmpty();
  }

  @Test
  void aWrongLetterThatOnlySomeRecordsHaveIsSuspected() {
    assertThat(complaint("\"price\": 1")).isNull();
    for (int i = 0; i < 100; i++) {
      assertThat(complaint("\"prize\": 1")).isNull();
    }
    assertThat(reader.suspicions()).as("the suspicion of the slip").isNotEmpty();
  }
}
