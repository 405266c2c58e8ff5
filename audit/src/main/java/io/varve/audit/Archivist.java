package io.varve.audit;

import static io.varve.audit.Events.HOUR;
import static io.varve.audit.Promise.EXPORTS_LOSE_NOTHING;
import static io.varve.audit.Promise.SNAPSHOTS_STAND_STILL;
import static io.varve.audit.Promise.UNDO_BRINGS_ALL_BACK;
import static java.util.stream.Collectors.joining;

import io.varve.audit.Node.Reply;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * The only client of a small table, which it loses to retention and to a drop and takes back, and
 * replaces with an earlier export. It does one thing at a time, so it knows what each read must be.
 */
final class Archivist {
  private static final long DAY = 24 * HOUR;

  /** Neighbours have different bits in {@code spend}, so a sum is also a checksum. */
  private record Row(long time, int n) {
    long spend() {
      return 1L << n % 50;
    }

    String csv() {
      return time + "," + n + "," + spend() + "\n";
    }
  }

  final Session session;

  /** Retention goes by the real clock. */
  private final long recent = Events.floor(Tasks.now(), HOUR);

  private final long old = recent - 10 * DAY;
  private final List<Row> rows = new ArrayList<>();
  private int batches;

  /** The latest commit that it knows to have changed the table. */
  private long commit;

  Archivist(Session session) {
    this.session = session;
  }

  void run() {
    define(null);
    List<Runnable> steps = List.of(this::expire, this::drop, this::replaceWithExport);
    int step = 0;
    for (; session.loading; step++, Tasks.sleep(2000)) {
      append(old);
      steps.get(step % steps.size()).run();
    }
    session.history.observe(Promise.COVERAGE, step >= steps.size(), "archive steps: " + step);
  }

  void settle() {
    expect(Promise.NEVER_LOST, rows, Map.of("minCommit", commit));
  }

  /** Undoing a retention step keeps the rows that came since. */
  private void expire() {
    long before = commit;
    define("P2D");
    long step = awaitChangeAfter(before);
    commit = Math.max(commit, step);
    append(recent);
    List<Row> kept = rows.stream().filter(row -> row.time >= recent).toList();
    expect(UNDO_BRINGS_ALL_BACK, kept, Map.of("minCommit", commit));
    session.undo(step, "409");
    define(null);
    takeBack(step);
  }

  /** A snapshot outlives a drop, and the table returns with its producer. */
  private void drop() {
    String snapshot = "archive-" + batches;
    succeed("PUT", "/v1/snapshots/" + snapshot, Map.of());
    // A repeat, after an answer was lost, finds no table.
    session.insist("DELETE", session.path, Map.of());
    long dropped = awaitChangeAfter(commit);
    expect(SNAPSHOTS_STAND_STILL, rows, Map.of("snapshot", snapshot));
    takeBack(dropped);
    session.write(
        path(batches - 1), csv(rows.subList(rows.size() - 2, rows.size())), "200 duplicate");
    session.insist("DELETE", "/v1/snapshots/" + snapshot, Map.of());
  }

  /** What was appended since the export is carried, unless the lock is refused. */
  private void replaceWithExport() {
    Reply export = expect(EXPORTS_LOSE_NOTHING, rows, Map.of("minCommit", commit, "live", false));
    List<Row> exported = rows.stream().filter(row -> row.time < recent).toList();
    append(old);
    var request =
        Map.of(
            "interval",
            Instant.ofEpochMilli(old) + "/PT1H",
            "exportedAt",
            Long.parseLong(export.header("X-Varve-Commit")),
            "leaseSeconds",
            25);
    Reply lock = session.write(session.path + "/replaces", request, "200", "409");
    if (lock.status() == 200) {
      String replace = "/v1/replaces/" + lock.json().path("id").asLong();
      session.write(replace + "/data?part=0", csv(exported), "200");
      Reply done =
          session.follow(
              Promise.REPLACES_SUCCEED,
              replace,
              () -> session.write(replace + "/commit", Map.of("parts", 1), "200", "409"),
              reply -> reply.status() == 200);
      commit = done.json().path("commit").asLong();
      expect(EXPORTS_LOSE_NOTHING, rows, Map.of("minCommit", commit));
    }
  }

  private void takeBack(long change) {
    long undone = session.undo(change, "200");
    if (undone == Long.MAX_VALUE) {
      throw new IllegalStateException("The archive cannot go on without undoing " + change);
    }
    commit = undone;
    expect(UNDO_BRINGS_ALL_BACK, rows, Map.of("minCommit", commit));
  }

  private long awaitChangeAfter(long earlier) {
    Reply history =
        session.follow(
            UNDO_BRINGS_ALL_BACK,
            "a change after " + earlier,
            () -> session.cluster.router().get(session.path + "/history"),
            reply -> changeAfter(earlier, reply).isPresent());
    return changeAfter(earlier, history).orElseThrow();
  }

  private static OptionalLong changeAfter(long commit, Reply changes) {
    return changes
        .json()
        .path("changes")
        .valueStream()
        .mapToLong(change -> change.path("commit").asLong())
        .filter(at -> at > commit)
        .max();
  }

  private void define(@Nullable String retention) {
    ObjectNode spec = (ObjectNode) Traffic.BARE.deepCopy();
    Reply reply = succeed("PUT", session.path, spec.put("retention", retention));
    commit = Math.max(commit, reply.json().path("commit").asLong(0));
  }

  /** Appends one row in that hour, and a recent one. */
  private void append(long hour) {
    List<Row> batch =
        List.of(new Row(hour + batches, 2 * batches), new Row(recent + batches, 2 * batches + 1));
    commit =
        Math.max(
            commit,
            session.write(path(batches++), csv(batch), "200").json().path("commit").asLong());
    rows.addAll(batch);
  }

  private String path(int batch) {
    return session.path + "/append?producer=archivist&seq=" + batch;
  }

  private static String csv(List<Row> rows) {
    return rows.stream().map(Row::csv).collect(joining("", "ts,n,spend\n", ""));
  }

  private Reply expect(Promise promise, List<Row> due, Map<String, Object> context) {
    String sql = "SELECT COUNT(*), SUM(spend) FROM " + session.table;
    Reply reply =
        succeed("POST", "/v1/sql", Map.of("query", sql, "resultFormat", "csv", "context", context));
    String expected = due.size() + "," + due.stream().mapToLong(Row::spend).sum();
    session.history.observe(
        promise,
        reply.body().strip().equals(expected),
        "at %d, with %s, the archive had %s and not %s"
            .formatted(Tasks.now(), context, reply.body().strip(), expected));
    return reply;
  }

  private Reply succeed(String method, String path, Object body) {
    Reply reply = session.insist(method, path, body);
    if (reply.status() != 200) {
      throw new IllegalStateException("The archive cannot go on after " + body + " got " + reply);
    }
    return reply;
  }
}
