package io.varve.worker.lake;

import io.varve.base.Digests;
import io.varve.cluster.api.WorkerApi;
import io.varve.input.Partitions;
import io.varve.objects.LakeFolder;
import io.varve.timeline.FilePrints;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.List;
import java.util.TreeMap;

/** Makes the prints of a job's files. The catalog keeps them, so no formula here may change. */
public record FileDigests(LakeFolder folder, List<LakeFolder.Version> files) {
  private static final int BLOCK_BYTES = 4 << 20;

  /** What the listing tells of the file at an index. */
  public FilePrints.Print printOf(int index) {
    LakeFolder.Version file = files.get(index);
    return new FilePrints.Print(
        Digests.of(folder.pathOf(file.name())),
        Digests.of(Long.toString(file.size()), file.tag()),
        FilePrints.Print.UNREAD);
  }

  /**
   * Adds up the digests of the blocks that begin in a range, so a file's ranges add up to the same
   * however it is divided. It blocks.
   */
  long of(WorkerApi.FileRange range, Runnable checkLock) {
    LakeFolder.Version file = files.get(range.file());
    MessageDigest digest = Digests.sha256();
    long sum = 0;
    for (long at = Math.ceilDiv(range.from(), BLOCK_BYTES) * BLOCK_BYTES;
        at < range.to();
        at += BLOCK_BYTES) {
      checkLock.run();
      digest.update(ByteBuffer.allocate(Long.BYTES).putLong(0, at));
      byte[] block = folder.read(file, at, (int) Math.min(BLOCK_BYTES, file.size() - at));
      sum += ByteBuffer.wrap(digest.digest(block)).getLong();
    }
    return sum;
  }

  /** Equal bytes give other rows under other partition folders. */
  public long contentsOf(int index, long sumOfRanges) {
    Partitions folders = Partitions.in(folder.pathOf(files.get(index).name()));
    return Digests.of(Long.toString(sumOfRanges), new TreeMap<>(folders.values()).toString()) | 1;
  }

  public String uriOf(int index) {
    return folder.uriOf(files.get(index).name());
  }
}
