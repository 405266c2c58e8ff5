package io.varve.timeline;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.varve.timeline.index.Index;
import io.varve.timeline.index.Patch;
import org.jspecify.annotations.Nullable;

/**
 * How a bucket differs from its earlier self. If a replace committed in between, both ends first
 * work out that switch from the lock, so no output or carried entry is sent again. Both ends also
 * {@link Index#pack pack} what has changed.
 *
 * @param pendingAnew whether {@code pending} starts from nothing, which is shorter once most of the
 *     pending entries have gone
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
record BucketPatch(
    long start,
    long version,
    long parentVersion,
    Patch<Entry.Key, Entry> committed,
    boolean pendingAnew,
    Patch<Entry.Key, Entry> pending,
    long undoCut) {
  private static final Index<Entry.Key, Entry> NO_ENTRIES = Index.empty(Entry.ORDER);

  static Patch<Long, BucketPatch> between(
      Index<Long, Bucket> before, Index<Long, Bucket> after, Timeline base) {
    return Patch.between(
        before,
        after,
        (older, newer) -> {
          Bucket from = startingPoint(older, newer.start(), newer.version(), base);
          boolean anew = 2 * newer.pending().size() < from.pending().size();
          var committed = Patch.between(from.committedIndex(), newer.committedIndex());
          newer.committedIndex().pack();
          if (older != null
              && base.lock(newer.version()) == null
              && committed.changesNothing()
              && older.equals(newer.withEntries(older.committed(), newer.pending()))) {
            return null;
          }
          return new BucketPatch(
              newer.start(),
              newer.version(),
              newer.parentVersion(),
              committed,
              anew,
              Patch.between(anew ? NO_ENTRIES : from.pendingIndex(), newer.pendingIndex()),
              newer.undoCut());
        });
  }

  static Index<Long, Bucket> apply(
      Patch<Long, BucketPatch> patch, Index<Long, Bucket> before, Timeline base) {
    return patch.applyTo(before, bucket -> bucket.applyTo(before.find(bucket.start), base));
  }

  private Bucket applyTo(@Nullable Bucket older, Timeline base) {
    Bucket from = startingPoint(older, start, version, base);
    return new Bucket(
        start,
        version,
        parentVersion,
        committed.applyTo(from.committedIndex()).pack(),
        pendingAnew
            ? pending.applyTo(NO_ENTRIES, entry -> shared(entry, from))
            : pending.applyTo(from.pendingIndex()),
        undoCut);
  }

  /** An entry that stayed is still the same object. */
  private static Entry shared(Entry pending, Bucket from) {
    Entry known = from.findPending(pending.origin());
    return known != null && known.equals(pending) ? known : pending;
  }

  private static Bucket startingPoint(
      @Nullable Bucket older, long start, long version, Timeline base) {
    Bucket bucket = older == null ? Bucket.empty(start, 0) : older;
    ReplaceLock lock = base.lock(version);
    Job job = lock == null ? null : base.job(lock.job());
    return lock == null || (job != null && job.spec().kind().edits())
        ? bucket
        : bucket.replaced(version, lock.cut(), lock.output(start));
  }
}
