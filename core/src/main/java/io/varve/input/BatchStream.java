package io.varve.input;

import io.varve.base.Digests;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.security.MessageDigest;

/** A batch's text: inflated as it is read, cut off at the size limit, and digested on the way. */
final class BatchStream extends InputStream {
  private final InputStream text;
  private final MessageDigest digest = Digests.sha256();
  private long size;

  /** Neither JSON nor CSV can start with gzip's magic number, so no header needs to announce it. */
  BatchStream(byte[] body) throws IOException {
    boolean gzip = body.length >= 2 && body[0] == 0x1f && body[1] == (byte) 0x8b;
    InputStream bytes = new ByteArrayInputStream(body);
    text = gzip ? Gzip.unzip(bytes) : bytes;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    int count = text.read(into, offset, length);
    if (count > 0) {
      size += count;
      digest.update(into, offset, count);
    }
    if (size > BatchReader.MAX_BYTES) {
      throw new VarveException(
          ErrorCode.TOO_LARGE,
          "A batch may hold " + (BatchReader.MAX_BYTES >> 20) + " MiB once unzipped: split it");
    }
    return count;
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
  }

  /** Identifies the text read so far. */
  long digest() {
    return ByteBuffer.wrap(digest.digest()).getLong();
  }

  @Override
  public void close() throws IOException {
    text.close();
  }
}
