package io.varve.input;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** A file of this machine, as long as it was when it was opened. */
record LocalFile(String name, FileChannel channel, long size) implements ByteSource, Closeable {
  private static final int BLOCK_BYTES = 64 << 10;

  static LocalFile open(Path file) throws IOException {
    FileChannel channel = FileChannel.open(file);
    return new LocalFile(file.toString(), channel, channel.size());
  }

  @Override
  public byte[] read(long offset, int length) throws IOException {
    byte[] bytes = new byte[length];
    for (int at = 0; at < length; ) {
      int count =
          channel.read(ByteBuffer.wrap(bytes, at, Math.min(BLOCK_BYTES, length - at)), offset + at);
      if (count < 0) {
        throw new EOFException("it ends before byte " + (offset + length));
      }
      at += count;
    }
    return bytes;
  }

  @Override
  public byte[] startOfManifest(int most) throws IOException {
    try (InputStream manifest =
        Files.newInputStream(Path.of(name).resolveSibling(DataFiles.MANIFEST))) {
      return manifest.readNBytes(most);
    } catch (NoSuchFileException _) {
      return new byte[0];
    }
  }

  @Override
  public int blockBytes() {
    return BLOCK_BYTES;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
