package io.varve.timeline.catalog;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.Since;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.index.Index;
import io.varve.timeline.index.Order;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A task's pending origins, which end with it, and the answers to its latest requests.
 *
 * @param epochs for each partition, the latest leader whose records it may show
 */
record TaskBook(
    long id,
    String table,
    List<Allocation> allocations,
    Answer allocate,
    Answer commit,
    @Since(5) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Map<Integer, Integer> epochs) {
  static final Order<Long, TaskBook> ORDER = Order.byLong(TaskBook::id);

  private static final Order<Long, Allocation> ALLOCATIONS = Order.byLong(Allocation::origin);

  /** The link from an origin to its entry, which holds through any number of upgrades. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Allocation(long origin, long bucket) {}

  record Answer(long seq, Outcome outcome) {
    static final Answer NONE =
        new Answer(0, Refusal.invalid("A task numbers its requests from 1").outcome());

    /** The answer to a request that is not new. */
    Outcome repeat(long oldSeq) {
      return oldSeq == seq
          ? outcome
          : new Outcome.Refused(
              Outcome.Reason.FORGOTTEN, "Request " + oldSeq + " was overtaken by request " + seq);
    }
  }

  TaskBook {
    allocations = Index.of(ALLOCATIONS, allocations);
  }

  static TaskBook empty(long id, String table) {
    return new TaskBook(id, table, List.of(), Answer.NONE, Answer.NONE, null);
  }

  TaskBook of(String renamed) {
    return new TaskBook(id, renamed, allocations, allocate, commit, epochs);
  }

  TaskBook withAllocations(List<Allocation> others) {
    return new TaskBook(id, table, others, allocate, commit, epochs);
  }

  TaskBook withAllocate(Answer latest) {
    return new TaskBook(id, table, allocations, latest, commit, epochs);
  }

  TaskBook withCommit(Answer latest) {
    return new TaskBook(id, table, allocations, allocate, latest, epochs);
  }

  TaskBook withEpochsOfAtLeast(Map<Integer, Integer> told) {
    Map<Integer, Integer> latest = new TreeMap<>(told);
    if (epochs != null) {
      epochs.forEach((partition, epoch) -> latest.merge(partition, epoch, Math::max));
    }
    return new TaskBook(id, table, allocations, allocate, commit, latest);
  }

  @Nullable Integer epochOf(int partition) {
    return epochs == null ? null : epochs.get(partition);
  }

  Index<Long, Allocation> allocationIndex() {
    return Index.of(ALLOCATIONS, allocations);
  }
}
