package io.varve.timeline;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.Since;
import io.varve.timeline.index.Order;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One assignment of a stream's partitions to a writer.
 *
 * @param id the epoch: a task that moves, or whose partitions change, is replaced by a new one
 * @param session the owner's session, or 0 while there is no writer
 * @param partitions empty for the one task that first looks the topic up
 * @param inherits whether an earlier task may have shown rows that this one has to read again
 * @param error why the owner cannot read some of the partitions
 * @param notice set while the owner may still read records by an outdated definition
 * @param standsIn whether it only stands for rows that its stream owes and no task reads. It has no
 *     partitions and never gets a writer, and its error says what to do.
 * @param leaveBy 0, or when on the lease clock it is replaced at the latest. Until then its owner
 *     reads no more, and commits what it has shown.
 * @param otherFields digests of the near keys that some record has had beside a column's own
 * @param lagging whether it may have a backlog. Before rules 6 that marks answers. From then on it
 *     only keeps its stream's tasks from being combined.
 */
public record Task(
    long id,
    String stream,
    long session,
    List<Integer> partitions,
    boolean inherits,
    @Nullable String error,
    @Nullable Notice notice,
    boolean standsIn,
    long leaveBy,
    @Since(5) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Long> otherFields,
    @Since(5) @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean lagging) {
  static final Order<Long, Task> ORDER = Order.byLong(Task::id);
  public static final int MAX_OTHER_FIELDS = 64;

  /**
   * A change to how the table reads records, which the owner has yet to confirm.
   *
   * @param deadline on the lease clock, when the task is replaced instead
   */
  public record Notice(long commit, long deadline) {}

  public Task(
      long id,
      String stream,
      long session,
      List<Integer> partitions,
      boolean inherits,
      @Nullable String error) {
    this(id, stream, session, partitions, inherits, error, null, false, 0, null, false);
  }

  public Task withNotice(@Nullable Notice other) {
    return new Task(
        id,
        stream,
        session,
        partitions,
        inherits,
        error,
        other,
        standsIn,
        leaveBy,
        otherFields,
        lagging);
  }

  public Task withError(@Nullable String other) {
    return new Task(
        id,
        stream,
        session,
        partitions,
        inherits,
        other,
        notice,
        standsIn,
        leaveBy,
        otherFields,
        lagging);
  }

  public Task knowing(Collection<Long> fields) {
    List<Long> kept = fields.isEmpty() ? null : fields.stream().limit(MAX_OTHER_FIELDS).toList();
    return new Task(
        id, stream, session, partitions, inherits, error, notice, standsIn, leaveBy, kept, lagging);
  }

  /** The {@link #otherFields} of any of some tasks. */
  public static List<Long> otherFieldsOf(List<Task> tasks) {
    return tasks.stream()
        .map(Task::otherFields)
        .filter(Objects::nonNull)
        .flatMap(List::stream)
        .toList();
  }

  public Task settled() {
    return new Task(
        id,
        stream,
        session,
        partitions,
        false,
        error,
        notice,
        standsIn,
        leaveBy,
        otherFields,
        lagging);
  }

  public Task leavingBy(long deadline) {
    return new Task(
        id,
        stream,
        session,
        partitions,
        inherits,
        error,
        notice,
        standsIn,
        deadline,
        otherFields,
        lagging);
  }

  /** One that is leaving only waits a moment for other tasks to hand over. */
  public boolean lacksWriter() {
    return session == 0 && !leaving();
  }

  public Task withLagging(boolean now) {
    return new Task(
        id,
        stream,
        session,
        partitions,
        inherits,
        error,
        notice,
        standsIn,
        leaveBy,
        otherFields,
        now);
  }

  /** Whether its owner vouches that no record waits for long. */
  public boolean keepsUp() {
    return !lagging && error == null && !lacksWriter();
  }

  public boolean leaving() {
    return leaveBy != 0;
  }

  /** What holds up a {@link Flush} that awaits this task. */
  public String whyUnflushed() {
    if (standsIn) {
      return "Stream " + stream + ": " + error;
    }
    return "Stream %s has yet to commit rows that queries may have shown%s"
        .formatted(
            stream, session == 0 ? ", and has no writer" : error == null ? "" : ": " + error);
  }
}
