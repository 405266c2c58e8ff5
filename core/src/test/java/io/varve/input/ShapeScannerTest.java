package io.varve.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Decimal;
import io.varve.schema.Granularity;
import io.varve.schema.InputField;
import io.varve.schema.Nested;
import io.varve.schema.TableSchema;
import io.varve.schema.Transform;
import io.varve.segment.column.Dictionary;
import io.varve.segment.column.RowBatch;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A reader that scans gives what one that reads each record alone gives. */
class ShapeScannerTest {
  private static final int SEEDS = Integer.getInteger("fuzz.seeds", 24);

  /** In a template, # stands for a number, $ for a string and ? for any value. */
  private static final Pattern PLACES = Pattern.compile("[#$?]");

  private static final List<String> ODD_VALUES =
      List.of(
          "null",
          "true",
          "false",
          "-7",
          "-0",
          "007",
          "00",
          "1.5",
          "1e3",
          "12E+2",
          "-",
          "1.",
          "\"12\"",
          "\" 12\"",
          "\"\"",
          "\"é\"",
          "\"a\\\"b\"",
          "\"\\u0061\"",
          "\"a\tb\"",
          "\"a\0\"",
          "\"\177\"",
          "\"a",
          "12345678.5",
          "1234567890123456",
          "12345678901234567",
          "9223372036854775808",
          "{}",
          "{\"userId\":1}",
          "{\"id\":1}",
          "[1,2]",
          "[\"a\"]",
          " 1",
          "1 ",
          "1:",
          "1/",
          "");

  private static final String FLAT =
      "{\"ts\":#,\"user_id\":#,\"price\":#,\"name\":$,\"ok\":true,\"unread_and_with_a_long_name\":?}";

  @Test
  void withPlainColumns() {
    assertAlike(Inputs.SCHEMA, FLAT, "{\"name\": $, \"user\": ?, \"ts\": #}\n");
  }

  @Test
  void withKeysThatMayBeSlips() {
    assertAlike(Inputs.SCHEMA, "{\"ts\":#,\"user\":#}", "{\"ts\":#,\"userId\":#,\"user_id\":#}");
    assertAlike(
        Inputs.SCHEMA, "{\"ts\":#,\"user_ip\":#}", "{\"ts\":#,\"user_ip\":#,\"user_id\":#}");
  }

  @Test
  void withPathsAndARequiredColumn() {
    assertAlike(
        Inputs.NESTED,
        "{\"meta\":{\"at\":#,\"x\":?},\"user\":{\"geo\":{\"name\":$},\"id\":#}}",
        "{\"user\":{\"id\":#,\"geo\":null},\"meta\":{\"at\":#}}");
  }

  @Test
  void withDecimalsNestedValuesAndKafkasTime() {
    assertAlike(
        tableOf(
            new Column("money", ColumnType.LONG, new Decimal(12, 2)),
            Column.of("extra", Nested.JSON),
            new Column("one", ColumnType.STRING),
            new Column("two", ColumnType.STRING),
            new Column("arrived", ColumnType.TIMESTAMP)
                .readFrom(new InputField(null, false, InputField.KAFKA_TIMESTAMP))),
        "{\"ts\":#,\"money\":#,\"extra\":?,\"one\":$,\"two\":$}",
        "{\"ts\":#,\"two\":$,\"one\":$}");
  }

  @Test
  void withDerivedColumnsAndAFilter() {
    Transform transform =
        Transform.of(
            List.of(new Column("user_id", ColumnType.LONG)),
            List.of(
                new Transform.Derived("loud", "upper(name)"),
                new Transform.Derived("next", "user_id + 1")),
            "user_id % 3 <> 0");
    assertAlike(
        tableOf(
                new Column("name", ColumnType.STRING),
                new Column("loud", ColumnType.STRING),
                new Column("next", ColumnType.LONG))
            .transformedBy(transform),
        FLAT,
        "{\"ts\":#,\"user_id\":#,\"name\":$,\"next\":#}");
  }

  @Test
  void whenPiecesEndWithinAScan() {
    Column[] many =
        Stream.concat(
                Inputs.SCHEMA.columns().stream().skip(1),
                IntStream.range(0, 900).mapToObj(i -> new Column("c" + i, ColumnType.LONG)))
            .toArray(Column[]::new);
    Trial trial = new Trial(tableOf(many), 0);
    trial.readChunk(FLAT, FLAT, 2_000, 0.001);
    assertThat(trial.scanned).isGreaterThan(1_800);
  }

  private static TableSchema tableOf(Column... columns) {
    List<Column> all = Stream.concat(Stream.of(Column.TIME), Stream.of(columns)).toList();
    return new TableSchema(Inputs.SCHEMA.time(), all, Granularity.HOUR, List.of(), List.of(), null);
  }

  private static void assertAlike(TableSchema schema, String one, String other) {
    long scanned = 0;
    long records = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      Trial trial = new Trial(schema, seed);
      for (int chunk = 0; chunk < 6; chunk++) {
        boolean swapped = (seed % 2 == 0) == (chunk < 3);
        int count = trial.random.nextInt(1_000);
        trial.readChunk(swapped ? other : one, swapped ? one : other, count, seed % 3 * 0.04);
        records += count;
      }
      scanned += trial.scanned;
    }
    assertThat(scanned).isGreaterThan(records / 8);
  }

  private static final class Trial {
    final SplittableRandom random;
    private final int seed;
    private final RecordReader scanning;
    private final RecordReader plain;
    int scanned;
    private long id;

    Trial(TableSchema schema, int seed) {
      this.seed = seed;
      random = new SplittableRandom(seed);
      scanning = new RecordReader(schema);
      plain = new RecordReader(schema);
    }

    /** {@code odds} are those of each sort of trouble. */
    void readChunk(String usual, String rare, int count, double odds) {
      RecordValues values = new RecordValues();
      for (int from = 0; from < count; from += RecordValues.MAX_COUNT) {
        byte[][] records =
            Stream.generate(() -> record(random.nextDouble() < odds ? rare : usual, odds))
                .limit(Math.min(RecordValues.MAX_COUNT, count - from))
                .toArray(byte[][]::new);
        for (byte[] record : records) {
          values.add(record, 0, record.length > RecordValues.MAX_BYTES ? 0 : record.length);
        }
        scanning.scan(values.drain());
        for (int nth = 0; nth < records.length; nth++) {
          // A record that is blamed is passed over, and one with a schema is not taken as scanned.
          if (random.nextDouble() >= odds) {
            add(records[nth], nth, random.nextDouble() >= odds);
          }
        }
      }
      assertSame(scanning.finish(), plain.finish());
      assertThat(scanning.filtered()).isEqualTo(plain.filtered());
      assertThat(scanning.suspicions()).isEqualTo(plain.suspicions());
    }

    private void add(byte[] record, int nth, boolean asScanned) {
      String what = "seed " + seed + ": " + new String(record, ISO_8859_1);
      scanning.setStamp(++id);
      plain.setStamp(id);
      boolean taken = asScanned && scanning.addScanned(nth);
      scanned += taken ? 1 : 0;
      String problem = plain.add(record, null, id);
      assertThat(taken ? null : scanning.add(record, null, id)).as(what).isEqualTo(problem);
      if (problem == null) {
        assertThat(scanning.lastTime()).as(what).isEqualTo(plain.lastTime());
      }
      // A record that fails was tried once more, and its text was counted each time.
      assertThat(scanning.madeBytes()).as(what).isGreaterThanOrEqualTo(plain.madeBytes() * 9 / 10);
    }

    private void assertSame(RowBatch rows, RowBatch expected) {
      assertThat(Inputs.cells(rows).equals(Inputs.cells(expected))).as("seed %d", seed).isTrue();
      for (int column = 0; column < rows.width(); column++) {
        Dictionary strings = rows.dictionary(column);
        assertThat(IntStream.range(0, strings.size()).mapToObj(strings::get).distinct().count())
            .isEqualTo(strings.size());
        long[] values = rows.column(column).values();
        for (int row = 0; row < values.length; row++) {
          assertThat(rows.isNull(column, row) && values[row] != 0).isFalse();
        }
      }
    }

    private byte[] record(String template, double odds) {
      byte[] clean =
          PLACES
              .matcher(template)
              .replaceAll(place -> Matcher.quoteReplacement(value(place.group(), odds)))
              .getBytes(UTF_8);
      return random.nextDouble() < odds ? DecoderFuzzTest.damage(clean, random) : clean;
    }

    private String value(String place, double odds) {
      if (random.nextDouble() < odds) {
        return ODD_VALUES.get(random.nextInt(ODD_VALUES.size()));
      } else if (place.equals("#") || (place.equals("?") && random.nextBoolean())) {
        int digits = random.nextDouble() < odds ? random.nextInt(19) : random.nextInt(4, 9);
        return Long.toString(random.nextLong((long) Math.pow(10, digits)));
      }
      // Many differ only in their last bytes.
      int distinct = random.nextBoolean() ? 3 : 5_000;
      return '"' + "x".repeat(random.nextInt(distinct) % 26) + random.nextInt(distinct) + '"';
    }
  }
}
