package io.varve.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.ErrorCode;
import io.varve.base.Mappers;
import io.varve.base.VarveException;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import io.varve.segment.column.RowBatch;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Damaged input gives rows or a 400, and JSON that is accepted means what a tree parser says. */
class DecoderFuzzTest {
  private static final int CASES = Integer.getInteger("fuzz.cases", 30_000);
  private static final List<String> PIECES =
      List.of(
          "\"",
          ",",
          ";",
          "\n",
          "\r",
          "{",
          "}",
          "[",
          ":",
          "\\",
          "\\ud83d",
          "\0",
          "\377",
          "\303",
          ".",
          "-",
          "+",
          "e",
          "E99999999",
          "0",
          "99999999999999999999",
          " ",
          "null",
          "ts",
          "T",
          "Z",
          "\300\200",
          "\355\240\200",
          "\367\277\277\277");
  private static final String JSON =
      "{\"ts\":%s,\"user_id\":12,\"price\":1.5,\"name\":\"ab\",\"ok\":true,\"x\":[{}]}";
  private static final List<String> RECORDS =
      List.of(
          JSON.replace("%s", "1799"),
          " { \"ts\": 1e3 ,\t\"name\": -0.50, \"ok\": 0, \"price\": -0, \"user_id\": null }\r\n",
          "{\"name\":\"é€😀\\n\\\"\\u00e9\\ud83d\\ude00\",\"ts\":\"7\",\"user_id\":9223372036854775807}",
          "{\"ts\":1,\"\\u006ek\":{\"a\":[1.5E-3,true,null,\"é\",[]],\"b\":{}},\"\\u006fk\":false}",
          "{\"ts\":1,\"user_id\":-9223372036854775808,\"price\":12345678901234567890,\"name\":true}",
          "{\"ts\":1,\"name\":\"" + "long ".repeat(30) + "\",\"user_id\":\" 12\",\"price\":\"\"}");
  private static final String CSV = "ts,user_id,price,name,ok\n%s,12,1.5,\"a,b\",true\n";

  @Test
  void anyInputGivesRowsOrABadInputError() {
    int accepted = 0;
    for (int seed = 0; seed < CASES; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      InputFormat format = InputFormat.values()[random.nextInt(2)];
      TimeSpec.Format time = TimeSpec.Format.values()[random.nextInt(5)];
      String clean =
          (format == InputFormat.CSV ? CSV : JSON)
              .replace(
                  "%s", time == TimeSpec.Format.ISO ? "\"2027-01-05T10:20:30.4+01:00\"" : "1799");
      byte[] body = clean.getBytes(UTF_8);
      body = damage(random.nextInt(10) == 0 ? Inputs.gzip(body) : body, random);
      try {
        RowBatch rows =
            BatchReader.read(body, format, Inputs.schema(time), TimeWindow.ANY, _ -> {}).rows();
        accepted++;
        if (format == InputFormat.NDJSON && rows.rows() == 1 && body[0] == '{') {
          assertAgrees(rows, new String(body, UTF_8));
        }
      } catch (VarveException refusal) {
        assertThat(refusal.code()).as("seed %d", seed).isEqualTo(ErrorCode.BAD_INPUT);
      } catch (RuntimeException crash) {
        throw new AssertionError("seed " + seed + ": " + new String(body, ISO_8859_1), crash);
      }
    }
    assertThat(accepted).isBetween(CASES / 100, CASES / 2);
  }

  @Test
  void aRecordIsJudgedAsTheFullParserJudgesItAlone() {
    assertJudgedAlike(Inputs.SCHEMA, RECORDS);
    assertJudgedAlike(
        Inputs.NESTED,
        List.of(
            "{\"meta\":{\"at\":1,\"x\":{\"at\":2}},\"user\":{\"geo\":{\"name\":\"a\"},\"id\":7}}",
            "{\"user\": { \"id\": 7, \"geo\": null } ,\"items\":[1,{\"price\":2}],\"meta\":{\"at\":1}}"));
  }

  private static void assertJudgedAlike(TableSchema schema, List<String> records) {
    SplittableRandom random = new SplittableRandom(1);
    RowAssembler shared = new RowAssembler(schema, TimeWindow.ANY);
    JsonRowReader together = new JsonRowReader(shared);
    for (int i = 0; i < 3 * CASES; i++) {
      byte[] clean = records.get(random.nextInt(records.size())).getBytes(UTF_8);
      byte[] record = random.nextInt(4) == 0 ? clean : damage(clean, random);
      RowAssembler own = new RowAssembler(schema, TimeWindow.ANY);
      String text = new String(record, ISO_8859_1);
      assertThat(together.add(record, 0, record.length))
          .as(text)
          .isEqualTo(new JsonRowReader(own).addAlone(record, 0, record.length));
      assertThat(Inputs.cells(shared.finish())).as(text).isEqualTo(Inputs.cells(own.finish()));
    }
  }

  @Test
  void wellFormedRecordsNeedNoFullParser() {
    RowAssembler row = new RowAssembler(Inputs.SCHEMA, TimeWindow.ANY);
    PlainJsonReader plain = new PlainJsonReader(row, MisspelledKeys.ofRecords(row.layout()));
    for (String record : RECORDS) {
      byte[] bytes = record.getBytes(UTF_8);
      assertThat(plain.read(bytes, 0, bytes.length, null)).as(record).isTrue();
      row.end();
    }
  }

  private static void assertAgrees(RowBatch rows, String text) {
    JsonNode tree = Mappers.JSON.readTree(text);
    if (tree.path("user_id").isIntegralNumber()) {
      assertThat(rows.value(1, 0)).as(text).isEqualTo(tree.get("user_id").longValue());
    }
    if (tree.path("name").isString()) {
      assertThat(rows.value(3, 0)).as(text).isEqualTo(tree.get("name").stringValue());
    }
  }

  static byte[] damage(byte[] clean, SplittableRandom random) {
    StringBuilder bytes = new StringBuilder(new String(clean, ISO_8859_1));
    for (int edits = random.nextInt(1, 4); edits > 0; edits--) {
      int at = random.nextInt(bytes.length());
      bytes.replace(at, at + random.nextInt(3), PIECES.get(random.nextInt(PIECES.size())));
    }
    return bytes.toString().getBytes(ISO_8859_1);
  }
}
