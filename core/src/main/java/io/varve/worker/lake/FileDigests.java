package io.varve.worker.lake;

import static io.varve.input.FileContents.BLOCK_BYTES;

import io.varve.base.Digests;
import io.varve.cluster.api.WorkerApi;
import io.varve.input.FileContents;
import io.varve.input.Partitions;
import io.varve.objects.LakeFolder;
import io.varve.timeline.FilePrints;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Makes the prints of a job's files. The catalog keeps them, so no formula here may change. */
public record FileDigests(LakeFolder folder, List<LakeFolder.Version> files) {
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
    long sum = 0;
    for (long at = Math.ceilDiv(range.from(), BLOCK_BYTES) * BLOCK_BYTES;
        at < range.to();
        at += BLOCK_BYTES) {
      checkLock.run();
      byte[] block = folder.read(file, at, (int) Math.min(BLOCK_BYTES, file.size() - at));
      sum += FileContents.ofBlock(at, block);
    }
    return sum;
  }

  /** As if it lay only under those of its folders that count. */
  public long contentsOf(int index, long sumOfRanges, Predicate<String> counts) {
    Map<String, String> folders =
        new HashMap<>(Partitions.in(folder.pathOf(files.get(index).name())).values());
    folders.keySet().removeIf(counts.negate());
    return FileContents.of(new Partitions(folders), sumOfRanges);
  }

  public String uriOf(int index) {
    return folder.uriOf(files.get(index).name());
  }
}
