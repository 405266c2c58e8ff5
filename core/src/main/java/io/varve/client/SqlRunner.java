package io.varve.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import java.net.URLEncoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Runs statements and prints their results. Marks go with the notes, whatever the format. */
public final class SqlRunner {
  /** How a result is printed. */
  public enum Format {
    TABLE,
    CSV,
    JSON,
    NDJSON
  }

  private static final String REQUEST_ID = "requestId";

  /** Settings that a script has for its other statements, and without which these do the same. */
  private static final Set<String> NOT_FOR_JOBS =
      Set.of("timeout", "refuseMarked", "live", "fastPaths");

  private static final Set<String> NOT_FOR_CHANGES = Set.of("final");

  private final Api api;
  private final Output output;
  private final Map<String, String> context;
  private Format format;
  private volatile @Nullable String running;
  private boolean marked;

  /** Since the request id was set. Each write needs an id of its own, and the same in a repeat. */
  private int writes;

  public SqlRunner(Api api, Output output, Format format, Map<String, String> context) {
    this.api = api;
    this.output = output;
    this.format = format;
    this.context = new HashMap<>(context);
  }

  void use(Format next) {
    format = next;
  }

  void set(String key, String value) {
    context.put(key, value);
    if (key.equals(REQUEST_ID)) {
      writes = 0;
    }
  }

  /** Whether any answer came with a warning. */
  public boolean marked() {
    return marked;
  }

  /** Runs each statement in the text, up to the first that fails. */
  public void runAll(String text) {
    List<String> all = Statements.split(text).all();
    all.forEach(sql -> run(sql, all.size() > 1));
  }

  private void run(String sql, boolean amongOthers) {
    String id = "cli-" + Long.toHexString(ThreadLocalRandom.current().nextLong());
    Map<String, String> settings = new HashMap<>(context);
    String given = settings.remove(REQUEST_ID);
    if (Statements.isWrite(sql) || Statements.isChange(sql)) {
      if (amongOthers) {
        settings.keySet().removeAll(Statements.isWrite(sql) ? NOT_FOR_JOBS : NOT_FOR_CHANGES);
      }
      writes++;
      String request = given == null ? id : writes == 1 ? given : given + "-" + writes;
      Map<String, ?> body = Map.of("query", sql, "context", settings, REQUEST_ID, request);
      if (Statements.isWrite(sql)) {
        runJob(body);
      } else {
        change(body);
      }
      return;
    }
    running = settings.computeIfAbsent("sqlQueryId", _ -> id);
    try {
      query(sql, settings);
    } finally {
      running = null;
    }
  }

  private void query(String sql, Map<String, String> settings) {
    boolean table = format == Format.TABLE;
    String asked =
        switch (format) {
          case TABLE -> "array";
          case CSV -> "csv";
          case JSON -> "object";
          case NDJSON -> "objectLines";
        };
    long start = System.nanoTime();
    Map<String, ?> request =
        Map.of(
            "query",
            sql,
            "context",
            settings,
            "resultFormat",
            asked,
            "header",
            table || format == Format.CSV,
            "sqlTypesHeader",
            table);
    // A query that has used up its own timeout is too slow, and no outage.
    Api.Reply reply =
        api.patiently(
            () -> api.sql(request, Integer.MAX_VALUE),
            code -> code != ErrorCode.TIMEOUT && running != null);
    long millis = (System.nanoTime() - start) / 1_000_000;
    if (table) {
      long rows = TablePrinter.print(reply.body(), output.results());
      output.result("(" + Output.rows(rows) + (output.watched() ? ", " + millis + " ms)" : ")"));
    } else {
      // The line formats end in a blank line, which a reader of the file would take for a row.
      output
          .results()
          .write(reply.body(), 0, reply.body().length - (format == Format.JSON ? 0 : 1));
      output.results().flush();
    }
    warn(reply);
  }

  private void warn(Api.Reply reply) {
    if (reply.stale()) {
      output.note(
          "STALE: the router could not confirm that commit " + reply.commit() + " is current.");
    }
    if (reply.partial()) {
      output.note("PARTIAL: some rows that are not yet acknowledged may be missing.");
    }
    if (reply.lagging()) {
      output.note("LAGGING: a stream is behind, so some of its events may be missing.");
    }
    if (reply.rejects()) {
      output.note("REJECTED: a stream has rejected records, which are missing. See /v1/status.");
    }
    marked |= reply.stale() || reply.partial() || reply.lagging() || reply.rejects();
  }

  /** A table that is still being filled gives a timeout, and its repeat waits on. */
  private void change(Map<String, ?> request) {
    Json done = api.patiently(() -> api.sql(request, Integer.MAX_VALUE)).json().list().getFirst();
    String commit = done.get("commit").text();
    context.put("minCommit", commit);
    if (done.get("rows").value() == null) {
      output.result("It had been done before, by commit " + commit);
    } else {
      long rows = done.get("rows").number();
      output.result((rows == 0 ? "Done" : "Wrote " + Output.rows(rows)) + " at commit " + commit);
    }
  }

  private void runJob(Map<String, ?> request) {
    long id =
        api.patiently(() -> api.send("POST", "/v1/sql/task", request)).json().get("job").number();
    output.note("Job " + id + " is submitted, and goes on even if you leave.");
    Json job = api.get("/v1/jobs/" + id);
    while (Set.of("queued", "running").contains(job.get("state").text())) {
      LockSupport.parkNanos(100_000_000);
      job = api.get("/v1/jobs/" + id);
    }
    if (job.get("state").text().equals("failed")) {
      throw VarveException.badInput("Job " + id + " failed: " + job.get("error").text());
    }
    String change = "segments of %s with %s".formatted(rowsIn(job, "before"), rowsIn(job, "after"));
    if (Boolean.parseBoolean(job.get("dryRun").text())) {
      output.result("Job " + id + " was a dry run, and would replace " + change);
      return;
    }
    context.put("minCommit", job.get("commit").text());
    output.note("It replaced " + change + ".");
    output.result("Job " + id + " succeeded at commit " + job.get("commit").text());
  }

  private static String rowsIn(Json job, String side) {
    return Output.rows(job.get(side).get("rows").number());
  }

  /** Cancels the running query, from another thread. */
  void cancel() {
    String id = running;
    running = null;
    try {
      if (id != null) {
        api.send("DELETE", "/v1/sql/" + URLEncoder.encode(id, UTF_8).replace("+", "%20"), null);
      }
    } catch (VarveException _) {
      // It has just ended, or the query is about to report the same failure.
    }
  }
}
