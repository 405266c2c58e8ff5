package io.varve.input;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import io.varve.base.VarveException;
import io.varve.input.OnePageFile.Codec;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.TableSchema;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.apache.parquet.bytes.HeapByteBufferAllocator;
import org.apache.parquet.column.values.delta.DeltaBinaryPackingValuesWriterForLong;
import org.apache.parquet.column.values.rle.RunLengthBitPackingHybridEncoder;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Pages of every bit width and codec from parquet-java's encoders, and pages that lie. */
final class ParquetEncodingsTest {
  private static final long SEED = Long.getLong("varve.seed", 1);
  private static final HeapByteBufferAllocator HEAP = new HeapByteBufferAllocator();

  @TempDir Path dir;

  private final SplittableRandom random = new SplittableRandom(SEED);

  @ParameterizedTest
  @EnumSource
  void dictionaryIndexesMayHaveAnyWidth(Codec codec) throws IOException {
    for (int bits = 0; bits <= Integer.SIZE; bits++) {
      int words = random.nextInt(1, (1 << Math.min(bits, 12)) + 1);
      List<@Nullable Long> rows = draw(() -> random.nextInt(words) + 1L);
      byte[] indexes =
          runs(bits, rows.stream().filter(Objects::nonNull).mapToLong(value -> value - 1));
      var file =
          new OnePageFile(rows.size(), codec)
              .dictionary(words, plain(LongStream.rangeClosed(1, words).toArray()));

      assertReads(
          rows, file, Encoding.RLE_DICTIONARY, Bytes.concat(new byte[] {(byte) bits}, indexes));
    }
  }

  @ParameterizedTest
  @EnumSource
  void deltasMayHaveAnyWidth(Codec codec) throws IOException {
    for (int bits = 0; bits <= Long.SIZE; bits++) {
      int unused = Long.SIZE - bits;
      List<@Nullable Long> rows = draw(() -> unused == Long.SIZE ? 7 : random.nextLong() >> unused);
      var deltas = new DeltaBinaryPackingValuesWriterForLong(64, 1 << 20, HEAP);
      rows.stream().filter(Objects::nonNull).forEach(deltas::writeLong);

      assertReads(
          rows,
          new OnePageFile(rows.size(), codec),
          Encoding.DELTA_BINARY_PACKED,
          deltas.getBytes().toInputStream().readAllBytes());
    }
  }

  /** Some of these pages are valid both as a bare block and in Hadoop's framing. */
  @ParameterizedTest
  @EnumSource(names = {"LZ4_BLOCK", "LZ4_FRAME"})
  void smallLz4PagesAreNotTakenForTheOtherKind(Codec codec) throws IOException {
    for (int words = 1; words < 40; words++) {
      List<@Nullable Long> rows =
          new ArrayList<>(LongStream.rangeClosed(1, words).boxed().toList());
      var file =
          new OnePageFile(words, codec)
              .dictionary(words, plain(LongStream.rangeClosed(1, words).toArray()));
      byte[] indexes = Bytes.concat(new byte[] {6}, runs(6, LongStream.range(0, words)));

      assertReads(rows, file, Encoding.RLE_DICTIONARY, indexes);
    }
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          levels in the old packing  | BIT_PACKED | a0           | 02 0306     | 30,null,20
          an empty run               | RLE        | 020000000601 | 02 0000 0601 | 20,20,20
          an empty packed run        | RLE        | 020000000601 | 02 01 0602  | 30,30,30
          a group without padding    | RLE        | 020000000601 | 02 0306     | 30,20,10
          a run that claims too much | RLE        | 020000000601 | 02 ffffffff01 06 | 30,20,10
          only nulls, and no indexes | RLE        | 020000000600 | ''          | null,null,null
          """)
  void anUnusualPageIsRead(
      String name, Encoding ofLevels, String levels, String indexes, String expected)
      throws IOException {
    var file = threeWords().version1(ofLevels, hex(levels), Encoding.RLE_DICTIONARY, hex(indexes));

    assertThat(read(file.finish(longs())))
        .map(String::valueOf)
        .containsExactly(expected.split(",", -1));
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          too few levels            | 0401 | RLE_DICTIONARY      | 02 0601
          a level above the highest | 0602 | RLE_DICTIONARY      | 02 0601
          too few indexes           | 0601 | RLE_DICTIONARY      | 02 0401
          a packed run cut short    | 0601 | RLE_DICTIONARY      | 08 03 0102
          an index past the words   | 0601 | RLE_DICTIONARY      | 02 0603
          indexes of 33 bits        | 0601 | RLE_DICTIONARY      | 21 06 0100000000
          too few numbers           | 0601 | PLAIN               | 0100000000000000 0200000000000000
          too few split numbers     | 0601 | BYTE_STREAM_SPLIT   | 0102000000000000 0000000000000000
          too many split numbers    | 0601 | BYTE_STREAM_SPLIT   | 0102030400000000 0000000000000000 0000000000000000 0000000000000000
          too few deltas            | 0601 | DELTA_BINARY_PACKED | 8001 04 02 02 02 00000000
          a billion deltas          | 0601 | DELTA_BINARY_PACKED | 8001 04 8080808004 02
          a block of a billion      | 0601 | DELTA_BINARY_PACKED | 8080808004 01 03 02 02 01
          """)
  void aDamagedPageIsRefused(String name, String levels, Encoding encoding, String values)
      throws IOException {
    byte[] file =
        threeWords()
            .version1(Encoding.RLE, OnePageFile.afterLength(hex(levels)), encoding, hex(values))
            .finish(longs());

    assertThatThrownBy(() -> read(file))
        .isInstanceOf(VarveException.class)
        .hasMessageContaining("damaged");
  }

  @Test
  void numbersOfAMeaningThatIsNotKnownAreRefused() throws IOException {
    byte[] file =
        threeWords()
            .version2(0, hex("0601"), Encoding.RLE_DICTIONARY, hex("02 0601"))
            .finish(longs().setConverted_type(ConvertedType.INTERVAL));

    assertThatThrownBy(() -> read(file)).hasMessageContaining("does not fit in a column");
  }

  private static OnePageFile threeWords() throws IOException {
    return new OnePageFile(3, Codec.SNAPPY).dictionary(3, plain(10, 20, 30));
  }

  /** With runs of equal values, and anything from no nulls to only nulls. */
  private List<@Nullable Long> draw(LongSupplier values) {
    List<@Nullable Long> rows = new ArrayList<>();
    int nullsInTen = random.nextBoolean() ? 0 : random.nextInt(11);
    for (int draws = random.nextInt(1, 2 << random.nextInt(10)); draws > 0; draws--) {
      Long value = random.nextInt(10) < nullsInTen ? null : values.getAsLong();
      for (int times = random.nextInt(20) == 0 ? 30 : 1; times > 0; times--) {
        rows.add(value);
      }
    }
    return rows;
  }

  private void assertReads(
      List<@Nullable Long> rows, OnePageFile file, Encoding encoding, byte[] values)
      throws IOException {
    byte[] levels = runs(1, rows.stream().mapToLong(value -> value == null ? 0 : 1));
    if (random.nextBoolean()) {
      file.version1(Encoding.RLE, OnePageFile.afterLength(levels), encoding, values);
    } else {
      file.version2((int) rows.stream().filter(Objects::isNull).count(), levels, encoding, values);
    }
    assertThat(read(file.finish(longs()))).as("seed %d", SEED).isEqualTo(rows);
  }

  private static byte[] runs(int bits, LongStream values) throws IOException {
    try (var encoder = new RunLengthBitPackingHybridEncoder(bits, 64, 1 << 20, HEAP)) {
      for (long value : values.toArray()) {
        encoder.writeInt((int) value);
      }
      return encoder.toBytes().toInputStream().readAllBytes();
    }
  }

  private static byte[] plain(long... values) {
    ByteBuffer bytes = ByteBuffer.allocate(values.length * Long.BYTES).order(LITTLE_ENDIAN);
    bytes.asLongBuffer().put(values);
    return bytes.array();
  }

  private static byte[] hex(String digits) {
    return HexFormat.of().parseHex(digits.replace(" ", ""));
  }

  private static SchemaElement longs() {
    return new SchemaElement("v").setType(Type.INT64);
  }

  private List<Object> read(byte[] file) throws IOException {
    var table =
        new TableSchema(
            Inputs.SCHEMA.time(),
            List.of(Column.TIME, new Column("v", ColumnType.LONG)),
            Granularity.HOUR,
            List.of(),
            List.of(),
            null);
    return Inputs.cells(Inputs.file(Files.write(dir.resolve("v.parquet"), file), table)).stream()
        .map(List::getLast)
        .toList();
  }
}
