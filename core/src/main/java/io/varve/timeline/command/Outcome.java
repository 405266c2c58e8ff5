package io.varve.timeline.command;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.varve.base.ErrorCode;
import io.varve.base.Since;
import io.varve.base.VarveException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The catalog's answer to a command. A retry gets the first attempt's. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
public sealed interface Outcome {
  /** This outcome as the expected kind of success. A refusal is thrown. */
  default <T extends Outcome> T expect(Class<T> kind) {
    if (this instanceof Refused refused) {
      throw refused.toException();
    }
    return kind.cast(this);
  }

  /** The command took effect at this commit. */
  record Done(long commit) implements Outcome {}

  /**
   * Where to read each of the task's partitions.
   *
   * @param positions negative for an end of a partition whose range was not known
   * @param retentionMillis the time that retention went by when this was decided
   * @param stopped why some partitions must not be read
   * @param shown how far earlier tasks have shown rows that are owed, and the latest epoch that
   *     those can have had
   * @param spans what earlier tasks have read
   * @param owedBelow for each partition, the offset from which on no row can have been shown
   * @param olderColumns for the partitions whose rows were shown before a column was added
   * @param lost the committed records that Kafka may give again
   */
  record TaskStarted(
      Map<Integer, LogPosition> positions,
      long retentionMillis,
      Map<Integer, String> stopped,
      @Since(5) @JsonInclude(JsonInclude.Include.NON_NULL)
          @Nullable Map<Integer, LogPosition> shown,
      @Since(5) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Map<Integer, ReadSpan> spans,
      @Since(5) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Map<Integer, Long> owedBelow,
      @Since(5) @JsonInclude(JsonInclude.Include.NON_NULL)
          @Nullable Map<Integer, List<OlderColumns>> olderColumns,
      @Since(7) @JsonInclude(JsonInclude.Include.NON_NULL)
          @Nullable Map<Integer, List<LostRecords>> lost)
      implements Outcome {
    public TaskStarted {
      stopped = Objects.requireNonNullElse(stopped, Map.of());
    }
  }

  /**
   * New pending origins, one for each requested bucket: {@code firstOrigin}, the next, and so on.
   *
   * @param retentionMillis as in {@link TaskStarted}
   */
  record Allocated(long commit, long firstOrigin, long retentionMillis) implements Outcome {
    public long origin(int index) {
      return firstOrigin + index;
    }
  }

  /** The batch is visible at this commit. */
  record Pushed(long commit, long rows, boolean duplicate) implements Outcome {}

  /** Nothing was done, because the batches at these indexes are not their producers' next. */
  record OutOfTurn(List<Integer> batches) implements Outcome {}

  /** The part is there. If it is a duplicate, the rows are those of its first copy. */
  record Staged(long rows, boolean duplicate) implements Outcome {}

  /** One outcome for each batch or swap, in order. */
  record Each(List<Outcome> outcomes) implements Outcome {}

  /** If {@code more} is set, work is overdue and another tick should follow soon. */
  record Ticked(boolean more) implements Outcome {}

  /** The command was not carried out. */
  record Refused(Reason reason, String message) implements Outcome {
    public VarveException toException() {
      return new VarveException(reason.code, message);
    }
  }

  /**
   * How an earlier try of a request ended. A refusal's text is not kept, since it may quote rows.
   *
   * @param commit beside a refusal, the job that failed to fill a new table, or else 0
   * @param rows those of an INSERT, and 0 for any statement that found nothing to do
   */
  @Since(7)
  record Recalled(long commit, @Nullable Long rows, @Nullable ErrorCode refusal)
      implements Outcome {}

  /** Why a command was refused. */
  enum Reason {
    INVALID(ErrorCode.BAD_INPUT),
    NOT_FOUND(ErrorCode.NOT_FOUND),
    CONFLICT(ErrorCode.CONFLICT),
    FORBIDDEN(ErrorCode.FORBIDDEN),
    /** The task or the lock has ended, for good. */
    FENCED(ErrorCode.CONFLICT),
    /** The session has ended, or the object's name has expired. Upload it under a new name. */
    EXPIRED(ErrorCode.UNAVAILABLE),
    /** An earlier copy of this command was applied, too long ago to know its outcome. */
    FORGOTTEN(ErrorCode.UNAVAILABLE),
    /** A stream has rows to commit first. */
    NOT_READY(ErrorCode.UNAVAILABLE),
    LIMIT(ErrorCode.OVERLOADED),
    /** A merge's or compaction's output does not add up to its input. */
    MISMATCH(ErrorCode.INTERNAL),
    BUG(ErrorCode.INTERNAL);

    private final ErrorCode code;

    Reason(ErrorCode code) {
      this.code = code;
    }
  }
}
