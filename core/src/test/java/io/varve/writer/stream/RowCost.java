package io.varve.writer.stream;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.ThreadMXBean;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.varve.base.Clock;
import io.varve.base.Suspects;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import io.varve.segment.SegmentWriter;
import io.varve.segment.column.Block;
import io.varve.writer.kafka.Replies;
import io.varve.writer.live.BucketedRows;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * Prints the CPU time and the garbage of each of a writer's steps for one click, on one thread. Its
 * arguments are a chunk's partitions, each one's records, the records of a batch, the chunks of a
 * commit, and the slices of a chunk. See journal/row-cost.md.
 */
final class RowCost {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final List<String> STEPS = List.of("inflate", "parse", "chunk", "segment");
  private static final int DISTINCT_EVENTS = 500_000;
  private static final int EVENTS_A_ROUND = 500_000;
  private static final int ROUNDS = 15;
  private static final long HOUR = 3_600_000;
  private static final long NOW = 1_700_001_000_000L;
  private static final List<String> DEVICES = List.of("phone", "desktop", "tablet", "tv");

  private final SplittableRandom random = new SplittableRandom(1);
  private final TableSchema schema = schema();
  private final long[][] nanos = new long[STEPS.size()][ROUNDS];
  private final long[] bytes = new long[STEPS.size()];
  private long lastNanos;
  private long lastBytes;
  private long id = 100_000_000;

  public static void main(String[] args) {
    int[] sizes = Stream.of(args).mapToInt(Integer::parseInt).toArray();
    new RowCost().run(sizes[0], sizes[1], sizes[2], sizes[3], sizes[4]);
  }

  private void run(int partitions, int records, int batch, int chunksOfCommit, int slices) {
    int perChunk = partitions * records;
    List<List<MemoryRecords>> chunks =
        Stream.generate(() -> Stream.generate(() -> log(records, batch)).limit(partitions).toList())
            .limit(DISTINCT_EVENTS / perChunk)
            .toList();
    var replies = new Replies();
    var suspects = new SuspectRecords(Suspects.none(), 1, "s");
    var decoder =
        new ChunkDecoder(schema, Runnable::run, slices, suspects, Clock.SYSTEM::wallMillis);
    ByteBuf wire = Unpooled.buffer();
    int commits = Math.ceilDiv(EVENTS_A_ROUND, perChunk * chunksOfCommit);
    long events = (long) commits * chunksOfCommit * perChunk;
    for (int round = 0, next = 0; round < ROUNDS; round++) {
      note(0, round);
      nanos[0][round] = 0;
      Arrays.fill(bytes, 0);
      long written = 0;
      for (int commit = 0; commit < commits; commit++) {
        Map<Long, List<Block>> hours = new TreeMap<>();
        for (int chunk = 0; chunk < chunksOfCommit; chunk++) {
          var fetched = replies.harvest(chunks.get(next++ % chunks.size()));
          note(0, round);
          BucketedRows rows = Objects.requireNonNull(decoder.decode(fetched, NOW)).rows();
          note(1, round);
          rows.rows().write(wire.clear());
          note(2, round);
          for (int run = 0; run < rows.buckets().length; run++) {
            hours.computeIfAbsent(rows.buckets()[run], _ -> new ArrayList<>()).add(rows.run(run));
          }
        }
        for (List<Block> runs : hours.values()) {
          written += SegmentWriter.writeWithoutRollups(schema, runs).summary().rows();
        }
        note(3, round);
      }
      if (written != events) {
        throw new IllegalStateException(written + " rows of " + events);
      }
    }
    for (int step = 0; step < STEPS.size(); step++) {
      long[] warm = Arrays.stream(nanos[step]).skip(ROUNDS / 3).sorted().toArray();
      System.out.printf(
          "%s %d ns (least %d), %d B; ",
          STEPS.get(step), warm[warm.length / 2] / events, warm[0] / events, bytes[step] / events);
    }
    System.out.println();
  }

  private void note(int step, int round) {
    long time = THREADS.getCurrentThreadCpuTime();
    long allocated = THREADS.getCurrentThreadAllocatedBytes();
    nanos[step][round] += time - lastNanos;
    bytes[step] += allocated - lastBytes;
    lastNanos = time;
    lastBytes = allocated;
  }

  private MemoryRecords log(int records, int batch) {
    ByteBuffer all = ByteBuffer.allocate(records * 150 + 1_000);
    for (int first = 0; first < records; first += batch) {
      SimpleRecord[] clicks =
          IntStream.range(first, Math.min(records, first + batch))
              .mapToObj(_ -> new SimpleRecord(NOW, click().getBytes(UTF_8)))
              .toArray(SimpleRecord[]::new);
      all.put(MemoryRecords.withRecords(first, Compression.lz4().build(), clicks).buffer());
    }
    return MemoryRecords.readableRecords(all.flip());
  }

  private String click() {
    long age = random.nextLong(random.nextInt(50) == 0 ? 6 * HOUR : 5_000);
    int advertiser = skewed(10_000);
    int country = skewed(200);
    return "{\"ts\":%d,\"event_id\":%d,\"advertiser_id\":%d,\"campaign_id\":%d,\"publisher\":\"site%d.example\",\"country\":\"%s\",\"device\":\"%s\",\"is_fraud\":%d,\"user_id\":%d,\"spend_micros\":%d,\"gen\":0}\n"
        .formatted(
            NOW - age,
            id++,
            advertiser,
            advertiser * 10 + skewed(10),
            skewed(5_000),
            Character.toString('A' + country / 26) + Character.toString('A' + country % 26),
            DEVICES.get(skewed(5) - 1),
            random.nextInt(50) == 0 ? 1 : 0,
            random.nextInt(50_000_000),
            (long) (300_000 * Math.exp(random.nextGaussian())));
  }

  /** From 1 up to the bound, with odds that fall as the number grows. */
  private int skewed(int bound) {
    return (int) Math.pow(bound, random.nextDouble());
  }

  private static TableSchema schema() {
    List<Column> columns = new ArrayList<>(List.of(Column.TIME));
    Stream.of(
            "event_id",
            "advertiser_id",
            "campaign_id",
            "is_fraud",
            "user_id",
            "spend_micros",
            "gen")
        .forEach(name -> columns.add(new Column(name, ColumnType.LONG)));
    Stream.of("publisher", "country", "device")
        .forEach(name -> columns.add(new Column(name, ColumnType.STRING)));
    return new TableSchema(
        new TimeSpec("ts", TimeSpec.Format.MILLIS),
        columns,
        Granularity.HOUR,
        List.of("advertiser_id"),
        List.of(),
        null);
  }
}
