package io.varve.writer.kafka;

import io.varve.timeline.command.LogPosition;
import io.varve.timeline.command.LogPosition.Trace;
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
 * that leader's epoch, so none can pass a change of leader unchecked. A broker may also lose
 * records and keep its epoch, but not without a restart. So the first fetch on each connection
 * begins one offset early, and must find there what was read.
 */
final class PartitionCursor implements AutoCloseable {
  /** After this long the leader is asked again which replica is nearest. */
  private static final Duration REPLICA_LEASE = Duration.ofMinutes(5);

  private static final int NO_REPLICA = -1;
  private static final long UNKNOWN = -1;

  /** Why a partition can't be read on. */
  sealed interface Loss {}

  record Gone() implements Loss {}

  /** If it is not exact, the logs may part before the offset. */
  record CutBack(long offset, boolean exact) implements Loss {}

  private final int partition;
  private final KafkaLink link;
  private final BufferSupplier buffers;
  private final BatchInput input = new BatchInput();

  private LogPosition position;
  private @Nullable FetchedLog fetched;
  private @Nullable Loss loss;
  private Optional<Integer> leaderEpoch = Optional.empty();
  private boolean checked;
  private long connection = UNKNOWN;
  private boolean doubted;

  /** An offset before which the leader holds nothing, so that no follower is asked for it. */
  private long nothingBefore = UNKNOWN;

  private int replica = NO_REPLICA;
  private long replicaSinceNanos;
  private long retryAtNanos = System.nanoTime();
  private @Nullable Long unservedSinceNanos;
  private long end = UNKNOWN;
  private long endAskedAtNanos;

  PartitionCursor(int partition, LogPosition position, KafkaLink link, BufferSupplier buffers) {
    this.partition = partition;
    this.position = position;
    this.link = link;
    this.buffers = buffers;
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

  boolean hasRecords() {
    return fetched != null;
  }

  /** Negative until a fetch has told it. */
  long end() {
    return end;
  }

  boolean knowsEndSince(long nanos) {
    return end != UNKNOWN && endAskedAtNanos - nanos > 0;
  }

  /** A follower hears of the log's end a moment after the leader has acknowledged it. */
  boolean readsLeader() {
    return replica == NO_REPLICA;
  }

  boolean lacksBroker() {
    return unservedSinceNanos != null;
  }

  /** Whether no broker has been within reach for longer than an election takes. */
  boolean isUnserved() {
    return unservedSinceNanos != null
        && System.nanoTime() - unservedSinceNanos > KafkaLink.TIMEOUT.toNanos();
  }

  boolean hasNewLeader() {
    return !link.leaderOf(partition).epoch.equals(leaderEpoch);
  }

  /** The broker to ask now, if there is one. */
  @Nullable Node broker() {
    LeaderAndEpoch leader = link.leaderOf(partition);
    long now = System.nanoTime();
    if (!leader.epoch.equals(leaderEpoch)) {
      leaderEpoch = leader.epoch;
      checked = false;
    }
    if (needsCheck() || now - replicaSinceNanos > REPLICA_LEASE.toNanos()) {
      replica = NO_REPLICA;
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
      doubted = position.print() != Trace.NO_PRINT && position.offset() != nothingBefore;
    }
  }

  long fetchOffset() {
    return position.offset() - (doubted ? 1 : 0);
  }

  /** Whether a broker has said anything of this partition's log. */
  boolean isAnswered() {
    return end != UNKNOWN || loss != null || hasRecords();
  }

  boolean needsCheck() {
    return !checked && leaderEpoch.isPresent() && position.epoch() != LogPosition.NO_EPOCH;
  }

  /** Takes the leader's word on where the position's epoch ends. */
  void onChecked(EpochEndOffset answer) {
    if (answer.errorCode() != Errors.NONE.code()) {
      onError(Errors.forCode(answer.errorCode()));
    } else if (leaderEpoch.orElseThrow() < position.epoch()) {
      throw new KafkaException(
          "the leader of partition %d is older than the last record read from it."
              .formatted(partition));
    } else if (answer.endOffset() < 0 || answer.leaderEpoch() < 0) {
      loss = new Gone();
    } else if (answer.leaderEpoch() < position.epoch() && position.trace() != null) {
      // Records of that epoch were read, and this leader has none, however long its log is.
      loss = new CutBack(Math.min(answer.endOffset(), position.trace().epochStart()), false);
    } else if (answer.endOffset() < position.offset()) {
      loss = new CutBack(answer.endOffset(), true);
    } else {
      checked = true;
    }
  }

  void onFetched(PartitionData answer, long askedAtNanos) {
    Errors error = Errors.forCode(answer.errorCode());
    if (error == Errors.OFFSET_OUT_OF_RANGE && doubted && replica == NO_REPLICA) {
      // The last record may have expired. The next fetch tells whether more is gone.
      doubted = false;
      nothingBefore = position.offset();
    } else if (error == Errors.OFFSET_OUT_OF_RANGE) {
      // Only the leader's word counts.
      loss = replica == NO_REPLICA ? new Gone() : null;
      replica = NO_REPLICA;
    } else if (error != Errors.NONE) {
      onError(error);
    } else {
      checked = true;
      unservedSinceNanos = null;
      if (FetchResponse.isPreferredReplica(answer)) {
        replica = answer.preferredReadReplica();
        replicaSinceNanos = System.nanoTime();
      } else if (answer.lastStableOffset() >= 0) {
        end = answer.lastStableOffset();
        endAskedAtNanos = askedAtNanos;
      }
      keep(answer);
    }
  }

  private void keep(PartitionData answer) {
    // A reply that was full before this partition's turn holds no whole batch of it.
    if (FetchResponse.recordsOrFail(answer) instanceof MemoryRecords records
        && records.sizeInBytes() > 0) {
      List<AbortedTransaction> aborts =
          Objects.requireNonNullElse(answer.abortedTransactions(), List.of());
      if (doubted) {
        compareLast(records, aborts);
      }
      if (!doubted && loss == null) {
        fetched = new FetchedLog(partition, position, records, aborts, input, buffers);
      }
    }
  }

  private void compareLast(MemoryRecords records, List<AbortedTransaction> aborts) {
    LogPosition last = LogPosition.at(fetchOffset());
    try (var log = new FetchedLog(partition, last, records, aborts, input, buffers)) {
      Integer found = log.firstPrint();
      doubted = found == null;
      if (found != null && found != Trace.NO_PRINT && found != position.print()) {
        loss = new CutBack(last.offset(), false);
      }
    }
  }

  void onError(Errors error) {
    if (error == Errors.CORRUPT_MESSAGE || !(error.exception() instanceof RetriableException)) {
      throw new KafkaException(
          "at offset %d of partition %d, the broker says: %s"
              .formatted(position.offset(), partition, error.message()));
    }
    replica = NO_REPLICA;
    retryAtNanos = System.nanoTime() + KafkaLink.RETRY.toNanos();
    link.refresh();
  }

  /** If this fails, the position is still just after the last record in the harvest. */
  void readInto(Harvest harvest) {
    FetchedLog log = fetched;
    if (log != null) {
      boolean more = false;
      try {
        more = log.readInto(harvest);
      } finally {
        position = log.position();
        if (!more) {
          close();
        }
      }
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
