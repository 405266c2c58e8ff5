package io.varve.bench.frozen;

import io.varve.base.Mappers;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A row of the frozen cluster, worked out from its id. The checked-in folders rely on {@link #of}.
 */
record Visit(
    long ts,
    long id,
    @Nullable String site,
    @Nullable Long bytes,
    @Nullable Double score,
    @Nullable Boolean secure,
    @Nullable Long seen,
    @Nullable String note) {
  static final long HOUR = 3_600_000;

  /** 2024-01-01T00:00Z. */
  static final long START = 1_704_067_200_000L;

  /** Ids from {@code h * IDS_AN_HOUR} fall into hour {@code h}. */
  static final int IDS_AN_HOUR = 10_000;

  /** The first id that is written after the table got its last column. */
  private static final int FIRST_WITH_NOTE = 4 * IDS_AN_HOUR;

  private static final List<String> SITES = List.of("a.example", "", "zürich.example", "例.example");

  static Visit of(int id) {
    long ts = START + id / IDS_AN_HOUR * HOUR + id % IDS_AN_HOUR * 200L;
    return new Visit(
        ts,
        id,
        id % 11 == 0 ? null : SITES.get(id % SITES.size()),
        id % 7 == 0 ? null : id * 7919L % 100_003 - 50_000,
        id % 5 == 0 ? null : id % 97 / 4.0 - 3,
        id % 13 == 0 ? null : id % 3 == 0,
        id % 17 == 0 ? null : ts + id,
        id < FIRST_WITH_NOTE ? null : "note " + id);
  }

  static List<Visit> range(int from, int to) {
    return IntStream.range(from, to).mapToObj(Visit::of).toList();
  }

  String json() {
    return Mappers.JSON.writeValueAsString(this);
  }
}
