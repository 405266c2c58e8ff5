package io.varve.timeline;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.varve.base.Since;
import io.varve.timeline.index.Order;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.annotation.JsonDeserialize;

/**
 * One origin's place in a bucket. An upgrade leaves it as it is: the bucket that holds it gives it
 * its id and parent ({@link Bucket#idOf}, {@link Bucket#parentOf}).
 *
 * @param origin the identity of these rows, for life
 * @param firstVersion the bucket's version when the origin entered it
 * @param owner the task that allocated it, or 0 if it was never pending
 * @param data null while pending
 * @param firstCommit the earliest append commit among its rows; 0 while pending. For a replace's
 *     output it is the position at which the replace cut its input, and for the early rows of a
 *     {@link BackfillCut} it is that cut.
 * @param lastCommit likewise the latest
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
@JsonDeserialize(using = Packing.EntryReader.class)
public record Entry(
    long origin,
    long firstVersion,
    Source source,
    long owner,
    @Nullable StoredSegment data,
    long firstCommit,
    long lastCommit) {
  /** The most rows of a pushed entry that is {@link #fresh}. */
  public static final int MAX_FRESH_ROWS = 32_768;

  static final Order<Key, Entry> ORDER =
      new Order<>(
          Entry::key,
          (entry, key) ->
              entry.lastCommit != key.lastCommit
                  ? Long.compare(entry.lastCommit, key.lastCommit)
                  : Long.compare(entry.origin, key.origin),
          EntryPacker.INSTANCE);

  /** What made an origin. */
  @JsonFormat(shape = JsonFormat.Shape.NUMBER)
  public enum Source {
    STREAM,
    PUSH,
    MERGE,
    REPLACE,
    SEAL,
    /** A stream's rows that were never live. */
    @Since(6)
    BACKLOG
  }

  /** Finds an entry in its bucket, whatever the version. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record Key(long lastCommit, long origin) {}

  public Key key() {
    return new Key(lastCommit, origin);
  }

  /** The entry's number within a version. Origins are unique, so they serve. */
  public long partition() {
    return origin;
  }

  /** Whether it is as a writer made it, or stands for a few such rows of a unique table. */
  public boolean appended() {
    return source == Source.STREAM || source == Source.PUSH || source == Source.BACKLOG || fresh();
  }

  /**
   * Whether a committed entry is an append that stores keep in memory until a merge takes it. They
   * have all of a stream's live rows already. A large push is as good a file as a merge would make.
   */
  public boolean fresh() {
    return source == Source.STREAM
        || ((source == Source.PUSH || source == Source.SEAL || source == Source.BACKLOG)
            && !BulkPushes.isBulk(stored().summary().rows(), stored().summary().slots()));
  }

  /** Whether it is a pushed batch or a load's output, as it was committed. */
  public boolean sentByAClient() {
    return source == Source.PUSH || (source == Source.REPLACE && lastCommit > firstVersion);
  }

  /** A new origin in this one's place among the commits, and in its run. No writer knows of it. */
  public Entry succeededBy(long newOrigin, long version, StoredSegment segment) {
    Source kind = source == Source.REPLACE ? source : Source.MERGE;
    return new Entry(newOrigin, version, kind, 0, segment, firstCommit, lastCommit);
  }

  /** A new origin with its rows, at an earlier commit. Stores take it as a merge's output. */
  public Entry backdatedTo(long commit, long newOrigin, long version) {
    return new Entry(newOrigin, version, Source.MERGE, 0, data, commit, commit);
  }

  /** The data of a committed entry. */
  public StoredSegment stored() {
    return Objects.requireNonNull(data, "a pending entry has no data");
  }
}
