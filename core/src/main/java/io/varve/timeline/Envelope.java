package io.varve.timeline;

import io.varve.base.ErrorCode;
import io.varve.base.Mappers;
import io.varve.base.VarveException;
import io.varve.base.Version;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.exc.JacksonIOException;

/**
 * The frame of a metadata file, which is streamed so that its size does not matter.
 *
 * <pre>
 * int   magic, big-endian
 * int   format version, big-endian
 * ...   one Smile array
 * int   CRC-32C of everything before it, little-endian
 * </pre>
 */
public final class Envelope {
  /**
   * The CRC-32C of any bytes that end in their own. It lets the parser read ahead into the trailer.
   */
  private static final long RESIDUE = 0x48674BC7L;

  private Envelope() {}

  public static void write(OutputStream out, int magic, int version, Consumer<JsonGenerator> body)
      throws IOException {
    CheckedOutputStream checked = new CheckedOutputStream(out, new CRC32C());
    checked.write(ByteBuffer.allocate(2 * Integer.BYTES).putInt(magic).putInt(version).array());
    try (JsonGenerator generator =
        Mappers.BINARY
            .writer()
            .without(StreamWriteFeature.AUTO_CLOSE_TARGET)
            .createGenerator(checked)) {
      generator.writeStartArray();
      body.accept(generator);
      generator.writeEndArray();
    } catch (JacksonIOException failure) {
      throw new IOException(failure);
    }
    int checksum = (int) checked.getChecksum().getValue();
    out.write(
        ByteBuffer.allocate(Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN).putInt(checksum).array());
    out.flush();
  }

  public static <T> T read(InputStream in, int magic, Function<JsonParser, T> body)
      throws IOException {
    Source checked = new Source(in);
    ByteBuffer header = ByteBuffer.wrap(checked.readNBytes(2 * Integer.BYTES));
    if (header.remaining() < 2 * Integer.BYTES || header.getInt() != magic) {
      throw damaged("it is not the expected kind of file", null);
    }
    int version = header.getInt();
    if (version < 1 || version > Version.PROTOCOL) {
      throw damaged(
          "its format version is " + version + ", and this release reads 1 to " + Version.PROTOCOL,
          null);
    }
    T value;
    try (JsonParser parser =
        Mappers.BINARY
            .reader()
            .without(StreamReadFeature.AUTO_CLOSE_SOURCE)
            .createParser(checked)) {
      parser.nextToken();
      value = body.apply(parser);
    } catch (JacksonIOException failure) {
      throw new IOException(failure);
    } catch (RuntimeException failure) {
      if (checked.failure != null) {
        throw checked.failure;
      }
      // The checksum comes last, so damage first shows as any kind of nonsense.
      throw damaged("it does not parse", failure);
    }
    checked.transferTo(OutputStream.nullOutputStream());
    if (checked.getChecksum().getValue() != RESIDUE) {
      throw damaged("its checksum is wrong", null);
    }
    return value;
  }

  /** Remembers its own failure, which a parser disguises and which says nothing of the bytes. */
  private static final class Source extends CheckedInputStream {
    @Nullable RuntimeException failure;

    Source(InputStream in) {
      super(in, new CRC32C());
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      try {
        return super.read(into, offset, length);
      } catch (RuntimeException e) {
        failure = e;
        throw e;
      }
    }
  }

  private static VarveException damaged(String why, @Nullable Throwable cause) {
    return new VarveException(
        ErrorCode.DAMAGED, "A metadata snapshot cannot be read: " + why, cause);
  }
}
