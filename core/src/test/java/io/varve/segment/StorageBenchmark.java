package io.varve.segment;

import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.Projection;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import io.varve.segment.column.Block;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.RowBatchBuilder;
import io.varve.segment.column.RowRange;
import io.varve.segment.rollup.Rollup;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Measures the segment format on one thread, with skewed ad clicks. Its arguments are a scratch
 * folder and the millions of rows in the dense hour. It is a program, and no test runs it.
 */
public final class StorageBenchmark {
  private static final int ADVERTISER = 2;
  private static final int SPEND = 8;
  private static final int HISTORY_HOURS = 720;
  private static final int HISTORY_ROWS = 250_000;
  private static final int OUTPUT_ROWS = 2_180_000;
  private static final List<String> MEASURES = List.of("spend");
  private static final Zipf ADVERTISERS = new Zipf(10_000, 1);
  private static final Zipf CAMPAIGNS = new Zipf(10, 1);
  private static final Zipf PUBLISHERS = new Zipf(5000, 1);
  private static final Zipf COUNTRIES = new Zipf(200, 1.2);
  private static final Zipf DEVICES = new Zipf(4, 1);

  public static final TableSchema CLICKS =
      new TableSchema(
          new TimeSpec("ts", TimeSpec.Format.MILLIS),
          List.of(
              Column.TIME,
              number("event"),
              number("advertiser"),
              number("campaign"),
              text("publisher"),
              text("country"),
              text("device"),
              number("visitor"),
              number("spend"),
              number("fraud"),
              number("gen")),
          Granularity.HOUR,
          List.of("advertiser"),
          List.of(
              new Projection(Granularity.MINUTE, List.of("advertiser"), MEASURES),
              new Projection(
                  Granularity.HOUR, List.of("advertiser", "campaign", "fraud"), MEASURES),
              new Projection(
                  Granularity.HOUR,
                  List.of("advertiser", "campaign", "country", "device"),
                  MEASURES)),
          null);

  private final Path folder;
  private long checksum;

  private StorageBenchmark(Path folder) {
    this.folder = folder;
  }

  public static void main(String[] args) throws IOException {
    StorageBenchmark benchmark = new StorageBenchmark(Files.createDirectories(Path.of(args[0])));
    benchmark.smallMerges();
    benchmark.history();
    benchmark.denseHour(Integer.parseInt(args[1]));
    System.out.println("checksum " + benchmark.checksum);
  }

  private void smallMerges() throws IOException {
    List<Segment> inputs = new ArrayList<>();
    for (int writer = 0; writer < 48; writer++) {
      inputs.add(map(SegmentWriter.writeWithoutRollups(CLICKS, clicks(writer, 6250, 0, 1000))));
    }
    report(
        "merge 48 x 6,250 rows, ns a row",
        15,
        () -> {
          checksum +=
              SampleRows.write(CLICKS, new SegmentMerger(CLICKS, inputs, OUTPUT_ROWS), 0)
                  .bytes()
                  .length;
          return 48L * 6250;
        });
    RowBatch one = clicks(1, 1, 0, 1000);
    report(
        "write 1 row, ns",
        9,
        () ->
            IntStream.range(0, 20_000)
                .filter(_ -> SegmentWriter.write(CLICKS, one).bytes().length > 0)
                .count());
    RowBatch live = clicks(1, 300_000, 0, 1000);
    report("sort 300,000 live rows, ns a row", 15, () -> live.sorted(CLICKS).rows());
  }

  private void history() throws IOException {
    EncodedSegment hour = SegmentWriter.write(CLICKS, clicks(1, HISTORY_ROWS, 0, SampleRows.HOUR));
    System.out.printf("thin hour: %.1f bytes a row%n", (double) hour.bytes().length / HISTORY_ROWS);
    Segment[] hours = new Segment[HISTORY_HOURS];
    for (int i = 0; i < hours.length; i++) {
      hours[i] = map(hour);
    }
    hours[0]
        .projections()
        .forEach(rollup -> System.out.println("  " + rollup.rows() + " rows " + rollup.shape()));
    SplittableRandom random = new SplittableRandom(1);
    long[] values = new long[Block.ZONE_ROWS];
    report(
        "one key's count and sum, ns a segment",
        15,
        () -> {
          for (int query = 0; query < 300; query++) {
            lookUp(hours, random.nextInt(10_000), values);
          }
          return 300L * hours.length;
        });
    report(
        "decode, ns a value",
        15,
        () -> {
          for (int i = 0; i < 40; i++) {
            decode(hours[random.nextInt(hours.length)].raw(), values);
          }
          return 40L * HISTORY_ROWS;
        });
  }

  private void lookUp(Segment[] hours, long key, long[] values) {
    for (Segment segment : hours) {
      Rollup byKey = segment.projections().getFirst();
      long range = byKey.keyRange(key);
      byKey.read(Rollup.ROW_COUNT, RowRange.from(range), RowRange.size(range), values);
      checksum += values[0];
      byKey.read(Rollup.sumOf(SPEND), RowRange.from(range), RowRange.size(range), values);
      checksum += values[0];
    }
  }

  private void decode(Block block, long[] values) {
    for (int from = 0; from < block.rows(); from += values.length) {
      block.read(SPEND, from, Math.min(values.length, block.rows() - from), values);
      checksum += values[0];
    }
  }

  private void denseHour(int millions) throws IOException {
    long span = SampleRows.HOUR / millions;
    List<Segment> inputs = new ArrayList<>();
    for (int i = 0; i < millions; i++) {
      inputs.add(
          map(SegmentWriter.writeWithoutRollups(CLICKS, clicks(i, 1_000_000, i * span, span))));
    }
    long start = System.nanoTime();
    SegmentMerger merger = new SegmentMerger(CLICKS, inputs, OUTPUT_ROWS);
    long bytes =
        IntStream.range(0, merger.outputs())
            .mapToLong(i -> SampleRows.write(CLICKS, merger, i).bytes().length)
            .sum();
    double rows = millions * 1e6;
    System.out.printf(
        "dense hour: %d outputs, %.1f bytes a row, %.1f ns a row%n",
        merger.outputs(), bytes / rows, (System.nanoTime() - start) / rows);
  }

  /** Rows from a span of time. Event ids are unique across seeds, in 40 bits. */
  public static RowBatch clicks(int seed, int rows, long from, long span) {
    SplittableRandom random = new SplittableRandom(seed);
    RowBatchBuilder builder = new RowBatchBuilder(CLICKS.types());
    for (int row = 0; row < rows; row++) {
      int advertiser = ADVERTISERS.draw(random);
      builder.putLong(0, from + span * row / rows);
      builder.putLong(1, (long) seed << 32 | row);
      builder.putLong(ADVERTISER, advertiser);
      builder.putLong(3, advertiser * 10L + CAMPAIGNS.draw(random));
      builder.putString(4, "site-" + PUBLISHERS.draw(random) + ".example");
      builder.putString(5, "c" + COUNTRIES.draw(random));
      builder.putString(6, "device" + DEVICES.draw(random));
      builder.putLong(7, random.nextInt(50_000_000));
      builder.putLong(SPEND, (long) (300_000 * Math.exp(random.nextGaussian())));
      builder.putLong(9, random.nextInt(50) == 0 ? 1 : 0);
      builder.putLong(10, 0);
      builder.endRow();
    }
    return builder.build();
  }

  private Segment map(EncodedSegment segment) throws IOException {
    return map(folder, segment);
  }

  static Segment map(Path folder, EncodedSegment segment) throws IOException {
    Path file = Files.write(Files.createTempFile(folder, "segment", null), segment.bytes());
    try (FileChannel channel = FileChannel.open(file)) {
      return Segment.open(
          channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), Arena.global()));
    } finally {
      Files.delete(file);
    }
  }

  /** Prints the median cost of the units that a round says it did. */
  private static void report(String what, int rounds, LongSupplier round) {
    double[] costs = new double[rounds];
    for (int i = 0; i < rounds; i++) {
      long start = System.nanoTime();
      long units = round.getAsLong();
      costs[i] = (double) (System.nanoTime() - start) / units;
    }
    Arrays.sort(costs);
    System.out.printf("%s: %.2f%n", what, costs[rounds / 2]);
  }

  private static Column number(String name) {
    return new Column(name, ColumnType.LONG);
  }

  private static Column text(String name) {
    return new Column(name, ColumnType.STRING);
  }

  private static final class Zipf {
    private final double[] cumulative;

    Zipf(int size, double exponent) {
      cumulative =
          IntStream.rangeClosed(1, size).mapToDouble(rank -> Math.pow(rank, -exponent)).toArray();
      for (int i = 1; i < size; i++) {
        cumulative[i] += cumulative[i - 1];
      }
    }

    int draw(SplittableRandom random) {
      int at =
          Arrays.binarySearch(cumulative, random.nextDouble(cumulative[cumulative.length - 1]));
      return at < 0 ? -at - 1 : at;
    }
  }
}
