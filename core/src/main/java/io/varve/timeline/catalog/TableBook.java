package io.varve.timeline.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.Interval;
import io.varve.base.Since;
import io.varve.timeline.FileRef;
import io.varve.timeline.StreamView;
import io.varve.timeline.command.Command.StopPartition.Cause;
import io.varve.timeline.command.LogPosition;
import io.varve.timeline.command.LostRecords;
import io.varve.timeline.command.OlderColumns;
import io.varve.timeline.command.ReadSpan;
import io.varve.timeline.index.Index;
import io.varve.timeline.index.Order;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the catalog knows of a table and readers do not need. */
record TableBook(
    String name,
    List<Offset> offsets,
    List<Producer> producers,
    List<Replaced> replaced,
    List<Rejects> rejects,
    List<LeftTopic> leftTopics,
    @Nullable Expired expired,
    @Since(6) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Loss> losses,
    @Since(7) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Descent knownDescent) {
  static final Order<String, TableBook> ORDER = Order.by(TableBook::name);

  private static final Comparator<Partition> PARTITIONS =
      Comparator.comparing(Partition::topicId).thenComparingInt(Partition::number);
  private static final Order<Partition, Offset> OFFSETS =
      new Order<>(Offset::partition, (offset, key) -> PARTITIONS.compare(offset.partition(), key));
  private static final Order<String, Producer> PRODUCERS = Order.by(Producer::id);
  private static final Order<Long, Replaced> REPLACED = Order.byLong(Replaced::bucket);
  private static final Order<String, Rejects> REJECTS = Order.by(Rejects::stream);

  record Partition(String topicId, int number) {}

  /**
   * Where a partition is read next.
   *
   * @param reached while {@code next} is an end of the log that no writer has found yet, the offset
   *     that was committed before
   * @param stopped why the partition is not read until it is reset
   * @param past null under the rules before version 6
   * @param latest the greatest event time that it has committed since its last reset
   */
  record Offset(
      Partition partition,
      LogPosition next,
      @Nullable Long reached,
      @Nullable String stopped,
      @Nullable Shown shown,
      @Since(5) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ReadSpan span,
      @Since(6) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Past past,
      @Since(6) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long latest) {
    boolean owed() {
      return shown != null && next.offset() < shown.offset();
    }

    /** Whether it is stopped before rows that queries are known to have shown. */
    boolean stranded() {
      return stopped != null && owed() && owedBelow() != Shown.UNKNOWN;
    }

    /** The debt that only reading it again or a reset can end, if there is one. */
    @Nullable LogPosition bindingDebt() {
      return shown != null && owed() && shown.epoch() != null
          ? new LogPosition(shown.offset(), shown.epoch())
          : null;
    }

    /** For the owed rows that were shown before a column was added, oldest first. */
    List<OlderColumns> olderColumns() {
      return shown == null || shown.columns() == null
          ? List.of()
          : shown.columns().stream().filter(older -> next.offset() < older.below()).toList();
    }

    /** The offset below which rows are owed, or 0 if none are. */
    long owedBelow() {
      return shown != null && owed() ? shown.offset() : 0;
    }

    Offset with(@Nullable Shown other) {
      return new Offset(partition, next, reached, stopped, other, span, past, latest);
    }

    Offset withSpan(ReadSpan other) {
      return new Offset(partition, next, reached, stopped, shown, other, past, latest);
    }

    Offset withPast(@Nullable Past other) {
      return new Offset(partition, next, reached, stopped, shown, span, other, latest);
    }

    Offset withLatest(@Nullable Long other) {
      return new Offset(partition, next, reached, stopped, shown, span, past, other);
    }

    /** The log has no record from here on that the table has committed. */
    long taken() {
      Past known = Objects.requireNonNullElse(past, Past.NONE);
      return Math.min(
          Objects.requireNonNullElse(known.taken(), Math.max(0, committed())),
          Objects.requireNonNullElse(known.lostFrom(), Long.MAX_VALUE));
    }

    /** The offset below which rows may have been committed. Negative if it is not known. */
    long committed() {
      return reached == null ? next.offset() : reached;
    }
  }

  /**
   * What resets and losses have made of a partition.
   *
   * @param taken where its committed records end, or null if that is its position
   * @param lostFrom while it is stopped, from where on Kafka has lost the records that were read
   * @param rewoundIn its latest reset, if that went back to all that was not sealed, and the
   *     partition has not stopped since. Otherwise 0.
   * @param cause while it is stopped, why
   * @param lost what resets have left behind after unclean elections, oldest first
   */
  @Since(6)
  record Past(
      @Nullable Long taken,
      @Nullable Long lostFrom,
      long rewoundIn,
      @Since(7) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Cause cause,
      @Since(7) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<LostRecords> lost) {
    static final Past NONE = new Past(null, null, 0, null, null);

    Past withTaken(@Nullable Long other) {
      return new Past(other, lostFrom, rewoundIn, cause, lost);
    }

    Past withoutLost() {
      return new Past(taken, lostFrom, rewoundIn, cause, null);
    }
  }

  /**
   * Queries may have shown a partition's rows below an offset, and a stream must commit them.
   *
   * @param epoch the latest of Kafka's leaders that they can have come from. If it is null, a task
   *     that has read all that it finds ends the debt.
   */
  record Shown(
      long offset,
      String stream,
      @Since(5) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer epoch,
      @Since(5) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<OlderColumns> columns) {
    /** Until a task says that it has committed all that the log held when it started. */
    static final long UNKNOWN = Long.MAX_VALUE;

    Shown owedBy(String heir) {
      return new Shown(offset, heir, epoch, columns);
    }

    Shown ifFound() {
      return new Shown(offset, stream, null, null);
    }

    Shown with(List<OlderColumns> older) {
      return new Shown(offset, stream, epoch, older.isEmpty() ? null : older);
    }
  }

  /** The latest time at which a stream had records that the table will never get. */
  @Since(6)
  record Loss(String stream, long millis, String what) {}

  /** A topic that has offsets, and the stream that last knew it by its id. */
  record LeftTopic(String id, String name, String stream) {}

  /**
   * A producer's first and latest batches, and the lease clock at the latest.
   *
   * @param earlierHashes of the batches just before the latest, oldest first
   * @param lastSending the request that brought the latest, or 0
   */
  record Producer(
      String id,
      long nextSeq,
      long firstHash,
      long lastHash,
      long lastCommit,
      long seenAt,
      long[] earlierHashes,
      long lastSending) {
    static final long[] NO_HASHES = {};

    Producer {
      earlierHashes = Objects.requireNonNullElse(earlierHashes, NO_HASHES);
    }

    /** The hash of a batch that was committed, or null if it is too old. */
    @Nullable Long hashOf(long seq) {
      long age = nextSeq - 1 - seq;
      if (seq == 0 || age == 0) {
        return seq == 0 ? firstHash : lastHash;
      }
      return age > earlierHashes.length ? null : earlierHashes[earlierHashes.length - (int) age];
    }

    /** The last {@code most} hashes, the latest batch's included. */
    long[] hashes(int most) {
      int count = earlierHashes.length + 1;
      long[] hashes = Arrays.copyOfRange(earlierHashes, Math.max(0, count - most), count);
      hashes[hashes.length - 1] = lastHash;
      return hashes;
    }

    Producer withoutHashes() {
      return new Producer(id, nextSeq, 0, 0, 0, 0, NO_HASHES, 0);
    }
  }

  /**
   * A bucket's latest replace. It outlives an emptied bucket, which an old export must not refill.
   */
  record Replaced(long bucket, long version, long commit) {}

  /**
   * In place of the {@link Replaced} of buckets that retention emptied: their span, and the latest.
   *
   * @param lostEnd once an undo has brought rows back, the end of those that are still dropped
   */
  record Expired(Interval span, long commit, @Nullable Long lostEnd) {
    Expired and(Replaced more) {
      return new Expired(
          new Interval(
              Math.min(span.start(), more.bucket()), Math.max(span.end(), more.bucket() + 1)),
          Math.max(commit, more.commit()),
          lostEnd == null ? null : Math.max(lostEnd, more.bucket() + 1));
    }
  }

  record Rejects(
      String stream,
      long count,
      List<FileRef> files,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long filtered) {
    Rejects withoutFiles() {
      return new Rejects(stream, count, List.of(), filtered);
    }
  }

  TableBook {
    offsets = Index.of(OFFSETS, offsets);
    producers = Index.of(PRODUCERS, producers);
    replaced = Index.of(REPLACED, replaced);
    rejects = Index.of(REJECTS, rejects);
    leftTopics = List.copyOf(Objects.requireNonNullElse(leftTopics, List.of()));
  }

  static TableBook empty(String name) {
    return new TableBook(
        name, List.of(), List.of(), List.of(), List.of(), List.of(), null, null, null);
  }

  TableBook named(String other) {
    return new TableBook(
        other, offsets, producers, replaced, rejects, leftTopics, expired, losses, knownDescent);
  }

  @Nullable Offset offset(String topicId, int partition) {
    return Index.of(OFFSETS, offsets).find(new Partition(topicId, partition));
  }

  boolean hasRead(String topicId) {
    return offset(topicId, 0) != null;
  }

  @Nullable LogPosition position(String topicId, int partition) {
    Offset offset = offset(topicId, partition);
    return offset == null ? null : offset.next();
  }

  /** The next offset of each partition of a stream's topic. */
  Map<Integer, Long> offsets(StreamView stream) {
    Map<Integer, Long> result = new TreeMap<>();
    String topicId = stream.topicId();
    if (topicId != null) {
      Index.of(OFFSETS, offsets)
          .between(new Partition(topicId, 0), new Partition(topicId, Integer.MAX_VALUE))
          .forEach(offset -> result.put(offset.partition().number(), offset.next().offset()));
    }
    return result;
  }

  /** The epoch of each position in a stream's topic. */
  Map<Integer, Integer> epochs(StreamView stream) {
    Map<Integer, Integer> result = new TreeMap<>();
    for (Offset offset : offsets) {
      if (offset.partition().topicId().equals(stream.topicId())) {
        result.put(offset.partition().number(), offset.next().epoch());
      }
    }
    return result;
  }

  /** The greatest event time of each partition of a stream's topic that has had an event. */
  Map<Integer, Long> latestEvents(StreamView stream) {
    Map<Integer, Long> result = new TreeMap<>();
    for (Offset offset : offsets) {
      if (offset.latest() != null && offset.partition().topicId().equals(stream.topicId())) {
        result.put(offset.partition().number(), offset.latest());
      }
    }
    return result;
  }

  TableBook withLatest(String topicId, int partition, @Nullable Long millis) {
    return with(Objects.requireNonNull(offset(topicId, partition)).withLatest(millis));
  }

  /** Why each of those partitions that are stopped is not read. */
  Map<Integer, String> stopped(String topicId, List<Integer> partitions) {
    Map<Integer, String> stopped = new TreeMap<>();
    for (int partition : partitions) {
      Offset offset = offset(topicId, partition);
      if (offset != null && offset.stopped() != null) {
        stopped.put(partition, offset.stopped());
      }
    }
    return stopped;
  }

  /** A partition that is stopped stays so. */
  TableBook withPosition(String topicId, int partition, LogPosition next) {
    Offset old = offset(topicId, partition);
    return with(
        new Offset(
            new Partition(topicId, partition),
            next,
            null,
            old == null ? null : old.stopped(),
            old == null ? null : old.shown(),
            old == null ? null : old.span(),
            old == null ? null : old.past(),
            old == null ? null : old.latest()));
  }

  TableBook with(Offset offset) {
    return new TableBook(
        name,
        Index.of(OFFSETS, offsets).with(offset),
        producers,
        replaced,
        rejects,
        leftTopics,
        expired,
        losses,
        knownDescent);
  }

  /** They are listed in the order in which they were last left. */
  TableBook with(LeftTopic latest) {
    Stream<LeftTopic> others = leftTopics.stream().filter(each -> !each.id().equals(latest.id()));
    List<LeftTopic> all = Stream.concat(others, Stream.of(latest)).toList();
    return new TableBook(
        name, offsets, producers, replaced, rejects, all, expired, losses, knownDescent);
  }

  Descent descent() {
    return Objects.requireNonNullElse(knownDescent, Descent.NONE);
  }

  TableBook with(Descent other) {
    return new TableBook(
        name, offsets, producers, replaced, rejects, leftTopics, expired, losses, other);
  }

  List<Loss> allLosses() {
    return Objects.requireNonNullElse(losses, List.of());
  }

  TableBook with(Loss latest) {
    Stream<Loss> others =
        allLosses().stream().filter(each -> !each.stream().equals(latest.stream()));
    List<Loss> all = Stream.concat(others, Stream.of(latest)).toList();
    return new TableBook(
        name, offsets, producers, replaced, rejects, leftTopics, expired, all, knownDescent);
  }

  Index<String, Producer> producerIndex() {
    return Index.of(PRODUCERS, producers);
  }

  /** Of those whose names begin so, or 0. */
  long lastCommitOfProducers(String start) {
    return producerIndex().between(start, start + Character.MAX_VALUE).stream()
        .mapToLong(Producer::lastCommit)
        .max()
        .orElse(0);
  }

  TableBook withProducers(List<Producer> others) {
    return new TableBook(
        name, offsets, others, replaced, rejects, leftTopics, expired, losses, knownDescent);
  }

  /**
   * As if a producer had not sent a batch, nor any after it.
   *
   * @param keepsHashes whether batches before the last that stays can still be compared
   */
  TableBook before(String id, long seq, boolean keepsHashes) {
    Producer now = producerIndex().find(id);
    if (now == null || seq == 0) {
      return withProducers(producerIndex().without(id));
    }
    long hash = Objects.requireNonNullElse(now.hashOf(seq - 1), 0L);
    long kept = keepsHashes ? now.earlierHashes().length - (now.nextSeq() - seq) : 0;
    long[] earlier = Arrays.copyOf(now.earlierHashes(), (int) Math.max(0, kept));
    var then =
        new Producer(id, seq, now.firstHash(), hash, now.lastCommit(), now.seenAt(), earlier, 0);
    return withProducers(producerIndex().with(then));
  }

  Index<Long, Replaced> replacedIndex() {
    return Index.of(REPLACED, replaced);
  }

  /** Whether a bucket may have got a new version after a commit. */
  boolean replacedSince(long bucket, long commit) {
    Replaced latest = replacedIndex().find(bucket);
    return (latest != null && latest.commit() > commit)
        || (expired != null && expired.commit() > commit && expired.span().contains(bucket));
  }

  TableBook with(Replaced latest) {
    return new TableBook(
        name,
        offsets,
        producers,
        replacedIndex().with(latest),
        rejects,
        leftTopics,
        expired,
        losses,
        knownDescent);
  }

  TableBook withExpired(Replaced forgotten) {
    Expired first = new Expired(new Interval(forgotten.bucket(), forgotten.bucket() + 1), 0, null);
    Expired all = Objects.requireNonNullElse(expired, first).and(forgotten);
    return new TableBook(
        name, offsets, producers, replaced, rejects, leftTopics, all, losses, knownDescent);
  }

  /** No bucket that starts at or after this lacks rows that retention has dropped. */
  long lostEnd() {
    return expired == null
        ? Long.MIN_VALUE
        : Objects.requireNonNullElse(expired.lostEnd(), expired.span().end());
  }

  TableBook withLostEnd(long end) {
    Expired rest = expired == null ? null : new Expired(expired.span(), expired.commit(), end);
    return new TableBook(
        name, offsets, producers, replaced, rejects, leftTopics, rest, losses, knownDescent);
  }

  /** For a table that may have been filled from another, and so lack what retention took there. */
  TableBook lackingAsMuchAs(TableBook other) {
    long end = other.lostEnd();
    if (end <= lostEnd()) {
      return this;
    }
    Expired own =
        Objects.requireNonNullElse(expired, new Expired(new Interval(end - 1, end), 0, null));
    Expired both = new Expired(own.span(), own.commit(), end);
    return new TableBook(
        name, offsets, producers, replaced, rejects, leftTopics, both, losses, knownDescent);
  }

  TableBook withoutReplaced(long bucket) {
    return new TableBook(
        name,
        offsets,
        producers,
        replacedIndex().without(bucket),
        rejects,
        leftTopics,
        expired,
        losses,
        knownDescent);
  }

  Index<String, Rejects> rejectIndex() {
    return Index.of(REJECTS, rejects);
  }

  Rejects rejects(String stream) {
    return Objects.requireNonNullElse(
        rejectIndex().find(stream), new Rejects(stream, 0, List.of(), 0));
  }

  TableBook withRejects(List<Rejects> others) {
    return new TableBook(
        name, offsets, producers, replaced, others, leftTopics, expired, losses, knownDescent);
  }
}
