package io.varve.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.VarveException;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.Projection;
import io.varve.schema.TableSchema;
import io.varve.segment.bytes.Bits;
import io.varve.segment.bytes.PagePool;
import io.varve.segment.bytes.PageSource;
import io.varve.segment.bytes.Presence;
import io.varve.segment.bytes.SegmentBytes;
import io.varve.segment.column.Block;
import io.varve.segment.column.Dictionary;
import io.varve.segment.column.Utf8List;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
final class PagePoolTest {
  private static final TableSchema SCHEMA =
      SampleRows.schema(
          List.of("key"),
          new Projection(Granularity.MINUTE, List.of("key", "flag"), List.of("amount")));
  private static final byte[] INTACT =
      SegmentWriter.write(SCHEMA, SampleRows.random(new Random(1), 30_000, 0)).bytes();
  private static final Segment WHOLE = Segment.open(MemorySegment.ofArray(INTACT));

  /** A disk whose contents a test changes. */
  private static final class Disk implements PageSource {
    final AtomicInteger replacements = new AtomicInteger();
    volatile byte[] bytes = INTACT;
    volatile boolean retired;

    @Override
    public void read(long position, ByteBuffer into) {
      into.put(bytes, (int) position, into.remaining());
    }

    @Override
    public void replace() {
      replacements.incrementAndGet();
      bytes = INTACT;
    }

    @Override
    public boolean retired() {
      return retired;
    }

    void flip(int at) {
      byte[] damaged = INTACT.clone();
      damaged[at] ^= 1;
      bytes = damaged;
    }
  }

  private final Disk disk = new Disk();

  @Test
  void aPageThatComesBackWrongAfterEvictionIsNeverRead() throws IOException {
    PagePool pool = new PagePool(Long.MAX_VALUE);
    Segment segment = Segment.open(pool.open(disk, INTACT.length));
    disk.retired = true;
    int pages = 0;

    for (int at = 100; at < INTACT.length; at += Presence.PAGE_BYTES, pages++) {
      pool.evictRetired();
      assertThat(pool.residentBytes()).isZero();
      disk.flip(at);
      assertThat(probe(segment, at, 300)).isEqualTo(probe(WHOLE, at, 300));
    }

    assertThat(disk.replacements.get()).isGreaterThan(pages / 2);
  }

  @Test
  void readersGetTheRightValuesWhileTheirPagesAreEvicted() throws IOException {
    PagePool pool = new PagePool(8 * Presence.PAGE_BYTES);
    Segment segment = Segment.open(pool.open(disk, INTACT.length));
    disk.retired = true;

    CompletableFuture<?> readers =
        CompletableFuture.runAsync(() ->
            IntStream.range(0, 6)
                .parallel()
                .forEach(seed ->
                    assertThat(probe(segment, seed, 500)).isEqualTo(probe(WHOLE, seed, 500))));
    while (!readers.isDone()) {
      pool.evictRetired();
    }

    readers.join();
    assertThat(disk.replacements.get()).isZero();
  }

  @Test
  void aPoolStaysWithinItsCapacityAndLoadsOnlyWhatIsRead() throws IOException {
    PagePool pool = new PagePool(2L * INTACT.length);
    List<Segment> segments = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      segments.add(Segment.open(pool.open(disk, INTACT.length)));
    }
    assertThat(pool.residentBytes()).isLessThanOrEqualTo(8 * 3 * Presence.PAGE_BYTES);

    segments.forEach(Segment::toBatch);

    assertThat(pool.readBytes()).isGreaterThan(4L * INTACT.length);
    assertThat(pool.residentBytes()).isLessThanOrEqualTo(2L * INTACT.length);
  }

  @Test
  void aLongScanLeavesThePagesThatAreInUse() throws IOException {
    PagePool pool = new PagePool(4L * INTACT.length);
    Segment busy = Segment.open(pool.open(disk, INTACT.length));
    busy.toBatch();
    Segment.open(pool.open(disk, INTACT.length)).toBatch();
    busy.toBatch();
    for (int i = 0; i < 20; i++) {
      Segment.open(pool.open(disk, INTACT.length)).toBatch();
    }
    long read = pool.readBytes();

    busy.toBatch();

    assertThat(pool.readBytes()).isEqualTo(read);
  }

  @Test
  void aLongScanOfTheSameFilesLeavesThePagesThatAreInUse() throws IOException {
    PagePool pool = new PagePool(4L * INTACT.length);
    List<SegmentBytes> files = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      files.add(pool.open(disk, INTACT.length));
    }
    Runnable busy = () -> files.forEach(file -> file.getLong(Presence.PAGE_BYTES));
    busy.run();
    Segment.open(files.getFirst()).toBatch();
    busy.run();
    files.forEach(file -> Segment.open(file).toBatch());
    long read = pool.readBytes();

    busy.run();

    assertThat(pool.readBytes()).isEqualTo(read);
  }

  @Test
  void everyKindOfReadIsRightAcrossTheEndOfAPage() throws IOException {
    SegmentBytes paged = new PagePool(3 * Presence.PAGE_BYTES).open(disk, INTACT.length);
    SegmentBytes whole = new SegmentBytes(MemorySegment.ofArray(INTACT));

    for (int seed = 0; seed < 20_000; seed++) {
      assertThat(readNearAnEnd(paged, seed))
          .as("seed %d", seed)
          .isEqualTo(readNearAnEnd(whole, seed));
    }
    for (long outside : List.of(-8L, -1L, INTACT.length - 7L, (long) INTACT.length, 1L << 46)) {
      assertThatThrownBy(() -> paged.getLong(outside))
          .isInstanceOf(IndexOutOfBoundsException.class);
    }
  }

  private static List<Object> readNearAnEnd(SegmentBytes file, int seed) {
    Random random = new Random(seed);
    long at = random.nextLong(1, 4) * Presence.PAGE_BYTES - random.nextInt(1 << (1 + seed % 13));
    int count = 1 + random.nextInt(Block.ZONE_ROWS);
    int width = random.nextInt(10) == 0 ? Long.SIZE : 1 + random.nextInt(Bits.MAX_UNALIGNED_WIDTH);
    long bit = at * Byte.SIZE + (width == Long.SIZE ? 0 : random.nextInt(Byte.SIZE));
    int stride = width + Byte.SIZE * random.nextInt(30);
    List<Object> seen = new ArrayList<>(List.of(file.getInt(at), file.getLong(at)));

    byte[] bytes = new byte[40 * count + Long.BYTES];
    file.copy(at, bytes, 1, 40 * count);
    seen.add(Arrays.hashCode(bytes));
    file.copyWords(at, bytes, 0, count);
    seen.add(Arrays.hashCode(Arrays.copyOf(bytes, count)));
    int[] ints = new int[count + 1];
    file.copy(at, ints, 1, count);
    seen.add(Arrays.hashCode(ints));
    long[] values = new long[count + 1];
    file.copy(at, values, count);
    seen.add(Arrays.hashCode(values));
    file.unpack(bit, stride, width, 5, values, 1, count + 1);
    seen.add(Arrays.hashCode(values));

    IntStream rows = random.ints(count, 0, Block.ZONE_ROWS);
    int[] selected = (random.nextBoolean() ? rows.sorted() : rows).toArray();
    for (int done = 0; done < count; ) {
      done = file.gatherInZone(bit, stride, width, 5, selected, done, count, values);
    }
    seen.add(Arrays.hashCode(values));

    if (width < Long.SIZE) {
      long[] bits = new long[Block.ZONE_ROWS / Long.SIZE + 2];
      file.match(bit, width, count, 0, Bits.mask(width) / 2, bits);
      seen.add(BitSet.valueOf(bits).get(0, count));
    }
    return seen;
  }

  @Test
  void damageAnywhereIsFoundAtOpeningAndByVerifying() throws IOException {
    PagePool pool = new PagePool(Long.MAX_VALUE);
    Segment opened = Segment.open(pool.open(disk, INTACT.length));
    opened.verify();

    for (int at : List.of(0, Presence.PAGE_BYTES, INTACT.length - 5, INTACT.length - 1)) {
      disk.flip(at);
      assertThatThrownBy(() -> Segment.open(pool.open(disk, INTACT.length)))
          .isInstanceOf(VarveException.class);
      assertThatThrownBy(opened::verify).isInstanceOf(VarveException.class);
    }
  }

  /** A hash of what each way of reading gives at random places. */
  private static long probe(Segment segment, int seed, int places) {
    Random random = new Random(seed);
    long hash = 0;
    for (int i = 0; i < places; i++) {
      Block block = random.nextBoolean() ? segment.raw() : segment.projections().getFirst();
      hash = 31 * hash + probe(block, random.nextInt(block.width()), random).hashCode();
    }
    return hash;
  }

  private static List<Object> probe(Block block, int column, Random random) {
    int row = random.nextInt(block.rows());
    int count = Math.min(block.rows() - row, Block.ZONE_ROWS - row % Block.ZONE_ROWS);
    long value = block.get(column, row);
    long[] values = new long[Block.ZONE_ROWS];
    List<Object> seen = new ArrayList<>(List.of(value, block.isNull(column, row)));
    seen.add(block.keyRange(block.get(block.sortColumn(0), row)));
    seen.add(block.zoneMax(column, row / Block.ZONE_ROWS));
    block.read(column, row, count, values);
    seen.add(Arrays.hashCode(values));
    block.gather(column, random.ints(5, 0, block.rows()).toArray(), 5, values);
    seen.add(Arrays.hashCode(values));
    long[] bits = new long[Block.ZONE_ROWS / Long.SIZE + 2];
    block.match(column, row, count, value, value, bits, values);
    seen.add(bits[0] & Bits.mask(Math.min(count, Long.SIZE)));
    if (block.type(column) == ColumnType.STRING && !block.isNull(column, row)) {
      Dictionary strings = block.dictionary(column);
      Utf8List copy = new Utf8List();
      strings.copyTo((int) value, copy);
      seen.add(copy.get(0));
      seen.add(strings.codeOf(strings.get((int) value)));
    }
    return seen;
  }
}
