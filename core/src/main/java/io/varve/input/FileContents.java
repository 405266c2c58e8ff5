package io.varve.input;

import io.varve.base.Digests;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.TreeMap;

/**
 * The digests by which a table knows a file again, be it local or in the lake. The catalog keeps
 * them, so no formula here may change.
 */
public final class FileContents {
  /** A file's digest is made of a sum over its blocks, so that it can be divided in any way. */
  public static final int BLOCK_BYTES = 4 << 20;

  private FileContents() {}

  public static long ofBlock(long offset, byte[] block) {
    MessageDigest digest = Digests.sha256();
    digest.update(ByteBuffer.allocate(Long.BYTES).putLong(0, offset));
    return ByteBuffer.wrap(digest.digest(block)).getLong();
  }

  /** Equal bytes give other rows under other partition folders. */
  public static long of(String path, long sumOfBlocks) {
    return of(Partitions.in(path), sumOfBlocks);
  }

  public static long of(Partitions folders, long sumOfBlocks) {
    return Digests.of(Long.toString(sumOfBlocks), new TreeMap<>(folders.values()).toString()) | 1;
  }

  /** Equal parts of an export hold rows that its table had several times. */
  public static boolean mayBeACopy(String path) {
    return DataFiles.Exported.of(path) == null;
  }
}
