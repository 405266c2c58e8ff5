package io.varve.timeline.catalog;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.index.Index;
import io.varve.timeline.index.Order;
import java.util.List;

/** A task's pending origins, which end with it, and the answers to its latest requests. */
record TaskBook(
    long id, String table, List<Allocation> allocations, Answer allocate, Answer commit) {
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
    return new TaskBook(id, table, List.of(), Answer.NONE, Answer.NONE);
  }

  TaskBook withAllocations(List<Allocation> others) {
    return new TaskBook(id, table, others, allocate, commit);
  }

  TaskBook withAllocate(Answer latest) {
    return new TaskBook(id, table, allocations, latest, commit);
  }

  TaskBook withCommit(Answer latest) {
    return new TaskBook(id, table, allocations, allocate, latest);
  }

  Index<Long, Allocation> allocationIndex() {
    return Index.of(ALLOCATIONS, allocations);
  }
}
