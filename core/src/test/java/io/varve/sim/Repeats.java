package io.varve.sim;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.varve.base.Interval;
import io.varve.cluster.api.WriterApi;
import io.varve.timeline.Inbox;
import io.varve.timeline.JobSpec;
import io.varve.timeline.command.Command;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The part of the ledger for a unique table, to which users send events more than once. Each copy
 * of an event has a revision of its own, so that an answer shows which has won.
 */
final class Repeats {
  private static final long COPY_STEP = 1_000_003;

  /** One sending of an event. */
  static final class Copy {
    final Row row;
    final int source;
    final long position;
    final long revision;
    final long sentAtNanos;
    long pushedAt = Row.NEVER;
    long sealedAt = Row.NEVER;
    boolean lost;

    /** The reset that made it due, if it had been read or skipped before. */
    long dueAt;

    /** The reset that passed over it. */
    long skippedAt = Row.NEVER;

    /** The reset since which another copy stands for its record. */
    long succeededAt = Row.NEVER;

    /** A reset that came after it was read. If it is then lost, it is not read again. */
    long outrankedAt = Row.NEVER;

    Copy(Row row, int source, long position, long revision, long sentAtNanos) {
      this.sentAtNanos = sentAtNanos;
      this.row = row;
      this.source = source;
      this.position = position;
      this.revision = revision;
    }

    long settledAt() {
      return Math.min(sealedAt, skippedAt);
    }
  }

  /** The revisions that a replace from outside was sent. */
  record Output(Map<Row, Long> rows, boolean keepsUnmatched) {}

  private record Switch(long cut, List<Row> changed) {}

  final Map<Long, Output> outputsByLock = new HashMap<>();

  final StreamCommits reads = new StreamCommits();

  private final World world;
  private final Ledger ledger;
  private final double share;
  private final List<Copy> copies = new ArrayList<>();
  private final Deque<Copy> inbox = new ArrayDeque<>();

  /** Each bucket's parts, oldest first. */
  private final Map<Long, Deque<List<Copy>>> asides = new HashMap<>();

  /** From each commit on, whether any rows were set aside. */
  private final NavigableMap<Long, Boolean> anyAside = new TreeMap<>(Map.of(0L, false));

  private final Map<Long, Row> replays = new HashMap<>();
  private final Map<Long, Switch> switches = new HashMap<>();
  private final Map<Long, CutRequest> backfills = new HashMap<>();

  Repeats(World world, Ledger ledger) {
    this.world = world;
    this.ledger = ledger;
    share = world.oneOf(List.of(0.05, 0.4, 0.8));
  }

  static boolean areIn(World world) {
    return Math.abs(world.seed) >> Long.numberOfTrailingZeros(Simulation.FIRST_UNIQUE_SEED) == 3;
  }

  /** A new event or an earlier one, as JSON. */
  String send(int source, long position, int hour) {
    Row row =
        !ledger.rows().isEmpty() && world.chance(share)
            ? world.oneOf(ledger.rows())
            : ledger.newRow(source, position, hour);
    // Nothing orders two copies within one append, so those on their way together are alike.
    long revision =
        copiesOf(row)
            .filter(copy -> copy.sealedAt == Row.NEVER)
            .mapToLong(copy -> copy.revision)
            .findAny()
            .orElse(COPY_STEP * copiesOf(row).count());
    copies.add(new Copy(row, source, position, revision, world.now()));
    return row.json(revision);
  }

  private Stream<Copy> copiesOf(Row row) {
    return copies.stream().filter(copy -> copy.row.id == row.id);
  }

  private List<Copy> sentBy(int source, long from, long to) {
    return copies.stream()
        .filter(copy -> copy.source == source && copy.position >= from && copy.position < to)
        .filter(copy -> copy.succeededAt == Row.NEVER)
        .toList();
  }

  void append(long commit, int source, long from, long to) {
    for (Copy copy : sentBy(source, from, to)) {
      if (copy.pushedAt != Row.NEVER || copy.skippedAt != Row.NEVER) {
        world.broken(Promise.NO_ROW_COUNTS_TWICE, copy.row + " is committed again at " + commit);
      }
      copy.pushedAt = commit;
      if (source >= Row.FIRST_LOAD) {
        seal(commit, copy);
      } else {
        inbox.add(copy);
      }
    }
  }

  void seal(long commit, Command.Seal seal) {
    world.count("seals");
    for (var reopened : requireNonNullElse(seal.reopened(), List.<Command.Reopened>of())) {
      Deque<List<Copy>> parts = requireNonNull(asides.get(reopened.bucket()));
      parts.removeFirst().forEach(copy -> seal(commit, copy));
      world.count(parts.isEmpty() ? "buckets that opened again" : "parts sealed before others");
      asides.values().removeIf(Deque::isEmpty);
    }
    for (Command.Closed closed : requireNonNullElse(seal.closed(), List.<Command.Closed>of())) {
      world.count(closed.merged() > 0 ? "merges of rows set aside" : "seals that set rows aside");
      if (closed.part() == 0) {
        asides.computeIfAbsent(closed.bucket(), _ -> new ArrayDeque<>()).add(new ArrayList<>());
      }
    }
    while (seal.reopened() == null
        && !inbox.isEmpty()
        && inbox.getFirst().pushedAt <= seal.through()) {
      Copy copy = inbox.removeFirst();
      Deque<List<Copy>> aside = asides.get(Math.floorDiv(copy.row.time, Table.HOUR) * Table.HOUR);
      if (aside != null) {
        aside.getLast().add(copy);
      } else {
        seal(commit, copy);
        if (!asides.isEmpty()) {
          world.count("rows sealed beside a closed bucket");
        }
      }
    }
    anyAside.put(commit, !asides.isEmpty());
  }

  private void seal(long commit, Copy copy) {
    copy.sealedAt = commit;
    copy.lost = copy.row.storedAt(commit);
    if (copy.lost) {
      world.count(copy.source >= Row.FIRST_LOAD ? "repeats in loads" : "repeats");
      allowEitherOfOneAppend(commit, copy);
    } else {
      show(copy.row, commit, copy.revision);
    }
  }

  /** After a reset, one append may hold copies that differ. */
  private void allowEitherOfOneAppend(long commit, Copy loser) {
    List<Copy> together =
        copiesOf(loser.row)
            .filter(copy -> copy.pushedAt == loser.pushedAt && copy.sealedAt == commit)
            .toList();
    if (together.stream().anyMatch(copy -> !copy.lost && copy.revision != loser.revision)) {
      loser.row.reviseToOneOf(commit, together.stream().map(copy -> copy.revision).toList());
    }
  }

  /** An append's file is lost. A producer has only one batch on its way. */
  void lose(Inbox.Append append) {
    if (append.aside() != null) {
      world.count("lost files of rows set aside");
      return;
    }
    if (append.sent() == null) {
      world.count("lost files of streams");
      readAgain(append.commit());
      return;
    }
    String producer = append.sent().producer();
    int source = producer == null ? Row.REPLAYED : Integer.parseInt(producer);
    world.count(producer == null ? "lost files of replays" : "lost files of batches");
    takeBack(copy -> copy.source == source && copy.pushedAt == append.commit());
  }

  private void makeDueAgain(long commit, Copy copy) {
    copy.succeededAt = commit;
    copies.add(new Copy(copy.row, copy.source, copy.position, copy.revision, world.now()));
    copies.getLast().dueAt = commit;
  }

  private void readAgain(long since) {
    reads.takeBack(since);
    takeBack(copy -> copy.source < Row.FIRST_PRODUCER && copy.pushedAt >= since);
  }

  private void takeBack(Predicate<Copy> chosen) {
    for (Copy copy : inbox.stream().filter(chosen).toList()) {
      inbox.remove(copy);
      copy.pushedAt = Row.NEVER;
      copy.skippedAt = Math.min(copy.outrankedAt, copy.succeededAt);
      if (copy.source == Row.REPLAYED) {
        copies.remove(copy);
      }
    }
  }

  /** Every record from a new offset on is due once more, and none before it. */
  void reset(long commit, Map<Integer, Long> offsets) {

    for (Copy copy : List.copyOf(copies)) {
      Long offset = offsets.get(copy.source);
      if (offset == null || copy.succeededAt != Row.NEVER) {
        continue;
      }
      if (inbox.contains(copy)) {
        world.count("resets beside unsealed rows");
      }
      if (copy.pushedAt != Row.NEVER) {
        copy.outrankedAt = commit;
      }
      boolean due = copy.pushedAt == Row.NEVER && copy.skippedAt == Row.NEVER;
      if (copy.position < offset && due) {
        copy.skippedAt = commit;
      } else if (copy.position >= offset && !due) {
        makeDueAgain(commit, copy);
      }
    }
  }

  /** The request number under which to turn one rejected record into a row. */
  long intendReplay(Row row) {
    long request = world.random.nextLong();
    replays.put(request, row);
    return request;
  }

  void replay(long commit, long request) {
    Row row = requireNonNull(replays.get(request));
    copies.add(new Copy(row, Row.REPLAYED, row.id, 0, world.now()));
    append(commit, Row.REPLAYED, row.id, row.id + 1L);
  }

  long sealedReplays() {
    return copies.stream()
        .filter(copy -> copy.source == Row.REPLAYED && copy.sealedAt != Row.NEVER)
        .count();
  }

  private static void show(Row row, long commit, long revision) {
    row.committedAt = Math.min(row.committedAt, commit);
    row.revise(commit, revision);
  }

  void replace(long commit, long lock, Correction correction, long cut) {
    if (correction.mode() == JobSpec.Mode.FINAL) {
      takeBack(copy -> copy.source == Row.REPLAYED);
    }
    Output output = outputsByLock.get(lock);
    List<Row> changed = new ArrayList<>();
    for (Row row : ledger.rows()) {
      boolean input = correction.interval().contains(row.time) && row.storedAt(cut);
      long old = row.revisionAt(commit);
      Long sent = output == null ? null : output.rows.get(row);
      if (sent != null) {
        if (row.storedAt(commit) && (!input || output.keepsUnmatched)) {
          world.count(input ? "rows that a replace matched" : "carried rows that lost");
        }
        show(row, commit, sent);
        changed.add(row);
      } else if (input && old != Row.REMOVED) {
        long revision =
            output == null
                ? correction.applyTo(row.id, old)
                : output.keepsUnmatched ? old : Row.REMOVED;
        if (revision != old) {
          row.revise(commit, revision);
          changed.add(row);
        }
      }
    }
    switches.put(commit, new Switch(cut, changed));
  }

  /** An event that was sent after the cut stays, even if it was a repeat. */
  void backfill(long commit, long lock, CutRequest cut) {
    Output output = outputsByLock.getOrDefault(lock, new Output(Map.of(), false));
    boolean placed = !Setbacks.areIn(world);
    for (Copy copy : copies) {
      if (cut.hours.contains(copy.row.time)
          && copy.dueAt == 0
          && Math.min(copy.skippedAt, copy.outrankedAt) == Row.NEVER) {
        cut.check(copy.row, copy.source, copy.position, copy.sealedAt, placed);
      }
    }
    for (Row row : ledger.rows()) {
      Long sent = output.rows.get(row);
      if (sent != null) {
        show(row, commit, sent);
      } else if (cut.hours.contains(row.time) && !output.keepsUnmatched) {
        List<Copy> late = lateCopies(row, cut, commit);
        if (!late.isEmpty()) {
          if (late.stream().allMatch(copy -> copy.lost)) {
            world.count("spares that a backfill brought back");
          }
          row.reviseToOneOf(commit, late.stream().map(copy -> copy.revision).toList());
        } else if (row.storedAt(commit)) {
          row.revise(commit, Row.REMOVED);
        }
      }
    }
    backfills.put(commit, cut);
  }

  private List<Copy> lateCopies(Row row, CutRequest cut, long commit) {
    return copiesOf(row)
        .filter(copy -> copy.sealedAt <= commit)
        .filter(copy -> cut.isLate(copy.source, copy.position, copy.sealedAt))
        .toList();
  }

  /** Each event is as it was just before the backfill, or as any late copy. */
  private void undoBackfill(long commit, long undone, CutRequest cut) {
    for (Row row : ledger.rows()) {
      if (!cut.hours.contains(row.time)) {
        continue;
      }
      List<Long> late = lateCopies(row, cut, commit).stream().map(copy -> copy.revision).toList();
      List<Long> revisions = new ArrayList<>();
      if (row.storedAt(undone - 1)) {
        revisions.add(row.revisionAt(undone - 1));
      } else if (late.isEmpty() || !row.storedAt(commit)) {
        // A late repeat of a deleted row comes back only in a bucket that the backfill switched.
        revisions.add(Row.REMOVED);
      }
      revisions.addAll(late);
      if (row.committedAt != Row.NEVER) {
        row.reviseToOneOf(commit, revisions);
      }
    }
  }

  /** What the replace changed is as it was at the cut, or else any copy that has come since. */
  void undo(long commit, long undone) {
    CutRequest cut = backfills.get(undone);
    if (cut != null) {
      undoBackfill(commit, undone, cut);
      return;
    }
    Switch replace = requireNonNull(switches.get(undone));
    for (Row row : replace.changed) {
      List<Long> since =
          copiesOf(row)
              .filter(copy -> copy.sealedAt > replace.cut && copy.sealedAt <= commit)
              .map(copy -> copy.revision)
              .toList();
      if (row.storedAt(replace.cut)) {
        if (row.storedAt(commit) && !row.storedAt(undone)) {
          world.count("resent rows that lost to an undo");
        }
        row.revise(commit, row.revisionAt(replace.cut));
      } else if (since.isEmpty()) {
        row.revise(commit, Row.REMOVED);
      } else {
        world.count("spares that an undo brought back");
        row.reviseToOneOf(commit, since);
      }
    }
  }

  /** The rows of the stream's records that were due before some time, and that a commit lacks. */
  Stream<Row> unsealedAt(long commit, long beforeNanos) {
    return copies.stream()
        .filter(copy -> copy.source < Row.FIRST_PRODUCER && copy.sentAtNanos < beforeNanos)
        .filter(copy -> Math.min(copy.settledAt(), copy.succeededAt) > commit)
        .map(copy -> copy.row);
  }

  boolean allSealedBut(Set<Integer> sources) {
    return copies.stream()
        .noneMatch(copy -> copy.settledAt() == Row.NEVER && !sources.contains(copy.source));
  }

  boolean confirms(int source, long seq, WriterApi.Appended ack) {
    List<Copy> batch = sentBy(source, seq, seq + 1);
    Long lost = batch.stream().filter(copy -> copy.lost).count();
    return batch.getFirst().sealedAt <= ack.commit() && lost.equals(ack.repeated());
  }

  /**
   * A lock's positions must part the rows that were sealed by then from all others. While rows are
   * set aside, they may stand before a sealed row that the replace cannot take away.
   */
  void checkPositions(long lock, Interval locked, IntToLongFunction nextOfSource) {
    boolean heldBack = requireNonNull(anyAside.floorEntry(lock)).getValue();
    for (Copy copy : copies) {
      if (heldBack
          && copy.sealedAt < lock
          && (copy.lost || !locked.contains(copy.row.time) || !copy.row.storedAt(lock))) {
        continue;
      }
      if (copy.source < Row.REPLAYED
          && copy.dueAt < lock
          && lock < Math.min(copy.succeededAt, copy.skippedAt)
          && (copy.position < nextOfSource.applyAsLong(copy.source)) != (copy.sealedAt < lock)) {
        world.broken(
            Promise.ACKNOWLEDGED_ROWS_ARE_KEPT,
            "The positions of lock " + lock + " misplace " + copy.row);
      }
    }
  }
}
