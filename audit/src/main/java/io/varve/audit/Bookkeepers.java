package io.varve.audit;

import static io.varve.audit.Events.HOUR;
import static java.util.stream.Collectors.joining;

import io.varve.audit.History.Mode;
import io.varve.audit.Ledger.Edit;
import io.varve.audit.Ledger.Job;
import io.varve.audit.Ledger.Receipt;
import io.varve.audit.Node.Reply;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import tools.jackson.databind.JsonNode;

/** The clients of the {@link Ledger}. */
final class Bookkeepers {
  private static final long NEVER = Long.MAX_VALUE;

  final Ledger ledger = new Ledger();
  final Session session;
  private final Queries queries;

  /** Each name, with its commit. */
  final List<Map.Entry<String, Long>> snapshots = new CopyOnWriteArrayList<>();

  Bookkeepers(Session session) {
    this.session = session;
    queries = new Queries(session);
  }

  List<Runnable> clients() {
    return List.of(this::append, this::read, this::readSnapshots);
  }

  /** Reads the ledger and every snapshot once the load has stopped. */
  void settle() {
    queries.ask(session.cluster.router(), Ledger.BY_BATCH, Mode.FINAL, Map.of(), 0);
    snapshots.forEach(this::readSnapshot);
  }

  private void append() {
    for (int batch = 0; session.loading; batch++, Tasks.sleep(300)) {
      String path = session.path + "/append?producer=books&seq=" + batch;
      String lane = "," + batch + ",";
      String rows =
          Ledger.appended(batch).stream()
              .map(row ->
                  row.time()
                      + lane
                      + row.n()
                      + ","
                      + row.account()
                      + ",0,c0,"
                      + row.spend()
                      + ",0\n")
              .collect(joining("", Events.CSV_HEADER, ""));
      Reply reply = session.write(path, rows, "200");
      if (reply.status() != 200) {
        throw new IllegalStateException("The ledger cannot go on after " + reply);
      }
      long commit = reply.json().path("commit").asLong();
      // A duplicate names a commit that has the batch, which need not be the first.
      long earliest = reply.outcome().equals("200") ? commit : 0;
      ledger.receipts.add(new Receipt(batch, earliest, commit, Tasks.now()));
    }
  }

  /** One job at a time. A quarter are dry runs, and a third of the others are undone. */
  void edit() {
    Random random = new Random(session.events.seed() + 3000);
    for (int number = 1; session.loading; number++) {
      Tasks.sleep(1000);
      long from = Events.FIRST_HOUR + random.nextInt(Ledger.HOURS) * HOUR;
      long to = from + random.nextInt(1, 8) * HOUR;
      long raise = random.nextBoolean() ? 0 : random.nextLong(1, 1_000_000);
      Edit edit = new Edit(random.nextInt(1, Ledger.ACCOUNTS), from, to, raise);
      boolean dryRun = random.nextInt(4) == 0;
      var request =
          Map.of(
              "query", edit.sql(), "requestId", "e" + number, "context", Map.of("dryRun", dryRun));
      session
          .job(session.write("/v1/sql/task", request, "200"))
          .ifPresent(job -> {
            long commit = job.path("commit").asLong(0);
            long rows = change(job, "/rows");
            long spend = change(job, "/sums/spend");
            boolean undone = random.nextInt(3) == 0 && !dryRun && (rows != 0 || spend != 0);
            ledger.jobs.add(
                new Job(
                    edit,
                    dryRun,
                    job.at("/positions/producers/books").asLong(0),
                    job.path("lockCommit").asLong(),
                    commit,
                    undone ? undo(commit) : NEVER,
                    rows,
                    spend));
          });
    }
  }

  private static long change(JsonNode job, String figure) {
    return job.at("/after" + figure).asLong(0) - job.at("/before" + figure).asLong(0);
  }

  private long undo(long commit) {
    Tasks.sleep(1500);
    return session.undo(commit, "200");
  }

  private void read() {
    for (; session.loading; Tasks.sleep(100)) {
      queries.ask(session.cluster.router(), Ledger.BY_BATCH, Mode.LIVE, Map.of(), 0);
    }
  }

  /** Names a snapshot every half minute, and reads one of them every second. */
  private void readSnapshots() {
    Random random = new Random(session.events.seed() + 4000);
    for (; session.loading; Tasks.sleep(1000)) {
      if (Tasks.now() > session.began + 5000 + 30_000L * snapshots.size()) {
        String name = "books-" + snapshots.size();
        Reply named = session.cluster.router().send("PUT", "/v1/snapshots/" + name, Map.of());
        if (named.status() == 200) {
          snapshots.add(Map.entry(name, named.json().path("commit").asLong()));
        }
      } else if (!snapshots.isEmpty()) {
        readSnapshot(snapshots.get(random.nextInt(snapshots.size())));
      }
    }
  }

  private void readSnapshot(Map.Entry<String, Long> snapshot) {
    queries.ask(
        session.cluster.router(),
        Ledger.BY_BATCH,
        Mode.LOCKED,
        Map.of("snapshot", snapshot.getKey()),
        snapshot.getValue());
  }
}
