package io.varve.timeline;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.Interval;
import io.varve.base.Since;
import io.varve.timeline.index.Index;
import io.varve.timeline.index.Order;
import io.varve.timeline.index.Patch;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a unique table that no query reads. Every other table has {@link #NONE}.
 *
 * @param appends those that are set aside, and then those that wait for a seal, each oldest first
 * @param spares repeats that an undo may need, because it could take the rows that they lost to.
 *     The {@link Entry#firstVersion} of each is the version of the bucket that it arrived in.
 * @param changedAt the latest commit that may have changed which identities the table shows
 * @param repeated for each stream, how many of its rows have lost
 * @param problem why seals fail, if they have for a while
 * @param reserved where no job starts until the next seal, because one has overtaken the last try
 * @param sealed for the id of each stream's topic, offsets below which the table has every row
 * @param stallsAt on the lease clock, when it counts as stalled if no append has left it, or 0
 */
public record Inbox(
    List<Append> appends,
    List<Bucket> spares,
    List<Carry> carries,
    long changedAt,
    Map<String, Long> repeated,
    @Nullable String problem,
    @Since(5) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Interval reserved,
    @Since(5) @JsonInclude(JsonInclude.Include.NON_NULL)
        @Nullable Map<String, Map<Integer, Long>> sealed,
    @Since(5) @JsonInclude(JsonInclude.Include.NON_DEFAULT) long stallsAt) {
  private static final Order<Long, Append> APPENDS = Order.byLong(Append::place);
  private static final Order<Long, Carry> CARRIES = Order.byLong(Carry::lock);

  public static final Inbox NONE =
      new Inbox(List.of(), List.of(), List.of(), 0, Map.of(), null, null, null, 0);

  /**
   * One batch, one commit of a stream's task, or a part of the rows that a bucket has set aside. It
   * has at least one entry.
   */
  public record Append(
      long commit,
      List<Entry> entries,
      @Nullable Read read,
      @Nullable Sent sent,
      @Since(5) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Rewind rewind,
      @Since(5) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Replay replay,
      @Since(5) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Aside aside) {
    public Append with(Rewind other) {
      return new Append(commit, entries, read, sent, other, replay, aside);
    }

    public Append with(Replay other) {
      return new Append(commit, entries, read, sent, rewind, other, aside);
    }

    public Append settingAside(List<Entry> all, Aside now) {
      return new Append(commit, List.copyOf(all), read, sent, rewind, replay, now);
    }

    /** Its key in the inbox. */
    public long place() {
      return aside == null ? firstOrigin() : Long.MIN_VALUE + aside.id;
    }

    /** Call it only on rows that are set aside. */
    public Aside mark() {
      return Objects.requireNonNull(aside);
    }

    public long firstOrigin() {
      return entries.getFirst().origin();
    }

    public long rows() {
      return entries.stream().mapToLong(entry -> entry.stored().summary().rows()).sum();
    }
  }

  /**
   * Marks streams' rows that seals have passed, because their bucket has lost a file.
   *
   * @param since the first of those seals
   * @param object the key of one that is lost
   * @param changedIn the latest commit that added or removed entries
   * @param loss of the rows' own files
   */
  @Since(5)
  public record Aside(
      long id, long bucket, long since, String object, long changedIn, @Nullable Loss loss) {
    public Aside with(String lost, long commit, @Nullable Loss own) {
      return new Aside(id, bucket, since, lost, commit, own);
    }
  }

  /** Entries that are given up once a user has reset each of some partitions. */
  @Since(5)
  public record Loss(List<Long> origins, List<String> partitions) {}

  /** Where a stream's rows begin in each partition. */
  public record Read(String stream, String topicId, Map<Integer, Long> from) {}

  /** A pushed batch, and the {@link Receipt#ticketOf ticket} by which its writer asks about it. */
  public record Sent(@Nullable String producer, long seq, long ticket) {}

  /** The files of rejected records that a batch was made of. Its seal swaps them for the rest. */
  @Since(5)
  public record Replay(String stream, List<RejectFile> inputs, @Nullable RejectFile rest) {}

  public Inbox {
    appends = Index.of(APPENDS, appends);
    spares = Index.of(Bucket.ORDER, spares);
    carries = Index.of(CARRIES, carries);
  }

  public List<Append> asides() {
    return appends.stream().takeWhile(append -> append.aside != null).toList();
  }

  /** The parts that a bucket has set aside. Seals take the first, and add only to the last. */
  public List<Append> asidesOf(long bucket) {
    return asides().stream().filter(append -> append.mark().bucket == bucket).toList();
  }

  /** The appends that are not set aside. */
  public List<Append> waiting() {
    return appends.subList(asides().size(), appends.size());
  }

  public @Nullable Carry carry(long lock) {
    return carryIndex().find(lock);
  }

  /** A bucket's spares, as the committed entries of a bucket of their own. */
  public Bucket sparesOf(long start) {
    return Objects.requireNonNullElse(spareIndex().find(start), Bucket.empty(start, 0));
  }

  /** Whether a carry's last round keeps seals out of a bucket. */
  public boolean isHeld(long bucket) {
    return carries.stream().anyMatch(carry -> carry.holdsUntil() != 0 && carry.covers(bucket));
  }

  public List<Entry> entries() {
    return Stream.concat(
            appends.stream().flatMap(append -> append.entries.stream()),
            Bucket.committedOf(spares).stream())
        .toList();
  }

  public Inbox with(Append append) {
    return changed(copy -> copy.appends = appendIndex().with(append));
  }

  public Inbox without(Append append) {
    return changed(copy -> {
      copy.appends = appendIndex().without(append.place());
      copy.problem = null;
      copy.reserved = null;
    });
  }

  public Inbox withSpares(Bucket bucket) {
    List<Bucket> all =
        bucket.isEmpty() ? spareIndex().without(bucket.start()) : spareIndex().with(bucket);
    return changed(copy -> copy.spares = all);
  }

  public Inbox with(Carry carry) {
    return changed(copy -> copy.carries = carryIndex().with(carry));
  }

  public Inbox withoutCarry(long lock) {
    return changed(copy -> copy.carries = carryIndex().without(lock));
  }

  public Inbox changedIn(long commit) {
    return changed(copy -> copy.changedAt = commit);
  }

  public long repeatedOf(String stream) {
    return repeated.getOrDefault(stream, 0L);
  }

  public Inbox withRepeated(String stream, long count) {
    Map<String, Long> counts = new TreeMap<>(repeated);
    counts.put(stream, count);
    counts.remove(stream, 0L);
    return changed(copy -> copy.repeated = counts);
  }

  public Inbox withProblem(String why) {
    return changed(copy -> copy.problem = why);
  }

  public Inbox reserving(@Nullable Interval buckets) {
    return changed(copy -> copy.reserved = buckets);
  }

  public Inbox withSealed(Map<String, Map<Integer, Long>> offsets) {
    return changed(copy -> copy.sealed = offsets);
  }

  public Inbox stallingAt(long time) {
    return changed(copy -> copy.stallsAt = time);
  }

  private Inbox changed(Consumer<Copy> change) {
    Copy copy = new Copy();
    change.accept(copy);
    return copy.toInbox();
  }

  /** Its components, while some are being changed. */
  private final class Copy {
    List<Append> appends = appends();
    List<Bucket> spares = spares();
    List<Carry> carries = carries();
    long changedAt = changedAt();
    Map<String, Long> repeated = repeated();
    @Nullable String problem = problem();
    @Nullable Interval reserved = reserved();
    @Nullable Map<String, Map<Integer, Long>> sealed = sealed();
    long stallsAt = stallsAt();

    Inbox toInbox() {
      return new Inbox(
          appends, spares, carries, changedAt, repeated, problem, reserved, sealed, stallsAt);
    }
  }

  private Index<Long, Append> appendIndex() {
    return Index.of(APPENDS, appends);
  }

  private Index<Long, Bucket> spareIndex() {
    return Index.of(Bucket.ORDER, spares);
  }

  private Index<Long, Carry> carryIndex() {
    return Index.of(CARRIES, carries);
  }

  /** Its part of a {@link Delta}, which has the sealed offsets only if they have changed. */
  record Changes(
      Patch<Long, Append> appends,
      Patch<Long, BucketPatch> spares,
      Patch<Long, Carry> carries,
      long changedAt,
      Map<String, Long> repeated,
      @Nullable String problem,
      @Since(5) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Interval reserved,
      @Since(5) @JsonInclude(JsonInclude.Include.NON_NULL)
          @Nullable Map<String, Map<Integer, Long>> sealed,
      @Since(5) @JsonInclude(JsonInclude.Include.NON_DEFAULT) long stallsAt) {

    @SuppressWarnings("ReferenceEquality") // What a commit did not change is the same object.
    static @Nullable Changes between(Inbox before, Inbox after) {
      if (before == after) {
        return null;
      }
      var changes =
          new Changes(
              Patch.between(before.appendIndex(), after.appendIndex()),
              BucketPatch.between(before.spareIndex(), after.spareIndex(), Timeline.EMPTY),
              Patch.between(before.carryIndex(), after.carryIndex()),
              after.changedAt,
              after.repeated,
              after.problem,
              after.reserved,
              Objects.equals(before.sealed, after.sealed) ? null : after.sealed,
              after.stallsAt);
      return before.equals(NONE) && after.equals(NONE) ? null : changes;
    }

    Inbox applyTo(Inbox base) {
      return new Inbox(
          appends.applyTo(base.appendIndex()),
          BucketPatch.apply(spares, base.spareIndex(), Timeline.EMPTY),
          carries.applyTo(base.carryIndex()),
          changedAt,
          repeated,
          problem,
          reserved,
          sealed == null ? base.sealed : sealed,
          stallsAt);
    }
  }
}
