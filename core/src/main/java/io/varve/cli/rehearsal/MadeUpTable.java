package io.varve.cli.rehearsal;

import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.Projection;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;

/** Tables, rows and queries that between them take the common ways through the engine. */
enum MadeUpTable {
  NUMBERED(
      ColumnType.LONG,
      List.of(
          rollup(Granularity.MINUTE, "k"),
          rollup(Granularity.HOUR, "k", "kind", "flag"),
          rollup(Granularity.HOUR, "k", "kind", "colour", "size"))),
  NAMED(ColumnType.STRING, List.of());

  static final String CSV_HEADER = "at,k,kind,flag,colour,size,label,id,amount\n";
  static final Duration HISTORY = Duration.ofDays(4);

  private static final int ONE_LATE_IN = 30;
  private static final int KEYS = 3_000;
  private static final int KINDS = 8;
  private static final int COLOURS = 40;
  private static final int SIZES = 3;
  private static final int LABELS = 2_000;

  private static final List<String> GROUPS =
      List.of(
          "TIME_FLOOR(__time, 'PT1M')",
          "TIME_FLOOR(__time, 'PT1H')",
          "TIME_FLOOR(__time, 'P1D', NULL, 'Europe/Paris')",
          "TIME_FLOOR(__time, 'P1D', NULL, 'Asia/Kolkata')",
          "kind",
          "colour, size",
          "label",
          "k",
          "");

  private final ColumnType keyType;

  @SuppressWarnings("ImmutableEnumChecker") // The list is immutable.
  private final List<Projection> projections;

  MadeUpTable(ColumnType keyType, List<Projection> projections) {
    this.keyType = keyType;
    this.projections = projections;
  }

  private static Projection rollup(Granularity granularity, String... dimensions) {
    return new Projection(granularity, List.of(dimensions), List.of("amount"));
  }

  String path() {
    return "/v1/tables/" + name();
  }

  TableSchema schema() {
    List<Column> columns =
        List.of(
            Column.TIME,
            new Column("k", keyType),
            new Column("kind", ColumnType.LONG),
            new Column("flag", ColumnType.LONG),
            new Column("colour", ColumnType.STRING),
            new Column("size", ColumnType.STRING),
            new Column("label", ColumnType.STRING),
            new Column("id", ColumnType.LONG),
            new Column("amount", ColumnType.LONG));
    var time = new TimeSpec("at", TimeSpec.Format.MILLIS);
    return new TableSchema(time, columns, Granularity.HOUR, List.of("k"), projections, null);
  }

  /** A record of the present, or now and then of the last few hours. */
  String liveRow() {
    RandomGenerator random = ThreadLocalRandom.current();
    Duration lateness =
        random.nextInt(ONE_LATE_IN) == 0 ? Duration.ofHours(3) : Duration.ofSeconds(5);
    return row(System.currentTimeMillis() - random.nextLong(lateness.toMillis()), false, random);
  }

  /** A line of CSV, or else a JSON object. */
  String row(long millis, boolean csv, RandomGenerator random) {
    StringBuilder row = new StringBuilder();
    row.append(csv ? "" : "{\"at\":").append(millis);
    row.append(csv ? "," : ",\"k\":").append(key(csv ? "" : "\"", random));
    row.append(csv ? "," : ",\"kind\":").append(skewed(KINDS, random));
    row.append(csv ? "," : ",\"flag\":").append(random.nextInt(20) / 19);
    row.append(csv ? ",c" : ",\"colour\":\"c").append(skewed(COLOURS, random));
    row.append(csv ? ",s" : "\",\"size\":\"s").append(skewed(SIZES, random));
    row.append(csv ? ",label" : "\",\"label\":\"label").append(skewed(LABELS, random));
    row.append(csv ? "," : "\",\"id\":").append(random.nextLong(1L << 32));
    row.append(csv ? "," : ",\"amount\":").append(skewed(1 << 20, random));
    return row.append(csv ? "\n" : "}").toString();
  }

  String query(Instant now, RandomGenerator random) {
    String group = GROUPS.get(random.nextInt(GROUPS.size()));
    boolean byTime = group.startsWith("TIME_FLOOR");
    boolean top = !byTime && !group.isEmpty() && random.nextBoolean();
    StringBuilder sql = new StringBuilder("SELECT ");
    sql.append(group).append(byTime ? " AS t" : "").append(group.isEmpty() ? "" : ", ");
    sql.append(top ? "SUM(amount) AS total" : "SUM(amount) AS total, COUNT(*) AS n");
    sql.append(" FROM ").append(name()).append(" WHERE ");
    if (!group.equals("k")) {
      sql.append("k = ").append(key("'", random)).append(" AND ");
    }
    sql.append(condition(random));
    sql.append(window(now, group.equals("k") || group.contains("PT1M"), random));
    sql.append(group.isEmpty() ? "" : group.contains(", s") ? " GROUP BY 1, 2" : " GROUP BY 1");
    return sql.append(top ? " ORDER BY total DESC LIMIT 10" : byTime ? " ORDER BY 1" : "")
        .toString();
  }

  private static String condition(RandomGenerator random) {
    return switch (random.nextInt(8)) {
      case 0 -> "kind = " + skewed(KINDS, random) + " AND ";
      case 1 -> "flag = 0 AND ";
      case 2 -> "colour = 'c" + skewed(COLOURS, random) + "' AND size = 's0' AND ";
      default -> "";
    };
  }

  private static String window(Instant now, boolean brief, RandomGenerator random) {
    Duration length = brief ? Duration.ofHours(1) : HISTORY.dividedBy(1L << random.nextInt(5));
    Instant end = random.nextInt(10) == 0 ? now.minus(HISTORY.dividedBy(2)) : now;
    Instant start = end.minus(length).minusMillis(random.nextInt(600_000));
    return switch (random.nextInt(3)) {
      case 0 -> during(millis(start), millis(end));
      default ->
          during(
              literal(start.truncatedTo(brief ? ChronoUnit.MINUTES : ChronoUnit.HOURS)),
              literal(end.truncatedTo(ChronoUnit.SECONDS)));
    };
  }

  private static String during(String start, String end) {
    return "__time >= " + start + " AND __time < " + end;
  }

  private static String millis(Instant time) {
    return "MILLIS_TO_TIMESTAMP(" + time.toEpochMilli() + ")";
  }

  private static String literal(Instant time) {
    return "TIMESTAMP '" + time.toString().replace('T', ' ').replace("Z", "'");
  }

  private String key(String quote, RandomGenerator random) {
    int key = skewed(KEYS, random);
    return keyType == ColumnType.LONG ? Integer.toString(key) : quote + "key" + key + quote;
  }

  /** Below the bound, with each doubling about as likely as the last. */
  private static int skewed(int bound, RandomGenerator random) {
    return (int) Math.pow(bound + 1, random.nextDouble()) - 1;
  }
}
