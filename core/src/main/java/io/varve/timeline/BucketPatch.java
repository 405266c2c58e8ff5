package io.varve.timeline;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How a bucket differs from its earlier self. If the version changed, the committed entries are
 * told as a difference from the replace's staged output, which followers already hold.
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
record BucketPatch(
    long start,
    long version,
    long parentVersion,
    Patch<Entry.Key, Entry> committed,
    Patch<Entry.Key, Entry> pending) {

  static Patch<Long, BucketPatch> between(
      Index<Long, Bucket> before, Index<Long, Bucket> after, Timeline base) {
    return Patch.between(
        before,
        after,
        (older, newer) -> {
          Bucket from = startingPoint(older, newer.start(), newer.version(), base);
          return new BucketPatch(
              newer.start(),
              newer.version(),
              newer.parentVersion(),
              Patch.between(from.committedIndex(), newer.committedIndex()),
              Patch.between(from.pendingIndex(), newer.pendingIndex()));
        });
  }

  static Index<Long, Bucket> apply(
      Patch<Long, BucketPatch> patch, Index<Long, Bucket> before, Timeline base) {
    return patch.applyTo(before, bucket -> bucket.applyTo(before.find(bucket.start), base));
  }

  private Bucket applyTo(@Nullable Bucket older, Timeline base) {
    Bucket from = startingPoint(older, start, version, base);
    Bucket hidden = older == null || older.version() == version ? null : older;
    // A carried entry arrives as a copy, but readers cache by the identity of the original.
    List<Entry> entries =
        committed.applyTo(
            from.committedIndex(),
            entry ->
                hidden == null
                    ? entry
                    : Objects.requireNonNullElse(hidden.findCommitted(entry.key()), entry));
    return new Bucket(start, version, parentVersion, entries, pending.applyTo(from.pendingIndex()));
  }

  private static Bucket startingPoint(
      @Nullable Bucket older, long start, long version, Timeline base) {
    if (older != null && older.version() == version) {
      return older;
    }
    ReplaceLock lock = base.lock(version);
    Bucket staged = lock == null ? null : lock.stagedIndex().find(start);
    return new Bucket(
        start,
        version,
        0,
        staged == null ? List.of() : staged.committed(),
        older == null ? List.of() : older.pending());
  }
}
