package io.varve.timeline.catalog;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.varve.schema.TableSchema;
import io.varve.timeline.catalog.TableBook.Offset;
import io.varve.timeline.catalog.TableBook.Past;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Command.ResetStream;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a reset from reading records twice. A partition's position cannot tell which records the
 * table has once a reset has moved it, or Kafka has lost some. So its {@link Past} does.
 */
record ResetRules(State state) {
  void requireNoRepeats(ResetStream reset, String topicId) {
    TableSchema schema = state.table(reset.table()).schema();
    if (!state.rules.since(Rules.V6)
        || reset.readAgain()
        || (schema.hasIdentity() && !schema.keyed())) {
      return;
    }
    new TreeMap<>(reset.offsets())
        .forEach((partition, target) -> {
          Offset now = state.book(reset.table()).offset(topicId, partition);
          if (now != null && target != ResetStream.LATEST && Math.max(0, target) < now.taken()) {
            throw Refusal.conflict(
                ("Partition %d is committed up to offset %d, so this reset would read records again,"
                        + " and their rows would count twice. Nothing was reset. Name that offset or a"
                        + " later one, or add \"readAgain\": true if the table lacks those rows")
                    .formatted(partition, now.taken()));
          }
        });
  }

  /** The past of a partition that is about to be moved to an offset, or to get its first. */
  @Nullable Past beforeMove(String table, @Nullable Offset old, long target) {
    if (!state.rules.since(Rules.V6)) {
      return null;
    }
    if (old == null) {
      return new Past(0L, null, 0);
    }
    TableBook.Partition partition = old.partition();
    Offset sealed =
        TakeBackRules.sealedBook(state, table).offset(partition.topicId(), partition.number());
    boolean rewinds = target >= 0 && target <= requireNonNull(sealed).committed();
    return new Past(old.taken(), null, rewinds ? state.commit : 0);
  }

  /** The past of a partition that stops, and so may never read what a reset went back for. */
  @Nullable Past afterStop(Offset old, @Nullable Long lostFrom) {
    return state.rules.since(Rules.V6)
        ? new Past(requireNonNullElse(old.past(), Past.NONE).taken(), lostFrom, 0)
        : null;
  }

  /** Once a partition has committed past all that it took before, its position tells again. */
  void committed(String table, String stream, String topicId, Command.Advance advance) {
    TableBook book = state.book(table);
    Offset now = requireNonNull(book.offset(topicId, advance.partition()));
    Past past = now.past();
    if (past != null
        && past.taken() != null
        && advance.to().offset() > Math.max(advance.from(), past.taken())) {
      state.put(book.with(now.withPast(new Past(null, past.lostFrom(), past.rewoundIn()))));
      if (advance.from() > past.taken()) {
        new CompletenessRules(state)
            .noteLoss(
                table,
                stream,
                "offsets %d to %d of partition %d"
                    .formatted(past.taken(), advance.from() - 1, advance.partition()));
      }
    }
  }
}
