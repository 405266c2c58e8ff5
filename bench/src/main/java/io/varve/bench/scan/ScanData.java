package io.varve.bench.scan;

import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.Projection;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import io.varve.segment.RowBatch;
import io.varve.segment.RowBatchBuilder;
import io.varve.segment.Segment;
import io.varve.segment.SegmentWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** A store's segments and tail: thin history, a current hour of large segments, and fresh rows. */
final class ScanData {
  static final long HOUR = Granularity.HOUR.millis();
  static final long NOW = Instant.parse("2026-11-10T10:20:00Z").toEpochMilli();

  private static final int HISTORY_ROWS = 250_000;
  private static final int HOT_SEGMENTS = 10;
  private static final int TAIL_BATCHES = 15;
  private static final int TAIL_ROWS = 33_000;
  private static final int TAIL_TAGS = 48;
  private static final long TAIL_MILLIS = 2000;
  private static final List<String> SPEND = List.of("spend_micros");

  /** The ways in which tables differ most, for the engine. */
  enum Shape {
    STANDARD(720, 3_000_000, 10_000, ColumnType.LONG, true),
    NO_PROJECTIONS(48, 500_000, 10_000, ColumnType.LONG, false),
    STRING_KEYS(48, 500_000, 500_000, ColumnType.STRING, true);

    final int hours;
    final int hotRows;
    final int keys;
    final ColumnType keyType;
    final boolean projections;

    Shape(int hours, int hotRows, int keys, ColumnType keyType, boolean projections) {
      this.hours = hours;
      this.hotRows = hotRows;
      this.keys = keys;
      this.keyType = keyType;
      this.projections = projections;
    }
  }

  /** Draws ranks from 0, with weights that fall as a power of the rank. */
  static final class Zipf {
    private final double[] cumulative;

    Zipf(int size, double exponent) {
      cumulative = new double[size];
      Arrays.setAll(cumulative, rank -> Math.pow(rank + 1, -exponent));
      Arrays.parallelPrefix(cumulative, Double::sum);
    }

    int draw(SplittableRandom random) {
      int at =
          Arrays.binarySearch(cumulative, random.nextDouble(cumulative[cumulative.length - 1]));
      return at < 0 ? ~at : at;
    }
  }

  record Tail(RowBatch rows, int[] tags, boolean[] visible) {}

  final Shape shape;
  final TableSchema schema;
  final Zipf advertisers;
  final Zipf campaigns = new Zipf(10, 1);
  final Zipf countries = new Zipf(200, 1.2);
  final Zipf devices = new Zipf(4, 1);
  final List<Segment> segments;
  final List<Tail> tail;

  private final Zipf publishers = new Zipf(5000, 1);

  /** Segment files already in {@code dir} are used again. */
  ScanData(Shape shape, Path dir) throws IOException {
    this.shape = shape;
    schema = schemaOf(shape);
    advertisers = new Zipf(shape.keys, 1);
    Files.createDirectories(dir);
    segments =
        IntStream.range(-shape.hours, HOT_SEGMENTS)
            .parallel()
            .mapToObj(number -> segment(number, dir.resolve(shape + "." + number)))
            .toList();
    tail = IntStream.range(0, TAIL_BATCHES).mapToObj(this::tailBatch).toList();
  }

  private static TableSchema schemaOf(Shape shape) {
    List<Column> columns =
        List.of(
            Column.TIME,
            new Column("advertiser_id", shape.keyType),
            new Column("campaign_id", ColumnType.LONG),
            new Column("publisher", ColumnType.STRING),
            new Column("country", ColumnType.STRING),
            new Column("device", ColumnType.STRING),
            new Column("user_id", ColumnType.LONG),
            new Column("spend_micros", ColumnType.LONG),
            new Column("is_fraud", ColumnType.LONG));
    List<Projection> projections =
        List.of(
            new Projection(Granularity.MINUTE, List.of("advertiser_id"), SPEND),
            new Projection(
                Granularity.HOUR, List.of("advertiser_id", "campaign_id", "is_fraud"), SPEND),
            new Projection(
                Granularity.HOUR,
                List.of("advertiser_id", "campaign_id", "country", "device"),
                SPEND));
    return new TableSchema(
        new TimeSpec("ts", TimeSpec.Format.MILLIS),
        columns,
        Granularity.HOUR,
        List.of("advertiser_id"),
        shape.projections ? projections : List.of(),
        null);
  }

  /** A negative number is an hour of history, and any other a part of the current hour. */
  private Segment segment(int number, Path file) {
    long hour = Granularity.HOUR.floor(NOW);
    long share = (NOW - TAIL_MILLIS - hour) / HOT_SEGMENTS;
    try {
      if (!Files.exists(file)) {
        RowBatch rows =
            number < 0
                ? rows(HISTORY_ROWS, hour + number * HOUR, HOUR, 0)
                : rows(shape.hotRows, hour + number * share, share, 0);
        Files.write(file, SegmentWriter.write(schema, rows).bytes());
      }
      try (FileChannel channel = FileChannel.open(file)) {
        return Segment.open(
            channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), Arena.ofAuto()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Tail tailBatch(int number) {
    long share = TAIL_MILLIS / TAIL_BATCHES;
    RowBatch rows = rows(TAIL_ROWS, NOW - TAIL_MILLIS + number * share, share, 0.02);
    boolean[] visible = new boolean[TAIL_TAGS];
    Arrays.fill(visible, 1, TAIL_TAGS, true);
    int[] tags = new SplittableRandom(number).ints(TAIL_ROWS, 0, TAIL_TAGS).toArray();
    return new Tail(rows.sorted(schema), tags, visible);
  }

  private RowBatch rows(int count, long start, long length, double lateShare) {
    SplittableRandom random = new SplittableRandom(start);
    RowBatchBuilder builder = new RowBatchBuilder(schema.types());
    for (int row = 0; row < count; row++) {
      long lateness =
          random.nextDouble() < lateShare ? (long) (random.nextExponential() * HOUR) : 0;
      int advertiser = advertisers.draw(random);
      builder.putLong(0, start + random.nextLong(length) - lateness);
      if (shape.keyType == ColumnType.STRING) {
        builder.putString(1, "advertiser-" + advertiser);
      } else {
        builder.putLong(1, advertiser);
      }
      builder.putLong(2, 10L * advertiser + campaigns.draw(random));
      builder.putString(3, "publisher-" + publishers.draw(random));
      builder.putString(4, "country-" + countries.draw(random));
      builder.putString(5, "device-" + devices.draw(random));
      builder.putLong(6, random.nextInt(50_000_000));
      builder.putLong(7, (long) (300_000 * Math.exp(random.nextGaussian())));
      builder.putLong(8, random.nextInt(50) == 0 ? 1 : 0);
      builder.endRow();
    }
    return builder.build();
  }
}
