package io.varve.bench.sql;

import io.varve.base.Mappers;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.Projection;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;

/** The table that random queries read. Its doubles are quarters, so that their sums are exact. */
final class Events {
  static final long HOUR = 3_600_000;

  /** The clock changes of New York and Berlin in 2026, and a new year. */
  static final List<Long> LANDMARKS =
      Stream.of(
              "2026-03-08T07:00:00Z",
              "2026-03-29T01:00:00Z",
              "2026-10-25T01:00:00Z",
              "2026-11-01T06:00:00Z",
              "2027-01-01T00:00:00Z")
          .map(time -> Instant.parse(time).toEpochMilli())
          .toList();

  static final List<String> WORDS =
      List.of(
          "", "a", "ab", "Ab", "abc", " b a ", "bab", "café", "50%", "a_b", "it's", "x,\"y\"",
          "z\\");

  static final List<Column> COLUMNS =
      List.of(
          Column.TIME,
          new Column("id", ColumnType.LONG),
          new Column("k", ColumnType.LONG),
          new Column("n", ColumnType.LONG),
          new Column("x", ColumnType.DOUBLE),
          new Column("s", ColumnType.STRING),
          new Column("u", ColumnType.STRING),
          new Column("b", ColumnType.BOOLEAN));

  static final List<Projection> PROJECTIONS =
      List.of(
          new Projection(Granularity.MINUTE, List.of("k"), List.of("n", "x")),
          new Projection(Granularity.HOUR, List.of("k", "u"), List.of("n", "x")),
          new Projection(Granularity.HOUR, List.of("s", "b"), List.of("n")));

  /** The same table for the HTTP API. */
  static final String DEFINITION =
      Mappers.JSON.writeValueAsString(
          Map.of(
              "time", Map.of("field", "ts", "format", "millis"),
              "columns", COLUMNS.subList(1, COLUMNS.size()),
              "clusterBy", List.of("k"),
              "projections", PROJECTIONS));

  private Events() {}

  static String json(List<Object> row) {
    Map<String, Object> fields = new LinkedHashMap<>();
    COLUMNS.forEach(column ->
        fields.put(column.equals(Column.TIME) ? "ts" : column.name(), row.get(fields.size())));
    return Mappers.JSON.writeValueAsString(fields);
  }

  static TableSchema schema(
      Granularity buckets, List<String> clusterBy, List<Projection> projections) {
    return new TableSchema(
        new TimeSpec("ts", TimeSpec.Format.MILLIS), COLUMNS, buckets, clusterBy, projections, null);
  }

  /** Each row has a value or null for each of {@link #COLUMNS}. */
  static List<List<Object>> rows(long seed, int count) {
    Random random = new Random(seed);
    List<List<Object>> rows = new ArrayList<>();
    for (long id = 0; id < count; id++) {
      rows.add(
          Arrays.asList(
              time(random),
              id,
              orNull(random, (long) random.nextInt(1 + random.nextInt(8))),
              orNull(random, random.nextLong(-50, 200)),
              orNull(random, random.nextInt(-200, 400) / 4.0),
              orNull(random, WORDS.get(random.nextInt(WORDS.size()))),
              orNull(random, WORDS.get(random.nextInt(4))),
              orNull(random, random.nextBoolean())));
    }
    return rows;
  }

  /** Times crowd round the landmarks, and round the quarter hours, where periods start. */
  static long time(Random random) {
    long landmark = LANDMARKS.get(random.nextInt(LANDMARKS.size()));
    int reach = random.nextInt(4) == 0 ? 4 * 26 : 4 * 2;
    long quarter = landmark + random.nextInt(-reach, reach) * HOUR / 4;
    return switch (random.nextInt(4)) {
      case 0 -> quarter;
      case 1 -> quarter - 1;
      default -> quarter + random.nextInt(120_000);
    };
  }

  private static Object orNull(Random random, Object value) {
    return random.nextInt(12) == 0 ? null : value;
  }
}
