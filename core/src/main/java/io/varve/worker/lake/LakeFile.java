package io.varve.worker.lake;

import io.varve.base.VarveException;
import io.varve.input.ByteSource;
import io.varve.input.DataFiles;
import io.varve.objects.LakeFolder;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One version of a file in the lake. A small one is fetched whole, and a large one a block ahead.
 */
final class LakeFile implements ByteSource {
  /** Takes S3 somewhat longer to send than to begin. */
  private static final int BLOCK_BYTES = 4 << 20;

  private static final int TAIL_BYTES = 128 << 10;

  private final LakeFolder folder;
  private final LakeFolder.Version version;
  private final Function<String, Optional<LakeFolder.Version>> manifests;

  /** Its end, where Parquet's footer is read in several steps, and its start. */
  private byte @Nullable [] tail;

  private byte @Nullable [] magic;

  LakeFile(
      LakeFolder folder,
      LakeFolder.Version version,
      Function<String, Optional<LakeFolder.Version>> manifests) {
    this.manifests = manifests;
    this.folder = folder;
    this.version = version;
  }

  @Override
  public String name() {
    return folder.uriOf(version.name());
  }

  @Override
  public long size() {
    return version.size();
  }

  @Override
  public byte[] startOfManifest(int most) {
    String place = version.name().substring(0, version.name().lastIndexOf('/') + 1);
    return manifests
        .apply(place + DataFiles.MANIFEST)
        .map(manifest -> folder.read(manifest, 0, (int) Math.min(manifest.size(), most)))
        .orElseGet(() -> new byte[0]);
  }

  @Override
  public int blockBytes() {
    return BLOCK_BYTES;
  }

  private long tailStart() {
    return size() <= BLOCK_BYTES ? 0 : size() - TAIL_BYTES;
  }

  @Override
  public byte[] read(long offset, int length) {
    Objects.checkFromIndexSize(offset, length, size());
    if (offset >= tailStart()) {
      if (tail == null) {
        tail = folder.read(version, tailStart(), (int) (size() - tailStart()));
      }
      int from = (int) (offset - tailStart());
      return Arrays.copyOfRange(tail, from, from + length);
    }
    if (offset == 0 && length == Integer.BYTES) {
      if (magic == null) {
        magic = folder.read(version, 0, length);
      }
      return magic;
    }
    return folder.read(version, offset, length);
  }

  @Override
  public Pending request(long offset, int length) {
    if (offset >= tailStart()) {
      return () -> read(offset, length);
    }
    CompletableFuture<byte[]> bytes =
        CompletableFuture.supplyAsync(
            () -> folder.read(version, offset, length), Thread::startVirtualThread);
    return () -> {
      try {
        return bytes.join();
      } catch (CompletionException failure) {
        throw VarveException.of(failure);
      }
    };
  }
}
