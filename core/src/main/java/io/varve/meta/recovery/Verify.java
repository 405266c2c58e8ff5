package io.varve.meta.recovery;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.objects.ObjectStore;
import io.varve.objects.ObjectStore.ObjectInfo;
import io.varve.segment.Segment;
import io.varve.segment.SegmentSummary;
import io.varve.timeline.Bucket;
import io.varve.timeline.FileRef;
import io.varve.timeline.ObjectKeys;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.Timeline;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Checks that object storage holds what a timeline names.
 *
 * @param readContents whether to download each segment, or only compare sizes with a listing
 */
public record Verify(ObjectStore objects, boolean readContents) {
  private static final int PARALLEL_READS = 8;

  /** A committed segment that can't be read as metadata describes it. */
  public record Fault(String table, Instant bucket, FileRef file, long rows, String cause) {
    @Override
    public String toString() {
      return "%s at %s, %d rows: %s %s".formatted(table, bucket, rows, file.key(), cause);
    }
  }

  /**
   * What was checked, and what was wrong.
   *
   * @param otherObjects uploads that no visible segment lies in: hidden, kept for a backup, or not
   *     committed. They are no fault.
   */
  public record Report(
      long commit,
      long segments,
      long bytes,
      long otherObjects,
      long otherBytes,
      List<Fault> faults) {}

  private record Placed(String table, long bucket, StoredSegment segment) {
    FileRef file() {
      return segment.file();
    }
  }

  /** Files die while we read, so a fault counts only if a later timeline still names the file. */
  public Report run(Supplier<Timeline> timelines) {
    Timeline timeline = timelines.get();
    List<Placed> segments = segmentsOf(timeline).toList();
    Map<String, Long> sizes =
        objects.list(ObjectKeys.PREFIX).stream().collect(toMap(ObjectInfo::key, ObjectInfo::size));
    List<Fault> faults =
        segments.stream()
            .gather(Gatherers.mapConcurrent(PARALLEL_READS, placed -> check(placed, sizes)))
            .flatMap(Optional::stream)
            .toList();
    if (!faults.isEmpty()) {
      Set<FileRef> named = segmentsOf(timelines.get()).map(Placed::file).collect(toSet());
      faults = faults.stream().filter(fault -> named.contains(fault.file())).toList();
    }
    segments.forEach(placed -> sizes.remove(placed.file().key()));
    return new Report(
        timeline.commit(),
        segments.size(),
        segments.stream().mapToLong(placed -> placed.file().length()).sum(),
        sizes.size(),
        sizes.values().stream().mapToLong(Long::longValue).sum(),
        faults);
  }

  private static Stream<Placed> segmentsOf(Timeline timeline) {
    return timeline.tables().stream()
        .flatMap(table -> table.buckets().stream().flatMap(bucket -> in(table.name(), bucket)));
  }

  private static Stream<Placed> in(String table, Bucket bucket) {
    return bucket.committed().stream().map(e -> new Placed(table, bucket.start(), e.stored()));
  }

  private Optional<Fault> check(Placed placed, Map<String, Long> sizes) {
    FileRef file = placed.file();
    Long size = sizes.get(file.key());
    Optional<String> cause = Optional.empty();
    if (size == null) {
      cause = Optional.of("is missing");
    } else if (size < file.offset() + file.length()) {
      cause = Optional.of("has %d bytes, not %d".formatted(size, file.offset() + file.length()));
    } else if (readContents) {
      cause = checkContents(placed.segment());
    }
    Instant bucket = Instant.ofEpochMilli(placed.bucket());
    long rows = placed.segment().summary().rows();
    return cause.map(why -> new Fault(placed.table(), bucket, file, rows, why));
  }

  private Optional<String> checkContents(StoredSegment stored) {
    try {
      Path copy = Files.createTempFile("varve-verify", null);
      try {
        FileRef file = stored.file();
        objects.download(file.key(), file.offset(), file.length(), copy);
        return compare(copy, stored.summary());
      } finally {
        Files.deleteIfExists(copy);
      }
    } catch (IOException e) {
      throw new VarveException(ErrorCode.UNAVAILABLE, "Cannot use a temporary file: " + e, e);
    } catch (VarveException e) {
      if (e.code() == ErrorCode.UNAVAILABLE) {
        throw e; // An outage says nothing about the file.
      }
      return Optional.of("is damaged: " + e.getMessage());
    }
  }

  private static Optional<String> compare(Path copy, SegmentSummary expected) throws IOException {
    try (Arena arena = Arena.ofConfined();
        FileChannel channel = FileChannel.open(copy)) {
      Segment segment =
          Segment.open(channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena));
      segment.verify();
      boolean same =
          segment.rows() == expected.rows()
              && segment.minTime() == expected.minTime()
              && segment.maxTime() == expected.maxTime();
      return same ? Optional.empty() : Optional.of("holds other rows than metadata describes");
    }
  }
}
