package io.varve.store;

import io.varve.base.Mappers;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.Projection;
import io.varve.schema.Slots;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import io.varve.segment.EncodedSegment;
import io.varve.segment.SegmentWriter;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.RowBatchBuilder;
import io.varve.timeline.FileRef;
import io.varve.timeline.StoredSegment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Ad clicks as a store holds them 20 minutes into an hour: thin history, and then 62 minutes at a
 * full rate, in the runs that merges leave. Files that a folder already has are used again.
 */
final class DenseClicks {
  static final long MINUTE = 60_000;
  static final long HOUR = 60 * MINUTE;
  static final long NOW = Instant.parse("2026-11-10T10:20:00Z").toEpochMilli();
  static final long TAIL_MILLIS = 2_000;
  static final Zipf ADVERTISERS = new Zipf(10_000, 1);
  static final Zipf CAMPAIGNS = new Zipf(10, 1);
  static final Zipf COUNTRIES = new Zipf(200, 1.2);
  static final Zipf DEVICES = new Zipf(4, 1.3);

  private static final Zipf PUBLISHERS = new Zipf(5_000, 1);
  private static final int HOURS = 720;
  private static final int LATE_HOURS = 6;
  private static final int FILE_ROWS = 2_200_000;

  /** Draws ranks from 0, with weights that fall as a power of the rank. */
  static final class Zipf {
    private final double[] cumulative;

    Zipf(int size, double exponent) {
      cumulative = new double[size];
      Arrays.setAll(cumulative, rank -> Math.pow(rank + 1, -exponent));
      Arrays.parallelPrefix(cumulative, Double::sum);
    }

    int size() {
      return cumulative.length;
    }

    double share(int rank) {
      return (cumulative[rank] - (rank == 0 ? 0 : cumulative[rank - 1])) / cumulative[size() - 1];
    }

    int draw(SplittableRandom random) {
      int at = Arrays.binarySearch(cumulative, random.nextDouble(cumulative[size() - 1]));
      return at < 0 ? ~at : at;
    }
  }

  /** The rows of some slots, out of so many in all slots and these times. */
  private record Part(long from, long to, double rows, long slots) {}

  final TableSchema schema;
  private final List<Part> parts = new ArrayList<>();

  DenseClicks(int rowsPerSecond, int historyRows, boolean projections) {
    schema = schemaOf(projections);
    long hour = Granularity.HOUR.floor(NOW);
    for (int age = HOURS; age > 0; age--) {
      addRun(hour - age * HOUR, hour - (age - 1) * HOUR, historyRows);
    }
    long[] ends = {
      -42 * MINUTE,
      -12 * MINUTE,
      -3 * MINUTE,
      0,
      840_000,
      1_110_000,
      1_170_000,
      1_190_000,
      1_196_000,
      1_198_000
    };
    for (int run = 1; run < ends.length; run++) {
      long millis = ends[run] - ends[run - 1];
      addRun(hour + ends[run - 1], hour + ends[run], rowsPerSecond * (millis / 1e3));
    }
    for (int age = 1; age <= LATE_HOURS; age++) {
      double perSecond = rowsPerSecond * 0.019 * Math.exp(-age);
      for (int seconds : new int[] {2_400, 500, 100, 15, 2}) {
        addRun(hour - age * HOUR, hour - (age - 1) * HOUR, perSecond * seconds + 10);
      }
    }
  }

  /** A run divides the slots among its files, and a slot that is too large for one by time. */
  private void addRun(long from, long to, double rows) {
    double[] ofSlot = new double[Slots.COUNT];
    for (int key = 0; key < ADVERTISERS.size(); key++) {
      ofSlot[Slots.of(key)] += rows * ADVERTISERS.share(key);
    }
    for (int slot = 0; slot < Slots.COUNT; ) {
      long slots = Slots.only(slot);
      double held = ofSlot[slot++];
      while (rows < 2 * FILE_ROWS && slot < Slots.COUNT && held + ofSlot[slot] < FILE_ROWS) {
        slots |= Slots.only(slot);
        held += ofSlot[slot++];
      }
      int pieces = (int) Math.ceil(held / FILE_ROWS);
      for (int piece = 0; piece < pieces; piece++) {
        long start = from + (to - from) * piece / pieces;
        parts.add(new Part(start, from + (to - from) * (piece + 1) / pieces, rows / pieces, slots));
      }
    }
  }

  /** Writes the files that are missing, and lists all. */
  List<StoredSegment> write(Path folder) throws IOException {
    Files.createDirectories(folder);
    return IntStream.range(0, parts.size())
        .parallel()
        .mapToObj(number -> file(number, folder))
        .toList();
  }

  private StoredSegment file(int number, Path folder) {
    Path note = folder.resolve(number + ".smile");
    if (!Files.exists(note)) {
      Part part = parts.get(number);
      RowBatch rows = rows(part.from, part.to, part.rows, part.slots, number);
      EncodedSegment encoded = SegmentWriter.write(schema, rows);
      FileRef ref = new FileRef(number + ".segment", 0, encoded.bytes().length);
      try {
        Files.write(folder.resolve(ref.key()), encoded.bytes());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      Mappers.BINARY.writeValue(note, new StoredSegment(ref, encoded.summary()));
    }
    return Mappers.BINARY.readValue(note, StoredSegment.class);
  }

  RowBatch rows(long from, long to, double inAllSlots, long slots, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    String[] publishers = names("site", PUBLISHERS);
    String[] countries = names("country", COUNTRIES);
    String[] devices = names("device", DEVICES);
    RowBatchBuilder builder = new RowBatchBuilder(schema.types());
    for (int key = 0; key < ADVERTISERS.size(); key++) {
      double mean = Slots.contains(slots, Slots.of(key)) ? inAllSlots * ADVERTISERS.share(key) : 0;
      for (int left = (int) (mean + random.nextDouble()); left > 0; left--) {
        builder.putLong(0, random.nextLong(from, to));
        builder.putLong(1, key);
        builder.putLong(2, 10L * key + CAMPAIGNS.draw(random));
        builder.putString(3, publishers[PUBLISHERS.draw(random)]);
        builder.putString(4, countries[COUNTRIES.draw(random)]);
        builder.putString(5, devices[DEVICES.draw(random)]);
        builder.putLong(6, (long) (300_000 * Math.exp(random.nextGaussian())));
        builder.putLong(7, random.nextInt(50) == 0 ? 1 : 0);
        builder.endRow();
      }
    }
    return builder.build();
  }

  private static String[] names(String prefix, Zipf values) {
    return IntStream.range(0, values.size()).mapToObj(i -> prefix + i).toArray(String[]::new);
  }

  private static TableSchema schemaOf(boolean projections) {
    List<String> spend = List.of("spend");
    List<Projection> declared =
        List.of(
            new Projection(Granularity.MINUTE, List.of("advertiser"), spend),
            new Projection(Granularity.HOUR, List.of("advertiser", "campaign", "fraud"), spend),
            new Projection(
                Granularity.HOUR, List.of("advertiser", "campaign", "country", "device"), spend));
    return new TableSchema(
        new TimeSpec("ts", TimeSpec.Format.MILLIS),
        List.of(
            Column.TIME,
            new Column("advertiser", ColumnType.LONG),
            new Column("campaign", ColumnType.LONG),
            new Column("publisher", ColumnType.STRING),
            new Column("country", ColumnType.STRING),
            new Column("device", ColumnType.STRING),
            new Column("spend", ColumnType.LONG),
            new Column("fraud", ColumnType.LONG)),
        Granularity.HOUR,
        List.of("advertiser"),
        projections ? declared : List.of(),
        null);
  }
}
