package io.varve.input;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.github.luben.zstd.Zstd;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import net.jpountz.lz4.LZ4Factory;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.xerial.snappy.Snappy;

/** A Parquet file of times in {@code ts}, and of one page in {@code v} that a test spells out. */
final class OnePageFile {
  enum Codec {
    NONE(CompressionCodec.UNCOMPRESSED),
    SNAPPY(CompressionCodec.SNAPPY),
    GZIP(CompressionCodec.GZIP),
    ZSTD(CompressionCodec.ZSTD),
    LZ4_RAW(CompressionCodec.LZ4_RAW),
    LZ4_BLOCK(CompressionCodec.LZ4),
    LZ4_FRAME(CompressionCodec.LZ4),
    LZ4_FRAMES_OF_TWO_BLOCKS(CompressionCodec.LZ4);

    private final CompressionCodec named;

    Codec(CompressionCodec named) {
      this.named = named;
    }

    private byte[] pack(byte[] plain) throws IOException {
      return switch (this) {
        case NONE -> plain;
        case SNAPPY -> Snappy.compress(plain);
        case GZIP -> Inputs.gzip(plain);
        case ZSTD -> Zstd.compress(plain);
        case LZ4_RAW, LZ4_BLOCK -> LZ4Factory.safeInstance().fastCompressor().compress(plain);
        case LZ4_FRAME -> frames(plain, plain.length, plain.length);
        case LZ4_FRAMES_OF_TWO_BLOCKS -> frames(plain, 100, 50);
      };
    }

    private static byte[] frames(byte[] plain, int frameBytes, int blockBytes) throws IOException {
      var out = new ByteArrayOutputStream();
      for (int at = 0; at < plain.length; at += blockBytes) {
        if (at % frameBytes == 0) {
          out.write(Ints.toByteArray(Math.min(frameBytes, plain.length - at)));
        }
        byte[] block =
            LZ4_BLOCK.pack(Arrays.copyOfRange(plain, at, Math.min(at + blockBytes, plain.length)));
        out.write(Bytes.concat(Ints.toByteArray(block.length), block));
      }
      return out.toByteArray();
    }
  }

  private static final byte[] MAGIC = "PAR1".getBytes(US_ASCII);

  private final ByteArrayOutputStream out = new ByteArrayOutputStream();
  private final List<ColumnChunk> chunks = new ArrayList<>();
  private final List<SchemaElement> schema = new ArrayList<>();
  private final int rows;
  private final Codec codec;
  private int chunkStart = MAGIC.length;

  OnePageFile(int rows, Codec codec) throws IOException {
    this.rows = rows;
    this.codec = codec;
    out.write(MAGIC);
    schema.add(new SchemaElement("root").setNum_children(2));
    version1(Encoding.RLE, new byte[0], Encoding.PLAIN, new byte[rows * Long.BYTES]);
    endChunk(
        new SchemaElement("ts")
            .setType(Type.INT64)
            .setRepetition_type(FieldRepetitionType.REQUIRED));
  }

  static byte[] afterLength(byte[] bytes) {
    return Bytes.concat(
        ByteBuffer.allocate(4).order(LITTLE_ENDIAN).putInt(bytes.length).array(), bytes);
  }

  OnePageFile dictionary(int count, byte[] values) throws IOException {
    return page(
        new PageHeader(PageType.DICTIONARY_PAGE, 0, 0)
            .setDictionary_page_header(new DictionaryPageHeader(count, Encoding.PLAIN)),
        new byte[0],
        values);
  }

  OnePageFile version1(Encoding ofLevels, byte[] levels, Encoding encoding, byte[] values)
      throws IOException {
    return page(
        new PageHeader(PageType.DATA_PAGE, 0, 0)
            .setData_page_header(new DataPageHeader(rows, encoding, ofLevels, Encoding.RLE)),
        new byte[0],
        Bytes.concat(levels, values));
  }

  OnePageFile version2(int nulls, byte[] levels, Encoding encoding, byte[] values)
      throws IOException {
    return page(
        new PageHeader(PageType.DATA_PAGE_V2, 0, 0)
            .setData_page_header_v2(
                new DataPageHeaderV2(rows, nulls, rows, encoding, levels.length, 0)),
        levels,
        values);
  }

  private OnePageFile page(PageHeader header, byte[] kept, byte[] plain) throws IOException {
    byte[] body = Bytes.concat(kept, codec.pack(plain));
    header.setUncompressed_page_size(kept.length + plain.length);
    Util.writePageHeader(header.setCompressed_page_size(body.length), out);
    out.write(body);
    return this;
  }

  private void endChunk(SchemaElement field) {
    int length = out.size() - chunkStart;
    var pages =
        new ColumnMetaData(
            field.getType(),
            List.of(),
            List.of(field.getName()),
            codec.named,
            rows,
            length,
            length,
            chunkStart);
    schema.add(field);
    chunks.add(new ColumnChunk(0).setMeta_data(pages));
    chunkStart = out.size();
  }

  /** The file, in which {@code v} may be null. */
  byte[] finish(SchemaElement v) throws IOException {
    endChunk(v.setRepetition_type(FieldRepetitionType.OPTIONAL));
    Util.writeFileMetaData(
        new FileMetaData(1, schema, rows, List.of(new RowGroup(chunks, out.size(), rows))), out);
    out.write(Ints.toByteArray(Integer.reverseBytes(out.size() - chunkStart)));
    out.write(MAGIC);
    return out.toByteArray();
  }
}
