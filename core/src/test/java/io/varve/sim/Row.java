package io.varve.sim;

import java.util.ArrayList;
import java.util.List;

/** One event, and what should have become of it. */
final class Row {
  static final long NEVER = Long.MAX_VALUE;

  /** The revision of a row that a replace has removed. */
  static final long REMOVED = -1;

  /** Sources below this are partitions, and the others producers. */
  static final int FIRST_PRODUCER = 100;

  /** The source of the rows that replays make of rejected records. */
  static final int REPLAYED = 199;

  /** Sources from this on are loads from the lake, each of one batch. */
  static final int FIRST_LOAD = 200;

  /** Stands for a null key. */
  static final int NO_KEY = 0;

  private record Change(long commit, long revision) {}

  /** Rises with the row's position in its source. */
  final int id;

  final int source;

  /** Its offset in a partition, or the number of its batch. */
  final long position;

  final long time;
  final int key;
  final long producedAt;
  long committedAt = NEVER;

  /** JSON for a {@link ColumnUser}. */
  String furtherFields = "";

  /** The earliest commit at which an answer has had it live. */
  long firstShownAt = NEVER;

  /** The latest commit at which an unmarked answer with live rows has lacked it. */
  long lastAbsentAt = -1;

  private final List<Change> changes = new ArrayList<>(0);
  private List<Long> undecided = List.of();

  Row(int id, int source, long position, long time, int key, long producedAt) {
    this.id = id;
    this.source = source;
    this.position = position;
    this.time = time;
    this.key = key;
    this.producedAt = producedAt;
  }

  boolean pushed() {
    return source >= FIRST_PRODUCER;
  }

  /** Names the row's source and hour, within which an answer holds a prefix. */
  long lane() {
    return lane(source, time);
  }

  static long lane(long source, long time) {
    return Table.SCHEMA.segmentGranularity().floor(time) + source;
  }

  long revisionAt(long commit) {
    for (int i = changes.size() - 1; i >= 0; i--) {
      if (changes.get(i).commit <= commit) {
        return changes.get(i).revision;
      }
    }
    return 0;
  }

  boolean storedAt(long commit) {
    return committedAt <= commit && revisionAt(commit) != REMOVED;
  }

  void revise(long commit, long revision) {
    changes.add(new Change(commit, revision));
  }

  /** For a change that may give any of some revisions. The first that is seen then counts. */
  void reviseToOneOf(long commit, List<Long> revisions) {
    revise(commit, revisions.getFirst());
    undecided = revisions;
  }

  void see(long commit, long revision) {
    if (!undecided.isEmpty() && changes.getLast().commit <= commit) {
      if (undecided.contains(revision)) {
        changes.add(new Change(changes.removeLast().commit, revision));
      }
      undecided = List.of();
    }
  }

  String json(long revision) {
    return "{\"ts\":"
        + time
        + ",\"id\":"
        + id
        + ",\"rev\":"
        + revision
        + ",\"src\":"
        + source
        + furtherFields
        + (key == NO_KEY ? "}" : ",\"k\":" + key + ",\"tag\":\"t" + key % 5 + "\"}");
  }

  @Override
  public String toString() {
    return "row %d (source %d, position %d, hour %d, key %d, %s)"
        .formatted(
            id,
            source,
            position,
            time / Table.HOUR,
            key,
            committedAt == NEVER ? "uncommitted" : "committed at " + committedAt);
  }
}
