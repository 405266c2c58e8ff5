package io.varve.client;

import io.varve.base.Interval;
import io.varve.base.VarveException;
import io.varve.input.BackfillGuards;
import io.varve.timeline.command.RequestKey;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;

/**
 * What a backfill's runs know of the first of them, until one has ended. Each sends the same id,
 * and so has the first's cut. If the cluster never learned that or has forgotten it, the commit
 * from before the first run lets it refuse a cut that would replace later rows.
 */
final class FirstTry {
  private static final String ANEW = "start anew with another id";

  private final Api api;
  private final Path file;
  private final long now;
  private String id = "";
  private long commit;
  private boolean earlier;

  /** Make it before any other request, since that may wait out an outage. */
  FirstTry(Api api, String table, Interval interval, Object subject) {
    this.api = api;
    TableNow seen = TableNow.lastKnown(api, table);
    now = seen.commit();
    file =
        Path.of(
            Disk.stateFile("backfill", seen.cluster(), seen.id(), interval, subject) + ".first");
    String[] noted = Files.exists(file) ? SentLog.titleOf(file).orElse("").split(" ") : null;
    if (noted != null && noted.length == 2) {
      id = noted[0];
      commit = Long.parseLong(noted[1]);
      earlier = true;
    }
  }

  /** A job whose id is no higher than this is an earlier run's. Ask before sending. */
  long lastEarlierJob(String table) {
    return earlier ? TableNow.of(api, table).commit() : 0;
  }

  /** Makes this run the first. */
  void forget() {
    id = "";
    earlier = false;
    Disk.delete(file);
  }

  /** For a lock that was ended on purpose. A later run may have begun anew, and been refused. */
  void forgetUnlessAfter(long lock) {
    if (commit < lock) {
      forget();
    }
  }

  /** For a run of an older release, of which only its lock is known. */
  void wasNoLaterThan(long lock) {
    if (!earlier) {
      note(lock);
      earlier = true;
    }
  }

  private void note(long first) {
    id = UUID.randomUUID().toString();
    commit = first;
    try (SentLog log = SentLog.open(file)) {
      log.restart(id + " " + commit);
    }
  }

  /** Sends the request that cuts the table, with its id in a field of this name. */
  Json send(String path, Map<String, ?> request, String idField) {
    if (id.isEmpty()) {
      note(now);
    }
    Map<String, Object> body = new HashMap<>(request);
    body.put(idField, Disk.digestOf(id, new TreeMap<>(request)));
    try {
      return api.patiently(
              () -> {
                if (earlier || api.hasWaited()) {
                  body.put("firstTriedAt", commit);
                }
                return api.send("POST", path, body);
              })
          .json();
    } catch (VarveException refusal) {
      String why = refusal.getMessage();
      boolean guarded = !BackfillGuards.Advice.forCommand(why).equals(why);
      if (guarded || RequestKey.Kind.LOCK.endsAt(refusal.code())) {
        forget();
      }
      throw new VarveException(
          refusal.code(),
          why.replace(ANEW, "run it with --overwrite --again")
              .replaceFirst(" That makes it a new request, .*", ""));
    }
  }
}
