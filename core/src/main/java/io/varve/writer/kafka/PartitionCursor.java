package io.varve.writer.kafka;

import io.varve.base.Clock;
import io.varve.timeline.command.LogPosition;
import io.varve.timeline.command.ReadSpan;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.clients.Metadata.LeaderAndEpoch;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;

/**
 * How far one partition has been read, and what to ask for next.
 *
 * <p>Each new leader is first asked whether its log still leads to the position. Fetches then name
 * that leader's epoch, so none can pass a change of leader unchecked. What epochs cannot show is
 * left to a {@link LookBack}, and where that has nothing to compare, to the {@link ReadSpans}.
 */
final class PartitionCursor implements AutoCloseable {
  /** After this long the leader is asked again which replica is nearest. */
  private static final Duration REPLICA_LEASE = Duration.ofMinutes(5);

  private static final Duration RETRY_OF_DAMAGE = Duration.ofSeconds(1);

  private static final int NO_REPLICA = -1;
  private static final long UNKNOWN = -1;

  /** Why a partition can't be read on. */
  sealed interface Loss {}

  /** {@code ofEpoch} if the leader knows nothing of the position's epoch. */
  record Gone(boolean ofEpoch) implements Loss {}

  /**
   * If it is not exact, the logs may part before the offset. It is {@code elected} if the leader's
   * epochs show it, so that no new record has the lost ones' epoch.
   */
  record CutBack(long offset, boolean exact, boolean elected) implements Loss {}

  /** The next batch claims earlier offsets, so another fetch might pass over it unnoticed. */
  record Disordered() implements Loss {}

  /** An offset that was passed holds another record now. */
  record Stranger(long offset) implements Loss {}

  /** Questions for a partition's leader. They block, and fail if it does not answer. */
  interface Leader {
    /** Why missing offsets cannot be put down to compaction, or null if they can. */
    @Nullable String whyNoGaps(int partition);

    /** The first offset whose record has at least that time. Negative if there is none. */
    long firstFrom(int partition, long millis);
  }

  private final int partition;
  private final KafkaLink link;
  private final BufferSupplier buffers;
  private final BatchInput input = new BatchInput();
  private final LookBack lookBack;
  private final Leader questions;
  private final ReadSpans spans;

  private LogPosition position;
  private @Nullable FetchedLog fetched;
  private @Nullable Loss loss;
  private Optional<Integer> leaderEpoch = Optional.empty();
  private boolean checked;

  /** Whether the log has been searched by time on this connection. */
  private boolean searched;

  /** Whether nothing has been taken from the fetched reply yet. */
  private boolean unopened;

  private long connection = UNKNOWN;
  private @Nullable String damage;
  private int replica = NO_REPLICA;
  private long replicaSinceNanos;
  private long retryAtNanos = Clock.SYSTEM.nanos();
  private @Nullable Long unservedSinceNanos;
  private long end = UNKNOWN;
  private long highWatermark = UNKNOWN;
  private long endAskedAtNanos;
  private long fetches;

  PartitionCursor(
      int partition,
      LogPosition position,
      KafkaLink link,
      BufferSupplier buffers,
      Leader questions,
      ReadSpans spans) {
    this.partition = partition;
    this.position = position;
    this.link = link;
    this.buffers = buffers;
    this.questions = questions;
    this.spans = spans;
    lookBack = new LookBack(link.memory());
  }

  int partition() {
    return partition;
  }

  LogPosition position() {
    return position;
  }

  Optional<Integer> leaderEpoch() {
    return leaderEpoch;
  }

  @Nullable Loss loss() {
    return loss;
  }

  /** Why the next batch could not be read. It is tried again while the other partitions go on. */
  @Nullable String damage() {
    return damage;
  }

  boolean hasRecords() {
    return fetched != null;
  }

  @Nullable FetchedLog fetched() {
    return fetched;
  }

  /** How far it can be read. Negative until a fetch has told it. */
  long end() {
    return end;
  }

  /** The end of all that Kafka has acknowledged, which is later behind an open transaction. */
  long highWatermark() {
    return highWatermark;
  }

  boolean knowsEndSince(long nanos) {
    return end != UNKNOWN && endAskedAtNanos - nanos > 0;
  }

  /** A follower hears of the log's end a moment after the leader has acknowledged it. */
  boolean readsLeader() {
    return replica == NO_REPLICA;
  }

  /** How many fetches have been sent for it. */
  long fetches() {
    return fetches;
  }

  void countFetch() {
    fetches++;
  }

  /**
   * Whether the log of this leader, which is ready, is known to lead to the position. A broker may
   * have restarted behind a new connection.
   */
  boolean isCheckedAt(Node leader) {
    return loss == null
        && !hasNewLeader()
        && !needsCheck()
        && !lookBack.isOn()
        && (!readsLeader() || connection == link.connectionTo(leader));
  }

  boolean lacksBroker() {
    return unservedSinceNanos != null;
  }

  /** Whether no broker has been within reach for longer than an election takes. */
  boolean isUnserved() {
    return unservedSinceNanos != null
        && Clock.SYSTEM.nanos() - unservedSinceNanos > KafkaLink.TIMEOUT.toNanos();
  }

  boolean hasNewLeader() {
    return !link.leaderOf(partition).epoch.equals(leaderEpoch);
  }

  /** The broker to ask now, if there is one. */
  @Nullable Node broker() {
    LeaderAndEpoch leader = link.leaderOf(partition);
    long now = Clock.SYSTEM.nanos();
    if (!leader.epoch.equals(leaderEpoch)) {
      leaderEpoch = leader.epoch;
      checked = false;
    }
    if (needsCheck() || now - replicaSinceNanos > REPLICA_LEASE.toNanos()) {
      replica = NO_REPLICA;
    }
    if (replica != NO_REPLICA && !link.isInSync(partition, replica)) {
      // If the leader has only just taken it back, it names it again until the link has heard so.
      replica = NO_REPLICA;
      retryAtNanos = now + KafkaLink.RETRY.toNanos();
      link.refresh();
    }
    if (now - retryAtNanos < 0) {
      return null;
    }
    Node broker = replica == NO_REPLICA ? leader.leader.orElse(null) : link.broker(replica);
    if (broker == null || link.hasFailed(broker)) {
      replica = NO_REPLICA;
      unservedSinceNanos = Objects.requireNonNullElse(unservedSinceNanos, now);
      link.refresh();
    }
    return broker;
  }

  /** Call it before each request, with the number of the connection that will carry it. */
  void askOver(long number) {
    if (connection != number) {
      connection = number;
      checked &= replica != NO_REPLICA;
      lookBack.begin(position);
      searched = false;
    }
  }

  long fetchOffset() {
    return lookBack.from(position);
  }

  boolean needsCheck() {
    return !checked && leaderEpoch.isPresent() && position.epoch() != LogPosition.NO_EPOCH;
  }

  /** Takes the leader's word on where the position's epoch ends. */
  void onChecked(EpochEndOffset answer) {
    lookBack.suspect(null);
    boolean elected = leaderEpoch.filter(epoch -> epoch > position.epoch()).isPresent();
    if (answer.errorCode() != Errors.NONE.code()) {
      onError(Errors.forCode(answer.errorCode()));
    } else if (leaderEpoch.filter(epoch -> epoch < position.epoch()).isPresent()) {
      throw new KafkaException(
          "the leader of partition %d is older than the last record read from it."
              .formatted(partition));
    } else if (answer.endOffset() < 0 || answer.leaderEpoch() < 0) {
      loss = new Gone(true);
    } else if (answer.leaderEpoch() < position.epoch() && position.trace() != null) {
      // Records of that epoch were read, and this leader has none, however long its log is.
      var cut =
          new CutBack(Math.min(answer.endOffset(), position.trace().epochStart()), false, elected);
      if (answer.endOffset() < position.offset()) {
        loss = cut;
      } else {
        lookBack.suspect(cut);
        checked = true;
      }
    } else if (answer.endOffset() < position.offset()) {
      loss = new CutBack(answer.endOffset(), true, elected);
    } else {
      checked = true;
    }
  }

  void onFetched(PartitionData answer, long askedAtNanos) {
    Errors error = Errors.forCode(answer.errorCode());
    boolean lacking = error == Errors.OFFSET_OUT_OF_RANGE && replica == NO_REPLICA;
    boolean unreadable = error == Errors.CORRUPT_MESSAGE || error == Errors.UNKNOWN_SERVER_ERROR;
    if (lookBack.isOn() && (lacking || unreadable)) {
      follow(lookBack.giveUp(position), answer);
    } else if (unreadable) {
      stumble(complaint(error));
    } else if (error == Errors.OFFSET_OUT_OF_RANGE) {
      // Only the leader's word counts.
      loss = replica == NO_REPLICA ? new Gone(false) : null;
      replica = NO_REPLICA;
    } else if (error != Errors.NONE) {
      onError(error);
    } else {
      checked = true;
      unservedSinceNanos = null;
      if (FetchResponse.isPreferredReplica(answer)) {
        replica = answer.preferredReadReplica();
        replicaSinceNanos = Clock.SYSTEM.nanos();
        return;
      }
      if (answer.lastStableOffset() >= 0) {
        end = answer.lastStableOffset();
        highWatermark = Math.max(end, answer.highWatermark());
        endAskedAtNanos = askedAtNanos;
        if (end < position.offset() && position.offset() <= highWatermark) {
          // The position was chosen within an open transaction. A broker holds no such fetch.
          retryAtNanos = Clock.SYSTEM.nanos() + KafkaLink.RETRY.toNanos();
        }
      }
      keep(answer);
    }
  }

  private void keep(PartitionData answer) {
    if (!lookBack.isOn()) {
      follow(new LookBack.Sound(position), answer);
      return;
    }
    try {
      follow(lookBack.hear(position, answer.logStartOffset(), from -> open(answer, from)), answer);
    } catch (KafkaException failure) {
      if (failure instanceof FetchedLog.Overlap && position.trace() != null) {
        loss = new Disordered();
      } else {
        follow(lookBack.giveUp(position), answer);
      }
    }
  }

  private void follow(LookBack.Finding finding, PartitionData answer) {
    switch (finding) {
      case LookBack.AskAgain _ -> {}
      case LookBack.Cut cut -> loss = cut.loss();
      case LookBack.Sound sound -> {
        // A reply that was full before this partition's turn holds no whole batch of it.
        if (FetchResponse.recordsSize(answer) > 0) {
          fetched = open(answer, sound.position());
          fetched.refuseGapsIf(() -> questions.whyNoGaps(partition));
          unopened = true;
        } else if (end <= position.offset()) {
          damage = null;
        }
      }
    }
  }

  private FetchedLog open(PartitionData answer, LogPosition from) {
    List<AbortedTransaction> aborts =
        Objects.requireNonNullElse(answer.abortedTransactions(), List.of());
    MemoryRecords records = (MemoryRecords) FetchResponse.recordsOrFail(answer);
    return new FetchedLog(partition, from, records, aborts, input, buffers);
  }

  private void stumble(String why) {
    damage = why;
    replica = NO_REPLICA;
    retryAtNanos = Clock.SYSTEM.nanos() + RETRY_OF_DAMAGE.toNanos();
  }

  private String complaint(Errors error) {
    return "at offset %d of partition %d, the broker says: %s"
        .formatted(position.offset(), partition, error.message());
  }

  void onError(Errors error) {
    if (error == Errors.CORRUPT_MESSAGE || !(error.exception() instanceof RetriableException)) {
      throw new KafkaException(complaint(error));
    }
    replica = NO_REPLICA;
    retryAtNanos = Clock.SYSTEM.nanos() + KafkaLink.RETRY.toNanos();
    link.refresh();
  }

  /** At damage, the position is still just after the last record in the harvest. */
  void readInto(Harvest harvest) {
    FetchedLog log = fetched;
    if (log == null) {
      return;
    }
    boolean more = false;
    try {
      if (unopened) {
        unopened = false;
        searchIfInDoubt(log);
      }
      more = loss == null && log.readInto(harvest);
      damage = log.position().offset() > position.offset() ? null : damage;
    } catch (FetchedLog.Overlap _) {
      loss = new Disordered();
    } catch (KafkaException failure) {
      stumble(String.valueOf(failure.getMessage()));
    }
    if (log.position().offset() > position.offset()) {
      spans.add(
          partition, new ReadSpan(position.offset(), log.position().offset(), log.latestMillis()));
    }
    position = log.position();
    if (!more) {
      close();
    }
  }

  /** No reply spans two of a broker's files, so a batch that fetches miss lies before a reply. */
  private void searchIfInDoubt(FetchedLog reply) {
    Long first = reply.firstOffset();
    boolean passesGap =
        first != null && first > position.offset() && questions.whyNoGaps(partition) == null;
    if (passesGap || !(searched || lookBack.hasProof())) {
      spans
          .findStranger(
              partition, position.offset(), millis -> questions.firstFrom(partition, millis))
          .ifPresent(offset -> loss = new Stranger(offset));
      searched = true;
    }
  }

  @Override
  public void close() {
    if (fetched != null) {
      fetched.close();
      fetched = null;
    }
  }
}
