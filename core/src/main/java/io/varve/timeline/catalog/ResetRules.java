package io.varve.timeline.catalog;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.varve.schema.TableSchema;
import io.varve.timeline.catalog.TableBook.Offset;
import io.varve.timeline.catalog.TableBook.Past;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Command.ResetStream;
import io.varve.timeline.command.Command.StopPartition.Cause;
import io.varve.timeline.command.LogPosition;
import io.varve.timeline.command.LostRecords;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a reset from reading records twice. A partition's position cannot tell which records the
 * table has once a reset has moved it, or Kafka has lost some. So its {@link Past} does.
 */
record ResetRules(State state) {
  /** For how many unclean elections a partition remembers what it lost. */
  private static final int MAX_LOSSES = 16;

  void requireNoRepeats(ResetStream reset, String topicId) {
    if (!guards(reset)) {
      return;
    }
    new TreeMap<>(reset.offsets())
        .forEach((partition, target) -> {
          Offset now = state.book(reset.table()).offset(topicId, partition);
          if (now != null
              && !hasExpired(now)
              && target != ResetStream.LATEST
              && Math.max(0, target) < now.taken()) {
            throw Refusal.conflict(
                ("Partition %d is committed up to offset %d, so this reset would read records again,"
                        + " and %s. Nothing was reset. Name that offset or a"
                        + " later one, or add \"readAgain\": true if the table lacks those rows")
                    .formatted(
                        partition,
                        now.taken(),
                        dropsRepeats(reset)
                            ? "rows that a correction has removed would come back"
                            : "their rows would count twice"));
          }
        });
  }

  private boolean guards(ResetStream reset) {
    return state.rules.since(Rules.V6)
        && !reset.readAgain()
        && (!dropsRepeats(reset) || state.book(reset.table()).descent().wasCorrected());
  }

  private boolean dropsRepeats(ResetStream reset) {
    TableSchema schema = state.table(reset.table()).schema();
    return schema.hasIdentity() && !schema.keyed();
  }

  /** If committed records lie past such a position, a reset has already asked for them again. */
  private static boolean hasExpired(Offset offset) {
    return offset.past() != null && offset.past().cause() == Cause.EXPIRY;
  }

  /** A reset that may read records again may also read those that were lost and are back. */
  void afterMove(ResetStream reset, String topicId, int partition) {
    TableBook book = state.book(reset.table());
    Offset moved = requireNonNull(book.offset(topicId, partition));
    if (moved.past() != null && moved.past().lost() != null && !guards(reset)) {
      state.put(book.with(moved.withPast(moved.past().withoutLost())));
    }
  }

  /** The past of a partition that is about to be moved to an offset, or to get its first. */
  @Nullable Past beforeMove(String table, @Nullable Offset old, long target) {
    if (!state.rules.since(Rules.V6)) {
      return null;
    }
    if (old == null) {
      return Past.NONE.withTaken(0L);
    }
    TableBook.Partition partition = old.partition();
    Offset sealed =
        TakeBackRules.sealedBook(state, table).offset(partition.topicId(), partition.number());
    boolean rewinds = target >= 0 && target <= requireNonNull(sealed).committed();
    return new Past(old.taken(), null, rewinds ? state.commit : 0, null, lostBy(old));
  }

  private static @Nullable List<LostRecords> lostBy(Offset old) {
    Past past = requireNonNullElse(old.past(), Past.NONE);
    LogPosition at = old.next();
    long end = Math.min(at.offset(), requireNonNullElse(past.taken(), Long.MAX_VALUE));
    if (past.cause() != Cause.ELECTION || past.lostFrom() == null || past.lostFrom() >= end) {
      return past.lost();
    }
    List<LostRecords> all = new ArrayList<>(requireNonNullElse(past.lost(), List.of()));
    long epochStart = at.trace() == null ? end : at.trace().epochStart();
    all.add(new LostRecords(past.lostFrom(), end, at.epoch(), epochStart));
    return List.copyOf(all.subList(Math.max(0, all.size() - MAX_LOSSES), all.size()));
  }

  /** The past of a partition that stops, and so may never read what a reset went back for. */
  @Nullable Past afterStop(Offset old, Command.StopPartition stop) {
    Past past = requireNonNullElse(old.past(), Past.NONE);
    Long lostFrom = stop.cause() == Cause.EXPIRY ? null : stop.lostFrom();
    return state.rules.since(Rules.V6)
        ? new Past(past.taken(), lostFrom, 0, stop.cause(), past.lost())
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
      state.put(book.with(now.withPast(past.withTaken(null))));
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
