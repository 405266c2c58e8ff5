package io.varve.client;

import io.varve.base.ErrorCode;
import io.varve.base.Interval;
import io.varve.base.VarveException;
import io.varve.input.BackfillGuards;
import io.varve.input.RowKind;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A backfill whose files the cluster's workers read. This only starts the job, and waits for it.
 */
public record LakeBackfill(
    Api api,
    String table,
    String uri,
    boolean skipReaders,
    @Nullable RowKind rows,
    BackfillGuards.Allowed allowed,
    Output output) {
  private static final Duration POLL = Duration.ofMillis(200);

  public static boolean isUri(String name) {
    return name.matches("[a-z][a-z0-9]+://.*");
  }

  public void underLock(Path lockFile) {
    Lock lock = Lock.readOfFinishedExport(lockFile);
    if (!lock.isHeld(api)) {
      throw new VarveException(
          ErrorCode.CONFLICT, lock.end(api) + ", and this run replaced nothing");
    }
    Map<String, Object> request = requestFor(Map.of("replace", lock.id()));
    request.put("requestId", UUID.randomUUID().toString());
    run(() -> api.patiently(() -> api.send("POST", path(), request)).json(), 0, () -> {});
  }

  public void over(Interval interval, Backfill.Consent consent) {
    Map<String, Object> target =
        new HashMap<>(
            Map.of(
                "interval",
                interval.toString(),
                "overwrite",
                consent.overwrite(),
                "again",
                consent.again(),
                "caughtUp",
                !consent.ignoreStreams()));
    if (consent.reopen()) {
      target.put("reopen", true);
    }
    Map<String, Object> request = requestFor(target);
    Map<String, Object> subject = new TreeMap<>(request);
    subject.keySet().removeAll(List.of("again", "caughtUp"));
    var first = new FirstTry(api, table, interval, subject);
    if (consent.again()) {
      first.forget();
    }
    run(() -> first.send(path(), request, "requestId"), first.lastEarlierJob(table), first::forget);
  }

  private String path() {
    return Api.tablePath(table) + "/backfills";
  }

  private Map<String, Object> requestFor(Map<String, ?> target) {
    Map<String, Object> request = new HashMap<>(target);
    request.put("uri", uri);
    if (skipReaders) {
      request.put("skipReaders", true);
    }
    if (rows != null) {
      request.put("rows", rows.spelling());
    }
    request.put("allowEmpty", allowed.emptyFiles());
    request.put("allowNull", allowed.nullColumns().stream().sorted().toList());
    return request;
  }

  private void run(Supplier<Json> submit, long lastEarlierJob, Runnable ended) {
    try {
      long id = submit.get().get("job").number();
      Json job = await(id);
      ended.run();
      if (job.get("state").text().equals("failed")) {
        throw VarveException.badInput("Job " + id + " failed: " + job.get("error").text());
      }
      if (id <= lastEarlierJob) {
        throw new VarveException(
            ErrorCode.CONFLICT,
            "Job %d of an earlier run took effect at commit %d, and this run read no file. If the files have changed since, run it once more"
                .formatted(id, job.get("commit").number()));
      }
      report(job);
    } catch (VarveException refusal) {
      throw new VarveException(
          refusal.code(),
          BackfillGuards.Advice.forCommand(refusal.getMessage())
              .replace(Lock.NOT_CAUGHT_UP, "--ignore-streams"));
    }
  }

  private Json await(long id) {
    output.note("Job " + id + " reads the files, and goes on if this command is stopped.");
    while (true) {
      Json job = api.get("/v1/jobs/" + id);
      if (List.of("succeeded", "failed").contains(job.get("state").text())) {
        return job;
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
  }

  private void report(Json job) {
    output.result(
        "Replaced %s of %s in %s with %s, at commit %d"
            .formatted(
                Output.rows(job.get("before").get("rows").number()),
                table,
                job.get("interval").text(),
                Output.rows(job.get("after").get("rows").number()),
                job.get("commit").number()));
  }
}
