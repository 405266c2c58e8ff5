package io.varve.timeline;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.Interval;
import io.varve.base.Since;
import io.varve.timeline.index.Order;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Marks when the request for a backfill or a lock arrived. That replaces what came earlier, and
 * keeps what is <i>late</i>.
 *
 * @param deadline on the lease clock, by which it must have its job or its lock
 * @param job 0 until that is queued
 * @param ends by topic id and partition, the offset from which records are late
 * @param lateCommits those of streams whose rows in its hours are all late, where entries do not
 *     tell that
 * @param cut null under version 5 of the rules, which makes it a {@link WaitingBackfill}
 * @param doubts by topic id, while it fills
 * @param kept the same
 */
@Since(5)
public record Arrival(
    long id,
    Interval interval,
    long deadline,
    long job,
    Map<String, Map<Integer, Long>> ends,
    List<Long> lateCommits,
    @Since(6) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable BackfillCut cut,
    @Since(7) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Map<String, CutDoubts> doubts,
    @Since(7) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Map<String, KeptOffsets> kept) {
  static final Order<Long, Arrival> ORDER = Order.byLong(Arrival::id);

  public Arrival(long id, Interval interval, long deadline, long job) {
    this(id, interval, deadline, job, Map.of(), List.of(), null, null, null);
  }

  public Arrival queuedAs(long queued) {
    return new Arrival(id, interval, deadline, queued, ends, lateCommits, cut, doubts, kept);
  }

  public Arrival lastingUntil(long time) {
    return new Arrival(id, interval, time, job, ends, lateCommits, cut, doubts, kept);
  }

  /** Once it is filled, nothing is left to tell apart. */
  public Arrival with(BackfillCut other) {
    return other.filledAt() == 0
        ? new Arrival(id, interval, deadline, job, ends, lateCommits, other, doubts, kept)
        : new Arrival(id, interval, deadline, job, Map.of(), List.of(), other, null, null);
  }

  /** Whether a job or a lock has taken it over from its request. */
  public boolean taken() {
    return job != 0 || (cut != null && cut.lock() != 0);
  }

  /** Whether streams' early rows still take its commit. */
  public boolean fills() {
    return cut != null && cut.filledAt() == 0;
  }

  /** The commit through which it hides the entries of its hours. */
  public long position() {
    return cut == null ? id : cut.position();
  }

  /** Whether a topic's commits must still keep to one side. All that follow are late. */
  public boolean divides(String topicId) {
    return (cut == null ? job == 0 : fills()) && ends.containsKey(topicId);
  }

  public long endOf(String topicId, int partition) {
    return ends.getOrDefault(topicId, Map.of()).getOrDefault(partition, 0L);
  }

  public KeptOffsets keptOf(String topicId) {
    return kept == null ? KeptOffsets.NONE : kept.getOrDefault(topicId, KeptOffsets.NONE);
  }

  /** Whether any of a partition's offsets from one until just before another is late. */
  public boolean hasLate(String topicId, int partition, long from, long to) {
    return to > endOf(topicId, partition) || keptOf(topicId).hasAny(partition, from, to);
  }

  /**
   * Whether tasks should leave a topic's rows of its hours unread, since its ends are on their way.
   */
  public boolean awaitsEnds(String topicId) {
    return cut != null && cut.pause() != null && fills() && !ends.containsKey(topicId);
  }

  /** Makes the records before these offsets early too, but for some. */
  public Arrival reaching(String topicId, Map<Integer, Long> offsets, KeptOffsets but) {
    Map<Integer, Long> own = ends.getOrDefault(topicId, Map.of());
    return raisedTo(topicId, offsets)
        .keeping(topicId, keptOf(topicId).sharedWith(own, but, offsets));
  }

  /**
   * Makes a partition's records from one offset until another early, unless they follow its end.
   */
  public Arrival passing(String topicId, int partition, long from, long to) {
    return from > endOf(topicId, partition)
        ? this
        : raisedTo(topicId, Map.of(partition, to))
            .keeping(topicId, keptOf(topicId).without(partition, from, to));
  }

  private Arrival raisedTo(String topicId, Map<Integer, Long> offsets) {
    Map<Integer, Long> raised = new TreeMap<>(ends.getOrDefault(topicId, Map.of()));
    offsets.forEach((partition, offset) -> raised.merge(partition, offset, Math::max));
    Map<String, Map<Integer, Long>> all = new TreeMap<>(ends);
    all.put(topicId, raised);
    return new Arrival(id, interval, deadline, job, all, lateCommits, cut, doubts, kept);
  }

  private Arrival keeping(String topicId, KeptOffsets some) {
    Map<String, KeptOffsets> all = new TreeMap<>(kept == null ? Map.of() : kept);
    all.put(topicId, some);
    all.values().removeIf(KeptOffsets.NONE::equals);
    return new Arrival(
        id, interval, deadline, job, ends, lateCommits, cut, doubts, all.isEmpty() ? null : all);
  }

  public CutDoubts doubtsAbout(String topicId) {
    return doubts == null ? CutDoubts.NONE : doubts.getOrDefault(topicId, CutDoubts.NONE);
  }

  public Arrival doubting(String topicId, @Nullable CutDoubts some) {
    if (some == null || some.equals(CutDoubts.NONE)) {
      return this;
    }
    Map<String, CutDoubts> all = new TreeMap<>(doubts == null ? Map.of() : doubts);
    all.put(topicId, some);
    return new Arrival(id, interval, deadline, job, ends, lateCommits, cut, all, kept);
  }

  public Arrival withLateCommit(long commit) {
    List<Long> more = Stream.concat(lateCommits.stream(), Stream.of(commit)).toList();
    return new Arrival(id, interval, deadline, job, ends, more, cut, doubts, kept);
  }
}
